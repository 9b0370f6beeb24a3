//! The stub as a program of its own: what a sandbox runs first.

use roam_abi::cpu::{PAGE, bytes_of};

use crate::code;
use crate::layout::{CODE, SCRIPT, tape};

pub fn program() -> Vec<u8> {
    const IDENTITY: u64 = u64::from_le_bytes(*b"\x7fELF\x02\x01\x01\0");
    const EXECUTABLE_FOR_X86_64: u64 = 2 | 62 << 16 | 1 << 32;
    const LOAD: u64 = 1;
    const STACK: u64 = 0x6474_e551;
    const READ_EXECUTE: u64 = 5 << 32;
    const READ_WRITE: u64 = 6 << 32;
    let len = code::bytes().len() as u64;
    let header = [IDENTITY, 0, EXECUTABLE_FOR_X86_64, code::halt(), 64, 0, 64 << 32 | 56 << 48, 3];
    let segments = [
        [LOAD | READ_EXECUTE, PAGE, CODE, CODE, len, len, PAGE],
        [LOAD | READ_WRITE, 0, SCRIPT.start, SCRIPT.start, 0, tape::ADDRESS + tape::LEN - SCRIPT.start, PAGE],
        [STACK | READ_WRITE, 0, 0, 0, 0, 0, 16],
    ];
    let mut file = [bytes_of(&header), bytes_of(segments.as_flattened())].concat();
    file.resize(PAGE as usize, 0);
    file.extend_from_slice(code::bytes());
    file
}
