//! The kernel's part: a program for the tracepoint `signal_generate`, which runs with the recipient's signals locked.

use std::io;

use libc::{SIGABRT, SIGBUS, SIGCHLD, SIGCONT, SIGFPE, SIGILL, SIGKILL, SIGQUIT, SIGSEGV, SIGSTOP, SIGSYS};
use libc::{SIGTRAP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH, SIGXCPU, SIGXFSZ};
use roam_abi::cpu::signal_bit;

use super::code::Code;
use super::code::Operation::{Add, Multiply, Set, ShiftLeft, ShiftRight};
use super::code::Test::{HasAnyOf, Is, IsNot};
use super::code::Value::{self, Number, Register};
use super::types::{FUNCTION, KernelTypes};
use super::{COUNT_BITS, Key, Kind};
use crate::bpf::{GET_CURRENT_PID_TGID, Instruction, RESULT};

const SIGNAL: u8 = 6;
const DETAILS: u8 = 7;
/// The thread that the sender has named.
const THREAD: u8 = 8;
const KEPT: u8 = 9;

const KEY: i16 = -8 - size_of::<Key>() as i16;
const COUNT: i16 = KEY - 8;

const MAP_LOOKUP_ELEM: i32 = 1;
const MAP_UPDATE_ELEM: i32 = 2;
const GET_PRANDOM_U32: i32 = 7;

const STOPPING: [i32; 4] = [SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU];
/// Natively too these end no process inside the sender's call, but for SIGKILL, which ends a traced one as well.
#[rustfmt::skip]
const OTHERS: [i32; 15] = [
    SIGKILL, SIGCHLD, SIGCONT, SIGURG, SIGWINCH,
    SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ,
];

fn set_of(signals: &[i32]) -> i32 {
    signals.iter().map(|signal| signal_bit(*signal) as i32).sum()
}

fn find_own_pid(code: &mut Code) {
    code.call(GET_CURRENT_PID_TGID);
    code.compute(RESULT, ShiftRight, Number(32));
}

/// Returns its caller's PID in the outermost namespace.
pub fn own_pid() -> Vec<Instruction> {
    let mut code = Code::default();
    find_own_pid(&mut code);
    code.end()
}

/// It leaves all signals alone but those that others have queued for the tracees of the process with this outermost PID.
pub fn on_sending(types: &KernelTypes, tracer: i32, table: i32) -> io::Result<Vec<Instruction>> {
    // What became of the signal, if it was neither queued nor queued without its details.
    const NOT_QUEUED: i32 = 3;
    let [ptrace, parent, tgid] = types.offsets("task_struct", ["ptrace", "parent", "tgid"])?;
    let mut code = Code::default();
    for (register, index) in [(SIGNAL, 0), (DETAILS, 1), (THREAD, 2), (RESULT, 4)] {
        code.load_argument(register, index);
    }
    let mut ends = vec![code.jump_if(RESULT, HasAnyOf, Number(NOT_QUEUED))];
    code.read_int(RESULT, THREAD, ptrace);
    ends.push(code.jump_if(RESULT, Is, Number(0)));
    code.read_word(RESULT, THREAD, parent);
    code.read_int(RESULT, RESULT, tgid);
    ends.push(code.jump_if(RESULT, IsNot, Number(tracer)));
    find_own_pid(&mut code);
    ends.push(code.jump_if(RESULT, Is, Number(tracer)));
    note_name(&mut code, types, table)?;
    if let Ok(send) = types.id(FUNCTION, "bpf_send_signal_task") {
        trap_if_fatal(&mut code, types, table, send)?;
    }
    code.land(ends);
    code.set(RESULT, 0);
    Ok(code.end())
}

/// Adds one to the count of the key whose last two words are these.
fn count(code: &mut Code, table: i32, signal: Value, kind: Kind) {
    let call_with_key = |code: &mut Code, helper| {
        code.set_to_map(1, table);
        code.point_to_local(2, KEY);
        code.point_to_local(3, COUNT);
        code.set(4, 0);
        code.call(helper);
    };
    for (local, value) in [(KEY + 8, signal), (KEY + 16, Number(kind as i32))] {
        code.compute(RESULT, Set, value);
        code.store_local(local, RESULT);
    }
    call_with_key(code, MAP_LOOKUP_ELEM);
    let is_new = code.jump_if(RESULT, Is, Number(0));
    code.read_word(RESULT, RESULT, 0);
    code.land([is_new]);
    let has_origin = code.jump_if(RESULT, IsNot, Number(0));
    code.call(GET_PRANDOM_U32);
    code.compute(RESULT, ShiftLeft, Number(COUNT_BITS));
    code.land([has_origin]);
    code.compute(RESULT, Add, Number(1));
    code.store_local(COUNT, RESULT);
    call_with_key(code, MAP_UPDATE_ELEM);
}

