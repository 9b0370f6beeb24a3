//! `make bench` and `make demo`. Both drive the real binary in a lab, through the tests' harness.
//!
//! Build it without `--release`: a panic must unwind to take the lab down, and nothing here is timed.

mod answers;
mod at_home;
mod births;
mod breakdown;
mod costs;
mod cpu_time;
mod crowd;
mod demo;
mod efficiency;
mod event_cost;
mod fanout;
mod input;
mod machine;
mod machines;
mod mixed;
mod moves;
mod night;
mod no_gain;
mod no_slower;
mod outages;
mod peers;
mod pool_rate;
mod racing;
mod scale;
mod shift;
mod signals;
mod starts;
mod swamped;
mod timed;
mod workload;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Parser, ValueEnum};
use roam_sim::night::Program;

use crate::efficiency::Case;
use crate::workload::Workload;

/// Measures roam in a lab on this machine, and prints the headline figure last. Needs root.
#[derive(Parser)]
#[group(skip)]
struct Options {
    /// What to measure. The default is everything but the demo
    parts: Vec<Part>,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    night: night::Options,
    #[command(subcommand)]
    elsewhere: Option<Elsewhere>,
}

#[derive(clap::Subcommand)]
enum Elsewhere {
    /// One machine's part of a benchmark on separate machines
    #[command(subcommand)]
    Machines(machines::Step),
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    /// CPU-bound code, at home and away, against its native speed
    Speed,
    /// A forwarded call beside a bare TCP round trip
    Call,
    /// 2,000 processes away that only append, and roam's memory for their deputies
    Appends,
    /// Two such jobs on one home
    Fairness,
    /// Such a job left to spread by itself
    Budget,
    /// Guests with timers: signals handled a second, their cost, and overload
    Signals,
    /// 2,000 processes on 250 hosts that each make 5,000 mixed calls a second, and then more
    Mixed,
    /// What an append and a signal cost home among 5,000 guests on 250 hosts, beside 200 on 10
    EventCost,
    /// The memory of 2,000 held newborns
    Held,
    /// 20,000 processes, 4,800 of them away and calling: listing them, a crash of a host, and their end. --cpus is home's
    Crowd,
    /// 2,000 processes away under --recover, while home or half of its hosts are cut off. --seconds is home's long outage [60]
    Outages,
    /// Small programs that one home starts, sends away and reaps a second. --cpus is home's, --processes the most at once
    Births,
    /// The same for scripts of eight commands around a simulation
    ScriptRate,
    /// Jobs that cannot gain: 10,000 runs of `true`, and plain I/O
    NoGain,
    /// Programs that stay at home and stop often for their keeper: printing among threads, shells, new threads
    AtHome,
    /// SQLite writers, mpirun and joblib, against their time at home without roam
    NoSlower,
    /// Calls that a host answers, and programs that read files
    Answers,
    /// A program that reads its CPU time 20,000 times a second
    CpuTime,
    /// Moves of 1 MB and 800 MB, beside a bare copy
    Move,
    /// An 800 MB parent's children reaching every host, beside one bare copy
    FanOut,
    /// What a start of Python with numpy and scipy on a host costs home, with each host's first apart
    Starts,
    /// A file that 100 hosts read reaching them all, beside one bare copy
    Input,
    /// Short tasks, beside GNU parallel over ssh and Slurm
    Peers,
    /// Children forked from one large table
    Farm,
    /// Python's multiprocessing.Pool with numpy
    Pool,
    /// Such a pool with a worker for every three tasks of 1 s: 1,000 workers on 24 cores
    WidePool,
    /// Short tasks a second for the workers of multiprocessing, concurrent.futures and joblib, all away
    PoolRate,
    /// Programs whose main thread waits while two others compute, and whose memory grows tenfold late
    Threads,
    /// 1,000 appends to one log a CPU second, and a counter under flock
    Appender,
    /// Equal processes of 20 s, five for every four cores: 30 on 24
    Equal,
    /// 5,000 mixed calls a CPU second
    Chatty,
    /// 5,000 appends to one log a CPU second
    ChattyAppends,
    /// Serial runs of 4 s of a program that is linked with Open MPI
    Mpi,
    /// Runs of 4 s of a Python script that imports numpy and scipy from a folder that only home has
    #[value(alias = "scipy")]
    Imports,
    /// Programs with a timer of 2 Hz, and 100 appends a CPU second
    Ticker,
    /// `xargs -P` of pipelines of three stages, whose run times have a long tail
    Pipelines,
    /// `make -j` of a few shell commands around a simulation that writes a checkpoint
    Scripts,
    /// Programs that each read one input of 200 MB or more, and then compute
    Table,
    /// Independent programs started by a shell loop
    Sweep,
    /// How often Go, Java, node and a threaded Python outlive a crash of their host under --recover
    Racing,
    /// Many researchers at once, each with another kind of job
    Night,
    /// The same with placement at birth only. Needs `make faulty`
    NightAtBirth,
    /// The night, with owners coming back to a fifth of the nodes
    Morning,
    /// 10, 100 and 1,000 daemons: how soon they know each other, and what they cost when idle
    Rest,
    /// Work crosses a healed split of 1,000 nodes
    Split,
    /// 300 crowded nodes, and 20 that fall idle together
    Herd,
    /// The same with gossip 10 s late
    HerdLate,
    /// The same with invitations late too
    HerdAllLate,
    /// The herd, with processes that make 2,000 calls home a CPU second
    HerdCalling,
    /// One busy node among 1,000 idle ones
    NeedleBusy,
    /// One idle node among 1,000 busy ones
    NeedleIdle,
    /// A Monte Carlo job on one node alone, and then under roam
    Demo,
}

