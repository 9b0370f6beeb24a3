//! Lets a runner defer calls (`protocol::deferred`), and has the deputy catch up with them before it does anything else.

use std::io;

use anyhow::Context;
use roam_image::script::Script;
use roam_os::overcommit::Policy;
use roam_os::procfs::{self, Limit};
use roam_os::task::Task;
use roam_os::tracee::Tracee;
use roam_protocol::deferred::{Deferral, Deferred, MOST_OPENS};
use roam_protocol::link::Order;
use roam_protocol::marshal::Packet;
use roam_protocol::{Epoch, Pid};
use rustix::fs::{AtFlags, FileType, statat};

use crate::calls::arrears::{Owed, list_actions};
use crate::calls::descriptor_limit;
use crate::process::Process;
use crate::process::thread::Thread;
use crate::trace::views;

/// For the files of one queue, the sockets that bring them, and the descriptors that a runner can hand out before it asks again.
const SPARE_DESCRIPTORS: u64 = MOST_OPENS as u64 + 2 + 64;

/// What was found at a body's first `open`.
#[derive(Clone, Copy)]
pub struct Terms {
    body: Epoch,
    /// False if the deputy could fail to catch up, or the program could tell.
    may_defer: bool,
}

impl Process {
    /// Goes just before the reply to an `open`. A process that only writes files is spared the cost.
    pub fn offer_deferral(&mut self, task: &Task, open: &Packet) {
        let flags = open.args()[if open.nr() == libc::SYS_open as u64 { 1 } else { 2 }];
        if flags as i32 & libc::O_ACCMODE == libc::O_RDONLY {
            self.offer_room(task, |free| Deferral::Room { free });
        }
    }

    /// Whether that body may defer calls, which is found out once. `descriptors` must include all those of files.
    pub fn settle_deferral<Numbers: Iterator<Item = i32>>(
        &mut self,
        body: Epoch,
        task: &Task,
        descriptors: impl FnOnce() -> io::Result<Numbers>,
    ) -> bool {
        let Some(deputy) = self.role.deputy_mut() else { return false };
        let may_defer = || self.job.spec.recovery.is_none() && descriptors().is_ok_and(|all| can_catch_up(task, all));
        let known = deputy.deferral.filter(|terms| terms.body == body);
        deputy.deferral.insert(known.unwrap_or_else(|| Terms { body, may_defer: may_defer() })).may_defer
    }

    pub fn offer_room(&mut self, task: &Task, offer: fn(u64) -> Deferral) {
        let may_defer =
            self.record.live().is_some_and(|body| self.settle_deferral(body.epoch, task, || task.descriptors()));
        let promise = |open| self.record.descriptor_limit.promise(self.pid.0, open + SPARE_DESCRIPTORS);
        if may_defer && count_descriptors(task).is_ok_and(promise) {
            let taken = task.descriptors().map_or(u64::MAX, |all| {
                all.take_while(|number| *number < u64::BITS as i32).fold(0, |taken, number| taken | 1 << number)
            });
            self.order(Order::Deferral(offer(!taken)));
        }
    }

    /// The thread is about to set another process's limit. That one comes home first, if it might be left no room to catch up.
    pub async fn before_limiting_descriptors(&mut self, tid: Pid, target: Pid, new_limit: u64) {
        let limit = self.threads.get(&tid).and_then(|thread| thread.tracee.read_words(new_limit).ok());
        let Some(([soft], pid)) = limit.zip(views::process_of(target)) else { return };
        let is_tight =
            || Task::of(pid.0).and_then(|it| count_descriptors(&it)).is_ok_and(|open| open + SPARE_DESCRIPTORS > soft);
        if self.job.record(pid).is_some_and(|subject| subject.is_away()) && is_tight() {
            self.force_home(pid, "another process has limited its descriptors to about what it has").await;
        }
    }

    /// To be called before the body is told anything, since that could be news of a lowered limit.
    pub fn review_deferral(&mut self) {
        if self.record.descriptor_limit.is_broken() {
            self.order(Order::Deferral(Deferral::NoRoom));
            self.record.descriptor_limit.withdraw();
        }
    }

    /// A parked thread with which to catch up. If there is none, one is stopped, and `release` does the rest.
    pub fn next_to_catch_up(&self) -> Option<Pid> {
        self.record.is_behind().then_some(())?;
        let own = self.threads.iter().filter(|(_, thread)| self.can_catch_up_with(thread));
        let is_idle = |thread: &Thread| thread.slot.as_ref().is_some_and(|slot| slot.is_idle());
        let (tid, thread) = own.max_by_key(|(_, thread)| (thread.is_parked(), is_idle(thread)))?;
        if !thread.is_parked() {
            // It fails only for a thread that has died, whose status comes next.
            let _ = thread.tracee.interrupt();
        }
        thread.is_parked().then_some(*tid)
    }

