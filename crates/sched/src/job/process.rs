//! One process as the scheduler sees it.

use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::local::Destination;

use super::Reason;
use super::kinds::{KindId, Kinds};
use super::meter::Meter;
use super::pools::Pool;
use super::spell::Spell;
use super::stall::Urgency;
use super::start::{Start, Venue};
use super::turn::Turn;

/// Such an image takes about as long to send as to set up, and does not queue behind larger ones.
const SMALL_IMAGE_BYTES: u64 = 4 << 20;
/// A process with this many living children is in charge of them: others wait for it to hand out work.
const MANY_CHILDREN: u32 = 4;
/// Such a process is still starting them if it has forked within this time.
const LAUNCHING: Duration = Duration::from_secs(1);
/// A process that would wait for home this many times as long as it computes does better on an oversubscribed home than away.
const IO_BOUND: f32 = 2.0;
/// Attempts to be away that come to nothing are repeated after four times as long each, from the first of these to the
/// last. From the second on, the process counts as pinned meanwhile.
const RETRIES: [Duration; 3] = [Duration::from_millis(10), Duration::from_millis(500), Duration::from_secs(15)];
/// A heavy start on a host is over after this much CPU time, or once it has loaded nothing for this long.
const START_AWAY: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(1));

#[derive(Clone, Debug, PartialEq)]
pub(super) enum State {
    Running,
    Held { since: Duration, reason: Reason, is_announced: bool },
    Moving { to: Destination, since: Duration, held_for: Option<Reason> },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Role {
    /// It has been held since its birth or exec, or since it was a sleeper.
    Newborn,
    /// It runs without a core of its own, until it shows which of the following it is.
    OnProbation,
    /// It fell asleep before it had done any work, as a pool's workers do.
    Sleeper,
    /// It started a child before it had done any work.
    Parent,
    /// It has computed for long, or its siblings say that it will. Only workers count against a job's cores at home.
    Worker,
}

/// How far a process has come towards showing that it computes for long.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Work {
    /// It has not forked or exec'd since it had used this much CPU time.
    Since(Duration),
    /// It has forked since its last sample.
    Interrupted,
    Shown,
}

pub(super) struct Process {
    pub pid: Pid,
    pub parent: Option<Pid>,
    pub kind: KindId,
    pub place: Destination,
    pub state: State,
    pub role: Role,
    pub meter: Meter,
    /// When it was born or exec'd, was last tried, or came to where it is.
    pub since: Duration,
    pub work: Work,
    pub start: Start,
    pub turn: Turn,
    pub children: u32,
    pub last_fork: Option<Duration>,
    /// It has started others of its own kind, so its size says nothing of theirs.
    pub starts_own_kind: bool,
    /// A signal has stopped it, so a core is of no use to it.
    pub is_stopped: bool,
    /// The terms on which it was last started, if that was to break a stall.
    pub urgency: Option<Urgency>,
    /// A host has paused it, and it was ordered away for that.
    pub has_outgrown_host: bool,
    /// It has a call to make that works only at home, and waits for the memory there.
    pub needs_home: bool,
    /// When it stops waiting for that, if there would be too little even without home's other jobs.
    pub comes_by: Option<Duration>,
    /// Shared memory does not move.
    pub bytes_left_at_home: u64,
    /// It is on its way home although that has no room, since waiting would not help or has not.
    pub comes_regardless: bool,
    /// It had waited for memory, at its full size, when it was last started.
    pub has_waited_for_room: bool,
    /// It was started or sent here against the guesses, which no longer count for it.
    pub is_on_trial: bool,
    /// The time in which its host has given it next to no CPU time.
    pub starved: Spell,
    /// Its last move failed on the way, and not for anything that keeps it at home.
    pub has_failed_on_host: bool,
    pub stays_until: Duration,
    /// When it began its program, while it starts in step with its pool: see `pools`.
    pub joined_pool: Option<Duration>,
    pub pool: Option<Pool>,
    /// It is not held before this, so that it can hear of a lost child.
    pub awake_until: Duration,
    /// Its size when that began.
    pub woken_at_bytes: u64,
    /// What calls home left of its speed when it was last away, and until when that is believed.
    pub tried_speed: Option<(f32, Duration)>,
    /// How long it had to wait after its last attempt to be away came to nothing.
    retry: Duration,
}

