//! The keeper's work for each action of a move, and the events that it finds for the state machine.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use roam_faults::point;
use roam_os::task::Task;
use roam_protocol::deferred::Deferral;
use roam_protocol::image::Image;
use roam_protocol::link::{News, Order, Plan, Report, Step, Transfer};
use roam_protocol::migrate::{Event, Place};
use roam_protocol::sequence::STANDING;
use roam_protocol::{Epoch, ranges};
use tokio::time::Instant;

use super::deputy;
use super::retries::{Delay, TooLarge};
use super::transit::Cause;
use crate::calls::slot::Progress;
use crate::link::RemoteBody;
use crate::process::Process;
use crate::process::clock_lead::{CLOCK_PATIENCE, lead_over_home};
use crate::record::Mail;
use crate::trace::call_name::CallName;
use crate::trace::saved_call::SavedCall;

/// So many pages go with the image, which saves a round trip and perhaps a connection. They hold up the calls on that
/// link for 4 ms at 1 Gbit/s.
const FEW_BYTES: u64 = 512 << 10;
/// A host that had its pages from the start can say "ready" long after it has ceased to hear home. If it took longer than
/// this, beside which a round trip is nothing, it is asked again.
const FRESH: Duration = Duration::from_millis(10);

/// `None` if the event that follows has to be waited for.
pub type NextEvent = anyhow::Result<Option<Event>>;

impl Process {
    /// While the process is frozen, this waits a little if there is none.
    pub async fn next_event(&mut self) -> NextEvent {
        let (epoch, ends) = (self.transit().epoch, [self.record.live(), self.record.next()]);
        let ends: Vec<_> = ends.into_iter().flatten().map(|body| body.epoch).collect();
        self.check_for_failure(epoch, &ends)?;
        if let Some(bytes) = self.transit().carried().await? {
            if self.record.next().is_none() {
                self.transit().note_sent(bytes);
            }
            return Ok(Some(Event::Carried));
        }
        while let Some((from, news)) = self.take_answer(&ends) {
            if let News::Step(of, step) = news
                && of == epoch
            {
                return self.on_step(from, step).await;
            }
        }
        let (Some(frozen), mode) = (self.transit().frozen_since(), self.transit().mode) else {
            return self.next_event_in_round().await;
        };
        ensure!(!self.threads.values().any(|thread| thread.tracee.has_final_status()), "it has ended");
        let next_look = self.check_freeze(frozen, mode)?;
        self.wait_for_wakeup(Some(next_look)).await;
        Ok(None)
    }

    /// News of a death stays in the inbox.
    fn check_for_failure(&self, epoch: Epoch, ends: &[Epoch]) -> anyhow::Result<()> {
        let failure = |mail: &Mail| match mail {
            Mail::News(from, _) if !ends.contains(from) => None,
            Mail::News(_, News::Died(reason)) => Some(reason.clone()),
            Mail::News(from, News::Step(of, Step::Failed(reason))) if *of == epoch => {
                self.suspect_cut(*from);
                Some(reason.clone())
            }
            _ => None,
        };
        self.record.inbox.borrow().iter().find_map(failure).map_or(Ok(()), |reason| Err(anyhow!(reason)))
    }

    /// If it was the old host that failed, in sending to the new one, the next move between them goes by way of home.
    fn suspect_cut(&self, failed: Epoch) {
        if let (Some(old), Some(new), Some(transit)) = (self.record.live(), self.record.next(), &self.transit)
            && old.epoch == failed
            && transit.is_sending()
        {
            new.host.note_cut_from(old.node());
        }
    }

    async fn on_step(&mut self, from: Epoch, step: Step) -> NextEvent {
        let is_awaited = self.record.copies.borrow().awaited() == Some(from);
        let transit = self.transit();
        Ok(Some(match step {
            Step::Failed(reason) => bail!(reason),
            _ if !is_awaited => Event::Failed,
            Step::Frozen(mut image, bytes) => {
                roam_image::memory::check(&image)?;
                ensure!(!transit.is_whole || image.inheritance.is_none(), "its host left pages out");
                ensure!(image.revision.is_some() == transit.rounds.have_begun(), "its host lost track of the move");
                if !self.threads.contains_key(&self.pid) {
                    // Only a vfork child is left of it. That has no timers yet.
                    image.threads.retain(|thread| self.threads.contains_key(&thread.tid));
                    image.state.cpu_timers = Default::default();
                }
                self.check_saved_calls(&image).inspect_err(|error| self.fail(error))?;
                if let Some(tid) = self.next_to_catch_up() {
                    self.make_deferred(tid).await;
                    ensure!(self.record.is_away(), "it has been lost");
                }
                return self.on_image(*image, bytes).await;
            }
            Step::Precopying(is_running) => {
                is_running.then(|| transit.note_thaw());
                Event::RoundBegun(is_running)
            }
            Step::Built => Event::Built,
            Step::Ready { bytes } => {
                transit.note_sent(bytes);
                Event::Ready { is_fresh: transit.enclosed_at.take().is_none_or(|at| at.elapsed() <= FRESH) }
            }
        }))
    }

