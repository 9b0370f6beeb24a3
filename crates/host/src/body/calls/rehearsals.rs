//! Answers a body's calls about paths on servers and overlays from legs (`protocol::rehearsal`), and gives those up as soon as
//! the process could know of anything that happened at home after they were made.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::rc::{Rc, Weak};
use std::time::Instant;

use roam_protocol::Pid;
use roam_protocol::fscache::{CacheLease, Grant};
use roam_protocol::image::FileId;
use roam_protocol::leased_view::{Ask, Fact, Query, Topic};
use roam_protocol::link::ToHome;
use roam_protocol::rehearsal::{LEG_STEPS, Leg, LegRequest, TERM, Waypoint};

use super::view::Lookup;
use crate::body::Body;
use crate::fscache::{Awaited, Expected, Known, Requested, ViewFile, Viewed, is_due};
use crate::session::Meter;

/// A process that asks about fewer paths than this is not loading its software from there.
const LOOKUPS_BEFORE_LEG: u32 = 32;
/// Each step that a process takes pays for two to be rehearsed. So a server has at most twice the work that it has natively.
const CREDIT_FOR_EACH: u32 = 2;
const MOST_CREDIT: u32 = 8 * LEG_STEPS;

#[derive(Default)]
pub struct Rehearsing {
    lookups: u32,
    credit: u32,
    /// The lookups without an answer since the last that had one.
    misses: u32,
    next: Option<Waypoint>,
    /// See `Leg::newest`. The process knows of no later lease.
    newest: u64,
    known: Foresight,
}

/// All that is given up.
#[derive(Default)]
struct Foresight {
    asked: Option<(Awaited, Expected)>,
    /// That of the leg, and those of any asks for copies since.
    leases: Vec<CacheLease>,
    /// With how many of them lie behind the process. An opened file is taken out.
    steps: Vec<(Query, Option<Rc<Viewed>>)>,
    taken: usize,
    start: Option<Waypoint>,
    until: Option<Instant>,
    /// The one that was opened last, until it is closed.
    file: Weak<OnceCell<Grant>>,
    /// Each with the lease of its leg.
    copies: HashMap<CacheLease, (FileId, CacheLease)>,
}

impl Body {
    /// The process has had something from home.
    pub fn give_up_legs(&mut self) {
        let known = std::mem::take(&mut self.rehearsing.known);
        known.leases.into_iter().for_each(|lease| self.session.cache.borrow_mut().give_up(lease));
    }

    /// Before any answer from a cache. A file that was opened in a leg is no fresher than the leg's other answers.
    pub fn expire_legs(&mut self) {
        let known = &mut self.rehearsing.known;
        if known.until.take_if(|until| *until <= Instant::now()).is_some() {
            known.leases.drain(..).for_each(|lease| self.session.cache.borrow_mut().give_up(lease));
        }
    }

    /// The process is about to be answered from what is known under these.
    pub fn note_reliance(&mut self, leases: &[CacheLease]) {
        for lease in leases.iter().filter(|lease| !lease.is_rehearsed()) {
            if lease.is_loan() {
                self.give_up_legs();
            } else if lease.0 > self.rehearsing.newest {
                self.rehearsing.newest = lease.0;
                self.give_up_legs();
            }
        }
    }

