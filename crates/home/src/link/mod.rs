//! The job's links: one to each host on which it has, or is about to have, a body.
//!
//! A few *link threads* share them. Each reads and writes its links, keeps their leases, and serves ordinary calls (see
//! `calls::direct`). All other messages go to the tracing thread, in the order in which they came.

mod connection;
mod holder;
mod host;
mod images;
mod pass;
mod rejoining;
mod shared;
mod stamp;
mod suspends;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use roam_os::locked::Locked;
use roam_protocol::clock::Stamp;
use roam_protocol::{NodeId, Peer};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use self::connection::{BACKLOG_LIMIT, Incoming};
pub use self::holder::{Holder, Verdict};
pub use self::host::{Guests, Host, RemoteBody, ReservedHost};
pub use self::images::{ImageCopy, StoredPages};
use self::pass::Passes;
pub use self::rejoining::Outages;
pub use self::shared::Shared;
pub use self::stamp::Stamper;
use crate::calls::budget::{Budget, Overflow};

const MOST_THREADS: usize = 8;

pub struct Links {
    shared: Arc<Shared>,
    /// For large calls on their way home, and for large replies.
    budgets: [Budget; 2],
    pub overflow: Arc<Overflow>,
    holders: Locked<HashMap<NodeId, Arc<Holder>>>,
    /// Each link holds a reference to its thread.
    threads: Locked<Vec<Arc<LinkThread>>>,
}

/// The tracing thread's end of a link. Dropping it closes the link.
pub struct Link {
    incoming: mpsc::Receiver<Incoming>,
    connection: JoinSet<anyhow::Error>,
    _thread: Arc<LinkThread>,
}

struct LinkThread {
    runtime: Handle,
    passes: Arc<Passes>,
}

impl Links {
    pub fn new(shared: Shared) -> Self {
        let (overflow, holders, threads): (Arc<Overflow>, _, _) = Default::default();
        let budgets = std::array::from_fn(|_| Budget::new(overflow.clone()));
        Self { shared: Arc::new(shared), budgets, overflow, holders, threads }
    }

    pub fn stamp(&self) -> Stamp {
        self.shared.stamper.lock().stamp()
    }

    pub fn outages(&self) -> &Outages {
        &self.shared.outages
    }

    /// `number` must rise from link to link.
    pub fn open(&self, peer: Peer, number: u64) -> io::Result<(Arc<Host>, Link)> {
        let budgets = self.budgets.each_ref().map(Budget::for_another_host);
        let holder = self.holders.borrow_mut().entry(peer.node.clone()).or_default().clone();
        let (host, thread) =
            (Arc::new(Host::new(peer, holder, self.shared.changes.clone(), budgets)), self.least_used_thread()?);
        let ((sender, incoming), mut connection) = (mpsc::channel(BACKLOG_LIMIT), JoinSet::new());
        connection.spawn_on(
            connection::run(self.shared.clone(), thread.passes.clone(), host.clone(), number, sender),
            &thread.runtime,
        );
        Ok((host, Link { incoming, connection, _thread: thread }))
    }

    /// A core is left to the tracing thread, and to home's user.
    fn least_used_thread(&self) -> io::Result<Arc<LinkThread>> {
        let mut threads = self.threads.borrow_mut();
        let most = (rustix::thread::sched_getaffinity(None)?.count() as usize - 1).clamp(1, MOST_THREADS);
        let least_used = threads.iter().min_by_key(|thread| Arc::strong_count(thread));
        if let Some(thread) = least_used.filter(|thread| Arc::strong_count(thread) == 1 || threads.len() >= most) {
            return Ok(thread.clone());
        }
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let thread = Arc::new(LinkThread { runtime: runtime.handle().clone(), passes: Arc::default() });
        runtime.spawn(thread.passes.clone().run(self.shared.clone()));
        let run = move || runtime.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name("roam-link".to_owned()).spawn(run)?;
        threads.push(thread.clone());
        Ok(thread)
    }
}

impl Link {
    /// Fails with the reason once the link has ended, and all that came before has been taken.
    pub async fn next(&mut self) -> anyhow::Result<Incoming> {
        match self.incoming.recv().await {
            Some(incoming) => Ok(incoming),
            None => Err(self.connection.join_next().await.expect("asked only until it fails")?),
        }
    }
}
