//! What a process has been doing lately, from samples of its counters.

use std::time::Duration;

use super::pledge::{CallAtHome, Pledge};
use super::sample::Sample;
use crate::{LINK_BYTES_PER_SECOND, smooth};

/// Rates are averaged over this long, which is a couple of a host's reports.
const SMOOTHING: Duration = Duration::from_millis(400);
/// A process that wanted less of a core than this between two samples is asleep.
const ASLEEP: f32 = 0.05;
/// A call that a busy home is slow to answer looks like sleep. So only a held process gets a sleeper's core at once. For
/// anything else, the sleeper's demand falls by one core in this time.
const DEMAND_MEMORY: Duration = Duration::from_secs(4);
/// Its calls and its time in the kernel are judged over this much CPU time, its runner's included.
const WINDOW: Duration = Duration::from_millis(25);
/// What a read or a write, and the start of a child, cost a process that is away, on a good network.
const CALL_SECONDS: f32 = 100e-6;
const FORK_SECONDS: f32 = 3e-3;
/// A process that spends this part of its time in calls, and touches no new memory, looks as if it is polling.
const POLLING: f32 = 0.25;
/// One that has computed for this long without growing is not expected to, whatever its siblings did.
const FULL_GROWN: Duration = Duration::from_secs(10);
const PAGE_BYTES: u64 = 4096;
/// A fork costs its parent fewer faults than this.
const MANY_FAULTS: u64 = 256;

pub(super) struct Meter {
    last: Sample,
    /// Whether `last` was taken where and as the process is now running, so that the next sample gives rates.
    has_baseline: bool,
    /// In cores: what it uses; what it would use if it never had to wait for one; and its threads that wait for home.
    pub rate: f32,
    pub load: f32,
    pub waiting: f32,
    /// Its demand, but falling only slowly.
    pub recent_demand: f32,
    /// What it used between the last two samples.
    pub latest_rate: f32,
    /// The same without its runner's part, and its threads that waited for home then.
    pub latest_computing: f32,
    latest_waiting: f32,
    pub is_growing: bool,
    pub is_faulting: bool,
    /// For how long it has neither touched a new page nor been seen to wait for its host's files.
    pub settled_for: Duration,
    pub pledge: Pledge,
    pub call: CallAtHome,
    /// For how long it has been busy without growing much beyond this size.
    steady_for: Duration,
    steady_bytes: u64,
    pub is_polling: bool,
    /// For how long it would wait for home in each second of CPU time, if it were away.
    pub cost_of_calls: f32,
    are_calls_measured: bool,
    window: Sample,
    forks_in_window: u32,
    /// The memory that it had from its parent. `None` until a fork's first sample.
    inherited_bytes: Option<u64>,
    /// That of its last sample at home.
    staying_bytes: u64,
}

impl Meter {
    pub fn of_program(cpu: Duration) -> Meter {
        Meter { inherited_bytes: Some(0), ..Meter::new(Sample { cpu, ..Sample::default() }) }
    }

    pub fn of_fork(parents_bytes: u64) -> Meter {
        Meter::new(Sample { resident_bytes: parents_bytes, ..Sample::default() })
    }

    fn new(last: Sample) -> Meter {
        Meter {
            last,
            has_baseline: false,
            rate: 1.0,
            load: 1.0,
            waiting: 0.0,
            recent_demand: 1.0,
            latest_rate: 1.0,
            latest_computing: 0.0,
            latest_waiting: 0.0,
            is_growing: false,
            is_faulting: false,
            settled_for: Duration::ZERO,
            pledge: Pledge::default(),
            call: CallAtHome::default(),
            steady_for: Duration::ZERO,
            steady_bytes: 0,
            is_polling: false,
            cost_of_calls: 0.0,
            are_calls_measured: false,
            window: last,
            forks_in_window: 0,
            inherited_bytes: None,
            staying_bytes: 0,
        }
    }

