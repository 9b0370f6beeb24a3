//! The benchmarks on separate machines. Each machine's part is a local command, whose output `judge` puts together.

mod overload;
mod play;

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use roam_net::enrolment::Authority;
use roam_protocol::NodeId;
use roam_sim::night::{Night, Program};
use roam_sim::score::{Score, on_one_machine};
use serde::{Deserialize, Serialize};

use crate::breakdown::{Breakdown, HomeCost, Idleness, RampUp, Sample, Tally};
use crate::median;
use crate::shift::{Native, Played, Shift};
use crate::workload::Workload;

/// Between samples. A home reads a file for each of its processes, with a core that its job could use.
const PERIOD: Duration = Duration::from_millis(500);
/// A host that has less than this in guests has only their empty sandboxes.
const NO_GUEST_MEGABYTES: u64 = 10;

#[derive(Subcommand)]
pub enum Step {
    /// Found a cluster for benchmarks: FOLDER/NAME is for that machine's `roam daemon --identity`
    Enrol { folder: PathBuf, names: Vec<String> },
    /// Answer `link` on this ADDRESS:PORT until killed
    Echo { address: String },
    /// Measure the round trip and the bandwidth to machines that run `echo`
    Link { addresses: Vec<String> },
    /// On every machine: run its part of the work natively, and print the results and the CPU time
    Native(Trial),
    /// On every machine, as root: run its daemon until the last job has ended, and print what happened
    Play {
        #[command(flatten)]
        trial: Trial,
        #[command(flatten)]
        machine: play::Machine,
    },
    /// Score what `native` and one `play` printed on all machines, given as standard input
    Judge(Trial),
}

#[derive(Args)]
pub struct Trial {
    /// A workload, for one job alone; or six, night or overload
    #[arg(value_parser = kind)]
    kind: Kind,
    /// This machine's number, from 0. The first ones are the homes
    #[arg(long, default_value_t = 0)]
    index: usize,
    #[arg(long)]
    machines: usize,
    /// The cores of each machine
    #[arg(long)]
    slots: usize,
    /// The slots that larger machines have besides, all together
    #[arg(long, default_value_t = 0)]
    more_slots: usize,
    #[arg(long)]
    seed: u32,
    /// Of a job, or a pool's tasks. A night takes LEAST-MOST [default: 640; six: 130-200; night: 500-2000]
    #[arg(long, value_parser = span)]
    processes: Option<(usize, usize)>,
    /// The mean CPU time of a process
    #[arg(long, default_value_t = 15.0)]
    seconds: f64,
    /// The memory of a process. A night takes LEAST-MOST [default: 300; six: 200-400; night: 50-800]
    #[arg(long, value_parser = span)]
    megabytes: Option<(usize, usize)>,
    /// In a night [default: six: 6; night: 40]
    #[arg(long)]
    researchers: Option<usize>,
    /// The workloads of a night [default: six: farm,sweep,pool,threads,appender,chatty; night: all]
    #[arg(long, value_delimiter = ',')]
    kinds: Option<Vec<Program>>,
}

fn span(text: &str) -> Result<(usize, usize)> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    let span = (least.parse()?, most.parse()?);
    ensure!(span.0 <= span.1, "the least comes first");
    Ok(span)
}

