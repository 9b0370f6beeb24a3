//! Sending the guests away: until further notice, or because the machine is about to be switched off or suspended.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use roam_protocol::lease::RENEWAL_NS;
use roam_protocol::placement::Pressure;
use tokio::time::sleep;

use crate::{Daemon, Settings, state};

/// Jobs that were granted room before a shutdown get this long to hand it back, or to bring their guests.
const GRANTS_RETURN: Duration = Duration::from_secs(15);
/// How long after `roam drain --shutdown` a suspend may begin.
const SLEEP_BEGINS: Duration = Duration::from_mins(10);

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

    /// Returns when no more guests are to be expected. Unlike a drain, this is forgotten by the next daemon.
    pub async fn vacate(&self) {
        if !self.placing.node.borrow().ledger.is_shutting_down() {
            tracing::info!(guests = self.placing.node.borrow().ledger.guest_count(), "the node is shutting down");
        }
        self.placing.tell(|placer| placer.ledger.set_drain(Some(Pressure::Shutdown)));
        let began = self.now();
        sleep(RUNNERS_RETURN.saturating_sub(began)).await;
        if !self.keepers.borrow().is_empty() {
            self.keepers.borrow().tell_of_sleep(SLEEP_BEGINS);
            sleep(HOSTS_HEAR).await;
        }
        while self.placing.node.borrow().ledger.guest_jobs().next().is_some() && self.now() < began + GRANTS_RETURN {
            sleep(Duration::from_millis(50)).await;
        }
    }
}
