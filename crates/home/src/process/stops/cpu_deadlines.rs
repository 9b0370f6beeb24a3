//! Deadlines on CPU clocks. A program gives them in terms of its readings, which include the time spent away, but the home
//! kernel keeps them and knows nothing of that time. So the kernel is handed a copy from which it is subtracted.

use std::io;

use roam_abi::cpu::{CpuClock, Registers, bytes_of, words_of};
use roam_os::procfs::Fields;
use roam_protocol::Pid;

use crate::process::Process;
use crate::trace::substitution::Substitution;

const NS_PER_S: u64 = 1_000_000_000;

impl Process {
    /// For a thread that is entering a watched call. A deputy has no such timers, and goes home for such a sleep.
    pub async fn translate_deadline(&mut self, tid: Pid, registers: Registers) -> io::Result<()> {
        let (args, tracee) = (registers.args(), self.thread(tid)?.tracee.clone());
        let is_absolute = args[1] as i32 & libc::TIMER_ABSTIME != 0;
        // In both kinds of times, the deadline's two words come last.
        let (clock, len) = match registers.orig_rax as i64 {
            libc::SYS_clock_nanosleep if is_absolute => (Some(args[0] as i32), 2),
            libc::SYS_timer_settime if is_absolute && self.role.is_native() => (clock_of_timer(tid, args[0] as i32), 4),
            _ => return Ok(()),
        };
        let away_ns @ 1.. = clock.map_or(0, |clock| self.clock_away_ns(tid, clock)) else { return Ok(()) };
        tracee.fault_in(args[2], len as u64 * 8).await;
        // What cannot be read, or is no valid time, is left for the kernel to refuse.
        let mut times: Vec<_> = words_of(&tracee.read(args[2], len * 8).unwrap_or_default()).collect();
        let Some(deadline) = times.last_chunk_mut() else { return Ok(()) };
        *deadline = earlier_by(*deadline, away_ns).unwrap_or(*deadline);
        self.thread(tid)?
            .at_exit
            .undo(Substitution::make(&tracee, &bytes_of(&times), |copy| Registers { rdx: copy, ..registers })?);
        Ok(())
    }

    /// For a thread that is entering a watched call. The kernel can time another process only while that is at home.
    pub async fn before_timing(&mut self, nr: u64, args: &[u64; 6]) {
        if matches!(nr as i64, libc::SYS_timer_create | libc::SYS_clock_nanosleep)
            && let Some(CpuClock { of: other @ 1.., per_thread: false, .. }) = CpuClock::from_id(args[0] as i32)
        {
            self.force_home(Pid(other), "it has its CPU clock timed by another process").await;
        }
    }
}

fn clock_of_timer(tid: Pid, timer: i32) -> Option<i32> {
    let timers = Fields::of(tid.0, "timers").ok()?;
    let (_, clock) = timers.all("ID").zip(timers.all("ClockID")).find(|(id, _)| id.parse() == Ok(timer))?;
    clock.parse().ok()
}

/// `None` for zero, which disarms a timer, and for what is no time. So a deadline that has passed becomes a nanosecond.
fn earlier_by([seconds, ns]: [u64; 2], by_ns: u64) -> Option<[u64; 2]> {
    let deadline_ns = seconds.checked_mul(NS_PER_S)?.checked_add(ns).filter(|sum| *sum > 0 && ns < NS_PER_S)?;
    let earlier_ns = deadline_ns.saturating_sub(by_ns).max(1);
    Some([earlier_ns / NS_PER_S, earlier_ns % NS_PER_S])
}
