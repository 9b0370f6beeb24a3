//! A home that thousands of processes call at once: what it gets done, whether it stays usable and fair, and its memory.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roam_tests::{Job, Lab, LabBuilder, Launch, Node, PATIENCE, wait_for};

use crate::timed::check_interrupt;
use crate::{Size, machine};

const HOME_CORES: usize = 4;
const ROUND_MS: u64 = 2000;
const MEGABYTE: f64 = 1048576.0;

/// A job of `workloads/appenders.c` with all its children away.
struct Appenders {
    job: Job,
    count: usize,
}

impl Appenders {
    fn start(home: Node, count: usize, hosts: usize) -> Result<Self> {
        let job = home.run("", &format!("appenders {count}"));
        let pids = job.next_line();
        let moves: String =
            pids.split(' ').enumerate().map(|(index, pid)| format!("{pid} n{}\n", 1 + index % hosts)).collect();
        let mover = home.command(&["xargs", "-P", "4", "-L", "1", "roam", "move"]);
        mover.input(moves).limit(Duration::from_secs(600)).finish().ok();
        check_interrupt()?;
        Ok(Self { job, count })
    }

    fn begin(&self, count: usize, what: &str) {
        self.job.send(format!("{count} {ROUND_MS} {what}\n"));
    }

    fn rate(&self) -> Result<f64> {
        check_interrupt()?;
        let line = std::iter::repeat_with(|| self.job.next_line()).find(|line| line != "begun");
        Ok(line.context("a rate")?.parse()?)
    }

    fn finish(self) {
        self.job.close_input();
        self.job.wait().ok();
    }
}

pub fn appends(size: &Size) -> Result<()> {
    let (hosts, processes) = (size.nodes.unwrap_or_else(default_hosts), size.processes.unwrap_or(2000));
    println!(
        "appends: up to {processes} processes on {hosts} hosts, home with {HOME_CORES} cores; lab, {} links",
        size.link
    );
    for _ in 0..size.runs {
        let lab = lab(Lab::builder(1 + hosts), size);
        let (home, bare) = (lab.node(0), bare_rate(&lab)?);
        let usual_us = start_us(home)?;
        println!("  a connection and a process for each: {bare:.0} a second; `ls /` takes {usual_us:.0} us");
        let appenders = Appenders::start(home, processes, hosts)?;
        let mut counts = vec![hosts, processes / 20, processes / 4, processes / 2, processes];
        counts.retain(|count| (hosts..=processes).contains(count));
        for (what, counts) in [("own", &counts[..]), ("log", &counts[..]), ("fcntl", &[processes / 20, processes])] {
            let (mut rates, mut slowest) = (Vec::new(), 0f64);
            for &count in counts {
                appenders.begin(count, what);
                appenders.job.line_starting("begun");
                slowest = slowest.max(start_us(home)? / usual_us);
                rates.push((count, appenders.rate()? as u64));
            }
            let (last, best) = (rates[rates.len() - 1].1 as f64, rates.iter().map(|rate| rate.1).max().unwrap_or(0));
            let (times, share) = (last / bare, last / best as f64);
            println!(
                "  {what:5} {rates:?}: {times:.2} times bare, {share:.2} of the best; ls {slowest:.2} times as long"
            );
        }
        let away = home.ps().iter().filter(|row| row["node"] != "n0").count();
        ensure!(away == processes, "only {away} processes were away");
        println!("  roam's memory at home: {:.3} MB for each deputy", home_bytes(home)? / MEGABYTE / processes as f64);
        appenders.finish();
        ensure!(home.jobs().iter().all(|job| job["lost"] == 0), "a process was lost");
    }
    Ok(())
}

/// Two jobs swamp one home, one with four times the processes of the other.
pub fn fairness(size: &Size) -> Result<()> {
    let (hosts, processes) = (size.nodes.unwrap_or_else(default_hosts), size.processes.unwrap_or(1000));
    println!("fairness: two jobs on {hosts} hosts, home with {HOME_CORES} cores; lab, {} links", size.link);
    let lab = lab(Lab::builder(1 + hosts), size);
    let (home, usual_us) = (lab.node(0), start_us(lab.node(0))?);
    let jobs = [Appenders::start(home, processes, hosts)?, Appenders::start(home, processes / 4, hosts)?];
    for what in ["own", "fcntl"] {
        for _ in 0..size.runs {
            // The larger job takes longer to tell its children, so the smaller starts its round when that one has.
            jobs[0].begin(jobs[0].count, what);
            jobs[0].job.line_starting("begun");
            jobs[1].begin(jobs[1].count, what);
            let slowed = start_us(home)? / usual_us;
            let [large, small] = [jobs[0].rate()?, jobs[1].rate()?];
            let [many, few] = [jobs[0].count, jobs[1].count];
            println!(
                "  {what:5} {many} processes {large:.0} a second, {few} processes {small:.0}; ls {slowed:.2} times as long"
            );
        }
    }
    jobs.into_iter().for_each(Appenders::finish);
    Ok(())
}

