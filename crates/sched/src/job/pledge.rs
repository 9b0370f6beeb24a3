//! Memory that a process has allocated at home and not yet touched.
//!
//! A core fills home's last memory faster than a keeper can be sure to look. So the kernel stops a process at each large
//! allocation, and that is granted before it is used. Many programs never touch most of what they allocate. So it counts
//! in full only until the process has run for a moment, and then as far as its pace would take it.

use std::time::Duration;

use super::sample::Sample;

/// A pace is measured over this much CPU time, or until the process sleeps.
const WINDOW: Duration = Duration::from_millis(20);
/// Samples are in good time for what would be touched later than this.
const HORIZON: Duration = Duration::from_secs(1);
/// An allocation that does not fit may be used while this much is left. A core fills it in eight of the fastest ticks.
const BRAKING_BYTES: u64 = 192 << 20;
/// An allocation of this size does not wait for other jobs, or one that kept reserving memory would hold up every short command.
const SMALL_BYTES: u64 = 16 << 20;
/// A process that has kept allocating for this much CPU time, and has not grown, is only reserving.
const RESERVING: Duration = Duration::from_millis(500);
/// From a file server, at 1 Gbit/s.
const SLOW_READ_BYTES_PER_SECOND: f32 = 100e6;

#[derive(Default)]
pub(super) struct Pledge {
    /// When the process began to allocate. Home's memory is granted in that order.
    pub since: Duration,
    /// It has waited long for room, so it may come as near to home's last memory as samples allow.
    pub is_overdue: bool,
    untouched_bytes: u64,
    /// What the process had left untouched before that.
    older_bytes: u64,
    /// What it would touch within [`HORIZON`].
    reach_bytes: u64,
    /// Its CPU time and size when the present window began.
    window: (Duration, u64),
    /// Its CPU time when it began to allocate or last grew, and its least size since.
    grew: (Duration, u64),
    /// The large read that it is making, or is held before.
    call: CallAtHome,
    has_call_begun: bool,
}

impl Pledge {
    /// The process, as `sample` shows it, is about to allocate `bytes`.
    pub fn add(&mut self, now: Duration, sample: &Sample, bytes: u64) {
        self.forget_freed(sample);
        if self.bytes() == 0 {
            (self.since, self.grew) = (now, (sample.cpu, sample.resident_bytes));
        }
        if self.untouched_bytes == 0 {
            self.older_bytes = sample.untouched_bytes.unwrap_or(0);
        }
        self.untouched_bytes = self.untouched_bytes.saturating_add(bytes);
        (self.reach_bytes, self.window) = (self.paced_bytes().max(bytes), (sample.cpu, sample.resident_bytes));
    }

    /// The process is about to make a call that fills `bytes`. That has to fit beside all that is granted already.
    pub fn ask_to_fill(&mut self, now: Duration, bytes: u64) {
        (self.since, self.call, self.has_call_begun) = (now, CallAtHome::filling(bytes), false);
        self.call.begin();
    }

    /// Nothing can stop that call any more, so all others have to leave room for it.
    pub fn begin_to_fill(&mut self) {
        (self.since, self.has_call_begun) = (Duration::ZERO, true);
    }

    pub fn forget_call(&mut self) {
        self.call = CallAtHome::default();
    }

    pub fn observe(&mut self, last: &Sample, sample: &Sample) {
        self.call.observe(last, sample);
        self.grew = match self.grew {
            (cpu, bytes) if sample.resident_bytes <= bytes + SMALL_BYTES => (cpu, bytes.min(sample.resident_bytes)),
            _ => (sample.cpu, sample.resident_bytes),
        };
        let touched_bytes = sample.resident_bytes.saturating_sub(last.resident_bytes);
        self.untouched_bytes = self.untouched_bytes.saturating_sub(touched_bytes);
        let (cpu, grown_bytes) =
            (sample.cpu.saturating_sub(self.window.0), sample.resident_bytes.saturating_sub(self.window.1));
        let reach_bytes = (grown_bytes as f32 * HORIZON.div_duration_f32(cpu.max(WINDOW))) as u64;
        // One that has just been released may have yet to wake.
        if cpu >= WINDOW || (sample.runnable, last.runnable) == (0, 0) {
            (self.reach_bytes, self.window) = (reach_bytes, (sample.cpu, sample.resident_bytes));
            self.forget_freed(sample);
        } else {
            self.reach_bytes = self.reach_bytes.max(reach_bytes);
        }
    }

