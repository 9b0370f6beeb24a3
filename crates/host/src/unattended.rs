//! Watching the owner's memory while there is no daemon to do it.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::sleep;

use crate::runner::Runner;

/// A reload or a restart is over before this.
const GRACE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);

/// Guests go to the disk when the owner's reserve is broken into, and come back when there is room for them beside it.
pub async fn watch_owners_memory(runner: Rc<Runner>) {
    loop {
        runner.daemon.until_away().await;
        sleep(GRACE).await;
        let whole = runner.cgroup.root();
        let (limit_bytes, last_terms) = (whole.memory_limit().ok().flatten(), *runner.terms.borrow());
        let mut yielded_bytes = None;
        while runner.daemon.is_away() {
            let is_short = whole.memory_available(limit_bytes) < last_terms.reserve_bytes + yielded_bytes.unwrap_or(0);
            if is_short != yielded_bytes.is_some() {
                yielded_bytes =
                    is_short.then(|| runner.cgroup.memory_used().unwrap_or(0) + last_terms.reserve_bytes / 2);
                runner.terms.send_modify(|terms| {
                    (terms.must_page_out, terms.is_urgent) = (is_short || last_terms.must_page_out, is_short);
                });
            }
            sleep(PAUSE).await;
        }
    }
}
