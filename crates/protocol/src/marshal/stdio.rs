//! Recognizes the `fstat` by which glibc sizes a stream's buffer, as at the first `printf`.
//!
//! The file's length and times in that answer never reach the program, so a rewound process is not owed them. Only the calling
//! code tells this call from the program's own. Code that is not recognized counts as the program's.

use libc::{SYS_fstat, SYS_newfstatat};
use roam_abi::table::exact::status_buffer;

use super::Memory;

/// A deputy lacks the caller's stack. So a host puts this in the last argument, which the call ignores.
pub const SIZES_BUFFER: u64 = u64::from_le_bytes(*b"stdiobuf");

/// `S_ISCHR` of a status on top of the stack: `mov 0x18(%rsp), %eax; and $0xf000, %eax; cmp $0x2000, %eax`.
const TESTS_FOR_DEVICE: [u8; 14] = [0x8b, 0x44, 0x24, 0x18, 0x25, 0, 0xf0, 0, 0, 0x3d, 0, 0x20, 0, 0];

/// Whether this call returns to `_IO_file_doallocate`, whose status lies just above the return address.
pub fn sizes_buffer(nr: u64, args: &[u64; 6], memory: &impl Memory) -> bool {
    let Some(status) = status_buffer(nr, args).filter(|_| [SYS_fstat, SYS_newfstatat].contains(&(nr as i64))) else {
        return false;
    };
    let (mut return_address, mut code) = ([0; 8], [0; 28]);
    memory.read(status.saturating_sub(8), &mut return_address);
    let caller = u64::from_le_bytes(return_address).saturating_sub(6);
    if caller.checked_add(code.len() as u64).is_none() || memory.read(caller, &mut code) < code.len() {
        return false;
    }
    // `call *0x90(REGISTER)`, which is the stream's method for its status, then `test %eax, %eax` and a short or long `js`.
    let [0xff, 0x90..=0x97, 0x90, 0, 0, 0, 0x85, 0xc0, jump @ ..] = code else { return false };
    matches!(&jump[..], [0x78, _, rest @ ..] | [0x0f, 0x88, _, _, _, _, rest @ ..] if rest.starts_with(&TESTS_FOR_DEVICE))
}
