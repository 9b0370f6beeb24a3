//! Letting a process go on after the loss of its host, by a checked replay from the image with which it left home.
//!
//! The deputy takes no part in it. It is in the final state already, so it goes on with the calls that it has and takes
//! signals as usual. What it has to say is logged as usual too, and reaches the new body with the log or after it. At the end
//! of its replay, the runner sends again the calls that have no answer, and their sequence numbers keep out any that home has.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use roam_faults::{Bug, point};
use roam_net::pages::Memory;
use roam_protocol::image::{Image, Limits};
use roam_protocol::link::{FILE_HAS_CHANGED, News, Order, Plan, Step};
use roam_protocol::listing::EventKind;
use roam_protocol::replay::{Manner, ReplayPlan};
use roam_protocol::{NodeId, Pid};
use tokio::task::{JoinSet, spawn_blocking};

use super::Process;
use super::later_images::Schedule;
use super::moving::Recall;
use crate::files::copies::PinnedFiles;
use crate::files::sources::Source;
use crate::hosts;
use crate::link::{RemoteBody, ReservedHost, StoredPages};
use crate::memory::Snapshot;
use crate::placement::replay::Search;
use crate::record::Mail;
use crate::recovery::{Log, Reader};

/// A process that has lost this many hosts may be what brings them down.
const MOST_LOSSES: u32 = 3;
/// A replay that keeps less than the first part of its speed cannot go on where it is. With the second, it has no reason to leave.
const SPEEDS: (f32, f32) = (0.1, 0.8);
/// A replay may take twice the CPU time that is in the log, and this much more.
const CPU_SLACK: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Recovery {
    /// Set while the process is away, if its job is to be recovered.
    pub(super) start: Option<Start>,
    losses: u32,
    attempt: Option<Attempt>,
    /// Threads and vfork children that the deputy has, and that no body has yet said that it has too.
    unconfirmed: Vec<Pid>,
    /// A return that waits for room at home. The policy forgets it when a replay begins, and no replay asks for it again.
    waiting_return: Option<Recall>,
}

/// What a replay starts from.
pub(super) struct Start {
    pub image: Rc<Image>,
    /// Those that the body had when the image was taken, and those that it has at the end of the log.
    pub limits: Limits,
    pub latest_limits: Limits,
    /// The one that the image inherits from.
    pub snapshot: Option<Rc<Snapshot>>,
    /// Where the pages of a later image are. Those of the first are with the log.
    pub stored: Option<StoredPages>,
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
    /// The CPU time that the lost body had used since the image. Replays that have failed do not add to it.
    logged_ns: u64,
    /// The node that is asked first.
    wanted: Option<NodeId>,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    /// The last body has been told to end. No other is built before it has, so that two never run at once.
    #[default]
    Ending,
    /// The search ends when this is dropped.
    Searching {
        _task: JoinSet<()>,
    },
    Replaying(Reader),
}

