//! Vector registers that were saved on a CPU with another XSAVE area: in an image, or in a signal handler's frame.

use std::io;

use roam_abi::cpu::frame;
use roam_os::cpu::XSAVE;
use roam_os::tracee::Tracee;
use roam_protocol::cpu::xsave::{self, TILES};

/// Where the kernel describes the area in a frame: a magic number, the kinds of register, and the size.
const DESCRIPTION: u64 = 464;
const MAGIC: u32 = 0x4650_5853;
const MOST_BYTES: usize = 16 << 10;

/// Whether this CPU has every register that is in use in `area`.
pub fn fit(area: &[u8]) -> bool {
    xsave::fits(area, XSAVE.0)
}

pub fn restore(thread: &Tracee, area: &[u8]) -> io::Result<()> {
    thread.set_vector_state(&xsave::convert(area, XSAVE.0, XSAVE.1))
}

/// For a thread that is about to return from a handler: where its frame has the area, and what the kernel says of that.
fn description(thread: &Tracee) -> Option<(u64, [u64; 3])> {
    let pointer = thread.registers().ok()?.rsp.wrapping_add(frame::VECTOR_STATE - frame::CONTEXT);
    let [address] = thread.read_words(pointer).ok()?;
    Some((address, thread.read_words(address.wrapping_add(DESCRIPTION)).ok()?))
}

/// Only a thread that has used the AMX registers can return through such a frame.
pub fn has_frame_with_tiles(thread: &Tracee) -> bool {
    description(thread).is_some_and(|(_, [magic, components, _])| magic as u32 == MAGIC && components & TILES != 0)
}

/// The vector registers of a frame that another kind of CPU wrote. The kernel would drop all but their SSE part.
pub struct ForeignFrame {
    address: u64,
    pub area: Vec<u8>,
}

impl ForeignFrame {
    /// For a thread that is about to return from a handler.
    pub fn of(thread: &Tracee) -> Option<Self> {
        let (address, [magic, components, bytes]) = description(thread)?;
        let bytes = bytes as u32 as usize;
        let is_foreign = magic as u32 == MAGIC && components | TILES != XSAVE.0 | TILES;
        let is_sane = (xsave::LEAST_BYTES..=MOST_BYTES).contains(&bytes);
        Some(Self { address, area: (is_foreign && is_sane).then(|| thread.read(address, bytes).ok())?? })
    }

    /// Keeps the kernel from trying the whole area, which could fault. `restore` follows the return.
    pub fn hide(&self, thread: &Tracee) {
        thread.write_some(self.address + DESCRIPTION, &[0; 4]);
    }
}
