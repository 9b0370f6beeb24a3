//! Efficiency: the turnaround of a job run natively on one machine with as many cores as the cluster, divided by its
//! turnaround under roam, from cold caches and with a new seed. A wrong result, a hang or a refusal scores 0.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use roam_sim::night::Program;
use roam_tests::{Lab, Node, roam_binary};

use crate::breakdown::{Breakdown, HomeCost, RampUp, Sampler, Tally, sample_during};
use crate::workload::{Plan, Results, Workload};
use crate::{Size, machine, median, timed};

/// Between samples: short beside a process, since its first and last intervals tell nothing of its sleep.
pub const PERIOD: Duration = Duration::from_millis(200);

/// A job, with the size that it has unless the options give another.
pub struct Case {
    pub name: String,
    pub workload: Workload,
    pub processes_on_24_cores: usize,
    pub seconds: f64,
}

impl Case {
    pub fn of(program: Program, processes_on_24_cores: usize) -> Case {
        Case::new(Workload::Of(program), processes_on_24_cores)
    }

    pub fn new(workload: Workload, processes_on_24_cores: usize) -> Case {
        Case { name: workload.to_string(), workload, processes_on_24_cores, seconds: 2.0 }
    }
}

/// Of one binary on one case.
pub struct Score {
    name: String,
    label: String,
    median: f64,
    pub worst: f64,
}

/// One way to run a job.
struct Contender {
    binary: PathBuf,
    recovers: bool,
    crashes: usize,
}

impl std::fmt::Display for Contender {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}{}", self.binary.display(), if self.recovers { " --recover" } else { "" })?;
        if self.crashes > 0 { write!(f, ", {} crashed", self.crashes) } else { Ok(()) }
    }
}

fn contenders(size: &Size) -> Result<Vec<Contender>> {
    let ways =
        [Some((false, 0)), size.recover.then_some((true, 0)), (size.crashes > 0).then_some((true, size.crashes))];
    let each_way = |binary: PathBuf| {
        ways.into_iter().flatten().map(move |(recovers, crashes)| Contender {
            binary: binary.clone(),
            recovers,
            crashes,
        })
    };
    Ok(binaries(size)?.into_iter().flat_map(each_way).collect())
}

/// The lab's desktops.
pub struct Cluster<'a> {
    nodes: usize,
    cpus: usize,
    size: &'a Size,
}

/// Returns a score for each binary and way of running. In each run they all get the same job, and are held against the same native run.
pub fn measure(case: &Case, size: &Size) -> Result<Vec<Score>> {
    let (cluster, contenders) = (Cluster::of(size), contenders(size)?);
    let megabytes =
        if let Workload::Of(program) = case.workload { program.megabytes(size.megabytes) } else { size.megabytes };
    let processes = size.processes.unwrap_or((case.processes_on_24_cores * cluster.cores()).div_ceil(24));
    let seconds = size.seconds.unwrap_or(case.seconds);
    let label = format!("{processes} x {seconds} s x {megabytes} MB; {cluster}");
    println!("{}: {label}", case.name);

    let plan = Plan { processes, ..Plan::calibrate(cluster.one_machine().node(0), case.workload, megabytes, seconds)? };
    machine::warm(2 * cluster.cores() * megabytes);
    let mut scores = vec![Vec::new(); contenders.len()];
    for run in 1..=size.runs {
        let plan = Plan { seed: machine::new_seed(), ..plan };
        print!("  run {run}: seed {}", plan.seed);
        let (ideal, expected) = cluster.run_natively(&plan)?;
        // Each goes first in its turn.
        for turn in (0..contenders.len()).map(|turn| (turn + run as usize - 1) % contenders.len()) {
            let outcome = cluster.run(&contenders[turn], &plan, ideal, &expected);
            timed::check_interrupt()?;
            let (score, story) = match outcome {
                Ok((turnaround, travel)) => (ideal / turnaround, format!("{turnaround:.2} s, {travel}")),
                Err(error) => (0.0, format!("FAILED: {error:#}")),
            };
            println!("    {score:.3}   {}: {story}", contenders[turn]);
            scores[turn].push(score);
        }
    }
    let score = |(contender, scores): (&Contender, Vec<f64>)| Score {
        name: case.name.clone(),
        label: if contenders.len() == 1 { label.clone() } else { format!("{label}; {contender}") },
        worst: scores.iter().copied().fold(f64::MAX, f64::min),
        median: median(scores),
    };
    Ok(contenders.iter().zip(scores).map(score).collect())
}

pub fn binaries(size: &Size) -> Result<Vec<PathBuf>> {
    if size.binaries.is_empty() {
        return Ok(vec![roam_binary()]);
    }
    size.binaries.iter().map(|path| path.canonicalize().with_context(|| format!("find {}", path.display()))).collect()
}

impl std::fmt::Display for Cluster<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Cluster { nodes, cpus, size: Size { link, delay, .. } } = self;
        write!(f, "lab, {nodes} {cpus}-core nodes, {link} links, delay {delay}")
    }
}

