//! What a process learns of itself, and of the job's other processes, through /proc.
//!
//! The keeper sees every call of a deputy. At home it sees opens and reads only while it *follows* a process, stopping
//! it at each call. That is dear, so it follows one for a few calls after it has opened a file that shows counters, which
//! a filter tells. If the file stays open, another filter shows its reads. Beyond that, it follows only those that have computed away or have opened such a file, and within a budget.

use std::ffi::CStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use roam_abi::cpu::Registers;
use roam_abi::opens::{Open, is_open};
use roam_abi::table::exact::removes_name;
use roam_os::credentials::FileCredentials;
use roam_os::procfs::{Stat, TICK_NS};
use roam_os::task::path_of;
use roam_os::tracee::Tracee;
use roam_protocol::usage::Usage;
use roam_protocol::views::{Amendment, Counts, ProcSample, State, View};
use roam_protocol::{Pid, lease};
use roam_stub::code;
use roam_stub::layout::ZONE;

use super::cpus::{CALLS_TO_READ, PATH_BYTES};
use super::reaching::REACHED;
use crate::process::Process;
use crate::process::serving::mapped_files::maps_for_stores;
use crate::process::thread::Thread;
use crate::record::{Legacy, Mail, Record};
use crate::trace::containers;
use crate::trace::stand_in::is_pipe;
use crate::trace::views::{self, BlockedCall, ProcFile, Read, Unread};
use crate::trace::{control, signalfd};

/// A followed call costs about 70 µs, so this keeps following below 2% of the process's life.
const LIFE_FOR_EACH_CALL: Duration = Duration::from_millis(5);
/// These cost about as much as the move that earns them.
const CALLS_FOR_EACH_MOVE: u64 = 100;
const CATCHING_UP: &str = "its body is still catching up";

pub struct TraceBudget {
    since: Instant,
    pub spent_calls: u64,
}

impl TraceBudget {
    pub fn new() -> Self {
        Self { since: Instant::now(), spent_calls: 0 }
    }
}

fn view_of_zombie(reader: Pid, file: &ProcFile, view: View, legacy: Legacy) -> anyhow::Result<Vec<u8>> {
    let [process, thread] =
        [(legacy.own, legacy.shown), legacy.first_thread].map(|(away, at_least)| Counts::Added { away, at_least });
    let amendment = Amendment {
        own: if file.is_of_thread { thread } else { process },
        thread,
        children_away: if file.is_of_thread && view == View::Io { Usage::default() } else { legacy.children },
        ..Amendment::default()
    };
    // It is no tracee any more, so there is no handle on it.
    let text = FileCredentials::of(reader.0)?.exercise(|| std::fs::read(&file.path))??;
    Ok(view.compose(text, None, &amendment, &ZONE))
}

/// If the thread may not read there, its open fails anyway.
async fn path_at(thread: &Tracee, address: u64) -> Option<Vec<u8>> {
    thread.fault_in(address, PATH_BYTES as u64).await;
    let mut bytes = [0; PATH_BYTES];
    let len = thread.peek_some(address, &mut bytes);
    Some(CStr::from_bytes_until_nul(&bytes[..len]).ok()?.to_bytes().to_vec())
}

/// Whether it may name a file that shows a process's counters, or reaches its memory.
fn may_differ_away(path: &[u8]) -> bool {
    let name = str::from_utf8(path.rsplit(|byte| *byte == b'/').next().unwrap_or_default()).unwrap_or_default();
    View::named(name).is_some_and(View::has_counters) || views::ONLY_AT_HOME.contains(&name)
}

/// The same for the file to which the path leads, since a link can give that any name. A named pipe counts too: see `stand_ins`.
fn needs_exit_stop(thread: &Tracee, folder: i32, path: &[u8]) -> bool {
    let look = || {
        let place = thread.task()?.find_cached(folder, path)?;
        Ok(may_differ_away(std::fs::read_link(path_of(&place))?.as_os_str().as_encoded_bytes()) || is_pipe(&place))
    };
    let is_unknown = |error: std::io::Error| error.kind() != std::io::ErrorKind::NotFound;
    path.is_empty() || may_differ_away(path) || look().unwrap_or_else(is_unknown)
}

