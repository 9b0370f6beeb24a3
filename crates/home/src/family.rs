//! A process and its forks, and the snapshot of the memory that they have in common: see `roam_image::family`.
//!
//! The snapshot is a real process, since nothing else keeps frames from changing. It is made a stranger to the job: the
//! child of none of its processes, in a session of its own, with no descriptor, no file and no command line.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use roam_image::script::Script;
use roam_image::{family, memory, process};
use roam_net::pages::Memory;
use roam_net::stock::{Place, Stock};
use roam_os::procfs::Stat;
use roam_os::tracee::{Bell, Frozen, Tracee};
use roam_protocol::Pid;
use roam_protocol::image::{Image, Inheritance, Template};
use roam_protocol::ranges::{self, Ranges};
use tokio::sync::Mutex;

use crate::job::Job;

/// Less than this is sent sooner than a snapshot is made.
const WORTHWHILE_BYTES: u64 = 1 << 20;
/// The snapshot is made anew when the family has this part of its size in common besides.
const STALE_DIVISOR: u64 = 8;
const LINGER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Family {
    forks: Cell<u32>,
    /// Locked while a snapshot is being made, so that siblings who leave together wait for the same.
    estate: Mutex<Estate>,
}

#[derive(Default)]
struct Estate {
    latest: Option<Rc<Snapshot>>,
    /// Those that have left with most of the latest snapshot, and when the last did.
    heirs: u32,
    inherited: Option<Instant>,
    /// A parent that prepares fresh data for each child gains nothing. After each snapshot that had only one heir,
    /// four times as many leave without a new one.
    misses: u32,
    passed_over: u32,
}

impl Estate {
    fn may_renew(&mut self) -> bool {
        let misses = if self.heirs == 1 { self.misses + 1 } else { 0 };
        self.passed_over += 1;
        if self.passed_over < 4u32.saturating_pow(misses) {
            return false;
        }
        *self = Self { misses, ..Self::default() };
        true
    }
}

pub struct Snapshot {
    process: Frozen,
    template: Template,
    /// Hosts can fetch it for as long as this is held.
    _stock: Arc<Stock>,
}

impl Family {
    pub fn fork(self: &Rc<Self>) -> Rc<Self> {
        self.forks.update(|forks| forks.saturating_add(1));
        self.clone()
    }

    /// Takes out of `pages` what a host can get from a snapshot, and returns that snapshot, to be kept
    /// until the move is over. `leader` is parked.
    pub async fn share(
        self: &Rc<Self>,
        job: &Job,
        leader: &Tracee,
        image: &mut Image,
        pages: &mut Memory,
    ) -> anyhow::Result<Option<Rc<Snapshot>>> {
        let candidates = family::candidates(image, pages);
        // An only child would gain nothing, and its host would hold its memory twice.
        if self.forks.get() < 2 || ranges::bytes(&candidates) < WORTHWHILE_BYTES {
            return Ok(None);
        }
        let mut estate = self.estate.lock().await;
        let inherit = |snapshot: &Rc<Snapshot>| {
            family::inheritance(leader, &candidates, &snapshot.process.0, &snapshot.template).ok()
        };
        let mut inheritance = estate.latest.as_ref().and_then(inherit);
        let inherited = inheritance.as_ref().map_or(&[][..], |inheritance| &inheritance.ranges);
        let besides = family::shared_pages(leader, &ranges::subtract(&candidates, inherited))?;
        if ranges::bytes(&besides) >= WORTHWHILE_BYTES.max(ranges::bytes(inherited) / STALE_DIVISOR)
            && !job.has_subreaper.get()
            && estate.may_renew()
        {
            let common = family::shared_pages(leader, &candidates)?;
            let snapshot = estate.latest.insert(Rc::new(Snapshot::take(job, leader, image, common).await?));
            tokio::task::spawn_local(retire(Rc::downgrade(self), Rc::downgrade(snapshot)));
            inheritance = inherit(snapshot);
        }
        // For less, its host would fetch and keep more than it is spared.
        let is_worthwhile =
            |inheritance: &Inheritance| 2 * ranges::bytes(&inheritance.ranges) >= inheritance.template.contents.len;
        Ok(inheritance.filter(is_worthwhile).and_then(|inheritance| {
            family::bequeath(image, pages, inheritance);
            (estate.heirs, estate.inherited) = (estate.heirs.saturating_add(1), Some(Instant::now()));
            estate.latest.clone()
        }))
    }
}

