//! What the kernel says of a file, in the very bytes that a program's own call would get.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

/// A `struct statx`.
pub fn extended_status(file: impl AsFd, mask: u32) -> io::Result<Vec<u8>> {
    let (file, mut status) = (file.as_fd().as_raw_fd(), vec![0u8; size_of::<libc::statx>()]);
    // SAFETY: the path is a live string, and the kernel writes one `statx` to a buffer of that size.
    crate::check(unsafe {
        libc::syscall(libc::SYS_statx, file, c"".as_ptr(), libc::AT_EMPTY_PATH, mask, status.as_mut_ptr())
    })?;
    Ok(status)
}

/// `access`, by the calling thread's file-system IDs.
pub fn access(file: impl AsFd, mode: u32) -> io::Result<()> {
    let (file, flags) = (file.as_fd().as_raw_fd(), libc::AT_EMPTY_PATH | libc::AT_EACCESS);
    // SAFETY: the path is a live string.
    crate::check(unsafe { libc::syscall(libc::SYS_faccessat2, file, c"".as_ptr(), mode, flags) }).map(drop)
}

/// All the records that `getdents64` gives from the folder's position on. Fails if they take more than `limit_bytes`.
pub fn listing(folder: impl AsFd, limit_bytes: usize) -> io::Result<Vec<u8>> {
    let (folder, mut records, mut buffer) = (folder.as_fd().as_raw_fd(), Vec::new(), vec![0u8; 32 << 10]);
    while records.len() <= limit_bytes {
        // SAFETY: the kernel writes no more than the buffer's length.
        match crate::check(unsafe { libc::syscall(libc::SYS_getdents64, folder, buffer.as_mut_ptr(), buffer.len()) })? {
            0 => return Ok(records),
            len => records.extend_from_slice(&buffer[..len as usize]),
        }
    }
    Err(io::ErrorKind::FileTooLarge.into())
}
