//! How soon a cluster knows itself, and what a daemon costs when there is nothing to do.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use roam_tests::seconds;

use super::{Cluster, plan, processes, read};
use crate::median;

const START_LIMIT_SECONDS: f64 = 60.0;
const SETTLING_SECONDS: u64 = 15;
const WATCHED_SECONDS: u64 = 15;

/// What a daemon has used so far.
struct Usage {
    at: Instant,
    resident_megabytes: f64,
    cpu_seconds: f64,
    /// In both directions together, with all headers.
    kilobytes: f64,
}

pub fn rest(nodes: usize) -> Result<()> {
    println!("rest: {nodes} idle daemons; lab");
    let cluster = Cluster::up(plan(nodes));
    println!(
        "  all knew each other {:.1} s after `roam lab up` began (limit {START_LIMIT_SECONDS})",
        cluster.start_seconds
    );
    let look = |after| {
        sleep(seconds(after));
        cluster.procs.iter().map(|proc| usage(proc).context("a daemon has gone")).collect::<Result<Vec<_>>>()
    };
    let (before, after) = (look(SETTLING_SECONDS)?, look(WATCHED_SECONDS)?);
    let rates = |of: fn(&Usage) -> f64| -> Vec<f64> {
        before.iter().zip(&after).map(|(old, new)| (of(new) - of(old)) / (new.at - old.at).as_secs_f64()).collect()
    };
    let mut within = cluster.start_seconds <= START_LIMIT_SECONDS;
    for (unit, values, limit) in [
        ("MB resident", after.iter().map(|usage| usage.resident_megabytes).collect(), 20.0),
        ("% of a core", rates(|usage| 100.0 * usage.cpu_seconds), 0.5),
        ("kB/s in and out", rates(|usage| usage.kilobytes), 10.0),
    ] {
        let most = values.iter().copied().fold(0.0, f64::max);
        println!("  {unit:16} median {:6.2}, most {most:6.2} (limit {limit})", median(values));
        within &= most <= limit;
    }
    let up = |node: roam_tests::Node| cluster.list(node, "nodes").iter().filter(|row| row["state"] == "up").count();
    ensure!(cluster.on_each(0..nodes.min(16), up).iter().all(|up| *up == nodes), "a node is thought to be down");
    ensure!(within, "a daemon is over a limit");
    Ok(())
}

fn usage(proc: &Path) -> Option<Usage> {
    let daemon = processes(proc).find(|folder| read(folder, "cmdline") == "roam\0daemon\0")?;
    let numbers = |text: &str, after: &str| -> Option<Vec<f64>> {
        Some(text.split_once(after)?.1.split_whitespace().map_while(|word| word.parse().ok()).collect())
    };
    let threads = fs::read_dir(daemon.join("task")).ok()?.flatten();
    let nanoseconds: f64 =
        threads.filter_map(|thread| numbers(&read(&thread.path(), "schedstat"), "")?.first().copied()).sum();
    let traffic = numbers(&read(&daemon, "net/dev"), "eth0:")?;
    Some(Usage {
        at: Instant::now(),
        resident_megabytes: numbers(&read(&daemon, "status"), "VmRSS:")?.first()? * 1024e-6,
        cpu_seconds: nanoseconds / 1e9,
        kilobytes: (traffic.first()? + traffic.get(8)?) / 1e3,
    })
}
