//! Drives the state machine of a move (`roam_protocol::migrate`), from the order to the outcome.
//!
//! Home, host and host to host differ only in who is frozen and who receives. Until the commit, every failure ends with
//! the process running where it was. `steps` carries out the machine's actions, and `deputy` does their work at home.

pub mod deputy;
mod lowered_limits;
mod precopy;
mod queues;
mod retries;
mod steps;
mod transit;
pub mod urgency;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use roam_faults::point;
use roam_protocol::link::News;
use roam_protocol::listing::{EventKind, MoveRow};
use roam_protocol::migrate::{Action, Event};
use roam_protocol::{Epoch, NodeId};
use roam_stub::layout::MAX_THREADS;
use tokio::time::Instant;

pub use self::queues::Waits;
use self::retries::{Delay, TooLarge};
use self::transit::{Cause, Mode};
pub use self::transit::{Recall, Transit};
use crate::hosts;
use crate::link::{RemoteBody, ReservedHost};
use crate::process::Process;
use crate::process::serving::mapped_files::STALE;
use crate::process::thread::Thread;
use crate::record::{Hold, Mail, MoveOrder};
use crate::trace::call_name::CallName;
use crate::trace::interrupted::Interrupted;

/// How long a body waits before it asks again for a return that failed.
const RECALL_RETRY: Duration = Duration::from_millis(100);
/// A process that has to come home with no more memory than this is simply frozen: for a quarter of a second at 1 Gbit/s.
const SHORT_RETURN_BYTES: u64 = 32 << 20;
const OUTGROWN: &str = "it has outgrown the room that its home had for it";
const TOO_MANY_THREADS: &str = "it has too many threads";

impl Process {
    pub async fn consider_moving(&mut self) -> anyhow::Result<()> {
        match self.reason_to_stay() {
            None => self.placing.act(),
            Some(reason_to_stay) => {
                self.record.facts.borrow_mut().why.get_or_insert(reason_to_stay);
                self.placing.postpone();
                self.release_all().await?;
            }
        }
        Ok(())
    }

    /// What ties the process to where it is, of the things that only the keeper knows.
    pub fn reason_to_stay(&self) -> Option<String> {
        let any = |is_bound: fn(&Thread) -> bool| self.threads.values().any(is_bound);
        let has_native_call = any(|thread| thread.has_native_call || thread.review_shield())
            .then(|| "it is making a call that works only at home".to_owned());
        let lends = self.threads.has_vfork_child(self.pid).then(|| "it is in the middle of a vfork".to_owned());
        let is_ending = self.role.is_deputy() && !self.record.is_away();
        let is_lost = (is_ending || any(|thread| thread.tracee.is_dumping_core())).then(|| "it is ending".to_owned());
        let is_behind = self.catch_up.is_under_way().then(|| urgency::REASON.to_owned());
        let is_crowded = (self.threads.len() as u64 > MAX_THREADS).then(|| TOO_MANY_THREADS.to_owned());
        let pinned = self.record.facts.borrow().pin().cloned();
        pinned
            .or(self.program.sharing.reason_to_stay(Instant::now()))
            .or(is_crowded)
            .or(has_native_call)
            .or(lends)
            .or(is_lost)
            .or(is_behind)
    }

    pub async fn obey(&mut self, mut order: MoveOrder) -> anyhow::Result<()> {
        // One that waits for a core would gain nothing by being let run. `--shuffle 0` wants a move between two calls.
        let waits = self.record.is_held_here() || self.job.spec.options.shuffle_ms == Some(0);
        self.placing.answered(&order);
        if matches!(order.to, Ok(None)) && !self.placing.may_obey_return(&order).await {
            order.to = Err(anyhow!("its home has no room for it"));
        }
        if let Ok(to) = &order.to {
            self.consider_new_replay(self.node_of(to.as_ref()), order.reason == MoveOrder::FOR_SHUTDOWN);
        }
        if let Some(runner) = self.runner_for_waits(&order).await {
            order.to = Ok(Some(runner));
        }
        let MoveOrder { to, reason, asker } = order;
        let cause = Cause::Order { to: to.as_ref().ok().map(|to| self.node_of(to.as_ref())), reason, asker };
        match self.past_moves.urgency.check_new_move().and(to) {
            Ok(to) => self.begin_move(to, cause, if waits { Mode::Frozen } else { Mode::Running }).await,
            Err(refusal) => self.conclude(cause, Err(refusal)).await,
        }
    }

