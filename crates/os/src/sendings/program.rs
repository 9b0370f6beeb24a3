//! The kernel's part: a program for the tracepoint `signal_generate`, which runs with the recipient's signals locked.

use std::io;
use std::mem::offset_of;

use libc::{SIGABRT, SIGBUS, SIGCHLD, SIGCONT, SIGFPE, SIGILL, SIGKILL, SIGQUIT, SIGSEGV, SIGSTOP, SIGSYS};
use libc::{SIGTRAP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH, SIGXCPU, SIGXFSZ};
use roam_abi::cpu::signal_bit;

use super::code::Operation::{Add, And, Multiply, Set, ShiftLeft, ShiftRight};
use super::code::Test::{HasAnyOf, Is, IsNot};
use super::code::Value::{self, Number, Register};
use super::code::{Code, Jump};
use super::types::{FUNCTION, KernelTypes};
use super::{COUNT_BITS, HALT_SLOTS, Key, Kind};
use crate::bpf::{GET_CURRENT_PID_TGID, Instruction, RESULT};
use crate::brake::QUIET_SIGNAL;

type Call = libc::user_regs_struct;

const SIGNAL: u8 = 6;
const DETAILS: u8 = 7;
/// The thread that the sender has named.
const THREAD: u8 = 8;
const KEPT: u8 = 9;

const KEY: i16 = -8 - size_of::<Key>() as i16;
const COUNT: i16 = KEY - 8;
/// What became of the signal.
const OUTCOME: i16 = COUNT - 8;
const SENDERS_CALL: i16 = OUTCOME - 8;
const DROPPED: i32 = 1;
const ALREADY_PENDING: i32 = 2;

const MAP_LOOKUP_ELEM: i32 = 1;
const MAP_UPDATE_ELEM: i32 = 2;
const MAP_DELETE_ELEM: i32 = 3;
const GET_PRANDOM_U32: i32 = 7;
const GET_CURRENT_TASK_BTF: i32 = 158;
const TASK_PT_REGS: i32 = 175;

const STOPPING: [i32; 4] = [SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU];
const IGNORED: [i32; 4] = [SIGCHLD, SIGCONT, SIGURG, SIGWINCH];
/// Natively too these end no process inside the sender's call, but for SIGKILL, which ends a traced one as well.
const OTHERS: [i32; 11] =
    [SIGKILL, SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ];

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

/// It leaves all signals alone but those for the tracees of the process with this outermost PID.
pub fn on_sending(types: &KernelTypes, tracer: i32, table: i32, halts: i32) -> io::Result<Vec<Instruction>> {
    let [ptrace, parent, tgid] = types.offsets("task_struct", ["ptrace", "parent", "tgid"])?;
    let mut code = Code::default();
    for (register, index) in [(SIGNAL, 0), (DETAILS, 1), (THREAD, 2), (RESULT, 4)] {
        code.load_argument(register, index);
    }
    code.store_local(OUTCOME, RESULT);
    let mut ends = vec![code.jump_if(RESULT, HasAnyOf, Number(DROPPED))];
    code.read_int(RESULT, THREAD, ptrace);
    ends.push(code.jump_if(RESULT, Is, Number(0)));
    code.read_word(RESULT, THREAD, parent);
    code.read_int(RESULT, RESULT, tgid);
    ends.push(code.jump_if(RESULT, IsNot, Number(tracer)));
    let is_other = code.jump_if(SIGNAL, IsNot, Number(QUIET_SIGNAL));
    ends.push(code.jump_if(DETAILS, Is, Number(1)));
    code.land([is_other]);
    note_name(&mut code, types, tracer, table)?;
    note_group(&mut code, tracer, table);
    ends.extend(jump_unless_halting(&mut code, types)?);
    let is_other = jump_unless_fatal(&mut code, tracer);
    note_audience(&mut code, types, tracer, table)?;
    code.land(is_other);
    ends.extend(jump_if_blocked(&mut code, types)?);
    count_halt(&mut code, halts);
    ends.extend(jump_unless_fatal(&mut code, tracer));
    ends.push(jump_if_merged(&mut code));
    if let Ok(send) = types.id(FUNCTION, "bpf_send_signal_task") {
        trap_all_threads(&mut code, types, table, send)?;
    }
    code.land(ends);
    code.set(RESULT, 0);
    Ok(code.end())
}

