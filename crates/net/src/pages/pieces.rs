//! Pages on the wire.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use roam_os::huge::{self, Gatherer, HUGE_PAGE};
use roam_os::task::Task;
use roam_os::writes;
use roam_protocol::ranges::{self, Ranges};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use zstd::bulk::Decompressor;

use super::packer::Packer;
use crate::frame;

pub const HEADING_LIMIT_BYTES: usize = 64;
const PAGE: usize = 4096;
const PIECE_BYTES: u64 = 256 << 10;
/// A transfer that moves no piece for this long has failed.
pub const STALL: Duration = Duration::from_secs(8);
/// Sending at 1 Gbit/s takes a tenth of a core. A gentle sender takes one part in this many of the whole machine. That
/// gets 800 MB away within a minute on one core, and at nearly the link's speed on eight.
const GENTLE_SHARE: u32 = 56;
static REST_PER_WORK: LazyLock<u32> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    GENTLE_SHARE.div_ceil(cores) - 1
});
const LONGEST_REST: Duration = Duration::from_millis(200);
/// A guest yields to its sender, which on a fast link and one core would keep it from running at all.
const LONGEST_WORK: Duration = Duration::from_millis(30);

/// A process's memory (its `/proc/PID/mem`), and the parts of it to send or to allow writes to.
pub struct Memory {
    pub file: File,
    pub ranges: Ranges,
    /// Where the receiver has zeros already.
    pub blank: Ranges,
    /// The `pagemap` of a process that is running. A page that has lost its guard would only be sent again.
    pub guards: Option<File>,
    /// For the receiver, which fills a huge page in a third of the time that small ones take.
    pub gatherer: Option<Gatherer>,
    /// For a receiver, where pages are to be dropped, since their file has shrunk or has been mapped over.
    pub discarded: Ranges,
    /// For a receiver, where a write first reads the page from a file whose server may hang.
    pub served: Option<(Arc<Task>, Ranges)>,
}

#[derive(Serialize, Deserialize)]
enum Piece {
    /// Followed by the bytes.
    Bytes { address: u64, len: u64 },
    /// Tells a whole image from a truncated one.
    End { total_bytes: u64 },
    /// Followed by `packed_len` bytes of zstd.
    Packed { address: u64, len: u64, packed_len: u64 },
    /// Pages are about to fill this huge page, which has none yet.
    Dense { block: u64 },
    /// A sign of life from a sender that has long found nothing worth sending.
    Nothing,
}

impl Memory {
    pub fn new(file: File, ranges: Ranges) -> Self {
        Self {
            file,
            ranges,
            blank: Ranges::new(),
            guards: None,
            gatherer: None,
            discarded: Ranges::new(),
            served: None,
        }
    }

    /// All that a connection would carry.
    pub async fn pack(&self) -> io::Result<Vec<u8>> {
        let mut wire = Vec::new();
        send(&mut wire, self, &false.into()).await.map(|_| wire)
    }

    fn holds(&self, address: u64, len: u64) -> bool {
        let range = self.ranges.get(self.ranges.partition_point(|range| range.end <= address));
        range.is_some_and(|range| range.start <= address && len <= range.end - address)
    }

    /// This thread carries the pages of other processes too, so another one does the waiting.
    async fn fault_in(&self, piece: Range<u64>) -> io::Result<()> {
        let Some((task, served)) = &self.served else { return Ok(()) };
        for range in ranges::intersect(&[piece], served) {
            let task = task.clone();
            tokio::task::spawn_blocking(move || task.fault_in(range)).await?;
        }
        Ok(())
    }

