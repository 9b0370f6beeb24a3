//! What stands for a call in the log, if the host has answered it: its number and plain arguments. Where its buffers lie does not matter.

use roam_abi::shape::Arg;
use roam_abi::table;
use roam_os::seccomp::Notice;
use roam_protocol::replay::Digest;

pub fn key_of(notice: &Notice) -> u32 {
    key_of_call(notice.nr, notice.args)
}

pub fn key_of_call(nr: u64, args: [u64; 6]) -> u32 {
    let shape = table::shape(nr, &args).unwrap_or_default();
    let plain: [u64; 6] =
        std::array::from_fn(|at| if matches!(shape.get(at), Some(Arg::Int | Arg::Fd)) { args[at] } else { 0 });
    Digest::of(&(nr, plain)).key()
}
