//! Runs whatever can wait for a file system on other threads than the keeper's own, which has leases to keep.
//!
//! Even a `close` can wait for ever on NFS or FUSE. So an open file of such a system is a [`Remote`], which can be used and
//! dropped only on one of those threads. Like all of the keeper's, they have the credentials of the job's user.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use roam_os::locked::Locked;
use roam_os::writers;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// A file system that hangs can take up no more threads than this.
const MOST_THREADS: usize = 16;
/// A process is stopped while its files are looked at. After this long it is better off running where it is.
const PATIENCE: Duration = Duration::from_secs(5);
/// That time is counted in steps, so that a pause of home itself uses up only one.
const STEP: Duration = Duration::from_millis(250);
/// The speed below which a long read is no longer waited for.
const SLOWEST_BYTES_PER_S: u64 = 10 << 20;

/// By device number.
#[derive(Default)]
pub struct FileServers(Locked<HashMap<u64, Weak<FileServer>>>);

/// Whatever serves one file system, be it a disk, another machine or a FUSE daemon.
pub struct FileServer {
    threads: Semaphore,
    /// Somebody has given up waiting for it, and it has finished nothing since.
    is_stalled: AtomicBool,
    kind: OnceLock<Kind>,
}

struct Kind {
    is_local: bool,
    hides_mapped_writes: bool,
    copies_up: bool,
    may_store: bool,
}

/// Holds an open file.
pub struct Remote<T: Send + Sync + 'static> {
    value: Option<T>,
    server: Arc<FileServer>,
}

impl FileServers {
    /// The caller must hold a file of the device for as long as the result, since device numbers are used again.
    pub fn of(&self, device: u64) -> Arc<FileServer> {
        let mut servers = self.0.borrow_mut();
        servers.get(&device).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (is_stalled, kind) = Default::default();
            let server = Arc::new(FileServer { threads: Semaphore::new(MOST_THREADS), is_stalled, kind });
            servers.retain(|_, server| server.strong_count() > 0);
            servers.insert(device, Arc::downgrade(&server));
            server
        })
    }
}

impl FileServer {
    /// Once begun, `work` runs to its end even if nobody waits for it.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.threads.acquire().await.expect("never closed").forget();
        let server = self.clone();
        let running = tokio::task::spawn_blocking(move || {
            let outcome = work();
            server.is_stalled.store(false, Relaxed);
            server.threads.add_permits(1);
            outcome
        });
        running.await?
    }

    /// `open` returns what holds the file.
    pub async fn open<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        open: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<Arc<Remote<T>>> {
        let server = self.clone();
        self.run(move || open().map(|value| Arc::new(Remote { value: Some(value), server }))).await
    }

    /// Waits for `work`, which reads so many bytes from this server, unless that takes too long.
    pub async fn unless_stalled<T>(&self, bytes: u64, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let patience = PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
        let steps = if self.is_stalled.load(Relaxed) { 1 } else { patience.div_duration_f32(STEP) as u32 };
        let mut work = pin!(work);
        for _ in 0..steps {
            if let Ok(outcome) = tokio::time::timeout(STEP, &mut work).await {
                return outcome;
            }
        }
        self.is_stalled.store(true, Relaxed);
        Err(io::Error::new(io::ErrorKind::TimedOut, "its file server does not answer"))
    }

    /// Whether it is known that only this kernel changes its files, so that a cached status is the true one.
    pub fn is_local(&self) -> bool {
        self.kind.get().is_some_and(|kind| kind.is_local)
    }

    /// See `writers::hides_mapped_writes`.
    pub fn hides_mapped_writes(&self) -> bool {
        self.kind.get().is_some_and(|kind| kind.hides_mapped_writes)
    }

    /// See `writers::copies_up`.
    pub fn copies_up(&self) -> bool {
        self.kind.get().is_some_and(|kind| kind.copies_up)
    }

    /// See `writers::may_be_stored_to_by_daemon`.
    pub fn may_store(&self) -> bool {
        self.kind.get().is_some_and(|kind| kind.may_store)
    }

    /// Asks the file system what it is, the first time. For use inside `run`.
    pub fn learn_kind(&self, file: impl std::os::fd::AsFd) {
        if self.kind.get().is_none() {
            let is_local = writers::is_changed_only_here(&file);
            let hides_mapped_writes = is_local && writers::hides_mapped_writes(&file);
            let (copies_up, may_store) = (writers::copies_up(&file), writers::may_be_stored_to_by_daemon(&file));
            let _ = self.kind.set(Kind { is_local, hides_mapped_writes, copies_up, may_store });
        }
    }
}

impl<T: Send + Sync> Remote<T> {
    /// For a short piece of work. See `FileServer::unless_stalled`.
    pub async fn with<R: Send + 'static>(
        self: Arc<Self>,
        work: impl FnOnce(&T) -> io::Result<R> + Send + 'static,
    ) -> io::Result<R> {
        self.server.clone().unless_stalled(0, self.run(work)).await
    }

    /// As dropping it, but waits a little for the close.
    pub async fn close(self: Arc<Self>) {
        if let Some(mut last) = Arc::into_inner(self) {
            let _ = tokio::time::timeout(STEP, tokio::spawn(last.closing())).await;
        }
    }

    fn closing(&mut self) -> impl Future<Output = io::Result<()>> + use<T> {
        let (value, server) = (self.value.take(), self.server.clone());
        let close = move || {
            drop(value);
            Ok(())
        };
        async move { server.run(close).await }
    }

    pub async fn run<R: Send + 'static>(
        self: Arc<Self>,
        work: impl FnOnce(&T) -> io::Result<R> + Send + 'static,
    ) -> io::Result<R> {
        self.server.clone().run(move || work(self.value.as_ref().expect("there until the drop"))).await
    }
}

impl<T: Send + Sync> Drop for Remote<T> {
    fn drop(&mut self) {
        // A file that is closed later would be in the way of a lease or an unmount that the job has been promised.
        if self.value.is_none() || self.server.is_local() && !self.server.copies_up() {
            return;
        }
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(self.closing());
        }
    }
}