    /// It runs in a new place or after a hold, and is taken to fill so many cores until it shows otherwise.
    pub fn restart(&mut self, cores: f32) {
        (self.rate, self.latest_rate, self.load, self.waiting) = (cores, cores, cores, 0.0);
        (self.latest_computing, self.latest_waiting) = (0.0, 0.0);
        (self.recent_demand, self.is_faulting) = (cores, false);
        (self.has_baseline, self.is_growing, self.last.is_paused, self.last.disk_bytes) = (false, false, false, 0);
    }

    pub fn allocates(&mut self, now: Duration, bytes: u64) {
        self.pledge.add(now, &self.last, bytes);
    }

    pub fn forked(&mut self) {
        self.forks_in_window = self.forks_in_window.saturating_add(1);
    }

    /// On a node whose cores are a `core_fraction` of real ones, rates are in those.
    pub fn observe(&mut self, sample: Sample, core_fraction: Option<f32>) {
        let faulted_bytes = sample.faults.saturating_mul(PAGE_BYTES);
        self.inherited_bytes.get_or_insert(sample.resident_bytes.saturating_sub(faulted_bytes));
        self.staying_bytes = sample.staying_bytes.unwrap_or(self.staying_bytes);
        self.observe_calls(sample);
        self.pledge.observe(&self.last, &sample);
        self.call.observe(&self.last, &sample);
        let (own_before, last) = (self.own_bytes(), std::mem::replace(&mut self.last, sample));
        self.is_growing = self.own_bytes() > own_before;
        self.is_faulting = sample.faults.saturating_sub(last.faults) >= MANY_FAULTS;
        let interval = sample.at.saturating_sub(last.at);
        let is_settled = self.has_baseline && sample.faults <= last.faults && !sample.is_loading;
        self.settled_for = if is_settled { self.settled_for.saturating_add(interval) } else { Duration::ZERO };
        if !std::mem::replace(&mut self.has_baseline, true)
            || interval.is_zero()
            || sample.is_loading
            || last.is_loading
        {
            return;
        }
        // A host's figures are not to be trusted with more than the largest machine has.
        let per_second = |now: Duration, before| now.saturating_sub(before).div_duration_f32(interval).min(1024.0);
        let rate = per_second(sample.cpu, last.cpu) + per_second(sample.served, last.served);
        let waiting = per_second(sample.waited, last.waited);
        let by_count = sample.runnable.min(last.runnable).min(1024) as f32;
        let by_time = (rate + per_second(sample.queued, last.queued) + waiting).min(1.0);
        let rate = core_fraction.map_or(rate, |fraction| (rate / fraction).min(by_count.max(1.0)).max(0.0));
        let load = rate.max(by_count.max(by_time) - waiting);
        // One that mostly waits for home is not short of a core. It queues only for the time that an idle core takes to wake.
        let load = if waiting > load { rate } else { load };
        // Falling asleep frees a core at once, and waking takes it again.
        let is_sudden = (load + waiting < ASLEEP && sample.runnable == 0) || self.demand() < ASLEEP;
        let over = if is_sudden { Duration::ZERO } else { SMOOTHING };
        for (average, value) in [(&mut self.rate, rate), (&mut self.load, load), (&mut self.waiting, waiting)] {
            smooth(average, value, interval, over);
        }
        (self.latest_rate, self.latest_computing, self.latest_waiting) =
            (rate, per_second(sample.cpu, last.cpu), waiting);
        self.recent_demand = self.demand().max(self.recent_demand - interval.div_duration_f32(DEMAND_MEMORY));
        if self.own_bytes() > self.steady_bytes + self.steady_bytes / 8 {
            (self.steady_for, self.steady_bytes) = (Duration::ZERO, self.own_bytes());
        } else if self.demand() >= ASLEEP {
            self.steady_for = self.steady_for.saturating_add(interval);
        }
    }