    /// For a query that the view cannot answer.
    pub(super) fn look_in_leg(&mut self, tid: Pid, query: Query) -> Lookup<Rc<Viewed>> {
        let answered = self.rehearsing.known.asked.take_if(|(awaited, _)| awaited.get().is_some());
        let leg = answered.and_then(|(_, leg)| leg.take());
        // A file that is still open must not be read as it was before a later step.
        let leaves_file = self.rehearsing.known.file.strong_count() > 0 && !matches!(query.topic, Topic::Copy(_));
        if leaves_file || leg.as_ref().is_some_and(|(leg, _)| !leg.steps.is_empty()) {
            self.give_up_legs();
        }
        let rehearsing = &mut self.rehearsing;
        rehearsing.lookups = rehearsing.lookups.saturating_add(1);
        leg.into_iter().for_each(|leg| rehearsing.take_in(leg));
        match rehearsing.find(&query).filter(|viewed| self.session.may_rely_on(&viewed.leases)) {
            Some(viewed) if !matches!(viewed.known, Known::Unwatched) => {
                (rehearsing.credit, rehearsing.misses) = (MOST_CREDIT.min(rehearsing.credit + CREDIT_FOR_EACH), 0);
                Lookup::Known(viewed)
            }
            Some(_) => Lookup::Unknown,
            None if rehearsing.known.asked.is_some() => Lookup::Stalled,
            None if rehearsing.lookups <= LOOKUPS_BEFORE_LEG => Lookup::Unknown,
            None => self.ask_for_leg(tid, query),
        }
    }

    /// Asks that bring nothing grow rare.
    fn ask_for_leg(&mut self, tid: Pid, query: Query) -> Lookup<Rc<Viewed>> {
        let (rehearsing, mut cache) = (&mut self.rehearsing, self.session.cache.borrow_mut());
        rehearsing.misses = rehearsing.misses.wrapping_add(1);
        if !is_due(rehearsing.misses) {
            return Lookup::Unknown;
        }
        let leg = Some(LegRequest { next: rehearsing.next, most_steps: rehearsing.credit });
        let (ask, awaited) = cache.new_ask(tid, None);
        rehearsing.known.asked = Some((awaited, cache.expect_leg(ask.number)));
        self.session.outbox.send(ToHome::Ask(self.handle.epoch, Ask { query: Some(query), leg, ..ask }));
        self.meter(Meter::count_late_call);
        Lookup::Stalled
    }
}

impl Rehearsing {
    fn take_in(&mut self, (Leg { lease, newest, start, steps, copies, .. }, came): (Leg, Instant)) {
        let known = &mut self.known;
        known.leases.push(lease);
        known.copies.extend(copies.into_iter().map(|(file, id)| (file, (id, lease))));
        if !steps.is_empty() {
            (self.newest, self.credit) = (newest.0, self.credit.saturating_sub(steps.len() as u32));
            (known.start, known.taken, known.until) = (start, 0, Some(came + TERM));
            known.steps = steps.into_iter().map(|(query, fact)| (query, Some(viewed(lease, fact)))).collect();
        }
    }

    fn find(&mut self, query: &Query) -> Option<Rc<Viewed>> {
        let Foresight { steps, taken, start, until, file, copies, .. } = &mut self.known;
        if let Topic::Copy(file) = query.topic {
            return copies.get(&file).map(|&(id, lease)| viewed(lease, Fact::Copy { id, may_share: false }));
        }
        until.filter(|until| Instant::now() < *until)?;
        // Never an earlier one, which is older than what the process knows.
        let at = (taken.saturating_sub(1)..steps.len()).find(|at| steps[*at].0 == *query && steps[*at].1.is_some())?;
        if at >= *taken {
            *taken = at + 1;
            self.next =
                start.map(|start| Waypoint { step: start.step.saturating_add(*taken as u32), ..start }).or(self.next);
        }
        let Known::File(opened) = &steps[at].1.as_ref()?.known else { return steps[at].1.clone() };
        *file = Rc::downgrade(&opened.grant);
        steps[at].1.take()
    }
}

fn viewed(lease: CacheLease, fact: Fact) -> Rc<Viewed> {
    let known = match fact {
        Fact::Unwatched | Fact::Covered => Known::Unwatched,
        Fact::Answer(result, bytes) => Known::Answer(result, bytes.into_vec()),
        Fact::Opened { held, file, listing } => {
            let grant = Requested::new(Grant { leases: vec![lease], file: Some(file) }.into());
            Known::File(Rc::new(ViewFile { held, grant, listing: listing.map(|listing| listing.into_vec().into()) }))
        }
        Fact::Copy { id, may_share } => Known::Copy(id, may_share),
    };
    Rc::new(Viewed { leases: vec![lease], known })
}
