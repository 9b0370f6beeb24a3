//! TUN devices, through which a program reads and writes a network's IP packets.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

/// The largest packet that a queue gives: a TCP segment that has not been split yet, behind the header that says so.
pub const LARGEST_PACKET_BYTES: usize = (64 << 10) + 64;

/// Opens one more queue of the device, and makes the device with the first. Reads do not block.
pub fn open_queue(name: &str) -> io::Result<File> {
    let queue = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: all zeros are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().take(libc::IFNAMSIZ - 1).zip(name.bytes()).for_each(|(to, byte)| *to = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE | libc::IFF_VNET_HDR) as _;
    // SAFETY: the first request reads and writes one `ifreq`, and the second takes a number.
    unsafe {
        crate::check(libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, &mut request).into())?;
        let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
        crate::check(libc::ioctl(queue.as_raw_fd(), libc::TUNSETOFFLOAD, offloads).into())?;
    }
    Ok(queue)
}
