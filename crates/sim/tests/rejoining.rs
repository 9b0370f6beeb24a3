//! Every order of events within small bounds, for a link that is resumed on new connections.
//!
//! Each side writes a few numbered bytes. Any connection may stall for any time, or break and lose what it holds. The lease is
//! reduced to what `model.rs` shows of it: home finds a host silent only once its lease has lapsed.

use std::collections::VecDeque;

use roam_protocol::rejoin::Unacknowledged;
use stateright::{Checker, HasDiscoveries, Model, Property};

const BYTES: u8 = 2;
const CONNECTIONS: usize = 3;
const HOME: usize = 0;
const HOST: usize = 1;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// Home goes on reading the old connection after it has said how much it has had.
    ReadsOn,
    /// A host takes a new connection for leave to run.
    ResumptionThaws,
}

struct Rejoining(Option<Flaw>);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    sides: [Side; 2],
    connections: Vec<Connection>,
    is_frozen: bool,
    is_replayed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Side {
    written: u8,
    kept: Unacknowledged,
    received: Vec<u8>,
    connection: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Connection {
    /// On their way to each side: first the count with which the other greets or answers, and then bytes.
    counts: [Option<u64>; 2],
    bytes: [VecDeque<u8>; 2],
    is_broken: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    Write(usize),
    Send(usize),
    Receive(usize),
    /// The side learns of a count that the other has had at some time.
    Acknowledge(usize, u64),
    Break(usize),
    Greet,
    Attach {
        side: usize,
        connection: usize,
    },
    Lapse,
    Renew,
    GiveUp,
}

impl Model for Rejoining {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        let sides = [(); 2].map(|()| Side { connection: Some(0), ..Side::default() });
        vec![World { sides, connections: vec![Connection::default()], ..World::default() }]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        let mut when = |is_possible: bool, event| events.extend(is_possible.then_some(event));
        for (index, side) in world.sides.iter().enumerate().filter(|(index, _)| *index == HOST || !world.is_replayed) {
            when(side.written < BYTES, Event::Write(index));
            when(side.connection.is_some() && !side.kept.unsent().is_empty(), Event::Send(index));
            when(
                side.connection.is_some_and(|it| !world.connections[it].bytes[index].is_empty()),
                Event::Receive(index),
            );
            (1..=world.sides[1 - index].received.len())
                .for_each(|had| when(true, Event::Acknowledge(index, had as u64)));
            for (connection, it) in world.connections.iter().enumerate() {
                // Home waits only for the answer to its last greeting, and a host takes none that is older than another.
                let is_newest = match index {
                    HOME => connection + 1 == world.connections.len(),
                    _ => side.connection < Some(connection),
                };
                when(is_newest && it.counts[index].is_some(), Event::Attach { side: index, connection });
            }
        }
        world.connections.iter().enumerate().for_each(|(index, it)| when(!it.is_broken, Event::Break(index)));
        let [home, host] = world.sides.each_ref().map(|side| side.connection);
        let is_through = home == host && home.is_some_and(|it| !world.connections[it].is_broken);
        when(!world.is_replayed && world.connections.len() < CONNECTIONS, Event::Greet);
        when(!world.is_frozen, Event::Lapse);
        when(world.is_frozen && !world.is_replayed && is_through, Event::Renew);
        when(world.is_frozen && !world.is_replayed, Event::GiveUp);
    }

    fn next_state(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        let World { sides, connections, is_frozen, is_replayed } = &mut next;
        match event {
            Event::Write(side) => {
                sides[side].kept.add(&[world.sides[side].written]);
                sides[side].written += 1;
            }
            Event::Send(side) => {
                let connection = &mut connections[sides[side].connection?];
                connection.bytes[1 - side].extend((!connection.is_broken).then(|| sides[side].kept.unsent()[0]));
                sides[side].kept.note_sent(1);
            }
            Event::Receive(side) => {
                let byte = connections[sides[side].connection?].bytes[side].pop_front()?;
                sides[side].received.push(byte);
            }
            Event::Acknowledge(side, had) => sides[side].kept.acknowledge(had),
            Event::Break(index) => connections[index] = Connection { is_broken: true, ..Connection::default() },
            Event::Greet => {
                sides[HOME].connection.take_if(|_| self.0 != Some(Flaw::ReadsOn));
                let counts = [None, Some(sides[HOME].received.len() as u64)];
                connections.push(Connection { counts, ..Connection::default() });
            }
            Event::Attach { side, connection } => {
                let counts = &mut connections[connection].counts;
                let has_the_rest = sides[side].kept.rewind(counts[side].take()?);
                assert!(has_the_rest || self.0.is_some(), "bytes were dropped too early: {world:?}");
                sides[side].connection = Some(has_the_rest.then_some(connection)?);
                if side == HOST {
                    counts[HOME] = Some(sides[HOST].received.len() as u64);
                    *is_frozen &= self.0 != Some(Flaw::ResumptionThaws);
                }
            }
            Event::Lapse => *is_frozen = true,
            Event::Renew => *is_frozen = false,
            Event::GiveUp => *is_replayed = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("once and in order", |_, world| {
                world.sides.iter().all(|side| side.received.iter().copied().eq(0..side.received.len() as u8))
            }),
            Property::<Self>::always("nothing is left out", |_, world| {
                let [home, host] = world.sides.each_ref().map(|side| side.connection);
                let shared = home.filter(|_| home == host).map(|it| &world.connections[it]).filter(|it| !it.is_broken);
                shared.is_none_or(|connection| {
                    [(HOME, HOST), (HOST, HOME)].into_iter().all(|(from, to)| {
                        let under_way = world.sides[to].received.len() + connection.bytes[to].len();
                        let from = &world.sides[from];
                        *from.kept.unsent().first().unwrap_or(&from.written) == under_way as u8
                    })
                })
            }),
            Property::<Self>::always("the loser never runs", |_, world| world.is_frozen || !world.is_replayed),
            Property::<Self>::sometimes("all arrives over the last connection", |_, world| {
                let is_done =
                    |side: &Side| side.connection == Some(CONNECTIONS - 1) && side.received.len() == usize::from(BYTES);
                world.sides.iter().all(is_done) && !world.is_frozen
            }),
        ]
    }
}

#[test]
fn a_resumed_link_carries_each_byte_once_and_a_body_never_runs_beside_its_replay() {
    let checker = Rejoining(None).checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn the_model_of_rejoining_finds_planted_flaws() {
    for (flaw, property) in [(Flaw::ReadsOn, "once and in order"), (Flaw::ResumptionThaws, "the loser never runs")] {
        let checker = Rejoining(Some(flaw)).checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        checker.spawn_bfs().join().assert_any_discovery(property);
    }
}
