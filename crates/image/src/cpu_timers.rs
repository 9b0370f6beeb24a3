//! `ITIMER_VIRTUAL` and `ITIMER_PROF`, which count CPU time and so travel with the process.
//!
//! Only one copy of a timer may ever raise its signal. A signal at home is the program's own, so home's timers are stopped
//! as they are captured. A signal on a host counts only if that body runs again, so a frozen body's timers are just read.

use std::io;

use roam_abi::cpu::signal_bit;
use roam_os::procfs::Fields;
use roam_os::tracee::Tracee;
use roam_protocol::image::CpuTimers;

use crate::script::{Results, Script};

const TIMERS: [u64; 2] = [libc::ITIMER_VIRTUAL as u64, libc::ITIMER_PROF as u64];
pub const SIGNALS: [i32; 2] = [libc::SIGVTALRM, libc::SIGPROF];
const US_PER_S: u64 = 1_000_000;

#[derive(Clone, Copy)]
pub enum Reading {
    LeaveRunning,
    Stop,
}

/// Adds the calls that read the timers. Returns what finds them among the script's results.
pub fn ask(script: &mut Script, reading: Reading) -> impl Fn(&Results) -> CpuTimers + use<> {
    let rooms = TIMERS.map(|timer| {
        let (zero, room) = (script.room(4), script.room(4));
        match reading {
            Reading::LeaveRunning => script.call(libc::SYS_getitimer, &[timer, room]),
            Reading::Stop => script.call(libc::SYS_setitimer, &[timer, zero, room]),
        };
        room
    });
    move |results| rooms.map(|room| results.words(room))
}

pub fn set(script: &mut Script, values: &CpuTimers) {
    // The kernel adds a tick to whatever it is given, which would add up over many moves.
    let tick_us = roam_os::clock::resolution_ns(libc::CLOCK_MONOTONIC_COARSE) / 1000;
    for (timer, &[interval_s, interval_us, left_s, left_us]) in TIMERS.into_iter().zip(values) {
        let left_us = match left_s.saturating_mul(US_PER_S).saturating_add(left_us) {
            0 => 0,
            left_us => left_us.saturating_sub(tick_us).max(1),
        };
        let value = script.data(&[interval_s, interval_us, left_us / US_PER_S, left_us % US_PER_S]);
        script.call(libc::SYS_setitimer, &[timer, value]);
    }
}

/// Those of the timers' signals that are pending for the thread's process, as a mask.
pub fn pending_signals(thread: &Tracee) -> io::Result<u64> {
    let pending = Fields::of(thread.live_tid()?, "status")?.number("ShdPnd", 16);
    Ok(SIGNALS.into_iter().map(|signal| pending & signal_bit(signal)).sum())
}

/// For a process that has come home. A timer that is set to the least it can be needs two ticks to expire, and the first leaves it a
/// microsecond. It would never get the second in a process that moves after each, so it expires here.
pub fn expire_due(timers: &mut CpuTimers, thread: &Tracee) -> io::Result<()> {
    for (timer, signal) in timers.iter_mut().zip(SIGNALS) {
        if let [interval_s, interval_us, 0, 1] = *timer {
            thread.signal_process(signal)?;
            *timer = [interval_s, interval_us, interval_s, interval_us];
        }
    }
    Ok(())
}

/// For a body, whose pending signals stay behind. A timer that has expired since the body last ran expires again at once.
pub fn keep_expired(timers: &mut CpuTimers, thread: &Tracee) -> io::Result<()> {
    let pending = pending_signals(thread)?;
    for (timer, signal) in timers.iter_mut().zip(SIGNALS) {
        if pending & signal_bit(signal) != 0 && *timer == [0; 4] {
            *timer = [0, 0, 0, 1];
        }
    }
    Ok(())
}
