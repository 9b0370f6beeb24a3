//! What answer.s shares with the runner, which publishes answers so that a body can give them to itself.

use roam_abi::cpu::{PAGE, Registers};

use crate::code;
use crate::layout::CODE;

/// In every body: the state of the job's file cache on this host, which only the runner can write.
pub mod cache {
    use super::{CODE, PAGE};

    pub const ADDRESS: u64 = CODE + 2 * PAGE;
    /// Rises whenever something that home has leased may have changed.
    pub const GENERATION: u64 = 0;
    /// When the link's lease ends, on the host's boot clock.
    pub const LEASE_END: u64 = 8;
    /// Rises before a block is removed.
    pub const EVICTIONS: u64 = 16;
    /// A block is present if its number in the contents stands in word `number % TAG_COUNT` from here.
    pub const TAGS: u64 = PAGE;
    pub const TAG_COUNT: u64 = 16 << 10;
    pub const LEN: u64 = TAGS + 8 * TAG_COUNT;

    /// The sandbox's descriptor of a sparse file, in which each cached file has a stretch of its own.
    pub const CONTENTS: u64 = 2;
    /// The kernel's copying cannot be interrupted, so longer reads are the runner's.
    pub const LONGEST_READ: u64 = 4 << 20;
}

/// In a body with patched calls: the answers for its threads. The body can write only the first page.
pub mod table {
    use super::{CODE, PAGE, entry};

    pub const ADDRESS: u64 = CODE + (1 << 20);
    pub const COUNT_OF_CALLS: u64 = 0;
    pub const COUNT_OF_READS: u64 = 8;
    pub const COUNT_OF_BYTES: u64 = 16;
    /// Each guard is a word: a serial number, and in its low bits the position in a file. An entry names one of them.
    pub const GUARDS: u64 = 64;
    pub const GUARD_COUNT: u64 = 64;
    pub const POSITION_BITS: u32 = 40;
    /// They end with one whose thread ID is 0.
    pub const ENTRIES: u64 = PAGE;
    pub const ENTRY_COUNT: u64 = 63;
    pub const LEN: u64 = (ENTRIES + (ENTRY_COUNT + 1) * entry::LEN).next_multiple_of(PAGE);
}

/// Offsets in an entry of the table.
pub mod entry {
    /// The call that it answers: by this thread, with these arguments once they are masked, and about this path.
    pub const TID: u64 = 0;
    pub const NR: u64 = 8;
    pub const ARGS: u64 = 16;
    pub const MASKS: u64 = 64;
    /// The index of an argument; past the last for a call without a path.
    pub const PATH_ARGUMENT: u64 = 112;
    /// The guard's offset in the table, and the serial number that it must have.
    pub const GUARD: u64 = 120;
    pub const SERIAL: u64 = 128;
    /// The generation that the cache must have, or 0 if the answer does not depend on home's leases.
    pub const GENERATION: u64 = 136;
    pub const KIND: u64 = 144;
    pub const RESULT: u64 = 152;
    pub const OUTPUT_ARGUMENT: u64 = 160;
    pub const OUTPUT_LEN: u64 = 168;
    pub const DATA: u64 = 176;
    pub const DATA_LEN: u64 = 256;
    /// For reads and seeks, the data is where the file starts in the cache's contents, and its length.
    pub const FILE_START: u64 = DATA;
    pub const FILE_LEN: u64 = DATA + 8;
    /// With its final zero.
    pub const PATH: u64 = DATA + DATA_LEN;
    pub const LEN: u64 = 960;
}

/// How an entry's call is answered. The reads come last, so that they can be counted apart.
#[derive(Clone, Copy)]
pub enum Kind {
    /// With the result, and the data as its output.
    Fixed,
    /// With the host kernel's answer, to which the data is added.
    Usage,
    CpuClock,
    Seek,
    Read,
    ReadAt,
}

/// The addresses of the stub's variables, after the guards. A coroutine's stack may have no room for them.
pub mod frame {
    use super::table;

    /// Not zero while a thread is using the frame.
    pub const LOCK: u64 = table::ADDRESS + table::GUARDS + 8 * table::GUARD_COUNT;
    pub const ARGS: u64 = LOCK + 8;
    pub const NR: u64 = ARGS + 6 * 8;
    pub const RETURN: u64 = NR + 8;
    pub const FLAGS: u64 = RETURN + 8;
    pub const RESULT: u64 = FLAGS + 8;
    pub const GUARD: u64 = RESULT + 8;
    pub const EVICTIONS: u64 = GUARD + 8;
    /// Room for a `struct rusage`.
    pub const SCRATCH: u64 = EVICTIONS + 8;
}

pub fn is_inside(rip: u64) -> bool {
    (code::answer()..code::answer_end()).contains(&rip)
}

/// Whether a thread that is inside has the frame's lock. Whoever takes it out has to clear that.
pub fn has_frame(registers: &Registers) -> bool {
    (code::answer_locked()..=code::answer_unlocking()).contains(&registers.rip)
        || registers.rip == code::answer_tried() && registers.rcx == 0
}

/// Takes a thread out of answer.s: past the `syscall` instruction that it was given if the answer has taken effect, and
/// otherwise to that instruction. `saved` reads the words at an address in the frame.
pub fn leave<E>(registers: Registers, saved: impl FnOnce(u64) -> Result<[u64; 10], E>) -> Result<Registers, E> {
    const ZERO_FLAG: u64 = 1 << 6;
    const ARITHMETIC_FLAGS: u64 = 0x8d5;
    let (rip, mut left) = (registers.rip, registers.outside_call());
    if rip == code::answer() || rip >= code::answer_unlocking() {
        return Ok(Registers { rip: registers.rcx, ..left });
    } else if rip < code::answer_began() {
        return Ok(Registers { rip: registers.r11, ..left });
    }
    let [args @ .., nr, instruction, flags, result] = saved(frame::ARGS)?;
    if rip >= code::answer_saved() {
        left.set_args(args);
        left.eflags = left.eflags & !ARITHMETIC_FLAGS | flags & ARITHMETIC_FLAGS;
    }
    (left.rip, left.rax, left.r11) = (instruction, nr, left.eflags);
    let is_done = (code::answer_done()..code::answer_declined()).contains(&rip)
        || rip == code::answer_exchanged() && registers.eflags & ZERO_FLAG != 0;
    Ok(if is_done { left.after_call(result as i64) } else { left })
}
