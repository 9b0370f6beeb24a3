//! Threads of the keeper that make small writes in batches, so that no deputy has to be woken for each.
//!
//! They are threads so that a slow disk never holds up a link and its lease, and so that each can have a user's
//! credentials. What they may write to is for `duplicate` to say, and when for `direct`.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak, mpsc};

use roam_os::credentials::FileCredentials;
use roam_os::locked::Locked;

const MOST_WRITERS: usize = 16;

/// Writes that may wait for each other share a lane. A stuck disk or pipe holds up no lane but its own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    /// A device, and one of the parts into which its files are divided.
    Files(u64, u64),
    /// A device and an inode.
    Pipe(u64, u64),
}

/// Each ends with the last duplicate that it serves.
#[derive(Default)]
pub struct Writers(Locked<HashMap<(FileCredentials, Lane), Weak<Writer>>>);

/// Its queue is bounded by each thread having one call at a time.
pub struct Writer(mpsc::Sender<Batch>);

/// It is told whether the thread has the credentials that it should. If not, it must write nothing.
type Batch = Box<dyn FnOnce(bool) + Send>;

impl Writers {
    pub fn get(&self, credentials: FileCredentials, lane: Lane) -> io::Result<Arc<Writer>> {
        let (mut writers, key) = (self.0.borrow_mut(), (credentials.clone(), lane));
        writers.retain(|_, writer| writer.strong_count() > 0);
        if let Some(writer) = writers.get(&key).and_then(Weak::upgrade) {
            return Ok(writer);
        } else if writers.len() == MOST_WRITERS {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let (sender, batches) = mpsc::channel::<Batch>();
        std::thread::Builder::new().name("roam-writer".to_owned()).spawn(move || {
            let is_able = credentials.assume().inspect_err(|error| tracing::debug!(%error, "no writer")).is_ok();
            batches.into_iter().for_each(|batch| batch(is_able));
        })?;
        let writer = Arc::new(Writer(sender));
        writers.insert(key, Arc::downgrade(&writer));
        Ok(writer)
    }
}

impl Writer {
    pub fn run(&self, batch: impl FnOnce(bool) + Send + 'static) {
        self.0.send(Box::new(batch)).expect("a writer's thread outlasts it");
    }
}
