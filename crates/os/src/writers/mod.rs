//! Whether anybody could write to a file without opening it first.

mod counter;
mod drops;
mod fuse;
pub mod inspect;

use std::fs::File;
use std::os::fd::AsFd;

use rustix::io::Errno;

pub use self::counter::{count, is_mapped_for_stores};
pub use self::drops::Drops;
pub use self::fuse::fuse_never_stores;
use crate::task::cached_status;

const ZFS: i64 = 0x2fc1_2fc1;
/// Those on which every writer is this kernel's, and is counted for as long as its descriptor or mapping lasts.
const COUNTING: [i64; 6] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::F2FS_SUPER_MAGIC,
    libc::TMPFS_MAGIC,
    ZFS,
];
/// squashfs and EROFS, which have no writers.
const IMAGES: [i64; 2] = [0x7371_7368, 0xe0f5_e1e2];

/// Whether no server can change the file unseen by this kernel. To find that out, the file's server may be asked.
pub fn is_changed_only_here(file: impl AsFd) -> bool {
    let is_local = |kind| COUNTING.contains(&kind) || IMAGES.contains(&kind) || kind == libc::OVERLAYFS_SUPER_MAGIC;
    rustix::fs::fstatfs(file).is_ok_and(|system| is_local(system.f_type))
}

/// Whether it is a server's file, whose mappings change only when this kernel drops its pages. The server may be asked.
pub fn is_mapped_from_clients_cache(file: impl AsFd) -> bool {
    let device = cached_status(file.as_fd(), "").map(|it| rustix::fs::makedev(it.stx_dev_major, it.stx_dev_minor));
    let never_stores = |device| fuse_never_stores(std::process::id() as i32, device);
    rustix::fs::fstatfs(&file).is_ok_and(|system| match system.f_type {
        libc::FUSE_SUPER_MAGIC => inspect::fuse_uses_cache(file.as_fd()) && device.is_ok_and(never_stores),
        kind => kind == libc::NFS_SUPER_MAGIC,
    })
}

/// Whether a write through a mapping may leave the file's times as they are, whatever was done before.
pub fn hides_mapped_writes(file: impl AsFd) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|system| system.f_type == libc::TMPFS_MAGIC)
}

/// Whether a write may go to a new copy of the file, and leave the old one to those who had it mapped.
pub fn copies_up(file: impl AsFd) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|system| system.f_type == libc::OVERLAYFS_SUPER_MAGIC)
}

/// Whether the next write through a mapping will change the file's times, unless it `hides_mapped_writes`.
///
/// Only the first write to a clean page does. So the file must have no writer, or where that cannot be known, be written back.
pub fn will_show_mapped_writes(file: &File) -> bool {
    // A file system that is never written has nothing to write back, and says so.
    let is_clean = || matches!(rustix::fs::fdatasync(file), Ok(()) | Err(Errno::INVAL | Errno::ROFS));
    exact_count(file).map_or_else(is_clean, |count| count <= 0)
}

/// False only if it is certain that no process has the file open or mapped for writing. For a file of a local file system.
pub fn may_have_writers(file: impl AsFd) -> bool {
    exact_count(file).is_none_or(|count| count > 0)
}

/// `None` if there may be writers that the kernel does not count, or it does not tell.
fn exact_count(file: impl AsFd) -> Option<i32> {
    // The maker of a file that has never had a name, such as a memfd, is not counted.
    let has_name = rustix::fs::fstat(&file).is_ok_and(|status| status.st_nlink > 0);
    let counts = |kind| COUNTING.contains(&kind) || IMAGES.contains(&kind);
    let is_counted = has_name && rustix::fs::fstatfs(&file).is_ok_and(|system| counts(system.f_type));
    is_counted.then(|| count(file.as_fd()).ok())?
}
