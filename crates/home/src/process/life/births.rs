//! New threads, new processes and new programs, made natively at home or for a body.

use crate::hosts;
use std::io;
use std::sync::Arc;

use anyhow::Context;
use roam_abi::cpu::Registers;
use roam_abi::errno::ERESTARTNOINTR;
use roam_faults::point;
use roam_image::script::{Script, is_error};
use roam_os::confine::links::TopLinks;
use roam_os::confine::{Relays, seal_pipe};
use roam_os::credentials::FileCredentials;
use roam_os::sendings;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{Call, Order, Outcome, Request};
use roam_protocol::listing::EventKind;
use roam_protocol::migrate::{Copies, Place};
use roam_protocol::usage::Usage;

use crate::job::Job;
use crate::process::Process;
use crate::process::at_exit::AtExit;
use crate::process::child_ends::withhold_exit_signal;
use crate::process::clock_lead::{CLOCK_PATIENCE, lead_over_home};
use crate::process::kills::overdue_signal;
use crate::process::thread::State;
use crate::process::thread::Thread;
use crate::record::Mail;
use crate::recovery::Store;
use crate::trace::{fuse, privileges};

const VM: u64 = libc::CLONE_VM as u64;
const THREAD: u64 = libc::CLONE_THREAD as u64;
const PARENT: u64 = libc::CLONE_PARENT as u64;
const CLEAR_SIGHAND: u64 = 1 << 32;
const EXIT_SIGNAL: u64 = 0xff;
/// The flags that mean something to a deputy. The rest are about memory and registers, and are the body's business.
const DEPUTY_FLAGS: u64 = VM
    | THREAD
    | CLEAR_SIGHAND
    | EXIT_SIGNAL
    | (libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_SYSVSEM) as u64;

pub fn seize_root(job: &Arc<Job>) -> anyhow::Result<()> {
    let (pid, mut process) = (job.spec.root, Process::new(job, job.spec.root, None));
    privileges::check_first(pid, job.spec.uid)?;
    // A confined job's relays hear of the end of its first process before that one's parent may.
    let is_confined = job.spec.options.is_confined();
    let stays_traced = move |thread: &Tracee| is_confined && thread.tid() == pid.0 || fuse::may_close_on_exit(thread);
    let tracee = job.tracer.seize_until_exit(pid.0, &process.record.wakeup, stays_traced);
    let tracee = tracee.context("tracing the command; is a debugger attached?")?;
    crate::placement::fit_brake(job, &tracee);
    FileCredentials::act_for(job.spec.uid, pid.0).context("taking on the user's credentials")?;
    // It may have changed between the look and the seizing.
    privileges::check_first(pid, job.spec.uid)?;
    // Its thread has to have the user's credentials too.
    if let Some(recovery) = &job.spec.recovery {
        let _ = job.store.set(Store::open(&recovery.folder).context("making a file for the logs of --recover")?);
    }
    if let Some(number) = job.spec.options.relays_pipe.filter(|_| job.spec.options.is_confined()) {
        let _ = job.descriptor_relays.set(Relays::of(pid.0, number).context("taking the line to its relays")?);
        job.reports.terminal.remember(pid);
    }
    if is_confined && !job.spec.options.any_links {
        let links = TopLinks::of(&tracee.task()?, &job.spec.options.folders()).context("looking for links")?;
        *job.top_links.borrow_mut() = Some(Arc::new(links));
    }
    for number in &job.spec.options.shared_pipes {
        seal_pipe(pid.0, *number).context("keeping the job from writing to its input pipe")?;
    }
    let weak = Arc::downgrade(job);
    tracee.before_reaping(move || _ = weak.upgrade().inspect(|job| job.before_root_is_reaped()));
    process.threads.insert(pid, Thread::new(tracee, pid));
    process.record.timeline.borrow_mut().begin_program("roam run");
    job.reports.count(|totals| totals.processes += 1);
    process.spawn();
    Ok(())
}

impl Process {
    pub async fn on_birth(&mut self, tid: Pid) -> anyhow::Result<()> {
        // A thread that has been killed has left this stop. Its exit stop names the child, and the signal that this is owed.
        let tracee = self.thread(tid)?.tracee.clone();
        tracee.event_tid()?;
        let (child, registers) = tracee.unclaimed_child().ok_or_else(roam_os::tracee::gone)?;
        self.take_in(tid, Pid(child), registers).await?;
        if let Some(seat) = self.job.tracers.for_parent(self.pid) {
            self.seat = seat;
        }
        self.proceed(tid, 0)
    }

