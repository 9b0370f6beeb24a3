//! One process, and what its siblings tell of it.

use std::time::Duration;

use super::books::{CORE, HOME, Key, SiteId, Use};
use crate::job::{Reason, Sample};
use crate::smooth;

/// A process that computes for this long without forking needs a core.
pub(super) const WORK: Duration = Duration::from_millis(30);
const SMOOTHING: Duration = Duration::from_millis(400);
const FIRST_TURN: Duration = Duration::from_secs(1);
/// One that has computed for this long without growing is not expected to.
const FULL_GROWN: Duration = Duration::from_secs(10);
const BACK_OFF: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(20));
/// However much they wait for home, a core gets no more processes than this.
const MOST_PER_CORE: f32 = 8.0;
const LEAST_IMAGE_BYTES: i64 = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    /// `turn_from` is its CPU time when its turn began, if it has one.
    Waiting {
        reason: Reason,
        next_turn: Duration,
        turn_from: Option<Duration>,
    },
    Running,
    Moving {
        to: SiteId,
        waited_for: Option<Reason>,
    },
}

/// The processes that have exec'd one program, or those that they have forked.
#[derive(Default)]
pub(super) struct Kind {
    /// How many in a row have ended, slept or forked before they needed a core. `None` if the last one needed it.
    pub shorts: Option<i64>,
    pub is_known: bool,
    pub on_probation: i64,
    pub bytes: i64,
    pub threads: f32,
}

impl Kind {
    pub fn record(&mut self, is_long: bool) {
        (self.is_known, self.shorts) = (true, (!is_long).then(|| self.shorts.unwrap_or(0) + 1));
    }

    pub fn is_long(&self) -> bool {
        self.is_known && self.shorts.is_none()
    }

    /// Whether a newborn may run without a core.
    pub fn admits(&self) -> bool {
        !self.is_long() && self.on_probation < 2 + self.shorts.unwrap_or(0)
    }
}

pub(super) struct Process {
    pub key: Key,
    pub kind: usize,
    pub site: SiteId,
    pub state: State,
    pub is_on_probation: bool,
    /// It has had a core, or has shown that it needs one.
    pub has_begun: bool,
    pub has_children: bool,
    pub needs_home: bool,
    pub stays_until: Duration,
    pub back_off: Duration,
    pub last: Sample,
    pub has_baseline: bool,
    /// In cores: what it would use, and its threads that wait for home.
    pub load: f32,
    pub calling: f32,
    /// The size that its allocations announce, and its CPU time when it last allocated or grew.
    pub allocated_bytes: i64,
    pub grew_at_cpu: Duration,
    /// Its size when its last turn began.
    pub turn_bytes: i64,
    /// What is in the totals for it: where it is, and where it is going.
    pub counted: [(SiteId, Use); 2],
}

impl Process {
    pub fn new(key: Key, kind: usize, site: SiteId) -> Self {
        Self {
            key,
            kind,
            site,
            state: State::Running,
            is_on_probation: true,
            has_begun: false,
            has_children: false,
            needs_home: false,
            stays_until: Duration::ZERO,
            back_off: Duration::ZERO,
            last: Sample::default(),
            has_baseline: false,
            load: 1.0,
            calling: 0.0,
            allocated_bytes: 0,
            turn_bytes: 0,
            grew_at_cpu: Duration::ZERO,
            counted: Default::default(),
        }
    }

    pub fn own_bytes(&self) -> i64 {
        self.last.faults.saturating_mul(4096).min(self.last.resident_bytes).min(1 << 45) as i64
    }

    pub fn image_bytes(&self) -> i64 {
        self.own_bytes().max(LEAST_IMAGE_BYTES)
    }

    pub fn growth_bytes(&self, kind: &Kind) -> i64 {
        let is_full_grown = self.last.cpu >= self.grew_at_cpu + FULL_GROWN;
        let expected = if is_full_grown { 0 } else { kind.bytes.max(self.allocated_bytes) };
        (expected - self.own_bytes()).max(if self.last.is_paused { self.own_bytes() / 4 } else { 0 })
    }

    pub fn wants_core(&self) -> bool {
        self.load + self.calling >= 0.05
    }

