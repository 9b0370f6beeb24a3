//! Threads of the keeper that make small writes in batches, so that no deputy has to be woken for each.
//!
//! They are threads so that a slow disk never holds up the keeper and its leases, and so that each can wear a user's
//! credentials. What they may write to is for `outlet` to say.

use std::cell::{OnceCell, RefCell};
use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::rc::{Rc, Weak};
use std::sync::{Arc, mpsc};

use roam_os::credentials::FileCredentials;
use roam_protocol::marshal::Packet;
use rustix::io::{Errno, ReadWriteFlags};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Notify, oneshot};

use crate::job::Job;

const MOST_CLERKS: usize = 16;
/// A batch of this size is handed over at once, so that the clerk works while the keeper gathers the next.
const FULL_BATCH: usize = 64;

/// Writes that may wait for each other share a lane. A stuck disk or pipe holds up no lane but its own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    /// A device, and one of the parts into which its files are divided.
    Files(u64, u64),
    /// A device and an inode.
    Pipe(u64, u64),
}

#[derive(Default)]
pub struct Clerks {
    /// Each retires with the last outlet that it serves.
    hired: RefCell<HashMap<(FileCredentials, Lane), Weak<Clerk>>>,
    /// Those with a batch that has not been handed over.
    due: RefCell<Vec<Rc<Clerk>>>,
    fallen_due: Notify,
    /// Bounded, like every queue here, by each process having one write at a time.
    finished: OnceCell<UnboundedSender<Vec<Slip>>>,
}

pub struct Clerk {
    batch: RefCell<Vec<Slip>>,
    thread: mpsc::Sender<Vec<Slip>>,
}

struct Slip {
    file: Option<Arc<OwnedFd>>,
    packet: Packet,
    result: Option<i64>,
    writer: oneshot::Sender<(Packet, Option<i64>)>,
}

impl Clerks {
    pub fn hire(&self, job: &Rc<Job>, credentials: FileCredentials, lane: Lane) -> io::Result<Rc<Clerk>> {
        let (mut hired, key) = (self.hired.borrow_mut(), (credentials.clone(), lane));
        hired.retain(|_, clerk| clerk.strong_count() > 0);
        if let Some(clerk) = hired.get(&key).and_then(Weak::upgrade) {
            return Ok(clerk);
        } else if hired.len() == MOST_CLERKS {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let finished = self.finished.get_or_init(|| {
            let (sender, receiver) = unbounded_channel();
            tokio::task::spawn_local(carry(job.clone(), receiver));
            sender
        });
        let ((thread, batches), finished) = (mpsc::channel(), finished.clone());
        std::thread::Builder::new()
            .name("roam-clerk".to_owned())
            .spawn(move || work(&credentials, lane, batches, finished))?;
        let clerk = Rc::new(Clerk { batch: RefCell::default(), thread });
        hired.insert(key, Rc::downgrade(&clerk));
        Ok(clerk)
    }

    /// Gives the packet back with its result. With none, nothing has happened, and the deputy must make the call.
    pub async fn write(&self, clerk: &Rc<Clerk>, file: Arc<OwnedFd>, packet: Packet) -> (Packet, Option<i64>) {
        let (writer, outcome) = oneshot::channel();
        clerk.batch.borrow_mut().push(Slip { file: Some(file), packet, result: None, writer });
        let len = clerk.batch.borrow().len();
        if len == FULL_BATCH {
            clerk.hand_over();
        } else if len == 1 {
            self.due.borrow_mut().push(clerk.clone());
            self.fallen_due.notify_one();
        }
        outcome.await.expect("a clerk returns every slip")
    }
}

impl Clerk {
    fn hand_over(&self) {
        let batch = self.batch.take();
        if !batch.is_empty() {
            self.thread.send(batch).expect("a clerk's thread outlasts it");
        }
    }
}

/// Takes batches to the clerks and back. Its turn comes after that of every process whose call had arrived.
async fn carry(job: Rc<Job>, mut finished: UnboundedReceiver<Vec<Slip>>) {
    loop {
        tokio::select! {
            () = job.clerks.fallen_due.notified() => job.clerks.due.take().iter().for_each(|clerk| clerk.hand_over()),
            Some(batch) = finished.recv() => {
                job.watches.catch_up(&job);
                batch.into_iter().for_each(|slip| _ = slip.writer.send((slip.packet, slip.result)));
            }
        }
    }
}

fn work(
    credentials: &FileCredentials,
    lane: Lane,
    batches: mpsc::Receiver<Vec<Slip>>,
    finished: UnboundedSender<Vec<Slip>>,
) {
    let is_able = credentials.assume().inspect_err(|error| tracing::debug!(%error, "no clerk")).is_ok();
    for mut batch in batches {
        for slip in &mut batch {
            slip.result = slip.file.take().filter(|_| is_able).and_then(|file| write(&file, lane, &slip.packet));
        }
        let _ = finished.send(batch);
    }
}

fn write(file: &OwnedFd, lane: Lane, packet: &Packet) -> Option<i64> {
    let (bytes, offset) = packet.as_write()?;
    let written = match (lane, offset) {
        // The deputy can wait for room, and take a SIGPIPE.
        (Lane::Pipe(..), None) => {
            Ok(rustix::io::pwritev2(file, &[IoSlice::new(bytes)], u64::MAX, ReadWriteFlags::NOWAIT).ok()?)
        }
        (_, None) => rustix::io::write(file, bytes),
        (_, Some(offset)) => rustix::io::pwrite(file, bytes, offset),
    };
    match written {
        Ok(len) => Some(len as i64),
        // These may be the keeper's own: its buffer is not aligned for direct I/O. Others can come after bytes were written.
        Err(Errno::INVAL | Errno::INTR) => None,
        Err(error) => Some(-i64::from(error.raw_os_error())),
    }
}
