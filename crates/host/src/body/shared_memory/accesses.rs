//! Instructions that touch shared memory: home does the memory operation, and the body does the rest.
//!
//! The rest is not emulated. The instruction itself runs once, from the stub, on a copy of the bytes that home found, so
//! flags and vector registers are the CPU's own work. Until home answers the thread is exactly as it was before the
//! instruction, so an access can be withdrawn like a call.

use std::ops::Range;

use libc::{PROT_READ, PROT_WRITE};
use roam_abi::cpu::{PAGE, Registers};
use roam_image::thread;
use roam_os::tracee::Status;
use roam_protocol::Pid;
use roam_protocol::access::{Access, BULK_BYTES, Change, Sequel, semaphore};
use roam_protocol::link::Request;
use roam_protocol::marshal::Outputs;
use roam_stub::code;
use roam_stub::layout::SCRIPT_DATA;

use crate::body::Body;
use crate::body::calls::Then;
use crate::instruction::{self, Decoded, Effect, WIDEST};

const WORD: u64 = 8;
/// What the bytes under a store hold while it is tried out.
const UNTOUCHED: u8 = 0xa5;

/// Why the process has to go home. It completes "it".
type Reason = &'static str;

const UNUSUAL: Reason = "uses shared memory by an instruction that cannot be carried out from afar";
const OUT_OF_REACH: Reason = "uses shared memory across its edge, or has changed its protection";
const ROBUST: Reason = "takes a robust lock in shared memory";
const FAULTS: Reason = "is about to fault in shared memory";

/// An instruction whose access has gone home.
pub struct Pending {
    decoded: Decoded,
    /// The result of a bulk access that is complete. None for a word.
    bytes: Option<u64>,
    /// See `Access::probe`.
    has_probe: bool,
    /// It makes the thread a waiter of this semaphore, and home looks at the scope of that.
    awaited: Option<u64>,
}

impl Body {
    /// The thread is parked before an instruction that has met a stand-in.
    pub async fn on_access(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = self.tracee(tid)?;
        let registers = tracee.registers()?;
        let Some(decoded) = Decoded::at(&tracee, &registers) else {
            return self.cannot_share(tid, &format!("{UNUSUAL} ({})", instruction::name(&tracee, registers.rip)));
        };
        if self.begin_operation(tid, &decoded).await? {
            return Ok(());
        }
        match self.access_of(tid, &decoded).await? {
            Ok(access) => {
                let bytes = match &access {
                    Access::Word(_) | Access::Take { .. } | Access::Post(_) => None,
                    Access::Read(from) | Access::Copy { from, .. } => Some(from.end - from.start),
                    Access::Write(_, bytes) => Some(bytes.len() as u64),
                };
                let (awaited, has_probe) = (self.awaited_by(tid, &decoded), access.probe().is_some());
                let request = Request::Access(access, awaited.map(|at| Sequel::Look(at + semaphore::SCOPE)));
                self.ask(tid, request, Then::Access(Box::new(Pending { decoded, bytes, has_probe, awaited })))
            }
            Err(reason) => self.cannot_share(tid, reason),
        }
    }

    /// If the instruction cannot be finished it is left to run again, which it can at home if `may_ask`.
    pub async fn finish_access(
        &mut self,
        tid: Pid,
        Pending { decoded, bytes, has_probe, awaited }: &Pending,
        (result, outputs): (i64, &Outputs),
        may_ask: bool,
    ) -> anyhow::Result<()> {
        let (tracee, result) = (self.tracee(tid)?, result.wrapping_sub((*has_probe).into()));
        let (registers, word, read) = (tracee.registers()?, result.to_le_bytes(), outputs.bytes());
        let after = match &decoded.effect {
            &Effect::String { size, count, fill } => {
                let done =
                    if read.is_empty() { result.max(0) as usize } else { tracee.write_some(registers.rdi, read) };
                advance(decoded, registers, size, (done as u64 / size).min(count), fill.is_none())
            }
            _ if bytes.is_some_and(|bytes| bytes != result as u64) => None,
            Effect::Load(range) | Effect::Modify(range, _) => {
                let in_word = || &word[(range.start % WORD) as usize..][..len(range)];
                let found = if bytes.is_none() { in_word() } else { read };
                match decoded.after_plain_load(registers, found) {
                    Some(after) => Some(after),
                    None => self.run_on_copy(tid, decoded, range, found).await?,
                }
            }
            Effect::Store(range) if decoded.is_x87() => self.run_on_copy(tid, decoded, range, &[]).await?,
            Effect::Store(_) | Effect::Set(..) => Some(Registers { rip: decoded.next_rip(), ..registers }),
        };
        if let Some((address, is_private)) = awaited.filter(|_| may_ask).zip(outputs.found_zero()) {
            self.semaphores.note_waiter(tid, address, is_private, self.events);
        }
        match after {
            Some(after) => Ok(tracee.set_registers(after)?),
            None if may_ask => self.cannot_share(tid, FAULTS),
            None => Ok(()),
        }
    }

