//! Freezing a body and handing it on. It stays whole until home says that another copy lives.

use roam_protocol::replay::{Entry, ImageKey};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use roam_faults::point;
use roam_image::precopy::{self, Precopy};
use roam_image::script::Script;
use roam_image::signal_stack::{DISABLED, EMPTY};
use roam_image::{guard_regions, memory, process, thread};
use roam_net::pages::Memory;
use roam_os::maps::Region;
use roam_protocol::image::{Backing, Image, Mapping, ProcessState, ThreadImage};
use roam_protocol::link::{News, Step, Transfer};
use roam_protocol::ranges::Ranges;
use roam_protocol::{Epoch, Peer, Pid, ranges};
use tokio::task::JoinSet;

use crate::body::calls::Outstanding;
use crate::body::calls::sleeps::Sleep;
use crate::body::calls::time::UsageQuery;
use crate::body::{Body, Phase};
use crate::session::Meter;

/// Looking for written pages takes time from a busy owner, whose guests can write little anyway.
const GENTLE_LOOK_PAUSE: Duration = Duration::from_secs(1);

pub struct Departure {
    /// That of the move.
    epoch: Epoch,
    image: Image,
    pages: Arc<Memory>,
    pub(super) precopy: Option<Precopy>,
    /// Ends with the departure.
    sending: JoinSet<()>,
}

impl Body {
    pub async fn pause(&mut self) -> anyhow::Result<()> {
        point("freezing", self.pid).await;
        self.phase = Phase::Frozen;
        self.park_all().await
    }

    pub async fn freeze(&mut self, epoch: Epoch, whole: bool, standing: &[Pid]) -> anyhow::Result<()> {
        self.pause().await?;
        self.withdraw_all(standing).await?;
        self.uncover_stale().await?;
        self.remove_patches().await?;
        self.return_descriptors();
        self.send_log(Vec::new());
        let precopy =
            self.departure.take().filter(|earlier| earlier.epoch == epoch).and_then(|earlier| earlier.precopy);
        let captured = async {
            let (mut image, mut pages) = self.capture().await?;
            match &precopy {
                Some(precopy) => precopy.revise(&mut image, &mut pages)?,
                None if whole || self.page_file.is_some() => {}
                None => self.leave_out_inheritance(&mut image, &mut pages).await,
            }
            // A union would join the pages of neighbouring mappings.
            pages.ranges.extend(ranges::subtract(&memory::kept_at_home(&image), &pages.ranges));
            pages.ranges.sort_by_key(|range| range.start);
            anyhow::Ok((image, pages))
        };
        let step = match captured.await {
            Ok((image, pages)) => {
                let (step, pages) =
                    (Step::Frozen(Box::new(image.clone()), ranges::bytes(&pages.ranges)), self.offer(pages));
                self.departure = Some(Box::new(Departure { epoch, image, pages, precopy, sending: JoinSet::new() }));
                step
            }
            Err(error) => self.failure(&error),
        };
        point("captured", self.pid).await;
        self.handle.tell(News::Step(epoch, step));
        Ok(())
    }

    fn offer(&self, pages: Memory) -> Arc<Memory> {
        let (pages, runner) = (Arc::new(pages), &self.session.runner);
        runner.ports.offer(self.handle.epoch, runner.spec.home.clone(), pages.clone());
        pages
    }

    fn failure(&self, error: &anyhow::Error) -> Step {
        Step::Failed(format!("on {}: {error:#}", self.session.runner.spec.node.node))
    }

    /// Lets the frozen body go on while its pages are sent, if that can be done.
    pub async fn start_round(&mut self, epoch: Epoch, slack_bytes: u64, stale: Ranges) -> anyhow::Result<()> {
        point("thawing", self.pid).await;
        let is_frozen = matches!(self.phase, Phase::Frozen);
        let mut departure = self.departure.take().filter(|_| is_frozen).context("home thawed a running body")?;
        let (leader, runner) = (self.tracee(self.pid)?, self.session.runner.clone());
        if self.page_file.is_some() || !self.cover_stale(stale, &departure.image).await? {
            // It will not run in any case.
            departure.precopy = None;
        } else if departure.precopy.is_none() {
            departure.precopy = runner.watchdog.hurry(Precopy::begin(&leader)).await.ok();
        }
        let Departure { image, pages, precopy, .. } = &mut *departure;
        let step = match precopy.as_mut().map(|precopy| precopy.start_round(image, pages, slack_bytes, &self.covered)) {
            Some(Ok(running)) => {
                (*pages, self.phase) = (self.offer(running), Phase::Running);
                Step::Precopying(true)
            }
            Some(Err(error)) => self.failure(&error.into()),
            None => {
                // The pages of this image are sent as they are, and some may be under guards by now.
                self.uncover_stale().await?;
                Step::Precopying(false)
            }
        };
        self.departure = Some(departure);
        self.handle.tell(News::Step(epoch, step));
        self.release_all().await
    }

