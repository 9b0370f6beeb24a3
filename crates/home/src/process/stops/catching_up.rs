//! Letting a held process catch up before it takes a signal.
//!
//! A process is held at its birth, at its exec, or as it wakes with a lock. Natively it is past such a point within
//! microseconds, so programs need not be ready for a signal there: they have yet to set their handler, or would die with the
//! lock. So the signal is put aside, and the process runs until it computes or waits for something. Then it gets the signal.
//!
//! It must not hear of anything that was done after the signal was sent, so its calls are traced meanwhile
//! (journal/bugs/signal-kills-held.md). Several signals come one by one, with time for each handler, as they were sent.
//!
//! A SIGINT or SIGQUIT for a whole group, or `roam kill`, natively reaches the children that the process would have had by then. So those
//! that it has while it catches up are its heirs: they get the signal too (journal/bugs/ctrl-c-misses-shells-child.md). And a forebear's
//! handler may delete unfinished files, so a doomed process makes none after that (journal/bugs/interrupted-make-keeps-targets.md).

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use roam_abi::cpu::{Registers, SignalInfo, signal_bit};
use roam_abi::errno::{ERESTARTNOINTR, ERESTARTSYS};
use roam_os::clock::now_ns;
use roam_os::procfs::{CoreTimes, Fields, Stat};
use roam_os::sendings;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::local::asks_to_end;
use tokio::time::Instant;

use crate::process::Process;
use crate::process::thread::Thread;
use crate::record::{Mail, Record};
use crate::trace::disposition::Action;
use crate::trace::fresh_files;
use crate::turns::Ticket;

/// A thread that has computed for this long without loading anything has started. Python's imports pause for 1 to 5 ms.
const STARTED_NS: u64 = 10_000_000;
/// One that is ready for its signals has started after this long, even if it goes on loading. Its work may be to read files.
const READY_NS: u64 = 30_000_000;
/// A body counts as behind for this long, as home hears of its CPU time too late. It cannot grow much in this time, so its return is short.
const STARTED_AWAY: Duration = Duration::from_millis(50);
/// For a signal that would kill it, a process counts as behind for this much CPU time after its hold. Python needs 25 ms to
/// set a handler. A body does so only while it is small, and its return short.
const UNREADY_NS: u64 = 100_000_000;
const SMALL_BYTES: u64 = 32 << 20;
/// A process that is kept from the CPU by others loses none of its time to catch up, until it is this much later.
const LONGEST_DELAY: Duration = Duration::from_secs(10);
/// A wait in the kernel that is shorter than this, as for a lock in a fork, counts as such a delay. A longer one may be for a hung server.
const LOCK_WAIT: Duration = Duration::from_millis(200);
/// A file that was changed this long before a signal was put aside may still be newer than the signal.
const SIGNAL_AGE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(5);
/// The most that a process catches up, which is enough for Python to import numpy while it shares a core.
const LONGEST_TURN: Duration = Duration::from_millis(900);
/// A signal that is fatal as things stand waits this long for a turn, and then only if a turn has saved some
/// process from it, or none is over yet.
const PATIENCE: Duration = Duration::from_secs(1);
/// A person is waiting for these, so they never wait for longer.
const KEYS: [i32; 2] = [libc::SIGINT, libc::SIGQUIT];
/// Real-time signals have to stay in order with those behind them, so only fatal ones are put aside.
const FIRST_REAL_TIME: i32 = 32;
/// The most signals that are put aside in one turn, which a fast timer would otherwise keep going for ever.
const MOST_SIGNALS: usize = 32;
const SLEEP_CLOCKS: [i32; 3] = [libc::CLOCK_REALTIME, libc::CLOCK_MONOTONIC, libc::CLOCK_BOOTTIME];
/// Of `/dev/null`, `/dev/urandom` and the like.
const MEMORY_DEVICES: u32 = 1;
/// The last word of a signal's details that the kernel carries. No signal that is put aside has a use for it.
const SPARE_WORD: usize = 5;

/// Marks a signal that was sent again. It is secret, so that nobody else can forge a code.
static RESENT: LazyLock<u32> = LazyLock::new(|| u32::from_ne_bytes(roam_net::random_bytes()) | 1);

#[derive(Default)]
pub struct CatchUp {
    debt: Debt,
    under_way: Option<Box<UnderWay>>,
    /// A call that is being skipped, and the registers with which its thread is to leave it.
    skipped: Option<Box<(Pid, Registers)>>,
    /// A thread whose `sigwaitinfo` may take a signal that was sent again.
    taker: Option<Pid>,
    /// Heirs that share its memory. Theirs waits for their exec, since a shell's handler drops a signal before that.
    vfork_heirs: BTreeMap<Pid, Legacy>,
}

/// The signals that a child has missed.
pub struct Legacy {
    signals: VecDeque<SignalInfo>,
    owed: Duration,
    process_group: Option<i32>,
}

