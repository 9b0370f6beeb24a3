//! A seeded simulation of a cluster around the real placement code. `cargo run --release -p roam-sim` compares policies.
//!
//! | part | has |
//! |---|---|
//! | `model` | the world: cores, links, memory, programs and faults, at roam's measured costs |
//! | `keeper`, `daemons` | the thin layers that drive a job's scheduler and a node's ledger |
//! | `checks` | what must hold after each step, and after a healing |
//! | [`night`], [`record`], [`score`] | what is played, what the lab made of it, and how both are judged |
//!
//! Time goes in fixed steps. In each, processes compute, bytes cross links, keepers hear of that, and messages that are due arrive.
//!
//! [`handoff`] is a simulation of its own, of the hand-off, the lease and the clock.

mod checks;
mod daemons;
pub mod handoff;
mod keeper;
mod model;
pub mod night;
mod playing;
pub mod record;
mod scenario;
pub mod score;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use daemons::{Message, Node};
use keeper::Keeper;
use model::{Flow, Job};
pub use scenario::{Behaviour, Cluster, Hardware, Launch, Workload};

pub struct World {
    pub cluster: Cluster,
    pub now: Duration,
    pub nodes: Vec<Node>,
    pub jobs: Vec<Job>,
    pub counts: Counts,
    /// One for each job.
    keepers: Vec<Keeper>,
    flows: Vec<Flow>,
    /// By time of arrival, and order of sending.
    mail: BTreeMap<(Duration, u64), (usize, Message)>,
    sent: u64,
    random: fastrand::Rng,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub moves: u64,
    pub bytes_moved: u64,
    pub claims: u64,
    pub failed_moves: u64,
    pub forced_returns: u64,
    /// Guests that were put on a disk, and processes that went with their hosts.
    pub paged: u64,
    pub lost: u64,
    /// The largest part of its memory that any node has used.
    pub fullest: f64,
    /// How long the owners who came back in a morning had guests.
    pub eviction: Duration,
    /// The schedulers' decisions of both kinds, and the real time that they took.
    pub reviews: (u32, Duration),
    pub top_ups: (u32, Duration),
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { moves, bytes_moved, claims, fullest, .. } = self;
        write!(f, "{moves} moves, {:.1} GB, {claims} claims, fullest {fullest:.2}", *bytes_moved as f64 / 1e9)
    }
}

impl World {
    /// A cluster whose nodes have heard of each other.
    pub fn new(cluster: Cluster) -> World {
        let mut random = fastrand::Rng::with_seed(cluster.seed);
        let nodes = (0..cluster.nodes).map(|index| Node::new(index, &cluster, &mut random)).collect();
        let (now, jobs, counts, keepers, flows, mail) = Default::default();
        let mut world = World { cluster, now, nodes, jobs, counts, keepers, flows, mail, sent: 0, random };
        world.introduce_nodes();
        world
    }

    pub fn cores(&self) -> usize {
        self.nodes.iter().map(|node| node.hardware.cores as usize).sum()
    }

    /// Returns the job's index.
    pub fn start(&mut self, home: usize, user: &str, workload: Workload) -> usize {
        self.keepers.push(Keeper::new(self, home, user));
        self.jobs.push(Job::new(self, home, workload));
        self.jobs.len() - 1
    }

    /// Runs until `done`, and returns how long that took; or gives up after `limit` seconds.
    pub fn run_until(&mut self, limit: f64, done: impl Fn(&World) -> bool) -> Option<f64> {
        let start = self.now;
        while !done(self) {
            if (self.now - start).as_secs_f64() >= limit {
                return None;
            }
            self.step();
        }
        Some((self.now - start).as_secs_f64())
    }

    pub fn run_for(&mut self, seconds: f64) {
        self.run_until(seconds, |_| false);
    }

    pub fn finish(&mut self, limit: f64) -> Option<f64> {
        self.run_until(limit, |world| world.jobs.iter().all(|job| job.ended.is_some()))
    }

    /// The cores that each job gets, on average, in the next `seconds`.
    pub fn measure_cores(&mut self, seconds: f64) -> Vec<f64> {
        let before: Vec<f64> = self.jobs.iter().map(|job| job.cpu_seconds).collect();
        self.run_for(seconds);
        self.jobs.iter().zip(before).map(|(job, before)| (job.cpu_seconds - before) / seconds).collect()
    }

    fn step(&mut self) {
        self.now += self.cluster.step;
        self.compute();
        self.transfer();
        self.notice_losses();
        self.count_memory();
        self.tend_paused_guests();
        (0..self.nodes.len()).for_each(|index| self.tick_daemon(index));
        (0..self.jobs.len()).for_each(|index| self.tick_keeper(index));
        // A message takes half a round trip, so a step has room for only so many answers to answers.
        for _ in 0..(2.0 * self.cluster.step.as_secs_f64() / self.cluster.round_trip_seconds).ceil() as u32 {
            (0..self.jobs.len()).for_each(|index| self.poll_keeper(index));
            (0..self.nodes.len()).for_each(|index| self.poll_daemon(index));
            if self.mail.first_key_value().is_none_or(|((due, _), _)| *due > self.now) {
                break;
            }
            let later = self.mail.split_off(&(self.now, u64::MAX));
            for (to, message) in std::mem::replace(&mut self.mail, later).into_values() {
                self.deliver(to, message);
            }
        }
        self.check();
        if roam_sched::k(0) > 0.0 && self.cluster.seed == roam_sched::k(0) as u64 && self.now.as_millis() % (if self.nodes.len() > 20 {20000} else {2000}) == 0 { //TMP
            let row: String = self.jobs.iter().map(|j| if j.ended.is_some() { "|".into() } else { format!("{:.1} r{} h{} m{}|", j.processes.values().map(|p| p.rate).sum::<f64>(), j.processes.values().filter(|p| !p.held && p.task.is_some()).count(), j.processes.values().filter(|p| p.held).count(), j.moves) }).collect(); //TMP
            println!("{:4} {:5.1} {row}", self.now.as_secs(), self.jobs.iter().flat_map(|j| j.processes.values()).map(|p| p.rate).sum::<f64>()); //TMP
        } //TMP
    }

    fn send(&mut self, to: usize, delay: Duration, message: Message) {
        self.sent += 1;
        self.mail.insert((self.now + delay, self.sent), (to, message));
    }
}
