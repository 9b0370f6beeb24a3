//! The runner's end of the table in which a body's stub looks its calls up. `roam_stub::answer` has the layout.
//!
//! Nothing here takes a lock, since a body cannot be waited for. An entry belongs to one thread, and is rewritten only
//! while that thread is in the runner's hands. At any other time it can be made invalid, by changing its guard.
//! The body can write to the guards, which can only confuse itself.

use std::io;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

use roam_abi::cpu::{PAGE, words_of};
use roam_image::script::Script;
use roam_os::shared::SharedWords;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_stub::answer::table::*;
use roam_stub::answer::{Kind, entry};

const POSITION: u64 = (1 << POSITION_BITS) - 1;
/// The thread ID of an entry that is free but not the last.
const NOBODY: u64 = u64::MAX;

pub struct Table {
    words: Rc<SharedWords>,
    /// What each entry is for.
    calls: Vec<Option<Call>>,
    /// Guards the entries that concern no open file.
    context: Option<Guard>,
    last_serial: u64,
    /// Chooses the entry that is replaced when none is free.
    replacements: usize,
}

/// The calls that an entry answers.
#[derive(Clone, PartialEq)]
pub struct Call {
    pub tid: Pid,
    pub nr: u64,
    /// `None` for an argument that may have any value.
    pub args: [Option<u64>; 6],
    /// The index of an argument, and the string that it must point to, with its final zero.
    pub path: Option<(usize, Vec<u8>)>,
}

pub struct Answer<'a> {
    pub kind: Kind,
    pub result: i64,
    /// The index of the argument that points to the output, and the output's length.
    pub output: (usize, usize),
    pub data: &'a [u8],
    /// That of the file cache, if the answer depends on home's leases.
    pub generation: Option<u64>,
}

/// A word that the body shares. Entries that name it hold until it is dropped, and may move the position in it.
pub struct Guard {
    words: Rc<SharedWords>,
    offset: u64,
    serial: u64,
}

/// What the stub has answered.
pub struct Counts {
    pub calls: u64,
    pub reads: u64,
    pub bytes: u64,
}

impl Table {
    /// Maps an empty table into the process of a parked thread. A fork does not inherit it.
    pub async fn map(thread: &Tracee) -> io::Result<Self> {
        let (mut script, flags) = (Script::default(), libc::MAP_SHARED | libc::MAP_ANONYMOUS | libc::MAP_FIXED);
        script.call(libc::SYS_mmap, &[ADDRESS, LEN, (libc::PROT_READ | libc::PROT_WRITE) as u64, flags as u64, !0, 0]);
        script.call(libc::SYS_madvise, &[ADDRESS, LEN, libc::MADV_DONTFORK as u64]);
        script.run(thread).await?;
        let words = Rc::new(SharedWords::of_tracee(thread, ADDRESS..ADDRESS + LEN)?);
        Script::one(thread, libc::SYS_mprotect, &[ADDRESS + PAGE, LEN - PAGE, libc::PROT_READ as u64]).await?;
        Ok(Self { words, calls: Vec::new(), context: None, last_serial: 0, replacements: 0 })
    }

    /// `None` if the table has no room for it.
    pub fn new_guard(&mut self, position: u64) -> Option<Guard> {
        let offset =
            (0..GUARD_COUNT).map(|index| GUARDS + 8 * index).find(|at| self.words.word(*at).load(Relaxed) == 0)?;
        let serial = self.last_serial + 1;
        (position <= POSITION && serial <= u64::MAX >> POSITION_BITS).then_some(())?;
        self.last_serial = serial;
        self.words.word(offset).store(serial << POSITION_BITS | position, Release);
        Some(Guard { words: self.words.clone(), offset, serial })
    }

    /// Publishes an answer that holds until `forget_context`. The call's thread must not be running.
    pub fn publish(&mut self, call: Call, answer: &Answer) {
        if let Some(context) = self.context.take().or_else(|| self.new_guard(0)) {
            self.publish_under(&context, call, answer);
            self.context = Some(context);
        }
    }

