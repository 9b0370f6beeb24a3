//! One job among many, as the lab's night and separate machines both need it: its native run, and its results as they come.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hasher};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result, ensure};
use roam_sim::night::{Booking, Night, Program};
use roam_sim::score::Outcome;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::timed;
use crate::workload::{Plan, Workload, cpu_time, with_cpu_time};

/// Near enough to size a job. Its score rests on the CPU time that it really took.
const STEPS_PER_SECOND: f64 = 1e6;
const NUMPY_STEPS_PER_SECOND: f64 = 1.5e6;
/// The first researcher. The others follow.
pub const FIRST_USER: u32 = 5000;

/// A hash of what each process appended, in its own order.
pub type Digests = BTreeMap<String, u64>;

pub struct Shift {
    pub start: f64,
    pub plan: Plan,
    pub is_paced: bool,
}

/// What a native run of a job, or of a part of it, gave.
#[derive(Default, Serialize, Deserialize)]
pub struct Native {
    pub cpu_seconds: f64,
    pub digests: Digests,
}

impl Native {
    pub fn add(&mut self, part: Native) -> Result<()> {
        ensure!(part.digests.keys().all(|it| !self.digests.contains_key(it)), "a native run is there twice");
        self.cpu_seconds += part.cpu_seconds;
        self.digests.extend(part.digests);
        Ok(())
    }
}

/// What a run under roam gave, with times since the night began.
#[derive(Default, Serialize, Deserialize)]
pub struct Played {
    pub start: f64,
    pub end: f64,
    pub succeeded: bool,
    pub digests: Digests,
    pub ends: Vec<f64>,
}

impl Shift {
    pub fn new(workload: Workload, seed: u32, processes: usize, cpu_seconds: f64, megabytes: usize) -> Shift {
        let uses_numpy = workload.is_pool() || workload == Workload::Of(Program::Imports);
        let steps_per_second = if uses_numpy { NUMPY_STEPS_PER_SECOND } else { STEPS_PER_SECOND };
        let steps = (cpu_seconds * steps_per_second) as u64;
        Shift {
            start: 0.0,
            is_paced: false,
            plan: Plan { workload, seed, processes, megabytes, steps, steps_per_second },
        }
    }

    /// Chatty processes that compute for only two steps between calls, and sleep so as to last for `seconds`.
    pub fn paced(seed: u32, processes: usize, seconds: f64, megabytes: usize) -> Shift {
        let steps_per_second = 2.0 * 5000.0;
        let steps = (seconds * steps_per_second) as u64;
        let plan =
            Plan { workload: Workload::Of(Program::Chatty), seed, processes, megabytes, steps, steps_per_second };
        Shift { start: 0.0, plan, is_paced: true }
    }

    pub fn command(&self, launcher: &str, at_once: usize) -> String {
        format!("{}{}", if self.is_paced { "CHATTY_PACED=1 " } else { "" }, self.plan.command(launcher, at_once))
    }

    /// The jobs of a night whose slots are this part of a core.
    pub fn of_night(night: &Night, share: f64) -> Vec<Shift> {
        let shift = |(job, booking): (usize, Booking)| {
            let (seed, cpu_seconds) = ((night.seed as u32 % 1_000_000) * 1000 + job as u32, booking.seconds * share);
            Shift {
                start: booking.start,
                ..Shift::new(Workload::Of(booking.program), seed, booking.processes, cpu_seconds, booking.megabytes)
            }
        };
        night.bookings().into_iter().enumerate().map(shift).collect()
    }

    /// Makes the job's input in a folder of workloads.
    pub fn prepare(&self, folder: &Path) -> Result<()> {
        let preparation = self.plan.preparation();
        ensure!(bash(folder, &preparation).status()?.success(), "`{preparation}` failed");
        Ok(())
    }

    /// Runs every `parts`th process here, `at_once` at a time.
    pub fn run_natively(&self, part: usize, parts: usize, at_once: usize) -> Result<Native> {
        let folder = folder_with_workloads()?;
        if part < self.plan.processes {
            self.prepare(folder.path())?;
        }
        let script = with_cpu_time(&self.command("", at_once));
        let output =
            bash(folder.path(), &script).envs([("PART", part.to_string()), ("PARTS", parts.to_string())]).output()?;
        let cpu_seconds = cpu_time(&String::from_utf8_lossy(&output.stderr))?;
        let digests = Follower::new(folder.path()).finish(0.0, 0.0, true).digests;
        Ok(Native { cpu_seconds, digests })
    }

    /// Runs one process alone. The time that the launcher takes without any is taken off, since a whole job has only one.
    fn run_one_natively(&self, process: usize) -> Result<Native> {
        let run = |part| self.run_natively(part, self.plan.processes, 1);
        let (launcher, native) = (run(self.plan.processes)?, run(process)?);
        Ok(Native { cpu_seconds: native.cpu_seconds - launcher.cpu_seconds, ..native })
    }