    /// Reads what is worth sending of `piece` into its place in `bytes`, and says which parts those are.
    fn read(&self, piece: &Range<u64>, bytes: &mut [u8]) -> io::Result<Ranges> {
        let unchanged = |range: &Range<u64>| match &self.guards {
            Some(pagemap) => writes::perhaps_unchanged(pagemap, range.clone()),
            None => Ok(vec![range.clone()]),
        };
        let (mut parts, mut due) = (Ranges::new(), unchanged(piece)?);
        while let Some(part) = due.pop() {
            let bytes = &mut bytes[within(piece, &part)];
            // Not `process_vm_readv`, which would unshare a forked child's pages.
            if let Err(error) = self.file.read_exact_at(bytes, part.start) {
                // Some of it may just have been unmapped.
                let left = unchanged(&part)?;
                if ranges::bytes(&left) == bytes.len() as u64 {
                    return Err(error);
                }
                due.extend(left);
                continue;
            }
            let mut zeros = Ranges::new();
            for (page, at) in bytes.as_chunks::<PAGE>().0.iter().zip((part.start..).step_by(PAGE)) {
                if *page == [0; PAGE] {
                    ranges::append(&mut zeros, at..at + PAGE as u64);
                }
            }
            parts.extend(ranges::subtract(&[part], &ranges::intersect(&zeros, &self.blank)));
        }
        Ok(parts)
    }
}

fn within(piece: &Range<u64>, part: &Range<u64>) -> Range<usize> {
    (part.start - piece.start) as usize..(part.end - piece.start) as usize
}

fn pieces(range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let piece = |start: u64| (start < range.end).then(|| start..range.end.min((start / PIECE_BYTES + 1) * PIECE_BYTES));
    std::iter::successors(piece(range.start), move |last| piece(last.end))
}

pub async fn send(to: &mut (impl AsyncWriteExt + Unpin), memory: &Memory, gentle: &AtomicBool) -> io::Result<u64> {
    let (mut wire, mut bytes, mut packer, mut worked) = (Vec::new(), Vec::new(), Packer::default(), thread_time());
    let (mut total_bytes, mut sent_bytes, mut looked_at) = (0, 0, 0);
    let dense = huge::blocks(&ranges::intersect(&memory.ranges, &memory.blank));
    for piece in memory.ranges.iter().flat_map(pieces).collect::<Vec<_>>() {
        bytes.resize(bytes.len().max((piece.end - piece.start) as usize), 0);
        let parts = memory.read(&piece, &mut bytes)?;
        if ranges::bytes(&parts) == PIECE_BYTES && dense.binary_search(&piece.start).is_ok() {
            wire.extend(frame::encode(&Piece::Dense { block: piece.start })?);
        }
        for part in parts {
            let (address, len, plain) = (part.start, part.end - part.start, &bytes[within(&piece, &part)]);
            let (heading, payload) = match packer.pack(plain) {
                Some(packed) => (Piece::Packed { address, len, packed_len: packed.len() as u64 }, packed),
                None => (Piece::Bytes { address, len }, plain),
            };
            wire.extend(frame::encode(&heading)?);
            total_bytes += payload.len() as u64;
            if payload.len() as u64 == PIECE_BYTES {
                // Too large to be worth copying.
                in_time(to.write_all(&wire)).await?;
                in_time(to.write_all(payload)).await?;
                wire.clear();
            } else {
                wire.extend(payload);
            }
        }
        looked_at += piece.end - piece.start;
        if looked_at >= PIECE_BYTES {
            if total_bytes == sent_bytes {
                wire = frame::encode(&Piece::Nothing)?;
            }
            in_time(to.write_all(&wire)).await?;
            tokio::task::yield_now().await;
            if gentle.load(Ordering::Relaxed) {
                let before = std::mem::replace(&mut worked, thread_time());
                tokio::time::sleep(((worked - before) * *REST_PER_WORK).min(LONGEST_REST)).await;
                packer = Packer::default();
            } else {
                packer.sent(total_bytes - sent_bytes);
                if memory.guards.is_some() && thread_time() > worked + LONGEST_WORK {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    worked = thread_time();
                }
            }
            wire.clear();
            (sent_bytes, looked_at) = (total_bytes, 0);
        }
    }
    wire.extend(frame::encode(&Piece::End { total_bytes })?);
    in_time(to.write_all(&wire)).await?;
    in_time(to.flush()).await?;
    Ok(total_bytes)
}

