//! The guests' cgroup, one below it for each user, and one below that for each job, which holds that job to its grant.
//!
//! Weights alone do not share several cores fairly: jobs of equal weight with four and two processes got 3.2 and 0.8 of four
//! cores. So jobs that share a node are each given cores of their own, besides those that are granted to nobody.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use roam_os::cgroup::{Cgroup, MOST_WEIGHT};
use roam_os::clock::{Cpu, process_cpu_ns};
use roam_protocol::NodeId;
use roam_sched::node::{Limits, Part};

/// A job that has no right to a core weighs as much as this part of one, so that its processes are slow and not stopped.
const LEAST_CORES: f32 = 1.0 / 16.0;
/// This part of the guests' memory is left for the jobs that are within their grants when others have taken all the rest.
const MARGIN_DIVISOR: u64 = 64;

/// A hard limit falls no nearer than this to what is in use. That leaves a runner the time to pause a guest that grows.
const LEAST_ROOM_BYTES: u64 = 32 << 20;

/// One user's jobs do not share their room to grow if each can have this much. With less, their runners would have to look very
/// often, and might still be too late for an honest guest.
const AMPLE_ROOM_BYTES: u64 = 512 << 20;

/// A user may want this many times the CPU time that he has had lately, since others may have been keeping him from more.
const GROWTH: f32 = 4.0;
/// The same for one of his jobs, against his others. With much more, the chores of his idle runners would claim all of his part.
const SIBLING_GROWTH: f32 = 1.25;
/// A job's use of the CPU is remembered for about this long, and is taken for none below this part of a core.
const USE_MEMORY: Duration = Duration::from_millis(500);
const LEAST_USE_CORES: f32 = 0.001;

pub struct Guests {
    /// The daemon's, from which the others are named.
    own: Cgroup,
    all: Cgroup,
    /// As the settings name it.
    path: PathBuf,
    /// The CPUs that guests may use.
    cpus: Vec<usize>,
    /// So many of the first of them are left to the owner for now, unless that is all.
    pub shunned_cpus: usize,
    limit_bytes: u64,
    /// All of the node's memory, which is the only hard limit for its own jobs.
    node_bytes: u64,
    /// What each job's and user's cgroup was last set to.
    applied: HashMap<JobCgroup, Setting>,
    uses: HashMap<JobCgroup, CpuUse>,
}

/// The name of one job's cgroup, as [`Cgroup::child`] of the daemon's own.
pub type JobCgroup = PathBuf;

/// A job that has guests here.
pub struct GuestJob<'a> {
    pub cgroup: &'a JobCgroup,
    /// Its home, and its user's ID there.
    pub user: (&'a NodeId, u32),
    pub part: Part,
    pub granted_bytes: u64,
}

#[derive(Clone, Default, PartialEq)]
struct Setting {
    weight: u32,
    cpus: Vec<usize>,
    limit_bytes: u64,
}

/// Of a job's guests and its runner together.
struct CpuUse {
    total: Duration,
    latest_cores: f32,
    /// Rises at once, and falls slowly.
    recent_cores: f32,
}

impl Guests {
    /// Makes the cgroup, or takes over an earlier daemon's.
    pub fn new(own: &Cgroup, path: PathBuf, cpus: Vec<usize>, limits: Limits) -> Result<Guests> {
        let all = own.child(&path);
        all.create().context("making the guests' cgroup; `roam doctor` may say what to do")?;
        let cpus = cpus[(limits.reserve_cores as usize).min(cpus.len().saturating_sub(1))..].to_vec();
        let guests = Guests {
            own: own.clone(),
            all,
            path,
            cpus,
            shunned_cpus: 0,
            limit_bytes: limits.guest_bytes(),
            node_bytes: limits.total_bytes,
            applied: HashMap::new(),
            uses: HashMap::new(),
        };
        let all = &guests.all;
        for limited in [
            all.set_idle(true),
            // Guests that are here still keep to an earlier daemon's terms, so their limit is left to `divide`.
            if all.processes().is_empty() { all.set_memory_limit(guests.limit_bytes) } else { Ok(()) },
            all.set_task_limit(most_tasks()),
            guests.confine(),
        ] {
            if let Err(error) = limited {
                tracing::warn!(%error, "guests may get in the way of this node's owner");
            }
        }
        // Those of runners that ended while no daemon was there. One that has guests stays.
        for cgroup in guests.descendants().iter().filter(|cgroup| cgroup.processes().is_empty()) {
            let _ = cgroup.remove();
        }
        Ok(guests)
    }

