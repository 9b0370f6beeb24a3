//! A guess at what a body is writing to a file, so that the bytes need not come back from home when it reads them.
//!
//! It takes each call to succeed. A chunk that it makes is found only by its hash, so a wrong guess is never used.

use std::rc::Rc;

use roam_protocol::Epoch;
use roam_protocol::input::CHUNK_BYTES;

use super::Inputs;

/// That have bytes in memory, for one job.
const MOST_DRAFTS: usize = 16;
/// Fewer come from home in the time of a trip or two.
const LEAST_BYTES: usize = 64 << 10;

pub struct Draft {
    inputs: Rc<Inputs>,
    epoch: Epoch,
    pub position: u64,
    pub len: u64,
    open: Option<OpenChunk>,
}

/// The chunk that is being written, from its start and without a gap.
struct OpenChunk {
    start: u64,
    bytes: Vec<u8>,
    is_kept: bool,
    _counted: Rc<()>,
}

impl Draft {
    /// For a file that has just been opened.
    pub fn new(inputs: &Rc<Inputs>, epoch: Epoch) -> Self {
        Self { inputs: inputs.clone(), epoch, position: 0, len: 0, open: None }
    }

    /// `copy` fills a buffer from an offset in what is written.
    pub fn write(&mut self, start: u64, len: u64, copy: impl Fn(u64, &mut [u8])) {
        let (mut at, end) = (start, start.saturating_add(len));
        self.len = self.len.max(end);
        while at < end {
            let (inside, count) = (at % CHUNK_BYTES, (CHUNK_BYTES - at % CHUNK_BYTES).min(end - at));
            if inside == 0 && self.open.as_ref().is_none_or(|open| open.start != at) {
                self.close();
                let _counted = self.inputs.drafts.clone();
                let has_room = Rc::strong_count(&_counted) <= MOST_DRAFTS + 1;
                self.open = has_room.then(|| OpenChunk { start: at, bytes: Vec::new(), is_kept: false, _counted });
            }
            let place = inside as usize..(inside + count) as usize;
            if let Some(open) = self.open.as_mut().filter(|it| it.start == at - inside && place.start <= it.bytes.len())
            {
                open.bytes.resize(open.bytes.len().max(place.end), 0);
                copy(at - start, &mut open.bytes[place]);
                open.is_kept = false;
            }
            at += count;
        }
    }

    /// The file is about to be read, and may be written further afterwards.
    pub fn offer(&mut self) {
        if let Some(open) = self.open.as_mut().filter(|open| open.is_worth_keeping()) {
            open.is_kept = true;
            self.inputs.keep(self.epoch, open.bytes.clone());
        }
    }

    fn close(&mut self) {
        if let Some(open) = self.open.take().filter(OpenChunk::is_worth_keeping) {
            self.inputs.keep(self.epoch, open.bytes);
        }
    }
}

impl OpenChunk {
    fn is_worth_keeping(&self) -> bool {
        !self.is_kept && self.bytes.len() >= LEAST_BYTES
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        self.close();
    }
}
