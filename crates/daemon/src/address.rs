//! The address under which this node is known: following it when it changes, and noticing a second machine with this node's name.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::rc::Rc;
use std::time::Duration;

use rand::seq::IteratorRandom;

use crate::{Daemon, seeds};

/// Homes have to hear of a new address, and dial it, before they take their guests here for lost.
const PAUSE: Duration = Duration::from_millis(500);
/// A twin is forgotten when it has not been heard for this long.
const TWIN_MEMORY: Duration = Duration::from_mins(5);

/// Another machine with this node's identity, and when it was last heard.
#[derive(Default)]
pub struct Twin(Cell<Option<(SocketAddr, Duration)>>);

impl Twin {
    pub fn heard(&self, now: Duration, address: SocketAddr) {
        if self.address(now).is_none() {
            tracing::error!(%address, "another machine has this node's identity; `roam doctor` says what to do");
        }
        self.0.set(Some((address, now)));
    }

    pub fn address(&self, now: Duration) -> Option<SocketAddr> {
        self.0.get().filter(|(_, heard)| now < *heard + TWIN_MEMORY).map(|(address, _)| address)
    }
}

impl Daemon {
    /// An address is kept for as long as the machine has it, so that one with several does not waver.
    /// Returns at once if the settings name the address.
    pub async fn follow_address(self: Rc<Self>) {
        // An address that the machine has never had was learnt from a peer, and may be translated on the way.
        let mut last_held = None;
        while self.settings.address().is_none() {
            let own = self.gossip.members.borrow().own().address;
            let is_held = UdpSocket::bind((own.ip(), 0)).is_ok();
            let is_lost = !is_held && last_held == Some(own);
            last_held = is_held.then_some(own).or(last_held);
            if (is_lost || own.ip().is_loopback())
                && let Some(ip) = self.outward_address().await
            {
                let address = SocketAddr::new(ip, own.port());
                tracing::info!(%address, "this node has a new address");
                self.gossip.members.borrow_mut().change_address(address);
                self.peers.close_all();
                let homes = BTreeSet::from_iter(self.runners.borrow().iter().map(|runner| runner.home.clone()));
                homes.iter().filter(|home| *home != self.node()).for_each(|home| self.send_report(home));
                last_held = Some(address);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// The address that leads to some other node.
    async fn outward_address(&self) -> Option<IpAddr> {
        let others = self.gossip.members.borrow().others().map(|known| known.member.address).collect::<Vec<_>>();
        let other = others.into_iter().choose(&mut self.gossip.random.borrow_mut());
        let peer = match other {
            Some(address) => address,
            None => seeds::look_up(self.choose_seed()?).await?,
        };
        seeds::source_towards(peer).filter(|ip| !ip.is_loopback())
    }
}
