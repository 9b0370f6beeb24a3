//! A thread's signal stack as Linux has stored it, which is more than `sigaltstack` shows.
//!
//! An exec clears the address and the size, and keeps the flags. No call leads to such a state, and a query shows it as
//! disabled. But a call that would change nothing succeeds in it, and a signal's frame has the stored flags.

use std::io;

use roam_os::tracee::Tracee;

use crate::script::{Asked, Results, Script};

/// A `stack_t`: the address, the flags and the size.
pub type Stack = [u64; 3];

/// What nearly every program begins with, and every body. A thread keeps it only by never being given another.
pub const EMPTY: Stack = [0; 3];
pub const DISABLED: Stack = [0, libc::SS_DISABLE as u64, 0];

const ON_STACK: u64 = libc::SS_ONSTACK as u64;
const AUTO_DISARM: u64 = 1 << 31;
const LEFT_BY_EXEC: [Stack; 4] = [EMPTY, [0, ON_STACK, 0], [0, AUTO_DISARM, 0], [0, ON_STACK | AUTO_DISARM, 0]];

pub struct Question {
    shown: u64,
    tries: [Asked; 4],
}

impl Question {
    /// None of these calls changes anything.
    pub fn ask(script: &mut Script) -> Self {
        let shown = script.room(3);
        script.call(libc::SYS_sigaltstack, &[0, shown]);
        let tries = LEFT_BY_EXEC.map(|stack| {
            let stack = script.data(&stack);
            script.attempt(libc::SYS_sigaltstack, &[stack, 0])
        });
        Self { shown, tries }
    }

    pub fn answer(&self, results: &Results) -> Stack {
        let same = self.tries.iter().position(|asked| results.result(*asked) == 0);
        same.map_or_else(|| results.words(self.shown), |at| LEFT_BY_EXEC[at])
    }
}

/// The thread is parked.
pub async fn of(thread: &Tracee) -> io::Result<Stack> {
    let mut script = Script::default();
    let question = Question::ask(&mut script);
    Ok(question.answer(&script.run(thread).await?))
}

pub fn can_travel(stack: Stack) -> bool {
    stack == EMPTY || !LEFT_BY_EXEC.contains(&stack)
}

pub fn restore(script: &mut Script, stack: Stack) {
    if stack != EMPTY {
        let stack = script.data(&stack);
        script.call(libc::SYS_sigaltstack, &[stack, 0]);
    }
}

/// One that is never used, and that leaves the same after an exec.
pub fn with_flags_of([_, flags, _]: Stack) -> Stack {
    [0, flags, 1 << 20]
}
