//! Putting a deputy back as it was at its process's image, so that the process can run from there without a replay.
//!
//! That is for threads that race, whose replay goes another way. It is allowed only while the process has had no effect
//! (`recovery::effects`). To everybody, itself included, it has then merely stood still since the image.
//!
//! But others may have seen how far it had got, by its open files for one, and have then changed what it had looked at. So the
//! second run is *owed* all that the first had found in files. It has no effect after finding anything else, and ends instead.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use anyhow::{Context, ensure};
use roam_abi::cpu::{SignalInfo, signal_bit};
use roam_image::script::Script;
use roam_os::private_mounts;
use roam_os::procfs::Fields;
use roam_os::task::Task;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::{Image, ThreadImage};
use roam_protocol::link::Order;
use roam_protocol::marshal::Packet;
use rustix::fs::AtFlags;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Process;
use super::thread::State;
use crate::calls::slot::{Progress, Repeat};
use crate::files::mapped::Version;
use crate::recovery::Log;
use crate::recovery::descriptors::{self, Descriptors, SharedChannels};
use crate::recovery::effects::{NUDGE, Origin, ThreadOrigin, is_nudge};
use crate::recovery::inputs::{self, OwedInputs};
use crate::recovery::jvm_counters::JvmCounters;
use crate::recovery::mapped_inputs::{MappedInput, OwedMappings};
use crate::recovery::own_changes::SERVER_PATIENCE;
use crate::recovery::own_pipes::OwnPipes;
use crate::trace::saved_call::SavedCall;

impl Process {
    /// For a process that is frozen in this image, and shares the positions of `unshared` with no other. One thread cannot race.
    pub fn origin(&self, image: &Image, unshared: impl FnOnce() -> Vec<i32>) -> Option<Origin> {
        let count = self.threads.len();
        (count > 1 && count == image.threads.len() && !self.job.shares_descriptors.get()).then_some(())?;
        let origin_of = |captured: &ThreadImage| {
            let thread = self.threads.get(&captured.tid).filter(|it| it.group == self.pid && it.kept_file.is_none())?;
            // Its deputy has gone on in that call, and could not be put back.
            captured.standing_call.is_none().then_some(())?;
            let saved = thread.slot.as_ref()?.saved_call.as_ref().map(|saved| saved.interrupted);
            let call = saved.or(thread.interrupted.filter(|_| captured.wait.is_none()));
            call.is_none_or(|call| call.done == 0).then_some(())?;
            let (mask, is_nudge_pending) = (thread.tracee.mask().ok()?, has_nudge(&thread.tracee).ok()?);
            Some((captured.tid, ThreadOrigin { mask, is_nudge_pending, call, entry: thread.entry }))
        };
        let leader = &self.threads.get(&self.pid)?.tracee;
        let descriptors = Descriptors::of(&leader.task().ok()?, &unshared(), &self.recovery.shared_channels)?;
        Some(Origin {
            threads: image.threads.iter().map(origin_of).collect::<Option<_>>()?,
            handled: handled_signals(self.pid).ok()?,
            pipes: OwnPipes::watch(&leader.task().ok()?, descriptors.own_channels(), &self.job.files.inotify),
            descriptors,
            mapped: MappedInput::all_of(&leader.task().ok()?, image).ok()?,
            jvm_counters: JvmCounters::of(&self.job.files, leader),
        })
    }

    /// It has just begun a program.
    pub fn survey_channels(&mut self) {
        let task = self.job.store.get().and_then(|_| Task::of(self.pid.0).ok());
        self.recovery.shared_channels = task.map(|task| SharedChannels::at_exec(&task)).unwrap_or_default();
    }

    /// It has a child, or a way to pass descriptors on.
    pub fn share_channels(&mut self) {
        self.recovery.shared_channels = SharedChannels::default();
    }