    pub async fn come_home(&mut self, recall: Recall) -> anyhow::Result<()> {
        if !self.record.is_away() {
            return Ok(());
        }
        self.record.hold.update(|hold| hold.filter(|hold| *hold == Hold::ForRoom));
        if !self.placing.may_return().await {
            self.put_off_return(recall).await;
            return self.release_all().await;
        }
        // A thread that needs home for a call waits at that call, and meanwhile the process can take its signals.
        // One that maps a file that has changed runs until it needs that file.
        let is_stale = recall.reason == STALE;
        let is_long = (recall.native_call.is_some() || is_stale) && self.record.resident_bytes() > SHORT_RETURN_BYTES;
        // A file may have changed although the process comes home for a call.
        self.cover_stale_copies(is_long);
        self.begin_move(None, Cause::Recall(recall), if is_long { Mode::Running } else { Mode::Recalled }).await
    }

    /// A process whose mapping is stale was to be frozen for its whole return, but has turned out to be too large for that.
    fn reconsider_freeze(&mut self) {
        let transit = self.transit();
        let is_stale = matches!(&transit.cause, Cause::Recall(recall) if recall.reason == STALE);
        if is_stale && transit.mode == Mode::Recalled && self.record.resident_bytes() > SHORT_RETURN_BYTES {
            self.transit().mode = Mode::Running;
            self.cover_stale_copies(true);
            self.recall.take_if(|recall| recall.reason == STALE);
        }
    }

    fn cover_stale_copies(&mut self, covers: bool) {
        if let Some(deputy) = self.role.deputy_mut() {
            deputy.covered = if covers { deputy.copies.stale() } else { Vec::new() };
        }
    }

    pub fn covered(&self) -> &[std::ops::Range<u64>] {
        self.role.deputy().map_or(&[], |deputy| &deputy.covered)
    }

    pub async fn begin_image(&mut self) -> anyhow::Result<()> {
        self.begin_move(None, Cause::Image, Mode::Frozen).await
    }

    async fn begin_move(&mut self, to: Option<ReservedHost>, cause: Cause, mode: Mode) -> anyhow::Result<()> {
        let (node, started) = (to.as_ref().map(|to| &to.host.peer.node), Instant::now());
        let halted = async {
            self.check_move(node)?;
            point("reserved", self.pid).await;
            let waits = self.check_waits_for(&cause, node.is_some())?;
            let may_halt = waits != Waits::StandIn || self.are_pipes_quiet().await;
            ensure!(may_halt, "{} to open a named pipe that is busy", queues::WAITING);
            let frozen_since = Instant::now();
            self.halt_for_move(waits).await.map_err(|error| anyhow!(Delay(format!("{error:#}"))))?;
            // It may have exec'd, or pinned itself, on the way to the halt.
            self.check_move(node).map(|from| (from, frozen_since))
        };
        let (from, frozen_since) = match halted.await {
            Ok(halted) => halted,
            Err(refusal) => return self.conclude(cause, Err(refusal)).await,
        };
        let (epoch, reservation) = (self.job.next_epoch(), to.as_ref().map_or(0, |to| to.reservation));
        let is_cut = self.record.is_away() && to.as_ref().is_some_and(|to| to.host.is_cut_from(&from));
        self.transit = Some(Box::new(Transit::new(epoch, cause, mode, from, reservation, [started, frozen_since])));
        self.transit().passing_on = is_cut.then(Default::default);
        let next = to.map(|to| hosts::new_body(&to.host, &self.record, epoch));
        let first = self.record.copies.borrow_mut().begin(epoch, next.into());
        self.job.reports.update_timeline(&self.record);
        self.drive(Some(first)).await
    }

    /// Takes the move under way further, or waits for it. Returns false if the process is running meanwhile, and the move
    /// has nothing to do just now.
    pub async fn advance_move(&mut self) -> anyhow::Result<bool> {
        let Some(outcome) = self.next_event().await.transpose() else {
            return Ok(!self.record.copies.borrow().is_in_round());
        };
        let action = self.report(outcome);
        self.drive(action).await.map(|()| true)
    }

