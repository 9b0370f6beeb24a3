//! The memory that a family has in common, as it was when one of them left.
//!
//! A snapshot is a real process, since nothing else keeps frames from changing. It is made a stranger to the job: the
//! child of none of its processes, in a session of its own, with no descriptor, no file and no command line.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io;
use std::sync::Arc;

use anyhow::{Context, ensure};
use roam_image::script::Script;
use roam_image::{family, memory, process};
use roam_net::stock::{Place, Stock};
use roam_os::procfs::Stat;
use roam_os::tracee::{Bell, Frozen, Tracee};
use roam_protocol::Pid;
use roam_protocol::image::{Image, Inheritance, Template};
use roam_protocol::ranges::{self, Ranges};
use tokio::task::spawn_blocking;

use crate::job::Job;

/// Pages in other frames are compared byte by byte if they are this many, and a sample says that it will pay.
const COMPARED_FROM_BYTES: u64 = 1 << 20;
const SAMPLES: u64 = 16;
/// Only two of a family were born before its memory was put into huge pages.
const COMPARISONS_BEFORE_TWIN: u32 = 3;

pub struct Snapshot {
    process: Frozen,
    template: Template,
    /// Hosts can fetch it for as long as this is held.
    _stock: Arc<Stock>,
    /// Another frozen process, and the pages in which it has the same bytes in other frames.
    twin: RefCell<Option<(Frozen, Ranges)>>,
    comparisons: Cell<u32>,
}

impl Snapshot {
    pub async fn take(job: &Job, leader: &Tracee, image: &Image, common: Ranges) -> anyhow::Result<Self> {
        let (process, ranges) = freeze(job, leader, image, &common).await?;
        let place = Place::pages(memory_of(&process.0)?, &ranges);
        let stock = Arc::new(spawn_blocking(|| Stock::of(place)).await??);
        job.files.serve(&stock);
        let template = Template { pid: Pid(process.0.tid()), contents: stock.id, ranges };
        Ok(Self { process, template, _stock: stock, twin: RefCell::default(), comparisons: Cell::new(0) })
    }

    /// Those of `candidates` that the parked `leader` has in common with it.
    pub async fn inheritance(
        &self,
        job: &Job,
        leader: &Tracee,
        image: &Image,
        candidates: &Ranges,
    ) -> anyhow::Result<Inheritance> {
        let mut others = ranges::intersect(candidates, &self.template.ranges);
        let mut same = match &*self.twin.borrow() {
            Some((twin, ranges)) => {
                family::same_pages(leader, &twin.0, &ranges::intersect(&others, ranges)).unwrap_or_default()
            }
            None => Ranges::new(),
        };
        others = ranges::subtract(&others, &same);
        same = ranges::unite(&same, &family::same_pages(leader, &self.process.0, &others)?);

        let equal = self.compare(leader, ranges::subtract(&others, &same)).await?;
        same = ranges::unite(&same, &equal);
        if 2 * ranges::bytes(&equal) >= self.template.contents.len {
            self.comparisons.update(|count| count + 1);
            if self.comparisons.get() == COMPARISONS_BEFORE_TWIN && !job.has_subreaper.get() {
                self.twin.replace(freeze(job, leader, image, &same).await.ok());
            }
        }
        Ok(Inheritance { template: self.template.clone(), ranges: same })
    }

    async fn compare(&self, leader: &Tracee, ranges: Ranges) -> io::Result<Ranges> {
        if ranges::bytes(&ranges) < COMPARED_FROM_BYTES {
            return Ok(Ranges::new());
        }
        let (one, other, sample) = (memory_of(leader)?, memory_of(&self.process.0)?, family::sample(&ranges, SAMPLES));
        if 4 * ranges::bytes(&family::equal_pages(&one, &other, &sample)?) < ranges::bytes(&sample) {
            return Ok(Ranges::new());
        }
        spawn_blocking(move || family::equal_pages(&one, &other, &ranges)).await?
    }
}

fn memory_of(thread: &Tracee) -> io::Result<File> {
    File::open(format!("/proc/{}/mem", thread.live_tid()?))
}

/// A frozen fork of `leader`, and those of `wanted` that it has.
async fn freeze(job: &Job, leader: &Tracee, image: &Image, wanted: &Ranges) -> anyhow::Result<(Frozen, Ranges)> {
    let process = fork_orphan(job, leader).await?;
    let ranges = family::same_pages(leader, &process.0, wanted)?;
    estrange(&process.0, image, &ranges).await?;
    Ok((process, ranges))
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
