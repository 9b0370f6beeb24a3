//! Counts the pages of a file that this kernel drops from its cache.
//!
//! A server's file can change with no event and no new status. But no process here sees that in a page until the page has been
//! dropped, whether for lack of memory, at an `open`, by `fadvise` or on the server's orders. A BPF program counts each drop before it happens.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{MemfdFlags, memfd_create};

use super::counter::{self, Last};
use crate::bpf::*;
use crate::shared::SharedWords;

/// A file's count is found by the address of its cache. Two that share one only seem to change more often. This is a prime.
const COUNTS: u32 = 16_381;
/// Of `mapping` in `struct folio`. `Counts::attach` tries whether it is right.
const CACHE_OFFSET: i32 = 24;

static ALL: LazyLock<io::Result<Counts>> = LazyLock::new(Counts::attach);

/// A file's count at one moment. While it stays the same, so does each page that has been read since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Drops {
    /// The low half of the address.
    cache: u32,
    count: u64,
}

struct Counts {
    words: SharedWords,
    finder: io::Result<OwnedFd>,
    _link: OwnedFd,
}

impl Drops {
    /// `O_PATH` is enough, and no file server is asked.
    pub fn of(file: BorrowedFd) -> io::Result<Self> {
        counter::borrowed(&ALL)?.of(file)
    }

    /// Of the same file.
    pub fn now(self) -> Self {
        ALL.as_ref().expect("they have given this count").at(self.cache)
    }
}

impl Counts {
    fn attach() -> io::Result<Self> {
        let array = File::from(new_array(8 * COUNTS)?);
        let counts = Self {
            words: SharedWords::map(&array, 8 * COUNTS as usize)?,
            finder: counter::load(&[("file", "f_mapping")], Last::Pointer),
            _link: attach(&load(RAW_TRACEPOINT, &instructions(&array))?, c"mm_filemap_delete_from_page_cache")?,
        };
        let mut trial = File::from(memfd_create("roam", MemfdFlags::CLOEXEC)?);
        trial.write_all(&[1])?;
        let before = counts.of(trial.as_fd())?;
        trial.set_len(0)?;
        (counts.at(before.cache) > before).then_some(counts).ok_or(io::Error::other("dropped pages cannot be counted"))
    }

    fn of(&self, file: BorrowedFd) -> io::Result<Drops> {
        Ok(self.at(counter::run(&self.finder, file)? as u32))
    }

    fn at(&self, cache: u32) -> Drops {
        Drops { cache, count: self.words.word((8 * (cache % COUNTS)).into()).load(SeqCst) }
    }
}

fn instructions(array: &File) -> Vec<Instruction> {
    const LOAD_HALF: u8 = 0x61;
    const REMAINDER: u8 = 0x97;
    let find_cache = [op(LOAD, 3, 1, 0, 0), op(ADD, 3, 0, 0, CACHE_OFFSET)];
    let count = [
        op(SET, RESULT, 0, 0, 0),
        op(LOAD_HALF, 2, STACK, -8, 0),
        op(REMAINDER, 2, 0, 0, COUNTS as i32),
        // The kernel's checker does not know how large a remainder can be.
        op(SKIP_IF_BELOW, 2, 0, 1, COUNTS as i32),
        op(EXIT, 0, 0, 0, 0),
        op(MULTIPLY, 2, 0, 0, 8),
        op(SET_WIDE, 1, ARRAYS_MEMORY, 0, array.as_raw_fd()),
        op(0, 0, 0, 0, 0),
        op(ADD_REGISTER, 1, 2, 0, 0),
        op(SET, 2, 0, 0, 1),
        op(ADD_ATOMICALLY, 1, 2, 0, 0),
        op(EXIT, 0, 0, 0, 0),
    ];
    [&find_cache[..], &read_word_or_return(0), &count].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_page_that_is_dropped_is_counted() {
        let mut file = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
        for _ in 0..3 {
            file.write_all(b"some bytes").unwrap();
            let before = Drops::of(file.as_fd()).unwrap();
            file.set_len(0).unwrap();
            assert!(before.now() > before);
        }
    }
}
