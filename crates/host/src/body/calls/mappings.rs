//! Calls that map and unmap files. The deputy makes each for real, at the same address, and then the body maps a copy.
//! `deferred` has the cases in which the body goes first.

use std::ops::Range;

use roam_abi::cpu::PAGE;
use roam_abi::table::Duty;
use roam_abi::table::exact::MAP_HINTS;
use roam_image::memory::{overlaps, pages, span};
use roam_image::script::{Script, is_error};
use roam_os::maps;
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{Outcome, Request};
use roam_protocol::marshal::{Packet, Receipt};
use roam_protocol::ranges;
use roam_stub::layout::ZONE;

use super::Then;
use super::limits::LOCKED;
use super::populating::outputs;
use super::view::Lookup;
use crate::body::Body;
use crate::body::thread::State;

const MMAP: u64 = libc::SYS_mmap as u64;
pub const FIXED: u64 = libc::MAP_FIXED as u64;
/// The flags that say where a mapping goes.
const PLACING: u64 = (libc::MAP_FIXED_NOREPLACE | libc::MAP_32BIT) as u64;
const KEPT: u64 = (libc::MAP_SHARED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE) as u64;
const FILLING: u64 = (libc::MAP_POPULATE | libc::MAP_NONBLOCK) as u64;

/// Whether an `mmap` of a file copies its pages as they are at that moment, so that `MAP_POPULATE` is more than advice.
fn takes_copy(&[_, _, protection, flags, ..]: &[u64; 6]) -> bool {
    protection as i32 & libc::PROT_WRITE != 0
        && flags & (libc::MAP_TYPE as u64 | FILLING) == (libc::MAP_PRIVATE | libc::MAP_POPULATE) as u64
}

pub struct FileMapping {
    /// With the address chosen, and `MAP_FIXED`.
    args: [u64; 6],
    /// The address is held by an empty mapping meanwhile.
    is_reserved: bool,
    takes_copy: bool,
}

impl FileMapping {
    /// Whether the deputy's failure leaves it open what the process's own call would have done. Some failures unmap what was to be
    /// replaced. And a deputy is not told of `mprotect`, so it may count more against `RLIMIT_DATA` than the process has.
    fn may_fail_otherwise(&self, result: i64) -> bool {
        let [_, _, protection, flags, ..] = self.args.map(|arg| arg as i32);
        let is_data = protection & libc::PROT_WRITE != 0 && flags & libc::MAP_SHARED == 0;
        // Linux looks at the descriptor and its mode before it unmaps anything.
        let is_early = [libc::EBADF, libc::EACCES].contains(&(-result as i32));
        !self.is_reserved && !is_early || is_data && result == -i64::from(libc::ENOMEM)
    }
}

