//! What the kernel keeps for a process as a whole, and a body has to have too.

use std::io;
use std::ops::Range;

use roam_abi::cpu::PAGE;
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::image::ProcessState;

use crate::cpu_timers;
use crate::script::{Results, Script};

const MEMBARRIER_GET_REGISTRATIONS: u64 = 1 << 9;
/// The fields of /proc/PID/stat that make up the bounds. It has none for the end of the heap.
const BOUNDS: [usize; 11] = [26, 27, 45, 46, 47, 47, 28, 48, 49, 50, 51];
const HEAP_START: usize = 4;
const HEAP_END: usize = 5;
const STACK_START: usize = 6;
const ARGUMENTS: usize = 7;
const ARGUMENTS_END: usize = 8;
const ENVIRONMENT_END: usize = 10;

/// Stops the kernel's CPU timers.
pub async fn capture(thread: &Tracee) -> io::Result<ProcessState> {
    let mut script = Script::default();
    let state = ask(thread, &mut script)?;
    Ok(state(&script.run(thread).await?))
}

/// The same as a part of a script. Returns what finds the state among its results.
pub fn ask(thread: &Tracee, script: &mut Script) -> io::Result<impl FnOnce(&Results) -> ProcessState + use<>> {
    let stat = Stat::with_addresses(&thread.task()?)?;
    let mut bounds = BOUNDS.map(|field| stat.field(field));
    let timers = cpu_timers::take(script);
    let heap_end = script.call(libc::SYS_brk, &[0]);
    let membarriers = script.attempt(libc::SYS_membarrier, &[MEMBARRIER_GET_REGISTRATIONS]);
    Ok(move |results: &Results| {
        bounds[HEAP_END] = results.result(heap_end) as u64;
        ProcessState { bounds, cpu_timers: timers(results), membarriers: results.result(membarriers).max(0) as u64 }
    })
}

pub fn restore(script: &mut Script, state: &ProcessState) {
    const KEEP_AUXV_AND_PROGRAM: [u64; 2] = [0, (u32::MAX as u64) << 32];
    let map = script.data(&[state.bounds.as_slice(), &KEEP_AUXV_AND_PROGRAM].concat());
    script.call(libc::SYS_prctl, &[libc::PR_SET_MM as u64, libc::PR_SET_MM_MAP as u64, map, 13 * 8]);
    for command in (0..32).map(|bit| 1 << bit).filter(|command| state.membarriers & command != 0) {
        script.attempt(libc::SYS_membarrier, &[command]);
    }
    cpu_timers::set(script, &state.cpu_timers);
}

/// Makes the file that is open as `descriptor` the process's program, if it has the right to.
pub fn name_program(script: &mut Script, state: &ProcessState, descriptor: u64) {
    let map = script.data(&[state.bounds.as_slice(), &[0, descriptor << 32]].concat());
    script.attempt(libc::SYS_prctl, &[libc::PR_SET_MM as u64, libc::PR_SET_MM_MAP as u64, map, 13 * 8]);
}

/// Where a process's arguments end. A body is not told, since anyone on its host could then read them in `/proc`.
#[derive(Clone, Copy, Default)]
pub struct ArgumentsEnd(u64);

impl ArgumentsEnd {
    pub fn take_from(state: &mut ProcessState) -> Self {
        let start = state.bounds[ARGUMENTS];
        Self(std::mem::replace(&mut state.bounds[ARGUMENTS_END], start))
    }

    pub fn put_back(self, state: &mut ProcessState) {
        state.bounds[ARGUMENTS_END] = self.0;
    }
}

/// Whether a thread with this stack pointer is about to begin its program.
pub fn is_at_start(state: &ProcessState, rsp: u64) -> bool {
    rsp == state.bounds[STACK_START]
}

pub fn heap_start(state: &ProcessState) -> u64 {
    state.bounds[HEAP_START]
}

/// The pages that `ps` reads a process's arguments and environment from.
pub fn argument_pages(state: &ProcessState) -> Range<u64> {
    state.bounds[ARGUMENTS] & !(PAGE - 1)..state.bounds[ENVIRONMENT_END].next_multiple_of(PAGE)
}
