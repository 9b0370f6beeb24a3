//! What it costs home when programs start on hosts.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roam_tests::{Job, Lab, Node, wait_until};

use crate::timed::check_interrupt;
use crate::{Size, machine};

const IMPORTS: &str = "import numpy, scipy.stats\nassert scipy.stats.norm.cdf(0) == 0.5\n";
/// Lets the benchmark put the process on a host of its choice first.
const GATE: &str = "import os\nos.write(1, b'%d\\n' % os.getpid())\nos.read(0, 1)\n";
const SETTINGS: &str = "PYTHONPATH=$PWD/packages OPENBLAS_NUM_THREADS=1";
const LATER_STARTS: usize = 4;
const LONGEST_ROUND: Duration = Duration::from_secs(900);

/// Running totals.
#[derive(Clone, Copy)]
struct Costs {
    trips: f64,
    home_seconds: f64,
    tracing_seconds: f64,
    sent_bytes: f64,
}

pub fn measure(size: &Size) -> Result<()> {
    let home_cores = (machine::cores() / 4).clamp(1, 8);
    let hosts = size.nodes.map_or(machine::cores() - home_cores, |nodes| nodes - 1).max(2);
    println!(
        "starts: Python with numpy and scipy.stats on {hosts} hosts with cold caches; lab, {} links, {} added",
        size.link, size.delay
    );
    for run in 1..=size.runs {
        let lab = machine::with_link(Lab::builder(1 + hosts).node_cpus(0, home_cores), &size.link);
        let lab = machine::with_delay(lab, &size.delay).up();
        let home = lab.node(0);
        install(home);
        println!("  run {run}, home with {home_cores} cores. The imports alone, once on each host at one moment:");
        imports_everywhere(home, hosts, home_cores)?;
        println!("  Whole starts from a shell, with the fork, the exec and the move, in a new job on one host:");
        whole_starts(home, home_cores)?;
        drop(lab);
        println!("  The same, {hosts} at a time on one host with as many cores:");
        let lab = Lab::builder(2).node_cpus(0, home_cores).node_cpus(1, hosts);
        let lab = machine::with_delay(machine::with_link(lab, &size.link), &size.delay).up();
        install(lab.node(0));
        steady_starts(lab.node(0), hosts, home_cores)?;
    }
    Ok(())
}

fn install(home: Node) {
    machine::install_workloads(home);
    home.write("start.py", IMPORTS);
    home.write("gated.py", format!("{GATE}{IMPORTS}"));
    // As an installation that is in use: settled, and read since it last changed.
    let natively = format!("{SETTINGS} /usr/bin/python3 start.py");
    home.shell(&format!("./copy_packages.sh && {natively} && sleep 3 && {natively}")).ok();
}

/// The first half of the hosts make the job's first starts, and the others follow.
fn imports_everywhere(home: Node, hosts: usize, home_cores: usize) -> Result<()> {
    let script = "while read count; do for ((; count > 0; count--)); do /usr/bin/python3 gated.py <&0 & done; \
                  for child in $(jobs -p); do wait $child || exit; done; echo done; done";
    let job = home.spawn(&format!("{SETTINGS} exec roam run bash -c '{script}'"));
    let half = hosts.div_ceil(2);
    for (name, hosts) in [("job's first", 0..half), ("host's first", half..hosts), ("later", 0..half)] {
        job.send(format!("{}\n", hosts.len()));
        for host in hosts.clone() {
            home.move_to(job.next_line().parse()?, &format!("n{}", 1 + host));
        }
        report(name, hosts.len(), (home, home_cores), || run_round(&job, &"x".repeat(hosts.len())))?;
    }
    finish(home, job)
}

fn whole_starts(home: Node, home_cores: usize) -> Result<()> {
    let script = "echo done; while read count; do for ((; count > 0; count--)); do /usr/bin/python3 start.py || exit; done; echo done; done";
    let job = home.spawn(&format!("{SETTINGS} exec roam run --on n1 bash -c '{script}'"));
    job.next_line();
    for (name, count) in [("job's first", 1), ("second", 1), ("later", LATER_STARTS)] {
        report(name, count, (home, home_cores), || run_round(&job, &format!("{count}\n")))?;
    }
    finish(home, job)
}

/// What home spends in any case is shared by many starts, as in a large job.
fn steady_starts(home: Node, at_once: usize, home_cores: usize) -> Result<()> {
    let script = format!(
        "echo done; while read count; do seq $count | xargs -n 1 -P {at_once} /usr/bin/python3 start.py || exit; echo done; done"
    );
    let job = home.spawn(&format!("{SETTINGS} exec roam run --on n1 bash -c '{script}'"));
    job.next_line();
    for (name, count) in [("job's first", at_once), ("later", 2 * LATER_STARTS * at_once)] {
        report(name, count, (home, home_cores), || run_round(&job, &format!("{count}\n")))?;
    }
    finish(home, job)
}

fn report(name: &str, count: usize, (home, cores): (Node, usize), round: impl FnOnce() -> Result<()>) -> Result<()> {
    let (before, began) = (Costs::of(home)?, Instant::now());
    round()?;
    let (seconds, after) = (began.elapsed().as_secs_f64(), Costs::of(home)?);
    let each = |cost: fn(Costs) -> f64| (cost(after) - cost(before)) / count as f64;
    let (home_seconds, tracing_seconds) = (each(|it| it.home_seconds), each(|it| it.tracing_seconds));
    println!(
        "    {name:12} {count:3} in {seconds:5.1} s; each {:4.0} trips, {:5.1} ms of home ({:5.1} on its first tracing thread), {:5.2} MB; \
         home's cores allow {:.0} a second",
        each(|it| it.trips),
        home_seconds * 1e3,
        tracing_seconds * 1e3,
        each(|it| it.sent_bytes) / 1e6,
        cores as f64 / home_seconds,
    );
    Ok(())
}

fn run_round(job: &Job, input: &str) -> Result<()> {
    let rounds = || job.stdout().matches("done").count();
    let before = rounds();
    job.send(input);
    wait_until("the starts", LONGEST_ROUND, || rounds() > before || !job.is_running() || check_interrupt().is_err());
    ensure!(rounds() > before, "a start failed: {}", job.stderr());
    job.next_line();
    Ok(())
}

fn finish(home: Node, job: Job) -> Result<()> {
    job.close_input();
    job.wait().ok();
    ensure!(home.last_travel().share_away() > 0.3, "the programs did not start on the hosts");
    Ok(())
}

impl Costs {
    fn of(home: Node) -> Result<Self> {
        let keeper = home.processes().into_iter().find(|it| it.command_line.split(' ').nth(1) == Some("keeper"));
        let times =
            std::fs::read_to_string(format!("/proc/{}/schedstat", keeper.context("find the keeper")?.machine_pid))?;
        let tracing_ns: f64 = times.split(' ').next().unwrap_or_default().parse()?;
        Ok(Self {
            trips: home.jobs().iter().filter_map(|job| job["calls_forwarded"].as_f64()).sum(),
            home_seconds: home.cpu_seconds(),
            tracing_seconds: tracing_ns / 1e9,
            sent_bytes: home.bytes_sent() as f64,
        })
    }
}
