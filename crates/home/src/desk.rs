//! What one deputy thread works with: a mailbox, scratch memory, and the call in hand.

use std::io;
use std::ops::Range;

use roam_abi::cpu::Registers;
use roam_image::interrupted::{EINTR, is_restart};
use roam_image::script::Script;
use roam_os::tracee::Tracee;
use roam_protocol::handoff::SequenceCheck;
use roam_protocol::link::Call;
use roam_protocol::marshal::Packet;
use roam_protocol::usage::Usage;
use roam_stub::code;
use roam_stub::layout::{SCRATCH, SCRATCH_STRIDE};

use crate::chute::Habit;
use crate::mailbox::Mailbox;
use crate::owed::Remainder;

/// Scratch memory starts with two stacks, each with room for one signal frame: see `process::signals`.
const STACK_BYTES: u64 = 16 << 10;
/// Buffers up to this size need no mapping of their own. It is touched only as far as it is used.
const USUAL_BUFFER_BYTES: u64 = (1 << 20) + (64 << 10);

/// The zero flag, after a `cmpxchg`.
const EXCHANGED: u64 = 1 << 6;

pub struct Desk {
    pub mailbox: Mailbox,
    /// Which of the process's scratch areas this is.
    pub number: u64,
    pub buffer_bytes: u64,
    pub sequence_check: SequenceCheck,
    pub in_hand: Option<InHand>,
    /// A call that waits for the thread to be parked.
    pub waiting: Option<Call>,
    /// What is left of a call that a move interrupted. The body will make it again, and until then the thread stays
    /// parked, so that a signal finds it still inside the call.
    pub remainder: Option<Remainder>,
    /// The most recent first.
    pub habits: Vec<Habit>,
    pub told_stopped: bool,
    /// Signal deliveries in a row that left the program no further on.
    pub stuck: u32,
    pub usage_on_arrival: Usage,
}

pub struct InHand {
    pub sequence: u64,
    pub packet: Packet,
    /// As the deputy has them.
    pub args: [u64; 6],
    pub review: Review,
}

/// Whether a result that looks cut short may still be taken back: see `process::wakeups`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Review {
    Open,
    /// The result is kept back until the thread has stopped.
    Doubted,
    /// The keeper has seen the call end by itself.
    Closed,
}

/// How far a stopped thread had come with its call.
#[derive(Clone, Copy)]
pub enum Progress {
    NotBegun,
    Interrupted(i64),
    Done(i64),
}

impl Desk {
    pub fn new(mailbox: Mailbox, number: u64) -> Self {
        Self {
            mailbox,
            number,
            buffer_bytes: USUAL_BUFFER_BYTES,
            sequence_check: SequenceCheck::default(),
            in_hand: None,
            waiting: None,
            remainder: None,
            habits: Vec::new(),
            told_stopped: false,
            stuck: 0,
            usage_on_arrival: Usage::default(),
        }
    }

    pub fn signal_stack(&self) -> Range<u64> {
        self.start() + STACK_BYTES..self.buffers()
    }

    pub fn buffers(&self) -> u64 {
        self.start() + 2 * STACK_BYTES
    }

    pub fn map_scratch(&self, script: &mut Script) {
        map(script, self.start(), 2 * STACK_BYTES + USUAL_BUFFER_BYTES);
    }

    pub fn use_signal_stack(&self, script: &mut Script) {
        let stack = script.data(&[self.signal_stack().start, 0, STACK_BYTES]);
        script.call(libc::SYS_sigaltstack, &[stack, 0]);
    }

    pub fn is_oversized(&self) -> bool {
        self.buffer_bytes > USUAL_BUFFER_BYTES
    }

    /// Grows the buffers to hold `bytes`, or gives back what they had beyond the usual.
    pub async fn resize(&mut self, thread: &Tracee, bytes: u64) -> io::Result<()> {
        let (mut script, beyond) = (Script::default(), self.buffers() + USUAL_BUFFER_BYTES);
        match bytes.checked_sub(USUAL_BUFFER_BYTES) {
            Some(more @ 1..) => map(&mut script, beyond, more),
            _ => drop(script.call(libc::SYS_munmap, &[beyond, self.start() + SCRATCH_STRIDE - beyond])),
        }
        self.buffer_bytes = USUAL_BUFFER_BYTES;
        script.run(thread).await?;
        self.buffer_bytes = bytes.max(USUAL_BUFFER_BYTES);
        Ok(())
    }

    /// Registers with which the thread waits for its next call.
    pub fn idle(&self, registers: Registers) -> Registers {
        Registers { rsp: self.start() + STACK_BYTES, ..self.mailbox.serving(registers) }
    }

    /// Empties the mailbox of a stopped thread, and sends it back to waiting.
    pub fn reset(&self, thread: &Tracee) -> io::Result<()> {
        self.mailbox.clear();
        thread.set_registers(self.idle(thread.registers()?))
    }

    /// Whether something waits for the thread to be parked.
    pub fn needs_trap(&self) -> bool {
        self.waiting.is_some() || self.in_hand.as_ref().is_some_and(|call| call.review == Review::Doubted)
    }

    pub fn is_open_to_review(&self) -> bool {
        self.in_hand.as_ref().is_some_and(|call| call.review != Review::Closed)
    }

    pub fn review(&mut self, review: Review) {
        self.in_hand.iter_mut().for_each(|call| call.review = review);
    }

    pub fn progress(&self, registers: &Registers) -> Progress {
        let result = registers.result();
        match self.mailbox.result() {
            Some(result) => Progress::Done(result),
            None if registers.rip == code::changed() && registers.eflags & EXCHANGED != 0 => Progress::Done(result),
            None if !(code::served()..code::delivered()).contains(&registers.rip) => Progress::NotBegun,
            None if registers.call().is_some() && (is_restart(result) || result == EINTR) => {
                Progress::Interrupted(result)
            }
            None => Progress::Done(result),
        }
    }

    fn start(&self) -> u64 {
        SCRATCH + self.number * SCRATCH_STRIDE
    }
}

fn map(script: &mut Script, start: u64, len: u64) {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED | libc::MAP_NORESERVE;
    script.call(libc::SYS_mmap, &[start, len, (libc::PROT_READ | libc::PROT_WRITE) as u64, flags as u64, u64::MAX, 0]);
    script.call(libc::SYS_madvise, &[start, len, libc::MADV_DONTFORK as u64]);
}
