//! The institute's night in a lab: on a few small desktops, or on many nodes with one slot and a fraction of a core.

use std::fs::OpenOptions;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use roam_sim::night::{Night, Program};
use roam_sim::record::{Record, RecordedJob};
use roam_sim::score::{Outcome, Score};
use roam_tests::{Job, Lab, Node, millis};

use crate::breakdown::{Breakdown, HomeCost, RampUp, Sampler, Tally, sample_during};
use crate::shift::{FIRST_USER, Follower, Native, Played, Shift};
use crate::{Size, efficiency, machine, timed};

/// A night that lasts for more mean process lengths than this hangs.
const HANG_LENGTHS: f64 = 40.0;
/// Between samples.
const PERIOD: Duration = Duration::from_millis(500);
/// The full-size night has this many cores for each researcher.
const CORES_PER_RESEARCHER: usize = 120;

#[derive(Args)]
#[group(skip)]
#[command(next_help_heading = "The night, whose default is twelve two-core nodes, or what fits")]
#[group(id = "night-options")]
pub struct Options {
    /// Use nodes with one slot and this part of a core, 60 by default
    #[arg(long)]
    share: Option<f64>,
    /// How long a process lasts, on average
    #[arg(long, default_value_t = 15.0)]
    length: f64,
    /// The memory of the largest processes [default: 200, or 8 with --share]
    #[arg(long)]
    most_megabytes: Option<usize>,
    /// Each has a node as home [default: one for two nodes, or for 15 with --share]
    #[arg(long)]
    researchers: Option<usize>,
    /// The workloads. If there are fewer researchers, the seed chooses among them
    #[arg(long, value_delimiter = ',', default_values_t = Program::ALL)]
    kinds: Vec<Program>,
    /// That of the first run; the others count on [default: a new one]
    #[arg(long)]
    night_seed: Option<u64>,
    /// Append each plain night to this file, for `roam-sim lab FILE`
    #[arg(long, value_name = "FILE", conflicts_with = "share")]
    record: Option<PathBuf>,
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
    /// Of each node.
    slots: usize,
    shifts: Vec<Shift>,
    size: &'a Size,
    options: &'a Options,
}

/// In each run, all kinds and binaries play the same jobs, and are held against one native run.
pub fn measure(kinds: &[Kind], size: &Size, options: &Options) -> Result<()> {
    let (first_seed, binaries) =
        (options.night_seed.unwrap_or(u64::from(machine::new_seed() % 1_000_000)), efficiency::binaries(size)?);
    machine::build_workloads();
    let mut all_were_right = true;
    for run in 0..size.runs as usize {
        let setting = Setting::new(first_seed + run as u64, size, options)?;
        println!("{setting}");
        let cores = if options.share.is_some() { machine::cores() } else { setting.all_slots().min(machine::cores()) };
        let natives = Shift::run_all_natively(&setting.shifts, 0, 1, cores)?;
        for &kind in kinds {
            // Each goes first in its turn.
            let turns = if kind == Kind::AtBirth { 1 } else { binaries.len() };
            for binary in binaries.iter().cycle().skip(run).take(turns) {
                all_were_right &= setting.score(kind, binary, &natives)?;
            }
        }
    }
    ensure!(all_were_right, "a job failed, hung or gave wrong results");
    Ok(())
}

impl std::fmt::Display for Setting<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Night { seed, researchers, seconds, megabytes: (_, megabytes), .. } = self.night;
        let processes: usize = self.shifts.iter().map(|shift| shift.plan.processes).sum();
        let (nodes, cores, Size { link, delay, .. }) = (self.nodes, self.cores(), self.size);
        write!(f, "night {seed}: {researchers} jobs, {processes} x {seconds} s x up to {megabytes} MB; ")?;
        write!(f, "lab, {nodes} nodes of {cores} cores, {link} links, delay {delay}")
    }
}

