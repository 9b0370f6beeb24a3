//! The runner's side of `protocol::deferred`: when a call may be deferred, and when the queue goes home.
//!
//! It goes before any request that could see its effects or tell another process to look, before a freeze, and in any case soon.

mod actions;
mod maps;
mod numbers;
mod opens;
mod reach;
mod unseen;

use std::collections::{HashMap, VecDeque};

use roam_os::clock::monotonic_ns;
use roam_protocol::Pid;
use roam_protocol::deferred::{Deferral, Deferred, Queue, ROOM_LEASE_NS};
use roam_protocol::fscache::{CacheLease, FromCache};
use roam_protocol::link::{Outcome, Request};

use self::actions::Actions;
use self::numbers::Numbers;
use self::opens::Opened;
use self::reach::{Reach, takes_record_lock};
use self::unseen::{Rush, Unseen};
use crate::body::Body;
use crate::fscache::Hold;
use crate::session::Meter;

/// A queue goes after this time even if the process only computes.
const LONGEST_DELAY_NS: u64 = 100_000_000;
/// With so many queues on their way, calls wait for home again.
const MOST_UNCONFIRMED: usize = 16;

#[derive(Default)]
pub struct Deferring {
    queue: Queue,
    /// From the first call in the queue on: when it has to go, and what keeps its files at home until then.
    due: Option<(u64, Hold)>,
    /// The leases of the files that the queue maps, and the same for each that has been sent and not confirmed.
    mapped_leases: Vec<CacheLease>,
    unconfirmed: VecDeque<Vec<CacheLease>>,
    numbers: Numbers,
    /// Counts what may have changed them at home.
    renumberings: u64,
    /// `Deferral::Room` has come, and its reply not yet.
    offer: Option<Numbers>,
    /// The end of the lease on that room, and whether home has been asked to renew it.
    room_until_ns: u64,
    is_renewing: bool,
    may_hold_locks: bool,
    unseen: Option<Unseen>,
    rush: Rush,
    /// The descriptors that were handed out here, and that no call has used at home.
    opened: HashMap<i32, Opened>,
    pub actions: Actions,
}

/// What is kept of a request while it is at home.
pub struct Trip {
    reach: Reach,
    /// They hold again afterwards, if nothing else has changed them.
    numbers: Numbers,
    renumberings: Option<u64>,
    left_ns: u64,
}

impl Body {
    /// Before any request goes home.
    pub fn begin_trip(&mut self, request: &Request) -> Trip {
        let (reach, is_alone) = (Reach::of(request), self.reaches().all(Reach::keeps_numbers));
        if reach != Reach::Blind || self.has_unseen_open() {
            self.send_deferred();
            self.deferring.leave_to_home(request, reach);
        }
        let deferring = &mut self.deferring;
        deferring.actions.note_request(request);
        deferring.may_hold_locks |= takes_record_lock(request);
        if reach.keeps_numbers() {
            return Trip { reach, numbers: Numbers::default(), renumberings: None, left_ns: 0 };
        }
        let numbers = deferring.forget_numbers();
        Trip { reach, numbers, renumberings: is_alone.then_some(deferring.renumberings), left_ns: monotonic_ns() }
    }

    pub fn end_trip(&mut self, tid: Pid, Trip { reach, numbers, renumberings, left_ns }: Trip, outcome: &Outcome) {
        let (is_own, deferring) = (self.is_own_thread(tid), &mut self.deferring);
        let offer = deferring.offer.take().filter(|_| !deferring.may_hold_locks);
        if offer.is_some() {
            deferring.room_until_ns = left_ns + ROOM_LEASE_NS;
        }
        if let Outcome::Done { result, .. } = *outcome
            && is_own
            && renumberings == Some(deferring.renumberings)
        {
            deferring.numbers = offer.filter(|_| reach == Reach::Opens).unwrap_or(numbers.after(reach, result));
        }
    }

    pub fn on_deferral(&mut self, deferral: Deferral) {
        match deferral {
            Deferral::Room { free } => self.deferring.offer = Some(Numbers::of_free(free)),
            Deferral::RoomFromStart { free } => self.deferring.numbers = Numbers::of_free(free),
            Deferral::StillRoom(asked_ns) => self.end_renewal(asked_ns.saturating_add(ROOM_LEASE_NS)),
            Deferral::NoRoom => {
                self.deferring.forget_numbers();
                self.deferring.offer = None;
                self.end_renewal(0);
            }
            Deferral::CaughtUp => {
                self.deferring.unconfirmed.pop_front();
                self.count_down_unseen();
            }
            Deferral::Actions(actions) => {
                self.deferring.actions.learn(actions);
                self.session.cache.borrow_mut().wake_waiters();
            }
        }
    }

