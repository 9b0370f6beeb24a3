//! Watching the owner's memory while there is no daemon to do it.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::runner::Runner;

/// A reload or a restart is over before this.
const GRACE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);
/// Keeps guests from going to and fro while the free memory is close to the reserve.
const LEAST_STAY: Duration = Duration::from_secs(10);

/// Guests go to the disk when the owner's reserve is broken into, and come back when there is room for them beside it.
pub async fn watch_owners_memory(runner: Rc<Runner>) {
    loop {
        runner.daemon.until_away().await;
        sleep(GRACE).await;
        let whole = runner.cgroup.root();
        let (limit_bytes, last_terms) = (whole.memory_limit().ok().flatten(), *runner.terms.borrow());
        let used_bytes = || runner.cgroup.memory_used().unwrap_or(0);
        // When the guests were sent to the disk, and what they used then.
        let mut yielded: Option<(Instant, u64)> = None;
        while runner.daemon.is_away() {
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