    /// What it will use in a new place.
    pub fn expected_load(&self, kind: &Kind) -> i64 {
        (if self.has_begun { self.load + self.calling } else { kind.threads }).round().max(1.0) as i64 * CORE
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Waiting { turn_from: None, .. } | State::Moving { waited_for: Some(_), .. })
    }

    pub fn uses(&self, kind: &Kind) -> [(SiteId, Use); 2] {
        let bytes = if self.last.disk_bytes > 0 { 0 } else { self.own_bytes() };
        let (here, nothing) = (Use { processes: 1, bytes, ..Use::default() }, (self.site, Use::default()));
        let (cpu_ms, growth_bytes) = (self.last.cpu.as_millis().min(1 << 40) as i64, self.growth_bytes(kind));
        match self.state {
            State::Running if self.wants_core() && (self.has_begun || self.site != HOME) => {
                // Callers come back at random, so cores are all busy only if some of them queue.
                let load = ((self.load - 0.75 * self.calling).max(self.calling / MOST_PER_CORE) * CORE as f32) as i64;
                [(self.site, Use { load, busy: 1, cpu_ms, growth_bytes, ..here }), nothing]
            }
            State::Running if self.has_begun && bytes > 0 => [(self.site, Use { growth_bytes, ..here }), nothing],
            State::Running | State::Waiting { turn_from: Some(_), .. } => {
                [(self.site, Use { growth_bytes: (self.allocated_bytes - self.own_bytes()).max(0), ..here }), nothing]
            }
            State::Waiting { .. } => [(self.site, here), nothing],
            State::Moving { to, .. } => {
                let (load, growth_bytes) = (self.expected_load(kind), growth_bytes + self.own_bytes());
                let there = Use { processes: 1, load, busy: 1, cpu_ms, growth_bytes, ..Use::default() };
                [(self.site, Use { sending_bytes: self.image_bytes(), ..here }), (to, there)]
            }
        }
    }

    pub fn observe(&mut self, sample: Sample, kind: &mut Kind) {
        let (bytes_before, last) = (self.own_bytes(), std::mem::replace(&mut self.last, sample));
        if self.own_bytes() > bytes_before {
            self.grew_at_cpu = sample.cpu;
        }
        let interval = sample.at.saturating_sub(last.at);
        if std::mem::replace(&mut self.has_baseline, true) && !interval.is_zero() {
            let rate = |of: fn(&Sample) -> Duration| {
                of(&sample).saturating_sub(of(&last)).div_duration_f32(interval).min(1024.0)
            };
            let (used, calling) = (rate(|it| it.cpu.saturating_add(it.served)), rate(|it| it.waited));
            let threads = (sample.runnable.min(last.runnable).min(1024) as f32)
                .max((used + calling + rate(|it| it.queued)).min(1.0));
            let load = used.max(threads - calling);
            // Falling asleep frees a core at once, and waking takes it again.
            let is_sudden = (sample.runnable == 0 && load + calling < 0.05) || !self.wants_core();
            for (average, value) in [(&mut self.load, load), (&mut self.calling, calling)] {
                smooth(average, value, interval, if is_sudden { Duration::ZERO } else { SMOOTHING });
            }
        }
        let works = self.state == State::Running && sample.cpu >= WORK && !self.has_children;
        if !self.has_begun && (works || self.is_on_probation && sample.runnable == 0) {
            (self.has_begun, self.is_on_probation) = (works, false);
            kind.record(works);
        }
        if self.has_begun {
            // One giant must not count for ever.
            kind.bytes = self.own_bytes().max(self.allocated_bytes).max(kind.bytes - kind.bytes / 1024);
            if self.wants_core() {
                kind.threads += (self.load + self.calling - kind.threads) / 8.0;
            }
        }
    }

    pub fn wait(&mut self, now: Duration, reason: Reason) {
        (self.load, self.is_on_probation) = (self.load.max(1.0), false);
        match &mut self.state {
            State::Moving { waited_for, .. } => *waited_for = Some(reason),
            state => *state = State::Waiting { reason, next_turn: now + FIRST_TURN, turn_from: None },
        }
    }

    /// It has a core.
    pub fn run(&mut self, kind: &Kind) {
        (self.load, self.calling) = ((self.expected_load(kind) / CORE) as f32, 0.0);
        (self.state, self.has_begun, self.has_baseline, self.is_on_probation) = (State::Running, true, false, false);
        (self.last.is_paused, self.last.disk_bytes) = (false, 0);
    }

    pub fn back_off(&mut self, now: Duration) {
        self.back_off = (2 * self.back_off).clamp(BACK_OFF.0, BACK_OFF.1);
        self.stays_until = now + self.back_off;
    }
}
