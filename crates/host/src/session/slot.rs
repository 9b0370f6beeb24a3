//! A body's place in its session: where its orders wait, and what is reported of it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Deref;
use std::rc::Rc;
use std::time::{Duration, Instant};

use roam_os::procfs::CoreTimes;
use roam_os::tracee::Wakeup;
use roam_protocol::Epoch;
use roam_protocol::link::{News, Order, Report};

use super::{Meter, Session};

/// A daemon that has more memory to grant does so well within this time.
pub const LONG_PAUSE: Duration = Duration::from_millis(100);
/// A body that has put all that it can on the disk, or has been refused, is not tried again for this long.
const PAGING_RETRY: Duration = Duration::from_secs(10);
/// How long a body on the disk runs to see a signal or a lost child.
const WAKING_LENGTH: Duration = Duration::from_secs(3);
/// A body that has waited this long to be taken home goes to the disk, so that a sibling which fills home can have its place.
const HOME_PATIENCE: Duration = Duration::from_secs(5);
/// Its other threads may have work to do, so it then stays there only for the first of these in each of the second.
const THREADS_ON_DISK: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(300));

pub struct Slot {
    pub epoch: Epoch,
    pub wakeup: Wakeup,
    pub meter: RefCell<Option<Meter>>,
    /// Until the body first runs.
    pub arrival: Cell<Option<Arrival>>,
    /// Whether it is being moved away, and whether its job or a signal has stopped it.
    pub is_leaving: Cell<bool>,
    pub is_stopped: Cell<bool>,
    /// Each of its threads waits for the runner, whose task for it has nothing to do. So it cannot grow.
    pub is_dormant: Cell<bool>,
    /// It is under its home's own runner so that a call can stand, and would otherwise be a process there.
    pub is_waiter_at_home: Cell<bool>,
    pub on_disk: Cell<Option<OnDisk>>,
    pause: Cell<Option<Pause>>,
    paging_ended: Cell<Option<Instant>>,
    /// Why a paused body should run for a moment, and since when it has been let.
    waking: Cell<Option<(Waking, Option<Instant>)>>,
    is_awake: Cell<bool>,
    /// Since when a thread has waited for the process to be taken home, and whether there are others.
    awaiting_home: Cell<Option<(Instant, bool)>>,
    /// A reply that tells of a forked child brings the child's handle.
    orders: RefCell<VecDeque<(Order, Option<BodyHandle>)>>,
}

#[derive(Clone, Copy)]
pub struct Arrival {
    pub reservation: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy)]
pub struct OnDisk {
    pub bytes: u64,
    /// The body's size, in memory and on the disk together.
    pub whole_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waking {
    ForHandler,
    ForLostChild,
}

/// The body may take no more memory.
#[derive(Clone, Copy)]
struct Pause {
    since: Instant,
    pages_out: bool,
}

impl Slot {
    pub fn post(&self, order: Order, child: Option<BodyHandle>) {
        self.orders.borrow_mut().push_back((order, child));
        self.wakeup.notify_one();
    }

    pub fn next_order(&self) -> Option<(Order, Option<BodyHandle>)> {
        self.orders.borrow_mut().pop_front()
    }

    /// Whether an order that advances or ends the body's move is waiting, or one whose answer home waits for.
    pub fn has_step_of_move(&self) -> bool {
        let is_step = |(order, _): &(Order, _)| {
            matches!(
                order,
                Order::SendPages { .. } | Order::Freeze { .. } | Order::Stay | Order::End(_) | Order::Ping(_)
            )
        };
        self.orders.borrow().iter().any(is_step)
    }

    pub async fn next_step_of_move(&self) {
        while !self.has_step_of_move() {
            self.wakeup.notified().await;
        }
    }

    pub fn report(&self, per_call: CoreTimes) -> Option<Report> {
        let report = self.meter.borrow_mut().as_mut()?.report(per_call);
        let resident_bytes = self.on_disk.get().map_or(report.resident_bytes, |on_disk| on_disk.whole_bytes);
        Some(Report { is_paused: self.is_waiting_for_room(), disk_bytes: self.disk_bytes(), resident_bytes, ..report })
    }

