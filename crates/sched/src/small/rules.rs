//! Who runs where. Each rule looks at the front of a list, so a decision costs the same in a job of any size.

use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::placement::Pressure;

use super::Scheduler;
use super::books::{CORE, HOME, SPARE, Site, SiteId};
use super::process::{Process, State, WORK};
use crate::LINK_BYTES_PER_SECOND;
use crate::job::{Order, Reason};

/// How far into a list a rule looks.
const FRONT: usize = 16;
/// A node sends this much at a time, or one image.
pub(super) const LINK_BYTES: i64 = 32 << 20;
/// A queue that has had no newcomer for this long, and no further core, is taken to be complete.
const SETTLED: Duration = Duration::from_millis(500);
/// A crowded place may get a core within this time.
const HESITATION: Duration = Duration::from_millis(300);
/// A guest that must leave waits this long for a core before it takes part of one.
const EVICTION_PATIENCE: Duration = Duration::from_secs(2);
/// A move to a shared core must make a process this many times faster, and this much more if it lasts as long as its work.
const WORTH_SHARING: (f32, f32) = (1.5, 10.0);
/// Turns take this part of home's cores, and so much of its memory.
const TURN_SHARE: f32 = 0.25;
const TURN_BYTES_PER_SECOND: f32 = 4e6;
/// All have a turn within this time, unless turns would be shorter than this.
const ROUND: (Duration, Duration) = (Duration::from_secs(4), Duration::from_millis(3));
/// When no process has got a core for this long, those that run may be waiting for the rest to grow.
const STANDSTILL: Duration = Duration::from_secs(20);

impl Scheduler {
    pub(super) fn free_the_stuck(&mut self) {
        for (_, pid) in Vec::from_iter(self.books.stuck.iter().take(FRONT).copied()) {
            let process = &self.books.processes[&pid];
            let fits_home = self.books.sites[HOME].spare_bytes(true) > self.bytes_needed(process, HOME);
            let (to, reason) = match process.needs_home {
                true => (fits_home.then_some(HOME), Reason::NativeCall),
                false => (self.find_place(process, |site| site.idle() >= SPARE), Reason::Memory),
            };
            to.into_iter().for_each(|to| self.start(pid, to, reason));
        }
    }

    pub(super) fn start_the_waiting(&mut self) {
        let mut passed = 0;
        while let Some(&(_, (_, pid))) = self.books.waiting.iter().nth(passed).filter(|_| passed < FRONT) {
            let (books, process) = (&self.books, &self.books.processes[&pid]);
            let (kind, State::Waiting { reason, .. }) = (&books.kinds[process.kind], process.state) else {
                unreachable!()
            };
            if !process.has_begun && kind.admits() {
                self.books.change(pid, |process, _| (process.state, process.is_on_probation) = (State::Running, true));
                self.orders.push(Order::Release(pid));
                continue;
            }
            let (threads, is_last_wave) = (self.cores_for(process), self.is_last_wave(process));
            let is_stalled = books.sites[HOME].used.busy == 0
                && (books.away.busy == 0 || reason == Reason::Memory)
                && books.now >= self.unsettled + SETTLED;
            let last_resort = is_stalled && process.site == HOME && books.sites[HOME].spare_bytes(true) > 0;
            let suits = |site: &Site| is_last_wave || site.idle() >= SPARE * i64::from(threads);
            let needs_core = process.has_begun || kind.is_long();
            match self.find_place(process, suits).or(last_resort.then_some(HOME)).filter(|_| needs_core) {
                Some(to) => self.start(pid, to, reason),
                None => passed += 1,
            }
        }
    }

    fn is_last_wave(&self, process: &Process) -> bool {
        let books = &self.books;
        books.waiting.len() as i64 * i64::from(self.cores_for(process)) <= books.cores
            && books.now >= self.unsettled + SETTLED
            && books.sites[process.site].used.sending_bytes < LINK_BYTES
            && !self.expects_cores(process)
    }

    pub(super) fn relieve_the_crowded(&mut self) {
        for (_, from) in Vec::from_iter(self.books.crowded.iter().take(FRONT).copied()) {
            let Some(process) = self.leaver(from) else { continue };
            let (here, load) = (&self.books.sites[from], process.expected_load(&self.books.kinds[process.kind]));
            let reason = match here.grant.pressure.filter(|_| from != HOME) {
                None => Reason::Load,
                Some(Pressure::Owner) => Reason::Owner,
                Some(Pressure::Memory) => Reason::Memory,
                Some(Pressure::Drain | Pressure::Shutdown) => Reason::Drain,
            };
            let has_waited = here.crowded_since.is_some_and(|since| self.books.now >= since + EVICTION_PATIENCE);
            let may_share = has_waited && (reason != Reason::Load || self.is_last_wave(process));
            let worth = WORTH_SHARING.0 + WORTH_SHARING.1 * move_seconds(process) / self.seconds_left(process);
            let suits = |site: &Site| {
                site.idle() >= load.min(i64::from(site.grant.cores) * CORE) - SPARE
                    || may_share && site.speed_with(load) >= worth * here.speed_with(0)
            };
            if let Some(to) = self.find_place(process, suits) {
                self.start(process.key.1, to, reason);
            }
        }
    }

