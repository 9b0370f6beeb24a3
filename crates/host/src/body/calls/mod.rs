//! A body's calls: sorted by the call table, sent home, and finished when the reply comes.

pub(super) mod allocations;
mod asking;
mod births;
mod chunks;
pub(super) mod deferred;
pub(super) mod descriptors;
mod execs;
pub(super) mod futex;
mod large;
mod limits;
mod mappings;
mod overtaking;
mod populating;
pub(super) mod reads;
pub(super) mod rehearsals;
pub(super) mod repeats;
mod segments;
pub(super) mod sleeps;
pub(super) mod time;
pub(super) mod view;

use super::log::Log;
use std::ops::Range;

use anyhow::bail;
use roam_abi::filter::{LARGE_READ_BYTES, populated_range};
use roam_abi::table::{self, Duty, Route};
use roam_abi::{queues, waits};
use roam_faults::Bug;
use roam_image::window::Window;
use roam_os::clock::monotonic_ns;
use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_protocol::image::ThreadImage;
use roam_protocol::link::{Call, Outcome, Request, Signal};
use roam_protocol::marshal::{NO_ROOM, Packet, Receipt, stdio};
use roam_protocol::replay::Digest;
use roam_protocol::usage::Usage;

use self::births::Birth;
use self::deferred::Trip;
use self::descriptors::Effect;
use self::mappings::FileMapping;
use self::reads::Verdict;
use self::repeats::Cacheable;
use super::Body;
use super::moves::stale;
use super::shared_memory::{AWKWARD, Operation, Pending};
use super::thread::{State, Unfinished};
use crate::session::{BodyHandle, Meter};

pub(super) const EFAULT: i64 = -(libc::EFAULT as i64);

/// A call that has gone home.
pub(super) struct Outstanding {
    pub sequence: u64,
    then: Then,
    effect: Effect,
    trip: Trip,
    /// That of a large request, for the log.
    digest: Option<Digest>,
    /// `Descriptors::table_changes` as it left.
    table_changes: u64,
    /// When it left, unless it is a wait with a timeout, whose length says nothing of home.
    left_ns: Option<u64>,
    /// It asks for the process to be taken home.
    pub goes_home: bool,
}

impl Outstanding {
    fn writes_to(&self, range: &Range<u64>) -> bool {
        matches!(&self.then, Then::Unpack(receipt) if receipt.reaches(range))
    }

    /// All that another body needs to finish it.
    pub fn receipt(&self) -> anyhow::Result<Receipt> {
        match &self.then {
            Then::Unpack(receipt) | Then::Learn(receipt, _) => Ok(receipt.clone()),
            _ => bail!("it is in a call that no other host could finish"),
        }
    }

    pub fn takes_signals(&self) -> bool {
        matches!(self.then, Then::TakeSignals)
    }

    /// Whether it stands for a call of the program's, which the thread makes again if this is withdrawn.
    fn is_call(&self) -> bool {
        match &self.then {
            Then::ReturnFromSignal | Then::TakeSignals | Then::Access(_) | Then::Nothing => false,
            Then::Carry(..) | Then::AwaitBirths => false,
            Then::Semaphore(operation) => operation.is_call(),
            _ => true,
        }
    }

    /// Whether its answer may change the body's mappings, or copy them for a child.
    pub fn changes_mappings(&self) -> bool {
        match self.then {
            Then::Map(_)
            | Then::MapOver(_)
            | Then::Unmap(_)
            | Then::Protect(_)
            | Then::Attach(_)
            | Then::Detach(_)
            | Then::Access(_)
            | Then::Clone(_) => true,
            Then::Nothing | Then::Result | Then::Unpack(_) | Then::Learn(..) | Then::Times(..) | Then::Exec(_) => false,
            Then::Exit | Then::ReturnFromSignal | Then::TakeSignals | Then::Carry(..) | Then::AnsweredEarly => false,
            Then::Semaphore(_) | Then::AwaitBirths => false,
        }
    }
}

