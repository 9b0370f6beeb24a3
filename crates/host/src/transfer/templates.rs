//! Frozen processes that hold what a family has in common. Its bodies are forks of one, and so share those pages in RAM.
//!
//! A *snapshot* is the same for a family that was born here. It is forked from a body and wears its filters, so it only feeds templates.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use roam_image::script::Script;
use roam_image::{family, memory};
use roam_net::blob::{Blob, Place};
use roam_os::huge::{self, Gatherer};
use roam_os::tracee::{Frozen, Tracee, Wakeup};
use roam_protocol::Pid;
use roam_protocol::image::{self, Audience, FileId, Image};
use roam_protocol::ranges::{self, Ranges};
use rustix::rand::{GetRandomFlags, getrandom};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::Instant;

use super::fetcher::Fetcher;
use crate::sandbox::{Caller, Sandbox};

/// How long a template that shares little with any body waits for the next.
const LINGER: Duration = Duration::from_secs(5);
/// A snapshot's PID is one of these, which every kernel allows. If home has given it to a body, a move is made whole instead.
const SNAPSHOT_PIDS: Range<u16> = 16 << 10..32 << 10;
const FORK: [u64; 5] = [(libc::CLONE_FILES | libc::CLONE_PARENT) as u64, 0, 0, 0, 0];

#[derive(Default)]
pub struct Templates {
    fetched: RefCell<HashMap<FileId, Rc<OnceCell<Rc<Template>>>>>,
    snapshots: RefCell<HashMap<FileId, Rc<Template>>>,
}

pub struct Template {
    pub description: image::Template,
    /// That of the description, unless a snapshot here has that.
    pid: Pid,
    process: Frozen,
    blob: Arc<Blob>,
    /// Held while it runs a script.
    turn: Mutex<()>,
    used: Cell<Instant>,
}

impl Templates {
    pub async fn get(
        &self,
        sandbox: &Sandbox,
        fetcher: &Fetcher,
        description: &image::Template,
    ) -> anyhow::Result<Rc<Template>> {
        let place = self.fetched.borrow_mut().entry(description.contents).or_default().clone();
        let snapshot = self.snapshots.borrow().get(&description.contents).cloned();
        let template = place.get_or_try_init(|| Template::make(sandbox, fetcher, description, snapshot)).await;
        template.cloned().context("fetching the memory that it shares with its family")
    }

    /// Of those `candidates` that the frozen body with this image shares with others.
    pub async fn take_snapshot(
        &self,
        sandbox: &Sandbox,
        leader: &Tracee,
        image: &Image,
        candidates: &Ranges,
    ) -> anyhow::Result<Rc<Template>> {
        ensure!(!sandbox.is_full(), "the job has as many PIDs as a host allows");
        let (common, pid, secret) = (family::shared_pages(leader, candidates)?, random_pid()?, random()?);
        let process = Frozen(sandbox.clone_task(leader, FORK, pid, &Wakeup::default()).await?.tracee.clone());
        let (ranges, mut script) = (family::same_pages(leader, &process.0, &common)?, Script::default());
        let is_needed = |range: &Range<u64>| !ranges::intersect(std::slice::from_ref(range), &ranges).is_empty();
        memory::unmap_all_but(&mut script, image.mappings.iter().map(|it| it.range.clone()).filter(is_needed));
        script.run(&process.0).await?;
        let place = Place::pages(process.0.task()?.memory()?, &ranges);
        let blob = Arc::new(tokio::task::spawn_blocking(move || Blob::of(place, Audience::Job(secret))).await??);
        let snapshot = Template::new(image::Template { pid, contents: blob.id, ranges }, pid, process, blob);
        self.snapshots.borrow_mut().insert(snapshot.blob.id, snapshot.clone());
        Ok(snapshot)
    }

    pub fn has_asked_for(&self, id: FileId) -> bool {
        self.fetched.borrow().contains_key(&id)
    }

    pub fn blob(&self, id: FileId) -> Option<Arc<Blob>> {
        let fetched = || self.fetched.borrow().get(&id)?.get().cloned();
        self.snapshots.borrow().get(&id).cloned().or_else(fetched).map(|template| template.blob.clone())
    }

