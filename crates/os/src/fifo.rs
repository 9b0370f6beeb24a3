//! An open of a named pipe that waits for the other end on a thread of its own, and that can be called off.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::thread::JoinHandleExt;
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use rustix::fs::OFlags;

use crate::credentials::FileCredentials;
use crate::inherit::interrupted_by;
use crate::locked::Locked;
use crate::task::reopen;

const WAKING_SIGNAL: i32 = libc::SIGURG;

pub struct FifoOpen {
    thread: JoinHandle<()>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    tid: OnceLock<i32>,
    is_called_off: Locked<bool>,
    is_wanted: Locked<bool>,
    file: OnceLock<File>,
}

impl FifoOpen {
    /// `place` is the pipe, open with `O_PATH`. Unless `is_wanted`, a file that it gets before `keep_file` is closed at once.
    pub fn begin(place: OwnedFd, flags: OFlags, credentials: FileCredentials, is_wanted: bool) -> io::Result<Self> {
        let shared = Arc::new(Shared { is_wanted: is_wanted.into(), ..Shared::default() });
        let own = shared.clone();
        let open = move || {
            own.tid.get_or_init(|| rustix::thread::gettid().as_raw_pid());
            while !own.is_called_off.get() {
                match reopen(&place, flags).map(|file| own.is_wanted.get().then(|| own.file.set(file))) {
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    _ => break,
                }
            }
        };
        let work = move || drop(credentials.assume().map(|()| interrupted_by(WAKING_SIGNAL, open)));
        Ok(Self { thread: std::thread::Builder::new().spawn(work)?, shared })
    }

    pub fn tid(&self) -> Option<i32> {
        self.shared.tid.get().copied()
    }

    pub fn keep_file(&self) {
        self.shared.is_wanted.set(true);
    }

    pub fn file(&self) -> Option<&File> {
        self.shared.file.get()
    }

    pub fn is_over(&self) -> bool {
        self.thread.is_finished()
    }

    /// It may still succeed, until it is over.
    pub fn call_off(&self) {
        self.shared.is_called_off.set(true);
        // SAFETY: the thread has been neither joined nor detached.
        unsafe { libc::pthread_kill(self.thread.as_pthread_t(), WAKING_SIGNAL) };
    }

    pub fn is_called_off(&self) -> bool {
        self.shared.is_called_off.get()
    }
}

impl Drop for FifoOpen {
    fn drop(&mut self) {
        self.call_off();
    }
}
