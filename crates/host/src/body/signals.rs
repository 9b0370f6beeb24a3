//! Running a handler that home has decided on, returning from it, and telling home of faults.
//!
//! The host's kernel builds the frame, for a proxy signal that stands in for the real one. The runner then corrects the
//! few words that differ. So stack growth, the signal stack and the vector registers are all the kernel's own work.

use roam_abi::cpu::{Registers, SignalInfo, bytes_of, frame};
use roam_image::interrupted::EINTR;
use roam_image::vectors::{self, ForeignFrame};
use roam_image::{cpu_timers, script, signal_stack};
use roam_os::procfs::Stat;
use roam_os::tracee::Status;
use roam_protocol::Pid;
use roam_protocol::image::FailedFrame;
use roam_protocol::link::{News, Request, Signal};
use roam_protocol::marshal::Packet;
use roam_stub::{code, vdso};

use super::calls::{Then, futex};
use super::moves::stale;
use super::{Body, Phase};
use crate::sandbox::{PROXY_SIGNAL, PROXY_SIGNAL_ON_SIGNAL_STACK};
use crate::session::Waking;

impl Body {
    /// Pushes a frame for each signal on a parked thread, so that the last one's handler runs first.
    pub(super) async fn deliver(&mut self, tid: Pid, signals: Vec<Signal>) -> anyhow::Result<()> {
        let tracee = self.tracee(tid)?;
        let mut failed = self.thread(tid)?.failed_frame;
        for signal in signals {
            self.handle.ask_to_wake(Waking::ForHandler);
            self.deferring.actions.note_change(signal.info.signal());
            self.thread(tid)?.is_repeating = false;
            self.thread(tid)?.awaits_timer_signal &= !cpu_timers::SIGNALS.contains(&signal.info.signal());
            self.cut_sleep(tid, &signal)?;
            self.leave_stub(tid)?;
            let registers = tracee.registers()?;
            self.thread(tid)?.put_overtaken_behind(&registers);
            if self.thread(tid)?.take_wait().is_some() && !futex::restarts(&registers.args(), signal.restarts) {
                tracee.set_registers(registers.after_call(EINTR))?;
            }
            let proxy = if signal.on_signal_stack { PROXY_SIGNAL_ON_SIGNAL_STACK } else { PROXY_SIGNAL };
            if tracee.signal_info()?.signal() != PROXY_SIGNAL {
                tracee.signal(PROXY_SIGNAL)?;
                self.run_to_signal(tid, PROXY_SIGNAL).await?;
            }
            tracee.resume_to_trap(proxy)?;
            tracee.stop().await?;
            let entered = tracee.registers()?;
            let mask = failed.as_mut().and_then(|failed| failed.mask.take()).unwrap_or(signal.mask);
            let is_segv = signal.info.signal() == libc::SIGSEGV;
            if entered.rip != code::halt() {
                // The host's kernel has raised a SIGSEGV, but only home knows what that does.
                self.run_to_signal(tid, libc::SIGSEGV).await?;
                let is_fatal = is_segv || failed.is_some_and(|earlier| earlier.is_fatal);
                failed = Some(FailedFrame { is_fatal, mask: Some(mask) });
                continue;
            }
            failed.take_if(|_| is_segv);
            // Another thread may have write-protected the stack since the kernel wrote to it.
            let correct = |offset, words: &[u64]| {
                let address = entered.rsp + offset;
                tracee.write_words(address, words).or_else(|_| tracee.poke(address, &bytes_of(words)))
            };
            correct(frame::RESTORER, &[signal.restorer])?;
            correct(frame::OLD_MASK, &[mask])?;
            if self.threads[&tid].lacks_empty_signal_stack
                && tracee.read_words(entered.rsp + frame::STACK_FLAGS).is_ok_and(|[_, size]| size == 0)
            {
                correct(frame::STACK_FLAGS, &[0])?;
            }
            correct(frame::MASK, &[&[mask], signal.info.0.as_slice()].concat())?;
            tracee.set_registers(Registers { rip: signal.handler, rdi: signal.info.signal() as u64, ..entered })?;
        }
        self.thread(tid)?.failed_frame = failed;
        failed.map_or(Ok(()), |failed| self.ask(tid, Request::NoRoomForFrame(failed), Then::Nothing))
    }

    /// Home wants to know whether the thread has had its turn since it was given a handler.
    pub(super) fn tell_progress(&mut self, tid: Pid) {
        let may_run = matches!(self.phase, Phase::Running) && !self.is_suspended;
        let Some(thread) = self.threads.get_mut(&tid).filter(|thread| may_run && !thread.job_stopped) else { return };
        let is_blocked = || Stat::of_thread(thread.tracee().tid()).is_ok_and(|stat| stat.state == 'S');
        let is_asleep = thread.sleep().is_some() || !thread.waits_for_runner() && is_blocked();
        self.handle.tell(News::Progress { tid, cpu_ns: thread.usage().cpu_ns, is_asleep });
    }

    /// Has a parked thread stop for a signal that is pending for it.
    async fn run_to_signal(&mut self, tid: Pid, signal: i32) -> anyhow::Result<()> {
        let tracee = self.tracee(tid)?;
        loop {
            tracee.resume(0)?;
            match tracee.stop().await? {
                Status::Signal(arrived) if arrived == signal => return Ok(()),
                Status::Signal(_) => drop(self.heed(tid, tracee.signal_info()?)),
                _ => {}
            }
        }
    }