    pub(super) fn cannot_share(&mut self, tid: Pid, reason: &str) -> anyhow::Result<()> {
        self.ask(tid, Request::CannotShare(format!("it {reason}")), Then::Nothing)
    }

    async fn access_of(&mut self, tid: Pid, decoded: &Decoded) -> anyhow::Result<Result<Access, Reason>> {
        let (range, needed) = match &decoded.effect {
            &Effect::String { size, count, fill } => return self.string_access(tid, size, count, fill),
            Effect::Load(range) => (range, PROT_READ),
            Effect::Store(range) | Effect::Set(range, _) | Effect::Modify(range, _) => (range, PROT_WRITE),
        };
        if self.reach(range.clone(), needed) < range.end {
            return Ok(Err(OUT_OF_REACH));
        }
        Ok(match decoded.effect {
            Effect::Modify(..) if self.takes_robust_lock(tid)? => Err(ROBUST),
            Effect::Modify(_, change) => in_word(range, change).ok_or(UNUSUAL),
            Effect::Set(_, value) => Ok(write(vec![range.clone()], value.to_le_bytes()[..len(range)].to_vec())),
            Effect::Store(_) => self.try_out_store(tid, decoded, range).await?.ok_or(UNUSUAL),
            _ => Ok(in_word(range, Change::default()).unwrap_or(Access::Read(range.clone()))),
        })
    }

    /// Only the home kernel could free such a lock if its holder died, and it would not find it in the deputy.
    fn takes_robust_lock(&mut self, tid: Pid) -> anyhow::Result<bool> {
        let tracee = self.tracee(tid)?;
        Ok(thread::robust_locks(&tracee, tracee.robust_list()?).any(|lock| self.is_shared(lock)))
    }

    /// As many of the items as lie wholly on one side of any edge.
    fn string_access(
        &mut self,
        tid: Pid,
        size: u64,
        count: u64,
        fill: Option<u64>,
    ) -> anyhow::Result<Result<Access, Reason>> {
        let tracee = self.tracee(tid)?;
        let Registers { rsi: from, rdi: to, .. } = tracee.registers()?;
        let (reads, writes) = (fill.is_none() && self.is_shared(from), self.is_shared(to));
        let mut len = count.saturating_mul(size).min(BULK_BYTES);
        for (start, needed) in [(from, PROT_READ), (to, PROT_WRITE)] {
            if [reads, writes][usize::from(needed == PROT_WRITE)] {
                len = self.reach(start..start + len, needed) - start;
            }
        }
        // An item that lies across the edge of a page could be copied in part, if the second page faults.
        for start in [from, to].into_iter().filter(|start| reads && start % size != 0) {
            len = len.min(PAGE - start % PAGE);
        }
        let whole = |len: u64| len - len % size;
        let access = match (reads, fill) {
            (true, _) if len < size => return Ok(Err(UNUSUAL)),
            (true, _) if writes => Access::Copy { from: from..from + whole(len.min(from.abs_diff(to).max(size))), to },
            (true, _) => Access::Read(from..from + whole(len)),
            _ if !writes => return Ok(Err(UNUSUAL)),
            (false, Some(fill)) => {
                let bytes = fill.to_le_bytes()[..size as usize].repeat((len / size) as usize);
                write_at(to, bytes)
            }
            (false, None) => {
                let mut bytes = vec![0; len as usize];
                let len = whole(tracee.read_some(from, &mut bytes) as u64);
                bytes.truncate(len as usize);
                write_at(to, bytes)
            }
        };
        Ok(Ok(access))
    }

