//! The forks that were born on this host, and when to take a snapshot of the memory that they have in common.
//!
//! Home has none of that memory, so this host heads the relay by which others get it (journal/forks-away.md).

use std::cell::Cell;
use std::rc::{Rc, Weak};

use roam_image::family;
use roam_net::pages::Memory;
use roam_protocol::image::{Image, Inheritance};
use roam_protocol::ranges;
use tokio::sync::Mutex;

use super::Body;
use crate::transfer::Template;

/// Less than this is sent sooner than a snapshot is made and relayed.
const WORTHWHILE_BYTES: u64 = 4 << 20;
/// A snapshot is made when the family has this part of its inheritance in common besides.
const STALE_DIVISOR: u64 = 8;

#[derive(Clone, Default)]
pub struct Family(Rc<Common>);

#[derive(Default)]
struct Common {
    forks: Cell<u64>,
    /// Locked while a snapshot is being made, so that siblings who leave together wait for the same.
    latest: Mutex<Latest>,
}

#[derive(Default)]
struct Latest {
    snapshot: Weak<Template>,
    /// A parent that prepares fresh data for each child gains nothing. So until a second body has left with this snapshot, the
    /// next waits for this many forks.
    next_at_forks: u64,
}

impl Family {
    pub fn fork(&self) -> Self {
        self.0.forks.update(|forks| forks + 1);
        self.clone()
    }
}

impl Body {
    /// Takes out of `pages` what another host can get from a template or a snapshot. The body is frozen.
    pub(super) async fn leave_out_inheritance(&self, image: &mut Image, pages: &mut Memory) {
        let (leader, candidates) = (self.threads[&self.pid].tracee(), family::candidates(image, pages));
        // If the frozen process has died, its pages travel.
        let from = |template: &Weak<Template>| {
            let template = template.upgrade()?;
            family::inheritance(leader, &candidates, template.tracee(), &template.description).ok()
        };
        let bytes = |inheritance: &Option<Inheritance>| inheritance.as_ref().map_or(0, |it| ranges::bytes(&it.ranges));
        let (session, mut latest) = (&self.session, self.family.0.latest.lock().await);
        let (mut best, forks) = (from(&self.template), self.family.0.forks.get());
        // For less, its host would fetch and keep more than it is spared, unless the whole family is leaving.
        let do_all_leave = session.runner.terms.borrow().is_shutting_down;
        let of_latest = from(&latest.snapshot)
            .filter(|it| do_all_leave || 2 * ranges::bytes(&it.ranges) >= it.template.contents.len);
        // A host whose owner needs it feeds nobody, and home could not step in.
        let may_feed = !session.runner.transport.is_gentle();
        if may_feed && bytes(&of_latest) > bytes(&best) {
            latest.snapshot.upgrade().inspect(|snapshot| snapshot.offer(&session.fetcher));
            (best, latest.next_at_forks) = (of_latest, 0);
        }
        let has_more_in_common = || {
            let others = ranges::subtract(&candidates, best.as_ref().map_or(&[][..], |it| &it.ranges));
            let least_bytes = WORTHWHILE_BYTES.max(bytes(&best) / STALE_DIVISOR);
            family::shared_pages(leader, &others).is_ok_and(|besides| ranges::bytes(&besides) >= least_bytes)
        };
        if may_feed && forks >= latest.next_at_forks.max(2) && has_more_in_common() {
            latest.next_at_forks = 2 * forks;
            match session.templates.take_snapshot(&session.sandbox, leader, image, &candidates).await {
                Ok(snapshot) => {
                    snapshot.offer(&session.fetcher);
                    latest.snapshot = Rc::downgrade(&snapshot);
                    best = from(&latest.snapshot).or(best);
                }
                Err(error) => tracing::debug!(pid = %self.pid, "no snapshot: {error:#}"),
            }
        }
        best.into_iter().for_each(|inheritance| family::bequeath(image, pages, inheritance));
    }
}
