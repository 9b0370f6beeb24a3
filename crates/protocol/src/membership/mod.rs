//! Who is in the cluster.
//!
//! Each round a node calls a random other. They swap summaries of their tables, and send each other the records in
//! which they differ. That takes a logarithmic number of rounds whether one record has changed or all have.
//!
//! The call is also SWIM's probe. A node that does not answer becomes a suspect, and one that hears of that takes a new
//! generation. A suspect that does not do so in time is down, until it does.

mod table;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use table::Table;
pub use table::{Member, Record, Standing, Summary};

use crate::NodeId;

pub const ROUND: Duration = Duration::from_millis(500);
/// A call is repeated each round for this long.
const CALL_PATIENCE: Duration = Duration::from_secs(3);
/// A suspect has this long for each factor of ten in the cluster's size: the news must reach it, and its answer everyone.
const SUSPICION: Duration = Duration::from_secs(4);
/// Every so many rounds a node also calls one that it has lost, in case a cut has healed.
const ROUNDS_PER_SEARCH: u64 = 3;
const MEMBER_LIMIT: usize = 32_768;

/// Whom to call in a round.
#[derive(Default)]
pub struct Calls {
    /// With a summary.
    pub new: Vec<SocketAddr>,
    /// Only for a sign of life.
    pub repeated: Vec<SocketAddr>,
    /// Whether the nodes named in the settings should be tried too.
    pub seeds: bool,
}

pub struct Members {
    own: Member,
    /// This node's record is in it too.
    table: Table,
    /// The time for which this node has been awake, so that it blames nobody for its own pause; and the last round's `now`.
    awake: Duration,
    last_round: Duration,
    rounds: u64,
    /// Since when, in time awake.
    unanswered: BTreeMap<NodeId, Duration>,
    suspects: BTreeMap<NodeId, Duration>,
    changes: Vec<(NodeId, bool)>,
    random: fastrand::Rng,
}

impl Members {
    pub fn new(own: Member, seed: u64) -> Members {
        let mut table = Table::new();
        table.put(Record { member: own.clone(), standing: Standing::Up });
        let (awake, last_round, rounds, unanswered, suspects, changes) = Default::default();
        let random = fastrand::Rng::with_seed(seed);
        Members { own, table, awake, last_round, rounds, unanswered, suspects, changes, random }
    }

    pub fn own(&self) -> &Member {
        &self.own
    }

    /// Another node.
    pub fn get(&self, node: &NodeId) -> Option<&Record> {
        self.table.get(node).filter(|_| *node != self.own.node)
    }

    pub fn is_up(&self, node: &NodeId) -> bool {
        self.get(node).is_some_and(Record::is_up)
    }