    /// Finds out what the instruction stores, and leaves the thread as it was. A mask may spare some of the bytes.
    async fn try_out_store(
        &mut self,
        tid: Pid,
        decoded: &Decoded,
        range: &Range<u64>,
    ) -> anyhow::Result<Option<Access>> {
        let (tracee, mut tries) = (self.tracee(tid)?, Vec::<Vec<u8>>::new());
        let vector_state = decoded.is_x87().then(|| tracee.vector_state()).transpose()?;
        for before in [UNTOUCHED, !UNTOUCHED] {
            if tries.last().is_some_and(|first| !first.contains(&UNTOUCHED)) {
                break;
            } else if self.run_on_copy(tid, decoded, range, &vec![before; len(range)]).await?.is_none() {
                return Ok(None);
            }
            vector_state.as_ref().map_or(Ok(()), |state| tracee.set_vector_state(state))?;
            tries.push(tracee.read(copy_of(range), len(range))?);
        }
        let (mut places, mut bytes) = (Vec::<Range<u64>>::new(), Vec::new());
        let both = tries[0].iter().zip(&tries[tries.len() - 1]);
        for (address, (byte, _)) in range.clone().zip(both).filter(|(_, (first, last))| first == last) {
            match places.last_mut() {
                Some(place) if place.end == address => place.end += 1,
                _ => places.push(address..address + 1),
            }
            bytes.push(*byte);
        }
        Ok(Some(write(places, bytes)))
    }

    /// Runs the instruction with `found` for its operand, and returns the general registers that this gives, while the
    /// thread keeps its own. `None` if it faults, as a division by zero does.
    async fn run_on_copy(
        &mut self,
        tid: Pid,
        decoded: &Decoded,
        range: &Range<u64>,
        found: &[u8],
    ) -> anyhow::Result<Option<Registers>> {
        let (tracee, site) = (self.tracee(tid)?, code::redirected());
        let Some(code) = decoded.redirected(site, copy_of(range)) else { return Ok(None) };
        tracee.poke(site, &code)?;
        tracee.write(copy_of(range), found)?;
        let before = tracee.registers()?;
        tracee.set_registers(Registers { rip: site, ..before })?;
        let fault = loop {
            tracee.step(0)?;
            // The first step from a seccomp stop, in which every script ends, only leaves that call.
            if let Status::Signal(_) = tracee.stop().await?
                && let Some(fault) = self.heed(tid, tracee.signal_info()?)
                && (fault.signal() != libc::SIGTRAP || tracee.registers()?.rip != site)
            {
                break fault;
            }
        };
        let after = Registers { rip: decoded.next_rip(), ..tracee.registers()?.outside_call() };
        tracee.set_registers(before)?;
        Ok((fault.signal() == libc::SIGTRAP).then_some(after))
    }
}

/// The access that applies `change` to the operand alone, if that lies within one word.
fn in_word(range: &Range<u64>, change: Change) -> Option<Access> {
    let (address, shift) = (range.start & !(WORD - 1), range.start % WORD * 8);
    let bits = (range.end <= address + WORD).then(|| change.bits & u64::MAX >> (64 - 8 * len(range)))?;
    let [bits, keep, flip, add] = [bits, change.keep, change.flip, change.add].map(|number| number << shift);
    let expected = change.expected.map(|number| number << shift);
    Some(Access::Word(Change { address, bits, keep, flip, add, expected }))
}

/// A store within one word is atomic, as it is natively.
fn write(places: Vec<Range<u64>>, bytes: Vec<u8>) -> Access {
    let flip = bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte));
    match places.as_slice() {
        [place] => in_word(place, Change { bits: u64::MAX, flip, ..Change::default() }),
        _ => None,
    }
    .unwrap_or(Access::Write(places, bytes))
}

fn write_at(address: u64, bytes: Vec<u8>) -> Access {
    Access::Write(std::iter::once(address..address + bytes.len() as u64).collect(), bytes)
}

/// The registers once a string instruction has done more of its items. It runs again for the rest.
fn advance(decoded: &Decoded, mut registers: Registers, size: u64, items: u64, reads: bool) -> Option<Registers> {
    registers.rdi += items * size;
    registers.rsi += if reads { items * size } else { 0 };
    registers.rcx -= if decoded.repeats() { items } else { 0 };
    if !decoded.repeats() || registers.rcx == 0 {
        registers.rip = decoded.next_rip();
    }
    (items > 0).then_some(registers)
}

/// Where the copy of an operand lies. It is aligned as the original is.
fn copy_of(range: &Range<u64>) -> u64 {
    SCRIPT_DATA + range.start % WIDEST
}

fn len(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}
