//! How many small programs, or scripts around one, a home can start, send away and reap in a second.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use roam_tests::{Job, Lab, Node, PATIENCE, wait_until};

use crate::timed::check_interrupt;
use crate::workload::{cpu_time, with_cpu_time};
use crate::{Size, machine};

const HOME_CORES: usize = 8;
const ROUND_MS: u64 = 2500;
/// As `workloads/spawner.c` reads them.
const ORDER_BYTES: usize = 32;
/// A load saturates home once it gives this part of the best rate.
const SATURATED: f64 = 0.9;
const SLEEP_MS: u64 = 50;
/// Placement sends away only what computes for over 30 ms.
const SIMULATION_SECONDS: f64 = 0.045;

/// Unless `--seconds` is given, the programs sleep, so that few cores can load a home. Each is then told to leave at its start.
pub fn programs(size: &Size) -> Result<()> {
    measure("births", "./small_point", size.seconds, size.processes.unwrap_or(512), size)
}

pub fn scripts(size: &Size) -> Result<()> {
    let seconds = size.seconds.unwrap_or(SIMULATION_SECONDS);
    measure("script-rate", "./small_script.sh", Some(seconds), size.processes.unwrap_or(256), size)
}

fn measure(name: &str, program: &str, seconds: Option<f64>, most_at_once: usize, size: &Size) -> Result<()> {
    let home_cores = size.cpus.unwrap_or((machine::cores() * 2 / 5).clamp(1, HOME_CORES));
    let spare_cores = machine::cores().saturating_sub(home_cores).max(1);
    let hosts = size.nodes.unwrap_or(spare_cores * 7 / 16).max(1);
    let host_cores = (spare_cores / hosts).max(1);
    println!(
        "{name}: home with {home_cores} cores, {hosts} hosts with {host_cores}; lab, {} links, delay {}",
        size.link, size.delay
    );
    let mut peaks = Vec::new();
    for _ in 0..size.runs {
        let nodes = Lab::builder(1 + hosts).cpus(host_cores).node_cpus(0, home_cores).automatic();
        let lab = machine::with_delay(machine::with_link(nodes, &size.link), &size.delay).up();
        let home = lab.node(0);
        machine::install_workloads(home);
        let task = Task::calibrate(home, program, seconds)?;
        let bare = Spawner::start(home, "", Task { steps: 0, sleep_ms: 0, ..task }, home_cores).bare_round()?;
        println!("  without roam or any work: {:.0} a second, {:.2} ms each", bare.rate(), bare.ms(bare.home_seconds));

        let launcher = if seconds.is_some() { "roam run" } else { "roam run --shuffle 3600000" };
        let spawner = Spawner::start(home, launcher, task, home_cores);
        spawner.await_launchers(seconds.is_none())?;
        // The hosts get their runners and files, and placement learns what the program is.
        spawner.round(most_at_once / 8)?;
        let mut rates = Vec::new();
        for at_once in [8, 4, 2, 1].map(|part| most_at_once / part) {
            rates.push((at_once, spawner.report_round(at_once)?));
        }
        let peak = rates.iter().map(|(_, rate)| *rate).fold(0.0, f64::max);
        let saturating = rates.iter().position(|(_, rate)| *rate >= SATURATED * peak).context("no rate")?;
        let (twice, rate) = match rates.get(saturating + 1) {
            Some(known) => *known,
            None => (2 * most_at_once, spawner.report_round(2 * most_at_once)?),
        };
        println!("  with {twice} at once, twice the load that saturates: {:.0}% of the peak", 100.0 * rate / peak);
        spawner.finish()?;
        peaks.push(peak);
    }
    println!("{name}: peaks {peaks:.0?}; median {:.0} a second", crate::median(peaks.clone()));
    Ok(())
}

/// A program with the arguments of `workloads/small_point.c`.
#[derive(Clone, Copy)]
struct Task<'a> {
    program: &'a str,
    seed: u32,
    steps: u64,
    sleep_ms: u64,
    cpu_seconds: f64,
}

impl<'a> Task<'a> {
    fn calibrate(home: Node, program: &'a str, seconds: Option<f64>) -> Result<Self> {
        const TRIAL_STEPS: f64 = 5e7;
        let sleeper = Self { program, seed: machine::new_seed(), steps: 1000, sleep_ms: SLEEP_MS, cpu_seconds: 0.0 };
        let Some(cpu_seconds) = seconds else { return Ok(sleeper) };
        let trial = cpu_time(&home.shell(&with_cpu_time(&format!("small_point 1 {TRIAL_STEPS} 0 0"))).stderr)?;
        Ok(Self { steps: (TRIAL_STEPS * cpu_seconds / trial) as u64, sleep_ms: 0, cpu_seconds, ..sleeper })
    }
}

/// A job of `workloads/spawner.c`.
struct Spawner<'a> {
    home: Node<'a>,
    job: Job,
    task: Task<'a>,
    launchers: usize,
}

