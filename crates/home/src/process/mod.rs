//! One process of the job, and the task that looks after it from its birth to its death.
//!
//! The task does one thing at a time, in `turn`. Whatever happens meanwhile waits as a tracee's status, a result in a
//! mailbox or mail in the inbox, and all three come with the same wake-up. What it does is in five groups:
//!
//! - `stops`: ptrace stops, parking and releasing, and hiding all that from the program;
//! - `serving`: a body's calls and signals;
//! - `life`: births, execs and deaths;
//! - `moving`: driving the state machine of a move;
//! - `recovering` and `later_images`: replaying it when its host is lost.

// Parts with state of their own, which know nothing of `Process`.
mod child_ends;
mod clock_lead;
mod cpu_limit;
mod kills;
mod thread;

mod later_images;
mod life;
mod moving;
mod recovering;
mod serving;
mod stops;

use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use roam_image::cpu_timers::Delays;
use roam_os::clock::monotonic_ns;
use roam_os::tracee::Tracee;
use roam_protocol::link::{News, Order};
use roam_protocol::ranges::Ranges;
use roam_protocol::{Epoch, NodeId, Pid};
use tokio::time::Instant;

use self::child_ends::ChildEnds;
use self::cpu_limit::CpuWatch;
pub use self::life::births::seize_root;
use self::life::deaths::FatalSignal;
pub use self::life::hangs::find_stuck_threads;
pub use self::life::strays::adopt_strays;
use self::moving::deputy::Deputy;
use self::moving::urgency::Urgency;
use self::moving::{Recall, Transit};
use self::recovering::Recovery;
use self::serving::ctrl_c::CtrlC;
use self::stops::baseline::Faulting;
use self::stops::catching_up::CatchUp;
use self::stops::filters::AddedFilters;
use self::stops::masks::Masks;
use self::stops::reaping::Reaping;
use self::stops::recipients::Passing;
use self::stops::views::TraceBudget;
use self::stops::wakes::Wakes;
use self::thread::{State, Thread, Threads};
use crate::fscache::SharedFiles;
use crate::job::Job;
use crate::memory::family::Member;
use crate::memory::sharing::Sharing;
use crate::placement::process::Placing;
use crate::record::{Mail, Record};
use crate::trace::fuse;
use crate::trace::views::Views;

struct Process {
    job: Rc<Job>,
    record: Rc<Record>,
    pid: Pid,
    threads: Threads,
    /// Set while it has the stub.
    deputy: Option<Deputy>,
    /// Threads that stop are kept parked.
    halting: bool,
    /// Set while it is held in a ptrace stop.
    next_look_while_held: Option<Instant>,
    /// The I/O of the move under way.
    transit: Option<Box<Transit>>,
    recall: Option<Recall>,
    /// The stale copies from which its body is kept during the return that is under way.
    covered: Ranges,
    recovery: Recovery,
    fatal_signal: Option<FatalSignal>,
    placing: Placing,
    family: Member,
    /// The hosts to which a move with an inheritance has failed, since the last that succeeded.
    failed_to_inherit: BTreeSet<NodeId>,
    urgency: Urgency,
    sharing: Sharing,
    views: Views,
    shared_files: SharedFiles,
    faulting: Option<Faulting>,
    trace_budget: TraceBudget,
    /// It wears the filter that stops it when it asks for its own CPU time.
    shows_own_usage: bool,
    /// Of its CPU timers, as it last came home.
    timer_delays: Delays,
    /// The monotonic clock on its host when it last called `exec` there.
    clock_at_exec_ns: u64,
    /// The end that it last asked for its heap to have, at home.
    last_brk: u64,
    cpu_watch: CpuWatch,
    child_ends: Rc<ChildEnds>,
    masks: Masks,
    catch_up: CatchUp,
    wakes: Wakes,
    reaping: Reaping,
    ctrl_c: CtrlC,
    passing: Vec<Passing>,
    filters: AddedFilters,
    fuse: fuse::Mounts,
    /// See `await_mappings`.
    next_mappings_look: Instant,
}

