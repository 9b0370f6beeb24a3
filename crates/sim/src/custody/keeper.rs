//! Home's part, step for step as in `roam_home`'s `process::moving` and `process::calls`.

use roam_protocol::Epoch;
use roam_protocol::handoff::{self, Custody, SequenceCheck};

use super::{Event, Flaw, Link, News, Order, Pages, Place, Step, World};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Keeper {
    pub custody: Custody<Place>,
    pub lost: bool,
    sequence_check: SequenceCheck,
    in_hand: Option<InHand>,
    /// The move under way, and the answer that it waits for.
    awaited: Option<(Epoch, Step)>,
    /// Calls wait here during a move.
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

impl handoff::Body for Place {
    fn epoch(&self) -> Epoch {
        self.epoch
    }
}

impl Default for Keeper {
    fn default() -> Self {
        let (lost, sequence_check, in_hand, awaited, inbox, last_epoch, memory) = Default::default();
        Self { custody: Custody::new(None), lost, sequence_check, in_hand, awaited, inbox, last_epoch, memory }
    }
}

impl Keeper {
    pub fn is_free(&self) -> bool {
        !self.lost && self.awaited.is_none()
    }

    pub fn runs_at_home(&self) -> bool {
        self.is_free() && self.custody.live().is_none()
    }

    fn tenancies(&self) -> Vec<Place> {
        self.custody.live().into_iter().chain(self.custody.next()).copied().collect()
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

    pub(super) fn begin_move(&mut self, to: Option<usize>) {
        if self.has(Flaw::FinishedCallForgotten) {
            self.keeper.in_hand = None;
        }
        self.answer();
        self.keeper.last_epoch += 1;
        let epoch = Epoch(self.keeper.last_epoch);
        let next = to.map(|host| Place { link: self.link_to(host), epoch });
        self.keeper.custody.begin(next);
        self.keeper.awaited = Some((epoch, Step::Frozen));
        if self.keeper.custody.live().is_none() {
            return self.on_step(epoch, Step::Frozen);
        }
        self.keeper.sequence_check.withdraw();
        self.order_live(Order::Freeze(epoch));
    }

    pub(super) fn take_news(&mut self, link: usize) {
        let (epoch, news) = self.links[link].news.pop_front().expect("news");
        if self.keeper.tenancies().contains(&Place { link, epoch }) {
            self.on_news(epoch, news);
        }
    }

    pub(super) fn lose_link(&mut self, link: usize) {
        self.links[link].lost = true;
        self.links[link].news.clear();
        for place in self.keeper.tenancies().into_iter().filter(|place| place.link == link) {
            self.on_news(place.epoch, News::Died);
        }
    }

    fn on_news(&mut self, epoch: Epoch, news: News) {
        match news {
            News::Call { .. } if self.keeper.awaited.is_some() => self.keeper.inbox.push((epoch, news)),
            News::Call { sequence, withdrawals, number } if self.keeper.custody.admits(epoch) => {
                if self.keeper.sequence_check.admit(sequence, withdrawals) || self.has(Flaw::NoSequenceCheck) {
                    self.require(self.keeper.in_hand.is_none(), "a thread made two calls at once");
                    self.keeper.in_hand = Some(InHand { sequence, number, is_done: false });
                }
            }
            News::Call { .. } => {}
            News::Step(of, step) => self.on_step(of, step),
            News::Died => {
                if let Some((of, _)) = self.keeper.awaited {
                    self.on_step(of, Step::Failed);
                }
                if self.keeper.custody.is_live(epoch) {
                    self.order_live(Order::End);
                    self.keeper.custody.end();
                    (self.keeper.lost, self.keeper.in_hand) = (true, None);
                }
            }
        }
    }

    pub(super) fn on_step(&mut self, epoch: Epoch, step: Step) {
        let Some((_, awaited)) = self.keeper.awaited.filter(|(of, _)| *of == epoch) else { return };
        self.require(step == awaited || step == Step::Failed, "a host answered out of turn");
        let (from, to) = (self.keeper.custody.live().copied(), self.keeper.custody.next().copied());
        let next_step = match step {
            Step::Frozen => {
                self.keeper.custody.frozen();
                match (from, to) {
                    (_, Some(to)) => self.order(to, Order::Build),
                    (from, None) => self.fetch_pages(from.expect("a body to bring home"), epoch),
                }
                Some(if to.is_some() { Step::Built } else { Step::Ready })
            }
            Step::Built => {
                match from {
                    Some(from) => self.order(from, Order::SendPages(to.expect("a body that was built"))),
                    None => self.pages.push(Pages { from, to, epoch, memory: self.keeper.memory }),
                }
                Some(Step::Ready)
            }
            Step::Ready => {
                self.keeper.custody.ready();
                self.keeper.custody.commit().into_iter().for_each(|old| self.order(old, Order::End));
                self.keeper.sequence_check = SequenceCheck::default();
                None
            }
            Step::Failed => {
                self.keeper.custody.abort().into_iter().for_each(|next| self.order(next, Order::End));
                None
            }
        };
        self.keeper.awaited = next_step.map(|step| (epoch, step));
        if next_step.is_none() {
            // Pages for a host may still land, but home no longer waits for its own.
            self.pages.retain(|pages| pages.to.is_some());
            self.order_live(Order::Run);
            std::mem::take(&mut self.keeper.inbox).into_iter().for_each(|(epoch, news)| self.on_news(epoch, news));
        }
    }

    fn fetch_pages(&mut self, from: Place, epoch: Epoch) {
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
        self.keeper.custody.live().copied().into_iter().for_each(|live| self.order(live, order));
    }

    fn order(&mut self, to: Place, order: Order) {
        let link = &mut self.links[to.link];
        if !link.lost && (link.session.is_some() || !link.greeted) {
            link.orders.push_back((to.epoch, order));
        }
    }
}
