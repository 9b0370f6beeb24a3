//! Stopping a body's threads and letting them go again.

use anyhow::{Context, bail};
use roam_abi::cpu::SignalInfo;
use roam_abi::errno::ERESTARTNOINTR;
use roam_abi::filter::{VSYSCALL_PAGE, watched_arguments};
use roam_image::interrupted::is_restart;
use roam_os::tracee::{Status, gone};
use roam_protocol::Pid;
use roam_protocol::image::Wait;
use roam_protocol::link::News;
use roam_stub::vdso;

use super::{Body, Phase, Posture, futex};
use crate::meter::Meter;

/// Why a thread stopped by itself. Each happens again if the thread is simply let go.
enum Cause {
    Fault(SignalInfo),
    SignalReturn,
    WatchedCall,
    Allocation,
}

impl Body {
    pub(super) async fn on_stop(&mut self, tid: Pid, status: Status) -> anyhow::Result<()> {
        if status == Status::Seccomp && self.is_false_alarm(tid)? {
            return Ok(self.tracee(tid)?.resume(0)?);
        }
        match self.settle(tid, status)? {
            Some(Cause::Fault(info)) if info.signal() == libc::SIGBUS && self.is_shared(info.address()) => {
                self.on_access(tid).await?
            }
            Some(Cause::Allocation) => self.allocate(tid).await?,
            Some(Cause::WatchedCall) => self.on_watched_call(tid)?,
            Some(Cause::Fault(info)) => self.on_fault(tid, info)?,
            Some(Cause::SignalReturn) => self.on_signal_return(tid)?,
            None => {}
        }
        self.release(tid).await
    }

    pub(super) async fn park(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.ask_to_park(tid)?;
        self.await_parking(tid).await
    }

    pub(super) async fn park_all(&mut self) -> anyhow::Result<()> {
        self.tids().into_iter().try_for_each(|tid| self.ask_to_park(tid))?;
        for tid in self.tids() {
            self.await_parking(tid).await?;
        }
        Ok(())
    }

    pub(super) async fn follow_lease(&mut self) -> anyhow::Result<()> {
        self.lapsed = self.session.is_lapsed();
        if self.lapsed { self.park_all().await } else { self.release_all().await }
    }

