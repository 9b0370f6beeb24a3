//! One process as placement sees it, and what it teaches about its kind.

use std::time::Duration;

use super::Reason;
use super::budget::Chatter;
use super::kinds::{KindId, Kinds};
use crate::Pid;
use crate::local::{Destination, Grant};
use crate::placement::{BUSY, next_load};

/// A process that computes for this long without forking is a worker. A move costs about a tenth of it.
const WORK: Duration = Duration::from_millis(30);
/// One that has forked within this time, and is no worker, is a launcher.
const LAUNCHING: Duration = Duration::from_millis(500);
/// One that has had this many children is in charge of them, however long ago that was.
const OVERSEEN: u32 = 8;
/// Attempts to be away that come to nothing are repeated after four times as long each, from the first of these to the
/// last. From the second on, the process counts as pinned meanwhile.
const RETRIES: [Duration; 3] = [Duration::from_millis(10), Duration::from_millis(500), Duration::from_secs(15)];
/// A stay of this length was worth its moves.
const WORTHWHILE: Duration = Duration::from_millis(500);
const RATE_SMOOTHING: Duration = Duration::from_millis(200);
/// A process that spends this part of its CPU time in the kernel, and does not grow, looks as if it is polling.
const POLLING_FRACTION: f32 = 0.1;
/// The CPU time over which its habits are judged.
const HABIT_WINDOW: Duration = Duration::from_millis(25);
/// Roughly what a forwarded call takes, and how fast a link is.
pub(super) const CALL_SECONDS: f32 = 100e-6;
pub(super) const LINK_BYTES_PER_SECOND: f32 = 100e6;
/// A process that would wait this many times as long as it computes does better on a crowded home than away.
const IO_BOUND: f32 = 2.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// When it was taken, on the clock of the node that the process is on. Zero if it is only a guess.
    pub at: Duration,
    /// Its own CPU time since its birth, wherever it ran, and the part of that spent in the kernel.
    pub cpu: Duration,
    pub system: Duration,
    /// What a move would have to carry.
    pub memory_bytes: u64,
    pub runnable: bool,
    /// Its reads and writes since its birth, and their bytes.
    pub io_calls: u64,
    pub io_bytes: u64,
    /// Calls of any kind that home has made for its bodies.
    pub forwarded_calls: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum State {
    Running,
    Held { since: Duration, reason: Reason, announced: bool },
    Moving { to: Destination, grant: Option<Grant>, held_for: Option<Reason> },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    None,
    /// It counts among its kind's members on trial.
    OnTrial,
    Short,
    Long,
}

pub(super) struct Process {
    pub pid: Pid,
    pub kind: KindId,
    pub place: Destination,
    pub state: State,
    /// It has computed for long, or its siblings say that it will.
    pub worker: bool,
    /// It started others of its own kind, so its size says nothing of theirs.
    pub master: bool,
    /// It has been stopped for load once, and then had to go on at home all the same.
    pub spared: bool,
    /// Something keeps it at home, at least for as long as it `stays_until`.
    pub pinned: bool,
    /// It stays at home for now, because home is saturated and it would be a caller.
    pub kept: bool,
    pub chatter: Chatter,
    pub stopped: bool,
    pub arrived: Duration,
    pub stays_until: Duration,
    /// It is not held before this, so that it can hear of a lost child.
    pub awake_until: Duration,
    pub surplus_since: Option<Duration>,
    /// Since its birth or exec.
    pub started: Duration,
    pub last_fork: Option<Duration>,
    forks: u32,
    pub last: Sample,
    /// The part of a core that it asks for, and the part that it gets.
    pub load: f32,
    pub rate: f32,
    pub growing: bool,
    pub polling: bool,
    /// Since when it has been mostly reading and writing.
    pub io_bound: Option<Duration>,
    /// A fork that fell asleep at once, as a pool's workers do, and has not been seen to wake.
    pub dormant: bool,
    was_roused: bool,
    verdict: Verdict,
    /// How long it last had to wait after an attempt to be away came to nothing.
    retry: Duration,
    /// Its CPU time when it last forked or exec'd. `None` until the next sample after a fork.
    work_began: Option<Duration>,
    window_began: Sample,
}