impl Process {
    pub fn new(
        now: Duration,
        pid: Pid,
        parent: Option<Pid>,
        kind: KindId,
        place: Destination,
        meter: Meter,
    ) -> Process {
        Process {
            pid,
            parent,
            kind,
            place,
            state: State::Running,
            role: Role::Parent,
            since: now,
            work: Work::Since(meter.cpu()),
            start: Start::Over,
            turn: Turn::default(),
            meter,
            children: 0,
            last_fork: None,
            starts_own_kind: false,
            is_stopped: false,
            urgency: None,
            has_outgrown_host: false,
            needs_home: false,
            comes_by: None,
            bytes_left_at_home: 0,
            comes_regardless: false,
            has_waited_for_room: false,
            is_on_trial: false,
            starved: Spell::default(),
            has_failed_on_host: false,
            stays_until: now,
            joined_pool: None,
            pool: None,
            awake_until: now,
            woken_at_bytes: 0,
            tried_speed: None,
            retry: Duration::ZERO,
        }
    }

    pub fn is_home(&self) -> bool {
        self.place == Destination::Home
    }

    pub fn is_running(&self) -> bool {
        self.state == State::Running
    }

    pub fn is_moving(&self) -> bool {
        matches!(self.state, State::Moving { .. })
    }

    pub fn held_for(&self) -> Option<Reason> {
        if let State::Held { reason, .. } = self.state { Some(reason) } else { None }
    }

    /// Whether it is let run for now, although it is held.
    pub fn has_turn(&self) -> bool {
        self.turn.under_way.is_some() && self.held_for().is_some()
    }

    /// Then it has no use for a core.
    pub fn sleeps_in_turn(&self) -> bool {
        self.has_turn() && self.turn.is_sampled() && !self.meter.is_runnable()
    }

    pub fn may_run(&self) -> bool {
        self.is_running() || self.has_turn()
    }

    /// Whether its job holds it, its host has paused it, or it cannot come home.
    pub fn lacks_room(&self) -> bool {
        self.held_for().is_some() || self.meter.is_paused() || self.needs_home
    }

    pub fn lacks_memory(&self) -> bool {
        matches!(
            self.state,
            State::Held { reason: Reason::Memory, .. } | State::Moving { held_for: Some(Reason::Memory), .. }
        )
    }

    /// Whether it takes part of a core where it is. A process that is making way for a sibling is back in a moment.
    pub fn uses_core(&self) -> bool {
        let is_active = self.is_running() || self.held_for() == Some(Reason::TimeSlice);
        is_active && !self.is_stopped && (self.role == Role::Worker || !self.is_home())
    }

    pub fn is_busy(&self) -> bool {
        self.uses_core() && self.meter.demand() >= 0.5
    }

    /// Whether its program's start is mostly calls, and it has not got through that yet.
    pub fn has_heavy_start(&self, kinds: &Kinds) -> bool {
        self.start.is_under_way() && kinds[self.kind].start.is_heavy()
    }

    /// Whether it is making such a start on a host. If that is cold, it mostly sleeps, and will want its core afterwards.
    pub fn is_starting_away(&self, kinds: &Kinds) -> bool {
        matches!(self.start, Start::Away(_))
            && kinds[self.kind].start.is_heavy()
            && self.meter.cpu() < START_AWAY.0
            && self.meter.settled_for < START_AWAY.1
    }

    /// Whether that start is for home to make: there are few, hosts cannot serve it, or none has yet shown whether they can.
    pub fn starts_at_home(&self, kinds: &Kinds) -> bool {
        let kind = &kinds[self.kind];
        self.has_heavy_start(kinds) && (kind.venue != Venue::Hosts || !kind.start.has_known_end())
    }

    pub fn starts_with_pool(&self) -> bool {
        self.joined_pool.is_some() && self.start.is_under_way()
    }

