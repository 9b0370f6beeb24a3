//! The hand-off: freeze, copy, hear that the new copy is ready, commit.
//!
//! Home, host and host to host differ only in who is frozen and who receives. Until the commit, every failure ends with
//! the process running where it was.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use roam_faults::point;
use roam_image::script::Script;
use roam_protocol::image::Image;
use roam_protocol::link::{News, Order, Report};
use roam_protocol::listing::{EventKind, MoveRow};
use roam_protocol::{Epoch, NodeId, Pid};
use tokio::time::Instant;

use super::Process;
use super::copying::{Manner, Trip};
use crate::desk::Progress;
use crate::hosts::Seat;
use crate::owed::{Owed, Remainder};
use crate::record::{Mail, MoveOrder, Stay};

/// How long a body waits before it asks again for a return that failed.
const RECALL_RETRY: Duration = Duration::from_millis(100);
/// A process that has to come home with no more memory than this is simply frozen: for a quarter of a second at 1 Gbit/s.
const SHORT_RETURN_BYTES: u64 = 32 << 20;

/// The process has to come home.
pub(super) struct Recall {
    pub reason: String,
    /// The thread that must make its next call natively before the process may leave again.
    pub errand: Option<Pid>,
}

impl Process {
    pub(super) async fn consider_moving(&mut self) -> anyhow::Result<()> {
        match self.bond() {
            None => self.placing.act(),
            Some(bond) => {
                self.record.facts.borrow_mut().why.get_or_insert(bond);
                self.placing.postpone();
                self.release_all().await?;
            }
        }
        Ok(())
    }

    /// What ties the process to where it is, of the things that only the keeper knows.
    pub(super) fn bond(&self) -> Option<String> {
        let any =
            |is_bound: fn(&super::Thread, Pid) -> bool| self.threads.values().any(|thread| is_bound(thread, self.pid));
        let has_errand =
            any(|thread, _| thread.has_errand).then(|| "it is making a call that works only at home".to_owned());
        let lends = any(|thread, pid| thread.group != pid).then(|| "it is in the middle of a vfork".to_owned());
        let is_ending = self.deputy.is_some() && self.custody.live().is_none();
        let is_lost =
            (is_ending || any(|thread, _| thread.tracee.is_dumping_core())).then(|| "it is ending".to_owned());
        let pinned = self.pinned().or(self.record.facts.borrow().summoned.clone());
        pinned.or(self.sharing.bond(Instant::now())).or(has_errand).or(lends).or(is_lost)
    }

    pub(super) async fn obey(&mut self, order: MoveOrder) -> anyhow::Result<()> {
        // One that waits for a core would gain nothing by being let run. `--shuffle 0` wants a move between two calls.
        let waits = self.is_held() || self.job.spec.options.shuffle_ms == Some(0);
        self.placing.answered(&order);
        let MoveOrder { seat, reason, asker } = order;
        let to = seat.as_ref().ok().map(|seat| self.node_of(seat.as_ref()));
        let outcome = match self.urgency.check_new_move().and(seat) {
            Ok(seat) => self.relocate(seat, reason, if waits { Manner::Frozen } else { Manner::Running }).await,
            Err(refusal) => Err(refusal),
        };
        match &outcome {
            Ok(row) => {
                self.placing.moved(asker.is_some(), false);
                self.placing.took(Duration::from_secs_f64(row.total_ms / 1e3));
            }
            Err(refusal) => self.refuse(to, format!("{refusal:#}"), asker.is_some()),
        }
        let released = self.release_all().await;
        if let Some(asker) = asker {
            let _ = asker.send(outcome.map_err(|refusal| format!("{refusal:#}")));
        }
        released
    }

    pub(super) async fn come_home(&mut self, Recall { reason, errand }: Recall) -> anyhow::Result<()> {
        if self.custody.live().is_none() {
            return Ok(());
        }
        self.record.facts.borrow_mut().held = false;
        // A thread that needs home for a call waits at that call, and meanwhile the process can take its signals.
        let is_long = errand.is_some() && self.record.resident_bytes() > SHORT_RETURN_BYTES;
        match self.relocate(None, reason.clone(), if is_long { Manner::Running } else { Manner::Recalled }).await {
            Ok(_) => {
                if let Some(tracee) = errand.and_then(|tid| self.threads.get(&tid)).map(|thread| &thread.tracee) {
                    tracee.fault_in(tracee.registers().map_or(0, |registers| registers.rip), 2).await;
                }
                // If a signal came first, its handler runs next, and the call will bring the process home again.
                let is_next = |thread: &&mut super::Thread| {
                    thread
                        .tracee
                        .registers()
                        .and_then(|at| thread.tracee.peek(at.rip, 2))
                        .is_ok_and(|code| code == b"\x0f\x05" || code == b"\xcd\x80")
                };
                if let Some(thread) = errand.and_then(|tid| self.threads.get_mut(&tid)).filter(is_next) {
                    thread.owed.get_or_insert_with(Owed::default);
                    thread.has_errand = true;
                }
                self.placing.moved(false, true);
                let mut facts = self.record.facts.borrow_mut();
                (facts.recalls, facts.last_recall) = (facts.recalls + 1, Some(reason));
            }
            Err(refusal) => {
                self.refuse(Some(self.job.home().clone()), format!("{refusal:#}"), false);
                // The body must not get an answer that only home could have given rightly.
                self.recall = Some(Recall { reason, errand });
                self.wait_for_wakeup(Some(Instant::now() + RECALL_RETRY)).await;
                self.heed_death();
            }
        }
        self.release_all().await
    }

