//! A process and its forks, and when to take a snapshot of the memory that they have in common: see `roam_image::family`.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use roam_image::family;
use roam_net::pages::Memory;
use roam_os::huge::{self, Gatherer};
use roam_os::locked::Locked;
use roam_os::maps;
use roam_os::procfs::Stat;
use roam_os::task::Task;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::{Image, Inheritance};
use roam_protocol::ranges::{self, Ranges};
use tokio::sync::Mutex;

use super::snapshot::{Departing, Snapshot};
use super::template_copy::{InheritedPages, TemplateCopy};
use crate::job::Job;
use crate::record::Record;

/// Less than this is sent sooner than a snapshot is made.
const WORTHWHILE_BYTES: u64 = 1 << 20;
/// The snapshot is made anew when the family has this part of its size in common besides.
const STALE_DIVISOR: u64 = 8;
const LINGER: Duration = Duration::from_secs(30);
/// A smaller process comes home whole.
const COPIED_FROM_BYTES: u64 = 16 << 20;
/// A parent of this size is put into huge pages, for at most so long.
const GATHERED_FROM_BYTES: u64 = 16 << 20;
const GATHERING_PATIENCE: Duration = Duration::from_secs(4);
/// Time enough for it to fork again afterwards.
const NEXT_FORK: Duration = Duration::from_millis(300);

/// One process's part in its family.
#[derive(Default)]
pub struct Member {
    family: Arc<Family>,
    /// How many forks there had been, with its own.
    birth: u32,
    has_been_frozen: bool,
}

#[derive(Default)]
struct Family {
    forks: Locked<u32>,
    /// The size of the parent that was last put into huge pages.
    gathered_bytes: Locked<u64>,
    /// Locked while a snapshot is being made, so that siblings who leave together wait for the same.
    snapshots: Mutex<Snapshots>,
    copy: TemplateCopy,
}

#[derive(Default)]
struct Snapshots {
    latest: Option<Arc<Snapshot>>,
    /// Those that have left with most of the latest snapshot, and when the last did.
    users: u32,
    inherited: Option<Instant>,
    /// A parent that prepares fresh data for each child gains nothing. After each snapshot that had only one fork,
    /// four times as many leave without a new one.
    misses: u32,
    passed_over: u32,
}

impl Snapshots {
    fn may_renew(&mut self) -> bool {
        // The fork that took it may have yet to be counted.
        let misses = if self.users.max(self.latest.is_some().into()) == 1 { self.misses + 1 } else { 0 };
        self.passed_over += 1;
        if self.passed_over < 4u32.saturating_pow(misses) {
            return false;
        }
        *self = Self { misses, ..Self::default() };
        true
    }
}

impl Member {
    pub fn fork(&self) -> Self {
        self.family.forks.update(|forks| forks.saturating_add(1));
        Self { family: self.family.clone(), birth: self.family.forks.get(), has_been_frozen: false }
    }

    /// To be called at each freeze. Says whether it could come home without the pages that its host has in a snapshot. Only its
    /// first move does so, which is from where it was born, and so a failure is not repeated.
    pub fn may_inherit_at_home(&mut self, job: &Job, resident_bytes: u64) -> bool {
        let has_no_snapshot_here = || self.family.snapshots.try_lock().is_ok_and(|it| it.inherited.is_none());
        // The copy may be twice as large as the process.
        let has_room = || job.balancer.consult(|policy, _| policy.spare_home_bytes() / 4 > resident_bytes);
        !std::mem::replace(&mut self.has_been_frozen, true)
            && self.birth > 0
            && resident_bytes >= COPIED_FROM_BYTES
            && has_no_snapshot_here()
            && !job.balancer.is_directed
            && has_room()
    }

    /// What a host has left out of this image.
    pub fn inherited_pages(&self, image: &Image, resident_bytes: u64) -> anyhow::Result<Option<InheritedPages>> {
        let Some(Inheritance { template, ranges }) = image.inheritance.clone() else { return Ok(None) };
        anyhow::ensure!(template.contents.len / 3 <= resident_bytes, "its family's memory is too large to copy");
        let ranges = ranges::intersect(&ranges, &family::inheritable(image));
        Ok(Some(InheritedPages { copy: self.family.copy.clone(), template, ranges }))
    }

    /// To be called while `parent` is stopped in a fork. One that has two children who have not exec'd will have many, and
    /// each would cost home 0.2 s for every GB that it has in small pages.
    pub async fn gather(&self, job: &Job, parent: Pid) {
        if Arc::strong_count(&self.family) < 3 {
            return;
        }
        let bytes = Stat::of_thread(parent.0).map_or(0, |stat| stat.resident_bytes());
        // The two keep the small pages.
        let has_room =
            || !job.balancer.is_directed && job.balancer.consult(|policy, _| policy.spare_home_bytes() > 2 * bytes);
        if bytes >= GATHERED_FROM_BYTES.max(2 * self.family.gathered_bytes.get()) && has_room() {
            self.family.gathered_bytes.set(bytes);
            // A parent must be free to hear of a lost child.
            let is_away = |record: &Arc<Record>| record.parent == Some(parent) && record.is_away();
            let has_child_away = job.processes.all().iter().any(is_away);
            if !has_child_away && let Ok(gatherer) = Gatherer::of(parent.0) {
                job.balancer.tell(|policy, now| policy.keep_forks(parent, now + 2 * GATHERING_PATIENCE));
                let _ = tokio::task::spawn_blocking(move || gather(parent, &gatherer)).await;
                job.balancer.tell(|policy, now| policy.keep_forks(parent, now + NEXT_FORK));
            }
        }
    }

