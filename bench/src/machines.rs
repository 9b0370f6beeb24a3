//! The benchmarks on separate machines. Each machine's part is a local command, whose output `judge` puts together.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use roam_net::enrolment::Authority;
use roam_protocol::NodeId;
use roam_sim::score::Score;
use serde::{Deserialize, Serialize};

use crate::median;
use crate::shift::{FIRST_USER, Follower, Native, Played, Shift, bash, folder_with_workloads, scaled_night};
use crate::workload::Workload;

/// In the overload, rates are printed this often, and calls are counted by the appends among them.
const STRETCH: Duration = Duration::from_secs(10);
const CALLS_PER_APPEND: usize = 50;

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
    /// On every machine, with its daemon running: if it is a home, run its job under roam and print what happened
    Play {
        #[command(flatten)]
        trial: Trial,
        /// The Unix time at which the first job starts [default: now]
        #[arg(long)]
        at: Option<f64>,
    },
    /// Score what `native` and `play` printed on all machines, given as standard input
    Judge(Trial),
}

#[derive(Args)]
pub struct Trial {
    kind: Kind,
    /// This machine's number, from 0. The first ones are the homes
    #[arg(long, default_value_t = 0)]
    index: usize,
    #[arg(long)]
    machines: usize,
    /// Of each machine
    #[arg(long, default_value_t = 1)]
    slots: usize,
    /// The slots that larger machines have besides, all together
    #[arg(long, default_value_t = 0)]
    more_slots: usize,
    #[arg(long)]
    seed: u32,
    /// For all but the night
    #[arg(long, default_value_t = 2000)]
    processes: usize,
    /// The mean length of a process
    #[arg(long)]
    seconds: f64,
    /// The memory of a process; in the night, of the largest
    #[arg(long)]
    megabytes: usize,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Kind {
    Farm,
    Sweep,
    /// Chatty processes that sleep so as to make 5,000 calls a second each
    Overload,
    Night,
}

/// One line of output, about the job of this home.
#[derive(Serialize, Deserialize)]
enum Line {
    Native(usize, Native),
    Played(usize, Played),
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
            Step::Native(trial) => trial.shifts().iter().enumerate().try_for_each(|(home, shift)| {
                // Small jobs have no process for most machines, and each begins at another.
                let before: usize = trial.shifts()[..home].iter().map(|shift| shift.plan.processes).sum();
                let part = (trial.index + trial.machines - before % trial.machines) % trial.machines;
                let at_once = if shift.is_paced { shift.plan.processes } else { trial.slots };
                if part < shift.plan.processes {
                    Line::Native(home, shift.run_natively(part, trial.machines, at_once)?).print()?;
                }
                Ok(())
            }),
            Step::Play { trial, at } => match trial.shifts().get(trial.index) {
                Some(shift) => Line::Played(trial.index, play(shift, trial.index, at.unwrap_or(unix_time()))?).print(),
                None => Ok(()),
            },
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
    fn shifts(&self) -> Vec<Shift> {
        let Trial { machines, slots, seed, processes, seconds, megabytes, .. } = *self;
        let night = scaled_night(seed.into(), machines.div_ceil(15), machines * slots, seconds, megabytes);
        match self.kind {
            Kind::Farm => vec![Shift::new(Workload::Farm, seed, processes, seconds, megabytes)],
            Kind::Sweep => vec![Shift::new(Workload::Sweep, seed, processes, seconds, megabytes)],
            Kind::Overload => vec![Shift::paced(seed, processes, seconds, megabytes)],
            Kind::Night => Shift::of_night(&night, 1.0),
        }
    }

