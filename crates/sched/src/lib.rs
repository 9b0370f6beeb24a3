//! Where processes run. Nothing here does I/O, so the simulator runs the same code as the daemon and the keeper.
//!
//! A node grants cores and memory to jobs, and counts its grants. Each job decides which of its processes use them.
//!
//! ```text
//!   keeper                     home's daemon                 any node's daemon, home's included
//!   job::Scheduler ── Need ──► node::Node ◄──── Report ───── node::Node
//!                  ◄─ Outlook ─                (gossip)
//!                  ── Claim ───────────────────────────────► node::Ledger
//!                  ◄─ Grant ────────────────────────────────
//! ```
//!
//! Every `now` is the time on the caller's monotonic clock. docs/placement.md has the rules in plain words.

pub mod job;
pub mod node;

use std::time::Duration;

/// How often a job repeats each claim. A grant lapses after three such periods without one.
const RENEWAL: Duration = Duration::from_secs(2);
/// How often a busy node and the processes at home are measured.
const TICK: Duration = Duration::from_millis(100);
/// What a link is taken to carry, for rough estimates of how long a move takes: 1 Gbit/s.
const LINK_BYTES_PER_SECOND: f32 = 100e6;
/// How fast a core can fill huge pages. Memory is looked at often enough for that.
const FILL_BYTES_PER_CORE_SECOND: f32 = 8e9;

/// Moves an average towards a new measurement that covers `interval`.
fn smooth(average: &mut f32, value: f32, interval: Duration, over: Duration) {
    *average += (value - *average) * interval.div_duration_f32(interval + over);
}

/// Shares out `supply` by weight. What one does not want goes to the others. Each item is a demand and a weight.
fn divide(mut supply: f32, takers: impl Iterator<Item = (f32, f32)>) -> Vec<f32> {
    let mut takers: Vec<(usize, (f32, f32))> = takers.enumerate().collect();
    takers.sort_by(|(_, one), (_, other)| (one.0 / one.1).total_cmp(&(other.0 / other.1)));
    let (mut parts, mut weights) = (vec![0.0; takers.len()], takers.iter().map(|(_, (_, weight))| weight).sum::<f32>());
    for (index, (wanted, weight)) in takers {
        parts[index] = wanted.min(supply * weight / weights.max(weight));
        (supply, weights) = (supply - parts[index], weights - weight);
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_one_does_not_want_goes_to_the_others_by_weight() {
        assert_eq!(divide(34.0, [(500.0, 1.0), (4.0, 1.0), (500.0, 2.0)].into_iter()), [10.0, 4.0, 20.0]);
    }
}
