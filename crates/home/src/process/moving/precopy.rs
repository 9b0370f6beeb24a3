//! Letting a process run while its memory is copied: see `roam_image::precopy`.
//!
//! To the process, each freeze but the last is a move that was given up. Its task serves it as usual in between.

use futures_util::FutureExt;
use std::time::Duration;

use anyhow::{bail, ensure};
use roam_faults::point;
use roam_image::precopy::{self, Precopy};
use roam_protocol::link::{News, Order};
use roam_protocol::migrate::Event;
use tokio::time::Instant;

use super::queues::Waits;
use super::steps::NextEvent;
use super::transit::Mode;
use crate::process::Process;
use crate::process::serving::forks::{changes_mappings, is_fork};
use crate::record::{Mail, MoveOrder};

/// How long the end of a round waits for that of a vfork, during which no move can be made.
const VFORK_PATIENCE: Duration = Duration::from_secs(1);

impl Process {
    /// Whether the frozen process should run again while so many bytes are sent.
    pub fn wants_round(&mut self, bytes: u64) -> bool {
        let is_stopped =
            self.record.is_held_away() || self.threads.values().all(|thread| thread.tracee.is_job_stopped());
        let may_run = !is_stopped && self.recall.is_none() && self.transit().mode == Mode::Running;
        may_run && self.transit().rounds.want_another(bytes)
    }

    pub async fn begin_round(&mut self) -> NextEvent {
        let (epoch, slack_bytes) = (self.transit().epoch, self.transit().rounds.slack_bytes());
        if let Some(body) = self.record.live() {
            body.order(Order::Precopy { epoch, slack_bytes, stale: self.covered().to_vec() });
            return Ok(None);
        }
        if self.transit().precopy.is_none() && !self.job.shares_descriptors.get() {
            self.transit().precopy = Precopy::begin(&self.any_thread()?).await.ok();
        }
        let (image, transit) = (self.image()?, self.transit());
        let Some((precopy, pages)) = transit.precopy.as_mut().zip(transit.pages.as_mut()) else {
            return Ok(Some(Event::RoundBegun(false)));
        };
        *pages = precopy.start_round(&image, pages, slack_bytes, &[])?;
        Ok(Some(Event::RoundBegun(true)))
    }

    pub async fn thaw(&mut self) -> anyhow::Result<()> {
        if std::mem::take(&mut self.transit().is_attached) {
            self.detach().await.inspect_err(|error| self.fail(error))?;
        }
        // One that is throttled would first keep the keeper from its core, and write as much as the round carries.
        if !self.must_throttle() {
            self.release_all().await.inspect_err(|error| self.fail(error))?;
        }
        self.transit().note_thaw();
        point("thawed", self.pid).await;
        Ok(())
    }

    pub async fn end_round(&mut self) -> NextEvent {
        let transit = self.transit();
        (transit.image, transit.snapshot) = (None, None);
        point("precopied", self.pid).await;
        self.transit().halt_by = Some(Instant::now() + VFORK_PATIENCE);
        Ok(None)
    }

    /// Fails if the move can no longer be made, and halts the process once its round is over.
    pub async fn next_event_in_round(&mut self) -> NextEvent {
        self.check_round()?;
        let is_lent = self.threads.has_vfork_child(self.pid);
        if self.transit().halt_by.take_if(|by| !is_lent || *by <= Instant::now()).is_none() {
            return Ok(None);
        }
        let waits = self.check_waits()?;
        self.transit().note_freeze();
        self.halt_for_move(waits).await?;
        self.check_round()?;
        self.check_move(self.record.next().as_ref().map(|next| next.node()))?;
        Ok(Some(Event::Halted))
    }

    fn check_round(&mut self) -> anyhow::Result<()> {
        let has_ended = self.record.copies.borrow().is_abandoned() || self.fatal_signal.is_some();
        ensure!(!has_ended, "it has ended, or begun another program");
        let reason_to_stay = self.record.facts.borrow().pin().or(self.recall.as_ref().map(|it| &it.reason)).cloned();
        if let Some(reason) = reason_to_stay.filter(|_| self.record.next().is_some()) {
            bail!(reason);
        }
        if !self.record.is_away() && self.transit().precopy.is_none() {
            self.check_waits()?;
            bail!("its memory is no longer being watched");
        }
        Ok(())
    }

    fn check_waits(&self) -> anyhow::Result<Waits> {
        let to_host = self.record.next().is_some();
        self.transit.as_ref().map_or(Ok(Waits::Refuse), |transit| self.check_waits_for(&transit.cause, to_host))
    }

    /// Takes the write protection off its pages, which fails the move.
    pub fn stop_precopy(&mut self) {
        self.transit.iter_mut().for_each(|transit| transit.precopy = None);
    }

    pub fn must_throttle(&mut self) -> bool {
        let precopy = self.transit.as_mut().and_then(|transit| transit.precopy.as_mut());
        precopy.is_some_and(|precopy| self.past_moves.urgency.until().is_none() && precopy.must_throttle())
    }

    /// When a round next needs attention, if nothing else happens.
    pub fn next_in_round(&self) -> Option<Instant> {
        let transit = self.transit.as_ref()?;
        let throttle =
            transit.precopy.as_ref().map(|precopy| self.past_moves.urgency.until().unwrap_or(precopy.due().into()));
        throttle.into_iter().chain(transit.halt_by).min()
    }

    /// Keeps a process at home from outrunning its pre-copy.
    pub async fn throttle(&mut self) -> anyhow::Result<()> {
        if self.check_waits().is_err() {
            self.stop_precopy();
            return self.release_all().await;
        }
        // A thread that cannot be stopped is not writing either.
        if let (Ok(()), Ok(leader), Some(transit)) = (self.halt().await, self.any_thread(), &mut self.transit)
            && let Some(precopy) = &mut transit.precopy
        {
            let record = &self.record;
            let is_step = |mail: &Mail| matches!(mail, Mail::News(_, News::Step(..)));
            // Its stop has left a wake-up. Any later one is for mail, or for the end of the transfer.
            record.wakeup.notified().now_or_never();
            let next_step = async {
                if !record.inbox.borrow().iter().any(is_step) {
                    record.wakeup.notified().await;
                }
            };
            precopy.throttle(&leader, next_step).await;
        }
        self.release_all().await?;
        precopy::wait_for_slice().await;
        Ok(())
    }

    /// Whether the mail has to stay in the inbox for now.
    pub fn waits_for_move(&self, mail: &Mail) -> bool {
        // Whoever needs it at home has to wait for the end of its replay.
        let is_needed = matches!(mail, Mail::Move(MoveOrder { to: Ok(None), asker: Some(_), .. }));
        is_needed && self.record.is_recovering()
            || self.transit.is_some()
                && match mail {
                    Mail::Move(_) => true,
                    // They are for `next_event`, and may have come from another thread since that looked.
                    Mail::News(from, News::Step(..) | News::Died(_)) => {
                        [self.record.live(), self.record.next()].into_iter().flatten().any(|end| end.epoch == *from)
                    }
                    // A pre-copy on its way home lands in the deputy.
                    Mail::News(_, News::Call(call)) => {
                        self.record.next().is_none() && (changes_mappings(call) || is_fork(call))
                    }
                    _ => false,
                }
    }
}
