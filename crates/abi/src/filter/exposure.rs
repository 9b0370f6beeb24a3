//! The rare calls that the keeper must know of before it lets a host answer for files.

use linux_raw_sys::general::*;

use crate::rule::Rule::{self, Always};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exposure {
    /// The process gets a way to send and receive descriptors.
    Descriptors,
    /// It could tell which files are really opened and read at home, or take over another process's descriptor.
    ToCache,
}

const NONE: Rule<Option<Exposure>> = Always(None);
const DESCRIPTORS: Rule<Option<Exposure>> = Always(Some(Exposure::Descriptors));
const LENDING: Rule<Option<Exposure>> = Always(Some(Exposure::ToCache));
const AF_UNIX: u32 = libc::AF_UNIX as u32;

pub(super) fn rule(nr: u32) -> &'static Rule<Option<Exposure>> {
    const SOCKET: Rule<Option<Exposure>> = cases! { is!(0: AF_UNIX) => DESCRIPTORS, else NONE };
    const FCNTL: Rule<Option<Exposure>> = cases! { is!(1: F_SETLEASE, F_NOTIFY) => LENDING, else NONE };
    const WATCH: Rule<Option<Exposure>> =
        cases! { has!(2: IN_OPEN, IN_ACCESS, IN_CLOSE_NOWRITE) => LENDING, else NONE };
    match nr {
        _ if nr == __NR_socket || nr == __NR_socketpair => &SOCKET,
        _ if nr == __NR_fcntl => &FCNTL,
        _ if nr == __NR_inotify_add_watch => &WATCH,
        _ if [__NR_fanotify_mark, __NR_pidfd_getfd, __NR_umount2].contains(&nr) => &LENDING,
        _ => &NONE,
    }
}

pub fn exposure(nr: u64, args: &[u64; 6]) -> Option<Exposure> {
    *rule(nr as u32).decide(args)
}

/// Whether the call asks to be told when a file is opened or read. Each such call is an exposure.
pub fn watches_reads(nr: u64, args: &[u64; 6]) -> bool {
    match nr as i64 {
        libc::SYS_inotify_add_watch => args[2] as u32 & (IN_OPEN | IN_ACCESS | IN_CLOSE_NOWRITE) != 0,
        libc::SYS_fcntl => matches!((args[1] as u32, args[2] as u32), (F_NOTIFY, _) | (F_SETLEASE, F_WRLCK)),
        nr => nr == libc::SYS_fanotify_mark,
    }
}
