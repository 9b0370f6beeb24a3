//! Home's part. It drives the keeper's own state machine of a move, and stands in for the I/O around it.

use roam_protocol::Epoch;
use roam_protocol::migrate::{self, Action, Copies, Event as Outcome, Place};
use roam_protocol::sequence::SequenceCheck;

use super::{Event, Flaw, Link, News, Order, Pages, Site, World};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Keeper {
    pub copies: Copies<Site>,
    pub lost: bool,
    sequence_check: SequenceCheck,
    in_hand: Option<InHand>,
    /// The move under way has yet to make its round of pre-copy.
    wants_round: bool,
    /// Calls wait here while the process is frozen.
    inbox: Vec<(Epoch, News)>,
    last_epoch: u64,
    /// The process's, while it is at home.
    pub memory: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct InHand {
    sequence: u64,
    number: u32,
    is_done: bool,
}

impl migrate::HasEpoch for Site {
    fn epoch(&self) -> Epoch {
        self.epoch
    }
}

impl Default for Keeper {
    fn default() -> Self {
        let (lost, sequence_check, in_hand, wants_round, inbox, last_epoch, memory) = Default::default();
        Self { copies: Copies::new(Place::Home), lost, sequence_check, in_hand, wants_round, inbox, last_epoch, memory }
    }
}

impl Keeper {
    pub fn is_free(&self) -> bool {
        !self.lost && self.copies.moving().is_none()
    }

    pub fn runs_at_home(&self) -> bool {
        !self.lost && self.copies.live().is_none() && (self.is_free() || self.copies.is_in_round())
    }

    fn bodies(&self) -> Vec<Site> {
        self.copies.live().into_iter().chain(self.copies.next()).copied().collect()
    }
}

impl World {
    pub(super) fn keeper_duties(&self, events: &mut Vec<Event>) {
        let keeper = &self.keeper;
        events.extend((keeper.runs_at_home() && keeper.memory < self.last_number).then_some(Event::WriteAtHome));
        events.extend(keeper.in_hand.map(|call| if call.is_done { Event::KeeperAnswers } else { Event::DeputyWrites }));
    }

    pub(super) fn write_at_home(&mut self) {
        self.keeper.memory += 1;
        self.write(self.keeper.memory);
    }

    pub(super) fn deputy_writes(&mut self) {
        let call = self.keeper.in_hand.as_mut().expect("a call in hand");
        call.is_done = true;
        let number = call.number;
        self.write(number);
    }

    /// Answers the call in hand if it is done, and otherwise drops it.
    pub(super) fn answer(&mut self) {
        if let Some(call) = self.keeper.in_hand.take().filter(|call| call.is_done) {
            self.order_live(Order::Reply(call.sequence));
        }
    }

    pub(super) fn signal(&mut self) {
        self.answer();
        self.keeper.sequence_check.withdraw();
        self.order_live(Order::Signal);
    }

    pub(super) fn begin_move(&mut self, to: Option<usize>, wants_round: bool) {
        (self.keeper.last_epoch, self.keeper.wants_round) = (self.keeper.last_epoch + 1, wants_round);
        let epoch = Epoch(self.keeper.last_epoch);
        let next = to.map(|host| Site { link: self.link_to(host), epoch });
        let first = self.keeper.copies.begin(epoch, next.into());
        self.drive(epoch, Some(first));
    }

    pub(super) fn take_news(&mut self, link: usize) {
        let (epoch, news) = self.links[link].news.pop_front().expect("news");
        if self.keeper.bodies().contains(&Site { link, epoch }) {
            self.on_news(epoch, news);
        }
    }

    pub(super) fn lose_link(&mut self, link: usize) {
        self.links[link].lost = true;
        self.links[link].news.clear();
        for place in self.keeper.bodies().into_iter().filter(|place| place.link == link) {
            self.on_news(place.epoch, News::Died);
        }
    }

    fn on_news(&mut self, epoch: Epoch, news: News) {
        match news {
            News::Call { .. } if self.keeper.copies.moving().is_some() && !self.keeper.copies.is_in_round() => {
                self.keeper.inbox.push((epoch, news))
            }
            News::Call { sequence, withdrawals, number } if self.keeper.copies.admits(epoch) => {
                if self.keeper.sequence_check.admit(sequence, withdrawals) || self.has(Flaw::NoSequenceCheck) {
                    self.require(self.keeper.in_hand.is_none(), "a thread made two calls at once");
                    self.keeper.in_hand = Some(InHand { sequence, number, is_done: false });
                }
            }
            News::Call { .. } => {}
            News::Step(of, outcome) if self.keeper.copies.moving() == Some(of) => {
                let is_in_turn = outcome == Outcome::Failed || self.keeper.copies.awaited() == Some(epoch);
                self.require(is_in_turn, "a host answered out of turn");
                self.on_outcome(of, outcome);
            }
            News::Step(..) => {}
            News::Died => {
                if let Some(of) = self.keeper.copies.moving() {
                    self.on_outcome(of, Outcome::Failed);
                }
                if self.keeper.copies.is_live(epoch) {
                    self.order_live(Order::End);
                    self.keeper.copies.end();
                    (self.keeper.lost, self.keeper.in_hand) = (true, None);
                }
            }
        }
    }

    /// Of the move with this epoch, which may be over.
    pub(super) fn on_outcome(&mut self, epoch: Epoch, outcome: Outcome) {
        if self.keeper.copies.moving() == Some(epoch) {
            let action = self.keeper.copies.on(outcome);
            let has_given_up = matches!(action, Some(Action::GiveUp { .. }));
            self.require(has_given_up == (outcome == Outcome::Failed), "an answer came out of turn");
            self.drive(epoch, action);
        }
    }

    fn drive(&mut self, epoch: Epoch, action: Option<Action<Site>>) {
        match action.and_then(|action| self.perform(epoch, action)) {
            Some(outcome) => self.on_outcome(epoch, outcome),
            None => std::mem::take(&mut self.keeper.inbox).into_iter().for_each(|(of, news)| self.on_news(of, news)),
        }
    }

    /// Returns the outcome, if it is known at once.
    fn perform(&mut self, epoch: Epoch, action: Action<Site>) -> Option<Outcome> {
        let (from, to) = (self.keeper.copies.live().copied(), self.keeper.copies.next().copied());
        match (action, from, to) {
            (Action::Settle, ..) => {
                if self.has(Flaw::FinishedCallForgotten) {
                    self.keeper.in_hand = None;
                }
                self.answer();
                return Some(Outcome::Settled);
            }
            (Action::Freeze, from, _) => {
                let wants_round = std::mem::take(&mut self.keeper.wants_round);
                let Some(from) = from else { return Some(Outcome::Frozen { wants_round }) };
                self.keeper.sequence_check.withdraw();
                self.order(from, Order::Freeze { of: epoch, wants_round });
            }
            (Action::BeginRound, None, _) => return Some(Outcome::RoundBegun(true)),
            (Action::BeginRound, Some(from), _) => self.order(from, Order::Precopy(epoch)),
            (Action::Build { .. }, _, None) => return Some(Outcome::Built),
            (Action::Build { .. }, _, Some(to)) => self.order(to, Order::Build),
            (Action::SendPages, None, _) => self.pages.push(Pages { from, to, epoch, memory: self.keeper.memory }),
            (Action::SendPages, Some(from), None) => self.fetch_pages(from, epoch),
            (Action::SendPages, Some(from), Some(to)) => self.order(from, Order::SendPages(to)),
            (Action::Confirm, ..) => unreachable!("every answer here is fresh"),
            (Action::Halt, ..) => return Some(Outcome::Halted),
            (Action::Verify, ..) => return Some(Outcome::Verified),
            (Action::Commit { old }, ..) => {
                self.keeper.sequence_check = SequenceCheck::default();
                self.end_move(old, Order::Run);
            }
            (Action::GiveUp { new, is_frozen }, ..) => {
                self.end_move(new, if is_frozen { Order::Run } else { Order::Stay })
            }
        }
        None
    }

    fn end_move(&mut self, unwanted: Place<Site>, for_live: Order) {
        unwanted.body().into_iter().for_each(|body| self.order(*body, Order::End));
        // Pages for a host may still land, but home no longer waits for its own.
        self.pages.retain(|pages| pages.to.is_some());
        self.order_live(for_live);
        self.keeper.copies.finish();
    }

    fn fetch_pages(&mut self, from: Site, epoch: Epoch) {
        if let Some(memory) = self.body(from).map(|body| body.memory) {
            self.pages.push(Pages { from: Some(from), to: None, epoch, memory });
        }
    }

    fn link_to(&mut self, host: usize) -> usize {
        self.links.iter().position(|link| link.host == host && !link.lost).unwrap_or_else(|| {
            self.links.push(Link { host, ..Link::default() });
            self.links.len() - 1
        })
    }

    fn order_live(&mut self, order: Order) {
        self.keeper.copies.live().copied().into_iter().for_each(|live| self.order(live, order));
    }

    fn order(&mut self, to: Site, order: Order) {
        let link = &mut self.links[to.link];
        if !link.lost && (link.session.is_some() || !link.greeted) {
            link.orders.push_back((to.epoch, order));
        }
    }
}
