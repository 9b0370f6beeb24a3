//! What the few small BPF programs have in common: their instructions, and the requests that load and run them.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use crate::credentials::Privilege;

/// The kernel's `struct bpf_insn`: an operation, its destination and source registers, an offset and a constant.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Instruction(u8, u8, i16, i32);

pub const fn op(code: u8, to: u8, from: u8, offset: i16, constant: i32) -> Instruction {
    Instruction(code, from << 4 | to, offset, constant)
}

pub const SET: u8 = 0xb7;
pub const COPY: u8 = 0xbf;
pub const ADD: u8 = 0x07;
pub const ADD_REGISTER: u8 = 0x0f;
pub const SUBTRACT_REGISTER: u8 = 0x1f;
pub const AND: u8 = 0x57;
pub const MULTIPLY: u8 = 0x27;
pub const SHIFT_RIGHT_BY_REGISTER: u8 = 0x7f;
pub const LOAD: u8 = 0x79;
pub const STORE: u8 = 0x7b;
pub const ADD_ATOMICALLY: u8 = 0xdb;
/// Takes two instructions. Its source says what it gives: a number, a map, or the address of an array's memory.
pub const SET_WIDE: u8 = 0x18;
pub const MAP: u8 = 1;
pub const ARRAYS_MEMORY: u8 = 2;
pub const SKIP_IF_EQUAL: u8 = 0x15;
pub const SKIP_IF_EQUAL_REGISTER: u8 = 0x1d;
pub const SKIP_IF_BELOW: u8 = 0xa5;
pub const SKIP_IF_SIGNED_BELOW: u8 = 0xc5;
pub const CALL: u8 = 0x85;
pub const EXIT: u8 = 0x95;

pub const KTIME_GET_NS: i32 = 5;
pub const GET_CURRENT_PID_TGID: i32 = 14;
pub const GET_CURRENT_TASK: i32 = 35;
pub const PROBE_READ_KERNEL: i32 = 113;
pub const SEND_SIGNAL_THREAD: i32 = 117;
pub const RINGBUF_OUTPUT: i32 = 130;

/// Register 0 has the result of a call, and 1 to 5 its arguments. Calls leave 6 to 9 alone.
pub const RESULT: u8 = 0;
pub const STACK: u8 = 10;

/// Kinds of programs.
pub const FOR_PERF_EVENT: u32 = 7;
pub const RAW_TRACEPOINT: u32 = 17;

const MAP_CREATE: u32 = 0;
pub const PROG_LOAD: u32 = 5;
const PROG_TEST_RUN: u32 = 10;
pub const RAW_TRACEPOINT_OPEN: u32 = 17;
pub const BTF_LOAD: u32 = 18;

/// Copies the kernel's word at the address in register 3 to the top of the stack, or else ends the program with `failure`.
pub const fn read_word_or_return(failure: i32) -> [Instruction; 7] {
    [
        op(COPY, 1, STACK, 0, 0),
        op(ADD, 1, 0, 0, -8),
        op(SET, 2, 0, 0, 8),
        op(CALL, 0, 0, 0, PROBE_READ_KERNEL),
        op(SKIP_IF_EQUAL, RESULT, 0, 2, 0),
        op(SET, RESULT, 0, 0, failure),
        op(EXIT, 0, 0, 0, 0),
    ]
}

/// One element of so many bytes, which can be mapped.
pub fn new_array(bytes: u32) -> io::Result<OwnedFd> {
    const ARRAY: u32 = 2;
    const MAPPABLE: u32 = 1 << 10;
    new_map([ARRAY, size_of::<u32>() as u32, bytes, 1, MAPPABLE])
}

/// `bytes` is a power of two.
pub fn new_ring(bytes: u32) -> io::Result<OwnedFd> {
    const RINGBUF: u32 = 27;
    new_map([RINGBUF, 0, 0, bytes, 0])
}

/// Its kind, the sizes of a key and of a value, its length and its flags.
pub fn new_map(attributes: [u32; 5]) -> io::Result<OwnedFd> {
    let mut request = Request::new();
    request.0[..attributes.len()].copy_from_slice(&attributes);
    request.open(MAP_CREATE)
}

pub fn load(kind: u32, code: &[Instruction]) -> io::Result<OwnedFd> {
    Request::for_program(kind, code).open(PROG_LOAD)
}

/// The program runs at that tracepoint, on the whole machine, for as long as the new descriptor is open.
pub fn attach(program: &OwnedFd, tracepoint: &std::ffi::CStr) -> io::Result<OwnedFd> {
    let mut request = Request::new();
    request.address(0, tracepoint); // name
    request.number(8, program.as_raw_fd() as u32); // prog_fd
    request.open(RAW_TRACEPOINT_OPEN)
}

/// Runs a program for a raw tracepoint once, on the calling thread.
pub fn run(program: &OwnedFd, argument: u64) -> io::Result<i32> {
    let mut request = Request::new();
    request.number(0, program.as_raw_fd() as u32); // prog_fd
    request.number(40, size_of::<u64>() as u32); // ctx_size_in
    request.address(48, &argument); // ctx_in
    request.make(PROG_TEST_RUN).map(|_| request.0[1] as i32)
}

/// A `union bpf_attr`. Its fields go by their offsets.
pub struct Request([u32; 36]);

impl Request {
    pub fn new() -> Self {
        Self([0; _])
    }

    pub fn for_program(kind: u32, code: &[Instruction]) -> Self {
        let mut request = Self::new();
        request.number(0, kind); // prog_type
        request.number(4, code.len() as u32); // insn_cnt
        request.address(8, code); // insns
        // The kernel lets only programs with a licence that it knows read its memory.
        request.address(16, c"Dual MIT/GPL"); // license
        request
    }

    pub fn number(&mut self, offset: usize, number: u32) {
        self.0[offset / 4] = number;
    }

    pub fn address<T: ?Sized>(&mut self, offset: usize, input: &T) {
        let address = std::ptr::from_ref(input).cast::<u8>().expose_provenance();
        self.number(offset, address as u32);
        self.number(offset + 4, (address >> 32) as u32);
    }

    pub fn make(&mut self, command: u32) -> io::Result<i64> {
        // SAFETY: the kernel writes only to the request, and for a look-up to the plain numbers of the value that it names.
        crate::check(unsafe { libc::syscall(libc::SYS_bpf, command, self.0.as_mut_ptr(), size_of_val(&self.0)) })
    }

    pub fn open(&mut self, command: u32) -> io::Result<OwnedFd> {
        loop {
            match Privilege::LoadBpf.exercise(|| self.make(command)) {
                // A signal has come while the program was being checked.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                // SAFETY: the commands that load something return a new descriptor.
                made => return made.map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor as i32) }),
            }
        }
    }
}
