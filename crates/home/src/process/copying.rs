//! The middle of a move: from the first freeze until the new copy is ready.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use roam_faults::point;
use roam_net::pages::Memory;
use roam_protocol::image::Image;
use roam_protocol::link::{News, Order, Plan, Step, Transfer};
use roam_protocol::rounds::Rounds;
use roam_protocol::{Epoch, Peer, ranges};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{Process, deputy};
use crate::record::Mail;

/// A host's readings pass home's only if its clock is broken, or home was suspended.
const CLOCK_PATIENCE: Duration = Duration::from_secs(10);
/// So many pages go with the image, which saves a round trip and perhaps a connection. They hold up the calls on that
/// link for 4 ms at 1 Gbit/s.
const FEW_BYTES: u64 = 512 << 10;
/// A host that had its pages from the start can say "ready" long after it has ceased to hear home. If it took longer than
/// this, beside which a round trip is nothing, it is asked again.
const BRISK: Duration = Duration::from_millis(10);

/// One move under way.
pub(super) struct Trip {
    pub epoch: Epoch,
    reservation: u64,
    pub manner: Manner,
    pub bytes: u64,
    pub rounds: Rounds,
    /// `None` while the process runs.
    pub frozen_since: Option<Instant>,
    pub longest_freeze: Duration,
    /// It is at home, and has been given the stub.
    pub is_attached: bool,
    /// The image that the deputy has made room for.
    pub room: Option<Image>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Manner {
    /// For most of the copy, if that is long.
    Running,
    Frozen,
    /// Frozen, and it cannot go on where it is.
    Recalled,
}

impl Trip {
    pub fn new(epoch: Epoch, reservation: u64, manner: Manner) -> Self {
        let (frozen_since, (bytes, rounds, longest_freeze, is_attached, room)) =
            (Some(Instant::now()), Default::default());
        Self { epoch, reservation, manner, bytes, rounds, frozen_since, longest_freeze, is_attached, room }
    }

    pub fn note_thaw(&mut self) {
        self.longest_freeze =
            self.longest_freeze.max(self.frozen_since.take().map_or(Duration::ZERO, |at| at.elapsed()));
    }
}

impl Process {
    /// Returns the last image, once the new copy is ready.
    pub(super) async fn copy(&mut self, trip: &mut Trip) -> anyhow::Result<Image> {
        loop {
            let (image, mut pages, bytes) = self.freeze(trip).await?;
            self.custody.frozen();
            point(if image.revision.is_some() { "frozen-again" } else { "frozen" }, self.pid).await;
            // A call that has just been answered may have left it something that only home can serve.
            if let Some(recall) = self.recall.as_ref().filter(|_| self.custody.next().is_some()) {
                bail!(recall.reason.clone());
            }
            let is_precopy = self.start_round(trip, &image, &mut pages, bytes).await?;
            tracing::debug!(pid = %self.pid, bytes, is_precopy, frozen = ?trip.frozen_since.map(|at| at.elapsed()), "an image");
            trip.bytes += match self.custody.next() {
                Some(_) => {
                    let copied = self.copy_to_host(trip, &image, pages, is_precopy).await;
                    (self.snapshot, self.travels_whole) = (None, copied.is_err() && image.inheritance.is_some());
                    copied?
                }
                None => self.copy_home(trip, &image, is_precopy).await?,
            };
            if is_precopy {
                self.end_round(trip).await?;
                continue;
            }
            point("ready", self.pid).await;
            // A host that was lost just after it said so would take a healthy process with it.
            let next = Vec::from_iter(self.custody.next().map(|next| next.epoch));
            if let Some((_, News::Died(reason) | News::Step(_, Step::Failed(reason)))) = self.take_answer(&next) {
                bail!(reason);
            }
            self.custody.ready();
            return Ok(image);
        }
    }

    /// Returns the image, its pages if they are at home, and their size.
    async fn freeze(&mut self, trip: &mut Trip) -> anyhow::Result<(Image, Option<Memory>, u64)> {
        if self.custody.live().is_none() {
            trip.is_attached = true;
            let (image, pages) = self.attach().await?;
            let bytes = ranges::bytes(&pages.ranges);
            return Ok((image, Some(pages), bytes));
        }
        self.threads
            .values_mut()
            .filter_map(|thread| thread.desk.as_mut())
            .for_each(|desk| desk.sequence_check.withdraw());
        let whole = self.custody.next().is_none() || self.travels_whole;
        self.order(Order::Freeze { epoch: trip.epoch, whole });
        let Step::Frozen(image, bytes) = self.step(trip).await? else { bail!("its host answered out of turn") };
        roam_image::memory::check(&image)?;
        ensure!(!whole || image.inheritance.is_none(), "its host left pages out");
        ensure!(image.revision.is_some() == trip.rounds.have_begun(), "its host lost track of the move");
        Ok((*image, None, bytes))
    }

