//! `ITIMER_VIRTUAL` and `ITIMER_PROF`, which count CPU time and so travel with the process.
//!
//! At home they are the kernel's, and on a host the runner's. Only one copy of a timer may ever raise its signal, so the kernel's
//! are stopped as they are captured.

use std::io;

use roam_abi::cpu::signal_bit;
use roam_os::procfs::Fields;
use roam_os::tracee::Tracee;
use roam_protocol::image::{CpuTimer, CpuTimers};

use crate::script::{Results, Script};

const TIMERS: [u64; 2] = [libc::ITIMER_VIRTUAL as u64, libc::ITIMER_PROF as u64];
pub const SIGNALS: [i32; 2] = [libc::SIGVTALRM, libc::SIGPROF];
const NS_PER_US: i64 = 1_000;
const NS_PER_S: i64 = 1_000_000_000;

/// A `struct itimerval`.
pub type Setting = [u64; 4];

/// Linux looks at such timers once in each tick, and adds one to whatever they are set to.
pub fn tick_ns() -> i64 {
    roam_os::clock::resolution_ns(libc::CLOCK_MONOTONIC_COARSE) as i64
}

pub fn from_setting([interval_s, interval_us, left_s, left_us]: Setting) -> CpuTimer {
    // The tick that Linux adds makes the longest timer overflow, and read as negative.
    let part_ns = |count: u64, unit_ns| i64::try_from(count).unwrap_or(i64::MAX).saturating_mul(unit_ns);
    let ns = |s, us| part_ns(s, NS_PER_S).saturating_add(part_ns(us, NS_PER_US));
    CpuTimer { interval_ns: ns(interval_s, interval_us), left_ns: Some(ns(left_s, left_us)).filter(|ns| *ns != 0) }
}

pub fn to_setting(CpuTimer { interval_ns, left_ns }: CpuTimer) -> Setting {
    let (interval_ns, left_ns) = (interval_ns.max(0), left_ns.map_or(0, |ns| ns.max(NS_PER_US)));
    [interval_ns / NS_PER_S, interval_ns % NS_PER_S / NS_PER_US, left_ns / NS_PER_S, left_ns % NS_PER_S / NS_PER_US]
        .map(|it| it as u64)
}

/// Adds the calls that stop the kernel's timers. Returns what finds them among the script's results.
pub fn take(script: &mut Script) -> impl Fn(&Results) -> CpuTimers + use<> {
    let rooms = TIMERS.map(|timer| {
        let (zero, room) = (script.room(4), script.room(4));
        script.call(libc::SYS_setitimer, &[timer, zero, room]);
        room
    });
    move |results| rooms.map(|room| from_setting(results.words(room)))
}

pub fn set(script: &mut Script, timers: &CpuTimers) {
    for (which, &timer) in TIMERS.into_iter().zip(timers) {
        // The added tick would add up over many moves.
        let left_ns = timer.left_ns.map(|ns| ns.saturating_sub(tick_ns()));
        let setting = script.data(&to_setting(CpuTimer { left_ns, ..timer }));
        script.call(libc::SYS_setitimer, &[which, setting]);
    }
}

/// How much too late [`set`] has made each timer, since the kernel's cannot be set to less than a tick.
#[derive(Clone, Copy, Default)]
pub struct Delays([i64; 2]);

impl Delays {
    pub fn of(timers: &CpuTimers) -> Self {
        Self(timers.map(|timer| timer.left_ns.map_or(0, |ns| tick_ns() - ns.clamp(0, tick_ns()))))
    }

    /// For the timers as they leave again. One that the program has set meanwhile loses no more than the tick that was added to it.
    pub fn make_up(self, timers: &mut CpuTimers) {
        for (timer, delay_ns) in timers.iter_mut().zip(self.0) {
            timer.left_ns = timer.left_ns.map(|ns| ns - delay_ns);
        }
    }
}

/// Those of the timers' signals that are pending for the thread's process, as a mask.
pub fn pending_signals(thread: &Tracee) -> io::Result<u64> {
    if thread.pending_signals()? == 0 {
        return Ok(0);
    }
    let pending = Fields::of(thread.live_tid()?, "status")?.number("ShdPnd", 16);
    Ok(SIGNALS.into_iter().map(|signal| pending & signal_bit(signal)).sum())
}
