//! A process's pages in a file that only the holder of its key can read, and nobody else can alter unnoticed.
//!
//! The file is a series of pieces, each after its length. A key is used for one file, so a piece's offset can be its nonce.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use chacha20poly1305::aead::AeadInPlace;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use roam_protocol::ranges;
use roam_protocol::replay::ImageKey;

use crate::pages::Memory;

const PIECE_BYTES: u64 = 1 << 20;
/// An address and a tag.
const OVERHEAD_BYTES: u64 = 8 + 16;

/// Reads the pages, but for the pieces that a new body would have as zeros anyway. Each comes with its address.
pub fn pieces(memory: &Memory) -> impl Iterator<Item = io::Result<(u64, Vec<u8>)>> {
    let starts =
        memory.ranges.iter().flat_map(|range| range.clone().step_by(PIECE_BYTES as usize).map(|at| (at, range.end)));
    starts.filter_map(|(address, end)| {
        let piece = address..end.min(address + PIECE_BYTES);
        let mut bytes = vec![0; (piece.end - address) as usize];
        let read = memory.file.read_exact_at(&mut bytes, address);
        let is_blank = bytes.iter().all(|byte| *byte == 0) && ranges::subtract(&[piece], &memory.blank).is_empty();
        read.map(|()| (!is_blank).then_some((address, bytes))).transpose()
    })
}

/// Returns the length of the file.
pub fn write(memory: &Memory, key: &ImageKey, mut file: &File) -> io::Result<u64> {
    let (cipher, mut offset) = (ChaCha20Poly1305::new(&key.0.into()), 0);
    for piece in pieces(memory) {
        let (address, mut bytes) = piece?;
        bytes.extend(address.to_le_bytes());
        cipher.encrypt_in_place(&nonce(offset), &[], &mut bytes).map_err(|_| io::ErrorKind::InvalidInput)?;
        file.write_all(&(bytes.len() as u32).to_le_bytes())?;
        file.write_all(&bytes)?;
        offset += 4 + bytes.len() as u64;
    }
    Ok(offset)
}

/// Fills `room` from a file that had this length when it was written.
pub fn read(file: &File, len: u64, key: &ImageKey, room: &Memory) -> io::Result<()> {
    let (cipher, mut offset) = (ChaCha20Poly1305::new(&key.0.into()), 0);
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "it is damaged");
    while offset < len {
        let mut heading = [0; 4];
        file.read_exact_at(&mut heading, offset)?;
        let sealed_len = u64::from(u32::from_le_bytes(heading)).min(PIECE_BYTES + OVERHEAD_BYTES);
        let mut bytes = vec![0; sealed_len as usize];
        file.read_exact_at(&mut bytes, offset + 4)?;
        cipher.decrypt_in_place(&nonce(offset), &[], &mut bytes).map_err(|_| damaged())?;
        let (pages, address) = bytes.split_last_chunk().ok_or_else(damaged)?;
        let address = u64::from_le_bytes(*address);
        let piece = address..address.saturating_add(pages.len() as u64);
        ranges::subtract(&[piece], &room.ranges).is_empty().then_some(()).ok_or_else(damaged)?;
        room.file.write_all_at(pages, address)?;
        offset += 4 + sealed_len;
    }
    Ok(())
}

fn nonce(offset: u64) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    nonce
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file() -> File {
        File::from(rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::CLOEXEC).unwrap())
    }

    #[test]
    fn pages_come_back_only_with_the_key_and_unaltered() {
        let (ranges, secret) = (vec![4096..8192, 1 << 20..3 << 20], b"secret! ".repeat(3 << 17));
        let (memory, room) = (Memory::new(file(), ranges.clone()), Memory::new(file(), ranges));
        memory.file.write_all_at(&secret, 0).unwrap();
        let (sealed, key) = (file(), ImageKey([1; 32]));
        let len = write(&memory, &key, &sealed).unwrap();
        let mut on_disk = vec![0; len as usize];
        sealed.read_exact_at(&mut on_disk, 0).unwrap();
        assert!(!on_disk.windows(6).any(|bytes| bytes == b"secret"));

        assert!(read(&sealed, len, &ImageKey([2; 32]), &room).is_err());
        read(&sealed, len, &key, &room).unwrap();
        assert!(pieces(&room).flatten().eq(pieces(&memory).flatten()));
        sealed.write_all_at(&[!on_disk[9000]], 9000).unwrap();
        assert!(read(&sealed, len, &key, &room).is_err());
    }
}
