//! Notes what a process reads while it could be rewound, and sees to it that it gets the same afterwards: see `recovery::inputs`.

use std::path::Path;
use std::sync::Arc;

use anyhow::bail;
use roam_abi::filter::changes_names;
use roam_abi::opens::Open;
use roam_abi::table::exact::{Status, asks_about_file, jumps, reads_link, status_buffer};
use roam_image::window::Window;
use roam_protocol::Pid;
use roam_protocol::access::Access;
use roam_protocol::link::Request;
use roam_protocol::marshal::{Packet, stdio};

use super::Process;
use crate::recovery::findings::{Finding, Question};
use crate::recovery::inputs::{self, Input, OwedInputs, OwedRead, Part};
use crate::recovery::links::Reading;
use crate::recovery::own_changes::{self, FileChange};
use crate::recovery::{Log, descriptors, effects};

fn is_missing(result: i64) -> bool {
    [libc::ENOENT, libc::ENOTDIR, libc::EACCES].iter().any(|error| result == -i64::from(*error))
}

/// Whether the result says something of the path, and not of the call or the moment.
fn is_answer(nr: u64, result: i64) -> bool {
    result >= 0 || is_missing(result) || reads_link(nr) && result == -i64::from(libc::EINVAL)
}

fn is_stored(path: &Path) -> bool {
    path.is_absolute() && !inputs::is_made_up(path) && !path.starts_with("/dev/fd")
}

impl Process {
    /// For a thread that has finished a call, natively or for its body. Fails if the process has had to end.
    pub async fn follow_inputs(&mut self, tid: Pid, nr: u64, args: &[u64; 6], result: i64) -> anyhow::Result<()> {
        if result >= 0 {
            self.waive_changed_names(tid, nr, args).await?;
        }
        if asks_about_file(nr, args) || reads_link(nr) || Open::of(nr).is_some_and(|open| open.only_reads(args)) {
            self.follow_question(tid, nr, args, result)?;
        }
        match Open::of(nr) {
            Some(open) => self.follow_input(tid, open, args, result),
            None if reads_link(nr) => self.follow_link(tid, nr, args, result),
            None => Ok(()),
        }
    }

    /// One thread cannot race, and is never rewound.
    pub fn log_of_threads(&self) -> Option<Arc<Log>> {
        self.recovery.start.as_ref().filter(|_| self.threads.len() > 1).map(|start| start.log.clone())
    }