    /// Keeps guests to their CPUs. On cgroups v1, no child may ever have one that its parent lacks.
    fn confine(&self) -> std::io::Result<()> {
        if self.cpus.is_empty() || self.all.cores().is_ok_and(|cores| cores == self.cpus) {
            return Ok(());
        }
        let descendants = self.descendants();
        descendants.iter().for_each(|cgroup| _ = cgroup.set_cores(&self.cpus));
        self.all.set_cores(&self.cpus)?;
        descendants.iter().rev().for_each(|cgroup| _ = cgroup.set_cores(&self.cpus));
        Ok(())
    }

    /// Each user's cgroup comes after those of its jobs.
    fn descendants(&self) -> Vec<Cgroup> {
        let children = |parent: &Cgroup| parent.children().iter().map(|name| parent.child(name)).collect::<Vec<_>>();
        let users = [&self.all, &self.replays()].into_iter().flat_map(children).collect::<Vec<_>>();
        users.into_iter().flat_map(|user| children(&user).into_iter().chain([user])).collect()
    }

    /// Where the replays of this node's own jobs go. Among guests they would starve beside their job's other processes.
    /// A runner makes this cgroup idle after a lift. That counts only against siblings, so it has a parent to itself.
    fn replays_path(&self) -> PathBuf {
        self.path.with_added_extension("replays").join("all")
    }

    fn replays(&self) -> Cgroup {
        self.cgroup(&self.replays_path())
    }

    fn make_replays(&self) -> std::io::Result<PathBuf> {
        let path = self.replays_path();
        self.cgroup(path.parent().unwrap_or(&path)).create()?;
        self.replays().create()?;
        // The controller may be missing, which has been said at the start.
        let _ = self.replays().set_task_limit(most_tasks());
        Ok(path)
    }

    /// The CPU time that guests have had, and the memory that they have.
    pub fn usage(&self) -> (Duration, u64) {
        (self.cpu_time(), self.all.memory_used().unwrap_or(0) + self.replays().memory_used().unwrap_or(0))
    }

    pub fn cpu_time(&self) -> Duration {
        self.all.cpu_time().unwrap_or_default() + self.replays().cpu_time().unwrap_or_default()
    }

    pub fn bytes_of(&self, job: &JobCgroup) -> u64 {
        self.cgroup(job).memory_used().unwrap_or(0)
    }

    pub fn cpu_time_of(&self, job: &JobCgroup) -> Duration {
        self.cgroup(job).cpu_time().unwrap_or_default()
    }

    /// A name for a new job's cgroup, which its runner makes, with the user's above it. It tells nothing of either.
    /// `sibling` is that of another job of the same user. `is_own`: this node is its home.
    pub fn new_name(&self, sibling: Option<&JobCgroup>, is_own: bool) -> JobCgroup {
        let name = |kind| format!("{kind}-{:x}", u64::from_le_bytes(roam_net::random_bytes()));
        let parent = is_own.then(|| self.make_replays().ok()).flatten().unwrap_or_else(|| self.path.clone());
        sibling.map_or_else(|| parent.join(name("user")), |job| users_cgroup(job).to_owned()).join(name("job"))
    }

    /// The job's runner has gone. Its last processes may take a moment more.
    pub fn remove(&mut self, job: &JobCgroup) -> std::io::Result<()> {
        self.applied.remove(job);
        self.cgroup(job).remove()
    }

    /// For when a runner has ended, perhaps in the middle of a lift. One that still needs its lift sets it again.
    pub fn restore_priority(&self) {
        let _ = self.all.set_idle(true);
    }

    /// Only when none of the user's jobs has a runner, since that may be about to make its cgroup.
    pub fn remove_user_of(&mut self, job: &JobCgroup) {
        let user = self.cgroup(users_cgroup(job));
        if user.children().is_empty() && user.remove().is_ok() {
            self.applied.remove(users_cgroup(job));
        }
    }

