//! The institute's night: who starts what, and when. The simulator, the lab and separate machines all play this schedule.

use fastrand::Rng;

/// Two in five jobs start together at dusk. The others follow over this many mean process lengths.
const EVENING_LENGTHS: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    Farm,
    Sweep,
    Pool,
    Chatty,
}

#[derive(Clone, Copy, Debug)]
pub struct Night {
    pub seed: u64,
    /// Each has one job, and a home of their own.
    pub researchers: usize,
    /// Those of the whole cluster. Jobs shrink with it, so that there are always 6.25 processes for each core.
    pub cores: usize,
    /// The mean length of a process.
    pub seconds: f64,
    /// The largest processes. The smallest have a sixteenth of this.
    pub megabytes: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Booking {
    pub start: f64,
    pub program: Program,
    pub processes: usize,
    pub seconds: f64,
    pub megabytes: usize,
}

impl Night {
    pub fn full_size(seed: u64) -> Night {
        Night { seed, researchers: 40, cores: 4800, seconds: 600.0, megabytes: 800 }
    }

    /// In order of their starts. At full size, jobs have 500 to 2,000 processes, and 750 on average.
    pub fn bookings(&self) -> Vec<Booking> {
        let mut random = Rng::with_seed(self.seed);
        // Evenly spread and shuffled, so that every night has the same totals.
        let mut deal = || {
            let mut cards: Vec<f64> =
                (0..self.researchers).map(|n| (n as f64 + 0.5) / self.researchers as f64).collect();
            random.shuffle(&mut cards);
            cards
        };
        let (sizes, lengths, memories, programs) = (deal(), deal(), deal(), deal());
        let scale = self.cores as f64 / self.researchers as f64 / 120.0;
        let booking = |job: usize| Booking {
            start: ((job as f64 + 0.5) / self.researchers as f64 - 0.4).max(0.0) / 0.6 * EVENING_LENGTHS * self.seconds,
            program: [Program::Farm, Program::Sweep, Program::Pool, Program::Chatty][(programs[job] * 4.0) as usize],
            processes: (scale * (500.0 + 1500.0 * sizes[job].powi(5))).round() as usize,
            seconds: self.seconds * (0.5 + lengths[job]),
            megabytes: (self.megabytes as f64 * (1.0 + 15.0 * memories[job]) / 16.0).ceil() as usize,
        };
        (0..self.researchers).map(booking).collect()
    }

    /// When owners come back to a fifth of the nodes, if they do.
    pub fn morning(&self) -> f64 {
        3.0 * self.seconds
    }
}
