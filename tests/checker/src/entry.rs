//! What the clients write down: the entries of `clients/entry.h`.

pub const ENTRY_BYTES: usize = 128;

/// Names one process for the whole run, through its execs. Its parent chooses it.
pub type Token = u64;
/// The token of the native process that starts a lane's jobs.
pub const OVERSEER: Token = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kind {
    /// A process's first entry.
    Hello,
    /// The `step`th piece of output of a `thread`, counted from 1. `subject` is its mark: in the low half the clock
    /// when it began, and in the high half a hash of the mark before, or 0 if its program has made none.
    /// `value` is the most that the thread has seen the clock fall from one reading to the next.
    Step,
    /// `fork` returned `value` for the child with the token `subject`. `step` of its threads never sleep.
    Born,
    /// The child with the PID `subject` ended with `value`, as a shell's `$?` has it.
    Waited,
    /// The signal `value` is about to go to the token `subject`; if it is a queued one, as its `step`th.
    Sent,
    /// The queued signal numbered `step` came from the PID `subject`.
    Got,
    /// The process has taken `step` steps in all its threads, and is about to exit with `value`.
    Goodbye,
    /// The check at line `subject` of the client failed, with `errno` at `value`.
    Complaint,
    #[default]
    Garbage,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Entry {
    pub kind: Kind,
    pub token: Token,
    pub thread: u64,
    pub step: u64,
    pub pid: u64,
    pub parent: u64,
    pub tid: u64,
    /// A hash of the host name.
    pub host: u64,
    pub clocks: Clocks,
    pub cpu_ns: u64,
    /// Readings that the overseer took, and that the writer read from a file before it took its own.
    pub told: Clocks,
    pub subject: u64,
    pub value: u64,
    /// The overseer's monotonic clock just after the entry came through the pipe; 0 if it went straight to the log.
    pub relayed_ns: u64,
}

#[derive(Clone, Copy, Debug, Default, serde::Deserialize, serde::Serialize)]
pub struct Clocks {
    pub monotonic_ns: u64,
    pub wall_ns: u64,
}

impl Entry {
    pub fn parse(bytes: &[u8]) -> Entry {
        use Kind::*;
        if bytes.len() != ENTRY_BYTES {
            return Entry::default();
        }
        let word = words::<16>(bytes);
        let kinds = [Garbage, Hello, Step, Born, Waited, Sent, Got, Goodbye, Complaint];
        Entry {
            kind: kinds.get(word[0] as usize).copied().unwrap_or_default(),
            token: word[1],
            thread: word[2],
            step: word[3],
            pid: word[4],
            parent: word[5],
            tid: word[6],
            host: word[7],
            clocks: Clocks { monotonic_ns: word[8], wall_ns: word[9] },
            cpu_ns: word[10],
            told: Clocks { monotonic_ns: word[11], wall_ns: word[12] },
            subject: word[13],
            value: word[14],
            relayed_ns: word[15],
        }
    }
}

pub fn words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let words = bytes.as_chunks().0;
    std::array::from_fn(|index| u64::from_ne_bytes(words[index]))
}

/// The clients' checksum, which tells a whole reading of their memory from a torn one.
pub fn seal(words: &[u64]) -> u64 {
    words.iter().fold(0, |sum, word| {
        let x = sum ^ word;
        let x = (x ^ x >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d049bb133111eb);
        (x ^ x >> 31).wrapping_add(0x9e3779b97f4a7c15)
    })
}