    /// Takes each job with the PID of its runner, and forgets all others.
    pub fn measure_cpu<'a>(&mut self, interval: Duration, jobs: impl Iterator<Item = (&'a JobCgroup, i32)>) {
        let measure = |(job, runner): (&JobCgroup, i32)| {
            let runners_time = Duration::from_nanos(process_cpu_ns(runner, Cpu::Total).unwrap_or(0));
            let total = self.cpu_time_of(job) + runners_time;
            let (latest_cores, remembered) = self.uses.get(job).map_or((0.0, 0.0), |before| {
                let latest_cores = total.saturating_sub(before.total).div_duration_f32(interval).min(self.cores());
                (latest_cores, before.recent_cores * (-interval.div_duration_f32(USE_MEMORY)).exp())
            });
            (job.clone(), CpuUse { total, latest_cores, recent_cores: latest_cores.max(remembered) })
        };
        self.uses = jobs.map(measure).collect();
    }

    /// What a job used between the last two measurements.
    pub fn latest_cores(&self, job: &JobCgroup) -> f32 {
        self.uses.get(job).map_or(0.0, |used| used.latest_cores)
    }

    /// What each job's runner may use, if that is less than a core and another user's job is computing. The cores are
    /// divided among users, and then each user's part among his jobs.
    pub fn runner_cores<'a>(&self, jobs: &[GuestJob<'a>]) -> HashMap<&'a JobCgroup, f32> {
        let mut users = BTreeMap::<_, Vec<(&JobCgroup, Demand)>>::new();
        for (job, weight) in jobs.iter().zip(weights(jobs)) {
            let used = self.uses.get(job.cgroup).map(|used| used.recent_cores).filter(|&used| used >= LEAST_USE_CORES);
            let demand = Demand { weight: weight.max(1), cores: used.unwrap_or(0.0) };
            users.entry(job.user).or_default().push((job.cgroup, demand));
        }
        let together = |jobs: &Vec<(_, Demand)>| Demand {
            weight: jobs.iter().map(|(_, demand)| demand.weight).sum(),
            cores: GROWTH * jobs.iter().map(|(_, demand)| demand.cores).sum::<f32>(),
        };
        let demands: Vec<_> = users.values().map(together).collect();
        let busy_users = demands.iter().filter(|demand| demand.cores > 0.0).count();
        let mut limits = HashMap::new();
        for ((jobs, demand), cores) in users.values().zip(&demands).zip(cpu_limits(&demands, self.cores())) {
            let has_rival = busy_users > usize::from(demand.cores > 0.0);
            let wanted = |(_, demand): &(_, Demand)| Demand { cores: SIBLING_GROWTH * demand.cores, ..*demand };
            let parts = cpu_limits(&jobs.iter().map(wanted).collect::<Vec<_>>(), cores);
            // Rounded, so that the runner is not told of every flicker.
            let parts = parts.into_iter().map(|cores| ((cores.log2() * 4.0).round() / 4.0).exp2());
            let limited = jobs.iter().map(|(job, _)| *job).zip(parts).filter(|(_, cores)| has_rival && *cores < 1.0);
            // The other half of each trip is the guest's, and comes on top.
            limits.extend(limited.map(|(job, cores)| (job, cores / 2.0)));
        }
        limits
    }

    fn cores(&self) -> f32 {
        self.cpus.len().max(1) as f32
    }

    /// Gives each of the jobs that have guests its part. `available_bytes` is the node's free memory.
    pub fn divide(&mut self, mut jobs: Vec<GuestJob>, available_bytes: u64) {
        jobs.sort_by_key(|job| job.cgroup);
        let granted: usize = jobs.iter().map(|job| job.part.cores as usize).sum();
        let usable = self.cpus.get(self.shunned_cpus..).filter(|rest| !rest.is_empty()).unwrap_or(&self.cpus);
        let (mut next, mut users) = (0, BTreeMap::<&Path, Vec<(&GuestJob, Setting)>>::new());
        for (job, weight) in jobs.iter().zip(weights(&jobs)) {
            let own = next..next + job.part.cores as usize;
            next = own.end;
            let is_its =
                |index: &usize| own.is_empty() || granted > usable.len() || own.contains(index) || *index >= granted;
            let cpus = (0..usable.len()).filter(is_its).map(|index| usable[index]).collect();
            users.entry(users_cgroup(job.cgroup)).or_default().push((job, Setting { weight, cpus, limit_bytes: 0 }));
        }
        let weight_of = |jobs: &[(&GuestJob, Setting)]| jobs.iter().map(|(_, setting)| setting.weight as f32).sum();
        let memories_of =
            |jobs: &[(&GuestJob, Setting)]| jobs.iter().map(|(job, _)| Memory::of(job)).collect::<Vec<_>>();
        let most = users.values().map(|jobs| weight_of(jobs)).fold(1.0, f32::max);
        // The node's own jobs are granted memory by home's rules, and so more than there is for guests.
        let own = self.replays_path();
        let guests = || users.iter().filter(|(user, _)| !user.starts_with(&own));
        let memories: Vec<_> =
            guests().map(|(_, jobs)| memories_of(jobs).into_iter().fold(Memory::default(), Memory::plus)).collect();
        let guest_jobs: Vec<_> = guests().flat_map(|(_, jobs)| jobs).map(|(job, _)| *job).collect();
        let total_bytes = self.total_bytes(&guest_jobs, available_bytes);
        let (all, mut settings) = (self.path.clone(), Vec::new());
        if !jobs.is_empty() {
            settings.push((all.as_path(), Setting { limit_bytes: self.limit_bytes, ..Setting::default() }));
        }
        let names: Vec<_> = guests().map(|(user, _)| *user).collect();
        let limits: HashMap<_, _> = names.iter().zip(self.users_limits(&names, &memories, total_bytes)).collect();
        for (user, jobs) in users {
            let limit_bytes = limits.get(&user).copied().unwrap_or(self.node_bytes);
            let weight = (weight_of(&jobs) / most * MOST_WEIGHT as f32) as u32;
            settings.push((user, Setting { weight, cpus: Vec::new(), limit_bytes }));
            let limits = memory_limits(&memories_of(&jobs), limit_bytes, AMPLE_ROOM_BYTES);
            for ((job, setting), limit_bytes) in jobs.into_iter().zip(limits) {
                settings.push((job.cgroup, Setting { limit_bytes, ..setting }));
            }
        }
        // Limits that fall come first, so that at no moment do they add up to more.
        settings
            .sort_by_key(|(name, new)| self.applied.get(*name).is_some_and(|old| new.limit_bytes > old.limit_bytes));
        settings.into_iter().for_each(|(name, setting)| self.apply(name, setting));
    }

    /// Lowers the limits that are to fall. Some cannot fall all the way yet, and the others then rise by that much less.
    fn users_limits(&mut self, users: &[&Path], memories: &[Memory], total_bytes: u64) -> Vec<u64> {
        let (mut limits, mut excess_bytes) = (memory_limits(memories, total_bytes, 0), 0);
        for (user, &limit_bytes) in users.iter().zip(&limits) {
            if let Some(old) = self.applied.get(*user).filter(|old| old.limit_bytes > limit_bytes).cloned() {
                self.apply(user, Setting { limit_bytes, ..old });
                excess_bytes += self.applied[*user].limit_bytes - limit_bytes;
            }
        }
        let margin_bytes = total_bytes / MARGIN_DIVISOR / users.len().max(1) as u64;
        for ((user, memory), limit_bytes) in users.iter().zip(memories).zip(&mut limits) {
            let old_bytes = self.applied.get(*user).map_or(0, |old| old.limit_bytes);
            let cut_bytes =
                limit_bytes.saturating_sub(old_bytes.max(memory.least_limit(margin_bytes))).min(excess_bytes);
            (*limit_bytes, excess_bytes) = (*limit_bytes - cut_bytes, excess_bytes - cut_bytes);
        }
        limits
    }

    /// What these jobs can have together. On a full node the kernel would choose among all of them too, so that is less
    /// if the owner uses much. But he does not take back what has been granted, or the room in which to pause a guest.
    fn total_bytes(&self, jobs: &[&GuestJob], available_bytes: u64) -> u64 {
        let possible_bytes = jobs.iter().map(|job| job.part.used_bytes).fold(available_bytes, u64::saturating_add);
        let due_bytes = jobs.iter().map(|job| job.granted_bytes).fold(self.limit_bytes / 10, u64::saturating_add);
        if jobs.len() > 1 { self.limit_bytes.min(possible_bytes.max(due_bytes)) } else { self.limit_bytes }
    }

    /// The memory at which the kernel would kill one of the job's guests.
    pub fn hard_limit_bytes(&self, job: &JobCgroup) -> u64 {
        self.applied.get(job).map_or(self.limit_bytes, |setting| setting.limit_bytes)
    }

    fn apply(&mut self, name: &Path, mut new: Setting) {
        if self.applied.get(name) == Some(&new) {
            return;
        }
        let (cgroup, old) = (self.cgroup(name), self.applied.remove(name).unwrap_or_default());
        if old.limit_bytes == 0 || new.limit_bytes < old.limit_bytes {
            new.limit_bytes = new.limit_bytes.max(least_harmless_limit(&cgroup));
        }
        let outcomes = [
            (new.weight != old.weight).then(|| cgroup.set_weight(new.weight)),
            (new.cpus != old.cpus).then(|| cgroup.set_cores(&new.cpus)),
            (new.limit_bytes != old.limit_bytes).then(|| cgroup.set_memory_limit(new.limit_bytes)),
        ];
        for error in outcomes.into_iter().flatten().filter_map(Result::err) {
            tracing::debug!(%error, "a job is not held to its grant");
        }
        self.applied.insert(name.to_owned(), new);
    }

    fn cgroup(&self, name: &Path) -> Cgroup {
        self.own.child(name)
    }
}

