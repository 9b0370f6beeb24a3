//! When the owner has claimed the node by a setting, however idle it is: outside the guests' hours, or while present.

mod hours;
mod sessions;

use std::rc::Rc;
use std::time::Duration;

pub use hours::Period;
use jiff::Timestamp;
use jiff::tz::TimeZone;
pub use sessions::{YieldTo, someone_at_a_seat, someone_present};

use crate::Daemon;

/// Guests yield the CPU at once in any case, so there is no hurry.
const PAUSE: Duration = Duration::from_secs(5);

impl Daemon {
    /// Returns at once if the settings claim nothing.
    pub async fn watch_owner(self: Rc<Self>) {
        let (hours, yield_to) = (&self.settings.hours, self.settings.yield_to.unwrap_or_default());
        let (mut before, mut has_complained) = (None, false);
        while !hours.is_empty() || yield_to != YieldTo::Load {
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
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
