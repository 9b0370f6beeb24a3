//! One process: what it has done, what it is waiting for, and what can be seen of it.

use std::time::Duration;

use super::costs::{FRESH_BYTES, FRESH_WORKER_BYTES, heavy_start};
use crate::{Launch, Workload};

#[derive(Default)]
pub struct Process {
    pub node: usize,
    pub held: bool,
    pub moving: Option<Move>,
    /// A pool's worker may have none.
    pub task: Option<Task>,

    /// In seconds: its CPU time, the part of that in the kernel, its runner's, and its waits for home and for a core.
    pub cpu: f64,
    pub system: f64,
    pub served: f64,
    pub waited: f64,
    pub queued: f64,
    /// The cores that it used in the last step.
    pub rate: f64,

    /// The memory that it has, that it has asked for, and that it has ever written.
    pub own_bytes: u64,
    pub allocated_bytes: u64,
    pub touched_bytes: u64,
    /// Since when its host has paused it for lack of memory.
    pub paused_since: Option<Duration>,
    pub is_on_disk: bool,

    pub input: Input,
    pub needs_home: bool,
    pub asleep_until: Duration,
    pub has_slept: bool,
    pub is_at_barrier: bool,
    /// When its timer fires next, and how far its keeper's tracing thread must get to deliver the last signal.
    pub next_signal: Option<Duration>,
    pub signal_ticket: Option<f64>,
    /// Its host has crashed, which its home will know by then.
    pub lost_at: Option<Duration>,
}

/// In seconds of CPU time on a node of speed 1.
#[derive(Clone, Copy)]
pub struct Task {
    pub length: f64,
    pub done: f64,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Input {
    #[default]
    Unread,
    /// It waits for the keeper's leave, or for the bytes to cross the link.
    Asked,
    Crossing,
    Read,
}

pub struct Move {
    pub to: usize,
    /// The bytes that have yet to cross. A process that runs meanwhile adds what it writes.
    pub bytes_left: f64,
    pub not_before: Duration,
    /// How far the keeper's tracing thread must get.
    pub ticket: f64,
    /// Its destination has crashed, which its home will know by then.
    pub fails_at: Option<Duration>,
}

/// What a keeper can read of a process.
#[derive(Default)]
pub struct Counters {
    pub cpu: f64,
    pub system: f64,
    pub served: f64,
    pub waited: f64,
    pub queued: f64,
    pub touched_bytes: u64,
    pub resident_bytes: u64,
    pub untouched_bytes: u64,
    pub library_bytes: u64,
    pub disk_bytes: u64,
    pub runnable: u32,
    pub calls: u64,
    pub reads: u64,
    pub read_bytes: u64,
    pub is_paused: bool,
}

impl Workload {
    pub(crate) fn inherited_bytes(&self) -> u64 {
        if self.launch == Launch::Fork { self.memory_bytes } else { 0 }
    }
}

impl Process {
    pub fn new(node: usize, length: Option<f64>) -> Process {
        let own_bytes = if length.is_some() { FRESH_BYTES } else { FRESH_WORKER_BYTES };
        let task = length.map(|length| Task { length, done: 0.0 });
        Process { node, task, own_bytes, touched_bytes: own_bytes, ..Process::default() }
    }

    /// It goes on while it is being copied.
    pub fn is_runnable(&self, now: Duration) -> bool {
        let is_in_call = self.needs_home || self.signal_ticket.is_some() || self.input == Input::Crossing;
        let is_stopped = self.held || self.paused_since.is_some() || self.lost_at.is_some();
        self.task.is_some() && now >= self.asleep_until && !is_in_call && !is_stopped
    }

    /// The part of a heavy start that it has behind it, or 0 if it has none to make.
    fn part_started(&self, workload: &Workload) -> f64 {
        if workload.has_heavy_start { (self.cpu / heavy_start::SECONDS).min(1.0) } else { 0.0 }
    }

    pub fn is_starting(&self, workload: &Workload) -> bool {
        workload.has_heavy_start && self.cpu < heavy_start::SECONDS
    }

    /// The calls home that it would make away, for each second of CPU time.
    pub fn calls(&self, workload: &Workload) -> f64 {
        if self.is_starting(workload) { heavy_start::CALLS_AWAY / heavy_start::SECONDS } else { workload.calls }
    }

    /// The memory of its own that it is growing to.
    pub fn full_bytes(&self, workload: &Workload) -> u64 {
        let Some(Task { length, done }) = self.task else { return self.own_bytes };
        let work_bytes = match () {
            () if self.is_starting(workload) || workload.reads_input && self.input != Input::Read => 0,
            () if workload.launch == Launch::Fork => workload.memory_bytes / 5,
            () if workload.grows_late && done < 0.8 * length => workload.memory_bytes / 10,
            () => workload.memory_bytes,
        };
        (work_bytes + (self.part_started(workload) * heavy_start::BYTES as f64) as u64).max(FRESH_BYTES)
    }

    pub fn image_bytes(&self, workload: &Workload) -> u64 {
        self.own_bytes.saturating_sub((self.part_started(workload) * heavy_start::SAVED_BYTES as f64) as u64)
    }

    pub fn bytes_in_memory(&self) -> u64 {
        if self.is_on_disk || self.lost_at.is_some() { 0 } else { self.own_bytes }
    }

    pub fn counters(&self, now: Duration, workload: &Workload) -> Counters {
        // A caller is mostly seen waiting.
        let is_seen_runnable =
            self.is_runnable(now) && (self.waited == 0.0 || fastrand::Rng::with_seed(self.cpu.to_bits()).bool());
        let started = self.part_started(workload);
        let (reads, library_bytes) =
            (started * heavy_start::READS, (started * heavy_start::LIBRARY_BYTES as f64) as u64);
        Counters {
            cpu: self.cpu,
            system: self.system,
            served: self.served,
            waited: self.waited,
            queued: self.queued,
            touched_bytes: self.touched_bytes,
            resident_bytes: self.own_bytes.max(workload.inherited_bytes()) + library_bytes,
            untouched_bytes: self.allocated_bytes.saturating_sub(self.own_bytes),
            library_bytes,
            disk_bytes: if self.is_on_disk { self.own_bytes } else { 0 },
            runnable: if is_seen_runnable { workload.threads } else { 0 },
            calls: (self.cpu * workload.calls + reads) as u64,
            reads: reads as u64,
            read_bytes: if workload.reads_input && self.input == Input::Read { self.own_bytes } else { 0 },
            is_paused: self.paused_since.is_some(),
        }
    }
}