/// On cgroups v2, a limit below what is in use kills at once. So it follows the guests down as they leave or go to the disk.
/// It never rises for that, or they could creep up with it.
fn least_harmless_limit(cgroup: &Cgroup) -> u64 {
    let present_bytes = cgroup.memory_limit().ok().flatten().unwrap_or(u64::MAX);
    present_bytes.min(cgroup.memory_used().unwrap_or(0).saturating_add(LEAST_ROOM_BYTES))
}

fn users_cgroup(job: &JobCgroup) -> &Path {
    job.parent().unwrap_or(job)
}

/// A user's jobs that have been granted no core share the weight of one job. The heaviest job gets the most that a cgroup
/// can have, which leaves room to divide by hundreds.
fn weights(jobs: &[GuestJob]) -> Vec<u32> {
    let mut without_cores = HashMap::<_, f32>::new();
    jobs.iter().filter(|job| job.part.cores == 0).for_each(|job| *without_cores.entry(job.user).or_default() += 1.0);
    let cores = |job: &GuestJob| match job.part {
        Part { cores: 0, weight, .. } => LEAST_CORES.max(weight as f32) / without_cores[&job.user],
        Part { weight, .. } => weight as f32,
    };
    let most = jobs.iter().map(cores).fold(0.0, f32::max);
    jobs.iter().map(|job| (cores(job) / most * MOST_WEIGHT as f32) as u32).collect()
}

