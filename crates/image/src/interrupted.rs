//! What a call that was cut short would have returned, had a signal handler been the cause.

use roam_abi::errno::{ERESTART_RESTARTBLOCK, ERESTARTNOHAND, ERESTARTNOINTR, ERESTARTSYS};

pub const EINTR: i64 = -(libc::EINTR as i64);

/// Whether the result is one of the kernel's own, which no program ever sees.
pub fn is_restart(result: i64) -> bool {
    matches!(result.wrapping_neg(), ERESTARTSYS | ERESTARTNOINTR | ERESTARTNOHAND | ERESTART_RESTARTBLOCK)
}

/// The kernel's rule for a call that a handler interrupts: its result, or `None` if it is made anew afterwards.
pub fn after_handler(result: i64, handler_restarts: bool) -> Option<i64> {
    match result.wrapping_neg() {
        ERESTARTNOINTR => None,
        ERESTARTSYS if handler_restarts => None,
        _ if is_restart(result) => Some(EINTR),
        _ => Some(result),
    }
}
