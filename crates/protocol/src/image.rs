//! A frozen process, all but the contents of its pages.
//!
//! Descriptors, signal dispositions, masks, pending signals and wall timers are not here: they never leave the deputy.

use std::fmt;
use std::ops::Range;

use roam_abi::cpu::Registers;
use serde::{Deserialize, Serialize};

use crate::Pid;
use crate::clock::Stamp;
use crate::marshal::Receipt;
use crate::ranges::Ranges;
use crate::usage::Usage;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    pub pid: Pid,
    /// In order of address.
    pub mappings: Vec<Mapping>,
    /// The pages that fault whatever their mapping allows.
    pub guard_regions: Ranges,
    pub inheritance: Option<Inheritance>,
    pub revision: Option<Revision>,
    pub vdso: Vdso,
    pub state: ProcessState,
    /// The leader comes first.
    pub threads: Vec<ThreadImage>,
    /// What the process would be told now if it asked.
    pub usage: Usage,
    /// No clock reading that it has seen is later than these.
    pub last_readings: Stamp,
}

/// The pages that a process has in common with its family. Only the rest travel with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inheritance {
    pub template: Template,
    /// Those of the template's that it still has.
    pub ranges: Ranges,
}

/// How to go on from the pre-copy that earlier images of the same move have left at the destination.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revision {
    /// What stays mapped, with its pages.
    pub kept: Ranges,
    /// The pages that the process has given back since.
    pub dropped: Ranges,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Template {
    /// That of the snapshot at home, and so of no body.
    pub pid: Pid,
    pub contents: FileId,
    pub ranges: Ranges,
}

/// A file's contents, or a template's, named by their hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub hash: [u8; 32],
    pub len: u64,
    pub audience: Audience,
}

/// Who may have a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Audience {
    /// Every user at home may read the file, so hosts keep it for any job.
    Everyone,
    /// The hosts of one job, while they have its processes. The bytes are a secret that home tells only them, so that
    /// nobody else can form the ID, even from the hash.
    Job([u8; 16]),
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hash.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mapping {
    pub range: Range<u64>,
    pub protection: i32,
    pub backing: Backing,
    pub traits: Vec<Trait>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Backing {
    Anonymous,
    /// The deputy keeps the real file mapped at the same place, so a return has only the changed pages to bring.
    File {
        file: FileId,
        offset: u64,
        shared: bool,
    },
    /// Others can see it or change it, so it stays with the deputy and the body gets a stand-in.
    Shared(Rights),
}

/// What the deputy's mapping of shared memory allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    pub protection: i32,
    /// Whether `mprotect` could make it writable.
    pub may_write: bool,
}

impl Rights {
    const SHIFT: u32 = 48;

    /// Where in its empty file the stand-in at `address` lies. The host's kernel then keeps track of the rights, through
    /// every split, merge and fork.
    pub fn offset(self, address: u64) -> u64 {
        (1 << 4 | u64::from(self.may_write) << 3 | self.protection as u64 & 7) << Self::SHIFT | address
    }

    pub fn of_offset(offset: u64) -> Self {
        Self { protection: (offset >> Self::SHIFT) as i32 & 7, may_write: offset >> Self::SHIFT & 8 != 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trait {
    GrowsDown,
    NoReserve,
    DontFork,
    WipeOnFork,
    DontDump,
    HugePages,
    NoHugePages,
    Locked,
    Random,
    Sequential,
    /// Beside `Locked`: its pages need not be resident until they are touched.
    LockedOnFault,
}

/// The kernel's own pages in a process. They stay as they are in the deputy, and a body gets stand-ins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vdso {
    /// The code and the kernel's data pages beside it.
    pub range: Range<u64>,
    pub code: u64,
    pub entries: [u64; 6],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessState {
    /// The first eleven words of a `prctl_mm_map`: where code, data, heap, stack, arguments and environment lie.
    pub bounds: [u64; 11],
    pub cpu_timers: CpuTimers,
    pub membarriers: u64,
}

/// `ITIMER_VIRTUAL` and `ITIMER_PROF`, the only timers that must run where the process does.
pub type CpuTimers = [CpuTimer; 2];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuTimer {
    pub interval_ns: i64,
    /// `None` if it is off, and negative if it is overdue.
    pub left_ns: Option<i64>,
}

/// The soft limits that the host's kernel has to enforce, and the limits of home's kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub stack: u64,
    pub data: u64,
    pub address_space: u64,
    /// Of one allocation.
    pub largest_bytes: u64,
    pub map_count: u64,
    pub has_guard_regions: bool,
    /// It has asked for the AMX registers, so home may refuse it a small signal stack.
    pub wants_tiles: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThreadImage {
    pub tid: Pid,
    /// Never inside a call: an interrupted one is wound back to its `syscall` instruction.
    pub registers: Registers,
    #[serde(with = "serde_bytes")]
    pub vector_state: Vec<u8>,
    /// A `stack_t`.
    pub signal_stack: [u64; 3],
    pub robust_list: u64,
    pub clear_tid: u64,
    /// Address, length and signature.
    pub rseq: Option<[u64; 3]>,
    /// Set if the call that was wound back is a futex wait, which a signal handler must still interrupt.
    pub wait: Option<Wait>,
    /// Home may have done a part of the call that was wound back, so no host may answer that.
    pub is_repeating: bool,
    /// Set if its deputy thread is still in the call that was wound back. The thread then only waits for the reply.
    pub standing_call: Option<Receipt>,
    /// It stands at a call that may wait, and takes its next signal inside that.
    pub is_before_wait: bool,
    pub overtaken: Option<Overtaken>,
    /// Home has a CPU timer's signal, which the thread must take before its next instruction.
    pub awaits_timer_signal: bool,
    pub failed_frame: Option<FailedFrame>,
    pub usage: Usage,
}

/// A wait that its thread had entered when a handler ran, but its deputy had not. When the handler returns to it, it is made as
/// if that signal were still pending. So home's kernel ends it where it would block, and only there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Overtaken {
    /// The stack pointer and the address of the call.
    pub place: [u64; 2],
    pub call: (u64, [u64; 6]),
    /// The thread is at the call, rather than in a handler, which may never return.
    pub is_due: bool,
}

/// A thread's stack had no room for a handler's frame. Linux forces a SIGSEGV on it before its next instruction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FailedFrame {
    /// The handler was that of SIGSEGV itself.
    pub is_fatal: bool,
    /// The mask from before that handler, unless a later one has begun.
    pub mask: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Wait {
    /// When a relative timeout ends, on home's monotonic clock.
    pub deadline_ns: Option<u64>,
}
