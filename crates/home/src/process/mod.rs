//! One process of the job, and the task that looks after it from its birth to its death.
//!
//! The task does one thing at a time, in `turn`. Whatever happens meanwhile waits as a tracee's status, a result in a
//! mailbox or mail in the inbox, and all three come with the same wake-up. What it does is in five groups:
//!
//! - `stops`: ptrace stops, parking and releasing, and hiding all that from the program;
//! - `serving`: a body's calls and signals;
//! - `life`: births, execs and deaths;
//! - `moving`: driving the state machine of a move;
//! - `recovering`, `rewinding` and `later_images`: letting it go on when its host is lost.
//!
//! `states` has what the process owns in each of its states, and `timers` its deadlines.

// Parts with state of their own, which know nothing of `Process`.
mod at_exit;
mod child_ends;
mod clock_lead;
mod cpu_limit;
mod kills;
mod thread;

mod later_images;
mod life;
mod moving;
mod owed_inputs;
mod recovering;
mod rewinding;
mod serving;
mod states;
mod stops;
mod timers;

use std::io;
use std::sync::Arc;

use roam_os::tracee::Tracee;
use roam_protocol::link::{News, Order};
use roam_protocol::{Epoch, Pid};
use tokio::time::Instant;

use self::child_ends::ChildEnds;
use self::cpu_limit::CpuWatch;
pub use self::life::births::seize_root;
use self::life::deaths::FatalSignal;
pub use self::life::hangs::find_stuck_threads;
pub use self::life::strays::adopt_strays;
use self::moving::{Recall, Transit};
use self::recovering::Recovery;
use self::serving::ctrl_c::CtrlC;
use self::states::{PastMoves, Program, Role};
use self::stops::catching_up::CatchUp;
use self::stops::filters::AddedFilters;
use self::stops::reaping::Reaping;
use self::stops::views::TraceBudget;
use self::stops::wakes::Wakes;
use self::thread::{Thread, Threads};
use self::timers::Rank;
use crate::fscache::SharedFiles;
use crate::job::Job;
use crate::placement::process::Placing;
use crate::record::{Mail, Record};
use crate::trace::fuse;
use crate::tracers::Seat;

struct Process {
    job: Arc<Job>,
    record: Arc<Record>,
    pid: Pid,
    /// The tracing thread that it has, or is to have.
    seat: Seat,
    threads: Threads,

    // Its state. A move and a hold (`Record::hold`, `State::Held`) can each come in either role.
    role: Role,
    program: Program,
    /// The I/O of the move under way.
    transit: Option<Box<Transit>>,
    /// Threads that stop are kept parked.
    halting: bool,

    // What `turn` has yet to do.
    recall: Option<Recall>,
    fatal_signal: Option<FatalSignal>,

    // What a hold or a stay away leaves to be made up for after its end.
    catch_up: CatchUp,
    wakes: Wakes,
    reaping: Reaping,
    ctrl_c: CtrlC,

    // What it keeps through moves and execs.
    placing: Placing,
    past_moves: PastMoves,
    recovery: Recovery,
    shared_files: SharedFiles,
    trace_budget: TraceBudget,
    filters: AddedFilters,
    /// It wears the filter that stops it when it asks for its own CPU time.
    shows_own_usage: bool,
    cpu_watch: CpuWatch,
    child_ends: Arc<ChildEnds>,
    fuse: fuse::Mounts,
}

impl Process {
    /// A process with no threads yet, listed in its job.
    fn new(job: &Arc<Job>, pid: Pid, parent: Option<Pid>) -> Self {
        let record = job.processes.add(pid, parent);
        Self {
            placing: Placing::new(job, &record),
            job: job.clone(),
            record,
            pid,
            seat: job.tracers.for_newborn(),
            threads: Threads::default(),
            role: Role::default(),
            program: Program::default(),
            past_moves: PastMoves::default(),
            halting: false,
            transit: None,
            recall: None,
            recovery: Recovery::default(),
            fatal_signal: None,
            shared_files: SharedFiles::default(),
            trace_budget: TraceBudget::new(),
            shows_own_usage: false,
            cpu_watch: CpuWatch::default(),
            child_ends: Arc::default(),
            catch_up: CatchUp::default(),
            wakes: Wakes::default(),
            reaping: Reaping::default(),
            ctrl_c: CtrlC::default(),
            filters: AddedFilters::default(),
            fuse: fuse::Mounts::default(),
        }
    }

