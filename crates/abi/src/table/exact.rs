//! The calls about files, the flags and the file systems for which a host can give just the answer that home would.
//!
//! A host answers for these alone. Whatever is not listed here goes home, and so does anything that Linux adds later.

use libc::*;
use serde::{Deserialize, Serialize};

/// The C library calls this 0, since the kernel adds it by itself. Other libraries pass it.
pub const LARGE_FILE: i32 = 0o100000;

/// Each with its name in `mountinfo`, and its number in `statfs`.
const FILE_SYSTEMS: &[(&str, i64, FileSystem)] = &[
    ("ext2", EXT2_SUPER_MAGIC, FileSystem::Disk),
    ("ext3", EXT3_SUPER_MAGIC, FileSystem::Disk),
    ("ext4", EXT4_SUPER_MAGIC, FileSystem::Disk),
    ("xfs", XFS_SUPER_MAGIC, FileSystem::Disk),
    ("btrfs", BTRFS_SUPER_MAGIC, FileSystem::Disk),
    ("f2fs", F2FS_SUPER_MAGIC, FileSystem::Disk),
    ("zfs", 0x2fc1_2fc1, FileSystem::Disk),
    ("tmpfs", TMPFS_MAGIC, FileSystem::Tmpfs),
    ("squashfs", 0x7371_7368, FileSystem::Image),
    ("erofs", 0xe0f5_e1e2, FileSystem::Image),
    ("overlay", OVERLAYFS_SUPER_MAGIC, FileSystem::Overlay),
    ("nfs", NFS_SUPER_MAGIC, FileSystem::Nfs),
    ("nfs4", NFS_SUPER_MAGIC, FileSystem::Nfs),
    ("fuse", FUSE_SUPER_MAGIC, FileSystem::Fuse),
    ("fuseblk", FUSE_SUPER_MAGIC, FileSystem::Fuse),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystem {
    Disk,
    /// A store through a mapping leaves a file's times as they are.
    Tmpfs,
    /// It has no writers.
    Image,
    Overlay,
    Nfs,
    Fuse,
}

impl FileSystem {
    /// Whatever follows a dot names a FUSE daemon.
    pub fn named(name: &str) -> Option<Self> {
        FILE_SYSTEMS.iter().find(|(known, ..)| name.split('.').next() == Some(known)).map(|(.., system)| *system)
    }

    pub fn numbered(magic: i64) -> Option<Self> {
        FILE_SYSTEMS.iter().find(|(_, known, _)| *known == magic).map(|(.., system)| *system)
    }

    /// Whether only home's kernel changes it, reports each call that does by inotify, and counts every writer.
    pub fn is_watchable(self) -> bool {
        matches!(self, Self::Disk | Self::Tmpfs | Self::Image)
    }
}

/// Whether an open file with these flags is read just as the keeper's own opening of it is.
pub fn is_read_plainly(flags: i32) -> bool {
    const OF_THE_OPEN: i32 = O_CLOEXEC | O_NOFOLLOW | O_TMPFILE | LARGE_FILE;
    const OF_WRITES: i32 = O_RDWR | O_APPEND | O_SYNC | O_DSYNC;
    flags & !(OF_THE_OPEN | OF_WRITES | O_NONBLOCK) == 0
}

/// An `open` for reading.
#[derive(Clone, Copy)]
pub struct PlainOpen {
    pub folder: i32,
    pub path: u64,
    pub flags: i32,
}

impl PlainOpen {
    pub fn of(nr: u64, &[first, second, third, ..]: &[u64; 6]) -> Option<Self> {
        /// Not `O_NOFOLLOW`, which `F_GETFL` shows, and with which the keeper could not reopen the file.
        const FLAGS: i32 = O_CLOEXEC | O_NONBLOCK | O_DIRECTORY | O_NOCTTY | LARGE_FILE;
        let open = match nr as i64 {
            libc::SYS_open => Self { folder: AT_FDCWD, path: first, flags: second as i32 },
            libc::SYS_openat => Self { folder: first as i32, path: second, flags: third as i32 },
            _ => return None,
        };
        (open.flags & !FLAGS == 0).then_some(open)
    }
}

/// A call on a cached file, whose descriptor is its first argument.
#[derive(Clone, Copy)]
pub enum FileCall {
    /// Into these buffers, from this offset or else from the position.
    Read(Buffers, Option<u64>),
    Seek(i64, i32),
    /// To this address.
    Status(u64),
    /// Whether it is a terminal.
    Terminal,
}

/// The same for a descriptor that the host itself has handed out.
#[derive(Clone, Copy)]
pub enum DescriptorCall {
    List { address: u64, room: usize },
    GetFlags,
    GetCloseOnExec,
    SetCloseOnExec(bool),
    Close,
}

#[derive(Clone, Copy)]
pub enum Buffers {
    One(u64, u64),
    /// An array of `iovec`.
    Many(u64, u64),
}

impl FileCall {
    /// `is_empty` says whether the text at an address is.
    pub fn of(nr: u64, &[_, second, third, fourth, ..]: &[u64; 6], is_empty: impl Fn(u64) -> bool) -> Option<Self> {
        Some(match nr as i64 {
            libc::SYS_read => Self::Read(Buffers::One(second, third), None),
            libc::SYS_readv if third <= UIO_MAXIOV as u64 => Self::Read(Buffers::Many(second, third), None),
            libc::SYS_pread64 => Self::Read(Buffers::One(second, third), Some(fourth)),
            libc::SYS_lseek if matches!(third as i32, SEEK_SET | SEEK_CUR | SEEK_END) => {
                Self::Seek(second as i64, third as i32)
            }
            libc::SYS_fstat => Self::Status(second),
            libc::SYS_newfstatat if fourth as i32 == AT_EMPTY_PATH && is_empty(second) => Self::Status(third),
            libc::SYS_ioctl if [TCGETS, TCGETS2].contains(&(second as u32).into()) => Self::Terminal,
            _ => return None,
        })
    }
}

impl DescriptorCall {
    pub fn of(nr: u64, &[_, second, third, ..]: &[u64; 6]) -> Option<Self> {
        Some(match nr as i64 {
            libc::SYS_getdents64 if third as i32 > 0 => Self::List { address: second, room: third as u32 as usize },
            libc::SYS_fcntl if second as i32 == F_GETFL => Self::GetFlags,
            libc::SYS_fcntl if second as i32 == F_GETFD => Self::GetCloseOnExec,
            libc::SYS_fcntl if second as i32 == F_SETFD => Self::SetCloseOnExec(third as i32 & FD_CLOEXEC != 0),
            libc::SYS_close => Self::Close,
            _ => return None,
        })
    }
}

/// The flags of `mmap` that are only advice.
pub const MAP_HINTS: u64 = (MAP_POPULATE | MAP_NONBLOCK | MAP_DENYWRITE | MAP_EXECUTABLE | MAP_STACK) as u64;

/// Whether an `mmap` with these arguments succeeds at home, for a plain file that is open for reading.
pub fn is_plain_map(&[_, len, protection, flags, _, offset]: &[u64; 6]) -> bool {
    /// Home's kernel might refuse to promise more memory than this at once.
    const MOST_WRITABLE_BYTES: u64 = 256 << 20;
    /// Every file system can be mapped as far as this.
    const FURTHEST_BYTES: u64 = 1 << 31;
    let is_writable = protection & PROT_WRITE as u64 != 0;
    let is_allowed = match i32::try_from(flags & !(MAP_FIXED as u64 | MAP_HINTS)) {
        Ok(MAP_PRIVATE) => !is_writable || len <= MOST_WRITABLE_BYTES,
        Ok(MAP_SHARED) => !is_writable,
        _ => false,
    };
    is_allowed
        && protection & !((PROT_READ | PROT_WRITE | PROT_EXEC) as u64) == 0
        && offset.saturating_add(len) <= FURTHEST_BYTES
}

/// Whether the call can take a file's last name. Linux then frees the file, unless the keeper holds it for a host.
pub fn removes_name(nr: u64) -> bool {
    [SYS_unlink, SYS_unlinkat, SYS_rename, SYS_renameat, SYS_renameat2].contains(&(nr as i64))
}

pub fn reads_link(nr: u64) -> bool {
    [SYS_readlink, SYS_readlinkat].contains(&(nr as i64))
}

/// `stat`, `access` and their kin.
pub fn asks_about_file(nr: u64, args: &[u64; 6]) -> bool {
    status_buffer(nr, args).is_some() || [SYS_access, SYS_faccessat, SYS_faccessat2].contains(&(nr as i64))
}

/// Where a call that asks for the status of a file puts that.
pub fn status_buffer(nr: u64, &[_, second, third, _, fifth, _]: &[u64; 6]) -> Option<u64> {
    match nr as i64 {
        libc::SYS_stat | libc::SYS_lstat | libc::SYS_fstat => Some(second),
        libc::SYS_newfstatat => Some(third),
        libc::SYS_statx => Some(fifth),
        _ => None,
    }
}

/// What such a call has told, but for what reading and writing back change.
#[derive(Clone, Copy, PartialEq)]
pub struct Status {
    pub device: u64,
    pub inode: u64,
    mode: u16,
    /// Its user and its group.
    owners: u64,
    /// Only for a regular file or a link. Those of a folder or a device change with each use that anybody makes of it.
    contents: Option<Contents>,
}

#[derive(Clone, Copy, PartialEq)]
struct Contents {
    len: u64,
    names: u32,
    /// Of writing and of change, in seconds and nanoseconds.
    times: [(u64, u32); 2],
}

impl Status {
    pub fn parse(nr: u64, status: &[u8]) -> Option<Self> {
        use std::mem::offset_of;
        let at = |offset: usize| Some(u64::from_le_bytes(*status.get(offset..)?.first_chunk()?));
        macro_rules! offset {
            ($plain:ident, $extended:ident) => {
                if nr == SYS_statx as u64 { offset_of!(statx, $extended) } else { offset_of!(stat, $plain) }
            };
        }
        let device = at(offset!(st_dev, stx_dev_major))?;
        let device = if nr == SYS_statx as u64 { makedev(device as u32, (device >> 32) as u32) } else { device };
        let (inode, mode) = (at(offset!(st_ino, stx_ino))?, at(offset!(st_mode, stx_mode))? as u16);
        let time = |offset| Some((at(offset)?, at(offset + 8)? as u32));
        let times = [time(offset!(st_mtime, stx_mtime))?, time(offset!(st_ctime, stx_ctime))?];
        let (len, names) = (at(offset!(st_size, stx_size))?, at(offset!(st_nlink, stx_nlink))? as u32);
        let contents = matches!(u32::from(mode) & S_IFMT, S_IFREG | S_IFLNK).then_some(Contents { len, names, times });
        Some(Self { device, inode, mode, owners: at(offset!(st_uid, stx_uid))?, contents })
    }

    /// What no `utimensat` changes.
    pub fn without_times(self) -> Self {
        Self { contents: self.contents.map(|it| Contents { times: Default::default(), ..it }), ..self }
    }

    /// What no `chmod` or `chown` changes.
    pub fn without_rights(self) -> Self {
        let contents = self.contents.map(|it| Contents { times: [it.times[0], (0, 0)], ..it });
        Self { mode: 0, owners: 0, contents, ..self }
    }
}

/// Whether, after this call, the position of its descriptor no longer tells what has been read.
pub fn jumps(nr: u64, &[_, offset, whence, ..]: &[u64; 6]) -> bool {
    match nr as i64 {
        libc::SYS_lseek => (offset, whence as i32) != (0, SEEK_CUR),
        nr => [SYS_pread64, SYS_preadv, SYS_preadv2].contains(&nr),
    }
}

/// What a call wants to know of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Want {
    Status,
    /// As by `statx` with this mask.
    ExtendedStatus(u32),
    /// As by `access` with this mode.
    Access(u32),
    Target,
    /// For reading.
    Open,
}