    /// The first run had not got so far, and from now on these paths may lead elsewhere by its own doing.
    async fn waive_changed_names(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> anyhow::Result<()> {
        if !self.program.owed_inputs.is_empty() && changes_names(nr, args) {
            let tracee = &self.threads.at(tid)?.tracee;
            for path in inputs::named_paths(tracee, nr, args) {
                Box::pin(own_changes::waive_name(&mut self.program.owed_inputs, &tracee.task()?, path)).await;
            }
        }
        Ok(())
    }

    fn is_owed_anything(&self) -> bool {
        !self.program.owed_inputs.mapped.is_empty() || !self.program.owed_inputs.is_empty()
    }

    /// Of an open or a `readlink`, only whether it finds a file. What is in that is followed apart.
    fn follow_question(&mut self, tid: Pid, nr: u64, args: &[u64; 6], result: i64) -> anyhow::Result<()> {
        let (log, tracee) = (self.log_of_threads(), &self.threads.at(tid)?.tracee);
        let owed = &mut self.program.owed_inputs.findings;
        if log.is_none() && owed.is_empty() || !is_answer(nr, result) {
            return Ok(());
        }
        let memory = Window { thread: tracee, regions: None };
        if args[5] == stdio::SIZES_BUFFER && asks_about_file(nr, args)
            || self.role.is_native() && stdio::sizes_buffer(nr, args, &memory)
        {
            return Ok(());
        }
        let buffer = status_buffer(nr, args).filter(|_| result == 0);
        let status = buffer.map(|buffer| tracee.read(buffer, size_of::<libc::stat>())).transpose()?;
        let status = status.and_then(|status| Status::parse(nr, &status));
        let Some(question) = Question::of(tracee, nr, args).filter(|question| is_stored(&question.path)) else {
            return Ok(());
        };
        let was_owed = is_missing(result) && owed.settle_miss(&question);
        if !is_missing(result) && !owed.settle(&question, status) {
            return self.lose_for_input(&question.path);
        }
        let Some(log) = log else { return Ok(()) };
        log.effects().note_findings(|findings| match is_missing(result) {
            true if was_owed => findings.add(&question, Finding::Nothing, 1),
            true => findings.note_miss(tid, &question),
            false => {
                findings.end_wait(&question);
                if asks_about_file(nr, args) {
                    findings.add(&question, Finding::File(status), 1);
                }
            }
        });
        Ok(())
    }

    fn follow_link(&mut self, tid: Pid, nr: u64, args: &[u64; 6], result: i64) -> anyhow::Result<()> {
        let log = self.log_of_threads().filter(|_| result > 0);
        if !is_answer(nr, result) || log.is_none() && self.program.owed_inputs.is_empty() {
            return Ok(());
        }
        let (tracee, buffer) = (&self.threads.at(tid)?.tracee, if nr == libc::SYS_readlink as u64 { 1 } else { 2 });
        let Some(path) = inputs::named_paths(tracee, nr, args).pop().filter(|path| is_stored(path)) else {
            return Ok(());
        };
        let target = if result > 0 { tracee.read(args[buffer], result as usize)? } else { Vec::new() };
        let (reading, owed) = (Reading { path, room: args[buffer + 1] as u32 as usize }, &mut self.program.owed_inputs);
        let has_changed = match owed.links.take(&reading) {
            Some(before) => before != target,
            None => result > 0 && owed.paths.was_on_the_way(&reading.path),
        };
        if has_changed {
            return self.lose_for_input(&reading.path);
        }
        log.inspect(|log| log.effects().note_link(&reading, &target));
        Ok(())
    }

    fn follow_input(&mut self, tid: Pid, open: Open, args: &[u64; 6], result: i64) -> anyhow::Result<()> {
        let (log, is_missing) = (self.log_of_threads(), is_missing(result));
        let is_followed = log.is_some() || self.is_owed_anything();
        if !is_followed || result < 0 && !is_missing {
            return Ok(());
        }
        let (tracee, descriptor) = (&self.threads.at(tid)?.tracee, result as i32);
        let (task, path) = (tracee.task()?, open.path.and_then(|at| inputs::whole_path(tracee, args, open.folder, at)));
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
            version.inspect(|file| owed.waive(file.identity, Part::Bytes));
            path.iter().chain(&name).filter(|_| is_plain).for_each(|path| owed.findings.waive_misses(path));
            return Ok(());
        }
        // A program that asks `lstat` first does not read what is no longer a link.
        if let Some(name) = name.as_ref().filter(|name| owed.links.any_leads_to(name)) {
            return self.lose_for_input(name);
        }
        match path.as_ref().and_then(|path| Some((path, owed.paths.take(path)?))) {
            Some((path, before)) if !version.is_some_and(|now| now.has_same_bytes(&before.version)) => {
                return self.lose_for_input(path);
            }
            Some((_, Input { version, reached, .. })) if version.is_file() => {
                owed.reads.push(OwedRead { descriptor, version, until: reached })
            }
            _ => {}
        }
        match (log, path.zip(version)) {
            (Some(log), Some(_)) if self.job.watches_reads.get() => {
                log.effects().note("an open that its job may watch")
            }
            (Some(log), Some((path, version))) => {
                log.effects().note_input(tid, &path, &name.unwrap_or_default(), version)
            }
            (Some(log), None) if !is_missing => log.effects().note("the opening of a device or a pipe"),
            _ => {}
        }
        Ok(())
    }

    /// Before each call, by which it might act on what it has read. Fails if the process has had to end.
    pub async fn check_owed_inputs(&mut self, request: &Request) -> anyhow::Result<()> {
        if !self.is_owed_anything() {
            return Ok(());
        }
        let has_effect = self.recovery.start.as_ref().is_none_or(|start| start.log.effects().origin().is_none());
        self.check_missed_files(has_effect)?;
        Box::pin(self.review_inputs()).await?;
        let mapped = &mut self.program.owed_inputs.mapped;
        match request {
            Request::Packet(call) => {
                call.has_buffer_in_place().then(|| mapped.note_unseen_stores());
                Box::pin(self.expect_call(Pid(self.any_thread()?.tid()), call.nr(), call.args(), Some(call))).await?;
            }
            Request::Access(Access::Read(_), _) => {}
            Request::Access(Access::Word(change), _) if change.bits == 0 => {}
            Request::Access(Access::Word(change), _) => mapped.note_store(&change.place()),
            Request::Access(Access::Write(places, _), _) => places.iter().for_each(|place| mapped.note_store(place)),
            Request::Access(..) => mapped.note_unseen_stores(),
            _ => {}
        }
        Ok(())
    }

