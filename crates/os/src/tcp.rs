//! The TCP options that `rustix` lacks.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// Since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;

/// The socket is writable only while fewer than `bytes` wait to be sent for the first time.
pub fn limit_unsent(socket: BorrowedFd, bytes: u32) -> io::Result<()> {
    set(socket, libc::TCP_NOTSENT_LOWAT, bytes)
}

/// Caps the pause between retransmissions, on kernels that can.
pub fn cap_retransmit_timeout(socket: BorrowedFd, cap: Duration) -> io::Result<()> {
    match set(socket, TCP_RTO_MAX_MS, cap.as_millis() as u32) {
        Err(error) if error.raw_os_error() == Some(libc::ENOPROTOOPT) => Ok(()),
        outcome => outcome,
    }
}

fn set(socket: BorrowedFd, option: libc::c_int, value: u32) -> io::Result<()> {
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `value`, which outlives the call and is only read.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw const value).cast(), length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
