//! Where one process has been, and why. It joins the job's timeline when the process ends.

use roam_protocol::Epoch;
use roam_protocol::timeline::{Doing, Span};

const MOST_SPANS: usize = 256;
const TEXT_LIMIT_BYTES: usize = 160;

/// What a process is doing, and as which body.
pub type Standing = (Doing, Option<Epoch>);

#[derive(Default)]
pub struct ProcessTimeline {
    spans: Vec<Span>,
    /// What the latest span stands for, though it may not have been kept.
    latest: Option<Standing>,
    since_us: u64,
    /// Its command line becomes one of the job's texts only at the end, or helpers would use them all up.
    commands: Vec<String>,
    programs: u64,
}

impl ProcessTimeline {
    /// Asked at every turn, so it must be quick.
    pub fn is_behind(&self, standing: Standing) -> bool {
        self.latest != Some(standing)
    }

    /// Returns false if no span is due: its body has gone with neither a move nor an exec, which is its end.
    pub fn catch_up(&mut self, standing: Standing) -> bool {
        let earlier = self.latest.replace(standing);
        standing.1.is_some() || !matches!(earlier, Some((Doing::Running | Doing::Held | Doing::Recovering, Some(_))))
    }

    /// Returns false if there is no room for it.
    pub fn add(&mut self, span: Span) -> bool {
        self.since_us = span.since_us;
        if self.spans.len() >= MOST_SPANS {
            self.spans[MOST_SPANS - 1].doing = Doing::Unrecorded;
            return false;
        }
        self.spans.push(Span { command: self.commands.len().saturating_sub(1) as u16, ..span });
        true
    }

    /// Each names its command by an index into `commands`.
    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    pub fn commands(&self) -> &[String] {
        &self.commands
    }

    pub fn command(&self) -> &str {
        self.commands.last().map_or("", String::as_str)
    }

    pub fn begin_program(&mut self, command: &str) {
        if self.spans.len() >= MOST_SPANS {
            self.commands.pop();
        }
        self.commands.push(cut(command).to_owned());
        (self.latest, self.programs) = (None, self.programs + 1);
    }

    /// How many it has begun.
    pub fn programs(&self) -> u64 {
        self.programs
    }

    /// When its present hold began, in the time of the job's timeline.
    pub fn held_since_us(&self) -> Option<u64> {
        matches!(self.latest, Some((Doing::Held, _))).then_some(self.since_us)
    }
}

pub fn cut(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_LIMIT_BYTES)]
}