    /// Returns whether the lease on room for descriptors holds. If not, there will be news of the cache.
    fn renew_room(&mut self) -> bool {
        let (now_ns, until_ns) = (monotonic_ns(), self.deferring.room_until_ns);
        if now_ns + ROOM_LEASE_NS / 2 >= until_ns && !std::mem::replace(&mut self.deferring.is_renewing, true) {
            self.session.tell_cache(self.handle.epoch, FromCache::RenewRoom(now_ns));
            if now_ns >= until_ns {
                self.meter(Meter::count_late_call);
            }
        }
        now_ns < until_ns
    }

    fn end_renewal(&mut self, until_ns: u64) {
        (self.deferring.room_until_ns, self.deferring.is_renewing) = (until_ns, false);
        self.session.cache.borrow_mut().wake_waiters();
    }

    pub fn send_deferred(&mut self) {
        let Deferring { queue, due, mapped_leases, unconfirmed, opened, unseen, .. } = &mut self.deferring;
        let Some(hold) = due.take() else { return };
        for (&descriptor, opened) in opened {
            opened
                .take_new_position()
                .into_iter()
                .for_each(|position| queue.push(Deferred::List { descriptor, position }));
        }
        if !queue.is_empty() {
            unconfirmed.push_back(std::mem::take(mapped_leases));
            unseen.iter_mut().for_each(|it| _ = it.queues_left.get_or_insert(unconfirmed.len()));
            self.session.tell_cache(self.handle.epoch, FromCache::Deferred(queue.take()));
        }
        drop(hold);
        self.session.tell_passed();
    }

    /// Until then a descriptor's number may stand for another file at home.
    pub fn has_deputy_caught_up(&self) -> bool {
        self.deferring.due.is_none() && self.deferring.unconfirmed.is_empty()
    }

    /// To be called at each turn.
    pub fn send_deferred_if_due(&mut self) {
        if self.is_open_in_rush() || self.deferring.unsent_open().is_some() {
            self.send_lasting_open();
        }
        let is_due = self.deferring.due.as_ref().is_some_and(|(due_ns, _)| *due_ns <= monotonic_ns());
        if is_due && !self.is_open_in_rush() || self.may_map_stale_copy() {
            self.send_deferred();
        }
        if self.deferring.unwatched().next().is_some() {
            self.session.cache.borrow_mut().wake_at_news(&self.handle.wakeup);
        }
    }

    /// Home stops a body whose mapped file has changed, but only if it knows of the mapping. Until then the body has to stop itself.
    pub fn may_map_stale_copy(&self) -> bool {
        self.deferring.unwatched().any(|leases| !self.session.may_rely_on(leases))
    }

    /// Not with a log, which has no entries for these calls. Nor on its way to another node, since its pages may be landing in the deputy.
    fn may_defer(&self) -> bool {
        !self.session.is_logged
            && self.departure.is_none()
            && self.page_file.is_none()
            && self.deferring.unconfirmed.len() < MOST_UNCONFIRMED
            && self.threads.values().all(|thread| thread.group == self.pid)
            && self.reaches().all(Reach::allows_deferring)
    }

    fn defer(&mut self, call: Deferred) -> std::io::Result<()> {
        self.begin_queue()?;
        self.deferring.queue.push(call);
        if self.deferring.queue.is_full() {
            self.send_deferred();
        }
        Ok(())
    }

    fn begin_queue(&mut self) -> std::io::Result<()> {
        if self.deferring.due.is_none() {
            let due_ns = monotonic_ns() + LONGEST_DELAY_NS;
            self.deferring.due = Some((due_ns, self.session.cache.borrow_mut().hold()));
            self.session.alarms.set(due_ns, &self.handle.wakeup)?;
        }
        Ok(())
    }

    fn reaches(&self) -> impl Iterator<Item = Reach> {
        self.threads.values().filter_map(|thread| Some(thread.call()?.trip.reach))
    }
}

impl Deferring {
    /// Before the body tells home that it is ready, after which that may look for room. The lease is of no use without that.
    pub fn expect_room(&mut self) {
        self.room_until_ns = monotonic_ns() + ROOM_LEASE_NS;
    }

    /// The descriptor that is open in the queue.
    fn unsent_open(&self) -> Option<i32> {
        self.unseen.filter(|unseen| unseen.queues_left.is_none()).map(|unseen| unseen.descriptor)
    }

    fn forget_numbers(&mut self) -> Numbers {
        self.renumberings += 1;
        std::mem::take(&mut self.numbers)
    }

    fn unwatched(&self) -> impl Iterator<Item = &Vec<CacheLease>> {
        self.unconfirmed.iter().chain([&self.mapped_leases]).filter(|leases| !leases.is_empty())
    }

    /// Forgets the descriptors that the request may use.
    fn leave_to_home(&mut self, request: &Request, reach: Reach) {
        match request {
            _ if reach == Reach::Anything => self.opened.clear(),
            Request::Clone { .. } => self.opened.clear(),
            Request::Packet(packet) => drop(self.opened.remove(&(packet.args()[0] as i32))),
            _ => {}
        }
    }
}
