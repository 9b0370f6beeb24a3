//! Thousands of processes that each make 5,000 mixed calls a second, eight to a host as on desktops, and then more than that.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roam_tests::{Job, Lab, Launch};

use crate::timed::check_interrupt;
use crate::{Size, machine};

const CALLERS_PER_HOST: usize = 8;
/// Only an append goes home.
pub const CALLS_PER_APPEND: f64 = 50.0;
const ROUND_SECONDS: f64 = 2.0;
/// Calls a second that each process tries to make.
const RATES: [usize; 4] = [2500, 5000, 10_000, 20_000];

pub fn measure(size: &Size) -> Result<()> {
    let home_cores = size.cpus.unwrap_or((machine::cores() / 4).clamp(1, 8));
    let hosts = size.nodes.unwrap_or(250 * home_cores / 8);
    let processes = CALLERS_PER_HOST * hosts;
    println!("mixed: {processes} processes on {hosts} hosts, home with {home_cores} cores; lab, {} links", size.link);
    for _ in 0..size.runs {
        let lab = lab_with_hosts(size, home_cores, hosts)?;
        let home = lab.node(0);
        let mut bare = Command::new(home.home().join("bare_links"));
        bare.args([hosts, home_cores].map(|number| number.to_string())).current_dir(home.home());
        let bare = Launch::new(bare).finish().ok().parse::<f64>()? * CALLS_PER_APPEND / 1e6;
        println!("  the bare kernel, with one append to a message: as for {bare:.1} million calls a second");

        let job = spread(&lab, processes, hosts, true)?;
        play(&lab, &job, RATES[0], 0.5)?;
        let idle = cores_used(&lab, || std::thread::sleep(Duration::from_secs(1)))?;
        println!("  idle: home uses {:.2} cores", idle[0]);
        let mut millions = Vec::new();
        for rate in RATES {
            let (calls, [home, others]) = play(&lab, &job, rate, ROUND_SECONDS)?;
            let (asked, each_us) = ((rate * processes) as f64 / 1e6, 1e6 * home * CALLS_PER_APPEND / calls);
            println!(
                "  {:5.2} of {asked:5.2} million a second; home uses {home:.1} cores, {each_us:.1} us for each append; hosts {others:.1}",
                calls / 1e6
            );
            millions.push(calls / 1e6);
        }
        let away = home.ps().iter().filter(|row| row["node"] != "n0").count();
        ensure!(away == processes, "only {away} processes were away");
        job.close_input();
        job.wait().ok();
        let peak = millions.iter().copied().fold(0.0, f64::max);
        println!(
            "  at most {peak:.2} million calls a second, and {:.2} of that under the most load",
            millions[RATES.len() - 1] / peak
        );

        let job = spread(&lab, processes, hosts, false)?;
        let (calls, [home, others]) = play(&lab, &job, RATES[1], ROUND_SECONDS)?;
        println!("  without --patch-libc: {:.2} million; home uses {home:.1} cores, hosts {others:.1}", calls / 1e6);
        job.close_input();
        job.wait().ok();
    }
    Ok(())
}

/// So many hosts share no core with home.
pub fn lab_with_hosts(size: &Size, home_cores: usize, hosts: usize) -> Result<Lab> {
    ensure!(home_cores < machine::cores(), "no core is left for the hosts");
    // The lab deals its nodes out over all cores, and those on home's stay idle.
    let nodes = 1 + hosts + home_cores * (hosts / (machine::cores() - home_cores));
    let lab = machine::with_link(Lab::builder(nodes).node_cpus(0, home_cores), &size.link).up();
    machine::install_workloads(lab.node(0));
    Ok(lab)
}

/// A lab has a tenth of a core for each host, where a desktop has eight. So unless hosts answer inside the process, they are the limit by far.
pub fn spread(lab: &Lab, processes: usize, hosts: usize, patches: bool) -> Result<Job> {
    let home = lab.node(0);
    // Versions without the option always do so.
    let has_option = home.exec(&["roam", "run", "--help"]).ok().contains("--patch-libc");
    let job = home.run(if patches && has_option { "--patch-libc" } else { "" }, &format!("mixers {processes}"));
    send_apart(lab, job.next_line().split(' '), hosts).map(|()| job)
}

pub fn send_apart<'a>(lab: &Lab, pids: impl Iterator<Item = &'a str>, hosts: usize) -> Result<()> {
    let (home, apart) = (lab.node(0), hosts_apart(lab)?);
    let moves: String = pids.enumerate().map(|(index, pid)| format!("{pid} n{}\n", apart[index % hosts])).collect();
    let mover = home.command(&["xargs", "-P", "16", "-L", "1", "roam", "move"]);
    mover.input(moves).limit(Duration::from_secs(600)).finish().ok();
    check_interrupt()
}

/// Returns the calls a second, and the cores that they took.
pub fn play(lab: &Lab, job: &Job, rate: usize, seconds: f64) -> Result<(f64, [f64; 2])> {
    job.send(format!("{rate} {:.0}\n", 1000.0 * seconds));
    job.line_starting("begun");
    let cores = cores_used(lab, || drop(job.line_starting("ended")))?;
    check_interrupt()?;
    Ok((job.next_line().parse()?, cores))
}

/// By home, and by all the hosts.
pub fn cores_used(lab: &Lab, wait: impl FnOnce()) -> Result<[f64; 2]> {
    let read = || -> Result<[f64; 2]> {
        let times: Vec<_> = status(lab)?.iter().filter_map(|node| node["cpu_seconds"].as_f64()).collect();
        Ok([times[0], times[1..].iter().sum()])
    };
    let (start, before) = (Instant::now(), read()?);
    wait();
    let (seconds, after) = (start.elapsed().as_secs_f64(), read()?);
    Ok([0, 1].map(|at| (after[at] - before[at]) / seconds))
}

/// Those that share no core with home.
fn hosts_apart(lab: &Lab) -> Result<Vec<usize>> {
    let nodes = status(lab)?;
    let homes = nodes[0]["cores"].as_array().context("home's cores")?;
    Ok((1..nodes.len()).filter(|index| !homes.contains(&nodes[*index]["cores"][0])).collect())
}

fn status(lab: &Lab) -> Result<Vec<serde_json::Value>> {
    Ok(serde_json::from_str(&lab.command(&["status", "--json"]).finish().ok())?)
}
