//! One process, its keeper and two hosts, built around the real `Copies`, `SequenceCheck` and `SequenceCounter`.
//!
//! This file has no time: it says what may happen next, and what must always hold. `tests/model.rs` tries every order
//! of those events. `timed` picks orders by a seed, and leaves to the real leases and clocks what they decide.
//!
//! The program writes 1, 2, 3, ..., and its whole memory is the last number whose write has returned.

mod keeper;
mod runner;
pub mod timed;

use std::collections::VecDeque;

use keeper::Keeper;
use roam_protocol::Epoch;
use roam_protocol::migrate::Event as Outcome;
use runner::Session;

pub const HOSTS: usize = 2;

/// Mistakes that the checks have to find, to show that they can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flaw {
    NoSequenceCheck,
    OldCopyRuns,
    FinishedCallForgotten,
    AnyGreetingWins,
    /// These two are of the lease, so only `timed` has them.
    OldBytesCount,
    OldRequestGranted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Order {
    Build,
    Run,
    Stay,
    /// Whether a round is wanted really depends on the image, so here it comes back with the answer.
    Freeze {
        of: Epoch,
        wants_round: bool,
    },
    Precopy(Epoch),
    SendPages(Site),
    End,
    Reply(u64),
    Signal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum News {
    Call { sequence: u64, withdrawals: u64, number: u32 },
    Step(Epoch, Outcome),
    Died,
}

/// A copy on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Site {
    link: usize,
    epoch: Epoch,
}

/// Each direction is in order. Nothing else is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Link {
    host: usize,
    greeted: bool,
    /// Home has given it up.
    lost: bool,
    session: Option<Session>,
    orders: VecDeque<(Epoch, Order)>,
    news: VecDeque<(Epoch, News)>,
}

/// Memory on its way, for the move with this epoch. `None` is home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Pages {
    from: Option<Site>,
    to: Option<Site>,
    epoch: Epoch,
    memory: u32,
}

/// Numbers are of links, unless they are said to be of hosts or of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    WriteAtHome,
    WriteAway(Site),
    DeputyWrites,
    KeeperAnswers,
    Greet(usize),
    TakeOrder(usize),
    TakeNews(usize),
    PagesLand(usize),
    /// The runner finds that home has closed the link.
    HangUp(usize),
    Renew(usize),
    Lose(usize),
    /// To this host or home, and whether with a round of pre-copy.
    Move(Option<usize>, bool),
    Signal,
    /// The move with this epoch, whose destination seems silent.
    GiveUp(Epoch),
    Lapse(usize),
    PagesFail(usize),
    CrashHost(usize),
    KillBody(Site),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    flaw: Option<Flaw>,
    keeper: Keeper,
    links: Vec<Link>,
    pages: Vec<Pages>,
    /// The newest link that each host's runner has been greeted on.
    newest_link: [usize; HOSTS],
    /// The last number in the file at home, and the last that the program wants to write.
    written: u32,
    pub last_number: u32,
    pub broken: Option<&'static str>,
}

impl World {
    pub fn new(flaw: Option<Flaw>, last_number: u32) -> Self {
        let (keeper, links, pages, newest_link) = Default::default();
        Self { flaw, keeper, links, pages, newest_link, written: 0, last_number, broken: None }
    }

    /// What happens sooner or later, if nothing is in the way.
    pub fn duties(&self, events: &mut Vec<Event>) {
        self.keeper_duties(events);
        events.extend((0..self.pages.len()).map(Event::PagesLand));
        for (at, link) in self.links.iter().enumerate() {
            let mut when = |is_due: bool, event: fn(usize) -> Event| events.extend(is_due.then(|| event(at)));
            let is_lapsed = link.session.as_ref().map(|session| session.lapsed);
            when(!link.greeted, Event::Greet);
            when(is_lapsed.is_some() && !link.orders.is_empty(), Event::TakeOrder);
            when(!link.lost && !link.news.is_empty(), Event::TakeNews);
            when(link.lost && is_lapsed.is_some(), Event::HangUp);
            when(!link.lost && is_lapsed == Some(true), Event::Renew);
            // The lease's own model shows that it has lapsed by then.
            when(!link.lost && link.greeted && is_lapsed != Some(false), Event::Lose);
        }
        let wants_to_write = |(_, body): &(Site, &runner::Body)| body.call.is_none() && body.memory < self.last_number;
        events.extend(self.running_bodies().filter(wants_to_write).map(|(place, _)| Event::WriteAway(place)));
    }

