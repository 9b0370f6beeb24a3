//! The institute's night: who starts what, and when. The simulator, the lab and separate machines all play this schedule.

use std::fmt;
use std::str::FromStr;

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
    Imports,
    Ticker,
    Pipelines,
    Scripts,
    Table,
}

impl Program {
    pub const ALL: [Program; 12] = [
        Program::Farm,
        Program::Sweep,
        Program::Pool,
        Program::Threads,
        Program::Appender,
        Program::Chatty,
        Program::WidePool,
        Program::Imports,
        Program::Ticker,
        Program::Pipelines,
        Program::Scripts,
        Program::Table,
    ];

    /// How many processes it has at a time. A pool and `xargs` have one for each core, and a wide pool one for every three tasks.
    pub fn at_once(self, tasks: usize, cores: usize) -> usize {
        match self {
            Program::Pool | Program::Pipelines => tasks.min(cores),
            Program::WidePool => tasks.div_ceil(3),
            _ => tasks,
        }
    }

    /// The memory of its processes, in a job that was booked with so much. A table has 200 MB or more.
    pub fn megabytes(self, booked: usize) -> usize {
        if self == Program::Table { booked.max(200) } else { booked }
    }

    /// That of the logarithm of its tasks' lengths.
    pub fn sigma(self) -> f64 {
        match self {
            Program::Sweep => 0.6,
            Program::Pipelines => 1.0,
            _ => 0.0,
        }
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&if *self == Program::WidePool { "wide-pool".into() } else { format!("{self:?}").to_lowercase() })
    }
}

impl FromStr for Program {
    type Err = String;

    fn from_str(name: &str) -> Result<Program, String> {
        let named = Program::ALL.into_iter().find(|program| program.to_string() == name);
        named.ok_or_else(|| format!("expected one of {}", Program::ALL.map(|program| program.to_string()).join(", ")))
    }
}

#[derive(Clone, Debug)]
pub struct Night {
    pub seed: u64,
    /// Each has one job, and a home of their own.
    pub researchers: usize,
    /// They are dealt out evenly. If there are fewer researchers, the seed chooses among them.
    pub programs: Vec<Program>,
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
        let programs = Program::ALL.to_vec();
        Night { seed, programs, researchers: 40, processes: (500, 2000), seconds: 600.0, megabytes: (50, 800) }
    }

    /// For 20 such desktops.
    pub fn of_six(seed: u64, seconds: f64) -> Night {
        let programs = Program::ALL[..6].to_vec();
        Night { seed, programs, researchers: 6, processes: (130, 200), seconds, megabytes: (200, 400) }
    }

    /// In order of their starts.
    pub fn bookings(&self) -> Vec<Booking> {
        let mut random = Rng::with_seed(self.seed);
        // Evenly spread and shuffled, so that every night has the same totals.
        let mut deal = |count: usize| {
            let mut cards: Vec<usize> = (0..count).collect();
            random.shuffle(&mut cards);
            cards
        };
        let [sizes, lengths, memories] = [self.researchers; 3].map(&mut deal);
        let programs = deal(self.researchers.max(self.programs.len()));
        let program = |job: usize| self.programs[programs[job] % self.programs.len()];
        let part = |card: usize| (card as f64 + 0.5) / self.researchers as f64;
        let between =
            |(least, most): (usize, usize), part: f64| least + ((most - least) as f64 * part).round() as usize;
        let booking = |job: usize| Booking {
            start: (part(job) - 0.4).max(0.0) / 0.6 * EVENING_LENGTHS * self.seconds,
            program: program(job),
            processes: between(self.processes, part(sizes[job]).powi(5)),
            seconds: self.seconds * (0.5 + part(lengths[job])),
            megabytes: program(job).megabytes(between(self.megabytes, part(memories[job]))),
        };
        (0..self.researchers).map(booking).collect()
    }

    /// When owners come back to a fifth of the nodes, if they do.
    pub fn morning(&self) -> f64 {
        3.0 * self.seconds
    }
}