    async fn copy_to_host(
        &mut self,
        trip: &mut Trip,
        image: &Image,
        pages: Option<Memory>,
        is_precopy: bool,
    ) -> anyhow::Result<u64> {
        let next = self.custody.next().context("no destination")?;
        let (to, source) = (next.host.peer.clone(), self.record.host().unwrap_or_else(|| self.job.home().clone()));
        let (limits, reservation) = (deputy::limits(&self.any_thread()?)?, trip.reservation);
        let is_only_image = !is_precopy && image.revision.is_none();
        let few = pages.as_ref().filter(|pages| is_only_image && ranges::bytes(&pages.ranges) <= FEW_BYTES);
        let enclosed = match few {
            Some(few) => Some(few.pack().await?.into()),
            None => None,
        };
        let (is_enclosed, ordered) = (enclosed.is_some(), Instant::now());
        next.order(Order::Build(Box::new(Plan {
            image: image.clone(),
            is_precopy,
            limits,
            reservation,
            resident_bytes: self.record.resident_bytes(),
            source,
            pages: enclosed,
        })));
        if is_precopy {
            self.thaw(trip).await?;
        }
        ensure!(matches!(self.step(trip).await?, Step::Built), "{} answered out of turn", to.node);
        point("built", self.pid).await;
        let started = Instant::now();
        match pages {
            Some(_) if is_enclosed => {}
            Some(pages) => _ = self.carry(trip, to.clone(), Transfer::Put(trip.epoch), pages).await?,
            None => self.order(Order::SendPages { to: to.clone(), epoch: trip.epoch }),
        }
        let Step::Ready { bytes } = self.step(trip).await? else { bail!("{} answered out of turn", to.node) };
        trip.rounds.carried(bytes, started.elapsed());
        if is_enclosed && ordered.elapsed() > BRISK {
            self.custody.next().context("no destination")?.order(Order::Confirm);
            ensure!(matches!(self.step(trip).await?, Step::Ready { .. }), "{} answered out of turn", to.node);
        }
        Ok(bytes)
    }

    async fn copy_home(&mut self, trip: &mut Trip, image: &Image, is_precopy: bool) -> anyhow::Result<u64> {
        let last_ns = image.last_readings.reading_ns(libc::CLOCK_MONOTONIC);
        let lead = || Duration::from_nanos(last_ns.saturating_sub(roam_os::clock::monotonic_ns()));
        ensure!(lead() < CLOCK_PATIENCE, "its clock is ahead of home's, which has to catch up first");
        trip.room = Some(image.clone());
        let room = self.make_room(image).await?;
        if is_precopy {
            self.thaw(trip).await?;
        }
        point("built", self.pid).await;
        let (body, started) = (self.custody.live().context("no body")?, Instant::now());
        let bytes = self.carry(trip, body.host.peer.clone(), Transfer::Get(body.epoch), room).await?;
        trip.rounds.carried(bytes, started.elapsed());
        if !is_precopy && !lead().is_zero() {
            tokio::time::sleep(lead()).await;
        }
        Ok(bytes)
    }

    async fn carry(&mut self, trip: &Trip, peer: Peer, transfer: Transfer, memory: Memory) -> anyhow::Result<u64> {
        let (transport, wakeup, memory) = (self.job.transport.clone(), self.record.wakeup.clone(), Arc::new(memory));
        let (mut carrying, carried) = (JoinSet::<io::Result<u64>>::new(), memory.clone());
        carrying.spawn_local(async move {
            let outcome = transport.carry(peer, transfer, carried).await;
            wakeup.notify_one();
            outcome
        });
        let outcome = async {
            loop {
                // `Ready` may overtake the end of the transfer, and is left for `step`.
                self.heed_failures(trip)?;
                match carrying.try_join_next() {
                    Some(outcome) => return Ok(outcome??),
                    None => self.bide(trip).await?,
                }
            }
        }
        .await;
        // A piece that landed late would land in whatever the deputy maps next.
        carrying.shutdown().await;
        while Arc::strong_count(&memory) > 1 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        outcome
    }

    /// The next step's answer from either end of the move.
    pub(super) async fn step(&mut self, trip: &Trip) -> anyhow::Result<Step> {
        loop {
            self.heed_failures(trip)?;
            match self.take_answer(&self.ends()) {
                Some((_, News::Step(of, step))) if of == trip.epoch => return Ok(step),
                Some(_) => {}
                None => self.bide(trip).await?,
            }
        }
    }

    /// A failure at either end is an error. News of a death stays in the inbox.
    pub(super) fn heed_failures(&self, trip: &Trip) -> anyhow::Result<()> {
        let ends = self.ends();
        for mail in &*self.record.inbox.borrow() {
            match mail {
                Mail::News(epoch, News::Died(reason)) if ends.contains(epoch) => bail!(reason.clone()),
                Mail::News(epoch, News::Step(of, Step::Failed(reason)))
                    if ends.contains(epoch) && *of == trip.epoch =>
                {
                    bail!(reason.clone())
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn ends(&self) -> Vec<Epoch> {
        self.custody.live().into_iter().chain(self.custody.next()).map(|body| body.epoch).collect()
    }

    /// Waits for something to happen.
    async fn bide(&mut self, trip: &Trip) -> anyhow::Result<()> {
        let Some(frozen) = trip.frozen_since else { return self.attend().await };
        ensure!(!self.threads.values().any(|thread| thread.tracee.has_final_status()), "it has ended");
        let next_look = self.check_freeze(frozen, trip.manner)?;
        self.wait_for_wakeup(Some(next_look)).await;
        Ok(())
    }
}
