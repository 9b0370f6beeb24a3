//! The memory that a family has in common, as it was when one of them left.
//!
//! A snapshot is a real process, since nothing else keeps frames from changing. It is made a stranger to the job: the
//! child of none of its processes, in a session of its own, with no descriptor, no file and no command line.

use std::fs::File;
use std::io;
use std::sync::Arc;

use anyhow::{Context, ensure};
use roam_image::script::Script;
use roam_image::{family, memory, process};
use roam_net::blob::{Blob, Place};
use roam_net::changes;
use roam_net::pages::Memory;
use roam_os::locked::Locked;
use roam_os::procfs::Stat;
use roam_os::tracee::{Frozen, Tracee, Wakeup};
use roam_protocol::Pid;
use roam_protocol::image::{Backing, Image, Inheritance, Mapping, Template, Trait};
use roam_protocol::link::Change;
use roam_protocol::ranges::{self, Ranges};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::job::Job;

/// Pages in other frames are compared byte by byte if they are this many, and a sample says that it will pay.
const COMPARED_FROM_BYTES: u64 = 1 << 20;
const SAMPLES: u64 = 16;
const MOST_COPIED_BYTES: u64 = changes::MOST_BYTES;
const ADOPTS_ORPHANS: &str = "a process of the job adopts orphans";

pub struct Snapshot {
    template: Template,
    /// The template's pages that no body inherits: those that the first fork had changed, and the libraries' data. Its siblings' will
    /// be much like them. The snapshot holds copies, since it must keep no file.
    copied: Ranges,
    holder: Locked<Arc<Holder>>,
    /// Held by a fork that has most pages in other frames, so that its siblings wait until the snapshot has followed it.
    following: Mutex<()>,
}

struct Holder {
    process: Frozen,
    /// That of the member of the family from which it was forked.
    birth: u32,
    /// Hosts can fetch it for as long as this is held.
    _blob: Arc<Blob>,
}

/// A parked process that is about to leave home.
#[derive(Clone, Copy)]
pub struct Departing<'a> {
    pub job: &'a Job,
    pub leader: &'a Tracee,
    pub image: &'a Image,
    pub birth: u32,
}

impl Snapshot {
    pub async fn take(departing: Departing<'_>, own: &Ranges, common: Ranges) -> anyhow::Result<Self> {
        let process = fork_orphan(departing.job, departing.leader).await?;
        let shared = family::same_pages(departing.leader, &process.0, &common)?;
        // The stack has the command line.
        let others = departing.image.mappings.iter().filter(|mapping| !mapping.traits.contains(&Trait::GrowsDown));
        let others = ranges::intersect(&Vec::from_iter(others.map(|mapping| mapping.range.clone())), &memory::EXTENTS);
        let mut copied = ranges::subtract(&ranges::intersect(own, &others), &shared);
        // A host keeps a template only while its bodies share most of it.
        if ranges::bytes(&copied) > MOST_COPIED_BYTES.min(ranges::bytes(&shared) / 2) {
            copied.clear();
        }
        let (ranges, from, memory) =
            (ranges::union(&shared, &copied), memory_of(departing.leader)?, memory_of(&process.0)?);
        isolate(&process.0, departing.image, &shared, &copied).await?;
        let audience = departing.job.files.audiences.job();
        let (all, missing) = (ranges.clone(), copied.clone());
        let complete = move || {
            family::copy_pages(&from, &memory, &missing)?;
            Blob::of(Place::pages(memory, &all), audience)
        };
        let blob = spawn_blocking(complete).await??;
        let template = Template { pid: Pid(process.0.tid()), contents: blob.id, ranges };
        Ok(Self { template, copied, holder: Holder::new(departing, process, blob).into(), following: Mutex::new(()) })
    }

    /// Those of `candidates` that the fork has in common with it.
    pub async fn inheritance(&self, departing: Departing<'_>, candidates: &Ranges) -> anyhow::Result<Inheritance> {
        let candidates = ranges::intersect(candidates, &self.template.ranges);
        let look = || {
            let holder = self.holder.borrow().clone();
            family::same_pages(departing.leader, &holder.process.0, &candidates).map(|same| (holder, same))
        };
        let ((mut holder, mut same), mut _turn) = (look()?, None);
        if 2 * (ranges::bytes(&candidates) - ranges::bytes(&same)) >= self.inheritable_bytes() {
            _turn = Some(self.following.lock().await);
            (holder, same) = look()?;
        }
        let equal = holder.compare(departing.leader, ranges::subtract(&candidates, &same)).await?;
        let ranges = ranges::union(&same, &equal);
        // Its younger siblings will have these frames too, and comparing frames is a hundred times faster.
        if 2 * ranges::bytes(&equal) >= self.inheritable_bytes() && departing.birth > holder.birth {
            match self.follow(departing, &holder, &ranges).await {
                Ok(holder) => drop(self.holder.replace(holder)),
                Err(error) => tracing::debug!("the snapshot keeps its frames: {error:#}"),
            }
        }
        let pid = Pid(self.holder.borrow().process.0.tid());
        Ok(Inheritance { template: Template { pid, ..self.template.clone() }, ranges })
    }

    /// Packs what it can of a parked fork's own pages into `room_bytes`. Returns the rest too.
    pub async fn changes(&self, mut pages: Memory, room_bytes: u64) -> io::Result<(Vec<Change>, Memory)> {
        let holder = self.holder.borrow().clone();
        let common = Memory::new(memory_of(&holder.process.0)?, self.template.ranges.clone());
        spawn_blocking(move || Ok((changes::take(&mut pages, &common, room_bytes as usize)?, pages))).await?
    }