fn kind(name: &str) -> Result<Kind, String> {
    match name {
        "overload" => Ok(Kind::Overload),
        "six" => Ok(Kind::Six),
        "night" => Ok(Kind::Night),
        _ => name.parse().map(Kind::Alone).map_err(|expected| expected + ", six, night, overload"),
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Alone(Program),
    /// Chatty processes that sleep so as to make 5,000 calls a second each
    Overload,
    /// The night of six researchers, for 20 machines
    Six,
    /// The full-size night
    Night,
}

/// One line of output. Jobs have the numbers of their homes.
#[derive(Serialize, Deserialize)]
enum Line {
    Native(usize, Native),
    Played(usize, Played, Tally),
    /// `morning` is when this machine's owner came back.
    Sampled {
        machine: usize,
        morning: Option<f64>,
        samples: Vec<Sample>,
    },
}

impl Step {
    pub fn take(self) -> Result<()> {
        match self {
            Step::Enrol { folder, names } => {
                let (founder, others) = names.split_first().context("name the machines")?;
                let authority = Authority::found(&NodeId(founder.clone()), folder.join(founder))?;
                others.iter().try_for_each(|name| authority.issue(&NodeId(name.clone()), folder.join(name)))
            }
            Step::Echo { address } => TcpListener::bind(address)?.incoming().try_for_each(|stream| echo(stream?)),
            Step::Link { addresses } => addresses.iter().try_for_each(|address| link(address)),
            Step::Native(trial) => trial.run_natively(),
            Step::Play { trial, machine } => machine.play(&trial),
            Step::Judge(trial) => trial.judge(),
        }
    }
}

impl Line {
    fn print(&self) -> Result<()> {
        Ok(writeln!(io::stdout(), "{}", serde_json::to_string(self)?)?)
    }
}

impl Trial {
    fn all_slots(&self) -> usize {
        self.machines * self.slots + self.more_slots
    }

    /// The machines whose owners come back in a morning.
    fn owned(&self) -> Range<usize> {
        self.machines - self.machines.div_ceil(5)..self.machines
    }

    /// For one job alone, only its size and the time of the morning.
    fn night(&self) -> Night {
        let (seed, seconds) = (self.seed.into(), self.seconds);
        let usual = match self.kind {
            Kind::Six => Night::of_six(seed, seconds),
            Kind::Night => Night::full_size(seed),
            _ => Night { researchers: 1, processes: (640, 640), megabytes: (300, 300), ..Night::full_size(seed) },
        };
        Night {
            seed,
            seconds,
            researchers: self.researchers.unwrap_or(usual.researchers),
            programs: self.kinds.clone().unwrap_or(usual.programs),
            processes: self.processes.unwrap_or(usual.processes),
            megabytes: self.megabytes.unwrap_or(usual.megabytes),
        }
    }

    fn shifts(&self) -> Vec<Shift> {
        let night = self.night();
        let Night { processes: (_, processes), seconds, megabytes: (_, megabytes), .. } = night;
        match self.kind {
            Kind::Alone(program) => {
                vec![Shift::new(Workload::Of(program), self.seed, processes, seconds, program.megabytes(megabytes))]
            }
            Kind::Overload => vec![Shift::paced(self.seed, processes, seconds, megabytes)],
            Kind::Six | Kind::Night => Shift::of_night(&night, 1.0),
        }
    }

    /// The processes of all jobs are dealt out to the machines, each of which runs one for each core at a time.
    fn run_natively(&self) -> Result<()> {
        let shifts = self.shifts();
        if self.kind == Kind::Overload {
            return Line::Native(0, shifts[0].run_natively(self.index, self.machines, shifts[0].plan.processes)?)
                .print();
        }
        let natives = Shift::run_all_natively(&shifts, self.index, self.machines, self.slots)?;
        natives.into_iter().enumerate().try_for_each(|(home, native)| Line::Native(home, native).print())
    }

    fn judge(&self) -> Result<()> {
        let (mut natives, mut played) = (BTreeMap::<usize, Native>::new(), BTreeMap::new());
        let (mut sampled, mut mornings) = (BTreeMap::new(), BTreeMap::new());
        for line in io::stdin().lines() {
            match serde_json::from_str(&line?)? {
                Line::Played(home, job, tally) => {
                    ensure!(played.insert(home, (job, tally)).is_none(), "job {home} was played twice");
                }
                Line::Sampled { machine, morning, samples } => {
                    sampled.insert(machine, samples);
                    mornings.extend(morning.map(|morning| (machine, morning)));
                }
                Line::Native(home, part) => natives.entry(home).or_default().add(part)?,
            }
        }
        let (shifts, slots) = (self.shifts(), self.all_slots());
        let outcome = |(home, shift): (usize, &Shift)| {
            let (native, (played, _)) =
                natives.get(&home).zip(played.get(&home)).with_context(|| format!("no word of job {home}"))?;
            shift.outcome(native, played, slots, 1.0)
        };
        let jobs = shifts.iter().enumerate().map(outcome).collect::<Result<Vec<_>>>()?;
        if self.kind == Kind::Overload {
            ensure!(jobs[0].correct, "the job failed or gave wrong results");
            println!("all {} processes gave the native results", shifts[0].plan.processes);
            return Ok(());
        }
        let mut supply = vec![(0.0, slots as f64)];
        supply.extend(mornings.values().next().map(|&morning| (morning, (slots - mornings.len() * self.slots) as f64)));
        let score = Score::of(&jobs, &supply);
        for (home, (Shift { plan, .. }, job)) in shifts.iter().zip(&jobs).enumerate() {
            let size =
                format!("{} x {:.1} s x {} MB", plan.processes, job.work / plan.processes as f64, plan.megabytes);
            let (efficiency, tally) = (score.efficiencies[home], played[&home].1);
            println!(
                "{}, {size}, from {:.1} to {:.1} s: {efficiency:.3} of the fluid; {tally}",
                plan.workload, job.start, job.end
            );
            sampled.get(&home).into_iter().for_each(|samples| println!("  {}", HomeCost::of(samples, &tally)));
        }
        if let Some(&morning) = mornings.values().next() {
            report_departures(morning, mornings.keys().flat_map(|machine| &sampled[machine]));
        }
        let (native, nodes) = (jobs.iter().map(|job| job.work).sum::<f64>(), Vec::from_iter(sampled.into_values()));
        let work: f64 = nodes.iter().flatten().map(|sample| sample.work).sum();
        println!("{} of {} machines, {}", nodes.len(), self.machines, Breakdown::of(&nodes));
        println!("{}\n{}", RampUp::of(&nodes, PERIOD), Idleness::of(&nodes, PERIOD));
        let tally: Tally = played.values().map(|(_, tally)| *tally).sum();
        println!("the work took {:.3} times its native CPU time; {tally}", work / native);
        ensure!(jobs.iter().all(|job| job.correct), "a job failed or gave wrong results; with that, {score}");
        match (&shifts[..], &jobs[..]) {
            ([shift], [job]) if mornings.is_empty() => {
                let lengths: Vec<f64> = shift.portions()?.iter().map(|portion| portion * job.work).collect();
                let ideal = on_one_machine(&lengths, shift.plan.workload.threads(), slots);
                println!(
                    "one machine with {slots} such cores: {ideal:.1} s; efficiency {:.3}",
                    ideal / (job.end - job.start)
                );
            }
            _ => println!("{score}"),
        }
        Ok(())
    }
}

/// From the samples of the machines whose owners came back.
fn report_departures<'a>(morning: f64, samples: impl Iterator<Item = &'a Sample> + Clone) {
    let last = |is_there: fn(&Sample) -> bool| {
        let interval = samples.clone().filter(|sample| is_there(sample)).map(|sample| sample.interval).max();
        ((PERIOD * interval.unwrap_or(0)).as_secs_f64() - morning).max(0.0)
    };
    let (computing, in_memory) = (last(Sample::has_work), last(|sample| sample.guest_megabytes >= NO_GUEST_MEGABYTES));
    println!(
        "owners came back at {morning:.0} s; guests had cores there for {computing:.1} s more, and memory for {in_memory:.1} s"
    );
}

const PINGS: usize = 200;
const BULK_BYTES: u64 = 100_000_000;

fn echo(mut stream: TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    (0..PINGS).try_for_each(|_| stream.read_exact(&mut [0]).and_then(|()| stream.write_all(&[0])))?;
    io::copy(&mut (&stream).take(BULK_BYTES), &mut io::sink())?;
    Ok(stream.write_all(&[0])?)
}

fn link(address: &str) -> Result<()> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    let mut time = |bytes: &[u8]| -> io::Result<f64> {
        let start = Instant::now();
        stream.write_all(bytes).and_then(|()| stream.read_exact(&mut [0])).map(|()| start.elapsed().as_secs_f64())
    };
    let trip = median((0..PINGS).map(|_| time(&[0])).collect::<io::Result<_>>()?);
    let rate = BULK_BYTES as f64 / time(&vec![0; BULK_BYTES as usize])?;
    println!("{address}: round trip {:.2} ms, {:.0} MB/s", trip * 1e3, rate / 1e6);
    Ok(())
}