impl Process {
    pub fn new(now: Duration, pid: Pid, kind: KindId, place: Destination, last: Sample) -> Process {
        Process {
            pid,
            kind,
            place,
            state: State::Running,
            worker: false,
            master: false,
            spared: false,
            pinned: false,
            kept: false,
            chatter: Chatter::default(),
            stopped: false,
            arrived: now,
            stays_until: now,
            awake_until: now,
            retry: Duration::ZERO,
            surplus_since: None,
            started: now,
            last_fork: None,
            forks: 0,
            last,
            load: 1.0,
            rate: 1.0,
            growing: false,
            polling: false,
            io_bound: None,
            dormant: false,
            was_roused: false,
            verdict: Verdict::None,
            work_began: Some(last.cpu),
            window_began: last,
        }
    }

    pub fn is_home(&self) -> bool {
        self.place == Destination::Home
    }

    pub fn is_running(&self) -> bool {
        self.state == State::Running
    }

    pub fn is_busy(&self) -> bool {
        self.is_running() && self.load >= BUSY
    }

    pub fn is_on_trial(&self) -> bool {
        self.verdict == Verdict::OnTrial
    }

    pub fn is_launcher(&self, now: Duration) -> bool {
        !self.worker && self.last_fork.is_some_and(|forked| now < forked + LAUNCHING)
    }

    /// Others wait for it to hand out work, and its user for it to hear Ctrl-C.
    pub fn is_overseer(&self) -> bool {
        self.forks >= OVERSEEN
    }

    pub fn held_for(&self) -> Option<Reason> {
        if let State::Held { reason, .. } = self.state { Some(reason) } else { None }
    }

    /// What it is expected to grow to.
    pub fn expected_bytes(&self, kinds: &Kinds) -> u64 {
        self.last.memory_bytes.max(if self.master { 0 } else { kinds[self.kind].expected_bytes })
    }

    pub fn growth_bytes(&self, kinds: &Kinds) -> u64 {
        self.expected_bytes(kinds) - self.last.memory_bytes
    }

    /// Until it is sampled again, it is taken to fill a core.
    pub fn run(&mut self) {
        (self.state, self.last.at, self.surplus_since) = (State::Running, Duration::ZERO, None);
        (self.load, self.rate, self.growing, self.dormant) = (1.0, 1.0, false, false);
    }

    pub fn back_off(&mut self, now: Duration) {
        self.retry = (self.retry * 4).clamp(RETRIES[0], RETRIES[2]);
        (self.stays_until, self.pinned) = (now + self.retry, self.retry >= RETRIES[1] && self.is_home());
    }

    pub fn pin(&mut self, now: Duration) {
        self.retry = self.retry.max(RETRIES[1]);
        (self.stays_until, self.pinned) = (now + self.retry, true);
    }

    pub fn recalled(&mut self, now: Duration) {
        if now >= self.arrived + WORTHWHILE {
            self.retry = Duration::ZERO;
        }
        self.place = Destination::Home;
        self.back_off(now);
    }

    pub fn begin_trial(&mut self, now: Duration, kinds: &mut Kinds) {
        self.run();
        (self.verdict, self.started) = (Verdict::OnTrial, now);
        kinds.begin_trial(self.kind);
    }

    /// It stops running before a verdict, so another may take its place.
    pub fn end_trial(&mut self, kinds: &mut Kinds) {
        if self.is_on_trial() {
            self.verdict = Verdict::None;
            kinds.end_trial(self.kind);
        }
    }

