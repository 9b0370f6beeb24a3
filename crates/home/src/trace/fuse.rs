//! Files whose server is told of every wake-up of its caller, and may then give the request up.
//!
//! Natively only a handled or fatal signal does that. A traced process is also woken by ignored signals and by the keeper.

use std::fs::File;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roam_os::procfs::{self, Fields, Mount};
use roam_os::task::Task;
use roam_os::tracee::Tracee;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::containers::has_own_namespace;

/// Every desktop has these mounted, and none of them looks out for interruptions.
const DEAF_KINDS: [&str; 3] = ["fuse.gvfsd-fuse", "fuse.portal", "fuse.lxcfs"];

const FRESH: Duration = Duration::from_secs(1);
/// Looking at so many descriptors can take some milliseconds.
const MOST_LOOKS: usize = 32;

/// The answer of the latest look at one process's mounts, and when that was. A look costs more than a stop.
#[derive(Default)]
pub struct Mounts(Option<(bool, Instant)>);

impl Mounts {
    /// Whether the thread's process may have such a file.
    pub fn is_mounted(&mut self, tid: i32) -> bool {
        let look = || {
            may_see_any(tid) && procfs::mounts(tid).map_or(true, |mut mounts| mounts.any(|it| is_interruptible(&it)))
        };
        self.0.take_if(|(_, looked)| looked.elapsed() >= FRESH);
        self.0.get_or_insert_with(|| (look(), Instant::now())).0
    }
}

/// Every exit asks, and listing a process's mounts takes as long as all the rest of that.
fn may_see_any(tid: i32) -> bool {
    keeper_sees_any().unwrap_or(true) || Task::of(tid).map_or(true, |task| has_own_namespace(&task, "mnt"))
}

fn keeper_sees_any() -> std::io::Result<bool> {
    /// The file polls as urgent, once, after any change.
    static LAST_LOOK: Mutex<Option<(File, bool)>> = Mutex::new(None);
    let mut last_look = LAST_LOOK.lock();
    if let Some((table, answer)) = &*last_look
        && poll(&mut [PollFd::new(table, PollFlags::PRI)], Some(&Timespec::default())) == Ok(0)
    {
        return Ok(*answer);
    }
    *last_look = None;
    let table = File::open("/proc/self/mountinfo")?;
    let text = procfs::read_to_end(&table, u64::MAX)?;
    let answer = String::from_utf8_lossy(&text).lines().filter_map(Mount::parse).any(|it| is_interruptible(&it));
    Ok(last_look.insert((table, answer)).1)
}

fn is_interruptible(mount: &Mount) -> bool {
    matches!(mount.kind.split('.').next(), Some("fuse" | "fuseblk")) && !DEAF_KINDS.contains(&mount.kind.as_str())
}

/// Whether the thread could open such a file for writing.
pub fn is_mounted_writable(tid: i32) -> bool {
    let is_writable = |mount: Mount| is_interruptible(&mount) && mount.options.split(',').any(|option| option == "rw");
    procfs::mounts(tid).is_ok_and(|mut mounts| mounts.any(is_writable))
}

pub fn may_close_on_exec(thread: &Tracee) -> bool {
    may_have_written(thread, libc::O_CLOEXEC)
}

pub fn may_close_on_exit(thread: &Tracee) -> bool {
    may_see_any(thread.tid()) && is_mounted_writable(thread.tid()) && may_have_written(thread, 0)
}

/// Whether the thread may have such a file open for writing, with these flags. With many descriptors, that is assumed.
fn may_have_written(thread: &Tracee, flags: i32) -> bool {
    let Ok(mut numbers) = thread.task().and_then(|task| task.descriptors()) else { return true };
    let is_stored =
        |number| info_of(thread.tid(), number, true).is_some_and(|it| it.number("flags", 8) as i32 & flags == flags);
    numbers.by_ref().take(MOST_LOOKS).any(is_stored) || numbers.next().is_some()
}

/// The descriptor's `fdinfo`, if it is of such a file. No server is asked.
pub fn info_of(tid: i32, descriptor: i32, must_be_written: bool) -> Option<Fields> {
    let info = Fields::of(tid, &format!("fdinfo/{descriptor}")).ok()?;
    let is_written = info.number("flags", 8) as i32 & libc::O_ACCMODE != libc::O_RDONLY;
    (is_written || !must_be_written).then_some(())?;
    let id = info.number("mnt_id", 10);
    procfs::mounts(tid).ok()?.any(|mount| mount.id == id && is_interruptible(&mount)).then_some(info)
}
