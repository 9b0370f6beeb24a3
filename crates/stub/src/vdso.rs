//! The vDSO that a body gets: a copy of home's whose entry points jump to the stub.

use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSymbol};
use roam_abi::cpu::Registers;

use crate::code;

/// Where each of the functions below starts in a vDSO; 0 for one that it lacks.
pub type Entries = [u64; 6];

const JUMP_LEN: u64 = 12;
/// The three instructions with which each stand-in saves its arguments.
const PROLOGUE_LEN: u64 = 15;
/// `syscall; ret`
const CALL_AND_RETURN: &[u8] = b"\x0f\x05\xc3";

fn functions() -> [(&'static str, u64); 6] {
    [
        ("__vdso_clock_gettime", code::clock_gettime()),
        ("__vdso_gettimeofday", code::gettimeofday()),
        ("__vdso_time", code::time()),
        ("__vdso_clock_getres", code::clock_getres()),
        ("__vdso_getcpu", code::getcpu()),
        ("__vdso_getrandom", code::getrandom()),
    ]
}

/// Redirects a copy of the vDSO. Returns `None` if it does not look like one.
pub fn redirect(vdso: &mut [u8]) -> Option<Entries> {
    let file = ElfFile64::<Endianness>::parse(&*vdso).ok()?;
    let find = |name| file.dynamic_symbols().find(|symbol| symbol.name() == Ok(name));
    let entries = functions().map(|(name, _)| find(name).map_or(0, |symbol| symbol.address()));
    for (entry, (_, target)) in entries.into_iter().zip(functions()).filter(|(entry, _)| *entry != 0) {
        // Functions are 16 bytes apart at least, so the jump overwrites no other.
        entry.is_multiple_of(16).then_some(())?;
        let jump = [b"\x48\xb8".as_slice(), &target.to_le_bytes(), b"\xff\xe0"].concat(); // mov rax, target; jmp rax
        vdso.get_mut(entry as usize..(entry + JUMP_LEN) as usize)?.copy_from_slice(&jump);
    }
    Some(entries)
}

/// The entry point that does what this call from the vsyscall page does.
pub fn entry_for(entries: &Entries, nr: u64) -> Option<u64> {
    let index = match nr as i64 {
        libc::SYS_gettimeofday => 1,
        libc::SYS_time => 2,
        libc::SYS_getcpu => 4,
        _ => return None,
    };
    Some(entries[index]).filter(|entry| *entry != 0)
}

/// The length of a vDSO's file, which ends with its table of sections. The rest of its last page is padding.
pub fn used_len(vdso: &[u8]) -> Option<usize> {
    let file = ElfFile64::<Endianness>::parse(vdso).ok()?;
    let (header, endian) = (file.elf_header(), file.endian());
    let table_len = u64::from(header.e_shnum.get(endian)) * u64::from(header.e_shentsize.get(endian));
    let ends =
        file.elf_program_headers().iter().map(|it| it.p_vaddr.get(endian).saturating_add(it.p_memsz.get(endian)));
    Some(ends.fold(header.e_shoff.get(endian).saturating_add(table_len), u64::max) as usize)
        .filter(|len| *len <= vdso.len())
}

/// The offset of a `syscall` instruction, which is all that a tracer needs to make a process do anything.
pub fn call_site(vdso: &[u8]) -> Option<u64> {
    vdso.windows(2).position(|bytes| bytes == b"\x0f\x05").map(|offset| offset as u64)
}

/// Whether a thread that was interrupted at this address at home would find other instructions there on a host.
pub fn is_inside_jump(address: u64, vdso: u64, entries: &Entries) -> bool {
    jump_at(address, vdso, entries).is_some_and(|entry| entry != address)
}

/// The entry point whose jump covers this address.
fn jump_at(address: u64, vdso: u64, entries: &Entries) -> Option<u64> {
    let mut starts = entries.iter().filter(|entry| **entry != 0).map(|entry| vdso.wrapping_add(*entry));
    starts.find(|entry| address.wrapping_sub(*entry) < JUMP_LEN)
}

/// Takes a thread that is inside a stand-in back to the vDSO's entry point, which means the same on every node.
/// One that has had its answer from the runner, or has noted it on the tape, returns instead: that answer may be in a log, and a replay would use it.
/// `read` gives the three words at an address of the thread's.
pub fn undo<E>(
    registers: Registers,
    vdso: u64,
    entries: &Entries,
    read: impl Fn(u64) -> Result<[u64; 3], E>,
) -> Result<Registers, E> {
    let rip = registers.rip;
    if let Some(entry) = jump_at(rip, vdso, entries) {
        return Ok(Registers { rip: entry, ..registers });
    }
    if !(code::clock_gettime()..code::functions_end()).contains(&rip) {
        return Ok(registers);
    }
    if rip == code::taped() || read(rip - 2)?[0].to_le_bytes().starts_with(CALL_AND_RETURN) {
        return Ok(Registers { rip: read(registers.rsp)?[0], rsp: registers.rsp.wrapping_add(8), ..registers });
    }
    let index = match rip {
        _ if rip >= code::time_tail() => 2,
        _ if rip >= code::gettimeofday_tail() => 1,
        _ if rip >= code::clock_gettime_tail() => 0,
        _ => functions().iter().rposition(|(_, start)| *start <= rip).unwrap_or(0),
    };
    let mut undone = Registers { rip: vdso.wrapping_add(entries[index]), ..registers };
    if rip >= functions()[index].1 + PROLOGUE_LEN {
        [undone.rcx, undone.rsi, undone.rdi] = read(registers.rsp.wrapping_sub(24))?;
    }
    Ok(undone)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::CODE;

    #[test]
    fn a_call_that_has_been_answered_is_not_made_again() {
        const STACK: u64 = 0x7000;
        const CALLER: u64 = 0x1234;
        let read = |address: u64| match address.checked_sub(CODE) {
            Some(offset) => code::bytes()[offset as usize..][..8].try_into().map(|it| [u64::from_le_bytes(it); 3]),
            None => Ok([CALLER; 3]),
        };
        let leave = |rip| {
            let left = undo(Registers { rip, rsp: STACK, ..Registers::default() }, 0, &[0x10; 6], read).unwrap();
            (left.rip, left.rsp)
        };
        // After `mov eax, nr`, and after `syscall`.
        assert_eq!(leave(code::clock_gettime_tail() + 5), (0x10, STACK));
        assert_eq!(leave(code::clock_gettime_tail() + 7), (CALLER, STACK + 8));
    }
}
