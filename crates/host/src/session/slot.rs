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
const LONG_PAUSE: Duration = Duration::from_millis(100);

pub struct Slot {
    pub epoch: Epoch,
    pub wakeup: Wakeup,
    pub meter: RefCell<Option<Meter>>,
    /// Until the body first runs.
    pub arrival: Cell<Option<Arrival>>,
    paused_since: Cell<Option<Instant>>,
    /// A reply that tells of a forked child brings the child's handle.
    orders: RefCell<VecDeque<(Order, Option<BodyHandle>)>>,
}

#[derive(Clone, Copy)]
pub struct Arrival {
    pub reservation: u64,
    pub bytes: u64,
}

impl Slot {
    pub fn post(&self, order: Order, child: Option<BodyHandle>) {
        self.orders.borrow_mut().push_back((order, child));
        self.wakeup.notify_one();
    }

    pub fn next_order(&self) -> Option<(Order, Option<BodyHandle>)> {
        self.orders.borrow_mut().pop_front()
    }

    /// Returns when an order that advances or ends the body's move is waiting.
    pub async fn next_step_of_move(&self) {
        let is_step = |(order, _): &(Order, _)| {
            matches!(order, Order::SendPages { .. } | Order::Freeze { .. } | Order::Stay | Order::End(_))
        };
        while !self.orders.borrow().iter().any(is_step) {
            self.wakeup.notified().await;
        }
    }

    pub fn report(&self, per_call: CoreTimes) -> Option<Report> {
        let is_paused = self.paused_since.get().is_some_and(|since| since.elapsed() >= LONG_PAUSE);
        Some(Report { is_paused, ..self.meter.borrow_mut().as_mut()?.report(per_call) })
    }

    /// The memory that is on its way here, and that no pause can hold back.
    pub fn bytes_to_come(&self) -> u64 {
        let arrived = || self.meter.borrow().as_ref().map_or(0, Meter::resident_bytes);
        self.arrival.get().map_or(0, |arrival| arrival.bytes.saturating_sub(arrived()))
    }

    pub fn is_growing(&self) -> bool {
        !self.is_paused() && self.arrival.get().is_none() && self.meter.borrow().as_ref().is_some_and(Meter::is_growing)
    }

    /// Whether the body must not run, for lack of memory.
    pub fn is_paused(&self) -> bool {
        self.paused_since.get().is_some()
    }

    pub fn set_paused(&self, is_paused: bool) {
        if is_paused != self.is_paused() {
            self.paused_since.set(is_paused.then(Instant::now));
            self.wakeup.notify_one();
        }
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
        let (wakeup, meter, arrival, paused_since, orders) = Default::default();
        let slot = Rc::new(Slot { epoch, wakeup, meter, arrival, paused_since, orders });
        let displaced = session.slots.borrow_mut().insert(epoch, slot.clone());
        drop(displaced);
        Self { session: session.clone(), last_word: None, slot }
    }

    pub fn tell(&self, news: News) {
        self.session.tell(self.epoch, news);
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