/// What a call asks about, if a host can remember the answer.
#[derive(Clone, Copy, PartialEq)]
pub enum Subject {
    Path { folder: i32, follows_link: bool, want: Want },
    WorkingFolder,
    Itself,
    Parent,
}

impl Subject {
    pub fn of(nr: u64, args: &[u64; 6]) -> Option<Self> {
        const NO_FOLLOW: i32 = libc::AT_SYMLINK_NOFOLLOW;
        /// They make no difference to a path that can be leased.
        const IDLE: i32 = libc::AT_NO_AUTOMOUNT | libc::AT_EMPTY_PATH;
        let [first, second, third, fourth, ..] = args.map(|arg| arg as i32);
        let path = |follows_link, want| Self::Path { folder: libc::AT_FDCWD, follows_link, want };
        let path_at = |flags: i32, idle: i32, want| {
            let follows_link = flags & NO_FOLLOW == 0;
            (flags & !(idle | NO_FOLLOW) == 0).then_some(Self::Path { folder: first, follows_link, want })
        };
        let access = |mode: i32| (0..=0o7).contains(&mode).then_some(Want::Access(mode as u32));
        Some(match nr as i64 {
            libc::SYS_stat => path(true, Want::Status),
            libc::SYS_lstat => path(false, Want::Status),
            libc::SYS_newfstatat => path_at(fourth, IDLE, Want::Status)?,
            libc::SYS_statx if fourth >= 0 => {
                path_at(third, IDLE | libc::AT_STATX_DONT_SYNC, Want::ExtendedStatus(fourth as u32))?
            }
            libc::SYS_access => path(true, access(second)?),
            libc::SYS_faccessat => path_at(0, 0, access(third)?)?,
            libc::SYS_faccessat2 => path_at(fourth, libc::AT_EACCESS, access(third)?)?,
            libc::SYS_readlink if third > 0 => path(false, Want::Target),
            libc::SYS_readlinkat if fourth > 0 => path_at(NO_FOLLOW, 0, Want::Target)?,
            libc::SYS_getcwd => Self::WorkingFolder,
            libc::SYS_getuid | libc::SYS_geteuid | libc::SYS_getgid | libc::SYS_getegid => Self::Itself,
            libc::SYS_getresuid | libc::SYS_getresgid => Self::Itself,
            libc::SYS_clock_getres if (0..=libc::CLOCK_BOOTTIME).contains(&first) => Self::Itself,
            libc::SYS_getppid => Self::Parent,
            _ => return None,
        })
    }
}
