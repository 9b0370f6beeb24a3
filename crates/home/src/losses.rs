//! The lost processes whose parents have yet to reap them.
//!
//! A loss is known after 7 s, and has to be seen after 10. Natively a wait takes no time, but here the child's death and the parent's
//! calls each stop for the tracing thread, which on an overloaded home gets little of a core. So meanwhile that thread comes before
//! those of its user's other jobs, and `--shuffle` begins no move.

use std::time::Duration;

use roam_os::locked::Locked;
use roam_os::procfs::Stat;
use roam_protocol::Pid;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::priority::Urgent;

/// A parent that has not reaped its child by then is doing something else.
const LONGEST: Duration = Duration::from_secs(4);
const LOOK_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Losses {
    /// Each with when it was lost.
    unseen: Locked<Vec<(Pid, Instant)>>,
    /// The tracing threads that have had one.
    urgent: Locked<Vec<Urgent>>,
    noted: Notify,
}

impl Losses {
    pub fn note(&self, pid: Pid) {
        self.urgent.borrow_mut().extend(Urgent::begin());
        self.unseen.borrow_mut().push((pid, Instant::now()));
        self.noted.notify_one();
    }

    pub fn are_unseen(&self) -> bool {
        !self.unseen.borrow().is_empty()
    }

    /// Returns when there have been some, and are none any more.
    pub async fn all_seen(&self) {
        self.noted.notified().await;
        while self.are_unseen() {
            sleep(LOOK_PERIOD).await;
            // One is enough to go on, and there may be thousands.
            let is_unseen = |(pid, lost): &(Pid, Instant)| lost.elapsed() < LONGEST && Stat::of_thread(pid.0).is_ok();
            let mut unseen = self.unseen.borrow_mut();
            let kept = unseen.iter().rposition(is_unseen).map_or(0, |last| last + 1);
            unseen.truncate(kept);
        }
        self.urgent.take();
    }
}
