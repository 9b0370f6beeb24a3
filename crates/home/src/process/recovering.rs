//! Letting a process go on after the loss of its host, by a checked replay from the image with which it left home.
//!
//! The deputy takes no part in it. It is in the final state already, so it goes on with the calls that it has and takes
//! signals as usual. What it has to say is logged as usual too, and reaches the new body with the log or after it. At the end
//! of its replay, the runner sends again the calls that have no answer, and their sequence numbers keep out any that home has.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use roam_faults::{Bug, point};
use roam_net::pages::Memory;
use roam_protocol::image::{Image, Limits};
use roam_protocol::link::{FILE_HAS_CHANGED, HOLDER_IS_OUT_OF_REACH, News, Order, Plan, Step};
use roam_protocol::listing::EventKind;
use roam_protocol::replay::{Manner, ReplayPlan};
use roam_protocol::{Epoch, NodeId, Pid};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::Instant;

use super::Process;
use super::later_images::Schedule;
use super::moving::Recall;
use crate::files::copies::{ENCRYPTED, PinnedFiles, SHORT_OF_ROOM};
use crate::files::sources::Source;
use crate::hosts;
use crate::link::{RemoteBody, ReservedHost, StoredPages};
use crate::memory::Snapshot;
use crate::placement::outage::{self, FailedFetches, Strikes};
use crate::placement::replay::{Search, await_lack_of_room};
use crate::record::{Mail, Record};
use crate::recovery::descriptors::SharedChannels;
use crate::recovery::effects::Effects;
use crate::recovery::watchdog::{Stall, Watchdog};
use crate::recovery::{Log, Reader};

/// A replay may take twice the CPU time that is in the log, and this much more.
const CPU_SLACK: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Recovery {
    /// Set while the process is away, if its job is to be recovered.
    pub(super) start: Option<Start>,
    strikes: Strikes,
    attempt: Option<Attempt>,
    /// Threads and vfork children that the deputy has, and that no body has yet said that it has too.
    unconfirmed: Vec<Pid>,
    /// A return that waits for room at home. The policy forgets it when a replay begins, and no replay asks for it again.
    waiting_return: Option<Recall>,
    pub(super) shared_channels: SharedChannels,
}

/// What a replay starts from.
pub(super) struct Start {
    pub image: Arc<Image>,
    /// Those that the body had when the image was taken, and those that it has at the end of the log.
    pub limits: Limits,
    pub latest_limits: Limits,
    /// The one that the image inherits from.
    pub snapshot: Option<Arc<Snapshot>>,
    /// Where the pages of a later image are. Those of the first are with the log.
    pub stored: Option<Arc<StoredPages>>,
    pub log: Arc<Log>,
    pub files: PinnedFiles,
    pub schedule: Schedule,
    /// The most memory that it had between this image and the next that was tried.
    pub peak_bytes: u64,
}

struct Attempt {
    lost: NodeId,
    search: Search,
    manner: Manner,
    rewinding: Rewinding,
    /// The CPU time that the lost body had used since the image. Replays that have failed do not add to it.
    logged_ns: u64,
    /// The node that is asked first.
    wanted: Option<NodeId>,
    /// Or the room that has been found for it already.
    found: Option<ReservedHost>,
    stage: Stage,
    /// The host of the latest replay has asked for the log. Until then nothing of the process has run there.
    has_begun: bool,
    /// Looks for a host: for the next replay, or for one that is at home.
    seeking: JoinSet<()>,
    watchdog: Watchdog,
    failed_fetches: FailedFetches,
}

/// One replay is tried first, since only that gives back the time that was lost to work which is ended by a clock.
#[derive(PartialEq)]
enum Rewinding {
    NotNeeded,
    Wanted,
    Done,
}

#[derive(Default)]
enum Stage {
    /// The last body has been told to end. No other is built before it has, so that two never run at once.
    #[default]
    Ending,
    Searching,
    Replaying(Box<Reader>),
}