impl Recovery {
    /// The process is at home again, or its program is over.
    pub fn forget(&mut self) {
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
    pub fn log_move(&mut self, body: &RemoteBody, image: &Image, limits: Limits, snapshot: Option<Rc<Snapshot>>) {
        let Some((store, spec)) = self.job.store.get().zip(self.job.spec.recovery.as_ref()) else { return };
        // The move has withdrawn that call.
        self.recovery.waiting_return = None;
        let start = self.recovery.start.get_or_insert_with(|| {
            self.record.peak_bytes.set(0);
            let image = Rc::new(Image { revision: None, ..image.clone() });
            let (log, schedule) = (Arc::new(Log::new(store.clone())), Schedule::new(spec.image_period));
            let mut files = PinnedFiles::default();
            self.deputy.iter().for_each(|deputy| files.mark_cut(&deputy.copies));
            Start { image, limits, latest_limits: limits, snapshot, stored: None, log, files, schedule, peak_bytes: 0 }
        });
        body.host.direct.set_log(body.epoch, start.log.clone());
        // A move also brings limits that were set from outside the job. A replay has to get them at the same point.
        if std::mem::replace(&mut start.latest_limits, limits) != limits {
            body.order(Order::Limits(limits));
        }
    }

    /// The body is about to map a copy of this file, and so would a replay.
    pub fn pin_for_replay(&mut self, source: &Rc<Source>) {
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
        if let (Some(start), Some(deputy), None) = (&mut self.recovery.start, &self.deputy, &self.recovery.attempt) {
            start.files.sweep(&deputy.copies, self.job.files.sources.are_many());
            start.files.burden.inspect(|_| start.schedule.check_now());
        }
    }

    /// At home it needs no log, and it leaves again with a new image.
    pub fn recall_if_files_are_a_burden(&mut self) {
        if let Some(reason) = self.recovery.start.as_ref().and_then(|start| start.files.burden) {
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
        match self.recovery.attempt.as_ref().map(|attempt| &attempt.stage) {
            // The end of a link may follow that of its body, and is no further loss.
            Some(Stage::Searching { .. }) => return,
            Some(Stage::Ending) => return self.look_for_host(),
            Some(Stage::Replaying(_)) | None => {}
        }
        let (Some(start), Some(lost)) = (&mut self.recovery.start, self.record.host()) else {
            return self.lose(reason);
        };
        start.schedule.cancel();
        let used_ns = self.record.live().map_or(0, |body| body.report.get().usage.cpu_ns);
        let logged_ns = used_ns.saturating_sub(start.image.usage.cpu_ns);
        self.recovery.losses += u32::from(!Bug::FrequentLosses.is_planted());
        self.record.facts.borrow_mut().recovering = Some(reason.clone());
        let is_possible = start.log.read().and_then(|_| {
            ensure!(self.recovery.losses < MOST_LOSSES, "it has been lost {MOST_LOSSES} times");
            Ok(())
        });
        if let Err(why) = is_possible {
            return self.fail_recovery(&why);
        }
        self.job.announce(EventKind::Recovering, self.pid, Some(lost.clone()), None, reason);
        let (search, manner) = (Search::after_loss_of(lost.clone()), Manner::FIRST);
        self.recovery.attempt = Some(Attempt { lost, search, manner, logged_ns, wanted: None, stage: Stage::Ending });
        self.look_for_host();
    }

    /// The last body is gone. A replay needs the most memory that the process has had since its image.
    fn look_for_host(&mut self) {
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return };
        let (job, record) = (self.job.clone(), self.record.clone());
        let bytes = start.peak_bytes.max(record.peak_bytes.get()).max(record.resident_bytes());
        let (search, wanted, mut task) = (attempt.search.clone(), attempt.wanted.take(), JoinSet::new());
        task.spawn_local(async move {
            point("recovering", record.pid).await;
            record.post(Mail::Replay(search.run(&job, record.pid, wanted, bytes).await));
        });
        attempt.stage = Stage::Searching { _task: task };
    }

    /// The replay has failed for something that its host lacks, and its body is gone.
    fn try_elsewhere(&mut self, trouble: String) {
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return };
        let host = self.job.node_of(&self.record);
        let (is_home, was_last_try) = (host == *self.job.home(), attempt.search.add_trouble(&host));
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
    pub fn consider_new_replay(&mut self, to: NodeId) {
        let (Some(attempt), Some(body)) = (&mut self.recovery.attempt, self.record.live()) else { return };
        let (speed, done) = (self.placing.speed_in_place(), body.used(None).cpu_ns as f32 / attempt.logged_ns as f32);
        let is_sooner = speed < SPEEDS.1.min(1.0 - done) && !attempt.search.has_tried_enough_hosts();
        if matches!(attempt.stage, Stage::Replaying(_)) && to != *body.node() && (speed < SPEEDS.0 || is_sooner) {
            body.order(Order::End(self.pid));
            attempt.search.avoid(body.node().clone());
            (attempt.wanted, attempt.stage) = (Some(to), Stage::Ending);
        }
    }

    pub async fn begin_replay(&mut self, to: anyhow::Result<ReservedHost>) -> anyhow::Result<()> {
        if !matches!(self.recovery.attempt, Some(Attempt { stage: Stage::Searching { .. }, .. })) {
            return Ok(());
        }
        match to.and_then(|to| self.build_again(&to)) {
            Ok(()) => self.threads.tids().into_iter().try_for_each(|tid| self.tell_job_control(tid))?,
            Err(why) => self.fail_recovery(&why),
        }
        Ok(())
    }

    fn build_again(&mut self, to: &ReservedHost) -> anyhow::Result<()> {
        let old = self.record.live().context("no body")?;
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return Ok(()) };
        attempt.stage = Stage::Replaying(start.log.read()?);
        // A lower pace is right only for the host that has needed it.
        if to.host.peer.node != *old.node() && attempt.manner != attempt.manner.at_full_pace() {
            attempt.manner = attempt.manner.at_full_pace();
            attempt.search.avoid(old.node().clone());
        }
        let pages = start.stored.as_ref().map(StoredPages::sealed).transpose()?;
        // The time that is lost stays counted, since others may have seen it.
        let (report, new) = (old.report.get(), hosts::new_body(&to.host, &self.record, self.job.next_epoch()));
        self.record.add_used_away(old.used(None));
        new.start(report.usage, report.resident_bytes);
        new.host.direct.set_log(new.epoch, start.log.clone());
        new.order(Order::Build(Box::new(Plan {
            image: Image { usage: report.usage, ..Image::clone(&start.image) },
            is_precopy: false,
            limits: start.limits,
            reservation: to.reservation,
            resident_bytes: report.resident_bytes,
            source: self.job.home().clone(),
            pages: None,
            replay: Some(ReplayPlan {
                cpu_ns: attempt.logged_ns.saturating_mul(2).saturating_add(CPU_SLACK.as_nanos() as u64),
                manner: attempt.manner,
                pages,
            }),
        })));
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
        let Some(attempt) = &mut self.recovery.attempt else { return };
        match (news, &attempt.stage) {
            (News::WantsLog, Stage::Replaying(_)) => {
                let Stage::Replaying(mut reader) = std::mem::take(&mut attempt.stage) else { return };
                let cache = self.job.cache.clone();
                let read = spawn_blocking(move || (reader.next(&cache), reader)).await.expect("it does not panic");
                attempt.stage = Stage::Replaying(read.1);
                match read.0 {
                    Ok(entries) => self.order(Order::Replay(entries.into())),
                    Err(why) => self.fail_recovery(&why),
                }
            }
            (News::Step(_, Step::Failed(trouble)), Stage::Replaying(_)) => self.try_elsewhere(trouble),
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
        let (lost, host) = (self.recovery.attempt.take().map(|attempt| attempt.lost), self.job.node_of(&self.record));
        let reason = self.record.facts.borrow_mut().recovering.take().unwrap_or_default();
        self.job.reports.count(|totals| totals.recovered += 1);
        if host == *self.job.home() {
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