    fn refuse(&mut self, to: Option<NodeId>, reason: String, asked: bool) {
        self.placing.refused();
        let is_news = self.record.facts.borrow().why.as_ref() != Some(&reason);
        // A vfork or an errand is over in a moment, and a death needs no explaining.
        let is_passing = self.pinned().is_none() && self.bond().is_some()
            || self.threads.values().all(|thread| thread.tracee.is_dying());
        if asked || is_news && !is_passing {
            let from = self.record.host().unwrap_or_else(|| self.job.home().clone());
            self.job.announce(EventKind::Refused, self.pid, Some(from), to, reason.clone());
        }
        if !asked && self.custody.live().is_none() {
            self.record.facts.borrow_mut().why = Some(reason);
        }
    }

    /// Must be followed by `release_all`, whatever the outcome.
    async fn relocate(&mut self, seat: Option<Seat>, reason: String, manner: Manner) -> anyhow::Result<MoveRow> {
        let (started, to) = (Instant::now(), self.node_of(seat.as_ref()));
        self.check_move(&to)?;
        point("seated", self.pid).await;
        let mut trip = Trip::new(self.job.next_epoch(), seat.as_ref().map_or(0, |seat| seat.reservation), manner);
        self.halt_for_move().await?;
        // It may have exec'd, or pinned itself, on the way to the halt.
        let from = self.check_move(&to)?;
        self.record.facts.borrow_mut().moving = true;
        self.keep_story();
        let outcome = Box::pin(self.hand_off(seat, &mut trip)).await;
        let mut facts = self.record.facts.borrow_mut();
        facts.moving = false;
        outcome?;
        self.urgency.moved();
        let to = facts.stay.as_ref().map_or(self.job.home(), |stay| &stay.node).clone();
        (facts.moves, facts.why) = (facts.moves + 1, Some(reason.clone()));
        self.job.totals.borrow_mut().moves += 1;
        self.job.announce(EventKind::Moved, self.pid, Some(from.clone()), Some(to.clone()), reason);
        let [total_ms, frozen_ms] = [started.elapsed(), trip.longest_freeze].map(|time| time.as_secs_f64() * 1e3);
        Ok(MoveRow { pid: self.pid, from, to, total_ms, frozen_ms, bytes_sent: trip.bytes })
    }

    /// Returns where it would move from.
    pub(super) fn check_move(&self, to: &NodeId) -> anyhow::Result<NodeId> {
        let from = self.record.host().unwrap_or_else(|| self.job.home().clone());
        ensure!(from != *to, "it is on {to} already");
        match self.bond() {
            Some(bond) if to != self.job.home() || self.custody.live().is_none() => Err(anyhow!(bond)),
            _ => Ok(from),
        }
    }

    async fn hand_off(&mut self, seat: Option<Seat>, trip: &mut Trip) -> anyhow::Result<()> {
        self.settle_calls().await?;
        point("halted", self.pid).await;
        // A call that has just been answered may have left it something that only home can serve.
        let seat = seat.filter(|_| self.recall.is_none());
        self.custody.begin(seat.map(|seat| seat.host.admit(&self.record, trip.epoch)));
        let copied = self.copy(trip).await;
        // Taking the guards off takes time, which should not be the frozen process's.
        let _precopy = self.precopy.take();
        let image = match copied {
            Ok(image) => image,
            Err(error) => {
                self.give_up(trip).await;
                return Err(error);
            }
        };
        let old = self.custody.commit();
        point("committed", self.pid).await;
        if let Some(old) = old {
            old.order(Order::End(self.pid));
        }
        if let Err(error) = self.take_effect(&image, trip).await {
            self.stumble(&error);
            return Err(error);
        }
        point("moved", self.pid).await;
        Ok(())
    }

    /// Answers the calls that the parked deputy threads have finished, and withdraws the rest.
    pub(super) async fn settle_calls(&mut self) -> anyhow::Result<()> {
        // The body would wait for ever for a call that was dropped here.
        self.settle_each_call().await.inspect_err(|error| self.stumble(error))
    }

