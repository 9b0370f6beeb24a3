//! Programs whose calls cost their home more CPU time than their absence saves it. They are kept there, as without roam.
//!
//! Many programs make such calls as they start. So a sibling at home must show that they go on (journal/futile-guests.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::kinds::KindId;
use super::process::Process;
use super::table::Table;

/// Guests gain nothing once the keeper uses this part of their CPU time, since their deputies use some more.
const BREAK_EVEN: f32 = 0.8;
/// A process at home makes many calls if they would cost it this much away: see `Meter::cost_of_calls`.
const MANY_CALLS: f32 = 0.2;
/// It is past its start once it has used this much CPU time.
const STARTED: Duration = Duration::from_millis(200);
/// All of that has to be so for this long, which is more than one of a host's reports covers.
const PATIENCE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Futile {
    /// Each stays among these for as long as most of its processes at home make many calls.
    pub kinds: BTreeSet<KindId>,
    suspected_since: BTreeMap<KindId, Duration>,
}

#[derive(Default)]
struct Evidence {
    guests: u32,
    /// Those that wait for home more than they run.
    waiting: u32,
    guests_cores: f32,
    /// The CPU time of the guest that has the least, and of the caller at home that has the most.
    least_away: Option<Duration>,
    most_at_home: Duration,
    /// Those at home that make many calls, less those that do not.
    callers_lead: i32,
}

impl Evidence {
    fn add(&mut self, process: &Process) {
        let (meter, cpu) = (&process.meter, process.meter.cpu());
        if !process.is_home() {
            self.guests += 1;
            self.waiting += u32::from(meter.mostly_waits());
            self.guests_cores += meter.latest_computing;
            self.least_away = Some(self.least_away.map_or(cpu, |least| least.min(cpu)));
        } else if meter.cost_of_calls >= MANY_CALLS {
            (self.most_at_home, self.callers_lead) = (self.most_at_home.max(if !crate::on(12) || meter.has_stopped_growing() {cpu} else {Duration::ZERO}), self.callers_lead + 1);
        } else if meter.measured_cost_of_calls().is_some() {
            self.callers_lead -= 1;
        }
    }

    fn shows_loss(&self, keeper_cores: f32) -> bool {
        let goes_on = self.least_away.is_some_and(|least| self.most_at_home >= STARTED.max(2 * least));
        goes_on
            && self.callers_lead > 0
            && 2 * self.waiting > self.guests
            && keeper_cores >= BREAK_EVEN * self.guests_cores
    }
}

impl Futile {
    pub fn judge(&mut self, now: Duration, table: &Table, keeper_cores: f32) {
        let mut all: BTreeMap<KindId, Evidence> = BTreeMap::new();
        let counts = |process: &&Process| process.is_busy() && !process.has_heavy_start(&table.kinds);
        table.processes.values().filter(counts).for_each(|process| all.entry(process.kind).or_default().add(process));
        all.remove(&KindId::UNKNOWN);
        self.kinds.retain(|kind| all.get(kind).is_some_and(|evidence| evidence.callers_lead > 0));
        all.retain(|_, evidence| evidence.shows_loss(keeper_cores));
        self.suspected_since.retain(|kind, _| all.contains_key(kind));
        let is_shown = |kind: &KindId| now >= *self.suspected_since.entry(*kind).or_insert(now) + PATIENCE;
        self.kinds.extend(all.into_keys().filter(is_shown));
    }
}