    fn observe_calls(&mut self, sample: Sample) {
        let (before, cpu) = (self.window, sample.cpu.saturating_sub(self.window.cpu));
        let served = sample.served.saturating_sub(before.served);
        if cpu + served < WINDOW || cpu.is_zero() {
            return;
        }
        let in_calls = (sample.system.saturating_sub(before.system) + served).div_duration_f32(cpu + served);
        self.is_polling = in_calls >= POLLING && sample.faults <= before.faults;
        let seconds = sample.io_calls.saturating_sub(before.io_calls) as f32 * CALL_SECONDS
            + sample.io_bytes.saturating_sub(before.io_bytes) as f32 / LINK_BYTES_PER_SECOND
            + std::mem::take(&mut self.forks_in_window) as f32 * FORK_SECONDS;
        let seconds = seconds.max(seconds_in_local_reads(&before, &sample));
        (self.cost_of_calls, self.are_calls_measured, self.window) = (seconds / cpu.as_secs_f32(), true, sample);
    }

    pub fn is_before(&self, sample: &Sample) -> bool {
        !self.has_baseline || self.last.at < sample.at
    }

    pub fn measured_cost_of_calls(&self) -> Option<f32> {
        self.are_calls_measured.then_some(self.cost_of_calls)
    }

    /// Its threads that are runnable or in a short call home.
    pub fn demand(&self) -> f32 {
        self.load + self.waiting
    }

    /// The part of its speed that its calls home leave it.
    pub fn speed_despite_calls(&self) -> f32 {
        if self.waiting < ASLEEP { 1.0 } else { self.rate / (self.rate + self.waiting) }
    }

    pub fn mostly_waits(&self) -> bool {
        self.latest_waiting > self.latest_computing
    }

    pub fn cpu(&self) -> Duration {
        self.last.cpu
    }

    pub fn has_stopped_growing(&self) -> bool {
        self.steady_for >= SMOOTHING && !self.is_growing
    }

    pub fn is_full_grown(&self) -> bool {
        self.steady_for >= FULL_GROWN && !self.is_paused()
    }

    pub fn is_runnable(&self) -> bool {
        self.last.runnable > 0
    }

    pub fn is_loading(&self) -> bool {
        self.last.is_loading
    }

    pub fn is_replaying(&self) -> bool {
        self.last.is_replaying
    }

    pub fn is_paused(&self) -> bool {
        self.last.is_paused
    }

    pub fn disk_bytes(&self) -> u64 {
        self.last.disk_bytes.min(self.last.resident_bytes)
    }

    pub fn resident_bytes(&self) -> u64 {
        self.last.resident_bytes
    }

    /// The part of that which a move takes along.
    pub fn movable_bytes(&self) -> u64 {
        self.last.resident_bytes.saturating_sub(self.last.staying_bytes.unwrap_or(0))
    }

    /// What no longer counts as its memory, as it has stayed at home.
    pub fn left_bytes(&self) -> u64 {
        if self.last.staying_bytes.is_some() { 0 } else { self.staying_bytes }
    }

    pub fn untouched_bytes(&self) -> u64 {
        self.last.untouched_bytes.unwrap_or(0)
    }

    /// The memory that it does not share with its family. A page that a fork has copied shows only as a fault.
    pub fn own_bytes(&self) -> u64 {
        let Sample { resident_bytes, faults, .. } = self.last;
        let added_bytes = resident_bytes.saturating_sub(self.inherited_bytes.unwrap_or(resident_bytes));
        added_bytes.max(faults.saturating_mul(PAGE_BYTES).min(resident_bytes))
    }
}

/// What a guest's reads have taken its runner, and the guest itself in the kernel. On a slow machine that is several times the estimate.
fn seconds_in_local_reads(before: &Sample, now: &Sample) -> f32 {
    let served = now.served.saturating_sub(before.served);
    let in_calls = served + now.system.saturating_sub(before.system).min(served);
    let calls = now.local_calls.saturating_sub(before.local_calls);
    let reads = now.local_reads.saturating_sub(before.local_reads).min(calls);
    in_calls.as_secs_f32() * reads as f32 / calls.max(1) as f32
}