    /// What a user or a policy may ask for.
    pub fn wishes(&self, events: &mut Vec<Event>) {
        let now = self.keeper.copies.live().map(|site| self.links[site.link].host);
        if self.keeper.is_free() {
            let others = (0..HOSTS).map(Some).chain([None]).filter(|to| *to != now);
            events.extend(others.flat_map(|to| [Event::Move(to, false), Event::Move(to, true)]));
        }
        if self.keeper.is_free() || self.keeper.copies.is_in_round() {
            events.extend(now.map(|_| Event::Signal));
        }
    }

    pub fn faults(&self, events: &mut Vec<Event>) {
        events.extend((0..self.pages.len()).map(Event::PagesFail));
        events.extend(self.keeper.copies.next().map(|next| Event::GiveUp(next.epoch)));
        for (at, link) in self.links.iter().enumerate() {
            events.extend((!link.greeted && !link.lost).then_some(Event::Lose(at)));
            let Some(session) = &link.session else { continue };
            events.extend((!session.lapsed).then_some(Event::Lapse(at)));
            events.push(Event::CrashHost(link.host));
            events.extend(session.bodies.keys().map(|epoch| Event::KillBody(Site { link: at, epoch: *epoch })));
        }
    }

    pub fn apply(&mut self, event: Event) {
        match event {
            Event::WriteAtHome => self.write_at_home(),
            Event::WriteAway(place) => self.write_away(place),
            Event::DeputyWrites => self.deputy_writes(),
            Event::KeeperAnswers => self.answer(),
            Event::Greet(link) => self.greet(link),
            Event::TakeOrder(link) => self.take_order(link),
            Event::TakeNews(link) => self.take_news(link),
            Event::PagesLand(at) => self.land_pages(at, true),
            Event::PagesFail(at) => self.land_pages(at, false),
            Event::HangUp(link) => self.end_session(link),
            Event::Renew(link) => self.set_lapsed(link, false),
            Event::Lapse(link) => self.set_lapsed(link, true),
            Event::Lose(link) => self.lose_link(link),
            Event::Move(to, wants_round) => self.begin_move(to, wants_round),
            Event::GiveUp(epoch) => self.on_outcome(epoch, Outcome::Failed),
            Event::Signal => self.signal(),
            Event::CrashHost(host) => self.crash(host),
            Event::KillBody(place) => self.kill(place),
        }
        let copies = self.running_bodies().count() + usize::from(self.keeper.runs_at_home());
        self.require(copies <= 1, "two copies run");
        self.require(copies == 0 || !self.keeper.lost, "a process runs after it was declared lost");
        let is_ahead = self.running_bodies().any(|(_, body)| body.memory > self.written);
        self.require(!is_ahead, "a write returned before home had done it");
    }

    /// What has to hold once no duty is left.
    pub fn is_settled(&self) -> bool {
        let bodies: usize = self.links.iter().flat_map(|link| &link.session).map(|session| session.bodies.len()).sum();
        let has_finished = self.keeper.is_free() && self.written == self.last_number;
        (has_finished || self.keeper.lost) && bodies == usize::from(self.keeper.copies.live().is_some())
    }

    pub fn is_lost(&self) -> bool {
        self.keeper.lost
    }

    fn write(&mut self, number: u32) {
        self.require(number == self.written + 1, "a write was made twice, or left out");
        self.written = number;
    }

    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(otherwise));
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}