    /// Leaves the deputy and the log as if the image had just been taken. Changes neither if there has been an effect after all.
    pub async fn try_rewinding(&mut self, log: &Log) -> anyhow::Result<bool> {
        let mut origin = if self.halt().await.is_ok() { self.confirm_origin(log)? } else { None };
        if let Some(confirmed) = &origin {
            match Box::pin(self.confirm_inputs(confirmed, log)).await {
                Some(inputs) => self.program.owed_inputs = inputs,
                None => origin = None,
            }
        }
        match &origin {
            Some(origin) => self.rewind(origin, log).await.context("its deputy could not be put back")?,
            None => log.effects().note("seen only now"),
        }
        self.release_all().await.map(|()| origin.is_some())
    }

    /// Every thread is parked. Looks for the effects that no call or reply has shown yet.
    fn confirm_origin(&self, log: &Log) -> anyhow::Result<Option<Arc<Origin>>> {
        for (tid, thread) in self.threads.iter() {
            let slot = thread.slot.as_ref().context("no slot")?;
            let call = thread.interrupted.or(slot.saved_call.as_ref().map(|saved| saved.interrupted));
            if call.is_some_and(|call| call.done > 0) {
                return Ok(None);
            } else if let (Some(_), Progress::Done(result)) = (&slot.posted, slot.progress(&thread.tracee.registers()?))
            {
                log.effects().note_result(*tid, result, &[]);
            }
        }
        let (origin, leader) = (log.effects().origin(), self.any_thread()?);
        let Some(origin) = origin.filter(|_| !log.has_gap() && self.record.is_away()) else { return Ok(None) };
        let task = leader.task()?;
        let is_as_it_was = origin.threads.keys().all(|tid| self.threads.contains_key(tid))
            && origin.handled == handled_signals(self.pid)?
            && origin.descriptors.opened_since(&task)?.iter().all(|number| descriptors::is_plain(&task, *number))
            && origin.jvm_counters.as_ref().is_none_or(|counters| counters.are_unseen(&leader));
        Ok(is_as_it_was.then_some(origin))
    }

    /// Returns what it will read again, unless it would get other bytes than before, or its job could tell that it reads them twice.
    async fn confirm_inputs(&self, origin: &Origin, log: &Log) -> Option<OwedInputs> {
        let ((mut paths, read), task) = (log.effects().inputs(), self.any_thread().ok()?.task().ok()?);
        let (mut reads, earlier) = (origin.descriptors.reads(&task, &read)?, &self.program.owed_inputs);
        let (mut links, has_jumped) = (log.effects().links(), |descriptor| log.effects().has_jumped(descriptor));
        for descriptor in origin.descriptors.opened_since(&task).ok()?.into_iter().filter(|it| !has_jumped(*it)) {
            paths.note_position(&inputs::cached_version(&task, descriptor).ok()?, inputs::position(&task, descriptor));
        }
        let is_seen = self.job.watches_reads.get() && !(paths.is_empty() && reads.is_empty());
        (!is_seen && paths.add_all(&earlier.paths) && links.add_all(&earlier.links)).then_some(())?;
        let findings = log.effects().take_findings().owe(earlier.findings.clone());
        reads.extend(earlier.reads.iter().filter(|read| origin.descriptors.kind(read.descriptor).is_some()));
        let (copies, may_read) = (&self.role.deputy()?.copies, !self.job.watches_reads.get());
        let mapped = OwedMappings::confirm(&task, &self.job.files, origin.mapped.clone(), copies, may_read).await?;
        let mut owed = OwedInputs { paths, reads, links, findings, mapped };
        owed.distrust_positions(has_jumped);
        let open = owed.reads.iter().map(|it| Some((task.descriptor_place(it.descriptor).ok()?.into(), it.version)));
        let (pipes, pid) = (origin.pipes.clone(), self.pid);
        let (files, root) = (open.collect::<Option<Vec<_>>>()?, task.follow("root").ok()?);
        let look = spawn_blocking(move || {
            let is_unchanged = |(place, before): &(OwnedFd, Version)| {
                private_mounts::status(place, AtFlags::STATX_FORCE_SYNC)
                    .is_ok_and(|now| Version::of(now).stamp() == before.stamp())
            };
            let are_names_unchanged = owed.paths.are_unchanged(&root) && owed.links.are_unchanged(&root);
            (are_names_unchanged && files.iter().all(is_unchanged) && pipes.are_unreached(pid)).then_some(owed)
        });
        timeout(SERVER_PATIENCE, look).await.ok()?.ok()?
    }