/// How far a hold has put the process behind a native one.
#[derive(Clone, Copy, Default)]
enum Debt {
    #[default]
    None,
    HeldSince(Instant),
    /// It has been let go, at home or away, but may not have had the CPU yet. `cpu_ns` is what it had used in both places.
    Released {
        at: Instant,
        owed: Duration,
        cpu_ns: u64,
    },
    /// It has had a signal since, and comes back to catch up.
    Recalled(Duration),
    /// It may have heard of something that came after the signal that waits for it.
    Forfeited,
}

struct UnderWay {
    /// The thread that took the first signal.
    tid: Pid,
    signals: VecDeque<SignalInfo>,
    /// How many it has had, counting those that have been sent again.
    count: usize,
    ticket: Ticket,
    /// How long its turn may last. That is never longer than it was kept waiting.
    owed: Duration,
    stage: Stage,
    sent_after: SystemTime,
    /// It has seen a file that has changed since, and so gets its signals before it can act on that.
    has_news: bool,
    /// The signals that may have been for this process alone.
    aimed: u64,
    /// The group that the others were for.
    process_group: Option<i32>,
    /// So many at the front of `signals` are its parent's.
    inherited: usize,
}

enum Stage {
    Waiting {
        impatient_at: Option<Instant>,
    },
    Running {
        until: Instant,
        next_look: Instant,
        runnable_at: Instant,
        began_at_ns: u64,
        loaded_at_ns: u64,
        unready_at_ns: u64,
    },
}

impl Stage {
    fn running(tid: Pid, owed: Duration) -> Stage {
        let (now, cpu_ns) = (Instant::now(), cpu_ns(tid));
        Stage::Running {
            until: now + owed,
            next_look: now + POLL,
            runnable_at: now + owed,
            began_at_ns: cpu_ns,
            loaded_at_ns: cpu_ns,
            unready_at_ns: cpu_ns,
        }
    }
}

/// What a call means for a thread that is catching up.
enum Step {
    Loads,
    GoesOn,
    /// It waits for something. The signals come while it does.
    Waits,
    /// The signals have to come first. The call is not made, and has this result.
    Skip(i64),
}

impl CatchUp {
    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    /// Only one thread is watched, so the others stay parked meanwhile.
    pub fn keeps_parked(&self, tid: Pid) -> bool {
        self.under_way.as_ref().is_some_and(|it| it.tid != tid) && !self.vfork_heirs.contains_key(&tid)
    }

    /// What this thread leaves to a child that it has just had.
    pub fn legacy(&self, parent: Pid) -> Option<Legacy> {
        let it = self.under_way.as_ref().filter(|it| it.tid == parent)?;
        let signals = it.signals.iter().filter(|info| it.aimed & signal_bit(info.signal()) == 0).copied().collect();
        Some(Legacy { signals, owed: it.cpu_time_left(), process_group: it.process_group })
    }

    pub fn keep_until_exec(&mut self, child: Pid, legacy: Option<Legacy>) {
        self.vfork_heirs.extend(legacy.map(|legacy| (child, legacy)));
    }

    /// For a vfork child that has exec'd or died.
    pub fn take_legacy(&mut self, child: Pid) -> Option<Legacy> {
        self.vfork_heirs.remove(&child)
    }

    pub fn follows(&self, tid: Pid) -> bool {
        self.under_way.as_ref().is_some_and(|it| it.tid == tid)
            || self.skipped.as_ref().is_some_and(|call| call.0 == tid)
            || self.taker == Some(tid)
    }

    pub fn next_look(&self) -> Option<Instant> {
        match self.under_way.as_ref()?.stage {
            Stage::Waiting { impatient_at } => impatient_at,
            Stage::Running { next_look, .. } => Some(next_look),
        }
    }

    /// For a thread that is entering a call, and has a signal to take. `result` may ask the kernel to make the call again.
    pub fn skip(&mut self, thread: &Tracee, registers: Registers, result: i64) -> io::Result<()> {
        self.skipped = Some(Box::new((Pid(thread.tid()), Registers { rax: result as u64, ..registers })));
        thread.set_registers(registers.outside_call())
    }

    /// For a thread that is leaving a call.
    pub fn finish_call(&mut self, thread: &Tracee) -> io::Result<()> {
        if let Some(it) = self.under_way.as_mut().filter(|it| it.tid.0 == thread.tid() && !it.has_news) {
            it.has_news = fresh_files::has_found_one(thread, &thread.registers()?, it.sent_after);
        }
        if self.taker.take_if(|tid| tid.0 == thread.tid()).is_some() {
            restore_taken(thread)?;
        }
        self.skipped.take_if(|call| call.0.0 == thread.tid()).map_or(Ok(()), |call| thread.set_registers(call.1))
    }
}

