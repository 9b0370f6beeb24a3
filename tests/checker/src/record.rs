//! The record of a run, which is all that the rules see. On disk it is a folder:
//! `run.json` (a [`Run`]), `LANE.log` (a lane's entries) and `NODE-BOOT.scans` (a [`Scan`] on each line).
//! With `--recover` there is also `events.txt`, from `roam events`, which is for a tally and which no rule reads.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::entry::{Clocks, ENTRY_BYTES, Entry, Token};

/// Seconds on the checker's own clock, which is the same for all nodes.
pub type Time = f64;
/// `n3` is 3.
pub type Node = usize;

/// A node from one boot to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, Serialize)]
pub struct Boot {
    pub node: Node,
    pub number: usize,
}

impl Boot {
    pub fn file_name(self) -> String {
        format!("n{}-{}.scans", self.node, self.number)
    }
}

/// What the checker did.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Run {
    /// Whether roam was to move processes by itself.
    pub automatic: bool,
    /// How many cores each node has, if more than one.
    #[serde(default)]
    pub slots: usize,
    /// Whether other programs kept every link full.
    #[serde(default)]
    pub flooded: bool,
    pub began: Time,
    /// When the jobs were told to stop.
    pub stopped: Time,
    pub boots: Vec<Boot>,
    pub lanes: Vec<Lane>,
    pub blows: Vec<Blow>,
    /// Whether the jobs had `--recover`.
    #[serde(default)]
    pub recover: bool,
    /// Taken only with that flag, whose promise speaks of them. Those of one home are in order of time.
    #[serde(default)]
    pub listings: Vec<Listing>,
}

/// An answer of `roam ps` to the user at a home, given between `from` and `to`.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Listing {
    pub home: Node,
    pub from: Time,
    pub to: Time,
    /// The PIDs that it showed as recovering, and on which node.
    pub recovering: BTreeMap<u64, Node>,
}

/// An overseer and its jobs, which share one log.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Lane {
    pub name: String,
    pub home: Boot,
    /// Whether the user said where its processes run.
    pub pinned: bool,
}

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub enum Fault {
    Crash {
        node: Node,
        wipe: bool,
    },
    Pause(Node),
    Partition {
        from: Vec<Node>,
        to: Vec<Node>,
        one_way: bool,
    },
    Kill(Node, Part),
    FillDisks(Node),
    Drain(Node),
    /// What else was done to separate machines, such as `packet loss`. It is counted, and excuses nothing.
    Other(String),
}

/// One of roam's own processes.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub enum Part {
    Daemon,
    Keeper,
    Runner,
}

impl Fault {
    /// The node that it strikes; a partition strikes the switch.
    pub fn node(&self) -> Option<Node> {
        match *self {
            Fault::Crash { node, .. } | Fault::Pause(node) | Fault::Kill(node, _) => Some(node),
            Fault::FillDisks(node) | Fault::Drain(node) => Some(node),
            Fault::Partition { .. } | Fault::Other(_) => None,
        }
    }

    /// The one node whose bodies it may end.
    pub fn endangered(&self) -> Option<Node> {
        self.node().filter(|_| matches!(self, Fault::Crash { .. } | Fault::Pause(_) | Fault::Kill(_, Part::Runner)))
    }

    /// The same fault with two nodes in each other's place.
    pub fn swapped(&self, one: Node, other: Node) -> Fault {
        let swap = |node: &Node| [(one, other), (other, one)].iter().find(|it| it.0 == *node).map_or(*node, |it| it.1);
        let mut fault = self.clone();
        match &mut fault {
            Fault::Crash { node, .. } | Fault::Pause(node) | Fault::Kill(node, _) => *node = swap(node),
            Fault::FillDisks(node) | Fault::Drain(node) => *node = swap(node),
            Fault::Partition { from, to, .. } => from.iter_mut().chain(to).for_each(|node| *node = swap(node)),
            Fault::Other(_) => {}
        }
        fault
    }