    fn check_missed_files(&mut self, has_effect: bool) -> anyhow::Result<()> {
        let missed = self.program.owed_inputs.findings.missed().filter(|_| has_effect);
        missed.map_or(Ok(()), |path| self.lose_for_input(&path))
    }

    /// The same for a thread that is entering a call at home. If that fails, the call is not made.
    pub async fn check_owed_inputs_at_entry(&mut self, tid: Pid) -> anyhow::Result<()> {
        if !self.is_owed_anything() || !self.role.is_native() {
            return Ok(());
        }
        let tracee = self.thread(tid)?.tracee.clone();
        let call = tracee.registers()?;
        let skip = |_: &anyhow::Error| _ = tracee.set_registers(call.outside_call());
        self.check_missed_files(!effects::tells_nothing(call.orig_rax, &call.args())).inspect_err(skip)?;
        self.waive_changed_names(tid, call.orig_rax, &call.args()).await?;
        self.program.owed_inputs.mapped.note_unseen_stores();
        Box::pin(self.review_inputs()).await.inspect_err(skip)?;
        Box::pin(self.expect_call(tid, call.orig_rax, &call.args(), None)).await
    }

    async fn review_inputs(&mut self) -> anyhow::Result<()> {
        self.job.files.watches.catch_up();
        if self.program.owed_inputs.is_empty() {
            return Ok(());
        }
        let (task, owed) = (self.any_thread()?.task()?, &mut self.program.owed_inputs);
        if let Some(start) = &self.recovery.start {
            owed.distrust_positions(|descriptor| start.log.effects().has_jumped(descriptor));
        }
        if let Some(name) = owed.mapped.review(&task, &self.job.files).await {
            return self.lose_for_input(&name);
        }
        match owed.review_reads(&task) {
            Some(descriptor) => self.lose_for_input(&task.read_link(&format!("fd/{descriptor}"))?),
            None => Ok(()),
        }
    }

    /// The thread is about to make this call, which has come in a packet unless the process is at home.
    async fn expect_call(&mut self, tid: Pid, nr: u64, args: &[u64; 6], packet: Option<&Packet>) -> anyhow::Result<()> {
        let (tracee, owed) = (&self.threads.at(tid)?.tracee, &mut self.program.owed_inputs);
        owed.distrust_positions(|descriptor| jumps(nr, args) && descriptor == args[0] as i32);
        let change = FileChange::of(nr, args).filter(|change| change.path.is_some() || !owed.is_empty());
        let Some(FileChange { descriptor, path, part }) = change else { return Ok(()) };
        let is_label = || match packet {
            Some(packet) => packet.text_at(1).is_some_and(own_changes::is_label),
            None => inputs::text_at(tracee, args[1]).is_some_and(|name| own_changes::is_label(name.as_encoded_bytes())),
        };
        let part = if part == Part::Attributes && is_label() { Part::Times } else { part };
        let path = path.and_then(|at| match packet {
            Some(packet) => inputs::from_root(tracee, args, descriptor, packet.text_at(at)?),
            None => inputs::whole_path(tracee, args, descriptor, at),
        });
        let task = tracee.task()?;
        let file = match path {
            Some(path) => own_changes::file_at(&task, path).await,
            None => descriptor.and_then(|at| Some(inputs::cached_version(&task, args[at] as i32).ok()?.identity)),
        };
        file.inspect(|file| owed.waive(*file, part));
        Ok(())
    }

    fn lose_for_input(&mut self, path: &Path) -> anyhow::Result<()> {
        self.program.owed_inputs = OwedInputs::default();
        self.lose(format!(
            "it was rewound after the loss of its host; {}, which it had looked at, has changed since",
            path.display()
        ));
        bail!("it has ended")
    }
}