/// The details with which a signal is sent again. The kernel takes only some codes from the keeper, so the true one travels
/// with them. Nothing is kept here, since no stop tells when a signal is discarded, or taken by `sigwait` or a signalfd.
fn as_resent(info: SignalInfo) -> SignalInfo {
    let mut copy = info.with(libc::SI_QUEUE, info.errno());
    copy.0[SPARE_WORD] = u64::from(*RESENT) << 32 | u64::from(info.code() as u32);
    copy
}

fn as_first_sent(mut info: SignalInfo) -> Option<SignalInfo> {
    let word = std::mem::take(&mut info.0[SPARE_WORD]);
    ((info.code(), word >> 32) == (libc::SI_QUEUE, u64::from(*RESENT))).then(|| info.with(word as i32, info.errno()))
}

/// For a thread that is leaving `sigwaitinfo`, which makes no stop for its signal.
fn restore_taken(thread: &Tracee) -> io::Result<()> {
    let call = thread.registers()?;
    let (has_taken, address) =
        (call.call() == Some(libc::SYS_rt_sigtimedwait as u64) && call.result() > 0, call.args()[1]);
    let info = thread.read_words(address).ok().filter(|_| has_taken).map(SignalInfo).and_then(as_first_sent);
    info.map_or(Ok(()), |info| thread.write_words(address, &info.0))
}

/// For a thread that has stopped for a signal. Makes one that was sent again look as it did at first, and says whether it is one.
pub fn restore_resent(thread: &Tracee) -> io::Result<bool> {
    as_first_sent(thread.signal_info()?).map_or(Ok(false), |info| thread.set_signal_info(info).map(|()| true))
}

impl Process {
    /// A thread at home has stopped for a signal. Returns true if that has been put aside.
    pub fn put_aside(&mut self, tid: Pid, action: Action, is_asleep: bool) -> io::Result<bool> {
        if restore_resent(&self.thread(tid)?.tracee)? {
            return Ok(false);
        }
        // The job cannot know when a key was pressed, so it does not matter what the process has heard since.
        let is_key = !matches!(self.catch_up.debt, Debt::None) && {
            let info = self.thread(tid)?.tracee.signal_info()?;
            action == Action::Handle && self.is_ctrl_c(&info)
        };
        if is_key && matches!(self.catch_up.debt, Debt::Forfeited) {
            self.catch_up.debt = Debt::Recalled(LONGEST_TURN);
        }
        let is_behind = self.catch_up.is_under_way() || self.is_behind_for(action);
        if !is_behind {
            self.catch_up.debt = Debt::None;
            return Ok(false);
        }
        let thread = self.thread(tid)?;
        let (tracee, group) = (thread.tracee.clone(), thread.group);
        let info = tracee.signal_info()?;
        // One that only the hold has unblocked goes back into its queue.
        let is_blocked = !is_asleep && tracee.mask()? & signal_bit(info.signal()) != 0;
        if action == Action::Ignore || is_blocked {
            return Ok(false);
        }
        let is_full = self.catch_up.under_way.as_ref().is_some_and(|it| it.count >= MOST_SIGNALS);
        // A listing that has not filled its buffer looks as if it was cut short, but has waited for nothing.
        let is_asleep = is_asleep && tracee.registers()?.call() != Some(libc::SYS_getdents64 as u64);
        let is_napping =
            is_fatal(action) && is_nap(&tracee, &tracee.registers()?, self.time_owed(action).unwrap_or_default());
        let has_waited = !is_napping && (is_asleep || !is_key && has_listened(&tracee)?);
        let is_due = !is_behind || is_full || has_waited || !can_wait(info, action, group);
        if is_due || group != self.pid || !self.begin_catching_up_for(tid, action) {
            // Its reader may have died of the signal that natively would have ended this process at the same moment.
            let is_doomed = |it: &UnderWay| {
                it.tid == tid && tracee.mask().is_ok_and(|blocked| it.signals_that_are_fatal(self.pid) & !blocked != 0)
            };
            let is_dropped =
                info.signal() == libc::SIGPIPE && self.catch_up.under_way.as_deref().is_some_and(is_doomed);
            if let Some(earlier) = self.catch_up.under_way.as_mut().and_then(|it| it.swap_for_earlier(info)) {
                tracee.set_signal_info(earlier)?;
            }
            self.catch_up.debt = Debt::None;
            return self.end_catching_up().map(|()| is_dropped);
        }
        let is_for_group = self.is_for_group(info);
        for it in self.catch_up.under_way.iter_mut() {
            it.signals.push_back(info);
            it.count += 1;
            it.aimed |= if is_for_group { 0 } else { signal_bit(info.signal()) };
            if let Stage::Waiting { impatient_at } = &mut it.stage {
                impatient_at.get_or_insert(Instant::now() + PATIENCE);
            }
        }
        Ok(true)
    }

