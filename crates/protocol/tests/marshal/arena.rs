//! A caller's memory: writable pages, then a read-only page, then nothing.

use std::cell::{Cell, RefCell};

use roam_protocol::marshal::Memory;

pub const START: u64 = 0x1000_0000_0000;
pub const READ_ONLY: u64 = START + 15 * 4096;
pub const END: u64 = READ_ONLY + 4096;

pub struct Arena {
    pub bytes: RefCell<Vec<u8>>,
    /// How often the marshalling has come to this memory.
    pub visits: Cell<usize>,
    next: Cell<u64>,
}

impl Arena {
    /// Every byte starts as a canary: random, and never zero.
    pub fn new() -> Arena {
        let mut rng = fastrand::Rng::with_seed(1);
        let bytes = (START..END).map(|_| rng.u8(1..)).collect();
        Arena { bytes: RefCell::new(bytes), visits: Cell::new(0), next: Cell::new(START) }
    }

    /// Room for the kernel to write in, with canaries on both sides.
    pub fn room(&self, len: usize) -> u64 {
        let address = self.next.get().next_multiple_of(8) + 8;
        self.next.set(address + len as u64);
        assert!(self.next.get() < READ_ONLY, "the arena is full");
        address
    }

    pub fn reuse(&self) {
        self.next.set(START);
    }

    pub fn set(&self, address: u64, bytes: &[u8]) -> u64 {
        self.bytes.borrow_mut()[(address - START) as usize..][..bytes.len()].copy_from_slice(bytes);
        address
    }

    pub fn put(&self, bytes: &[u8]) -> u64 {
        self.set(self.room(bytes.len()), bytes)
    }

    pub fn text(&self, text: &str) -> u64 {
        self.put(&[text.as_bytes(), b"\0"].concat())
    }

    pub fn words(&self, words: &[u64]) -> u64 {
        self.put(&words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>())
    }

    pub fn ints(&self, ints: &[i32]) -> u64 {
        self.put(&ints.iter().flat_map(|int| int.to_le_bytes()).collect::<Vec<_>>())
    }

    pub fn int_at(&self, address: u64) -> u64 {
        let mut int = [0; 4];
        self.read(address, &mut int);
        u32::from_le_bytes(int).into()
    }

    fn before(&self, end: u64, address: u64, len: u64) -> usize {
        self.visits.set(self.visits.get() + 1);
        if (START..end).contains(&address) { len.min(end - address) as usize } else { 0 }
    }
}

impl Memory for Arena {
    fn read(&self, address: u64, into: &mut [u8]) -> usize {
        let len = self.before(END, address, into.len() as u64);
        if len > 0 {
            into[..len].copy_from_slice(&self.bytes.borrow()[(address - START) as usize..][..len]);
        }
        len
    }

    fn write(&self, address: u64, bytes: &[u8]) -> usize {
        let len = self.before(READ_ONLY, address, bytes.len() as u64);
        if len > 0 {
            self.set(address, &bytes[..len]);
        }
        len
    }

    fn writable(&self, address: u64, len: u64) -> u64 {
        self.before(READ_ONLY, address, len) as u64
    }
}
