//! The daemon's part in who belongs: admitting the invited, renewing certificates, and spreading and acting on revocations.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use rand::seq::IteratorRandom;
use roam_net::identity::Identity;
use roam_net::link::{self, Door, Tag};
use roam_net::{charter, enrolment, frame};
use roam_protocol::{NodeId, Peer};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::{Daemon, explain};

/// A newcomer is told of this many members besides the one that invited it.
const SEEDS: usize = 7;
/// How many nodes are asked for their charter at a time, and how often each.
const FETCH_LIMIT: usize = 8;
const FETCH_PAUSE: Duration = Duration::from_secs(1);
const FETCH_PATIENCE: Duration = Duration::from_secs(2);
/// A certificate is looked at so often in its life, and at least once in this time.
const RENEWAL_CHECKS: (u32, Duration) = (40, Duration::from_hours(1));

pub struct Trust {
    /// The edition of the charter that the daemon has acted on.
    heeded: Cell<u16>,
    fetching: RefCell<HashSet<Peer>>,
}

impl Trust {
    pub fn new(identity: &Identity) -> Self {
        Self { heeded: Cell::new(identity.register().current().edition()), fetching: RefCell::default() }
    }
}

impl Daemon {
    pub async fn admit(&self, tag: Tag, socket: OwnedFd) -> io::Result<()> {
        let up: Vec<_> = self.gossip.members.borrow().up().map(|member| member.address).collect();
        let seeds = up.into_iter().sample(&mut self.gossip.random.borrow_mut(), SEEDS);
        let node = enrolment::admit(&self.identity, tag, socket, seeds).await.map_err(io::Error::other)?;
        tracing::info!(%node, "a node has joined the cluster");
        Ok(())
    }

    /// Acts on a charter that `roam revoke` has just written here. Everyone is told at once, since nodes with different
    /// editions cannot hear each other. Those that miss it are told when they next gossip.
    pub fn heed_own_charter(&self) {
        if let Some(edition) = self.heed_charter() {
            self.announce_charter(edition);
        }
    }

    /// Returns at once if certificates do not expire.
    pub async fn keep_certificate(self: Rc<Self>) {
        while let Some(term) = self.identity.term() {
            if term.is_due() {
                match self.renew_at(&term.first_node).await {
                    Ok(()) => tracing::info!("the certificate has been renewed"),
                    Err(error) => {
                        tracing::warn!(
                            seconds_left = term.left().as_secs(),
                            "renewing the certificate: {}",
                            explain(&error)
                        );
                    }
                }
            }
            tokio::time::sleep((term.lifetime / RENEWAL_CHECKS.0).min(RENEWAL_CHECKS.1)).await;
        }
    }

    async fn renew_at(&self, first: &NodeId) -> anyhow::Result<()> {
        if first == self.node() {
            return enrolment::renew(&self.identity, None).await;
        }
        let member = self.find_member(first).await.ok();
        let foreigner =
            self.versions.foreigners.borrow().get(first).map(|&(address, _)| Peer { node: first.clone(), address });
        let peer = member.or(foreigner).with_context(|| format!("{first}, the first machine, must be running"))?;
        enrolment::renew(&self.identity, Some(&peer)).await
    }

    pub async fn give_charter(&self, socket: OwnedFd) -> io::Result<()> {
        let (mut stream, _) = link::accept(&self.identity, socket).await?;
        timeout(FETCH_PATIENCE, frame::write(&mut stream, &self.identity.register().signed())).await?
    }

    /// Asks a node that claims to have a later charter. Only a member gets an answer, and only the authority's is taken.
    pub async fn fetch_charter(self: Rc<Self>, peer: Peer) {
        let fetching = &self.trust.fetching;
        if fetching.borrow().len() >= FETCH_LIMIT || !fetching.borrow_mut().insert(peer.clone()) {
            return;
        }
        let fetch = async {
            frame::read(&mut link::dial(&self.identity, &peer, Door::Charter).await?, charter::LIMIT_BYTES).await
        };
        match timeout(FETCH_PATIENCE, fetch).await {
            Ok(Ok(charter)) => {
                let identity = self.identity.clone();
                if let Ok(Err(error)) = spawn_blocking(move || identity.register().adopt(charter)).await {
                    tracing::warn!(node = ?peer.node.0, "taking up its charter: {error:#}");
                }
                self.heed_charter();
            }
            _ => tracing::debug!(node = ?peer.node.0, "its later charter was refused; was this node revoked?"),
        }
        tokio::time::sleep(FETCH_PAUSE).await;
        fetching.borrow_mut().remove(&peer);
    }

    /// Takes newly revoked nodes for down; their links end by themselves. Returns the edition before, if there is news.
    fn heed_charter(&self) -> Option<u16> {
        let charter = self.identity.register().current();
        let earlier = self.trust.heeded.replace(charter.edition());
        for node in charter.revoked().skip(earlier.into()) {
            tracing::info!(%node, "a node has been revoked");
            self.gossip.members.borrow_mut().expel(node);
        }
        (earlier != charter.edition()).then_some(earlier)
    }
}