/// The CPU time that a user or a job may want, and its right to it.
#[derive(Clone, Copy)]
struct Demand {
    weight: u32,
    cores: f32,
}

/// The most that each may use of `cores`. Those that want less than their part by weight take only what they want, and the
/// others divide the rest by weight. So a heavy job that hardly runs costs the light ones hardly anything.
fn cpu_limits(demands: &[Demand], cores: f32) -> Vec<f32> {
    let per_weight = |demand: &Demand| demand.cores / demand.weight as f32;
    let mut modest_first = demands.to_vec();
    modest_first.sort_by(|one, other| per_weight(one).total_cmp(&per_weight(other)));
    let all_weight: u32 = demands.iter().map(|demand| demand.weight).sum();
    let (mut left_cores, mut unmet_weight, mut most_met) = (cores, all_weight, 0.0);
    for demand in &modest_first {
        if per_weight(demand) > left_cores / unmet_weight as f32 {
            break;
        }
        (left_cores, unmet_weight) = (left_cores - demand.cores, unmet_weight - demand.weight);
        most_met = per_weight(demand);
    }
    let limit = |demand: &Demand| {
        // One that has all it wants may come to want more, and then joins those that divide the rest.
        let (own_cores, own_weight) =
            if per_weight(demand) <= most_met { (demand.cores, demand.weight) } else { (0.0, 0) };
        let cores_per_weight = (left_cores + own_cores) / (unmet_weight + own_weight) as f32;
        demand.weight as f32 * cores_per_weight.max(cores / all_weight as f32)
    };
    demands.iter().map(limit).collect()
}

