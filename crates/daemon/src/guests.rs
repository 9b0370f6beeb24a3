//! The guests' cgroup, and one below it for each job, which holds that job to its grant.
//!
//! Weights alone do not share several cores fairly: jobs of equal weight with four and two processes got 3.2 and 0.8 of four
//! cores. So jobs that share a node are each given cores of their own, besides those that are granted to nobody.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use roam_os::cgroup::Cgroup;
use roam_sched::node::{Limits, Part};

/// A job that has been granted no core weighs as much as this part of one, so that its processes are slow and not stopped.
const WEIGHT_PER_CORE: u32 = 16;

pub struct Guests {
    all: Cgroup,
    /// As the settings name it.
    path: PathBuf,
    /// The CPUs that guests may use.
    cpus: Vec<usize>,
    limit_bytes: u64,
    /// What each job's cgroup was last set to.
    applied: HashMap<JobCgroup, Setting>,
}

/// The name of one job's cgroup, as [`Cgroup::child`] of the daemon's own.
pub type JobCgroup = PathBuf;

#[derive(Default, PartialEq)]
struct Setting {
    weight: u32,
    cpus: Vec<usize>,
    limit_bytes: u64,
}

impl Guests {
    /// Makes the cgroup, or takes over an earlier daemon's.
    pub fn new(own: &Cgroup, path: PathBuf, limits: Limits) -> Result<Guests> {
        let (all, parent) = (own.child(&path), own.child(path.parent().unwrap_or(Path::new(""))));
        all.create().context("making the guests' cgroup; `roam doctor` may say what to do")?;
        let cpus = parent.cores().unwrap_or_default();
        let cpus = cpus[(limits.reserve_cores as usize).min(cpus.len().saturating_sub(1))..].to_vec();
        let guests = Guests { all, path, cpus, limit_bytes: limits.guest_bytes(), applied: HashMap::new() };
        let all = &guests.all;
        for limited in [
            all.set_idle(true),
            all.set_memory_limit(guests.limit_bytes),
            all.set_task_limit(most_tasks()),
            guests.confine(),
        ] {
            if let Err(error) = limited {
                tracing::warn!(%error, "guests may get in the way of this node's owner");
            }
        }
        // Those of runners that ended while no daemon was there. One that has guests stays.
        all.children()
            .iter()
            .map(|name| all.child(name))
            .filter(|job| job.processes().is_empty())
            .for_each(|job| _ = job.remove());
        Ok(guests)
    }

    /// Keeps guests to their CPUs. On cgroups v1, no child may ever have one that its parent lacks.
    fn confine(&self) -> std::io::Result<()> {
        if self.cpus.is_empty() || self.all.cores().is_ok_and(|cores| cores == self.cpus) {
            return Ok(());
        }
        let confine_jobs =
            || self.all.children().iter().for_each(|name| _ = self.all.child(name).set_cores(&self.cpus));
        confine_jobs();
        self.all.set_cores(&self.cpus).inspect(|()| confine_jobs())
    }

    /// The CPU time that guests have had, and the memory that they have.
    pub fn usage(&self) -> (Duration, u64) {
        (self.cpu_time(), self.all.memory_used().unwrap_or(0))
    }

    pub fn cpu_time(&self) -> Duration {
        self.all.cpu_time().unwrap_or_default()
    }

    pub fn bytes_of(&self, job: &JobCgroup) -> u64 {
        self.cgroup(job).memory_used().unwrap_or(0)
    }

    /// A name for a new job's cgroup, which its runner makes. It tells nothing of the job.
    pub fn new_name(&self) -> JobCgroup {
        self.path.join(format!("job-{:x}", u64::from_le_bytes(roam_net::random_bytes())))
    }

    /// The job's runner has gone. Its last processes may take a moment more.
    pub fn remove(&mut self, job: &JobCgroup) -> std::io::Result<()> {
        self.applied.remove(job);
        self.cgroup(job).remove()
    }

    /// Gives each of the jobs that have guests its part.
    pub fn divide<'a>(&mut self, jobs: impl Iterator<Item = (&'a JobCgroup, Part)>) {
        let mut jobs: Vec<_> = jobs.collect();
        jobs.sort_by_key(|(name, _)| *name);
        let granted: usize = jobs.iter().map(|(_, part)| part.cores as usize).sum();
        let used_bytes: u64 = jobs.iter().map(|(_, part)| part.used_bytes).sum();
        let (mut next, is_shared) = (0, jobs.len() > 1);
        for (name, Part { cores, weight, used_bytes: own_bytes }) in jobs {
            let own = next..next + cores as usize;
            next = own.end;
            let is_its =
                |index: &usize| own.is_empty() || granted > self.cpus.len() || own.contains(index) || *index >= granted;
            // Its runner pauses a job long before this. If that fails, the kernel must kill in this job and not in another.
            let step = (self.limit_bytes / 64).max(1);
            let left_bytes = self.limit_bytes.saturating_sub(used_bytes - own_bytes + step).max(own_bytes + 4 * step);
            let setting = Setting {
                weight: (weight * WEIGHT_PER_CORE).max(1),
                cpus: (0..self.cpus.len()).filter(is_its).map(|index| self.cpus[index]).collect(),
                limit_bytes: if is_shared { left_bytes / step * step } else { self.limit_bytes },
            };
            self.apply(name, setting);
        }
    }

    fn apply(&mut self, name: &JobCgroup, new: Setting) {
        if self.applied.get(name) == Some(&new) {
            return;
        }
        let (cgroup, old) = (self.cgroup(name), self.applied.remove(name).unwrap_or_default());
        let outcomes = [
            (new.weight != old.weight).then(|| cgroup.set_weight(new.weight)),
            (new.cpus != old.cpus).then(|| cgroup.set_cores(&new.cpus)),
            (new.limit_bytes != old.limit_bytes).then(|| cgroup.set_memory_limit(new.limit_bytes)),
        ];
        for error in outcomes.into_iter().flatten().filter_map(Result::err) {
            tracing::debug!(%error, "a job is not held to its grant");
        }
        self.applied.insert(name.clone(), new);
    }

    fn cgroup(&self, job: &JobCgroup) -> Cgroup {
        self.all.child(job.file_name().unwrap_or_default())
    }
}

/// Guests may have half of the machine's PIDs.
fn most_tasks() -> u64 {
    const LEAST_PID_MAX: u64 = 32_768;
    let limit = |name| fs::read_to_string(format!("/proc/sys/kernel/{name}")).ok()?.trim().parse().ok();
    ["pid_max", "threads-max"].into_iter().filter_map(limit).min().unwrap_or(LEAST_PID_MAX) / 2
}
