//! Connections that have not yet said who they are. There is room for so many, and no one source can fill it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;

use tokio::sync::{Notify, oneshot};

use crate::quotas;

/// More wait in the kernel's queue.
fn limit() -> usize {
    quotas::within_descriptors(512, 16)
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    User(u32),
    Address(IpAddr),
}

impl Source {
    /// Any user of this machine can choose among millions of loopback addresses, so they count as one.
    pub fn address(address: IpAddr) -> Self {
        Self::Address(if address.to_canonical().is_loopback() { Ipv4Addr::LOCALHOST.into() } else { address })
    }

    /// In a full lobby, a source with more places than this may lose its oldest. A command speaks as soon as it has
    /// connected, whereas a node needs some round trips.
    fn safe_places(self) -> usize {
        match self {
            Self::User(0) => limit() / 2,
            Self::User(_) => 0,
            Self::Address(_) => limit() / 8,
        }
    }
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
        if self.0.places.borrow().len() >= limit() {
            // Those that were let in last may have spoken already.
            tokio::task::yield_now().await;
        }
        while self.0.places.borrow().len() >= limit() && !self.turn_one_out() {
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
        let greediest =
            counts.into_iter().filter(|(source, count)| *count > source.safe_places()).max_by_key(|(_, count)| *count);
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
