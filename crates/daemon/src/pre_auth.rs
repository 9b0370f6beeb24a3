//! Connections that have not yet said who they are. There is room for so many, and no one source can fill it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::sync::LazyLock;

use tokio::sync::{Notify, oneshot};

use crate::quotas;

/// More wait in the kernel's queue.
fn limit() -> usize {
    static LIMIT: LazyLock<usize> = LazyLock::new(|| quotas::within_descriptors(512, 16));
    *LIMIT
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    User(u32),
    Address(IpAddr),
    /// Has knocked with the cluster's tag, which other users of the machine at that address cannot make.
    Member(IpAddr),
}

impl Source {
    /// Any user of this machine can choose among millions of loopback addresses, so they count as one.
    pub fn address(address: IpAddr) -> Self {
        Self::Address(if address.to_canonical().is_loopback() { Ipv4Addr::LOCALHOST.into() } else { address })
    }

    /// When all places are taken, a source with more places than this may lose its oldest. A command speaks as soon as it has
    /// connected, whereas a node needs some round trips.
    fn safe_places(self) -> usize {
        match self {
            Self::User(0) => limit() / 2,
            Self::User(_) => 0,
            Self::Address(_) | Self::Member(_) => limit() / 8,
        }
    }
}

#[derive(Clone, Default)]
pub struct PreAuth(Rc<Shared>);

#[derive(Default)]
struct Shared {
    /// In order of arrival. No source has none.
    places: RefCell<HashMap<Source, BTreeMap<u64, oneshot::Sender<()>>>>,
    arrivals: Cell<u64>,
    freed: Notify,
}

/// Dropped once the connection has said who it is.
pub struct Place {
    pre_auth: PreAuth,
    source: Source,
    number: u64,
}

impl PreAuth {
    pub async fn make_room(&self) {
        if self.is_full() {
            // Those that were let in last may have spoken already.
            tokio::task::yield_now().await;
            // Several at a time, or a flood would be accepted at one connection for each turn of the runtime.
            let _ = self.is_full() && (0..limit() / 16).all(|_| self.evict_one());
        }
        while self.is_full() && !self.evict_one() {
            self.0.freed.notified().await;
        }
    }

    /// The receiver yields if the connection is evicted, and fails if it leaves by itself.
    pub fn enter(&self, source: Source) -> (Place, oneshot::Receiver<()>) {
        let (number, (sender, evicted)) = (self.0.arrivals.replace(self.0.arrivals.get() + 1), oneshot::channel());
        self.0.places.borrow_mut().entry(source).or_default().insert(number, sender);
        (Place { pre_auth: self.clone(), source, number }, evicted)
    }

    fn is_full(&self) -> bool {
        self.0.places.borrow().values().map(BTreeMap::len).sum::<usize>() >= limit()
    }

    fn evict_one(&self) -> bool {
        let places = self.0.places.borrow();
        let greedy = places.iter().filter(|(source, held)| held.len() > source.safe_places());
        let greediest = greedy.max_by_key(|(_, held)| held.len());
        let oldest = greediest.and_then(|(source, held)| Some((*source, *held.keys().next()?)));
        drop(places);
        oldest.and_then(|(source, number)| self.vacate(source, number)).map(|sender| sender.send(())).is_some()
    }

    fn vacate(&self, source: Source, number: u64) -> Option<oneshot::Sender<()>> {
        let mut places = self.0.places.borrow_mut();
        let held = places.get_mut(&source)?;
        let sender = held.remove(&number);
        held.is_empty().then(|| places.remove(&source));
        sender
    }
}

impl Place {
    /// From now on it does not compete with the silent connections from its address.
    pub fn count_as_member(&mut self) {
        if let Source::Address(address) = self.source
            && let Some(sender) = self.pre_auth.vacate(self.source, self.number)
        {
            self.source = Source::Member(address);
            self.pre_auth.0.places.borrow_mut().entry(self.source).or_default().insert(self.number, sender);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.pre_auth.vacate(self.source, self.number);
        self.pre_auth.0.freed.notify_one();
    }
}