    /// The keeper does not see `munmap`.
    fn forget_freed(&mut self, sample: &Sample) {
        let left_bytes = sample.untouched_bytes.map_or(u64::MAX, |bytes| bytes.saturating_sub(self.older_bytes));
        self.untouched_bytes = self.untouched_bytes.min(left_bytes);
    }

    /// What the process is taken to be about to touch.
    pub fn bytes(&self) -> u64 {
        self.paced_bytes().max(self.call.bytes())
    }

    /// The part of that which other jobs need not wait for. Each fresh allocation counts in full, so one process that kept
    /// making them would hold up all others.
    pub fn reserved_bytes(&self) -> u64 {
        if self.window.0 >= self.grew.0 + RESERVING { self.bytes() - self.call.bytes() } else { 0 }
    }

    /// What a call that has begun has yet to fill.
    pub fn filling_bytes(&self) -> u64 {
        if self.has_call_begun { self.call.bytes() } else { 0 }
    }

    fn paced_bytes(&self) -> u64 {
        self.untouched_bytes.min(self.reach_bytes)
    }

    /// A process that has only just allocated much may be about to begin on it, whatever its pace has been.
    pub fn is_fresh(&self, now: Duration) -> bool {
        self.untouched_bytes > BRAKING_BYTES && now < self.since + HORIZON
    }

    /// Whether it does not fit in `room_bytes`, but will once the job's other processes have left or ended. To wait for
    /// that is safe, and to run is safe only while no sample is late.
    pub fn waits_for_siblings(&self, room_bytes: u64, siblings_bytes: u64) -> bool {
        !self.is_overdue && self.bytes() > room_bytes && self.bytes() - room_bytes <= siblings_bytes
    }

    /// Whether the process may run in the room that the job's pledges before it leave. One that does not fit leaves no
    /// room for the next, so only one process at a time depends on samples. Nor does it run beside a large one, since one late
    /// sample could leave both unable to finish. Neither that nor other jobs can keep it waiting for good.
    pub fn may_run_in(&self, room_bytes: u64, earlier_bytes: u64, other_jobs_bytes: u64) -> bool {
        let is_filling = self.has_call_begun && self.call.bytes() > SMALL_BYTES;
        let heeds_others = !self.is_overdue && !is_filling && self.bytes() > SMALL_BYTES;
        let taken_bytes = earlier_bytes.saturating_add(if heeds_others { other_jobs_bytes } else { 0 });
        let room_bytes = room_bytes.saturating_sub(taken_bytes);
        let may_try = match self.is_overdue {
            _ if self.call.bytes() > room_bytes.max(SMALL_BYTES) => false,
            true => room_bytes > 0,
            false => room_bytes > BRAKING_BYTES && earlier_bytes <= SMALL_BYTES,
        };
        self.bytes() <= room_bytes || may_try
    }
}

/// What a call at home has yet to fill. No hold stops a `read`, so this has to fit in full.
#[derive(Default)]
pub(super) struct CallAtHome {
    untouched_bytes: u64,
    /// Once the process is home. The call may well return less than it was asked for, and its end is not seen.
    time_left: Option<Duration>,
}

impl CallAtHome {
    pub fn filling(untouched_bytes: u64) -> Self {
        Self { untouched_bytes, time_left: None }
    }

    pub fn begin(&mut self) {
        self.time_left =
            Some(HORIZON + Duration::from_secs_f32(self.untouched_bytes as f32 / SLOW_READ_BYTES_PER_SECOND));
    }

