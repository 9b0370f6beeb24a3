//! Has home do a whole operation on a semaphore of glibc's at once, since a lock's trips limit all who share it
//! (journal/pool-trips.md).
//!
//! glibc changes a semaphore by a load and then an exchange. The thread is run from the one to the other with a made-up word.
//! That gives the registers with which it goes on if home has done the operation. Everything else is left to glibc's own code:
//! it counts itself as a waiter, sleeps in a real futex call, and deals with timeouts, signals and cancellation.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Context;
use roam_abi::cpu::{PAGE, RED_ZONE, Registers};
use roam_os::tracee::Status;
use roam_protocol::Pid;
use roam_protocol::access::{Access, semaphore};
use roam_protocol::image::{Backing, Image, Mapping, ThreadImage};
use roam_protocol::link::Request;

use crate::body::Body;
use crate::body::calls::{Then, futex};
use crate::body::library::Library;
use crate::instruction::{Decoded, Effect};

const WORD: u64 = 8;
const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// `sem_post` loads the semaphore's scope and its word, and then exchanges that.
const MOST_ACCESSES: usize = 3;
/// More than the stack frames between a wait and its futex call, which the return from that may overwrite.
const WAITING_FRAMES_BYTES: usize = 512;
const MOST_LIBRARIES: usize = 8;
const FUNCTIONS: [(&str, Function); 7] = [
    ("sem_trywait", Function::Take),
    ("sem_wait", Function::Take),
    ("sem_timedwait", Function::Take),
    ("sem_clockwait", Function::Take),
    ("sem_post", Function::Post),
    ("sem_getvalue", Function::Look),
    ("syscall", Function::AnyCall),
];

#[derive(Clone, Copy, PartialEq)]
enum Function {
    Take,
    Post,
    Look,
    AnyCall,
}

type Functions = Vec<(Range<u64>, Function)>;

#[derive(Default)]
pub struct Semaphores {
    /// The code that has touched shared memory, by inode and address. `None` unless it is glibc.
    libraries: BTreeMap<(u64, u64), Option<Functions>>,
    /// The threads that glibc counts as waiters, from a reply until their next request or signal.
    waiters: BTreeMap<Pid, Waiter>,
    /// For a thread whose operation is at home: the registers with which it goes on if that succeeds.
    shortcuts: BTreeMap<Pid, Registers>,
    /// The latest instruction from which the run to a post's exchange has worked.
    proven_post: u64,
}

#[derive(Clone, Copy)]
struct Waiter {
    address: u64,
    /// The semaphore's, which stays the same while it has a waiter.
    scope: u8,
    /// `Body::events` at its latest reply.
    told_at: u64,
}

/// An operation that has gone home.
pub struct Operation {
    address: u64,
    kind: Kind,
}

enum Kind {
    /// The thread is parked at this load.
    Take(Decoded, Option<Waiter>),
    Post,
    /// The thread is in its futex call.
    Sleep(Waiter),
}

impl Operation {
    pub fn is_call(&self) -> bool {
        matches!(self.kind, Kind::Sleep(_))
    }
}

impl Semaphores {
    pub fn forget_thread(&mut self, tid: Pid) {
        self.waiters.remove(&tid);
        self.shortcuts.remove(&tid);
    }

    /// If this futex call is a waiter's sleep.
    pub(super) fn sleep_of(&self, tid: Pid, args: &[u64; 6]) -> Option<Operation> {
        let is_sleep = futex::command(args) == libc::FUTEX_WAIT_BITSET && args[2] as u32 == 0;
        let waiter = *self.waiters.get(&tid).filter(|waiter| is_sleep && waiter.address == args[0])?;
        Some(Operation { address: waiter.address, kind: Kind::Sleep(waiter) })
    }

    pub(super) fn note_waiter(&mut self, tid: Pid, address: u64, is_private: bool, told_at: u64) {
        let scope = if is_private { 0 } else { libc::FUTEX_PRIVATE_FLAG as u8 };
        self.waiters.insert(tid, Waiter { address, scope, told_at });
    }
}

