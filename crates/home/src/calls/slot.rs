//! What one deputy thread works with: a mailbox, scratch memory, and the call in hand.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use roam_abi::cpu::{PAGE, Registers};
use roam_abi::waits::{self, Form};
use roam_image::interrupted::{EINTR, is_restart};
use roam_image::script::Script;
use roam_image::window::Window;
use roam_os::clock::monotonic_ns;
use roam_os::tracee::Tracee;
use roam_protocol::access::KnownWords;
use roam_protocol::link::Call;
use roam_protocol::marshal::{Memory, Outputs, Packet};
use roam_protocol::sequence::SequenceCheck;
use roam_protocol::usage::Usage;
use roam_stub::code;
use roam_stub::layout::{SCRATCH, SCRATCH_STRIDE, USUAL_SCRATCH_BYTES};
use tokio::time::Instant;

use super::budget::Room;
use super::duplicate::WrittenDescriptors;
use super::kept_writes::KeptWrite;
use super::mailbox::Mailbox;
use super::turn::Turn;
use crate::trace::call_name::WrongCall;
use crate::trace::interrupted::{Entry, Interrupted};
use crate::trace::saved_call::SavedCall;

/// Scratch memory starts with a stack.
const STACK_BYTES: u64 = 32 << 10;
/// Buffers up to this size need no mapping of their own. It is touched only as far as it is used.
const USUAL_BUFFER_BYTES: u64 = USUAL_SCRATCH_BYTES - STACK_BYTES;
/// glibc gives each larger buffer a mapping of its own, which shrinks without a copy.
const LARGE_INPUT_BYTES: u64 = 32 << 20;

/// The zero flag, after a `cmpxchg`.
const EXCHANGED: u64 = 1 << 6;

pub struct Slot {
    pub mailbox: Mailbox,
    buffer_bytes: u64,
    /// Some of its buffers beyond the usual ones have been unmapped.
    is_cut: bool,
    pub sequence_check: SequenceCheck,
    pub posted: Option<PostedCall>,
    /// A call that waits for the thread to be parked.
    pub waiting: Option<Call>,
    /// For the reply to its call, if that may be large.
    pub room: Option<Room>,
    /// What is left of a call that a move interrupted. The body will make it again, and until then the thread stays
    /// parked, so that a signal finds it still inside the call.
    pub saved_call: Option<SavedCall>,
    pub repeat: Repeat,
    pub written: WrittenDescriptors,
    pub known_words: KnownWords,
    pub told_stopped: bool,
    /// Signal deliveries in a row that left the program no further on.
    pub stuck: u32,
    /// Set from a handler that leaves its signal unblocked until its body thread is heard of. It stays parked meanwhile.
    pub unheard: Option<Turn>,
    /// Its signals are faster than its link, and it cannot come home. So they wait for a moment after each handler.
    pub is_paced: bool,
    pub usage_on_arrival: Usage,
    /// The `Call::cpu_ns` of its last call.
    pub cpu_ns: u64,
}

pub struct PostedCall {
    pub sequence: u64,
    pub packet: Packet,
    /// As the deputy has them.
    pub args: [u64; 6],
    pub began_ns: u64,
    /// Set for a wait with a timeout, until its thread has taken note.
    pub entry: Option<Box<Entry>>,
    /// Set for a large write that may wait for its reader.
    pub kept: Option<Arc<KeptWrite>>,
    /// That is to keep only so many bytes, once the thread is parked.
    pub cut_to_bytes: Option<u64>,
}

const SEND_SIGNALS: [i64; 6] = [
    libc::SYS_kill,
    libc::SYS_tkill,
    libc::SYS_tgkill,
    libc::SYS_rt_sigqueueinfo,
    libc::SYS_rt_tgsigqueueinfo,
    libc::SYS_pidfd_send_signal,
];

/// Whether the thread is to repeat a call that a signal kept from beginning: see `process::serving::repeats`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Repeat {
    None,
    /// Signals may go before it this many more times: once, and once for each that the thread has sent since.
    Owed {
        overtakings: u32,
    },
    /// The thread stays parked until the call comes, or the clock of the body's reports has reached `until_ns`.
    Awaited {
        until_ns: u64,
        next_look: Instant,
    },
}

/// How far a stopped thread had come with its call.
#[derive(Clone, Copy)]
pub enum Progress {
    NotBegun,
    Interrupted(i64),
    Done(i64),
}

impl Slot {
    pub fn new(mailbox: Mailbox) -> Self {
        Self {
            mailbox,
            buffer_bytes: USUAL_BUFFER_BYTES,
            is_cut: false,
            sequence_check: SequenceCheck::default(),
            posted: None,
            waiting: None,
            room: None,
            saved_call: None,
            repeat: Repeat::None,
            written: WrittenDescriptors::default(),
            known_words: KnownWords::default(),
            told_stopped: false,
            stuck: 0,
            unheard: None,
            is_paced: false,
            usage_on_arrival: Usage::default(),
            cpu_ns: 0,
        }
    }

