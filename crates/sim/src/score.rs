//! How well many jobs fared: each against a fluid in which researchers have max-min fair shares, and all by their goodput.

use std::fmt;

/// One researcher's job. Times are seconds since the night began, and work is in seconds of one slot.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub start: f64,
    pub end: f64,
    /// What its processes took natively, all together and the longest.
    pub work: f64,
    pub longest: f64,
    /// How many cores it could use at a time.
    pub most_cores: usize,
    /// When each of them ended.
    pub ends: Vec<f64>,
    pub correct: bool,
}

/// The cores on offer from each time on, beginning at 0.
pub type Supply = [(f64, f64)];

pub struct Score {
    /// Each job's ideal turnaround over its real one: at most 1, and 0 if it went wrong.
    pub efficiencies: Vec<f64>,
    /// The correct work, over the core seconds for which there was an unfinished process.
    pub goodput: f64,
}

impl Score {
    pub fn of(jobs: &[Outcome], supply: &Supply) -> Score {
        let efficiency = |(job, ideal): (&Outcome, f64)| {
            f64::from(job.correct) * ((ideal - job.start).max(job.longest) / (job.end - job.start)).min(1.0)
        };
        let work: f64 = jobs.iter().filter(|job| job.correct).map(|job| job.work).sum();
        let efficiencies = jobs.iter().zip(fluid_ends(jobs, supply)).map(efficiency).collect();
        Score { efficiencies, goodput: work / core_seconds_wanted(jobs, supply) }
    }

    pub fn median(&self) -> f64 {
        let mut sorted = self.efficiencies.clone();
        sorted.sort_by(f64::total_cmp);
        (sorted[(sorted.len() - 1) / 2] + sorted[sorted.len() / 2]) / 2.0
    }

    pub fn slowest(&self) -> f64 {
        self.efficiencies.iter().copied().fold(1.0, f64::min)
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "median {:.3}, slowest {:.3}, goodput {:.3}", self.median(), self.slowest(), self.goodput)
    }
}

/// How long one machine takes for processes with these CPU times, each in so many threads: all started at once to share its
/// cores equally, or one for each core at a time in order of birth, whichever is faster.
pub fn on_one_machine(lengths: &[f64], threads: usize, cores: usize) -> f64 {
    let mut lengths: Vec<f64> = lengths.iter().map(|length| length / threads as f64).collect();
    let mut free_at = vec![0.0_f64; (cores / threads).max(1)];
    for length in &lengths {
        free_at.iter_mut().min_by(|one, other| one.total_cmp(other)).into_iter().for_each(|first| *first += length);
    }
    lengths.sort_by(f64::total_cmp);
    let slowdown = |index: usize| (((lengths.len() - index) * threads) as f64 / cores as f64).max(1.0);
    let before = |index: usize| index.checked_sub(1).map_or(0.0, |previous| lengths[previous]);
    let shared: f64 = (0..lengths.len()).map(|index| (lengths[index] - before(index)) * slowdown(index)).sum();
    if threads > cores { shared } else { shared.min(free_at.into_iter().fold(0.0, f64::max)) }
}

fn cores_at(supply: &Supply, time: f64) -> f64 {
    supply.iter().rfind(|(from, _)| *from <= time).map_or(0.0, |(_, cores)| *cores)
}

/// When each job would end if work could be divided at will, with no job on more cores than it could use.
fn fluid_ends(jobs: &[Outcome], supply: &Supply) -> Vec<f64> {
    let (mut now, mut ends) = (0.0, vec![0.0; jobs.len()]);
    let mut left: Vec<f64> = jobs.iter().map(|job| job.work).collect();
    while left.iter().any(|work| *work > 0.0) {
        let mut present: Vec<usize> =
            (0..jobs.len()).filter(|&job| jobs[job].start <= now && left[job] > 0.0).collect();
        present.sort_by_key(|&job| jobs[job].most_cores);
        let mut free = cores_at(supply, now);
        let share = |(served, &job): (usize, &usize)| {
            let cores = (free / (present.len() - served) as f64).min(jobs[job].most_cores.max(1) as f64);
            free -= cores;
            (job, cores, now + left[job] / cores)
        };
        let shares: Vec<(usize, f64, f64)> = present.iter().enumerate().map(share).collect();
        let changes = jobs.iter().map(|job| job.start).chain(supply.iter().map(|(from, _)| *from));
        let next =
            changes.filter(|time| *time > now).chain(shares.iter().map(|share| share.2)).fold(f64::MAX, f64::min);
        for (job, cores, end) in shares {
            (left[job], ends[job]) = (if end <= next { 0.0 } else { left[job] - cores * (next - now) }, next);
        }
        now = next;
    }
    ends
}

fn core_seconds_wanted(jobs: &[Outcome], supply: &Supply) -> f64 {
    let threads = |job: &Outcome| (job.most_cores as f64 / job.ends.len() as f64).max(1.0);
    let lives = jobs
        .iter()
        .flat_map(|job| job.ends.iter().flat_map(move |end| [(job.start, threads(job)), (*end, -threads(job))]));
    let mut changes: Vec<(f64, f64)> = lives.chain(supply.iter().map(|(from, _)| (*from, 0.0))).collect();
    changes.sort_by(|one, other| one.0.total_cmp(&other.0));
    let mut unfinished = 0.0;
    let stretch = |pair: &[(f64, f64)]| {
        unfinished += pair[0].1;
        cores_at(supply, pair[0].0).min(unfinished) * (pair[1].0 - pair[0].0)
    };
    changes.windows(2).map(stretch).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(start: f64, ends: &[f64], work: f64) -> Outcome {
        let end = ends.iter().copied().fold(0.0, f64::max);
        Outcome {
            start,
            end,
            work,
            longest: work / ends.len() as f64,
            most_cores: ends.len(),
            ends: ends.to_vec(),
            correct: true,
        }
    }

    #[test]
    fn what_one_researcher_cannot_use_goes_to_the_other() {
        let jobs = [job(0.0, &[20.0; 8], 60.0), job(5.0, &[25.0], 10.0)];
        assert_eq!(fluid_ends(&jobs, &[(0.0, 4.0)]), [17.5, 15.0]);
        let score = Score::of(&jobs, &[(0.0, 4.0)]);
        assert_eq!((score.efficiencies, score.goodput), (vec![17.5 / 20.0, 0.5], 70.0 / 85.0));
    }

    #[test]
    fn cores_that_owners_take_back_are_not_on_offer_and_a_wrong_job_scores_nothing() {
        let (mut jobs, supply) = ([job(0.0, &[15.0; 4], 40.0)], [(0.0, 4.0), (5.0, 2.0)]);
        assert_eq!(Score::of(&jobs, &supply).to_string(), "median 1.000, slowest 1.000, goodput 1.000");
        jobs[0].correct = false;
        let score = Score::of(&jobs, &supply);
        assert_eq!((score.slowest(), score.goodput), (0.0, 0.0));
    }
}
