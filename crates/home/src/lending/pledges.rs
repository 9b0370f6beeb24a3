//! Who has been given which pledge.

use std::collections::HashMap;
use std::rc::{Rc, Weak};

use roam_protocol::lending::{Lending, Pledge};

use crate::hosts::Host;

#[derive(Default)]
pub struct Pledges {
    last: u64,
    holders: HashMap<Pledge, Vec<Weak<Host>>>,
}

impl Pledges {
    pub fn make(&mut self) -> Pledge {
        self.last += 1;
        self.holders.insert(Pledge(self.last), Vec::new());
        Pledge(self.last)
    }

    pub fn count(&self) -> usize {
        self.holders.len()
    }

    pub fn is_any_held(&self) -> bool {
        self.holders.values().flatten().any(|host| host.strong_count() > 0)
    }

    pub fn is_held_by(&self, pledge: Pledge, host: &Rc<Host>) -> bool {
        self.holders.get(&pledge).is_some_and(|hosts| hosts.iter().any(|holder| holder.as_ptr() == Rc::as_ptr(host)))
    }

    pub fn give(&mut self, pledge: Pledge, host: &Rc<Host>) {
        if !self.is_held_by(pledge, host)
            && let Some(hosts) = self.holders.get_mut(&pledge)
        {
            hosts.retain(|holder| holder.strong_count() > 0);
            hosts.push(Rc::downgrade(host));
        }
    }

    pub fn revoke(&mut self, pledges: impl IntoIterator<Item = Pledge>) {
        let mut news = HashMap::new();
        for pledge in pledges {
            for host in self.holders.remove(&pledge).iter().flatten().filter_map(Weak::upgrade) {
                news.entry(Rc::as_ptr(&host)).or_insert_with(|| (host, Vec::new())).1.push(pledge);
            }
        }
        for (host, pledges) in news.into_values() {
            host.account.revocations.update(|count| count + 1);
            host.lend(Lending::Revoked(pledges));
        }
    }

    pub fn revoke_all(&mut self) {
        self.revoke(self.holders.keys().copied().collect::<Vec<_>>());
    }
}
