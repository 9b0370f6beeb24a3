//! Keeps the job's bodies within the memory that the node has granted it, by pausing those that grow.
//!
//! A body that reached a cgroup's limit would be killed, or could not be stopped for a move. So the runner looks often
//! enough to stop it well before, and a brake makes bodies wait for a look that is late. The runner then asks the daemon for
//! more. If there is none, its home moves the body elsewhere.
//!
//! If home cannot, bodies that grew side by side would all stay half grown for ever. So the smallest go to the disk, and the
//! largest goes on first. It is the likeliest to finish in the memory that there is, and frees the most when it has.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use roam_protocol::local::{FromRunner, Terms};
use tokio::sync::oneshot;

use crate::runner::Rush;
use crate::session::{Arrival, LONG_PAUSE, Session, Slot, Waking};
use crate::swaps::Swaps;
use crate::unattended;

/// One core that fills huge pages, and many.
const FASTEST_BYTES_PER_SECOND: (f64, f64) = (8e9, 20e9);
/// The runner looks this many times while the room that is left could be filled. So a machine that is several times faster than
/// the above is still seen in time, and the looks crowd together as the room shrinks.
const LOOKS_PER_FILL: u32 = 4;
/// With a late timer, a fast core fills 70 MB in the shortest of these. The node keeps a tenth of the guests' memory ungranted.
const PAUSES: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(250));
/// The shortest pause while bodies grow, or have just been let go on. Those that share a core begin one after another, and each is
/// seen only once it has.
const WHILE_GROWING: Duration = Duration::from_millis(1);
/// Bodies that have not grown for this long are left to the brake, which brings the next look forward when they do. Where room is
/// short, the looks of two dozen runners would otherwise use up a core.
const CALM_AFTER: Duration = Duration::from_secs(1);
const WHILE_CALM: Duration = Duration::from_millis(100);
/// By then its home has begun to move a paused body, if it has a place for it.
const DISK_AFTER: Duration = Duration::from_secs(1);
/// Less than this is not worth the disk, is not taken for growth, and is no room in which to go on.
const TRIFLE_BYTES: u64 = 8 << 20;
/// By how much bodies that run from the disk may take their job past its limit. Handlers cannot use up what a lost child needs.
const HANDLERS_BYTES: u64 = 16 << 20;
const LOST_CHILD_BYTES: u64 = 32 << 20;
/// The same for a process that arrives. A body that is paused at the limit is a little over it, and that should not fail a move.
const OVERDRAFT_BYTES: u64 = 32 << 20;
/// A call's data lies twice in the runner, in its message and as that is sent or received. A third part is left for others.
const ROOM_PER_CALL_BYTE: u64 = 3;
/// The least that a waiter leaves of its home, in which it can still be paused.
const LAST_HOME_BYTES: u64 = 32 << 20;
/// A move waits this long for the daemon to grant more.
const GRANT_PATIENCE: Duration = Duration::from_millis(500);

struct Guard<'a> {
    session: &'a Session,
    fastest_bytes_per_second: f64,
    /// When the daemon was last asked for more.
    asked: Option<Instant>,
    /// Since when the job has been over its limit.
    over_since: Option<Instant>,
    used_bytes: u64,
    /// When guests last came or went, or were about to be filled in a way that the brake does not see.
    stirred: Instant,
    /// Since when it has not grown beyond this size.
    steady: (Instant, u64),
    /// While a body goes to the disk for an owner who is about to run out of memory. It has to run for each step.
    rush: Option<Rush<'a>>,
    swaps: Swaps,
}

pub async fn guard(session: &Session) -> anyhow::Result<()> {
    let cores = std::thread::available_parallelism().map_or(f64::INFINITY, |cores| cores.get() as f64);
    let fastest_bytes_per_second = FASTEST_BYTES_PER_SECOND.1.min(cores * FASTEST_BYTES_PER_SECOND.0);
    let mut guard = Guard {
        session,
        fastest_bytes_per_second,
        asked: None,
        over_since: None,
        used_bytes: 0,
        stirred: Instant::now(),
        steady: (Instant::now(), 0),
        rush: None,
        swaps: Swaps::default(),
    };
    let mut terms = session.runner.terms.subscribe();
    loop {
        session.limit_cache(terms.borrow().cache_bytes);
        // A look may change them, so they must not stay borrowed.
        let present_terms = *terms.borrow_and_update();
        let pause = guard.look(present_terms);
        tokio::select! {
            () = guard.wait(pause) => {}
            () = session.runner.tracer.brake.engaged() => guard.stirred = Instant::now(),
            _ = terms.changed() => {}
            () = session.guests_changed.notified() => guard.stirred = Instant::now(),
        }
    }
}

