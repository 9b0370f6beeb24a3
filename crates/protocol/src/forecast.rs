//! How long a job has still to run, judged from the CPU time of its processes.
//!
//! The short ones end first, so the mean of those that have ended is too low. The survival curve of Kaplan and Meier also
//! counts those that have got this far and go on. `journal/watching.md` compares the two.

/// Lengths are told apart to 4%, from the shortest to about two months.
const SHORTEST_SECONDS: f64 = 0.03;
const STEPS_PER_DOUBLING: f64 = 16.0;
const STEPS: usize = 440;
/// A process that has outlived all others is expected to go on for this part of its age.
const OVERTIME: f64 = 0.2;
/// With fewer ends than this, one odd process would decide the forecast.
const LEAST_ENDS: u64 = 2;

/// The CPU time of every process that has ended, as a histogram.
pub struct Lengths {
    ended: [u32; STEPS],
    count: u64,
}

impl Default for Lengths {
    fn default() -> Self {
        Self { ended: [0; STEPS], count: 0 }
    }
}

impl Lengths {
    /// Anything shorter is a helper, like `date`, and says nothing of the job's work.
    pub fn is_work(cpu_seconds: f64) -> bool {
        cpu_seconds >= SHORTEST_SECONDS
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn add(&mut self, cpu_seconds: f64) {
        let ended = &mut self.ended[step(cpu_seconds)];
        (*ended, self.count) = (ended.saturating_add(1), self.count + 1);
    }

    /// The seconds until processes that have used `ages` so far are all done, on so many cores.
    pub fn seconds_left(&self, ages: &[f64], cores: f64) -> Option<f64> {
        if self.count < LEAST_ENDS.min(ages.len() as u64).max(1) || ages.is_empty() || cores < 0.01 {
            return None;
        }
        let expected = self.expected_lengths(ages);
        let left = ages.iter().map(|&age| expected[step(age)].max(age) - age);
        let (all, longest) = left.fold((0.0, 0.0), |(all, longest), left| (all + left, left.max(longest)));
        // The last to start run beside idle cores, for about half their length.
        let waiting = ages.iter().any(|&age| !Self::is_work(age));
        let tail = if waiting { expected[0] / 2.0 } else { 0.0 };
        Some((all / cores + tail).max(longest))
    }

    /// For each step, the mean length of a process that gets that far.
    fn expected_lengths(&self, ages: &[f64]) -> [f64; STEPS] {
        let mut living = [0u32; STEPS];
        ages.iter().for_each(|&age| living[step(age)] += 1);
        let (mut expected, mut reached, mut beyond) = ([0.0; STEPS], 0.0, 0.0);
        for at in (0..STEPS).rev() {
            if reached == 0.0 {
                beyond = seconds(at) * (1.0 + OVERTIME);
            }
            reached += f64::from(self.ended[at]) + f64::from(living[at]);
            let ends_here = f64::from(self.ended[at]) / f64::max(reached, 1.0);
            beyond += ends_here * (seconds(at) - beyond);
            expected[at] = beyond;
        }
        expected
    }
}

fn step(seconds: f64) -> usize {
    (((seconds / SHORTEST_SECONDS).log2() * STEPS_PER_DOUBLING).round() as usize).min(STEPS - 1)
}

fn seconds(step: usize) -> f64 {
    SHORTEST_SECONDS * (step as f64 / STEPS_PER_DOUBLING).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Forecast over truth, when `part` of the time of 2,000 log-normal processes on `cores` has passed.
    fn accuracy(seed: u64, sigma: f64, cores: usize, part: f64) -> Option<f64> {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut free = vec![0.0f64; cores];
        let mut run = |_| {
            let length = 600.0 * (sigma * ((0..12).map(|_| random.f64()).sum::<f64>() - 6.0)).exp();
            let core = free.iter_mut().min_by(|one, other| one.total_cmp(other)).expect("a core");
            *core += length;
            (*core - length, *core)
        };
        let runs: Vec<(f64, f64)> = (0..2000).map(&mut run).collect();
        let end = runs.iter().map(|run| run.1).fold(0.0, f64::max);
        let (now, mut lengths) = (end * part, Lengths::default());
        runs.iter().filter(|run| run.1 <= now).for_each(|run| lengths.add(run.1 - run.0));
        let ages: Vec<f64> = runs.iter().filter(|run| run.1 > now).map(|run| (now - run.0).max(0.0)).collect();
        let busy = ages.iter().filter(|age| **age > 0.0).count();
        Some(lengths.seconds_left(&ages, busy as f64)? / (end - now))
    }

    #[test]
    fn the_forecast_is_near_the_truth_from_a_quarter_of_the_way() {
        for (sigma, cores) in [(0.02, 24), (0.02, 120), (0.6, 24), (0.6, 120)] {
            for (seed, part) in (0..5).flat_map(|seed| [(seed, 0.25), (seed, 0.5)]) {
                let ratio = accuracy(seed, sigma, cores, part).expect("a forecast");
                assert!((0.6..1.2).contains(&ratio), "{ratio} with {sigma}, {cores}, {seed}, {part}");
            }
        }
    }

    #[test]
    fn there_is_no_forecast_before_the_first_end_or_without_progress() {
        let mut lengths = Lengths::default();
        assert_eq!(lengths.seconds_left(&[5.0, 0.0], 1.0), None);
        (0..3).for_each(|_| lengths.add(10.0));
        assert_eq!(lengths.seconds_left(&[5.0, 0.0], 0.0), None);
        assert!(lengths.seconds_left(&[5.0], 1.0).is_some_and(|left| (4.5..5.5).contains(&left)));
    }
}
