//! Copying a process's memory while it runs.
//!
//! Such a copy is a *pre-copy*, made in *rounds*. Each round starts from a whole image, captured in a short freeze like any
//! other, so nothing has to follow the program's `mmap`, `mremap` or `brk`. A page is left out of an image if it has
//! been guarded (see `roam_os::writes`) ever since an earlier round sent it. The last image is the one after which the
//! process stays frozen.

use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use roam_abi::cpu::{PAGE, USER_END};
use roam_net::pages::Memory;
use roam_os::clock::{Cpu, process_cpu_ns};
use roam_os::tracee::Tracee;
use roam_os::writes::{self, Guards};
use roam_protocol::image::{Backing, Image, Mapping, Revision, Trait};
use roam_protocol::ranges::{self, Ranges};
use roam_protocol::rounds;

use crate::memory::{self, span};
use crate::process;
use crate::script::Script;

/// A process that outruns its link runs for this long at a time, and is paused in between. It may get ten times as much if it
/// shares a core with its keeper, since only guests are preempted at once.
const SLICE: Duration = Duration::from_micros(150);
/// A process that has a signal to handle, or has lost a child, is not slowed for this long.
pub const FULL_SPEED: Duration = Duration::from_secs(3);
/// A pause lets the link carry this many times what the process can write in its usual slice.
const PAUSE_FACTOR: f64 = 2.5;
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(1);
/// About as fast as a thread can take guards off.
const FASTEST_BYTES_PER_S: f64 = 2e9;
/// Looking for written pages may take one part in this many of the tracer's time.
const PAUSE_PER_LOOK: u32 = 8;

/// What the source knows of a pre-copy.
pub struct Precopy {
    guards: Guards,
    pagemap: File,
    /// Those of the latest round.
    mappings: Vec<Mapping>,
    /// The only pages at the destination that may differ from a fresh mapping's.
    touched: Ranges,
    /// How much the process may write during this round.
    budget_bytes: u64,
    /// `None` once it has written more, until the end of the move.
    next_look: Option<Instant>,
    /// Its CPU time when it was last paused.
    paused_at: Option<Duration>,
    usual_slice: Duration,
    link_bytes_per_s: f64,
}

impl Precopy {
    /// The process has a descriptor more for a moment, so all its threads must be parked.
    pub async fn begin(thread: &Tracee) -> io::Result<Self> {
        let mut script = Script::default();
        let asked = script.call(libc::SYS_userfaultfd, &[writes::FLAGS]);
        let number = script.run(thread).await?.result(asked);
        let duplicate = thread.live_tid().and_then(|pid| roam_os::task::borrow_descriptor(pid, number as i32));
        Script::one(thread, libc::SYS_close, &[number as u64]).await?;
        Ok(Self {
            guards: Guards::new(duplicate?)?,
            pagemap: thread.task()?.pagemap()?,
            mappings: Vec::new(),
            touched: Ranges::new(),
            budget_bytes: 0,
            paused_at: None,
            usual_slice: SLICE,
            link_bytes_per_s: 1.0,
            next_look: Some(Instant::now()),
        })
    }

    /// Takes out of a new image's `pages` what the destination has already.
    pub fn revise(&self, image: &mut Image, pages: &mut Memory) -> io::Result<()> {
        let mut kept = Ranges::new();
        let mut unchanged = Ranges::new();
        for common in image.mappings.iter().flat_map(|new| common_parts(&self.mappings, new)) {
            let found = writes::unchanged(&self.pagemap, common.clone())?;
            kept.extend((!found.is_empty()).then_some(common));
            unchanged.extend(found);
        }
        // The keeper writes to a deputy's arguments, pre-copy or not.
        let unchanged = ranges::subtract(&unchanged, &[process::argument_pages(&image.state)]);
        let private = memory::private(image);
        let dropped = ranges::intersect(&ranges::subtract(&self.touched, &pages.ranges), &private);
        pages.ranges = ranges::subtract(&pages.ranges, &ranges::intersect(&unchanged, &self.touched));
        pages.blank = ranges::subtract(&pages.blank, &self.touched);
        image.revision = Some(Revision { kept, dropped });
        Ok(())
    }

