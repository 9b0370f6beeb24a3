//! A process's arguments, which are in its memory. A thread that waits for a file server may hold the lock on that.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use roam_os::procfs::{self, Arguments, Stat};
use roam_os::task::Task;
use roam_protocol::job_file::Invocation;
use roam_protocol::listing::quoted_command;

use super::Record;

const PATIENCE: Duration = Duration::from_millis(200);

impl Record {
    /// If its arguments cannot be read in time, the start of the command line that it began with.
    pub fn command_line(&self, stat: Option<&Stat>) -> String {
        self.read_arguments(stat)
            .map_or_else(|| self.timeline.borrow().command().to_owned(), |arguments| arguments.listed())
    }

    /// What it takes to run its program again. A mere fork has none, since its parent's would do its siblings' work too.
    pub fn invocation(&self) -> Invocation {
        self.invocation.lock().clone()
    }

    /// For a program that has yet to run, and so to change its folder or title. Returns its command line.
    pub fn note_invocation(&self) -> String {
        let (arguments, folder) = (Arguments::of(self.pid.0), Task::of(self.pid.0).and_then(|it| it.read_link("cwd")));
        *self.invocation.lock() = Invocation {
            command: arguments.exact().map(quoted_command),
            directory: folder.ok().and_then(|path| path.into_os_string().into_string().ok()),
        };
        arguments.listed()
    }

    fn read_arguments(&self, stat: Option<&Stat>) -> Option<Arguments> {
        let (pid, earlier) = (self.pid.0, self.slow_arguments.lock().take());
        // Whoever holds that lock for long is in this state, or soon has another thread in it.
        if stat.is_some_and(|stat| procfs::threads_in(&['D'], pid, stat) == 0) {
            return Some(Arguments::of(pid));
        }
        let patience = if earlier.is_some() { Duration::ZERO } else { PATIENCE };
        let reading = earlier.unwrap_or_else(|| {
            let (sender, reading) = mpsc::channel();
            tokio::task::spawn_blocking(move || sender.send(Arguments::of(pid)));
            reading
        });
        let outcome = reading.recv_timeout(patience);
        *self.slow_arguments.lock() = matches!(outcome, Err(RecvTimeoutError::Timeout)).then_some(reading);
        outcome.ok()
    }
}
