//! Whether anybody could write to a file without opening it first.

mod counter;
mod drops;
mod fuse;
mod gauges;
pub mod inspect;

use std::fs::File;
use std::os::fd::AsFd;

use roam_abi::table::exact::FileSystem;
use rustix::io::Errno;

pub use self::counter::{count, is_mapped_for_stores};
pub use self::drops::Drops;
pub use self::fuse::fuse_never_stores;
pub use self::gauges::Gauge;
use crate::task::cached_status;

fn system_of(file: impl AsFd) -> Option<FileSystem> {
    FileSystem::numbered(rustix::fs::fstatfs(file).ok()?.f_type)
}

/// Whether no server can change the file unseen by this kernel. To find that out, the file's server may be asked.
pub fn is_changed_only_here(file: impl AsFd) -> bool {
    system_of(file).is_some_and(|system| system.is_watchable() || system == FileSystem::Overlay)
}

/// Whether it is a server's file, whose mappings change only when this kernel drops its pages. The server may be asked.
pub fn is_mapped_from_clients_cache(file: impl AsFd) -> bool {
    system_of(&file).is_some_and(|system| match system {
        FileSystem::Fuse => inspect::fuse_uses_cache(file.as_fd()) && has_trusted_daemon(&file),
        system => system == FileSystem::Nfs,
    })
}

/// Whether it is on FUSE, and its daemon is not known to leave cached pages alone. That may be asked.
pub fn may_be_stored_to_by_daemon(file: impl AsFd) -> bool {
    system_of(&file) == Some(FileSystem::Fuse) && !has_trusted_daemon(file)
}

fn has_trusted_daemon(file: impl AsFd) -> bool {
    let device = cached_status(file, "").map(|it| rustix::fs::makedev(it.stx_dev_major, it.stx_dev_minor));
    device.is_ok_and(|device| fuse_never_stores(std::process::id() as i32, device))
}

/// Whether a write through a mapping may leave the file's times as they are, whatever was done before.
pub fn hides_mapped_writes(file: impl AsFd) -> bool {
    system_of(file) == Some(FileSystem::Tmpfs)
}

/// Whether a write may go to a new copy of the file, and leave the old one to those who had it mapped.
pub fn copies_up(file: impl AsFd) -> bool {
    system_of(file) == Some(FileSystem::Overlay)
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
    let is_counted = has_name && system_of(&file).is_some_and(FileSystem::is_watchable);
    is_counted.then(|| count(file.as_fd()).ok())?
}