/// A process that is being copied here now has `bytes`. No pause holds pages back, so any growth is granted before they come.
pub async fn grant_arrival(session: &Session, slot: &Slot, bytes: u64) -> anyhow::Result<()> {
    let Some(arrival) = slot.arrival.get().filter(|arrival| bytes > arrival.bytes + TRIFLE_BYTES) else {
        return Ok(());
    };
    let others = |other: &&Rc<Slot>| other.epoch != slot.epoch;
    let to_come = session.slots.borrow().values().filter(others).map(|other| other.bytes_to_come()).collect::<Vec<_>>();
    let least_bytes = to_come.into_iter().fold(bytes - arrival.bytes, u64::saturating_add);
    let needed_bytes = session.runner.cgroup.memory_used()?.saturating_add(least_bytes);
    let is_granted = ask_for(session, least_bytes, needed_bytes).await;
    ensure!(is_granted, "it has grown to {} MB on its way, and there is no room for that", bytes >> 20);
    slot.arrival.set(Some(Arrival { bytes, ..arrival }));
    Ok(())
}

/// The first pages of a process are about to come. Their room was granted to the whole job before the runner heard of the move,
/// so the bodies here may have grown into it.
pub async fn confirm_arrival(session: &Session) -> anyhow::Result<()> {
    session.guests_changed.notify_one();
    let used_bytes = session.runner.cgroup.memory_used()?;
    let to_come = session.slots.borrow().values().map(|slot| slot.bytes_to_come()).fold(0, u64::saturating_add);
    let needed_bytes = used_bytes.saturating_add(to_come).saturating_sub(OVERDRAFT_BYTES);
    let fits = used_bytes.min(to_come) <= OVERDRAFT_BYTES || needed_bytes <= session.runner.terms.borrow().limit_bytes;
    ensure!(fits || ask_for(session, to_come, needed_bytes).await, "its siblings have grown into its room");
    Ok(())
}

/// A template is about to be fetched. A process that follows its relatives may have been given no room for that.
pub async fn confirm_template(session: &Session, bytes: u64) -> anyhow::Result<()> {
    let needed_bytes = session.runner.cgroup.memory_used()?.saturating_add(bytes).saturating_sub(OVERDRAFT_BYTES);
    let fits = bytes <= OVERDRAFT_BYTES || needed_bytes <= session.runner.terms.borrow().limit_bytes;
    ensure!(fits || ask_for(session, bytes, needed_bytes).await, "there is no room for its family's memory");
    Ok(())
}

/// Asks the daemon for `least_bytes` more than is used, and returns whether the job's limit has risen to `needed_bytes` in time.
async fn ask_for(session: &Session, least_bytes: u64, needed_bytes: u64) -> bool {
    session.runner.daemon.send(FromRunner::NeedsMemory { least_bytes: least_bytes.saturating_add(TRIFLE_BYTES) });
    let mut terms = session.runner.terms.subscribe();
    tokio::time::timeout(GRANT_PATIENCE, terms.wait_for(|terms| terms.limit_bytes >= needed_bytes)).await.is_ok()
}