impl Body {
    /// Says whether the instruction at which the thread is parked begins an operation, and so has been seen to.
    pub(super) async fn begin_operation(&mut self, tid: Pid, load: &Decoded) -> anyhow::Result<bool> {
        let Effect::Load(range) = &load.effect else { return Ok(false) };
        let (tracee, waiter) = (self.tracee(tid)?, self.semaphores.waiters.get(&tid).copied());
        let registers = tracee.registers()?;
        if let Some(waiter) =
            waiter.filter(|it| *range == (it.address + semaphore::SCOPE..it.address + semaphore::BYTES))
            && let Some(after) = load.after_plain_load(registers, &[waiter.scope])
            && self.knows_scope(tid, waiter)
        {
            return Ok(tracee.set_registers(after).map(|()| true)?);
        }
        let waiter = waiter.filter(|waiter| waiter.address == range.start);
        let is_waiter = waiter.is_some();
        let function = if is_waiter { Some(Function::Take) } else { self.function_at(tid, registers.rip) };
        let (function, address) = match (function, range.end - range.start) {
            (Some(function), WORD) if function != Function::AnyCall => (function, range.start),
            (Some(Function::Post), 4) => (Function::Post, range.start.wrapping_sub(semaphore::SCOPE)),
            _ => return Ok(false),
        };
        let whole = address..address.saturating_add(semaphore::BYTES);
        if address % WORD != 0 || self.reach(whole.clone(), libc::PROT_READ | libc::PROT_WRITE) < whole.end {
            return Ok(false);
        } else if function != Function::Post
            && let Some(after) = load.after_plain_load(registers, &[0])
            && self.knows_empty(tid, address)
        {
            return Ok(tracee.set_registers(after).map(|()| true)?);
        }
        let (exchange, access, kind) = match function {
            Function::Take => (
                [semaphore::taken(is_waiter), 0],
                Access::Take { address, is_waiter },
                Kind::Take(load.clone(), waiter),
            ),
            Function::Post => ([0, 1], Access::Post(address), Kind::Post),
            Function::Look | Function::AnyCall => return Ok(false),
        };
        let ask = |body: &mut Self| {
            body.ask(tid, Request::Access(access, None), Then::Semaphore(Box::new(Operation { address, kind })))
        };
        // Others may be waiting for a post, so that leaves first if it can.
        let shortcut = if registers.rip == self.semaphores.proven_post {
            ask(self)?;
            self.try_exchange(tid, registers, address, exchange).await?.context("its sem_post has changed")?
        } else {
            let Some(shortcut) = self.try_exchange(tid, registers, address, exchange).await? else { return Ok(false) };
            if function == Function::Post {
                self.semaphores.proven_post = registers.rip;
            }
            ask(self).map(|()| shortcut)?
        };
        self.semaphores.shortcuts.insert(tid, shortcut);
        Ok(true)
    }

    /// A move makes a body forget its waiters, and a replay may be past this load when it comes to the move. So the log has to
    /// say whether the load went home, which it can only if that is the next thing after the reply.
    fn knows_scope(&mut self, tid: Pid, waiter: Waiter) -> bool {
        let is_known = !self.log.is_on() || self.events == waiter.told_at + 1;
        self.log.spares_load(tid, waiter.address + semaphore::SCOPE, is_known)
    }

    /// A thread that arrives in its sleep was counted as a waiter unseen. Besides a semaphore's waiter, only a condition variable's
    /// sleeps like this in glibc, and that word lies inside its object. A named semaphore's is the first of a page of its own.
    pub(in crate::body) fn suspect_waiters(&mut self, image: &Image) {
        // A replay from a later image would know more than the body that it repeats.
        for ThreadImage { tid, registers, .. } in if self.session.is_logged { &[][..] } else { &image.threads } {
            let [address, operation, value, ..] = registers.args();
            let is_its_page = |it: &Mapping| {
                it.range == (address..address.wrapping_add(PAGE)) && matches!(it.backing, Backing::Shared(_))
            };
            if (registers.rax as i64, operation as i32 & !libc::FUTEX_CLOCK_REALTIME, value as u32)
                == (libc::SYS_futex, libc::FUTEX_WAIT_BITSET, 0)
                && image.mappings.iter().any(is_its_page)
            {
                self.semaphores.note_waiter(*tid, address, false, self.events);
            }
        }
    }