    /// For a thread that has made a child at home, by the call in these registers.
    pub async fn take_in(&mut self, tid: Pid, child: Pid, registers: Registers) -> anyhow::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        let flags = match registers.orig_rax as i64 {
            libc::SYS_clone => registers.rdi,
            libc::SYS_clone3 => tracee.read_words::<1>(registers.rdi)?[0],
            libc::SYS_vfork => VM | libc::CLONE_VFORK as u64,
            _ => 0,
        };
        let mut process = self.adopt(tid, child, flags)?;
        process.as_mut().unwrap_or(self).thread(child)?.state = State::Newborn;
        if self.thread(tid)?.for_empty_stack.is_some() {
            process.as_mut().unwrap_or(self).inherit_lack_of_empty_stack(child, flags)?;
        }
        if let Some(mut process) = process {
            process.placing.born();
            process.inherit_signals(self.catch_up.legacy(tid));
            process.shared_files = self.share_descriptors(child, process.record.is_held_here());
            process.spawn();
            if self.record.facts.borrow().pinned.is_none() {
                self.program.family.gather(&self.job, self.pid).await;
            }
        } else if flags & THREAD == 0 {
            self.catch_up.keep_until_exec(child, self.catch_up.legacy(tid));
            self.share_descriptors(child, false);
        }
        Ok(())
    }

    /// Adds a newborn to this process if it shares its memory. Otherwise returns it as a process of its own.
    fn adopt(&mut self, parent: Pid, child: Pid, flags: u64) -> anyhow::Result<Option<Process>> {
        let (group, forker) = (self.thread(parent)?.group, self.thread(parent)?.tracee.clone());
        let lasting_pin = self.thread(parent)?.lasting_pin;
        let newborn = |tracee, group| Thread::new(tracee, group).with_lasting_pin(lasting_pin);
        // The kernel gives a sibling the exit signal of its maker.
        let withheld = self.thread(parent)?.withheld_exit_signal.take().filter(|_| flags & PARENT == 0);
        let withheld = self.threads.get(&group).map(|leader| leader.tracee.clone()).zip(withheld);
        self.handle_kinship(flags);
        self.record.children.borrow_mut().note_reuse(child);
        self.job.cpus.iter().for_each(|cpus| cpus.inherit(parent, child));
        self.job.reports.count(|totals| totals.processes += u64::from(flags & THREAD == 0));
        // Another thread has a signal that natively would have ended this one before its fork. So the child, which has not run,
        // goes too, unless the fork may as well have come first.
        let awaited_signals = self.record.facts.borrow().awaited_signals;
        let overdue = (flags & THREAD == 0).then(|| overdue_signal(&self.job, &self.threads, parent, awaited_signals));
        // The thread that has taken it may be too far gone to show that.
        let taken = self.threads.values().filter(|it| it.group == group).find_map(|it| it.fatal_signal);
        let overdue = overdue.map(|overdue| overdue.or(taken.filter(|_| forker.is_dying())));
        let overdue = overdue.flatten().filter(|_| !sendings::may_leave_child(group.0));
        let pass_on = |child: &Tracee| _ = overdue.map(|signal| child.signal_process(signal));
        if flags & VM != 0 {
            let tracee = self.job.tracer.claim(child.0, &self.record.wakeup);
            pass_on(&tracee);
            tracee.inherit_mask(&forker);
            if flags & THREAD == 0 {
                self.job.broadcast.pass_on_to(child, Some(parent), &self.job.tracer);
                self.record.facts.borrow_mut().vfork_children.insert(child);
                self.child_ends.expect_death_of(&tracee, forker, withheld);
            } else {
                self.want_masks(parent)?;
                tracee.hide(self.hidden_in(parent));
            }
            self.threads.insert(child, newborn(tracee, if flags & THREAD != 0 { group } else { child }));
            return Ok(None);
        }
        self.job.shares_descriptors.update(|before| before || flags & libc::CLONE_FILES as u64 != 0);
        let mut process =
            Process::new(&self.job, child, if flags & PARENT != 0 { self.record.parent } else { Some(group) });
        process.threads.insert(child, newborn(self.job.tracer.claim(child.0, &process.record.wakeup), child));
        pass_on(&process.thread(child)?.tracee);
        process.thread(child)?.tracee.inherit_mask(&forker);
        self.job.broadcast.pass_on_to(child, Some(parent), &self.job.tracer);
        self.child_ends.expect_death_of(&process.thread(child)?.tracee, forker, withheld);
        process.shows_own_usage = self.shows_own_usage;
        process.inherit_filters(self.filters.inherited());
        process.record.facts.borrow_mut().pinned = self.pinned();
        process.record.facts.borrow_mut().wants_no_zombies = self.record.facts.borrow().wants_no_zombies;
        process.record.timeline.borrow_mut().begin_program(self.record.timeline.borrow().command());
        process.program = self.program.fork(self.pid, child);
        Ok(Some(process))
    }

    /// The body wants a child. The deputy has one first, so that its PID and descriptors are real.
    pub async fn clone_deputy(&mut self, tid: Pid, sequence: u64, flags: u64) -> anyhow::Result<()> {
        point("fork-asked", self.pid).await;
        self.send_delayed_ctrl_c()?;
        let (tracee, asked_flags, mut flags) = (self.thread(tid)?.tracee.clone(), flags, flags);
        let withheld = withhold_exit_signal(&mut flags);
        let (mask, mut result) = (tracee.mask()?, self.try_clone(&tracee, flags).await?);
        // Spare threads count against the limits on processes.
        if result == -i64::from(libc::EAGAIN) && self.job.servers.are_mounted() {
            self.dismiss_all_spares().await;
            result = self.try_clone(&tracee, flags).await?;
        }
        if result == -ERESTARTNOINTR {
            // From a trap, it runs until it takes the signal, or enters its wait because another thread has.
            tracee.resume_to_trap(0)?;
            tracee.stop().await?;
            self.threads.slot(tid)?.waiting =
                Some(Call::new(tid, (sequence, 0), Request::Clone { flags: asked_flags }));
            self.thread(tid)?.at_exit.add(AtExit::Stop);
            return Ok(());
        } else if is_error(result) {
            self.reply(tid, sequence, Outcome::Done { result, outputs: Default::default() }, Vec::new());
            return Ok(());
        }
        let child = Pid(result as i32);
        self.thread(tid)?.withheld_exit_signal = withheld;
        let Some(mut process) = self.adopt(tid, child, flags)? else {
            self.reply(tid, sequence, Outcome::Born { tid: child, epoch: None }, Vec::new());
            if self.has_host_refused(&tracee, child).await
                && let Some(unborn) = self.threads.remove(&child)
            {
                self.record.facts.borrow_mut().vfork_children.remove(&child);
                return Ok(self.undo_birth(&tracee, &unborn.tracee, flags).await?);
            }
            // The keeper does the waiting of a vfork, since a thread inside a real one could not be brought home.
            self.thread(tid)?.lent_to = (flags & THREAD == 0).then_some(child);
            return self.enlist_newborn(child, mask).await;
        };
        point("deputy-forked", self.pid).await;
        let host = self.record.live().context("a deputy without a body")?.host.clone();
        let body = hosts::new_body(&host, &process.record, self.job.next_epoch());
        body.start(Usage::default(), self.record.resident_bytes());
        process.record.copies.replace(Copies::new(Place::Host(body.clone())));
        self.reply(tid, sequence, Outcome::Born { tid: child, epoch: Some(body.epoch) }, Vec::new());
        if self.has_host_refused(&tracee, child).await {
            let undone = self.undo_birth(&tracee, &process.any_thread()?, flags).await;
            self.job.remove(&process.record);
            return Ok(undone?);
        }
        process.role = self.role.fork();
        process.placing.born();
        process.cpu_watch.look_again();
        if let Err(error) = process.enlist_newborn(child, mask).await {
            process.fail(&error);
        }
        process.spawn();
        Ok(())
    }

    /// Returns the result of the deputy's call.
    async fn try_clone(&self, tracee: &Tracee, flags: u64) -> io::Result<i64> {
        let mut script = Script::default();
        let asked = if flags & CLEAR_SIGHAND == 0 {
            script.attempt(libc::SYS_clone, &[flags & DEPUTY_FLAGS])
        } else {
            let args = script.data(&[flags & DEPUTY_FLAGS & !EXIT_SIGNAL, 0, 0, 0, flags & EXIT_SIGNAL, 0, 0, 0]);
            script.attempt(libc::SYS_clone3, &[args, 64])
        };
        // A signal to the group must end the parent before the fork, or reach the child too. The kernel sees to that, unless it is blocked.
        if flags & THREAD == 0 {
            script.expose_first_call(tracee.mask()?);
        }
        match script.run(tracee).await {
            // A child outlives a parent that is killed in its fork, and the parent's body can still give it its memory.
            Err(error) if flags & THREAD == 0 && tracee.is_dying() => {
                while tracee.stop().await.is_ok() {}
                tracee.unclaimed_child().map(|(child, _)| child.into()).ok_or(error)
            }
            outcome => outcome.map(|results| results.result(asked)),
        }
    }

    pub async fn on_exec(&mut self, tid: Pid) -> anyhow::Result<()> {
        point("exec-done", self.pid).await;
        let tracee = self.thread(tid)?.tracee.clone();
        let former = Pid(tracee.event_tid()?);
        if former != tid {
            self.job.tracer.forget(former.0);
        }
        if tid == self.pid {
            self.leave_signals_behind(self.dropped_signals());
        }
        // The new program inherits the mask, in which signals may be hidden.
        if let Ok(thread) = self.thread(former) {
            tracee.inherit_mask(&thread.tracee);
        }
        tracee.hide(0);
        tracee.settle_mask()?;
        if let Some(host) = self.record.host() {
            self.job.announce(EventKind::Moved, tid, Some(host), Some(self.job.home().clone()), "exec".to_owned());
        }
        let used_away = self.thread(former).map(|thread| thread.used_away).unwrap_or_default();
        let any_pin = self.threads.values().find_map(|thread| thread.lasting_pin);
        let lasting_pin = self.thread(former).map_or(any_pin, |thread| thread.lasting_pin);
        self.threads.retain(|_, thread| thread.group != tid);
        if tid == self.pid {
            self.threads.insert(tid, Thread::new(tracee.clone(), tid));
            self.end_body().await;
            self.await_home_clock().await;
            return self.begin_program(tracee, used_away, lasting_pin).await;
        }
        self.await_home_clock().await;
        let mut process = Process::new(&self.job, tid, Some(self.pid));
        process.record.add_used_away(Usage { writes: 0, written_bytes: 0, ..used_away });
        process.shows_own_usage = self.shows_own_usage;
        process.inherit_filters(self.filters);
        process.program.portals = self.program.portals.fork(self.pid, tid);
        process.inherit_signals(self.catch_up.take_legacy(tid));
        if let Err(error) = process.begin_program(tracee, used_away, lasting_pin).await {
            process.fail(&error);
        }
        process.spawn();
        self.take_back_memory(tid).await
    }

    /// The new program runs at home, and must not read an earlier time than the old one has.
    async fn await_home_clock(&mut self) {
        let Some(deputy) = self.role.deputy_mut() else { return };
        let lead = lead_over_home(std::mem::take(&mut deputy.clock_at_exec_ns));
        if !lead.is_zero() {
            tokio::time::sleep(lead.min(CLOCK_PATIENCE)).await;
        }
    }

    async fn begin_program(
        &mut self,
        tracee: Tracee,
        used_away: Usage,
        lasting_pin: Option<&'static str>,
    ) -> anyhow::Result<()> {
        tracee.report_to(&self.record.wakeup);
        let was_away = self.role.is_deputy();
        let command = self.record.note_invocation();
        self.threads.insert(self.pid, Thread::new(tracee, self.pid).with_lasting_pin(lasting_pin));
        self.thread(self.pid)?.used_away = used_away;
        let portals = std::mem::take(&mut self.program.portals).exec(self.pid);
        let left_behind = self.program.masks.left_behind;
        (self.role, self.program, self.recall) = Default::default();
        self.program.masks.left_behind = left_behind;
        self.program.portals = portals;
        self.record.spare.lock().await.take();
        self.stop_precopy();
        self.child_ends.forget_program();
        self.filters = self.filters.inherited();
        self.record.facts.borrow_mut().forget_program();
        if let Some(reason) = lasting_pin {
            self.pin(reason.to_owned());
        }
        self.record.timeline.borrow_mut().begin_program(&command);
        self.record.inbox.borrow_mut().retain(|mail| matches!(mail, Mail::Move(_)));
        self.placing.began_program();
        self.survey_descriptors(was_away);
        self.offer_as_scout();
        // It only makes the count exact, and must not cost the process its life.
        let _ = self.let_nproc_count(&command);
        self.show_baseline().await
    }

    /// A vfork child has exec'd or died.
    pub async fn take_back_memory(&mut self, child: Pid) -> anyhow::Result<()> {
        self.record.facts.borrow_mut().vfork_children.remove(&child);
        self.catch_up.take_legacy(child);
        self.order(Order::End(child));
        // Its parent has ended before it.
        if self.threads.is_empty() {
            self.end_body().await;
        }
        for tid in self.threads.tids() {
            let thread = self.thread(tid)?;
            if thread.lent_to.take_if(|borrower| *borrower == child).is_some() && thread.is_parked() {
                self.release(tid).await?;
            }
        }
        Ok(())
    }
}
