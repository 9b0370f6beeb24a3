//! A job's last wave. A process that starts when the job has less work left for each core than the process will take
//! keeps the job from ending, while its other cores have nothing to do.

use std::time::Duration;

use super::Policy;

/// Borrowed cores take a while to come, so a job asks when it has this many times its longest process left for each core.
const NOTICE: f32 = 1.5;
/// A core waits 30 to 100 ms for its next process, which is worth hiding if they are shorter than this.
const BRISK: Duration = Duration::from_secs(10);

/// The CPU times of the workers that have ended.
#[derive(Default)]
pub(super) struct Lengths {
    count: u32,
    sum: Duration,
    pub longest: Duration,
}

impl Lengths {
    pub fn mean(&self) -> Option<Duration> {
        self.sum.checked_div(self.count)
    }

    pub fn note(&mut self, cpu: Duration) {
        (self.count, self.sum, self.longest) = (self.count + 1, self.sum + cpu, self.longest.max(cpu));
    }
}

impl Policy {
    /// Whether hosts should start the next process before the last has ended. Near the job's end that would slow down
    /// the very processes that it is waiting for.
    pub(super) fn is_brisk(&self, waiting: u32) -> bool {
        let running = self.processes.values().filter(|process| process.worker && process.held_for().is_none()).count();
        self.lengths.mean().is_some_and(|mean| mean < BRISK) && waiting as usize > 2 * running
    }

    /// Whether the processes that wait should all start now, on borrowed cores if need be.
    pub(super) fn is_closing(&self, cores: u32) -> bool {
        let Some(mean) = self.lengths.mean() else { return false };
        let (mut left, mut longest) = (Duration::ZERO, self.lengths.longest);
        for process in self.processes.values().filter(|process| process.worker || process.held_for().is_some()) {
            // One that has outlived the others is as likely as not to go on for as long again.
            left += process.last.cpu.abs_diff(mean);
            longest = longest.max(process.last.cpu);
        }
        left <= longest.mul_f32(NOTICE) * cores
    }
}