    pub fn others(&self) -> impl Iterator<Item = &Record> {
        self.table.records().filter(|record| record.member.node != self.own.node)
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> {
        self.others().filter(|record| record.is_up()).map(|record| &record.member)
    }

    /// The nodes that have come up or changed their address (`true`), or gone down, since the last call.
    pub fn take_changes(&mut self) -> Vec<(NodeId, bool)> {
        std::mem::take(&mut self.changes)
    }

    pub fn round(&mut self, now: Duration) -> Calls {
        self.awake += now.saturating_sub(std::mem::replace(&mut self.last_round, now)).min(ROUND);
        self.rounds += 1;
        let suspicion = SUSPICION.mul_f32((self.table.count() as f32).log10().max(1.0));
        let overdue = |waits: &mut BTreeMap<NodeId, Duration>, patience| -> Vec<NodeId> {
            waits.extract_if(.., |_, since| self.awake >= *since + patience).map(|(node, _)| node).collect()
        };
        let (silent, dead) = (overdue(&mut self.unanswered, CALL_PATIENCE), overdue(&mut self.suspects, suspicion));
        silent.iter().for_each(|node| self.demote(node, Standing::Suspect));
        dead.iter().for_each(|node| self.demote(node, Standing::Down));

        let repeated = self.unanswered.keys().filter_map(|node| Some(self.get(node)?.member.address)).collect();
        let mut calls = Calls { repeated, ..Calls::default() };
        if let Some(member) = self.choose(true) {
            calls.new.push(member.address);
            self.unanswered.entry(member.node).or_insert(self.awake);
        }
        calls.seeds = calls.new.is_empty() || self.rounds.is_multiple_of(ROUNDS_PER_SEARCH);
        if calls.seeds {
            calls.new.extend(self.choose(false).map(|member| member.address));
        }
        calls
    }

    /// A datagram has come from this member. Returns what is held against it, which it must be told.
    pub fn heard_from(&mut self, member: &Member) -> Option<Record> {
        let claim = Record { member: member.clone(), standing: Standing::Up };
        self.unanswered.remove(&member.node);
        let is_namesake = |held: &Record| held.rank() == claim.rank() && held.member.address != member.address;
        let held = self.get(&member.node).filter(|held| held.rank() > claim.rank() || is_namesake(held)).cloned();
        self.merge(claim);
        held
    }

    pub fn summary(&mut self) -> Summary {
        self.table.summary(self.random.u32(..))
    }

    /// The records that a node with this summary may lack.
    pub fn differences<'a>(&'a self, summary: &'a Summary) -> impl Iterator<Item = &'a Record> {
        self.table.differences(summary)
    }

    /// Takes in another node's record of someone.
    pub fn merge(&mut self, mut record: Record) {
        if record.member.node == self.own.node {
            if record.rank() > (self.own.generation, Standing::Up) {
                self.renew(record.member.generation, self.own.address);
            }
            return;
        }
        // When a cut heals, each side hears that all its own members are down. They get the time to deny it.
        let held = self.table.get(&record.member.node);
        if record.standing == Standing::Down && held.is_some_and(Record::is_up) {
            record.standing = Standing::Suspect;
        }
        let is_news = match held {
            Some(held) => record.rank() > held.rank() && (held.is_up() || record.standing == Standing::Up),
            None => record.standing == Standing::Up && self.table.count() < MEMBER_LIMIT,
        };
        if is_news {
            self.put(record);
        }
    }

    /// Takes a node for gone without waiting for its silence.
    pub fn expel(&mut self, node: &NodeId) {
        self.demote(node, Standing::Left);
    }

    pub fn change_address(&mut self, address: SocketAddr) {
        self.renew(self.own.generation, address);
    }

    /// What this node says when it stops.
    pub fn goodbye(&self) -> Record {
        Record { member: self.own.clone(), standing: Standing::Left }
    }

    fn renew(&mut self, above: u64, address: SocketAddr) {
        (self.own.generation, self.own.address) = (above.saturating_add(1), address);
        self.table.put(Record { member: self.own.clone(), standing: Standing::Up });
    }

    fn demote(&mut self, node: &NodeId, standing: Standing) {
        if let Some(held) = self.get(node).filter(|held| held.standing < standing) {
            self.put(Record { member: held.member.clone(), standing });
        }
    }

    fn put(&mut self, record: Record) {
        let node = &record.member.node;
        self.unanswered.remove(node);
        match record.standing {
            Standing::Suspect => self.suspects.insert(node.clone(), self.awake),
            _ => self.suspects.remove(node),
        };
        let has_moved = self.get(node).is_some_and(|held| held.member.address != record.member.address);
        if record.is_up() != self.is_up(node) || has_moved {
            self.changes.push((node.clone(), record.is_up()));
        }
        self.table.put(record);
    }

    /// Any other member that is above suspicion, or any that is not.
    fn choose(&mut self, trusted: bool) -> Option<Member> {
        let lot = self.random.usize(..);
        let fitting = || self.others().filter(|record| (record.standing == Standing::Up) == trusted);
        fitting().nth(lot.checked_rem(fitting().count())?).map(|record| record.member.clone())
    }
}
