//! The end of threads and processes, and of their bodies.

use crate::link::RemoteBody;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use roam_abi::cpu::signal_bit;
use roam_faults::{Bug, point};
use roam_image::script::{self, Script};
use roam_os::procfs::{CoreTimes, Fields};
use roam_os::sendings;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use roam_protocol::link::{News, Order, Outcome};
use roam_protocol::usage::Usage;
use tokio::time::Instant;

use super::strays::end_unclaimed;
use crate::process::Process;
use crate::process::moving::deputy;
use crate::process::stops::accounting::is_wait;
use crate::process::thread::State;
use crate::record::Mail;
use crate::trace::call_name::WrongCall;
use crate::trace::disposition::{Action, Disposition};
use crate::trace::servers;

/// How long the parent of a dead process waits for its body's last account of CPU time.
const LAST_WORD_PATIENCE: Duration = Duration::from_secs(1);
/// A file server that is merely slow gets this long for each answer, so that a process ends by its true signal.
const SERVER_PATIENCE: Duration = Duration::from_secs(2);

/// The process, or the vfork child with this PID, must die of this signal whatever it had planned for it.
pub struct FatalSignal(pub Pid, pub i32);

impl Process {
    /// Something unforeseen has failed. Unless the process is dying anyway, it cannot be trusted to go on.
    pub fn fail(&mut self, error: &anyhow::Error) {
        let code = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>()?.raw_os_error());
        if code == Some(libc::ESRCH) || self.threads.are_dying() {
            return;
        }
        tracing::error!(pid = %self.pid, "{error:#}");
        if self.record.is_away() || error.is::<WrongCall>() && !self.record.is_lost() {
            self.lose(format!("{error:#}"));
        }
        if self.record.is_lost() {
            // It is about to end by SIGPWR, which needs a parked thread. The error may have left one in another stop.
            for thread in self.threads.values().filter(|thread| !thread.is_parked() && !thread.tracee.has_status()) {
                // A call that it is entering is not made.
                let _ = thread.tracee.registers().and_then(|it| thread.tracee.set_registers(it.outside_call()));
                let _ = thread.tracee.resume_to_trap(0);
            }
        } else {
            // Its memory or registers may be half made. Only SIGKILL is sure to come before its next instruction.
            self.report_loss(format!("it was killed after an error of roam's: {error:#}"));
            self.kill();
        }
    }

    /// The body is gone, or out of reach for good.
    pub fn lose(&mut self, reason: String) {
        self.order(Order::End(self.pid));
        self.job.losses.note(self.pid);
        self.report_loss(reason);
        self.record.hold.set(None);
        self.drop_body();
        self.hasten_end();
        self.fatal_signal = Some(FatalSignal(self.pid, libc::SIGPWR));
        if let Some(parent) = self.record.parent.and_then(|parent| self.job.record(parent)) {
            self.job.balancer.tell(|policy, now| policy.lost_child(now, parent.pid));
            parent.facts.borrow_mut().has_lost_child = true;
            parent.post(Mail::Holding);
        }
    }

    fn report_loss(&self, reason: String) {
        let reason = self.job.reports.explain_loss(reason, self.job.home());
        let node = self.job.node_of(&self.record);
        self.job.reports.terminal.tell_of_loss(&self.job.processes, &self.record, &node, &reason);
        // An orphan of vfork lives on under its dead parent's record.
        let groups = || self.threads.values().map(|thread| thread.group);
        let pid = groups().find(|group| *group == self.pid).or_else(|| groups().next()).unwrap_or(self.pid);
        self.job.announce_loss(&self.record, pid, reason.clone());
        self.job.reports.count(|totals| totals.lost += 1);
        self.record.facts.borrow_mut().lost = Some(reason);
    }

    /// Returns when the victim has ended. A wait that no signal ends, as for a frozen disk, may take any time.
    pub async fn end_by_signal(&mut self, FatalSignal(victim, signal): FatalSignal) -> anyhow::Result<()> {
        point("killing", self.pid).await;
        self.job.broadcast.note_taken(victim, signal, || true, &self.job.tracer);
        self.threads.values().for_each(|thread| thread.tracee.set_shielded(false));
        let (mut last_runs, mut is_user_told) = (HashMap::new(), false);
        // A vfork child outlives its parent, unless their body is gone.
        let is_lost = self.record.is_lost();
        // An exec may kill the thread that is dealt the signal. The new program is then dealt it in the next round.
        loop {
            let _ = self.halt_briefly().await;
            let mut groups: Vec<_> = self.threads.values().map(|thread| thread.group).collect();
            groups.retain(|group| is_lost || victim == *group);
            groups.sort();
            groups.dedup();
            if groups.is_empty() {
                return self.release_all().await;
            }
            for group in groups {
                let Some(taker) = self.take_parked_thread(group).await else {
                    if self.end_killable_wait(group, signal, &mut last_runs)
                        && !std::mem::replace(&mut is_user_told, true)
                    {
                        let words = format!(
                            "has a process that waits for a disk or a server, and cannot take signal {signal} until that answers. `kill -9 {group}` ends it now."
                        );
                        self.job.reports.terminal.warn(&self.job.processes, &words);
                    }
                    continue;
                };
                if let Err(error) = self.deliver_fatal_signal(&taker, signal).await
                    && !taker.is_dying()
                {
                    tracing::error!(pid = %group, "signal {signal} could not be dealt: {error}");
                    let _ = taker.signal_process(libc::SIGKILL);
                }
                // These threads will stop only to die.
                self.threads.values_mut().filter(|thread| thread.group == group).for_each(|thread| {
                    thread.state = State::Running;
                });
            }
        }
    }

    /// One stopped thread is enough to take a fatal signal, which then ends the waits of the others.
    async fn take_parked_thread(&self, group: Pid) -> Option<Tracee> {
        match self.threads.values().find(|thread| thread.group == group && thread.is_parked()) {
            Some(thread) => Some(thread.tracee.clone()),
            None if group == self.pid => self.record.spare.lock().await.take()?.park().await.ok(),
            None => None,
        }
    }

    /// With no thread to take the signal, only SIGKILL can end the wait. That is sent once the parent is ready to be shown the true
    /// status. Otherwise the process ends with its call, unless it is lost and waits for a server, which may hang for hours.
    /// Returns whether it is left to that.
    ///
    /// A thread that still runs now and then is being answered, so its call will end. `last_runs` has each one's CPU time, and since when.
    fn end_killable_wait(&self, group: Pid, signal: i32, last_runs: &mut HashMap<Pid, (u64, Instant)>) -> bool {
        let mut is_left = false;
        for (tid, thread) in self.threads.iter().filter(|(_, thread)| thread.group == group) {
            let latest = (CoreTimes::of(tid.0).map_or(0, |times| times.running_ns), Instant::now());
            let last_run = last_runs.entry(*tid).or_insert(latest);
            if last_run.0 != latest.0 {
                *last_run = latest;
            } else if last_run.1.elapsed() >= SERVER_PATIENCE && servers::is_in_killable_wait(&thread.tracee) {
                let has_hung = self.correctable_parent(group).is_none() || last_run.1.elapsed() >= 2 * SERVER_PATIENCE;
                if self.prepare_parent(group, signal)
                    || has_hung && self.record.is_lost() && self.job.servers.are_mounted()
                {
                    kill(thread);
                } else {
                    is_left |= has_hung;
                }
            }
        }
        is_left
    }

    /// Touches the process's memory only if the signal's action has to be changed.
    pub async fn deliver_fatal_signal(&self, tracee: &Tracee, signal: i32) -> io::Result<()> {
        if Disposition::of(tracee, signal)?.action != Action::Terminate {
            self.restore_default_action(tracee, signal).await?;
        }
        tracee.set_mask(!signal_bit(signal))?;
        // At `RLIMIT_SIGPENDING`, only `kill` can still send a real-time signal.
        tracee.signal(signal).or_else(|error| match error.kind() {
            io::ErrorKind::WouldBlock => tracee.signal_process(signal),
            _ => Err(error),
        })?;
        let mut passed = 0;
        while tracee.resume(std::mem::take(&mut passed)).is_ok() {
            match tracee.stop().await {
                Ok(Status::Signal(arrived)) if arrived == signal => passed = signal,
                Ok(_) => {}
                Err(_) => break,
            }
        }
        Ok(())
    }

    async fn restore_default_action(&self, tracee: &Tracee, signal: i32) -> io::Result<()> {
        if self.role.is_deputy() {
            let mut script = Script::default();
            let default_action = script.room(4);
            script.call(libc::SYS_rt_sigaction, &[signal as u64, default_action, 0, 8]);
            script.run(tracee).await?;
        } else {
            // An exec that crossed the fatal signal has taken the stub away. The new program will never need its stack.
            let (site, stack) = (deputy::call_site(tracee).map_err(io::Error::other)?, tracee.registers()?.rsp);
            tracee.write_words(stack, &[0; 4])?;
            script::call_at(tracee, site, libc::SYS_rt_sigaction, [signal as u64, stack, 0, 8, 0, 0]).await?;
        }
        Ok(())
    }

    fn kill(&self) {
        self.threads.values().for_each(kill);
    }

    /// Only deputy threads stop here, and those that were killed in a fork. The parent has not heard of the death, so there is time to settle the accounts.
    pub async fn on_exiting(&mut self, tid: Pid) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        let (tracee, group) = (thread.tracee.clone(), thread.group);
        if Bug::StuckExit.is_planted() {
            std::future::pending::<()>().await;
        }
        if Bug::UnseenDeath.is_planted() {
            self.job.tracer.let_exit(&tracee)?;
            std::future::pending::<()>().await;
        }
        let settled = self.take_in_orphan(tid, &tracee).await;
        if group == self.pid && self.own_exit(tid).is_none() {
            self.leave_body().await;
        }
        self.job.tracer.let_exit(&tracee)?;
        settled
    }

    /// For a thread at its exit stop.
    async fn take_in_orphan(&mut self, tid: Pid, maker: &Tracee) -> anyhow::Result<()> {
        let Some((child, registers)) = maker.unclaimed_child() else { return Ok(()) };
        if script::is_running(&registers) {
            end_unclaimed(&self.job, child);
            return Ok(());
        }
        // Another thread has taken that signal. Natively it may have prevented the fork, so the child goes too, as in `adopt`.
        let signal = libc::WTERMSIG(maker.exit_status()?);
        let is_late = |status: Fields| {
            Action::of(&status, signal) == Action::Terminate
                && !sendings::may_leave_child(status.number("Tgid", 10) as i32)
        };
        if ![0, libc::SIGKILL].contains(&signal) && Fields::of(tid.0, "status").is_ok_and(is_late) {
            self.job.tracer.signal_process(child, signal);
        }
        self.take_in(tid, Pid(child), registers).await
    }

    /// For a thread that is entering a watched call. A child that has stayed traced can be reaped only after the tracer has.
    pub fn before_wait(&mut self, nr: u64) {
        if is_wait(nr) && self.fuse.is_mounted(self.pid.0) {
            self.job.tracer.collect_all();
        }
    }

    pub async fn on_ended(&mut self, tid: Pid, cpu_ns: u64, code: u8) -> anyhow::Result<()> {
        if let Some(sequence) = self.own_exit(tid) {
            self.reply(tid, sequence, Outcome::Done { result: 0, outputs: Default::default() }, Vec::new());
        }
        if tid == self.pid {
            self.leave_body().await;
        }
        self.leave_signals_behind(
            self.threads.get(&tid).map_or(0, |thread| thread.tracee.added_signals()) & self.hidden_in(tid),
        );
        self.job.cpus.iter().for_each(|cpus| cpus.forget(tid));
        self.job.servers.forking.borrow_mut().remove(&tid.0);
        if self.threads.remove(&tid).is_none_or(|thread| thread.group != tid) {
            self.job.accounts.settle(tid);
            return Ok(());
        }
        self.job.reports.count(|totals| totals.finished += 1);
        if tid != self.pid {
            self.job.accounts.settle(tid);
            return self.take_back_memory(tid).await;
        }
        self.placing.ended(cpu_ns);
        // Placement has forgotten the process, and would never release a vfork child that is held with it.
        if !self.threads.is_empty() {
            self.end_hold();
        }
        self.job.reports.ended(&self.record, cpu_ns, code);
        let _accounts = self.job.accounts.lock();
        self.job.accounts.settle(tid);
        if self.job.has_own_subreaper.get() {
            self.collect_legacies(&self.record);
        }
        self.bequeath_usage(&self.record);
        self.note_orphans();
        // A vfork child may outlive its parent. Its time is then all that is left to count.
        self.record.used_away.take();
        self.record.children.take();
        self.record.tally.take();
        Ok(())
    }

    /// The sequence number of the `exit` with which this thread is ending only itself.
    fn own_exit(&self, tid: Pid) -> Option<u64> {
        let posted = self.threads.get(&tid)?.slot.as_ref()?.posted.as_ref()?;
        (posted.packet.nr() == libc::SYS_exit as u64).then_some(posted.sequence)
    }

    /// Its program is over. Counts what its body has reported so far, or told with a call, and returns that body.
    fn drop_body(&mut self) -> Option<Arc<RemoteBody>> {
        self.recovery.forget();
        // Before its parent can hear of the end, and remove those files.
        if let Some(deputy) = self.role.deputy_mut() {
            deputy.copies = Default::default();
        }
        self.record.facts.borrow_mut().recovering = None;
        let _accounts = self.job.accounts.lock();
        let body = self.record.copies.borrow_mut().end()?;
        let reported = body.report.get().usage;
        let since_ns = self.threads.slots().map(|slot| slot.cpu_ns).max().unwrap_or(0).saturating_sub(reported.cpu_ns);
        body.note_usage(reported + Usage { cpu_ns: since_ns, user_ns: since_ns, ..Usage::default() });
        self.record.add_used_away(body.used(None));
        Some(body)
    }

    /// The process is ending. If a vfork child still needs its memory, its body is only stopped, and ends with that child.
    async fn leave_body(&mut self) {
        if !self.record.is_away() || !self.threads.has_vfork_child(self.pid) {
            return self.end_body().await;
        }
        self.order(Order::Orphan);
        self.await_obedience(|| self.record.is_recovering()).await;
    }

    /// Destroys the live body, and waits a little for its final usage.
    pub async fn end_body(&mut self) {
        let Some(body) = self.drop_body() else { return };
        let counted = body.used(None);
        body.order(Order::End(self.pid));
        let deadline = Instant::now() + LAST_WORD_PATIENCE;
        let usage = loop {
            match self.take_answer(&[body.epoch]) {
                Some((_, News::Ended(usage, first_thread))) => {
                    first_thread.inspect(|usage| self.note_thread_usage(self.pid, **usage));
                    break Some(usage);
                }
                Some((_, News::Died(_))) => break None,
                Some(_) => {}
                None if self.wait_for_wakeup(Some(deadline)).await => {}
                None => break None,
            }
        };
        // Each account splits the CPU time by an estimate, so one part may have fallen, and their difference would leave that out.
        self.record.used_away.update(|all| all - counted + body.used(usage));
        // A vfork child cannot go on without the memory that it had borrowed.
        self.threads.values().filter(|thread| thread.group != self.pid).for_each(kill);
    }
}

fn kill(thread: &crate::process::thread::Thread) {
    let _ = thread.tracee.signal_process(libc::SIGKILL);
}
