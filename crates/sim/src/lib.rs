//! A seeded simulation of a cluster around the real placement code. `cargo run --release -p roam-sim` compares policies.
//!
//! Time goes in fixed steps. In each, cores are shared among runnable processes (guests get what the node's own leave
//! over, by their grants), each node's link is shared among the images on it, and messages that are due arrive. A process
//! that is away waits a round trip for each call, and a job's first process on a host waits for the job's files. Calls and
//! images take CPU time at both ends, and a pool's workers take their tasks one after the other.
//!
//! [`handoff`] is a simulation of its own, of the hand-off, the lease and the clock.

mod daemons;
pub mod handoff;
mod keepers;
pub mod night;
mod physics;
mod playing;
pub mod record;
mod scenario;
pub mod score;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use daemons::{Message, Node};
use keepers::Job;
pub use scenario::{Behaviour, Cluster, Launch, Workload};

pub struct World {
    pub cluster: Cluster,
    pub now: Duration,
    pub nodes: Vec<Node>,
    pub jobs: Vec<Job>,
    pub counts: Counts,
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
    /// The largest part of its memory that any node has used. Above 1 a real one would have killed something.
    pub fullest: f64,
    /// How long the owners who came back in a morning had guests.
    pub eviction: Duration,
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
        let (now, jobs, counts, mail) = Default::default();
        let mut world = World { cluster, now, nodes, jobs, counts, mail, sent: 0, random };
        world.introduce_nodes();
        world
    }

    /// Returns the job's index.
    pub fn start(&mut self, home: usize, user: &str, workload: Workload) -> usize {
        let job = Job::new(self, home, user, workload);
        self.jobs.push(job);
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
    }

    fn send(&mut self, to: usize, delay: Duration, message: Message) {
        self.sent += 1;
        self.mail.insert((self.now + delay, self.sent), (to, message));
    }
}
