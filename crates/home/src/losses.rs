//! The lost processes whose parents have yet to reap them.
//!
//! A loss is known after 7 s, and has to be seen after 10. Natively a wait takes no time, but here the child's death and the parent's
//! calls each wait for the keeper, which on an overloaded home gets little of a core. So meanwhile it comes before the keepers of its
//! user's other jobs, and `--shuffle` begins no move. That starts shortly before the loss, so that the keeper has no backlog by then.

use std::time::Duration;

use roam_os::locked::Locked;
use roam_os::procfs::{CoreTimes, Stat};
use roam_protocol::Pid;
use roam_protocol::lease::RENEWAL_NS;
use rustix::thread::gettid;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::priority::Urgent;

/// A parent that has not reaped its child by then is doing something else.
const LONGEST: Duration = Duration::from_secs(4);
const WARNING: Duration = Duration::from_nanos(3 * RENEWAL_NS);
const KEPT_WAITING_NS: u64 = 500_000_000;
const LOOK_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Losses {
    /// Each with when it was lost.
    unseen: Locked<Vec<(Pid, Instant)>>,
    /// When a host with guests was last found to be nearly lost.
    warned: Locked<Option<Instant>>,
    /// The keeper has been short of a core since losses began to be pressing.
    is_starved: Locked<bool>,
    noted: Notify,
}

impl Losses {
    pub fn note(&self, pid: Pid) {
        self.unseen.borrow_mut().push((pid, Instant::now()));
        self.noted.notify_one();
    }

    /// To be repeated at each look at the lease, for as long as it holds.
    pub fn expect(&self) {
        self.warned.set(Some(Instant::now()));
        self.noted.notify_one();
    }

    pub fn are_unseen(&self) -> bool {
        !self.unseen.borrow().is_empty()
    }

    /// Whether any are unseen, or about to happen.
    pub fn are_pressing(&self) -> bool {
        self.are_unseen() || self.warned.get().is_some_and(|warned| warned.elapsed() < WARNING)
    }

    /// Whether the processes that have no part in a loss should leave the keeper to those that have.
    pub fn need_the_keeper(&self) -> bool {
        self.is_starved.get() && self.are_unseen()
    }

    /// Returns when some have been pressing, and none are any more.
    pub async fn all_seen(&self) {
        self.noted.notified().await;
        let _urgent = Urgent::begin();
        let queued_ns = || CoreTimes::of(gettid().as_raw_pid()).map_or(0, |times| times.queued_ns);
        let starved_at_ns = queued_ns() + KEPT_WAITING_NS;
        while self.are_pressing() {
            sleep(LOOK_PERIOD).await;
            self.is_starved.set(queued_ns() >= starved_at_ns);
            // One is enough to go on, and there may be thousands.
            let is_unseen = |(pid, lost): &(Pid, Instant)| lost.elapsed() < LONGEST && Stat::of_thread(pid.0).is_ok();
            let mut unseen = self.unseen.borrow_mut();
            let kept = unseen.iter().rposition(is_unseen).map_or(0, |last| last + 1);
            unseen.truncate(kept);
        }
        self.is_starved.set(false);
    }
}
