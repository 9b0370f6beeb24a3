//! How a request that goes home bears on deferred calls. Whatever is not listed here may do anything.

use libc::*;
use roam_protocol::link::Request;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reach {
    /// It neither looks at descriptors or mappings, nor tells anyone how far the process has come. So it may overtake them.
    Blind,
    /// It leaves descriptors and mappings as they are.
    Looks,
    /// It changes mappings, or the flags of a descriptor.
    Alters,
    /// Its result is the lowest free descriptor.
    Opens,
    Closes(i32),
    Anything,
}

impl Reach {
    pub fn of(request: &Request) -> Self {
        match request {
            Request::Packet(packet) if packet.nr() == SYS_prlimit64 as u64 && packet.input_bytes() == 0 => Self::Blind,
            Request::Packet(packet) => Self::of_call(packet.nr() as i64, packet.args().map(|arg| arg as i32)),
            Request::Access(..) | Request::TakeSignals | Request::MayProtect(..) => Self::Looks,
            Request::Clone { flags } if flags & CLONE_PIDFD as u64 == 0 => Self::Alters,
            _ => Self::Anything,
        }
    }

    #[expect(non_upper_case_globals)]
    fn of_call(nr: i64, [first, second, ..]: [i32; 6]) -> Self {
        match nr {
            SYS_getcwd | SYS_uname | SYS_sysinfo | SYS_sched_getaffinity | SYS_clock_getres => Self::Blind,
            SYS_getuid | SYS_geteuid | SYS_getgid | SYS_getegid | SYS_getppid => Self::Blind,
            SYS_rt_sigaction | SYS_rt_sigprocmask | SYS_exit_group => Self::Blind,
            SYS_read | SYS_readv | SYS_pread64 | SYS_write | SYS_writev | SYS_pwrite64 | SYS_lseek => Self::Looks,
            SYS_stat | SYS_lstat | SYS_fstat | SYS_newfstatat | SYS_statx | SYS_statfs | SYS_fstatfs => Self::Looks,
            SYS_access | SYS_faccessat | SYS_faccessat2 | SYS_readlink | SYS_readlinkat | SYS_getdents64 => Self::Looks,
            SYS_poll | SYS_ppoll | SYS_select | SYS_pselect6 | SYS_epoll_wait | SYS_epoll_pwait => Self::Looks,
            SYS_nanosleep | SYS_clock_nanosleep | SYS_futex | SYS_wait4 | SYS_waitid | SYS_sched_yield => Self::Looks,
            SYS_pause | SYS_rt_sigtimedwait | SYS_rt_sigsuspend | SYS_recvfrom | SYS_sendto => Self::Looks,
            SYS_ioctl if [TCGETS, TCGETS2, TIOCGWINSZ].contains(&(second as u32).into()) => Self::Looks,
            SYS_ioctl if [FIOCLEX, FIONCLEX].contains(&(second as u32).into()) => Self::Alters,
            SYS_fcntl if matches!(second, F_GETFD | F_GETFL) => Self::Looks,
            SYS_fcntl if matches!(second, F_SETFD | F_SETFL) => Self::Alters,
            SYS_prlimit64 if second as u32 != RLIMIT_NOFILE => Self::Alters,
            SYS_mmap | SYS_munmap | SYS_mkdir | SYS_unlink | SYS_rename | SYS_chdir => Self::Alters,
            SYS_open | SYS_openat => Self::Opens,
            SYS_close => Self::Closes(first),
            _ => Self::Anything,
        }
    }

    /// Whether other threads' calls may be deferred while this one is at home.
    pub fn allows_deferring(self) -> bool {
        matches!(self, Self::Blind | Self::Looks)
    }

    pub fn keeps_numbers(self) -> bool {
        matches!(self, Self::Blind | Self::Looks | Self::Alters)
    }
}

/// Whether it takes a lock that the closing of any descriptor of its file gives up.
pub fn takes_record_lock(request: &Request) -> bool {
    matches!(request, Request::Packet(packet)
        if packet.nr() == SYS_fcntl as u64 && matches!(packet.args()[1] as i32, F_SETLK | F_SETLKW))
}