    /// For a body that has its pages and is about to run. Only now can its libraries be told.
    pub(in crate::body) fn confirm_waiters(&mut self) -> anyhow::Result<()> {
        for (tid, waiter) in std::mem::take(&mut self.semaphores.waiters) {
            let tracee = self.tracee(tid)?;
            let rip = tracee.registers()?.rip;
            if tracee.read(rip, SYSCALL.len()).is_ok_and(|code| code == SYSCALL)
                && self.glibc_at(tid, rip).is_some()
                && self.function_at(tid, rip) != Some(Function::AnyCall)
            {
                self.semaphores.waiters.insert(tid, waiter);
            }
        }
        Ok(())
    }

    /// Whether home is to take a semaphore after this futex call. Another thread could cancel this one when that had been done.
    pub(in crate::body) fn takes_after(&self, tid: Pid, args: &[u64; 6]) -> bool {
        self.threads.len() == 1 && self.semaphores.sleep_of(tid, args).is_some()
    }

    /// Such a call has just gone home, so there is time to spare.
    pub(in crate::body) async fn prepare_to_take(&mut self, tid: Pid, address: u64) -> anyhow::Result<()> {
        let shortcut = self.try_waking(tid, address).await?;
        self.semaphores.shortcuts.insert(tid, shortcut);
        Ok(())
    }

    /// The registers with which a waiter goes on once it has been woken and has taken its semaphore. It stays in its call.
    async fn try_waking(&mut self, tid: Pid, address: u64) -> anyhow::Result<Registers> {
        self.park(tid).await?;
        let (tracee, mut frames) = (self.tracee(tid)?, [0; WAITING_FRAMES_BYTES]);
        let registers = tracee.registers()?;
        let below = registers.rsp.wrapping_sub(RED_ZONE);
        let len = tracee.read_some(below, &mut frames);
        let shortcut = self.try_exchange(tid, registers.after_call(0), address, [semaphore::taken(true), 0]).await?;
        tracee.write_some(below, &frames[..len]);
        shortcut.context("it would not take the semaphore that it waits for")
    }

    /// The semaphore among whose waiters this instruction counts its thread. Nothing else in glibc adds that much to a word.
    pub(super) fn awaited_by(&mut self, tid: Pid, decoded: &Decoded) -> Option<u64> {
        let Effect::Modify(range, change) = &decoded.effect else { return None };
        let is_count = (change.add, range.end - range.start) == (semaphore::WAITER, WORD);
        (is_count && self.glibc_at(tid, decoded.next_rip()).is_some()).then_some(range.start)
    }

    /// Returns the result of the thread's futex call, if it is still in that. `is_undisturbed`: no handler runs next.
    pub(in crate::body) async fn finish_operation(
        &mut self,
        tid: Pid,
        Operation { address, kind }: Operation,
        result: i64,
        is_undisturbed: bool,
    ) -> anyhow::Result<Option<i64>> {
        let (tracee, value) = (self.tracee(tid)?, result as u32);
        let (mut still_waiting, mut call_result) = (None, None);
        let shortcut = self.semaphores.shortcuts.remove(&tid).context("an operation was not prepared");
        match kind {
            Kind::Post if semaphore::is_posted(result) => tracee.set_registers(shortcut?)?,
            Kind::Post if is_undisturbed => self.cannot_share(tid, "posts a semaphore that may overflow")?,
            Kind::Post => {}
            Kind::Take(load, waiter) => {
                let if_empty = || load.after_plain_load(tracee.registers().ok()?, &result.to_le_bytes());
                let after = if value == 0 { if_empty() } else { Some(shortcut?) };
                after.map_or(Ok(()), |after| tracee.set_registers(after))?;
                self.note_take(tid, address, value, is_undisturbed);
                still_waiting = waiter.filter(|_| value == 0);
            }
            Kind::Sleep(waiter) if result <= 0 => {
                still_waiting = (result == 0 || result == -i64::from(libc::EAGAIN)).then_some(waiter);
                call_result = Some(result);
            }
            Kind::Sleep(_) => {
                let shortcut = if let Ok(it) = shortcut { it } else { self.try_waking(tid, address).await? };
                tracee.set_registers(shortcut)?;
                self.note_take(tid, address, value, is_undisturbed);
            }
        }
        let still_waiting = still_waiting.filter(|_| is_undisturbed);
        self.semaphores.waiters.extend(still_waiting.map(|waiter| (tid, Waiter { told_at: self.events, ..waiter })));
        Ok(call_result)
    }

