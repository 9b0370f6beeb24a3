//! In a cluster whose certificates expire: renewing this node's, leaving in good time if that fails, and finding out
//! whether others have renewed theirs.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use roam_net::enrolment;
use roam_net::identity::Notice;
use roam_protocol::placement::Pressure;
use roam_protocol::{NodeId, Peer};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::{Daemon, explain, seeds};

/// Processes leave when this part of a certificate's life is left, or this time if that is less.
const LAST_CALL: (u32, Duration) = (4, Duration::from_hours(1));
/// The clock may jump, so it is looked at this often.
const PAUSE: Duration = Duration::from_millis(500);

impl Daemon {
    /// Returns at once if certificates do not expire.
    pub async fn keep_certificate(self: Rc<Self>) {
        let look = |node| {
            let daemon = self.clone();
            spawn_local(async move { daemon.renewal_notice(&node).await });
        };
        tokio::join!(self.renew_when_due(), self.leave_before_expiry(), self.identity.clone().follow_renewals(look));
    }

    pub fn has_expired(&self) -> bool {
        self.identity.term().is_some_and(|term| term.left().is_zero())
    }

    /// Whether all its links are about to end, so that no process may depend on one.
    pub fn is_expiring(&self) -> bool {
        self.identity.term().is_some_and(|term| term.left() < (term.lifetime / LAST_CALL.0).min(LAST_CALL.1))
    }

    /// Looks at the certificate that a node has now, which also counts for the daemon's own links to it.
    pub async fn renewal_notice(&self, node: &NodeId) -> Option<Vec<u8>> {
        let holder = enrolment::compare(&self.identity, &self.locate_in_any_protocol(node).await?).await.ok()?.holder;
        Some(Notice::Renewed(holder.fingerprint, holder.term?.expires).to_bytes())
    }

    async fn renew_when_due(&self) {
        while let Some(term) = self.identity.term() {
            if term.is_due() {
                match self.renew_at(&term.first_node).await {
                    Ok(()) => tracing::info!("the certificate has been renewed"),
                    Err(error) => {
                        let seconds_left = term.left().as_secs();
                        tracing::warn!(seconds_left, "renewing the certificate: {}", explain(&error));
                    }
                }
            }
            sleep(term.check_period()).await;
        }
    }

    async fn renew_at(&self, first: &NodeId) -> Result<()> {
        if first == self.node() {
            return enrolment::renew(&self.identity, None).await;
        }
        let mut peer = self.locate_in_any_protocol(first).await;
        // `roam join` puts it first among the seeds.
        if let (None, Some(seed)) = (&peer, self.settings.peers.first()) {
            peer = seeds::look_up(seed.clone()).await.map(|address| Peer { node: first.clone(), address });
        }
        let peer = peer.with_context(|| format!("{first}, the first machine, must be running"))?;
        enrolment::renew(&self.identity, Some(&peer)).await
    }

    async fn locate_in_any_protocol(&self, node: &NodeId) -> Option<Peer> {
        let foreigner = self.versions.foreigners.borrow().get(node).map(|&(address, _)| address);
        self.find_member(node).await.ok().or(foreigner.map(|address| Peer { node: node.clone(), address }))
    }

    async fn leave_before_expiry(&self) {
        let (mut was_expiring, mut had_expired) = (false, false);
        while self.identity.term().is_some() {
            let (is_expiring, has_expired) = (self.is_expiring(), self.has_expired());
            if is_expiring {
                self.placing.tell(|placer| placer.ledger.set_drain(Some(Pressure::Shutdown)));
                self.keepers.borrow().tell_to_leave_hosts();
            }
            if is_expiring && !was_expiring {
                tracing::warn!(
                    "the certificate is running out, so guests must leave and this node's processes come home"
                );
            } else if was_expiring && !is_expiring {
                self.resume();
            }
            if has_expired && !had_expired {
                tracing::error!("the certificate has expired, so this node is out; `roam doctor` says what to do");
                self.leave_cluster();
            }
            (was_expiring, had_expired) = (is_expiring, has_expired);
            sleep(PAUSE).await;
        }
    }
}
