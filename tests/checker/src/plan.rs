//! What a run does: its cluster, its jobs and its schedule of faults, all fixed by a scenario and a seed.

use clap::{Args, ValueEnum};
use fastrand::Rng;

use crate::record::{Fault, Node, Part};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Scenario {
    /// Every kind of fault, close together, while processes of every kind keep moving
    Storm,
    /// A few more computing processes than cores, placed by roam, while faults keep emptying nodes
    Balance,
    /// Every home has a job with twice its share of computing processes, while 5% of the nodes crash, pause or are cut off
    Night,
    /// Quick moves of processes that write or compute all the time, and brief pauses that make every message late
    Churn,
    /// A host is paused for 15 s
    HostPause,
    /// The home is paused for 60 s
    HomePause,
    /// The home crashes, and is back after 15 s
    HomeCrash,
    /// Daemons are killed, over and over
    DaemonRestarts,
    /// The hosts' runners are killed, over and over
    RunnerKills,
    /// No faults, but every link is flooded and every core is taken by its owner
    Saturation,
    /// The same, with every core taken by guests
    Crowding,
}

#[derive(Clone, Debug, Args)]
pub struct Options {
    pub scenario: Scenario,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(3..))]
    pub nodes: u16,
    /// How many of the nodes start jobs
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub homes: u16,
    /// The children of each job. A home has four such jobs at a time
    #[arg(long, default_value_t = 4)]
    pub workers: usize,
    /// For how long new faults begin
    #[arg(long, default_value_t = 40.0)]
    pub seconds: f64,
    /// For each node, as in `roam lab up`: whole cores, or a fraction of one
    #[arg(long, default_value_t = 1.0)]
    pub cpus: f64,
    /// Each node's link, as in `roam lab up`
    #[arg(long)]
    pub link: Option<String>,
    /// Added to each round trip, as in `roam lab up`
    #[arg(long)]
    pub delay: Option<String>,
    /// The memory of each node that is no home, as in `roam lab up`
    #[arg(long)]
    pub host_memory: Option<String>,
    /// For a storm or a balance run: processes of 100 to 800 MB, and faults that wait for a move to strike in
    #[arg(long)]
    pub large: bool,
    /// With every fault mended, a job that has not stopped after this long hangs. A body has half as long again to go
    #[arg(long, default_value_t = 60.0)]
    pub grace_seconds: f64,
    /// Let roam move processes by itself too, and drain nodes
    #[arg(long)]
    pub automatic: bool,
    /// Start the jobs with `--recover`, and aim some faults at the replays
    #[arg(long)]
    pub recover: bool,
    /// That setting, for the homes
    #[arg(long, requires = "recover")]
    pub image_seconds: Option<u32>,
    /// Give each home one more job, whose workers write what `rdrand` gave them
    #[arg(long, requires = "recover")]
    pub rdrand: bool,
}

pub struct JobPlan {
    pub home: Node,
    /// For `roam run`.
    pub options: Vec<String>,
    pub workers: usize,
    /// The memory of each thread.
    pub pages: usize,
    /// The largest dataset that a process may have besides.
    pub megabytes: usize,
    /// Between two signals to the job. Every fortieth is fatal.
    pub signal_ms: usize,
    /// Its workers are `mixed`, or only compute (`steady`), or mostly write (`chatty`, `rdrand`).
    pub kind: &'static str,
}

#[derive(Debug, PartialEq)]
pub struct Planned {
    pub at: f64,
    pub lasts: f64,
    pub fault: Fault,
}

/// Between one fault's end on a node and the next one's start, so that two short pauses are not one long one.
pub const REST_SECONDS: f64 = 1.5;

impl Options {
    pub fn is_automatic(&self) -> bool {
        self.automatic || [Scenario::Balance, Scenario::Night].contains(&self.scenario)
    }

    pub fn slots(&self) -> usize {
        self.cpus.ceil() as usize
    }

