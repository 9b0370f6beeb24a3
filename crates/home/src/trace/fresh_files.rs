//! Whether a call has shown its thread a file that has lately been made or changed, and whether a later one would let others know.

use std::ffi::CStr;
use std::time::{Duration, SystemTime};

use roam_abi::cpu::{PAGE, Registers};
use roam_abi::filter;
use roam_abi::opens::Open;
use roam_os::tracee::Tracee;
use rustix::fs::{AtFlags, FileType, Statx, StatxFlags, statx};

use super::views::is_read;

/// For a thread that is leaving a call. Folders do not count: siblings that save their state change the one that Python imports from.
pub fn has_found_one(thread: &Tracee, call: &Registers, since: SystemTime) -> bool {
    use libc::{SYS_access, SYS_faccessat, SYS_faccessat2, SYS_lstat, SYS_newfstatat, SYS_open, SYS_openat};
    let ([first, second, ..], nr) = (call.args(), call.orig_rax as i64);
    let found = if call.result() < 0 {
        None
    } else if [SYS_open, libc::SYS_stat, SYS_lstat, SYS_access].contains(&nr) && !has_effect(call) {
        named(thread, libc::AT_FDCWD, first)
    } else if [SYS_openat, SYS_newfstatat, libc::SYS_statx, SYS_faccessat, SYS_faccessat2].contains(&nr)
        && !has_effect(call)
    {
        named(thread, first as i32, second)
    } else if is_read(call.orig_rax) {
        // The kernel's own files are as new as their first use, and have no blocks.
        let file = thread.task().and_then(|task| task.descriptor_place(first as i32));
        file.ok().and_then(status).filter(|file| file.stx_blocks > 0)
    } else {
        None
    };
    found.is_some_and(|file| {
        let changed = Duration::new(file.stx_ctime.tv_sec.max(0) as u64, file.stx_ctime.tv_nsec);
        FileType::from_raw_mode(file.stx_mode.into()).is_file()
            && changed >= since.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    })
}

/// Whether the call sends bytes or a signal, changes a file, or gives an exit status.
pub fn has_effect(call: &Registers) -> bool {
    match Open::of(call.orig_rax) {
        Some(open) => !open.only_reads(&call.args()),
        None => {
            matches!(call.orig_rax as i64, libc::SYS_exit_group | libc::SYS_kill) || filter::is_output(call.orig_rax)
        }
    }
}

/// Whether the call may make a regular file, or open one in that way.
pub fn may_make_file(thread: &Tracee, call: &Registers) -> bool {
    let (Some(open), args) = (Open::of(call.orig_rax), call.args()) else { return false };
    let folder = open.folder.map_or(libc::AT_FDCWD, |at| args[at] as i32);
    let found = || named(thread, folder, args[open.path?]);
    open.flags.map_or(call.orig_rax == libc::SYS_creat as u64, |at| args[at] as i32 & libc::O_CREAT != 0)
        && found().is_none_or(|file| FileType::from_raw_mode(file.stx_mode.into()).is_file())
}

/// The keeper does without whatever would wait for a server.
fn named(thread: &Tracee, folder: i32, address: u64) -> Option<Statx> {
    let mut bytes = [0; libc::PATH_MAX as usize];
    let mut len = thread.peek_some(address, &mut bytes[..(PAGE - address % PAGE) as usize]);
    if !bytes[..len].contains(&0) {
        len = thread.peek_some(address, &mut bytes);
    }
    let path = CStr::from_bytes_until_nul(&bytes[..len]).ok()?.to_bytes();
    (!path.starts_with(b"/proc/") && !path.starts_with(b"/sys/")).then_some(())?;
    status(thread.task().ok()?.find_cached(folder, path).ok()?)
}

fn status(file: impl std::os::fd::AsFd) -> Option<Statx> {
    let wanted = StatxFlags::TYPE | StatxFlags::CTIME | StatxFlags::BLOCKS;
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted).ok()
}
