//! The job's Landlock domain. It keeps abstract sockets and signals within the job, as any domain does tracing.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};

use rustix::fs::{Mode, OFlags};

const ABSTRACT_SOCKETS_AND_SIGNALS: u64 = 0b11;
const WRITE_FILE: u64 = 1 << 1;
/// Making a link, or giving one a new name.
const MAKE_SYM: u64 = 1 << 12;
/// Moving a file to another folder, which any rule for files forbids unless it says otherwise.
const REFER: u64 = 1 << 13;
const PATH_BENEATH: u32 = 1;

pub struct Rules {
    set: OwnedFd,
    /// The rights to files that are refused where no rule gives them.
    limited: u64,
}

#[repr(C, packed)]
struct PathBeneath {
    access: u64,
    descriptor: i32,
}

impl Rules {
    /// With `limits_writing`, the job can open for writing only what is under its root, and what it is allowed to.
    /// With `limits_links`, it can make links only where it is allowed to. Under either it can mount nothing.
    pub fn new(limits_writing: bool, limits_links: bool) -> io::Result<Self> {
        let limit = |is_limited, right| if is_limited { right | REFER } else { 0 };
        let limited = limit(limits_writing, WRITE_FILE) | limit(limits_links, MAKE_SYM);
        let attributes = [limited, 0, ABSTRACT_SOCKETS_AND_SIGNALS];
        let (nr, size) = (libc::SYS_landlock_create_ruleset, size_of_val(&attributes));
        // SAFETY: that is a `landlock_ruleset_attr` of the given size, and the result is a new descriptor.
        let set =
            unsafe { OwnedFd::from_raw_fd(crate::check(libc::syscall(nr, attributes.as_ptr(), size, 0))? as i32) };
        Ok(Self { set, limited })
    }

    /// To be called in the new root.
    pub fn allow_links(&self, folder: &str) -> io::Result<()> {
        self.allow(open(folder)?, MAKE_SYM)
    }

    /// To be called in the new root. `allowed` may be opened again for writing, as `/dev/stdout` is.
    pub fn enforce(self, allowed: impl Iterator<Item = impl AsFd>) -> io::Result<()> {
        self.allow(open("/")?, WRITE_FILE | REFER)?;
        // What has no path can have no rule, and needs none.
        allowed.for_each(|file| _ = self.allow(file, WRITE_FILE));
        // SAFETY: it takes no pointer.
        crate::check(unsafe { libc::syscall(libc::SYS_landlock_restrict_self, self.set.as_raw_fd(), 0) }).map(drop)
    }

    fn allow(&self, beneath: impl AsFd, access: u64) -> io::Result<()> {
        let access = access & self.limited;
        if access == 0 {
            return Ok(());
        }
        let (nr, rule) = (libc::SYS_landlock_add_rule, PathBeneath { access, descriptor: beneath.as_fd().as_raw_fd() });
        // SAFETY: the rule is a live `landlock_path_beneath_attr`.
        crate::check(unsafe { libc::syscall(nr, self.set.as_raw_fd(), PATH_BENEATH, &raw const rule, 0) }).map(drop)
    }
}

fn open(folder: &str) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(folder, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}
