//! What this machine's CPU offers to programs.

use std::arch::x86_64::{__cpuid_count, _xgetbv};
use std::sync::LazyLock;

/// The request of `arch_prctl` that lets CPUID run, or with 0 makes it fault until the next exec.
pub const ARCH_SET_CPUID: u64 = 0x1012;

/// The kinds of register that XSAVE stores here, and the size of its area. Asked once: a hypervisor makes CPUID slow.
pub static XSAVE: LazyLock<(u64, usize)> = LazyLock::new(|| {
    const OSXSAVE: u32 = 1 << 27;
    if cpuid(1, 0)[2] & OSXSAVE == 0 {
        return (0, 0);
    }
    // SAFETY: OSXSAVE says that the kernel has enabled the instruction.
    (unsafe { _xgetbv(0) }, cpuid(0xd, 0)[1] as usize)
});

pub fn cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    let answer = __cpuid_count(leaf, subleaf);
    [answer.eax, answer.ebx, answer.ecx, answer.edx]
}

pub fn can_fault_cpuid() -> bool {
    // SAFETY: the arguments are numbers, and ask for what is so already.
    unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1) == 0 }
}
