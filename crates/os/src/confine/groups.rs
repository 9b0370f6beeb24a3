//! The groups in a confined job's user namespace. Each keeps its number. A file can be given only one that is mapped there.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};

use rustix::fs::{Mode, OFlags, openat};
use rustix::process::Gid;

use crate::procfs::{Fields, read_to_end};

/// Linux takes a map of less than a page, and this many of the longest lines fit.
const MOST_GROUPS: usize = 170;
/// For the `status` of a process with all the groups that Linux allows.
const STATUS_LIMIT_BYTES: u64 = 1 << 20;

/// All that a process may map without privilege.
pub fn map_own(gid: Gid) -> io::Result<()> {
    fs::write("/proc/self/gid_map", line(gid.as_raw()))
}

/// For root, at the wish of the user `uid`. The process gains nothing, since it has these groups already, and cannot drop them.
pub fn map_all(pid: i32, uid: u32) -> io::Result<()> {
    // One handle serves for all, in case the PID passes to another process.
    let folder = File::open(format!("/proc/{pid}"))?;
    let open = |name: &str, flags| openat(&folder, name, flags | OFlags::CLOEXEC, Mode::empty()).map(File::from);
    let status = Fields::from_text(&read_to_end(&open("status", OFlags::RDONLY)?, STATUS_LIMIT_BYTES)?);
    if status.number("Uid", 10) != u64::from(uid) {
        return Err(ErrorKind::PermissionDenied.into());
    }
    let groups = status.words("Gid").take(2).chain(status.words("Groups")).filter_map(|word| word.parse().ok());
    let map = String::from_iter(BTreeSet::from_iter(groups.take(MOST_GROUPS)).into_iter().map(line));
    open("setgroups", OFlags::WRONLY)?.write_all(b"deny")?;
    open("gid_map", OFlags::WRONLY)?.write_all(map.as_bytes())
}

fn line(gid: u32) -> String {
    format!("{gid} {gid} 1\n")
}
