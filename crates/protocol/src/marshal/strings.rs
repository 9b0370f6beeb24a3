//! Reads strings and lists of them from the caller's memory, in few reads and never past the page on which they end.

use super::pack::{PARTLY_BAD, Reason, TOO_LARGE};
use super::{Memory, PAGE};

/// Most names are short, and a short read is cheaper.
const FIRST_READ: u64 = 256;
/// More than the kernel takes: it allows 6 MiB for the strings and their pointers.
const MAX_STRINGS: usize = 1 << 20;

/// The bytes that were read last. The strings of an `execve` mostly lie side by side.
#[derive(Default)]
pub(super) struct Window {
    start: u64,
    bytes: Vec<u8>,
}

impl Window {
    /// Appends the string at `address` with its terminator, or its first `limit` bytes if it has none before. Appends
    /// nothing if the address is bad.
    pub fn string(&mut self, memory: &impl Memory, address: u64, limit: u32, to: &mut Vec<u8>) -> Result<(), Reason> {
        let (mut done, limit) = (0, limit as usize);
        while done < limit {
            let bytes = self.at(memory, address + done as u64);
            if bytes.is_empty() {
                return if done == 0 { Ok(()) } else { Err(PARTLY_BAD) };
            }
            let bytes = &bytes[..bytes.len().min(limit - done)];
            if let Some(end) = bytes.iter().position(|&byte| byte == 0) {
                to.extend_from_slice(&bytes[..=end]);
                break;
            }
            to.extend_from_slice(bytes);
            done += bytes.len();
        }
        Ok(())
    }

    /// The list of pointers at `address`, with the null one that ends it. Empty if the address is bad.
    pub fn pointers(&mut self, memory: &impl Memory, address: u64) -> Result<Vec<u64>, Reason> {
        let mut pointers = Vec::new();
        while pointers.last() != Some(&0) {
            let mut word = [0; 8];
            let next = address + 8 * pointers.len() as u64;
            match self.at(memory, next).first_chunk() {
                Some(bytes) => word = *bytes,
                // A list that is not aligned has a pointer across two pages.
                None => match memory.read(next, &mut word) {
                    8 => {}
                    0 if pointers.is_empty() => break,
                    _ => return Err(PARTLY_BAD),
                },
            }
            pointers.push(u64::from_le_bytes(word));
            if pointers.len() > MAX_STRINGS {
                return Err(TOO_LARGE);
            }
        }
        Ok(pointers)
    }

    /// Some bytes from `address` on; none if it is bad.
    fn at(&mut self, memory: &impl Memory, address: u64) -> &[u8] {
        if address.wrapping_sub(self.start) >= self.bytes.len() as u64 {
            let most = if self.bytes.is_empty() { FIRST_READ } else { PAGE };
            self.bytes.resize(most.min(PAGE - address % PAGE) as usize, 0);
            let len = memory.read(address, &mut self.bytes);
            self.bytes.truncate(len);
            self.start = address;
        }
        &self.bytes[(address - self.start) as usize..]
    }
}
