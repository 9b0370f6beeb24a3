//! The reads that a thread is about to submit to an `io_uring`, and how the keeper answers one in the kernel's place
//! (journal/cause-rings-read-unseen.md).

use std::io;

use roam_abi::cpu::bytes_of;
use roam_os::maps;
use roam_os::procfs::{self, Fields};
use roam_os::tracee::Tracee;

// From linux/io_uring.h.
const OFF_SQES: u64 = 0x1000_0000;
const OP_READV: u8 = 1;
const OP_READ: u8 = 22;
const LINKS_NEXT: u8 = 1 << 2 | 1 << 3;
const ASYNC: u8 = 1 << 4;
const NOP_INJECT_RESULT: u64 = 1;
const REQUEST_BYTES: u64 = 64;
/// The first Linux whose empty requests can be given a result.
const LEAST_RELEASE: [u32; 2] = [6, 10];

/// The start of an `io_uring_sqe`: its operation, flags and descriptor; the position; the buffer; and its length beside more flags.
type Words = [u64; 4];

pub struct RingRequest {
    address: u64,
    words: Words,
}

/// A request in whose place stands an empty one.
pub struct Answered {
    original: RingRequest,
    stand_in: Words,
}

/// Those of the first `count` requests in the ring's queue that wait for no other, and read a descriptor that `matters`.
pub fn queued_reads(
    thread: &Tracee,
    ring: i32,
    count: u32,
    matters: impl Fn(i32) -> bool,
) -> io::Result<Vec<RingRequest>> {
    let text = procfs::read(thread.tid(), &format!("fdinfo/{ring}"))?;
    let (info, mut is_linked) = (Fields::from_text(text.as_bytes()), false);
    let mut is_lone = |flags: u8| !std::mem::replace(&mut is_linked, flags & LINKS_NEXT != 0) && flags & !ASYNC == 0;
    let listed = text.lines().filter_map(listed_request).take(count as usize);
    let chosen: Vec<_> = listed.filter(|(_, descriptor, flags)| is_lone(*flags) && matters(*descriptor)).collect();
    if chosen.is_empty() || info.all("SqThread").next() != Some("-1") || !can_answer() {
        return Ok(Vec::new());
    }
    let is_array = |it: &maps::Region| (it.inode, it.offset) == (info.number("ino", 10), OFF_SQES);
    let array = maps::list(thread.tid())?.into_iter().filter(is_array).find(|it| it.name == "anon_inode:[io_uring]");
    let start = array.ok_or(io::ErrorKind::NotFound)?.range.start;
    chosen.into_iter().map(|(offset, ..)| RingRequest::at(thread, start + offset)).collect()
}

/// The offset, descriptor and flags in a line like `3: opcode:READ, fd:4, flags:0, ...`.
fn listed_request(line: &str) -> Option<(u64, i32, u8)> {
    let index: u64 = line.split_once(": opcode:")?.0.trim().parse().ok()?;
    let field = |name| line.split_once(name)?.1.split(',').next();
    let bytes = if field(" e0:").is_some() { 2 * REQUEST_BYTES } else { REQUEST_BYTES };
    Some((index * bytes, field(" fd:")?.parse().ok()?, u8::from_str_radix(field(" flags:")?, 16).ok()?))
}

fn can_answer() -> bool {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    release.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse::<u32>().ok()).ge(LEAST_RELEASE)
}

impl RingRequest {
    fn at(thread: &Tracee, address: u64) -> io::Result<Self> {
        Ok(Self { address, words: thread.read_words(address)? })
    }

    /// The system call that does the same.
    pub fn as_call(&self) -> Option<(u64, [u64; 6])> {
        let [head, position, buffer, len] = self.words;
        let nr = match head as u8 {
            OP_READ => libc::SYS_pread64,
            OP_READV => libc::SYS_preadv,
            _ => return None,
        };
        // The kernel may refuse a read with flags, or at a position that is negative and not -1.
        let is_plain = len >> 32 == 0 && position as i64 >= -1;
        is_plain.then_some((nr as u64, [head >> 32, buffer, len, position, 0, 0]))
    }

    pub fn answer(self, thread: &Tracee, result: i64) -> io::Result<Answered> {
        let stand_in = [0, 0, 0, NOP_INJECT_RESULT << 32 | u64::from(result as u32)];
        thread.write_words(self.address, &stand_in)?;
        Ok(Answered { original: self, stand_in })
    }
}

impl Answered {
    /// A program may submit the same request again without writing it anew.
    pub fn undo(self, thread: &Tracee) {
        if thread.read_words(self.original.address).is_ok_and(|words| words == self.stand_in) {
            thread.write_some(self.original.address, &bytes_of(&self.original.words));
        }
    }
}
