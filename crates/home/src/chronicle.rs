//! The job's timeline. Each living process has a [`Story`], which joins the job's [`Chronicle`] when it ends.
//!
//! Nothing here runs on a timer: a span is added when a process is held, released, moved or given a new program.

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

use roam_protocol::local::KeeperSpec;
use roam_protocol::timeline::{Doing, Fate, Life, Span, Timeline};
use roam_protocol::{Epoch, NodeId};

use crate::record::{Facts, Record};

const SPANS_PER_PROCESS: usize = 256;
/// Of processes that have ended. With the texts, a chronicle stays below 6 MB.
const SPANS_PER_JOB: usize = 50_000;
const TEXT_LIMIT: usize = 8192;
pub const TEXT_LIMIT_BYTES: usize = 160;
const NODE_LIMIT: usize = u16::MAX as usize;
/// A process that never leaves home and is over within this time is only counted.
const FLEETING_US: u64 = 20_000;

pub struct Chronicle {
    began: Instant,
    /// With the lives that are over.
    past: Timeline,
    spans: usize,
    texts: HashMap<String, u16>,
    nodes: HashMap<NodeId, u16>,
}

#[derive(Default)]
pub struct Story {
    spans: Vec<Span>,
    /// What the latest span stands for, though it may not have been kept.
    latest: Option<(Doing, Option<Epoch>)>,
    since_us: u64,
    /// Its command line becomes a text only when the story is told, or helpers would use them all up.
    commands: Vec<String>,
    lost: Option<u16>,
}

impl Story {
    /// Whether the facts have changed since the latest span. Asked at every turn, so it must be quick.
    pub fn is_behind(&self, facts: &Facts) -> bool {
        self.latest != Some(standing(facts))
    }

    pub fn is_lost(&self) -> bool {
        self.lost.is_some()
    }

    pub fn command(&self) -> &str {
        self.commands.last().map_or("", String::as_str)
    }

    pub fn begin_program(&mut self, command: &str) {
        if self.spans.len() >= SPANS_PER_PROCESS {
            self.commands.pop();
        }
        self.commands.push(cut(command).to_owned());
        self.latest = None;
    }

    /// When its present hold began, in the chronicle's time.
    pub fn held_since_us(&self) -> Option<u64> {
        matches!(self.latest, Some((Doing::Held, _))).then_some(self.since_us)
    }
}

impl Chronicle {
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

    pub fn now_us(&self) -> u64 {
        self.age().as_micros() as u64
    }

    /// Begins a new span of the process.
    pub fn note(&mut self, record: &Record) {
        let (facts, mut story) = (record.facts.borrow(), record.story.borrow_mut());
        let (doing, epoch) = standing(&facts);
        let earlier = story.latest.replace((doing, epoch));
        // Its body has gone with neither a move nor an exec, so this is its end and no stay at home.
        let is_ending = epoch.is_none() && matches!(earlier, Some((Doing::Running | Doing::Held, Some(_))));
        if is_ending || story.is_lost() {
            return;
        }
        story.since_us = self.now_us();
        if story.spans.len() >= SPANS_PER_PROCESS {
            story.spans[SPANS_PER_PROCESS - 1].doing = Doing::Unrecorded;
            self.past.left_out += 1;
            return;
        }
        let span = Span {
            since_us: story.since_us,
            doing,
            node: facts.stay.as_ref().map_or(0, |stay| self.node(&stay.node)),
            command: story.commands.len().saturating_sub(1) as u16,
            why: self.text(facts.why.as_deref().unwrap_or_default()),
        };
        story.spans.push(span);
    }

    pub fn note_loss(&mut self, record: &Record, reason: &str) {
        record.story.borrow_mut().lost = Some(self.text(reason));
    }

    pub fn close(&mut self, record: &Record, cpu_ns: u64) {
        let story = record.story.borrow();
        let is_brief = story.spans.first().is_none_or(|first| self.now_us() < first.since_us + FLEETING_US);
        if is_brief && record.parent.is_some() && story.spans.iter().all(|span| span.node == 0) {
            self.past.fleeting += 1;
        } else if self.spans + story.spans.len() > SPANS_PER_JOB {
            self.past.left_out += story.spans.len() as u64;
        } else {
            self.spans += story.spans.len();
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
        let story = record.story.borrow();
        let commands: Vec<u16> = story.commands.iter().map(|command| self.text(command)).collect();
        let named = |span: &Span| Span { command: commands.get(span.command as usize).copied().unwrap_or(0), ..*span };
        let (spans, fate) = (story.spans.iter().map(named).collect(), story.lost.map_or(fate, Fate::Lost));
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

fn standing(facts: &Facts) -> (Doing, Option<Epoch>) {
    (facts.doing(), facts.stay.as_ref().map(|stay| stay.epoch))
}

fn cut(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_LIMIT_BYTES)]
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
