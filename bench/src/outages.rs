//! What outages cost a job under `--recover` that has 2,000 mostly sleeping processes away.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roam_tests::{Lab, Node};

use crate::timed::check_interrupt;
use crate::{Size, machine};

const SHORT: Duration = Duration::from_secs(10);
const MINUTE: Duration = Duration::from_secs(60);
/// Each process takes a step a second, so this is the shortest time in which all can show that they are back.
const WINDOW: Duration = Duration::from_secs(1);
const FULL_SPEED: f64 = 0.95;
const MOST_WINDOWS: u32 = 120;
/// As in `workloads/dozers.c`.
const ENTRY_BYTES: u64 = 8;

pub fn measure(size: &Size) -> Result<()> {
    let (hosts, count) = (size.nodes.unwrap_or(8), size.processes.unwrap_or(2000));
    let long = size.seconds.map_or(MINUTE, Duration::from_secs_f64);
    let nodes = Vec::from_iter(0..=hosts);
    println!("outages: {count} processes that take a step a second on {hosts} hosts, under --recover; lab");
    for _ in 0..size.runs {
        let lab = machine::with_link(Lab::builder(1 + hosts).node_cpus(0, size.cpus.unwrap_or(2)), &size.link).up();
        let home = lab.node(0);
        machine::install_workloads(home);
        let job = home.run("--recover", &format!("dozers {count}"));
        home.write("pids", job.next_line().replace(' ', "\n"));
        home.shell(&format!("awk '{{ print $1, \"n\" NR % {hosts} + 1 }}' pids | xargs -P8 -L1 roam move")).ok();
        job.send("\n");
        sleep(3 * WINDOW);
        let usual = steps_in(home, 4 * WINDOW)? / 4.0;
        println!("  {usual:.0} steps a second");
        let outages = [
            ("home", 1, SHORT, 1),
            ("home", 1, long, 1),
            ("home", 1, SHORT, 3),
            ("half of the hosts", 1 + hosts / 2, long.min(MINUTE), 1),
        ];
        for (who, near, length, times) in outages {
            let (before, mut slowest) = (total(home, "recovered"), Duration::ZERO);
            for _ in 0..times {
                lab.partition(&nodes[..near], &nodes[near..]);
                sleep(length);
                lab.heal();
                slowest = slowest.max(time_to_full_speed(home, usual)?);
            }
            let (redone, lost) = (100.0 * (total(home, "recovered") - before) / count as f64, total(home, "lost"));
            println!(
                "  {who} cut off, {times} x {length:?}: {lost} lost, {redone:.1}% replayed, full speed {slowest:.1?} after healing"
            );
        }
        job.close_input();
        let well = job.next_line();
        ensure!(well == count.to_string(), "only {well} have each step in the log once");
        job.wait().ok();
    }
    Ok(())
}

/// To the end of two windows in a row that have it, since the first may only hold the steps that were overdue.
fn time_to_full_speed(home: Node, usual: f64) -> Result<Duration> {
    let healed = Instant::now();
    let is_slow = || steps_in(home, WINDOW).map(|steps| steps < FULL_SPEED * usual);
    while is_slow()? || is_slow()? {
        ensure!(healed.elapsed() < MOST_WINDOWS * WINDOW, "the job has not got back to its speed");
    }
    Ok(healed.elapsed())
}

fn steps_in(home: Node, time: Duration) -> Result<f64> {
    let steps = || home.home().join("log").metadata().map(|log| log.len() / ENTRY_BYTES);
    let before = steps()?;
    sleep(time);
    check_interrupt()?;
    Ok((steps()? - before) as f64)
}

fn total(home: Node, field: &str) -> f64 {
    home.jobs()[0][field].as_f64().unwrap_or_default()
}
