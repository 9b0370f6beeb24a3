//! Sees signals for this process's tracees as they are sent, by anybody (journal/cause-unseen-senders.md).
//!
//! A tracer alone hears of a signal too late for two things. Its details do not say which thread the sender named. And a fatal
//! one natively ends all threads before the sender's call returns. So a BPF program runs inside that call. It notes the name, and
//! for a fatal signal makes every thread trap, which takes Linux 6.13.

mod code;
mod program;
mod types;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::OnceLock;

use self::types::{ALIAS, KernelTypes};
use crate::bpf::{self, Request};
use crate::credentials::Privilege;

/// The ID of a thread, a signal, and the kind of count that this is the key of.
type Key = [u64; 3];

#[derive(Clone, Copy)]
enum Kind {
    /// Under the first thread and signal 0.
    Fatal,
    Named,
    /// The only one that the tracer counts.
    Taken,
}

/// The kernel drops the keys that were used longest ago.
const MOST_KEYS: u32 = 4096;

static WATCH: OnceLock<Option<Watch>> = OnceLock::new();

struct Watch {
    table: OwnedFd,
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

/// Whether a `kill` or a `sigqueue` has named this thread, which is not the first, for such a signal that is not yet accounted for.
pub fn is_owed(tid: i32, signal: i32) -> bool {
    let named = count(tid, signal, Kind::Named);
    named > 0 && named > count(tid, signal, Kind::Taken)
}

pub fn note_taken(tid: i32, signal: i32) {
    const MAP_UPDATE_ELEM: u32 = 2;
    use_table(MAP_UPDATE_ELEM, [tid as u64, signal as u64, Kind::Taken as u64], count(tid, signal, Kind::Taken) + 1);
}

fn count(tid: i32, signal: i32, kind: Kind) -> u64 {
    const MAP_LOOKUP_ELEM: u32 = 1;
    use_table(MAP_LOOKUP_ELEM, [tid as u64, signal as u64, kind as u64], 0)
}

/// Returns the value as the command has left it.
fn use_table(command: u32, key: Key, value: u64) -> u64 {
    let Some(Some(watch)) = WATCH.get() else { return value };
    let (value, mut request) = (std::cell::Cell::new(value), Request::new());
    request.number(0, watch.table.as_raw_fd() as u32); // map_fd
    request.address(8, &key); // key
    request.address(16, &value); // value
    // Older kernels want the privilege for every command.
    if request.make(command).is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
        let _ = Privilege::LoadBpf.exercise(|| request.make(command));
    }
    value.get()
}

fn attach() -> io::Result<Watch> {
    const LRU_HASH: u32 = 9;
    const TRACING: u32 = 26;
    const TRACE_RAW_TP: u32 = 23;
    let table = bpf::new_map([LRU_HASH, size_of::<Key>() as u32, size_of::<u64>() as u32, MOST_KEYS, 0])?;
    let outermost_pid = bpf::run(&bpf::load(bpf::RAW_TRACEPOINT, &program::own_pid())?, 0)?;
    let types = KernelTypes::read()?;
    let code = program::on_sending(&types, outermost_pid, table.as_raw_fd())?;
    let mut request = Request::for_program(TRACING, &code);
    request.number(68, TRACE_RAW_TP); // expected_attach_type
    request.number(108, types.id(ALIAS, "btf_trace_signal_generate")?); // attach_btf_id
    let (program, mut request) = (request.open(bpf::PROG_LOAD)?, Request::new());
    request.number(8, program.as_raw_fd() as u32); // prog_fd
    Ok(Watch { table, _attachment: request.open(bpf::RAW_TRACEPOINT_OPEN)? })
}
