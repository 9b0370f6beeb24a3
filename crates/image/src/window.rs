//! A tracee's memory as marshalling sees it.

use std::ops::Range;

use roam_abi::cpu::PAGE;
use roam_os::maps::Index;
use roam_os::tracee::Tracee;
use roam_protocol::marshal::Memory;

pub struct Window<'a> {
    pub thread: &'a Tracee,
    /// A deputy has none: its scratch memory is known to be writable.
    pub regions: Option<&'a Index>,
}

impl Window<'_> {
    /// How far this part of a mapping has pages. Those past the end of its file fault, whatever their rights are.
    fn end_of_file(&self, Range { start, end }: Range<u64>) -> u64 {
        let faults = |address: &u64| self.read(*address, &mut [0]) == 0;
        let first_fault = || (start - start % PAGE..end).step_by(PAGE as usize).find(faults);
        faults(&(end - 1)).then(first_fault).flatten().map_or(end, |page| page.max(start))
    }
}

impl Memory for Window<'_> {
    fn read(&self, address: u64, into: &mut [u8]) -> usize {
        self.thread.read_some(address, into)
    }

    fn write(&self, address: u64, bytes: &[u8]) -> usize {
        self.thread.write_some(address, bytes)
    }

    fn write_all(&self, pieces: &[(u64, &[u8])]) -> bool {
        self.thread.write_many(pieces)
    }

    fn writable(&self, address: u64, len: u64) -> u64 {
        let Some(regions) = self.regions else { return len };
        let region_at = |at| regions.at(at).or_else(|| self.thread.grow_stack_to(at).then(|| regions.at(at))?);
        let mut reached = address;
        while reached - address < len {
            match region_at(reached) {
                Some(region) if region.protection & libc::PROT_WRITE != 0 => {
                    let end = region.range.end.min(address.saturating_add(len));
                    reached = if region.inode == 0 || region.shared { end } else { self.end_of_file(reached..end) };
                    if reached < end {
                        break;
                    }
                }
                _ => break,
            }
        }
        let end = address + len.min(reached - address);
        let mut doubtful = regions.perhaps_guard_regions(address..end).into_iter().flatten();
        doubtful.find(|page| self.read(*page, &mut [0]) == 0).unwrap_or(end).saturating_sub(address)
    }
}