    async fn settle_each_call(&mut self) -> anyhow::Result<()> {
        for tid in self.tids() {
            let thread = self.thread(tid)?;
            let Some(desk) = &mut thread.desk else { continue };
            let progress = desk.progress(&thread.tracee.registers()?);
            if let Some(owed) = thread.owed.take() {
                desk.remainder = Some(Remainder::take(owed, &thread.tracee)?);
            }
            desk.reset(&thread.tracee)?;
            desk.waiting = None;
            match progress {
                Progress::Done(result) if desk.in_hand.is_some() => self.finish(tid, result, Vec::new()).await?,
                _ => desk.in_hand = None,
            }
        }
        Ok(())
    }

    async fn give_up(&mut self, trip: &mut Trip) {
        let was_running = self.custody.is_precopying();
        if let Some(next) = self.custody.abort() {
            next.order(Order::End(self.pid));
        }
        let undone = match self.custody.live() {
            // The return that comes next will freeze it again, and it may not run before.
            Some(_) if self.recall.is_some() || was_running => self.clear_room(trip, Order::Stay).await,
            Some(_) => self.clear_room(trip, Order::Run).await,
            None if trip.is_attached => self.detach().await,
            None => Ok(()),
        };
        undone.unwrap_or_else(|error| self.stumble(&error));
    }

    /// Tells the body to go on, and takes out of the deputy what has come of it.
    async fn clear_room(&mut self, trip: &mut Trip, order: Order) -> anyhow::Result<()> {
        self.order(order);
        let Some(image) = trip.room.take() else { return Ok(()) };
        while self.halt().await.is_err() && self.custody.live().is_some() {}
        if self.custody.live().is_some() { self.empty(&image, Script::default()).await } else { Ok(()) }
    }

    /// What follows the commit.
    async fn take_effect(&mut self, image: &Image, trip: &mut Trip) -> anyhow::Result<()> {
        let was_away = self.record.host().is_some();
        let resident_bytes = self.record.resident_bytes();
        self.record.facts.borrow_mut().end_stay(Some(image.usage));
        self.recall = None;
        self.cpu_watch.look_again();
        let mut threads_at_move = HashMap::new();
        for captured in &image.threads {
            let Some(thread) = self.threads.get_mut(&captured.tid) else { continue };
            let desk = thread.desk.as_mut().context("no desk")?;
            if was_away {
                thread.used_away += captured.usage - desk.usage_on_arrival;
            }
            (desk.usage_on_arrival, desk.sequence_check, desk.told_stopped) =
                (captured.usage, Default::default(), false);
            threads_at_move.insert(captured.tid, (thread.used_away, captured.usage));
            self.tell_job_control(captured.tid)?;
        }
        self.record.facts.borrow_mut().threads_at_move = threads_at_move;
        self.record.facts.borrow_mut().at_move = image.usage;
        self.hand_over_descriptors(was_away);
        let Some(body) = self.custody.live() else {
            return self.become_process(image).await.map(|()| trip.note_thaw());
        };
        body.order(Order::Run);
        trip.note_thaw();
        let report = Report { usage: image.usage, resident_bytes, runnable: 1, ..Report::default() };
        let stay = Stay { node: body.node().clone(), epoch: body.epoch, usage_on_arrival: image.usage, report };
        self.record.facts.borrow_mut().stay = Some(stay);
        if was_away { Ok(()) } else { self.become_deputy(image).await }
    }

    /// Takes from the inbox the first news of these bodies that is not of their own making.
    pub(super) fn take_answer(&self, epochs: &[Epoch]) -> Option<(Epoch, News)> {
        let mut inbox = self.record.inbox.borrow_mut();
        let is_answer = |news: &News| !matches!(news, News::Call(_) | News::Raise(_) | News::Title { .. });
        let at = inbox
            .iter()
            .position(|mail| matches!(mail, Mail::News(epoch, news) if epochs.contains(epoch) && is_answer(news)))?;
        match inbox.remove(at)? {
            Mail::News(epoch, news) => Some((epoch, news)),
            _ => None,
        }
    }

    /// While a recall keeps failing the inbox is not read, but a lost host must still be noticed.
    fn heed_death(&mut self) {
        let epochs: Vec<_> = self.custody.live().map(|body| body.epoch).into_iter().collect();
        while let Some((_, news)) = self.take_answer(&epochs) {
            if let News::Died(reason) = news {
                return self.lose(reason);
            }
        }
    }

    fn node_of(&self, seat: Option<&Seat>) -> NodeId {
        seat.map_or(self.job.home(), |seat| &seat.host.peer.node).clone()
    }
}