    /// Whether it has no call, made or yet to be made.
    pub fn is_idle(&self) -> bool {
        self.posted.is_none() && self.waiting.is_none() && self.saved_call.is_none()
    }

    /// The call that is in hand, or that the body is to make again.
    pub fn waiting_call(&self) -> Option<Interrupted> {
        match &self.posted {
            Some(call) => Some(Interrupted::at_start(call.packet.nr(), &call.args)),
            None => Some(self.saved_call.as_ref()?.interrupted),
        }
    }

    /// Its call will not be made, or not be answered.
    pub fn drop_call(&mut self) {
        (self.posted, self.waiting, self.room) = (None, None, None);
        if self.unheard.is_none() {
            self.stop_awaiting_repeat();
        }
    }

    /// Its body thread asks for something that is no call, so it is not going to repeat one.
    pub fn expect_no_repeat(&mut self) -> Result<(), WrongCall> {
        self.stop_awaiting_repeat();
        self.saved_call.take().map_or(Ok(()), |saved| saved.interrupted.forsake(None))
    }

    /// A call has been withdrawn before it could begin.
    pub fn owe_repeat(&mut self) {
        if self.repeat == Repeat::None {
            self.repeat = Repeat::Owed { overtakings: 1 };
        }
    }

    pub fn awaits_repeat(&self) -> bool {
        matches!(self.repeat, Repeat::Awaited { .. })
    }

    /// Returns true if it was awaiting one.
    pub fn stop_awaiting_repeat(&mut self) -> bool {
        let was_awaiting = self.awaits_repeat();
        if was_awaiting {
            (self.repeat, self.unheard) = (Repeat::None, None);
        }
        was_awaiting
    }

    /// Whether this is the return from a handler to a call that the thread is owed, or to a moment without signals.
    pub fn leads_to_repeat(&self, call: &Call) -> bool {
        call.precedes_repeat && self.repeat != Repeat::None || call.is_return && self.is_paced
    }

    pub fn waits_for_budget(&self) -> bool {
        self.room.as_ref().is_some_and(|room| !room.is_granted())
    }

    pub fn has_room_for(&self, packet: &Packet) -> bool {
        packet.size() <= if self.is_cut { USUAL_BUFFER_BYTES } else { self.buffer_bytes }
    }

    /// Whether the packet can be posted and gathered without the tracee.
    pub fn is_small(&self, packet: &Packet) -> bool {
        self.mailbox.buffer_for(packet.size()).is_some()
    }

    /// Where `post` may have to read a timeout, or the room for the time left, from shared memory.
    pub fn times_in_place(packet: &Packet) -> impl Iterator<Item = u64> {
        let (nr, args) = (packet.nr(), packet.args());
        let timeout =
            waits::timeout_at_home(nr, args).filter(|it| it.form != Form::Millis && packet.has_buffer_in_place());
        timeout.into_iter().flat_map(move |it| [args[it.arg]].into_iter().chain(waits::time_left(nr, args)))
    }

    /// Gives the thread a call. Returns its arguments, or `None` if it is malformed or the memory is not there.
    pub fn post(&mut self, sequence: u64, mut packet: Packet, thread: Option<&Tracee>) -> Option<[u64; 6]> {
        let is_large = packet.input_bytes() > USUAL_BUFFER_BYTES;
        let (args, entry) = match self.mailbox.buffer_for(packet.size()) {
            Some(buffer) => lay_out(&packet, buffer, &self.mailbox, thread),
            None => {
                let scratch = Window { thread: thread?, regions: None };
                if packet.input_bytes() > LARGE_INPUT_BYTES {
                    packet.move_inputs(self.buffers(), &scratch)?;
                }
                lay_out(&packet, self.buffers(), &scratch, thread)
            }
        }?;
        // The call may block for good, as on a pipe, and one copy is all that it would have natively.
        if is_large {
            packet.drop_inputs();
        }
        if let Repeat::Owed { overtakings } = &mut self.repeat
            && SEND_SIGNALS.contains(&(packet.nr() as i64))
        {
            *overtakings = overtakings.saturating_add(1);
        }
        let began_ns = monotonic_ns();
        self.mailbox.post(packet.nr(), args, packet.sequel);
        self.posted = Some(PostedCall { sequence, packet, args, began_ns, entry, kept: None, cut_to_bytes: None });
        Some(args)
    }

    /// The result of the call that was posted, once it is there.
    pub fn result(&self) -> Option<i64> {
        self.posted.as_ref().and_then(|_| self.mailbox.result())
    }

