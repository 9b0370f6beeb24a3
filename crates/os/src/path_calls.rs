//! Notes which paths a few processes use, without stopping them.
//!
//! A BPF program runs at the entry to every call on the machine, for as long as a `Recorder` lives. Notes that find no room are dropped.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::SeqCst;

use roam_abi::cpu::{PAGE, words_of};
use rustix::mm::ProtFlags;

use crate::bpf::*;
use crate::shared::SharedWords;

/// Of processes that are followed at one time.
pub const PLACES: usize = 4;
const RING_BYTES: u64 = 1 << 20;
const IS_BEING_WRITTEN: u32 = 1 << 31;
/// A note is built on the program's stack, which has no more room. It has the IDs, the call's number, `REGISTERS` and the path.
const NOTE_BYTES: i32 = 512;
const PATH_AT: i32 = 80;
/// The start and the length of the part of `pt_regs` that has the arguments, and which of its words each is.
const REGISTERS: (i32, i32) = (56, 64);
const ARGUMENTS: [usize; 6] = [7, 6, 5, 0, 2, 1];

pub struct Recorder {
    processes: SharedWords,
    consumed: SharedWords,
    /// From its second page on, the ring twice in a row.
    produced: SharedWords,
    _attachment: OwnedFd,
}

pub struct Note {
    pub pid: i32,
    pub nr: u64,
    pub args: [u64; 6],
    /// It may be cut short.
    pub path: Vec<u8>,
}

impl Recorder {
    /// For these calls, each with the index of the argument to read as a path. Only processes of that user can be followed.
    /// This and the drop can wait for the kernel.
    pub fn open(calls: &[(i64, usize)], uid: u32) -> io::Result<Self> {
        let (ring, processes) = (File::from(new_ring(RING_BYTES as u32)?), File::from(new_array(PAGE as u32)?));
        let code = [choose_call(calls), choose_process(uid, &processes)?, write_note(&ring)].concat();
        Ok(Self {
            processes: SharedWords::map(&processes, PAGE as usize)?,
            consumed: SharedWords::map(&ring, PAGE as usize)?,
            produced: SharedWords::map_part(&ring, PAGE, (PAGE + 2 * RING_BYTES) as usize, ProtFlags::READ)?,
            _attachment: attach(&load(RAW_TRACEPOINT, &code)?, c"sys_enter")?,
        })
    }

    pub fn follow(&self, pids: [i32; PLACES]) {
        (0..).step_by(8).zip(pids).for_each(|(offset, pid)| self.processes.word(offset).store(pid as u64, SeqCst));
    }

    pub fn pop(&self) -> Option<Note> {
        let consumed = self.consumed.word(0).load(SeqCst);
        let at = PAGE + consumed % RING_BYTES;
        (consumed != self.produced.word(0).load(SeqCst)).then_some(())?;
        let len = Some(self.produced.word(at).load(SeqCst) as u32).filter(|len| len & IS_BEING_WRITTEN == 0)?;
        let mut bytes = vec![0; len as usize];
        self.produced.read(at + 8, &mut bytes);
        self.consumed.word(0).store(consumed + 8 + u64::from(len).next_multiple_of(8), SeqCst);
        let mut path = bytes.split_off(PATH_AT as usize);
        path.pop();
        let words: Vec<_> = words_of(&bytes).collect();
        Some(Note { pid: (words[0] >> 32) as i32, nr: words[1], args: ARGUMENTS.map(|at| words[2 + at]), path })
    }
}

const END: [Instruction; 2] = [op(SET, RESULT, 0, 0, 0), op(EXIT, 0, 0, 0, 0)];

fn point_into_note(register: u8, offset: i32) -> [Instruction; 2] {
    [op(COPY, register, STACK, 0, 0), op(ADD, register, 0, 0, offset - NOTE_BYTES)]
}

