//! A thread's registers, and the small things that the kernel keeps for it.

use std::io;

use roam_abi::cpu::Registers;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::ThreadImage;

use crate::script::{Results, Script};
use crate::signal_stack;

const ROBUST_LIST_HEAD_LEN: u64 = 24;
const RSEQ_UNREGISTER: u64 = 1;
/// Offsets in a restartable-sequence area.
const RSEQ_CPU_ID: u64 = 4;
const RSEQ_SECTION: u64 = 8;

/// Runs `script` too, which saves a stop. Leaves `wait` and `usage` for the tracer to fill in.
pub async fn capture(thread: &Tracee, tid: Pid, mut script: Script) -> io::Result<(ThreadImage, Results)> {
    let image = ask(&mut script);
    let results = script.run(thread).await?;
    let image = image(thread, tid, &results)?;
    Ok((ThreadImage { signal_stack: signal_stack::complete(thread, image.signal_stack).await?, ..image }, results))
}

/// The same for a script that the caller runs. Returns what makes the image from its results, whose signal stack is yet to be completed.
pub fn ask(script: &mut Script) -> impl FnOnce(&Tracee, Pid, &Results) -> io::Result<ThreadImage> + use<> {
    let (stack, robust, clear) = (signal_stack::Question::ask(script), script.room(2), script.room(1));
    script.call(libc::SYS_get_robust_list, &[0, robust, robust + 8]);
    script.call(libc::SYS_prctl, &[libc::PR_GET_TID_ADDRESS as u64, clear]);
    move |thread, tid, results| {
        Ok(ThreadImage {
            tid,
            registers: thread.registers()?,
            vector_state: thread.vector_state()?,
            signal_stack: stack.answer(results),
            robust_list: results.words::<1>(robust)[0],
            clear_tid: results.words::<1>(clear)[0],
            rseq: thread.rseq()?,
            wait: None,
            is_repeating: false,
            standing_call: None,
            is_before_wait: false,
            overtaken: None,
            awaits_timer_signal: false,
            failed_frame: None,
            usage: Default::default(),
        })
    }
}

/// Runs `script` too, which saves a stop. The rseq area is left out: only home registers it.
pub async fn restore(thread: &Tracee, image: &ThreadImage, mut script: Script) -> io::Result<()> {
    signal_stack::restore(&mut script, image.signal_stack);
    script.call(libc::SYS_set_robust_list, &[image.robust_list, ROBUST_LIST_HEAD_LEN]);
    script.call(libc::SYS_set_tid_address, &[image.clear_tid]);
    script.run(thread).await?;
    crate::vectors::restore(thread, &image.vector_state)?;
    thread.set_registers(image.registers.outside_call())
}

/// Does what the kernel would on resuming a thread inside a restartable sequence. To be done before running any script,
/// since that makes the kernel forget the sequence.
pub fn abort_sequence(thread: &Tracee, rseq: Option<[u64; 3]>) -> io::Result<()> {
    let Some([area, ..]) = rseq else { return Ok(()) };
    let [section] = thread.read_words(area + RSEQ_SECTION)?;
    if section != 0 {
        let ([_, start, len, abort], registers) = (thread.read_words(section)?, thread.registers()?);
        if registers.rip.wrapping_sub(start) < len {
            thread.set_registers(Registers { rip: abort, ..registers })?;
        }
        thread.write_words(area + RSEQ_SECTION, &[0])?;
    }
    Ok(())
}

pub fn register_rseq(script: &mut Script, [area, len, signature]: [u64; 3]) {
    script.attempt(libc::SYS_rseq, &[area, len, 0, signature]);
}

/// The kernel writes to a registered area, and kills a thread whose area is gone.
pub fn unregister_rseq(script: &mut Script, [area, len, signature]: [u64; 3]) {
    script.call(libc::SYS_rseq, &[area, len, RSEQ_UNREGISTER, signature]);
}

/// Marks the area as not kept up, so that the C library asks for its CPU by a call, and gets home's answer.
pub fn suspend_rseq(thread: &Tracee, [area, ..]: [u64; 3]) -> io::Result<()> {
    thread.write(area.wrapping_add(RSEQ_CPU_ID), &u32::MAX.to_le_bytes())
}

/// The robust lock that the thread is taking or giving up, and those that it holds. The kernel frees them if it dies.
pub fn robust_locks(thread: &Tracee, head: u64) -> impl Iterator<Item = u64> {
    /// As many as the kernel looks at.
    const MOST: usize = 2048;
    let [first, offset, pending] = thread.read_words(head).unwrap_or_default();
    // The lowest bit of a link says whether the lock inherits priority.
    let entry = move |link: u64| Some(link & !1).filter(|entry| ![0, head].contains(entry));
    let held = std::iter::successors(entry(first), move |last| entry(thread.read_words::<1>(*last).ok()?[0]));
    entry(pending).into_iter().chain(held.take(MOST)).map(move |entry| entry.wrapping_add(offset))
}
