//! The start of a handler whose code is on a host. The keeper does to the deputy thread what Linux would, but for the frame.
//!
//! It needs the signal's action for that, which only the deputy can ask for. So it remembers each action until the next
//! `sigaction` for that signal, and a signal that comes again costs just the stop by which the keeper hears of it.

use std::collections::BTreeMap;
use std::io;

use roam_abi::cpu::{SignalInfo, signal_bit};
use roam_image::script::Script;
use roam_os::clock::monotonic_ns;
use roam_os::tracee::{Status, Tracee, gone};
use roam_protocol::Pid;
use roam_protocol::image::FailedFrame;
use roam_protocol::link::Signal;
use roam_stub::code;

use super::signals::MOST_AT_ONCE;
use crate::process::thread::Thread;
use crate::process::{Process, stops};
use crate::trace::discard::discard;
use crate::trace::disposition::{Action, FAULTS, SignalSets};

const SA_RESTORER: i32 = 0x0400_0000;

/// The actions that the deputy has been asked for.
#[derive(Clone, Default)]
pub struct Handlers(BTreeMap<i32, Handler>);

#[derive(Clone, Copy)]
struct Handler {
    address: u64,
    flags: i32,
    restorer: u64,
    mask: u64,
    /// For SIGALRM, if `ITIMER_REAL` repeats.
    ticks: Option<Ticks>,
}

#[derive(Clone, Copy)]
struct Ticks {
    /// No later than one of them.
    first_ns: u64,
    period_ns: u64,
}

impl Ticks {
    fn next_after(self, now_ns: u64) -> u64 {
        let periods = now_ns.saturating_sub(self.first_ns).div_ceil(self.period_ns);
        self.first_ns.saturating_add(periods.saturating_mul(self.period_ns))
    }
}

/// A handler that has been started.
pub struct Started {
    pub signal: Signal,
    /// Its mask lets a further pending signal through.
    pub has_next: bool,
}

impl Process {
    /// For a deputy thread that has stopped for a signal. No action changes until the task posts a call or resumes a thread.
    pub(super) async fn settled_signal_sets(&mut self, tid: Pid) -> io::Result<SignalSets> {
        let may_run = |thread: &Thread| !thread.tracee.is_stopped() && !thread.tracee.is_job_stopped();
        while self.threads.values().any(|thread| is_setting_action(thread) && may_run(thread)) {
            self.wait_for_wakeup(None).await;
        }
        SignalSets::of(&self.thread(tid)?.tracee)
    }

    /// Acts on the signal for which a deputy thread has stopped, or drops it if that is 0. The thread is left stopped, and idle.
    pub(super) async fn take_signal(&mut self, tid: Pid, signal: i32, sets: SignalSets) -> io::Result<Option<Started>> {
        let tracee = self.thread(tid)?.tracee.clone();
        stops::disguise_cpu_timer(&tracee, signal)?;
        stops::catching_up::restore_resent(&tracee)?;
        stops::recipients::restore_details(&tracee)?;
        tracee.set_registers(self.threads.slot(tid)?.idle(tracee.registers()?))?;
        if signal != 0 && sets.action(signal) == Action::Handle {
            return self.start_handler(tid, tracee.signal_info()?, sets).await;
        }
        // The mask stays as it is. It may be that of a wait, and the program's own would put the signal back into its queue.
        tracee.resume_to_trap(if self.has_stopped_for_merged(tid, &sets)? { 0 } else { signal })?;
        tracee.stop().await?;
        Ok(None)
    }

    async fn start_handler(&mut self, tid: Pid, info: SignalInfo, sets: SignalSets) -> io::Result<Option<Started>> {
        let (thread, number) = (self.thread(tid)?, info.signal());
        let (tracee, added) = (thread.tracee.clone(), thread.tracee.added_signals());
        // They differ if the signal ends a wait that has a mask of its own.
        let (to_return_to, in_force) = match thread.leaving.narrow_mask(&tracee)? {
            Some(before_wait) => (before_wait, tracee.mask()?),
            None => (tracee.mask()?, sets.blocked & !added),
        };
        let handler = self.handler_of(tid, number).await?;
        let has = |flag| handler.flags & flag != 0;
        if has(libc::SA_RESETHAND) {
            Box::pin(reset_action(&tracee, number, handler, sets)).await?;
            self.review_actions(tid)?;
            if self.is_own_thread(tid) {
                self.program.spent_handlers.add(tid, info, sets.disposition(number).is_pending);
            }
        }
        if !has(SA_RESTORER) {
            let failed = FailedFrame { is_fatal: number == libc::SIGSEGV, mask: Some(to_return_to) };
            return Box::pin(self.force_segv(tid, failed)).await.map(|()| None);
        }
        let mask = in_force | handler.mask | if has(libc::SA_NODEFER) { 0 } else { signal_bit(number) };
        tracee.set_mask(mask)?;
        discard(&tracee, (added ^ tracee.added_signals()) & tracee.hidden_signals()).await?;
        // Only a call of the thread's own would wake the others for a signal that it now blocks.
        if sets.pending_for_process & mask & !in_force != 0 {
            self.threads.interrupt(|other| other.tracee.tid() != tid.0 && !other.is_parked());
        }
        let is_last_tick = info.code() == libc::SI_KERNEL && sets.pending() & signal_bit(number) == 0;
        let signal = Signal {
            info,
            handler: handler.address,
            restorer: handler.restorer,
            mask: to_return_to,
            restarts: has(libc::SA_RESTART),
            on_signal_stack: has(libc::SA_ONSTACK),
            next_tick_ns: handler.ticks.filter(|_| is_last_tick).map(|ticks| ticks.next_after(monotonic_ns())),
        };
        Ok(Some(Started { signal, has_next: sets.pending() & !mask & !tracee.hidden_signals() != 0 }))
    }

