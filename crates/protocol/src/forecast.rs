//! How long a job has still to run, judged from the CPU time of its processes.
//!
//! The short ones end first, so their mean is too low, and on a large cluster a job lasts as long as its longest. So a
//! log-normal curve is fitted both to the processes that have ended and to those that have got so far and go on.
//! `journal/watching.md` compares this with simpler ways.

use std::collections::BTreeMap;

/// Lengths are told apart to 4%, which leaves a few hundred between the shortest and a year.
const SHORTEST_SECONDS: f64 = 0.03;
const STEP: f64 = 0.04;
/// The curve is believed only a little beyond the longest process yet seen, but this part more if nearly all are still
/// to end, or if more than a few are that long and go on.
const SURPRISE: f64 = 3.0;
const LEAST_SURPRISE: f64 = 0.1;
const FEW: f64 = 3.0;
/// Of the processes that have not started, only each core's last few matter. They are taken to start in so many waves.
const LAST_ROUNDS: f64 = 4.0;
const WAVES: u32 = 16;

/// How many processes there are of each length, in steps of its logarithm.
#[derive(Default)]
pub struct Lengths(BTreeMap<i32, f64>);

/// The mean and the spread of the logarithm of a length.
#[derive(Clone, Copy)]
struct Curve(f64, f64);

impl Lengths {
    /// Anything shorter is a helper, like `date`, and says nothing of the job's work.
    pub fn is_work(cpu_seconds: f64) -> bool {
        cpu_seconds >= SHORTEST_SECONDS
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum::<f64>() as u64
    }

    pub fn add(&mut self, cpu_seconds: f64) {
        *self.0.entry((cpu_seconds.ln() / STEP).round() as i32).or_default() += 1.0;
    }

    /// The seconds until processes that have used `ages` are all done, if `at_once` of them run with `cores` between them.
    pub fn seconds_left(&self, ages: &[f64], at_once: f64, cores: f64) -> Option<f64> {
        // One odd process must not decide it for many.
        if ages.is_empty() || self.count() < ages.len().min(2) as u64 || cores < 0.01 * at_once || at_once < 1.0 {
            return None;
        }
        let mut begun = Lengths::default();
        ages.iter().filter(|age| Self::is_work(**age)).for_each(|age| begun.add(*age));
        let (curve, waiting) = (Curve::fit(self, &begun), ages.len() as f64 - begun.count() as f64);
        let unfinished = ages.len() as f64 / (ages.len() as f64 + self.count() as f64);
        let longest = self.each().chain(begun.each()).map(|(seconds, _)| seconds).fold(0.0, f64::max);
        let eldest = ages.iter().filter(|age| **age > 0.9 * longest).count() as f64 / (ages.len() as f64 + FEW);
        let longest = longest * (1.0 + LEAST_SURPRISE + SURPRISE * unfinished.max(eldest).powi(2));
        let outlives = |age: f64| if age < longest { curve.outlives(age) } else { 0.0 };

        // From here on, time is the CPU time of a process that runs throughout.
        let begun_left = |time: f64| -> f64 {
            begun.each().map(|(age, count)| count * outlives(age + time) / outlives(age).max(f64::MIN_POSITIVE)).sum()
        };
        // The curve's own mean is far too high if the lengths are of two kinds.
        let ended: f64 = self.each().map(|(seconds, count)| seconds * count).sum();
        let mean = curve.mean().min((ended + ages.iter().sum::<f64>()) / self.count() as f64);
        let last_start = (waiting + begun.count() as f64 - at_once).max(0.0) * mean / at_once;
        let per_wave = waiting.min(LAST_ROUNDS * at_once) / f64::from(WAVES);
        let start = |wave: u32| (last_start - f64::from(wave) * per_wave * mean / at_once).max(0.0);
        let waiting_left = |time: f64| (0..WAVES).map(|wave| per_wave * outlives(time - start(wave))).sum::<f64>();
        let left = |time: f64| begun_left(time) + waiting_left(time);

        // The job is as likely over as not when half a process is expected to be left.
        let (mut early, mut late) = (0.0, last_start + longest);
        for _ in 0..20 {
            let middle = (early + late) / 2.0;
            (early, late) = if left(middle) > 0.5 { (middle, late) } else { (early, middle) };
        }
        Some(late * at_once / cores)
    }

    /// Each length in seconds, and how many have it.
    fn each(&self) -> impl Iterator<Item = (f64, f64)> {
        self.0.iter().map(|(step, count)| ((f64::from(*step) * STEP).exp(), *count))
    }
}

impl Curve {
    /// The likeliest, found by trying its neighbours in ever smaller strides.
    fn fit(ended: &Lengths, begun: &Lengths) -> Curve {
        let likelihood = |curve: &Curve| {
            let ends =
                ended.each().map(|(seconds, count)| count * -(curve.score(seconds).powi(2) / 2.0 + curve.1.ln()));
            ends.chain(begun.each().map(|(age, count)| count * curve.outlives(age).max(f64::MIN_POSITIVE).ln()))
                .sum::<f64>()
        };
        let mean = ended.each().map(|(seconds, count)| count * seconds.ln()).sum::<f64>() / ended.count() as f64;
        let (mut best, mut stride) = (Curve(mean, 0.5), 0.5);
        for _ in 0..40 {
            let near = |(across, up): (f64, f64)| {
                Curve(best.0 + across * stride * best.1, (best.1 * (up * stride).exp()).max(STEP / 2.0))
            };
            let tries = [(1.0, 0.0), (-1.0, 0.0), (0.0, 1.0), (0.0, -1.0), (1.0, 0.5), (-1.0, -0.5)].map(near);
            let bar = likelihood(&best);
            match tries.into_iter().find(|curve| likelihood(curve) > bar) {
                Some(better) => best = better,
                None if stride < 0.02 => break,
                None => stride /= 2.0,
            }
        }
        best
    }

    fn score(self, seconds: f64) -> f64 {
        (seconds.max(f64::MIN_POSITIVE).ln() - self.0) / self.1
    }

    /// The part of all processes that get past this age, by Page's approximation of the normal distribution.
    fn outlives(self, age: f64) -> f64 {
        let score = self.score(age);
        1.0 / (1.0 + (1.5976 * score + 0.070566 * score.powi(3)).exp())
    }

    fn mean(self) -> f64 {
        (self.0 + self.1 * self.1 / 2.0).exp()
    }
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
        Some(lengths.seconds_left(&ages, busy as f64, busy as f64)? / (end - now))
    }

    #[test]
    fn the_forecast_is_near_the_truth_from_a_quarter_of_the_way() {
        for (sigma, cores) in [(0.02, 24), (0.02, 120), (0.6, 24), (0.6, 120), (0.02, 500)] {
            for (seed, part) in (0..5).flat_map(|seed| [(seed, 0.25), (seed, 0.5)]) {
                let ratio = accuracy(seed, sigma, cores, part).expect("a forecast");
                assert!((0.7..1.3).contains(&ratio), "{ratio} with {sigma}, {cores}, {seed}, {part}");
            }
        }
    }

    #[test]
    fn there_is_no_forecast_before_the_first_end_or_without_progress() {
        let mut lengths = Lengths::default();
        assert_eq!(lengths.seconds_left(&[5.0, 0.0], 1.0, 1.0), None);
        (0..3).for_each(|_| lengths.add(10.0));
        assert_eq!(lengths.seconds_left(&[5.0, 0.0], 1.0, 0.0), None);
        assert!(lengths.seconds_left(&[5.0], 1.0, 1.0).is_some_and(|left| (4.5..5.5).contains(&left)));
    }
}
