//! A BPF program that keeps confined jobs, and not their user's other programs, from opening certain pipes for writing
//! (journal/cause-pipes-know-no-confinement.md).
//!
//! It has no state. It knows such a pipe by its owner and mode, and a job by `no_new_privs`, none of which a job can change.
//! A job can outlive its keeper by a moment, or pass the pipe to another. So the program stays until the machine restarts.

use std::ffi::CString;
use std::fs::{self, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use crate::bpf::code::Code;
use crate::bpf::code::Operation::{And, Multiply};
use crate::bpf::code::Test::{Is, IsNot};
use crate::bpf::code::Value::Number;
use crate::bpf::types::{FUNCTION, KernelTypes};
use crate::bpf::{self, GET_CURRENT_TASK, Instruction, RESULT, Request};
use crate::credentials::{ROOT, STRANGER, as_node};

/// That of a guarded pipe, whose owner is the stranger.
pub const GUARDED_MODE: u32 = libc::S_IFIFO | 0o460;
const PIN: &str = "/sys/fs/bpf/roam-pipe-guard";

/// For a keeper that is still root. If the kernel cannot run the guard, pipes are made read-only for everybody.
pub fn install() -> io::Result<()> {
    const MODIFY_RETURN: u32 = 26;
    const OBJ_PIN: u32 = 6;
    if is_installed() {
        return Ok(());
    }
    let (types, path) = (KernelTypes::read()?, CString::new(PIN)?);
    let link = bpf::attach_by_type(&on_open(&types)?, MODIFY_RETURN, types.id(FUNCTION, "security_file_open")?)?;
    let mut request = Request::new();
    request.address(0, path.as_c_str()); // pathname
    request.number(8, link.as_raw_fd() as u32); // bpf_fd
    request.make(OBJ_PIN)?;
    // Root's own confined jobs see it too.
    fs::set_permissions(PIN, Permissions::from_mode(0o000))
}

pub fn is_installed() -> bool {
    as_node(|| fs::symlink_metadata(PIN)).is_ok_and(|pin| pin.is_file() && pin.uid() == ROOT)
}

/// Returns the error with which the open fails, or zero.
fn on_open(types: &KernelTypes) -> io::Result<Vec<Instruction>> {
    const FILE: u8 = 6;
    const INODE: u8 = 7;
    const FMODE_WRITE: i32 = 2;
    const NO_NEW_PRIVS: i32 = 1;
    let [access, inode] = types.offsets("file", ["f_mode", "f_inode"])?;
    let [owner, mode] = types.offsets("inode", ["i_uid", "i_mode"])?;
    let [task_flags] = types.offsets("task_struct", ["atomic_flags"])?;
    let mut code = Code::default();
    code.load_argument(FILE, 0);
    code.read_int(RESULT, FILE, access);
    code.compute(RESULT, And, Number(FMODE_WRITE));
    let only_reads = code.jump_if(RESULT, Is, Number(0));
    code.read_word(INODE, FILE, inode);
    let differs = [(owner, -1, STRANGER), (mode, 0xffff, GUARDED_MODE)].map(|(field, bits, guarded)| {
        code.read_int(1, INODE, field);
        code.compute(1, And, Number(bits));
        code.set(RESULT, 0);
        code.jump_if(1, IsNot, Number(guarded as i32))
    });
    code.call(GET_CURRENT_TASK);
    code.read_int(RESULT, RESULT, task_flags);
    code.compute(RESULT, And, Number(NO_NEW_PRIVS));
    code.compute(RESULT, Multiply, Number(-libc::EACCES));
    code.land(differs.into_iter().chain([only_reads]));
    Ok(code.end())
}