impl Body {
    pub async fn on_map(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<()> {
        // A call that went home while it counted as stalled would be sent again.
        self.thread(tid)?.state = State::Notified(notice.id);
        let deferred = if takes_copy(&notice.args) { Lookup::Unknown } else { self.defer_map(tid, notice).await? };
        match deferred {
            Lookup::Known(result) => self.answer_here(tid, result).await,
            Lookup::Stalled => Ok(()),
            Lookup::Unknown => self.map_by(tid, MMAP, notice.args, |args| Packet::plain(MMAP, args)).await,
        }
    }

    /// For a call that maps what `mmap` would with these arguments. `at_home` makes the deputy's call, once they have an address.
    pub async fn map_by(
        &mut self,
        tid: Pid,
        nr: u64,
        mut args: [u64; 6],
        at_home: impl FnOnce([u64; 6]) -> Packet,
    ) -> anyhow::Result<()> {
        let [address, len, _, flags, ..] = args;
        if flags as u32 as u64 & !(FIXED | PLACING | MAP_HINTS | KEPT) != 0 {
            return self.refuse(tid, nr, "has flags that a copy of the file cannot follow");
        }
        let is_reserved = flags & FIXED == 0 || flags & libc::MAP_FIXED_NOREPLACE as u64 != 0;
        if is_reserved {
            self.park(tid).await?;
            let flags = flags & PLACING | (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE) as u64;
            args[0] =
                Script::one(&self.tracee(tid)?, libc::SYS_mmap, &[address, len, 0, flags, u64::MAX, 0]).await? as u64;
        }
        let takes_copy = takes_copy(&args);
        args[3] = flags & KEPT | FIXED;
        let mapping = FileMapping { args, is_reserved: is_reserved && !is_error(args[0] as i64), takes_copy };
        if is_error(args[0] as i64) || self.is_roams(args[0], len) {
            self.cancel_map(tid, &mapping).await?;
            return self.refuse_here(tid, nr, "found no place for its mapping");
        }
        self.remove_patches_in(tid, pages(args[0], len)).await?;
        self.ask(tid, Request::Packet(at_home(args)), Then::Map(mapping))
    }

    /// Returns `None` if the call is to be made again, which it can be at home if `may_ask`.
    pub async fn finish_map(
        &mut self,
        tid: Pid,
        mapping: FileMapping,
        outcome: Outcome,
        may_ask: bool,
    ) -> anyhow::Result<Option<i64>> {
        self.park(tid).await?;
        let session = self.session.clone();
        let mapped = match outcome {
            Outcome::Mapped(file) => self.await_home(session.open_file(file)).await?,
            Outcome::Shared(rights) => {
                match self.map_stand_in(tid, pages(mapping.args[0], mapping.args[1]), rights).await? {
                    true => return Ok(Some(mapping.args[0] as i64)),
                    false => Err(anyhow::anyhow!("no stand-in")),
                }
            }
            Outcome::Done { result, .. } if mapping.may_fail_otherwise(result) => {
                return self.map_at_home(tid, &mapping, may_ask, "failed in its deputy").await;
            }
            Outcome::Done { result, .. } => return self.cancel_map(tid, &mapping).await.map(|()| Some(result)),
            Outcome::Born { .. } | Outcome::Detached(_) | Outcome::TooLargeForHome => {
                anyhow::bail!("home's answer does not fit the call")
            }
        };
        if let Ok(opened) = &mapped {
            let mut args = mapping.args;
            args[4] = opened.descriptor() as u64;
            self.note_new_copy(pages(args[0], args[1]));
            if mapping.takes_copy {
                args[3] |= libc::MAP_POPULATE as u64;
            }
            let (result, is_cut_short) = self.map_in_steps(tid, args).await?;
            // A replay would not be cut short, and so would not make the call twice.
            if is_cut_short && !self.log.is_on() {
                return self.cancel_map(tid, &mapping).await.map(|()| None);
            } else if is_cut_short {
                return self.map_at_home(tid, &mapping, may_ask, "could not copy all of a file on its host").await;
            } else if !is_error(result) {
                return Ok(Some(result));
            }
        }
        self.log.note_trouble(mapped.err().unwrap_or_else(|| anyhow::anyhow!("it could not map a file")));
        self.map_at_home(tid, &mapping, may_ask, "maps a file that its host could not copy").await
    }

    async fn map_at_home(
        &mut self,
        tid: Pid,
        mapping: &FileMapping,
        may_ask: bool,
        which: &str,
    ) -> anyhow::Result<Option<i64>> {
        self.cancel_map(tid, mapping).await?;
        if may_ask {
            let nr = self.tracee(tid)?.registers()?.rax;
            self.refuse(tid, nr, which)?;
        }
        Ok(None)
    }

    pub async fn cancel_map(&mut self, tid: Pid, mapping: &FileMapping) -> anyhow::Result<()> {
        if mapping.is_reserved {
            Script::one(&self.tracee(tid)?, libc::SYS_munmap, &mapping.args[..2]).await?;
        }
        Ok(())
    }

    pub async fn on_map_over(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        let [address, len, _, flags, _, offset] = args;
        let replaces = flags & libc::MAP_FIXED_NOREPLACE as u64 == 0 && (address | offset).is_multiple_of(PAGE);
        if self.is_roams(address, len) {
            self.refuse(tid, MMAP, "reaches into roam's own pages")
        } else if replaces && self.maps_files(pages(address, len)) {
            self.remove_patches_in(tid, pages(address, len)).await?;
            if self.defer_unmap(pages(address, len))? {
                let Some(result) = self.finish_map_over(tid, args, true).await? else { return Ok(()) };
                return self.answer_here(tid, result).await;
            }
            let unmap = Packet::plain(libc::SYS_munmap as u64, [address, len, 0, 0, 0, 0]);
            self.ask(tid, Request::Packet(unmap), Then::MapOver(args))
        } else {
            self.allow_or_map(tid, args).await
        }
    }

    /// The deputy has unmapped the range. Returns `None` if the call is to be made again, which it can be at home if `may_ask`.
    pub async fn finish_map_over(&mut self, tid: Pid, args: [u64; 6], may_ask: bool) -> anyhow::Result<Option<i64>> {
        self.park(tid).await?;
        let result = self.map_private(tid, args).await?;
        if !is_error(result) {
            return Ok(Some(result));
        }
        self.log.note_trouble("it was refused a mapping");
        // A body must not keep a file that its deputy lacks. Natively too, a failure may leave the range unmapped.
        self.finish_unmap(tid, pages(args[0], args[1])).await?;
        if may_ask {
            self.refuse(tid, MMAP, "its host refused")?;
        }
        Ok(None)
    }

    /// A deputy reads into memory of its own, so it would take bytes that natively stay where they are when the call fails.
    pub fn takes_awaited_buffer(&self, duty: Duty, &[address, len, protection, flags, ..]: &[u64; 6]) -> bool {
        let is_unwritable = protection as i32 & libc::PROT_WRITE == 0;
        let takes_range = match duty {
            Duty::Unmap | Duty::Remap => true,
            Duty::Protect => is_unwritable,
            Duty::MapOver | Duty::MapFile => is_unwritable && flags & FIXED != 0,
            _ => false,
        };
        takes_range && self.awaits_bytes_in(pages(address, len))
    }

    pub fn awaits_bytes_in(&self, range: Range<u64>) -> bool {
        self.threads.values().filter_map(|thread| thread.call()).any(|call| call.writes_to(&range))
    }

    /// Whether a read has been packed as one that must fail, although Linux looks at its buffer only when the bytes come.
    pub fn may_gain_buffer(&self, thread: &Tracee, nr: u64, args: &[u64; 6], receipt: &Receipt) -> bool {
        let is_left_out = |&(address, len): &(u64, u64)| {
            len > 0
                && !receipt.reaches(&(address..address.saturating_add(1)))
                && self
                    .regions
                    .at(address)
                    .is_none_or(|region| !region.shared && region.protection & libc::PROT_WRITE == 0)
        };
        let buffers = || match nr as i64 {
            libc::SYS_read | libc::SYS_readv | libc::SYS_recvfrom => outputs(thread, nr, args),
            libc::SYS_recvmsg if let Ok([_, _, vectors, count]) = thread.read_words(args[1]) => {
                outputs(thread, libc::SYS_readv as u64, &[args[0], vectors, count, 0, 0, 0])
            }
            _ => Vec::new(),
        };
        self.threads.len() > 1 && buffers().iter().any(is_left_out)
    }

    pub fn note_new_copy(&mut self, range: Range<u64>) {
        self.once_writable = ranges::subtract(&self.once_writable, &[range]);
    }

    pub async fn on_protect(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        let (range, len, protection) = (pages(args[0], args[1]), args[1], args[2] as i32);
        let mut concerns_home = false;
        for region in self.regions.overlapping(range.clone()).filter(|region| region.inode != 0) {
            let part = ranges::intersect(std::slice::from_ref(&range), std::slice::from_ref(&region.range));
            // A replay begins without this knowledge, and must ask what its first run has asked.
            if !region.shared && region.protection & libc::PROT_WRITE != 0 && !self.session.is_logged {
                self.once_writable = ranges::union(&self.once_writable, &part);
            }
            let is_watched = region.shared || ranges::subtract(&part, &self.once_writable).is_empty();
            let asked = if is_watched { libc::PROT_EXEC } else { libc::PROT_EXEC | libc::PROT_WRITE };
            concerns_home |= protection & !region.protection & asked != 0;
        }
        if concerns_home {
            self.ask(tid, Request::MayProtect(range, protection), Then::Protect(args))
        } else if self.allocations.is_doubtful(len) {
            self.allocate(tid).await
        } else {
            self.allow(tid)
        }
    }

    /// Home has no objection. Returns `None` if the call is to be made again, which it can be at home if `may_ask`.
    pub async fn finish_protect(&mut self, tid: Pid, args: [u64; 6], may_ask: bool) -> anyhow::Result<Option<i64>> {
        self.park(tid).await?;
        let range = pages(args[0], args[1]);
        let needs_home = self.touches_shared(range.clone())
            || self.touches_covered(range)
            || self.is_roams(args[0], args[1])
            || self.takes_awaited_buffer(Duty::Protect, &args)
            || args[2] as i32 & libc::PROT_WRITE != 0 && self.allocations.is_doubtful(args[1]);
        if !needs_home && Script::one(&self.tracee(tid)?, libc::SYS_mprotect, &args[..3]).await? == 0 {
            return Ok(Some(0));
        } else if may_ask {
            self.refuse(tid, libc::SYS_mprotect as u64, "makes a mapped file executable or writable")?;
        }
        Ok(None)
    }

    pub async fn on_unmap(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        let (nr, range) = (libc::SYS_munmap as u64, pages(args[0], args[1]));
        if self.is_roams(args[0], args[1]) {
            self.refuse(tid, nr, "reaches into roam's own pages")
        } else if self.maps_files(range.clone()) {
            self.remove_patches_in(tid, range.clone()).await?;
            if self.defer_unmap(range.clone())? {
                let result = self.finish_unmap(tid, range).await?;
                return self.answer_here(tid, result).await;
            }
            self.ask(tid, Request::Packet(Packet::plain(nr, args)), Then::Unmap(range))
        } else if self.allocations.is_doubtful(0) {
            self.allocate(tid).await
        } else {
            self.allow(tid)
        }
    }

    pub async fn finish_unmap(&mut self, tid: Pid, range: Range<u64>) -> anyhow::Result<i64> {
        self.park(tid).await?;
        Ok(Script::one(&self.tracee(tid)?, libc::SYS_munmap, &span(&range)).await?)
    }

    pub async fn on_remap(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        let [old, old_len, new_len, flags, new, _] = args;
        let is_placed = flags & libc::MREMAP_FIXED as u64 != 0;
        if self.maps_files(pages(old, old_len.max(1)))
            || self.is_roams(old, old_len)
            || is_placed && (self.is_roams(new, new_len) || self.maps_files(pages(new, new_len)))
        {
            return self.refuse(tid, libc::SYS_mremap as u64, "moves a mapped file");
        } else if new_len > old_len && self.is_locked_at(old)? {
            return self.refuse(tid, libc::SYS_mremap as u64, LOCKED);
        }
        if Box::pin(self.remap_across_seams(tid, args)).await? {
            Ok(())
        } else if self.allocations.is_doubtful(new_len.saturating_sub(old_len)) {
            self.allocate(tid).await
        } else {
            self.allow(tid)
        }
    }

    /// A process has guard regions if its home does, wherever it is.
    pub async fn on_guard(&mut self, tid: Pid, [address, len, ..]: [u64; 6]) -> anyhow::Result<()> {
        const MADVISE: u64 = libc::SYS_madvise as u64;
        if self.allocations.limits.is_some_and(|home| !home.has_guard_regions) {
            self.answer_here(tid, -i64::from(libc::EINVAL)).await
        } else if self.is_roams(address, len) || self.maps_files(pages(address, len)) {
            self.refuse(tid, MADVISE, "is about guard regions in a mapped file")
        } else if !maps::has_guard_regions() {
            self.refuse_here(tid, MADVISE, "is about guard regions, and its host's kernel has none")
        } else {
            self.allow(tid)
        }
    }

    pub fn maps_files(&self, range: Range<u64>) -> bool {
        self.regions.overlapping(range).any(|region| region.inode != 0)
    }

    pub fn is_roams(&self, address: u64, len: u64) -> bool {
        overlaps(&pages(address, len), &ZONE) || overlaps(&pages(address, len), &self.vdso.range)
    }
}