    pub fn observe(&mut self, last: &Sample, sample: &Sample) {
        let Some(time_left) = self.time_left else { return };
        let touched_bytes = sample.resident_bytes.saturating_sub(last.resident_bytes);
        self.time_left = time_left.checked_sub(sample.at.saturating_sub(last.at).min(HORIZON));
        self.untouched_bytes = self.time_left.map_or(0, |_| self.untouched_bytes.saturating_sub(touched_bytes));
    }

    pub fn bytes(&self) -> u64 {
        self.untouched_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    fn sample(cpu_ms: u64, resident: u64, untouched: u64) -> Sample {
        let (cpu, untouched_bytes) = (Duration::from_millis(cpu_ms), Some(untouched * MB));
        Sample { cpu, resident_bytes: resident * MB, untouched_bytes, runnable: 1, ..Sample::default() }
    }

    fn after(samples: &[Sample]) -> Pledge {
        let mut pledge = Pledge::default();
        pledge.add(Duration::ZERO, &samples[0], 500 * MB);
        samples.windows(2).for_each(|pair| pledge.observe(&pair[0], &pair[1]));
        pledge
    }

    #[test]
    fn an_allocation_counts_until_it_is_touched_freed_or_left_alone() {
        let start = sample(0, 10, 70);
        assert_eq!(after(&[start, start]).bytes(), 500 * MB);
        assert_eq!(after(&[start, sample(30, 110, 470)]).bytes(), 400 * MB);
        assert_eq!(after(&[start, sample(30, 110, 70)]).bytes(), 0);
        assert_eq!(after(&[start, sample(30, 10, 570)]).bytes(), 0);
    }

    #[test]
    fn it_counts_again_when_the_process_begins_to_touch_it() {
        assert_eq!(after(&[sample(0, 10, 70), sample(30, 10, 570), sample(35, 30, 550)]).bytes(), 480 * MB);
    }

    #[test]
    fn other_jobs_stop_waiting_for_a_process_that_only_reserves_and_wait_again_when_it_grows() {
        let (mut pledge, mut last) = (Pledge::default(), sample(0, 10, 70));
        for cpu_ms in (0..600).step_by(5) {
            let next = sample(cpu_ms, 10, if cpu_ms == 0 { 70 } else { 570 });
            pledge.observe(&last, &next);
            pledge.add(Duration::ZERO, &next, 500 * MB);
            assert_eq!(pledge.reserved_bytes(), if cpu_ms < 500 { 0 } else { pledge.bytes() });
            last = next;
        }
        pledge.observe(&last, &sample(600, 30, 1050));
        assert!(pledge.bytes() >= 500 * MB && pledge.reserved_bytes() == 0);
    }

    #[test]
    fn one_that_does_not_fit_waits_until_a_large_one_before_it_has_been_touched() {
        let second = after(&[sample(0, 10, 70)]);
        assert!(!second.may_run_in(950 * MB, 700 * MB, 0));
        assert!(second.may_run_in(250 * MB, 0, 0));
    }

    #[test]
    fn a_read_has_to_fit_in_full_although_its_buffer_was_left_alone() {
        let idle = sample(30, 10, 570);
        let mut pledge = after(&[sample(0, 10, 70), idle]);
        pledge.ask_to_fill(Duration::ZERO, 500 * MB);
        pledge.is_overdue = true;
        assert!(!pledge.may_run_in(400 * MB, 0, 0) && pledge.may_run_in(500 * MB, 0, 0));
        pledge.observe(&idle, &sample(90, 510, 70));
        assert_eq!(pledge.bytes(), 0);
    }

    #[test]
    fn only_a_large_allocation_waits_for_other_jobs_and_not_for_good() {
        let pledge =
            |bytes, is_overdue| Pledge { untouched_bytes: bytes, reach_bytes: bytes, is_overdue, ..Pledge::default() };
        let may_run = |pledge: Pledge| pledge.may_run_in(1 << 30, 0, u64::MAX);
        assert!(may_run(pledge(4 << 20, false)));
        assert!(!may_run(pledge(500 << 20, false)));
        assert!(may_run(pledge(500 << 20, true)));
    }
}