    /// Readies `pages` to be sent while the process runs, which it must not have done since the image was taken.
    /// Writing up to `slack_bytes` meanwhile never slows it down. `covered` cannot be read, so its pages go with the last image.
    pub fn start_round(
        &mut self,
        image: &Image,
        pages: &Memory,
        slack_bytes: u64,
        covered: &[Range<u64>],
    ) -> io::Result<Memory> {
        let private = ranges::subtract(&memory::private(image), covered);
        let (anonymous, mut guarded) = (anonymous(&image.mappings), Ranges::new());
        for mapping in &private {
            let is_anonymous = anonymous.binary_search_by_key(&mapping.start, |range| range.start).is_ok();
            match self.guards.guard(&self.pagemap, mapping.clone(), is_anonymous) {
                Ok(found) => guarded.extend(found),
                // A kind of mapping that cannot be guarded, and so goes with the last image.
                Err(error) if matches!(error.raw_os_error(), Some(libc::EINVAL | libc::EPERM)) => {}
                Err(error) => return Err(error),
            }
        }
        let guarded = ranges::subtract(&guarded, &image.guard_regions);
        let inherited = image.inheritance.as_ref().map_or(&[][..], |inheritance| &inheritance.ranges);
        // Whatever has just been guarded will pass for sent.
        let due = ranges::intersect(&ranges::union(&pages.ranges, &ranges::subtract(&guarded, inherited)), &private);
        let blank = ranges::subtract(&pages.blank, &self.touched);
        self.touched = ranges::union(&ranges::union(&self.touched, inherited), &due);
        self.mappings = image.mappings.clone();
        self.link_bytes_per_s = slack_bytes.max(1) as f64 / rounds::FREEZE.as_secs_f64();
        self.budget_bytes = slack_bytes.max(ranges::bytes(&due) / 2);
        self.next_look = self.next_look.map(|_| Instant::now() + time_to_write(self.budget_bytes));
        Ok(Memory { blank, guards: Some(self.pagemap.try_clone()?), ..Memory::new(pages.file.try_clone()?, due) })
    }

    /// For a thread that is entering `mremap`. Linux moves several mappings at once only if none is guarded. They would lose
    /// their guards by moving anyway.
    pub fn before_remap(&self, thread: &Tracee, [old, old_len, _, flags, ..]: [u64; 6]) -> io::Result<()> {
        if flags as i32 & libc::MREMAP_FIXED == 0 {
            return Ok(());
        }
        let taken = memory::pages(old, old_len);
        let parts = Vec::from_iter(thread.regions()?.overlapping(taken.clone()));
        if parts.first().is_some_and(|first| first.range.end < taken.end) {
            // That fails for a kind of mapping that cannot be guarded.
            parts.iter().for_each(|part| _ = self.guards.unguard(&part.range));
        }
        Ok(())
    }

    /// When `must_throttle` should be asked next.
    pub fn due(&self) -> Instant {
        self.next_look.unwrap_or_else(Instant::now)
    }

    /// Whether the process writes so much that the rounds would not get shorter.
    pub fn must_throttle(&mut self) -> bool {
        let start = Instant::now();
        if self.next_look.is_some_and(|due| due <= start) {
            let anonymous = anonymous(&self.mappings);
            let rest = ranges::subtract(std::slice::from_ref(&(0..USER_END)), &anonymous);
            let parts =
                anonymous.into_iter().map(|part| (part, true)).chain(rest.into_iter().map(|part| (part, false)));
            let found = parts.flat_map(|(part, is_anonymous)| writes::written(&self.pagemap, part, is_anonymous));
            let written = found.map(|found| ranges::bytes(&found)).sum();
            let pause = |left_bytes| time_to_write(left_bytes).max(PAUSE_PER_LOOK * start.elapsed());
            self.next_look = self.budget_bytes.checked_sub(written).map(|left_bytes| start + pause(left_bytes));
        }
        self.next_look.is_none()
    }

