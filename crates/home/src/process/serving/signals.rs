//! Signals for a process that is away.
//!
//! They are sent to the deputy, so the home kernel chooses the thread, cuts its call short, and stops it for the keeper. A signal
//! that is ignored, stops or kills is then left to the kernel. One that has a handler goes to the body: see `handlers`.

use std::io;
use std::sync::Arc;

use roam_abi::cpu::{SignalInfo, signal_bit};
use roam_faults::Bug;
use roam_image::interrupted::after_handler;
use roam_image::script::Script;
use roam_os::procfs::{self, Fields};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::FailedFrame;
use roam_protocol::link::{Order, Request, Signal};
use roam_stub::code;
use tokio::sync::Semaphore;

use crate::calls::duplicate::Affected;
use crate::calls::slot::Progress;
use crate::process::Process;
use crate::process::life::deaths::FatalSignal;
use crate::process::moving::Recall;
use crate::process::moving::deputy::USES_TILES;
use crate::process::thread::State;
use crate::record::Mail;
use crate::trace::disposition::Action;

/// Handlers that are nested in one go. More simply come in the next.
pub const MOST_AT_ONCE: usize = 64;
/// So many new signals are taken on between two looks at all else. They take under a millisecond.
const MOST_IN_A_ROUND: usize = 16;

const CORE: &str = "it is about to dump core";

