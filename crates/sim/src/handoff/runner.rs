//! A host's part, step for step as in `roam_host`'s `link`, `session` and `body`.

use std::collections::BTreeMap;

use roam_protocol::Epoch;
use roam_protocol::sequence::SequenceCounter;

use super::{Flaw, News, Order, Outcome, Pages, Site, World};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Session {
    pub lapsed: bool,
    pub bodies: BTreeMap<Epoch, Body>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Body {
    pub memory: u32,
    pub call: Option<u64>,
    phase: Phase,
    /// Its image has been taken for a move that it has not been told is over.
    is_leaving: bool,
    sequence_counter: SequenceCounter,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Empty,
    Filled,
    Running,
    Frozen,
}

impl World {
    pub(super) fn running_bodies(&self) -> impl Iterator<Item = (Site, &Body)> {
        let sessions = self.links.iter().enumerate().filter_map(|(at, link)| Some((at, link.session.as_ref()?)));
        sessions.filter(|(_, session)| !session.lapsed).flat_map(|(link, session)| {
            let running = session.bodies.iter().filter(|(_, body)| body.phase == Phase::Running);
            running.map(move |(epoch, body)| (Site { link, epoch: *epoch }, body))
        })
    }

    pub(super) fn body(&mut self, place: Site) -> Option<&mut Body> {
        self.links[place.link].session.as_mut()?.bodies.get_mut(&place.epoch)
    }

    pub(super) fn write_away(&mut self, place: Site) {
        let body = self.body(place).expect("a running body");
        let ((sequence, withdrawals), number) = (body.sequence_counter.next_call(), body.memory + 1);
        body.call = Some(sequence);
        self.tell(place, News::Call { sequence, withdrawals, number });
    }

    pub(super) fn greet(&mut self, link: usize) {
        let host = self.links[link].host;
        self.links[link].greeted = true;
        if link < self.newest_link[host] && !self.has(Flaw::AnyGreetingWins) {
            return self.end_session(link);
        }
        let old = std::mem::replace(&mut self.newest_link[host], link);
        if self.links[old].host == host && self.links[old].session.is_some() {
            self.require(self.links[old].lost, "a healthy link was destroyed");
            self.end_session(old);
        }
        self.links[link].session = Some(Session::default());
    }

    pub(super) fn take_order(&mut self, link: usize) {
        let (epoch, order) = self.links[link].orders.pop_front().expect("an order");
        let (place, thaws) = (Site { link, epoch }, self.has(Flaw::OldCopyRuns));
        let bodies = &mut self.links[link].session.as_mut().expect("a session").bodies;
        if order == Order::Build {
            bodies.insert(epoch, Body::default());
        }
        let Some(body) = bodies.get_mut(&epoch) else { return };
        match order {
            Order::Build => self.tell(place, News::Step(epoch, Outcome::Built)),
            Order::Stay => body.is_leaving = false,
            Order::Precopy(of) => {
                body.phase = Phase::Running;
                self.tell(place, News::Step(of, Outcome::RoundBegun(true)));
            }
            Order::Run => {
                body.is_leaving = false;
                let was = std::mem::replace(&mut body.phase, Phase::Running);
                self.require(was != Phase::Empty, "a body ran without its memory");
            }
            Order::Freeze { of, wants_round } => {
                (body.phase, body.call, body.is_leaving) = (Phase::Frozen, None, true);
                body.sequence_counter.withdraw();
                self.tell(place, News::Step(of, Outcome::Frozen { wants_round }));
            }
            Order::SendPages(to) => {
                let (memory, is_leaving) = (body.memory, body.is_leaving);
                self.require(is_leaving, "home asked for the pages of a body that is not leaving");
                self.pages.push(Pages { from: Some(place), to: Some(to), epoch: to.epoch, memory });
            }
            Order::End if thaws && body.phase == Phase::Frozen => body.phase = Phase::Running,
            Order::End => drop(bodies.remove(&epoch)),
            Order::Reply(sequence) => {
                body.memory += 1;
                let was_made = body.call.take() == Some(sequence);
                self.require(was_made, "home answered a call that was not made");
            }
            Order::Signal => {
                body.call = None;
                body.sequence_counter.withdraw();
            }
        }
    }

    pub(super) fn land_pages(&mut self, at: usize, are_whole: bool) {
        let Pages { from, to, epoch, memory } = self.pages.remove(at);
        let Some(to) = to else {
            self.keeper.memory = memory;
            return self.on_outcome(epoch, if are_whole { Outcome::Carried } else { Outcome::Failed });
        };
        match (self.body(to).filter(|body| are_whole && body.phase == Phase::Empty), from) {
            (Some(body), _) => {
                (body.memory, body.phase) = (memory, Phase::Filled);
                self.tell(to, News::Step(epoch, Outcome::Ready { is_fresh: true }));
                if from.is_none() {
                    self.on_outcome(epoch, Outcome::Carried);
                }
            }
            (None, Some(from)) => self.tell(from, News::Step(epoch, Outcome::Failed)),
            (None, None) => self.on_outcome(epoch, Outcome::Failed),
        }
    }

    pub(super) fn set_lapsed(&mut self, link: usize, lapsed: bool) {
        self.links[link].session.iter_mut().for_each(|session| session.lapsed = lapsed);
    }

    pub(super) fn end_session(&mut self, link: usize) {
        self.links[link].session = None;
        self.links[link].orders.clear();
    }

    /// It is back at once, and remembers nothing. What it had sent may still arrive.
    pub(super) fn crash(&mut self, host: usize) {
        for link in 0..self.links.len() {
            if self.links[link].host == host {
                self.links[link].greeted = true;
                self.end_session(link);
            }
        }
        self.newest_link[host] = 0;
    }

    pub(super) fn kill(&mut self, place: Site) {
        self.links[place.link].session.as_mut().expect("a session").bodies.remove(&place.epoch);
        self.tell(place, News::Died);
    }

    fn tell(&mut self, of: Site, news: News) {
        let link = &mut self.links[of.link];
        if !link.lost && link.session.is_some() {
            link.news.push_back((of.epoch, news));
        }
    }
}
