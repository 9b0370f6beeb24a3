//! Every order of events within small bounds, for the hand-off and for the lease.

use roam_protocol::lease::{Lease, RENEWAL_NS, RoundTripTimer, SilenceTimer};
use roam_sim::handoff::{Event, Flaw, World};
use stateright::{Checker, HasDiscoveries, Model, Property};

const WRITES: u32 = 2;

/// The hand-off, with the lease reduced to what `Leasing` shows: a link is lost only once it has lapsed.
#[derive(Clone, Copy)]
struct HandOff {
    flaw: Option<Flaw>,
    /// Moves and signals.
    wishes: u8,
    faults: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Spent {
    world: World,
    wishes: u8,
    faults: u8,
}

fn list(world: &World, kind: fn(&World, &mut Vec<Event>)) -> Vec<Event> {
    let mut events = Vec::new();
    kind(world, &mut events);
    events
}

impl Model for HandOff {
    type State = Spent;
    /// With the wishes and faults that it uses up.
    type Action = (Event, u8, u8);

    fn init_states(&self) -> Vec<Spent> {
        vec![Spent { world: World::new(self.flaw, WRITES), wishes: 0, faults: 0 }]
    }

    fn actions(&self, state: &Spent, actions: &mut Vec<Self::Action>) {
        actions.extend(list(&state.world, World::duties).into_iter().map(|event| (event, 0, 0)));
        if state.wishes < self.wishes {
            actions.extend(list(&state.world, World::wishes).into_iter().map(|event| (event, 1, 0)));
        }
        if state.faults < self.faults {
            actions.extend(list(&state.world, World::faults).into_iter().map(|event| (event, 0, 1)));
        }
    }

    fn next_state(&self, state: &Spent, (event, wishes, faults): Self::Action) -> Option<Spent> {
        let mut world = state.world.broken.is_none().then(|| state.world.clone())?;
        world.apply(event);
        Some(Spent { world, wishes: state.wishes + wishes, faults: state.faults + faults })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("safe", |_, state| state.world.broken.is_none()),
            Property::<Self>::always("never stuck, nothing left behind", |_, state| {
                state.world.is_settled() || !list(&state.world, World::duties).is_empty()
            }),
            Property::<Self>::always("lost only by a fault", |_, state| state.faults > 0 || !state.world.is_lost()),
            Property::<Self>::sometimes("lost", |_, state| state.world.is_lost()),
        ]
    }
}

#[test]
fn the_hand_off_is_safe_and_never_stuck() {
    let checker = HandOff { flaw: None, wishes: 4, faults: 2 }.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_flaw_in_the_hand_off_is_found() {
    for flaw in [Flaw::NoSequenceCheck, Flaw::OldCopyRuns, Flaw::FinishedCallForgotten, Flaw::AnyGreetingWins] {
        let checker = HandOff { flaw: Some(flaw), wishes: 2, faults: 1 }.checker();
        checker.finish_when(HasDiscoveries::AnyOf(["safe"].into())).spawn_bfs().join().assert_any_discovery("safe");
    }
}

/// Twice the real period, which only makes the runner slower to notice.
const TICK_NS: u64 = 500_000_000;
const TICKS: u64 = 36;
const ROUND_TRIPS_TICKS: u64 = 28;
const PROMISED_TICKS: u64 = 20;
/// The host's clock runs slow by twice what NTP may slew, which makes its lease last longer.
const HOST_TICK_NS: u64 = TICK_NS - TICK_NS / 1000;

/// One lease. The runner asks at every tick. Any message may take any time, and home may sleep through any ticks.
struct Leasing;

#[derive(Clone, Debug, PartialEq, Hash)]
struct Leased {
    tick: u64,
    /// The newest request that home has heard, and the newest answer that the runner has.
    heard: u64,
    answered: u64,
    lease: Lease,
    silence: SilenceTimer,
    /// When the runner last looked.
    held: bool,
    lost: bool,
    /// Ticks at which home was awake, since it last heard anything.
    silent_ticks: u64,
}

#[derive(Clone, Debug, PartialEq)]
enum Moment {
    Tick { home_is_awake: bool },
    Hear,
    Answer,
}

impl Model for Leasing {
    type State = Leased;
    type Action = Moment;

    fn init_states(&self) -> Vec<Leased> {
        let (lease, silence) = (Lease::new(0), SilenceTimer::new(0));
        vec![Leased { tick: 0, heard: 0, answered: 0, lease, silence, held: true, lost: false, silent_ticks: 0 }]
    }

    fn actions(&self, state: &Leased, actions: &mut Vec<Moment>) {
        if state.tick < TICKS {
            actions.extend([true, false].map(|home_is_awake| Moment::Tick { home_is_awake }));
        }
        actions.extend((state.heard < state.tick && !state.lost).then_some(Moment::Hear));
        actions.extend((state.answered < state.heard).then_some(Moment::Answer));
    }

    fn next_state(&self, state: &Leased, moment: Moment) -> Option<Leased> {
        let mut next = state.clone();
        match moment {
            Moment::Tick { home_is_awake } => {
                next.tick += 1;
                if home_is_awake && !next.lost {
                    next.lost = next.silence.is_lost(next.tick * TICK_NS);
                    next.silent_ticks += 1;
                }
            }
            Moment::Hear => {
                (next.heard, next.silent_ticks) = (next.heard + 1, 0);
                next.silence.heard();
            }
            Moment::Answer => {
                next.answered += 1;
                next.lease.renewed(next.answered * HOST_TICK_NS);
            }
        }
        // Within a tick home may come first, so the runner is known to have looked only at the one before.
        next.held = next.lease.holds(next.tick.saturating_sub(1) * HOST_TICK_NS);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("frozen before lost, and for good", |_, state| !(state.lost && state.held)),
            Property::<Self>::always("lost in time", |_, state| state.lost || state.silent_ticks < PROMISED_TICKS),
            Property::<Self>::always("home's own sleep loses nothing", |_, state| {
                !state.lost || state.silent_ticks > 6
            }),
            Property::<Self>::sometimes("lost", |_, state| state.lost),
        ]
    }
}