fn jump_if_merged(code: &mut Code) -> Jump {
    code.load_local(RESULT, OUTCOME);
    code.jump_if(RESULT, Is, Number(ALREADY_PENDING))
}

fn call_with_key(code: &mut Code, table: i32, helper: i32) {
    code.set_to_map(1, table);
    code.point_to_local(2, KEY);
    code.point_to_local(3, COUNT);
    code.set(4, 0);
    code.call(helper);
}

fn complete_key(code: &mut Code, signal: Value, kind: Kind) {
    for (local, value) in [(KEY + 8, signal), (KEY + 16, Number(kind as i32))] {
        code.compute(RESULT, Set, value);
        code.store_local(local, RESULT);
    }
}

/// Adds one to the count of the key whose last two words are these.
fn count(code: &mut Code, table: i32, signal: Value, kind: Kind) {
    complete_key(code, signal, kind);
    call_with_key(code, table, MAP_LOOKUP_ELEM);
    let is_new = code.jump_if(RESULT, Is, Number(0));
    code.read_word(RESULT, RESULT, 0);
    code.land([is_new]);
    let has_origin = code.jump_if(RESULT, IsNot, Number(0));
    code.call(GET_PRANDOM_U32);
    code.compute(RESULT, ShiftLeft, Number(COUNT_BITS));
    code.land([has_origin]);
    code.compute(RESULT, Add, Number(1));
    code.store_local(COUNT, RESULT);
    call_with_key(code, table, MAP_UPDATE_ELEM);
}

/// Counts another's `kill` or `sigqueue` that names any thread but the first. It leaves the process's ID in the key.
fn note_name(code: &mut Code, types: &KernelTypes, tracer: i32, table: i32) -> io::Result<()> {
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
    code.read_int(RESULT, DETAILS, offset_of!(libc::siginfo_t, si_code) as i32);
    let is_kill = code.jump_if(RESULT, Is, Number(libc::SI_USER));
    // That makes `SI_QUEUE`, and no other code, overflow its four bytes.
    code.compute(RESULT, Add, Number(-libc::SI_QUEUE));
    code.compute(RESULT, ShiftRight, Number(32));
    ends.push(code.jump_if(RESULT, Is, Number(0)));
    code.land([is_kill]);
    ends.push(jump_if_merged(code));
    find_own_pid(code);
    ends.push(code.jump_if(RESULT, Is, Number(tracer)));
    store_id(code, THREAD);
    count(code, table, Register(SIGNAL), Kind::Named);
    code.land(ends);
    store_pid(code);
    Ok(())
}

/// Sets a register to the signal's bit, and spoils the second.
fn find_bit(code: &mut Code, target: u8) {
    code.copy(2, SIGNAL);
    code.compute(2, Add, Number(-1));
    code.set(target, 1);
    code.compute(target, ShiftLeft, Register(2));
}

/// Goes on for a signal that another than the tracer has sent, and whose default action natively ends all threads at once.
fn jump_unless_fatal(code: &mut Code, tracer: i32) -> [Jump; 2] {
    find_own_pid(code);
    let is_own = code.jump_if(RESULT, Is, Number(tracer));
    find_bit(code, RESULT);
    [is_own, code.jump_if(RESULT, HasAnyOf, Number(set_of(&STOPPING) | set_of(&OTHERS)))]
}

