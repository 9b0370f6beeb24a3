//! A thread's signal stack as Linux has stored it, which is more than `sigaltstack` shows.
//!
//! An exec clears the address and the size, and keeps the flags. No call leads to such a state, and a query shows it as
//! disabled. But a call that would change nothing succeeds in it, and a signal's frame has the stored flags.
//! Only a frame shows that a stack was set with the flag `SS_ONSTACK`.

use std::io;

use roam_abi::cpu::{Registers, frame, signal_bit};
use roam_os::tracee::{Status, Tracee};
use roam_stub::code;
use roam_stub::layout::SCRIPT;

use crate::script::{self, Asked, Results, Script};

/// A `stack_t`: the address, the flags and the size.
pub type Stack = [u64; 3];

/// What an exec leaves of a plain stack, and every body begins with. A thread keeps it only by never being given another.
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

    /// `complete` has to follow.
    pub fn answer(&self, results: &Results) -> Stack {
        let same = self.tries.iter().position(|asked| results.result(*asked) == 0);
        same.map_or_else(|| results.words(self.shown), |at| LEFT_BY_EXEC[at])
    }
}

/// The thread is parked.
pub async fn of(thread: &Tracee) -> io::Result<Stack> {
    let mut script = Script::default();
    let question = Question::ask(&mut script);
    complete(thread, question.answer(&script.run(thread).await?)).await
}

pub fn is_set([.., size]: Stack) -> bool {
    size != 0
}

/// Whether Linux would store the stack that is described at this address.
pub fn is_acceptable(thread: &Tracee, address: u64) -> bool {
    const LEAST_BYTES: u64 = 2048;
    thread.read_words(address).is_ok_and(|[_, flags, size]| match flags & (AUTO_DISARM - 1) {
        0 | ON_STACK => size >= LEAST_BYTES,
        mode => mode == libc::SS_DISABLE as u64,
    })
}

/// The same for the one in the frame from which the thread is about to return.
pub fn is_set_by_return(thread: &Tracee, registers: &Registers) -> bool {
    is_acceptable(thread, registers.rsp.wrapping_add(frame::STACK_FLAGS - 8 - frame::CONTEXT))
}

/// Adds what no call shows. If SIGTRAP is ignored, one that is pending for any thread of the process is lost.
pub async fn complete(thread: &Tracee, shown: Stack) -> io::Result<Stack> {
    const SA_RESTORER: u64 = 0x0400_0000;
    if !is_set(shown) {
        return Ok(shown);
    }
    let mut script = Script::default();
    let (action, former) = (script.data(&[code::halt(), SA_RESTORER, code::halt(), u64::MAX]), script.room(4));
    script.call(libc::SYS_rt_sigaction, &[libc::SIGTRAP as u64, action, former, 8]);
    let former: [u64; 4] = script.run(thread).await?.words(former);

    let vectors = thread.vector_state()?;
    let flags = script::borrow(thread, async |own| flags_in_frame(thread, own).await).await;
    let stored = flags.map(|flags| [shown[0], flags, shown[2]]);

    // The start of a handler resets the vector registers, and disarms the stack.
    let mut script = Script::default();
    let former = script.data(&former);
    script.call(libc::SYS_rt_sigaction, &[libc::SIGTRAP as u64, former, 0, 8]);
    stored.iter().for_each(|stack| restore(&mut script, *stack));
    script.run(thread).await?;
    thread.set_vector_state(&vectors)?;
    stored
}

/// Has the thread enter its handler for the SIGTRAP of a single step.
async fn flags_in_frame(thread: &Tracee, own: Registers) -> io::Result<u64> {
    let mut passed = 0;
    thread.set_real_mask(!signal_bit(libc::SIGTRAP))?;
    while passed != libc::SIGTRAP {
        thread.set_registers(Registers { rsp: SCRIPT.end, ..own.at(code::halt()) })?;
        thread.step(passed)?;
        passed = if let Status::Signal(signal) = thread.stop().await? { signal } else { 0 };
    }
    let is_steps = thread.signal_info()?.is_fault();
    if !is_steps {
        // That puts it back into its queue.
        thread.set_real_mask(u64::MAX)?;
    }
    thread.resume_to_trap(libc::SIGTRAP)?;
    thread.stop().await?;
    if !is_steps {
        return Err(io::Error::other("it has a signal stack and a pending SIGTRAP"));
    }
    thread.read_words(thread.registers()?.rsp + frame::STACK_FLAGS).map(|[flags]| flags as u32 as u64)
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
