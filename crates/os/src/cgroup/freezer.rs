//! Stopping, and ending, everything in a cgroup and its descendants at one instant.

use std::io::{self, ErrorKind};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use super::{Cgroup, Controller, Version, failed, read, tree, write};

/// Generous, since a dying process must get CPU time, perhaps under a small quota, to free gigabytes.
const PATIENCE: Duration = Duration::from_secs(60);

impl Cgroup {
    /// When this returns, none of its threads runs another instruction of its program until [`Cgroup::thaw`].
    pub fn freeze(&self) -> io::Result<()> {
        let folder = self.folder(Controller::Freezer)?;
        folder.write(folder.pick("freezer.state", "cgroup.freeze"), folder.pick("FROZEN", "1"))?;
        // The kernel's own "frozen" never comes while a thread is in a wait that only SIGKILL breaks, such as for a
        // seccomp answer from a frozen runner. That thread freezes on its way out, so not running is enough.
        self.wait_until("freezing", || Ok(!self.threads().into_iter().any(is_running)))
    }

    pub fn thaw(&self) -> io::Result<()> {
        let folder = self.folder(Controller::Freezer)?;
        folder.write(folder.pick("freezer.state", "cgroup.freeze"), folder.pick("THAWED", "0"))
    }

    /// Whether it has been frozen and not thawed.
    pub fn is_frozen(&self) -> io::Result<bool> {
        let folder = self.folder(Controller::Freezer)?;
        Ok(folder.read(folder.pick("freezer.self_freezing", "cgroup.freeze"))?.trim() == "1")
    }

    /// Kills all its processes, frozen or not, and waits until they are gone. None lives to see another die.
    pub fn kill(&self) -> io::Result<()> {
        let folder = self.folder(Controller::Freezer)?;
        self.wait_until("ending the processes of", || {
            if self.processes().is_empty() {
                return Ok(true);
            }
            // Frozen processes can neither fork nor end, so the list is whole and its PIDs stay theirs.
            folder.write(folder.pick("freezer.state", "cgroup.freeze"), folder.pick("FROZEN", "1"))?;
            for pid in self.processes().into_iter().filter_map(Pid::from_raw) {
                let _ = kill_process(pid, Signal::KILL);
            }
            // On v1 a frozen process does not even die.
            if folder.version == Version::V1 {
                for path in &tree(&folder.path)[1..] {
                    let _ = write(path.join("freezer.state"), "THAWED");
                }
            }
            self.thaw().map(|()| false)
        })
    }

    fn wait_until(&self, doing: &str, mut done: impl FnMut() -> io::Result<bool>) -> io::Result<()> {
        let start = Instant::now();
        while !done()? {
            if start.elapsed() > PATIENCE {
                return Err(failed(doing, &self.folders[0].path, ErrorKind::TimedOut.into()));
            }
            sleep((start.elapsed() / 4).clamp(Duration::from_millis(1), Duration::from_millis(200)));
        }
        Ok(())
    }
}

fn is_running(thread: i32) -> bool {
    let stat = read(format!("/proc/{thread}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('R'))
}
