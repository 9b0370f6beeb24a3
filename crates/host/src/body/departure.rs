//! Freezing a body and handing it on. It stays whole until home says that another copy lives.

use std::sync::Arc;

use anyhow::{Context, bail};
use roam_faults::point;
use roam_image::{family, memory, process, thread};
use roam_net::pages::Memory;
use roam_os::maps::Region;
use roam_protocol::image::{Backing, Image, Mapping, ThreadImage};
use roam_protocol::link::{News, Step, Transfer};
use roam_protocol::{Epoch, Peer};
use tokio::task::JoinSet;

use super::{Body, Phase};
use crate::meter::Meter;

pub(super) struct Departure {
    pages: Arc<Memory>,
    /// Ends with the departure.
    sending: JoinSet<()>,
}

impl Body {
    pub(super) async fn pause(&mut self) -> anyhow::Result<()> {
        point("freezing", self.pid).await;
        self.phase = Phase::Frozen(None);
        self.park_all().await
    }

    pub(super) async fn freeze(&mut self, epoch: Epoch, whole: bool) -> anyhow::Result<()> {
        self.pause().await?;
        for tid in self.tids() {
            self.withdraw(tid).await?;
        }
        let step = match self.capture().await {
            Ok((mut image, mut pages)) => {
                if let Some(template) = self.template.upgrade().filter(|_| !whole) {
                    let (leader, candidates) = (self.threads[&self.pid].tracee(), family::candidates(&image, &pages));
                    // If the template has died, all the pages travel.
                    if let Ok(inheritance) =
                        family::inheritance(leader, &candidates, template.tracee(), &template.description)
                    {
                        family::bequeath(&mut image, &mut pages, inheritance);
                    }
                }
                let (pages, runner) = (Arc::new(pages), &self.session.runner);
                runner.ports.offer(self.berth.epoch, runner.spec.home.clone(), pages.clone());
                self.phase = Phase::Frozen(Some(Departure { pages, sending: JoinSet::new() }));
                Step::Frozen(Box::new(image))
            }
            Err(error) => Step::Failed(format!("on {}: {error:#}", self.session.runner.spec.node.node)),
        };
        point("captured", self.pid).await;
        self.berth.tell(News::Step(epoch, step));
        Ok(())
    }

    pub(super) fn send_pages(&mut self, to: Peer, epoch: Epoch) -> anyhow::Result<()> {
        let Phase::Frozen(Some(departure)) = &mut self.phase else {
            bail!("home asked for the pages of a running body")
        };
        let (session, own, pid, pages) = (self.session.clone(), self.berth.epoch, self.pid, departure.pages.clone());
        departure.sending.spawn_local(async move {
            point("sending", pid).await;
            let node = to.node.clone();
            if let Err(error) = session.runner.carrier.carry(to, Transfer::Put(epoch), pages).await {
                session.tell(own, News::Step(epoch, Step::Failed(format!("sending to {node}: {error}"))));
            }
        });
        Ok(())
    }

    async fn capture(&mut self) -> anyhow::Result<(Image, Memory)> {
        let (leader, mut threads) = (self.tracee(self.pid)?, Vec::new());
        let state = process::capture(&leader).await?;
        for tid in self.tids() {
            self.leave_stub(tid)?;
            let own = self.thread(tid)?;
            let captured = thread::capture(own.tracee(), tid).await?;
            threads.push(ThreadImage {
                rseq: own.rseq,
                wait: own.owed,
                usage: own.tally.of_thread(&own.caller.tracee),
                ..captured
            });
        }
        threads.sort_by_key(|thread| thread.tid != self.pid);
        let regions = memory::regions(&leader)?;
        let mappings = regions.iter().map(|region| self.describe(region)).collect::<anyhow::Result<_>>()?;
        let (usage, last_readings) = (self.meter(Meter::all), self.session.clock.last_readings());
        let image = Image {
            pid: self.pid,
            mappings,
            inheritance: None,
            vdso: self.vdso.clone(),
            state,
            threads,
            usage,
            last_readings,
        };
        Ok((image, memory::own_pages(&leader, &regions)?))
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
