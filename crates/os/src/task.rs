//! A handle on one of this process's tracees, through which alone privilege is used on another process.
//!
//! A number does not name a process for long: a traced leader vanishes without a status when an untraced thread execs, and
//! anybody may get its PID next. So a handle is first opened, which ties it to one thread for good, and then the kernel is
//! asked whether that number is a tracee's. If the handle is of an earlier owner of the number, that one is dead.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::Arc;

use roam_abi::cpu::PAGE;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, Statx, StatxFlags};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, UCred};
use rustix::process::{Gid, Pid, PidfdFlags, PidfdGetfdFlags, Uid};

use crate::credentials::{Privilege, is_jobs_user};
use crate::locked::Locked;
use crate::procfs::{Fields, LONGEST_BYTES, Limit, read_to_end};
use crate::tracee::gone;

/// Holds the thread's folder under /proc. As a descriptor, it gives only what the job's user could have by its path.
pub struct Task {
    tid: i32,
    folder: OwnedFd,
}

/// The pidfds of the tracees that are on their way from one tracing thread to another.
static UNTRACED: Locked<BTreeMap<i32, Arc<OwnedFd>>> = Locked::new(BTreeMap::new());

/// While this lasts, a process counts as a tracee although nobody traces it.
pub(crate) struct Untraced(i32);

impl Untraced {
    pub(crate) fn list(pid: i32, pidfd: &Arc<OwnedFd>) -> Self {
        UNTRACED.borrow_mut().insert(pid, pidfd.clone());
        Self(pid)
    }
}

impl Drop for Untraced {
    fn drop(&mut self) {
        UNTRACED.borrow_mut().remove(&self.0);
    }
}

pub(crate) fn is_reaped(pidfd: &OwnedFd) -> bool {
    // SAFETY: with no `siginfo_t`, the call takes no pointers.
    let probed = unsafe { libc::syscall(libc::SYS_pidfd_send_signal, pidfd.as_raw_fd(), 0, 0usize, 0) };
    crate::check(probed).is_err_and(|error| error.raw_os_error() == Some(libc::ESRCH))
}

/// Fails unless the thread is a tracee now. Any thread of the tracer may ask.
///
/// A wait sees every tracee even without `__WALL`. With that, it would see the proxies of `private_mounts` too.
pub(crate) fn check_traced(tid: i32) -> io::Result<()> {
    let flags = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    // SAFETY: the kernel writes nothing through null pointers, and WNOWAIT leaves any status where it is.
    let is_traced = || unsafe { libc::syscall(libc::SYS_waitid, libc::P_PID, tid, 0usize, flags, 0usize) } == 0;
    // No handover begins or ends under the lock.
    let is_handed_over = || {
        let untraced = UNTRACED.borrow();
        untraced.get(&tid).map_or_else(is_traced, |pidfd| !is_reaped(pidfd))
    };
    if is_traced() || is_handed_over() { Ok(()) } else { Err(gone()) }
}

/// A pidfd of a tracee. Before Linux 6.9, it has to be the first thread of its process.
pub(crate) fn pidfd(tid: i32) -> io::Result<OwnedFd> {
    let open = |flags| rustix::process::pidfd_open(Pid::from_raw(tid.max(0)).ok_or(Errno::SRCH)?, flags);
    let pidfd = open(PidfdFlags::empty()).or_else(|_| open(PidfdFlags::from_bits_retain(libc::PIDFD_THREAD)))?;
    check_traced(tid).map(|()| pidfd)
}

/// A duplicate of one of a tracee's descriptors. Closing it can wait for a file server.
pub fn borrow_descriptor(tid: i32, number: i32) -> io::Result<OwnedFd> {
    let thread = pidfd(tid)?;
    Ok(Privilege::Trace.exercise(|| rustix::process::pidfd_getfd(&thread, number, PidfdGetfdFlags::empty()))?)
}

/// What never changes about a file, without asking its server. Asking for its size or times too would wait for its writes on
/// CIFS. An empty name means `folder` itself.
pub fn cached_status(folder: impl AsFd, name: impl rustix::path::Arg) -> io::Result<Statx> {
    let wanted = StatxFlags::TYPE | StatxFlags::INO | StatxFlags::MNT_ID;
    Ok(rustix::fs::statx(folder, name, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted)?)
}

/// Opens anew the very file that `file` is of, if this thread's credentials allow it. That can wait for a file server.
pub fn reopen(file: impl AsFd, flags: OFlags) -> io::Result<File> {
    Ok(rustix::fs::open(path_of(&file), flags | OFlags::CLOEXEC | OFlags::NOCTTY, Mode::empty())?.into())
}

