//! Measuring the node: its cores and memory, and how much of them the guests and everyone else are using.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use roam_os::cgroup::Cgroup;
use roam_protocol::placement::GuestSample;

use crate::Settings;

/// Without a setting, this part of the memory is kept free for the owner.
const RESERVE_DIVISOR: u64 = 8;
/// The time over which the node's own load is averaged.
const SMOOTHING: Duration = Duration::from_millis(300);

pub struct Machine {
    pub slots: u32,
    pub guest_limit_bytes: u64,
    reserve_bytes: u64,
    /// All that this node can see of the machine, and its limit if it has one.
    whole: Cgroup,
    whole_limit_bytes: Option<u64>,
    guests: Cgroup,
    own_load: f32,
    /// When the node's own CPU time was last read, and what it was.
    last: Option<(Duration, Duration)>,
    /// The CPU time of the daemon and each runner at that time.
    servants: HashMap<i32, Duration>,
    bodies: HashMap<i32, (Duration, Activity)>,
}

/// What the scheduler has counted for the threads of a process.
#[derive(Clone, Copy, Default)]
struct Activity {
    running: Duration,
    queued: Duration,
    runnable_now: u32,
    sleeps: u64,
    memory_bytes: u64,
}

impl Machine {
    /// Also makes the guests' cgroup.
    pub fn new(settings: &Settings) -> Result<Machine> {
        let own = Cgroup::own().context("finding the daemon's cgroup")?;
        let whole = own.root();
        let limits = [own.memory_limit().ok().flatten(), settings.memory.map(|size| size.0)];
        let total_bytes = limits.into_iter().flatten().fold(meminfo("MemTotal:"), u64::min);
        let reserve_bytes = settings.reserve.map_or(total_bytes / RESERVE_DIVISOR, |size| size.0);
        let guest_limit_bytes = total_bytes.saturating_sub(reserve_bytes);

        let guests = own.child(settings.guests_cgroup());
        guests.create().context("making the guests' cgroup")?;
        for limited in [guests.set_idle(), guests.set_memory_limit(guest_limit_bytes)] {
            if let Err(error) = limited {
                tracing::warn!(%error, "guests may get in the way of this node's owner");
            }
        }
        let cores = || std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        Ok(Machine {
            slots: settings.slots.unwrap_or_else(cores).max(1),
            guest_limit_bytes,
            reserve_bytes,
            whole_limit_bytes: whole.memory_limit().ok().flatten(),
            whole,
            guests,
            own_load: 0.0,
            last: None,
            servants: HashMap::new(),
            bodies: HashMap::new(),
        })
    }

    pub fn guest_cgroup_files(&self) -> Vec<PathBuf> {
        self.guests.join_files()
    }

    pub fn guest_bytes(&self) -> u64 {
        self.guests.memory_used().unwrap_or(0)
    }

    /// What is free beyond the owner's reserve.
    pub fn unreserved_bytes(&self) -> i64 {
        let within_limit =
            self.whole_limit_bytes.map(|limit| limit.saturating_sub(self.whole.memory_used().unwrap_or(0)));
        meminfo("MemAvailable:").min(within_limit.unwrap_or(u64::MAX)) as i64 - self.reserve_bytes as i64
    }

    /// The cores lately used by all but the guests, the daemon and the runners.
    pub fn own_load(&mut self, now: Duration, runners: impl Iterator<Item = i32>) -> f32 {
        let cpu_time = |cgroup: &Cgroup| cgroup.cpu_time().unwrap_or_default();
        let own_time = cpu_time(&self.whole).saturating_sub(cpu_time(&self.guests));
        let servants = runners.chain([std::process::id() as i32]).filter_map(|pid| Some((pid, activity(pid)?.running)));
        let before = std::mem::replace(&mut self.servants, servants.collect());
        let since = |(pid, time): (&i32, &Duration)| time.saturating_sub(before.get(pid).copied().unwrap_or_default());
        let serving: Duration = self.servants.iter().map(since).sum();
        if let Some((then, own_time_then)) = self.last.replace((now, own_time)).filter(|(then, _)| *then < now) {
            let load = own_time.saturating_sub(own_time_then + serving).div_duration_f32(now - then);
            self.own_load += (load - self.own_load) * (now - then).div_duration_f32(SMOOTHING).min(1.0);
        }
        self.own_load
    }

    /// What a body has done since it was last sampled. The first time there is nothing to say.
    pub fn sample_body(&mut self, now: Duration, pid: i32) -> Option<GuestSample> {
        let current = activity(pid)?;
        let (then, earlier) = self.bodies.insert(pid, (now, current)).filter(|(then, _)| *then < now)?;
        let busy = (current.running + current.queued).saturating_sub(earlier.running + earlier.queued);
        // Time in the queue is counted only when it ends, so a starved body shows just by never having slept.
        let unbroken = if current.sleeps == earlier.sleeps { current.runnable_now } else { 0 };
        let threads = current.runnable_now.max(earlier.runnable_now).max(1) as f32;
        let runnable = busy.div_duration_f32(now - then).clamp(unbroken as f32, threads);
        Some(GuestSample { runnable, memory_bytes: current.memory_bytes })
    }

    /// Forgets the bodies that were not sampled at `now`.
    pub fn forget_gone_bodies(&mut self, now: Duration) {
        self.bodies.retain(|_, (sampled, _)| *sampled == now);
    }
}

fn activity(pid: i32) -> Option<Activity> {
    let mut total = Activity::default();
    for thread in fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten() {
        let read = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        let (status, times) = (read("status"), read("schedstat"));
        let mut times = times.split(' ').map(|number| Duration::from_nanos(number.parse().unwrap_or(0)));
        total.running += times.next().unwrap_or_default();
        total.queued += times.next().unwrap_or_default();
        total.runnable_now += u32::from(status.contains("\nState:\tR"));
        total.sleeps += field(&status, "voluntary_ctxt_switches:");
        total.memory_bytes = total.memory_bytes.max(field(&status, "RssAnon:") << 10);
    }
    Some(total)
}

fn meminfo(name: &str) -> u64 {
    field(&fs::read_to_string("/proc/meminfo").unwrap_or_default(), name) << 10
}

fn field(text: &str, name: &str) -> u64 {
    let value = text.lines().find_map(|line| line.strip_prefix(name));
    value.and_then(|value| value.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}
