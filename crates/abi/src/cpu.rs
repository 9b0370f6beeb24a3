//! A thread's general registers and a signal's details, laid out as ptrace gives them.

use serde::{Deserialize, Serialize};

pub const PAGE: u64 = 4096;
/// The first address above a program's part of the address space.
pub const USER_END: u64 = (1 << 47) - PAGE;
/// Bytes below the stack pointer that a function may use without moving it.
pub const RED_ZONE: u64 = 128;
const SYSCALL_LEN: u64 = 2;
const NO_CALL: u64 = u64::MAX;
/// The code segment of 64-bit programs.
const LONG_MODE: u64 = 0x33;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub struct Registers {
    pub r15: u64,
    pub r14: u64,
    pub r13: u64,
    pub r12: u64,
    pub rbp: u64,
    pub rbx: u64,
    pub r11: u64,
    pub r10: u64,
    pub r9: u64,
    pub r8: u64,
    pub rax: u64,
    pub rcx: u64,
    pub rdx: u64,
    pub rsi: u64,
    pub rdi: u64,
    pub orig_rax: u64,
    pub rip: u64,
    pub cs: u64,
    pub eflags: u64,
    pub rsp: u64,
    pub ss: u64,
    pub fs_base: u64,
    pub gs_base: u64,
    pub ds: u64,
    pub es: u64,
    pub fs: u64,
    pub gs: u64,
}

impl Registers {
    /// The call that the thread is entering or leaving.
    pub fn call(&self) -> Option<u64> {
        // `syscall` keeps its return address in rcx. The kernel leaves `orig_rax` alone when it winds a thread back.
        let is_wound_back = self.rip.wrapping_add(SYSCALL_LEN) == self.rcx;
        (self.orig_rax as i32 >= 0 && !is_wound_back).then_some(u64::from(self.orig_rax as u32))
    }

    pub fn is_64_bit(&self) -> bool {
        self.cs == LONG_MODE
    }

    pub fn result(&self) -> i64 {
        self.rax as i64
    }

    pub fn args(&self) -> [u64; 6] {
        [self.rdi, self.rsi, self.rdx, self.r10, self.r8, self.r9]
    }

    pub fn set_args(&mut self, args: [u64; 6]) {
        [self.rdi, self.rsi, self.rdx, self.r10, self.r8, self.r9] = args;
    }

    /// Keeps the kernel from running or restarting the call that the thread is in.
    pub fn outside_call(self) -> Self {
        Self { orig_rax: NO_CALL, ..self }
    }

    /// Steps back to before the `syscall` instruction, so that the thread makes call `nr` anew.
    pub fn before_call(self, nr: u64) -> Self {
        Self { rip: self.rip.wrapping_sub(SYSCALL_LEN), rax: nr, ..self.outside_call() }
    }

    /// The reverse of `before_call`: steps over the `syscall` instruction, as if it had given `result`.
    pub fn after_call(self, result: i64) -> Self {
        Self { rip: self.rip.wrapping_add(SYSCALL_LEN), rax: result as u64, ..self.outside_call() }
    }

    /// Runs 64-bit code at `rip`, whatever the thread was doing.
    pub fn at(self, rip: u64) -> Self {
        const TRAP_AND_ALIGNMENT_FLAGS: u64 = 1 << 8 | 1 << 18;
        Self { rip, cs: LONG_MODE, eflags: self.eflags & !TRAP_AND_ALIGNMENT_FLAGS, ..self.outside_call() }
    }

    /// Room for `len` bytes on the thread's stack that hold nothing of the program's.
    pub fn spare_stack(&self, len: u64) -> u64 {
        self.rsp.wrapping_sub(RED_ZONE + len) & !15
    }
}

/// A `siginfo_t`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub struct SignalInfo(pub [u64; 16]);

impl SignalInfo {
    /// Where a SIGCHLD has its `si_status`.
    pub const STATUS: u64 = 24;

