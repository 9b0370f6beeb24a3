//! Measuring the node: its cores and memory, and how much of them the guests and everyone else are using.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use roam_os::cgroup::Cgroup;
use roam_os::clock::{Cpu, process_cpu_ns};
use roam_os::procfs::meminfo;
use roam_protocol::placement::{GuestSample, Limits, NodeSample};

use crate::Settings;

/// Without a setting, this part of the memory is kept free for the owner.
const RESERVE_DIVISOR: u64 = 8;
/// A body is starting until it has computed for the first of these, or been here for the second.
const START: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(1500));

pub struct Machine {
    pub limits: Limits,
    /// All that this node can see of the machine, and its limit if it has one.
    whole: Cgroup,
    whole_limit_bytes: Option<u64>,
    guests: Cgroup,
    /// A cgroup that confines programs, guests or not, to a fraction of a core; and that fraction, which is then a slot.
    confinement: Option<(Cgroup, f64)>,
    /// When the node's own CPU time was last read, and what it was.
    last: Option<(Duration, Duration)>,
    /// The CPU time of the daemon and each runner at that time.
    servants: HashMap<i32, Duration>,
    bodies: HashMap<i32, Body>,
}

struct Body {
    first_seen: Duration,
    sampled: Duration,
    activity: Activity,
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
        let limits = limits(settings, own.memory_limit().ok().flatten());

        let guests = own.child(settings.guests_cgroup());
        guests.create().context("making the guests' cgroup; `roam doctor` may say what to do")?;
        let programs = own.child(settings.guests_cgroup().parent().unwrap_or(Path::new("")));
        let kept = keep_cores(&guests, &programs, settings.reserve_cores.unwrap_or(0) as usize);
        for limited in [
            guests.set_idle(),
            guests.set_memory_limit(limits.guest_bytes()),
            guests.set_task_limit(guest_tasks()),
            kept,
        ] {
            if let Err(error) = limited {
                tracing::warn!(%error, "guests may get in the way of this node's owner");
            }
        }
        Ok(Machine {
            limits,
            confinement: programs.cpu_share().filter(|&share| share < 1.0).map(|share| (programs, share)),
            whole_limit_bytes: whole.memory_limit().ok().flatten(),
            whole,
            guests,
            last: None,
            servants: HashMap::new(),
            bodies: HashMap::new(),
        })
    }

    pub fn guest_cgroup_files(&self) -> Vec<PathBuf> {
        self.guests.join_files()
    }

    /// The CPU time that guests have had, and the memory that they have.
    pub fn guests_use(&self) -> (Duration, u64) {
        (self.guests.cpu_time().unwrap_or_default(), self.guests.memory_used().unwrap_or(0))
    }

    pub fn sample(&mut self, now: Duration, runners: impl Iterator<Item = i32>) -> NodeSample {
        let cpu_time = |cgroup: &Cgroup| cgroup.cpu_time().unwrap_or_default();
        let serving = if self.confinement.is_none() { self.time_serving(runners) } else { Duration::ZERO };
        let (programs, speed) =
            self.confinement.as_ref().map_or((&self.whole, 1.0), |(cgroup, share)| (cgroup, *share));
        let own_time = cpu_time(programs).saturating_sub(cpu_time(&self.guests));
        let (then, own_time_then) = self.last.replace((now, own_time)).unwrap_or((now, own_time));
        let (interval, used) = (now - then, own_time.saturating_sub(own_time_then + serving));

        let within_limit =
            self.whole_limit_bytes.map(|limit| limit.saturating_sub(self.whole.memory_used().unwrap_or(0)));
        NodeSample {
            interval,
            own_load: if interval.is_zero() { 0.0 } else { used.div_duration_f32(interval) / speed as f32 },
            guest_bytes: self.guests.memory_used().unwrap_or(0),
            available_bytes: meminfo("MemAvailable:").min(within_limit.unwrap_or(u64::MAX)),
        }
    }

    /// The CPU time that the daemon and the runners have used since the last call.
    fn time_serving(&mut self, runners: impl Iterator<Item = i32>) -> Duration {
        // The process's clock, since a sum over its threads falls when one of them ends.
        let time = |pid| Some((pid, Duration::from_nanos(process_cpu_ns(pid, Cpu::Total).ok()?)));
        let servants = runners.chain([std::process::id() as i32]).filter_map(time);
        let before = std::mem::replace(&mut self.servants, servants.collect());
        let since = |(pid, time): (&i32, &Duration)| time.saturating_sub(before.get(pid).copied().unwrap_or_default());
        self.servants.iter().map(since).sum()
    }

    /// What a body has done since it was last sampled, or the first time, what it is doing.
    pub fn sample_body(&mut self, now: Duration, pid: i32) -> Option<GuestSample> {
        let current = activity(pid)?;
        let first_seen = self.bodies.get(&pid).map_or(now, |body| body.first_seen);
        let before = self.bodies.insert(pid, Body { first_seen, sampled: now, activity: current });
        let (starting, memory_bytes) = (current.running < START.0 && now < first_seen + START.1, current.memory_bytes);
        let Some(Body { sampled: then, activity: earlier, .. }) = before.filter(|body| body.sampled < now) else {
            return Some(GuestSample { runnable: current.runnable_now as f32, starting, loading: false, memory_bytes });
        };
        let busy = (current.running + current.queued).saturating_sub(earlier.running + earlier.queued);
        // Time in the queue is counted only when it ends, so a starved body shows just by never having slept.
        let unbroken = if current.sleeps == earlier.sleeps { current.runnable_now } else { 0 };
        let threads = current.runnable_now.max(earlier.runnable_now).max(1) as f32;
        let runnable = busy.div_duration_f32(now - then).clamp(unbroken as f32, threads);
        Some(GuestSample { runnable, starting, loading: false, memory_bytes })
    }

    /// CPU time as a slot's time, in which the node's load is measured.
    pub fn in_slots(&self, cpu: Duration) -> Duration {
        self.confinement.as_ref().map_or(cpu, |(_, share)| cpu.div_f64(*share))
    }

    pub fn has_sampled(&self, pid: i32) -> bool {
        self.bodies.contains_key(&pid)
    }

    /// Forgets the bodies that were not sampled at `now`.
    pub fn forget_gone_bodies(&mut self, now: Duration) {
        self.bodies.retain(|_, body| body.sampled == now);
    }
}