#[derive(Args)]
struct Size {
    /// Nodes in the cluster [default: as many as have three quarters of the machine's cores, up to 24 cores]
    #[arg(long)]
    nodes: Option<usize>,
    /// Cores of each node, for whole jobs [default: 4, or fewer on a small machine]
    #[arg(long)]
    cpus: Option<usize>,
    /// The rate of each node's link, or "unshaped"
    #[arg(long, default_value = "1gbit")]
    link: String,
    /// What is added to each round trip, for whole jobs and the night, or "none"
    #[arg(long, default_value = "1ms")]
    delay: String,
    /// The roam to measure, for whole jobs and the night. Several take turns on the same jobs [default: the one that was built]
    #[arg(long = "binary", value_name = "PATH")]
    binaries: Vec<PathBuf>,
    /// Also run each whole job with --recover
    #[arg(long)]
    recover: bool,
    /// And once more with --recover, crashing so many hosts when half of the ideal time has passed
    #[arg(long, value_name = "HOSTS", default_value_t = 0)]
    crashes: usize,
    /// Processes in the job [default: by workload, in proportion to the cluster's cores]
    #[arg(long)]
    processes: Option<usize>,
    /// The mean CPU time of a process [default: 2, unless the part says otherwise]
    #[arg(long)]
    seconds: Option<f64>,
    /// The memory of a process
    #[arg(long, default_value_t = 50)]
    megabytes: usize,
    /// The size of the file, for `input`
    #[arg(long, default_value_t = 1024)]
    input_megabytes: usize,
    /// Runs of each workload or night, each with a new seed, a new lab and its own native run
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
}