impl Guard<'_> {
    /// Returns how soon to look again.
    fn look(&mut self, terms: Terms) -> Duration {
        let slots: Vec<Rc<Slot>> = self.session.slots.borrow().values().cloned().collect();
        // One that is leaving may need the disk, to make room for its own return.
        let has_waiter = slots.iter().any(|slot| slot.is_waiter_at_home.get() && !slot.is_leaving.get());
        let terms = if has_waiter { as_at_home(terms) } else { terms };
        let count_paused = || slots.iter().filter(|slot| slot.pause_length().is_some()).count();
        let paused = count_paused();
        let limit_bytes = slots.iter().map(|slot| slot.bytes_to_come()).fold(terms.limit_bytes, u64::saturating_sub);
        let exact_from = if paused > 0 { 0 } else { limit_bytes };
        let used_bytes = self.session.runner.cgroup.memory_used_if_above(exact_from).unwrap_or(0);
        tracing::trace!(used_bytes, limit_bytes, terms.harmless_bytes, paused);
        self.session.most_call_bytes.set(terms.node_bytes.saturating_sub(used_bytes) / ROOM_PER_CALL_BYTE);
        let is_growing = used_bytes > std::mem::replace(&mut self.used_bytes, used_bytes);
        self.steady = match self.steady {
            (since, bytes) if used_bytes <= bytes + TRIFLE_BYTES => (since, bytes.min(used_bytes)),
            _ => (Instant::now(), used_bytes),
        };
        if let Some(room_bytes) = limit_bytes.checked_sub(used_bytes) {
            self.over_since = None;
            self.resume(&slots, room_bytes, terms.must_page_out);
        } else {
            slots.iter().filter(|slot| slot.is_growing()).for_each(|slot| slot.pause());
            if self.over_since.is_none() {
                (self.over_since, self.asked) = (Some(Instant::now()), None);
            }
            self.ask(0);
        }
        if !slots.iter().any(|slot| slot.is_paging_out()) {
            // What is harmless is at least a quarter of what the node has free.
            let free_bytes =
                limit_bytes.saturating_add(terms.harmless_bytes.saturating_mul(4)).saturating_sub(used_bytes);
            let victim = self.victim(&slots, terms.must_page_out);
            let victim = victim.or_else(|| self.swaps.victim(&slots, free_bytes).filter(|_| !terms.must_page_out));
            victim.inspect(|slot| slot.page_out());
        }
        let is_urgent = terms.is_urgent && slots.iter().any(|slot| slot.is_paging_out());
        self.rush = is_urgent.then(|| self.rush.take().unwrap_or_else(|| self.session.runner.watchdog.rush()));
        let has_room = |why| {
            let allowed_bytes = if why == Waking::ForLostChild { LOST_CHILD_BYTES } else { HANDLERS_BYTES };
            used_bytes.saturating_sub(limit_bytes) < allowed_bytes
        };
        let awake = slots.iter().filter(|slot| slot.follow_waking(has_room)).count();

        let has_resumed = count_paused() < paused;
        let room_bytes = limit_bytes.saturating_add(terms.harmless_bytes).saturating_sub(used_bytes);
        let brake = &self.session.runner.tracer.brake;
        let is_at_ease = used_bytes <= limit_bytes && slots.iter().all(|slot| is_settled(slot));
        let is_calm = is_at_ease && self.stirred.max(self.steady.0).elapsed() > CALM_AFTER && brake.is_on();
        brake.allow_half_of(if is_calm { room_bytes / u64::from(LOOKS_PER_FILL / 2) } else { room_bytes });
        match () {
            () if slots.is_empty() => PAUSES.1,
            () if awake > 0 || (is_growing && used_bytes > limit_bytes) => WHILE_GROWING,
            () if slots.iter().all(|slot| slot.pause_length().is_some()) => LONG_PAUSE,
            () if is_calm => pause_for(room_bytes, self.fastest_bytes_per_second, false).max(WHILE_CALM),
            () => pause_for(room_bytes, self.fastest_bytes_per_second, is_growing || has_resumed),
        }
    }

    /// Nothing grows while all bodies are dormant, so the pause then counts from when one stirs. Otherwise the runners of a few
    /// dozen idle jobs would use up a small host's core.
    async fn wait(&self, pause: Duration) {
        let is_quiet = |slot: &Rc<Slot>| slot.is_dormant.get() && is_settled(slot);
        if self.over_since.is_some() || !self.session.slots.borrow().values().all(is_quiet) {
            return tokio::time::sleep(pause).await;
        }
        let (sender, stirred) = oneshot::channel();
        self.session.when_stirred.set(Some(sender));
        if let Ok(Ok(stirred)) = tokio::time::timeout(PAUSES.1, stirred).await {
            tokio::time::sleep_until((stirred + pause).into()).await;
        }
    }

    /// Bodies that the daemon had nothing for go on only once the others have stopped growing: the largest first, and as many
    /// as could double in the room that there is.
    fn resume(&mut self, slots: &[Rc<Slot>], mut room_bytes: u64, must_page_out: bool) {
        let paused = slots.iter().filter(|slot| slot.pause_length().is_some() && !slot.is_paging_out());
        let (mut waiting, brief): (Vec<_>, Vec<_>) = paused.partition(|slot| slot.is_waiting_for_room());
        brief.into_iter().for_each(|slot| slot.resume());
        let may_return = |slot: &Slot| !slot.makes_way() && self.swaps.may_resume(slot);
        waiting.retain(|slot| slot.disk_bytes() == 0 || (!must_page_out && may_return(slot)));
        if self.steady.0.elapsed() < PAUSES.1 || slots.iter().any(|slot| slot.is_paging_out()) {
            return;
        }
        waiting.sort_by_cached_key(|slot| Reverse(slot.bytes()));
        let mut least_missing = None;
        for slot in waiting {
            let needed_bytes = if slot.disk_bytes() > 0 { slot.disk_bytes() + TRIFLE_BYTES } else { 0 };
            if needed_bytes > room_bytes {
                least_missing = Some(needed_bytes);
                continue;
            }
            slot.resume();
            self.steady.0 = Instant::now();
            let Some(rest) = room_bytes.checked_sub(needed_bytes + slot.bytes()) else { return };
            room_bytes = rest;
        }
        least_missing.inspect(|bytes| self.ask(*bytes));
    }

    /// The body that should go to the disk now: the largest for the owner, one that waits for room at home, or the smallest for its siblings.
    fn victim<'a>(&self, slots: &'a [Rc<Slot>], must_page_out: bool) -> Option<&'a Rc<Slot>> {
        let candidates = || slots.iter().filter(|slot| slot.may_page_out() && slot.bytes() >= TRIFLE_BYTES);
        if must_page_out {
            return candidates()
                .max_by_key(|slot| (!slot.is_leaving.get(), slot.bytes().saturating_sub(slot.disk_bytes())));
        }
        let makes_way = |slot: &&Rc<Slot>| slot.makes_way() && slot.disk_bytes() == 0 && !slot.is_leaving.get();
        if let Some(slot) = candidates().find(makes_way) {
            return Some(slot);
        }
        let has_waited = |slot: &Rc<Slot>| slot.pause_length().is_some_and(|length| length >= DISK_AFTER);
        let is_stuck = self.over_since.is_some_and(|since| since.elapsed() >= LONG_PAUSE)
            && !self.session.runner.is_answer_late()
            && slots.iter().any(has_waited)
            && !slots.iter().any(|slot| slot.is_leaving.get());
        is_stuck.then_some(())?;
        candidates().filter(|slot| has_waited(slot) || slot.is_stopped.get()).min_by_key(|slot| slot.bytes())
    }

    fn ask(&mut self, least_bytes: u64) {
        if self.asked.is_none_or(|at| at.elapsed() >= PAUSES.1) {
            self.session.runner.daemon.send(FromRunner::NeedsMemory { least_bytes });
            self.session.runner.ask_for_terms();
            unattended::grow(&self.session.runner, self.used_bytes, least_bytes);
            self.asked = Some(Instant::now());
        }
    }
}