    pub fn jobs(&self) -> Vec<JobPlan> {
        let (nodes, homes) = (usize::from(self.nodes), usize::from(self.homes));
        let mut jobs = Vec::new();
        for home in 0..homes {
            let mut add = |options: &str, workers, pages, kind| {
                let options = options.split_whitespace().map(String::from).collect();
                let megabytes = if self.large && !["chatty", "rdrand"].contains(&kind) { 800 } else { 0 };
                // A signal changes how a move goes, and a large process needs time to be moved at all.
                let signal_ms = if megabytes > 0 { 1000 } else { 100 };
                jobs.push(JobPlan { home, options, workers, pages, megabytes, signal_ms, kind });
            };
            let on = format!("--on n{}", nodes - 1 - home % (nodes - 1));
            if self.rdrand {
                add(&on, self.workers, 8, "rdrand");
            }
            if self.scenario == Scenario::RunnerKills {
                add(&on, 2, 8, "chatty");
            }
            if self.scenario == Scenario::Balance && self.large {
                // A third of the workers have two threads.
                add("", nodes * self.slots() * 3 / 4 / homes + 1, 8, "steady");
                continue;
            }
            if self.large {
                add("--shuffle 1000", 1, 8, "chatty");
                add("--shuffle 4000", self.workers, 8, "mixed");
                add("", self.workers, 8, "mixed");
                continue;
            }
            if self.scenario == Scenario::Balance {
                add("", nodes / homes + 1, 256, "steady");
                if home == 0 {
                    add(&on, 2, 256, "steady");
                }
                continue;
            }
            if self.scenario == Scenario::Night {
                add("", 2 * nodes / homes, 64, "steady");
                continue;
            }
            if self.scenario == Scenario::Churn {
                add("--shuffle 30", self.workers, 8, "chatty");
                add("--shuffle 300", self.workers, 8, "steady");
                continue;
            }
            if self.scenario == Scenario::Crowding && home == 0 {
                (0..nodes).for_each(|node| add(&format!("--on n{node}"), 2, 32, "steady"));
            }
            // Many of this one's moves cross a call.
            add("--shuffle 100", 1, 8, "chatty");
            add("--shuffle 700", self.workers, 32, "mixed");
            add("--shuffle 2500", self.workers, 512, "mixed");
            add(&on, self.workers, 32, "mixed");
            // This one's parent stays at home, and `roam move` sends its children around.
            add("", self.workers, 1024, "mixed");
        }
        if self.scenario == Scenario::Crowding {
            // Over a flooded link a handler takes over 100 ms, so the guests above run little else. These fill the cores.
            for node in 0..nodes {
                let options = vec!["--on".to_owned(), format!("n{node}")];
                jobs.push(JobPlan {
                    home: 0,
                    options,
                    workers: 2,
                    pages: 32,
                    megabytes: 0,
                    signal_ms: 1000,
                    kind: "steady",
                });
            }
        }
        jobs
    }

    /// In order of time.
    pub fn faults(&self) -> Vec<Planned> {
        let nodes = usize::from(self.nodes);
        match self.scenario {
            Scenario::Storm => self.draw((14.0 / nodes as f64).max(0.3)),
            // Faults excuse waiting, so they come in bursts with over 30 s of peace between.
            Scenario::Balance => self.draw(1.5).into_iter().filter(|fault| fault.at % 65.0 > 45.0).collect(),
            Scenario::Night => self.night(),
            Scenario::HomePause => vec![Planned { at: 5.0, lasts: 60.0, fault: Fault::Pause(0) }],
            Scenario::HomeCrash => vec![Planned { at: 5.0, lasts: 15.0, fault: Fault::Crash { node: 0, wipe: false } }],
            Scenario::DaemonRestarts => {
                let kill = |turn| Fault::Kill(turn % nodes, Part::Daemon);
                let turns = 0..self.seconds as usize;
                turns.map(|turn| Planned { at: 3.0 + turn as f64, lasts: 0.0, fault: kill(turn) }).collect()
            }
            Scenario::RunnerKills => {
                let homes = usize::from(self.homes);
                let kill = |turn| Fault::Kill(homes + turn % (nodes - homes), Part::Runner);
                let turns = 0..self.seconds as usize;
                turns.map(|turn| Planned { at: 3.0 + turn as f64, lasts: 0.0, fault: kill(turn) }).collect()
            }
            Scenario::HostPause => vec![Planned { at: 5.0, lasts: 15.0, fault: Fault::Pause(nodes - 1) }],
            Scenario::Churn => {
                let turns = 1..(self.seconds * 1.4) as usize;
                turns
                    .map(|turn| Planned { at: turn as f64 / 1.4, lasts: 0.3, fault: Fault::Pause(turn % nodes) })
                    .collect()
            }
            Scenario::Saturation | Scenario::Crowding => Vec::new(),
        }
    }

