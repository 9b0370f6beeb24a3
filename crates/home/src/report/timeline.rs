//! The job's timeline. Each living process has a timeline of its own, which joins the job's [`JobTimeline`] when it ends.
//!
//! Nothing here runs on a timer: a span is added when a process is held, released, moved or given a new program.

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

use roam_protocol::NodeId;
use roam_protocol::local::KeeperSpec;
use roam_protocol::timeline::{Fate, Life, Span, Timeline};

use crate::record::Record;
use crate::record::timeline::cut;

/// Of processes that have ended. With the texts, a timeline stays below 6 MB.
const SPANS_PER_JOB: usize = 50_000;
const TEXT_LIMIT: usize = 8192;
const NODE_LIMIT: usize = u16::MAX as usize;
/// A process that never leaves home and is over within this time is only counted.
const FLEETING_US: u64 = 20_000;

pub struct JobTimeline {
    began: Instant,
    /// With the lives that are over.
    past: Timeline,
    spans: usize,
    texts: HashMap<String, u16>,
    nodes: HashMap<NodeId, u16>,
}

impl JobTimeline {
    pub fn new(spec: &KeeperSpec) -> Self {
        let (job, command, home) = (spec.job, spec.command.clone(), spec.node.node.clone());
        let (nodes, texts) = (vec![home.clone()], vec![String::new()]);
        Self {
            began: Instant::now(),
            past: Timeline { job, command, started: unix_seconds(), nodes, texts, ..Timeline::default() },
            spans: 0,
            texts: HashMap::from([(String::new(), 0)]),
            nodes: HashMap::from([(home, 0)]),
        }
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn hosts(&self) -> &[NodeId] {
        &self.past.nodes[1..]
    }

    pub fn now_us(&self) -> u64 {
        self.age().as_micros() as u64
    }

    /// Begins a new span of the process.
    pub fn note(&mut self, record: &Record) {
        let (standing, mut own) = (record.standing(), record.timeline.borrow_mut());
        if !own.catch_up(standing) || record.is_lost() {
            return;
        }
        let node = record.host().map_or(0, |host| self.node(&host));
        let why = self.text(record.facts.borrow().why.as_deref().unwrap_or_default());
        if !own.add(Span { since_us: self.now_us(), doing: standing.0, node, command: 0, why }) {
            self.past.left_out += 1;
        }
    }

    pub fn close(&mut self, record: &Record, cpu_ns: u64) {
        let timeline = record.timeline.borrow();
        let is_brief = timeline.spans().first().is_none_or(|first| self.now_us() < first.since_us + FLEETING_US);
        if is_brief && record.parent.is_some() && timeline.spans().iter().all(|span| span.node == 0) {
            self.past.fleeting += 1;
        } else if self.spans + timeline.spans().len() > SPANS_PER_JOB {
            self.past.left_out += timeline.spans().len() as u64;
        } else {
            self.spans += timeline.spans().len();
            let life = self.life(record, Fate::Ended, cpu_ns);
            self.past.lives.push(life);
        }
    }

    /// The past, and the living with their CPU time.
    pub fn timeline<'a>(&mut self, living: impl Iterator<Item = (&'a Record, u64)>) -> Timeline {
        let living: Vec<_> = living.map(|(record, cpu_ns)| self.life(record, Fate::Alive, cpu_ns)).collect();
        let mut timeline = self.past.clone();
        timeline.lives.extend(living);
        timeline
    }

    fn life(&mut self, record: &Record, fate: Fate, cpu_ns: u64) -> Life {
        let timeline = record.timeline.borrow();
        let commands: Vec<u16> = timeline.commands().iter().map(|command| self.text(command)).collect();
        let named = |span: &Span| Span { command: commands.get(span.command as usize).copied().unwrap_or(0), ..*span };
        let (spans, fate) = (
            timeline.spans().iter().map(named).collect(),
            record.facts.borrow().lost.as_ref().map_or(fate, |reason| Fate::Lost(self.text(reason))),
        );
        Life { pid: record.pid, parent: record.parent, spans, until_us: self.now_us(), fate, cpu_ns }
    }

    fn text(&mut self, text: &str) -> u16 {
        index(&mut self.texts, &mut self.past.texts, cut(text).to_owned(), TEXT_LIMIT)
    }

    fn node(&mut self, node: &NodeId) -> u16 {
        index(&mut self.nodes, &mut self.past.nodes, node.clone(), NODE_LIMIT)
    }
}

pub fn unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// The place of `item` in `list`, or the first place if the list is full.
fn index<T: Clone + Eq + std::hash::Hash>(
    known: &mut HashMap<T, u16>,
    list: &mut Vec<T>,
    item: T,
    limit: usize,
) -> u16 {
    if list.len() >= limit {
        return known.get(&item).copied().unwrap_or(0);
    }
    *known.entry(item).or_insert_with_key(|item| {
        list.push(item.clone());
        (list.len() - 1) as u16
    })
}