    /// For a parked process. One that did not get a core in its last slice gets another slice at once.
    ///
    /// The pause ends early when `next_step` of the move is due. Making that wait would lengthen the freeze, and would
    /// pass for a slow link, which makes the next pause longer still.
    pub async fn throttle(&mut self, thread: &Tracee, next_step: impl Future<Output = ()>) {
        let Ok(cpu) = thread.live_tid().and_then(|pid| process_cpu_ns(pid, Cpu::Total)).map(Duration::from_nanos)
        else {
            return;
        };
        let slice = self.paused_at.map_or(SLICE, |before| cpu.saturating_sub(before));
        if slice >= SLICE {
            (self.paused_at, self.usual_slice) = (Some(cpu), (15 * self.usual_slice + slice) / 16);
            let pause = self.usual_slice.mul_f64(PAUSE_FACTOR * FASTEST_BYTES_PER_S / self.link_bytes_per_s);
            let _ = tokio::time::timeout(pause.clamp(*PAUSES.start(), *PAUSES.end()), next_step).await;
        }
    }
}

/// Returns when a process that has just been released from its pause has had its slice.
pub async fn wait_for_slice() {
    // No timer of the runtime's is this fine.
    std::thread::sleep(SLICE);
    // If no thread could run, nothing else in the caller's loop waits, and the link would never be read again.
    tokio::task::yield_now().await;
}

fn anonymous(mappings: &[Mapping]) -> Ranges {
    mappings
        .iter()
        .filter(|mapping| mapping.backing == Backing::Anonymous)
        .map(|mapping| mapping.range.clone())
        .collect()
}

fn time_to_write(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / FASTEST_BYTES_PER_S).max(Duration::from_millis(2))
}

/// The parts of `new` in which an earlier image had the same kind of memory.
fn common_parts(earlier: &[Mapping], new: &Mapping) -> impl Iterator<Item = Range<u64>> {
    let near = earlier[earlier.partition_point(|old| old.range.end <= new.range.start)..].iter();
    near.take_while(|old| old.range.start < new.range.end).filter_map(|old| {
        let common = old.range.start.max(new.range.start)..old.range.end.min(new.range.end);
        let [old, new] = [old, new].map(|mapping| part_of(mapping, common.clone()));
        (old.backing == new.backing && old.traits == new.traits).then_some(common)
    })
}

fn part_of(mapping: &Mapping, range: Range<u64>) -> Mapping {
    let mut part = Mapping { range, ..mapping.clone() };
    if let Backing::File { offset, .. } = &mut part.backing {
        *offset = offset.wrapping_add(part.range.start - mapping.range.start);
    }
    part
}

/// Brings what a pre-copy keeps of `mappings` up to date, once all else is unmapped. Returns what is still to be mapped.
pub fn extend<'a>(script: &mut Script, kept: &Ranges, mappings: impl IntoIterator<Item = &'a Mapping>) -> Vec<Mapping> {
    let mut missing = Vec::new();
    for mapping in mappings {
        let whole = std::slice::from_ref(&mapping.range);
        for part in ranges::intersect(whole, kept) {
            memory::refresh(script, &part_of(mapping, part));
        }
        for gap in ranges::subtract(whole, kept) {
            if gap.start == mapping.range.start || mapping.traits.contains(&Trait::GrowsDown) {
                missing.push(part_of(mapping, gap));
            } else {
                // A mapping beside it might leave a seam, across which the program's own `mremap` would fail.
                script.call(libc::SYS_mremap, &[gap.start - PAGE, PAGE, gap.end - gap.start + PAGE, 0]);
            }
        }
    }
    missing
}

/// Empties the pages of a pre-copy that the process no longer has.
pub fn drop_pages(script: &mut Script, revision: &Revision) {
    for range in &revision.dropped {
        let [start, len] = span(range);
        script.call(libc::SYS_madvise, &[start, len, libc::MADV_DONTNEED_LOCKED as u64]);
    }
}
