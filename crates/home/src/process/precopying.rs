//! Letting a process run while its memory is copied: see `roam_image::precopy`.
//!
//! To the process, each freeze but the last is a move that was given up. Its task serves it as usual in between.

use std::time::Duration;

use anyhow::{bail, ensure};
use futures_util::FutureExt;
use roam_faults::point;
use roam_image::precopy::{self, Precopy};
use roam_net::pages::Memory;
use roam_protocol::image::Image;
use roam_protocol::link::{Call, News, Order, Request, Step};
use tokio::time::Instant;

use super::Process;
use super::copying::{Manner, Trip};
use crate::record::Mail;

/// How long the end of a pass waits for that of a vfork, during which no move can be made.
const VFORK_PATIENCE: Duration = Duration::from_secs(1);

impl Process {
    /// Says whether the frozen process is to run again while these pages are sent. If so, `thaw` must follow.
    pub(super) async fn start_round(
        &mut self,
        trip: &mut Trip,
        image: &Image,
        pages: &mut Option<Memory>,
        bytes: u64,
    ) -> anyhow::Result<bool> {
        let is_stopped =
            self.record.facts.borrow().held_away || self.threads.values().all(|thread| thread.tracee.is_job_stopped());
        if trip.manner != Manner::Running || is_stopped || self.recall.is_some() || !trip.rounds.want_another(bytes) {
            return Ok(false);
        }
        let slack_bytes = trip.rounds.slack_bytes();
        let Some(pages) = pages else {
            self.order(Order::Precopy { epoch: trip.epoch, slack_bytes });
            let Step::Precopying(is_precopy) = self.step(trip).await? else { bail!("its host answered out of turn") };
            is_precopy.then(|| trip.note_thaw());
            return Ok(is_precopy);
        };
        if self.precopy.is_none() && !self.job.shares_descriptors.get() {
            self.precopy = Precopy::begin(&self.any_thread()?).await.ok().map(Box::new);
        }
        let Some(precopy) = &mut self.precopy else { return Ok(false) };
        *pages = precopy.start_round(image, pages, slack_bytes)?;
        Ok(true)
    }

    pub(super) async fn thaw(&mut self, trip: &mut Trip) -> anyhow::Result<()> {
        if std::mem::take(&mut trip.is_attached) {
            self.detach().await.inspect_err(|error| self.stumble(error))?;
        }
        self.custody.thawed();
        // One that has to rest would first keep the keeper from its core, and write as much as the pass carries.
        if !self.must_rest() {
            self.release_all().await.inspect_err(|error| self.stumble(error))?;
        }
        trip.note_thaw();
        point("thawed", self.pid).await;
        Ok(())
    }

    /// Serves the running process for a turn. It is an error if the move can no longer be made.
    pub(super) async fn attend(&mut self) -> anyhow::Result<()> {
        self.check_precopy()?;
        if let Err(error) = Box::pin(self.turn()).await {
            self.stumble(&error);
        }
        self.check_precopy()
    }

    fn check_precopy(&self) -> anyhow::Result<()> {
        ensure!(
            self.custody.is_precopying() && self.doom.is_none() && self.threads.contains_key(&self.pid),
            "it has ended"
        );
        let facts = self.record.facts.borrow();
        if let Some(reason) = facts.pinned.as_ref().or(facts.summoned.as_ref())
            && self.custody.next().is_some()
        {
            bail!(reason.clone());
        }
        ensure!(self.custody.live().is_some() || self.precopy.is_some(), "it has ended, or begun another program");
        match &self.recall {
            Some(recall) if self.custody.next().is_some() => bail!(recall.reason.clone()),
            _ => Ok(()),
        }
    }

    /// Halts the process for its next image.
    pub(super) async fn end_round(&mut self, trip: &mut Trip) -> anyhow::Result<()> {
        point("drafted", self.pid).await;
        let (deadline, wakeup) = (Instant::now() + VFORK_PATIENCE, self.record.wakeup.clone());
        let is_lent = |process: &Self| process.threads.values().any(|thread| thread.group != process.pid);
        if is_lent(self) {
            tokio::task::spawn_local(async move {
                tokio::time::sleep_until(deadline).await;
                wakeup.notify_one();
            });
        }
        while is_lent(self) && Instant::now() < deadline {
            self.heed_failures(trip)?;
            self.attend().await?;
        }
        trip.frozen_since = Some(Instant::now());
        self.halt_for_move().await?;
        self.check_precopy()?;
        self.check_move(self.custody.next().map_or(self.job.home(), |next| next.node()))?;
        self.settle_calls().await?;
        // Calls have been dropped, so a freeze has to follow in any case.
        self.custody.freeze_again();
        Ok(())
    }

    pub(super) fn must_rest(&mut self) -> bool {
        self.precopy.as_mut().is_some_and(|precopy| self.urgency.until().is_none() && precopy.must_rest())
    }

    /// When `must_rest` should be asked next.
    pub(super) fn next_rest(&self) -> Option<Instant> {
        self.precopy.as_ref().map(|precopy| self.urgency.until().unwrap_or(precopy.due().into()))
    }

    /// Keeps a process at home from outrunning its pre-copy.
    pub(super) async fn rest(&mut self) -> anyhow::Result<()> {
        // A thread that cannot be stopped is not writing either.
        if let (Ok(()), Ok(leader), Some(precopy)) = (self.halt().await, self.any_thread(), &mut self.precopy) {
            let (record, to) = (&self.record, self.custody.next().map(|next| next.epoch));
            let is_step = |mail: &Mail| matches!(mail, Mail::News(from, News::Step(..)) if Some(*from) == to);
            // Its stop has left a wake-up. Any later one is for mail, or for the end of the transfer.
            record.wakeup.notified().now_or_never();
            let next_step = async {
                if !record.inbox.borrow().iter().any(is_step) {
                    record.wakeup.notified().await;
                }
            };
            precopy.rest(&leader, next_step).await;
        }
        self.release_all().await?;
        precopy::wait_for_slice().await;
        Ok(())
    }

    /// Whether the mail has to stay in the inbox for now.
    pub(super) fn waits_for_precopy(&self, mail: &Mail) -> bool {
        let changes_mappings = |call: &Call| match &call.request {
            Request::Packet(packet) => [libc::SYS_mmap, libc::SYS_munmap].contains(&(packet.nr() as i64)),
            Request::Clone { flags } => flags & libc::CLONE_VM as u64 == 0,
            _ => false,
        };
        self.custody.is_precopying()
            && match mail {
                Mail::Move(_) | Mail::News(_, News::Step(..)) => true,
                // A pre-copy on its way home lands in the deputy.
                Mail::News(_, News::Call(call)) => self.custody.next().is_none() && changes_mappings(call),
                _ => false,
            }
    }
}
