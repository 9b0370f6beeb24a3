//! Reads single words of many inodes with one system call, so that hundreds of files can be looked at before each message.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Mutex};

use super::counter::{self, Last, Program, WRITERS, address, borrowed};
use super::inspect::INODE;
use crate::bpf::*;
use crate::shared::SharedWords;

/// For one run of the program, which puts into each the word at the address that was there.
const SLOTS: usize = 256;

static READER: LazyLock<io::Result<Reader>> = LazyLock::new(Reader::load);

/// A word of an inode. Its readings are meaningless, though harmless, once nothing holds that inode.
#[derive(Clone, Copy)]
pub struct Gauge {
    address: u64,
    meaning: Meaning,
}

#[derive(Clone, Copy)]
enum Meaning {
    Changer,
    Writers,
    Word,
    Half,
}

struct Reader {
    slots: Mutex<SharedWords>,
    program: OwnedFd,
}

impl Gauge {
    /// Gives 0, or a number for the thread that has locked the inode to change it. A call that changes a file's status or
    /// a folder's names raises its event before it lets go.
    pub fn of_changer(file: BorrowedFd) -> io::Result<Self> {
        /// Of `owner` in `struct rw_semaphore`.
        const OWNER_OFFSET: u64 = 8;
        static LOCK: Program = LazyLock::new(|| counter::load(&[INODE, ("inode", "i_rwsem")], Last::Counter));
        Self::at(address(&LOCK, file)? + OWNER_OFFSET, Meaning::Changer)
    }

    /// Gives `count`, or 0 for a program that is being run.
    pub fn of_writers(file: BorrowedFd) -> io::Result<Self> {
        Self::at(address(&WRITERS, file)?, Meaning::Writers)
    }

    /// They give the length and the time of the last write, as this kernel last knew them.
    pub fn of_stamp(file: BorrowedFd) -> io::Result<[Self; 3]> {
        fn load(field: &'static str, last: Last) -> io::Result<OwnedFd> {
            counter::load(&[INODE, ("inode", field)], last)
        }
        static LENGTH: Program = LazyLock::new(|| load("i_size", Last::Number));
        static SECONDS: Program = LazyLock::new(|| load("i_mtime_sec", Last::Number));
        static NANOSECONDS: Program = LazyLock::new(|| load("i_mtime_nsec", Last::Number));
        // Before Linux 6.11 the two were one structure.
        static TIME: Program =
            LazyLock::new(|| load("i_mtime", Last::Counter).or_else(|_| load("__i_mtime", Last::Counter)));
        let (seconds, nanoseconds) = match address(&SECONDS, file) {
            Ok(seconds) => (seconds, address(&NANOSECONDS, file)?),
            Err(_) => address(&TIME, file).map(|time| (time, time + 8))?,
        };
        let length = Self::at(address(&LENGTH, file)?, Meaning::Word)?;
        Ok([length, Self::at(seconds, Meaning::Word)?, Self::at(nanoseconds, Meaning::Half)?])
    }

    fn at(address: u64, meaning: Meaning) -> io::Result<Self> {
        borrowed(&READER).map(|_| Self { address, meaning })
    }

    pub fn read_all(gauges: &[Self]) -> io::Result<Vec<u64>> {
        let mut readings = Vec::with_capacity(gauges.len());
        for chunk in gauges.chunks(SLOTS) {
            let (reader, places) = (borrowed(&READER)?, || (0..).step_by(8).zip(chunk));
            let slots = reader.slots.lock().expect("never poisoned");
            places().for_each(|(at, gauge)| slots.word(at).store(gauge.address, Relaxed));
            run(&reader.program, chunk.len() as u64)?;
            readings.extend(places().map(|(at, gauge)| gauge.reading(slots.word(at).load(Relaxed))));
        }
        Ok(readings)
    }

    fn reading(self, word: u64) -> u64 {
        const READER_OWNED: u64 = 1;
        const FLAGS: u64 = 3;
        match self.meaning {
            Meaning::Changer if word & READER_OWNED != 0 => 0,
            Meaning::Changer => word & !FLAGS,
            Meaning::Writers => (word as i32).max(0) as u64,
            Meaning::Word => word,
            Meaning::Half => (word as u32).into(),
        }
    }
}

impl Reader {
    fn load() -> io::Result<Self> {
        let (array, end) = (File::from(new_array(8 * SLOTS as u32)?), [op(SET, RESULT, 0, 0, 0), op(EXIT, 0, 0, 0, 0)]);
        // Register 6 counts the slots that are left, and 7 points to the next.
        let start = [op(LOAD, 6, 1, 0, 0), op(SET_WIDE, 7, ARRAYS_MEMORY, 0, array.as_raw_fd()), op(0, 0, 0, 0, 0)];
        let step = [
            op(COPY, 1, 7, 0, 0),
            op(SET, 2, 0, 0, 8),
            op(LOAD, 3, 7, 0, 0),
            op(CALL, 0, 0, 0, PROBE_READ_KERNEL),
            op(ADD, 7, 0, 0, 8),
            op(ADD, 6, 0, 0, -1),
        ];
        let mut code = start.to_vec();
        for left in (0..SLOTS).rev() {
            code.extend(step);
            code.push(op(SKIP_IF_EQUAL, 6, 0, (left * (step.len() + 1)) as i16, 0));
        }
        code.extend(end);
        Ok(Self { slots: SharedWords::map(&array, 8 * SLOTS)?.into(), program: load(RAW_TRACEPOINT, &code)? })
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::time::{Duration, Instant, SystemTime};

    use rustix::fs::{Mode, OFlags};

    use super::*;

    fn new_file() -> File {
        rustix::fs::open("/tmp", OFlags::TMPFILE | OFlags::RDWR, Mode::RWXU).unwrap().into()
    }

    #[test]
    fn any_number_of_gauges_give_their_files_status() {
        let file = new_file();
        let gauges = [&Gauge::of_stamp(file.as_fd()).unwrap()[..], &[Gauge::of_writers(file.as_fd()).unwrap()]];
        file.set_len(5 << 32).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::new(6, 7)).unwrap();
        assert_eq!(Gauge::read_all(&gauges.concat().repeat(150)).unwrap(), [5 << 32, 6, 7, 1].repeat(150));
    }

    #[test]
    fn a_changing_call_shows_only_while_it_lasts() {
        let (file, began) = (new_file(), Instant::now());
        let gauge = [Gauge::of_changer(file.as_fd()).unwrap()];
        let is_locked = || Gauge::read_all(&gauge).unwrap() != [0];
        std::thread::scope(|scope| {
            let looking = scope.spawn(|| while !is_locked() && began.elapsed().as_secs() < 60 {});
            while !looking.is_finished() {
                rustix::io::pwrite(&file, &vec![1; 1 << 20], 0).unwrap();
                file.set_len(0).unwrap();
            }
        });
        assert!(began.elapsed().as_secs() < 60 && !is_locked());
    }
}