    fn can_catch_up_with(&self, thread: &Thread) -> bool {
        thread.group == self.pid && thread.slot.is_some() && !thread.tracee.is_let_go()
    }

    /// Has a parked thread make all the deferred calls that have come. The process cannot go on without them.
    pub async fn make_deferred(&mut self, tid: Pid) {
        let Some(thread) = self.threads.get(&tid).filter(|thread| self.can_catch_up_with(thread)) else { return };
        let tracee = thread.tracee.clone();
        while let Some(owed) = self.record.first_owed() {
            if self.record.is_away()
                && let Err(error) = self.make_owed(&tracee, &owed).await
            {
                self.fail(&error.context("making the calls that its host has answered"));
            }
            self.record.note_caught_up();
        }
    }

    /// By name if that can be done, since the deputy then never has a descriptor that the process would not have had.
    async fn make_calls(&self, thread: &Tracee, owed: &Owed) -> io::Result<()> {
        match self.job.cache.paths_of(owed.opened()) {
            Some(paths) if owed.make_by_name(thread, &paths).await? => Ok(()),
            _ => owed.make_with_held_files(self.pid, thread).await,
        }
    }

    async fn make_owed(&mut self, thread: &Tracee, owed: &Owed) -> anyhow::Result<()> {
        match self.make_calls(thread, owed).await {
            Err(error) if error.raw_os_error() == Some(libc::EMFILE) => {
                // Somebody outside the job has lowered its limit.
                let (task, limit) = (thread.task()?, descriptor_limit::read(thread.live_tid()?)?);
                let ample = limit.hard.max(count_descriptors(&task)? + SPARE_DESCRIPTORS);
                if task.set_limit(libc::RLIMIT_NOFILE, Limit { soft: ample, hard: ample }).is_err() {
                    set_descriptor_limit(thread, Limit { soft: limit.hard, ..limit }).await?;
                }
                let made = self.make_calls(thread, owed).await;
                set_descriptor_limit(thread, limit).await.and(made)?;
            }
            made => made?,
        }
        if let Some(file) = owed.left_open() {
            self.job.cache.rehearsals.hand_over(file).await;
        }
        let mut sources = owed.sources.iter();
        for call in &owed.calls {
            match call {
                Deferred::Map { range, protection, offset, .. } => {
                    let source = sources.next().context("no source")?;
                    self.forget_copies(range);
                    self.role.deputy_mut().context("no deputy")?.copies.add(range.clone(), source.clone());
                    if *protection as i32 & libc::PROT_WRITE != 0 {
                        let watching =
                            source.watch_length(*offset..offset.saturating_add(range.end - range.start)).await;
                        self.recall_for(watching.context("it maps a file that cannot be watched for a truncation"));
                    }
                }
                Deferred::Unmap(range) => _ = self.forget_copies(range),
                _ => {}
            }
        }
        if owed.calls.contains(&Deferred::ListActions) {
            self.order(Order::Deferral(Deferral::Actions(list_actions(thread).await?)));
        }
        if owed.is_awaited {
            self.check_copies();
            self.order(Order::Deferral(Deferral::CaughtUp));
        }
        Ok(())
    }
}

/// A security module may refuse it a descriptor or a mapping, and strict accounting a mapping. And a record lock goes with any
/// `close` of its file, even one that the runner has left out.
fn can_catch_up(task: &Task, descriptors: impl Iterator<Item = i32>) -> bool {
    let label = procfs::read(task.tid(), "attr/current").unwrap_or_default();
    let is_unconfined = label.is_empty() || label.starts_with("kernel") || label.contains("unconfined");
    let is_file = |number: &i32| {
        task.descriptor_status(*number)
            .is_ok_and(|it| FileType::from_raw_mode(it.stx_mode.into()) == FileType::RegularFile)
    };
    let has_no_lock =
        |number| procfs::read(task.tid(), &format!("fdinfo/{number}")).is_ok_and(|it| !it.contains("POSIX"));
    is_unconfined && !Policy::read().is_strict && descriptors.filter(is_file).all(has_no_lock)
}

fn count_descriptors(task: &Task) -> io::Result<u64> {
    // Before Linux 6.2 the size of the folder is 0.
    match statat(task, "fd", AtFlags::empty())?.st_size {
        0 => Ok(task.descriptors()?.count() as u64),
        count => Ok(count as u64),
    }
}

async fn set_descriptor_limit(thread: &Tracee, Limit { soft, hard }: Limit) -> io::Result<()> {
    let mut script = Script::default();
    let limit = script.data(&[soft, hard]);
    script.call(libc::SYS_prlimit64, &[0, libc::RLIMIT_NOFILE.into(), limit]);
    script.run(thread).await.map(drop)
}