/// Goes on if the signal's action is to end or stop the process.
fn jump_unless_halting(code: &mut Code, types: &KernelTypes) -> io::Result<Vec<Jump>> {
    const ACTION_BYTES: i32 = 32;
    let [handlers] = types.offsets("task_struct", ["sighand"])?;
    let [actions] = types.offsets("sighand_struct", ["action"])?;
    find_bit(code, RESULT);
    let mut ends = vec![code.jump_if(RESULT, HasAnyOf, Number(set_of(&IGNORED)))];
    code.copy(KEPT, SIGNAL);
    code.compute(KEPT, Multiply, Number(ACTION_BYTES));
    code.read_word(RESULT, THREAD, handlers);
    code.compute(RESULT, Add, Register(KEPT));
    code.read_word(RESULT, RESULT, actions - ACTION_BYTES);
    ends.push(code.jump_if(RESULT, IsNot, Number(libc::SIG_DFL as i32)));
    Ok(ends)
}

fn jump_if_blocked(code: &mut Code, types: &KernelTypes) -> io::Result<[Jump; 2]> {
    let [group, blocked, blocked_before_wait] = types.offsets("task_struct", ["signal", "blocked", "real_blocked"])?;
    let [chosen] = types.offsets("signal_struct", ["curr_target"])?;
    let jump_if_in = |code: &mut Code, thread, mask| {
        code.read_word(RESULT, thread, mask);
        find_bit(code, 1);
        code.jump_if(RESULT, HasAnyOf, Register(1))
    };
    // If the thread that is named blocks the signal, the kernel has just chosen another.
    code.read_word(KEPT, THREAD, group);
    code.read_word(KEPT, KEPT, chosen);
    let is_passed_over = jump_if_in(code, THREAD, blocked);
    code.copy(KEPT, THREAD);
    code.land([is_passed_over]);
    Ok([blocked, blocked_before_wait].map(|mask| jump_if_in(code, KEPT, mask)))
}

fn count_halt(code: &mut Code, halts: i32) {
    code.load_local(RESULT, KEY);
    code.compute(RESULT, And, Number(HALT_SLOTS - 1));
    code.compute(RESULT, Multiply, Number(8));
    code.set_to_array(1, halts);
    code.compute(1, Add, Register(RESULT));
    code.set(RESULT, 1);
    code.add_atomically(1, RESULT);
}

fn keep_senders_call(code: &mut Code) {
    code.call(GET_CURRENT_TASK_BTF);
    code.copy(1, RESULT);
    code.call(TASK_PT_REGS);
    code.copy(KEPT, RESULT);
}

fn jump_unless_in(code: &mut Code, call: i64) -> Jump {
    code.read_int(RESULT, KEPT, offset_of!(Call, orig_rax) as i32);
    code.jump_if(RESULT, IsNot, Number(call as i32))
}

fn jump_if_kill_names_group(code: &mut Code) -> [Jump; 2] {
    code.read_int(RESULT, KEPT, offset_of!(Call, rdi) as i32);
    [code.jump_if(RESULT, Is, Number(0)), code.jump_if(RESULT, HasAnyOf, Number(i32::MIN))]
}

/// Notes whether the signal is for a whole group, unless the tracer has sent it.
fn note_group(code: &mut Code, tracer: i32, table: i32) {
    find_own_pid(code);
    let is_own = code.jump_if(RESULT, Is, Number(tracer));
    keep_senders_call(code);
    let is_other = jump_unless_in(code, libc::SYS_kill);
    let is_for_group = jump_if_kill_names_group(code);
    code.land([is_other]);
    complete_key(code, Register(SIGNAL), Kind::Group);
    call_with_key(code, table, MAP_DELETE_ELEM);
    let is_forgotten = code.jump_if(SIGNAL, Is, Register(SIGNAL));
    code.land(is_for_group);
    count(code, table, Register(SIGNAL), Kind::Group);
    code.land([is_own, is_forgotten]);
}

