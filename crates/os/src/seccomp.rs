//! Wearing a seccomp filter, and listening to one.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use roam_abi::filter::Instruction;
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const RECEIVE: u64 = 0xc050_2100;
const SEND: u64 = 0xc018_2101;
const SET_FLAGS: u64 = 0x4008_2104;
const SYNC_WAKE_UP: u64 = 1;
const LONE_STREAK: u32 = 32;
const CONTINUE: u64 = 1;
pub(crate) const NATIVE_ARCHITECTURE: u32 = 0xc000_003e;

/// Puts the filter on this thread and all its descendants. Unless it is privileged, that costs it set-uid execs.
pub fn wear(filter: &[Instruction]) -> io::Result<()> {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut().cast() };
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
    // SAFETY: `Instruction` is the kernel's `sock_filter`, and the kernel copies the program.
    let install = || crate::check(unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &program) }).map(drop);
    install().or_else(|_| {
        rustix::thread::set_no_new_privs(true)?;
        install()
    })
}

/// A call for [`would_let_through`], with its first arguments.
#[derive(Clone, Copy)]
pub struct Call {
    pub nr: i64,
    pub args: [i64; 3],
    pub may_be_refused: bool,
}

/// Whether the filters that this thread has would kill for none of these calls, and refuse only those that they may.
/// Only a privileged process can read a filter, so a child tries them. It carries none of them out.
pub fn would_let_through(calls: &[Call]) -> bool {
    if crate::procfs::Fields::of(std::process::id() as i32, "status").is_ok_and(|it| it.number("Seccomp", 10) == 0) {
        return true;
    }
    // After `unshare --pid` the child would be its namespace's first process, and its end would forbid all later forks.
    if std::fs::read_link("/proc/self/ns/pid_for_children").ok() != std::fs::read_link("/proc/self/ns/pid").ok() {
        return false;
    }
    let (dry_run, mut status) = (roam_abi::filter::dry_run(), -1);
    let passes = |&Call { nr, args: [first, second, third], may_be_refused }: &Call| {
        // SAFETY: the filter keeps the call from being made.
        let outcome = crate::check(unsafe { libc::syscall(nr, first, second, third, 0usize, 0usize, 0usize) });
        may_be_refused || outcome.is_err_and(|error| error.raw_os_error() == Some(libc::ENOSYS))
    };
    // SAFETY: the child has its own copy of the memory, takes no lock and never returns. It has no exit signal.
    unsafe {
        match libc::syscall(libc::SYS_clone, 0usize, 0usize, 0usize, 0usize, 0usize) {
            0 => {
                libc::prctl(libc::PR_SET_DUMPABLE, 0usize);
                libc::_exit(i32::from(wear(&dry_run).is_err() || !calls.iter().all(passes)))
            }
            -1 => false,
            child => libc::waitpid(child as i32, &mut status, libc::__WALL) > 0 && status == 0,
        }
    }
}

/// Whether a call that has been notified can wait for its answer through signals.
pub fn can_wait_killably() -> bool {
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    // SAFETY: the kernel checks the flags, and then fails to read a program from the null pointer.
    let outcome =
        crate::check(unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, 0usize) });
    outcome.is_err_and(|error| error.raw_os_error() == Some(libc::EFAULT))
}

/// A call that a thread is blocked in until it is answered.
#[derive(Clone, Copy, Debug)]
pub struct Notice {
    pub id: u64,
    pub tid: i32,
    /// Just after the `syscall` instruction.
    pub return_address: u64,
    pub nr: u64,
    pub args: [u64; 6],
    /// False for the 32-bit calls, which have other numbers.
    pub native: bool,
}

pub struct Listener {
    descriptor: AsyncFd<OwnedFd>,
    /// About how many threads have been answered, and have not called since.
    pub released: Cell<usize>,
    /// The last caller, and how many calls in a row it has made.
    streak: Cell<(i32, u32)>,
}

impl Listener {
    pub fn new(descriptor: OwnedFd) -> io::Result<Self> {
        Ok(Self { descriptor: crate::watch(descriptor)?, released: Cell::new(0), streak: Cell::default() })
    }

    /// A lone caller is woken on this core, which is several times faster. Several would all end up sharing it.
    fn heed_caller(&self, tid: i32) {
        let (last, before) = self.streak.get();
        let now = if tid == last { before.saturating_add(1) } else { 0 };
        self.streak.set((tid, now));
        if (now >= LONE_STREAK) != (before >= LONE_STREAK) {
            let flags = if now >= LONE_STREAK { SYNC_WAKE_UP } else { 0 };
            // Kernels before 6.6 refuse, and are only slower.
            // SAFETY: the argument is a number.
            unsafe { libc::ioctl(self.descriptor.as_raw_fd(), SET_FLAGS, flags) };
        }
    }

    /// Returns when there may be a call, which there need not be again until `receive` has found none.
    pub async fn stirred(&self) -> io::Result<()> {
        self.descriptor.ready(Interest::READABLE | Interest::ERROR).await.map(|mut ready| ready.clear_ready())
    }

    pub fn receive(&self) -> io::Result<Option<Notice>> {
        loop {
            // Receiving has no non-blocking form, but does not block once a poll has seen a call.
            let mut poll = [PollFd::new(self.descriptor.get_ref(), PollFlags::IN)];
            rustix::io::retry_on_intr(|| rustix::event::poll(&mut poll, Some(&Timespec::default())))?;
            if poll[0].revents().contains(PollFlags::HUP) {
                return Err(io::ErrorKind::BrokenPipe.into());
            } else if poll[0].revents().contains(PollFlags::ERR) {
                // A signal has cut the wait for the listener's lock, which says nothing of calls.
                continue;
            } else if !poll[0].revents().contains(PollFlags::IN) {
                return Ok(None);
            }
            let mut raw = [0u64; 10];
            // SAFETY: `raw` is a whole, zeroed `seccomp_notif`.
            match crate::check(unsafe { libc::ioctl(self.descriptor.as_raw_fd(), RECEIVE, &mut raw) }.into()) {
                Ok(_) => {
                    self.released.update(|count| count.saturating_sub(1));
                    let [id, tid, call, return_address, args @ ..] = raw;
                    self.heed_caller(tid as i32);
                    let native = (call >> 32) as u32 == NATIVE_ARCHITECTURE;
                    return Ok(Some(Notice {
                        id,
                        tid: tid as i32,
                        return_address,
                        nr: call as u32 as u64,
                        args,
                        native,
                    }));
                }
                // The caller was interrupted first.
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::EINTR)) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Ends the call with `result`, which may be one of the kernel's restart codes.
    pub fn answer(&self, id: u64, result: i64) {
        self.send([id, result as u64, 0]);
    }

    /// Lets the kernel make the call, with whatever the caller's memory holds by then.
    pub fn allow(&self, id: u64) {
        self.send([id, 0, CONTINUE << 32]);
    }

    fn send(&self, mut response: [u64; 3]) {
        self.released.update(|count| count + 1);
        // SAFETY: `response` is a whole `seccomp_notif_resp`.
        let mut send = || crate::check(unsafe { libc::ioctl(self.descriptor.as_raw_fd(), SEND, &mut response) }.into());
        // Any other failure means that the caller has died, which is reported in its own way.
        while send().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {}
    }
}
