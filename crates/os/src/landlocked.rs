//! Whether this process has inherited Landlock rules. Linux does not say, but it allows a thread only so many layers of them.

use std::ffi::c_void;

use crate::seccomp::{Call, would_let_through};

const MOST_LAYERS: usize = 16;
const STACK_BYTES: usize = 64 << 10;

/// Has a thread of its own put on layers until no more fit. That thread is gone when this returns.
///
/// It is not the C library's, whose first thread changes the signal mask and actions that the job is to inherit.
pub fn may_be_landlocked() -> bool {
    extern "C" fn probe(is_free: *mut c_void) -> i32 {
        // SAFETY: it points to the variable below, whose owner waits until this thread has ended.
        unsafe { *is_free.cast::<bool>() = has_room_for_all_layers() };
        0
    }
    let calls = [libc::SYS_landlock_create_ruleset, libc::SYS_landlock_restrict_self];
    if !would_let_through(&calls.map(|nr| Call { nr, args: [0; 3], may_be_refused: true })) {
        return true;
    }
    let (mut stack, mut is_free) = (vec![0u128; STACK_BYTES / size_of::<u128>()], false);
    let flags = libc::CLONE_VM | libc::CLONE_SIGHAND | libc::CLONE_THREAD | libc::CLONE_VFORK;
    // SAFETY: the stack is the new thread's alone, and this one stands still while that uses its variables.
    let tid = unsafe { libc::clone(probe, stack.as_mut_ptr_range().end.cast(), flags, (&raw mut is_free).cast()) };
    // SAFETY: it takes numbers, and sends nothing.
    while tid > 0 && unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), tid, 0) } == 0 {
        std::thread::sleep(std::time::Duration::from_micros(20));
    }
    !is_free
}

/// Its descriptor is closed as the thread ends, since that has a table of its own.
fn has_room_for_all_layers() -> bool {
    const EXECUTE: u64 = 1;
    // SAFETY: the first call reads a `landlock_ruleset_attr` of the given size, and the others take numbers.
    unsafe {
        let rules = libc::syscall(libc::SYS_landlock_create_ruleset, &EXECUTE, size_of::<u64>(), 0);
        if rules < 0 {
            return matches!(*libc::__errno_location(), libc::ENOSYS | libc::EOPNOTSUPP);
        }
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64);
        let layers = (0..=MOST_LAYERS).take_while(|_| libc::syscall(libc::SYS_landlock_restrict_self, rules, 0) == 0);
        layers.count() == MOST_LAYERS
    }
}
