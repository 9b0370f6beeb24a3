//! The signals whose details the home kernel gets wrong for a process that has been away.

use roam_abi::cpu::signal_bit;

/// The keeper raises these when CPU time has run out on a host, but the program must see them come from the kernel.
const OF_CPU_TIME: [i32; 3] = [libc::SIGVTALRM, libc::SIGPROF, libc::SIGXCPU];

/// With another code, a timer's ID or a descriptor's events can stand in the sender's place.
pub fn stands_for_kernel(signal: i32, code: i32, sender: i32) -> bool {
    OF_CPU_TIME.contains(&signal) && code == libc::SI_USER && sender == std::process::id() as i32
}

/// Whether a signal of this set may have to be amended. A SIGCHLD tells of its child's CPU time.
pub fn may_be_wrong(set: u64) -> bool {
    OF_CPU_TIME.into_iter().chain([libc::SIGCHLD]).any(|signal| set & signal_bit(signal) != 0)
}