    /// Runs every `parts`th process of all these jobs, one for each of `cores` at a time. Returns each job's part.
    pub fn run_all_natively(shifts: &[Shift], part: usize, parts: usize, cores: usize) -> Result<Vec<Native>> {
        let all = shifts.iter().enumerate().flat_map(|(job, shift)| (0..shift.plan.processes).map(move |it| (job, it)));
        let mine = Mutex::new(all.skip(part).step_by(parts));
        let natives = Mutex::new(Vec::from_iter(shifts.iter().map(|_| Native::default())));
        let run = |(job, process): (usize, usize)| {
            timed::check_interrupt()?;
            let native = shifts[job].run_one_natively(process)?;
            natives.lock().expect("no panic")[job].add(native)
        };
        let core = || std::iter::from_fn(|| mine.lock().expect("no panic").next()).try_for_each(run);
        thread::scope(|scope| {
            let cores: Vec<_> = (0..cores).map(|_| scope.spawn(core)).collect();
            cores.into_iter().try_for_each(|core| core.join().expect("no panic"))
        })?;
        Ok(natives.into_inner().expect("no panic"))
    }

    /// The part of the job's work that each process has, in order of birth.
    pub fn portions(&self) -> Result<Vec<f64>> {
        let Plan { workload, seed, processes, steps, .. } = self.plan;
        let sigma = if let Workload::Of(program) = workload { program.sigma() } else { 0.0 };
        let script = format!("./lengths.sh {seed} {processes} {steps} {sigma}");
        let lines = String::from_utf8(bash(&workloads(), &script).output()?.stdout)?;
        let portion =
            |line: &str| Some(line.split_once(' ')?.1.parse::<f64>().ok()? / (steps as f64 * processes as f64));
        let portions: Option<Vec<f64>> = lines.lines().map(portion).collect();
        portions.filter(|all| all.len() == processes).with_context(|| format!("read what `{script}` printed"))
    }

    /// For a cluster with so many slots, each of which is `share` of a core.
    pub fn outcome(&self, native: &Native, played: &Played, slots: usize, share: f64) -> Result<Outcome> {
        ensure!(native.digests.len() == self.plan.processes, "the native run gave {} results", native.digests.len());
        let (work, mut ends) = (native.cpu_seconds / share, played.ends.clone());
        ends.resize(self.plan.processes, played.end);
        let threads = self.plan.workload.threads();
        let longest = work * self.portions()?.into_iter().fold(0.0, f64::max) / threads as f64;
        let most_cores = self.plan.at_once(slots) * threads;
        let correct = played.succeeded && played.digests == native.digests;
        Ok(Outcome { start: played.start, end: played.end, work, longest, most_cores, ends, correct })
    }
}

/// Reads a job's `results` as they grow, and notes when each process was last heard of.
pub struct Follower {
    path: PathBuf,
    file: Option<File>,
    unread: Vec<u8>,
    processes: BTreeMap<String, (DefaultHasher, f64)>,
}

impl Follower {
    pub fn new(folder: &Path) -> Follower {
        Follower { path: folder.join("results"), file: None, unread: Vec::new(), processes: BTreeMap::new() }
    }

    /// Returns the number of new lines.
    pub fn look(&mut self, now: f64) -> usize {
        self.file = self.file.take().or_else(|| File::open(&self.path).ok());
        let _ = self.file.as_mut().map(|file| file.read_to_end(&mut self.unread));
        let whole = self.unread.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
        let lines: Vec<u8> = self.unread.drain(..whole).collect();
        let note = |line: &str| {
            let (process, rest) = line.split_once(' ').unwrap_or((line, ""));
            let (hasher, heard) = self.processes.entry(process.into()).or_default();
            hasher.write(rest.as_bytes());
            *heard = now;
        };
        String::from_utf8_lossy(&lines).split_inclusive('\n').map(note).count()
    }

    pub fn finish(&mut self, start: f64, end: f64, succeeded: bool) -> Played {
        self.look(end);
        let digests = self.processes.iter().map(|(process, (hasher, _))| (process.clone(), hasher.finish())).collect();
        let ends = self.processes.values().map(|(_, heard)| *heard).collect();
        Played { start, end, succeeded: succeeded && self.unread.is_empty(), digests, ends }
    }
}

/// They must have been built here, or copied to `$ROAM_WORKLOADS`.
fn workloads() -> PathBuf {
    std::env::var("ROAM_WORKLOADS").unwrap_or(concat!(env!("CARGO_MANIFEST_DIR"), "/../target/workloads").into()).into()
}

/// A new folder in which any user can run the workloads.
pub fn folder_with_workloads() -> Result<TempDir> {
    let folder = tempfile::Builder::new().prefix("roam-job-").tempdir_in("/var/tmp")?;
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o777))?;
    ensure!(
        Command::new("cp").arg("-r").arg(workloads().join(".")).arg(folder.path()).status()?.success(),
        "run `make -C bench/workloads`"
    );
    Ok(folder)
}

pub fn bash(folder: &Path, script: &str) -> Command {
    let mut command = Command::new("bash");
    command.current_dir(folder).args(["-c", script]);
    command
}
