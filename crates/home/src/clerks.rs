//! Threads of the keeper that make small writes in batches, so that no deputy has to be woken for each.
//!
//! They are threads so that a slow disk never holds up the keeper and its leases, and so that each can wear a user's
//! credentials. What they may write to is for `outlet` to say, and when for `chute`.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::rc::{Rc, Weak};
use std::sync::mpsc;
use std::time::Instant;

use roam_os::credentials::FileCredentials;
use roam_protocol::Epoch;
use roam_protocol::link::{Call, Request};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::hosts::Host;
use crate::job::Job;
use crate::outlet::Outlet;

const MOST_CLERKS: usize = 16;
/// A batch of this size is handed over at once, so that the clerk works while the keeper gathers the next.
const FULL_BATCH: usize = 128;

/// Writes that may wait for each other share a lane. A stuck disk or pipe holds up no lane but its own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    /// A device, and one of the parts into which its files are divided.
    Files(u64, u64),
    /// A device and an inode.
    Pipe(u64, u64),
}

/// Each retires with the last outlet that it serves.
#[derive(Default)]
pub struct Clerks(RefCell<HashMap<(FileCredentials, Lane), Weak<Clerk>>>);

/// Its queues are bounded by each thread having one call at a time.
pub struct Clerk {
    batch: RefCell<Vec<Slip>>,
    begun: Rc<Notify>,
    thread: mpsc::Sender<Vec<Slip>>,
    /// Where the slips came from, in their order.
    hosts: RefCell<VecDeque<Rc<Host>>>,
}

/// A write on its way to a clerk's thread and back.
pub struct Slip {
    pub outlet: Outlet,
    pub epoch: Epoch,
    pub call: Call,
    /// With none, nothing has happened.
    pub result: Option<i64>,
}

impl Clerks {
    pub fn hire(&self, job: &Rc<Job>, credentials: FileCredentials, lane: Lane) -> io::Result<Rc<Clerk>> {
        let (mut hired, key) = (self.0.borrow_mut(), (credentials.clone(), lane));
        hired.retain(|_, clerk| clerk.strong_count() > 0);
        if let Some(clerk) = hired.get(&key).and_then(Weak::upgrade) {
            return Ok(clerk);
        } else if hired.len() == MOST_CLERKS {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let ((thread, batches), (finish, finished)) = (mpsc::channel(), unbounded_channel());
        std::thread::Builder::new().name("roam-clerk".to_owned()).spawn(move || work(&credentials, batches, finish))?;
        let (batch, begun, hosts) = Default::default();
        let clerk = Rc::new(Clerk { batch, begun, thread, hosts });
        tokio::task::spawn_local(carry(job.clone(), Rc::downgrade(&clerk), clerk.begun.clone(), finished));
        hired.insert(key, Rc::downgrade(&clerk));
        Ok(clerk)
    }
}

impl Clerk {
    /// The slip comes back to `chute::finish`.
    pub fn take(&self, host: Rc<Host>, slip: Slip) {
        self.hosts.borrow_mut().push_back(host);
        self.batch.borrow_mut().push(slip);
        let len = self.batch.borrow().len();
        match len {
            1 => self.begun.notify_one(),
            FULL_BATCH => self.hand_over(),
            _ => {}
        }
    }

    fn hand_over(&self) {
        let len = self.batch.borrow().len();
        if len > 0 {
            let batch = self.batch.replace(Vec::with_capacity(len));
            self.thread.send(batch).expect("a clerk's thread outlasts it");
        }
    }
}

/// Takes batches to the thread and back. Its turn comes after that of every link on which calls had arrived.
async fn carry(job: Rc<Job>, clerk: Weak<Clerk>, begun: Rc<Notify>, mut finished: UnboundedReceiver<Vec<Slip>>) {
    loop {
        let batch = tokio::select! {
            () = begun.notified() => None,
            batch = finished.recv() => batch,
        };
        let Some(clerk) = clerk.upgrade() else { return };
        clerk.hand_over();
        let Some(batch) = batch else { continue };
        job.watches.catch_up(&job);
        for (slip, host) in batch.into_iter().zip(std::iter::from_fn(|| clerk.hosts.borrow_mut().pop_front())) {
            crate::chute::finish(&job, &host, slip);
        }
    }
}

fn work(credentials: &FileCredentials, batches: mpsc::Receiver<Vec<Slip>>, finish: UnboundedSender<Vec<Slip>>) {
    let is_able = credentials.assume().inspect_err(|error| tracing::debug!(%error, "no clerk")).is_ok();
    for mut batch in batches {
        let now = Instant::now();
        for Slip { outlet, call, result, .. } in batch.iter_mut().filter(|_| is_able) {
            if let Request::Packet(packet) = &call.request {
                *result = outlet.write(call.tid, packet, now);
            }
        }
        let _ = finish.send(batch);
    }
}
