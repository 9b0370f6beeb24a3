//! The calls that open a file, and where each has its arguments.

/// Indices of a call's arguments.
#[derive(Clone, Copy)]
pub struct Open {
    /// Where a relative path begins, if not in the working directory.
    pub folder: Option<usize>,
    pub path: Option<usize>,
    /// `None` if they are implied, or in memory.
    pub flags: Option<usize>,
}

impl Open {
    pub fn of(nr: u64) -> Option<Self> {
        let (folder, path, flags) = match nr as i64 {
            libc::SYS_open => (None, Some(0), Some(1)),
            libc::SYS_creat => (None, Some(0), None),
            libc::SYS_openat => (Some(0), Some(1), Some(2)),
            libc::SYS_openat2 => (Some(0), Some(1), None),
            libc::SYS_open_by_handle_at => (None, None, Some(2)),
            _ => return None,
        };
        Some(Self { folder, path, flags })
    }

    /// Whether the arguments alone show that it neither changes the file nor gives the right to.
    pub fn only_reads(self, args: &[u64; 6]) -> bool {
        self.flags.is_some_and(|at| args[at] as i32 & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) == 0)
    }
}

pub fn is_open(nr: u64) -> bool {
    Open::of(nr).is_some()
}
