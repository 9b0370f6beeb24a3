//! Calls and descriptors by which one of the job's processes reaches into another. That one has to be at home first, since its
//! deputy has none of its memory.

use std::sync::Arc;
use std::time::Duration;

use roam_os::procfs::Fields;
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::listing::MoveRow;
use roam_protocol::views::View;
use roam_stub::layout::{MAX_THREADS, deputy_bytes};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::process::Process;
use crate::process::moving::Recall;
use crate::record::{Mail, MoveOrder, Record};
use crate::trace::views::{self, ProcFile};

const ARRIVAL_LOOK: Duration = Duration::from_millis(100);
/// In this time home's guests have left, or gone to the disk.
const TIME_FOR_ROOM: Duration = Duration::from_secs(30);
pub const REACHED: &str = "it has its memory read or written by another process";

type Answer = oneshot::Receiver<Result<MoveRow, String>>;

/// A pre-copy from home is given up at the end of its round, and until then the memory is here.
fn is_here(record: &Record) -> bool {
    !record.is_away() && (!record.is_moving() || record.copies.borrow().is_in_round())
}

fn uses_descriptor(nr: u64) -> bool {
    let may_duplicate = matches!(nr as i64, libc::SYS_dup | libc::SYS_dup2 | libc::SYS_dup3 | libc::SYS_fcntl);
    may_duplicate || views::is_read(nr) || roam_abi::filter::is_write(nr)
}

/// The processes that `holder` reaches by its first descriptors. It may have opened those before a filter showed its opens.
pub fn reached_by_descriptors(holder: Pid, looks: usize) -> Vec<Pid> {
    let numbers = Task::of(holder.0).and_then(|task| task.descriptors()).into_iter().flatten();
    numbers.take(looks).filter_map(|number| reached_by(holder, number)).collect()
}

fn reached_by(holder: Pid, descriptor: i32) -> Option<Pid> {
    ProcFile::behind(holder, descriptor).filter(|file| file.view.is_none()).map(|file| file.pid)
}

/// Ties a process to its home until its next exec. If it is not there, this orders its return.
fn summon(record: &Record, reason: &str) -> Option<Answer> {
    record.facts.borrow_mut().needed_at_home = Some(reason.to_owned());
    record.facts.borrow_mut().due_at_home.get_or_insert_with(|| Instant::now().into_std() + TIME_FOR_ROOM);
    (!is_here(record)).then(|| {
        let (asker, answer) = oneshot::channel();
        record.post(Mail::Move(MoveOrder { to: Ok(None), reason: reason.to_owned(), asker: Some(asker) }));
        answer
    })
}

impl Process {
    /// For a native thread that is entering a call, which may reach into another process's memory.
    pub async fn before_reach(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) {
        let target = match nr as i64 {
            libc::SYS_prlimit64 => return self.before_limiting(tid, args).await,
            libc::SYS_process_vm_readv | libc::SYS_process_vm_writev | libc::SYS_get_robust_list => args[0] as i32,
            libc::SYS_process_madvise | libc::SYS_pidfd_getfd => {
                Fields::of(tid.0, &format!("fdinfo/{}", args[0] as i32)).map_or(0, |info| info.number("Pid", 10) as i32)
            }
            _ if self.filters.has_unsearched => return self.before_using_descriptor(tid, nr, args).await,
            _ => return,
        };
        if let Some(pid) = views::process_of(Pid(target)) {
            self.force_home(pid, REACHED).await;
        }
    }

    /// For a thread that is entering a call, in a process whose descriptors have not all been searched.
    pub async fn before_using_descriptor(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) {
        if let Some(pid) = uses_descriptor(nr).then(|| reached_by(tid, args[0] as i32)).flatten() {
            self.force_home(pid, REACHED).await;
        }
    }

