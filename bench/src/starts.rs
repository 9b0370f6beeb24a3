//! What it costs home when programs start on hosts: each host's first start, all at one moment, and then the later ones.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roam_tests::{Job, Lab, Node, wait_until};

use crate::timed::check_interrupt;
use crate::{Size, machine};

const COMMAND: &str = "/usr/bin/python3 start.py";
const SETTINGS: &str = "PYTHONPATH=$PWD/packages OPENBLAS_NUM_THREADS=1";
const LATER_STARTS: usize = 3;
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
    let hosts = size.nodes.map_or(machine::cores() - home_cores, |nodes| nodes - 1).max(1);
    println!(
        "starts: Python with numpy and scipy.stats on {hosts} hosts with cold caches; lab, {} links, {} added",
        size.link, size.delay
    );
    for run in 1..=size.runs {
        let lab = machine::with_link(Lab::builder(1 + hosts).node_cpus(0, home_cores), &size.link);
        let lab = machine::with_delay(lab, &size.delay).up();
        let home = lab.node(0);
        machine::install_workloads(home);
        home.write("start.py", "import numpy, scipy.stats\nassert scipy.stats.norm.cdf(0) == 0.5\n");
        // As an installation that is in use: settled, and read since it last changed.
        home.shell(&format!("./copy_packages.sh && {SETTINGS} {COMMAND} && sleep 3 && {SETTINGS} {COMMAND}")).ok();
        let job = home.spawn(&format!("{SETTINGS} exec roam run ./starters {hosts} {COMMAND}"));
        for (host, pid) in job.next_line().split(' ').enumerate() {
            home.move_to(pid.parse()?, &format!("n{}", 1 + host));
        }
        println!("  run {run}, home with {home_cores} cores:");
        for (name, times) in [("first", 1), ("second", 1), ("later", LATER_STARTS)] {
            let (before, began) = (Costs::of(home)?, Instant::now());
            run_round(&job, times)?;
            let (seconds, count) = (began.elapsed().as_secs_f64(), (hosts * times) as f64);
            let after = Costs::of(home)?;
            let each = |cost: fn(Costs) -> f64| (cost(after) - cost(before)) / count;
            let (home_seconds, tracing_seconds) = (each(|it| it.home_seconds), each(|it| it.tracing_seconds));
            println!(
                "    {name:6} {:5.1} a second; each {:4.0} trips, {:5.1} ms of home, {:5.1} ms of its first tracing thread, {:5.2} MB; \
                 those allow {:.0} a second",
                count / seconds,
                each(|it| it.trips),
                home_seconds * 1e3,
                tracing_seconds * 1e3,
                each(|it| it.sent_bytes) / 1e6,
                (home_cores as f64 / home_seconds).min(1.0 / tracing_seconds),
            );
        }
        job.close_input();
        job.wait().ok();
        ensure!(home.last_travel().share_away() > 0.3, "the programs did not start on the hosts");
    }
    Ok(())
}

fn run_round(job: &Job, times: usize) -> Result<()> {
    let rounds = || job.stdout().matches("done").count();
    let before = rounds();
    job.send(format!("{times}\n"));
    wait_until("the starts", LONGEST_ROUND, || rounds() > before || !job.is_running() || check_interrupt().is_err());
    ensure!(rounds() > before, "a start failed: {}", job.stderr());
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