/// Lets a snapshot go once nobody has left with it for a while, since the family may long have freed those pages.
async fn retire(family: Weak<Family>, snapshot: Weak<Snapshot>) {
    loop {
        tokio::time::sleep(LINGER / 4).await;
        let (Some(family), Some(snapshot)) = (family.upgrade(), snapshot.upgrade()) else { return };
        let mut estate = family.estate.lock().await;
        if estate.inherited.is_none_or(|inherited| inherited.elapsed() > LINGER) {
            estate.latest.take_if(|latest| Rc::ptr_eq(latest, &snapshot));
        }
    }
}

impl Snapshot {
    async fn take(job: &Job, leader: &Tracee, image: &Image, common: Ranges) -> anyhow::Result<Self> {
        let process = fork_orphan(job, leader).await?;
        let (tracee, pid) = (&process.0, Pid(process.0.tid()));
        let ranges = family::same_pages(leader, tracee, &common)?;
        let memory = File::open(format!("/proc/{pid}/mem"))?;
        estrange(tracee, image, &ranges).await?;
        let place = Place::pages(memory, &ranges);
        let stock = Arc::new(tokio::task::spawn_blocking(|| Stock::of(place)).await??);
        job.files.serve(&stock);
        Ok(Self { process, template: Template { pid, contents: stock.id, ranges }, _stock: stock })
    }
}

/// Forks through a go-between that dies at once. Neither sends the program a SIGCHLD, or is seen by its `wait`.
async fn fork_orphan(job: &Job, leader: &Tracee) -> anyhow::Result<Frozen> {
    let fork = async |parent: &Tracee, flags: i32| {
        let mut script = Script::default();
        script.call(libc::SYS_clone, &[flags as u64]);
        let child = Frozen(job.tracer.claim(script.run(parent).await?.born.context("no child")?, &Bell::default()));
        child.0.stop().await?;
        child.0.set_options(roam_os::tracer::OPTIONS)?;
        anyhow::Ok(child)
    };
    let go_between = fork(leader, libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_FS).await?;
    let (orphan, tracee) = (fork(&go_between.0, 0).await, go_between.0.clone());
    drop(go_between);
    while tracee.stop().await.is_ok() {}
    Script::one(leader, libc::SYS_wait4, &[tracee.tid() as u64, 0, libc::__WCLONE as u32 as u64]).await?;
    let orphan = orphan?;
    if job.record(Pid(Stat::of_thread(orphan.0.tid())?.parent())).is_some() {
        job.has_subreaper.set(true);
    }
    ensure!(!job.has_subreaper.get(), "a process of the job adopts orphans");
    Ok(orphan)
}

async fn estrange(snapshot: &Tracee, image: &Image, ranges: &Ranges) -> io::Result<()> {
    let mut script = Script::default();
    let (name, root, program) = (script.text("roam-snapshot"), script.text("/"), script.text("/bin/true"));
    script.call(libc::SYS_close_range, &[0, u32::MAX.into(), 0]);
    script.call(libc::SYS_setsid, &[]);
    script.call(libc::SYS_prctl, &[libc::PR_SET_NAME as u64, name]);
    script.attempt(libc::SYS_chdir, &[root]);
    let is_needed = |range: &std::ops::Range<u64>| !ranges::intersect(std::slice::from_ref(range), ranges).is_empty();
    memory::unmap_all_but(&mut script, image.mappings.iter().map(|mapping| mapping.range.clone()).filter(is_needed));
    // It outlives the family by a moment, in which the program's file would refuse to be overwritten. Naming another
    // takes a capability, which a user namespace gives.
    script.attempt(libc::SYS_open, &[program, libc::O_RDONLY as u64]);
    script.attempt(libc::SYS_unshare, &[libc::CLONE_NEWUSER as u64]);
    process::name_program(&mut script, &image.state, 0);
    script.attempt(libc::SYS_close, &[0]);
    script.run(snapshot).await.map(drop)
}
