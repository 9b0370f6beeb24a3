//! Efficiency: the turnaround of a job run natively on one machine with as many cores as the cluster, divided by its
//! turnaround under roam, from cold caches and with a new seed. A wrong result, a hang or a refusal scores 0.

use std::time::Duration;

use anyhow::{Result, ensure};
use roam_tests::Lab;

use crate::workload::{Plan, Results, Workload};
use crate::{Size, machine, median, timed};

pub struct Score {
    workload: Workload,
    label: String,
    median: f64,
    pub worst: f64,
}

struct Cluster<'a> {
    nodes: usize,
    size: &'a Size,
}

pub fn measure(workload: Workload, size: &Size) -> Result<Score> {
    let cluster = Cluster { nodes: size.nodes.unwrap_or((machine::cores() * 3 / 4 / size.cpus).clamp(2, 24)), size };
    let processes = size.processes.unwrap_or(workload.default_processes(cluster.cores()));
    let Size { cpus, link, seconds, megabytes, .. } = size;
    let label =
        format!("{processes} x {seconds} s x {megabytes} MB; lab, {} {cpus}-core nodes, {link} links", cluster.nodes);
    println!("{workload}: {label}");

    let plan = Plan { processes, ..Plan::calibrate(cluster.one_machine().node(0), workload, *megabytes, *seconds)? };
    machine::warm(2 * cluster.cores() * megabytes);
    let mut scores = Vec::new();
    for run in 1..=size.runs {
        let plan = Plan { seed: machine::new_seed(), ..plan };
        let (ideal, expected) = cluster.run_natively(&plan)?;
        let outcome = cluster.run(&plan, ideal, &expected);
        timed::check_interrupt()?;
        let (score, story) = match outcome {
            Ok((turnaround, travel)) => (ideal / turnaround, format!("roam {turnaround:.2} s, {travel}")),
            Err(error) => (0.0, format!("FAILED: {error:#}")),
        };
        println!("  run {run}: {score:.3}   seed {}, native {ideal:.2} s, {story}", plan.seed);
        scores.push(score);
    }
    Ok(Score { workload, label, worst: scores.iter().copied().fold(f64::MAX, f64::min), median: median(scores) })
}

impl Cluster<'_> {
    fn cores(&self) -> usize {
        self.nodes * self.size.cpus
    }

    /// A pool has a worker for each core. The others start everything at once.
    fn at_once(&self, plan: &Plan) -> usize {
        if plan.workload == Workload::Pool { self.cores() } else { plan.processes }
    }

    /// Never up at the same time as the cluster, so that each has the machine's cores to itself.
    fn one_machine(&self) -> Lab {
        let lab = Lab::builder(1).cpus(self.cores()).memory(&format!("{}M", machine::free_megabytes())).up();
        machine::install_workloads(lab.node(0));
        lab
    }

    /// Where the job's memory would not fit, it starts one process for each core at a time.
    fn run_natively(&self, plan: &Plan) -> Result<(f64, Results)> {
        let fits = plan.processes * plan.megabytes < machine::free_megabytes() / 2;
        let (lab, at_once) = (self.one_machine(), if fits { self.at_once(plan) } else { self.cores() });
        let turnaround = timed::seconds_for(lab.node(0), &plan.command("", at_once))?;
        let results = Results::read(lab.node(0));
        ensure!(results.processes() == plan.processes, "the native run gave {} results", results.processes());
        Ok((turnaround, results))
    }

    /// The turnaround under roam, and a few words on how the job spread.
    fn run(&self, plan: &Plan, ideal: f64, expected: &Results) -> Result<(f64, String)> {
        let lab = Lab::builder(self.nodes).cpus(self.size.cpus).automatic();
        let lab = machine::with_link(lab, &self.size.link).up();
        let home = lab.node(0);
        machine::install_workloads(home);

        // Longer than home would need on its own.
        let hang = Duration::from_secs_f64(60.0 + 1.5 * ideal * self.nodes as f64);
        let turnaround = timed::watch(home, &plan.command("roam run", self.at_once(plan)), hang, || {})?;
        ensure!(Results::read(home) == *expected, "the results differ from the native run's");
        let travel = home.last_travel();
        let away = 100.0 * travel.cpu_seconds_away / travel.cpu_seconds;
        let (moves, calls) = (travel.moves, travel.calls_forwarded);
        let busy = 100.0 * travel.cpu_seconds / (turnaround * self.cores() as f64);
        let sent = home.bytes_sent() >> 20;
        let spread = format!("{away:.0}% of CPU time away, cores {busy:.1}% busy with the job, home sent {sent} MB");
        let answered = travel.calls_local;
        Ok((turnaround, format!("{moves} moves, {calls} calls forwarded and {answered} not, {spread}")))
    }
}

/// The headline is sweep's figure, or that of the last workload if sweep was not run.
pub fn summarise(scores: &[Score]) {
    let Some(headline) = scores.iter().find(|score| score.workload == Workload::Sweep).or(scores.last()) else {
        return;
    };
    println!("\n{:16}{:8}{:8}size", "workload", "median", "worst");
    for Score { workload, label, median, worst } in scores {
        println!("{workload:16}{median:<8.3}{worst:<8.3}{label}");
    }
    println!("\n{} efficiency: {:.3}", headline.workload, headline.median);
}
