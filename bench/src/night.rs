//! The institute's night in a lab whose nodes have one slot, and a fraction of a core behind it.

use std::hash::{BuildHasher, RandomState};
use std::thread::sleep;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Args;
use roam_sim::night::Night;
use roam_sim::score::Score;
use roam_tests::{Job, Lab, Node, millis, seconds};

use crate::breakdown::{Breakdown, Sampler, Tally, sample_during};
use crate::shift::{FIRST_USER, Follower, Native, Played, Shift};
use crate::{Size, machine, timed};

/// A night that lasts for more mean process lengths than this hangs.
const HANG_LENGTHS: f64 = 40.0;

#[derive(Args)]
#[group(skip)]
#[command(next_help_heading = "The night, whose --nodes is 60 by default")]
#[group(id = "night-options")]
pub struct Options {
    /// The part of a core that a node has [default: what keeps half of the machine busy, 0.25 at most]
    #[arg(long)]
    share: Option<f64>,
    /// How long a process lasts on such a node, on average
    #[arg(long, default_value_t = 15.0)]
    length: f64,
    /// The memory of the largest processes
    #[arg(long, default_value_t = 8)]
    most_megabytes: usize,
    /// [default: a new one]
    #[arg(long)]
    night_seed: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Night,
    /// No process is stopped or moved once it has begun its work. This takes the binary of `make faulty`.
    AtBirth,
    /// Owners come back to a fifth of the nodes.
    Morning,
}

struct Setting<'a> {
    night: Night,
    nodes: usize,
    share: f64,
    shifts: Vec<Shift>,
    link: &'a str,
}

/// All kinds play the same jobs, and are held against one native run.
pub fn measure(kinds: &[Kind], size: &Size, options: &Options) -> Result<()> {
    let nodes = size.nodes.unwrap_or(60);
    let share = options.share.unwrap_or((machine::cores() as f64 / 2.0 / nodes as f64).min(0.25));
    let seed = options.night_seed.unwrap_or(RandomState::new().hash_one(0) % 1_000_000);
    let (researchers, seconds, megabytes) = (nodes.div_ceil(15), options.length, options.most_megabytes);
    // The full-size night has 120 cores for each researcher.
    let scaled = |processes: usize| (processes * nodes).div_ceil(120 * researchers);
    let (least, most) = Night::full_size(seed).processes;
    let processes = (scaled(least), scaled(most));
    let night = Night { seed, researchers, processes, seconds, megabytes: (megabytes.div_ceil(16), megabytes) };
    let setting = Setting { night, nodes, share, shifts: Shift::of_night(&night, share), link: &size.link };
    let processes: usize = setting.shifts.iter().map(|shift| shift.plan.processes).sum();
    println!(
        "night {seed}: {researchers} jobs, {processes} x {seconds} s x up to {megabytes} MB; lab, {nodes} nodes of {share:.3} cores"
    );

    machine::build_workloads();
    let natively = |shift: &Shift| timed::check_interrupt().and_then(|()| shift.run_natively(0, 1, machine::cores()));
    let natives: Vec<Native> = setting.shifts.iter().map(natively).collect::<Result<_>>()?;
    kinds.iter().try_for_each(|kind| setting.score(*kind, &natives))
}

