//! Replays a log: lets the body run, checks each of its requests against the log, and answers them from it.
//!
//! The entries are taken strictly in order, so a thread waits at a call until its entry is the first. That keeps every order
//! between threads that anybody outside could have seen. Nothing is sent home until the log is used up.
//!
//! Threads may interleave differently from the first time. A reading of the time that nobody asks for is dropped, since a run
//! without it is as good. Any other difference ends the replay.

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::os::unix::fs::FileExt;

use anyhow::{Context, bail, ensure};
use roam_abi::shape::Arg;
use roam_abi::table::{self, Duty, Route};
use roam_faults::Bug;
use roam_image::window::Window;
use roam_net::pages::Memory;
use roam_os::clock::monotonic_ns;
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{Call, News, Order, Request};
use roam_protocol::replay::{self, Digest, Entry, Progress, ReplayPlan, Value};
use roam_protocol::sequence::SequenceCounter;

use super::computing::Pacer;
use super::wakes::Wakes;
use super::{Kept, Log, key_of};
use crate::body::thread::State;
use crate::body::{Body, Phase};
use crate::session::Meter;

pub const DIFFERS: &str = "its replay did not do what it had done before";
const MS: u64 = 1_000_000;
/// An entry waits this long for the thread before it, and a signal for its own thread, to get to a call.
const SETTLING_NS: u64 = MS;
/// So little computing may all have been before the previous entry.
const MOMENT_NS: u64 = 2 * MS;
const CHECK_PERIOD_NS: u64 = 50 * MS;
/// After so many checks in a row at which every thread was waiting, the replay has stalled.
const STALLED_CHECKS: u32 = 40;
/// An optional replay may use twice the CPU time of the entries that it has come to, and this much more.
const OPTIONAL_SLACK_NS: u64 = 1000 * MS;
const RACING_SLACK_NS: u64 = 10_000 * MS;
const STALLED: &str = "its replay stalled, with its threads in another order than before";
const TOO_LONG: &str = "its replay took more than twice as long as the first time";

pub struct Replay {
    entries: VecDeque<Entry>,
    /// How many there have been, with those that are left.
    received: u64,
    supply: Supply,
    /// When the first entry became that.
    first_since_ns: u64,
    /// The thread that the entry before it was for.
    previous: Option<Pid>,
    /// For each thread that has computed since its last entry, or the last rest: the first entry that paid for that.
    unchecked: HashMap<Pid, u64>,
    /// How many threads it had at the last look, and at which entry that was.
    threads: (usize, u64),
    /// The last such entry that one more thread has followed, and the last that a second has.
    born_at: Option<u64>,
    threaded_since: Option<u64>,
    wakes: Wakes,
    /// Threads that wait for their turn.
    waiting: HashMap<Pid, Asking>,
    /// The requests that would have gone home. One counts for as long as its thread has a call.
    calls: HashMap<Pid, Unsent>,
    /// Orders that home has given since the loss, which come after the log.
    later: Vec<Order>,
    is_stopped: bool,
    /// No CPU timer had the first time, or home would not have asked for a replay.
    pub has_timer_expired: Cell<bool>,
    /// The first thing that this host could not do for the body.
    pub trouble: Option<String>,
    room: Memory,
    pacer: Pacer,
    /// The body's CPU time at which the replay is given up.
    cpu_limit_ns: u64,
    /// Set if it is optional.
    patience: Option<Patience>,
    /// Set if its threads race.
    leash: Option<Leash>,
    /// When the next check is due, and the body's CPU time at the last.
    check: (u64, u64),
    idle_checks: u32,
    alarm_ns: u64,
}

/// Stricter limits, which hold all along the log.
struct Patience {
    cpu_limit_ns: u64,
    /// In all, not in a row.
    idle_checks: u32,
}

/// Limits the time from one request that matches the log to the next. A slower host may have all the work so far to catch up on.
#[derive(Default)]
struct Leash {
    /// In the entries that have been taken.
    computed_ns: u64,
    /// CPU time, and time in which no thread could go on, since the last such request.
    spent_ns: u64,
}

#[derive(PartialEq)]
enum Supply {
    More,
    Asked,
    Exhausted,
}

#[derive(Clone, Copy)]
enum Asking {
    Call(Notice),
    /// It is parked at an `rdtsc`.
    Cycles,
}

struct Unsent {
    request: Request,
    /// Its sequence number and count of withdrawals, once it has been found in the log.
    numbers: Option<(u64, u64)>,
}

