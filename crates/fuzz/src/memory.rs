//! Stands for a body's memory or a deputy's scratch memory.

use std::cell::RefCell;
use std::ops::Range;

use roam_protocol::marshal::Memory;

pub struct Stretch {
    start: u64,
    bytes: RefCell<Vec<u8>>,
    /// Whether it is a fault of roam's to reach outside.
    is_fenced: bool,
}

impl Stretch {
    /// At low addresses, which short inputs can name. The first page is not mapped.
    pub fn of_body(contents: &[u8]) -> Self {
        let mut bytes = contents.to_vec();
        bytes.resize(16 << 10, 0);
        Self { start: 4096, bytes: RefCell::new(bytes), is_fenced: false }
    }

    pub fn of_scratch(start: u64, len: u64, filler: &[u8]) -> Self {
        let mut bytes = vec![0; len as usize];
        bytes.iter_mut().zip(filler).for_each(|(byte, given)| *byte = *given);
        Self { start, bytes: RefCell::new(bytes), is_fenced: true }
    }

    fn reach(&self, address: u64, len: u64) -> Range<usize> {
        let size = self.bytes.borrow().len() as u64;
        let from = address.wrapping_sub(self.start).min(size);
        let reached = len.min(size - from);
        assert!(!self.is_fenced || reached == len, "a call reached outside its scratch memory");
        from as usize..(from + reached) as usize
    }
}

impl Memory for Stretch {
    fn read(&self, address: u64, into: &mut [u8]) -> usize {
        let reach = self.reach(address, into.len() as u64);
        into[..reach.len()].copy_from_slice(&self.bytes.borrow()[reach.clone()]);
        reach.len()
    }

    fn write(&self, address: u64, bytes: &[u8]) -> usize {
        let reach = self.reach(address, bytes.len() as u64);
        self.bytes.borrow_mut()[reach.clone()].copy_from_slice(&bytes[..reach.len()]);
        reach.len()
    }

    fn writable(&self, address: u64, len: u64) -> u64 {
        self.reach(address, len).len() as u64
    }
}
