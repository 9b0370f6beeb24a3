//! Connections that have not yet said who they are. There is room for so many, and no one source can fill it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::rc::Rc;

use tokio::sync::{Notify, oneshot};

/// More wait in the kernel's queue.
const LIMIT: usize = 512;
/// In a full lobby, a source with more places than this loses its oldest.
const FAIR_SHARE: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    User(u32),
    Address(IpAddr),
}

#[derive(Clone, Default)]
pub struct Lobby(Rc<Shared>);

#[derive(Default)]
struct Shared {
    /// In order of arrival.
    places: RefCell<BTreeMap<u64, (Source, oneshot::Sender<()>)>>,
    arrivals: Cell<u64>,
    freed: Notify,
}

/// Dropped once the connection has said who it is.
pub struct Place(Lobby, u64);

impl Lobby {
    pub async fn make_room(&self) {
        if self.0.places.borrow().len() >= LIMIT {
            // Those that were let in last may have spoken already.
            tokio::task::yield_now().await;
        }
        while self.0.places.borrow().len() >= LIMIT && !self.turn_one_out() {
            self.0.freed.notified().await;
        }
    }

    /// The receiver yields if the connection is turned out, and fails if it leaves by itself.
    pub fn enter(&self, source: Source) -> (Place, oneshot::Receiver<()>) {
        let (number, (sender, turned_out)) = (self.0.arrivals.replace(self.0.arrivals.get() + 1), oneshot::channel());
        self.0.places.borrow_mut().insert(number, (source, sender));
        (Place(self.clone(), number), turned_out)
    }

    fn turn_one_out(&self) -> bool {
        let (mut places, mut counts) = (self.0.places.borrow_mut(), HashMap::<Source, usize>::new());
        places.values().for_each(|(source, _)| *counts.entry(*source).or_default() += 1);
        let greediest = counts.into_iter().filter(|(_, count)| *count > FAIR_SHARE).max_by_key(|(_, count)| *count);
        let oldest = greediest.and_then(|(greedy, _)| places.extract_if(.., |_, (source, _)| *source == greedy).next());
        oldest.map(|(_, (_, sender))| sender.send(())).is_some()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.0.places.borrow_mut().remove(&self.1);
        self.0.0.freed.notify_one();
    }
}