    /// Each thread of a frozen body has to stand before the call that home has saved for it.
    fn check_saved_calls(&self, image: &Image) -> anyhow::Result<()> {
        for captured in &image.threads {
            if let Some(saved) = self.threads.get(&captured.tid).and_then(|it| it.slot.as_ref()?.saved_call.as_ref()) {
                saved.is_for(CallName::before(&captured.registers))?;
            }
        }
        Ok(())
    }

    /// Whether it goes without its family's memory. One failure says nothing of other hosts, and a dead host fails many moves.
    pub fn travels_whole(&self) -> bool {
        let has_failed_there =
            self.record.next().is_some_and(|next| self.past_moves.failed_to_inherit.contains(&next.host.peer.node));
        has_failed_there || self.past_moves.failed_to_inherit.len() > 1
    }

    pub async fn settle(&mut self) -> NextEvent {
        // The body would wait for ever for a call that was dropped here.
        self.settle_each_call().await.inspect_err(|error| self.fail(error))?;
        if !self.transit().rounds.have_begun() {
            point("halted", self.pid).await;
            // A call that has just been answered may have left it something that only home can serve.
            if self.recall.is_some() && self.threads.standing().is_empty() {
                self.record.copies.borrow_mut().divert_home();
            }
        }
        Ok(Some(Event::Settled))
    }

    async fn settle_each_call(&mut self) -> anyhow::Result<()> {
        for tid in self.threads.tids() {
            let thread = self.thread(tid)?;
            let is_parked = thread.is_parked();
            let Some(slot) = thread.slot.as_mut().filter(|_| is_parked) else { continue };
            let progress = slot.progress(&thread.tracee.registers()?);
            if let Some(interrupted) = thread.interrupted.take() {
                slot.saved_call = Some(SavedCall::take(interrupted, &thread.tracee)?);
            }
            slot.reset(&thread.tracee)?;
            slot.waiting = None;
            match progress {
                Progress::Done(result) if slot.posted.is_some() => self.finish(tid, result, Vec::new()).await?,
                _ => slot.drop_call(),
            }
        }
        Ok(())
    }

    pub async fn freeze(&mut self) -> NextEvent {
        let may_inherit_at_home = self.program.family.may_inherit_at_home(&self.job, self.record.resident_bytes())
            && matches!(self.transit().cause, Cause::Order { .. });
        if let Some(body) = self.record.live() {
            // Only the calls that stand are left.
            self.threads.slots().for_each(|slot| match &mut slot.posted {
                Some(call) => call.sequence = STANDING,
                None => slot.sequence_check.withdraw(),
            });
            let whole = if self.record.next().is_some() { self.travels_whole() } else { !may_inherit_at_home };
            self.transit().is_whole = whole;
            body.order(Order::Freeze { epoch: self.transit().epoch, whole, standing: self.threads.standing() });
            return Ok(None);
        }
        self.transit().is_attached = true;
        let (image, pages) = self.attach().await?;
        let bytes = ranges::bytes(&self.transit().pages.insert(pages).ranges);
        self.on_image(image, bytes).await
    }

    /// `bytes` is the size of the pages that go with it.
    async fn on_image(&mut self, image: Image, bytes: u64) -> NextEvent {
        self.record.live().inspect(|body| body.note_usage(image.usage));
        point(if image.revision.is_some() { "frozen-again" } else { "frozen" }, self.pid).await;
        if self.transit().is_for_image() {
            let epoch = self.transit().epoch;
            self.save_image(epoch, image);
            // Only the freeze was needed, and giving the move up thaws the process.
            return Ok(Some(Event::Failed));
        } else if let Some(recall) = self.recall.as_ref().filter(|_| self.record.next().is_some()) {
            bail!(recall.reason.clone());
        }
        self.confirm_size(bytes).await?;
        self.transit().copies = self.role.deputy().context("no deputy")?.copies.clone();
        let (wants_round, resident_bytes) = (self.wants_round(bytes), self.record.resident_bytes());
        let (pid, transit) = (self.pid, self.transit());
        tracing::debug!(%pid, bytes, wants_round, frozen = ?transit.frozen_since().map(|at| at.elapsed()), "an image");
        (transit.image, transit.resident_bytes) = (Some(Arc::new(image)), resident_bytes);
        Ok(Some(Event::Frozen { wants_round }))
    }