/// What is left to do here when home has done its part.
pub(super) enum Then {
    /// No reply is expected: a signal, a freeze or the end will come instead.
    Nothing,
    /// The same, unless home has no room for the process. This call is then carried, although the host has little room either.
    Carry(u64, [u64; 6]),
    /// The same for an exec, which then waits longer for the children that other threads are starting.
    AwaitBirths,
    /// The call has no outputs.
    Result,
    Unpack(Receipt),
    /// The same, and the answer is remembered.
    Learn(Receipt, Box<Cacheable>),
    /// `times`, whose own half is the runner's to fill in at this address.
    Times(Receipt, u64, Box<Usage>),
    Map(FileMapping),
    Unmap(Range<u64>),
    /// The deputy unmaps what an `mmap` with these arguments is to replace.
    MapOver([u64; 6]),
    /// Home is asked whether the body may make an `mprotect` with these arguments.
    Protect([u64; 6]),
    /// The call asks for the size of the segment that the thread wants to attach.
    Attach(Receipt),
    Detach(u64),
    Access(Box<Pending>),
    Semaphore(Box<Operation>),
    Clone(Birth),
    /// The call gives the deputy the flags of this signal stack, and the thread is parked before its exec.
    Exec([u64; 3]),
    Exit,
    ReturnFromSignal,
    /// The thread is in no call, and only the signals in the reply matter.
    TakeSignals,
    /// Only with [`Bug::EarlyWrite`].
    AnsweredEarly,
}

fn refusal(nr: u64, which: &str) -> String {
    format!("it called {}, which {which}", table::name(nr))
}

