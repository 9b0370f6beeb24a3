//! Measuring the node: its cores and memory, and how much of them everyone but the guests is using.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use roam_os::cgroup::Cgroup;
use roam_os::clock::{Cpu, process_cpu_ns};
use roam_os::procfs::meminfo;
use roam_sched::node::Limits;

use crate::Settings;
use crate::cores::Cores;
use crate::guests::Guests;
use crate::speed::Speed;

/// Without a setting, this part of the memory is kept free for the owner.
const RESERVE_DIVISOR: u64 = 8;

pub struct Machine {
    pub limits: Limits,
    pub cores: Cores,
    pub guests: Guests,
    /// All that this node can see of the machine, and its limit if it has one.
    whole: Cgroup,
    whole_limit_bytes: Option<u64>,
    /// A cgroup that confines programs, guests or not, to a fraction of a core; and that fraction, which is then a slot.
    confinement: Option<(Cgroup, f64)>,
    /// When the node's own CPU time was last read, and what it was.
    last: Option<(Duration, Duration)>,
    /// The CPU time of the daemon and each runner at that time.
    servants: HashMap<i32, Duration>,
    speed: Speed,
}

impl Machine {
    pub fn new(settings: &Settings) -> Result<Machine> {
        let own = Cgroup::own().context("finding the daemon's cgroup")?;
        let programs = own.child(settings.guests_cgroup().parent().unwrap_or(Path::new("")));
        let cores = Cores::of(settings, programs.cores().unwrap_or_default());
        let (whole, limits) = (own.root(), limits(settings, &cores, own.memory_limit().ok().flatten()));
        Ok(Machine {
            limits,
            guests: Guests::new(&own, settings.guests_cgroup(), cores.cpus(), limits)?,
            cores,
            confinement: programs.cpu_share().filter(|&share| share < 1.0).map(|share| (programs, share)),
            whole_limit_bytes: whole.memory_limit().ok().flatten(),
            whole,
            last: None,
            servants: HashMap::new(),
            speed: Speed::measure(),
        })
    }

    pub fn measure_speed(&mut self) {
        self.speed.refresh();
    }

    /// The time since the last call, and the cores used in it by everything but guests and roam's work for them.
    pub fn own_load(&mut self, now: Duration, runners: impl Iterator<Item = i32>) -> (Duration, f32) {
        let serving = if self.confinement.is_none() { self.time_serving(runners) } else { Duration::ZERO };
        let programs = self.confinement.as_ref().map_or(&self.whole, |(cgroup, _)| cgroup);
        let own_time = programs.cpu_time().unwrap_or_default().saturating_sub(self.guests.cpu_time());
        let (then, own_time_then) = self.last.replace((now, own_time)).unwrap_or((now, own_time));
        let (interval, used) = (now - then, self.in_slots(own_time.saturating_sub(own_time_then + serving)));
        (interval, if interval.is_zero() { 0.0 } else { used.div_duration_f32(interval) })
    }

    /// Of all its programs.
    pub fn cpu_time(&self) -> Duration {
        self.whole.cpu_time().unwrap_or_default()
    }

    pub fn available_bytes(&self) -> u64 {
        self.whole.memory_available(self.whole_limit_bytes)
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

    /// Keeps guests off the siblings of the cores that other programs are using. These have left `free_slots`.
    pub fn leave_whole_cores(&mut self, free_slots: u32) {
        let taken = self.limits.slots.saturating_sub(free_slots).saturating_sub(self.limits.reserve_cores);
        self.guests.shunned_cpus = if self.cores.threads() > 1 { taken as usize } else { 0 };
    }

    /// What a slot is, if it is less than a core.
    pub fn core_fraction(&self) -> Option<f32> {
        self.confinement.as_ref().map(|(_, share)| *share as f32)
    }

    /// What a slot computes in a second.
    pub fn speed(&self) -> f32 {
        self.speed.steps_per_second * self.core_fraction().unwrap_or(1.0)
    }

    /// CPU time as a slot's time, in which the node's load is measured.
    pub fn in_slots(&self, cpu: Duration) -> Duration {
        self.confinement.as_ref().map_or(cpu, |(_, share)| cpu.div_f64(*share))
    }
}

/// What the settings make of this machine, of whose memory a cgroup may allow less.
pub fn limits(settings: &Settings, cores: &Cores, allowed_bytes: Option<u64>) -> Limits {
    let limits = [allowed_bytes, settings.memory.map(|size| size.0)];
    let total_bytes = limits.into_iter().flatten().fold(meminfo("MemTotal:"), u64::min);
    let reserve_bytes = settings.reserve.map_or(total_bytes / RESERVE_DIVISOR, |size| size.0);
    let cpus = || std::thread::available_parallelism().map_or(1, |cpus| cpus.get() as u32);
    let slots = settings.slots.unwrap_or_else(cpus);
    let reserve_cores = cores.reserved_slots(settings.reserve_cores.unwrap_or(0), slots);
    Limits { slots, reserve_cores, total_bytes, reserve_bytes }
}