#[test]
fn bodies_are_frozen_before_they_are_declared_lost() {
    let checker = Leasing.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

/// The keeper's second test, against a network that may deliver any old request at any time, and that keeps the first
/// test from ever speaking. A request that is granted counts as made, and answered, at that very moment.
struct Echoing {
    grants_all: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Echoed {
    tick: u64,
    round_trips: RoundTripTimer,
    has_looked: bool,
    lost: bool,
    runner: Runner,
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Runner {
    Alive(Lease),
    /// With the newest token that it can have had, and the ticks at which home has been awake since.
    Stopped {
        token: u64,
        looks: u64,
    },
}

#[derive(Clone, Debug, PartialEq)]
enum Happening {
    Tick,
    Look,
    Hear { token: u64 },
    Stop,
}

impl Model for Echoing {
    type State = Echoed;
    type Action = Happening;

    fn init_states(&self) -> Vec<Echoed> {
        vec![Echoed {
            tick: 0,
            round_trips: RoundTripTimer::new(0),
            has_looked: true,
            lost: false,
            runner: Runner::Alive(Lease::new(0)),
        }]
    }

    fn actions(&self, state: &Echoed, actions: &mut Vec<Happening>) {
        if state.lost {
            return;
        }
        actions.extend((state.tick < ROUND_TRIPS_TICKS).then_some(Happening::Tick));
        actions.extend((!state.has_looked).then_some(Happening::Look));
        let newest = match state.runner {
            Runner::Alive(_) => state.round_trips.token(),
            Runner::Stopped { token, .. } => token,
        };
        actions.extend((0..=newest).step_by(TICK_NS as usize).map(|token| Happening::Hear { token }));
        actions.extend(matches!(state.runner, Runner::Alive(_)).then_some(Happening::Stop));
    }

    fn next_state(&self, state: &Echoed, happening: Happening) -> Option<Echoed> {
        let mut next = state.clone();
        match happening {
            Happening::Tick => (next.tick, next.has_looked) = (next.tick + 1, false),
            Happening::Look => {
                (next.lost, next.has_looked) = (next.round_trips.is_lost(next.tick * TICK_NS), true);
                if let Runner::Stopped { looks, .. } = &mut next.runner {
                    *looks += 1;
                }
            }
            Happening::Hear { token } => {
                if let (true, Runner::Alive(lease)) =
                    (next.round_trips.hear(token) || self.grants_all, &mut next.runner)
                {
                    lease.renewed(next.tick * HOST_TICK_NS);
                }
            }
            Happening::Stop => next.runner = Runner::Stopped { token: next.round_trips.token(), looks: 0 },
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("frozen before lost", |_, state| match state.runner {
                // The runner has looked within the last `RENEWAL_NS`.
                Runner::Alive(lease) => !state.lost || !lease.holds(state.tick * HOST_TICK_NS - RENEWAL_NS),
                Runner::Stopped { .. } => true,
            }),
            Property::<Self>::always("lost in time, whatever old bytes arrive", |_, state| {
                !matches!(state.runner, Runner::Stopped { looks: PROMISED_TICKS.., .. })
            }),
            Property::<Self>::sometimes("lost", |_, state| state.lost),
        ]
    }
}

#[test]
fn old_requests_neither_delay_a_loss_nor_get_a_lease_that_outlasts_it() {
    let checker = Echoing { grants_all: false }.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();

    let flawed = Echoing { grants_all: true }.checker().finish_when(HasDiscoveries::AnyFailures);
    flawed.spawn_dfs().join().assert_any_discovery("frozen before lost");
}
