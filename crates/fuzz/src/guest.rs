//! What the runner and the keeper, which are root, read from a program's registers and memory.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use roam_abi::cpu::Registers;
use roam_abi::table;
use roam_host::instruction::Decoded;
use roam_protocol::marshal;

use crate::links::carry_out;
use crate::memory::Stretch;
use crate::take;

/// Any call, with any arguments, that point into any memory: there and back.
pub fn call(mut input: &[u8]) -> Option<()> {
    let (nr, args, result): (u64, [u64; 6], i64) = take(&mut input)?;
    let body = Stretch::of_body(input);
    table::route(nr, &args);
    let (packet, receipt) = marshal::pack(nr, &args, table::shape(nr, &args)?, &body).ok()?;
    if packet.size() < 1 << 20 {
        let outputs = carry_out(&packet, result, input).expect("home takes what a host has packed");
        receipt.unpack(&outputs, &body);
    }
    Some(())
}

/// Any instruction that faults in shared memory.
pub fn instruction(input: &[u8]) -> Option<()> {
    let (code, mut rest) = input.split_first_chunk::<15>()?;
    let registers = take(&mut rest).unwrap_or(Registers::default());
    let registers = registers.at(registers.rip);
    let decoded = Decoded::new(code, &registers)?;
    decoded.redirected(roam_stub::layout::CODE, roam_stub::layout::SCRIPT_DATA);
    decoded.after_plain_load(registers, &code[..8]);
    decoded.is_x87();
    Some(())
}

/// A process can rewrite its vDSO. The input is a list of places and the bytes to put there.
pub fn vdso(mut input: &[u8]) -> Option<()> {
    static GENUINE: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let maps = fs::read_to_string("/proc/self/maps").expect("read the maps");
        let line = maps.lines().find(|line| line.ends_with("[vdso]")).expect("a vDSO");
        let mut bounds = line.split(['-', ' ']).map(|word| u64::from_str_radix(word, 16).expect("an address"));
        let (start, end) = (bounds.next().expect("a start"), bounds.next().expect("an end"));
        let mut bytes = vec![0; (end - start) as usize];
        File::open("/proc/self/mem").and_then(|memory| memory.read_exact_at(&mut bytes, start)).expect("read the vDSO");
        bytes
    });
    let mut bytes = GENUINE.clone();
    while let Some((at, patch)) = take::<([u8; 2], Vec<u8>)>(&mut input) {
        let at = usize::from(u16::from_le_bytes(at)) % bytes.len();
        bytes[at..].iter_mut().zip(patch).for_each(|(byte, new)| *byte = new);
    }
    roam_stub::vdso::call_site(&bytes);
    roam_stub::vdso::redirect(&mut bytes).map(drop)
}
