//! Stops a tracee only when it has opened a file of counters under /proc, where a filter has to stop it at every open.
//!
//! A BPF program on the security hook for opens queues [`SIGNAL`] for the thread, which the tracer swallows.
//!
//! It is off unless the keeper has `ROAM_UNWATCHED_OPENS` in its environment. It spares a shell script most of its stops, but a
//! thread that blocks the signal, which takes a raw system call, reads counters that lack the time spent away. Nor does it check that
//! the kernel calls such programs. Turn it on to measure (journal/cheap-births.md).

#[allow(dead_code)]
mod code;
#[allow(dead_code)]
mod types;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::LazyLock;

use self::code::Operation::ShiftRight;
use self::code::Test::{HasAnyOf, Is, IsNot};
use self::code::{Code, Value::Number};
use self::types::{FUNCTION, KernelTypes};
use crate::bpf::{self, *};
use crate::tracee::Tracee;

/// It queues, so it merges with none of the program's. C libraries keep it for themselves, and let nobody block it.
const SIGNAL: i32 = 33;

pub fn are_reported() -> bool {
    static HOOK: LazyLock<Option<OwnedFd>> = LazyLock::new(|| {
        std::env::var_os("ROAM_UNWATCHED_OPENS")
            .and_then(|_| attach().inspect_err(|error| eprintln!("no hook for opens: {error}")).ok())
    });
    HOOK.is_some()
}

/// For a thread that has stopped for this signal.
pub fn is_report(thread: &Tracee, signal: i32) -> bool {
    signal == SIGNAL && thread.signal_info().is_ok_and(|info| info.code() == libc::SI_KERNEL)
}

fn attach() -> io::Result<OwnedFd> {
    const FOR_SECURITY_HOOK: u32 = 29;
    const LSM_MAC: u32 = 27;
    let types = KernelTypes::read()?;
    let code = program(&types, own_pid()?)?;
    let mut request = Request::for_program(FOR_SECURITY_HOOK, &code);
    request.number(68, LSM_MAC); // expected_attach_type
    request.number(108, types.id(FUNCTION, "bpf_lsm_file_open")?); // attach_btf_id
    let (program, mut request) = (request.open(PROG_LOAD)?, Request::new());
    request.number(8, program.as_raw_fd() as u32); // prog_fd
    request.open(RAW_TRACEPOINT_OPEN)
}

/// In the outermost namespace.
fn own_pid() -> io::Result<i32> {
    let mut code = Code::default();
    code.call(GET_CURRENT_PID_TGID);
    code.compute(RESULT, ShiftRight, Number(32));
    bpf::run(&load(RAW_TRACEPOINT, &code.end())?, 0)
}

fn program(types: &KernelTypes, tracer: i32) -> io::Result<Vec<Instruction>> {
    const FILE: u8 = 6;
    const THREAD: u8 = 7;
    let [ptrace, parent, tgid, blocked] = types.offsets("task_struct", ["ptrace", "parent", "tgid", "blocked"])?;
    let ([path], [entry]) = (types.offsets("file", ["f_path"])?, types.offsets("path", ["dentry"])?);
    let [system, name] = types.offsets("dentry", ["d_sb", "d_name"])?;
    let ([magic], [len, text]) = (types.offsets("super_block", ["s_magic"])?, types.offsets("qstr", ["len", "name"])?);
    let mut code = Code::default();
    code.load_argument(FILE, 0);
    code.read_word(FILE, FILE, path + entry);
    code.read_word(RESULT, FILE, system);
    code.read_int(RESULT, RESULT, magic);
    let mut ends = vec![code.jump_if(RESULT, IsNot, Number(libc::PROC_SUPER_MAGIC as i32))];
    code.call(GET_CURRENT_TASK);
    code.copy(THREAD, RESULT);
    code.read_int(RESULT, THREAD, ptrace);
    ends.push(code.jump_if(RESULT, Is, Number(0)));
    code.read_word(RESULT, THREAD, parent);
    code.read_int(RESULT, RESULT, tgid);
    ends.push(code.jump_if(RESULT, IsNot, Number(tracer)));
    code.read_int(RESULT, THREAD, blocked + 4);
    ends.push(code.jump_if(RESULT, HasAnyOf, Number(1 << (SIGNAL - 33))));

    // `io`, `stat`, `status` and `schedstat`. A few others cost a needless stop.
    code.read_int(RESULT, FILE, name + len);
    let mut wanted = vec![code.jump_if(RESULT, Is, Number(2))];
    code.read_word(RESULT, FILE, name + text);
    code.read_int(RESULT, RESULT, 0);
    wanted.push(code.jump_if(RESULT, Is, Number(i32::from_ne_bytes(*b"stat"))));
    ends.push(code.jump_if(RESULT, IsNot, Number(i32::from_ne_bytes(*b"sche"))));
    code.land(wanted);
    code.set(1, SIGNAL);
    code.call(SEND_SIGNAL_THREAD);
    code.land(ends);
    code.set(RESULT, 0);
    Ok(code.end())
}
