//! A [`Night`], or the jobs of a [`Record`], in the simulator.

use crate::night::Night;
use crate::record::{Record, RecordedJob};
use crate::score::{Outcome, Score};
use crate::{Cluster, Workload, World};

/// A night that lasts for more mean process lengths than this hangs.
const HANG_LENGTHS: f64 = 40.0;

impl World {
    /// The first nodes are the homes. In a `morning`, owners come back to the last fifth, and use all their cores.
    pub fn play(&mut self, night: &Night, morning: bool) -> Score {
        let mut bookings = night.bookings().into_iter().enumerate().peekable();
        let cores = self.cores();
        let mut supply = vec![(0.0, cores as f64)];
        while bookings.peek().is_some() || self.jobs.iter().any(|job| job.ended.is_none()) {
            let now = self.now.as_secs_f64();
            while let Some((home, booking)) = bookings.next_if(|(_, booking)| booking.start <= now) {
                let workload =
                    Workload::of(booking.program, booking.processes, booking.seconds * self.cluster.slowness, cores);
                let workload = Workload { memory_bytes: (booking.megabytes as u64) << 20, ..workload };
                self.start(home, &format!("user {home}"), workload);
            }
            if morning && supply.len() == 1 && now >= night.morning() {
                let owned = self.nodes.len() / 5;
                self.nodes.iter_mut().rev().take(owned).for_each(|node| node.owner_threads = node.hardware.cores);
                supply.push((
                    now,
                    cores as f64 - self.nodes.iter().map(|node| f64::from(node.owner_threads)).sum::<f64>(),
                ));
            }
            if self.nodes.iter().any(|node| node.owner_threads > 0 && !node.guests.is_empty()) {
                self.counts.eviction += self.cluster.step;
            }
            assert!(now < HANG_LENGTHS * night.seconds, "the night hangs");
            self.step();
        }
        Score::of(&self.jobs.iter().map(|job| job.outcome.clone()).collect::<Vec<_>>(), &supply)
    }
}

impl Record {
    fn workload(&self, job: &RecordedJob) -> Workload {
        let usual = Workload::of(job.program, job.lengths.len(), 0.0, self.nodes * self.cores as usize);
        Workload { lengths: job.lengths.clone(), memory_bytes: (job.megabytes as u64) << 20, ..usual }
    }

    fn supply(&self) -> [(f64, f64); 1] {
        [(0.0, self.nodes as f64 * f64::from(self.cores))]
    }

    /// What the lab made of it.
    pub fn score(&self) -> Score {
        let outcome =
            |job: &RecordedJob| Outcome { end: job.end, ..self.workload(job).outcome(job.start, &job.lengths) };
        Score { goodput: self.goodput, ..Score::of(&self.jobs.iter().map(outcome).collect::<Vec<_>>(), &self.supply()) }
    }

    /// Plays the same jobs on a simulated lab, knowing nothing of how they ended. Returns each job's moves too.
    pub fn predict(&self, seed: u64) -> (Score, Vec<u64>) {
        let mut world = World::new(Cluster::of_lab(self.nodes, self.cores, seed));
        for (home, job) in self.jobs.iter().enumerate() {
            world.run_for(job.start - world.now.as_secs_f64());
            world.start(home, &format!("user {home}"), self.workload(job));
        }
        world.finish(self.jobs.iter().flat_map(|job| &job.lengths).sum::<f64>() + 60.0).expect("the night hangs");
        let outcomes: Vec<Outcome> = world.jobs.iter().map(|job| job.outcome.clone()).collect();
        (Score::of(&outcomes, &self.supply()), world.jobs.iter().map(|job| job.moves).collect())
    }
}
