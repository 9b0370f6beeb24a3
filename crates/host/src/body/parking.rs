//! Stopping a body's threads and letting them go again.

use super::log::Log;
use anyhow::{Context, bail};
use roam_abi::cpu::{Registers, SignalInfo, signal_bit};
use roam_abi::errno::ERESTARTNOINTR;
use roam_abi::filter::{VSYSCALL_PAGE, is_stopped_on_disk, watched_arguments};
use roam_image::cpu_timers;
use roam_image::interrupted::is_restart;
use roam_os::procfs::Fields;
use roam_os::tracee::{Status, Tracee, gone};
use roam_protocol::Pid;
use roam_protocol::image::Wait;
use roam_protocol::link::Request;
use roam_protocol::replay::{Entry, Value};
use roam_stub::{answer, vdso};

use super::calls::{Then, futex};
use super::thread::{State, Unfinished};
use super::{Body, Phase};
use crate::sandbox::PROXY_SIGNAL;
use crate::session::Meter;

/// Why a thread stopped by itself. Each happens again if the thread is simply let go.
enum Cause {
    Fault(SignalInfo),
    SignalReturn,
    WatchedCall,
    Allocation,
    /// The stub has met a bad pointer while it answered a call.
    FaultInStub,
}

impl Body {
    pub(super) async fn on_stop(&mut self, tid: Pid, status: Status) -> anyhow::Result<()> {
        if self.stopped_for_paged_memory(tid, status)? {
            self.settle(tid, status)?;
            return self.end_waking().await;
        } else if status == Status::Seccomp && self.is_advising_patches(tid)? {
            self.settle(tid, status)?;
            self.remove_patches().await?;
            return self.release_all().await;
        } else if status == Status::Seccomp && (self.is_harmless_break(tid)? || self.is_false_alarm(tid)?) {
            return Ok(self.tracee(tid)?.resume(0)?);
        }
        match self.settle(tid, status)? {
            Some(Cause::Fault(info)) if self.would_lose_step(tid, &info)? => {
                self.go_home(tid, "it single-steps itself".to_owned(), false)?
            }
            Some(Cause::Fault(info)) if self.is_access(&info) => self.on_access(tid).await?,
            Some(Cause::FaultInStub) => {
                // The call is made again without it, and fails as it should.
                self.remove_patches().await?;
                return self.release_all().await;
            }
            Some(Cause::Allocation) => self.allocate(tid).await?,
            Some(Cause::WatchedCall) => self.on_watched_call(tid)?,
            Some(Cause::Fault(info)) => self.on_fault(tid, info)?,
            Some(Cause::SignalReturn) => self.on_signal_return(tid)?,
            None => {}
        }
        self.release(tid).await
    }

    /// An instruction that the runner carries out in a thread's place gives no trap, whatever the thread's flags ask for.
    fn would_lose_step(&mut self, tid: Pid, info: &SignalInfo) -> anyhow::Result<bool> {
        const TRAP_FLAG: u64 = 1 << 8;
        let may_be_emulated = self.is_access(info) || info.signal() == libc::SIGSEGV && info.code() == libc::SI_KERNEL;
        Ok(may_be_emulated && self.tracee(tid)?.registers()?.eflags & TRAP_FLAG != 0)
    }

    pub(super) async fn park(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.ask_to_park(tid)?;
        self.await_parking(tid).await.map(drop)
    }

    /// The same, but an access that the thread has just met still goes home. A Ctrl-C must not find it there unawares.
    pub(super) async fn park_for_home(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.ask_to_park(tid)?;
        match self.await_parking(tid).await? {
            Some(Cause::Fault(info)) if self.is_access(&info) => self.on_access(tid).await,
            _ => Ok(()),
        }
    }

    /// The same for a thread that is to run a handler. From a signal's stop, its frame takes one stop less.
    pub(super) async fn park_for_handler(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.ask_to_stop(tid, |thread| thread.signal(PROXY_SIGNAL))?;
        self.await_parking(tid).await.map(drop)
    }

    fn is_access(&self, info: &SignalInfo) -> bool {
        info.signal() == libc::SIGBUS && self.is_shared(info.address())
    }

    pub(super) async fn park_all(&mut self) -> anyhow::Result<()> {
        self.park_each(&self.tids()).await
    }

    pub(super) async fn park_each(&mut self, tids: &[Pid]) -> anyhow::Result<()> {
        tids.iter().try_for_each(|tid| self.ask_to_park(*tid))?;
        // As one step, or each thread that queues for a lock would have to become overdue by itself.
        let runner = self.session.runner.clone();
        let await_all = async {
            for &tid in tids {
                self.await_parking(tid).await?;
            }
            Ok(())
        };
        runner.watchdog.hurry(await_all).await
    }