impl Replay {
    pub fn new(room: Memory, leader: Tracee, plan: &ReplayPlan, used_ns: u64) -> Self {
        let patience = Patience { cpu_limit_ns: used_ns.saturating_add(OPTIONAL_SLACK_NS), idle_checks: 0 };
        let (entries, first_since_ns, waiting, calls, later, is_stopped, idle_checks, alarm_ns) = Default::default();
        let supply = Supply::More;
        Self {
            entries,
            received: 0,
            supply,
            first_since_ns,
            previous: None,
            unchecked: HashMap::new(),
            threads: (1, 0),
            born_at: None,
            threaded_since: None,
            wakes: Wakes::default(),
            has_timer_expired: Cell::new(false),
            trouble: None,
            waiting,
            calls,
            later,
            is_stopped,
            room,
            pacer: Pacer::new(leader, plan.manner),
            cpu_limit_ns: used_ns.saturating_add(plan.cpu_ns),
            patience: plan.is_optional.then_some(patience),
            leash: plan.is_racing.then(Leash::default),
            check: (0, used_ns),
            idle_checks,
            alarm_ns,
        }
    }

    /// Whether job control or a hold has stopped the process.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// None counts for one that has used all its CPU time, since that is not for being too fast.
    pub fn progress(&self) -> Progress {
        if self.check.1 <= self.cpu_limit_ns && !self.has_lost_the_log() { self.position() } else { Progress::NONE }
    }

    fn position(&self) -> Progress {
        let entries = self.taken();
        let unchecked_since = self.unchecked.values().copied().min().unwrap_or(entries);
        let Self { born_at, threaded_since, .. } = *self;
        let (woken_at, was_ahead) = (self.wakes.latest, self.pacer.is_ahead());
        Progress { entries, unchecked_since, woken_at, born_at, threaded_since, was_ahead }
    }

    fn count_threads(&mut self, count: usize) {
        let (before, at) = self.threads;
        if count > before {
            self.born_at = Some(at);
            if before == 1 {
                self.threaded_since = Some(at);
            }
        }
        self.threads = (count, self.taken());
    }

    fn taken(&self) -> u64 {
        self.received - self.entries.len() as u64
    }

    pub fn keeps_parked(&self, tid: Pid) -> bool {
        matches!(self.waiting.get(&tid), Some(Asking::Cycles)) || self.signals_at_once(tid)
    }

    /// A signal that came between two calls is given at the second. In a later try it is given after the first, in case
    /// the thread had looked at what the handler did before it made the second.
    fn signals_at_once(&self, tid: Pid) -> bool {
        let next = self.entries.iter().take(2).find(|entry| !matches!(entry, Entry::Computed(ns) if *ns < MOMENT_NS));
        self.pacer.manner.signals_early && next.is_some_and(|entry| is_signal(entry) && entry.thread() == Some(tid))
    }

    pub(super) fn next_call(&self) -> Option<Digest> {
        if let Some(Entry::Call { digest, .. }) = self.entries.front() { Some(*digest) } else { None }
    }

    pub fn keep_call(&mut self, tid: Pid, request: Request) {
        self.calls.insert(tid, Unsent { request, numbers: None });
    }

    /// Gives back an order that is to be obeyed at once.
    pub fn sort(&mut self, order: Order, pid: Pid) -> anyhow::Result<Option<Order>> {
        match order {
            Order::Replay(bytes) => {
                self.supply = if bytes.is_empty() { Supply::Exhausted } else { Supply::More };
                let entries = replay::decode(&bytes)?;
                self.received += entries.len() as u64;
                self.entries.extend(entries);
                self.note_progress();
            }
            Order::End(ended) if ended == pid => return Ok(Some(order)),
            Order::Look { .. } => return Ok(Some(order)),
            // Home waits to hear that it stands still.
            Order::Ping(_) if self.is_stopped => return Ok(Some(order)),
            _ => {
                // It may name a thread that is yet to be born, but all threads stop together.
                if let Order::JobStopped { stopped, .. } = order {
                    self.is_stopped = stopped;
                }
                self.later.push(order);
            }
        }
        Ok(None)
    }

    pub(super) fn take_input(&mut self, tid: Pid, key: u32) -> anyhow::Result<Value> {
        match self.pop() {
            Some(Entry::Input { tid: of, key: logged, value }) if (of, logged) == (tid, key) => Ok(value),
            _ => bail!(DIFFERS),
        }
    }