impl<'a> Setting<'a> {
    fn new(seed: u64, size: &'a Size, options: &'a Options) -> Result<Setting<'a>> {
        let (slots, nodes, nodes_per_researcher, megabytes) = match (options.share, size.cpus.unwrap_or(2)) {
            (Some(_), _) => (1, 60, 15, 8),
            (None, cpus) => (cpus, ((machine::cores() * 3 / 4).min(24) / cpus).max(2), 2, 200),
        };
        let (nodes, megabytes) = (size.nodes.unwrap_or(nodes), options.most_megabytes.unwrap_or(megabytes));
        let researchers = options.researchers.unwrap_or(nodes.div_ceil(nodes_per_researcher));
        ensure!((1..=nodes).contains(&researchers), "there must be from 1 to {nodes} researchers, one for a node");
        let scaled = |processes: usize| (processes * nodes * slots).div_ceil(CORES_PER_RESEARCHER * researchers);
        let (least, most) = Night::full_size(seed).processes;
        let night = Night {
            seed,
            researchers,
            programs: options.kinds.clone(),
            processes: (scaled(least), scaled(most)),
            seconds: options.length,
            megabytes: (megabytes.div_ceil(16), megabytes),
        };
        let shifts = Shift::of_night(&night, options.share.unwrap_or(1.0));
        Ok(Setting { night, nodes, slots, shifts, size, options })
    }

    fn all_slots(&self) -> usize {
        self.nodes * self.slots
    }

    /// Of each node.
    fn cores(&self) -> f64 {
        self.options.share.unwrap_or(self.slots as f64)
    }

    fn up(&self, kind: Kind, binary: &Path) -> Result<Lab> {
        let lab = Lab::builder(self.nodes).cpus(self.cores()).automatic();
        let lab = if kind == Kind::AtBirth { lab.planted("AtBirthOnly") } else { lab.binary(binary) };
        let lab = machine::with_delay(machine::with_link(lab, &self.size.link), &self.size.delay).up();
        for (home, shift) in lab.nodes().zip(&self.shifts) {
            machine::install_workloads(home);
            shift.prepare(&home.home())?;
        }
        Ok(lab)
    }

    /// Returns whether every job gave its native results.
    fn score(&self, kind: Kind, binary: &Path, natives: &[Native]) -> Result<bool> {
        let lab = self.up(kind, binary)?;
        let mut supply = vec![(0.0, self.all_slots() as f64)];
        let sampler = |(index, node): (usize, Node)| {
            Sampler::of_node(node, self.options.share, self.shifts.get(index).map(|shift: &Shift| shift.plan))
        };
        let samplers = lab.nodes().enumerate().map(sampler).collect();
        let (played, samples) = sample_during(samplers, Instant::now(), PERIOD, || self.play(&lab, kind, &mut supply));
        let (played, share) = (played?, self.options.share.unwrap_or(1.0));
        let all = self.shifts.iter().zip(natives).zip(&played);
        let outcomes = all.map(|((shift, native), played)| shift.outcome(native, played, self.all_slots(), share));
        let outcomes = outcomes.collect::<Result<Vec<_>>>()?;
        let score = Score::of(&outcomes, &supply);

        let mut tallies = Vec::new();
        for (home, (Shift { plan, .. }, job)) in self.shifts.iter().zip(&outcomes).enumerate() {
            let row = lab.node(home).jobs().pop().unwrap_or_default();
            let tally = Tally::of(lab.node(home), plan.workers(self.all_slots()));
            println!(
                "  {:10}{:4} x {:4.1} s from {:5.1} to {:5.1} s: {:.3}; {} moves, {:.2} of its native CPU time",
                plan.workload,
                plan.processes,
                job.work / plan.processes as f64,
                job.start,
                job.end,
                score.efficiencies[home],
                tally.moves,
                row["cpu_seconds"].as_f64().unwrap_or(0.0) / natives[home].cpu_seconds,
            );
            println!("{:14}{}", "", HomeCost::of(&samples[home], &tally));
            tallies.push(tally);
        }
        let is_right = outcomes.iter().all(|job| job.correct);
        if let Some(path) = self.options.record.as_ref().filter(|_| kind == Kind::Night && is_right) {
            let record = self.record(&outcomes, &tallies, &score)?;
            write!(OpenOptions::new().create(true).append(true).open(path)?, "{record}")?;
        }
        println!("  {}\n  {}", Breakdown::of(&samples), RampUp::of(&samples, PERIOD));
        let of = if kind != Kind::AtBirth && self.size.binaries.len() > 1 {
            format!(" of {}", binary.display())
        } else {
            String::new()
        };
        println!("{kind:?}{of}: {score}; {}", tallies.into_iter().sum::<Tally>());
        Ok(is_right)
    }

    fn record(&self, outcomes: &[Outcome], tallies: &[Tally], score: &Score) -> Result<Record> {
        let mut jobs = Vec::new();
        for (home, booking) in self.night.bookings().into_iter().enumerate() {
            let Outcome { start, end, work, .. } = outcomes[home];
            let lengths = self.shifts[home].portions()?.iter().map(|portion| portion * work).collect();
            let (program, megabytes, moves) = (booking.program, booking.megabytes, tallies[home].moves);
            jobs.push(RecordedJob { program, start, end, megabytes, moves, lengths });
        }
        Ok(Record { seed: self.night.seed, nodes: self.nodes, cores: self.slots as u32, goodput: score.goodput, jobs })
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
                let (home, script) =
                    (lab.node(jobs.len()), plan.command("exec roam run", plan.at_once(self.all_slots())));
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
                owners.get_or_insert_with(|| Owners::come_back(lab, self.slots, now(), supply)).watch(lab, now());
            }
            sleep(millis(100));
        }
        Ok(played.into_iter().flatten().collect())
    }
}

/// Each keeps the slots of one of the last nodes busy.
struct Owners {
    since: f64,
    _work: Vec<Job>,
    /// Their nodes that have not yet been seen without guests.
    hosts: Vec<String>,
    next_look: f64,
}

impl Owners {
    fn come_back(lab: &Lab, slots: usize, now: f64, supply: &mut Vec<(f64, f64)>) -> Owners {
        let others = lab.nodes().count() - lab.nodes().count() / 5;
        supply.push((now, (others * slots) as f64));
        let work = lab
            .nodes()
            .skip(others)
            .flat_map(|node| (0..slots).map(move |_| node.spawn("while :; do :; done")))
            .collect();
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