    fn spawn(mut self) {
        tokio::task::spawn_local(Box::pin(async move {
            while !self.threads.is_empty() || self.transit.is_some() {
                if let Some(handover) = self.leave_thread() {
                    return self.change_thread(handover);
                }
                self.job.reports.update_timeline(&self.record);
                self.publish_states();
                self.placing.await_review(self.transit.is_some()).await;
                self.stand_aside().await;
                if let Err(error) = self.turn().await {
                    self.fail(&error);
                }
            }
            self.job.remove(&self.record);
            self.record.inbox.borrow_mut().clear();
        }));
    }

    /// Brings the process up to date, and then does the first thing that there is to do, or sleeps:
    ///
    /// 1. a stop, since all that follows needs to know where the threads are;
    /// 2. a death, which nothing that the program could see may overtake;
    /// 3. a thread whose wait for the keeper is over;
    /// 4. a result, so that a call that has been made is answered before a move;
    /// 5. a return that it needs, before a further call is served away;
    /// 6. mail, which brings new calls and moves;
    /// 7. what can wait.
    ///
    /// Moves are boxed, since a task is as large as the largest thing that it may do.
    async fn turn(&mut self) -> anyhow::Result<()> {
        if self.transit.is_some() && Box::pin(self.advance_move()).await? {
            return Ok(());
        }
        self.recall_if_copies_are_stale();
        self.recall_if_waits_are_over();
        self.handle_lost_child();
        self.review_reaping();
        for timer in Rank::Always.timers() {
            self.on_timer(timer).await?;
        }
        self.threads.drop_kept_files();
        if let Some((tid, status)) = self.threads.next_status() {
            self.on_status(tid, status).await
        } else if let Some(signal) = self.fatal_signal.take() {
            self.end_by_signal(signal).await
        } else if let Some(timer) = self.first_due(Rank::Urgent) {
            self.on_timer(timer).await
        } else if let Some(tid) = self.next_attached().or_else(|| self.next_setter()) {
            self.release(tid).await
        } else if let Some(tid) = self.next_to_catch_up() {
            Box::pin(self.make_deferred(tid)).await;
            Ok(())
        } else if let Some((tid, result)) = self.threads.finished_call().filter(|_| !self.ctrl_c.keeps_results()) {
            self.on_result(tid, result).await
        } else if let Some(recall) = self.recall.take_if(|_| self.transit.is_none() && !self.record.is_recovering()) {
            Box::pin(self.come_home(recall)).await
        } else if let Some(mail) = self.next_mail() {
            self.on_mail(mail).await
        } else if let Some(timer) = self.first_due(Rank::Idle) {
            self.on_timer(timer).await
        } else {
            let (deadline, lent) = (self.next_deadline(), self.lend_slots());
            self.wait_for_wakeup(deadline).await;
            self.take_slots_back(lent).await;
            Ok(())
        }
    }

    async fn on_mail(&mut self, mail: Mail) -> anyhow::Result<()> {
        match mail {
            Mail::News(epoch, news) => self.on_news(epoch, news).await,
            Mail::Move(order) if self.placing.is_stale(&order) => Ok(()),
            Mail::Move(order) => Box::pin(self.obey(order)).await,
            Mail::Replay(to) => Box::pin(self.begin_replay(to)).await,
            Mail::ReplayLacksRoom(epoch) => {
                self.replay_with_more_room(epoch);
                Ok(())
            }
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
            Mail::Owed => Ok(()),
            Mail::Limited => self.handle_limits(),
            Mail::Room(tid) => self.on_room(tid).await,
            Mail::CutWrite(tid, rest_bytes) => self.on_cut_write(tid, rest_bytes).await,
            Mail::Holding => self.hold_or_release().await,
        }
    }

    async fn on_news(&mut self, epoch: Epoch, news: News) -> anyhow::Result<()> {
        match news {
            News::Call(call) if self.record.copies.borrow().admits(epoch) => return self.on_call(call).await,
            News::Pong { id, is_near_access } => self.ctrl_c.note_pong(id, is_near_access),
            News::Progress { tid, cpu_ns, is_asleep } => self.on_progress(epoch, tid, cpu_ns, is_asleep),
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
            let waits = self.waits_for_move(mail)
                || self.record.is_behind()
                || self.waits_for_other_thread(call, is_behind_fork);
            is_behind_fork |= serving::forks::is_fork(call);
            !waits
        })?;
        inbox.remove(at)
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