struct Round {
    count: f64,
    seconds: f64,
    home_seconds: f64,
}

impl Round {
    fn rate(&self) -> f64 {
        self.count / self.seconds
    }

    /// For each task.
    fn ms(&self, seconds: f64) -> f64 {
        1e3 * seconds / self.count
    }
}

impl<'a> Spawner<'a> {
    fn start(home: Node<'a>, launcher: &str, task: Task<'a>, launchers: usize) -> Self {
        let Task { program, seed, steps, sleep_ms, .. } = task;
        let job = home.spawn(&format!("exec {launcher} spawner {launchers} {program} {seed} {steps} {sleep_ms}"));
        Self { home, job, task, launchers }
    }

    fn await_launchers(&self, are_sent_away: bool) -> Result<()> {
        for _ in 0..self.launchers {
            let pid = self.job.next_line().parse()?;
            if are_sent_away {
                wait_until("a launcher to leave", PATIENCE, || self.home.place_of(pid).is_some_and(|it| it != "n0"));
                self.home.move_to(pid, "n0");
            }
        }
        Ok(())
    }

    fn bare_round(self) -> Result<Round> {
        self.await_launchers(false)?;
        let round = self.round(4 * self.launchers)?;
        self.finish().map(|()| round)
    }

    /// Returns the rate. What those tasks computed that stayed at home is left out of home's time.
    fn report_round(&self, at_once: usize) -> Result<f64> {
        let moves = || self.home.jobs().last().and_then(|job| job["moves"].as_f64()).context("no job is listed");
        let (moves_before, threads_before) = (moves()?, keeper_threads(self.home)?);
        let round = self.round(at_once)?;
        let (left, threads) = ((moves()? - moves_before).min(round.count), keeper_threads(self.home)?);
        let least_part = if self.task.sleep_ms > 0 { 0.95 } else { 0.1 };
        ensure!(left >= least_part * round.count, "only {left} of {} left home", round.count);
        let used = || threads.iter().map(|(tid, seconds)| seconds - threads_before.get(tid).unwrap_or(&0.0));
        let busiest = used().fold(0.0, f64::max);
        println!(
            "  {at_once:4} at once: {:4.0} a second, {:4.0} sent away; ms each: home {:.2}, keeper {:.2}, its busiest thread {:.2} ({:.0}% busy)",
            round.rate(),
            left / round.seconds,
            round.ms(round.home_seconds - (round.count - left) * self.task.cpu_seconds),
            round.ms(used().sum()),
            round.ms(busiest),
            100.0 * busiest / round.seconds,
        );
        Ok(round.rate())
    }

    fn round(&self, at_once: usize) -> Result<Round> {
        check_interrupt()?;
        let order = format!("{:ORDER_BYTES$}", format!("{} {ROUND_MS}", at_once.div_ceil(self.launchers).max(1)));
        let (home_before, start) = (self.home.cpu_seconds(), Instant::now());
        self.job.send(order.repeat(self.launchers));
        let count = (0..self.launchers).map(|_| self.job.next_line().parse::<usize>()).sum::<Result<usize, _>>()?;
        let (seconds, home_seconds) = (start.elapsed().as_secs_f64(), self.home.cpu_seconds() - home_before);
        self.check_results(count)?;
        Ok(Round { count: count as f64, seconds, home_seconds })
    }

    fn check_results(&self, count: usize) -> Result<()> {
        let parse = |line: &str| {
            Some((line.split_once(' ')?.0.parse().ok()?, u64::from_str_radix(line.rsplit_once(' ')?.1, 16).ok()?))
        };
        let native = self.home.shell(&format!("small_point {} {} 0 0", self.task.seed, self.task.steps)).ok();
        let ((_, first), mut seen) = (parse(&native).context("no native result")?, HashSet::new());
        for line in self.home.read("results").lines() {
            let is_right = |(index, result): (u64, u64)| result == first.wrapping_add(index) && seen.insert(index);
            ensure!(parse(line).is_some_and(is_right), "a wrong result: {line}");
        }
        ensure!(seen.len() == count, "{} results of {count} tasks", seen.len());
        self.home.write("results", "");
        Ok(())
    }

    fn finish(self) -> Result<()> {
        self.job.close_input();
        self.job.wait().ok();
        ensure!(self.home.jobs().iter().all(|job| job["lost"] == 0), "a process was lost");
        Ok(())
    }
}

/// The CPU seconds of each thread of the home's one keeper.
fn keeper_threads(home: Node) -> Result<HashMap<std::ffi::OsString, f64>> {
    let keeper = home.processes().into_iter().find(|process| process.command_line.starts_with("roam keeper"));
    let seconds = |thread: fs::DirEntry| {
        let times = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        Some((thread.file_name(), times.split(' ').next()?.parse::<f64>().ok()? / 1e9))
    };
    let threads = fs::read_dir(format!("/proc/{}/task", keeper.context("no keeper")?.machine_pid))?;
    Ok(threads.flatten().filter_map(seconds).collect())
}