    pub fn sweep(&self, fetcher: &Fetcher) {
        self.discard(fetcher, |template| {
            if template.used.get().elapsed() > LINGER && (Rc::strong_count(template) > 1 || template.is_shared()) {
                template.used.set(Instant::now());
            }
            template.used.get().elapsed() > LINGER || template.tracee().has_final_status()
        });
    }

    /// A template has its snapshot's PID, which home may have given to another process since.
    pub fn give_up_pid(&self, fetcher: &Fetcher, pid: Pid) {
        self.discard(fetcher, |template| {
            template.pid == pid && template.tracee().signal_process(libc::SIGKILL).is_ok()
        });
    }

    fn discard(&self, fetcher: &Fetcher, is_over: impl Fn(&Rc<Template>) -> bool) {
        let stays = |template: &Rc<Template>| {
            !is_over(template) || {
                fetcher.withdraw(&template.blob);
                false
            }
        };
        self.snapshots.borrow_mut().retain(|_, snapshot| stays(snapshot));
        self.fetched.borrow_mut().retain(|_, place| place.get().map_or(Rc::strong_count(place) > 1, stays));
    }
}

impl Template {
    fn new(description: image::Template, pid: Pid, process: Frozen, blob: Arc<Blob>) -> Rc<Self> {
        Rc::new(Self { description, pid, process, blob, turn: Mutex::new(()), used: Cell::new(Instant::now()) })
    }

    async fn make(
        sandbox: &Sandbox,
        fetcher: &Fetcher,
        description: &image::Template,
        snapshot: Option<Rc<Self>>,
    ) -> anyhow::Result<Rc<Self>> {
        let pid = if snapshot.is_some() { random_pid()? } else { description.pid };
        let process = Frozen(sandbox.fork_body(pid, &Wakeup::default()).await?.tracee.clone());
        let mut script = Script::default();
        family::map_template(&mut script);
        script.run(&process.0).await?;
        let memory = File::options().read(true).write(true).open(format!("/proc/{}/mem", process.0.live_tid()?))?;
        let blob = Arc::new(Blob::empty(description.contents, Place::pages(memory.try_clone()?, &description.ranges))?);
        // Huge pages are made ahead of the bytes that will fill them. The kernel wants one small page in each first.
        let (blocks, gatherer) = (huge::blocks(&description.ranges), Gatherer::of(process.0.live_tid()?)?);
        blocks.iter().try_for_each(|block| memory.write_all_at(&[0], *block))?;
        let gathered = tokio::task::spawn_blocking(move || blocks.iter().for_each(|block| _ = gatherer.gather(*block)));
        match snapshot {
            Some(snapshot) => {
                while blob.filled() < blob.id.len {
                    blob.store(blob.filled(), snapshot.blob.load(blob.filled()).await?).await?;
                }
            }
            None => fetcher.fill(&blob).await?,
        }
        gathered.await?;
        fetcher.offer(&blob);
        Ok(Self::new(description.clone(), pid, process, blob))
    }

    /// A body is leaving with it.
    pub fn offer(&self, fetcher: &Fetcher) {
        self.used.set(Instant::now());
        fetcher.offer(&self.blob);
    }

    pub fn tracee(&self) -> &Tracee {
        &self.process.0
    }

    /// If bodies do not share it, it mostly takes memory that nobody has reserved.
    fn is_shared(&self) -> bool {
        family::is_mostly_shared(self.tracee(), &self.description.ranges)
    }

    /// A parked body that has all the template's pages.
    pub async fn fork_body(&self, sandbox: &Sandbox, pid: Pid, wakeup: &Wakeup) -> anyhow::Result<Rc<Caller>> {
        self.used.set(Instant::now());
        let _turn = self.turn.lock().await;
        sandbox.clone_task(self.tracee(), FORK, pid, wakeup).await
    }
}

fn random_pid() -> anyhow::Result<Pid> {
    Ok(Pid((SNAPSHOT_PIDS.start + u16::from_le_bytes(random()?) % SNAPSHOT_PIDS.len() as u16).into()))
}

fn random<const LEN: usize>() -> anyhow::Result<[u8; LEN]> {
    let mut bytes = [0; LEN];
    getrandom(&mut bytes, GetRandomFlags::empty())?;
    Ok(bytes)
}
