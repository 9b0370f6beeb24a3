//! Lifting the guests' priority for a parent that has a lost child to see, and that a busy owner keeps from running.

use std::rc::Rc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Body;
use crate::session::Slot;

/// In case home is not heard from again.
const LONGEST: Duration = Duration::from_secs(4);
const LOOK_PERIOD: Duration = Duration::from_millis(50);
/// A body is starved once it has wanted a core at so many looks, and had less than a tenth of the time before each.
const STARVED_LOOKS: u32 = 2;

impl Body {
    pub(super) fn set_reaping(&mut self, is_reaping: bool) {
        let (session, slot) = (self.session.clone(), self.session.slots.borrow().get(&self.handle.epoch).cloned());
        self.reaping.try_join_next();
        if !is_reaping {
            self.reaping = JoinSet::new();
        } else if let Some(slot) = slot.filter(|_| self.reaping.is_empty()) {
            let lift = async move {
                await_starving(slot).await;
                session.runner.watchdog.hurry(std::future::pending::<()>()).await
            };
            self.reaping.spawn_local(async move { timeout(LONGEST, lift).await.unwrap_or(()) });
        }
    }
}

async fn await_starving(slot: Rc<Slot>) {
    let mut looks = 0;
    while looks < STARVED_LOOKS {
        let before = slot.cpu();
        sleep(LOOK_PERIOD).await;
        looks += u32::from(slot.is_runnable() && slot.cpu().saturating_sub(before) < LOOK_PERIOD / 10);
    }
}