    /// Whether it keeps two nodes from talking, in either direction.
    pub fn separates(&self, one: Node, other: Node) -> bool {
        match self {
            Fault::Partition { from, to, .. } => {
                from.contains(&one) && to.contains(&other) || from.contains(&other) && to.contains(&one)
            }
            Fault::Crash { node, .. } | Fault::Pause(node) => [one, other].contains(node),
            _ => false,
        }
    }
}

/// A fault as it happened. It set in between `begun` and `struck`, and ended between `mending` and `mended`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Blow {
    pub fault: Fault,
    /// The PID on its node of the process that was killed.
    pub victim: Option<u64>,
    /// Whether its node was sending or receiving memory, or had just ceased to. No rule reads this.
    #[serde(default)]
    pub in_mid_move: bool,
    /// Whether its node had just been listed with a process that was recovering. No rule reads this.
    #[serde(default)]
    pub in_recovery: bool,
    pub begun: Time,
    pub struck: Time,
    pub mending: Time,
    pub mended: Time,
}

/// One look at a node, taken between `from` and `to`.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Scan {
    pub from: Time,
    pub to: Time,
    /// The node's own clocks at `to`.
    pub clocks: Clocks,
    pub listed: Vec<Listed>,
    pub cards: Vec<Card>,
    /// Bodies with no card of their own: half built, or fresh from a fork or an exec.
    pub blanks: Vec<Card>,
    /// How many of the bodies and the clients' processes were running or waiting for a core.
    #[serde(default)]
    pub runnable: usize,
    /// How many entries each lane's log had.
    pub logs: BTreeMap<String, usize>,
}

/// A process of the clients' user, as `ps` on the node shows it.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Listed {
    pub pid: u64,
    pub tracer: u64,
    pub ended: bool,
    /// Whether its tracer had it stopped. No rule reads this.
    pub halted: bool,
    /// Whether it was an ordinary process, with none of roam's code in it. Such a one is neither away nor frozen for a move.
    #[serde(default)]
    pub native: bool,
    /// Its name or command line, if that is not a witness's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alias: Option<String>,
}

/// What the memory of one copy of a witness showed.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Card {
    pub token: Token,
    /// The PID that it sees itself as having.
    pub own_pid: u64,
    /// The copy's PID on the node, and its start time.
    pub copy: (u64, u64),
    pub tracer: u64,
    /// Its time in user mode, in hundredths of a second.
    pub ticks: u64,
    /// Its resident memory. No rule reads this.
    #[serde(default)]
    pub megabytes: u64,
    /// Changes whenever it computes.
    pub beats: u64,
    pub slots: Vec<Slot>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct Slot {
    pub thread: u64,
    pub step: u64,
    /// As in the entry of that step.
    pub mark: u64,
    /// The last step whose `write` had returned.
    pub returned: u64,
}

#[derive(Default)]
pub struct Record {
    pub run: Run,
    /// One for each of `run.lanes`.
    pub logs: Vec<Vec<Entry>>,
    pub scans: BTreeMap<Boot, Vec<Scan>>,
}

impl Record {
    pub fn load(folder: &Path) -> Result<Record> {
        let read = |name: &str| fs::read(folder.join(name)).with_context(|| format!("read {name} in {folder:?}"));
        let mut record = Record { run: serde_json::from_slice(&read("run.json")?)?, ..Record::default() };
        for lane in &record.run.lanes {
            record.logs.push(read(&format!("{}.log", lane.name))?.chunks(ENTRY_BYTES).map(Entry::parse).collect());
        }
        for boot in &record.run.boots {
            let bytes = read(&boot.file_name())?;
            // A power cut may leave half a line.
            let lines = bytes.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n"));
            record.scans.insert(*boot, lines.map(serde_json::from_slice).collect::<Result<_, _>>()?);
        }
        Ok(record)
    }
}
