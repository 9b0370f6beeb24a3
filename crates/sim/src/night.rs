//! The institute's night: who starts what, and when. The simulator, the lab and separate machines all play this schedule.

use fastrand::Rng;

/// Two in five jobs start together at dusk. The others follow over this many mean process lengths.
const EVENING_LENGTHS: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    Farm,
    Sweep,
    Pool,
    Threads,
    Appender,
    Chatty,
    WidePool,
}

impl Program {
    /// A night of six researchers has the first six.
    pub const ALL: [Program; 7] = [
        Program::Farm,
        Program::Sweep,
        Program::Pool,
        Program::Threads,
        Program::Appender,
        Program::Chatty,
        Program::WidePool,
    ];

    /// How many processes it has at a time. A pool has a worker for each core, and a wide one for every three tasks.
    pub fn at_once(self, tasks: usize, cores: usize) -> usize {
        match self {
            Program::Pool => tasks.min(cores),
            Program::WidePool => tasks.div_ceil(3),
            _ => tasks,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Night {
    pub seed: u64,
    /// Each has one job, and a home of their own.
    pub researchers: usize,
    /// The least and the most of a job. Most jobs are near the least: the mean is a sixth of the way up.
    pub processes: (usize, usize),
    /// The mean CPU time of a process. Those of different jobs are from half of this to one and a half times.
    pub seconds: f64,
    /// The memory of the smallest and of the largest processes.
    pub megabytes: (usize, usize),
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
    /// For 600 desktops of 8 cores.
    pub fn full_size(seed: u64) -> Night {
        Night { seed, researchers: 40, processes: (500, 2000), seconds: 600.0, megabytes: (50, 800) }
    }

    /// For 20 such desktops.
    pub fn of_six(seed: u64, seconds: f64) -> Night {
        Night { seed, researchers: 6, processes: (130, 200), seconds, megabytes: (200, 400) }
    }

    /// In order of their starts.
    pub fn bookings(&self) -> Vec<Booking> {
        let mut random = Rng::with_seed(self.seed);
        // Evenly spread and shuffled, so that every night has the same totals.
        let mut deal = || {
            let mut cards: Vec<usize> = (0..self.researchers).collect();
            random.shuffle(&mut cards);
            cards
        };
        let (sizes, lengths, memories, programs) = (deal(), deal(), deal(), deal());
        let part = |card: usize| (card as f64 + 0.5) / self.researchers as f64;
        let between =
            |(least, most): (usize, usize), part: f64| least + ((most - least) as f64 * part).round() as usize;
        let booking = |job: usize| Booking {
            start: (part(job) - 0.4).max(0.0) / 0.6 * EVENING_LENGTHS * self.seconds,
            program: Program::ALL[programs[job] % Program::ALL.len()],
            processes: between(self.processes, part(sizes[job]).powi(5)),
            seconds: self.seconds * (0.5 + part(lengths[job])),
            megabytes: between(self.megabytes, part(memories[job])),
        };
        (0..self.researchers).map(booking).collect()
    }

    /// When owners come back to a fifth of the nodes, if they do.
    pub fn morning(&self) -> f64 {
        3.0 * self.seconds
    }
}
