//! Closes the cache's files where a program could tell that they are open: by a deleted file's room, a busy mount or a refused lease.

use std::sync::Arc;
use std::time::Duration;

use roam_os::disk;
use roam_protocol::lease::LOST_AFTER_NS;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::kept::{KeptFiles, Sweep};
use super::{CacheServer, State};

const POLL: Duration = Duration::from_millis(1);
/// A removal waits no longer for a host that does not answer, or a disk that has stalled.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(1);

impl CacheServer {
    /// To be called now and then, while the job has a host.
    pub fn sweep(self: &Arc<Self>) {
        if self.state.lock().kept.as_mut().is_some_and(KeptFiles::take_turn) && self.closing.try_lock().is_ok() {
            tokio::spawn(self.clone().close_kept(Sweep::InTheWay));
        }
    }

    pub fn may_hold_files(&self) -> bool {
        self.state.lock().watcher.is_some()
    }

    /// Before a call returns that has removed a name. Natively the file's room is free by then.
    pub async fn free_removed(self: &Arc<Self>) {
        let is_held = || {
            let State { watcher: Some(watcher), entries, .. } = &mut *self.state.lock() else { return false };
            watcher.catch_up();
            // A sweep takes time for every entry.
            if entries.holds_large_deleted() {
                entries.sweep(&mut watcher.leases);
            }
            entries.holds_large_deleted()
        };
        let free = async {
            while is_held() {
                sleep(POLL).await;
            }
            if self.state.lock().kept.as_ref().is_some_and(KeptFiles::holds_large_deleted) {
                self.clone().close_kept(Sweep::InTheWay).await;
            }
            // Deleted files are closed on that thread, in order.
            disk::run(|| ()).await
        };
        let _ = timeout(REMOVAL_PATIENCE, free).await;
    }

    /// After `stop`, returns when the cache's files are closed. They would keep a file system busy, or a file from being leased.
    pub async fn let_go(self: &Arc<Self>) {
        let is_held = || {
            self.make_round();
            self.rehearsals.holds_files() || self.state.lock().entries.holds_files()
        };
        let close = async {
            while is_held() {
                sleep(POLL).await;
            }
            self.clone().close_kept(Sweep::All).await
        };
        let _ = timeout(Duration::from_nanos(LOST_AFTER_NS), close).await;
    }

    async fn close_kept(self: Arc<Self>, sweep: Sweep) {
        let turn = self.closing.clone().lock_owned().await;
        let Some(files) = self.state.lock().kept.as_ref().map(KeptFiles::all) else { return };
        let close = move || {
            files.close(sweep);
            self.state.lock().kept.iter_mut().for_each(KeptFiles::forget_closed);
            drop(turn);
        };
        let _ = spawn_blocking(close).await;
    }
}