/// Counts a `kill` or a `sigqueue` that names any thread but the first. It leaves the process's ID in the key.
fn note_name(code: &mut Code, types: &KernelTypes, table: i32) -> io::Result<()> {
    const UPID_BYTES: i32 = 16;
    let [parent, leader, id] = types.offsets("task_struct", ["parent", "group_leader", "thread_pid"])?;
    let [level, numbers] = types.offsets("pid", ["level", "numbers"])?;
    // A thread has a number for each level of namespaces, and the tracer knows it by that of its own.
    code.read_word(RESULT, THREAD, parent);
    code.read_word(RESULT, RESULT, id);
    code.read_int(KEPT, RESULT, level);
    code.compute(KEPT, Multiply, Number(UPID_BYTES));
    let store_id = |code: &mut Code, thread| {
        code.read_word(RESULT, thread, id);
        code.compute(RESULT, Add, Register(KEPT));
        code.read_int(RESULT, RESULT, numbers);
        code.store_local(KEY, RESULT);
    };
    let store_pid = |code: &mut Code| {
        code.read_word(RESULT, THREAD, leader);
        store_id(code, RESULT);
    };
    code.read_word(RESULT, THREAD, leader);
    // The details may be a mere 0 for `SI_USER`, or a 1 for `SI_KERNEL`.
    let mut ends = vec![code.jump_if(RESULT, Is, Register(THREAD)), code.jump_if(DETAILS, Is, Number(1))];
    code.read_int(RESULT, DETAILS, std::mem::offset_of!(libc::siginfo_t, si_code) as i32);
    let is_kill = code.jump_if(RESULT, Is, Number(libc::SI_USER));
    // That makes `SI_QUEUE`, and no other code, overflow its four bytes.
    code.compute(RESULT, Add, Number(-libc::SI_QUEUE));
    code.compute(RESULT, ShiftRight, Number(32));
    ends.push(code.jump_if(RESULT, Is, Number(0)));
    code.land([is_kill]);
    store_id(code, THREAD);
    count(code, table, Register(SIGNAL), Kind::Named);
    code.land(ends);
    store_pid(code);
    Ok(())
}

/// A program can send only one signal from here, and SIGCONT is the one that makes every traced thread trap.
fn trap_if_fatal(code: &mut Code, types: &KernelTypes, table: i32, send: u32) -> io::Result<()> {
    const ACTION_BYTES: i32 = 32;
    const STOPPED_EXITING_OR_UNKILLABLE: i32 = 0x1 | 0x4 | 0x40;
    const BIT: u8 = DETAILS;
    let [group, handlers, blocked, blocked_before_wait] =
        types.offsets("task_struct", ["signal", "sighand", "blocked", "real_blocked"])?;
    let [threads, flags, stopping, chosen] =
        types.offsets("signal_struct", ["nr_threads", "flags", "group_stop_count", "curr_target"])?;
    let [actions] = types.offsets("sighand_struct", ["action"])?;

    code.compute(SIGNAL, Add, Number(-1));
    code.set(BIT, 1);
    code.compute(BIT, ShiftLeft, Register(SIGNAL));
    let mut ends = vec![code.jump_if(BIT, HasAnyOf, Number(set_of(&STOPPING) | set_of(&OTHERS)))];
    code.compute(SIGNAL, Multiply, Number(ACTION_BYTES));
    code.read_word(RESULT, THREAD, handlers);
    code.compute(RESULT, Add, Register(SIGNAL));
    code.read_word(RESULT, RESULT, actions);
    ends.push(code.jump_if(RESULT, IsNot, Number(libc::SIG_DFL as i32)));
    code.read_word(KEPT, THREAD, group);
    for (field, test, number) in
        [(threads, Is, 1), (flags, HasAnyOf, STOPPED_EXITING_OR_UNKILLABLE), (stopping, IsNot, 0)]
    {
        code.read_int(RESULT, KEPT, field);
        ends.push(code.jump_if(RESULT, test, Number(number)));
    }
    // If the thread that is named blocks the signal, the kernel has just chosen another.
    code.read_word(KEPT, KEPT, chosen);
    code.read_word(RESULT, THREAD, blocked);
    let is_passed_over = code.jump_if(RESULT, HasAnyOf, Register(BIT));
    code.copy(KEPT, THREAD);
    code.land([is_passed_over]);
    for mask in [blocked, blocked_before_wait] {
        code.read_word(RESULT, KEPT, mask);
        ends.push(code.jump_if(RESULT, HasAnyOf, Register(BIT)));
    }

    count(code, table, Number(0), Kind::Fatal);
    code.copy(1, THREAD);
    [(2, SIGCONT), (3, 0), (4, 0)].into_iter().for_each(|(register, number)| code.set(register, number));
    code.call_function(send);
    code.land(ends);
    Ok(())
}
