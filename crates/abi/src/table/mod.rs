//! The call table: for every x86-64 call, where it runs when the process is away, and the shape of its arguments.
//!
//! The seccomp programs, the marshalling and `docs/compatibility.md` are all derived from these rows.

/// Rows, each written as `NUMBER name => rule`.
macro_rules! calls {
    ($($nr:literal $name:ident => $rule:expr,)+) => {
        pub(super) const ROWS: &[Row] = &[$(Row { nr: $nr, name: stringify!($name), rule: $rule }),+];
    };
}

mod descriptors;
pub mod exact;
mod files;
mod ioctl;
mod ipc;
mod machine;
mod memory;
#[cfg(test)]
mod page;
mod prctl;
mod processes;
mod signals;
mod sockets;
mod sockopt;
#[cfg(test)]
mod tests;
mod time;
mod words;

use std::sync::LazyLock;

pub use self::prctl::ARCH_REQ_XCOMP_PERM;
use crate::rule::Rule;
pub use crate::shape::Arg;

/// Where a call runs when its process is away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Natively in the body. Nothing here can reach or reveal the host.
    Body,
    /// The runner has code for it.
    Runner(Duty),
    /// Packed, made by the deputy thread at home, and unpacked.
    Deputy(&'static [Arg]),
    /// The process goes home, makes the call natively, and may leave again. The text completes "it called NAME, which".
    Home(&'static str),
    /// As `Home`, but the call leaves state that a capture cannot see, so the process stays until its next exec.
    Pin(&'static str),
}

/// The calls that concern both the body and the deputy, or that the runner can answer by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// `clock_gettime` on an ordinary clock, `gettimeofday` and `time`.
    Clock,
    /// `clock_gettime` on a CPU clock, or on any other clock with a negative ID.
    CpuClock,
    /// `getrusage` of the process or the thread.
    Rusage,
    Times,
    /// `setitimer` of a timer that counts CPU time.
    CpuTimer,
    /// `mmap` of a file, or of shared memory.
    MapFile,
    /// `mmap` of private memory over whatever is there, which may be a file or roam's own pages.
    MapOver,
    /// `mmap` or `madvise` that fills memory. No pause would interrupt it, and it would fail where a file that has changed is covered.
    Populate,
    /// `madvise` that makes or removes guard regions, which the kernel of home or of the host may lack.
    Guard,
    /// `mprotect`. Home's mount may refuse `PROT_EXEC` for a file, and home has to watch for truncations once a copy is writable.
    /// Or without `PROT_WRITE`, which may take away the buffer of a call that is at home.
    Protect,
    Unmap,
    Remap,
    Sync,
    /// `shmat` and `shmdt`.
    Attach,
    Detach,
    /// A futex operation that is timed, not private, or inherits priority.
    Futex,
    Clone,
    Exec,
    Exit,
    ExitGroup,
    SigReturn,
    Rseq,
    /// `setrlimit`, and `prlimit64` with a new limit.
    SetLimit,
}

/// What a row says once its arguments are known.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub route: Route,
    shape: Option<&'static [Arg]>,
}

pub(crate) struct Row {
    pub nr: u64,
    pub name: &'static str,
    pub rule: Rule<Entry>,
}

pub(crate) const TOPICS: &[(&str, &[Row])] = &[
    ("Descriptors", descriptors::ROWS),
    ("Files and folders", files::ROWS),
    ("Sockets", sockets::ROWS),
    ("Memory and futexes", memory::ROWS),
    ("Processes", processes::ROWS),
    ("Signals", signals::ROWS),
    ("Time", time::ROWS),
    ("System V and POSIX IPC", ipc::ROWS),
    ("The machine", machine::ROWS),
];

/// Every call's number is below this.
pub const LIMIT: u64 = 512;

static UNKNOWN: Row = Row { nr: LIMIT, name: "an unknown system call", rule: words::home("is not in the call table") };

static BY_NUMBER: [&Row; LIMIT as usize] = {
    let mut index = [&UNKNOWN; LIMIT as usize];
    let mut topic = 0;
    while topic < TOPICS.len() {
        let mut rows = TOPICS[topic].1;
        while let [row, rest @ ..] = rows {
            index[row.nr as usize] = row;
            rows = rest;
        }
        topic += 1;
    }
    index
};

/// The kernel takes the call's number from the low half of `rax`.
pub(crate) fn row(nr: u64) -> &'static Row {
    BY_NUMBER.get(nr as u32 as usize).copied().unwrap_or(&UNKNOWN)
}

pub fn name(nr: u64) -> &'static str {
    row(nr).name
}

pub fn route(nr: u64, args: &[u64; 6]) -> Route {
    row(nr).rule.decide(args).route
}

/// Whether the call changes the deputy's mappings. Its arguments are not asked for, since the runner chooses other ones.
pub fn changes_mappings(nr: u64) -> bool {
    use Duty::{Attach, Detach, MapFile, MapOver, Remap, Unmap};
    static NUMBERS: LazyLock<Vec<u64>> = LazyLock::new(|| {
        let maps =
            |entry: &Entry| matches!(entry.route, Route::Runner(MapFile | MapOver | Unmap | Remap | Attach | Detach));
        (0..LIMIT).filter(|nr| row(*nr).rule.may_answer(maps)).collect()
    });
    NUMBERS.contains(&row(nr).nr)
}

/// The shape of a call that goes to the deputy, or whose duty may end by going there.
pub fn shape(nr: u64, args: &[u64; 6]) -> Option<&'static [Arg]> {
    row(nr).rule.decide(args).shape
}