    /// A process whose limit on memory leaves no room for its deputy could never come home, so it comes before it gets one.
    async fn before_limiting(&mut self, tid: Pid, &[target, resource, new_limit, ..]: &[u64; 6]) {
        let size = match resource as u32 {
            libc::RLIMIT_AS => "VmSize",
            libc::RLIMIT_DATA => "VmData",
            libc::RLIMIT_NOFILE => return self.before_limiting_descriptors(tid, Pid(target as i32), new_limit).await,
            _ => return,
        };
        let limit = self.threads.get(&tid).and_then(|thread| thread.tracee.read_words(new_limit).ok());
        let subject = views::process_of(Pid(target as i32)).and_then(|pid| self.job.record(pid));
        let Some(([soft], subject)) = limit.zip(subject.filter(|subject| subject.pid != self.pid)) else { return };
        let status = match self.look(&subject, subject.pid, View::Status).await {
            Ok(Some(sample)) => Fields::from_text(&sample.text),
            _ => Fields::of(subject.pid.0, "status").unwrap_or_default(),
        };
        let deputy_bytes = deputy_bytes(status.number("Threads", 10).min(MAX_THREADS));
        if soft.saturating_sub(deputy_bytes) >> 10 < status.number(size, 10) {
            self.force_home(subject.pid, "another process has limited its memory to about what it has").await;
        }
    }

    /// Brings another process of the job home until its next exec. This one makes no further call before that has arrived or
    /// ended, however long an outage or a replay makes that take.
    pub async fn force_home(&mut self, pid: Pid, reason: &str) {
        let Some(record) = self.job.record(pid).filter(|_| pid != self.pid) else { return };
        let Some(answer) = summon(&record, reason) else { return };
        let own_reason = self.record.facts.borrow().needed_at_home.clone();
        match own_reason.filter(|_| self.role.is_deputy()) {
            // Two processes must not wait for each other. The one that was asked first comes home, and waits there.
            Some(reason) => {
                self.program.awaited.push(record);
                self.recall.get_or_insert(Recall { reason, native_call: None });
            }
            None => self.await_arrival(&record, Some(answer)).await,
        }
    }

    /// For a process whose move is over, and that has not run since.
    pub async fn meet_others_at_home(&mut self) {
        if self.role.is_native() {
            for record in std::mem::take(&mut self.program.awaited) {
                self.await_arrival(&record, None).await;
            }
        } else if let Some(reason) = self.record.facts.borrow().needed_at_home.clone() {
            // Unlike an order, a recall is tried until it succeeds.
            self.recall.get_or_insert(Recall { reason, native_call: None });
        }
    }

    /// The answer to a move only ends the wait sooner. It may be a refusal, or not come: the other process may get home for a
    /// reason of its own, and then wait for this one before it reads its mail.
    async fn await_arrival(&mut self, record: &Arc<Record>, mut answer: Option<Answer>) {
        while !is_here(record) && self.job.record(record.pid).is_some() && !self.threads.are_dying() {
            match &mut answer {
                Some(coming) => {
                    if timeout(ARRIVAL_LOOK, coming).await.is_ok() {
                        answer = None;
                    }
                }
                None => sleep(ARRIVAL_LOOK).await,
            }
            if self.check_for_fatal_signal().is_err() {
                break;
            }
        }
    }

    /// For a process that is about to leave with these descriptors. Before the job has spread, no filter has shown who has
    /// opened whose memory.
    pub async fn check_unreached(&self, descriptors: &[i32]) -> anyhow::Result<()> {
        let holders = if self.job.has_spread.get() { Vec::new() } else { self.job.processes.all() };
        for holder in holders {
            let reached =
                reached_by_descriptors(holder.pid, self.share_of_looks()).into_iter().filter(|pid| *pid != holder.pid);
            for record in reached.filter_map(|pid| self.job.record(pid)) {
                record.facts.borrow_mut().needed_at_home = Some(REACHED.to_owned());
            }
        }
        anyhow::ensure!(self.record.facts.borrow().needed_at_home.is_none(), REACHED);
        // No filter shows a deputy's use of them.
        let reached = descriptors.iter().filter_map(|it| reached_by(self.pid, *it)).filter(|pid| *pid != self.pid);
        let away = reached.filter_map(|pid| summon(&*self.job.record(pid)?, REACHED)).count();
        anyhow::ensure!(away == 0, "it has the memory of a process open that has yet to come home");
        // A write that comes after its page has been copied must be seen too.
        self.await_watching().await;
        Ok(())
    }
}
