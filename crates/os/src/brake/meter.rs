//! The kernel's part of the brake: two BPF programs that run before and after each page fault of a process's own instructions.
//!
//! They hang on perf events, which threads and children inherit. A fault does not say what it has added, but a huge page takes
//! long to clear. So the first program notes the time, and the second charges a small or a huge page by how long it has been.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;

use roam_abi::cpu::PAGE;

use crate::bpf::*;
use crate::sendings::types::KernelTypes;
use crate::shared::SharedWords;

const HUGE_PAGE: i32 = 2 << 20;
/// To fill a huge page in this time takes 70 GB/s. A small one takes a microsecond or two.
const SHORT_FAULT_NS: i32 = 30_000;

/// The programs' memory has the allowance, and from here on the times at which faults began, by the low bits of the thread's ID.
const TIMES: i16 = 64;
const TIME_SLOTS: i32 = 1024;
const MEMORY_BYTES: u32 = TIMES as u32 + 8 * TIME_SLOTS as u32;

/// `PERF_COUNT_SW_PAGE_FAULTS` and `PERF_COUNT_SW_PAGE_FAULTS_MIN`. The second does not come for a fault that raises a signal.
const FAULT_BEGINS: u64 = 2;
const FAULT_IS_SERVED: u64 = 5;

pub struct Meter {
    pub signal: i32,
    memory: SharedWords,
    _events: [OwnedFd; 2],
}

impl Meter {
    /// For a thread and all that it will start. It takes root's capabilities. There is no limit at first.
    pub fn attach(tid: i32, signal: i32) -> io::Result<Self> {
        let array = File::from(new_array(MEMORY_BYTES)?);
        let memory = SharedWords::map(&array, MEMORY_BYTES as usize)?;
        memory.word(0).store(i64::MAX as u64, Relaxed);
        let run = |event, rest: &[Instruction]| {
            let program = load(FOR_PERF_EVENT, &[&find_slot_and_time(&array), rest, &RETURN].concat())?;
            run_at(event, tid, &program)
        };
        Ok(Self {
            signal,
            _events: [
                run(FAULT_BEGINS, &NOTE_TIME)?,
                run(FAULT_IS_SERVED, &[&CHARGE[..], &RETURN, &send(signal)?].concat())?,
            ],
            memory,
        })
    }

    /// Once so much more has been taken, each fault sends the signal to its own thread.
    pub fn allow(&self, bytes: u64) {
        self.memory.word(0).store(bytes.min(i64::MAX as u64), Relaxed);
    }
}

/// Registers.
const ARGUMENT: u8 = 1;
const MEMORY: u8 = 6;
const SLOT: u8 = 7;

fn find_slot_and_time(array: &File) -> [Instruction; 8] {
    [
        op(SET_WIDE, MEMORY, ARRAYS_MEMORY, 0, array.as_raw_fd()),
        op(0, 0, 0, 0, 0),
        op(CALL, 0, 0, 0, GET_CURRENT_PID_TGID),
        op(AND, RESULT, 0, 0, TIME_SLOTS - 1),
        op(MULTIPLY, RESULT, 0, 0, 8),
        op(COPY, SLOT, MEMORY, 0, 0),
        op(ADD_REGISTER, SLOT, RESULT, 0, 0),
        op(CALL, 0, 0, 0, KTIME_GET_NS),
    ]
}

const NOTE_TIME: [Instruction; 1] = [op(STORE, SLOT, RESULT, TIMES, 0)];

/// Skips the return that follows if the allowance is used up.
const CHARGE: [Instruction; 8] = [
    op(LOAD, ARGUMENT, SLOT, TIMES, 0),
    op(SUBTRACT_REGISTER, RESULT, ARGUMENT, 0, 0),
    op(SET, ARGUMENT, 0, 0, -(PAGE as i32)),
    op(SKIP_IF_BELOW, RESULT, 0, 1, SHORT_FAULT_NS),
    op(SET, ARGUMENT, 0, 0, -HUGE_PAGE),
    op(ADD_ATOMICALLY, MEMORY, ARGUMENT, 0, 0),
    op(LOAD, ARGUMENT, MEMORY, 0, 0),
    op(SKIP_IF_SIGNED_BELOW, ARGUMENT, 0, RETURN.len() as i16, 0),
];

/// A signal that the thread blocks is not sent, since the program could find it pending.
fn send(signal: i32) -> io::Result<Vec<Instruction>> {
    let send = [op(SET, ARGUMENT, 0, 0, signal), op(CALL, 0, 0, 0, SEND_SIGNAL_THREAD)];
    if signal == libc::SIGSTOP {
        return Ok(send.into());
    }
    let [blocked] = KernelTypes::read()?.offsets("task_struct", ["blocked"])?;
    let find_mask = [op(CALL, 0, 0, 0, GET_CURRENT_TASK), op(COPY, 3, RESULT, 0, 0), op(ADD, 3, 0, 0, blocked)];
    let skip_if_blocked = [
        op(SET, ARGUMENT, 0, 0, signal - 1),
        op(LOAD, RESULT, STACK, -8, 0),
        op(SHIFT_RIGHT_BY_REGISTER, RESULT, ARGUMENT, 0, 0),
        op(AND, RESULT, 0, 0, 1),
        op(SKIP_IF_EQUAL, RESULT, 0, send.len() as i16, 1),
    ];
    Ok([&find_mask[..], &read_word_or_return(0), &skip_if_blocked, &send].concat())
}

/// A result of 0 tells perf to record nothing.
const RETURN: [Instruction; 2] = [op(SET, RESULT, 0, 0, 0), op(EXIT, 0, 0, 0, 0)];

/// The program runs at each such event for as long as the descriptor is open.
fn run_at(event: u64, tid: i32, program: &OwnedFd) -> io::Result<OwnedFd> {
    const SOFTWARE: u64 = 1;
    const INHERIT: u64 = 1 << 1;
    const EXCLUDE_KERNEL: u64 = 1 << 5;
    const CLOSE_ON_EXEC: u64 = 8;
    const SET_BPF: u64 = 0x4004_2408;
    // The first version of `struct perf_event_attr`, which has 64 bytes. Its period is one event.
    let attributes = [64 << 32 | SOFTWARE, event, 1, 0, 0, INHERIT | EXCLUDE_KERNEL, 0, 0];
    // SAFETY: the kernel reads the attributes, and returns a new descriptor.
    let event = unsafe {
        OwnedFd::from_raw_fd(crate::check(libc::syscall(
            libc::SYS_perf_event_open,
            &attributes,
            tid,
            -1,
            -1,
            CLOSE_ON_EXEC,
        ))? as i32)
    };
    // SAFETY: the request takes a descriptor's number.
    crate::check(unsafe { libc::ioctl(event.as_raw_fd(), SET_BPF, program.as_raw_fd()) }.into())?;
    Ok(event)
}