    /// A recalled process was given room for the size in its host's last report, and may have grown much since then.
    /// After one refusal the reports are believed: before Linux 6.7, `bytes` includes pages of zeros that were only read.
    async fn confirm_size(&mut self, bytes: u64) -> anyhow::Result<()> {
        let is_news = self.role.deputy().is_some_and(|deputy| bytes > deputy.refused_bytes);
        let transit = self.transit();
        let is_first = matches!(transit.cause, Cause::Recall(_)) && !transit.rounds.have_begun();
        let Some(body) = self.record.live().filter(|_| is_first && is_news) else { return Ok(()) };
        let least_bytes = bytes.min(self.record.resident_bytes());
        ensure!(!self.placing.exceeds_home(least_bytes), TooLarge(least_bytes));
        body.report.update(|report| Report { resident_bytes: report.resident_bytes.max(bytes), ..report });
        self.job.sample(&self.record);
        self.reconsider_freeze();
        if !self.placing.may_return().await {
            if let Some(deputy) = self.role.deputy_mut() {
                deputy.refused_bytes = bytes;
            }
            bail!(Delay(super::OUTGROWN.to_owned()));
        }
        Ok(())
    }

    pub async fn build(&mut self, is_round: bool) -> NextEvent {
        let (image, next) = (self.image()?, self.record.next());
        if let Some(next) = &next {
            let (limits, source) =
                (deputy::limits(&self.any_thread()?, self.program.wants_tiles)?, self.job.node_of(&self.record));
            let source = if self.transit().passing_on.is_some() { self.job.home().clone() } else { source };
            let (transit, is_only_image) = (self.transit(), !is_round && image.revision.is_none());
            let changes = if is_only_image { transit.take_changes(FEW_BYTES).await? } else { Vec::new() };
            let pages = match transit.pages.take_if(|pages| is_only_image && ranges::bytes(&pages.ranges) <= FEW_BYTES)
            {
                Some(few) => Some(few.pack().await?.into()),
                None => None,
            };
            transit.limits = Some(limits);
            transit.enclosed_at = pages.is_some().then(Instant::now);
            let (image, reservation, resident_bytes) =
                (Image::clone(&image), transit.reservation, transit.resident_bytes);
            let plan = Plan {
                image,
                is_precopy: is_round,
                limits,
                reservation,
                resident_bytes,
                source,
                pages,
                changes,
                replay: None,
            };
            next.order(Order::Build(Box::new(plan)));
        } else {
            ensure!(
                clock_lead(&image) < CLOCK_PATIENCE,
                Delay("its clock is ahead of home's, which has to catch up first".into())
            );
            self.transit().inherited = self.program.family.inherited_pages(&image, self.record.resident_bytes())?;
            self.transit().room = Some(image.clone());
            self.transit().pages = Some(self.make_room(&image, is_round).await?);
        }
        if is_round {
            self.thaw().await?;
        }
        Ok(next.is_none().then_some(Event::Built))
    }

    pub async fn send_pages(&mut self) -> NextEvent {
        point("built", self.pid).await;
        let (transport, wakeup) = (self.job.transport.clone(), self.record.wakeup.clone());
        let record = self.record.clone();
        let (live, next, transit) = (self.record.live(), self.record.next(), self.transit());
        transit.note_sending();
        match (live, next, transit.pages.take()) {
            (Some(from), Some(to), _) if let Some(tasks) = &mut transit.passing_on => {
                let (detour, old, peer, new) = (from.host.detour.clone(), from.epoch, to.host.latest_peer(), to.epoch);
                tasks.spawn_local(async move {
                    if let Err(error) = transport.pass_on(detour, old, peer, new).await {
                        let failure = Step::Failed(format!("passing its memory on: {error}"));
                        record.post(Mail::News(new, News::Step(new, failure)));
                    }
                });
            }
            (Some(from), Some(to), _) => from.order(Order::SendPages { to: to.host.latest_peer(), epoch: to.epoch }),
            (None, Some(to), Some(pages)) => transit.carry(transport, &to.host, Transfer::Put(to.epoch), pages, wakeup),
            (Some(from), None, Some(room)) => {
                transit.carry(transport, &from.host, Transfer::Get(from.epoch), room, wakeup)
            }
            // They went with the image.
            _ => return Ok(Some(Event::Carried)),
        }
        Ok(None)
    }

    pub fn confirm(&self) -> NextEvent {
        self.record.next().context("no destination")?.order(Order::Confirm);
        Ok(None)
    }