    /// Its size, in memory and on the disk together.
    pub fn bytes(&self) -> u64 {
        let resident = || self.meter.borrow().as_ref().map_or(0, Meter::resident_bytes);
        self.on_disk.get().map_or_else(resident, |on_disk| on_disk.whole_bytes)
    }

    pub fn cpu(&self) -> Duration {
        Duration::from_nanos(self.meter.borrow_mut().as_mut().map_or(0, |meter| meter.cpu().cpu_ns))
    }

    pub fn is_runnable(&self) -> bool {
        self.meter.borrow().as_ref().is_some_and(Meter::is_runnable)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.on_disk.get().map_or(0, |on_disk| on_disk.bytes)
    }

    /// The memory that is on its way here: from another node, which no pause can hold back, or from the disk.
    pub fn bytes_to_come(&self) -> u64 {
        let from_disk = if self.pause.get().is_none() { self.disk_bytes() } else { 0 };
        // Each arrival has all the others asked, and to see how much of a small one has come would cost more than to build it.
        const SMALL_BYTES: u64 = 1 << 20;
        let rest = |bytes: u64| if bytes <= SMALL_BYTES { bytes } else { bytes.saturating_sub(self.bytes()) };
        self.arrival.get().map_or(from_disk, |arrival| rest(arrival.bytes))
    }

    pub fn is_growing(&self) -> bool {
        let has_faults = || self.meter.borrow().as_ref().is_some_and(Meter::is_growing);
        self.pause.get().is_none() && self.arrival.get().is_none() && (self.on_disk.get().is_some() || has_faults())
    }

    /// Whether the body must not run, for lack of memory.
    pub fn is_paused(&self) -> bool {
        (self.pause.get().is_some() || self.on_disk.get().is_some()) && !self.is_awake.get()
    }

    /// Lets a body on the disk run if it has been asked to wake, and there is memory for that. Returns whether it runs.
    pub fn follow_waking(&self, has_room: impl Fn(Waking) -> bool) -> bool {
        let is_over = |since: Option<Instant>| since.is_some_and(|since| since.elapsed() >= WAKING_LENGTH);
        let waking = self.waking.get().filter(|(_, since)| !is_over(*since));
        let is_at_rest = self.on_disk.get().is_some() && self.pause.get().is_some_and(|pause| !pause.pages_out);
        let is_awake = is_at_rest && !self.is_leaving.get() && waking.is_some_and(|(why, _)| has_room(why));
        self.waking.set(waking.map(|(why, since)| (why, since.or(is_awake.then(Instant::now)))));
        if self.is_awake.replace(is_awake) != is_awake {
            self.wakeup.notify_one();
        }
        is_awake
    }

    pub fn end_waking(&self) {
        self.waking.set(None);
        self.is_awake.set(false);
    }

    /// `None` also for a body that is coming back from the disk.
    pub fn pause_length(&self) -> Option<Duration> {
        self.pause.get().map(|pause| pause.since.elapsed())
    }

    /// Whether it is paused for more than the moment that the daemon takes to answer.
    pub fn is_waiting_for_room(&self) -> bool {
        self.on_disk.get().is_some() || self.pause_length().is_some_and(|length| length >= LONG_PAUSE)
    }

    pub fn set_awaiting_home(&self, is_awaiting: bool, has_other_threads: bool) {
        let since = || self.awaiting_home.get().map_or_else(Instant::now, |(since, _)| since);
        self.awaiting_home.set(is_awaiting.then(|| (since(), has_other_threads)));
    }

    /// Whether it should be on the disk, since its home has no room for it.
    pub fn makes_way(&self) -> bool {
        let Some((since, has_other_threads)) = self.awaiting_home.get() else { return false };
        let is_due = |late: Duration| late.as_secs() % THREADS_ON_DISK.1.as_secs() < THREADS_ON_DISK.0.as_secs();
        since.elapsed().checked_sub(HOME_PATIENCE).is_some_and(|late| !has_other_threads || is_due(late))
    }

