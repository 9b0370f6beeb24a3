//! Looks at the node's files again, which may have changed, without letting a disk that hangs stop the caller.

use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::Mutex;

/// A sound disk answers well within this, so that the caller acts on what the files say now.
const PATIENCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Rereader {
    /// Until this is set, the caller's own thread reads.
    threads: OnceLock<Handle>,
    turn: Arc<Mutex<()>>,
}

impl Rereader {
    pub fn use_threads(&self, threads: Handle) {
        let _ = self.threads.set(threads);
    }

    /// `read` must store what it finds, since it may end after this has returned. It is left out while another hangs.
    pub fn run(&self, read: impl FnOnce() + Send + 'static) {
        let Some(threads) = self.threads.get() else { return read() };
        let Ok(turn) = self.turn.clone().try_lock_owned() else { return };
        let (running, ended) = mpsc::channel::<()>();
        threads.spawn_blocking(move || {
            read();
            drop((turn, running));
        });
        let _ = ended.recv_timeout(PATIENCE);
    }
}
