//! A body's place in its session: where its orders wait, and what is reported of it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Deref;
use std::rc::Rc;

use roam_os::tracee::Bell;
use roam_protocol::Epoch;
use roam_protocol::link::{News, Order, Report};
use roam_protocol::local::Guest;

use crate::meter::Meter;
use crate::session::Session;

pub struct Slot {
    pub epoch: Epoch,
    pub bell: Bell,
    pub meter: RefCell<Option<Meter>>,
    /// The reservation, until the body first runs.
    pub arriving_under: Cell<Option<u64>>,
    /// A reply that tells of a forked child brings the child's berth.
    orders: RefCell<VecDeque<(Order, Option<Berth>)>>,
}

impl Slot {
    pub fn post(&self, order: Order, child: Option<Berth>) {
        self.orders.borrow_mut().push_back((order, child));
        self.bell.notify_one();
    }

    pub fn next_order(&self) -> Option<(Order, Option<Berth>)> {
        self.orders.borrow_mut().pop_front()
    }

    pub fn report(&self) -> Option<(Epoch, Report)> {
        Some((self.epoch, self.meter.borrow_mut().as_mut()?.report()))
    }

    pub fn tell_title(&self, session: &Session) {
        if let Some(news) = self.meter.borrow_mut().as_mut().and_then(Meter::new_title) {
            session.tell(self.epoch, news);
        }
    }

    pub fn guest(&self) -> Option<Guest> {
        self.meter.borrow().as_ref().map(|meter| meter.guest(self.arriving_under.get()))
    }
}

/// Owns a slot. However a body ends, or fails to begin, dropping this tells home, so that nothing is lost silently.
pub struct Berth {
    pub session: Rc<Session>,
    pub last_word: Option<News>,
    slot: Rc<Slot>,
}

impl Berth {
    pub fn open(session: &Rc<Session>, epoch: Epoch) -> Self {
        let (bell, meter, arriving_under, orders) = Default::default();
        let slot = Rc::new(Slot { epoch, bell, meter, arriving_under, orders });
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

impl Deref for Berth {
    type Target = Slot;

    fn deref(&self) -> &Slot {
        &self.slot
    }
}

impl Drop for Berth {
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