    /// The deputy takes the old mask back first, and any signals that this lets through come with its answer.
    pub(super) fn on_signal_return(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = self.tracee(tid)?;
        let Ok(mask) = tracee.read_words::<1>(tracee.registers()?.rsp.wrapping_add(frame::MASK - frame::CONTEXT))
        else {
            return self.refuse(tid, libc::SYS_rt_sigreturn as u64, "has no frame to return from");
        };
        if ForeignFrame::of(&tracee).is_some_and(|frame| !vectors::fit(&frame.area)) {
            return self.refuse_here(tid, libc::SYS_rt_sigreturn as u64, "restores registers that its host lacks");
        }
        if self.allocations.limits.is_some_and(|limits| limits.wants_tiles) && vectors::has_frame_with_tiles(&tracee) {
            return self.refuse(tid, libc::SYS_rt_sigreturn as u64, "restores the AMX registers");
        }
        let resumes_at = tracee.read_words(tracee.registers()?.rsp.wrapping_add(frame::RSP - frame::CONTEXT)).ok();
        if resumes_at.is_some_and(|[_, rip]| vdso::is_inside_jump(rip, self.vdso.code, &self.vdso.entries)) {
            return self.refuse(tid, libc::SYS_rt_sigreturn as u64, "returns into a reading of home's clock");
        }
        let thread = self.thread(tid)?;
        thread.is_repeating = resumes_at.is_some() && resumes_at == thread.withdrawn_at;
        if let Some(wait) = &mut thread.overtaken {
            wait.is_due = resumes_at == Some(wait.place);
            thread.is_repeating |= wait.is_due;
        }
        let args = [libc::SIG_SETMASK as u64, 0, 0, 8, 0, 0];
        let packet = Packet::with_input(libc::SYS_rt_sigprocmask as u64, args, 1, &bytes_of(&mask));
        self.ask(tid, Request::Packet(packet), Then::ReturnFromSignal)
    }

    pub(super) async fn finish_signal_return(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = self.tracee(tid)?;
        tracee.set_mask(u64::MAX)?;
        let frame = ForeignFrame::of(&tracee).inspect(|frame| frame.hide(&tracee));
        let registers = tracee.registers()?;
        let lacks_empty = &mut self.thread(tid)?.lacks_empty_signal_stack;
        *lacks_empty = *lacks_empty && !signal_stack::is_set_by_return(&tracee, &registers);
        // As a rule it is still in the stop at the call's entry, from which it takes one stop rather than three.
        if tracee.signal_info()?.code() == libc::SIGTRAP | libc::PTRACE_EVENT_SECCOMP << 8 {
            tracee
                .set_registers(Registers { orig_rax: libc::SYS_rt_sigreturn as u64, ..registers.at(code::called()) })?;
            tracee.resume_to_call(0)?;
            tracee.stop().await?;
        } else {
            tracee.set_registers(registers.at(code::call()))?;
            script::run_through_call(&tracee).await?;
        }
        frame.map_or(Ok(()), |frame| vectors::restore(&tracee, &frame.area))?;
        Ok(tracee.set_mask(0)?)
    }

    pub(super) fn on_fault(&mut self, tid: Pid, info: SignalInfo) -> anyhow::Result<()> {
        let tracee = self.tracee(tid)?;
        let registers = tracee.registers()?;
        if self.is_covered(info.address()) {
            return self.go_home(tid, stale::REASON.to_owned(), false);
        } else if info.signal() == libc::SIGSEGV && info.code() == libc::SI_KERNEL {
            let mut code = [0; 3];
            tracee.read_some(registers.rip, &mut code);
            let (len, rcx) = match code {
                [0x0f, 0x31, _] => (2, registers.rcx), // rdtsc
                [0x0f, 0xa2, _] => return Ok(tracee.set_registers(self.session.cpu.execute(registers))?),
                [0x0f, 0x01, 0xf9] => (3, 0), // rdtscp
                _ => return self.ask(tid, Request::Fault(info), Then::Nothing),
            };
            if self.has_unseen_open() {
                // The instruction faults again until the deputy has caught up.
                self.send_deferred();
                return Ok(());
            }
            let Some(cycles) = self.given_cycles(tid, registers.rip)? else { return Ok(()) };
            let (rax, rdx, rip) = (cycles & 0xffff_ffff, cycles >> 32, registers.rip + len);
            return Ok(tracee.set_registers(Registers { rax, rdx, rcx, rip, ..registers })?);
        }
        match info.signal() {
            // Any other trap comes after its instruction, and would not come again at home.
            libc::SIGTRAP if info.code() == libc::SI_KERNEL => {
                self.go_home(tid, "it hit a breakpoint".to_owned(), false)
            }
            // Natively, the file may have grown.
            libc::SIGBUS => self.go_home(tid, "it read past the end of a mapped file".to_owned(), false),
            libc::SIGSEGV if self.vdso.range.contains(&info.address()) => {
                self.go_home(tid, "it reads the kernel's clock data".to_owned(), false)
            }
            _ if self.allocations.may_explain(&info, &registers) => {
                let reason = "it needs more stack than its host allows";
                self.log.note_trouble(reason);
                self.go_home(tid, reason.to_owned(), false)
            }
            _ => self.ask(tid, Request::Fault(info), Then::Nothing),
        }
    }

    /// No frame and no image may point into a restartable sequence, or into the stub, which is not there at home.
    pub(super) fn leave_stub(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = self.tracee(tid)?;
        roam_image::thread::abort_sequence(&tracee, self.thread(tid)?.rseq)?;
        let undone = vdso::undo(tracee.registers()?, self.vdso.code, &self.vdso.entries, |at| tracee.read_words(at))?;
        Ok(tracee.set_registers(undone)?)
    }
}