impl Start {
    /// A replay needs the most memory that the process has had since its image.
    fn replay_bytes(&self, record: &Record) -> u64 {
        let latest_bytes = record.resident_bytes().saturating_add(record.carried_bytes.get());
        self.peak_bytes.max(record.peak_bytes.get()).max(latest_bytes)
    }
}

impl Recovery {
    /// The process is at home again, or its program is over.
    pub fn forget(&mut self) {
        if self.start.as_ref().is_some_and(|start| start.log.effects().has_made_socket()) {
            self.shared_channels = SharedChannels::default();
        }
        (self.start, self.attempt, self.waiting_return) = (None, None, None);
    }

    pub fn is_replaying(&self) -> bool {
        matches!(self.attempt, Some(Attempt { stage: Stage::Replaying(_), .. }))
    }

    pub fn note_waiting_return(&mut self, recall: Recall) {
        self.waiting_return = Some(recall);
    }

    /// A replay starts a body where this order is in the log.
    pub fn note_run(&self) {
        self.start.iter().for_each(|start| start.log.add_order(&Order::Run));
    }

    pub fn note_limits(&mut self, limits: Limits) {
        self.start.iter_mut().for_each(|start| start.latest_limits = limits);
    }

    pub fn note_unconfirmed_birth(&mut self, child: Pid) {
        self.unconfirmed.push(child);
    }

    /// Something has happened that a replay would not repeat.
    pub fn rule_out(&self, reason: &str) {
        self.start.iter().for_each(|start| start.log.give_up(reason));
    }
}

impl Process {
    /// A move to this body has been committed, and it has been sent nothing since.
    pub fn log_move(&mut self, body: &RemoteBody, image: &Image, limits: Limits, snapshot: Option<Arc<Snapshot>>) {
        let Some((store, spec)) = self.job.store.get().zip(self.job.spec.recovery.as_ref()) else { return };
        // The move has withdrawn that call.
        self.recovery.waiting_return = None;
        let unshared = || self.shared_files.unshared(self.pid);
        let origin = self.recovery.start.is_none().then(|| self.origin(image, unshared)).flatten();
        let start = self.recovery.start.get_or_insert_with(|| {
            let effects = Effects::new(self.pid, self.record.wakeup.clone(), origin);
            self.record.peak_bytes.set(0);
            let image = Arc::new(Image { revision: None, ..image.clone() });
            let (log, schedule) = (Arc::new(Log::new(store.clone(), effects)), Schedule::new(spec.image_period));
            let mut files = PinnedFiles::default();
            if let Some(deputy) = self.role.deputy() {
                files.mark_cut(&deputy.copies);
            }
            Start { image, limits, latest_limits: limits, snapshot, stored: None, log, files, schedule, peak_bytes: 0 }
        });
        body.host.direct.set_log(body.epoch, start.log.clone());
        // A move also brings limits that were set from outside the job. A replay has to get them at the same point.
        if std::mem::replace(&mut start.latest_limits, limits) != limits {
            body.order(Order::Limits(limits));
        }
    }

    /// The body is about to map a copy of this file, and so would a replay.
    pub fn pin_for_replay(&mut self, source: &Arc<Source>) {
        let Some(start) = &mut self.recovery.start else { return };
        start.files.add(source);
        let was_burden = start.files.burden.is_some();
        if was_burden || start.files.is_sweep_due() || self.job.files.sources.are_many() {
            self.sweep_pinned_files();
        }
        // It gets through files faster than images let go of them.
        if was_burden {
            self.recall_if_files_are_a_burden();
        }
    }

    /// A log must not fill home's disk or the keeper's descriptors. One that would is ended by a new image.
    pub fn sweep_pinned_files(&mut self) {
        if let (Some(start), Some(deputy), None) =
            (&mut self.recovery.start, self.role.deputy(), &self.recovery.attempt)
        {
            start.files.sweep(&deputy.copies, self.job.files.sources.are_many());
            start.files.burden.inspect(|_| start.schedule.check_now());
        }
    }

    /// Whether its log holds such a file, although the process has unmapped that.
    pub fn has_unmapped_pin(&self, is_such: impl Fn(&Source) -> bool) -> bool {
        let known = self.recovery.start.as_ref().zip(self.role.deputy());
        known.is_some_and(|(start, deputy)| start.files.unmapped(&deputy.copies).iter().any(|source| is_such(source)))
    }