/// Divides `total_bytes` among users, or among one user's jobs.
///
/// A runner pauses its job soon after that has passed its grant, but cannot stop a call that fills memory, nor a hostile guest.
/// The kernel must then kill in this job. At a limit that it shares, it would kill the largest guest of any job. So each gets
/// what it holds and an equal part of the rest, and the limits add up to the total however late the daemon is.
///
/// If such a part is less than `least_room_bytes`, the limits overlap instead, until the daemon sees who has passed its grant.
fn memory_limits(parts: &[Memory], total_bytes: u64, least_room_bytes: u64) -> Vec<u64> {
    let count = parts.len() as u64;
    let margin_bytes = total_bytes / MARGIN_DIVISOR;
    let free_bytes = parts.iter().map(|part| part.held_bytes).fold(total_bytes - margin_bytes, u64::saturating_sub);
    let over = parts.iter().filter(|part| part.is_over()).count() as u64;
    let limit = |part: &Memory| {
        let shared_bytes = free_bytes / (over + u64::from(!part.is_over()));
        let room_bytes = (free_bytes / count).max(shared_bytes.min(least_room_bytes));
        // Rounded, so that the cgroup is not written to for every page.
        let step = (room_bytes / 16).next_power_of_two();
        (part.held_bytes.saturating_add(room_bytes) / step * step).max(part.least_limit(margin_bytes / count))
    };
    if count == 1 { vec![total_bytes] } else { parts.iter().map(limit).collect() }
}

/// That of one job, or of all of a user's.
#[derive(Clone, Copy, Default)]
struct Memory {
    granted_bytes: u64,
    /// Granted or used, whichever is more.
    held_bytes: u64,
}

impl Memory {
    fn of(job: &GuestJob) -> Self {
        Self { granted_bytes: job.granted_bytes, held_bytes: job.part.used_bytes.max(job.granted_bytes) }
    }

    fn plus(self, other: Self) -> Self {
        let granted_bytes = self.granted_bytes.saturating_add(other.granted_bytes);
        Self { granted_bytes, held_bytes: self.held_bytes.saturating_add(other.held_bytes) }
    }

    fn least_limit(self, margin_bytes: u64) -> u64 {
        self.granted_bytes.saturating_add(margin_bytes).max(self.held_bytes)
    }

    fn is_over(self) -> bool {
        self.held_bytes > self.granted_bytes
    }
}

/// Guests may have half of the machine's PIDs.
fn most_tasks() -> u64 {
    const LEAST_PID_MAX: u64 = 32_768;
    let limit = |name| fs::read_to_string(format!("/proc/sys/kernel/{name}")).ok()?.trim().parse().ok();
    ["pid_max", "threads-max"].into_iter().filter_map(limit).min().unwrap_or(LEAST_PID_MAX) / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_jobs_get_the_cpu_time_that_a_heavy_one_leaves_and_no_more() {
        for (heavy_cores, left_cores) in [(0.0, 1.0), (0.04, 0.96), (0.5, 0.5), (4.0, 0.05)] {
            let mut demands = vec![Demand { weight: 25, cores: 0.2 }; 20];
            demands.push(Demand { weight: 9500, cores: heavy_cores });
            let limits = cpu_limits(&demands, 1.0);
            assert!((limits[..20].iter().sum::<f32>() - left_cores).abs() < 0.001, "{limits:?}");
            assert!(limits[20] > 0.949, "{limits:?}");
        }
    }

    #[test]
    fn limits_leave_everyone_his_grant_and_add_up_to_no_more_than_the_total() {
        const MB: u64 = 1 << 20;
        let part =
            |(granted, used): (u64, u64)| Memory { granted_bytes: granted * MB, held_bytes: granted.max(used) * MB };
        for uses in
            [[(400, 400), (10, 5), (10, 5)], [(400, 400), (10, 300), (10, 5)], [(400, 400), (10, 290), (10, 290)]]
        {
            let parts = uses.map(part);
            let limits = memory_limits(&parts, 1000 * MB, 0);
            assert!(limits.iter().sum::<u64>() <= 1000 * MB, "{limits:?}");
            assert!(
                parts.iter().zip(&limits).all(|(part, limit)| *limit > part.granted_bytes && *limit >= part.held_bytes)
            );
        }
    }
}
