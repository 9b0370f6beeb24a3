//! Names the calling thread's tracees as they stop or die, at a cost that does not grow with their number.
//!
//! SIGCHLD does not queue, and a wait for anybody walks all tracees. But Linux passes a tracepoint for each SIGCHLD, even one
//! that it then drops. A BPF program there puts the sender's ID into a ring (journal/tracing-threads.md).

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;

use roam_abi::cpu::PAGE;
use rustix::mm::ProtFlags;
use tokio::io::unix::AsyncFd;

use crate::bpf::{self, *};
use crate::shared::SharedWords;

/// A header and the word that has the ID. A tracee has one or two in the ring at most, since it stays stopped.
const RECORD_BYTES: u64 = 16;
const RING_BYTES: u64 = RECORD_BYTES << 15;
const IS_BEING_WRITTEN: u64 = 1 << 31;
/// Of `si_pid` in a `siginfo_t`. Linux gives the ID that the sender has in the tracer's namespace.
const SENDER_OFFSET: i32 = 16;

pub static EAGER: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("ROAM_EAGER").is_ok());
pub struct Queue {
    /// How many bytes have been taken.
    taken: Cell<u64>,
    /// The same, but one record behind while the thread is awake. Only a record that lands just here costs an interrupt to wake it.
    consumed: SharedWords,
    /// How many have been put in, and from the next page on the ring.
    produced: SharedWords,
    ring: AsyncFd<OwnedFd>,
    _attachment: OwnedFd,
}

impl Queue {
    pub fn open() -> io::Result<Self> {
        let ring = File::from(new_ring(RING_BYTES as u32)?);
        let program = load(RAW_TRACEPOINT, &program(own_task()?, &ring))?;
        Ok(Self {
            taken: Cell::new(0),
            consumed: SharedWords::map(&ring, PAGE as usize)?,
            produced: SharedWords::map_part(&ring, PAGE, (PAGE + RING_BYTES) as usize, ProtFlags::READ)?,
            ring: crate::watch(ring.into())?,
            _attachment: attach(&program, c"signal_generate")?,
        })
    }

    pub async fn filled(&self) -> io::Result<()> {
        if self.first().is_none() {
            self.consumed.word(0).store(self.taken.get(), SeqCst);
        }
        if self.first().is_none() {
            self.ring.readable().await?.clear_ready();
        }
        Ok(())
    }

    pub fn pop(&self) -> Option<i32> {
        let (tid, before) = (self.first()?, self.taken.replace(self.taken.get() + RECORD_BYTES));
        self.consumed.word(0).store(if *EAGER {self.taken.get()} else {before}, SeqCst);
        Some(tid)
    }

    fn first(&self) -> Option<i32> {
        let consumed = self.taken.get();
        let word = |offset| self.produced.word(PAGE + consumed % RING_BYTES + offset).load(SeqCst);
        if consumed == self.produced.word(0).load(SeqCst) || word(0) & IS_BEING_WRITTEN != 0 {
            return None;
        }
        Some(word(8) as i32)
    }
}

/// The low and the high half of the kernel's address for the calling thread.
fn own_task() -> io::Result<[i32; 2]> {
    let shifted = [
        op(LOAD, 6, 1, 0, 0),
        op(CALL, 0, 0, 0, GET_CURRENT_TASK),
        op(SHIFT_RIGHT_BY_REGISTER, RESULT, 6, 0, 0),
        op(EXIT, 0, 0, 0, 0),
    ];
    let program = load(RAW_TRACEPOINT, &shifted)?;
    Ok([bpf::run(&program, 0)?, bpf::run(&program, 32)?])
}

/// The tracepoint's second argument is the signal's details, and its third the recipient.
fn program([low, high]: [i32; 2], ring: &File) -> Vec<Instruction> {
    let find_sender = [
        op(LOAD, 2, 1, 16, 0),
        op(SET_WIDE, 3, 0, 0, low),
        op(0, 0, 0, 0, high),
        op(SKIP_IF_EQUAL_REGISTER, 2, 3, 2, 0),
        op(SET, RESULT, 0, 0, 0),
        op(EXIT, 0, 0, 0, 0),
        op(LOAD, 3, 1, 8, 0),
        op(ADD, 3, 0, 0, SENDER_OFFSET),
    ];
    let put_in_ring = [
        op(SET_WIDE, 1, MAP, 0, ring.as_raw_fd()),
        op(0, 0, 0, 0, 0),
        op(COPY, 2, STACK, 0, 0),
        op(ADD, 2, 0, 0, -8),
        op(SET, 3, 0, 0, 8),
        op(SET, 4, 0, 0, 0),
        op(CALL, 0, 0, 0, RINGBUF_OUTPUT),
        op(SET, RESULT, 0, 0, 0),
        op(EXIT, 0, 0, 0, 0),
    ];
    [&find_sender[..], &read_word_or_return(0), &put_in_ring].concat()
}
