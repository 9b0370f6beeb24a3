//! What the kernel knows of a pipe, or an open file on a server or an overlay, and tells no system call. See `counter`.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::LazyLock;
use std::time::Duration;

use roam_abi::table::exact::FileSystem;
use rustix::fs::StatxAttributes;
use rustix::time::{ClockId, clock_getres};

use super::counter::{Field, Last, Program, address, load, run};
use crate::bpf::{self, CALL, EXIT, RAW_TRACEPOINT, op};
use crate::task::cached_status;

pub(super) const INODE: Field = ("file", "f_inode");
const PRIVATE: Field = ("file", "private_data");

/// Whether anybody has locked it since it was last read in from its server.
pub fn has_had_locks(file: BorrowedFd) -> io::Result<bool> {
    static LOCKS: Program = LazyLock::new(|| load(&[INODE, ("inode", "i_flctx")], Last::Pointer));
    Ok(run(&LOCKS, file)? != 0)
}

/// Whether anybody holds a lease or a delegation on it.
pub fn has_lease(file: BorrowedFd) -> io::Result<bool> {
    static FIRST: Program =
        LazyLock::new(|| load(&[INODE, ("inode", "i_flctx"), ("file_lock_context", "flc_lease")], Last::Counter));
    // An empty list points to itself.
    Ok(has_had_locks(file)? && run(&FIRST, file)? as u32 != address(&FIRST, file)? as u32)
}

/// Whether somebody is known to have it open, or mapped, for reading alone. `O_PATH` does not count.
pub fn has_readers(file: BorrowedFd) -> bool {
    static READERS: Program = LazyLock::new(|| load(&[INODE, ("inode", "i_readcount")], Last::Counter));
    run(&READERS, file).is_ok_and(|count| count > 0)
}

/// Whether a write to this pipe is known to raise SIGIO.
pub fn pipe_raises_sigio(pipe: BorrowedFd) -> bool {
    static READERS: Program = LazyLock::new(|| load(&[PRIVATE, ("pipe_inode_info", "fasync_readers")], Last::Pointer));
    run(&READERS, pipe).is_ok_and(|readers| readers != 0)
}

/// Whether FUSE would ask its daemon for the size or the time of the last write, before a read.
pub fn fuse_doubts_status(file: BorrowedFd) -> io::Result<bool> {
    static DOUBTED: Program = LazyLock::new(|| load(&[INODE, ("fuse_inode", "inval_mask")], Last::Number));
    Ok(run(&DOUBTED, file)? as u32 & (libc::STATX_SIZE | libc::STATX_MTIME) != 0)
}

/// How long it is until FUSE would ask in any case. Weeks may be taken for less.
pub fn fuse_believes_status_for(file: BorrowedFd) -> io::Result<Duration> {
    const JIFFIES64: i32 = 118;
    static END: Program = LazyLock::new(|| load(&[INODE, ("fuse_inode", "i_time")], Last::Number));
    static NOW: Program =
        LazyLock::new(|| bpf::load(RAW_TRACEPOINT, &[op(CALL, 0, 0, 0, JIFFIES64), op(EXIT, 0, 0, 0, 0)]));
    let (end, now) = (run(&END, file)?, run(&NOW, file)?);
    let ticks = if end == 0 { 0 } else { end.wrapping_sub(now).max(0) as u32 };
    Ok(Duration::from_nanos(clock_getres(ClockId::MonotonicCoarse).tv_nsec as u64) * ticks)
}

/// Whether this opening is known to read by way of the kernel's cache. A daemon can ask to see each read, or name another file for them.
pub fn fuse_uses_cache(file: BorrowedFd) -> bool {
    const KEEP_CACHE: i32 = 1 << 1;
    const ONLY_FOR_WRITERS: i32 = 1 << 5 | 1 << 6;
    static FLAGS: Program = LazyLock::new(|| load(&[PRIVATE, ("fuse_file", "open_flags")], Last::Number));
    run(&FLAGS, file).is_ok_and(|flags| flags & !(KEEP_CACHE | ONLY_FOR_WRITERS) == 0)
        && cached_status(file, "").is_ok_and(|status| !status.stx_attributes.contains(StatxAttributes::DAX))
}

/// For a file of an overlay that has just been opened: whether the layer's own file is on a disk or in an image, and has no writer.
/// The overlay does not count a writer that has only a mapping left.
pub fn is_layers_file_at_rest(file: BorrowedFd) -> bool {
    static KIND: Program = LazyLock::new(|| below(&[("inode", "i_sb"), ("super_block", "s_magic")], Last::Number));
    static WRITERS: Program = LazyLock::new(|| below(&[("inode", "i_writecount")], Last::Counter));
    let is_known = |kind| matches!(FileSystem::numbered(kind), Some(FileSystem::Disk | FileSystem::Image));
    run(&KIND, file).is_ok_and(|kind| is_known(i64::from(kind as u32)))
        && run(&WRITERS, file).is_ok_and(|count| count <= 0)
}

/// For such a file: whether the layer's own is known to have a shared mapping that is writable, or can be made so.
pub fn is_layers_file_mapped_for_stores(file: BorrowedFd) -> bool {
    static MAPPINGS: Program =
        LazyLock::new(|| below(&[("inode", "i_mapping"), ("address_space", "i_mmap_writable")], Last::Counter));
    run(&MAPPINGS, file).is_ok_and(|count| count > 0)
}

/// Before Linux 6.13 an overlay's file pointed straight to the layer's.
fn below(rest: &[Field], last: Last) -> io::Result<OwnedFd> {
    load(&[&[PRIVATE, ("ovl_file", "realfile"), INODE], rest].concat(), last)
        .or_else(|_| load(&[&[PRIVATE, INODE], rest].concat(), last))
}