    async fn handler_of(&mut self, tid: Pid, signal: i32) -> io::Result<Handler> {
        // A vfork child has actions of its own, and a fault can reset its action without a call.
        let is_lasting = self.is_own_thread(tid) && FAULTS & signal_bit(signal) == 0;
        let is_lasting = is_lasting && !self.threads.values().any(is_setting_action);
        let deputy = self.role.deputy_mut().ok_or_else(gone)?;
        let (changed, Handlers(known)) = (deputy.segment.take_changed_actions(), &mut deputy.handlers);
        let has_set_timer = deputy.segment.take_timer_change();
        known.retain(|signal, it| changed & signal_bit(*signal) == 0 && !(has_set_timer && it.ticks.is_some()));
        if let Some(handler) = known.get(&signal).filter(|_| is_lasting) {
            return Ok(*handler);
        }
        let mut script = Script::default();
        let action = script.room(4);
        script.call(libc::SYS_rt_sigaction, &[signal as u64, 0, action, 8]);
        let (timer, asked_ns) = (script.room(4), monotonic_ns());
        if signal == libc::SIGALRM {
            script.call(libc::SYS_getitimer, &[libc::ITIMER_REAL as u64, timer]);
        }
        let results = Box::pin(script.run(&self.threads.at(tid)?.tracee)).await?;
        let ns = |[seconds, us]: [u64; 2]| seconds.saturating_mul(1_000_000_000).saturating_add(us * 1000);
        let [period_ns, left_ns] = [timer, timer + 16].map(|at| ns(results.words(at)));
        let ticks =
            (period_ns > 0 && left_ns > 0).then(|| Ticks { first_ns: asked_ns.saturating_add(left_ns), period_ns });
        let [address, flags, restorer, mask] = results.words(action);
        let handler = Handler { address, flags: flags as i32, restorer, mask, ticks };
        // A timer stands still while its signal is pending.
        if is_lasting && handler.flags & libc::SA_RESETHAND == 0 && ticks.is_some() == (period_ns > 0) {
            known.insert(signal, handler);
        }
        Ok(handler)
    }

    /// Natively, no instruction runs while an unblocked signal is pending, so all such signals must travel together.
    /// Leaves the thread parked, with an empty mailbox.
    pub(super) async fn deliver_pending(&mut self, tid: Pid, mut signals: Vec<Signal>) -> io::Result<Vec<Signal>> {
        let thread = self.thread(tid)?.tracee.clone();
        // Those that have come to nothing are blocked while the thread looks for the next, or a flood would hide the others.
        let mut dropped = 0;
        for _ in (signals.len()..MOST_AT_ONCE).take_while(|_| !thread.is_job_stopped()) {
            thread.set_registers(self.threads.slot(tid)?.idle(thread.registers()?).at(code::halt()))?;
            let mask = (dropped != 0).then(|| thread.mask()).transpose()?;
            mask.map_or(Ok(()), |mask| thread.set_mask(mask | dropped))?;
            thread.resume(0)?;
            let status = thread.stop().await?;
            mask.map_or(Ok(()), |mask| thread.set_mask(mask))?;
            match status {
                Status::Signal(signal) => {
                    let sets = self.settled_signal_sets(tid).await?;
                    match self.take_signal(tid, signal, sets).await? {
                        Some(started) => signals.push(started.signal),
                        None => dropped |= signal_bit(signal),
                    }
                }
                Status::Seccomp => break,
                _ => {}
            }
        }
        self.threads.slot(tid)?.reset(&thread)?;
        Ok(signals)
    }
}

fn is_setting_action(thread: &Thread) -> bool {
    thread.slot.as_ref().is_some_and(|slot| {
        slot.posted.as_ref().is_some_and(|call| call.packet.nr() == libc::SYS_rt_sigaction as u64)
            && slot.result().is_none()
    })
}

/// For a handler that is for one use only. If the signal is ignored by default, `sigaction` would discard one that is pending,
/// as Linux's own reset does not. So that is taken out first, and put back.
async fn reset_action(thread: &Tracee, signal: i32, handler: Handler, sets: SignalSets) -> io::Result<()> {
    let mut script = Script::default();
    let (set, info, zeros) = (script.data(&[signal_bit(signal)]), script.room(16), script.room(4));
    let is_at_risk = sets.pending_for_process & signal_bit(signal) != 0 && Action::by_default(signal) == Action::Ignore;
    let taking = is_at_risk.then(|| script.attempt(libc::SYS_rt_sigtimedwait, &[set, info, zeros, 8]));
    // Only the handler's address is reset.
    let action = script.data(&[libc::SIG_DFL as u64, u64::from(handler.flags as u32), handler.restorer, handler.mask]);
    script.call(libc::SYS_rt_sigaction, &[signal as u64, action, 0, 8]);
    let results = script.run(thread).await?;
    if taking.is_some_and(|asked| results.result(asked) > 0) {
        let mut script = Script::default();
        let info = script.data(&results.words::<16>(info));
        script.attempt(libc::SYS_rt_sigqueueinfo, &[thread.tid() as u64, signal as u64, info]);
        script.run(thread).await?;
    }
    Ok(())
}