    /// Only for those by which a user ends a command. Any other would kill a script's first helper, which natively has long ended.
    fn is_for_group(&self, info: SignalInfo) -> bool {
        let (signal, is_key) = (info.signal(), KEYS.contains(&info.signal()));
        match info.code() {
            libc::SI_KERNEL => is_key,
            libc::SI_USER if is_key && sendings::was_for_group(self.pid.0, signal) => true,
            libc::SI_USER => (is_key || signal == libc::SIGTERM) && self.job.broadcast.has_just_sent(self.pid, signal),
            _ => false,
        }
    }

    /// For a thread that is about to be parked, after which nothing shows what its last call was.
    pub fn note_last_call(&mut self, tid: Pid) -> io::Result<()> {
        let is_behind = self.record.is_held_here() || !matches!(self.catch_up.debt, Debt::None);
        let thread = self.threads.at(tid)?;
        let has_heard = || {
            io::Result::Ok(
                has_listened(&thread.tracee)? && !is_nap(&thread.tracee, &thread.tracee.registers()?, LONGEST_TURN),
            )
        };
        if is_behind && thread.slot.is_none() && has_heard()? && thread.is_due_a_signal() {
            self.catch_up.debt = Debt::Forfeited;
        }
        Ok(())
    }

    /// A deputy thread has stopped for a signal. Returns true if the process has to come home and catch up first.
    pub fn must_catch_up_at_home(&mut self, tid: Pid, action: Action) -> io::Result<bool> {
        let owed = match self.catch_up.debt {
            Debt::Released { at, owed, .. } if at.elapsed() < owed.min(STARTED_AWAY) => self.time_owed(action),
            Debt::Released { .. } if is_fatal(action) && self.is_young_body() => self.time_owed(action),
            // The halt for its return lets it stop for the signal once more.
            Debt::Recalled(owed) if self.halting => Some(owed),
            _ => None,
        };
        let Some(owed) = owed else { return Ok(false) };
        let thread = self.threads.at(tid)?;
        let call = thread.slot.as_ref().and_then(|slot| slot.posted.as_ref());
        let has_listened = call.is_some_and(|call| listening(&thread.tracee, call.packet.nr(), call.args).is_some());
        let must = self.record.is_away() && !has_listened && can_wait(thread.tracee.signal_info()?, action, self.pid);
        self.catch_up.debt = if must { Debt::Recalled(owed) } else { Debt::None };
        Ok(must)
    }

    fn is_young_body(&self) -> bool {
        self.is_behind_for(Action::Terminate) && self.record.resident_bytes() < SMALL_BYTES
    }

    /// Returns false if it is not behind.
    pub fn begin_catching_up(&mut self, tid: Pid) -> bool {
        self.begin_catching_up_for(tid, Action::Handle)
    }

    fn begin_catching_up_for(&mut self, tid: Pid, action: Action) -> bool {
        // Other threads that are running may have heard of something since the signal was sent.
        let is_still = |thread: &Thread| thread.is_parked() || thread.is_held() || thread.resumed.is_some();
        let is_held = self.record.is_held_here();
        if !self.threads.iter().all(|(other, thread)| *other == tid || is_held && is_still(thread)) {
            return self.catch_up.is_under_way();
        }
        self.threads.interrupt(|thread| thread.tracee.tid() != tid.0 && thread.resumed.is_some());
        if let (None, Some(owed)) = (&self.catch_up.under_way, self.time_owed(action)) {
            self.catch_up.under_way = Some(Box::new(self.join_line(tid, owed)));
        }
        self.catch_up.is_under_way()
    }

    fn join_line(&self, tid: Pid, owed: Duration) -> UnderWay {
        UnderWay {
            tid,
            signals: VecDeque::new(),
            count: 0,
            ticket: self.job.turns.join(&self.record),
            owed,
            stage: Stage::Waiting { impatient_at: Some(Instant::now() + PATIENCE) },
            sent_after: SystemTime::now() - SIGNAL_AGE,
            has_news: false,
            aimed: 0,
            process_group: process_group(tid),
            inherited: 0,
        }
    }

    /// For a newborn. It may set its handlers first, and a short helper may end. But bash goes on after a key unless its
    /// child dies of that, so a key comes before any effect.
    pub fn inherit_signals(&mut self, legacy: Option<Legacy>) {
        let Some(Legacy { signals, owed, process_group }) = legacy.filter(|it| !it.signals.is_empty()) else { return };
        let (count, line) = (signals.len(), self.join_line(self.pid, owed));
        let has_news = signals.iter().any(|info| KEYS.contains(&info.signal()));
        self.catch_up.under_way =
            Some(Box::new(UnderWay { signals, count, has_news, process_group, inherited: count, ..line }));
    }

    /// For a signal that would kill it, the time since its release counts too. It may have spent that waiting for a core or a link.
    fn time_owed(&self, action: Action) -> Option<Duration> {
        let owed = match self.catch_up.debt {
            Debt::None | Debt::Forfeited => return None,
            Debt::HeldSince(since) => since.elapsed(),
            Debt::Released { at, owed, .. } if is_fatal(action) => owed + at.elapsed(),
            Debt::Released { owed, .. } | Debt::Recalled(owed) => owed,
        };
        Some(owed.min(LONGEST_TURN))
    }

