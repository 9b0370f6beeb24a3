//! Sending the guests away: until further notice, or because the machine is about to be switched off or suspended.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use roam_protocol::lease::RENEWAL_NS;
use roam_protocol::placement::Pressure;
use tokio::time::sleep;

use crate::{Daemon, Settings, state};

/// A shutdown waits this long for a sign that guests are leaving.
const PATIENCE: Duration = Duration::from_secs(20);
/// Large guests may not fit at home, and wait there for a daemon to find them a host. So even without a sign they get as much
/// longer as their memory takes on a link of 100 Mbit/s.
const SLOW_BYTES_PER_SECOND: u64 = 12 << 20;
/// A shutdown waits this long in all, which is just within the units' limit.
const LONGEST_WAIT: Duration = Duration::from_secs(290);
/// Whether root has drained this machine until further notice, as its disk says.
pub fn is_drained_for_good() -> bool {
    state::is_draining(&Settings::default().with_file().unwrap_or_default().state())
}

/// A daemon that has just started knows of no guests until their runners have found it.
const RUNNERS_RETURN: Duration = Duration::from_secs(2);
/// The hosts of this node's own jobs learn from their next renewal that it may be suspended.
const HOSTS_HEAR: Duration = Duration::from_nanos(3 * RENEWAL_NS);

impl Daemon {
    pub async fn drain(&self, draining: bool) -> Result<()> {
        if let (false, Some(lack)) = (draining, &self.cannot_host) {
            bail!("{lack}");
        }
        ensure!(draining || !self.is_expiring(), "this node's certificate is running out; see `roam doctor`");
        self.placing.tell(|placer| placer.ledger.set_drain(draining.then_some(Pressure::Drain)));
        tracing::info!(draining, "root has said whether to drain");
        self.state.set_draining(draining).await.context("it is done, but will not outlast this daemon")
    }

    /// After a suspend, for which the node was vacated.
    pub fn resume(&self) {
        self.keepers.borrow().tell_of_sleep(Duration::ZERO);
        let is_draining = self.state.is_draining() || self.cannot_host.is_some();
        self.placing.tell(|placer| placer.ledger.set_drain(is_draining.then_some(Pressure::Drain)));
    }

    /// Returns when the guests have gone. Unlike a drain, this is forgotten by the next daemon.
    pub async fn vacate(&self) -> Result<()> {
        self.placing.tell(|placer| placer.ledger.set_drain(Some(Pressure::Shutdown)));
        let began = self.now();
        sleep(RUNNERS_RETURN.saturating_sub(began)).await;
        if !self.keepers.borrow().is_empty() {
            self.keepers.borrow().tell_of_sleep(2 * LONGEST_WAIT);
            sleep(HOSTS_HEAR).await;
        }
        let (_, bytes) = self.placing.guests_use();
        let sign_due = began + Duration::from_secs(bytes / SLOW_BYTES_PER_SECOND);
        let deadline = || (self.runners.borrow().last_evacuating.max(sign_due) + PATIENCE).min(began + LONGEST_WAIT);
        let placer = &self.placing.node;
        tracing::info!(guests = placer.borrow().ledger.guest_count(), "the node is shutting down");
        while placer.borrow().ledger.guest_jobs().next().is_some() && self.now() < deadline() {
            sleep(Duration::from_millis(50)).await;
        }
        let guests = placer.borrow().ledger.guest_count();
        ensure!(
            guests == 0 || self.now() < began + LONGEST_WAIT,
            "{guests} guests have not finished leaving in {LONGEST_WAIT:?}"
        );
        ensure!(guests == 0, "{guests} guests are still here: their homes are out of reach, or no node has the memory");
        Ok(())
    }
}