    fn judge(&self) -> Result<()> {
        let (mut natives, mut played) = (BTreeMap::<usize, Native>::new(), BTreeMap::new());
        for line in io::stdin().lines() {
            match serde_json::from_str(&line?)? {
                Line::Played(home, job) => drop(played.insert(home, job)),
                Line::Native(home, part) => {
                    let whole = natives.entry(home).or_default();
                    whole.cpu_seconds += part.cpu_seconds;
                    whole.digests.extend(part.digests);
                }
            }
        }
        let (shifts, slots) = (self.shifts(), self.machines * self.slots + self.more_slots);
        let outcome = |(home, shift): (usize, &Shift)| {
            let (native, played) =
                natives.get(&home).zip(played.get(&home)).with_context(|| format!("no word of job {home}"))?;
            shift.outcome(native, played, slots, 1.0)
        };
        let jobs = shifts.iter().enumerate().map(outcome).collect::<Result<Vec<_>>>()?;
        if self.kind == Kind::Overload {
            ensure!(jobs[0].correct, "the job failed or gave wrong results");
            println!("all {} processes gave the native results", self.processes);
            return Ok(());
        }
        let score = Score::of(&jobs, &[(0.0, slots as f64)]);
        for ((Shift { plan, .. }, job), efficiency) in shifts.iter().zip(&jobs).zip(&score.efficiencies) {
            let (mean, turnaround) = (job.work / plan.processes as f64, job.end - job.start);
            let size = format!("{} x {mean:.1} s x {} MB", plan.processes, plan.megabytes);
            println!("{}, {size}: {turnaround:.1} s, {efficiency:.3} of the fluid", plan.workload);
        }
        ensure!(jobs.iter().all(|job| job.correct), "a job failed or gave wrong results; with that, {score}");
        if let ([shift], [job]) = (&shifts[..], &jobs[..]) {
            let ideal = job.work * one_at_a_time(&shift.portions()?, slots);
            println!(
                "one machine with {slots} such cores: {ideal:.1} s; efficiency {:.3}",
                ideal / (job.end - job.start)
            );
        }
        println!("{score}");
        Ok(())
    }
}

/// How long processes of these lengths take if each core runs one at a time, in order of birth.
fn one_at_a_time(lengths: &[f64], cores: usize) -> f64 {
    let mut free_at = vec![0.0_f64; cores];
    for length in lengths {
        free_at.iter_mut().min_by(|one, other| one.total_cmp(other)).into_iter().for_each(|first| *first += length);
    }
    free_at.into_iter().fold(0.0, f64::max)
}

fn play(shift @ Shift { start, plan, .. }: &Shift, home: usize, dusk: f64) -> Result<Played> {
    let (folder, now) = (folder_with_workloads()?, || unix_time() - dusk);
    let mut follower = Follower::new(folder.path());
    thread::sleep(Duration::from_secs_f64((start - now()).max(0.0)));
    let (start, before, user) = (now(), Meters::read()?, FIRST_USER + home as u32);
    let script = shift.command("exec roam run", plan.processes);
    let mut job = bash(folder.path(), &script).uid(user).gid(user).stdout(io::stderr()).spawn()?;
    let (mut stretch, mut lines, mut slowest) = (Meters::read()?, 0, Duration::ZERO);
    let status = loop {
        lines += follower.look(now());
        if shift.is_paced {
            // As the home's own user would notice it.
            let asked = Instant::now();
            bash(folder.path(), "ls -l").output()?;
            slowest = slowest.max(asked.elapsed());
        }
        if shift.is_paced && stretch.at.elapsed() >= STRETCH {
            let (meters, calls) =
                (Meters::read()?, (lines * CALLS_PER_APPEND) as f64 / stretch.at.elapsed().as_secs_f64());
            eprintln!(
                "{:.0} s: {calls:.0} calls a second; {}; `ls -l` took {slowest:.0?} at worst",
                now(),
                meters.since(&stretch)
            );
            (stretch, lines, slowest) = (meters, 0, Duration::ZERO);
        }
        match job.try_wait()? {
            Some(status) => break status,
            None => thread::sleep(Duration::from_millis(100)),
        }
    };
    let played = follower.finish(start, now(), status.success());
    eprintln!("{status} after {:.1} s; {}", played.end - start, Meters::read()?.since(&before));
    Command::new("roam").args(["jobs", "--json"]).stdout(io::stderr()).status()?;
    Ok(played)
}

fn unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// What this machine has used since it booted.
pub struct Meters {
    at: Instant,
    cpu_seconds: f64,
    /// Of IP packets, received and sent.
    bytes: [f64; 2],
}

impl Meters {
    pub fn read() -> Result<Meters> {
        let numbers = |line: &str| line.split_whitespace().filter_map(|word| word.parse().ok()).collect::<Vec<f64>>();
        let ticks = numbers(fs::read_to_string("/proc/stat")?.lines().next().unwrap_or_default());
        let counters = fs::read_to_string("/proc/net/netstat")?;
        let counters = numbers(counters.lines().rfind(|line| line.starts_with("IpExt:")).unwrap_or_default());
        // All but the idle time and the waits for disks; `InOctets` and `OutOctets`.
        let cpu_seconds = [0, 1, 2, 5, 6].map(|field| ticks[field]).iter().sum::<f64>() / 100.0;
        Ok(Meters { at: Instant::now(), cpu_seconds, bytes: [counters[6], counters[7]] })
    }

    pub fn since(&self, before: &Meters) -> String {
        let seconds = (self.at - before.at).as_secs_f64();
        let [received, sent] = [0, 1].map(|way| (self.bytes[way] - before.bytes[way]) / 1e6 / seconds);
        let cores = (self.cpu_seconds - before.cpu_seconds) / seconds;
        format!("home used {cores:.2} cores, received {received:.1} MB/s and sent {sent:.1} MB/s")
    }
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