    /// One fault for each victim, which may be a home, once the jobs have spread. Only every fifth is a cut, since cuts
    /// take turns.
    fn night(&self) -> Vec<Planned> {
        const DUSK_SECONDS: f64 = 20.0;
        let (mut rng, nodes) = (Rng::with_seed(self.seed), usize::from(self.nodes));
        let mut victims = rng.choose_multiple(0..nodes, nodes.div_ceil(20));
        rng.shuffle(&mut victims);
        let gap = (self.seconds - DUSK_SECONDS).max(0.0) / victims.len() as f64;
        let strike = |(turn, node): (usize, Node)| {
            let fault = match turn % 5 {
                0 | 3 => Fault::Crash { node, wipe: rng.bool() },
                1 | 4 => Fault::Pause(node),
                _ => Fault::Partition {
                    from: vec![node],
                    to: (0..nodes).filter(|other| *other != node).collect(),
                    one_way: false,
                },
            };
            Planned { at: DUSK_SECONDS + gap * turn as f64, lasts: 2.0 + 12.0 * rng.f64(), fault }
        };
        victims.into_iter().enumerate().map(strike).collect()
    }

    /// Deals from a shuffled deck, so that even a short run has every kind of fault.
    fn draw(&self, mean_gap: f64) -> Vec<Planned> {
        let mut rng = Rng::with_seed(self.seed);
        let nodes = usize::from(self.nodes);
        // The last place is the switch's: `heal` ends all partitions, so there is one at a time.
        let mut free_at = vec![0.0; nodes + 1];
        let (mut faults, mut deck, mut at) = (Vec::new(), Vec::new(), 3.0);
        while at < self.seconds {
            if deck.is_empty() {
                deck = self.deck(&mut rng);
            }
            let place = |fault: &Fault| fault.node().unwrap_or(nodes);
            match deck.iter().position(|(fault, _)| free_at[place(fault)] <= at) {
                Some(index) => {
                    let (fault, lasts) = deck.remove(index);
                    free_at[place(&fault)] = at + lasts + REST_SECONDS;
                    faults.push(Planned { at, lasts, fault });
                }
                None => deck.extend(self.deck(&mut rng)),
            }
            at += mean_gap * (0.2 + 1.6 * rng.f64());
        }
        faults
    }

    /// Long faults outlast the 10 s of the promise; middling ones end about when a lease does.
    fn deck(&self, rng: &mut Rng) -> Vec<(Fault, f64)> {
        let (nodes, homes) = (usize::from(self.nodes), usize::from(self.homes));
        let mut dice = rng.fork();
        let mut lasting = |least: f64, most: f64| least + (most - least) * dice.f64();
        let host = |rng: &mut Rng| rng.usize(homes.min(nodes - 1)..nodes);
        let partition = |rng: &mut Rng, one_way| {
            let mut from: Vec<Node> = (0..nodes).collect();
            rng.shuffle(&mut from);
            let few = rng.usize(1..=nodes.div_ceil(4));
            let to = from.split_off(if rng.bool() { few } else { nodes - few });
            Fault::Partition { from, to, one_way }
        };
        let one_way = rng.bool();
        let mut deck = vec![
            (Fault::Crash { node: host(rng), wipe: false }, lasting(0.0, 1.0)),
            (Fault::Crash { node: host(rng), wipe: true }, lasting(0.0, 12.0)),
            (Fault::Pause(host(rng)), lasting(0.2, 2.5)),
            (Fault::Pause(host(rng)), lasting(4.0, 11.0)),
            (Fault::Pause(host(rng)), lasting(11.0, 14.0)),
            (partition(rng, one_way), if rng.bool() { lasting(0.5, 11.0) } else { lasting(11.0, 14.0) }),
            (Fault::Kill(rng.usize(..nodes), Part::Daemon), 0.0),
            (Fault::Kill(rng.usize(..homes), Part::Daemon), 0.0),
            (Fault::Kill(rng.usize(..nodes), Part::Runner), 0.0),
            (Fault::Kill(host(rng), Part::Runner), 0.0),
            (Fault::Kill(rng.usize(..homes), Part::Keeper), 0.0),
            (Fault::FillDisks(rng.usize(..nodes)), lasting(1.0, 5.0)),
        ];
        let home = rng.usize(..homes);
        deck.push(match rng.bool() {
            true => (Fault::Crash { node: home, wipe: rng.bool() }, lasting(0.0, 12.0)),
            false => (Fault::Pause(home), lasting(0.5, 12.0)),
        });
        if self.is_automatic() {
            deck.push((Fault::Drain(host(rng)), lasting(1.0, 6.0)));
        }
        rng.shuffle(&mut deck);
        deck
    }
}