    pub fn forked(&mut self, now: Duration, kinds: &mut Kinds) {
        (self.worker, self.dormant, self.work_began, self.last_fork) = (false, false, None, Some(now));
        self.forks = self.forks.saturating_add(1);
        self.conclude(Verdict::Short, kinds);
    }

    /// It was dormant, and is now as good as newly born. That it slept says nothing of its kind.
    pub fn rouse(&mut self, kinds: &mut Kinds) {
        (self.dormant, self.was_roused, self.verdict) = (false, true, Verdict::None);
        kinds[self.kind].forget_shorts();
    }

    /// It has ended or exec'd, having used `cpu`.
    pub fn leave_kind(&mut self, cpu: Duration, kinds: &mut Kinds) {
        let long = self.last_fork.is_none()
            && self.io_bound.is_none()
            && self.work_began.is_some_and(|began| cpu >= began + WORK);
        self.conclude(if long { Verdict::Long } else { Verdict::Short }, kinds);
        if self.worker && !self.master {
            // One giant must not count for ever. The living raise it again at their next sample.
            let expected_bytes = &mut kinds[self.kind].expected_bytes;
            *expected_bytes = self.last.memory_bytes.max(*expected_bytes / 20 * 19);
        }
    }

    pub fn observe(&mut self, now: Duration, sample: Sample, kinds: &mut Kinds) {
        // The first sample in a new place, or after a hold, has none to be compared with.
        let interval = if self.last.at.is_zero() { Duration::ZERO } else { sample.at.saturating_sub(self.last.at) };
        self.observe_habits(now, sample);
        if self.is_running() {
            let used = sample.cpu.saturating_sub(self.last.cpu);
            let rate = if interval.is_zero() { f32::from(sample.runnable) } else { used.div_duration_f32(interval) };
            let weight = if self.is_on_trial() { 1.0 } else { interval.div_duration_f32(RATE_SMOOTHING).min(1.0) };
            self.rate += (rate - self.rate) * weight;
            self.load = next_load(self.load, rate.max(f32::from(sample.runnable)));
            self.growing = sample.memory_bytes > self.last.memory_bytes;
            if sample.cpu >= *self.work_began.get_or_insert(sample.cpu) + WORK {
                (self.worker, self.dormant) = (true, false);
                self.conclude(if self.io_bound.is_some() { Verdict::Short } else { Verdict::Long }, kinds);
            } else if !sample.runnable && self.is_on_trial() {
                self.load = rate.min(self.load);
                self.dormant = self.kind.is_forked() && !self.was_roused;
                self.conclude(Verdict::Short, kinds);
            }
        }
        if self.worker && !self.master {
            kinds[self.kind].expected_bytes = kinds[self.kind].expected_bytes.max(sample.memory_bytes);
        }
        self.last = sample;
    }

    fn observe_habits(&mut self, now: Duration, sample: Sample) {
        let (before, cpu) = (self.window_began, sample.cpu.saturating_sub(self.window_began.cpu));
        if cpu < HABIT_WINDOW {
            return;
        }
        let in_kernel = sample.system.saturating_sub(before.system).div_duration_f32(cpu);
        self.polling = in_kernel >= POLLING_FRACTION && sample.memory_bytes <= before.memory_bytes;
        let waiting = sample.io_calls.saturating_sub(before.io_calls) as f32 * CALL_SECONDS
            + sample.io_bytes.saturating_sub(before.io_bytes) as f32 / LINK_BYTES_PER_SECOND;
        self.io_bound = (waiting >= IO_BOUND * cpu.as_secs_f32()).then(|| self.io_bound.unwrap_or(now));
        self.window_began = sample;
    }

    /// A process that waits or forks first, and computes later, gives both verdicts.
    fn conclude(&mut self, verdict: Verdict, kinds: &mut Kinds) {
        self.end_trial(kinds);
        if self.verdict != Verdict::Long && self.verdict != verdict {
            self.verdict = verdict;
            kinds[self.kind].record(verdict == Verdict::Long);
        }
    }
}