    pub fn from_kernel(signal: i32) -> Self {
        let mut words = [0; 16];
        (words[0], words[1]) = (signal as u64, libc::SI_KERNEL as u64);
        Self(words)
    }

    pub fn from_process(signal: i32, pid: i32, uid: u32) -> Self {
        let mut info = Self::from_kernel(signal).with(libc::SI_USER, 0);
        info.0[2] = u64::from(uid) << 32 | u64::from(pid as u32);
        info
    }

    pub fn signal(&self) -> i32 {
        self.0[0] as i32
    }

    pub fn code(&self) -> i32 {
        self.0[1] as i32
    }

    pub fn errno(&self) -> u32 {
        (self.0[0] >> 32) as u32
    }

    pub fn with(mut self, code: i32, errno: u32) -> Self {
        (self.0[0], self.0[1]) = (u64::from(errno) << 32 | self.signal() as u64, u64::from(code as u32));
        self
    }

    pub fn sender(&self) -> i32 {
        self.0[2] as i32
    }

    pub fn status(&self) -> i32 {
        self.0[Self::STATUS as usize / 8] as i32
    }

    pub fn with_status(mut self, status: i32) -> Self {
        self.0[Self::STATUS as usize / 8] = u64::from(status as u32);
        self
    }

    /// To `si_utime` and `si_stime` of a SIGCHLD.
    pub fn add_child_ticks(&mut self, user: u64, system: u64) {
        (self.0[4], self.0[5]) = (self.0[4].wrapping_add(user), self.0[5].wrapping_add(system));
    }

    pub fn address(&self) -> u64 {
        self.0[2]
    }

    /// Whether an instruction of the thread's own raised it.
    pub fn is_fault(&self) -> bool {
        use libc::{SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
        self.code() > 0 && matches!(self.signal(), SIGSEGV | SIGBUS | SIGFPE | SIGILL | SIGTRAP | SIGSYS)
    }
}

/// The bit that stands for `signal` in a mask.
pub fn signal_bit(signal: i32) -> u64 {
    1 << ((signal - 1) & 63)
}

/// A clock that counts CPU time.
#[derive(Clone, Copy, Debug)]
pub struct CpuClock {
    /// Whose time it counts; 0 for the caller's.
    pub of: i32,
    pub per_thread: bool,
    pub user_only: bool,
}

impl CpuClock {
    pub fn from_id(id: i32) -> Option<Self> {
        const DESCRIPTOR: i32 = 3;
        match id {
            libc::CLOCK_PROCESS_CPUTIME_ID => Some(Self { of: 0, per_thread: false, user_only: false }),
            libc::CLOCK_THREAD_CPUTIME_ID => Some(Self { of: 0, per_thread: true, user_only: false }),
            ..0 if id & 3 != DESCRIPTOR => {
                Some(Self { of: !(id >> 3), per_thread: id & 4 != 0, user_only: id & 3 == 1 })
            }
            _ => None,
        }
    }
}

/// Offsets in the frame that the kernel pushes for a signal handler, from the handler's first stack pointer.
pub mod frame {
    pub const RESTORER: u64 = 0;
    pub const CONTEXT: u64 = 8;
    /// The signal stack's size follows them.
    pub const STACK_FLAGS: u64 = CONTEXT + 24;
    pub const RAX: u64 = CONTEXT + 40 + 13 * 8;
    /// `rip` follows it.
    pub const RSP: u64 = CONTEXT + 40 + 15 * 8;
    pub const OLD_MASK: u64 = CONTEXT + 40 + 21 * 8;
    pub const VECTOR_STATE: u64 = CONTEXT + 40 + 23 * 8;
    pub const MASK: u64 = CONTEXT + 296;
    pub const INFO: u64 = MASK + 8;
}

/// Words as they lie in memory.
pub fn bytes_of(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

/// The whole words in `bytes`.
pub fn words_of(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks::<8>().0.iter().map(|word| u64::from_le_bytes(*word))
}
