//! An assembler for programs that only jump forward, and read the kernel's memory through a helper.

use crate::bpf::{self, Instruction, PROBE_READ_KERNEL, STACK, op};

/// The word of the stack through which reads pass.
const SCRATCH: i16 = -8;
const LOAD_INT: u8 = 0x61;

#[derive(Clone, Copy)]
pub enum Value {
    Number(i32),
    Register(u8),
}

#[derive(Clone, Copy)]
pub enum Operation {
    Add = 0x07,
    Multiply = 0x27,
    And = 0x57,
    ShiftLeft = 0x67,
    ShiftRight = 0x77,
    Set = 0xb7,
}

#[derive(Clone, Copy)]
pub enum Test {
    Is = 0x15,
    HasAnyOf = 0x45,
    IsNot = 0x55,
}

/// A jump whose target is still to come.
#[must_use]
pub struct Jump(usize, u8, Test, Value);

#[derive(Default)]
pub struct Code(Vec<Instruction>);

impl Value {
    fn in_instruction(self, code: u8, target: u8, offset: i16) -> Instruction {
        match self {
            Self::Number(number) => op(code, target, 0, offset, number),
            Self::Register(source) => op(code | 8, target, source, offset, 0),
        }
    }
}

impl Code {
    pub fn compute(&mut self, target: u8, operation: Operation, value: Value) {
        self.0.push(value.in_instruction(operation as u8, target, 0));
    }

    pub fn copy(&mut self, target: u8, source: u8) {
        self.compute(target, Operation::Set, Value::Register(source));
    }

    pub fn set(&mut self, target: u8, number: i32) {
        self.compute(target, Operation::Set, Value::Number(number));
    }

    pub fn set_to_map(&mut self, target: u8, descriptor: i32) {
        self.0.extend([op(bpf::SET_WIDE, target, bpf::MAP, 0, descriptor), op(0, 0, 0, 0, 0)]);
    }

    pub fn set_to_array(&mut self, target: u8, descriptor: i32) {
        self.0.extend([op(bpf::SET_WIDE, target, bpf::ARRAYS_MEMORY, 0, descriptor), op(0, 0, 0, 0, 0)]);
    }

    pub fn add_atomically(&mut self, address: u8, source: u8) {
        self.0.push(op(bpf::ADD_ATOMICALLY, address, source, 0, 0));
    }

    fn point(&mut self, target: u8, base: u8, offset: i32) {
        self.copy(target, base);
        self.compute(target, Operation::Add, Value::Number(offset));
    }

    pub fn point_to_local(&mut self, target: u8, local: i16) {
        self.point(target, STACK, local.into());
    }

    pub fn store_local(&mut self, local: i16, source: u8) {
        self.0.push(op(bpf::STORE, STACK, source, local, 0));
    }

    pub fn load_local(&mut self, target: u8, local: i16) {
        self.0.push(op(bpf::LOAD, target, STACK, local, 0));
    }

    /// One of a tracepoint's arguments, before the first call.
    pub fn load_argument(&mut self, target: u8, index: i16) {
        self.0.push(op(bpf::LOAD, target, 1, 8 * index, 0));
    }

    /// Memory that cannot be read gives zeros, here and below.
    pub fn read_to_local(&mut self, local: i16, len: usize, base: u8, offset: i32) {
        self.point(3, base, offset);
        self.point_to_local(1, local);
        self.set(2, len as i32);
        self.call(PROBE_READ_KERNEL);
    }

    pub fn read_word(&mut self, target: u8, base: u8, offset: i32) {
        self.read_to_local(SCRATCH, 8, base, offset);
        self.load_local(target, SCRATCH);
    }

    /// Four bytes, without a sign.
    pub fn read_int(&mut self, target: u8, base: u8, offset: i32) {
        self.read_to_local(SCRATCH, 4, base, offset);
        self.0.push(op(LOAD_INT, target, STACK, SCRATCH, 0));
    }

    pub fn call(&mut self, helper: i32) {
        self.0.push(op(bpf::CALL, 0, 0, 0, helper));
    }

    /// One that the kernel names by the ID of its type.
    pub fn call_function(&mut self, id: u32) {
        self.0.push(op(bpf::CALL, 0, 2, 0, id as i32));
    }

    pub fn jump_if(&mut self, register: u8, test: Test, value: Value) -> Jump {
        self.0.push(op(0, 0, 0, 0, 0));
        Jump(self.0.len() - 1, register, test, value)
    }

    /// Makes these jumps lead here.
    pub fn land(&mut self, jumps: impl IntoIterator<Item = Jump>) {
        for Jump(at, register, test, value) in jumps {
            self.0[at] = value.in_instruction(test as u8, register, (self.0.len() - at - 1) as i16);
        }
    }

    /// The program, which returns what is in `RESULT`.
    pub fn end(mut self) -> Vec<Instruction> {
        self.0.push(op(bpf::EXIT, 0, 0, 0, 0));
        self.0
    }
}
