//! Where each process of a job was, and when: what `roam trace` draws.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Pid};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub job: u64,
    pub command: String,
    /// Unix seconds. Every other time is in microseconds since then.
    pub started: f64,
    /// Spans name these by their index. The first node is home, and the first text is empty.
    pub nodes: Vec<NodeId>,
    pub texts: Vec<String>,
    pub lives: Vec<Life>,
    /// Processes that came and went at home in an instant. They are only counted.
    pub fleeting: u64,
    /// Spans for which there was no room.
    pub left_out: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Life {
    pub pid: Pid,
    pub parent: Option<Pid>,
    /// Each lasts until the next begins.
    pub spans: Vec<Span>,
    pub until_us: u64,
    pub fate: Fate,
    pub cpu_ns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub since_us: u64,
    pub doing: Doing,
    pub node: u16,
    /// The text of its command line, and that which says why it is on this node.
    pub command: u16,
    pub why: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doing {
    /// Or sleeping: it is free to run.
    Running,
    Held,
    Moving,
    /// It had more spans than are kept.
    Unrecorded,
    /// Its host was lost, and it is being replayed.
    Recovering,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    Alive,
    Ended,
    /// With the text of the reason.
    Lost(u16),
}

impl Timeline {
    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let texts = self.texts.iter().chain(self.nodes.iter().map(|node| &node.0)).chain([&self.command]);
        let lives = self.lives.iter().map(|life| size_of::<Life>() + size_of_val(&life.spans[..]));
        size_of::<Self>() + texts.map(|text| size_of::<String>() + text.len()).sum::<usize>() + lives.sum::<usize>()
    }
}

impl Life {
    /// Each span with its end.
    pub fn stretches(&self) -> impl Iterator<Item = (&Span, u64)> {
        self.spans.iter().zip(self.spans.iter().skip(1).map(|next| next.since_us).chain([self.until_us]))
    }
}