pub fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub async fn receive(from: &mut (impl AsyncReadExt + Unpin), memory: &Memory) -> io::Result<u64> {
    const OUTSIDE: &str = "the image has pages outside its mappings";
    let mut gatherer = memory.gatherer.as_ref();
    let invalid = |reason| io::Error::new(io::ErrorKind::InvalidData, reason);
    let (mut buffer, mut unpacked, mut unpacker, mut received) = (Vec::new(), Vec::new(), None, 0);
    loop {
        let (address, len, wire_len) = match in_time(frame::read(from, HEADING_LIMIT_BYTES)).await? {
            Piece::End { total_bytes } if total_bytes == received => return Ok(received),
            Piece::End { .. } => return Err(invalid("the image is truncated")),
            Piece::Nothing => continue,
            Piece::Dense { block } if memory.holds(block, HUGE_PAGE) => {
                // The kernel wants one small page there first. If it has no huge one, it has just looked hard.
                gatherer =
                    gatherer.filter(|gatherer| memory.file.write_at(&[0], block).is_ok() && gatherer.gather(block));
                continue;
            }
            Piece::Dense { .. } => return Err(invalid(OUTSIDE)),
            Piece::Bytes { address, len } => (address, len, len),
            Piece::Packed { address, len, packed_len } => (address, len, packed_len),
        };
        if len > PIECE_BYTES || wire_len > len || !memory.holds(address, len) {
            return Err(invalid(OUTSIDE));
        }
        buffer.resize(buffer.len().max(wire_len as usize), 0);
        let mut bytes = &mut buffer[..wire_len as usize];
        in_time(from.read_exact(bytes)).await?;
        if wire_len < len {
            unpacked.resize(len as usize, 0);
            let unpacker: &mut Decompressor = unpacker.get_or_insert_default();
            if unpacker.decompress_to_buffer(bytes, &mut unpacked[..])? != unpacked.len() {
                return Err(invalid("the image is truncated"));
            }
            bytes = &mut unpacked;
        }
        let piece = address..address + len;
        for part in ranges::subtract(std::slice::from_ref(&piece), &memory.discarded) {
            in_time(memory.fault_in(part.clone())).await?;
            memory.file.write_all_at(&bytes[within(&piece, &part)], part.start)?;
        }
        received += wire_len;
    }
}

pub async fn in_time<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    match tokio::time::timeout(STALL, step).await {
        Err(_) => Err(io::Error::new(io::ErrorKind::TimedOut, "the transfer of its memory stalled")),
        Ok(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(io::Error::new(error.kind(), "the connection closed, and the image is truncated"))
        }
        Ok(outcome) => outcome,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn memory(bytes: &[u8], range: Range<u64>) -> Memory {
        let file = File::from(rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        file.write_all_at(bytes, 0).unwrap();
        Memory::new(file, vec![range])
    }

    #[tokio::test]
    async fn only_a_whole_image_within_its_mappings_is_accepted() {
        let (bytes, range) = ((0..600_000u32).map(|at| (at % 251) as u8).collect::<Vec<_>>(), 4096..600_000);
        let mut wire = Vec::new();
        send(&mut wire, &memory(&bytes, range.clone()), &false.into()).await.unwrap();

        let sink = memory(&[], range.clone());
        assert_eq!(receive(&mut &wire[..], &sink).await.unwrap(), 600_000 - 4096);
        let mut arrived = vec![0; 600_000 - 4096];
        sink.file.read_exact_at(&mut arrived, 4096).unwrap();
        assert!(arrived == bytes[4096..]);

        for len in [0, 9, wire.len() / 2, wire.len() - 1] {
            assert!(receive(&mut &wire[..len], &sink).await.unwrap_err().to_string().contains("truncated"));
        }
        assert!(receive(&mut &wire[..], &memory(&[], 8192..600_000)).await.is_err());
    }
}
