//! File servers, whose hangs a fatal signal ends natively but not in a traced process.
//!
//! The kernel turns a fatal signal into the SIGKILL that ends such a wait only if the process is not traced, or once one of
//! its threads has taken the signal. Guarding against that has its costs, so a job pays them only while a server is mounted.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use roam_abi::opens::Open;
use roam_os::locked::Locked;
use roam_os::procfs::{self, Mount};
use roam_os::tracee::Tracee;

const KINDS: [&str; 14] = [
    "9p", "afs", "beegfs", "ceph", "cifs", "fuse", "fuseblk", "gpfs", "lustre", "nfs", "nfs4", "smb3", "virtiofs",
    "coda",
];
const FRESH: Duration = Duration::from_secs(1);

/// The beginnings of the names of the kernel's functions that wait for a server, and that SIGKILL ends.
const SERVER_WAITS: [&str; 11] = [
    "__fuse_",
    "afs_wait",
    "autofs_wait",
    "ceph_mdsc_wait",
    "fuse_",
    "nfs",
    "p9_client_",
    "request_wait_answer",
    "rpc_",
    "wait_for_free_credits",
    "wait_for_response",
];
/// SIGKILL ends the wait for a page that is being read, but not for one that is being written.
const PAGE_WAITS: [&str; 2] = ["folio_wait_bit", "wait_on_page_bit"];
const READING_CALLS: [i64; 9] = [
    // A page fault.
    -1,
    libc::SYS_execve,
    libc::SYS_read,
    libc::SYS_readv,
    libc::SYS_pread64,
    libc::SYS_preadv,
    libc::SYS_preadv2,
    libc::SYS_sendfile,
    libc::SYS_copy_file_range,
];

/// The calls that can hold the lock on a process's mappings while they wait for a server, or that queue up behind those.
const MAPPING_CALLS: [i64; 4] = [libc::SYS_brk, libc::SYS_mprotect, libc::SYS_mremap, libc::SYS_munmap];
/// These can too, but they give the lock up while they wait for a page to be read.
const POPULATING_CALLS: [i64; 5] =
    [libc::SYS_madvise, libc::SYS_mlock, libc::SYS_mlock2, libc::SYS_mlockall, libc::SYS_mmap];
/// So does every call that waits for the reader of a userfaultfd, which is often another thread of the process.
const USERFAULT_WAITS: [&str; 2] = ["handle_userfault", "userfaultfd_"];
const PIPE_WAITS: [&str; 2] = ["wait_for_partner", "fifo_open"];

#[derive(Default)]
pub struct Servers {
    /// The answer of the latest look at home's mounts, and when that was.
    last_look: Locked<Option<(bool, Instant)>>,
    /// The job has met a limit on its processes, or would notice spare threads in another way.
    pub forgoes_spares: Locked<bool>,
    /// Some may still be there.
    pub has_spares: Locked<bool>,
    /// The threads at home that have begun a fork or a new thread while that was so.
    pub forking: Locked<BTreeSet<i32>>,
}

impl Servers {
    pub fn are_mounted(&self) -> bool {
        if let Some((are_mounted, _)) = self.last_look.get().filter(|(_, looked)| looked.elapsed() < FRESH) {
            return are_mounted;
        }
        let is_served = |mount: Mount| mount.kind.split('.').next().is_some_and(|kind| KINDS.contains(&kind));
        let are_mounted = procfs::mounts(std::process::id() as i32).is_ok_and(|mut mounts| mounts.any(is_served));
        self.last_look.set(Some((are_mounted, Instant::now())));
        are_mounted
    }
}

/// Whether SIGKILL would end the wait that the thread is in. Linux does not say, so this goes by where it waits.
pub fn is_in_killable_wait(thread: &Tracee) -> bool {
    waits_in(thread, &SERVER_WAITS)
        || waits_in(thread, &PAGE_WAITS) && blocked_call(thread).is_some_and(|nr| READING_CALLS.contains(&nr))
}

/// Whether the thread sleeps where it may hold the lock on its process's mappings, or wait for it.
pub fn may_hold_mappings(thread: &Tracee) -> bool {
    let Some(nr) = blocked_call(thread) else { return false };
    (MAPPING_CALLS.contains(&nr) || POPULATING_CALLS.contains(&nr) && !waits_in(thread, &PAGE_WAITS))
        && !waits_in(thread, &USERFAULT_WAITS)
}

/// What the thread waits for, if others would miss it there during an interruption, or it could not wait again afterwards.
pub fn visible_wait(thread: &Tracee) -> Option<&'static str> {
    const LINGERS: &str = "for its socket to close";
    const WAITS: [(&[&str], &str); 3] = [
        (&PIPE_WAITS, "to open a named pipe"),
        (&["do_msgrcv", "do_msgsnd", "wq_sleep", "do_mq_timed"], "at a message queue"),
        (&["sk_stream_wait_close"], LINGERS),
    ];
    let place = own_text(thread, "wchan")?;
    // Many waits of sockets go by this name.
    let closes = |(nr, args)| roam_abi::filter::closed_descriptors(nr, &args).is_some();
    if place.starts_with("wait_woken") && blocked_call_with_arguments(thread).is_some_and(closes) {
        return Some(LINGERS);
    }
    WAITS.iter().find(|(names, _)| names.iter().any(|name| place.starts_with(name))).map(|(_, what)| *what)
}

/// Whether the thread waits for the other end of a named pipe to be opened.
pub fn opens_pipe(thread: &Tracee) -> bool {
    own_text(thread, "wchan").is_some_and(|place| is_pipe_wait(&place))
}

pub fn is_pipe_wait(wchan: &str) -> bool {
    PIPE_WAITS.iter().any(|name| wchan.starts_with(name))
}

/// Whether the thread sleeps in an open that is for reading alone.
pub fn opens_to_read(thread: &Tracee) -> bool {
    blocked_call_with_arguments(thread)
        .is_some_and(|(nr, args)| Open::of(nr).is_some_and(|open| open.only_reads(&args)))
}

fn waits_in(thread: &Tracee, names: &[&str]) -> bool {
    own_text(thread, "wchan").is_some_and(|place| names.iter().any(|name| place.starts_with(name)))
}

/// The number of the call in which the thread sleeps or is stopped, and `None` if it runs.
fn blocked_call(thread: &Tracee) -> Option<i64> {
    own_text(thread, "syscall")?.split(' ').next()?.parse().ok()
}

/// The same with its arguments. Most threads show those without any privilege, which is quicker.
pub fn blocked_call_with_arguments(thread: &Tracee) -> Option<(u64, [u64; 6])> {
    let text = procfs::read(thread.tid(), "syscall").ok().or_else(|| own_text(thread, "syscall"))?;
    let mut words = text.split_ascii_whitespace();
    let nr = words.next()?.parse().ok()?;
    let args: Option<Vec<_>> =
        words.take(6).map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok()).collect();
    Some((nr, args?.try_into().ok()?))
}

fn own_text(thread: &Tracee, name: &str) -> Option<String> {
    String::from_utf8(thread.task().ok()?.read_as_itself(name, 4096).ok()?).ok()
}