    /// Carries out actions until the move has to wait, or is over.
    async fn drive(&mut self, mut action: Option<Action<Arc<RemoteBody>>>) -> anyhow::Result<()> {
        let moved = loop {
            let outcome = match action {
                None => return Ok(()),
                Some(Action::Settle) => self.settle().await,
                Some(Action::Freeze) => self.freeze().await,
                Some(Action::BeginRound) => self.begin_round().await,
                Some(Action::Build { is_round }) => self.build(is_round).await,
                Some(Action::SendPages) => self.send_pages().await,
                Some(Action::Confirm) => self.confirm(),
                Some(Action::Halt) => self.end_round().await,
                Some(Action::Verify) => self.verify().await,
                Some(Action::Commit { old }) => break self.commit(old).await.inspect_err(|error| self.fail(error)),
                Some(Action::GiveUp { new, is_frozen }) => break Err(self.give_up(new, is_frozen).await),
            };
            action = outcome.transpose().and_then(|outcome| self.report(outcome));
        };
        self.record.copies.borrow_mut().finish();
        let transit = self.transit.take().expect("a move under way");
        let (cause, row) = transit.finish(self.pid, self.job.node_of(&self.record));
        self.conclude(cause, moved.map(|()| row)).await
    }

    fn report(&mut self, outcome: anyhow::Result<Event>) -> Option<Action<Arc<RemoteBody>>> {
        let event = outcome.unwrap_or_else(|error| {
            self.transit().failure = Some(error);
            Event::Failed
        });
        // No other process may find the old copy gone, and its time not yet counted.
        let _accounts = self.job.accounts.lock();
        let action = self.record.copies.borrow_mut().on(event);
        if let Some(Action::Commit { old }) = &action
            && let Some(Transit { image: Some(image), resident_bytes, .. }) = self.transit.as_deref()
        {
            old.body().inspect(|old| self.record.add_used_away(old.used(Some(image.usage))));
            self.record.live().inspect(|new| new.start(image.usage, *resident_bytes));
        }
        action
    }

    /// Tells everybody how a move has gone, and lets the process go on.
    async fn conclude(&mut self, cause: Cause, outcome: anyhow::Result<MoveRow>) -> anyhow::Result<()> {
        self.cover_stale_copies(false);
        let is_recall = matches!(cause, Cause::Recall(_));
        let is_hopeless = is_recall && outcome.as_ref().is_err_and(|failure| self.is_return_hopeless(failure));
        let is_too_large =
            outcome.as_ref().is_err_and(|failure| failure.is::<TooLarge>() || failure.to_string() == OUTGROWN);
        let outcome = outcome.map_err(|refusal| format!("{refusal:#}"));
        if let Ok(row) = &outcome {
            self.note_moved(row, cause.reason());
        }
        self.meet_others_at_home().await;
        let is_killed = self.dies_at_home_after_move();
        match (cause, outcome) {
            (Cause::Order { to, asker, .. }, outcome) => {
                match &outcome {
                    Ok(row) => {
                        self.placing.moved(asker.is_some(), false);
                        self.placing.took(Duration::from_secs_f64(row.total_ms / 1e3));
                    }
                    Err(refusal) => self.refuse(to, refusal.clone(), asker.is_some()),
                }
                let released = if is_killed { Ok(()) } else { self.release_all().await };
                asker.map(|asker| asker.send(outcome));
                return released;
            }
            (Cause::Recall(Recall { reason, native_call }), Ok(_)) => {
                if let Some(thread) = native_call.and_then(|tid| self.threads.get_mut(&tid)) {
                    expect_native_call(thread).await;
                }
                self.placing.moved(false, true);
                let mut facts = self.record.facts.borrow_mut();
                (facts.recalls, facts.last_recall) = (facts.recalls + 1, Some(reason));
            }
            (Cause::Image, _) => {}
            // Its host had yet to report that size. The freeze has withdrawn the call, which is judged anew.
            (Cause::Recall(Recall { reason, .. }), Err(refusal)) if is_too_large && reason == Recall::ALLOCATES => {
                self.recall.take_if(|recall| recall.reason == reason);
                self.refuse(Some(self.job.home().clone()), refusal, false);
            }
            (Cause::Recall(Recall { reason, .. }), Err(refusal)) if is_hopeless => {
                self.recall = None;
                self.lose(format!("it had to come home, since {reason}, and could not: {refusal}"));
            }
            (Cause::Recall(recall), Err(refusal)) => {
                self.refuse(Some(self.job.home().clone()), refusal, false);
                self.put_off_return(recall).await;
            }
        }
        if is_killed { Ok(()) } else { self.release_all().await }
    }

