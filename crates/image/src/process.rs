//! What the kernel keeps for a process as a whole, and a body has to have too.

use std::io;
use std::ops::Range;

use roam_abi::cpu::{PAGE, signal_bit};
use roam_os::procfs::{Fields, Stat};
use roam_os::tracee::Tracee;
use roam_protocol::image::ProcessState;

use crate::script::Script;

const CPU_TIMERS: [u64; 2] = [libc::ITIMER_VIRTUAL as u64, libc::ITIMER_PROF as u64];
const US_PER_S: u64 = 1_000_000;
const MEMBARRIER_GET_REGISTRATIONS: u64 = 1 << 9;
/// The fields of /proc/PID/stat that make up the bounds. It has none for the end of the heap.
const BOUNDS: [usize; 11] = [26, 27, 45, 46, 47, 47, 28, 48, 49, 50, 51];
const HEAP_START: usize = 4;
const HEAP_END: usize = 5;
const ARGUMENTS: usize = 7;
const ENVIRONMENT_END: usize = 10;

pub async fn capture(thread: &Tracee) -> io::Result<ProcessState> {
    let mut script = Script::default();
    let timers = CPU_TIMERS.map(|timer| {
        let room = script.room(4);
        script.call(libc::SYS_getitimer, &[timer, room]);
        room
    });
    let heap_end = script.call(libc::SYS_brk, &[0]);
    let membarriers = script.attempt(libc::SYS_membarrier, &[MEMBARRIER_GET_REGISTRATIONS]);
    let results = script.run(thread).await?;

    let stat = Stat::with_addresses(&thread.task()?)?;
    let mut bounds = BOUNDS.map(|field| stat.field(field));
    bounds[HEAP_END] = results.result(heap_end) as u64;
    let membarriers = results.result(membarriers).max(0) as u64;
    Ok(ProcessState { bounds, cpu_timers: timers.map(|room| results.words(room)), membarriers })
}

/// For a body, whose pending signals stay behind. A timer that has expired since the body last ran expires again at once.
pub fn keep_expired_timers(state: &mut ProcessState, thread: &Tracee) -> io::Result<()> {
    let pending = Fields::of(thread.live_tid()?, "status")?.number("ShdPnd", 16);
    for (timer, signal) in state.cpu_timers.iter_mut().zip([libc::SIGVTALRM, libc::SIGPROF]) {
        if pending & signal_bit(signal) != 0 && *timer == [0; 4] {
            *timer = [0, 0, 0, 1];
        }
    }
    Ok(())
}

pub fn restore(script: &mut Script, state: &ProcessState) {
    const KEEP_AUXV_AND_PROGRAM: [u64; 2] = [0, (u32::MAX as u64) << 32];
    let map = script.data(&[state.bounds.as_slice(), &KEEP_AUXV_AND_PROGRAM].concat());
    script.call(libc::SYS_prctl, &[libc::PR_SET_MM as u64, libc::PR_SET_MM_MAP as u64, map, 13 * 8]);
    for command in (0..32).map(|bit| 1 << bit).filter(|command| state.membarriers & command != 0) {
        script.attempt(libc::SYS_membarrier, &[command]);
    }
    set_cpu_timers(script, &state.cpu_timers);
}

/// Makes the file that is open as `descriptor` the process's program, if it has the right to.
pub fn name_program(script: &mut Script, state: &ProcessState, descriptor: u64) {
    let map = script.data(&[state.bounds.as_slice(), &[0, descriptor << 32]].concat());
    script.attempt(libc::SYS_prctl, &[libc::PR_SET_MM as u64, libc::PR_SET_MM_MAP as u64, map, 13 * 8]);
}

pub fn set_cpu_timers(script: &mut Script, values: &[[u64; 4]; 2]) {
    // The kernel adds a tick to whatever it is given, which would add up over many moves.
    let tick_us = roam_os::clock::resolution_ns(libc::CLOCK_MONOTONIC_COARSE) / 1000;
    for (timer, &[interval_s, interval_us, left_s, left_us]) in CPU_TIMERS.into_iter().zip(values) {
        let left_us = match left_s.saturating_mul(US_PER_S).saturating_add(left_us) {
            0 => 0,
            left_us => left_us.saturating_sub(tick_us).max(1),
        };
        let value = script.data(&[interval_s, interval_us, left_us / US_PER_S, left_us % US_PER_S]);
        script.call(libc::SYS_setitimer, &[timer, value]);
    }
}

pub fn heap_start(state: &ProcessState) -> u64 {
    state.bounds[HEAP_START]
}

/// The pages that `ps` reads a process's arguments and environment from.
pub fn argument_pages(state: &ProcessState) -> Range<u64> {
    state.bounds[ARGUMENTS] & !(PAGE - 1)..state.bounds[ENVIRONMENT_END].next_multiple_of(PAGE)
}
