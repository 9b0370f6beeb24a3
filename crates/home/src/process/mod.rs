//! One process of the job, and the task that looks after it from its birth to its death.
//!
//! The task does one thing at a time. Whatever happens meanwhile waits as a tracee's status, a result in a mailbox or
//! mail in the inbox, and all three ring the same wake-up.

mod accounting;
mod alarms;
mod baseline;
mod births;
mod calls;
mod copies;
mod copying;
mod deaths;
mod deputy;
mod failed_births;
mod kills;
mod looking;
mod moving;
mod parking;
mod precopying;
mod provenance;
mod resting;
mod sharing;
mod signals;
mod stops;
mod strays;
mod urgency;
mod wakeups;
mod writes;

use std::collections::BTreeMap;
use std::rc::Rc;

use roam_image::precopy::Precopy;
use roam_image::vectors::ForeignFrame;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::handoff::Custody;
use roam_protocol::link::{News, Order};
use roam_protocol::usage::Usage;
use roam_protocol::{Epoch, Pid};
use tokio::time::Instant;

use self::alarms::CpuWatch;
use self::baseline::Faulting;
pub use self::births::seize_root;
use self::deaths::Doom;
use self::deputy::Deputy;
use self::kills::Kill;
use self::looking::Allowance;
use self::moving::Recall;
use self::resting::Rest;
pub use self::strays::{adopt_strays, end_own_strays};
use self::urgency::Urgency;
use self::wakeups::{IgnoredSignals, Shield};
use crate::desk::Desk;
use crate::family::Member;
use crate::fscache::Provenance;
use crate::hosts::Tenancy;
use crate::job::Job;
use crate::owed::{Entry, Owed, Resumed};
use crate::placing::Placing;
use crate::record::{Mail, Record};
use crate::sharing::Sharing;
use crate::snapshot::Snapshot;
use crate::views::Views;

struct Process {
    job: Rc<Job>,
    record: Rc<Record>,
    pid: Pid,
    /// Everything that runs in this memory: its threads, and any vfork child that borrows it.
    threads: BTreeMap<Pid, Thread>,
    custody: Custody<Tenancy>,
    /// Set while it has the stub.
    deputy: Option<Deputy>,
    /// Threads that stop are kept parked.
    halting: bool,
    recall: Option<Recall>,
    doom: Option<Doom>,
    placing: Placing,
    family: Member,
    /// The one that the move under way inherits from.
    snapshot: Option<Rc<Snapshot>>,
    /// A move with an inheritance has failed, so the next is made without.
    travels_whole: bool,
    /// Set while it is being copied from home as it runs.
    precopy: Option<Box<Precopy>>,
    urgency: Urgency,
    sharing: Sharing,
    views: Views,
    provenance: Provenance,
    faulting: Option<Faulting>,
    allowance: Allowance,
    cpu_watch: CpuWatch,
    ignored: IgnoredSignals,
}

struct Thread {
    tracee: Tracee,
    /// The process's own PID, or that of a vfork child.
    group: Pid,
    /// In a ptrace stop, with registers that are outside any call.
    parked: bool,
    /// Born at home, and yet to report its first stop, at which it is in no call.
    is_newborn: bool,
    owed: Option<Owed>,
    resumed: Option<Resumed>,
    entry: Entry,
    /// Its call asks for CPU time, so the answer needs correcting.
    asks_usage: bool,
    /// Its call has to stop at its exit: it changes limits that a host may have to hear of, or a wake-up may cut it short.
    needs_exit_stop: bool,
    shield: Shield,
    kill: Option<Kill>,
    /// It is returning from a handler that began on another kind of CPU.
    foreign_frame: Option<ForeignFrame>,
    /// It came home to make its next call.
    has_errand: bool,
    /// Stays parked until this vfork child is done with the memory.
    lent_to: Option<Pid>,
    /// Set while it is held.
    resting: Option<Rest>,
    /// Signals that have ended a hold although it blocks them. Each does so once.
    roused_by: u64,
    desk: Option<Desk>,
    used_away: Usage,
}

impl Thread {
    fn new(tracee: Tracee, group: Pid) -> Self {
        Self {
            tracee,
            group,
            parked: false,
            is_newborn: false,
            owed: None,
            resumed: None,
            entry: Entry::default(),
            asks_usage: false,
            needs_exit_stop: false,
            shield: Shield::default(),
            kill: None,
            foreign_frame: None,
            has_errand: false,
            lent_to: None,
            resting: None,
            roused_by: 0,
            desk: None,
            used_away: Usage::default(),
        }
    }

    /// Whether it is to go back into a call that it was taken out of.
    fn is_in_call(&self) -> bool {
        self.owed.is_some() || self.desk.as_ref().is_some_and(|desk| desk.remainder.is_some())
    }
}