    pub fn is_behind_for(&self, action: Action) -> bool {
        let Some(owed) = self.time_owed(action) else { return false };
        let Debt::Released { at, cpu_ns: before, .. } = self.catch_up.debt else { return true };
        let (longest, most_ns) = if is_fatal(action) { (LONGEST_DELAY, UNREADY_NS) } else { (owed, STARTED_NS) };
        at.elapsed() < longest && self.cpu_ns_everywhere().saturating_sub(before) < most_ns.min(owed.as_nanos() as u64)
    }

    fn cpu_ns_everywhere(&self) -> u64 {
        cpu_ns(self.pid).saturating_add(self.record.away().cpu_ns)
    }

    fn released(&self, owed: Duration) -> Debt {
        Debt::Released { at: Instant::now(), owed, cpu_ns: self.cpu_ns_everywhere() }
    }

    fn note_debt(&mut self) {
        let owed = self.time_owed(Action::Terminate).unwrap_or_default();
        self.catch_up.debt = match self.catch_up.debt {
            Debt::HeldSince(_) | Debt::Forfeited if self.record.is_held_here() => return,
            // A second hold, as at an exec, adds to what the first has cost.
            _ if self.placing.is_held_as_newborn() => {
                // Without it, only a key is known to be for a group.
                let _ = sendings::watch();
                let earlier = if self.is_behind_for(Action::Terminate) { owed } else { Duration::ZERO };
                Debt::HeldSince(Instant::now() - earlier)
            }
            // Placement's turns are far less than it would have had natively.
            Debt::HeldSince(_) if !self.record.is_away() && self.placing.has_turn() => return,
            Debt::HeldSince(_) => self.released(owed),
            _ => return,
        };
    }

    /// Begins the process's turn when that has come, and ends it when it is over.
    pub fn go_on_catching_up(&mut self) -> io::Result<()> {
        self.note_debt();
        let (Some(it), now) = (&mut self.catch_up.under_way, Instant::now()) else { return Ok(()) };
        let (tid, signals, owed) = (it.tid, it.all_signals(), it.owed);
        let lacks_only_a_core = || self.placing.is_held_as_newborn() || self.placing.is_held_for_core_limit();
        let is_over = match &mut it.stage {
            // One that placement has let go has a core of its own.
            Stage::Waiting { .. } if it.ticket.is_called() || !self.record.is_held_here() => {
                it.stage = Stage::running(tid, it.owed);
                false
            }
            Stage::Waiting { impatient_at } => {
                let (survived, untried) = (self.job.turns.survived.get(), !self.job.turns.tried.get());
                let keys = KEYS.into_iter().map(signal_bit).sum::<u64>();
                let worth_waiting = if it.inherited == 0 { (survived | untried) & !keys } else { 0 };
                let is_impatient = impatient_at.take_if(|at| *at <= now).is_some();
                if is_impatient && signals & untried != 0 {
                    *impatient_at = Some(now + PATIENCE);
                }
                is_impatient && (it.signals.is_empty() || it.signals_that_are_fatal(self.pid) & !worth_waiting != 0)
            }
            Stage::Running { next_look, .. } if now < *next_look => false,
            Stage::Running { until, next_look, runnable_at, began_at_ns, loaded_at_ns, unready_at_ns } => {
                let (cpu_ns, is_ready) = (cpu_ns(tid), fatal_among(signals, self.pid) == 0);
                (*next_look, *unready_at_ns) = (now + POLL, if is_ready { *unready_at_ns } else { cpu_ns });
                // One that waits for memory, a full pipe or a lock would only keep the line waiting too.
                let is_stuck = || match self.threads.get(&tid).is_some_and(Thread::is_held) {
                    true => self.record.is_held_here() && !lacks_only_a_core(),
                    false => is_in_state(tid, &["S"]),
                };
                // A shell must get past its fork, where it would keep a signal from its child.
                let needs_time = !is_ready || signals & !it.aimed != 0;
                let mut is_kept_from_cpu = || {
                    let has_time_left = Duration::from_nanos(cpu_ns.saturating_sub(*began_at_ns)) < owed;
                    if is_in_state(tid, &["R", "t"]) || !self.catch_up.vfork_heirs.is_empty() {
                        *runnable_at = now;
                    }
                    let is_delayed = *runnable_at == now || now < *runnable_at + LOCK_WAIT && is_in_state(tid, &["D"]);
                    needs_time && has_time_left && now < *until + LONGEST_DELAY && is_delayed
                };
                // Once a sibling has shown that it pays, a pause between two loads is not taken for the end of its start.
                // An heir's parent has survived too, which shows nothing.
                let is_hopeful = !is_ready && it.inherited == 0 && self.job.turns.survived.get() & signals != 0;
                let pause_ns = if is_hopeful { UNREADY_NS } else { STARTED_NS };
                (now >= *until && !is_kept_from_cpu())
                    || cpu_ns >= loaded_at_ns.saturating_add(pause_ns).min(unready_at_ns.saturating_add(READY_NS))
                    || (is_ready && is_stuck())
            }
        };
        let has_turn = matches!(it.stage, Stage::Running { .. });
        if is_over {
            return self.send_next_signal().map(drop);
        }
        // An exec, the end of a heavy start or the job's limit on cores has it held anew.
        if has_turn && lacks_only_a_core() {
            self.placing.wake();
            if !self.record.is_held_here() {
                self.record.post(Mail::Holding);
            }
        }
        Ok(())
    }