    /// Such an entry follows the reply that told of it, so its thread has no turn to wait for.
    pub(super) fn take_spared_load(&mut self, tid: Pid, address: u64) -> bool {
        let pauses = self.entries.iter().take_while(|entry| matches!(entry, Entry::Computed(_))).count();
        let is_next = matches!(self.entries.get(pauses),
            Some(&Entry::Input { tid: of, value: Value::SparedLoad(at), .. }) if (of, at) == (tid, address));
        is_next && (0..pauses).all(|_| self.pop_pause()) && self.pop().is_some()
    }

    pub(super) fn must_wait_for_cycles(&mut self, tid: Pid) -> bool {
        let is_next =
            matches!(self.entries.front(), Some(Entry::Input { tid: of, value: Value::Cycles(_), .. }) if *of == tid);
        if !is_next {
            self.waiting.insert(tid, Asking::Cycles);
        }
        !is_next
    }

    fn pop(&mut self) -> Option<Entry> {
        self.note_progress();
        self.previous = self.entries.front().and_then(Entry::thread);
        self.previous.and_then(|tid| self.unchecked.remove(&tid));
        self.entries.pop_front()
    }

    /// The same for an entry of computing or of rest.
    fn pop_pause(&mut self) -> bool {
        let allowed_ns = self.allowed_for_first_ns();
        self.patience.iter_mut().for_each(|it| it.cpu_limit_ns = it.cpu_limit_ns.saturating_add(allowed_ns));
        self.leash.iter_mut().for_each(|it| it.computed_ns = it.computed_ns.saturating_add(allowed_ns / 2));
        self.entries.pop_front().is_some()
    }

    fn allowed_for_first_ns(&self) -> u64 {
        if let Some(Entry::Computed(ns)) = self.entries.front() { ns.saturating_mul(2) } else { 0 }
    }

    /// For a planted bug: if the entry just taken was for a thread in a write, and few calls follow, the log ends before that
    /// write was made. Returns the thread, and how many of its calls are forgotten besides.
    fn forget_last_write(&mut self) -> Option<(Pid, usize)> {
        let tid = self.previous?;
        let later =
            self.entries.iter().filter(|it| matches!(it, Entry::Call { tid: of, .. } if *of == tid)).take(4).count();
        let is_write = |request: &Request| matches!(request, Request::Packet(it) if it.nr() == libc::SYS_write as u64);
        self.calls.get_mut(&tid).filter(|call| later < 4 && is_write(&call.request))?.numbers.take()?;
        (self.entries, self.supply) = (VecDeque::new(), Supply::Exhausted);
        Some((tid, later))
    }

    fn note_match(&mut self) {
        self.leash.iter_mut().for_each(|leash| leash.spent_ns = 0);
    }

    fn has_lost_the_log(&self) -> bool {
        let limit_ns = |leash: &Leash| {
            let computed_ns = leash.computed_ns.saturating_add(self.allowed_for_first_ns() / 2);
            computed_ns.saturating_mul(3).saturating_add(RACING_SLACK_NS)
        };
        !self.entries.is_empty() && self.leash.as_ref().is_some_and(|leash| leash.spent_ns > limit_ns(leash))
    }

    fn note_progress(&mut self) {
        (self.first_since_ns, self.idle_checks) = (monotonic_ns(), 0);
    }

    /// The thread that the first entry is for has asked for something else, or for nothing.
    fn skip_first(&mut self) -> anyhow::Result<()> {
        ensure!(matches!(self.pop(), Some(Entry::Input { value, .. }) if value.is_only_time()), DIFFERS);
        Ok(())
    }
}

fn is_signal(entry: &Entry) -> bool {
    matches!(entry, Entry::Order(order) if matches!(**order, Order::Signals { .. }))
}

