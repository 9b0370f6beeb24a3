//! Which processes the keeper measures, and when. Thousands may be asleep at home, and must cost next to nothing.

use std::time::Duration;

use super::process::Process;
use super::{Policy, Sample, TICK};
use crate::Pid;

const TRIAL_TICK: Duration = Duration::from_millis(15);
/// How many sleepers at home are sampled at each tick.
const SLEEPERS_PER_TICK: usize = 64;

impl Policy {
    /// How long until processes at home should be sampled again.
    pub fn tick_period(&self, now: Duration) -> Duration {
        if self.has_new_pool(now) || self.processes.values().any(|process| process.is_on_trial() && process.is_home()) {
            TRIAL_TICK
        } else {
            TICK
        }
    }

    /// Whether all its processes are running at home, and the next tick is near.
    pub fn is_calm(&self, now: Duration) -> bool {
        self.processes.values().all(|process| process.is_home() && process.is_running()) && self.tick_period(now) < TICK
    }

    /// The processes at home to sample now: all that are awake, and some of those that slept when last seen. If one
    /// of these has woken, the others may have too.
    pub fn to_sample(&mut self) -> Vec<Pid> {
        let at_home = |(_, process): &(&u64, &Process)| self.automatic && process.is_home() && process.is_running();
        let count = if std::mem::take(&mut self.sleepers_woke) { usize::MAX } else { SLEEPERS_PER_TICK };
        let round = self.processes.range(self.next_sleeper..).chain(self.processes.range(..self.next_sleeper));
        let sleepers: Vec<_> = round.filter(at_home).filter(|(_, process)| is_sleeper(process)).take(count).collect();
        self.next_sleeper = sleepers.last().map_or(0, |(birth, _)| *birth + 1);
        let awake = self.processes.iter().filter(at_home).filter(|(_, process)| !is_sleeper(process));
        awake.chain(sleepers).map(|(_, process)| process.pid).collect()
    }

    pub fn sampled(&mut self, now: Duration, pid: Pid, sample: Sample) {
        let Some(process) = self.births.get(&pid).and_then(|birth| self.processes.get_mut(birth)) else { return };
        if process.is_home() {
            self.home_cpu += sample.cpu.saturating_sub(process.last.cpu);
            self.sleepers_woke |= sample.runnable && is_sleeper(process);
        }
        self.budget.observe(process, &sample);
        let has_computed = sample.runnable && sample.cpu > process.last.cpu;
        let (birth, was_dormant) = (self.births[&pid], process.dormant);
        process.observe(now, sample, &mut self.kinds);
        match (was_dormant, process.dormant) {
            (false, true) => self.fell_dormant(birth),
            (true, true) if sample.runnable => self.rouse(now, birth),
            _ => {}
        }
        if has_computed {
            // By then its host's daemon has looked too.
            self.stop_lingering(pid, now + TICK);
        }
    }
}

fn is_sleeper(process: &Process) -> bool {
    process.load < 0.1
}