impl Process {
    /// A process with no threads yet, listed in its job.
    fn new(job: &Rc<Job>, pid: Pid, parent: Option<Pid>) -> Self {
        let record = Rc::new(Record::new(pid, parent));
        job.processes.borrow_mut().insert(pid, record.clone());
        Self {
            placing: Placing::new(job, &record),
            job: job.clone(),
            record,
            pid,
            threads: BTreeMap::new(),
            custody: Custody::new(None),
            deputy: None,
            halting: false,
            recall: None,
            doom: None,
            family: Member::default(),
            travels_whole: false,
            snapshot: None,
            precopy: None,
            urgency: Urgency::default(),
            sharing: Sharing::default(),
            views: Views::default(),
            provenance: Provenance::default(),
            faulting: None,
            allowance: Allowance::new(),
            cpu_watch: CpuWatch::default(),
            ignored: IgnoredSignals::default(),
        }
    }

    fn spawn(mut self) {
        tokio::task::spawn_local(Box::pin(async move {
            while !self.threads.is_empty() {
                self.keep_story();
                if let Err(error) = self.turn().await {
                    self.stumble(&error);
                }
            }
            self.job.remove(&self.record);
            self.record.inbox.borrow_mut().clear();
        }));
    }

    /// Moves are boxed, since a task is as large as the largest thing that it may do.
    async fn turn(&mut self) -> anyhow::Result<()> {
        self.recall_if_copies_are_stale();
        self.heed_lost_child();
        if let Some((tid, status)) = self.next_status() {
            self.on_status(tid, status).await
        } else if let Some(doom) = self.doom.take() {
            self.end_by_signal(doom).await
        } else if let Some((tid, result)) = self.finished_call() {
            self.on_result(tid, result).await
        } else if let Some(recall) = self.recall.take_if(|_| !self.custody.is_precopying()) {
            Box::pin(self.come_home(recall)).await
        } else if let Some(mail) = self.next_mail() {
            match mail {
                Mail::News(epoch, news) => self.on_news(epoch, news).await,
                Mail::Move(order) if self.placing.is_stale(&order) => Ok(()),
                Mail::Move(order) => Box::pin(self.obey(order)).await,
                Mail::Stray(child) => Box::pin(self.disown(child)).await,
                Mail::Limited => self.heed_limits(),
                Mail::Holding => self.hold_or_release().await,
            }
        } else if self.next_move().is_some_and(|due| due <= Instant::now()) {
            self.consider_moving().await
        } else if self.must_rest() {
            self.rest().await
        } else {
            self.open_chute();
            let has_rung = self.wait_for_wakeup(self.next_wake()).await;
            self.shut_chute().await;
            if has_rung { Ok(()) } else { Ok(self.on_alarm()?) }
        }
    }

    async fn on_news(&mut self, epoch: Epoch, news: News) -> anyhow::Result<()> {
        match news {
            News::Call(call) if self.custody.admits(epoch) => return self.on_call(call).await,
            News::Raise(signal @ (libc::SIGVTALRM | libc::SIGPROF)) => self.any_thread()?.signal_process(signal)?,
            News::Title { address, title } if self.custody.is_live(epoch) => self.retitle(address, &title)?,
            News::Died(reason) if self.custody.is_live(epoch) => self.lose(reason),
            _ => {}
        }
        Ok(())
    }

    fn next_status(&self) -> Option<(Pid, Status)> {
        self.threads.iter().find_map(|(tid, thread)| Some((*tid, thread.tracee.take_status()?)))
    }

    fn next_mail(&self) -> Option<Mail> {
        let mut inbox = self.record.inbox.borrow_mut();
        let at = inbox.iter().position(|mail| !self.waits_for_precopy(mail))?;
        inbox.remove(at)
    }

    fn next_move(&self) -> Option<Instant> {
        self.placing.due.filter(|_| !self.custody.is_precopying())
    }

    fn next_wake(&self) -> Option<Instant> {
        [self.next_alarm(), self.next_move(), self.next_rest()].into_iter().flatten().min()
    }

    /// Returns false if the deadline came first.
    async fn wait_for_wakeup(&self, deadline: Option<Instant>) -> bool {
        match deadline {
            Some(deadline) => tokio::time::timeout_at(deadline, self.record.wakeup.notified()).await.is_ok(),
            None => {
                self.record.wakeup.notified().await;
                true
            }
        }
    }

    fn thread(&mut self, tid: Pid) -> std::io::Result<&mut Thread> {
        self.threads.get_mut(&tid).ok_or_else(roam_os::tracee::gone)
    }

    /// The leader, if it is still there.
    fn any_thread(&self) -> std::io::Result<Tracee> {
        let thread = self.threads.get(&self.pid).or_else(|| self.threads.values().next());
        thread.map(|thread| thread.tracee.clone()).ok_or_else(roam_os::tracee::gone)
    }

    fn tids(&self) -> Vec<Pid> {
        self.threads.keys().copied().collect()
    }

    /// Sends an order to the live body, if there is one.
    fn order(&self, order: Order) {
        if let Some(body) = self.custody.live() {
            body.order(order);
        }
    }

    /// Brings the job's timeline up to date with the facts.
    fn keep_story(&self) {
        if self.record.story.borrow().is_behind(&self.record.facts.borrow()) {
            self.job.chronicle.borrow_mut().note(&self.record);
        }
    }

    fn pin(&self, reason: String) {
        self.record.facts.borrow_mut().pinned = Some(reason);
    }

    fn pinned(&self) -> Option<String> {
        self.record.facts.borrow().pinned.clone()
    }

    fn is_held(&self) -> bool {
        self.record.facts.borrow().held
    }
}
