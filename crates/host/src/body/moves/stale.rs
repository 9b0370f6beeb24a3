//! Keeping a body from the copies of files that have changed, so that it can run while its memory is copied home.
//!
//! They are covered by guard regions, which fault at any access and leave the mappings as they are. A thread that touches one, or
//! names one in a call, waits for the end of the move and then sees the true file. A guard discards a page that the process has
//! written, so the runner keeps those until the next freeze.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use roam_abi::filter;
use roam_image::memory::{overlaps, span};
use roam_image::script::{Script, is_error};
use roam_os::maps::{self, MADV_GUARD_INSTALL, MADV_GUARD_REMOVE};
use roam_protocol::Pid;
use roam_protocol::image::{Image, ThreadImage};
use roam_protocol::ranges::{self, Ranges};
use roam_stub::layout::CODE;

use crate::body::Body;

pub const REASON: &str = "it maps a file that has changed";
/// For all of a runner's bodies together. The data of a library is mostly a few pages.
const MOST_SAVED_BYTES: u64 = 8 << 20;

static SAVED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Written pages that are under guards, and their address.
pub struct Saved(u64, Vec<u8>);

impl Saved {
    fn new(address: u64, bytes: Vec<u8>) -> Self {
        SAVED_BYTES.fetch_add(bytes.len() as u64, Relaxed);
        Self(address, bytes)
    }
}

impl Drop for Saved {
    fn drop(&mut self) {
        SAVED_BYTES.fetch_sub(self.1.len() as u64, Relaxed);
    }
}

/// Whether the kernel may write there for the thread, without a call.
fn is_used_by_kernel(thread: &ThreadImage, range: &Range<u64>) -> bool {
    let [stack, _, stack_bytes] = thread.signal_stack;
    let rsp = thread.registers.rsp;
    let words = [rsp, rsp.wrapping_sub(1), thread.robust_list, thread.clear_tid, thread.rseq.unwrap_or_default()[0]];
    words.iter().any(|word| range.contains(word)) || overlaps(range, &(stack..stack.saturating_add(stack_bytes)))
}

impl Body {
    /// For a frozen body. Says whether all are covered, which takes Linux 6.15.
    pub(super) async fn cover_stale(&mut self, stale: Ranges, image: &Image) -> anyhow::Result<bool> {
        let leader = self.tracee(self.pid)?;
        for range in stale {
            let written = maps::own_pages(&leader.task()?.pagemap()?, range.clone(), false)?;
            let has_room = SAVED_BYTES.load(Relaxed) + ranges::bytes(&written) <= MOST_SAVED_BYTES;
            if !has_room || image.threads.iter().any(|thread| is_used_by_kernel(thread, &range)) {
                return Ok(false);
            }
            let save = |part: &Range<u64>| {
                leader.peek(part.start, (part.end - part.start) as usize).map(|bytes| Saved::new(part.start, bytes))
            };
            let Ok(saved) = written.iter().map(save).collect::<Result<Vec<_>, _>>() else { return Ok(false) };
            // A private futex call does not otherwise come to the runner, nor does advice that would drop a saved page.
            if !self.once_covered.contains(&range) {
                let mut script = Script::default();
                script.wear(&filter::watch(std::slice::from_ref(&range), CODE));
                script.wear(&filter::advice(&range, CODE));
                if script.run(&leader).await.is_err() {
                    return Ok(false);
                }
                self.watched.push(range.clone());
                self.once_covered.push(range.clone());
            }
            let [start, len] = span(&range);
            let result = Script::one(&leader, libc::SYS_madvise, &[start, len, MADV_GUARD_INSTALL]).await?;
            // A failure may leave a part of it covered.
            self.covered.push(range);
            self.saved.extend(saved);
            if is_error(result) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For a frozen body.
    pub(super) async fn uncover_stale(&mut self) -> anyhow::Result<()> {
        let mut script = Script::default();
        for [start, len] in std::mem::take(&mut self.covered).iter().map(span) {
            // It fails only where nothing could be covered.
            script.attempt(libc::SYS_madvise, &[start, len, MADV_GUARD_REMOVE]);
        }
        let leader = self.tracee(self.pid)?;
        script.run(&leader).await?;
        Ok(std::mem::take(&mut self.saved).iter().try_for_each(|Saved(address, bytes)| leader.poke(*address, bytes))?)
    }

    /// Whether the call has to wait for the end of the move.
    pub fn needs_covered(&self, nr: u64, args: &[u64; 6]) -> bool {
        let takes_range =
            matches!(nr as i64, libc::SYS_mmap | libc::SYS_munmap | libc::SYS_madvise | libc::SYS_getrandom);
        // A child would lack the saved pages, and a robust mutex may be among them.
        let needs_saved = matches!(nr as i64, libc::SYS_fork | libc::SYS_clone | libc::SYS_clone3 | libc::SYS_exit);
        args.iter().any(|arg| self.is_covered(*arg))
            || takes_range && args[0] != 0 && self.touches_covered(args[0]..args[0].saturating_add(args[1]))
            || needs_saved && !self.saved.is_empty()
    }

    /// Whether the parked thread would go back into a futex wait whose word the kernel cannot read now.
    pub fn waits_on_covered(&mut self, tid: Pid) -> anyhow::Result<bool> {
        let may_be = !self.covered.is_empty() && self.thread(tid)?.wait().is_some();
        Ok(may_be && self.is_covered(self.threads[&tid].tracee().registers()?.rdi))
    }

    pub fn is_covered(&self, address: u64) -> bool {
        self.touches_covered(address..address.saturating_add(1))
    }

    pub fn touches_covered(&self, range: Range<u64>) -> bool {
        self.covered.iter().any(|covered| overlaps(covered, &range))
    }
}
