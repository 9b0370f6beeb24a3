//! The demo: the job in `examples/` on one node alone, and then under roam.

use std::collections::BTreeSet;
use std::io::{IsTerminal, stderr};
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use roam_tests::{Lab, Node};

use crate::{machine, timed};

const MOST_NODES: usize = 8;
const SLABS_PER_NODE: usize = 3;
const SECONDS_PER_SLAB: f64 = 1.5;
const TRIAL_PHOTONS: f64 = 2e6;

pub fn run() -> Result<()> {
    let nodes = machine::cores().clamp(2, MOST_NODES);
    println!("Starting a lab: {nodes} one-core nodes on this machine, each with its own files, PIDs and clock.");
    let lab = Lab::builder(nodes).link("1gbit").automatic().up();
    let home = lab.node(0);
    machine::install_workloads(home);

    let trial = timed::seconds_for(home, &format!("./photons 6 {TRIAL_PHOTONS}"))?;
    let (slabs, millions) = (SLABS_PER_NODE * nodes, (TRIAL_PHOTONS * SECONDS_PER_SLAB / trial / 1e6).ceil());
    let job = format!("./job.sh {slabs} {millions}000000");
    println!("The job sends {millions} million photons through each of {slabs} slabs. It exists only on n0.");

    let (alone, expected) = show(home, &job, slabs, false)?;
    println!("  {alone:.1} s on n0 alone");
    let (spread, results) = show(home, &format!("roam run {job}"), slabs, true)?;
    let travel = home.last_travel();
    let away = 100.0 * travel.cpu_seconds_away / travel.cpu_seconds;
    println!("  {spread:.1} s under roam, with {} moves and {away:.0}% of the work done away from n0\n", travel.moves);

    ensure!(expected.len() == slabs && results == expected, "the results differ:\n{expected:#?}\n{results:#?}");
    results.iter().take(3).for_each(|line| println!("  {line}"));
    println!("  ...\n\nAll {slabs} results are equal to the last digit.");
    println!("Speed-up: {:.1} on {nodes} nodes.", alone / spread);
    drop(lab);
    println!("The lab is down, and nothing is left of it.");
    Ok(())
}

/// Runs the job with a progress bar, and returns its turnaround and its sorted results.
fn show(home: Node, command: &str, slabs: usize, under_roam: bool) -> Result<(f64, Vec<String>)> {
    println!("\nn0$ {command}");
    let style = ProgressStyle::with_template("  [{bar:30}] {pos}/{len} slabs, {elapsed} {wide_msg}")?;
    let bar = ProgressBar::new(slabs as u64).with_style(style.progress_chars("=> "));
    home.write("results", "");
    let (mut looks, mut reported) = (0, 0);
    let seconds = timed::watch(home, command, Duration::MAX, || {
        let done = home.read("results").lines().count();
        bar.set_position(done as u64);
        // Looking takes a little of home's one core, so it is done sparingly.
        if under_roam && looks % 5 == 2 {
            bar.set_message(busy_nodes(home));
        }
        looks += 1;
        if !stderr().is_terminal() && done * 4 / slabs > reported * 4 / slabs {
            println!("  {done}/{slabs} slabs {}", bar.message());
            reported = done;
        }
    })?;
    bar.finish_and_clear();
    let mut results: Vec<String> = home.read("results").lines().map(String::from).collect();
    results.sort();
    Ok((seconds, results))
}

fn busy_nodes(home: Node) -> String {
    let rows = home.ps();
    let running = rows.iter().filter(|row| row["state"] == "running");
    let nodes: BTreeSet<&str> = running.filter_map(|row| row["node"].as_str()).collect();
    if nodes.is_empty() { String::new() } else { format!("running on {}", Vec::from_iter(nodes).join(" ")) }
}
