//! The socket options that `rustix` lacks.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Barrier};
use std::time::Duration;

pub use roam_abi::filter::Instruction;

/// Since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// Since Linux 6.16.
const SO_PASSRIGHTS: libc::c_int = 83;

/// The socket is writable only while fewer than `bytes` wait to be sent for the first time.
pub fn limit_unsent(socket: BorrowedFd, bytes: u32) -> io::Result<()> {
    set(socket, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, bytes)
}

/// About this much may wait to be read, or less if `net.core.rmem_max` says so. Otherwise the kernel may let that grow to 32 MB.
pub fn limit_unread(socket: BorrowedFd, bytes: u32) -> io::Result<()> {
    // The kernel doubles this. From now on it also leaves the largest window alone, which is still that of a new connection.
    set(socket, libc::SOL_SOCKET, libc::SO_RCVBUF, bytes / 2)?;
    set(socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, bytes)
}

/// Caps the pause between retransmissions, on kernels that can.
pub fn cap_retransmit_timeout(socket: BorrowedFd, cap: Duration) -> io::Result<()> {
    if_known(set(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, cap.as_millis() as u32))
}

/// How often in a row TCP has asked in vain whether its peer's window is still closed.
pub fn unanswered_probes(socket: BorrowedFd) -> u8 {
    // That is the fourth byte of `tcp_info`.
    get_at(socket, libc::IPPROTO_TCP, libc::TCP_INFO).map_or(0, |start| start.to_ne_bytes()[3])
}

/// On kernels that can, nobody may send a descriptor to this unix socket, or to those that it accepts.
pub fn refuse_descriptors(socket: BorrowedFd) -> io::Result<()> {
    if_known(set(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, 0))
}

/// Whether anyone can send a descriptor to this unix socket.
pub fn accepts_descriptors(socket: BorrowedFd) -> bool {
    get(socket, SO_PASSRIGHTS) != Some(0)
}

/// Closes a unix socket that may have unread descriptors. One of them may be a socket with `SO_LINGER`, for which the
/// kernel makes any thread wait but one that is exiting. So the last reference goes with such a thread.
pub fn close_without_lingering(socket: OwnedFd) {
    let here = Arc::new(Barrier::new(2));
    let there = here.clone();
    let closer = std::thread::Builder::new().spawn(move || {
        // SAFETY: this thread uses no descriptor afterwards, and the tables of the others stay as they are.
        unsafe { libc::unshare(libc::CLONE_FILES) };
        there.wait();
        there.wait();
    });
    if closer.is_ok() {
        here.wait();
        drop(socket);
        here.wait();
    }
}

/// Lets `MSG_FASTOPEN` put data in the first packet to any peer. One that does not take it there gets it again later.
pub fn allow_data_in_syn(socket: BorrowedFd) -> io::Result<()> {
    set(socket, libc::IPPROTO_TCP, libc::TCP_FASTOPEN_NO_COOKIE, 1)
}

/// Has the kernel drop the packets for which this classic BPF program returns 0. It replaces any earlier one.
pub fn attach_filter(socket: BorrowedFd, filter: &[Instruction]) -> io::Result<()> {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut().cast() };
    set(socket, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, program)
}

pub fn detach_filter(socket: BorrowedFd) -> io::Result<()> {
    set(socket, libc::SOL_SOCKET, libc::SO_DETACH_FILTER, 0)
}

/// Whether a unix socket's peer is yet to read something that it was sent.
pub fn has_unread(socket: BorrowedFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one `int`.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) == 0 && bytes > 0 }
}

/// Whether a peek goes on where the last one has ended.
pub fn has_peek_offset(socket: BorrowedFd) -> bool {
    get(socket, libc::SO_PEEK_OFF).is_some_and(|offset| offset >= 0)
}

/// The least number of bytes for which a read of the socket waits.
pub fn low_water_mark(socket: BorrowedFd) -> u64 {
    get(socket, libc::SO_RCVLOWAT).map_or(1, |mark| mark as u64)
}

fn if_known(outcome: io::Result<()>) -> io::Result<()> {
    match outcome {
        Err(error) if error.raw_os_error() == Some(libc::ENOPROTOOPT) => Ok(()),
        outcome => outcome,
    }
}

/// `None` if the kernel lacks the option.
fn get(socket: BorrowedFd, option: libc::c_int) -> Option<libc::c_int> {
    get_at(socket, libc::SOL_SOCKET, option)
}

fn get_at(socket: BorrowedFd, level: libc::c_int, option: libc::c_int) -> Option<libc::c_int> {
    let (mut value, mut length) = (0, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the pointers describe `value`.
    let result = unsafe { libc::getsockopt(socket.as_raw_fd(), level, option, (&raw mut value).cast(), &mut length) };
    (result == 0).then_some(value)
}

fn set<T>(socket: BorrowedFd, level: libc::c_int, option: libc::c_int, value: T) -> io::Result<()> {
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `value`, which outlives the call, as does anything that it points
    // to. Both are only read.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const value).cast(), length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