    /// Waits for something that needs home, which may be gone. Once the lease lapses, every thread stays parked until the
    /// body's next turn.
    pub(super) async fn await_home<T>(&mut self, work: impl Future<Output = T>) -> anyhow::Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            if self.session.is_lapsed() && !self.lapsed {
                self.follow_lease().await?;
            }
            tokio::select! {
                outcome = &mut work => return Ok(outcome),
                () = self.berth.wakeup.notified() => {}
            }
        }
    }

    fn ask_to_park(&mut self, tid: Pid) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        if thread.posture != Posture::Parked {
            thread.tracee().interrupt()?;
        }
        // A thread whose call has been received does not stop until it is answered.
        if let Posture::Notified(id) = thread.posture {
            thread.posture = Posture::Running;
            self.session.sandbox.listener.answer(id, -ERESTARTNOINTR);
        }
        Ok(())
    }

    async fn await_parking(&mut self, tid: Pid) -> anyhow::Result<()> {
        let caller = self.thread(tid)?.caller.clone();
        while self.thread(tid)?.posture != Posture::Parked {
            if let Some(notice) = caller.notice.take() {
                self.session.sandbox.listener.answer(notice.id, -ERESTARTNOINTR);
            } else if let Some(status) = caller.tracee.try_stop()? {
                self.settle(tid, status)?;
            } else {
                self.session.runner.watchdog.hurry(self.berth.wakeup.notified()).await;
            }
        }
        Ok(())
    }

    /// Turns any stop into a parked thread, but for one inside a vsyscall, after which another follows at once.
    fn settle(&mut self, tid: Pid, status: Status) -> anyhow::Result<Option<Cause>> {
        if status.is_final() {
            return Err(gone().into());
        }
        let tracee = self.tracee(tid)?;
        let mut registers = tracee.registers()?;
        if status == Status::Seccomp && VSYSCALL_PAGE.contains(&registers.rip) {
            // The kernel insists on returning from it. So it is skipped, and then made again as a call of the vDSO.
            let entry = vdso::entry_for(&self.vdso.entries, registers.orig_rax).context("its vDSO lacks a function")?;
            self.thread(tid)?.detour = Some(self.vdso.code.wrapping_add(entry));
            tracee.set_registers(registers.outside_call())?;
            return Ok(tracee.resume_to_trap(0).map(|()| None)?);
        } else if let Some(entry) = self.thread(tid)?.detour.take() {
            (registers.rip, registers.rsp) = (entry, registers.rsp.wrapping_sub(8));
        }
        let mut cause = match status {
            Status::Signal(_) => self.heed(tracee.signal_info()?).map(Cause::Fault),
            _ => None,
        };
        let is_allocation = status == Status::Seccomp && self.is_allocation(registers.orig_rax, &registers.args());
        let (session, thread) = (self.session.clone(), self.thread(tid)?);
        thread.posture = Posture::Parked;
        registers = match (thread.waiting.take(), registers.call()) {
            (Some(waiting), _) => waiting.conclude(&registers, &session.clock, &mut thread.owed),
            (None, Some(nr)) if status == Status::Seccomp => {
                cause = Some(match nr {
                    _ if nr == libc::SYS_rt_sigreturn as u64 => Cause::SignalReturn,
                    _ if is_allocation => Cause::Allocation,
                    _ if watched_arguments(nr).is_some() => Cause::WatchedCall,
                    _ => bail!("it ran into roam's own code"),
                });
                registers.before_call(nr)
            }
            (None, Some(nr)) if is_restart(registers.result()) => {
                if thread.call.is_none()
                    && registers.result() != -ERESTARTNOINTR
                    && futex::is_wait(nr, &registers.args())
                {
                    thread.owed = Some(Wait::default());
                }
                registers.before_call(nr)
            }
            // Cut short by this very stop, and as good as new if made again.
            (None, Some(nr)) if nr == libc::SYS_getrandom as u64 && registers.rax < registers.rsi => {
                registers.before_call(nr)
            }
            _ => registers.outside_call(),
        };
        // A breakpoint is reported after its instruction. Stepping back makes it a fault like the others.
        if matches!(cause, Some(Cause::Fault(info)) if info.signal() == libc::SIGTRAP && info.code() == libc::SI_KERNEL)
        {
            registers.rip -= if tracee.read(registers.rip - 1, 1)? == [0xcc] { 1 } else { 2 };
        }
        tracee.set_registers(registers)?;
        Ok(cause)
    }

    /// No signal of the host's reaches the program as it is. Returns the ones that are faults.
    pub(super) fn heed(&self, info: SignalInfo) -> Option<SignalInfo> {
        if matches!(info.signal(), libc::SIGVTALRM | libc::SIGPROF) && info.code() == libc::SI_KERNEL {
            self.berth.tell(News::Raise(info.signal()));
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
        let may_run = matches!(self.phase, Phase::Running) && !self.lapsed && !self.paused && self.execing.is_none();
        let thread = self.thread(tid)?;
        let is_kept = thread.job_stopped || thread.lent_to.is_some() || thread.call.is_some();
        let is_kept = is_kept || thread.naps.is_asleep();
        if !may_run || is_kept || thread.posture != Posture::Parked {
            return Ok(());
        }
        if let Some(wait) = thread.owed.take() {
            self.enter_wait(tid, wait)?;
        }
        let thread = self.thread(tid)?;
        if thread.call.is_none() {
            thread.posture = Posture::Running;
            thread.tracee().resume(0)?;
            self.meter(Meter::watch_title);
        }
        Ok(())
    }
}