fn main() -> Result<()> {
    let Options { mut parts, size, night, elsewhere } = Options::parse();
    if let Some(Elsewhere::Machines(step)) = elsewhere {
        return step.take();
    }
    if parts.is_empty() {
        parts.extend(Part::value_variants().iter().filter(|part| **part != Part::Demo));
    }
    timed::end_on_interrupt()?;

    let (mut scores, mut nights) = (Vec::new(), Vec::new());
    let mut measure = |case| efficiency::measure(&case, &size).map(|more| scores.extend(more));
    for part in parts {
        match part {
            Part::Speed => costs::speed()?,
            Part::Call => costs::call(),
            Part::Appends => swamped::appends(&size)?,
            Part::Fairness => swamped::fairness(&size)?,
            Part::Budget => swamped::budget(&size)?,
            Part::Signals => signals::measure(&size)?,
            Part::Mixed => mixed::measure(&size)?,
            Part::EventCost => event_cost::measure(&size)?,
            Part::Crowd => crowd::run(&size)?,
            Part::Outages => outages::measure(&size)?,
            Part::Held => swamped::held(&size)?,
            Part::Births => births::programs(&size)?,
            Part::ScriptRate => births::scripts(&size)?,
            Part::NoGain => no_gain::measure(&size)?,
            Part::AtHome => at_home::measure(&size)?,
            Part::NoSlower => no_slower::measure(&size)?,
            Part::Answers => answers::measure()?,
            Part::CpuTime => cpu_time::measure(size.runs)?,
            Part::Move => moves::measure(&size.link, size.runs),
            Part::FanOut => fanout::measure(&size)?,
            Part::Starts => starts::measure(&size)?,
            Part::Input => input::measure(&size)?,
            Part::Peers => peers::compare(&size)?,
            Part::Farm => measure(Case::of(Program::Farm, 500))?,
            Part::Pool => measure(Case::of(Program::Pool, 500))?,
            Part::WidePool => measure(Case { seconds: 1.0, ..Case::of(Program::WidePool, 3000) })?,
            Part::PoolRate => pool_rate::measure(&size)?,
            Part::Threads => measure(Case::of(Program::Threads, 500))?,
            Part::Appender => measure(Case::of(Program::Appender, 500))?,
            Part::Equal => measure(Case { name: "equal".into(), seconds: 20.0, ..Case::of(Program::Farm, 30) })?,
            Part::Chatty => measure(Case::of(Program::Chatty, 500))?,
            Part::ChattyAppends => measure(Case::new(Workload::ChattyAppends, 120))?,
            Part::Mpi => measure(Case { seconds: 4.0, ..Case::new(Workload::Mpi, 200) })?,
            Part::Imports => measure(Case { seconds: 4.0, ..Case::of(Program::Imports, 200) })?,
            Part::Ticker => measure(Case::of(Program::Ticker, 500))?,
            Part::Pipelines => measure(Case::of(Program::Pipelines, 500))?,
            Part::Scripts => measure(Case::of(Program::Scripts, 500))?,
            Part::Table => measure(Case::of(Program::Table, 200))?,
            Part::Sweep => measure(Case::of(Program::Sweep, 500))?,
            Part::Racing => racing::measure(&size)?,
            Part::Night => nights.push(night::Kind::Night),
            Part::NightAtBirth => nights.push(night::Kind::AtBirth),
            Part::Morning => nights.push(night::Kind::Morning),
            Part::Rest => size
                .nodes
                .map_or(vec![10, 100, scale::nodes(&size, 1000)], |nodes| vec![nodes])
                .into_iter()
                .try_for_each(scale::rest)?,
            Part::Split => scale::split(scale::nodes(&size, 1000))?,
            Part::Herd => scale::herd(scale::nodes(&size, 320), scale::News::Prompt, 0)?,
            Part::HerdCalling => scale::herd(scale::nodes(&size, 320), scale::News::Prompt, 2000)?,
            Part::HerdLate => scale::herd(scale::nodes(&size, 320), scale::News::LateGossip, 0)?,
            Part::HerdAllLate => scale::herd(scale::nodes(&size, 320), scale::News::AllLate, 0)?,
            Part::NeedleBusy => scale::one_busy(scale::nodes(&size, 1000))?,
            Part::NeedleIdle => scale::one_idle(scale::nodes(&size, 1000))?,
            Part::Demo => demo::run()?,
        }
    }
    if !nights.is_empty() {
        night::measure(&nights, &size, &night)?;
    }
    efficiency::summarise(&scores);
    ensure!(scores.iter().all(|score| score.worst > 0.0), "a run failed or gave wrong results: see above");
    Ok(())
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0
}
