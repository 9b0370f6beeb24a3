//! The socket options that `rustix` lacks.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// Since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// Since Linux 6.16.
const SO_PASSRIGHTS: libc::c_int = 83;

/// The socket is writable only while fewer than `bytes` wait to be sent for the first time.
pub fn limit_unsent(socket: BorrowedFd, bytes: u32) -> io::Result<()> {
    set(socket, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, bytes)
}

/// Caps the pause between retransmissions, on kernels that can.
pub fn cap_retransmit_timeout(socket: BorrowedFd, cap: Duration) -> io::Result<()> {
    if_known(set(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, cap.as_millis() as u32))
}

/// On kernels that can, nobody may send a descriptor to this unix socket, or to those that it accepts.
pub fn refuse_descriptors(socket: BorrowedFd) -> io::Result<()> {
    if_known(set(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, 0))
}

/// Whether a unix socket's peer is yet to read something that it was sent.
pub fn has_unread(socket: BorrowedFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one `int`.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) == 0 && bytes > 0 }
}

fn if_known(outcome: io::Result<()>) -> io::Result<()> {
    match outcome {
        Err(error) if error.raw_os_error() == Some(libc::ENOPROTOOPT) => Ok(()),
        outcome => outcome,
    }
}

fn set(socket: BorrowedFd, level: libc::c_int, option: libc::c_int, value: u32) -> io::Result<()> {
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `value`, which outlives the call and is only read.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const value).cast(), length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
