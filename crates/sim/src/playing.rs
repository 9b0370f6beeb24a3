//! A [`Night`] in the simulator.

use crate::night::Night;
use crate::score::Score;
use crate::{Workload, World};

/// A night that lasts for more mean process lengths than this hangs.
const HANG_LENGTHS: f64 = 40.0;

impl World {
    /// The first nodes are the homes. In a `morning`, owners come back to the last fifth, and use all their cores.
    pub fn play(&mut self, night: &Night, morning: bool) -> Score {
        let mut bookings = night.bookings().into_iter().enumerate().peekable();
        let cores = self.nodes.len() * self.cluster.cores as usize;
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
                self.nodes.iter_mut().rev().take(owned).for_each(|node| node.owner_threads = self.cluster.cores);
                supply.push((now, (cores - owned * self.cluster.cores as usize) as f64));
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