fn is_kernels(path: &[u8]) -> bool {
    path.starts_with(b"/sys/") || path.starts_with(b"/proc/")
}

/// Whether the thread sleeps at home, and not for the keeper's sake or in the stub's wait for the next call.
fn waits_in_own_call(tid: Pid) -> bool {
    BlockedCall::of(tid).is_some_and(|call| call.returns_to == code::served() || !ZONE.contains(&call.returns_to))
        && Stat::of_thread(tid.0).is_ok_and(|stat| stat.state != 't')
}

impl Process {
    pub fn is_followed(&self) -> bool {
        let earned = || self.trace_budget.since.elapsed().div_duration_f32(LIFE_FOR_EACH_CALL) as u64;
        let has_budget =
            || self.trace_budget.spent_calls < CALLS_FOR_EACH_MOVE * self.record.facts.borrow().moves + earned();
        self.role.is_native()
            && !self.record.is_held_here()
            && (self.program.views.calls_to_follow > 0
                || self.is_followed_for_filters()
                || self.program.owed_inputs.need_every_call()
                || self.has_cause_to_follow() && has_budget())
    }

    fn has_cause_to_follow(&self) -> bool {
        let may_keep_view = self.program.views.is_reader && self.job.has_spread.get();
        self.record.used_away.get().cpu_ns >= TICK_NS || self.program.views.has_bookmarks() || may_keep_view
    }