impl Body {
    /// Keeps the thread waiting if what it gets for this call is in the log. Other calls concern only its own memory.
    pub(in crate::body) fn waits_for_turn(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<bool> {
        let Log::Replayed(replay) = &mut self.log else { return Ok(false) };
        let is_logged = match table::route(notice.nr, &notice.args) {
            Route::Deputy(_) | Route::Runner(Duty::Clock | Duty::CpuClock | Duty::Rusage | Duty::Times) => true,
            _ => notice.nr == libc::SYS_getrandom as u64,
        };
        if is_logged {
            replay.waiting.insert(tid, Asking::Call(notice));
            self.thread(tid)?.state = State::Notified(notice.id);
        }
        Ok(is_logged)
    }

    /// Deals with the first entry, or waits for something to happen.
    pub(in crate::body) async fn replay(&mut self) -> anyhow::Result<()> {
        ensure!(!self.replayed()?.has_timer_expired.get(), "one of its CPU timers expired in the replay");
        self.check_progress()?;
        let is_settling = self.is_settling()?;
        if !is_settling && self.take_entry().await? {
            if let Log::Replayed(replay) = &mut self.log {
                replay.pacer.drop_surplus(self.threads.len() as u64);
            }
            return Ok(());
        }
        let is_held_back = self.is_held_back();
        let (alarms, wakeup) = (&self.session.alarms, &self.handle.wakeup);
        let Log::Replayed(replay) = &mut self.log else { return Ok(()) };
        let look_ns = replay.pacer.next_look_ns().filter(|_| !is_held_back).unwrap_or(u64::MAX);
        let due_ns = if is_settling { replay.first_since_ns + SETTLING_NS } else { replay.check.0.min(look_ns) };
        if std::mem::replace(&mut replay.alarm_ns, due_ns) != due_ns {
            alarms.set(due_ns, wakeup)?;
        }
        wakeup.notified().await;
        Ok(())
    }

    /// The first time, a thread had usually done its work in memory before the next one heard from home. So they take turns.
    fn is_settling(&mut self) -> anyhow::Result<bool> {
        let replay = self.replayed()?;
        let (first, is_late) = (replay.entries.front(), monotonic_ns() >= replay.first_since_ns + SETTLING_NS);
        let own = first.and_then(Entry::thread);
        let awaited =
            [replay.previous.filter(|previous| Some(*previous) != own), own.filter(|_| first.is_some_and(is_signal))];
        for tid in awaited.into_iter().flatten().filter(|_| !is_late) {
            if self.threads.get(&tid).is_some_and(|thread| thread.call().is_none()) && self.asking(tid)?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn replayed(&mut self) -> anyhow::Result<&mut Replay> {
        if let Log::Replayed(replay) = &mut self.log { Ok(replay) } else { bail!("it is not being replayed") }
    }

    /// Returns false if the body has yet to get there.
    async fn take_entry(&mut self) -> anyhow::Result<bool> {
        let (count, replay) = (self.threads.len(), self.replayed()?);
        replay.count_threads(count);
        match replay.entries.front() {
            None if replay.supply == Supply::Exhausted => self.end_replay().await.map(|()| true),
            None => {
                if std::mem::replace(&mut replay.supply, Supply::Asked) == Supply::More {
                    self.handle.tell(News::WantsLog);
                }
                Ok(false)
            }
            Some(Entry::Pages { address, bytes }) => {
                let written = replay.room.file.write_all_at(bytes, *address);
                written.inspect_err(|error| replay.trouble = Some(format!("restoring its image: {error}")))?;
                Ok(replay.pop().is_some())
            }
            Some(Entry::Computed(_) | Entry::Rested) => Ok(self.has_caught_up()? && self.replayed()?.pop_pause()),
            Some(&Entry::Call { tid, digest }) => self.match_call(tid, digest).await,
            Some(Entry::Input { tid, key, value }) => {
                let (tid, key, is_cycles, is_timeout) =
                    (*tid, *key, matches!(value, Value::Cycles(_)), matches!(value, Value::TimedOut));
                match self.asking(tid)? {
                    Some(Asking::Call(notice)) if key_of(&notice) == key => self.on_call(tid, notice).await?,
                    Some(Asking::Cycles) if is_cycles => {
                        self.replayed()?.waiting.remove(&tid);
                        self.release(tid).await?
                    }
                    None if is_timeout && self.thread(tid)?.is_in_timed_wait(key) => self.time_out(tid).await?,
                    None if self.thread(tid)?.call().is_none() => return Ok(false),
                    _ => self.replayed()?.skip_first()?,
                }
                Ok(true)
            }
            Some(Entry::Order(_)) => {
                let Some(Entry::Order(order)) = self.replayed()?.pop() else { bail!("the log has changed") };
                if Bug::ReplayedWrite.is_planted()
                    && let Some((tid, later)) = self.replayed()?.forget_last_write()
                {
                    let counter = &mut self.thread(tid)?.sequence_counter;
                    (0..later).for_each(|_| _ = counter.next_call());
                    return Ok(true);
                }
                self.obey_again(*order).await.map(|()| true)
            }
            Some(Entry::Resumed(counters)) => {
                for (tid, counter) in counters.clone() {
                    self.thread(tid)?.sequence_counter = counter;
                }
                self.replayed()?.pop();
                if matches!(self.phase, Phase::Arriving) { self.run().await.map(|()| true) } else { Ok(true) }
            }
            Some(Entry::Mark) => bail!("home left a mark in the log"),
        }
    }

    /// With the first entry, which is one of computing or of rest.
    fn has_caught_up(&mut self) -> anyhow::Result<bool> {
        if self.is_held_back() {
            return Ok(false);
        }
        let (mut free, mut is_any_asking) = (Vec::new(), false);
        for tid in self.tids() {
            if self.asking(tid)?.is_some() {
                is_any_asking = true;
            } else if !self.threads[&tid].is_parked() && !self.threads[&tid].is_held() {
                free.push(self.tracee(tid)?);
            }
        }
        let Log::Replayed(replay) = &mut self.log else { return Ok(false) };
        let taken = replay.taken();
        replay.wakes.look(self.threads.values().map(|thread| thread.tracee().tid()), taken);
        let is_runnable = || self.handle.meter.borrow().as_ref().is_some_and(Meter::is_runnable);
        let Some(&Entry::Computed(ns)) = replay.entries.front() else {
            replay.unchecked.clear();
            return Ok(replay.pacer.has_rested(&free));
        };
        let unheld = self.threads.iter().filter(|(_, thread)| !thread.is_held());
        replay.unchecked = unheld.map(|(tid, _)| (*tid, *replay.unchecked.get(tid).unwrap_or(&taken))).collect();
        let paced_ns = ns.saturating_mul(replay.pacer.manner.pace_percent_at(replay.position())) / 100;
        Ok(replay.pacer.has_computed(paced_ns, free.len() as u64, is_any_asking, is_runnable))
    }

    /// The runner has parked the threads, or puts their calls off. So it means nothing if they stand still.
    fn is_held_back(&self) -> bool {
        self.is_suspended || !self.takes_calls()
    }

    /// A thread that has been parked since it called will call again.
    fn asking(&mut self, tid: Pid) -> anyhow::Result<Option<Asking>> {
        let asking = self.replayed()?.waiting.get(&tid).copied();
        let state = &self.threads.get(&tid).context(DIFFERS)?.state;
        Ok(asking.filter(|asking| match asking {
            Asking::Call(notice) => {
                matches!(state, State::Notified(id) if *id == notice.id) && self.threads[&tid].call().is_none()
            }
            Asking::Cycles => true,
        }))
    }

    async fn match_call(&mut self, tid: Pid, digest: Digest) -> anyhow::Result<bool> {
        match self.asking(tid)? {
            Some(Asking::Call(notice)) => return self.on_call(tid, notice).await.map(|()| true),
            Some(Asking::Cycles) => bail!(DIFFERS),
            None if self.thread(tid)?.call().is_none() => return Ok(false),
            None => {}
        }
        let (known, numbers, replay) = (self.known_digest(tid), self.thread(tid)?.number_call(), self.replayed()?);
        let unsent = replay.calls.get_mut(&tid).filter(|unsent| unsent.numbers.is_none()).context(DIFFERS)?;
        if known.unwrap_or_else(|| Digest::of_request(&unsent.request)) != digest && !Bug::UncheckedReplay.is_planted()
        {
            let Request::Packet(packet) = &unsent.request else { bail!(DIFFERS) };
            bail!("{DIFFERS}, in a call of {}", table::name(packet.nr()));
        }
        unsent.numbers = Some(numbers);
        replay.note_match();
        Ok(replay.pop().is_some())
    }

    /// The call's result, if the first time it was answered from what the host knew of home's files.
    pub(in crate::body) fn answer_again(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<Option<i64>> {
        let (tracee, replay) = (self.tracee(tid)?, self.replayed()?);
        if !matches!(replay.entries.front(), Some(Entry::Input { .. })) {
            return Ok(None);
        }
        let (Notice { nr, mut args, .. }, shape) = (*notice, table::shape(notice.nr, &notice.args).unwrap_or_default());
        replay.note_match();
        match replay.take_input(tid, key_of(notice))? {
            Value::Filled { result, bytes } if bytes.is_empty() => Ok(Some(result)),
            Value::Filled { result, bytes } => {
                let output = shape.iter().position(|arg| matches!(arg, Arg::Out(..))).context(DIFFERS)?;
                tracee.write(args[output], &bytes).map(|()| Some(result)).context(DIFFERS)
            }
            Value::Repeated { digest, result, outputs } => {
                args[shape.len()..].fill(0);
                let (packet, receipt) = self.pack_or_refuse(tid, nr, args)?.context(DIFFERS)?;
                let memory = Window { thread: &tracee, regions: None };
                ensure!(Digest::of(&packet.essence()) == digest && receipt.unpack(&outputs, &memory), DIFFERS);
                Ok(Some(result))
            }
            _ => bail!(DIFFERS),
        }
    }

    async fn time_out(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.replayed()?.pop();
        self.park(tid).await?;
        if self.thread(tid)?.take_wait().is_some() {
            let tracee = self.tracee(tid)?;
            tracee.set_registers(tracee.registers()?.after_call(-i64::from(libc::ETIMEDOUT)))?;
        }
        self.release(tid).await
    }

    /// All that is left of a move is that calls are withdrawn, and their numbers start afresh.
    async fn obey_again(&mut self, order: Order) -> anyhow::Result<()> {
        match order {
            Order::Run if matches!(self.phase, Phase::Arriving) => self.run().await,
            Order::Run => {
                self.threads.values_mut().for_each(|thread| thread.sequence_counter = SequenceCounter::default());
                Ok(())
            }
            Order::Freeze { standing, .. } => {
                self.replayed()?.waiting.clear();
                // Home has those, and would no longer know them by their numbers.
                self.replayed()?.calls.retain(|tid, _| !standing.contains(tid));
                self.withdraw_all(&standing).await?;
                self.release_all().await
            }
            Order::Signals { tid, .. } => {
                self.replayed()?.waiting.remove(&tid);
                self.obey(order, None).await
            }
            _ => self.obey(order, None).await,
        }
    }

    fn check_progress(&mut self) -> anyhow::Result<()> {
        if monotonic_ns() < self.replayed()?.check.0 {
            return Ok(());
        }
        let (cpu_ns, is_runnable, is_held_back) =
            (self.meter(Meter::cpu).cpu_ns, self.meter(|it| it.is_runnable()), self.is_held_back());
        let replay = self.replayed()?;
        let (_, before_ns) = std::mem::replace(&mut replay.check, (monotonic_ns() + CHECK_PERIOD_NS, cpu_ns));
        ensure!(cpu_ns <= replay.cpu_limit_ns, TOO_LONG);
        let is_idle = cpu_ns == before_ns && !is_runnable && !is_held_back;
        replay.idle_checks = if is_idle { replay.idle_checks + 1 } else { 0 };
        let spent_ns = if is_idle { CHECK_PERIOD_NS } else { cpu_ns.saturating_sub(before_ns) };
        replay.leash.iter_mut().filter(|_| !replay.entries.is_empty()).for_each(|leash| leash.spent_ns += spent_ns);
        ensure!(!replay.has_lost_the_log(), STALLED);
        let allowed_ns = replay.allowed_for_first_ns();
        if let Some(patience) = replay.patience.as_mut().filter(|_| !replay.entries.is_empty()) {
            patience.idle_checks += u32::from(replay.idle_checks > 1);
            ensure!(cpu_ns <= patience.cpu_limit_ns.saturating_add(allowed_ns), TOO_LONG);
            ensure!(patience.idle_checks <= STALLED_CHECKS / 4, STALLED);
        }
        match replay.entries.front() {
            Some(Entry::Input { value, .. }) if replay.idle_checks > 1 && value.is_only_time() => replay.skip_first(),
            Some(_) if replay.idle_checks > STALLED_CHECKS => bail!(STALLED),
            _ => Ok(()),
        }
    }

    /// The threads make anew what they were waiting with, and their waits get their timeouts.
    async fn end_replay(&mut self) -> anyhow::Result<()> {
        let kept = Kept::new(self.tracee(self.pid)?);
        let Log::Replayed(replay) = std::mem::replace(&mut self.log, Log::Kept(kept)) else {
            return Ok(());
        };
        self.park_all().await?;
        self.handle.tell(News::Replayed);
        for (tid, Unsent { request, numbers }) in replay.calls {
            match numbers {
                _ if self.threads.get(&tid).is_none_or(|thread| thread.call().is_none()) => {}
                // Home lets it in only if it had not had it.
                Some(numbers) => {
                    // It may have been waiting there for long.
                    self.thread(tid)?.overtaken.take_if(|wait| wait.is_due);
                    self.session.send_call(self.handle.epoch, Call::new(tid, numbers, request))
                }
                None => self.send_call(tid, request)?,
            }
        }
        for order in replay.later {
            self.take_order(order, None).await?;
        }
        self.release_all().await
    }
}
