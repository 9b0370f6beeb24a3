//! Running totals of what a job uses in each place.
//!
//! A *review* counts every process. Between two, an event marks the places that it concerns, and only those are counted again.

use std::collections::BTreeSet;
use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::local::Destination;

use super::claims::Sites;
use super::process::{Process, State};
use super::site::{Site, Usage};
use super::table::Table;
use super::{LONGEST_MOVE, Reason};

/// A move is stuck after this long, and so many times its expected time.
const STUCK: (Duration, u32) = (Duration::from_secs(2), 4);

#[derive(Default)]
pub(super) struct Tally {
    changed: BTreeSet<Destination>,
    /// What home has of processes that are not among its members: the queue of newborns, and guests' shared memory.
    /// A newborn that becomes a member is counted twice until the next review.
    passive_bytes: u64,
    queued: u32,
    /// The hosts that may have an idle core.
    pub open: BTreeSet<Destination>,
}

impl Tally {
    /// To be called before a process changes, and again if it then has another place or goal.
    pub fn mark(&mut self, pid: Pid, table: &Table, sites: &mut Sites) {
        let Some((birth, process)) = table.birth_of(pid).zip(table.get(pid)) else { return };
        for place in places(process) {
            sites.entry(place.clone()).or_default().members.push(birth);
            self.mark_place(place);
        }
    }

    pub fn mark_place(&mut self, place: &Destination) {
        self.changed.insert(place.clone());
    }

    pub fn count_all(&mut self, now: Duration, table: &Table, sites: &mut Sites) {
        *self = Self { passive_bytes: table.backlog.bytes, ..Self::default() };
        sites.values_mut().for_each(|site| site.members.clear());
        for (birth, process) in &table.processes {
            self.passive_bytes = self.passive_bytes.saturating_add(process.bytes_left_at_home);
            if process.held_for() == Some(Reason::Newborn) && process.is_home() {
                self.passive_bytes = self.passive_bytes.saturating_add(process.meter.own_bytes());
                self.queued += 1;
                continue;
            }
            for place in places(process) {
                match sites.get_mut(place) {
                    Some(site) => site.members.push(*birth),
                    None => sites.entry(place.clone()).or_default().members.push(*birth),
                }
            }
        }
        if !sites.keys().is_sorted() {
            sites.sort_keys();
        }
        sites.iter_mut().for_each(|(place, site)| self.count(now, table, place, site));
    }

    pub fn count_changes(&mut self, now: Duration, table: &Table, sites: &mut Sites) {
        for place in std::mem::take(&mut self.changed) {
            if let Some(site) = sites.get_mut(&place) {
                site.members.sort_unstable();
                site.members.dedup();
                self.count(now, table, &place, site);
            }
        }
    }

    fn count(&mut self, now: Duration, table: &Table, place: &Destination, site: &mut Site) {
        let (kinds, lengths, mut usage) = (&table.kinds, table.lengths(), Usage::default());
        site.members.retain(|birth| {
            let Some(process) = table.processes.get(birth) else { return false };
            if process.place == *place {
                usage.count(process, kinds, lengths);
                if process.is_moving() && !is_stuck(now, process, table) {
                    usage.sent.add(process);
                }
            }
            match &process.state {
                State::Moving { to, since, .. } if to == place && now < *since + LONGEST_MOVE => {
                    usage.expect(to, process, kinds, lengths)
                }
                State::Moving { to, .. } if to == place => usage.expect_memory(to, process, kinds),
                _ => return process.place == *place,
            }
            true
        });
        site.usage = usage;
        site.observe(now);
        if *place == Destination::Home {
            site.usage.add_passive(self.queued, self.passive_bytes);
            site.disown_freed_bytes();
        } else if site.may_take_newborn() {
            self.open.insert(place.clone());
        }
    }
}

/// A large newborn whose move takes far longer than its bytes should is waiting for a cold or slow host, and leaves its link to others.
fn is_stuck(now: Duration, process: &Process, table: &Table) -> bool {
    let State::Moving { since, held_for: Some(Reason::Newborn), .. } = process.state else { return false };
    !process.is_small()
        && now.saturating_sub(since + STUCK.0) > table.move_speed.time_for(process).saturating_mul(STUCK.1)
}

/// Where it is, and where it is going.
fn places(process: &Process) -> impl Iterator<Item = &Destination> {
    let goal = if let State::Moving { to, .. } = &process.state { Some(to) } else { None };
    [&process.place].into_iter().chain(goal)
}