    /// Runs a parked thread from `registers` as if the semaphore held `word`, until it would exchange that for `new`. Returns the
    /// registers after that, while the thread keeps its own.
    async fn try_exchange(
        &mut self,
        tid: Pid,
        mut registers: Registers,
        address: u64,
        [word, new]: [u64; 2],
    ) -> anyhow::Result<Option<Registers>> {
        let tracee = self.tracee(tid)?;
        let offset_of = |decoded: &Decoded| match &decoded.effect {
            Effect::Load(range) | Effect::Modify(range, _) => range.start.wrapping_sub(address),
            _ => u64::MAX,
        };
        let access_at = |registers| Decoded::at(&tracee, &registers).filter(|it| offset_of(it) < semaphore::BYTES);
        let (own, mut exchanged) = (tracee.registers()?, None);
        for _ in 0..MOST_ACCESSES {
            let mut access = access_at(registers);
            if access.is_none() {
                tracee.set_registers(registers)?;
                registers = self.run_to_fault(tid).await?;
                access = access_at(registers);
            }
            let Some(access) = access else { break };
            if let Effect::Modify(range, change) = &access.effect {
                let is_it = *range == (address..address + WORD) && (change.expected, change.flip) == (Some(word), new);
                exchanged = is_it.then(|| access.after_exchange(registers));
                break;
            }
            let found = if offset_of(&access) == 0 { word } else { 0 };
            let Some(after) = access.after_plain_load(registers, &found.to_le_bytes()) else { break };
            registers = after;
        }
        tracee.set_registers(own)?;
        Ok(exchanged)
    }

    async fn run_to_fault(&mut self, tid: Pid) -> anyhow::Result<Registers> {
        let tracee = self.tracee(tid)?;
        loop {
            tracee.resume_to_call(0)?;
            match tracee.stop().await? {
                Status::Signal(_) if self.heed(tid, tracee.signal_info()?).is_some() => {
                    return Ok(tracee.registers()?.outside_call());
                }
                // A thread that was parked at a seccomp stop first leaves the call that it skips.
                Status::Syscall if tracee.registers()?.call().is_none() => {}
                Status::Syscall => anyhow::bail!("it made a call in the middle of changing a semaphore"),
                _ => {}
            }
        }
    }

    fn function_at(&mut self, tid: Pid, rip: u64) -> Option<Function> {
        self.glibc_at(tid, rip)?.iter().find(|(code, _)| code.contains(&rip)).map(|(_, function)| *function)
    }

    fn glibc_at(&mut self, tid: Pid, rip: u64) -> Option<&Functions> {
        let (tracee, libraries) = (self.threads.get(&tid)?.tracee(), &mut self.semaphores.libraries);
        let code = self.regions.at(rip).filter(|code| code.inode != 0)?;
        if libraries.len() > MOST_LIBRARIES {
            libraries.clear();
        }
        let look = || {
            let library = Library::of(tracee, &self.regions, &code).filter(|library| library.name == "libc.so.6")?;
            library.functions(tracee, &FUNCTIONS)
        };
        libraries.entry((code.inode, code.range.start)).or_insert_with(look).as_ref()
    }
}
