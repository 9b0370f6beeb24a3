//! Lets a body on the disk change places with siblings that have the memory which it needs, since they may be waiting for it.
//!
//! Siblings that sleep make way after about as long as the disk takes for that. Once there and back, each swap after which
//! nobody computes doubles that wait, so a job that waits for something else does not wear the disk out. Siblings that compute
//! may be spinning, and make way after the longest wait.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use roam_protocol::Epoch;

use crate::session::Slot;

/// By the end of the shortest wait, its home has begun to move the body if it has a place for it.
const WAITS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(300));
const DISK_BYTES_PER_SECOND: f64 = 200e6;
/// A body that uses less of a core than this is asleep, or polls.
const IDLE_CORES: f64 = 0.1;
/// The daemon has this long to grant the memory that a sibling has freed, before the next one goes or all may come back.
const GRANT_PATIENCE: Duration = Duration::from_secs(1);
/// A smaller sibling is not worth the disk.
const LEAST_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Swaps {
    watch: Option<Watch>,
    swap: Option<Swap>,
    /// The body that was last made room for, and how many in a row have not been seen to compute after that.
    last: Option<Epoch>,
    in_vain: u32,
}

/// A body has lacked room since `since`. The others had used `cpu` at `sampled`.
struct Watch {
    since: Instant,
    sampled: Instant,
    cpu: BTreeMap<Epoch, Duration>,
}

struct Swap {
    waiter: Epoch,
    /// The last is the next to go to the disk.
    in_the_way: Vec<Epoch>,
    /// When the one before it had got there.
    freed: Option<Instant>,
}

impl Swaps {
    /// Whether this body may have the room that there is.
    pub fn may_resume(&self, slot: &Slot) -> bool {
        self.swap.as_ref().is_none_or(|swap| swap.waiter == slot.epoch)
    }

    /// Returns a body that should go to the disk now. To be called while none does, and after those that fit have been resumed.
    /// The job could be granted `free_bytes` more at most.
    pub fn victim<'a>(&mut self, slots: &'a [Rc<Slot>], free_bytes: u64) -> Option<&'a Rc<Slot>> {
        if !slots.iter().any(|slot| slot.disk_bytes() > 0) {
            *self = Self::default();
        } else if slots.iter().any(|slot| slot.is_leaving.get() || slot.bytes_to_come() > 0) {
            self.swap = None;
        } else if self.swap.is_none() {
            self.swap = self.plan(slots, free_bytes);
        } else if let Some(swap) = &mut self.swap
            && swap.freed.get_or_insert_with(Instant::now).elapsed() < GRANT_PATIENCE
        {
            return None;
        }
        let mut swap = self.swap.take()?;
        waiting(slots).find(|slot| slot.epoch == swap.waiter)?;
        let next = swap.in_the_way.pop()?;
        self.swap = Some(Swap { freed: None, ..swap });
        residents(slots).find(|slot| slot.epoch == next)
    }

    fn plan(&mut self, slots: &[Rc<Slot>], free_bytes: u64) -> Option<Swap> {
        let (now, watch) = (Instant::now(), self.watch.take());
        let least_bytes = waiting(slots).map(|slot| slot.disk_bytes()).min()?;
        let watch = self.watch.insert(watch.unwrap_or_else(|| Watch::new(now, slots)));
        if now < watch.sampled + wait_for(least_bytes, self.in_vain) {
            return None;
        }
        let watch = std::mem::replace(watch, Watch::new(watch.since, slots));
        if residents(slots).any(|slot| Some(slot.epoch) == self.last && !watch.is_asleep(slot)) {
            self.in_vain = 0;
        }
        let makes_way = |slot: &&Rc<Slot>| watch.is_asleep(slot) || now >= watch.since + WAITS.1;
        let mut in_the_way: Vec<_> =
            residents(slots).filter(makes_way).map(|slot| (slot.bytes(), slot.epoch)).collect();
        in_the_way.sort_unstable();
        in_the_way.first()?;
        let room_bytes = in_the_way.iter().map(|(bytes, _)| *bytes).fold(free_bytes, u64::saturating_add);
        let fitting = waiting(slots).filter(|slot| slot.disk_bytes() <= room_bytes);
        let waiter = fitting.max_by_key(|slot| slot.pause_length())?.epoch;
        (self.watch, self.last, self.in_vain) = (None, Some(waiter), self.in_vain.saturating_add(1));
        Some(Swap { waiter, in_the_way: in_the_way.into_iter().map(|(_, epoch)| epoch).collect(), freed: None })
    }
}

impl Watch {
    fn new(since: Instant, slots: &[Rc<Slot>]) -> Self {
        Self { since, sampled: Instant::now(), cpu: residents(slots).map(|slot| (slot.epoch, slot.cpu())).collect() }
    }

    fn is_asleep(&self, slot: &Slot) -> bool {
        let most = self.sampled.elapsed().mul_f64(IDLE_CORES);
        self.cpu.get(&slot.epoch).is_some_and(|before| slot.cpu().saturating_sub(*before) < most) && !slot.is_runnable()
    }
}

fn waiting(slots: &[Rc<Slot>]) -> impl Iterator<Item = &Rc<Slot>> {
    slots.iter().filter(|slot| slot.disk_bytes() > 0 && !slot.is_stopped.get() && !slot.makes_way())
}

fn residents(slots: &[Rc<Slot>]) -> impl Iterator<Item = &Rc<Slot>> {
    slots.iter().filter(|slot| slot.disk_bytes() == 0 && slot.may_page_out() && slot.bytes() >= LEAST_BYTES)
}

fn wait_for(bytes: u64, swaps_in_vain: u32) -> Duration {
    let first = Duration::from_secs_f64(bytes as f64 / DISK_BYTES_PER_SECOND).max(WAITS.0);
    first.saturating_mul(2_u32.saturating_pow(swaps_in_vain.saturating_sub(1))).min(WAITS.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn swaps_that_let_nobody_compute_become_rare_but_do_not_end() {
        let waits = [0, 1, 2, 6, u32::MAX].map(|in_vain| wait_for(800_000_000, in_vain).as_secs());
        assert_eq!(waits, [4, 4, 8, 128, 300]);
    }
}
