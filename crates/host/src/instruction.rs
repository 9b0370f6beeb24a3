//! What an instruction that has met shared memory does to it, as far as decoding can tell.

use std::ops::Range;

use iced_x86::{
    CpuidFeature, Decoder, DecoderOptions, Encoder, FlowControl, Instruction, InstructionInfoFactory, Mnemonic,
    OpAccess, OpKind, Register,
};
use roam_abi::cpu::Registers;
use roam_os::tracee::Tracee;
use roam_protocol::access::Change;

const LONGEST: usize = 15;
/// A whole vector register.
pub const WIDEST: u64 = 64;
const CARRY: u64 = 1;
const BACKWARDS: u64 = 1 << 10;

#[derive(Clone)]
pub struct Decoded {
    instruction: Instruction,
    pub effect: Effect,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    Load(Range<u64>),
    /// What it stores, and into which of these bytes, shows only when it runs.
    Store(Range<u64>),
    /// Stores a known number, and does nothing else.
    Set(Range<u64>, u64),
    /// Reads and writes. The change is as if the operand were the low end of a word.
    Modify(Range<u64>, Change),
    /// `movs` and `stos`: `count` items of `size` bytes go to `rdi`, from `rsi` unless they are all `fill`.
    String {
        size: u64,
        count: u64,
        fill: Option<u64>,
    },
}

impl Decoded {
    /// `None` for whatever is not understood.
    pub fn new(code: &[u8], registers: &Registers) -> Option<Self> {
        let instruction = Decoder::with_ip(64, code, registers.rip, DecoderOptions::NONE).decode();
        let is_plain = instruction.flow_control() == FlowControl::Next && registers.cs == registers.at(0).cs;
        let effect = match () {
            () if !is_plain || instruction.is_vsib() => None,
            () if instruction.is_string_instruction() => string(&instruction, registers),
            () => operand(&instruction, registers),
        };
        Some(Self { instruction, effect: effect? })
    }

    pub fn at(thread: &Tracee, registers: &Registers) -> Option<Self> {
        Self::new(&code_at(thread, registers.rip), registers)
    }

    pub fn next_rip(&self) -> u64 {
        self.instruction.next_ip()
    }

    pub fn repeats(&self) -> bool {
        self.instruction.has_rep_prefix()
    }

    /// The x87 has the only stores that change registers.
    pub fn is_x87(&self) -> bool {
        use CpuidFeature::{FPU, FPU287, FPU387};
        self.instruction.cpuid_features().iter().any(|feature| matches!(feature, FPU | FPU287 | FPU387))
    }

    /// The same instruction, to be run at `rip`, with its operand at `address`.
    pub fn redirected(&self, rip: u64, address: u64) -> Option<Vec<u8>> {
        let (mut instruction, mut encoder) = (self.instruction, Encoder::new(64));
        instruction.set_segment_prefix(Register::None);
        instruction.set_memory_base(Register::RIP);
        instruction.set_memory_index(Register::None);
        instruction.set_memory_index_scale(1);
        instruction.set_memory_displ_size(8);
        instruction.set_memory_displacement64(address);
        encoder.encode(&instruction, rip).ok().map(|_| encoder.take_buffer())
    }

    /// The registers after a load of these bytes, if it is one so simple that it need not be run.
    pub fn after_plain_load(&self, mut registers: Registers, bytes: &[u8]) -> Option<Registers> {
        let target = self.instruction.op0_register();
        if !matches!(self.instruction.mnemonic(), Mnemonic::Mov | Mnemonic::Movzx) || target.size() < 4 {
            return None;
        }
        *place(&mut registers, target)? = bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte));
        Some(Registers { rip: self.next_rip(), ..registers })
    }

    /// The registers after a `cmpxchg` that has found what it expected.
    pub fn after_exchange(&self, registers: Registers) -> Registers {
        const ARITHMETIC_FLAGS: u64 = 0x8d5;
        const ZERO_AND_PARITY: u64 = 0x44;
        Registers { rip: self.next_rip(), eflags: registers.eflags & !ARITHMETIC_FLAGS | ZERO_AND_PARITY, ..registers }
    }
}

pub fn name(thread: &Tracee, rip: u64) -> String {
    format!("{:?}", Decoder::new(64, &code_at(thread, rip), DecoderOptions::NONE).decode().mnemonic()).to_lowercase()
}

fn code_at(thread: &Tracee, rip: u64) -> Vec<u8> {
    let mut code = [0; LONGEST];
    let len = thread.read_some(rip, &mut code);
    code[..len].to_vec()
}

