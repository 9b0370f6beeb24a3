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
use roam_protocol::link::{News, Order, Plan, Step};
use roam_protocol::listing::EventKind;
use roam_protocol::replay::{Manner, ReplayPlan};
use roam_protocol::{NodeId, Pid};
use tokio::task::spawn_blocking;

use super::Process;
use super::later_images::Schedule;
use super::moving::Recall;
use crate::files::copies::PinnedFiles;
use crate::files::sources::Source;
use crate::hosts;
use crate::link::{RemoteBody, ReservedHost, StoredPages};
use crate::memory::Snapshot;
use crate::record::Mail;
use crate::recovery::{Log, Reader};

/// A process that has lost this many hosts may be what brings them down.
const MOST_LOSSES: u32 = 3;
/// Other nodes that are tried for one replay, before home itself.
const MOST_HOSTS: u32 = 3;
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
}

struct Attempt {
    lost: NodeId,
    /// How many hosts have been tried before this one.
    tried: u32,
    manner: Manner,
    /// The CPU time that the lost body had used since the image. Replays that have failed do not add to it.
    logged_ns: u64,
    /// `None` while a host is being looked for.
    reader: Option<Reader>,
}

impl Recovery {
    /// The process is at home again, or its program is over.
    pub fn forget(&mut self) {
        (self.start, self.attempt) = (None, None);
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
        let start = self.recovery.start.get_or_insert_with(|| {
            let image = Rc::new(Image { revision: None, ..image.clone() });
            let (log, schedule) = (Arc::new(Log::new(store.clone())), Schedule::new(spec.image_period));
            let mut files = PinnedFiles::default();
            self.deputy.iter().for_each(|deputy| files.mark_cut(&deputy.copies));
            Start { image, limits, latest_limits: limits, snapshot, stored: None, log, files, schedule }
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
        self.look_for_host(Attempt { lost, tried: 0, manner: Manner::FIRST, logged_ns, reader: None }, None);
    }

    fn look_for_host(&mut self, attempt: Attempt, wanted: Option<NodeId>) {
        let (job, record) = (self.job.clone(), self.record.clone());
        let node = (attempt.tried == MOST_HOSTS).then(|| job.home().clone()).or(wanted);
        let avoid = Some(attempt.lost.clone());
        self.recovery.attempt = Some(attempt);
        tokio::task::spawn_local(async move {
            point("recovering", record.pid).await;
            record.post(Mail::Replay(hosts::reserve(&job, node, avoid, record.resident_bytes()).await));
        });
    }

    /// This host would not build the body, or none was to be had.
    fn try_again(&mut self, refusal: anyhow::Error) {
        match self.recovery.attempt.take() {
            Some(attempt) if attempt.tried < MOST_HOSTS => {
                let manner = attempt.manner.at_full_pace();
                self.look_for_host(Attempt { tried: attempt.tried + 1, manner, reader: None, ..attempt }, None)
            }
            _ => self.fail_recovery(&refusal),
        }
    }

    pub async fn begin_replay(&mut self, to: anyhow::Result<ReservedHost>) -> anyhow::Result<()> {
        if self.recovery.attempt.as_ref().is_none_or(|attempt| attempt.reader.is_some()) {
            return Ok(());
        }
        match to.map(|to| self.build_again(&to)) {
            Ok(Ok(())) => self.threads.tids().into_iter().try_for_each(|tid| self.tell_job_control(tid))?,
            Ok(Err(why)) => self.fail_recovery(&why),
            Err(refusal) => self.try_again(refusal),
        }
        Ok(())
    }

    fn build_again(&mut self, to: &ReservedHost) -> anyhow::Result<()> {
        let old = self.record.live().context("no body")?;
        let Recovery { start: Some(start), attempt: Some(attempt), .. } = &mut self.recovery else { return Ok(()) };
        attempt.reader = Some(start.log.read()?);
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
        let Some(attempt) = self.recovery.attempt.as_mut().filter(|attempt| attempt.reader.is_some()) else { return };
        match news {
            News::WantsLog => {
                let (mut reader, cache) = (attempt.reader.take().expect("it is there"), self.job.cache.clone());
                let read = spawn_blocking(move || (reader.next(&cache), reader)).await.expect("it does not panic");
                attempt.reader = Some(read.1);
                match read.0 {
                    Ok(entries) => self.order(Order::Replay(entries.into())),
                    Err(why) => self.fail_recovery(&why),
                }
            }
            News::Step(_, Step::Failed(refusal)) => self.try_again(anyhow!(refusal)),
            News::Diverged(why, progress) => match attempt.manner.next(progress) {
                Some(manner) => {
                    // A lower pace is right only for the host that has needed it.
                    let wanted = self.record.host().filter(|_| manner.pace_percent < attempt.manner.pace_percent);
                    let attempt = self.recovery.attempt.take().expect("it is there");
                    self.look_for_host(Attempt { manner, reader: None, ..attempt }, wanted)
                }
                None => self.fail_recovery(&anyhow!(why)),
            },
            News::Replayed => self.end_recovery(),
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
        }
        self.job.announce(EventKind::Recovered, self.pid, lost, Some(host), reason);
    }

    fn fail_recovery(&mut self, why: &anyhow::Error) {
        let loss = self.record.facts.borrow_mut().recovering.take().unwrap_or_default();
        self.lose(format!("{loss}; it could not be recovered: {why:#}"));
    }
}
