//! Compresses pages for as long as that saves the link more time than it takes.

use std::time::{Duration, Instant};

use zstd::bulk::Compressor;

use super::pieces::thread_time;

const LEVEL: i32 = 1;
/// A vain try takes about as long as sending a quarter of a batch at 1 Gbit/s.
const MOST_BATCHES_BETWEEN_TRIES: u32 = 64;

#[derive(Default)]
pub struct Packer {
    compressor: Option<Compressor<'static>>,
    packed: Vec<u8>,
    /// What the batches that went as they were have taken. Until there is one, nothing is compressed.
    plain_bytes: u64,
    plain_time: Duration,
    last_sent: Option<Instant>,
    /// For the batch in hand.
    is_on: bool,
    saved_bytes: u64,
    worked: Duration,
    /// In batches.
    pause: u32,
    pause_left: u32,
}

impl Packer {
    /// `None` if the bytes should go as they are.
    pub fn pack(&mut self, bytes: &[u8]) -> Option<&[u8]> {
        let start = self.is_on.then(thread_time)?;
        if self.compressor.is_none() {
            self.compressor = Compressor::new(LEVEL).ok();
        }
        self.packed.clear();
        self.packed.reserve(bytes.len());
        let len = self.compressor.as_mut()?.compress_to_buffer(bytes, &mut self.packed);
        self.worked += thread_time() - start;
        self.saved_bytes += len.ok().and_then(|len| bytes.len().checked_sub(len)).filter(|saved| *saved > 0)? as u64;
        Some(&self.packed)
    }

    /// A batch of this size has left.
    pub fn sent(&mut self, bytes: u64) {
        let Some(before) = self.last_sent.replace(Instant::now()) else { return };
        if self.is_on {
            let saved = self.plain_time.mul_f64(self.saved_bytes as f64 / self.plain_bytes as f64);
            self.pause = if saved > self.worked { 0 } else { (2 * self.pause).clamp(2, MOST_BATCHES_BETWEEN_TRIES) };
            self.pause_left = self.pause;
        } else {
            self.plain_bytes += bytes;
            self.plain_time += before.elapsed();
            self.pause_left = self.pause_left.saturating_sub(1);
        }
        // The first batches only fill buffers, and say nothing of the link.
        self.is_on = self.pause_left == 0 && self.plain_bytes >= 2 << 20;
        (self.saved_bytes, self.worked) = Default::default();
    }
}
