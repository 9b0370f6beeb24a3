//! What this machine's CPU offers to programs.

use std::arch::x86_64::__cpuid_count;

/// The CPUID words that programs choose their code by, and the size of the XSAVE area.
/// Two machines on which these are equal can run each other's processes.
pub fn features() -> [u32; 8] {
    // Bits that tell of the machine around the CPU, not of instructions: monitor, x2apic, deadline timer and the like.
    const BASIC: u32 = 0x7ed8_3203;
    const STRUCTURED: [u32; 3] = [0xfdaf_0b39, 0x1a41_5f72, 0x03c0_410c];
    const EXTENDED: u32 = 0x0021_0961;
    let (basic, structured, xsave) = (__cpuid_count(1, 0), __cpuid_count(7, 0), __cpuid_count(0xd, 0));
    [
        __cpuid_count(0, 0).ebx,
        basic.ecx & BASIC,
        structured.ebx & STRUCTURED[0],
        structured.ecx & STRUCTURED[1],
        structured.edx & STRUCTURED[2],
        __cpuid_count(7, 1).eax & 0x0080_0037,
        __cpuid_count(0x8000_0001, 0).ecx & EXTENDED,
        xsave.ebx,
    ]
}
