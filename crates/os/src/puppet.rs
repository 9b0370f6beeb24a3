//! A child process that makes whatever system calls it is told to, so that tests can ask the real kernel.
//!
//! The calls act on the child's memory alone. That is what makes an arbitrary call safe to offer.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;

/// The puppet's only descriptor at birth, out of the way of those that it will open.
const LINE: RawFd = 200;

pub struct Puppet {
    pid: i32,
    line: UnixStream,
    memory: File,
}

impl Puppet {
    pub fn start() -> io::Result<Puppet> {
        let (mut line, far_end) = UnixStream::pair()?;
        // SAFETY: the child only makes raw system calls, so it needs no lock that another thread held at the fork.
        let pid = match unsafe { libc::fork() } {
            -1 => return Err(io::Error::last_os_error()),
            0 => obey(far_end.as_raw_fd()),
            pid => pid,
        };
        drop(far_end);
        line.read_exact(&mut [0; 8])?;
        let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
        Ok(Puppet { pid, line, memory })
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// The puppet's memory, whatever its protection.
    pub fn memory(&self) -> &File {
        &self.memory
    }

    /// Gives the kernel's own result, in which an error is a negative number.
    pub fn call(&self, nr: u64, args: [u64; 6]) -> io::Result<i64> {
        let order: Vec<u8> = [nr].iter().chain(&args).flat_map(|word| word.to_ne_bytes()).collect();
        (&self.line).write_all(&order)?;
        let mut result = [0; 8];
        (&self.line).read_exact(&mut result)?;
        Ok(i64::from_ne_bytes(result))
    }
}

impl Drop for Puppet {
    fn drop(&mut self) {
        // SAFETY: no memory is involved, and the PID is still the puppet's because only this reaps it.
        unsafe {
            libc::kill(self.pid, libc::SIGKILL);
            libc::waitpid(self.pid, std::ptr::null_mut(), 0);
        }
    }
}

/// Reports each result and waits for the next order. The first result only says that the puppet is ready.
fn obey(line: RawFd) -> ! {
    // SAFETY: this is the forked child, which never returns to the parent's code and shares no memory with it. A call
    // that ruins this memory ruins only the puppet. Each buffer is as long as the length given with it.
    unsafe {
        libc::dup2(line, LINE);
        libc::syscall(libc::SYS_close_range, 0, LINE - 1, 0);
        libc::syscall(libc::SYS_close_range, LINE + 1, u32::MAX, 0);
        let (mut order, mut result) = ([0_i64; 7], 0_i64);
        while libc::write(LINE, (&raw const result).cast(), 8) == 8
            && libc::recv(LINE, order.as_mut_ptr().cast(), 56, libc::MSG_WAITALL) == 56
        {
            result = match libc::syscall(order[0], order[1], order[2], order[3], order[4], order[5], order[6]) {
                -1 => -i64::from(*libc::__errno_location()),
                result => result,
            };
        }
        libc::_exit(0)
    }
}