    /// The process that a crowded place can best spare, once it has waited for a core as long as its move would take.
    pub(super) fn leaver(&self, from: SiteId) -> Option<&Process> {
        let (books, site) = (&self.books, &self.books.sites[from]);
        let must_go = from != HOME && site.grant.pressure.is_some();
        let gains = |process: &Process| {
            let wait = HESITATION + Duration::from_secs_f32(move_seconds(process).min(10.0));
            let pays = self.seconds_left(process) >= move_seconds(process) * site.speed_with(0);
            let has_waited = site.crowded_since.is_some_and(|since| books.now >= since + wait);
            process.has_begun && process.wants_core() && pays && has_waited && !self.is_at_birth
        };
        let youngest = site.running.iter().rev().take(4 * FRONT).map(|(_, pid)| &books.processes[pid]);
        youngest.filter(|it| books.now >= it.stays_until && (must_go || gains(it))).min_by_key(|it| it.last.cpu)
    }

    /// The emptiest place that suits the process and has its memory. Where it waits wins if a core is idle there.
    fn find_place(&self, process: &Process, suits: impl Fn(&Site) -> bool) -> Option<SiteId> {
        let (books, here) = (&self.books, &self.books.sites[process.site]);
        let may_move = books.now >= process.stays_until && here.used.sending_bytes < LINK_BYTES;
        let is_open = |id: &SiteId| {
            let site = &books.sites[*id];
            (if *id == process.site { process.state != State::Running } else { may_move })
                && site.grant.cores >= if *id == HOME { 1 } else { self.cores_for(process) }
                && site.spare_bytes(false) > self.bytes_needed(process, *id)
                && suits(site)
        };
        let own = (here.idle() >= SPARE).then_some(process.site);
        own.into_iter().chain(books.roomy.iter().take(FRONT).map(|(_, id)| *id)).find(is_open)
    }

    fn start(&mut self, pid: Pid, to: SiteId, reason: Reason) {
        self.started = self.books.now;
        let place = self.books.place_of(to);
        self.orders.extend(self.books.change(pid, |process, kind| {
            if process.site == to {
                process.run(kind);
                return Order::Release(pid);
            }
            process.state = State::Moving { to, waited_for: (process.state != State::Running).then_some(reason) };
            Order::Move(pid, place, reason)
        }));
    }

    pub(super) fn give_turns(&mut self) {
        let mut awake = 0;
        for (_, pid) in self.books.in_turn.clone() {
            let process = &self.books.processes[&pid];
            match process.state {
                State::Waiting { turn_from: Some(cpu), .. } if process.last.cpu >= cpu + self.turn_length() => {
                    self.end_turn(pid, process.own_bytes() - process.turn_bytes.max(4 << 20))
                }
                _ => awake += u32::from(process.wants_core()),
            }
        }
        let books = &self.books;
        let due = books.due_turns.iter().take(FRONT).take_while(|(at, _)| books.now >= self.next_turn.max(*at));
        let has_room = |pid: &Pid| {
            let process = &books.processes[pid];
            let site = &books.sites[process.site];
            site.spare_bytes(true) > self.bytes_needed(process, process.site) + site.used.bytes
        };
        let due = due.map(|(_, (_, pid))| *pid).filter(has_room).take(self.home_slots.saturating_sub(awake) as usize);
        Vec::from_iter(due).into_iter().for_each(|pid| self.begin_turn(pid));
    }

    fn turn_length(&self) -> Duration {
        ROUND
            .0
            .mul_f32(TURN_SHARE * self.home_slots as f32 / self.books.waiting.len().max(1) as f32)
            .clamp(ROUND.1, WORK)
    }

    pub(super) fn begin_turn(&mut self, pid: Pid) {
        self.books.change(pid, |process, _| {
            if let State::Waiting { turn_from: from @ None, .. } = &mut process.state {
                *from = Some(process.last.cpu);
                (process.has_baseline, process.turn_bytes) = (false, process.own_bytes());
            }
        });
        self.orders.push(Order::Release(pid));
    }

    pub(super) fn end_turn(&mut self, pid: Pid, taken_bytes: i64) {
        let now = self.books.now;
        let taken_bytes = if now < self.started + STANDSTILL { taken_bytes } else { 0 };
        let rest = self.turn_length().as_secs_f32() / (TURN_SHARE * self.home_slots.max(1) as f32);
        self.next_turn = self.next_turn.max(now)
            + Duration::from_secs_f32(rest.max(taken_bytes as f32 / TURN_BYTES_PER_SECOND).min(20.0));
        self.books.change(pid, |process, _| {
            if let State::Waiting { reason, .. } = process.state {
                process.wait(now, reason);
            }
        });
        self.orders.push(Order::Hold(pid));
    }

    /// One with more threads than a host has cores takes a whole host.
    pub(super) fn cores_for(&self, process: &Process) -> u32 {
        ((process.expected_load(&self.books.kinds[process.kind]) / CORE) as u32).min(self.outlook.host_cores.max(1))
    }

    pub(super) fn bytes_needed(&self, process: &Process, site: SiteId) -> i64 {
        process.growth_bytes(&self.books.kinds[process.kind])
            + if site == process.site { 0 } else { process.own_bytes() }
    }

    /// One that has outlived the others will go on for as long again.
    fn seconds_left(&self, process: &Process) -> f32 {
        let mean = self.lengths.1.checked_div(self.lengths.0).unwrap_or(self.horizon());
        mean.abs_diff(process.last.cpu).as_secs_f32()
    }

    /// A CPU time that no process has reached.
    pub(super) fn horizon(&self) -> Duration {
        match self.lengths.0 {
            0 => (self.most_cpu * 3 / 2).max(Duration::from_secs(10)),
            _ => self.most_cpu * 21 / 20,
        }
    }
}

fn move_seconds(process: &Process) -> f32 {
    process.image_bytes() as f32 / LINK_BYTES_PER_SECOND
}
