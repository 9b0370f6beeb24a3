//! Which copy of a process lives, and a move as a state machine. The keeper, the simulator and the model checker all run it.
//!
//! The driver calls [`Copies::begin`], carries out the [`Action`] that it gets, and reports the outcome as an [`Event`],
//! which gives the next action. Nothing but the commit changes which copy lives, so any failure before it leaves the
//! process where it was.
//!
//! ```text
//! Settle ─► Freeze ─┬───────────────► Build ─► SendPages ─► (Confirm) ─► Verify ─► Commit
//!   ▲               └─► BeginRound ─► Build ─► SendPages ─► Halt ─┐
//!   │                                 (the process runs)          │
//!   └─────────────────────────────────────────────────────────────┘
//! ```

use std::mem;
use std::sync::Arc;

use crate::Epoch;

/// A copy of a process on a host.
pub trait HasEpoch {
    fn epoch(&self) -> Epoch;
}

impl<B: HasEpoch> HasEpoch for Arc<B> {
    fn epoch(&self) -> Epoch {
        B::epoch(self)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Place<B> {
    /// The process itself.
    #[default]
    Home,
    Host(B),
}

/// Home's record of one process.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Copies<B> {
    live: Place<B>,
    moving: Option<Move<B>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Move<B> {
    epoch: Epoch,
    to: Place<B>,
    stage: Stage,
}

/// What a move is waiting for. In a round of pre-copy, the process runs while its pages are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Settling,
    Freezing,
    BeginningRound,
    Building {
        is_round: bool,
    },
    /// The host can say that it is ready before home has seen its own sending end.
    Sending {
        is_round: bool,
        awaits_home: bool,
        awaits_host: bool,
    },
    Halting,
    Verifying,
    /// The live copy has ended under it.
    Abandoned,
    /// Committed or given up. The driver is clearing up.
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Settled,
    /// The image is taken. A driver wants a round if the pages are too many to send frozen.
    Frozen {
        wants_round: bool,
    },
    /// False if pre-copy cannot be had, and the process is still frozen.
    RoundBegun(bool),
    Built,
    /// Home's own sending or fetching of pages has ended.
    Carried,
    /// The new host has all the pages. That is not fresh if the host may since have ceased to hear home.
    Ready {
        is_fresh: bool,
    },
    Halted,
    Verified,
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action<B> {
    /// Answer the calls that the parked deputy threads have finished, and withdraw the rest.
    Settle,
    /// Have the live copy stopped and its image taken.
    Freeze,
    /// Have its pages write-protected.
    BeginRound,
    /// Have the new copy made from the image. In a round, then let the process run.
    Build {
        is_round: bool,
    },
    SendPages,
    /// Ask the new host whether it is still ready.
    Confirm,
    /// Park the process's threads at home again.
    Halt,
    /// Take a last look for anything that speaks against the commit.
    Verify,
    /// The new copy is the live one from now on. Destroy the old one, start the new one, and call [`Copies::finish`].
    Commit {
        old: Place<B>,
    },
    /// Destroy the new copy, which has never run. Let the live one go on, and call [`Copies::finish`].
    GiveUp {
        new: Place<B>,
        is_frozen: bool,
    },
}

impl<B> Place<B> {
    pub fn body(&self) -> Option<&B> {
        match self {
            Self::Home => None,
            Self::Host(body) => Some(body),
        }
    }
}

impl<B> From<Option<B>> for Place<B> {
    fn from(body: Option<B>) -> Self {
        body.map_or(Self::Home, Self::Host)
    }
}

impl<B: HasEpoch> Copies<B> {
    pub fn new(live: Place<B>) -> Self {
        Self { live, moving: None }
    }

    /// The body that lives, unless the process is at home.
    pub fn live(&self) -> Option<&B> {
        self.live.body()
    }

    /// The body that a move is making.
    pub fn next(&self) -> Option<&B> {
        self.moving.as_ref()?.to.body()
    }

    /// The epoch of the move under way.
    pub fn moving(&self) -> Option<Epoch> {
        self.moving.as_ref().map(|moving| moving.epoch)
    }

    pub fn is_live(&self, epoch: Epoch) -> bool {
        self.live().is_some_and(|live| live.epoch() == epoch)
    }

    /// Whether this is the old or the new body of the process.
    pub fn has(&self, epoch: Epoch) -> bool {
        self.is_live(epoch) || self.next().is_some_and(|next| next.epoch() == epoch)
    }

    /// Whether a call from this body may be carried out.
    pub fn admits(&self, epoch: Epoch) -> bool {
        (self.moving.is_none() || self.is_in_round()) && self.is_live(epoch)
    }

    pub fn is_in_round(&self) -> bool {
        self.moving.as_ref().is_some_and(|moving| moving.stage.is_in_round())
    }

    pub fn is_abandoned(&self) -> bool {
        self.moving.as_ref().is_some_and(|moving| moving.stage == Stage::Abandoned)
    }

    /// The only body whose word can take the move further just now.
    pub fn awaited(&self) -> Option<Epoch> {
        let body = match self.moving.as_ref()?.stage {
            Stage::Freezing | Stage::BeginningRound => self.live(),
            Stage::Building { .. } | Stage::Sending { .. } => self.next(),
            _ => None,
        };
        body.map(B::epoch)
    }

    /// For a process whose threads at home are parked.
    pub fn begin(&mut self, epoch: Epoch, to: Place<B>) -> Action<B> {
        assert!(self.moving.is_none(), "one move at a time");
        self.moving = Some(Move { epoch, to, stage: Stage::Settling });
        Action::Settle
    }

    /// Makes home the destination of a move that has sent nothing yet.
    pub fn divert_home(&mut self) {
        self.moving.iter_mut().for_each(|moving| moving.to = Place::Home);
    }

    /// Returns `None` if there is more to wait for. An event that comes out of turn fails the move.
    pub fn on(&mut self, event: Event) -> Option<Action<B>> {
        let moving = self.moving.as_mut().filter(|moving| moving.stage != Stage::Over)?;
        let (leaves_home, goes_home) = (self.live.body().is_none(), moving.to.body().is_none());
        let build = |is_round| (Stage::Building { is_round }, Some(Action::Build { is_round }));
        let send = |is_round, awaits_home, awaits_host| match (awaits_home || awaits_host, is_round) {
            (true, _) => (Stage::Sending { is_round, awaits_home, awaits_host }, None),
            (false, true) => (Stage::Halting, Some(Action::Halt)),
            (false, false) => (Stage::Verifying, Some(Action::Verify)),
        };
        let action;
        (moving.stage, action) = match (moving.stage, event) {
            (Stage::Settling, Event::Settled) => (Stage::Freezing, Some(Action::Freeze)),
            (Stage::Freezing, Event::Frozen { wants_round: true }) => (Stage::BeginningRound, Some(Action::BeginRound)),
            (Stage::Freezing, Event::Frozen { wants_round: false }) => build(false),
            (Stage::BeginningRound, Event::RoundBegun(is_round)) => build(is_round),
            (Stage::Building { is_round }, Event::Built) => {
                (send(is_round, leaves_home || goes_home, !goes_home).0, Some(Action::SendPages))
            }
            (Stage::Sending { is_round, awaits_home: true, awaits_host }, Event::Carried) => {
                send(is_round, false, awaits_host)
            }
            (stage @ Stage::Sending { awaits_host: true, .. }, Event::Ready { is_fresh: false }) => {
                (stage, Some(Action::Confirm))
            }
            (Stage::Sending { is_round, awaits_home, awaits_host: true }, Event::Ready { .. }) => {
                send(is_round, awaits_home, false)
            }
            (Stage::Halting, Event::Halted) => (Stage::Settling, Some(Action::Settle)),
            (Stage::Verifying, Event::Verified) => {
                let old = mem::replace(&mut self.live, mem::take(&mut moving.to));
                (Stage::Over, Some(Action::Commit { old }))
            }
            (stage, _) => {
                let is_frozen = !stage.is_in_round() && stage != Stage::Settling;
                (Stage::Over, Some(Action::GiveUp { new: mem::take(&mut moving.to), is_frozen }))
            }
        };
        action
    }

    /// The live body is lost, and this one takes its place. There is no old copy to keep safe, so there is no hand-off.
    pub fn replace_lost(&mut self, new: B) {
        assert!(self.moving.is_none() && self.live().is_some(), "a move is given up before a loss is dealt with");
        self.live = Place::Host(new);
    }

    pub fn finish(&mut self) {
        let moving = self.moving.take();
        assert!(
            moving.is_some_and(|moving| moving.stage == Stage::Over),
            "a move ends by a commit or by being given up"
        );
    }

    /// The program is over: the process has died or been lost, or has exec'd at home. Returns its body, if it had one.
    /// Any move gives up at its next event.
    pub fn end(&mut self) -> Option<B> {
        if let Some(moving) = self.moving.as_mut().filter(|moving| moving.stage != Stage::Over) {
            moving.stage = Stage::Abandoned;
        }
        match mem::take(&mut self.live) {
            Place::Home => None,
            Place::Host(body) => Some(body),
        }
    }
}

impl Stage {
    fn is_in_round(self) -> bool {
        matches!(self, Self::Building { is_round: true } | Self::Sending { is_round: true, .. } | Self::Halting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Place<Epoch> = Place::Host(Epoch(1));
    const NEW: Place<Epoch> = Place::Host(Epoch(2));
    const READY: Event = Event::Ready { is_fresh: true };

    impl HasEpoch for Epoch {
        fn epoch(&self) -> Epoch {
            *self
        }
    }

    fn after(from: Place<Epoch>, events: &[Event]) -> (Copies<Epoch>, Option<Action<Epoch>>) {
        let mut copies = Copies::new(from);
        let first = Some(copies.begin(Epoch(2), NEW));
        let last = events.iter().fold(first, |_, event| copies.on(*event));
        (copies, last)
    }

    #[test]
    fn the_old_copy_is_heard_only_during_a_round_and_the_new_one_only_after_the_commit() {
        use Event::*;
        let round = [Settled, Frozen { wants_round: true }, RoundBegun(true), Built, READY, Halted];
        let events = [&round[..], &[Settled, Frozen { wants_round: false }, Built, READY, Verified]].concat();
        let heard = |copies: &Copies<Epoch>| [1, 2].map(|epoch| copies.admits(Epoch(epoch)));
        for count in 0..=events.len() {
            assert_eq!(heard(&after(OLD, &events[..count]).0), [(3..6).contains(&count), false]);
        }
        let (mut copies, action) = after(OLD, &events);
        copies.finish();
        assert_eq!((action, heard(&copies)), (Some(Action::Commit { old: OLD }), [false, true]));
    }

    #[test]
    fn a_host_that_is_ready_before_home_has_sent_everything_is_not_committed_to_yet() {
        let early = [Event::Settled, Event::Frozen { wants_round: false }, Event::Built, READY];
        let (mut copies, action) = after(Place::Home, &early);
        assert_eq!((action, copies.on(Event::Carried)), (None, Some(Action::Verify)));
    }

    #[test]
    fn an_answer_out_of_turn_leaves_the_process_where_it_was() {
        let (copies, action) = after(OLD, &[Event::Settled, READY]);
        assert_eq!(action, Some(Action::GiveUp { new: NEW, is_frozen: true }));
        assert!(copies.is_live(Epoch(1)));
    }
}