    /// For a thread that is entering a call.
    pub fn catch_up_with_call(&mut self, tid: Pid) -> io::Result<()> {
        let Some(it) = self.catch_up.under_way.as_mut().filter(|it| it.tid == tid) else { return Ok(()) };
        let tracee = self.threads.at(tid)?.tracee.clone();
        let registers = tracee.registers()?;
        for info in it.take_blocked_real_time(&tracee, &registers) {
            tracee.queue_signal(self.pid.0, &as_resent(info), false)?;
        }
        if registers.call() == Some(libc::SYS_rt_sigtimedwait as u64) {
            self.catch_up.taker = Some(tid);
        }
        let result = match (it.step(&self.record, &tracee, &registers)?, &mut it.stage) {
            (Step::Loads, Stage::Running { loaded_at_ns, .. }) => {
                *loaded_at_ns = cpu_ns(tid);
                return Ok(());
            }
            (Step::Loads | Step::GoesOn, _) => return Ok(()),
            (Step::Skip(result), _) => Some(result),
            (Step::Waits, _) => None,
        };
        // A call is skipped only for a signal that the thread will take, and is not made while more are to come.
        let is_due = self.send_next_signal()?;
        if let Some(result) = result.or(self.catch_up.is_under_way().then_some(-ERESTARTNOINTR)).filter(|_| is_due) {
            self.catch_up.skip(&tracee, registers, result)?;
        }
        Ok(())
    }

    /// Sends what was put aside, as far as the first signal that the thread does not block. Returns whether it has one to take.
    fn send_next_signal(&mut self) -> io::Result<bool> {
        let mut is_due = false;
        while let Some(it) = self.catch_up.under_way.as_mut() {
            let (tid, status) = (it.tid, Fields::of(it.tid.0, "status"));
            is_due |= status.is_ok_and(|status| status.number("SigPnd", 16) & !status.number("SigBlk", 16) != 0);
            if is_due && !it.signals.is_empty() {
                it.stage = Stage::running(tid, it.owed);
                break;
            }
            match it.next_signal() {
                Some(info) => is_due = self.send_again(tid, info)?,
                None => {
                    let owed = it.owed;
                    self.end_catching_up()?;
                    // Its handler is late too, and the next signal must not overtake that.
                    if is_due {
                        self.catch_up.debt = self.released(owed);
                    }
                }
            }
        }
        Ok(is_due)
    }

    /// Sends all the signals that were put aside.
    fn end_catching_up(&mut self) -> io::Result<()> {
        let Some(mut it) = self.catch_up.under_way.take() else { return Ok(()) };
        while let Some(info) = it.next_signal() {
            self.send_again(it.tid, info)?;
        }
        self.catch_up.debt = Debt::None;
        self.end_hold();
        Ok(())
    }

    /// Returns false if the thread cannot take the signal, which has then gone to its process.
    fn send_again(&mut self, tid: Pid, info: SignalInfo) -> io::Result<bool> {
        let bit = signal_bit(info.signal());
        self.job.turns.survived.update(|before| before | bit & !fatal_among(bit, self.pid));
        self.job.turns.tried.update(|before| before | bit);
        let copy = as_resent(info);
        let blocked = Fields::of(tid.0, "status").map_or(u64::MAX, |status| status.number("SigBlk", 16));
        match self.threads.get(&tid).filter(|_| blocked & bit == 0) {
            Some(thread) => thread.tracee.queue_signal(self.pid.0, &copy, true).map(|()| true),
            None => self.any_thread()?.queue_signal(self.pid.0, &copy, false).map(|()| false),
        }
    }
}

fn is_fatal(action: Action) -> bool {
    matches!(action, Action::Terminate | Action::DumpCore)
}

fn process_group(tid: Pid) -> Option<i32> {
    Stat::of_thread(tid.0).ok().map(|stat| stat.group())
}

fn signals_blocked_by(thread: &Tracee, call: &Registers) -> u64 {
    let [how, set, ..] = call.args();
    let blocks = call.call() == Some(libc::SYS_rt_sigprocmask as u64) && how as i32 != libc::SIG_UNBLOCK && set != 0;
    if blocks { thread.read_words(set).map_or(0, |[signals]| signals) } else { 0 }
}

