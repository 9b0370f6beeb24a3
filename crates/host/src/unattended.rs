//! Watching the owner's memory, and granting the guests more, while the daemon is gone or hangs.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::runner::Runner;

/// A reload or a restart is over before this.
const GRACE: Duration = Duration::from_secs(2);
const QUESTION_PERIOD: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);
/// Keeps guests from going to and fro while the free memory is close to the reserve.
const LEAST_STAY: Duration = Duration::from_secs(10);
/// The least and the most that a job grants itself at a time. Runners do not know of each other's grants, so these are small.
const STEP_BYTES: (u64, u64) = (16 << 20, 64 << 20);

/// Raises the limit of a job that has outgrown it, or needs `least_bytes` more, if there is no daemon and plenty of room.
/// Otherwise its home would take the node for full.
pub fn grow(runner: &Runner, used_bytes: u64, least_bytes: u64) {
    let terms = *runner.terms.borrow();
    if !runner.is_unattended() || terms.limit_bytes == 0 || terms.must_page_out {
        return;
    }
    let whole = runner.cgroup.root();
    let beside_reserve =
        whole.memory_available(whole.memory_limit().ok().flatten()).saturating_sub(terms.reserve_bytes);
    // The kernel kills at the limits that the last daemon has set, so a tenth of each stays ungranted.
    let rooms = [&runner.cgroup, &runner.users_cgroup, &runner.guests_cgroup]
        .map(|cgroup| cgroup.memory_available(cgroup.memory_limit().ok().flatten().map(|bytes| bytes / 10 * 9)));
    let share_bytes = rooms.into_iter().fold(beside_reserve, u64::min) / 2;
    if share_bytes >= least_bytes.max(STEP_BYTES.0) {
        let limit_bytes = used_bytes + share_bytes.min(STEP_BYTES.1).max(least_bytes);
        runner.terms.send_modify(|terms| terms.limit_bytes = terms.limit_bytes.max(limit_bytes));
    }
}

/// Guests go to the disk when the owner's reserve is broken into, and come back when there is room for them beside it.
pub async fn watch_owners_memory(runner: Rc<Runner>) {
    loop {
        while !runner.is_unattended() {
            runner.ask_for_terms();
            let _ = timeout(QUESTION_PERIOD, runner.daemon.until_away()).await;
        }
        sleep(GRACE).await;
        let whole = runner.cgroup.root();
        let (limit_bytes, last_terms) = (whole.memory_limit().ok().flatten(), *runner.terms.borrow());
        let used_bytes = || runner.cgroup.memory_used().unwrap_or(0);
        // When the guests were sent to the disk, and what they used then.
        let mut yielded: Option<(Instant, u64)> = None;
        while runner.is_unattended() {
            let yielded_bytes = yielded.map_or(0, |(_, bytes)| bytes.saturating_sub(used_bytes()));
            let is_short = yielded.is_some_and(|(since, _)| since.elapsed() < LEAST_STAY)
                || whole.memory_available(limit_bytes) < last_terms.reserve_bytes + yielded_bytes;
            if is_short != yielded.is_some() {
                yielded = is_short.then(|| (Instant::now(), used_bytes()));
                runner.terms.send_modify(|terms| {
                    (terms.must_page_out, terms.is_urgent) = (is_short || last_terms.must_page_out, is_short);
                });
            }
            sleep(PAUSE).await;
        }
    }
}