/// A process may use nearly all of its own home, the reserve too, and never goes to the disk for the owner.
fn as_at_home(terms: Terms) -> Terms {
    let limit_bytes = terms.node_bytes.saturating_sub(LAST_HOME_BYTES.max(terms.node_bytes / 32));
    Terms { limit_bytes, harmless_bytes: 0, must_page_out: false, is_urgent: false, ..terms }
}

fn is_settled(slot: &Slot) -> bool {
    slot.arrival.get().is_none() && slot.on_disk.get().is_none() && slot.pause_length().is_none()
}

fn pause_for(room_bytes: u64, bytes_per_second: f64, is_growing: bool) -> Duration {
    let time_to_fill = Duration::from_secs_f64(room_bytes as f64 / bytes_per_second);
    (time_to_fill / LOOKS_PER_FILL).clamp(if is_growing { WHILE_GROWING } else { PAUSES.0 }, PAUSES.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_on_a_faster_machine_is_seen_before_it_is_a_tenth_over_its_grant() {
        const GRANT_BYTES: u64 = 800 << 20;
        for bytes_per_second in [10e9, 20e9, 30e9] {
            let mut used_bytes = 0;
            while let Some(room_bytes) = GRANT_BYTES.checked_sub(used_bytes) {
                // Timers are up to a millisecond late.
                let pause =
                    pause_for(room_bytes, FASTEST_BYTES_PER_SECOND.0, used_bytes > 0) + Duration::from_millis(1);
                used_bytes += (pause.as_secs_f64() * bytes_per_second) as u64;
            }
            assert!(used_bytes < GRANT_BYTES / 10 * 11, "{used_bytes} bytes at {bytes_per_second} a second");
        }
    }

    #[test]
    fn a_guest_that_begins_to_grow_at_its_grant_is_seen_before_it_is_a_tenth_over() {
        let pause = pause_for(0, FASTEST_BYTES_PER_SECOND.0, false) + Duration::from_millis(1);
        assert!(pause.as_secs_f64() * 24e9 < f64::from(80 << 20), "{pause:?}");
    }
}