/// Leaves the address of the registers in register 6, the call's number in 7, and the offset of its path among the registers in 8.
fn choose_call(calls: &[(i64, usize)]) -> Vec<Instruction> {
    let mut code = vec![op(LOAD, 6, 1, 0, 0), op(LOAD, 7, 1, 8, 0)];
    for (left, (nr, path)) in calls.iter().enumerate().rev() {
        code.push(op(SET, 8, 0, 0, REGISTERS.0 + 8 * ARGUMENTS[*path] as i32));
        code.push(op(SKIP_IF_EQUAL, 7, 0, (2 * left + END.len()) as i16, *nr as i32));
    }
    [&code[..], &END].concat()
}

/// Begins the note with the caller's IDs, as this process knows them.
fn choose_process(uid: u32, processes: &File) -> io::Result<Vec<Instruction>> {
    const GET_CURRENT_UID_GID: i32 = 15;
    const GET_NS_CURRENT_PID_TGID: i32 = 120;
    const LOAD_HALF: u8 = 0x61;
    const SKIP_IF_HALF_EQUAL: u8 = 0x16;
    let namespace = fs::metadata("/proc/self/ns/pid")?;
    let mut code = vec![op(CALL, 0, 0, 0, GET_CURRENT_UID_GID), op(SKIP_IF_HALF_EQUAL, RESULT, 0, 2, uid as i32)];
    code.extend(END);
    code.push(op(SET, 1, 0, 0, namespace.dev() as i32));
    code.extend([op(SET_WIDE, 2, 0, 0, namespace.ino() as i32), op(0, 0, 0, 0, (namespace.ino() >> 32) as i32)]);
    code.extend(point_into_note(3, 0));
    code.extend([op(SET, 4, 0, 0, 8), op(CALL, 0, 0, 0, GET_NS_CURRENT_PID_TGID), op(SKIP_IF_EQUAL, RESULT, 0, 2, 0)]);
    code.extend(END);
    code.push(op(LOAD_HALF, 2, STACK, 4 - NOTE_BYTES as i16, 0));
    code.extend([op(SET_WIDE, 1, ARRAYS_MEMORY, 0, processes.as_raw_fd()), op(0, 0, 0, 0, 0)]);
    for left in (0..PLACES as i16).rev() {
        code.extend([op(LOAD, 3, 1, 8 * left, 0), op(SKIP_IF_EQUAL_REGISTER, 2, 3, 2 * left + 2, 0)]);
    }
    Ok([&code[..], &END].concat())
}

fn write_note(ring: &File) -> Vec<Instruction> {
    const PROBE_READ_USER_STR: i32 = 114;
    const NO_WAKEUP: i32 = 1;
    const PATH_BYTES: i32 = NOTE_BYTES - PATH_AT;
    let mut code = vec![op(STORE, STACK, 7, 8 - NOTE_BYTES as i16, 0)];
    code.extend(point_into_note(1, 16));
    code.extend([op(SET, 2, 0, 0, REGISTERS.1), op(COPY, 3, 6, 0, 0), op(ADD, 3, 0, 0, REGISTERS.0)]);
    code.extend([op(CALL, 0, 0, 0, PROBE_READ_KERNEL), op(COPY, 3, 6, 0, 0), op(ADD_REGISTER, 3, 8, 0, 0)]);
    code.extend(read_word_or_return(0));
    code.extend(point_into_note(1, PATH_AT));
    code.extend([op(SET, 2, 0, 0, PATH_BYTES), op(LOAD, 3, STACK, -8, 0), op(CALL, 0, 0, 0, PROBE_READ_USER_STR)]);
    code.extend([op(SKIP_IF_BELOW, RESULT, 0, 1, PATH_BYTES + 1), op(SET, RESULT, 0, 0, 0)]);
    code.extend([op(SET_WIDE, 1, MAP, 0, ring.as_raw_fd()), op(0, 0, 0, 0, 0)]);
    code.extend(point_into_note(2, 0));
    code.extend([op(COPY, 3, RESULT, 0, 0), op(ADD, 3, 0, 0, PATH_AT), op(SET, 4, 0, 0, NO_WAKEUP)]);
    code.push(op(CALL, 0, 0, 0, RINGBUF_OUTPUT));
    [&code[..], &END].concat()
}