    /// A pool's workers are tried anew after they have all been held.
    pub fn has_slept_before_work(&self, kinds: &Kinds) -> bool {
        self.role == Role::Sleeper || self.role == Role::OnProbation && !kinds[self.kind].left_alone_until.is_zero()
    }

    pub fn has_many_children(&self) -> bool {
        self.children >= MANY_CHILDREN
    }

    pub fn is_launcher(&self, now: Duration) -> bool {
        self.has_many_children() && self.last_fork.is_some_and(|forked| now < forked + LAUNCHING)
    }

    pub fn is_io_bound(&self) -> bool {
        self.meter.cost_of_calls >= IO_BOUND
    }

    /// Something keeps it at home for now.
    pub fn is_pinned(&self, now: Duration) -> bool {
        self.is_home() && self.retry >= RETRIES[1] && now < self.stays_until
    }

    /// A launcher stays, since its children would only have to come back to exec.
    pub fn may_move(&self, now: Duration) -> bool {
        now >= self.stays_until && self.joined_pool.is_none() && !(self.is_home() && self.is_launcher(now))
    }

    /// The cores that it fills when nothing holds it up.
    pub fn threads(&self, kinds: &Kinds) -> f32 {
        let threads = if self.role == Role::Newborn { kinds[self.kind].threads } else { self.meter.demand() };
        threads.round().max(1.0)
    }

    /// The part of its speed at home that it would keep on a core of its own elsewhere.
    pub fn speed_away(&self, now: Duration) -> f32 {
        match self.tried_speed {
            _ if !self.is_home() => self.meter.speed_despite_calls(),
            Some((speed, until)) if now < until => speed,
            _ => 1.0 / (1.0 + self.meter.cost_of_calls),
        }
    }

    /// The memory that it has in a place, or would bring there. At home its family's is there in any case.
    pub fn bytes_at(&self, place: &Destination) -> u64 {
        match place {
            Destination::Home if self.is_home() => self.meter.own_bytes(),
            Destination::Home => self.meter.resident_bytes(),
            Destination::Node(_) => self.meter.movable_bytes(),
        }
    }

    /// What it would bring home, and fill there with the call that it has to make.
    pub fn bytes_to_return(&self) -> u64 {
        self.meter.resident_bytes().saturating_add(self.meter.call.bytes())
    }

    /// What it is expected to add to that. One that its host had to pause is far from done.
    pub fn growth_bytes(&self, kinds: &Kinds) -> u64 {
        self.growth_beyond(self.meter.own_bytes(), kinds)
    }

    /// The same where it is. Its siblings' size includes their files, and a guest's own are at home.
    pub fn growth_in_place_bytes(&self, kinds: &Kinds) -> u64 {
        let left_bytes = if self.is_home() { 0 } else { self.meter.left_bytes() };
        self.growth_beyond(self.meter.own_bytes().saturating_add(left_bytes), kinds)
    }

    fn growth_beyond(&self, bytes: u64, kinds: &Kinds) -> u64 {
        let like_siblings = if self.starts_own_kind { 0 } else { kinds[self.kind].bytes };
        let expected = if self.is_on_trial { like_siblings.min(kinds.stated_bytes) } else { like_siblings };
        let least = if self.meter.is_paused() { self.meter.own_bytes() / 4 } else { 0 };
        expected.saturating_sub(bytes).max(least)
    }

    /// Its growth, as far as it should keep the process from a place. A wrong guess there costs a pause and another move.
    pub fn likely_growth_bytes(&self, kinds: &Kinds) -> u64 {
        if self.meter.is_full_grown() { 0 } else { self.growth_bytes(kinds) }
    }

    /// What it has allocated and is about to touch, unless it is held.
    pub fn pledged_bytes(&self) -> u64 {
        let is_held = matches!(self.state, State::Moving { held_for: Some(_), .. })
            || self.held_for().is_some_and(|reason| reason != Reason::TimeSlice);
        if is_held || self.is_stopped { 0 } else { self.meter.pledge.bytes() }
    }

    /// Whether it is in a large read at home, which goes on although it is held.
    pub fn is_filling(&self) -> bool {
        self.is_home() && self.meter.pledge.filling_bytes() > 0
    }