    /// No call is served meanwhile, since the body must not get an answer that only home could have given rightly.
    async fn put_off_return(&mut self, recall: Recall) {
        self.recall = Some(recall);
        tokio::time::sleep(RECALL_RETRY).await;
        self.handle_death();
    }

    fn note_moved(&mut self, row: &MoveRow, reason: &str) {
        self.past_moves.urgency.moved();
        self.past_moves.has_tried_homes_runner = false;
        let mut facts = self.record.facts.borrow_mut();
        (facts.moves, facts.why) = (facts.moves + 1, Some(reason.to_owned()));
        drop(facts);
        self.job.reports.count(|totals| totals.moves += 1);
        self.job.announce(EventKind::Moved, self.pid, Some(row.from.clone()), Some(row.to.clone()), reason.to_owned());
    }

    fn transit(&mut self) -> &mut Transit {
        self.transit.as_mut().expect("a move under way")
    }

    fn refuse(&mut self, to: Option<NodeId>, reason: String, asked: bool) {
        self.placing.refused();
        let is_news = self.record.facts.borrow().why.as_ref() != Some(&reason);
        // A vfork, a native call or a wait ends by itself, and a death needs no explaining.
        let is_passing = self.pinned().is_none() && self.reason_to_stay().is_some_and(|it| it != TOO_MANY_THREADS)
            || reason.starts_with(queues::WAITING)
            || self.threads.are_dying()
            || self.record.is_recovering()
            || self.record.is_cut_off();
        if asked || is_news && !is_passing {
            let from = self.job.node_of(&self.record);
            self.job.announce(EventKind::Refused, self.pid, Some(from), to, reason.clone());
        }
        if !asked && !self.record.is_away() {
            self.record.facts.borrow_mut().why = Some(reason);
        }
    }

    /// Returns where it would move from. Without a `host`, it is to be a process at home again.
    pub fn check_move(&self, host: Option<&NodeId>) -> anyhow::Result<NodeId> {
        let (from, to) = (self.job.node_of(&self.record), host.unwrap_or(self.job.home()));
        let is_return = host.is_none() && self.record.is_away();
        ensure!(!self.record.is_recovering(), "it is being recovered");
        ensure!(!self.record.is_cut_off(), Delay(format!("{from} does not answer")));
        // It may be under home's own runner.
        ensure!(from != *to || is_return, "it is on {to} already");
        match self.reason_to_stay() {
            Some(reason_to_stay) if !is_return => Err(anyhow!(reason_to_stay)),
            _ => Ok(from),
        }
    }

    /// Takes from the inbox the first news of these bodies that is not a call, a signal or a title.
    pub fn take_answer(&self, epochs: &[Epoch]) -> Option<(Epoch, News)> {
        let mut inbox = self.record.inbox.borrow_mut();
        let is_answer = |news: &News| {
            !matches!(news, News::Call(_) | News::Raise { .. } | News::Title { .. } | News::LastReadings(_))
        };
        let at = inbox
            .iter()
            .position(|mail| matches!(mail, Mail::News(epoch, news) if epochs.contains(epoch) && is_answer(news)))?;
        match inbox.remove(at)? {
            Mail::News(epoch, news) => Some((epoch, news)),
            _ => None,
        }
    }

    /// While a recall keeps failing the inbox is not read, but a lost host must still be noticed.
    fn handle_death(&mut self) {
        let epochs: Vec<_> = self.record.live().map(|body| body.epoch).into_iter().collect();
        while let Some((_, news)) = self.take_answer(&epochs) {
            if let News::Died(reason) = news {
                return self.on_loss(reason);
            }
        }
    }

    fn node_of(&self, to: Option<&ReservedHost>) -> NodeId {
        to.map_or(self.job.home(), |to| &to.host.peer.node).clone()
    }
}

/// The thread has come home for its next call. If a signal came first, its handler runs next, and the call will bring the
/// process home again.
async fn expect_native_call(thread: &mut Thread) {
    let Ok(registers) = thread.tracee.registers() else { return };
    thread.tracee.fault_in(registers.rip, 2).await;
    if thread.tracee.peek(registers.rip, 2).is_ok_and(|code| code == b"\x0f\x05" || code == b"\xcd\x80") {
        thread.interrupted.get_or_insert(Interrupted::unbegun(CallName::before(&registers)));
        thread.has_native_call = true;
    }
}
