//! Lets the tracer wave a thread's harmless opens through, so that whoever looks after it never hears of those stops.
//!
//! A short command makes dozens of them in a row, for its libraries and locales (journal/cheap-births.md).

use std::ffi::CStr;
use std::io;
use std::ops::Range;

use super::Tracee;
use crate::memory::pages_of;
use crate::seccomp::NATIVE_ARCHITECTURE;

/// A longer path gets an ordinary stop.
const PATH_BYTES: usize = 256;
/// So does the open after this many, so that a page is not taken to be present for ever.
const MOST_IN_A_ROW: u32 = 64;

/// Gets the descriptor of the folder in which the path begins, and the path.
type Judge = fn(&Tracee, i32, &[u8]) -> bool;

pub(super) struct Pass {
    is_harmless: Judge,
    opens_left: u32,
    /// The pages of the last path. Reading one that is not present could wait for a file server.
    present: Range<u64>,
}

impl Tracee {
    /// For a stopped thread: no open for reading of such a path is to be reported. That ends with its next status or interrupt,
    /// or if it is resumed to a call.
    pub fn pass_opens(&self, is_harmless: Judge) {
        self.0.pass.set(Some(Pass { is_harmless, opens_left: MOST_IN_A_ROW, present: 0..0 }));
    }

    /// For a `Seccomp` stop that has not been collected. Returns true if the thread has gone on.
    pub(crate) fn try_passing(&self) -> bool {
        let Some(mut pass) = self.0.pass.take().filter(|_| !self.0.is_trap_asked.get()) else { return false };
        let has_passed = self.is_at_harmless_open(&mut pass).unwrap_or(false) && self.resume(0).is_ok();
        pass.opens_left -= 1;
        self.0.pass.set((has_passed && pass.opens_left > 0).then_some(pass));
        has_passed
    }

    fn is_at_harmless_open(&self, pass: &mut Pass) -> io::Result<bool> {
        const WRITING: u64 = (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) as u64;
        // SAFETY: the kernel writes at most as many bytes as it is told: those of the array.
        let [kind, _, _, nr, folder, path, flags] = unsafe { self.get::<[u64; 7]>(libc::PTRACE_GET_SYSCALL_INFO, 56) }?;
        if (kind >> 32) as u32 != NATIVE_ARCHITECTURE || nr != libc::SYS_openat as u64 || flags & WRITING != 0 {
            return Ok(false);
        }
        let pages = pages_of(path, PATH_BYTES as u64);
        if std::mem::replace(&mut pass.present, pages.clone()) != pages && !self.are_present(&pages)? {
            return Ok(false);
        }
        let mut bytes = [0; PATH_BYTES];
        let len = self.peek_some(path, &mut bytes);
        Ok(CStr::from_bytes_until_nul(&bytes[..len])
            .is_ok_and(|path| (pass.is_harmless)(self, folder as i32, path.to_bytes())))
    }
}
