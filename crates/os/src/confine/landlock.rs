//! The job's Landlock domain. It keeps abstract sockets and signals within the job, as any domain does tracing.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};

use rustix::fs::{Mode, OFlags};

const ABSTRACT_SOCKETS_AND_SIGNALS: u64 = 0b11;
const WRITE_FILE: u64 = 1 << 1;
/// Moving a file to another folder, which any rule for files forbids unless it says otherwise.
const REFER: u64 = 1 << 13;
const PATH_BENEATH: u32 = 1;

pub struct Rules {
    set: OwnedFd,
    limits_writing: bool,
}

#[repr(C, packed)]
struct PathBeneath {
    access: u64,
    descriptor: i32,
}

impl Rules {
    /// With `limits_writing`, the job can open for writing only what is under its root, and what it is allowed to.
    pub fn new(limits_writing: bool) -> io::Result<Self> {
        let attributes = [if limits_writing { WRITE_FILE | REFER } else { 0 }, 0, ABSTRACT_SOCKETS_AND_SIGNALS];
        let (nr, size) = (libc::SYS_landlock_create_ruleset, size_of_val(&attributes));
        // SAFETY: that is a `landlock_ruleset_attr` of the given size, and the result is a new descriptor.
        let set =
            unsafe { OwnedFd::from_raw_fd(crate::check(libc::syscall(nr, attributes.as_ptr(), size, 0))? as i32) };
        Ok(Self { set, limits_writing })
    }

    /// To be called in the new root. `allowed` may be opened again for writing, as `/dev/stdout` is.
    pub fn enforce(self, allowed: impl Iterator<Item = impl AsFd>) -> io::Result<()> {
        if self.limits_writing {
            self.allow(rustix::fs::open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?, WRITE_FILE | REFER)?;
            // What has no path can have no rule, and needs none.
            allowed.for_each(|file| _ = self.allow(file, WRITE_FILE));
        }
        // SAFETY: it takes no pointer.
        crate::check(unsafe { libc::syscall(libc::SYS_landlock_restrict_self, self.set.as_raw_fd(), 0) }).map(drop)
    }

    fn allow(&self, beneath: impl AsFd, access: u64) -> io::Result<()> {
        let (nr, rule) = (libc::SYS_landlock_add_rule, PathBeneath { access, descriptor: beneath.as_fd().as_raw_fd() });
        // SAFETY: the rule is a live `landlock_path_beneath_attr`.
        crate::check(unsafe { libc::syscall(nr, self.set.as_raw_fd(), PATH_BENEATH, &raw const rule, 0) }).map(drop)
    }
}