    /// The same for one that holds until the guard is dropped.
    pub fn publish_under(&mut self, guard: &Guard, call: Call, answer: &Answer) {
        let (path_argument, path) = call.path.as_ref().map_or((usize::MAX, &[][..]), |(index, path)| (*index, path));
        let fits = answer.data.len() as u64 <= entry::DATA_LEN && entry::PATH + path.len() as u64 <= entry::LEN;
        let Some(index) = fits.then(|| self.place_for(&call)).flatten() else { return };
        let put = |offset: u64, word: u64| self.entry_word(index, offset).store(word, Release);
        for (at, arg) in (0..).step_by(8).zip(call.args) {
            put(entry::ARGS + at, arg.unwrap_or(0));
            put(entry::MASKS + at, if arg.is_some() { u64::MAX } else { 0 });
        }
        for (start, bytes) in [(entry::DATA, answer.data), (entry::PATH, path)] {
            (start..).step_by(8).zip(words_of(&[bytes, &[0; 7]].concat())).for_each(|(at, word)| put(at, word));
        }
        put(entry::NR, call.nr);
        put(entry::PATH_ARGUMENT, path_argument as u64);
        put(entry::GUARD, guard.offset);
        put(entry::SERIAL, guard.serial);
        put(entry::GENERATION, answer.generation.unwrap_or(0));
        put(entry::KIND, answer.kind as u64);
        put(entry::RESULT, answer.result as u64);
        put(entry::OUTPUT_ARGUMENT, answer.output.0 as u64);
        put(entry::OUTPUT_LEN, answer.output.1 as u64);
        put(entry::TID, call.tid.0 as u64);
        self.calls[index] = Some(call);
    }

    /// A thread's credentials or working directory are about to change.
    pub fn forget_context(&mut self) {
        self.context = None;
    }

    /// The thread has ended, and another may get its ID.
    pub fn forget_thread(&mut self, tid: Pid) {
        for index in 0..self.calls.len() {
            if self.calls[index].take_if(|call| call.tid == tid).is_some() {
                self.entry_word(index, entry::TID).store(NOBODY, Release);
            }
        }
    }

    /// Since it was last asked.
    pub fn take_counts(&self) -> Counts {
        let take = |offset| self.words.word(offset).swap(0, Relaxed);
        Counts { calls: take(COUNT_OF_CALLS), reads: take(COUNT_OF_READS), bytes: take(COUNT_OF_BYTES) }
    }

    fn place_for(&mut self, call: &Call) -> Option<usize> {
        let same = self.calls.iter().position(|other| other.as_ref() == Some(call));
        if let Some(index) = same.or_else(|| self.calls.iter().position(Option::is_none)) {
            return Some(index);
        } else if self.calls.len() < ENTRY_COUNT as usize {
            self.calls.push(None);
            return Some(self.calls.len() - 1);
        }
        self.replacements += 1;
        let is_own = |index: &usize| self.calls[*index].as_ref().is_some_and(|other| other.tid == call.tid);
        (0..self.calls.len()).map(|step| (step + self.replacements) % self.calls.len()).find(is_own)
    }

    fn entry_word(&self, index: usize, offset: u64) -> &AtomicU64 {
        self.words.word(ENTRIES + index as u64 * entry::LEN + offset)
    }
}

impl Guard {
    pub fn position(&self) -> u64 {
        self.word().load(SeqCst) & POSITION
    }

    /// Fails if a thread has moved the position since it was `from`.
    pub fn move_position(&self, from: u64, to: u64) -> bool {
        let serial = self.serial << POSITION_BITS;
        to <= POSITION && self.word().compare_exchange(serial | from, serial | to, SeqCst, SeqCst).is_ok()
    }

    /// The last position, which no thread can move any more.
    pub fn close(self) -> u64 {
        self.word().swap(0, SeqCst) & POSITION
    }

    fn word(&self) -> &AtomicU64 {
        self.words.word(self.offset)
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.word().store(0, SeqCst);
    }
}
