//! The stub's machine code, and the addresses in it that tracers need to know.

use roam_abi::filter::{HALT_CALL, Sites};
use roam_protocol::access;
use roam_protocol::clock::DRIFT_SHIFT;

use crate::answer::{Kind, cache, entry, frame, table};
use crate::layout::{self, CODE, mailbox, segment, tape};

std::arch::global_asm!(
    include_str!("start.s"),
    include_str!("answer.s"),
    include_str!("stub.s"),
    clocks = const layout::CLOCKS - CODE,
    clock_ids = const layout::CLOCK_IDS,
    line = const layout::LINE,
    tape_count = const tape::ADDRESS - CODE + tape::COUNT,
    tape_limit = const tape::ADDRESS - CODE + tape::LIMIT,
    tape_slots = const tape::ADDRESS - CODE + tape::SLOTS,
    tape_slot_count = const tape::SLOT_COUNT,
    tape_first_line = const tape::FIRST_LINE,
    drift_shift = const DRIFT_SHIFT,
    doorbell = const segment::DOORBELL,
    state = const mailbox::STATE,
    call = const mailbox::CALL,
    polled = const mailbox::POLLED,
    result = const mailbox::RESULT,
    posted = const mailbox::POSTED,
    done = const mailbox::DONE,
    change_call = const access::CHANGE_CALL,
    exchange_call = const access::EXCHANGE_CALL,
    take_call = const access::TAKE_CALL,
    post_call = const access::POST_CALL,
    sequel = const mailbox::SEQUEL,
    look = const mailbox::LOOK,
    take = const mailbox::TAKE,
    scope = const access::semaphore::SCOPE,
    full = const access::semaphore::FULL,
    taken_by_waiter = const access::semaphore::taken(true),
    uninformed = const layout::UNINFORMED - CODE,
    clocks_closed = const layout::CLOCKS_CLOSED - CODE,
    futex_private = const libc::FUTEX_PRIVATE_FLAG,
    futex_wake_op = const libc::FUTEX_WAKE_OP,
    futex_compare = const libc::FUTEX_CMP_REQUEUE | libc::FUTEX_PRIVATE_FLAG,
    eagain = const libc::EAGAIN,
    halt_call = const HALT_CALL,
    futex = const libc::SYS_futex,
    futex_wait = const libc::FUTEX_WAIT,
    futex_wake = const libc::FUTEX_WAKE,
    clock_gettime = const libc::SYS_clock_gettime,
    clock_getres = const libc::SYS_clock_getres,
    gettimeofday = const libc::SYS_gettimeofday,
    getcpu = const libc::SYS_getcpu,
    getrandom = const libc::SYS_getrandom,
    enosys = const libc::ENOSYS,
    raw_clock = const libc::CLOCK_MONOTONIC_RAW,
    wall_clock = const libc::CLOCK_REALTIME,
    coarse_wall_clock = const libc::CLOCK_REALTIME_COARSE,
    time = const libc::SYS_time,
    // For answer.s: its frame, an entry, the kinds of entry, the table and the cache.
    f_lock = const frame::LOCK - CODE,
    f_args = const frame::ARGS - CODE,
    f_nr = const frame::NR - CODE,
    f_return = const frame::RETURN - CODE,
    f_flags = const frame::FLAGS - CODE,
    f_result = const frame::RESULT - CODE,
    f_guard = const frame::GUARD - CODE,
    f_evictions = const frame::EVICTIONS - CODE,
    f_scratch = const frame::SCRATCH - CODE,
    e_tid = const entry::TID,
    e_nr = const entry::NR,
    e_args = const entry::ARGS,
    e_masks = const entry::MASKS,
    e_path_argument = const entry::PATH_ARGUMENT,
    e_guard = const entry::GUARD,
    e_serial = const entry::SERIAL,
    e_generation = const entry::GENERATION,
    e_kind = const entry::KIND,
    e_result = const entry::RESULT,
    e_output_argument = const entry::OUTPUT_ARGUMENT,
    e_output_len = const entry::OUTPUT_LEN,
    e_data = const entry::DATA,
    e_file_start = const entry::FILE_START,
    e_file_len = const entry::FILE_LEN,
    e_path = const entry::PATH,
    k_usage = const Kind::Usage as u32,
    k_cpu_clock = const Kind::CpuClock as u32,
    k_seek = const Kind::Seek as u32,
    k_read = const Kind::Read as u32,
    k_read_at = const Kind::ReadAt as u32,
    count_of_calls = const table::COUNT_OF_CALLS,
    count_of_reads = const table::COUNT_OF_READS,
    count_of_bytes = const table::COUNT_OF_BYTES,
    entries = const table::ENTRIES,
    position_bits = const table::POSITION_BITS,
    generation = const cache::ADDRESS - CODE + cache::GENERATION,
    lease_end = const cache::ADDRESS - CODE + cache::LEASE_END,
    evictions = const cache::ADDRESS - CODE + cache::EVICTIONS,
    tags = const cache::ADDRESS - CODE + cache::TAGS,
    tag_count = const cache::TAG_COUNT,
    contents = const cache::CONTENTS,
    longest_read = const cache::LONGEST_READ,
    table = const table::ADDRESS - CODE,
    entry_len = const entry::LEN,
    block_bits = const roam_protocol::fscache::BLOCK_BYTES.ilog2(),
    user_end = const roam_abi::cpu::USER_END,
    boot_clock = const libc::CLOCK_BOOTTIME,
    gettid = const libc::SYS_gettid,
    getrusage = const libc::SYS_getrusage,
    pread = const libc::SYS_pread64,
);

unsafe extern "C" {
    static roam_stub_start: u8;
}

/// Gives each label of stub.s a function that returns its address in a tracee.
macro_rules! sites {
    ($($name:ident)*) => {$(
        pub fn $name() -> u64 {
            unsafe extern "C" {
                #[link_name = concat!("roam_stub_", stringify!($name))]
                static LABEL: u8;
            }
            CODE + (&raw const LABEL as u64 - &raw const roam_stub_start as u64)
        }
    )*};
}

sites!(script call called halt halted serve serving served looking delivered end);
sites!(access changed access_end redirected);
sites!(clock_gettime taped gettimeofday time clock_getres getcpu getrandom);
sites!(clock_gettime_tail gettimeofday_tail time_tail functions_end);
sites!(answer answer_tried answer_locked answer_began answer_saved);
sites!(answer_exchanged answer_done answer_declined answer_unlocking answer_end);

pub fn bytes() -> &'static [u8] {
    // SAFETY: stub.s lays out this many read-only bytes from its first label.
    unsafe { std::slice::from_raw_parts(&raw const roam_stub_start, (end() - CODE) as usize) }
}

pub fn filter_sites() -> Sites {
    Sites { gate: script()..clock_getres(), halt: halted() }
}