/// Notes whether the signal forbids a later child. For a user's signal, only the sender's call tells.
fn note_audience(code: &mut Code, types: &KernelTypes, tracer: i32, table: i32) -> io::Result<()> {
    use libc::{SYS_pidfd_send_signal, SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo, SYS_tgkill, SYS_tkill};
    const PIDFD_SIGNAL_PROCESS_GROUP: i32 = 4;
    let [parent, tgid] = types.offsets("task_struct", ["parent", "tgid"])?;
    // The kernel sends these to groups: the first for a file, and the others, without details, for a terminal.
    let mut forbidding = vec![code.jump_if(SIGNAL, Is, Number(libc::SIGIO))];
    let has_details = code.jump_if(DETAILS, HasAnyOf, Number(!1));
    forbidding.extend([libc::SIGHUP, libc::SIGINT].map(|signal| code.jump_if(SIGNAL, Is, Number(signal))));
    code.land([has_details]);

    keep_senders_call(code);
    let is_other = jump_unless_in(code, libc::SYS_kill);
    forbidding.extend(jump_if_kill_names_group(code));
    // Only a tracee's `kill` is kept from returning until its victim has ended.
    code.call(GET_CURRENT_TASK_BTF);
    code.read_word(RESULT, RESULT, parent);
    code.read_int(RESULT, RESULT, tgid);
    forbidding.push(code.jump_if(RESULT, IsNot, Number(tracer)));
    code.land([is_other]);
    let is_other = jump_unless_in(code, SYS_pidfd_send_signal);
    code.read_int(RESULT, KEPT, offset_of!(Call, r10) as i32);
    forbidding.push(code.jump_if(RESULT, HasAnyOf, Number(PIDFD_SIGNAL_PROCESS_GROUP)));
    code.land([is_other]);

    // The other calls return at once, which matters unless the victim itself has made them.
    code.read_int(RESULT, KEPT, offset_of!(Call, orig_rax) as i32);
    code.store_local(SENDERS_CALL, RESULT);
    code.read_int(KEPT, THREAD, tgid);
    find_own_pid(code);
    let is_victim = code.jump_if(RESULT, Is, Register(KEPT));
    code.load_local(RESULT, SENDERS_CALL);
    let calls = [SYS_tkill, SYS_tgkill, SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo, SYS_pidfd_send_signal];
    forbidding.extend(calls.map(|call| code.jump_if(RESULT, Is, Number(call as i32))));
    code.land([is_victim]);

    count(code, table, Number(0), Kind::AllowsChild);
    let is_counted = code.jump_if(SIGNAL, Is, Register(SIGNAL));
    code.land(forbidding);
    count(code, table, Number(0), Kind::ForbidsChild);
    code.land([is_counted]);
    Ok(())
}

/// A program can send only one signal from here, and SIGCONT is the one that makes every traced thread trap.
fn trap_all_threads(code: &mut Code, types: &KernelTypes, table: i32, send: u32) -> io::Result<()> {
    const STOPPED_EXITING_OR_UNKILLABLE: i32 = 0x1 | 0x4 | 0x40;
    let [group] = types.offsets("task_struct", ["signal"])?;
    let [threads, flags, stopping] = types.offsets("signal_struct", ["nr_threads", "flags", "group_stop_count"])?;
    let mut ends = Vec::new();
    code.read_word(KEPT, THREAD, group);
    for (field, test, number) in
        [(threads, Is, 1), (flags, HasAnyOf, STOPPED_EXITING_OR_UNKILLABLE), (stopping, IsNot, 0)]
    {
        code.read_int(RESULT, KEPT, field);
        ends.push(code.jump_if(RESULT, test, Number(number)));
    }
    count(code, table, Number(0), Kind::Fatal);
    code.copy(1, THREAD);
    [(2, SIGCONT), (3, 0), (4, 0)].into_iter().for_each(|(register, number)| code.set(register, number));
    code.call_function(send);
    code.land(ends);
    Ok(())
}
