//! Putting a deputy back as it was at its process's image, so that the process can run from there without a replay.
//!
//! That is for threads that race, whose replay goes another way. It is allowed only while the process has had no effect
//! (`recovery::effects`). To everybody, itself included, it has then merely stood still since the image.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use roam_abi::cpu::{SignalInfo, signal_bit};
use roam_abi::opens::Open;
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
use crate::recovery::inputs::{self, Input, OwedInputs, OwedRead};
use crate::recovery::jvm_counters::JvmCounters;
use crate::trace::saved_call::SavedCall;

/// Files whose servers take longer to answer may have changed.
const SERVER_PATIENCE: Duration = Duration::from_secs(10);

impl Process {
    /// For a process that is frozen in this image, and shares the positions of `unshared` with no other. One thread cannot race.
    pub fn origin(&self, image: &Image, unshared: impl FnOnce() -> Vec<i32>) -> Option<Origin> {
        let count = self.threads.len();
        (count > 1 && count == image.threads.len() && !self.job.shares_descriptors.get()).then_some(())?;
        let origin_of = |captured: &ThreadImage| {
            let thread = self.threads.get(&captured.tid).filter(|it| it.group == self.pid && it.kept_file.is_none())?;
            let saved = thread.slot.as_ref()?.saved_call.as_ref().map(|saved| saved.interrupted);
            let call = saved.or(thread.interrupted.filter(|_| captured.wait.is_none()));
            call.is_none_or(|call| call.done == 0).then_some(())?;
            let (mask, is_nudge_pending) = (thread.tracee.mask().ok()?, has_nudge(&thread.tracee).ok()?);
            Some((captured.tid, ThreadOrigin { mask, is_nudge_pending, call, entry: thread.entry }))
        };
        let leader = &self.threads.get(&self.pid)?.tracee;
        Some(Origin {
            threads: image.threads.iter().map(origin_of).collect::<Option<_>>()?,
            handled: handled_signals(self.pid).ok()?,
            descriptors: Descriptors::of(&leader.task().ok()?, &unshared(), &self.recovery.shared_channels)?,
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

    /// For a thread that has finished an open, natively or for its body. Fails if the process has had to end.
    pub fn follow_input(&mut self, tid: Pid, open: Open, args: &[u64; 6], result: i64) -> anyhow::Result<()> {
        let log = self.recovery.start.as_ref().filter(|_| self.threads.len() > 1).map(|start| start.log.clone());
        let is_missing = [libc::ENOENT, libc::ENOTDIR, libc::EACCES].iter().any(|error| result == -i64::from(*error));
        let is_followed = log.is_some() || !self.program.owed_inputs.is_empty();
        if !is_followed || result < 0 && !is_missing {
            return Ok(());
        }
        let (tracee, descriptor) = (&self.threads.at(tid)?.tracee, result as i32);
        let (task, path) = (tracee.task()?, inputs::opened_path(tracee, open, args));
        let is_plain = !is_missing && descriptors::is_plain(&task, descriptor);
        let name = is_plain.then(|| task.read_link(&format!("fd/{descriptor}")).ok()).flatten();
        if name.as_deref().is_some_and(inputs::is_made_up) {
            return Ok(());
        }
        // A path such as /dev/stdin would lead elsewhere for the keeper.
        let path =
            path.filter(|path| is_missing || !path.starts_with("/dev") && !path.starts_with("/proc")).or(name.clone());
        let version = is_plain.then(|| inputs::cached_version(&task, descriptor).ok()).flatten();
        let owed = &mut self.program.owed_inputs;
        if !open.only_reads(args) {
            version.inspect(|file| owed.waive(file));
            return Ok(());
        }
        match path.as_ref().and_then(|path| Some((path, owed.paths.take(path)?))) {
            Some((path, before)) if !version.is_some_and(|now| now.has_same_bytes(&before.version)) => {
                return self.lose_for_input(path);
            }
            Some((_, Input { version, reached, .. })) if version.is_file() => {
                owed.reads.push(OwedRead { descriptor, version, until: Some(reached) })
            }
            _ => {}
        }
        match (log, path.zip(version)) {
            (Some(log), Some(_)) if self.job.watches_reads.get() => {
                log.effects().note("an open that its job may watch")
            }
            (Some(log), Some((path, version))) => log.effects().note_input(&path, &name.unwrap_or_default(), version),
            (Some(log), None) if !is_missing => log.effects().note("the opening of a device or a pipe"),
            _ => {}
        }
        Ok(())
    }

    /// Before each call, by which it might act on what it has read. Fails if the process has had to end.
    pub fn check_owed_inputs(&mut self, call: Option<(u64, [u64; 6])>) -> anyhow::Result<()> {
        use libc::{
            SYS_fallocate, SYS_ftruncate, SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_sendfile, SYS_write, SYS_writev,
        };
        const WRITES: [i64; 8] = [
            SYS_write,
            SYS_writev,
            SYS_pwrite64,
            SYS_pwritev,
            SYS_pwritev2,
            SYS_sendfile,
            SYS_ftruncate,
            SYS_fallocate,
        ];
        if self.program.owed_inputs.is_empty() {
            return Ok(());
        }
        let (task, owed) = (self.any_thread()?.task()?, &mut self.program.owed_inputs);
        if let Some(descriptor) = owed.review_reads(&task) {
            return self.lose_for_input(&task.read_link(&format!("fd/{descriptor}"))?);
        }
        match call {
            Some((nr, [descriptor, ..])) if WRITES.contains(&(nr as i64)) => {
                inputs::cached_version(&task, descriptor as i32).iter().for_each(|file| owed.waive(file))
            }
            // The first run had not got so far, and from now on the paths may lead elsewhere by its own doing.
            Some((nr, args)) if roam_abi::filter::changes_names(nr, &args) => owed.paths = Default::default(),
            _ => {}
        }
        Ok(())
    }

    /// The same for a thread that is entering a call at home. If that fails, the call is not made.
    pub fn check_owed_inputs_at_entry(&mut self, tid: Pid) -> anyhow::Result<()> {
        if self.program.owed_inputs.is_empty() || !self.role.is_native() {
            return Ok(());
        }
        let tracee = self.thread(tid)?.tracee.clone();
        let call = tracee.registers()?;
        self.check_owed_inputs(Some((call.orig_rax, call.args())))
            .inspect_err(|_| _ = tracee.set_registers(call.outside_call()))
    }

    fn lose_for_input(&mut self, path: &Path) -> anyhow::Result<()> {
        self.program.owed_inputs = OwedInputs::default();
        self.lose(format!(
            "it was rewound after the loss of its host; {}, which it had read, has changed since",
            path.display()
        ));
        bail!("it has ended")
    }

    /// Leaves the deputy and the log as if the image had just been taken. Changes neither if there has been an effect after all.
    pub async fn try_rewinding(&mut self, log: &Log) -> anyhow::Result<bool> {
        let mut origin = if self.halt().await.is_ok() { self.confirm_origin(log)? } else { None };
        if let Some(confirmed) = &origin {
            match self.confirm_inputs(confirmed, log).await {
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
                log.effects().note_result(*tid, result);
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
        for descriptor in origin.descriptors.opened_since(&task).ok()? {
            paths.note_position(&inputs::cached_version(&task, descriptor).ok()?, inputs::position(&task, descriptor));
        }
        let is_seen = self.job.watches_reads.get() && !(paths.is_empty() && reads.is_empty());
        (!is_seen && paths.add_all(&earlier.paths)).then_some(())?;
        reads.extend(earlier.reads.iter().filter(|read| origin.descriptors.kind(read.descriptor).is_some()));
        let places =
            reads.iter().map(|read| task.descriptor_place(read.descriptor).ok()).collect::<Option<Vec<_>>>()?;
        let root = task.follow("root").ok()?;
        let look = spawn_blocking(move || {
            let is_unchanged = |(place, read): (_, &OwedRead)| {
                private_mounts::status(place, AtFlags::STATX_FORCE_SYNC)
                    .is_ok_and(|now| Version::of(now).stamp() == read.version.stamp())
            };
            (places.iter().zip(&reads).all(is_unchanged) && paths.are_unchanged(&root))
                .then_some(OwedInputs { paths, reads })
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
        origin.descriptors.put_back(&leader.task()?, &mut script)?;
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