    /// What the kernel wrote in a call that was posted here.
    pub fn gather(&mut self, packet: &Packet, result: i64, thread: Option<&Tracee>) -> Outputs {
        if let Some(change) = packet.as_change() {
            self.known_words.note(change, result as u64);
        } else if let Some(address) = packet.as_take() {
            self.known_words.set(address, (result.max(0) as u32).saturating_sub(1).into());
        } else if let Some((address, word)) = packet.as_post().and_then(|at| Some((at, self.known_words.get(at)?))) {
            self.known_words.set(address, word.wrapping_add(1));
        }
        let outputs = match (self.mailbox.buffer_for(packet.size()), thread) {
            (Some(buffer), _) => packet.gather(buffer, result, &self.mailbox),
            (None, Some(thread)) => packet.gather(self.buffers(), result, &Window { thread, regions: None }),
            (None, None) => unreachable!("only a small call is gathered without its thread"),
        };
        outputs.with_look(self.mailbox.found_zero())
    }

    fn buffers(&self) -> u64 {
        self.start() + STACK_BYTES
    }

    pub fn map_scratch(&self, script: &mut Script) {
        map(script, self.start(), USUAL_SCRATCH_BYTES);
    }

    /// All the addresses that its scratch memory may take.
    pub fn scratch(&self) -> Range<u64> {
        self.start()..self.start() + SCRATCH_STRIDE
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
        (self.buffer_bytes, self.is_cut) = (USUAL_BUFFER_BYTES, false);
        script.run(thread).await?;
        self.buffer_bytes = bytes.max(USUAL_BUFFER_BYTES);
        Ok(())
    }

    /// Unmaps the buffers beyond the usual ones, except for the pages of `kept`.
    pub async fn cut_buffers(&mut self, thread: &Tracee, kept: Range<u64>) -> io::Result<()> {
        let (mut script, beyond, end) = (Script::default(), self.buffers() + USUAL_BUFFER_BYTES, self.scratch().end);
        let [from, to] = [kept.start, kept.end].map(|address| address.clamp(beyond, end));
        for gone in [beyond..from / PAGE * PAGE, to.next_multiple_of(PAGE)..end].iter().filter(|it| !it.is_empty()) {
            script.attempt(libc::SYS_munmap, &[gone.start, gone.end - gone.start]);
        }
        self.is_cut = true;
        script.run(thread).await.map(drop)
    }

    pub fn has_cut_write(&self) -> bool {
        self.is_cut && self.posted.as_ref().is_some_and(|call| call.kept.is_some())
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
        self.waiting.is_some() && !self.waits_for_budget()
            || self.posted.as_ref().is_some_and(|call| call.cut_to_bytes.is_some())
    }

    pub fn progress(&self, registers: &Registers) -> Progress {
        let result = registers.result();
        match self.mailbox.result() {
            Some(result) => Progress::Done(result),
            None if registers.rip == code::changed() && registers.eflags & EXCHANGED != 0 => Progress::Done(result),
            None if (code::looking()..code::delivered()).contains(&registers.rip) => {
                Progress::Done(registers.r12 as i64)
            }
            None if !(code::served()..code::looking()).contains(&registers.rip) => Progress::NotBegun,
            None if registers.call().is_some() && (is_restart(result) || result == EINTR) => {
                Progress::Interrupted(result)
            }
            None => Progress::Done(result),
        }
    }

    fn start(&self) -> u64 {
        SCRATCH + self.mailbox.number() * SCRATCH_STRIDE
    }
}

fn lay_out(
    packet: &Packet,
    address: u64,
    memory: &impl Memory,
    thread: Option<&Tracee>,
) -> Option<([u64; 6], Option<Box<Entry>>)> {
    let args = packet.lay_out(address, memory)?;
    // A pointer outside the packet is into shared memory, or a bad one.
    let read = |at: u64| {
        let mut bytes = [0; size_of::<libc::timespec>()];
        let is_inside =
            at.checked_sub(address).is_some_and(|into| into.saturating_add(bytes.len() as u64) <= packet.size());
        if !is_inside {
            return thread?.peek(at, bytes.len()).ok()?.try_into().ok();
        }
        (memory.read(at, &mut bytes) == bytes.len()).then_some(bytes)
    };
    Some((args, Entry::of_posted(packet.nr(), &args, read).map(Box::new)))
}

fn map(script: &mut Script, start: u64, len: u64) {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED | libc::MAP_NORESERVE;
    script.call(libc::SYS_mmap, &[start, len, (libc::PROT_READ | libc::PROT_WRITE) as u64, flags as u64, u64::MAX, 0]);
    script.call(libc::SYS_madvise, &[start, len, libc::MADV_DONTFORK as u64]);
}
