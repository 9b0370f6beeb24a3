//! The daemon's part in who belongs: admitting the invited, and spreading and acting on revocations.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use roam_net::charter::Charter;
use roam_net::enrolment::{self, Authority, Receipt};
use roam_net::identity::{Identity, Notice};
use roam_net::link::{self, Tag};
use roam_protocol::{NodeId, Peer};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::disk::Disk;
use crate::revoking::ask_all;
use crate::roster::Addresses;
use crate::{Daemon, Settings};

/// A newcomer is told of this many members besides the one that invited it.
const SEEDS: usize = 7;
/// How many nodes are asked for their charter at a time, and how often each.
const FETCH_LIMIT: usize = 8;
const FETCH_PAUSE: Duration = Duration::from_secs(1);
const FETCH_PATIENCE: Duration = Duration::from_secs(2);
/// The caller gets its receipt even if the disk hangs.
const SAVE_PATIENCE: Duration = Duration::from_secs(1);
const SAVE_PAUSE: Duration = Duration::from_secs(5);

pub struct Trust {
    /// On the first machine.
    pub authority: Option<Arc<Authority>>,
    /// That of the identity's folder.
    pub disk: Disk,
    /// The charter that the daemon has acted on.
    heeded: watch::Sender<Arc<Charter>>,
    /// The jobs up to this one may have begun under an earlier charter.
    last_earlier_job: Cell<u64>,
    fetching: RefCell<HashSet<Peer>>,
    /// The members that have told which nodes they have met, and those nodes. A restore may have lost their records.
    witnesses: RefCell<HashSet<NodeId>>,
    witnessed: RefCell<HashSet<NodeId>>,
}

impl Trust {
    pub fn new(settings: &Settings, identity: &Identity) -> Self {
        Self {
            authority: Authority::open(&settings.identity()).ok().map(Arc::new),
            disk: Disk::default(),
            heeded: watch::Sender::new(identity.register().current()),
            last_earlier_job: Cell::new(u64::MAX),
            fetching: RefCell::default(),
            witnesses: RefCell::default(),
            witnessed: RefCell::default(),
        }
    }

    /// Wakes at each change of the charter, and at once if any node has been revoked.
    pub fn changes(&self) -> watch::Receiver<Arc<Charter>> {
        let mut changes = self.heeded.subscribe();
        if changes.borrow().edition() > 0 {
            changes.mark_changed();
        }
        changes
    }
}

impl Daemon {
    pub async fn admit(&self, tag: Tag, socket: OwnedFd) -> io::Result<()> {
        let up: Addresses =
            self.gossip.members.borrow().up().map(|member| (member.node.clone(), member.address)).collect();
        let seeds = up.values().copied().sample(&mut self.gossip.random.borrow_mut(), SEEDS);
        let was_met = async |node: &NodeId| {
            self.hear_witnesses(up, &seeds).await;
            self.trust.witnessed.borrow().contains(node) && !self.identity.register().current().has_revoked(node)
        };
        let node =
            enrolment::admit(&self.identity, tag, socket, seeds.clone(), was_met).await.map_err(io::Error::other)?;
        tracing::info!(%node, "a node has joined the cluster");
        Ok(())
    }

    /// Names that this daemon gives out are on record, so only the newcomer's seeds are asked more than once.
    async fn hear_witnesses(&self, mut members: Addresses, seeds: &[SocketAddr]) {
        members.retain(|member, address| seeds.contains(address) || !self.trust.witnesses.borrow().contains(member));
        for compared in ask_all(&self.identity, &members).await {
            self.trust.witnessed.borrow_mut().extend(compared.met);
            self.trust.witnesses.borrow_mut().insert(compared.holder.node);
        }
        self.heed_charter();
    }

    /// For a keeper or runner, which must not depend on the charter's having been saved.
    pub fn charter_notice(&self) -> Vec<u8> {
        Notice::Charter(self.identity.register().branches()).to_bytes()
    }