    /// The lease has lapsed, the job has no memory or few lifts left here, a replay has been stopped, or a copy may be stale.
    pub(super) fn must_suspend(&self) -> bool {
        let is_stopped = matches!(&self.log, Log::Replayed(replay) if replay.is_stopped()) || self.may_map_stale_copy();
        self.session.is_lapsed() || self.session.is_resting() || self.handle.is_paused() || is_stopped
    }

    pub(super) async fn follow_suspension(&mut self) -> anyhow::Result<()> {
        if !self.must_suspend() && !self.prepare_waking().await? {
            self.handle.end_waking();
        }
        self.is_suspended = self.must_suspend();
        if self.is_suspended { self.park_all().await } else { self.release_all().await }
    }

    /// Waits for something that needs home, which may be gone. Once the lease lapses, every thread stays parked until the
    /// body's next turn.
    pub(super) async fn await_home<T>(&mut self, work: impl Future<Output = T>) -> anyhow::Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            if self.must_suspend() && !self.is_suspended {
                self.follow_suspension().await?;
            }
            tokio::select! {
                outcome = &mut work => return Ok(outcome),
                () = self.handle.wakeup.notified() => {}
            }
        }
    }

    fn ask_to_park(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.ask_to_stop(tid, Tracee::interrupt)
    }

    fn ask_to_stop(&mut self, tid: Pid, stop: fn(&Tracee) -> std::io::Result<()>) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        if !thread.is_parked() {
            stop(thread.tracee())?;
        }
        // A thread whose call has been received does not stop until it is answered.
        if let Some(id) = thread.unblock() {
            self.session.sandbox.listener.answer(id, -ERESTARTNOINTR);
        }
        Ok(())
    }

    async fn await_parking(&mut self, tid: Pid) -> anyhow::Result<Option<Cause>> {
        let (tracee, mut cause) = (self.tracee(tid)?, None);
        while !self.thread(tid)?.is_parked() {
            if let Some(notice) = self.thread(tid)?.take_notice() {
                self.session.sandbox.listener.answer(notice.id, -ERESTARTNOINTR);
            } else if let Some(status) = tracee.try_stop()? {
                cause = self.settle(tid, status)?;
            } else {
                self.session.runner.watchdog.hurry(self.handle.wakeup.notified()).await;
            }
        }
        Ok(cause)
    }

    /// Turns any stop into a parked thread, but for one inside a vsyscall or past a breakpoint, after which another follows at once.
    fn settle(&mut self, tid: Pid, status: Status) -> anyhow::Result<Option<Cause>> {
        if status.is_final() {
            return Err(gone().into());
        }
        let tracee = self.tracee(tid)?;
        let mut registers = tracee.registers()?;
        if status == Status::Seccomp && VSYSCALL_PAGE.contains(&registers.rip) {
            // The kernel insists on returning from it. So it is skipped, and then made again as a call of the vDSO.
            let entry = vdso::entry_for(&self.vdso.entries, registers.orig_rax).context("its vDSO lacks a function")?;
            self.thread(tid)?.state = State::SkippingVsyscall(self.vdso.code.wrapping_add(entry));
            tracee.set_registers(registers.outside_call())?;
            return Ok(tracee.resume_to_trap(0).map(|()| None)?);
        } else if let State::SkippingVsyscall(entry) = self.thread(tid)?.state {
            (registers.rip, registers.rsp) = (entry, registers.rsp.wrapping_sub(8));
        }
        if status == Status::Trap && is_past_breakpoint(&tracee, &registers)? {
            return Ok(tracee.resume(0).map(|()| None)?);
        }
        let mut cause = match status {
            Status::Signal(_) => self.heed(tid, tracee.signal_info()?).map(Cause::Fault),
            _ => None,
        };
        if answer::is_inside(registers.rip) {
            let had_frame = answer::has_frame(&registers);
            registers = answer::leave(registers, |address| tracee.read_words(address))?;
            if had_frame {
                tracee.write_words(answer::frame::LOCK, &[0])?;
            }
            cause = cause.map(|_| Cause::FaultInStub);
        }
        let is_allocation = status == Status::Seccomp && self.is_allocation(registers.orig_rax, &registers.args());
        let (session, thread) = (self.session.clone(), self.thread(tid)?);
        let is_for_signal =
            matches!(status, Status::Signal(it) if it == PROXY_SIGNAL || cpu_timers::SIGNALS.contains(&it));
        let wait_key = if let State::InFutex(waiting) = &thread.state { waiting.key } else { None };
        registers = match (std::mem::replace(&mut thread.state, State::Parked), registers.call()) {
            (State::InFutex(waiting), _) => waiting.conclude(&registers, &session.clock, &mut thread.unfinished),
            (_, Some(nr)) if status == Status::Seccomp => {
                cause = Some(match nr {
                    _ if nr == libc::SYS_rt_sigreturn as u64 => Cause::SignalReturn,
                    _ if is_allocation => Cause::Allocation,
                    _ if watched_arguments(nr).is_some() || is_stopped_on_disk(nr) => Cause::WatchedCall,
                    _ => bail!("it ran into roam's own code"),
                });
                registers.before_call(nr)
            }
            (_, Some(nr)) if is_restart(registers.result()) => {
                if thread.unfinished.is_none()
                    && registers.result() != -ERESTARTNOINTR
                    && futex::is_wait(nr, &registers.args())
                {
                    thread.unfinished = Some(Unfinished::Wait(Wait::default()));
                }
                registers.before_call(nr)
            }
            // Cut short by this very stop, and as good as new if made again. For a signal it returns its count, or a timer would never let it end.
            (_, Some(nr)) if nr == libc::SYS_getrandom as u64 && registers.rax < registers.rsi && !is_for_signal => {
                registers.before_call(nr)
            }
            _ => registers.outside_call(),
        };
        if let Some(key) = wait_key.filter(|_| registers.result() == -i64::from(libc::ETIMEDOUT)) {
            self.note_rest(Some(tid));
            self.log.add(|| Entry::Input { tid, key, value: Value::TimedOut });
        }
        // A breakpoint is reported after its instruction. Stepping back makes it a fault like the others.
        if matches!(cause, Some(Cause::Fault(info)) if info.signal() == libc::SIGTRAP && info.code() == libc::SI_KERNEL)
        {
            registers.rip -= if tracee.read(registers.rip - 1, 1)? == [0xcc] { 1 } else { 2 };
        }
        tracee.set_registers(self.in_process.hide(registers))?;
        Ok(cause)
    }

    /// No signal of the host's reaches the program as it is. Returns the ones that are faults.
    pub(super) fn heed(&mut self, tid: Pid, info: SignalInfo) -> Option<SignalInfo> {
        if cpu_timers::SIGNALS.contains(&info.signal()) && info.code() == libc::SI_KERNEL {
            self.on_timer_alarm(tid, info.signal());
        }
        info.is_fault().then_some(info)
    }

    pub(super) async fn release_all(&mut self) -> anyhow::Result<()> {
        for tid in self.tids() {
            self.release(tid).await?;
        }
        Ok(())
    }

    /// Lets a parked thread go on, unless something still keeps it.
    pub(super) async fn release(&mut self, tid: Pid) -> anyhow::Result<()> {
        let may_run = matches!(self.phase, Phase::Running)
            && !self.is_suspended
            && self.execing.is_none()
            && !self.log.keeps_parked(tid);
        let thread = self.thread(tid)?;
        if !may_run || thread.is_held() || !thread.is_parked() {
            return Ok(());
        } else if let Some(failed) = thread.failed_frame {
            return self.ask(tid, Request::NoRoomForFrame(failed), Then::Nothing);
        } else if thread.awaits_timer_signal && thread.unfinished.is_none() {
            return self.ask(tid, Request::TakeSignals, Then::TakeSignals);
        }
        thread.awaits_timer_signal = false;
        if thread.unfinished.is_none() && self.cpu_timers.keep(tid) || self.waits_on_covered(tid)? {
            return Ok(());
        }
        self.set_stop_timer(tid).await?;
        self.set_timer_alarms(tid).await?;
        if self.has_stop_timer_expired(tid)? {
            return self.suspend_after_pause().await;
        }
        let state = match self.thread(tid)?.take_wait() {
            Some(wait) => self.enter_wait(tid, wait)?.map(|waiting| State::InFutex(Box::new(waiting))),
            None => Some(State::Running),
        };
        if let Some(state) = state {
            self.thread(tid)?.state = state;
            self.tracee(tid)?.resume(0)?;
            self.meter(Meter::watch_title);
        }
        Ok(())
    }
}

/// Whether the thread has yet to stop for a breakpoint that it has executed. Unlike a fault, that would not happen again.
fn is_past_breakpoint(thread: &Tracee, registers: &Registers) -> std::io::Result<bool> {
    // The last byte of `int3` or of `int 3`. Looking at that first is much cheaper.
    let may_be = || thread.read(registers.rip.wrapping_sub(1), 1).is_ok_and(|byte| matches!(byte[..], [0xcc | 3]));
    if registers.call().is_some() || !may_be() {
        return Ok(false);
    }
    let status = Fields::of(thread.tid(), "status")?;
    Ok(status.number("SigPnd", 16) & !status.number("SigBlk", 16) & signal_bit(libc::SIGTRAP) != 0)
}