impl Process {
    /// A process with no threads yet, listed in its job.
    fn new(job: &Rc<Job>, pid: Pid, parent: Option<Pid>) -> Self {
        let record = job.processes.add(pid, parent);
        Self {
            placing: Placing::new(job, &record),
            job: job.clone(),
            record,
            pid,
            threads: Threads::default(),
            deputy: None,
            halting: false,
            next_look_while_held: None,
            transit: None,
            recall: None,
            covered: Ranges::new(),
            recovery: Recovery::default(),
            fatal_signal: None,
            family: Member::default(),
            failed_to_inherit: BTreeSet::new(),
            urgency: Urgency::default(),
            sharing: Sharing::default(),
            views: Views::default(),
            shared_files: SharedFiles::default(),
            faulting: None,
            trace_budget: TraceBudget::new(),
            shows_own_usage: false,
            timer_delays: Delays::default(),
            clock_at_exec_ns: 0,
            last_brk: 0,
            cpu_watch: CpuWatch::default(),
            child_ends: Rc::default(),
            masks: Masks::default(),
            catch_up: CatchUp::default(),
            wakes: Wakes::default(),
            reaping: Reaping::default(),
            ctrl_c: CtrlC::default(),
            passing: Vec::new(),
            filters: AddedFilters::default(),
            fuse: fuse::Mounts::default(),
            next_mappings_look: Instant::now(),
        }
    }

    fn spawn(mut self) {
        tokio::task::spawn_local(Box::pin(async move {
            while !self.threads.is_empty() || self.transit.is_some() {
                self.job.reports.update_timeline(&self.record);
                self.publish_states();
                if let Err(error) = self.turn().await {
                    self.fail(&error);
                }
            }
            self.job.remove(&self.record);
            self.record.inbox.borrow_mut().clear();
        }));
    }

    /// Moves are boxed, since a task is as large as the largest thing that it may do.
    async fn turn(&mut self) -> anyhow::Result<()> {
        if self.transit.is_some() && Box::pin(self.advance_move()).await? {
            return Ok(());
        }
        self.recall_if_copies_are_stale();
        self.handle_lost_child();
        self.review_reaping();
        self.go_on_catching_up()?;
        self.review_brief_wake();
        self.go_on_with_ctrl_c()?;
        self.look_at_masks();
        self.threads.drop_kept_files();
        if let Some((tid, status)) = self.threads.next_status() {
            self.on_status(tid, status).await
        } else if let Some(signal) = self.fatal_signal.take() {
            self.end_by_signal(signal).await
        } else if let Some(tracee) = self.take_expired() {
            Ok(tracee.interrupt()?)
        } else if let Some(tid) = self.next_attached().or_else(|| self.next_setter()) {
            self.release(tid).await
        } else if let Some((tid, result)) = self.threads.finished_call().filter(|_| !self.ctrl_c.keeps_results()) {
            self.on_result(tid, result).await
        } else if let Some(recall) = self.recall.take_if(|_| self.transit.is_none() && !self.record.is_recovering()) {
            Box::pin(self.come_home(recall)).await
        } else if let Some(mail) = self.next_mail() {
            match mail {
                Mail::News(epoch, news) => self.on_news(epoch, news).await,
                Mail::Move(order) if self.placing.is_stale(&order) => Ok(()),
                Mail::Move(order) => Box::pin(self.obey(order)).await,
                Mail::Replay(to) => Box::pin(self.begin_replay(to)).await,
                Mail::Stored(epoch, stored) => {
                    self.on_stored(epoch, stored);
                    Ok(())
                }
                Mail::Stuck(victim, signal) => {
                    self.on_stuck(victim, signal);
                    Ok(())
                }
                Mail::Doomed(child, signal) => Box::pin(self.on_doomed_child(child, signal)).await,
                Mail::Spread => {
                    self.stop_for_filters();
                    Ok(())
                }
                Mail::Limited => self.handle_limits(),
                Mail::Room(tid) => self.on_room(tid).await,
                Mail::CutWrite(tid, rest_bytes) => self.on_cut_write(tid, rest_bytes).await,
                Mail::Holding => self.hold_or_release().await,
            }
        } else if let Some((_, tid)) = self.next_repeat_look().filter(|(due, _)| *due <= Instant::now()) {
            self.look_at_repeat(tid).await
        } else if self.next_look_while_held.is_some_and(|due| due <= Instant::now()) {
            Ok(self.look_while_held()?)
        } else if self.next_move().is_some_and(|due| due <= Instant::now()) {
            self.consider_moving().await
        } else if self.next_image_check().is_some_and(|due| due <= Instant::now()) {
            Box::pin(self.consider_image()).await
        } else if self.must_throttle() {
            self.throttle().await
        } else {
            let (deadline, lent) = (self.next_wake(), self.lend_slots());
            let is_woken = self.wait_for_wakeup(deadline).await;
            self.take_slots_back(lent).await;
            if is_woken { Ok(()) } else { Ok(self.on_alarm()?) }
        }
    }