    /// Waits for the wake-up, but keeps a running body from outrunning its pre-copy.
    pub async fn keep_pace(&mut self) -> anyhow::Result<()> {
        let precopy = self.departure.as_mut().and_then(|departure| departure.precopy.as_mut());
        let Some(precopy) = precopy.filter(|_| matches!(self.phase, Phase::Running)) else {
            self.handle.wakeup.notified().await;
            return Ok(());
        };
        if Instant::now() < self.full_speed_until || !precopy.must_throttle() {
            let pause = if self.session.runner.transport.is_gentle() { GENTLE_LOOK_PAUSE } else { Duration::ZERO };
            let due = precopy.due().max(self.full_speed_until).max(Instant::now() + pause);
            let _ = tokio::time::timeout_at(due.into(), self.handle.wakeup.notified()).await;
            return Ok(());
        }
        self.park_all().await?;
        point("slowed", self.pid).await;
        if let Some(precopy) = self.departure.as_mut().and_then(|departure| departure.precopy.as_mut()) {
            precopy.throttle(self.threads[&self.pid].tracee(), self.handle.next_step_of_move()).await;
        }
        self.is_suspended = self.must_suspend();
        self.release_all().await?;
        precopy::wait_for_slice().await;
        Ok(())
    }

    /// Makes the frozen body the start of later replays.
    pub async fn save(&mut self, image: Epoch, key: ImageKey) -> anyhow::Result<()> {
        let pages =
            self.departure.as_ref().context("home asked for the pages of a body that is not frozen")?.pages.clone();
        self.log.add(|| Entry::Resumed(self.threads.iter().map(|(tid, it)| (*tid, it.sequence_counter)).collect()));
        self.send_log(Vec::new());
        point("saving", self.pid).await;
        self.session.tell_image_kept(image, self.session.images.save(image, pages, key).await);
        Ok(())
    }

    /// Forgets the move that was to take the body.
    pub fn stay(&mut self) {
        self.departure = None;
        self.session.runner.ports.close(self.handle.epoch);
    }

    pub fn send_pages(&mut self, to: Peer, epoch: Epoch) -> anyhow::Result<()> {
        let departure = self.departure.as_mut().context("home asked for the pages of a body that is not leaving")?;
        let (session, own, pid, pages) = (self.session.clone(), self.handle.epoch, self.pid, departure.pages.clone());
        departure.sending.spawn_local(async move {
            point("sending", pid).await;
            let node = to.node.clone();
            if let Err(error) = session.runner.transport.carry(to, Transfer::Put(epoch), pages).await {
                session.tell(own, News::Step(epoch, Step::Failed(format!("sending to {node}: {error}"))));
            }
        });
        Ok(())
    }

    async fn capture(&mut self) -> anyhow::Result<(Image, Memory)> {
        let (leader, mut threads) = (self.tracee(self.pid)?, Vec::new());
        let cpu_timers = self.cpu_timers.for_image(&leader);
        let mut state = ProcessState { cpu_timers, ..process::capture(&leader).await? };
        self.arguments_end.put_back(&mut state);
        for tid in self.tids() {
            self.leave_stub(tid)?;
            let mut script = Script::default();
            let query = UsageQuery::add_to(&mut script);
            let (captured, results) = thread::capture(&self.tracee(tid)?, tid, script).await?;
            self.record_usage(tid, &query, &results)?;
            let own = self.thread(tid)?;
            let is_before_wait = own.is_before_wait(&captured.registers, false);
            let is_empty = own.lacks_empty_signal_stack && captured.signal_stack == DISABLED;
            threads.push(ThreadImage {
                signal_stack: if is_empty { EMPTY } else { captured.signal_stack },
                rseq: own.rseq,
                wait: own.wait().or(own.sleep().map(Sleep::as_wait)),
                is_repeating: own.is_repeating,
                standing_call: own.call().map(Outstanding::receipt).transpose()?,
                is_before_wait,
                overtaken: own.overtaken,
                usage: own.usage(),
                awaits_timer_signal: own.awaits_timer_signal,
                failed_frame: own.failed_frame,
                ..captured
            });
        }
        threads.sort_by_key(|thread| thread.tid != self.pid);
        let mut regions = memory::regions(&leader)?;
        self.page_file.iter().for_each(|page_file| page_file.restore_regions(&mut regions));
        let mappings = regions.iter().map(|region| self.describe(region)).collect::<anyhow::Result<_>>()?;
        let (usage, last_readings) = (self.meter(Meter::all), self.session.clock.last_readings());
        let image = Image {
            pid: self.pid,
            mappings,
            guard_regions: guard_regions::of(&leader)?,
            inheritance: None,
            revision: None,
            vdso: self.vdso.clone(),
            state,
            threads,
            usage,
            last_readings,
        };
        let mut pages = memory::own_pages(&leader, &image, &regions)?;
        if let Some(page_file) = &self.page_file {
            pages.ranges =
                ranges::intersect(&ranges::union(&pages.ranges, &page_file.pages()), &memory::private(&image));
        }
        Ok((image, pages))
    }

    fn describe(&self, region: &Region) -> anyhow::Result<Mapping> {
        if let Some(rights) = self.rights(region) {
            return Ok(memory::describe(region, Backing::Shared(rights)));
        } else if region.inode == 0 {
            return Ok(memory::describe(region, Backing::Anonymous));
        }
        let file = self
            .session
            .sandbox
            .file_of(region)
            .with_context(|| format!("it maps {}, which is unknown", region.name))?;
        Ok(memory::describe(region, Backing::File { file, offset: region.offset, shared: region.shared }))
    }
}
