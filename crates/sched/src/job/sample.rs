//! What the scheduler is told of a process.

use std::time::Duration;

/// A process's counters since its birth, wherever it ran.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// When it was taken, on the clock of the node that the process is on.
    pub at: Duration,
    pub cpu: Duration,
    /// The part of `cpu` that it spent in the kernel.
    pub system: Duration,
    pub faults: u64,
    pub resident_bytes: u64,
    /// At home: the part of that which is in files that it has allocated, and which no move takes along.
    pub staying_bytes: Option<u64>,
    /// Its threads that are running, or waiting for a core.
    pub runnable: u32,
    /// The reads and writes that home has made, or would have to make, and their bytes.
    pub io_calls: u64,
    pub io_bytes: u64,
    /// The calls that its hosts have answered, and the reads among them.
    pub local_calls: u64,
    pub local_reads: u64,
    /// At home: its reads, and the resident part of the files that it maps.
    pub reads: u64,
    pub library_bytes: u64,
    /// Away: the calls that its deputy has made. At home: those since its exec that are known to need home.
    pub trips: u64,
    /// At home: the private memory that it may write and has not touched.
    pub untouched_bytes: Option<u64>,
    /// Since it came to its host: the runner's CPU time for it, and the time that it has spent in short calls home.
    pub served: Duration,
    pub waited: Duration,
    /// Its wait for a core there. `runnable` misses that of a caller, which is asleep whenever the runner looks.
    pub queued: Duration,
    /// Its host is fetching a file for the job, so that it may only seem to be asleep.
    pub is_loading: bool,
    /// Its host has paused it for lack of memory.
    pub is_paused: bool,
    /// It is catching up after the loss of its host.
    pub is_replaying: bool,
    /// The part of `resident_bytes` that its host has put on the disk.
    pub disk_bytes: u64,
}
