//! Sees signals for this process's tracees as they are sent, by anybody (journal/cause-unseen-senders.md).
//!
//! A tracer alone hears too little of a signal, and too late. Its details do not say whether the sender named a thread, a process or
//! a group. And a fatal one natively ends all threads before the sender's call returns. So a BPF program runs inside that call. It
//! notes the name, counts the signals that end or stop a process, and for a fatal one makes every thread trap, which takes Linux 6.13.

mod code;
mod program;
pub(crate) mod types;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{LazyLock, OnceLock};

use self::types::{ALIAS, KernelTypes};
use crate::bpf::{self, Request};
use crate::credentials::Privilege;
use crate::locked::Locked;
use crate::shared::SharedWords;

/// The ID of a thread, a signal, and the kind of count that this is the key of.
type Key = [u64; 3];

#[derive(Clone, Copy)]
enum Kind {
    /// Under the first thread and signal 0.
    Fatal,
    Named,
    /// These count, in the same way as `Fatal`, the two sorts of fatal signal that [`may_leave_child`] tells apart.
    AllowsChild,
    ForbidsChild,
    /// Under the first thread. It is there only while the latest such signal is one for a whole group.
    Group,
}

/// The kernel drops the keys that were used longest ago.
const MOST_KEYS: u32 = 8192;
/// Processes whose IDs differ by a multiple of this share their count of halting signals.
const HALT_SLOTS: i32 = 4096;
/// Above these bits a count has a random origin, which tells it from an earlier one whose key was dropped.
const COUNT_BITS: i32 = 32;

/// By thread and signal, how far the tracer has followed the kernel's count.
type Taken = BTreeMap<(i32, i32), u64>;

static TAKEN: LazyLock<Locked<Taken>> = LazyLock::new(Locked::default);
static WATCH: OnceLock<Option<Watch>> = OnceLock::new();

struct Watch {
    table: OwnedFd,
    halts: SharedWords,
    _attachment: OwnedFd,
}

/// It lasts as long as this process. Only the first call does anything, or can fail.
pub fn watch() -> io::Result<()> {
    let mut outcome = Ok(());
    WATCH.get_or_init(|| attach().map_err(|error| outcome = Err(error)).ok());
    outcome
}

/// Whether the process, or an earlier one with its ID, has been made to trap for a fatal signal.
pub fn may_be_doomed(pid: i32) -> bool {
    count(pid, 0, Kind::Fatal) > 0
}

/// Whether a fork that ends after the process's fatal signals may pass for one that came first. It may not if one was for a whole
/// group, or if its sender could go on at once, and see that there was no such child.
pub fn may_leave_child(pid: i32) -> bool {
    count(pid, 0, Kind::AllowsChild) > 0 && count(pid, 0, Kind::ForbidsChild) == 0
}

/// Whether the latest such signal for the process is known to have come by a `kill` for its whole group.
pub fn was_for_group(pid: i32, signal: i32) -> bool {
    count(pid, signal, Kind::Group) > 0
}

/// A number that changes, inside the sender's call, with each signal that is going to end or stop the process. It may change
/// without one. Reading it takes no call. `None` without a [`watch`].
pub fn halts(pid: i32) -> Option<u64> {
    Some(WATCH.get()?.as_ref()?.halts.word(8 * (pid % HALT_SLOTS) as u64).load(SeqCst))
}

/// Whether a `kill` or a `sigqueue` has named this thread, which is not the first, for such a signal that is not yet accounted for.
pub fn is_owed(tid: i32, signal: i32) -> bool {
    accounted(&TAKEN.borrow(), tid, signal).is_some_and(|(taken, named)| taken < named)
}

pub fn note_taken(tid: i32, signal: i32) {
    let mut all = TAKEN.borrow_mut();
    if all.len() >= 2 * MOST_KEYS as usize {
        all.retain(|(tid, signal), _| count(*tid, *signal, Kind::Named) > 0);
    }
    if let Some((taken, _)) = accounted(&all, tid, signal) {
        all.insert((tid, signal), taken + 1);
    }
}

/// The counts of the signals that were taken and named, since the kernel last made the key.
fn accounted(all: &Taken, tid: i32, signal: i32) -> Option<(u64, u64)> {
    let named = Some(count(tid, signal, Kind::Named)).filter(|named| *named > 0)?;
    let origin = |count: u64| count >> COUNT_BITS << COUNT_BITS;
    let taken = all.get(&(tid, signal)).copied().filter(|taken| origin(*taken) == origin(named));
    Some((taken.unwrap_or(origin(named)), named))
}

fn count(tid: i32, signal: i32, kind: Kind) -> u64 {
    const MAP_LOOKUP_ELEM: u32 = 1;
    let Some(Some(watch)) = WATCH.get() else { return 0 };
    let key: Key = [tid as u64, signal as u64, kind as u64];
    let (value, mut request) = (std::cell::Cell::new(0u64), Request::new());
    request.number(0, watch.table.as_raw_fd() as u32); // map_fd
    request.address(8, &key); // key
    request.address(16, &value); // value
    // Older kernels want the privilege for every command.
    if request.make(MAP_LOOKUP_ELEM).is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
        let _ = Privilege::LoadBpf.exercise(|| request.make(MAP_LOOKUP_ELEM));
    }
    value.get()
}

fn attach() -> io::Result<Watch> {
    const LRU_HASH: u32 = 9;
    const TRACING: u32 = 26;
    const TRACE_RAW_TP: u32 = 23;
    let table = bpf::new_map([LRU_HASH, size_of::<Key>() as u32, size_of::<u64>() as u32, MOST_KEYS, 0])?;
    let outermost_pid = bpf::run(&bpf::load(bpf::RAW_TRACEPOINT, &program::own_pid())?, 0)?;
    let (types, array) = (KernelTypes::read()?, File::from(bpf::new_array(8 * HALT_SLOTS as u32)?));
    let halts = SharedWords::map(&array, 8 * HALT_SLOTS as usize)?;
    let code = program::on_sending(&types, outermost_pid, table.as_raw_fd(), array.as_raw_fd())?;
    let mut request = Request::for_program(TRACING, &code);
    request.number(68, TRACE_RAW_TP); // expected_attach_type
    request.number(108, types.id(ALIAS, "btf_trace_signal_generate")?); // attach_btf_id
    let (program, mut request) = (request.open(bpf::PROG_LOAD)?, Request::new());
    request.number(8, program.as_raw_fd() as u32); // prog_fd
    Ok(Watch { table, halts, _attachment: request.open(bpf::RAW_TRACEPOINT_OPEN)? })
}
