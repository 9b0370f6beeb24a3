//! Keeps a machine that has guests or jobs from suspending because it looks idle.
//!
//! Not every desktop heeds logind's `idle` lock, and logind cannot tell a desktop's timer from a person. So `sleep` is
//! locked too, but only while nobody is there to ask for it. What goes ahead waits for `roam-sleep.service`.

use std::io;
use std::process::Stdio;
use std::rc::Rc;
use std::time::Duration;

use tokio::process::{Child, Command};

use crate::{Daemon, owner, systemd};

/// Less than it takes to wake a screen and find its menu.
const PAUSE: Duration = Duration::from_secs(2);

struct Lock {
    what: &'static str,
    /// Lasts until its input is closed, and so ends with the daemon, however that ends.
    holder: Option<Child>,
    has_complained: bool,
}

impl Daemon {
    /// Returns at once without systemd.
    pub async fn keep_awake(self: Rc<Self>) {
        let [mut idle, mut sleep] = ["idle", "sleep"].map(|what| Lock { what, holder: None, has_complained: false });
        while systemd::is_running() {
            let has_work = self.keepers.borrow().count() > 0 || self.placing.node.borrow().ledger.guest_count() > 0;
            idle.hold(has_work);
            sleep.hold(has_work && owner::someone_at_a_seat().await.is_ok_and(|is_there| !is_there));
            tokio::time::sleep(PAUSE).await;
        }
    }
}

impl Lock {
    fn hold(&mut self, is_wanted: bool) {
        if !is_wanted {
            self.holder = None;
        } else if let Err(error) = self.take()
            && !std::mem::replace(&mut self.has_complained, true)
        {
            tracing::warn!(%error, what = self.what, "this machine may suspend under its jobs and guests");
        }
    }

    fn take(&mut self) -> io::Result<()> {
        if let Some(holder) = &mut self.holder {
            let Some(status) = holder.try_wait()? else { return Ok(()) };
            self.holder = None;
            return Err(io::Error::other(format!("systemd-inhibit has ended: {status}")));
        }
        let mut command = Command::new("systemd-inhibit");
        command.args(["--what", self.what, "--who=roam", "--why=Jobs or their guests are running", "cat"]);
        command.env_remove("NOTIFY_SOCKET").stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        self.holder = Some(command.spawn()?);
        Ok(())
    }
}