    /// At home it needs no log, and it leaves again with a new image.
    pub fn recall_if_files_are_a_burden(&mut self) {
        if let Some(reason) = self.recovery.start.as_ref().and_then(|start| start.files.burden)
            && (![SHORT_OF_ROOM, ENCRYPTED].contains(&reason) || self.placing.could_fit_home(0))
        {
            self.recall.get_or_insert_with(|| Recall { reason: reason.to_owned(), native_call: None });
        }
    }

    /// The process has just left home, where its memory is still as it was in the image.
    pub async fn save_pages(&self, pages: Option<Memory>) {
        if let Some((log, pages)) = self.recovery.start.as_ref().map(|start| start.log.clone()).zip(pages) {
            spawn_blocking(move || log.save_pages(&pages)).await.expect("it does not panic");
        }
    }

    /// The live body is gone, or out of reach for good.
    pub fn on_loss(&mut self, reason: String) {
        match self.recovery.attempt.as_ref().map(|attempt| (&attempt.stage, attempt.has_begun)) {
            // The end of a link may follow that of its body, and is no further loss.
            Some((Stage::Searching, _)) => return,
            Some((Stage::Ending, _)) => return self.look_for_host(),
            // Its link may have been dead before the replay was sent.
            Some((Stage::Replaying(_), false)) => return self.try_elsewhere(reason),
            Some((Stage::Replaying(_), true)) | None => {}
        }
        let (Some(start), Some(body)) = (&mut self.recovery.start, self.record.live()) else {
            return self.lose(reason);
        };
        start.schedule.cancel();
        start.log.effects().end_cut(false);
        let (lost, logged_ns) =
            (body.node().clone(), body.report.get().usage.cpu_ns.saturating_sub(start.image.usage.cpu_ns));
        if !Bug::FrequentLosses.is_planted() {
            self.recovery.strikes.add(body.host.silence.get());
        }
        if self.record.facts.borrow_mut().recovering.replace(reason.clone()).is_none() {
            self.record.facts.borrow_mut().report_at_loss = body.report.get();
        }
        if let Err(why) = start.log.read().and(self.recovery.strikes.check()) {
            return self.fail_recovery(&why);
        }
        self.job.announce(EventKind::Recovering, self.pid, Some(lost.clone()), None, reason);
        let (search, manner, seeking) = (Search::after_loss_of(lost.clone()), Manner::FIRST, JoinSet::new());
        let (wanted, found, stage, has_begun) = (None, None, Stage::Ending, false);
        self.recovery.attempt = Some(Attempt {
            lost,
            search,
            manner,
            rewinding: Rewinding::NotNeeded,
            logged_ns,
            wanted,
            found,
            stage,
            has_begun,
            seeking,
            watchdog: Watchdog::new(),
            failed_fetches: FailedFetches::default(),
        });
        self.look_for_host();
    }

    /// The last body is gone.
    fn look_for_host(&mut self) {
        let Recovery { start: Some(start), attempt: Some(attempt), strikes, .. } = &mut self.recovery else { return };
        let (job, record, bytes) = (self.job.clone(), self.record.clone(), start.replay_bytes(&self.record));
        let (search, wanted, found) = (attempt.search.clone(), attempt.wanted.take(), attempt.found.take());
        let (strikes, stored) = (strikes.clone(), start.stored.clone());
        (attempt.stage, attempt.seeking) = (Stage::Searching, JoinSet::new());
        attempt.watchdog.feed();
        attempt.seeking.spawn_local(async move {
            point("recovering", record.pid).await;
            let to = async {
                strikes.settle(&job).await?;
                if let Some(stored) = stored {
                    outage::await_image(&job, record.pid, &stored).await?;
                }
                match found {
                    Some(to) => Ok(to),
                    None => search.run(&job, record.pid, wanted, bytes).await,
                }
            };
            record.post(Mail::Replay(to.await));
        });
    }

