//! When the owner has claimed the node by a setting, however idle it is: outside the guests' hours, or while present.

mod hours;
mod sessions;

use std::fs::{self, File};
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

pub use hours::Period;
use jiff::Timestamp;
use jiff::tz::TimeZone;
pub use sessions::{YieldTo, someone_at_a_seat, someone_present};

use crate::Daemon;
use crate::state::CLOSED_FILE;

/// Guests yield the CPU at once in any case, so there is no hurry.
const PAUSE: Duration = Duration::from_secs(5);

impl Daemon {
    /// Returns at once if the settings claim nothing.
    pub async fn watch_owner(self: Rc<Self>) {
        let (hours, yield_to) = (&self.settings.hours, self.settings.yield_to.unwrap_or_default());
        let (mut before, mut has_complained) = (None, false);
        // Before any runner is served, or its guests would come back from the disk.
        if let Ok(since) = fs::metadata(self.settings.state().join(CLOSED_FILE)).and_then(|status| status.modified()) {
            self.placing.tell(|placer| placer.ledger.inherit_owner(since.elapsed().unwrap_or_default()));
            before = Some("it was closed before this daemon started");
        }
        while !hours.is_empty() || yield_to != YieldTo::Load || before.is_some() {
            let claim = if hours.is_empty() || hours::include(hours, TimeZone::system().to_datetime(Timestamp::now())) {
                someone_present(yield_to).await.unwrap_or_else(|error| {
                    // A machine without logind has no desktop, so the default needs no complaint.
                    if !std::mem::replace(&mut has_complained, true) && self.settings.yield_to.is_some() {
                        tracing::warn!("guests yield only to load: {error:#}");
                    }
                    None
                })
            } else {
                Some("it is outside their hours")
            };
            if std::mem::replace(&mut before, claim) != claim {
                self.placing.tell(|placer| placer.ledger.set_owner_present(claim.is_some()));
                match claim {
                    Some(reason) => tracing::info!("guests must leave, since {reason}"),
                    None => tracing::info!("guests may come again"),
                }
                let mark = move |state: &Path| match claim {
                    Some(_) => File::create_new(state.join(CLOSED_FILE)).map(drop),
                    None => fs::remove_file(state.join(CLOSED_FILE)),
                };
                self.state.on_disk(mark).await;
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
