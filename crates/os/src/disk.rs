//! The thread on which a runner or a keeper waits for a local disk, which the threads that keep leases and deadlines must never do.
//!
//! Short pieces of work run here in the order in which they were asked for. Reading and writing contents takes long even on a
//! sound disk, and is left to the runtime's blocking threads.

use std::borrow::Borrow;
use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{LazyLock, mpsc};

use rustix::fs::{AtFlags, FallocateFlags, StatxFlags, fallocate, statx};
use rustix::io::Errno;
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

/// A file of the job's that a keeper holds open. It is closed on that thread if it has been deleted, and otherwise at once, so
/// that whoever deletes it next also frees it.
pub struct HeldFile(Option<File>);

pub fn post(work: impl FnOnce() + Send + 'static) {
    QUEUE.send(Box::new(work)).expect("the thread never ends");
}

/// `work` is done even if nobody waits for it any more.
pub async fn run<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, outcome) = oneshot::channel();
    post(move || drop(done.send(work())));
    outcome.await.expect("a panic ends the process")
}

/// Makes sure that so many bytes can be appended even if the disk fills up, where the file system has a way to.
pub fn reserve_after_end(file: &File, bytes: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::KEEP_SIZE, file.metadata()?.len(), bytes) {
        Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
        Err(error) => Err(error.into()),
    }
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

impl HeldFile {
    /// Asks no server.
    pub fn is_deleted(&self) -> bool {
        statx(self, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::NLINK)
            .is_ok_and(|status| status.stx_nlink == 0)
    }

    /// Closes the file for all who share this, and leaves them a descriptor of nothing. That can wait for its server.
    pub fn let_go(&self) -> io::Result<()> {
        let nothing = rustix::event::eventfd(0, rustix::event::EventfdFlags::CLOEXEC)?;
        // SAFETY: the number stays this value's own, and open.
        crate::check(unsafe { libc::dup3(nothing.as_raw_fd(), self.as_raw_fd(), libc::O_CLOEXEC) }.into()).map(drop)
    }
}

impl From<File> for HeldFile {
    fn from(file: File) -> Self {
        Self(Some(file))
    }
}

impl Deref for HeldFile {
    type Target = File;

    fn deref(&self) -> &File {
        self.0.as_ref().expect("there until the drop")
    }
}

impl AsFd for HeldFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        (**self).as_fd()
    }
}

impl Drop for HeldFile {
    fn drop(&mut self) {
        if self.is_deleted() {
            drop(self.0.take().map(DropLater::new));
        }
    }
}