    /// For a thread that is entering a watched call. Only the result of an open, or of a receipt, will tell whether the file is under /proc.
    pub async fn watch_open(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> std::io::Result<()> {
        let open = match Open::of(nr) {
            Some(open) if self.role.is_native() => open,
            None if self.role.is_native() && self.job.has_spread.get() => {
                let thread = self.thread(tid)?;
                thread.at_exit.stop_if(control::may_receive_descriptors(&thread.tracee, nr, args));
                return Ok(());
            }
            _ => return Ok(()),
        };
        // A write to a process's memory must not be lost, even if the path changes during the call.
        let may_write_memory = self.job.has_spread.get() && !open.only_reads(args);
        let (is_rewound, thread) = (!self.program.owed_inputs.is_empty(), self.thread(tid)?);
        let path = match open.path {
            Some(at) => path_at(&thread.tracee, args[at]).await.unwrap_or_default(),
            None => Vec::new(),
        };
        let folder = open.folder.map_or(libc::AT_FDCWD, |at| args[at] as i32);
        thread.at_exit.stop_if(may_write_memory || is_rewound || needs_exit_stop(&thread.tracee, folder, &path));
        let are_all_for_home = self.job.spec.recovery.is_some() || self.job.spec.options.is_confined();
        if are_all_for_home || is_kernels(&path) {
            self.record.facts.borrow_mut().opens_for_home += 1;
        }
        // No row of `watched` has anything to do for a further such open, unless another stop or an interrupt comes first.
        let is_plain = self.threads.len() == 1 && self.filters.allow_keepers_calls() && !self.has_cause_to_follow();
        if is_plain && !are_all_for_home && self.job.cpus.is_none() {
            let tracee = &self.thread(tid)?.tracee;
            tracee.pass_opens(|thread, folder, path| !is_kernels(path) && !needs_exit_stop(thread, folder, path));
        }
        Ok(())
    }

    /// For a native thread that is leaving a call.
    pub async fn amend_native_call(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        let registers = tracee.registers()?;
        if self.program.views.calls_to_follow <= 1 && std::mem::take(&mut self.program.views.may_keep_one) {
            self.filters.note_kept_view();
        }
        // If its descriptors cannot be listed, it is followed all the same.
        let _ = self.review_following(&tracee);
        let Some(nr) = registers.call().filter(|_| registers.is_64_bit()) else { return Ok(()) };
        let amended = self.amend_call(tid, nr, registers.args(), registers.result()).await;
        ensure!(amended.is_ok() || !self.record.is_lost(), "it has ended");
        // The kernel's own answer is the best that is left.
        match amended.ok().filter(|result| *result != registers.result()) {
            Some(result) => Ok(tracee.set_registers(Registers { rax: result as u64, ..registers })?),
            None => Ok(()),
        }
    }

    /// The result that a finished call would have had natively. After an error, it must be made again at home.
    pub async fn amend_call(&mut self, tid: Pid, nr: u64, args: [u64; 6], result: i64) -> anyhow::Result<i64> {
        let may_read = self.program.views.is_reader || self.role.is_native();
        self.follow_inputs(tid, nr, &args, result).await?;
        match nr as i64 {
            _ if result < 0 => {}
            _ if is_open(nr) => self.note_descriptor(tid, result as i32).await,
            _ if removes_name(nr) => Box::pin(self.free_removed()).await,
            libc::SYS_io_uring_setup => self.program.portals.note_ring(tid, result as i32),
            libc::SYS_pidfd_getfd => self.note_received(tid, vec![result as i32]).await?,
            libc::SYS_recvmsg | libc::SYS_recvmmsg => {
                let descriptors = control::received_descriptors(&self.thread(tid)?.tracee, nr, &args, result as u64);
                self.note_received(tid, descriptors).await?;
            }
            libc::SYS_prlimit64 if args[0] as i32 != 0 && args[2] != 0 => {
                let target = views::process_of(Pid(args[0] as i32)).and_then(|pid| self.job.record(pid));
                target.inspect(|target| target.post(Mail::Limited));
            }
            libc::SYS_mmap if maps_for_stores(&args) => self.note_storing(tid, args[4] as i32)?,
            _ if views::is_read(nr) && self.amend_signals(tid, nr, args, result as u64)? => {}
            _ if may_read && views::is_read(nr) => {
                if let Some(file) = ProcFile::behind(tid, args[0] as i32) {
                    return Ok(self.amend_read(tid, file, nr, args, result as u64).await?.unwrap_or(result));
                }
            }
            _ => _ = self.note_for_reads(tid, nr, &args)?,
        }
        Ok(result)
    }

    /// The thread has just got this descriptor.
    async fn note_descriptor(&mut self, tid: Pid, descriptor: i32) {
        match ProcFile::behind(tid, descriptor) {
            Some(ProcFile { view: Some(view), .. }) => {
                self.program.views.is_reader = true;
                if view.has_counters() && self.role.is_native() {
                    (self.program.views.calls_to_follow, self.program.views.may_keep_one) = (CALLS_TO_READ, true);
                } else if view.has_counters() {
                    self.filters.note_kept_view();
                }
            }
            Some(ProcFile { pid, .. }) => self.force_home(pid, REACHED).await,
            None => self.hide_spare(tid, descriptor).await,
        }
    }

    /// Another process has opened these, and any of its threads may be the one to read them.
    async fn note_received(&mut self, tid: Pid, descriptors: Vec<i32>) -> std::io::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        for descriptor in descriptors {
            self.note_descriptor(tid, descriptor).await;
            if signalfd::is_behind(&tracee, descriptor) {
                self.filters.note_signalfd();
            } else if views::shows_counters(&tracee, descriptor) {
                self.filters.note_kept_view();
            }
        }
        Ok(())
    }

    /// If the descriptor is of the folder that lists a deputy's threads, its spare one must go before that is read.
    async fn hide_spare(&self, tid: Pid, descriptor: i32) {
        let listed = self.job.servers.are_mounted().then(|| views::threads_listed_by(tid, descriptor)).flatten();
        let Some(record) = listed.and_then(|pid| self.job.record(pid)) else { return };
        record.facts.borrow_mut().lists_threads = true;
        // It fails only if that process is ending, which must not fail this call.
        let _ = record.dismiss_spare().await;
    }

    /// Says why a deputy may not make this call, if it would copy a view without reading it.
    pub fn check_copy(&self, tid: Pid, nr: u64, args: &[u64; 6]) -> anyhow::Result<()> {
        let source = match nr as i64 {
            libc::SYS_sendfile if self.program.views.is_reader => args[1],
            libc::SYS_splice if self.program.views.is_reader => args[0],
            _ => return Ok(()),
        };
        match ProcFile::behind(tid, source as i32).filter(|file| file.pid == self.pid) {
            Some(file) => bail!("it is copying {}", file.path.display()),
            None => Ok(()),
        }
    }