    /// Whether it has begun its work, be that only since the last sample, and is not just waiting for its children.
    pub fn has_begun(&self) -> bool {
        match self.role {
            Role::Worker => self.children == 0 || !self.is_running() || self.lacks_room() || self.meter.is_runnable(),
            Role::Sleeper | Role::OnProbation => self.meter.is_runnable() || self.held_for() == Some(Reason::Memory),
            Role::Newborn | Role::Parent => false,
        }
    }

    /// Whether it has yet to take most of its memory, if it is like its siblings.
    pub fn is_immature(&self, kinds: &Kinds) -> bool {
        let may_work = matches!(self.role, Role::Worker | Role::Sleeper);
        may_work && self.likely_growth_bytes(kinds) > self.meter.own_bytes().max(SMALL_IMAGE_BYTES)
    }

    /// What its move has to send, besides what its family has in common.
    pub fn image_bytes(&self) -> u64 {
        let bytes = self.meter.own_bytes().min(self.meter.movable_bytes());
        // Much of what a start leaves is libraries, which hosts have, and tables of pointers, which compress well.
        // A young fork has copied whole pages for small changes, and only those travel.
        let is_young_fork = self.kind.is_forked() && self.is_home() && bytes <= 2 * SMALL_IMAGE_BYTES;
        (if self.start == Start::Fresh || is_young_fork { bytes / 6 } else { bytes }).max(128 << 10)
    }

    pub fn is_small(&self) -> bool {
        self.image_bytes() <= SMALL_IMAGE_BYTES
    }

    /// Whether it runs at home, be that on its way to a host.
    pub fn runs_at_home(&self) -> bool {
        self.is_home() && matches!(self.state, State::Running | State::Moving { held_for: None, .. })
    }

    /// The move that it was to make is off.
    pub fn stay(&mut self, now: Duration) {
        self.comes_regardless = false;
        if let State::Moving { held_for, .. } = self.state {
            self.state =
                held_for.map_or(State::Running, |reason| State::Held { since: now, reason, is_announced: true });
        }
    }

    /// One that has been ordered to move is held until it has.
    pub fn hold(&mut self, now: Duration, reason: Reason) {
        match &mut self.state {
            State::Moving { held_for, .. } => *held_for = Some(reason),
            state => *state = State::Held { since: now, reason, is_announced: false },
        }
    }

    /// One that has just got through a heavy start waits for a core like a newborn. Says whether this one does.
    pub fn hold_if_started(&mut self, now: Duration) -> bool {
        if self.start != Start::Ending {
            return false;
        }
        let may_leave = self.is_running() && !self.has_many_children() && !self.is_pinned(now);
        self.start = if may_leave { Start::Fresh } else { Start::Over };
        if may_leave {
            (self.role, self.since) = (Role::Worker, now);
            self.meter.restart(1.0);
            self.hold(now, Reason::Newborn);
        }
        may_leave
    }

    pub fn run(&mut self, kinds: &Kinds) {
        if self.held_for() != Some(Reason::TimeSlice) {
            self.meter.restart(self.threads(kinds));
        }
        (self.state, self.turn) = (State::Running, Turn::default());
        if self.start == Start::Fresh {
            self.start = Start::Over;
        }
        if self.role == Role::Newborn {
            self.role = Role::Worker;
        }
    }

    pub fn back_off(&mut self, now: Duration) {
        self.retry = (self.retry * 4).clamp(RETRIES[0], RETRIES[2]);
        self.stays_until = now + self.retry;
    }

    pub fn forget_failures(&mut self) {
        self.retry = Duration::ZERO;
    }

    /// Its next failure to move pins it.
    pub fn pin(&mut self) {
        (self.retry, self.has_failed_on_host) = (self.retry.max(RETRIES[1] / 4), false);
    }

    /// It had to come home. That is held against it unless its stay was long enough to be worth two moves.
    pub fn recalled(&mut self, now: Duration, move_time: Duration) {
        if now.saturating_sub(self.since + RETRIES[1]) >= move_time.saturating_mul(2) {
            self.forget_failures();
        }
        self.back_off(now);
    }
}