impl Cluster<'_> {
    pub fn of(size: &Size) -> Cluster<'_> {
        let cores = (machine::cores() * 3 / 4).min(24);
        let cpus = size.cpus.unwrap_or((cores / 2).clamp(1, 4));
        Cluster { nodes: size.nodes.unwrap_or((cores / cpus).max(2)), cpus, size }
    }

    fn cores(&self) -> usize {
        self.nodes * self.cpus
    }

    /// With the workloads on n0.
    pub fn up(&self, binary: &Path) -> Lab {
        let lab = Lab::builder(self.nodes).cpus(self.cpus).automatic().binary(binary);
        let lab = machine::with_delay(machine::with_link(lab, &self.size.link), &self.size.delay).up();
        machine::install_workloads(lab.node(0));
        lab
    }

    /// Never up at the same time as the cluster, so that each has the machine's cores to itself.
    fn one_machine(&self) -> Lab {
        let lab = Lab::builder(1).cpus(self.cores()).memory(&format!("{}M", machine::free_megabytes())).up();
        machine::install_workloads(lab.node(0));
        lab
    }

    /// The faster of the job as it is, if its memory fits, and the job with one process for each core at a time.
    fn run_natively(&self, plan: &Plan) -> Result<(f64, Results)> {
        let run = |at_once: usize| -> Result<(f64, Results)> {
            let lab = self.one_machine();
            lab.node(0).shell(&plan.preparation()).ok();
            let turnaround = timed::seconds_for(lab.node(0), &plan.command("", at_once))?;
            let results = Results::read(lab.node(0));
            ensure!(results.processes() == plan.processes, "the native run gave {} results", results.processes());
            print!(", native {turnaround:.2} s with {at_once} at once");
            Ok((turnaround, results))
        };
        let (as_it_is, (mut fastest, results)) = (plan.at_once(self.cores()), run(self.cores().min(plan.processes))?);
        if as_it_is != self.cores().min(plan.processes) && as_it_is * plan.megabytes < machine::free_megabytes() / 2 {
            let (turnaround, again) = run(as_it_is)?;
            ensure!(again == results, "the two native runs gave different results");
            fastest = fastest.min(turnaround);
        }
        println!();
        Ok((fastest, results))
    }

    /// The turnaround under roam, and a few lines on how the job spread and where the time went.
    fn run(&self, contender: &Contender, plan: &Plan, ideal: f64, expected: &Results) -> Result<(f64, String)> {
        let lab = self.up(&contender.binary);
        let home = lab.node(0);
        home.shell(&plan.preparation()).ok();

        // Longer than home would need on its own.
        let hang = Duration::from_secs_f64(60.0 + 1.5 * ideal * self.nodes as f64);
        let processes = plan.at_once(self.cores());
        let samplers = lab
            .nodes()
            .zip(0..)
            .filter(|(_, index)| !(1..=contender.crashes).contains(index))
            .map(|(node, index)| Sampler::of_node(node, None, (index == 0).then_some(*plan)));
        let command = plan.command(if contender.recovers { "roam run --recover" } else { "roam run" }, processes);
        let (start, mut victims) = (Instant::now(), 1..=contender.crashes);
        let strike = || {
            if start.elapsed().as_secs_f64() > ideal / 2.0 {
                victims.by_ref().for_each(|host| lab.node(host).crash());
            }
        };
        let job = || timed::watch(home, &command, hang, strike);
        let (turnaround, samples) = sample_during(samplers.collect(), Instant::now(), PERIOD, job);
        timed::check_interrupt()?;
        let tally = Tally::of(home, plan.workers(self.cores()));
        let mut lines = vec![
            Breakdown::of(&samples).to_string(),
            format!("{}; {tally}", RampUp::of(&samples, PERIOD)),
            HomeCost::of(&samples[0], &tally).to_string(),
        ];
        lines.extend((contender.crashes > 0).then(|| recoveries(home)));
        let account: String = lines.iter().map(|line| format!("\n{:12}{line}", "")).collect();
        let turnaround = turnaround.map_err(|error| anyhow!("{error:#}{account}"))?;
        ensure!(Results::read(home) == *expected, "the results differ from the native run's{account}");
        let travel = home.last_travel();
        let away = 100.0 * travel.cpu_seconds_away / travel.cpu_seconds;
        let calls = format!("{} calls forwarded and {} not", travel.calls_forwarded, travel.calls_local);
        let sent = home.bytes_sent() >> 20;
        Ok((turnaround, format!("{away:.0}% of CPU time away, {calls}, home sent {sent} MB{account}")))
    }
}

fn recoveries(home: Node) -> String {
    let job = home.jobs().pop().unwrap_or_default();
    let reasons: Vec<_> =
        home.events().iter().filter(|it| it["kind"] == "lost").map(|it| it["reason"].to_string()).collect();
    format!("{} recovered, {} lost {}", job["recovered"], job["lost"], reasons.join(" "))
}

/// The headline is sweep's figure, or that of the last workload if sweep was not run.
pub fn summarise(scores: &[Score]) {
    let Some(headline) = scores.iter().rfind(|score| score.name == "sweep").or(scores.last()) else {
        return;
    };
    println!("\n{:16}{:8}{:8}size", "workload", "median", "worst");
    for Score { name, label, median, worst } in scores {
        println!("{name:16}{median:<8.3}{worst:<8.3}{label}");
    }
    println!("\n{} efficiency: {:.3}", headline.name, headline.median);
}
