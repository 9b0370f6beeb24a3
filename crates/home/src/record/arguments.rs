//! A process's arguments, which are in its memory. A thread that waits for a file server may hold the lock on that.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use roam_os::procfs::{self, Stat};

use super::Record;

const PATIENCE: Duration = Duration::from_millis(200);

impl Record {
    /// If they cannot be read in time, the start of the command line that it began with.
    pub fn arguments(&self) -> Vec<String> {
        let (pid, earlier) = (self.pid.0, self.slow_arguments.take());
        // Whoever holds that lock for long is in this state, or soon has another thread in it.
        if Stat::of_process(pid).is_ok_and(|stat| procfs::threads_in(&['D'], pid, &stat) == 0) {
            return procfs::arguments(pid);
        }
        let patience = if earlier.is_some() { Duration::ZERO } else { PATIENCE };
        let reading = earlier.unwrap_or_else(|| {
            let (sender, reading) = mpsc::channel();
            tokio::task::spawn_blocking(move || sender.send(procfs::arguments(pid)));
            reading
        });
        reading.recv_timeout(patience).unwrap_or_else(|error| {
            self.slow_arguments.set((error == RecvTimeoutError::Timeout).then_some(reading));
            self.timeline.borrow().command().split(' ').map(str::to_owned).collect()
        })
    }
}
