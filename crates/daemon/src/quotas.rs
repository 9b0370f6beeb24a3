//! What each user holds of the daemon, and how much more it may take. A user is an account, in the sense of `users`.
//!
//! One rule covers every resource: a user may take one more while holding fewer than are left. So one user gets half at
//! most, the next half of the rest, and a newcomer finds room. Root is neither limited nor counted, and the totals leave
//! descriptors over for it.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::{Rc, Weak};

use rustix::process::{Resource::Nofile, getrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::yield_now;

use crate::users::ROOT;

/// A listing can take megabytes, which are kept until its command has read them.
const LISTINGS_AT_ONCE: usize = 8;

#[derive(Clone, Copy)]
pub enum Resource {
    /// A keeper, with three descriptors while it starts and two after that.
    Job,
    /// The connection of a command that waits for one reply.
    Command,
    /// The connection of a `roam events --follow` or a `roam wait`.
    Follower,
}

#[derive(Default)]
pub struct Quotas {
    users: RefCell<HashMap<u32, Weak<User>>>,
    /// By all users together.
    held: Rc<Counts>,
}

/// Lasts while the user holds anything.
struct User {
    uid: u32,
    held: Counts,
    listings: Semaphore,
}

#[derive(Default)]
struct Counts([Cell<usize>; 3]);

/// One unit of a resource, which is given back when this is dropped.
pub struct Claim {
    user: Rc<User>,
    resource: Resource,
    held_by_all: Rc<Counts>,
}

pub fn may_take(held: usize, held_by_all: usize, total: usize) -> bool {
    held < total.saturating_sub(held_by_all)
}

/// `most`, or less if that is more than this part of the descriptors that the daemon may open.
pub fn within_descriptors(most: usize, divisor: u64) -> usize {
    getrlimit(Nofile).current.map_or(most, |limit| most.min((limit / divisor) as usize))
}

impl Resource {
    fn total(self) -> usize {
        match self {
            Self::Job => within_descriptors(4096, 8),
            Self::Command => within_descriptors(2048, 8),
            Self::Follower => within_descriptors(256, 32),
        }
    }

    fn refusal(self, held: usize) -> String {
        let (what, remedy) = match self {
            Self::Job => ("jobs", "start many processes from one job instead"),
            Self::Command => ("roam commands waiting", "try again when some have ended"),
            Self::Follower => ("followers of events or jobs", "end some of them"),
        };
        match held {
            0 => format!("other users have as many {what} as this node allows; try again later"),
            _ => format!("you have {held} {what} on this node, which is your share of it; {remedy}"),
        }
    }
}

impl Quotas {
    /// The error is for the user to read.
    pub fn claim(&self, uid: u32, resource: Resource) -> Result<Claim, String> {
        let held = self.user(uid).held.of(resource).get();
        if uid != ROOT && !may_take(held, self.held.of(resource).get(), resource.total()) {
            return Err(resource.refusal(held));
        }
        Ok(self.charge(uid, resource))
    }

    /// Counts what cannot be refused, such as a job that an earlier daemon has started.
    pub fn charge(&self, uid: u32, resource: Resource) -> Claim {
        let claim = Claim { user: self.user(uid), resource, held_by_all: self.held.clone() };
        claim.update_counts(|count| count + 1);
        claim
    }

    fn user(&self, uid: u32) -> Rc<User> {
        let mut users = self.users.borrow_mut();
        users.get(&uid).and_then(Weak::upgrade).unwrap_or_else(|| {
            let listings = Semaphore::new(LISTINGS_AT_ONCE);
            let user = Rc::new(User { uid, held: Counts::default(), listings });
            users.retain(|_, user| user.strong_count() > 0);
            users.insert(uid, Rc::downgrade(&user));
            user
        })
    }
}

impl Claim {
    /// To be held while a listing is made and sent. The user's further ones wait.
    pub async fn listing_turn(&self) -> SemaphorePermit<'_> {
        let turn = self.user.listings.acquire().await.expect("never closed");
        // However many of them wait, the sockets are polled in between.
        yield_now().await;
        turn
    }

    fn update_counts(&self, change: fn(usize) -> usize) {
        if self.user.uid != ROOT {
            [&self.user.held, &self.held_by_all].iter().for_each(|counts| counts.of(self.resource).update(change));
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.update_counts(|count| count - 1);
    }
}

impl Counts {
    fn of(&self, resource: Resource) -> &Cell<usize> {
        &self.0[resource as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_user_gets_half_of_what_is_left_and_root_is_never_refused() {
        let (quotas, total) = (Quotas::default(), Resource::Job.total());
        let take_all = |uid| (0..total).map_while(|_| quotas.claim(uid, Resource::Job).ok()).collect::<Vec<_>>();
        let claims = [1, ROOT, 2].map(take_all);
        assert_eq!(claims.each_ref().map(Vec::len), [total.div_ceil(2), total, (total / 2).div_ceil(2)]);
        assert!(quotas.claim(1, Resource::Command).is_ok());
        drop(claims);
        assert_eq!(take_all(2).len(), total.div_ceil(2));
    }
}
