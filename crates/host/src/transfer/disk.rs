//! The thread on which a runner waits for its host's disk. Its own thread renews the lease, and so must never do that.
//!
//! Short pieces of work run here in the order in which they were asked for. Reading and writing contents takes long even on a
//! sound disk, and is left to the runtime's blocking threads.

use std::borrow::Borrow;
use std::fs::File;
use std::ops::Deref;
use std::sync::{LazyLock, mpsc};

use tokio::sync::oneshot;

type Work = Box<dyn FnOnce() + Send>;

/// Each entry belongs to a task that waits for it or to a file that is open, which limits its length.
static QUEUE: LazyLock<mpsc::Sender<Work>> = LazyLock::new(|| {
    let (queue, works) = mpsc::channel::<Work>();
    std::thread::spawn(move || works.into_iter().for_each(|work| work()));
    queue
});

/// Is dropped on that thread. The last close of a file without a name frees its blocks, which waits for the disk.
pub struct DropLater<T: Send + 'static>(Option<T>);

pub type DiskFile = DropLater<File>;

pub fn post(work: impl FnOnce() + Send + 'static) {
    QUEUE.send(Box::new(work)).expect("the thread never ends");
}

/// `work` is done even if nobody waits for it any more.
pub async fn run<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, outcome) = oneshot::channel();
    post(move || drop(done.send(work())));
    outcome.await.expect("a panic ends the runner")
}

impl<T: Send> DropLater<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T: Send> Deref for DropLater<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("there until the drop")
    }
}

impl<T: Send> Borrow<T> for DropLater<T> {
    fn borrow(&self) -> &T {
        self
    }
}

impl<T: Send> Drop for DropLater<T> {
    fn drop(&mut self) {
        let value = self.0.take();
        post(move || drop(value));
    }
}
