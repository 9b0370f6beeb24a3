//! Joining neighbouring mappings that a move has kept apart.
//!
//! Linux joins anonymous neighbours of one kind, unless they got their pages while they lay apart, or only one of them is guarded.
//! A move brings both about, and so leaves *seams* where a native run has none. Only `mremap` can tell, since it takes one
//! mapping. So a seam is closed when that call is about to meet it (journal/cause-seams.md).

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use roam_abi::cpu::PAGE;
use roam_os::maps::{self, Region};
use roam_os::tracee::Tracee;
use roam_protocol::ranges::{self, Ranges};

use crate::memory::{INCIDENTAL, pages, span};

/// So much is in memory twice at a time.
const STEP_BYTES: u64 = 2 << 20;
const GUARDED: &str = "uw";
const OF_USERFAULTFD: [&str; 3] = [GUARDED, "um", "ui"];

/// The mappings that have to be joined to the one below them before an `mremap` with these arguments. Unless the process `may_be_precopied`,
/// guards are its own.
pub fn in_the_way(thread: &Tracee, args: [u64; 6], may_be_precopied: bool) -> Option<Ranges> {
    let [old, old_len, new_len, flags, ..] = args;
    let moves = flags as i32 & (libc::MREMAP_FIXED | libc::MREMAP_DONTUNMAP) != 0;
    let taken = Some(pages(old, old_len.min(new_len))).filter(|_| moves || new_len > old_len)?;
    let seam = thread.regions().ok()?.at(old).filter(|it| it.inode == 0 && it.range.end < taken.end)?.range.end;

    let mut parts = maps::detailed(thread.live_tid().ok()?).ok()?;
    parts.retain(|part| part.range.end >= seam && part.range.start < taken.end);
    let matters = |flag: &&str| !(INCIDENTAL.contains(flag) || may_be_precopied && *flag == GUARDED);
    let flags_of = |part: &Region| Vec::from_iter(part.flags.split(' ').filter(matters).map(str::to_owned));
    let is_plain = |part: &Region| {
        let is_watched = flags_of(part).iter().any(|flag| OF_USERFAULTFD.contains(&flag.as_str()));
        part.inode == 0 && !part.shared && matches!(part.name.as_str(), "" | "[heap]") && !is_watched
    };
    let are_alike =
        parts.is_sorted_by(|one, next| one.range.end == next.range.start && flags_of(one) == flags_of(next));
    let upper = parts.iter().skip(1).map(|part| part.range.start..part.range.end.min(taken.end));
    (are_alike && parts.iter().all(is_plain) && parts.last()?.range.end >= taken.end).then(|| upper.collect())
}

/// Grows the mapping below `parts` over them, and keeps their contents. Returns whether the kernel has allowed all of that.
/// Every thread is parked, and `call` makes a call in this one.
pub async fn close(
    thread: &Tracee,
    parts: Ranges,
    call: impl AsyncFn(i64, [u64; 6]) -> io::Result<u64>,
) -> io::Result<bool> {
    const ANONYMOUS: u64 = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as u64;
    const MOVE: u64 = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as u64;
    // The kernel writes there after each call.
    if thread.rseq()?.is_some_and(|[area, ..]| parts.iter().any(|part| part.contains(&area))) {
        return Ok(false);
    }
    let (task, guard_regions) = (thread.task()?, thread.guard_regions()?);
    let (pagemap, source, sink) = (thread.pagemap()?, task.memory()?, task.memory_to_fill()?);
    let steps =
        |part: Range<u64>| part.clone().step_by(STEP_BYTES as usize).map(move |at| (at, STEP_BYTES.min(part.end - at)));
    for (start, len) in parts.into_iter().flat_map(steps) {
        let own = ranges::subtract(&maps::own_pages(&pagemap, pages(start, len), true)?, &guard_regions);
        let Ok(aside) = call(libc::SYS_mmap, [0, len, 0, ANONYMOUS, u64::MAX, 0]).await else { return Ok(false) };
        let refill = async {
            call(libc::SYS_mremap, [start - PAGE, PAGE, PAGE + len, 0, 0, 0]).await?;
            for [at, len] in own.iter().map(span) {
                let mut bytes = vec![0; len as usize];
                source.read_exact_at(&mut bytes, aside + (at - start))?;
                sink.write_all_at(&bytes, at)?;
            }
            for [at, len] in ranges::intersect(&[pages(start, len)], &guard_regions).iter().map(span) {
                call(libc::SYS_madvise, [at, len, maps::MADV_GUARD_INSTALL, 0, 0, 0]).await?;
            }
            io::Result::Ok(())
        };
        let is_aside = call(libc::SYS_mremap, [start, len, len, MOVE, aside, 0]).await.is_ok();
        if is_aside && refill.await.is_err() {
            return call(libc::SYS_mremap, [aside, len, len, MOVE, start, 0]).await.map(|_| false);
        }
        call(libc::SYS_munmap, [aside, len, 0, 0, 0, 0]).await?;
        if !is_aside {
            return Ok(false);
        }
    }
    Ok(true)
}