    async fn amend_read(
        &mut self,
        tid: Pid,
        file: ProcFile,
        nr: u64,
        args: [u64; 6],
        len: u64,
    ) -> anyhow::Result<Option<i64>> {
        let is_own = self.threads.contains_key(&file.tid);
        let subject = if is_own { Some(self.record.clone()) } else { self.job.record(file.pid) };
        let Some(view) = file.view else { return Ok(None) };
        if self.program.views.calls_to_follow > 0 {
            self.program.views.calls_to_follow = CALLS_TO_READ;
        }
        let thread = self.thread(tid)?;
        let (reader, group) = (thread.tracee.clone(), thread.group);
        let Ok(read) = Read::of(&reader, group, nr, args, len) else { return Ok(None) };
        let rest = match self.program.views.resume(read.descriptor, &file.path, read.position) {
            Some(rest) => rest,
            None => {
                let begins_counters = view.has_counters() && read.position == 0;
                let text = match (begins_counters.then(|| self.legacy_of_zombie(file.pid)).flatten(), subject) {
                    (Some(legacy), _) => view_of_zombie(tid, &file, view, legacy),
                    (None, Some(subject)) if subject.is_away() || begins_counters => {
                        self.compose(tid, &subject, &file, view).await
                    }
                    // The kernel has the right text, or the rest of one that it began.
                    _ => return Ok(None),
                };
                match text.and_then(|text| Ok(Unread::of(text, read.position)?)) {
                    Ok(rest) => rest,
                    Err(error) if is_own && self.role.is_deputy() => {
                        read.seek(0)?;
                        return Err(error.context(format!("it is reading {}", file.path.display())));
                    }
                    Err(_) => return Ok(None),
                }
            }
        };
        Ok(Some(read.redo(&reader, file.path, rest, &mut self.program.views)?))
    }

    async fn compose(
        &self,
        reader: Pid,
        subject: &Arc<Record>,
        file: &ProcFile,
        view: View,
    ) -> anyhow::Result<Vec<u8>> {
        let has_spare = subject.spare.lock().await.is_some();
        let is_own = self.threads.contains_key(&file.tid);
        let sample = match view {
            // Others are shown the counters of its last report while its host is silent, and until its replay is over.
            _ if !is_own && view.has_counters() => self.look(subject, file.tid, view).await.unwrap_or(None),
            _ => self.look(subject, file.tid, view).await?,
        };
        let [process, thread] = self.counts(subject, file.tid, view, sample.as_ref());
        let is_vfork_child = file.pid != subject.pid;
        let has_children = !(is_vfork_child || file.is_of_thread && view == View::Io);
        // The names of its mappings are its deputy's. Its own task cannot catch up meanwhile.
        let patience = Duration::from_nanos(if is_own { 0 } else { lease::TERM_NS });
        ensure!(view.has_counters() || subject.await_catching_up(patience).await, "its deputy is behind");
        let home = file.read_for(reader, view)?;
        let amendment = Amendment {
            own: if file.is_of_thread || is_vfork_child { thread } else { process },
            thread,
            children_away: if has_children { self.children_away(subject) } else { Usage::default() },
            spare_threads: u64::from(!is_vfork_child && has_spare),
            last_report: subject.live().map(|body| {
                if subject.is_recovering() { subject.facts.borrow().report_at_loss } else { body.report.get() }
            }),
            state: if file.tid == reader { State::Running } else { self.state_of(subject, file.tid, sample.as_ref()) },
            hidden_signals: self.job.tracer.added_signals(file.tid.0),
        };
        let text = if matches!(view, View::Status) { containers::status_as_seen_by(reader, home)? } else { home };
        let text = view.compose(text, sample.as_ref(), &amendment, &ZONE);
        Ok(match &self.job.cpus {
            Some(cpus) if view == View::Status => cpus.amend_status(file.tid, &text),
            _ => text,
        })
    }

