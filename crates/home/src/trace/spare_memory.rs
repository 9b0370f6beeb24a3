//! Room for the changed arguments of a resumed call, in a process that may have no page of roam's.
//!
//! The bytes below the stack may be past the end of a coroutine's, and so be another thread's. But the vDSO's last page has a
//! rest that belongs to nothing. A tracer can write there as it sets a breakpoint, and the kernel can read it.

use roam_abi::cpu::{PAGE, Registers, bytes_of};
use roam_os::maps::{Index, Region};
use roam_os::procfs;
use roam_os::tracee::Tracee;
use roam_stub::layout::ZONE;
use roam_stub::vdso;

/// That rest is used in cells of this size. One that is taken ends in a word that is not zero.
const CELL_WORDS: usize = 4;
const CELL_BYTES: usize = 8 * CELL_WORDS;

/// What one call has taken.
#[derive(Default)]
pub struct Borrowed {
    cells: Vec<u64>,
    /// With the bytes that were there before.
    below_stack: Vec<(u64, Vec<u8>)>,
    replaced: Vec<(u64, Vec<u8>)>,
}

impl Borrowed {
    /// Room below the thread's red zone.
    fn stack(&mut self, thread: &Tracee, registers: &Registers, len: usize) -> u64 {
        let address = registers.spare_stack((len + self.stack_bytes()) as u64);
        self.below_stack.push((address, thread.read(address, len).unwrap_or_default()));
        address
    }

    fn stack_bytes(&self) -> usize {
        self.below_stack.iter().map(|(_, bytes)| bytes.len()).sum()
    }

    /// Puts words where the kernel can read them, and returns their address.
    pub fn constant(&mut self, thread: &Tracee, registers: &Registers, words: [u64; CELL_WORDS - 1]) -> Option<u64> {
        // A deputy's stack is roam's own.
        if let Some(cell) = (!ZONE.contains(&registers.rsp)).then(|| free_cell(thread)).flatten()
            && thread.poke(cell, &[bytes_of(&words), bytes_of(&[1])].concat()).is_ok()
        {
            self.cells.push(cell);
            return Some(cell);
        }
        let address = self.stack(thread, registers, CELL_BYTES);
        thread.write_words(address, &words).ok().map(|()| address)
    }

    /// Changes a part of what the program has handed to the call.
    pub fn replace(&mut self, thread: &Tracee, address: u64, bytes: &[u8]) -> Option<()> {
        self.replaced.push((address, thread.peek(address, bytes.len()).ok()?));
        thread.poke(address, bytes).ok()
    }

    pub fn give_back(&self, thread: &Tracee) {
        for (address, bytes) in &self.replaced {
            let _ = thread.poke(*address, bytes);
        }
        for cell in &self.cells {
            let _ = thread.poke(*cell, &[0; CELL_BYTES]);
        }
        for (address, bytes) in &self.below_stack {
            thread.write_some(*address, bytes);
        }
    }
}

fn free_cell(thread: &Tracee) -> Option<u64> {
    // The list of mappings would name it too, but can be thousands of lines long.
    let start = procfs::auxiliary_value(thread.tid(), libc::AT_SYSINFO_EHDR)?;
    let is_vdso = |region: &Region| {
        region.range.start == start && region.inode == 0 && region.protection == libc::PROT_READ | libc::PROT_EXEC
    };
    let range = Index::open(thread.tid()).ok()?.at(start).filter(is_vdso)?.range;
    let bytes = thread.peek(range.start, (range.end - range.start).min(16 * PAGE) as usize).ok()?;
    let first = vdso::used_len(&bytes)?.next_multiple_of(CELL_BYTES);
    let free = bytes.get(first..)?.chunks_exact(CELL_BYTES).position(|cell| cell == [0; CELL_BYTES])?;
    Some(range.start + (first + free * CELL_BYTES) as u64)
}