/// The same for a file that is open for reading, whatever its mode has become since. It keeps only harmless flags.
pub fn reopen_input(file: &File, flags: OFlags) -> io::Result<File> {
    let open = || reopen(file, flags & (OFlags::NONBLOCK | OFlags::DIRECTORY));
    open().or_else(|refusal| match rustix::fs::fcntl_getfl(file)?.intersects(OFlags::ACCMODE | OFlags::PATH) {
        true => Err(refusal),
        false => Privilege::ReopenInput.exercise(open),
    })
}

/// A path that leads to the file, for as long as it is open.
pub fn path_of(file: &impl AsFd) -> String {
    format!("/proc/self/fd/{}", file.as_fd().as_raw_fd())
}

impl Task {
    pub fn of(tid: i32) -> io::Result<Self> {
        let open = || rustix::fs::open(format!("/proc/{tid}"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        // With `hidepid`, a tracee that is not dumpable is hidden from its user.
        let folder = open().or_else(|_| Privilege::Trace.exercise(open));
        check_traced(tid)?;
        Ok(Self { tid, folder: folder? })
    }

    pub fn tid(&self) -> i32 {
        self.tid
    }

    /// With the user's rights.
    pub fn open(&self, name: &str, flags: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.folder, name, flags | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    pub fn read_link(&self, name: &str) -> io::Result<PathBuf> {
        let target = self.even_if_undumpable(|| Ok(rustix::fs::readlinkat(&self.folder, name, Vec::new())?))?;
        Ok(OsString::from_vec(target.into_bytes()).into())
    }

    /// The text that the thread itself would read, which is for nobody else.
    pub fn read_as_itself(&self, name: &str, limit_bytes: u64) -> io::Result<Vec<u8>> {
        Privilege::TraceUndumpable.exercise(|| read_to_end(&self.open(name, OFlags::RDONLY)?, limit_bytes))
    }

    /// The numbers of its descriptors.
    pub fn descriptors(&self) -> io::Result<impl Iterator<Item = i32> + use<>> {
        self.descriptors_from(0)
    }

    pub fn descriptors_from(&self, first: i32) -> io::Result<impl Iterator<Item = i32> + use<>> {
        let folder = self.even_if_undumpable(|| self.open("fd", OFlags::RDONLY | OFlags::DIRECTORY))?;
        if first > 0 {
            // The numbers are the positions, after `.` and `..`.
            rustix::fs::seek(&folder, rustix::fs::SeekFrom::Start(first as u64 + 2))?;
        }
        let entries = Dir::new(folder)?.map_while(Result::ok);
        Ok(entries.filter_map(|entry| entry.file_name().to_str().ok()?.parse().ok()))
    }

    /// See `cached_status`. Tracing has to know what kind of file even an undumpable process is waiting for.
    pub fn descriptor_status(&self, number: i32) -> io::Result<Statx> {
        self.even_if_undumpable(|| cached_status(&self.folder, format!("fd/{number}")))
    }

    /// Sends bytes on a Unix socket with the credentials that its own call would give them. The reader would otherwise be told
    /// the keeper's, which are root's.
    pub fn send_in_its_name(&self, socket: impl AsFd, bytes: &[u8], flags: SendFlags) -> io::Result<usize> {
        let status = self.even_if_undumpable(|| self.open("status", OFlags::RDONLY))?;
        let status = Fields::from_text(&read_to_end(&status, LONGEST_BYTES)?);
        let id = |key| status.words(key).next().and_then(|word| word.parse::<u32>().ok()).ok_or(Errno::PERM);
        let pid = Pid::from_raw(id("Tgid")? as i32).ok_or(Errno::PERM)?;
        let sender = UCred { pid, uid: Uid::from_raw(id("Uid")?), gid: Gid::from_raw(id("Gid")?) };
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
        let mut control = SendAncillaryBuffer::new(&mut room);
        control.push(SendAncillaryMessage::ScmCredentials(sender)).then_some(()).ok_or(Errno::PERM)?;
        Ok(Privilege::NameSender
            .exercise(|| rustix::net::sendmsg(socket, &[IoSlice::new(bytes)], &mut control, flags))?)
    }

    /// The file behind one of its descriptors, open with `O_PATH`.
    pub fn descriptor_place(&self, number: i32) -> io::Result<File> {
        self.even_if_undumpable(|| self.open(&format!("fd/{number}"), OFlags::PATH))
    }

    /// The very file that is mapped there, even if it has since been renamed or deleted. It is open with `O_PATH`, so
    /// reading it takes a `reopen`.
    pub fn mapped_file(&self, range: &Range<u64>) -> io::Result<OwnedFd> {
        let name = format!("map_files/{:x}-{:x}", range.start, range.end);
        Privilege::FindMappedFile.exercise(|| self.follow(&name)).map(OwnedFd::from)
    }

    /// Where one of its links leads, open with `O_PATH`.
    pub fn follow(&self, link: &str) -> io::Result<File> {
        self.even_in_a_namespace(|| self.open(link, OFlags::PATH))
    }

    /// Where one of its paths leads, open with `O_PATH`. Fails rather than ask a server, or follow a link of /proc.
    pub fn find_cached(&self, folder: i32, path: &[u8]) -> io::Result<OwnedFd> {
        use rustix::fs::{ResolveFlags, openat2};
        let (start, scope) = match path {
            [b'/', ..] => (self.follow("root")?, ResolveFlags::IN_ROOT),
            _ if folder == libc::AT_FDCWD => (self.follow("cwd")?, ResolveFlags::empty()),
            _ => (self.descriptor_place(folder)?, ResolveFlags::empty()),
        };
        let scope = scope | ResolveFlags::CACHED | ResolveFlags::NO_MAGICLINKS;
        Ok(openat2(start, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), scope)?)
    }

    /// The text that another process of its user's would read.
    pub fn read_as_its_user(&self, name: &str, limit_bytes: u64) -> io::Result<Vec<u8>> {
        self.even_in_a_namespace(|| read_to_end(&self.open(name, OFlags::RDONLY)?, limit_bytes))
    }

    /// A user may look into the user namespaces that he has made, such as a confined job's. But the kernel knows him by his
    /// effective uid, which a keeper does not take on. The file `status` is his only if the process is his and is dumpable.
    fn even_in_a_namespace<T>(&self, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        work().or_else(|refusal| {
            let owner = rustix::fs::statat(&self.folder, "status", AtFlags::empty())?.st_uid;
            if is_jobs_user(owner) { Privilege::Trace.exercise(&work) } else { Err(refusal) }
        })
    }

    /// The kernel refuses this if the process hides its memory from its user.
    pub fn memory(&self) -> io::Result<File> {
        Privilege::Trace.exercise(|| self.open("mem", OFlags::RDWR))
    }

    /// A process that has made itself undumpable still has to be put together again at home.
    pub fn memory_to_fill(&self) -> io::Result<File> {
        self.even_if_undumpable(|| self.open("mem", OFlags::WRONLY))
    }

    /// With the numbers of frames, which must not leave this process.
    pub fn pagemap(&self) -> io::Result<File> {
        Privilege::SeeFrames.exercise(|| self.open("pagemap", OFlags::RDONLY))
    }

    /// Returns when the pages of `range` have been read in, however long their file's server takes. Unlike a read of
    /// /proc/PID/mem, this waits without the lock on the process's mappings, and so holds nobody else up.
    pub fn fault_in(&self, range: Range<u64>) {
        let mut discarded = [0u8; 1];
        for page in (range.start / PAGE * PAGE..range.end).step_by(PAGE as usize) {
            let here = libc::iovec { iov_base: discarded.as_mut_ptr().cast(), iov_len: 1 };
            let there = libc::iovec { iov_base: page as *mut _, iov_len: 1 };
            // SAFETY: the kernel writes one byte, to `discarded`.
            let read = || unsafe { libc::process_vm_readv(self.tid, &here, 1, &there, 1, 0) };
            if check_traced(self.tid).is_err() || Privilege::Trace.exercise(read) < 0 {
                return;
            }
        }
    }

    /// For a thread that is stopped, and so keeps its ID until this process has reaped it.
    pub fn set_limit(&self, resource: u32, Limit { soft, hard }: Limit) -> io::Result<()> {
        let limit = libc::rlimit { rlim_cur: soft, rlim_max: hard };
        check_traced(self.tid)?;
        // SAFETY: the kernel reads `limit`, and writes nothing through a null pointer.
        let set = || crate::check(unsafe { libc::prlimit(self.tid, resource, &limit, std::ptr::null_mut()) }.into());
        Privilege::Limits.exercise(set).map(drop)
    }

    pub fn niceness(&self) -> io::Result<i32> {
        Ok(rustix::process::getpriority_process(Pid::from_raw(self.tid))?)
    }

    pub fn set_niceness(&self, niceness: i32) -> io::Result<()> {
        check_traced(self.tid)?;
        Ok(Privilege::Schedule.exercise(|| rustix::process::setpriority_process(Pid::from_raw(self.tid), niceness))?)
    }

    pub(crate) fn even_if_undumpable<T>(&self, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        work().or_else(|_| Privilege::TraceUndumpable.exercise(&work))
    }
}

impl AsFd for Task {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.folder.as_fd()
    }
}