    /// The replay has failed for something that its host lacks, and its body is gone.
    fn try_elsewhere(&mut self, trouble: String) {
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return };
        let host = self.job.node_of(&self.record);
        let missed = start.stored.as_ref().filter(|_| trouble.contains(HOLDER_IS_OUT_OF_REACH));
        let awaits_holder = missed.is_some_and(|stored| attempt.failed_fetches.add(&self.job, self.pid, stored));
        let (is_home, was_last_try) = (host == *self.job.home(), !awaits_holder && attempt.search.add_trouble(&host));
        // No waiting brings back a file's old bytes, though a host may have a copy. No watch sees stores through a mapping.
        let is_file_lost = match trouble.contains(FILE_HAS_CHANGED) {
            true => is_home || attempt.search.has_tried_enough_hosts(),
            false => is_home && start.files.has_any_changed(),
        };
        if is_file_lost || is_home && was_last_try {
            return self.fail_recovery(&anyhow!(trouble));
        }
        tracing::info!(pid = %self.pid, "its replay begins again: {trouble}");
        attempt.manner = attempt.manner.at_full_pace();
        attempt.search.avoid(host);
        self.look_for_host();
    }

    /// The process should be on this node. A replay cannot be moved, so it begins again there if it would be over sooner.
    pub fn consider_new_replay(&mut self, to: NodeId, must_leave: bool) {
        let (Some(attempt), Some(body)) = (&self.recovery.attempt, self.record.live()) else { return };
        let (speed, done) = (self.placing.speed_in_place(), body.used(None).cpu_ns as f32 / attempt.logged_ns as f32);
        if must_leave || attempt.search.is_worth_beginning_again(speed, done) {
            self.replay_again_on(to, None);
        }
    }

    fn replay_again_on(&mut self, to: NodeId, found: Option<ReservedHost>) {
        let (Some(attempt), Some(body)) = (&mut self.recovery.attempt, self.record.live()) else { return };
        if matches!(attempt.stage, Stage::Replaying(_)) && to != *body.node() {
            body.order(Order::End(self.pid));
            attempt.search.avoid(body.node().clone());
            (attempt.wanted, attempt.found, attempt.stage) = (Some(to), found, Stage::Ending);
        }
    }

    /// The lost body may have grown since its last report, so the replay can need more room than was asked for.
    pub fn replay_with_more_room(&mut self, epoch: Epoch) {
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return };
        let Some(body) = self.record.live().filter(|body| body.epoch == epoch) else { return };
        if matches!(attempt.stage, Stage::Replaying(_)) {
            start.peak_bytes = start.replay_bytes(&self.record).saturating_add(self.record.resident_bytes() / 16);
            body.order(Order::End(self.pid));
            attempt.search.avoid(body.node().clone());
            attempt.stage = Stage::Ending;
        }
    }

    /// A search for a host has deadlines of its own.
    pub fn next_replay_look(&self) -> Option<Instant> {
        let attempt = self.recovery.attempt.as_ref().filter(|it| !matches!(it.stage, Stage::Searching))?;
        self.record.is_away().then_some(attempt.watchdog.next_look)
    }

    pub fn look_at_replay(&mut self) {
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return };
        let Some(body) = self.record.live() else { return };
        let (report, node) = (body.report.get(), body.node());
        let is_stopped = self.threads.values().any(|thread| thread.tracee.is_job_stopped());
        if is_stopped || report.is_paused || self.record.hold.get().is_some() || self.record.is_cut_off() {
            attempt.watchdog.feed();
        }
        let image_bytes = if attempt.has_begun { 0 } else { start.replay_bytes(&self.record) };
        match (attempt.watchdog.look([report.usage.cpu_ns, report.resident_bytes], image_bytes), &attempt.stage) {
            (None, _) => {}
            (Some(_), Stage::Ending) => self.fail_recovery(&anyhow!("{node} does not end its last replay")),
            (Some(Stall::GiveUp), _) => self.fail_recovery(&anyhow!("its replays stood still, lastly on {node}")),
            (Some(Stall::BeginAgain), _) => {
                body.order(Order::End(self.pid));
                attempt.search.avoid(node.clone());
                attempt.stage = Stage::Ending;
                let reason = "its replay stood still, and begins again".to_owned();
                self.job.announce(EventKind::Recovering, self.pid, Some(node.clone()), None, reason);
            }
        }
    }

    pub async fn begin_replay(&mut self, to: anyhow::Result<ReservedHost>) -> anyhow::Result<()> {
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &self.recovery else { return Ok(()) };
        match to {
            Ok(to) if self.recovery.is_replaying() && self.job.node_of(&self.record) == *self.job.home() => {
                self.replay_again_on(to.host.peer.node.clone(), Some(to))
            }
            _ if !matches!(attempt.stage, Stage::Searching) => {}
            Ok(_) if start.stored.as_ref().is_some_and(|stored| stored.is_out_of_reach()) => self.look_for_host(),
            to => match async { self.build_again(&to?).await }.await {
                Ok(()) => self.threads.tids().into_iter().try_for_each(|tid| self.tell_job_control(tid))?,
                Err(why) => self.fail_recovery(&why),
            },
        }
        Ok(())
    }

    async fn rewind_if_wanted(&mut self) -> anyhow::Result<()> {
        let Recovery { start: Some(start), attempt: Some(Attempt { rewinding: Rewinding::Wanted, .. }), .. } =
            &self.recovery
        else {
            return Ok(());
        };
        let is_done = self.try_rewinding(&start.log.clone()).await?;
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return Ok(()) };
        attempt.rewinding = if is_done { Rewinding::Done } else { Rewinding::NotNeeded };
        if is_done {
            start.limits = start.latest_limits;
            (self.recovery.unconfirmed, self.recovery.waiting_return) = Default::default();
        }
        Ok(())
    }

    async fn build_again(&mut self, to: &ReservedHost) -> anyhow::Result<()> {
        let rewound = self.rewind_if_wanted().await;
        // A signal may have ended it meanwhile.
        if self.threads.are_dying() || !self.record.is_away() {
            return Ok(());
        }
        rewound?;
        let old = self.record.live().context("no body")?;
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return Ok(()) };
        (attempt.stage, attempt.has_begun) = (Stage::Replaying(start.log.read()?.into()), false);
        // A lower pace is right only for the host that has needed it.
        if to.host.peer.node != *old.node() && attempt.manner != attempt.manner.at_full_pace() {
            attempt.manner = attempt.manner.at_full_pace();
            attempt.search.avoid(old.node().clone());
        }
        let pages = start.stored.as_ref().map(|stored| stored.sealed()).transpose()?;
        // The time that is lost stays counted, since others may have seen it.
        let (report, new) = (old.report.get(), hosts::new_body(&to.host, &self.record, self.job.next_epoch()));
        self.record.add_used_away(old.used(None));
        new.start(report.usage, report.resident_bytes);
        new.host.direct.set_log(new.epoch, start.log.clone());
        let is_racing = start.log.effects().is_racing();
        let may_rewind = start.log.effects().origin().is_some();
        new.order(Order::Build(Box::new(Plan {
            image: Image { usage: report.usage, ..Image::clone(&start.image) },
            is_precopy: false,
            limits: start.limits,
            reservation: to.reservation,
            resident_bytes: report.resident_bytes,
            source: self.job.home().clone(),
            pages: None,
            changes: Vec::new(),
            replay: Some(ReplayPlan {
                cpu_ns: attempt.logged_ns.saturating_mul(2).saturating_add(CPU_SLACK.as_nanos() as u64),
                is_optional: may_rewind && attempt.rewinding == Rewinding::NotNeeded,
                is_racing,
                manner: attempt.manner,
                pages,
            }),
        })));
        if to.host.peer.node == *self.job.home() && !attempt.search.has_tried_enough_hosts() {
            let (job, record, search) = (self.job.clone(), self.record.clone(), attempt.search.clone());
            let (logged_ns, bytes) = (attempt.logged_ns, start.replay_bytes(&record));
            attempt.seeking.spawn_local(async move {
                record.post(Mail::Replay(Ok(search.leave_home(&job, &record, logged_ns, bytes).await)));
            });
        }
        let (record, epoch) = (self.record.clone(), new.epoch);
        attempt.seeking.spawn_local(async move {
            await_lack_of_room(&record).await;
            record.post(Mail::ReplayLacksRoom(epoch));
        });
        self.record.copies.borrow_mut().replace_lost(new);
        self.record.facts.borrow_mut().why = Some(format!("it was recovered there after the loss of {}", attempt.lost));
        self.threads.slots().for_each(|slot| slot.told_stopped = false);
        self.placing.moved(false, false);
        Ok(())
    }

    /// From the live body.
    pub async fn on_replay_news(&mut self, news: News) {
        if let News::Forked { child, is_refused } = news {
            let was_unconfirmed = self.recovery.unconfirmed.extract_if(.., |it| *it == child).count() > 0;
            // It is too late to take the birth back.
            if is_refused && (was_unconfirmed || self.record.is_recovering()) {
                self.fail_recovery(&anyhow!("its new host refused it a thread"));
            }
            return;
        }
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return };
        let may_rewind = attempt.rewinding == Rewinding::NotNeeded && start.log.effects().origin().is_some();
        match (news, &attempt.stage) {
            (News::WantsLog, Stage::Replaying(_)) => {
                let Stage::Replaying(mut reader) = std::mem::take(&mut attempt.stage) else { return };
                let cache = self.job.cache.clone();
                let read = spawn_blocking(move || (reader.next(&cache), reader)).await.expect("it does not panic");
                (attempt.stage, attempt.has_begun) = (Stage::Replaying(read.1), true);
                attempt.watchdog.feed();
                match read.0 {
                    Ok(entries) => self.order(Order::Replay(entries.into())),
                    Err(why) => self.fail_recovery(&why),
                }
            }
            (News::Step(_, Step::Failed(trouble)), Stage::Replaying(_)) => self.try_elsewhere(trouble),
            (News::Diverged(why, _), Stage::Replaying(_)) if may_rewind => {
                tracing::info!(pid = %self.pid, "it is to be rewound: {why}");
                attempt.rewinding = Rewinding::Wanted;
                self.look_for_host()
            }
            (News::Diverged(why, progress), Stage::Replaying(_)) => match attempt.manner.next(progress) {
                Some(manner) => {
                    tracing::info!(pid = %self.pid, ?progress, next = ?manner, "its replay begins again: {why}");
                    attempt.wanted = self.record.host().filter(|_| manner.is_slowed());
                    attempt.manner = manner;
                    self.look_for_host()
                }
                None => self.fail_recovery(&anyhow!(why)),
            },
            (News::Replayed, Stage::Replaying(_)) => self.end_recovery(),
            (News::Ended(..) | News::Diverged(..) | News::Step(_, Step::Failed(_)), Stage::Ending) => {
                self.look_for_host()
            }
            _ => {}
        }
    }

    fn end_recovery(&mut self) {
        let is_rewound = self.recovery.attempt.as_ref().is_some_and(|attempt| attempt.rewinding == Rewinding::Done);
        let (lost, host) = (self.recovery.attempt.take().map(|attempt| attempt.lost), self.job.node_of(&self.record));
        let mut reason = self.record.facts.borrow_mut().recovering.take().unwrap_or_default();
        if is_rewound {
            reason += "; it was rewound to its image, since which it had had no effect";
        }
        self.job.reports.count(|totals| totals.recovered += 1);
        if host == *self.job.home() && self.visible_waiters().is_empty() {
            let reason = "it was recovered, and no other node would have it".to_owned();
            self.recall.get_or_insert(Recall { reason, native_call: None });
        } else if let Some(recall) = self.recovery.waiting_return.take_if(|_| self.placing.may_come_home(0)) {
            self.recall.get_or_insert(recall);
        }
        self.job.announce(EventKind::Recovered, self.pid, lost, Some(host), reason);
    }

    fn fail_recovery(&mut self, why: &anyhow::Error) {
        let loss = self.record.facts.borrow_mut().recovering.take().unwrap_or_default();
        self.lose(format!("{loss}; it could not be recovered: {why:#}"));
    }
}