impl Process {
    pub async fn on_deputy_signal(&mut self, tid: Pid, signal: i32) -> anyhow::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        // No handler will run. Those that queued up while its host was silent take two stops each, and would delay its end.
        if self.record.is_lost() {
            tracee.set_mask(u64::MAX)?;
            return Ok(tracee.resume_to_trap(0)?);
        }
        // One that a call has raised or let through belongs to work that has begun.
        if !self.halting && !matches!(self.threads.slot(tid)?.progress(&tracee.registers()?), Progress::Done(_)) {
            await_turn().await;
        }
        let sets = self.settled_signal_sets(tid).await?;
        let disposition = sets.disposition(signal);
        if disposition.action != Action::Handle {
            self.close_duplicates(Affected::All);
        }
        let is_merged = self.has_stopped_for_merged(tid, &sets)?;
        if !is_merged && self.record.is_away() && disposition.action == Action::DumpCore && may_dump_core(tid)? {
            return match self.record.is_cut_off() {
                true => Box::pin(self.end_without_core(tid)).await,
                false => self.take_signal_home(tid, signal, CORE).await,
            };
        }
        if !is_merged && self.must_catch_up_at_home(tid, disposition.action)? {
            return self.take_signal_home(tid, signal, "it got a signal before it had started").await;
        }
        self.note_signal(tid, signal, disposition)?;
        let is_delayed = self.delay_ctrl_c(tid, signal, disposition.action)?;
        let is_withheld = is_merged || is_delayed || Bug::LostSignal.strikes(3);
        let signal = if is_withheld { 0 } else { self.pass_to_recipient(tid, signal, disposition)? };
        let is_stopping = signal != 0 && disposition.action == Action::Stop;
        if is_stopping {
            self.stop_body_first(tid).await?;
        }
        let (registers, slot) = (tracee.registers()?, self.threads.slot(tid)?);
        let progress = slot.progress(&registers);
        if (code::access()..code::access_end()).contains(&registers.rip) && tracee.signal_info()?.is_fault() {
            return self.on_access_fault(tid);
        }
        let first = self.take_signal(tid, signal, sets).await?;
        // A SIGCONT may have come meanwhile, and an orphaned process group is not stopped from the terminal.
        if is_stopping && !tracee.is_job_stopped() {
            self.threads.tids().into_iter().try_for_each(|tid| self.tell_job_control(tid))?;
        }
        let slot = self.threads.slot(tid)?;
        let Some(first) = first else {
            tracee.set_registers(registers)?;
            self.thread(tid)?.park()?;
            return self.release(tid).await;
        };
        let result = match progress {
            _ if slot.posted.is_none() => None,
            Progress::NotBegun => None,
            Progress::Interrupted(code) => after_handler(code, first.signal.restarts),
            Progress::Done(result) => Some(result),
        };
        let signals = if first.has_next {
            Box::pin(self.deliver_pending(tid, vec![first.signal])).await?
        } else {
            slot.mailbox.clear();
            vec![first.signal]
        };
        let slot = self.threads.slot(tid)?;
        let is_stuck = slot.waiting.as_ref().is_some_and(|call| !matches!(call.request, Request::TakeSignals))
            || slot
                .posted
                .as_ref()
                .is_some_and(|call| result.is_none() || call.packet.nr() == libc::SYS_rt_sigprocmask as u64);
        if slot.waiting.is_some() || slot.posted.is_some() && matches!(progress, Progress::NotBegun) {
            slot.owe_repeat();
        }
        self.note_delivery(tid, is_stuck)?;
        self.thread(tid)?.state = State::Parked;
        self.placing.signalled();
        if self.record.is_held_away() || self.placing.has_turn() {
            self.placing.wake();
            self.record.post(Mail::Holding);
        }
        let delivered = signals.iter().fold(0, |all, signal| all | signal_bit(signal.info.signal()));
        match result {
            Some(result) => self.finish(tid, result, signals).await?,
            None => self.send_signals(tid, signals)?,
        }
        self.await_sign_of_life(tid, delivered)?;
        self.release(tid).await
    }

    /// The signal goes back into its queue, and is taken once the process is home. A deputy's core would be of no use.
    async fn take_signal_home(&mut self, tid: Pid, signal: i32, reason: &str) -> anyhow::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        let mask = tracee.mask()?;
        tracee.set_mask(u64::MAX)?;
        tracee.resume_to_trap(signal)?;
        tracee.stop().await?;
        tracee.set_mask(mask)?;
        self.order(Order::Pause);
        (self.halting, self.recall) = (true, Some(Recall { reason: reason.to_owned(), native_call: None }));
        Ok(self.thread(tid)?.park()?)
    }

    /// Its memory may be out of reach for an hour. So it gives up its core, and takes the signal again.
    async fn end_without_core(&mut self, tid: Pid) -> anyhow::Result<()> {
        let (thread, mut script) = (self.thread(tid)?, Script::default());
        let (info, none) = (thread.tracee.signal_info()?, script.room(2));
        script.call(libc::SYS_prlimit64, &[0, libc::RLIMIT_CORE.into(), none]);
        thread.park()?;
        raise(&thread.tracee, thread.group, info, script).await?;
        self.release(tid).await
    }

    /// An instruction of the body's has raised a signal. The thread is parked.
    pub async fn on_fault(&mut self, tid: Pid, info: SignalInfo) -> anyhow::Result<()> {
        let (thread, signal) = (self.thread(tid)?, info.signal());
        let (tracee, group) = (thread.tracee.clone(), thread.group);
        anyhow::ensure!(info.is_fault(), "a fault that is none");
        let handled = Fields::of(tid.0, "status")?.number("SigCgt", 16) & !tracee.mask()?;
        if let Some(body) = self.record.live().filter(|body| signal == libc::SIGILL && body.host.is_weaker()) {
            // A program that was built for its home's CPU does not ask what there is.
            let reason = format!("it uses an instruction that {} does not have", body.node());
            self.pin(reason.clone());
            self.recall = Some(Recall { reason, native_call: None });
        } else if signal == libc::SIGILL && self.program.wants_tiles {
            self.pin(USES_TILES.to_owned());
            self.recall = Some(Recall { reason: USES_TILES.to_owned(), native_call: None });
        } else if handled & signal_bit(signal) != 0 {
            raise(&tracee, group, info, Script::default()).await?;
            let signals = self.deliver_pending(tid, Vec::new()).await?;
            self.send_signals(tid, signals)?;
            if signal == libc::SIGTRAP {
                // Further steps would lead through roam's own code.
                self.recall = Some(Recall { reason: "it single-steps itself".to_owned(), native_call: None });
            }
        } else if !may_dump_core(tid)? {
            self.fatal_signal = Some(FatalSignal(group, signal));
        } else {
            self.recall = Some(Recall { reason: CORE.to_owned(), native_call: None });
        }
        Ok(())
    }

    /// Does to a parked thread what Linux does when a handler's frame does not fit. It takes the signal once it is released.
    pub async fn force_segv(&mut self, tid: Pid, FailedFrame { is_fatal, mask }: FailedFrame) -> io::Result<()> {
        let (thread, segv, mut script) = (self.thread(tid)?, signal_bit(libc::SIGSEGV), Script::default());
        let mask = mask.map_or_else(|| thread.tracee.mask(), Ok)?;
        if is_fatal || (mask | Fields::of(tid.0, "status")?.number("SigIgn", 16)) & segv != 0 {
            let default_action = script.room(4);
            script.call(libc::SYS_rt_sigaction, &[libc::SIGSEGV as u64, default_action, 0, 8]);
        }
        raise(&thread.tracee, thread.group, SignalInfo::from_kernel(libc::SIGSEGV), script).await?;
        thread.tracee.set_mask(mask & !segv)
    }

    /// Any call of the thread's that has not been answered is withdrawn by this, on both sides.
    pub fn send_signals(&mut self, tid: Pid, mut signals: Vec<Signal>) -> io::Result<()> {
        signals.iter_mut().for_each(|signal| signal.info = self.with_time_away(signal.info));
        let slot = self.threads.slot(tid)?;
        slot.drop_call();
        slot.sequence_check.withdraw();
        self.check_copies();
        self.review_deferral();
        self.order(Order::Signals { tid, signals });
        Ok(())
    }
}

/// Timers fire however little gets done. When they are more than a tracing thread can serve, they wait here, in order, and merge
/// as on a busy machine. Otherwise all else would wait behind them, and each handler would return only to the next tick.
async fn await_turn() {
    thread_local!(static TURNS: Arc<Semaphore> = Arc::new(Semaphore::new(MOST_IN_A_ROUND)));
    let turn = TURNS.with(Arc::clone).acquire_owned().await;
    tokio::task::spawn_local(async move {
        tokio::task::yield_now().await;
        drop(turn);
    });
}

pub fn may_dump_core(tid: Pid) -> io::Result<bool> {
    Ok(procfs::limits(tid.0, [libc::RLIMIT_CORE])?[0].soft != 0)
}

/// Runs the script, and has the thread queue a signal for itself. Nobody else may send one with the kernel's details.
async fn raise(thread: &Tracee, group: Pid, info: SignalInfo, mut script: Script) -> io::Result<()> {
    let args = [group.0 as u64, thread.tid() as u64, info.signal() as u64, script.data(&info.0)];
    script.call(libc::SYS_rt_tgsigqueueinfo, &args);
    script.run(thread).await.map(drop)
}