/// What the settings make of this machine, of whose memory a cgroup may allow less.
pub fn limits(settings: &Settings, allowed_bytes: Option<u64>) -> Limits {
    let limits = [allowed_bytes, settings.memory.map(|size| size.0)];
    let total_bytes = limits.into_iter().flatten().fold(meminfo("MemTotal:"), u64::min);
    let reserve_bytes = settings.reserve.map_or(total_bytes / RESERVE_DIVISOR, |size| size.0);
    let cores = || std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    Limits { slots: settings.slots.unwrap_or_else(cores), total_bytes, reserve_bytes }
}

/// Keeps guests off the first `kept` cores of their parent. The cgroup may have an earlier daemon's choice.
fn keep_cores(guests: &Cgroup, parent: &Cgroup, kept: usize) -> std::io::Result<()> {
    let all = match parent.cores() {
        Err(_) if kept == 0 => return Ok(()),
        all => all?,
    };
    let theirs = &all[kept.min(all.len().saturating_sub(1))..];
    if guests.cores().map_or(kept == 0, |cores| cores == theirs) { Ok(()) } else { guests.set_cores(theirs) }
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

/// Guests may have half of the machine's PIDs.
fn guest_tasks() -> u64 {
    const LEAST_PID_MAX: u64 = 32_768;
    let limit = |name| fs::read_to_string(format!("/proc/sys/kernel/{name}")).ok()?.trim().parse().ok();
    ["pid_max", "threads-max"].into_iter().filter_map(limit).min().unwrap_or(LEAST_PID_MAX) / 2
}

fn field(text: &str, name: &str) -> u64 {
    let value = text.lines().find_map(|line| line.strip_prefix(name));
    value.and_then(|value| value.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}