    /// Saves each change of the charter, and does so again after a failure, or if an older file is put in its place.
    pub async fn keep_charter(self: Rc<Self>) {
        let (mut changes, mut has_room, mut has_complained) = (self.trust.changes(), false, false);
        loop {
            if !self.identity.register().is_filed() {
                let failure = self.save_charter().await.err();
                if let Some(error) = failure.as_ref().filter(|_| !has_complained) {
                    tracing::warn!("the latest revocations hold, but are not saved yet: {error:#}");
                }
                (has_room, has_complained) = (false, failure.is_some());
            } else if !has_room {
                let identity = self.identity.clone();
                has_room =
                    matches!(self.trust.disk.run(move || identity.register().reserve_room()).await, Some(Ok(())));
            }
            has_room &= timeout(SAVE_PAUSE, changes.changed()).await.is_err();
        }
    }

    async fn save_charter(&self) -> Result<()> {
        let identity = self.identity.clone();
        self.trust.disk.run(move || identity.register().save()).await.context("the disk does not answer")?
    }

    pub async fn give_charter(&self, socket: OwnedFd) -> io::Result<()> {
        let (register, (stream, _)) = (self.identity.register(), link::accept(&self.identity, socket).await?);
        let take_up = async |branches| {
            register.hold(branches)?;
            self.heed_charter();
            let is_saved =
                register.is_filed() || matches!(timeout(SAVE_PATIENCE, self.save_charter()).await, Ok(Ok(())));
            Ok(Receipt { branches: register.branches(), is_saved, met: self.roster.names() })
        };
        enrolment::answer_comparison(&self.identity, stream, take_up).await
    }

    /// Compares charters with a node. Only a member gets an answer, and only what the authority has signed is taken.
    /// The first machine also puts the node's certificate on record.
    pub async fn compare_charters(self: Rc<Self>, peer: Peer) {
        let fetching = &self.trust.fetching;
        if fetching.borrow().len() >= FETCH_LIMIT || !fetching.borrow_mut().insert(peer.clone()) {
            return;
        }
        let compared = timeout(FETCH_PATIENCE, enrolment::compare(&self.identity, &peer)).await;
        self.heed_charter();
        match (compared, self.trust.authority.clone()) {
            (Ok(Ok(compared)), Some(authority)) => {
                self.trust.disk.run(move || authority.note(&compared.holder)).await;
            }
            (Ok(Ok(_)), None) => {}
            _ => tracing::debug!(node = ?peer.node.0, "charters were not compared; was either node revoked?"),
        }
        sleep(FETCH_PAUSE).await;
        fetching.borrow_mut().remove(&peer);
    }

    pub fn mark_earlier_jobs(&self) {
        self.trust.last_earlier_job.set(self.state.last_job());
    }

    /// In the jobs up to this one, the name may stand for another machine than it does now.
    pub fn last_job_of_namesake(&self, node: &NodeId) -> u64 {
        self.heed_charter();
        if self.trust.heeded.borrow().has_revoked(node) { self.trust.last_earlier_job.get() } else { 0 }
    }

    /// Acts on any change of the charter, wherever it came from. The links of revoked nodes end by themselves.
    pub fn heed_charter(&self) {
        let (register, earlier) = (self.identity.register(), self.trust.heeded.borrow().clone());
        if let Some(authority) = self.trust.authority.as_ref().filter(|_| register.current().is_branched()) {
            // Without this the branches hold all the same.
            let _ = authority.united(register).and_then(|united| register.hold(vec![united]));
        }
        let charter = register.current();
        if charter.edition() == earlier.edition() {
            return;
        }
        self.trust.heeded.send_replace(charter.clone());
        self.mark_earlier_jobs();
        for node in charter.revoked_since(&earlier) {
            tracing::info!(%node, "a node has been revoked");
            self.gossip.members.borrow_mut().expel(node);
            self.versions.foreigners.borrow_mut().remove(node);
            self.roster.strike(node);
        }
        // A node that is merely behind is told so when it next gossips. One with another branch cannot even be read.
        if self.trust.authority.is_some() || !charter.follows(&earlier) {
            self.announce_charter(&earlier);
        }
    }
}