fn is_in_state(tid: Pid, states: &[&str]) -> bool {
    Fields::of(tid.0, "status").is_ok_and(|status| status.all("State").next().is_some_and(|it| states.contains(&it)))
}

/// Whether the thread's call is a sleep that ends within `limit`. Natively that would be over, and it hears nothing in it.
fn is_nap(thread: &Tracee, registers: &Registers, limit: Duration) -> bool {
    let args = registers.args();
    let (address, now_ns) = match registers.orig_rax as i64 {
        libc::SYS_nanosleep => (args[0], 0),
        libc::SYS_clock_nanosleep if !SLEEP_CLOCKS.contains(&(args[0] as i32)) => return false,
        libc::SYS_clock_nanosleep if args[1] as i32 & libc::TIMER_ABSTIME != 0 => (args[2], now_ns(args[0] as i32)),
        libc::SYS_clock_nanosleep => (args[2], 0),
        _ => return false,
    };
    let left =
        |[seconds, ns]: [u64; 2]| seconds.saturating_mul(1_000_000_000).saturating_add(ns).saturating_sub(now_ns);
    thread.read_words(address).is_ok_and(|time| Duration::from_nanos(left(time)) < limit)
}

/// Those of the signals that would end the process as things stand.
fn fatal_among(signals: u64, process: Pid) -> u64 {
    let Ok(status) = Fields::of(process.0, "status") else { return signals };
    let is_fatal = |signal: &i32| is_fatal(Action::of(&status, *signal));
    (1..=64).filter(|signal| signals & signal_bit(*signal) != 0).filter(is_fatal).map(signal_bit).sum()
}

impl UnderWay {
    fn all_signals(&self) -> u64 {
        self.signals.iter().fold(0, |all, info| all | signal_bit(info.signal()))
    }

    /// An heir that has left the group would natively have done so before the signals came.
    fn next_signal(&mut self) -> Option<SignalInfo> {
        if self.inherited > 0 && process_group(self.tid) != self.process_group {
            self.signals.drain(..std::mem::take(&mut self.inherited));
        }
        self.inherited = self.inherited.saturating_sub(1);
        self.signals.pop_front()
    }

    /// A real-time signal that is due must not overtake one of its number that has been put aside.
    fn swap_for_earlier(&mut self, due: SignalInfo) -> Option<SignalInfo> {
        let is_earlier = |info: &SignalInfo| info.signal() == due.signal() && due.signal() >= FIRST_REAL_TIME;
        let earlier = self.signals.remove(self.signals.iter().position(is_earlier)?);
        self.signals.push_back(due);
        earlier
    }

    /// Those that this call is about to block have to be back in the kernel's queue before later ones gather there.
    fn take_blocked_real_time(&mut self, thread: &Tracee, call: &Registers) -> VecDeque<SignalInfo> {
        let blocked = signals_blocked_by(thread, call);
        let is_blocked =
            |info: &SignalInfo| info.signal() >= FIRST_REAL_TIME && blocked & signal_bit(info.signal()) != 0;
        let (taken, left) = self.signals.drain(..).partition(is_blocked);
        self.signals = left;
        taken
    }

    fn time_left(&self) -> Duration {
        match self.stage {
            Stage::Waiting { .. } => self.owed,
            Stage::Running { until, .. } => until.saturating_duration_since(Instant::now()),
        }
    }

    /// A turn on a busy home goes on past its `until`. A shell's child that got no time would drop its signal before its exec.
    fn cpu_time_left(&self) -> Duration {
        match self.stage {
            Stage::Waiting { .. } => self.owed,
            Stage::Running { began_at_ns, .. } => {
                self.owed.saturating_sub(Duration::from_nanos(cpu_ns(self.tid).saturating_sub(began_at_ns)))
            }
        }
    }

    fn signals_that_are_fatal(&self, process: Pid) -> u64 {
        fatal_among(self.all_signals(), process)
    }

    /// Not if it handles the signal: a shell would only note that, and start a command that is no heir.
    fn may_be_cleaned_up(&self, record: &Record) -> bool {
        let endings = self.signals.iter().map(|info| info.signal()).filter(|signal| asks_to_end(*signal));
        record.lineage.was_forebear_asked_since(self.sent_after)
            && fatal_among(endings.fold(0, |all, signal| all | signal_bit(signal)), self.tid) != 0
    }

    fn may_have_heir(&self) -> bool {
        let signals = self.all_signals();
        signals != 0 && signals & self.aimed == 0 && self.signals_that_are_fatal(self.tid) == 0
    }