impl Body {
    pub(super) async fn on_call(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<()> {
        let Notice { id, nr, args, native, .. } = notice;
        // A stalled call that is looked at again keeps what it knows.
        if !matches!(self.thread(tid)?.state, State::Stalled(_)) {
            self.thread(tid)?.state = State::Notified(id);
        }
        tracing::trace!(%tid, call = table::name(nr), ?args);
        self.thread(tid)?.overtaken.take_if(|wait| wait.is_due && wait.call != (nr, args));
        if !native {
            return self.go_home(tid, "it makes 32-bit system calls".to_owned(), true);
        }
        if self.needs_paged_memory(nr, &args) {
            return self.end_waking().await;
        }
        let tracee = self.tracee(tid)?;
        if let Some(which) = queues::reason_for_home(nr, &args, |address, len| tracee.read(address, len).ok()) {
            return self.refuse(tid, nr, which);
        }
        if self.needs_covered(nr, &args) {
            return self.go_home(tid, stale::REASON.to_owned(), true);
        }
        if self.looks_past_open(&notice) {
            return self.await_deputy(tid, notice);
        }
        // Home decides by the body's size where this is made.
        if nr == libc::SYS_fallocate as u64 && args[3] >= LARGE_READ_BYTES {
            self.session.tell_reports();
        }
        let is_repeat = std::mem::take(&mut self.thread(tid)?.is_repeating) && !self.log.is_replayed();
        let duty = match table::route(nr, &args) {
            Route::Deputy(_) if Bug::EarlyWrite.is_planted() && nr == libc::SYS_write as u64 => {
                self.forward(tid, nr, args, |_| Then::AnsweredEarly)?;
                return self.finish(tid, Some(args[2] as i64), Vec::new()).await;
            }
            Route::Deputy(_) if nr == libc::SYS_pread64 as u64 && Bug::StrayInterruption.strikes(50) => {
                return self.finish(tid, Some(-i64::from(libc::EINTR)), Vec::new()).await;
            }
            Route::Body if nr == libc::SYS_getrandom as u64 => return self.on_random(tid, notice).await,
            Route::Body => return self.allow(tid),
            Route::Deputy(_) if is_repeat => return self.forward(tid, nr, args, Then::Unpack),
            Route::Deputy(_) => return self.answer_or_forward(tid, notice).await,
            Route::Home(reason) if populated_range(nr, &args).is_some() => {
                let (reason, buffer) = (refusal(nr, reason), self.empty_buffer(tid, nr, &args)?);
                return self.ask(tid, Request::GoHome { reason, is_call: true, buffer }, Then::Nothing);
            }
            Route::Home(reason) | Route::Pin(reason) => return self.refuse(tid, nr, reason),
            Route::Runner(duty) => duty,
        };
        match duty {
            _ if self.takes_awaited_buffer(duty, &args) => self.refuse(tid, nr, allocations::TAKES_BUFFER),
            Duty::Clock if self.must_await_second(nr) => self.put_off(tid, notice),
            Duty::Clock | Duty::CpuClock | Duty::Rusage => match self.tell_time(tid, &notice).await? {
                Some(EFAULT) if args[..2].iter().any(|arg| self.is_partly_shared::<libc::rusage>(*arg)) => {
                    self.refuse(tid, nr, AWKWARD)
                }
                Some(result) => self.answer_here(tid, result).await,
                None => self.forward(tid, nr, args, Then::Unpack),
            },
            Duty::Times if self.is_partly_shared::<libc::tms>(args[0]) => self.refuse(tid, nr, AWKWARD),
            Duty::Times => {
                let [usage, _] = self.measure(tid).await?;
                let usage = self.given_usage(tid, &notice, None, usage)?;
                self.forward(tid, nr, args, |receipt| Then::Times(receipt, args[0], Box::new(usage)))
            }
            Duty::CpuTimer if !self.is_own_thread(tid) => self.refuse(tid, nr, "uses a CPU timer before its exec"),
            Duty::CpuTimer if args[1..3].iter().any(|arg| self.is_partly_shared::<libc::itimerval>(*arg)) => {
                self.refuse(tid, nr, AWKWARD)
            }
            Duty::CpuTimer => {
                let result = self.set_cpu_timer(tid, args)?;
                self.answer_here(tid, result).await
            }
            Duty::MapFile => self.on_map(tid, &notice).await,
            Duty::MapOver => self.on_map_over(tid, args).await,
            Duty::Populate => self.on_populate(tid, nr, args).await,
            Duty::Guard => self.on_guard(tid, args).await,
            Duty::Protect => self.on_protect(tid, args).await,
            Duty::Unmap => self.on_unmap(tid, args).await,
            Duty::Remap => self.on_remap(tid, args).await,
            Duty::Attach => self.on_attach(tid, args).await,
            Duty::Detach => self.on_detach(tid, args),
            Duty::Sync => self.on_sync(tid, args),
            Duty::Futex => self.on_futex(tid, args).await,
            Duty::Clone if self.births_await_exec() => self.put_off(tid, notice),
            Duty::Clone => self.on_clone(tid, nr, args),
            // They survive an exec, and the deputy does not have them.
            Duty::Exec if self.is_own_thread(tid) && self.cpu_timers.is_any_set() => {
                self.refuse(tid, nr, "has to keep its CPU timers")
            }
            Duty::Exec if self.exec_awaits_births(tid) => self.put_off(tid, notice),
            Duty::Exec => self.on_exec(tid, nr, args).await,
            Duty::SetLimit => self.on_set_limit(tid, nr, args),
            Duty::Exit => self.on_exit(tid, args),
            Duty::ExitGroup => {
                // Its parent must not be told of less user or system time than the stub has told the process.
                if self.in_process.is_in_use() {
                    self.measure(tid).await?;
                }
                self.tell_last_readings(tid)?;
                self.ask(tid, Request::Packet(Packet::plain(nr, args)), Then::Nothing)
            }
            Duty::SigReturn => bail!("rt_sigreturn came as a notice"),
            Duty::Rseq => self.on_rseq(tid, args).await,
        }
    }

    /// A call that is the deputy's, unless the runner knows what the deputy would say.
    async fn answer_or_forward(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<()> {
        let Notice { nr, args, .. } = notice;
        self.expire_legs();
        let verdict = match self.log.is_replayed() {
            true => self.answer_again(tid, &notice)?.map_or(Verdict::Forward, Verdict::Answer),
            false => match self.try_cached_file(tid, notice).await? {
                Verdict::Forward => self.try_deferring(tid, &notice)?,
                verdict => verdict,
            },
        };
        let known = match verdict {
            Verdict::Answer(result) => Some(result),
            Verdict::LateAnswer(result) => {
                self.meter(Meter::count_late_call);
                return self.finish(tid, Some(result), Vec::new()).await;
            }
            Verdict::Stall => None,
            Verdict::Forward if self.has_unseen_open() => self.forward(tid, nr, args, Then::Unpack).map(|()| None)?,
            Verdict::Forward if self.try_local_sleep(tid, nr, args)? => None,
            Verdict::Forward => self.repeat_or_forward(tid, &notice)?,
        };
        match known {
            Some(result) => self.answer_here(tid, result).await,
            None => Ok(()),
        }
    }

    pub(super) fn forward(
        &mut self,
        tid: Pid,
        nr: u64,
        args: [u64; 6],
        then: impl FnOnce(Receipt) -> Then,
    ) -> anyhow::Result<()> {
        let Some((packet, receipt)) = self.pack_or_refuse(tid, nr, args)? else { return Ok(()) };
        self.ask(tid, Request::Packet(packet), then(receipt))
    }

    pub(super) fn pack_or_refuse(
        &mut self,
        tid: Pid,
        nr: u64,
        args: [u64; 6],
    ) -> anyhow::Result<Option<(Packet, Receipt)>> {
        self.try_packing(tid, nr, args, false)
    }

    fn try_packing(
        &mut self,
        tid: Pid,
        nr: u64,
        mut args: [u64; 6],
        must_carry: bool,
    ) -> anyhow::Result<Option<(Packet, Receipt)>> {
        let tracee = self.tracee(tid)?;
        let memory = Window { thread: &tracee, regions: Some(&self.regions) };
        if self.log.is_on() && stdio::sizes_buffer(nr, &args, &memory) {
            args[5] = stdio::SIZES_BUFFER;
        }
        match self.pack(nr, &args, memory, must_carry) {
            // The memory of a body that is being killed reads as faults, and those must not become a call.
            Ok(_) if tracee.has_final_status() => bail!("it has died"),
            Ok((_, receipt)) if self.may_gain_buffer(&tracee, nr, &args, &receipt) => {
                self.refuse(tid, nr, "has a buffer that another thread may yet make writable").map(|()| None)
            }
            Ok((mut packet, receipt)) => {
                if !self.log.is_on() {
                    packet.ask_only_for_changes();
                }
                Ok(Some((packet, receipt)))
            }
            Err(which) => {
                let (reason, buffer) = (refusal(nr, which), self.empty_buffer(tid, nr, &args)?);
                let then = if which == NO_ROOM { Then::Carry(nr, args) } else { Then::Nothing };
                self.ask(tid, Request::GoHome { reason, is_call: true, buffer }, then).map(|()| None)
            }
        }
    }

    /// Whether the host has the memory for a call of this size. A replay does what was done the first time.
    pub(super) fn may_carry(&self, nr: u64, bytes: u64) -> bool {
        let refused = || Request::GoHome { reason: refusal(nr, NO_ROOM), is_call: true, buffer: None };
        match self.log.next_call() {
            Some(digest) => digest != Digest::of_request(&refused()),
            None => self.is_too_large_for_home || bytes <= self.session.most_call_bytes.get(),
        }
    }

    /// The thread stays where it is until the request is answered or withdrawn.
    pub(super) fn ask(&mut self, tid: Pid, mut request: Request, then: Then) -> anyhow::Result<()> {
        self.follow_semaphores(tid, &mut request, &then);
        // Home judges by its size whether it can come, and it may have grown much since the last report.
        if matches!(request, Request::GoHome { .. }) {
            self.session.tell_reports();
        }
        self.await_reply(tid, &request, then)?;
        self.submit(tid, request)
    }

    /// For a thread of a new body, whose deputy thread may still be in its call.
    pub(super) fn take_over_call(&mut self, captured: &ThreadImage) -> anyhow::Result<()> {
        let Some(receipt) = captured.standing_call.clone() else { return Ok(()) };
        let call = Packet::plain(captured.registers.rax, captured.registers.args());
        self.await_reply(captured.tid, &Request::Packet(call), Then::Unpack(receipt))?;
        self.handle.is_waiter_at_home.set(self.session.runner.is_at_home());
        self.thread(captured.tid)?.leave_call_standing()?.left_ns = None;
        Ok(())
    }

    fn await_reply(&mut self, tid: Pid, request: &Request, then: Then) -> anyhow::Result<()> {
        let trip = self.begin_trip(request);
        let (effect, table_changes) = (self.begin_effect(tid, request), self.descriptors.table_changes);
        let is_timed = matches!(request, Request::Packet(packet) if waits::takes_timeout(packet.nr()));
        let (thread, left_ns) = (self.thread(tid)?, (!is_timed).then(monotonic_ns));
        let goes_home = matches!(request, Request::GoHome { .. });
        // Or it would be looked at again, and sent twice.
        if let State::Stalled(stall) = &thread.state {
            thread.state = State::Notified(stall.notice().id);
        }
        // It gets its number when it is sent.
        thread.unfinished = Some(Unfinished::AtHome(Outstanding {
            sequence: 0,
            digest: None,
            then,
            effect,
            trip,
            table_changes,
            left_ns,
            goes_home,
        }));
        Ok(())
    }

    fn submit(&mut self, tid: Pid, request: Request) -> anyhow::Result<()> {
        match (request, &mut self.log) {
            (Request::Packet(packet), _) if packet.lacks_inputs() => self.uncopied.push((tid, packet)),
            (request, Log::Replayed(replay)) => replay.keep_call(tid, request),
            (request, _) => self.send_call(tid, request)?,
        }
        Ok(())
    }

    pub(super) fn send_call(&mut self, tid: Pid, request: Request) -> anyhow::Result<()> {
        let (sequence, withdrawals) = self.thread(tid)?.number_call();
        self.log.strike_at_random(sequence)?;
        // Nothing takes effect at home before all that has led to it is in the log there.
        let digest = self.known_digest(tid);
        self.log.add_call(tid, &request, digest);
        self.send_log(Vec::new());
        self.log.strike_at_random(sequence)?;
        // Before the call, through which another process may learn that it should look.
        self.handle.tell_title(&self.session);
        let call = Call::new(tid, (sequence, withdrawals), request);
        let thread = self.thread(tid)?;
        let is_return = thread.call().is_some_and(|call| matches!(call.then, Then::ReturnFromSignal));
        let precedes_repeat = thread.is_repeating && is_return;
        let is_overtaken = thread.overtaken.is_some_and(|wait| wait.is_due)
            && thread.call().is_some_and(|call| matches!(call.then, Then::Unpack(_)));
        let cpu_ns = self.meter(|meter| meter.cpu_ns());
        if matches!(call.request, Request::Access(..)) {
            self.accessed_at_ns = cpu_ns;
        }
        self.session.send_call(self.handle.epoch, Call { is_return, precedes_repeat, is_overtaken, cpu_ns, ..call });
        self.log.strike_at_random(sequence)
    }

    pub(super) fn refuse(&mut self, tid: Pid, nr: u64, which: &str) -> anyhow::Result<()> {
        self.go_home(tid, refusal(nr, which), true)
    }

    /// The same for a reason that is this host's alone.
    pub(super) fn refuse_here(&mut self, tid: Pid, nr: u64, which: &str) -> anyhow::Result<()> {
        self.log.note_trouble(format_args!("it called {}, which {which}", table::name(nr)));
        self.refuse(tid, nr, which)
    }

    pub(super) fn go_home(&mut self, tid: Pid, reason: String, is_call: bool) -> anyhow::Result<()> {
        self.ask(tid, Request::GoHome { reason, is_call, buffer: None }, Then::Nothing)
    }

    /// Lets the host's kernel make the call. Only for calls that are harmless whatever their arguments point to.
    pub(super) fn allow(&mut self, tid: Pid) -> anyhow::Result<()> {
        if let Some(id) = self.thread(tid)?.unblock() {
            self.session.sandbox.listener.allow(id);
        }
        Ok(())
    }

    pub(super) async fn answer_here(&mut self, tid: Pid, result: i64) -> anyhow::Result<()> {
        self.meter(Meter::count_local_call);
        self.finish(tid, Some(result), Vec::new()).await
    }

    pub(super) async fn on_reply(
        &mut self,
        tid: Pid,
        sequence: u64,
        outcome: Outcome,
        signals: Vec<Signal>,
        child: Option<BodyHandle>,
    ) -> anyhow::Result<()> {
        let Some(call) = self.thread(tid)?.take_call().filter(|call| call.sequence == sequence) else {
            bail!("home answered a call that was not made");
        };
        self.meter(|meter| meter.count_reply(call.left_ns.map(|left_ns| monotonic_ns() - left_ns)));
        let is_sure = call.table_changes == self.descriptors.table_changes
            && !self.is_table_changing()
            && self.is_own_thread(tid);
        self.end_effect(call.effect, &outcome, is_sure);
        self.end_trip(tid, call.trip, &outcome);
        if signals.is_empty() {
            self.note_look(&outcome);
        }
        let tracee = self.tracee(tid)?;
        // The buffers may be on the disk, for which only this body should wait.
        if let (
            Then::Learn(receipt, _) | Then::Unpack(receipt) | Then::Times(receipt, ..),
            Outcome::Done { outputs, .. },
        ) = (&call.then, &outcome)
            && self.page_file.is_some()
        {
            for (address, len) in receipt.places(outputs) {
                tracee.fault_in(address, len).await;
            }
        }
        let memory = Window { thread: &tracee, regions: Some(&self.regions) };
        let result = match (call.then, outcome) {
            (Then::Learn(receipt, cacheable), Outcome::Done { result, outputs }) => {
                let is_unpacked = receipt.unpack(&outputs, &memory);
                if is_sure {
                    self.learn(*cacheable, result, outputs);
                }
                Some(if is_unpacked { result } else { EFAULT })
            }
            (Then::Unpack(receipt), Outcome::Done { result, outputs }) => {
                Some(if large::unpack(&receipt, &outputs, &memory).await { result } else { EFAULT })
            }
            (Then::Times(receipt, address, usage), Outcome::Done { result, outputs }) => {
                receipt.unpack(&outputs, &memory);
                Self::fill_in_times(&tracee, address, &usage);
                Some(result)
            }
            (Then::Map(mapping), outcome) => self.finish_map(tid, mapping, outcome, signals.is_empty()).await?,
            (Then::Unmap(range), Outcome::Done { result: 0, .. }) => Some(self.finish_unmap(tid, range).await?),
            (Then::MapOver(args), Outcome::Done { result: 0, .. }) => {
                self.finish_map_over(tid, args, signals.is_empty()).await?
            }
            (Then::Protect(args), Outcome::Done { result: 0, .. }) => {
                self.finish_protect(tid, args, signals.is_empty()).await?
            }
            (Then::Attach(receipt), Outcome::Done { result, outputs }) if signals.is_empty() => {
                return self.attach(tid, &receipt, result, &outputs).await;
            }
            // It asks again after the handlers.
            (Then::Attach(_), _) => None,
            (Then::Detach(address), Outcome::Detached(left)) => {
                self.finish_detach(tid, address, &left).await.map(|()| Some(0))?
            }
            (Then::Access(pending), Outcome::Done { result, outputs }) => {
                self.finish_access(tid, &pending, (result, &outputs), signals.is_empty()).await.map(|()| None)?
            }
            (Then::Semaphore(operation), Outcome::Done { result, .. }) => {
                self.finish_operation(tid, *operation, result, signals.is_empty()).await?
            }
            (Then::Clone(birth), Outcome::Born { tid: born, .. }) => self.finish_clone(tid, birth, born, child).await?,
            (Then::Carry(nr, args), Outcome::TooLargeForHome) => {
                self.is_too_large_for_home = true;
                let Some((packet, receipt)) = self.try_packing(tid, nr, args, true)? else { return Ok(()) };
                return self.ask(tid, Request::Packet(packet), Then::Unpack(receipt));
            }
            (Then::AwaitBirths, Outcome::TooLargeForHome) => {
                self.is_too_large_for_home = true;
                None
            }
            (Then::Exec(stack), _) => {
                self.thread(tid)?.told_signal_stack = Some(stack);
                if signals.is_empty() {
                    let registers = tracee.registers()?;
                    return self.send_exec(tid, registers.rax, registers.args()).await;
                }
                None
            }
            (Then::AnsweredEarly, _) => None,
            (Then::TakeSignals, _) => {
                self.thread(tid)?.awaits_timer_signal = false;
                None
            }
            (Then::Exit, _) => return self.finish_exit(tid).await,
            (Then::ReturnFromSignal, _) => self.finish_signal_return(tid).await.map(|()| None)?,
            (_, Outcome::Done { result, .. }) => Some(result),
            _ => bail!("home's answer does not fit the call"),
        };
        self.finish(tid, result, signals).await
    }

    /// Ends the thread's call with `result`, unless its registers are already as they should be.
    async fn finish(&mut self, tid: Pid, result: Option<i64>, signals: Vec<Signal>) -> anyhow::Result<()> {
        self.thread(tid)?.overtaken.take_if(|wait| wait.is_due && result.is_some());
        if result.is_some() && signals.is_empty() {
            self.raise_timers_after_call(tid);
        }
        if let Some(result) =
            result.filter(|_| signals.is_empty() && !self.log.keeps_parked(tid) && !self.stops_for_timers(tid))
            && let Some(id) = self.thread(tid)?.unblock()
        {
            self.session.sandbox.listener.answer(id, result);
            return Ok(());
        }
        if signals.is_empty() {
            self.park(tid).await?
        } else {
            self.park_for_handler(tid).await?
        }
        if let Some(result) = result {
            let tracee = self.tracee(tid)?;
            tracee.set_registers(tracee.registers()?.after_call(result))?;
        }
        self.deliver(tid, signals).await?;
        self.release(tid).await
    }

    /// Notes where the call was made, to know the return to it from the handler.
    pub(super) async fn withdraw_for_signal(&mut self, tid: Pid, first: Option<&Signal>) -> anyhow::Result<()> {
        let is_in_call = self.thread(tid)?.call().is_some_and(Outstanding::is_call);
        self.park_for_handler(tid).await?;
        self.withdraw_call(tid, true).await?;
        if is_in_call {
            self.leave_stub(tid)?;
            let registers = self.tracee(tid)?.registers()?;
            self.thread(tid)?.withdrawn_at = Some([registers.rsp, registers.rip]);
        }
        first.map_or(Ok(()), |signal| self.note_overtaking(tid, signal, is_in_call))
    }

    /// Parks each thread as if it had not yet made its unanswered call. Home carries out only those of the `standing` threads.
    pub(super) async fn withdraw_all(&mut self, standing: &[Pid]) -> anyhow::Result<()> {
        for tid in self.tids() {
            self.park(tid).await?;
            match standing.contains(&tid) {
                true => self.thread(tid)?.leave_call_standing().map(drop)?,
                false => self.withdraw_call(tid, false).await?,
            }
        }
        Ok(())
    }

    async fn withdraw_call(&mut self, tid: Pid, is_for_signal: bool) -> anyhow::Result<()> {
        self.semaphores.forget_thread(tid);
        let thread = self.thread(tid)?;
        thread.sequence_counter.withdraw();
        // Home may have what is left of the call, even of one that it has since been asked to take the process for.
        thread.is_repeating |= thread.call().is_some_and(|call| call.is_call() || call.goes_home);
        if thread.call().is_some() || !is_for_signal {
            thread.calm_sleeps = 0;
        }
        match thread.take_call().map(|call| call.then) {
            Some(Then::Map(mapping)) => self.cancel_map(tid, &mapping).await,
            _ => Ok(()),
        }
    }
}