    /// Takes out of `pages` what a host can get from a snapshot, and returns that snapshot, to be kept
    /// until the move is over. `leader` is parked.
    pub async fn share(
        &self,
        job: &Job,
        leader: &Tracee,
        image: &mut Image,
        pages: &mut Memory,
    ) -> anyhow::Result<Option<Arc<Snapshot>>> {
        let candidates = family::candidates(image, pages);
        // An only child would gain nothing, and its host would hold its memory twice.
        if self.family.forks.get() < 2 || ranges::bytes(&candidates) < WORTHWHILE_BYTES {
            return Ok(None);
        }
        let departing = Departing { job, leader, image, birth: self.birth };
        let Some((snapshot, inheritance)) = self.inherit(departing, &candidates, &pages.ranges).await? else {
            return Ok(None);
        };
        // For less, its host would fetch and keep more than it is spared.
        if 2 * ranges::bytes(&inheritance.ranges) < snapshot.inheritable_bytes() {
            return Ok(None);
        }
        family::bequeath(image, pages, inheritance);
        let mut snapshots = self.family.snapshots.lock().await;
        (snapshots.users, snapshots.inherited) = (snapshots.users.saturating_add(1), Some(Instant::now()));
        Ok(Some(snapshot))
    }

    /// From the latest snapshot, or from a new one if that is stale. Siblings compare themselves with it side by side.
    async fn inherit(
        &self,
        departing: Departing<'_>,
        candidates: &Ranges,
        own: &Ranges,
    ) -> anyhow::Result<Option<(Arc<Snapshot>, Inheritance)>> {
        let Departing { job, leader, .. } = departing;
        loop {
            let latest = self.family.snapshots.lock().await.latest.clone();
            let inheritance = match &latest {
                Some(snapshot) => snapshot.inheritance(departing, candidates).await.ok(),
                None => None,
            };
            let inherited = inheritance.as_ref().map_or(&[][..], |inheritance| &inheritance.ranges);
            let besides = family::shared_pages(leader, &ranges::subtract(candidates, inherited))?;
            if ranges::bytes(&besides) < WORTHWHILE_BYTES.max(ranges::bytes(inherited) / STALE_DIVISOR) {
                return Ok(latest.zip(inheritance));
            }
            let mut snapshots = self.family.snapshots.lock().await;
            if snapshots.latest.as_ref().map(Arc::as_ptr) != latest.as_ref().map(Arc::as_ptr) {
                continue;
            } else if job.has_subreaper.get() || !snapshots.may_renew() {
                return Ok(latest.zip(inheritance));
            }
            let snapshot = Arc::new(Snapshot::take(departing, own, family::shared_pages(leader, candidates)?).await?);
            snapshots.latest = Some(snapshot.clone());
            tokio::task::spawn_local(retire(Arc::downgrade(&self.family), Arc::downgrade(&snapshot)));
            let inheritance = snapshot.inheritance(departing, candidates).await.ok();
            return Ok(Some(snapshot).zip(inheritance));
        }
    }
}

/// Lets a snapshot go once nobody has left with it for a while, and the family has freed those pages. Until then it
/// costs nothing, and a fork may need it on its next host.
async fn retire(family: Weak<Family>, snapshot: Weak<Snapshot>) {
    loop {
        tokio::time::sleep(LINGER / 4).await;
        let (Some(family), Some(snapshot)) = (family.upgrade(), snapshot.upgrade()) else { return };
        let mut snapshots = family.snapshots.lock().await;
        // Besides the family and this task, only a move that is under way holds it.
        let is_worth_keeping = Arc::strong_count(&snapshot) > 2 || snapshots.users > 1 && snapshot.is_shared();
        if snapshots.inherited.is_none_or(|inherited| inherited.elapsed() > LINGER) && !is_worth_keeping {
            snapshots.latest.take_if(|latest| Arc::ptr_eq(latest, &snapshot));
        }
    }
}

fn gather(pid: Pid, gatherer: &Gatherer) -> io::Result<()> {
    let (pagemap, started) = (Task::of(pid.0)?.pagemap()?, Instant::now());
    for region in maps::list(pid.0)?.into_iter().filter(|region| region.inode == 0 && !region.shared) {
        let blocks = huge::blocks(&maps::own_pages(&pagemap, region.range, true)?);
        blocks
            .into_iter()
            .take_while(|_| started.elapsed() < GATHERING_PATIENCE)
            .for_each(|block| _ = gatherer.gather(block));
    }
    Ok(())
}