impl Setting<'_> {
    fn score(&self, kind: Kind, natives: &[Native]) -> Result<()> {
        let mut lab = machine::with_link(Lab::builder(self.nodes).cpus(self.share).automatic(), self.link);
        if kind == Kind::AtBirth {
            lab = lab.planted("AtBirthOnly");
        }
        let lab = lab.up();
        let mut supply = vec![(0.0, self.nodes as f64)];
        lab.nodes().take(self.shifts.len()).for_each(machine::install_workloads);
        let sampler = |(index, node): (usize, Node)| {
            Sampler::of_node(node, Some(self.share), self.shifts.get(index).map(|shift: &Shift| shift.plan))
        };
        let samplers = lab.nodes().enumerate().map(sampler).collect();
        let (played, samples) =
            sample_during(samplers, Instant::now(), seconds(1), || self.play(&lab, kind, &mut supply));
        let played = played?;
        let all = self.shifts.iter().zip(natives).zip(&played);
        let outcomes = all.map(|((shift, native), played)| shift.outcome(native, played, self.nodes, self.share));
        let outcomes = outcomes.collect::<Result<Vec<_>>>()?;
        let score = Score::of(&outcomes, &supply);

        let mut tallies = Vec::new();
        for (home, (shift, job)) in self.shifts.iter().zip(&outcomes).enumerate() {
            let row = lab.node(home).jobs().pop().unwrap_or_default();
            let count = |name: &str| row[name].as_f64().unwrap_or(0.0);
            tallies.push(Tally::of(lab.node(home), shift.plan.at_once(self.nodes)));
            println!(
                "  {:10}{:4} x {:4.1} s from {:5.1} to {:5.1} s: {:.3}; {} moves, {:.2} of its native CPU time",
                shift.plan.workload,
                shift.plan.processes,
                job.work / shift.plan.processes as f64,
                job.start,
                job.end,
                score.efficiencies[home],
                count("moves"),
                count("cpu_seconds") / natives[home].cpu_seconds,
            );
        }
        println!("  {}", Breakdown::of(&samples));
        println!("{kind:?}: {score}; {}", tallies.into_iter().sum::<Tally>());
        ensure!(outcomes.iter().all(|job| job.correct), "a job failed, hung or gave wrong results");
        Ok(())
    }

    fn play(&self, lab: &Lab, kind: Kind, supply: &mut Vec<(f64, f64)>) -> Result<Vec<Played>> {
        let homes = || lab.nodes().take(self.shifts.len());
        let mut followers: Vec<Follower> = homes().map(|home| Follower::new(&home.home())).collect();
        let mut played: Vec<Option<Played>> = homes().map(|_| None).collect();
        let (mut jobs, mut owners): (Vec<(f64, Job)>, Option<Owners>) = (Vec::new(), None);
        let dusk = Instant::now();
        let now = || dusk.elapsed().as_secs_f64();
        while played.iter().any(Option::is_none) {
            timed::check_interrupt()?;
            while let Some(Shift { plan, .. }) = self.shifts.get(jobs.len()).filter(|shift| shift.start <= now()) {
                let (home, script) = (lab.node(jobs.len()), plan.command("exec roam run", plan.at_once(self.nodes)));
                let launch = home.command_as(FIRST_USER + jobs.len() as u32, &["bash", "-c", &script]);
                jobs.push((now(), launch.spawn()));
            }
            for (((start, job), follower), played) in jobs.iter().zip(&mut followers).zip(&mut played) {
                follower.look(now());
                if played.is_none() && (!job.is_running() || now() > HANG_LENGTHS * self.night.seconds) {
                    eprint!("{}", job.stderr());
                    *played = Some(follower.finish(*start, now(), !job.is_running() && job.wait().code == 0));
                }
            }
            if kind == Kind::Morning && now() >= self.night.morning() {
                owners.get_or_insert_with(|| Owners::come_back(lab, now(), supply)).watch(lab, now());
            }
            sleep(millis(100));
        }
        Ok(played.into_iter().flatten().collect())
    }
}

/// Each keeps the slot of one of the last nodes busy.
struct Owners {
    since: f64,
    _work: Vec<Job>,
    /// Their nodes that have not yet been seen without guests.
    hosts: Vec<String>,
    next_look: f64,
}

impl Owners {
    fn come_back(lab: &Lab, now: f64, supply: &mut Vec<(f64, f64)>) -> Owners {
        let others = lab.nodes().count() - lab.nodes().count() / 5;
        supply.push((now, others as f64));
        let work = lab.nodes().skip(others).map(|node| node.spawn("while :; do :; done")).collect();
        Owners {
            since: now,
            _work: work,
            hosts: lab.nodes().skip(others).map(|node| node.name()).collect(),
            next_look: now,
        }
    }

    /// Through gossip, so the time is an upper bound.
    fn watch(&mut self, lab: &Lab, now: f64) {
        if now >= self.next_look && !self.hosts.is_empty() {
            let rows = lab.node(0).nodes();
            let is_free = |host: &str| {
                rows.iter().any(|row| row["name"] == host && row["state"] == "owner-active" && row["guests"] == 0)
            };
            self.hosts.retain(|host| !is_free(host));
            self.next_look = now + 2.0;
            if self.hosts.is_empty() {
                println!("  the last guest had left the owners' nodes after {:.0} s", now - self.since);
            }
        }
    }
}