    pub fn is_paging_out(&self) -> bool {
        self.pause.get().is_some_and(|pause| pause.pages_out)
    }

    pub fn may_page_out(&self) -> bool {
        self.arrival.get().is_none() && self.paging_ended.get().is_none_or(|at| at.elapsed() >= PAGING_RETRY)
    }

    pub fn pause(&self) {
        self.set_pause(false);
    }

    pub fn page_out(&self) {
        self.set_pause(true);
    }

    /// No more can be written to the disk, or read from it, for now.
    pub fn end_paging(&self) {
        self.paging_ended.set(Some(Instant::now()));
        self.set_pause(false);
    }

    /// What it has on the disk comes back first.
    pub fn resume(&self) {
        self.pause.set(None);
        self.end_waking();
        self.paging_ended.set(self.paging_ended.get().filter(|_| self.on_disk.get().is_none()));
        self.wakeup.notify_one();
    }

    fn set_pause(&self, pages_out: bool) {
        let since = self.pause.get().map_or_else(Instant::now, |pause| pause.since);
        self.pause.set(Some(Pause { since, pages_out }));
        self.is_awake.set(false);
        self.wakeup.notify_one();
    }

    pub fn tell_title(&self, session: &Session) {
        if let Some(news) = self.meter.borrow_mut().as_mut().and_then(Meter::new_title) {
            session.tell(self.epoch, news);
        }
    }
}

/// Owns a slot. However a body ends, or fails to begin, dropping this tells home, so that nothing is lost silently.
pub struct BodyHandle {
    pub session: Rc<Session>,
    pub last_word: Option<News>,
    slot: Rc<Slot>,
}

impl BodyHandle {
    pub fn open(session: &Rc<Session>, epoch: Epoch) -> Self {
        let (wakeup, meter, arrival, is_leaving, is_stopped, on_disk, pause, paging_ended, orders) = Default::default();
        let (waking, is_awake, awaiting_home, is_dormant, is_waiter_at_home) = Default::default();
        let slot = Rc::new(Slot {
            epoch,
            wakeup,
            meter,
            arrival,
            is_leaving,
            is_stopped,
            is_dormant,
            is_waiter_at_home,
            on_disk,
            pause,
            paging_ended,
            waking,
            is_awake,
            awaiting_home,
            orders,
        });
        let displaced = session.slots.borrow_mut().insert(epoch, slot.clone());
        drop(displaced);
        Self { session: session.clone(), last_word: None, slot }
    }

    pub fn tell(&self, news: News) {
        self.session.tell(self.epoch, news);
    }

    /// One that is paused runs as soon as it is on the disk, which frees the memory for that.
    pub fn ask_to_wake(&self, why: Waking) {
        if self.pause.get().is_some() {
            self.waking.update(|earlier| Some((earlier.map_or(why, |(earlier, _)| earlier.max(why)), None)));
            self.session.guests_changed.notify_one();
        }
    }

    /// Waits for the wake-up of a body that cannot run until then.
    pub async fn lie_dormant(&self) {
        self.is_dormant.set(true);
        self.wakeup.notified().await;
        self.is_dormant.set(false);
        self.session.when_stirred.take().map(|guard| guard.send(Instant::now()));
    }

    pub fn close(mut self, last_word: Option<News>) {
        self.last_word = last_word;
    }

    pub fn occupy(&self, meter: Meter) {
        self.meter.replace(Some(meter));
        self.session.list_guests();
    }
}

impl Deref for BodyHandle {
    type Target = Slot;

    fn deref(&self) -> &Slot {
        &self.slot
    }
}

impl Drop for BodyHandle {
    fn drop(&mut self) {
        let node = &self.session.runner.spec.node.node;
        let last_word =
            self.last_word.take().unwrap_or_else(|| News::Died(format!("{node} lost its parent as it forked")));
        self.tell(last_word);
        self.session.slots.borrow_mut().remove(&self.epoch);
        self.session.runner.ports.close(self.epoch);
        self.session.list_guests();
    }
}