    #[expect(non_upper_case_globals, reason = "the calls' names are libc's")]
    fn step(&self, record: &Record, thread: &Tracee, registers: &Registers) -> io::Result<Step> {
        use libc::*;
        let args = registers.args();
        Ok(match registers.orig_rax as i64 {
            _ if !thread.is_in_native_call()? => Step::Waits,
            _ if self.has_news && fresh_files::has_effect(registers) => Step::Skip(-ERESTARTNOINTR),
            _ if fresh_files::may_make_file(thread, registers) && self.may_be_cleaned_up(record) => {
                Step::Skip(-ERESTARTNOINTR)
            }
            SYS_open | SYS_openat | SYS_stat | SYS_newfstatat | SYS_statx | SYS_access => Step::Loads,
            SYS_execve | SYS_rt_sigaction => Step::Loads,
            SYS_mmap if args[3] & MAP_ANONYMOUS as u64 == 0 => Step::Loads,
            // A signal that may be for a process group cannot be left to a child, and shells block signals to fork.
            SYS_rt_sigprocmask => {
                let blocked = signals_blocked_by(thread, registers);
                let survivable = blocked & self.all_signals() & self.aimed & !self.signals_that_are_fatal(self.tid);
                if survivable == 0 { Step::GoesOn } else { Step::Skip(-ERESTARTNOINTR) }
            }
            SYS_clone if args[0] & CLONE_THREAD as u64 != 0 => Step::GoesOn,
            SYS_clone3 if thread.read_words(args[0]).is_ok_and(|[flags]| flags & CLONE_THREAD as u64 != 0) => {
                Step::GoesOn
            }
            SYS_fork | SYS_vfork | SYS_clone | SYS_clone3 if self.may_have_heir() => Step::GoesOn,
            SYS_fork | SYS_vfork | SYS_clone | SYS_clone3 => {
                thread.set_mask(thread.mask()? & !self.signals_that_are_fatal(self.tid))?;
                Step::Skip(-ERESTARTNOINTR)
            }
            _ if is_nap(thread, registers, self.time_left()) && self.signals_that_are_fatal(self.tid) != 0 => {
                Step::GoesOn
            }
            nr => listening(thread, nr as u64, args).unwrap_or(Step::GoesOn),
        })
    }
}

/// Whether the signal has an effect, and has come from outside the process.
fn can_wait(info: SignalInfo, action: Action, process: Pid) -> bool {
    let is_from_outside = match info.code() {
        libc::SI_USER | libc::SI_QUEUE => info.sender() != process.0,
        code => code == libc::SI_KERNEL && !info.is_fault(),
    };
    is_from_outside
        && (info.signal() < FIRST_REAL_TIME || is_fatal(action))
        && !matches!(action, Action::Ignore | Action::Stop)
}

fn has_listened(thread: &Tracee) -> io::Result<bool> {
    let registers = thread.registers()?;
    Ok(registers.call().is_some_and(|nr| listening(thread, nr, registers.args()).is_some()))
}

/// `None` unless the call can tell the thread what other processes have just done.
#[expect(non_upper_case_globals, reason = "the calls' names are libc's")]
fn listening(thread: &Tracee, nr: u64, args: [u64; 6]) -> Option<Step> {
    use libc::*;
    Some(match nr as i64 {
        // Were these made, they would take a message or a lock that the thread might then die with.
        SYS_read | SYS_readv | SYS_recvfrom | SYS_recvmsg => step_of_read(thread, args[0] as i32)?,
        SYS_futex if matches!(args[1] as i32 & FUTEX_CMD_MASK, FUTEX_WAIT | FUTEX_WAIT_BITSET) => {
            Step::Skip(-ERESTARTSYS)
        }
        SYS_pause | SYS_rt_sigsuspend | SYS_rt_sigtimedwait | SYS_nanosleep | SYS_clock_nanosleep => Step::Waits,
        SYS_poll | SYS_ppoll | SYS_select | SYS_pselect6 | SYS_wait4 | SYS_waitid => Step::Waits,
        SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 | SYS_accept | SYS_accept4 => Step::Waits,
        SYS_recvmmsg | SYS_msgrcv | SYS_mq_timedreceive | SYS_semop | SYS_semtimedop | SYS_flock => Step::Waits,
        SYS_splice | SYS_rt_sigpending | SYS_sched_yield => Step::Waits,
        _ => return None,
    })
}

fn step_of_read(thread: &Tracee, descriptor: i32) -> Option<Step> {
    let status = thread.task().and_then(|task| task.descriptor_status(descriptor)).ok()?;
    let flags = || Fields::of(thread.tid(), &format!("fdinfo/{descriptor}")).map_or(0, |info| info.number("flags", 8));
    match u32::from(status.stx_mode) & libc::S_IFMT {
        libc::S_IFREG | libc::S_IFDIR => None,
        libc::S_IFCHR if status.stx_rdev_major == MEMORY_DEVICES => None,
        _ if flags() & libc::O_NONBLOCK as u64 != 0 => Some(Step::Skip(-ERESTARTNOINTR)),
        _ => Some(Step::Skip(-ERESTARTSYS)),
    }
}

/// A thread that is gone has had all the time that it needs.
fn cpu_ns(tid: Pid) -> u64 {
    CoreTimes::of(tid.0).map_or(u64::MAX, |times| times.running_ns)
}