    /// A thread is asleep only in a wait of the program's, wherever that is kept. Whatever else keeps it is like a wait for a core.
    fn state_of(&self, subject: &Record, tid: Pid, sample: Option<&ProcSample>) -> State {
        let was_idle = || subject.live().is_some_and(|body| body.report.get().runnable == 0) && !subject.is_moving();
        let facts = subject.facts.borrow();
        if self.job.tracer.is_job_stopped(tid.0) {
            State::Stopped
        } else if facts.sleepers.contains(&tid) || sample.map_or_else(was_idle, |sample| sample.is_asleep) {
            State::Asleep
        } else if !facts.held.contains(&tid) && waits_in_own_call(tid) {
            State::InCall
        } else {
            State::Running
        }
    }

    /// Tells other processes' tasks which of its threads are not doing what the kernel shows.
    pub fn publish_states(&self) {
        let those = |is_so: fn(&Thread) -> bool| self.threads.iter().filter(move |it| is_so(it.1)).map(|it| *it.0);
        let mut facts = self.record.facts.borrow_mut();
        (facts.sleepers, facts.held) = (those(Thread::is_in_call).collect(), those(Thread::is_held).collect());
    }

    /// For a thread that is about to sleep because it is held. The first in a job lets the others be stopped for their filter.
    pub async fn show_as_held(&self, tid: Pid) {
        self.record.facts.borrow_mut().held.push(tid);
        self.await_watching().await;
    }

    /// Calls `watch_views`, and lets the other processes' tasks act on that.
    pub async fn await_watching(&self) {
        if self.watch_views() {
            self.job.tracers.on_each(|| ()).await;
        }
    }

    /// From now on the kernel's text may be wrong for some process, so all of them have to show their opens.
    pub fn watch_views(&self) -> bool {
        let is_news = !self.job.has_spread.replace(true);
        if is_news {
            self.job.processes.all().iter().for_each(|record| record.post(Mail::Spread));
        }
        is_news
    }

    /// Those of the process and of the thread. Neither is less than has been shown before.
    fn counts(&self, subject: &Record, tid: Pid, view: View, sample: Option<&ProcSample>) -> [Counts; 2] {
        let mut facts = subject.facts.borrow_mut();
        let (away, at_least) = facts.threads_shown.get(&tid).copied().unwrap_or_default();
        let away = self.threads.get(&tid).map_or(away, |thread| thread.used_away);
        let Some(body) = subject.live().filter(|_| view != View::Io) else {
            let process = Counts::Added { away: subject.away() + subject.written_directly(), at_least: facts.shown };
            return [process, Counts::Added { away, at_least }];
        };
        let reported = body.report.get().usage;
        let (process, thread) = sample.map_or((reported, at_least), |sample| (sample.process, sample.thread));
        let counts = [process.at_least(facts.shown), thread.at_least(at_least)];
        // Only for this view does the host measure user and system time, rather than estimate them.
        if view == View::Stat {
            facts.note_shown(process);
            facts.threads_shown.insert(tid, (away, counts[1]));
        }
        counts.map(Counts::Told)
    }

    /// `None` if the process is at home.
    pub async fn look(&self, subject: &Record, tid: Pid, view: View) -> anyhow::Result<Option<ProcSample>> {
        while let Some((host, epoch)) = subject.live().map(|body| (body.host.clone(), body.epoch)) {
            ensure!(!subject.is_recovering(), CATCHING_UP);
            let sample = host.look(self.job.next_number(), epoch, tid, view).await;
            ensure!(!subject.is_recovering(), CATCHING_UP);
            // Another process may have moved meanwhile.
            if let Some(body) = subject.live().filter(|body| body.epoch == epoch) {
                sample.iter().for_each(|sample| body.note_usage(sample.process));
                return sample.map(Some).context("its host could not show it");
            }
        }
        Ok(None)
    }

    /// Keeps what `ps` shows of the deputy up to date.
    pub fn retitle(&self, address: u64, title: &[u8]) -> std::io::Result<()> {
        if self.role.deputy().is_some_and(|deputy| deputy.arguments.contains(&address)) {
            self.any_thread()?.write_some(address, title);
        }
        Ok(())
    }
}