    /// It takes little memory of its own, since the family still has those pages at home.
    pub fn is_shared(&self) -> bool {
        family::is_mostly_shared(&self.holder.borrow().process.0, &self.inheritable())
    }

    pub fn inheritable_bytes(&self) -> u64 {
        self.template.contents.len - ranges::bytes(&self.copied)
    }

    fn inheritable(&self) -> Ranges {
        ranges::subtract(&self.template.ranges, &self.copied)
    }

    /// The same bytes in a fork of the fork, which has most of them already: those of `equal`.
    async fn follow(&self, departing: Departing<'_>, old: &Holder, equal: &Ranges) -> anyhow::Result<Arc<Holder>> {
        let Template { contents, ranges, .. } = &self.template;
        ensure!(
            ranges::subtract(&self.inheritable(), &family::inheritable(departing.image)).is_empty(),
            "its mappings have changed"
        );
        let process = fork_orphan(departing.job, departing.leader).await?;
        let missing = ranges::subtract(ranges, &family::same_pages(departing.leader, &process.0, equal)?);
        let missing = ranges::union(&missing, &self.copied);
        let (from, memory) = (memory_of(&old.process.0)?, memory_of(&process.0)?);
        isolate(&process.0, departing.image, &self.inheritable(), &self.copied).await?;
        let memory = spawn_blocking(move || family::copy_pages(&from, &memory, &missing).map(|()| memory)).await??;
        Ok(Holder::new(departing, process, Blob::whole(*contents, Place::pages(memory, ranges))))
    }
}

impl Holder {
    fn new(departing: Departing, process: Frozen, blob: Blob) -> Arc<Self> {
        let blob = Arc::new(blob);
        departing.job.files.serve(&blob);
        Arc::new(Self { process, birth: departing.birth, _blob: blob })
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
    thread.task()?.memory()
}

/// Forks through an intermediate process that dies at once. Neither sends the program a SIGCHLD, or is seen by its `wait`.
async fn fork_orphan(job: &Job, leader: &Tracee) -> anyhow::Result<Frozen> {
    ensure!(!job.has_subreaper.get(), ADOPTS_ORPHANS);
    let fork = async |parent: &Tracee, flags: i32| {
        let mut script = Script::default();
        script.call(libc::SYS_clone, &[flags as u64]);
        let child = Frozen(job.tracer.claim(script.run(parent).await?.born.context("no child")?, &Wakeup::default()));
        child.0.stop().await?;
        child.0.set_options(roam_os::tracer::OPTIONS)?;
        anyhow::Ok(child)
    };
    let intermediate = fork(leader, libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_FS).await?;
    let (orphan, tracee) = (fork(&intermediate.0, 0).await, intermediate.0.clone());
    drop(intermediate);
    while tracee.stop().await.is_ok() {}
    reap(job, leader, tracee.tid()).await?;
    let orphan = orphan?;
    if job.record(Pid(Stat::of_thread(orphan.0.tid())?.parent())).is_some() {
        job.has_subreaper.set(true);
    }
    ensure!(!job.has_subreaper.get(), ADOPTS_ORPHANS);
    Ok(orphan)
}

/// The kernel counts the intermediate process among the children of `parent`, so its account from before is kept.
async fn reap(job: &Job, parent: &Tracee, intermediate: i32) -> io::Result<()> {
    let mut script = Script::default();
    let (before, after) = (script.room(18), script.room(18));
    script.call(libc::SYS_getrusage, &[libc::RUSAGE_CHILDREN as u64, before]);
    script.attempt(libc::SYS_wait4, &[intermediate as u64, 0, libc::__WCLONE as u32 as u64]);
    script.call(libc::SYS_getrusage, &[libc::RUSAGE_CHILDREN as u64, after]);
    let results = script.run(parent).await?;
    if let Some(record) = job.record(Pid(parent.tid())) {
        record.children.borrow_mut().reaped_intermediate(results.words(before), results.words(after));
    }
    Ok(())
}

async fn isolate(snapshot: &Tracee, image: &Image, ranges: &Ranges, copied: &Ranges) -> io::Result<()> {
    let mut script = Script::default();
    let (name, root, program) = (script.text("roam-snapshot"), script.text("/"), script.text("/bin/true"));
    script.call(libc::SYS_close_range, &[0, u32::MAX.into(), 0]);
    script.call(libc::SYS_setsid, &[]);
    script.call(libc::SYS_prctl, &[libc::PR_SET_NAME as u64, name]);
    script.attempt(libc::SYS_chdir, &[root]);
    let is_needed = |range: &std::ops::Range<u64>| !ranges::intersect(std::slice::from_ref(range), ranges).is_empty();
    memory::unmap_all_but(&mut script, image.mappings.iter().map(|mapping| mapping.range.clone()).filter(is_needed));
    for range in copied.iter().cloned() {
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        memory::map(&mut script, &Mapping { range, protection, backing: Backing::Anonymous, traits: Vec::new() }, -1);
    }
    // It outlives the family by a moment, in which the program's file would refuse to be overwritten. Naming another
    // takes a capability, which a user namespace gives.
    script.attempt(libc::SYS_open, &[program, libc::O_RDONLY as u64]);
    script.attempt(libc::SYS_unshare, &[libc::CLONE_NEWUSER as u64]);
    process::name_program(&mut script, &image.state, 0);
    script.attempt(libc::SYS_close, &[0]);
    script.run(snapshot).await.map(drop)
}
