//! Whether a file system can spare a file's room. A deleted file keeps that for as long as anybody holds it, even with `O_PATH`.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use roam_abi::table::exact::FileSystem;
use rustix::fs::{StatxAttributes, fstat, fstatfs};

use crate::task::{cached_status, path_of};

/// More than is written or created in the trip to a host that it takes a keeper to let go of a deleted file.
const SPARE_BYTES: u64 = 1 << 30;
const SPARE_INODES: u64 = 1 << 14;
/// `USRQUOTA` and `GRPQUOTA`. A project's quota shows in `statfs`.
const QUOTAS: [i32; 2] = [0, 1];
const QUOTA_BLOCK_BYTES: u64 = 1024;

/// What is left. `None` stands for no limit.
struct Room {
    bytes: Option<u64>,
    inodes: Option<u64>,
}

/// Whether no write would miss the file's room. Programs do not delete installed software to make any. Only for a local file system.
/// Nor may an encrypted file be held, since it would stay readable when its folder is locked.
pub fn may_hold(file: impl AsFd) -> bool {
    !is_encrypted(&file) && is_ample_beside(&file) || is_installed(&file)
}

pub fn is_encrypted(file: impl AsFd) -> bool {
    cached_status(file, "").is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::ENCRYPTED))
}

/// Whether it is root's, and under `/usr` or `/etc`.
pub fn is_installed(file: impl AsFd) -> bool {
    fstat(&file).is_ok_and(|status| status.st_uid == 0)
        && std::fs::read_link(path_of(&file)).is_ok_and(|name| name.starts_with("/usr") || name.starts_with("/etc"))
}

/// Whether its disk and its owners' quotas have room for another such file and plenty more, or are never written to.
pub fn is_ample_beside(file: impl AsFd) -> bool {
    let file = file.as_fd();
    let (Ok(status), Ok(system)) = (fstat(file), fstatfs(file)) else { return false };
    let disk = Room {
        bytes: (system.f_blocks > 0).then(|| system.f_bavail.saturating_mul(system.f_frsize as u64)),
        inodes: (system.f_files > 0).then_some(system.f_ffree),
    };
    let quotas = QUOTAS.into_iter().zip([status.st_uid, status.st_gid]).filter_map(|(kind, id)| quota(file, kind, id));
    let is_ample = |room: Room| {
        room.bytes.is_none_or(|bytes| bytes >= SPARE_BYTES + 512 * status.st_blocks as u64)
            && room.inodes.is_none_or(|inodes| inodes >= SPARE_INODES)
    };
    FileSystem::numbered(system.f_type) == Some(FileSystem::Image) || [disk].into_iter().chain(quotas).all(is_ample)
}

/// `None` if there is none, or it is not this thread's to see.
fn quota(file: BorrowedFd, kind: i32, id: u32) -> Option<Room> {
    // SAFETY: the structure is all numbers, and it is the one that the kernel fills for this command.
    let quota = unsafe {
        let mut quota: libc::dqblk = std::mem::zeroed();
        crate::check(libc::syscall(
            libc::SYS_quotactl_fd,
            file.as_raw_fd(),
            libc::QCMD(libc::Q_GETQUOTA, kind),
            id,
            &raw mut quota,
        ))
        .ok()?;
        quota
    };
    let left = |limits: [u64; 2], unit: u64, used: u64| {
        limits.into_iter().filter(|limit| *limit > 0).min().map(|limit| limit.saturating_mul(unit).saturating_sub(used))
    };
    Some(Room {
        bytes: left([quota.dqb_bsoftlimit, quota.dqb_bhardlimit], QUOTA_BLOCK_BYTES, quota.dqb_curspace),
        inodes: left([quota.dqb_isoftlimit, quota.dqb_ihardlimit], 1, quota.dqb_curinodes),
    })
}