    async fn on_news(&mut self, epoch: Epoch, news: News) -> anyhow::Result<()> {
        match news {
            News::Call(call) if self.record.copies.borrow().admits(epoch) => return self.on_call(call).await,
            News::Pong { id, is_near_access } => self.ctrl_c.note_pong(id, is_near_access),
            News::Raise { tid, signal } => self.raise_timer_signal(tid, signal)?,
            News::Title { address, title } if self.record.is_live(epoch) => self.retitle(address, &title)?,
            News::LastReadings(readings) if self.record.is_live(epoch) => self.on_last_readings(&readings),
            News::Died(reason) if self.record.is_live(epoch) => self.on_loss(reason),
            _ if self.record.is_live(epoch) => self.on_replay_news(news).await,
            _ => {}
        }
        Ok(())
    }

    fn next_mail(&self) -> Option<Mail> {
        let mut inbox = self.record.inbox.borrow_mut();
        let mut is_behind_fork = false;
        let at = inbox.iter().position(|mail| {
            let Mail::News(_, News::Call(call)) = mail else { return !self.waits_for_move(mail) };
            let waits = self.waits_for_move(mail) || self.waits_for_other_thread(call, is_behind_fork);
            is_behind_fork |= serving::forks::is_fork(call);
            !waits
        })?;
        inbox.remove(at)
    }

    fn next_move(&self) -> Option<Instant> {
        self.placing.due.filter(|_| self.transit.is_none() && !self.record.is_recovering() && !self.placing.is_paused())
    }

    fn next_wake(&self) -> Option<Instant> {
        let expiry_ns = self.threads.values().filter_map(|thread| thread.resumed.as_ref()?.expiry_ns).min();
        let expiry = expiry_ns
            .and_then(|ns| Instant::now().checked_add(Duration::from_nanos(ns.saturating_sub(monotonic_ns()))));
        let kills = self.threads.values().filter_map(|thread| thread.kill.as_ref()?.next_look());
        [
            expiry,
            self.passing.first().map(|passing| passing.deadline),
            self.cpu_watch.due(),
            self.next_move(),
            self.next_look_while_held,
            self.next_in_round(),
            self.next_signal_poll(),
            self.next_repeat_look().map(|(due, _)| due),
            self.next_image_check(),
            self.catch_up.next_look(),
            self.wakes.next_look(),
            self.masks.next_look(),
            self.ctrl_c.due(),
        ]
        .into_iter()
        .flatten()
        .chain(kills)
        .min()
    }

    /// Keeps the deadlines that the home kernel cannot keep by itself.
    fn on_alarm(&mut self) -> io::Result<()> {
        self.cpu_watch.check_if_due(&self.record, &self.any_thread()?)?;
        self.finish_passing(|passing| passing.deadline <= Instant::now())?;
        if self.next_signal_poll().is_some() {
            let _ = self.check_for_fatal_signal();
        }
        for thread in self.threads.values_mut() {
            if thread.kill.take_if(|kill| kill.look(&self.job)).is_some() {
                thread.state = State::Running;
                thread.tracee.resume_to_trap(0)?;
            }
        }
        Ok(())
    }

    /// A socket's or a terminal's timeout starts afresh with each go at a call. Once stopped, the thread is given the result.
    fn take_expired(&mut self) -> Option<Tracee> {
        self.threads.values_mut().find_map(|thread| {
            let resumed = thread.resumed.as_mut()?;
            resumed.expiry_ns.take_if(|ns| *ns <= monotonic_ns())?;
            resumed.is_expired = true;
            Some(thread.tracee.clone())
        })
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

    fn thread(&mut self, tid: Pid) -> io::Result<&mut Thread> {
        self.threads.at(tid)
    }

    /// The leader, if it is still there.
    fn any_thread(&self) -> io::Result<Tracee> {
        let thread =
            self.threads.get(&self.pid).into_iter().chain(self.threads.values()).find(|it| !it.tracee.is_let_go());
        thread.map(|thread| thread.tracee.clone()).ok_or_else(roam_os::tracee::gone)
    }

    /// Sends an order to the live body, if there is one.
    fn order(&self, order: Order) {
        if let Some(body) = self.record.live() {
            body.order(order);
        }
    }

    fn pin(&self, reason: String) {
        self.record.facts.borrow_mut().pinned = Some(reason);
    }

    fn pinned(&self) -> Option<String> {
        self.record.facts.borrow().pinned.clone()
    }
}