fn string(instruction: &Instruction, registers: &Registers) -> Option<Effect> {
    let fill = match (instruction.op0_kind(), instruction.op1_kind()) {
        (OpKind::MemoryESRDI, OpKind::MemorySegRSI) => None,
        (OpKind::MemoryESRDI, OpKind::Register) if instruction.op1_register() != Register::DX => Some(registers.rax),
        _ => return None,
    };
    // `scas` names its register first, and `cmps` its source, so neither gets here.
    let is_plain = registers.eflags & BACKWARDS == 0 && !instruction.has_segment_prefix();
    let count = if instruction.has_rep_prefix() { registers.rcx } else { 1 };
    let size = instruction.memory_size().size() as u64;
    (is_plain && !instruction.has_repne_prefix()).then_some(Effect::String { size, count, fill })
}

fn operand(instruction: &Instruction, registers: &Registers) -> Option<Effect> {
    let index = (0..instruction.op_count()).find(|index| instruction.op_kind(*index) == OpKind::Memory)?;
    let address = instruction.virtual_address(index, 0, |register, _, _| value_of(registers, register))?;
    let len = instruction.memory_size().size() as u64;
    let (mut factory, mnemonic) = (InstructionInfoFactory::new(), instruction.mnemonic());
    let (info, range) = (factory.info(instruction), address..address.checked_add(len)?);
    if !(1..=WIDEST).contains(&len) || info.used_memory().len() != 1 && mnemonic != Mnemonic::Push {
        return None;
    }
    let other = || match instruction.op1_kind() {
        OpKind::Register if instruction.op1_register().is_segment_register() => None,
        OpKind::Register => value_of(registers, instruction.op1_register()),
        _ => instruction.try_immediate(1).ok(),
    };
    // A bit's number in a register can reach past the operand.
    let tests_bit = matches!(mnemonic, Mnemonic::Bt | Mnemonic::Bts | Mnemonic::Btr | Mnemonic::Btc);
    if tests_bit && other()? >= 8 * len {
        return None;
    }
    match info.op_access(index) {
        OpAccess::Read | OpAccess::CondRead => Some(Effect::Load(range)),
        OpAccess::Write if mnemonic == Mnemonic::Mov => Some(Effect::Set(range, other()?)),
        OpAccess::Write | OpAccess::CondWrite => Some(Effect::Store(range)),
        _ => Some(Effect::Modify(range, change(mnemonic, other, registers)?)),
    }
}

/// Every instruction that can be locked is here, except the two that exchange double words.
fn change(mnemonic: Mnemonic, other: impl Fn() -> Option<u64>, registers: &Registers) -> Option<Change> {
    const ALL: u64 = u64::MAX;
    let carry = registers.eflags & CARRY;
    let (keep, flip, add) = match mnemonic {
        Mnemonic::Xchg | Mnemonic::Cmpxchg => (0, other()?, 0),
        Mnemonic::Add | Mnemonic::Xadd => (ALL, 0, other()?),
        Mnemonic::Adc => (ALL, 0, other()?.wrapping_add(carry)),
        Mnemonic::Sub => (ALL, 0, other()?.wrapping_neg()),
        Mnemonic::Sbb => (ALL, 0, other()?.wrapping_add(carry).wrapping_neg()),
        Mnemonic::Inc => (ALL, 0, 1),
        Mnemonic::Dec => (ALL, 0, ALL),
        Mnemonic::Neg => (ALL, ALL, 1),
        Mnemonic::Not => (ALL, ALL, 0),
        Mnemonic::And => (other()?, 0, 0),
        Mnemonic::Or => (!other()?, other()?, 0),
        Mnemonic::Xor => (ALL, other()?, 0),
        Mnemonic::Bts => (!(1 << other()?), 1 << other()?, 0),
        Mnemonic::Btr => (!(1 << other()?), 0, 0),
        Mnemonic::Btc => (ALL, 1 << other()?, 0),
        _ => return None,
    };
    let expected = (mnemonic == Mnemonic::Cmpxchg).then_some(registers.rax);
    Some(Change { address: 0, bits: ALL, keep, flip, add, expected })
}

/// For a segment register, its base.
fn value_of(registers: &Registers, register: Register) -> Option<u64> {
    let shift = match register {
        Register::FS => return Some(registers.fs_base),
        Register::GS => return Some(registers.gs_base),
        Register::CS | Register::DS | Register::ES | Register::SS => return Some(0),
        Register::AH | Register::BH | Register::CH | Register::DH => 8,
        _ => 0,
    };
    let whole = *place(&mut { *registers }, register)?;
    Some(whole >> shift & u64::MAX >> (64 - 8 * register.size()))
}

/// The general register of which `register` is a part.
fn place(registers: &mut Registers, register: Register) -> Option<&mut u64> {
    let Registers { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15, .. } = registers;
    let in_order = [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15];
    in_order.into_iter().nth(register.is_gpr().then(|| register.full_register().number())?)
}
