//! Whether home is so busy with the job's calls that more callers away would only queue for it.
//!
//! Callers that have left then finish first, since their like stay at home. All other processes still leave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::futile::Futile;
use super::kinds::KindId;
use super::process::Process;
use super::site::{MOST_PER_CORE, Site};
use super::table::Table;
use crate::smooth;

const SMOOTHING: Duration = Duration::from_millis(400);
/// The cores that a busy keeper uses: on a home that has some left for the job's workers, and on one that has none. There
/// it shares a core with the deputies and the workers. Four callers that only wait for the network cost it 0.17.
const BUSY_CORES: (f32, f32) = (0.8, 0.25);
/// So many guests that mostly wait keep a busy keeper busy, whatever the round trip, and however many others do not wait.
const ENOUGH_CALLERS: u32 = 256;
/// A process is unlike the callers if its own calls would cost less than this part of theirs.
const FEW_CALLS: f32 = 0.25;

#[derive(Default)]
pub(super) struct Saturation {
    /// When the keeper's busy time was last read, and what it was.
    last: (Duration, Duration),
    keeper_cores: f32,
    /// The kinds of the guests that queue for home, and the mean cost of their calls.
    callers: BTreeSet<KindId>,
    cost_of_calls: f32,
    futile: Futile,
}

/// The busy guests of one kind.
#[derive(Default)]
struct Guests {
    all: u32,
    /// Those that wait for home more than they compute, and the cost of their calls.
    waiting: u32,
    cost_of_calls: f32,
    /// Those of them that have next to no speed left, and are past their arrival.
    stalled: u32,
}

impl Saturation {
    pub fn observe_keeper(&mut self, now: Duration, busy: Duration) {
        let (then, busy_then) = std::mem::replace(&mut self.last, (now, busy));
        if now > then {
            let cores = busy.saturating_sub(busy_then).div_duration_f32(now - then);
            smooth(&mut self.keeper_cores, cores, now - then, SMOOTHING);
        }
    }

    /// That guests wait for their calls is not enough, since they may be waiting for the network.
    pub fn judge(&mut self, now: Duration, table: &Table, home: &Site) {
        if !crate::on(4) {self.futile.judge(now, table, self.keeper_cores);}
        let busy_cores = if home.cores() > 0 { BUSY_CORES.0 } else { BUSY_CORES.1 };
        if self.keeper_cores < busy_cores * home.core_fraction().unwrap_or(1.0) {
            return self.callers.clear();
        }
        let mut kinds: BTreeMap<KindId, Guests> = BTreeMap::new();
        for process in table.processes.values().filter(|process| !process.is_home() && process.is_busy()) {
            let (guests, speed) = (kinds.entry(process.kind).or_default(), process.speed_away(now));
            guests.all += 1;
            if speed < 0.5 {
                guests.waiting += 1;
                guests.cost_of_calls += process.meter.cost_of_calls;
                guests.stalled += u32::from(speed < 1.0 / MOST_PER_CORE && now >= process.stays_until);
            }
        }
        kinds.retain(|_, guests| 2 * guests.stalled > guests.all || guests.waiting >= ENOUGH_CALLERS);
        let count: u32 = kinds.values().map(|guests| guests.waiting).sum();
        self.cost_of_calls = kinds.values().map(|guests| guests.cost_of_calls).sum::<f32>() / count.max(1) as f32;
        self.callers = kinds.into_keys().collect();
    }

    /// Whether a guest costs home more than it would there.
    pub fn recalls(&self, process: &Process) -> bool {
        !process.is_home() && self.futile.kinds.contains(&process.kind) && process.meter.mostly_waits()
    }

    /// Whether the process stays at home for that. Only reads and writes are counted there, so if those do not tell it
    /// from the callers, its kind does.
    pub fn holds(&self, process: &Process) -> bool {
        match process.meter.measured_cost_of_calls() {
            _ if process.is_home() && self.futile.kinds.contains(&process.kind) => true,
            _ if self.callers.is_empty() || !process.is_home() => false,
            Some(cost) if cost < FEW_CALLS * self.cost_of_calls => false,
            _ if process.kind == KindId::UNKNOWN || self.callers.contains(&KindId::UNKNOWN) => true,
            _ => self.callers.contains(&process.kind) || process.is_io_bound(),
        }
    }
}