    async fn rewind(&mut self, origin: &Origin, log: &Log) -> anyhow::Result<()> {
        for tid in self.threads.tids() {
            let thread = self.thread(tid)?;
            let slot = thread.slot.as_mut().context("no slot")?;
            slot.drop_call();
            slot.reset(&thread.tracee)?;
            (slot.saved_call, slot.repeat, slot.sequence_check) = (None, Repeat::None, Default::default());
            (thread.interrupted, thread.kept_file) = (None, None);
            let Some(then) = origin.threads.get(&tid) else {
                self.end_younger_thread(tid).await?;
                continue;
            };
            slot.saved_call = then.call.map(SavedCall::without_outputs);
            thread.entry = then.entry;
            thread.tracee.set_mask(then.mask)?;
            put_nudge_back(&thread.tracee, thread.group, then.is_nudge_pending).await?;
        }
        let (leader, mut script) = (self.any_thread()?, Script::default());
        origin.descriptors.put_back(&leader.task()?, log.effects().take_balance(), &mut script)?;
        script.run(&leader).await?;
        origin.jvm_counters.iter().try_for_each(|counters| counters.put_back(&leader))?;
        // The call for which it was to come home has not been made yet.
        self.recall.iter_mut().for_each(|recall| recall.native_call = None);
        log.clear();
        log.add_order(&Order::Unshared(origin.descriptors.unshared()));
        log.add_order(&Order::Run);
        Ok(())
    }

    /// It is parked and idle, and was born after the image.
    async fn end_younger_thread(&mut self, tid: Pid) -> anyhow::Result<()> {
        let (tracee, exit) = (self.thread(tid)?.tracee.clone(), Packet::plain(libc::SYS_exit as u64, [0; 6]));
        tracee.set_mask(u64::MAX)?;
        self.threads.slot(tid)?.post(0, exit, Some(&tracee)).context("a malformed call")?;
        while let Some(thread) = self.threads.get_mut(&tid) {
            if let Some(status) = thread.tracee.take_status() {
                self.on_status(tid, status).await?;
            } else if thread.is_parked() {
                thread.state = State::Running;
                thread.tracee.resume(0)?;
            } else {
                self.wait_for_wakeup(None).await;
            }
        }
        ensure!(self.record.is_away(), "it has ended");
        Ok(())
    }
}

fn handled_signals(pid: Pid) -> std::io::Result<u64> {
    Ok(Fields::of(pid.0, "status")?.number("SigCgt", 16))
}

/// Whether one is pending for this thread alone.
fn has_nudge(thread: &Tracee) -> std::io::Result<bool> {
    Ok(thread.pending_signals()? & signal_bit(NUDGE) != 0
        && Fields::of(thread.tid(), "status")?.number("SigPnd", 16) & signal_bit(NUDGE) != 0)
}

async fn put_nudge_back(thread: &Tracee, pid: Pid, was_pending: bool) -> std::io::Result<()> {
    let (mut script, [group, tid, nudge]) = (Script::default(), [pid.0, thread.tid(), NUDGE].map(|it| it as u64));
    match (was_pending, has_nudge(thread)?) {
        (true, false) => _ = script.call(libc::SYS_tgkill, &[group, tid, nudge]),
        (false, true) => {
            let mut taking = Script::default();
            let (set, info, no_time) = (taking.data(&[signal_bit(NUDGE)]), taking.room(16), taking.room(2));
            taking.call(libc::SYS_rt_sigtimedwait, &[set, info, no_time, 8]);
            let info = SignalInfo(taking.run(thread).await?.words(info));
            if !is_nudge(&info, pid) {
                let info = script.data(&info.0);
                script.call(libc::SYS_rt_tgsigqueueinfo, &[group, tid, nudge, info]);
            }
        }
        _ => {}
    }
    script.run(thread).await.map(drop)
}