/// A job that roam is free to spread calls as fast as it can. It has to stop spreading, and to say why.
pub fn budget(size: &Size) -> Result<()> {
    const SECONDS: u64 = 20;
    let (hosts, processes) = (size.nodes.unwrap_or_else(default_hosts), size.processes.unwrap_or(1000));
    println!(
        "budget: {processes} processes that call for {SECONDS} s, {hosts} hosts, home with {HOME_CORES} cores; lab"
    );
    let lab = lab(Lab::builder(1 + hosts).automatic(), size);
    let (home, usual_us) = (lab.node(0), start_us(lab.node(0))?);
    let appenders = Appenders { job: home.run("", &format!("appenders {processes}")), count: processes };
    appenders.job.next_line();
    appenders.job.send(format!("{processes} {} fcntl\n", 1000 * SECONDS));
    appenders.job.line_starting("begun");
    let (mut away, mut slowed) = (Vec::new(), 0.0);
    for _ in 0..SECONDS * 1000 / ROUND_MS - 2 {
        slowed = start_us(home)? / usual_us;
        away.push(home.ps().iter().filter(|row| row["node"] != "n0").count());
    }
    let held = home.ps().into_iter().rfind(|row| row["state"] == "held").context("every process left home")?;
    let why = home.exec(&["roam", "why", &held["pid"].to_string()]).ok();
    println!("  away: {away:?}; {:.0} calls a second; at the end, ls {slowed:.2} times as long", appenders.rate()?);
    println!("  {why}");
    appenders.finish();
    ensure!(why.contains("saturated"), "the exemption was not named");
    Ok(())
}

/// One node with one core, so that all of a job's long processes but a few are held at their start.
pub fn held(size: &Size) -> Result<()> {
    let processes = size.processes.unwrap_or(2000);
    let lab = Lab::builder(1).automatic().up();
    let home = lab.node(0);
    machine::install_workloads(home);
    let script = format!("sh -c 'for i in $(seq {processes}); do sweep_point 1 $i 1000000000 50 & done; wait'");
    let _job = home.run("", &script);
    let held = || home.ps().iter().filter(|row| row["state"] == "held").count();
    let held =
        wait_for("the newborns to be held", PATIENCE, || Some(held()).filter(|held| *held >= processes * 99 / 100));
    let running = home.ps().iter().filter(|row| row["state"] == "running").count() as f64;
    let each = (home_bytes(home)? / MEGABYTE - 50.0 * running) / held as f64;
    println!("held: {held} newborns take {each:.3} MB each, with their share of the keeper and the daemon; lab");
    Ok(())
}

fn default_hosts() -> usize {
    (machine::cores() * 3 / 4).clamp(2, 24)
}

fn lab(nodes: LabBuilder, size: &Size) -> Lab {
    let lab = machine::with_link(nodes.node_cpus(0, HOME_CORES), &size.link).up();
    machine::install_workloads(lab.node(0));
    lab
}

fn bare_rate(lab: &Lab) -> Result<f64> {
    let mut bare = Command::new(lab.node(0).home().join("bare_appends"));
    bare.current_dir(lab.node(0).home());
    Ok(Launch::new(bare).finish().ok().parse()?)
}

fn start_us(home: Node) -> Result<f64> {
    Ok(home.exec(&["start_time", &(ROUND_MS * 3 / 4).to_string()]).ok().parse()?)
}

/// All that the node's processes have mapped, with shared pages divided among their users. Page tables are not in it.
fn home_bytes(home: Node) -> Result<f64> {
    let kilobytes = |pid| {
        let rollup = std::fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
        rollup.lines().find_map(|line| line.strip_prefix("Pss:")?.trim_end_matches("kB").trim().parse::<f64>().ok())
    };
    let total: f64 = home.processes().iter().filter_map(|process| kilobytes(process.machine_pid)).sum();
    ensure!(total > 0.0, "no memory was found");
    Ok(1024.0 * total)
}