    pub async fn verify(&mut self) -> NextEvent {
        let (next, lead) = (self.record.next(), clock_lead(&*self.image()?));
        if next.is_none() && !lead.is_zero() {
            tokio::time::sleep(lead).await;
        }
        point("ready", self.pid).await;
        // Only at home can it catch up before it takes a signal.
        let is_signalled = || self.threads.values().any(|thread| thread.is_due_a_signal());
        anyhow::ensure!(!self.placing.is_held_as_newborn() || !is_signalled(), super::urgency::REASON);
        // A host that was lost just after it said so would take a healthy process with it.
        if let Some(next) = next.as_ref().filter(|next| next.host.is_behind()) {
            anyhow::bail!("{} does not answer", next.node());
        }
        next.map_or(Ok(()), |next| self.check_for_failure(next.epoch, &[next.epoch]))?;
        Ok(Some(Event::Verified))
    }

    pub async fn commit(&mut self, old: Place<Arc<RemoteBody>>) -> anyhow::Result<()> {
        let (image, new, was_away) = (self.image()?, self.record.live(), old.body().is_some());
        self.raise_timer_signals_in_inbox()?;
        if let Some(new) = &new {
            self.past_moves.failed_to_inherit.clear();
            self.note_departure();
            let (snapshot, limits) = (self.transit().snapshot.take(), self.transit().limits.context("no limits")?);
            self.log_move(new, &image, limits, snapshot);
        } else {
            self.recovery.forget();
        }
        point("committed", self.pid).await;
        old.body().inspect(|old| old.order(Order::End(self.pid)));
        self.recall = None;
        self.cpu_watch.look_again();
        let mut threads_shown = HashMap::new();
        for captured in &image.threads {
            let Some(thread) = self.threads.get_mut(&captured.tid) else { continue };
            let slot = thread.slot.as_mut().context("no slot")?;
            if was_away {
                thread.used_away += captured.usage - slot.usage_on_arrival;
            }
            (slot.usage_on_arrival, slot.sequence_check, slot.told_stopped) =
                (captured.usage, Default::default(), false);
            threads_shown.insert(captured.tid, (thread.used_away, captured.usage));
            self.tell_job_control(captured.tid)?;
        }
        self.record.facts.borrow_mut().threads_shown = threads_shown;
        self.record.facts.borrow_mut().note_shown(image.usage);
        self.hand_over_descriptors(was_away);
        if let Some(new) = new {
            // `--shuffle 0` wants calls at which to move it, the loader's among them.
            if !was_away
                && !self.placing.shuffles_at_calls()
                && let [thread] = &image.threads[..]
                && roam_image::process::is_at_start(&image.state, thread.registers.rsp)
                && let Ok(task) = Task::of(self.pid.0)
            {
                self.offer_room(&task, |free| Deferral::RoomFromStart { free });
            }
            self.recovery.note_run();
            new.order(Order::Run);
            self.transit().note_thaw();
            if !was_away {
                let pages = self.transit().pages_to_save.take();
                self.save_pages(pages).await;
                self.become_deputy(&image).await?;
            }
        } else {
            self.become_process(&image).await?;
            self.transit().note_thaw();
        }
        point("moved", self.pid).await;
        Ok(())
    }

    /// Returns why.
    pub async fn give_up(&mut self, new: Place<Arc<RemoteBody>>, is_frozen: bool) -> anyhow::Error {
        self.transit().stop_carrying().await;
        if let Some(new) = new.body() {
            new.order(Order::End(self.pid));
            if let Ok(image) = self.image() {
                // Pages are sent only to a body that has its inheritance.
                let may_have_failed = image.inheritance.is_some() && !self.transit().is_sending();
                self.past_moves.failed_to_inherit.extend(may_have_failed.then(|| new.host.peer.node.clone()));
                self.placing.failed_on(new.host.peer.node.clone());
            }
        }
        let undone = match self.record.is_away() {
            // The return that comes next will freeze it again, and it may not run before.
            true if self.recall.is_some() || !is_frozen || !self.covered().is_empty() => {
                self.clear_room(Order::Stay).await
            }
            true => self.clear_room(Order::Run).await,
            false if self.transit().is_attached => self.detach().await,
            false => Ok(()),
        };
        undone.unwrap_or_else(|error| self.fail(&error));
        self.transit().failure.take().unwrap_or_else(|| anyhow!("it has ended, or a host answered out of turn"))
    }

    /// Tells the body to go on, and takes out of the deputy what has come of it.
    async fn clear_room(&mut self, order: Order) -> anyhow::Result<()> {
        self.order(order);
        let Some(image) = self.transit().room.take() else { return Ok(()) };
        while self.halt().await.is_err() && self.record.is_away() {}
        if self.record.is_away() { self.empty(&image).await } else { Ok(()) }
    }

    pub fn image(&mut self) -> anyhow::Result<Arc<Image>> {
        self.transit().image.clone().context("no image")
    }
}

/// How far the clock that the process has read last is ahead of home's.
fn clock_lead(image: &Image) -> Duration {
    lead_over_home(image.last_readings.reading_ns(libc::CLOCK_MONOTONIC))
}
