//! Where a body has stand-ins for shared memory, and its calls that point into them.
//!
//! A stand-in maps an empty file with the program's real protection. So every access that would succeed natively is a
//! SIGBUS, and every other stays the SIGSEGV that it should be, whatever `mprotect` and `fork` have done unseen.

mod accesses;
mod held_lock;
mod semaphores;

use std::cell::Cell;
use std::ops::Range;

use anyhow::ensure;
use libc::{PROT_READ, PROT_WRITE};
use roam_abi::cpu::{PAGE, signal_bit};
use roam_abi::filter;
use roam_abi::shape::{Arg, Len, Source};
use roam_abi::table;
use roam_image::memory::{self, overlaps};
use roam_image::script::Script;
use roam_image::window::Window;
use roam_os::maps::Region;
use roam_os::procfs::Fields;
use roam_protocol::Pid;
use roam_protocol::access::Sequel;
use roam_protocol::image::{Backing, Mapping, Rights};
use roam_protocol::link::Request;
use roam_protocol::marshal::{self, Memory, Packet, Receipt};
use roam_stub::layout::CODE;

pub(super) use self::accesses::Pending;
pub(super) use self::held_lock::HeldLock;
pub(super) use self::semaphores::{Operation, Semaphores};
use super::Body;
use super::calls::{Then, futex};

const FUTEX: u64 = libc::SYS_futex as u64;
/// More CPU time than Python needs from taking a lock to the block that gives it back, with the page faults of a new body.
const NEAR_ACCESS_NS: u64 = 2_000_000;
const TIMESPEC_BYTES: usize = 16;
/// Completes "it called NAME, which".
pub(super) const AWKWARD: &str = "was given shared memory in a way that works only at home";

impl Body {
    /// Adds the stand-ins among these mappings to a script.
    pub(super) async fn map_stand_ins(&mut self, script: &mut Script, mappings: &[Mapping]) -> anyhow::Result<()> {
        const MOST_AT_ONCE: usize = 1000;
        let mut unwatched: Vec<Range<u64>> = Vec::new();
        for mapping in mappings {
            let (Backing::Shared(rights), range) = (mapping.backing, &mapping.range) else { continue };
            memory::map(script, mapping, self.session.sandbox.stand_in(rights).await?);
            match unwatched.last_mut() {
                _ if self.watched.iter().any(|watched| watched.start <= range.start && range.end <= watched.end) => {}
                Some(last) if last.end == range.start => last.end = range.end,
                _ => unwatched.push(range.clone()),
            }
        }
        ensure!(unwatched.len() <= MOST_AT_ONCE, "it has shared memory in too many places");
        if let Some(first) = unwatched.first_mut() {
            first.start = first.start.saturating_sub(spare_bytes(self.watched.len()));
            script.wear(&filter::watch(&unwatched, CODE));
            // The kernel limits the length of all filters together, and so this list.
            self.watched.extend(unwatched);
        }
        Ok(())
    }

    /// The deputy has mapped shared memory. Says whether the parked thread now has its stand-in.
    pub(super) async fn map_stand_in(&mut self, tid: Pid, range: Range<u64>, rights: Rights) -> anyhow::Result<bool> {
        let (mut script, known) = (Script::default(), self.watched.len());
        let (protection, backing) = (rights.protection, Backing::Shared(rights));
        self.map_stand_ins(&mut script, &[Mapping { range, protection, backing, traits: Vec::new() }]).await?;
        let is_mapped = script.run(&self.tracee(tid)?).await.is_ok();
        if !is_mapped {
            self.watched.truncate(known);
        }
        Ok(is_mapped)
    }

    /// What the real mapping allows, if the region is a stand-in.
    pub(super) fn rights(&self, region: &Region) -> Option<Rights> {
        self.session.sandbox.is_stand_in(region).then(|| Rights::of_offset(region.offset))
    }

    pub(super) fn is_shared(&self, address: u64) -> bool {
        self.touches_shared(address..address.saturating_add(1))
    }

    /// Whether any byte of such a structure is, which may begin in private memory.
    pub(super) fn is_partly_shared<T>(&self, address: u64) -> bool {
        self.touches_shared(address..address.saturating_add(size_of::<T>() as u64))
    }

    /// Whether a Ctrl-C could find a thread at a lock. On a busy host a long pause in its accesses does not rule that out.
    pub(super) fn is_near_access(&self) -> bool {
        let mut free = self.threads.values().filter(|thread| thread.unfinished.is_none()).peekable();
        // The trap of a stop is reported before the signal of a fault.
        let has_faulted = |status: Fields| status.number("SigPnd", 16) & signal_bit(libc::SIGBUS) != 0;
        !self.watched.is_empty()
            && free.peek().is_some()
            && (self.meter(|meter| meter.cpu_ns()) < self.accessed_at_ns + NEAR_ACCESS_NS
                || free.any(|thread| Fields::of(thread.tracee().tid(), "status").is_ok_and(has_faulted)))
    }

    pub(super) fn touches_shared(&self, range: Range<u64>) -> bool {
        self.watched.iter().any(|watched| overlaps(watched, &range))
            && self.regions.overlapping(range).any(|region| self.rights(&region).is_some())
    }

    /// The address up to which the range is shared memory that both the body and the deputy may use as `needed`.
    pub(super) fn reach(&self, range: Range<u64>, needed: i32) -> u64 {
        let allows = |region: &Region| {
            self.rights(region).is_some_and(|rights| rights.protection & region.protection & needed == needed)
        };
        let mut reached = range.start;
        while reached < range.end
            && let Some(region) = self.regions.at(reached).filter(allows)
        {
            reached = region.range.end;
        }
        reached.min(range.end)
    }

    /// Packs a call. A plain buffer in shared memory is left where it is, since that is where the deputy has it too.
    pub(super) fn pack(
        &self,
        nr: u64,
        args: &[u64; 6],
        window: Window,
        must_carry: bool,
    ) -> Result<(Packet, Receipt), &'static str> {
        let shape = table::shape(nr, args).unwrap_or_default();
        let has_room = |bytes| must_carry || self.may_carry(nr, bytes);
        if self.watched.is_empty() && self.covered.is_empty() {
            return marshal::pack_within(nr, args, shape, &window, &has_room);
        }
        let in_place = |(&arg, &address): (&Arg, &u64)| {
            let (len, needed) = match arg {
                Arg::In(len) => (len, PROT_READ),
                Arg::Out(len, _) => (len, PROT_WRITE),
                Arg::Update(len) | Arg::Overwrite(len, _) => (len, PROT_READ | PROT_WRITE),
                _ => return arg,
            };
            let end = stated(len, args).and_then(|len| address.checked_add(len)).filter(|_| self.is_shared(address));
            if end.is_some_and(|end| self.reach(address..end, needed) == end) { Arg::Int } else { arg }
        };
        let shape: Vec<_> = shape.iter().zip(args).map(in_place).collect();
        let memory = Wary { body: self, window, has_met_shared: Cell::new(false) };
        let packed = marshal::pack_within(nr, args, &shape, &memory, &has_room);
        if memory.has_met_shared.get() { Err(AWKWARD) } else { packed }
    }

    /// A futex in shared memory is the home kernel's. Says whether this call concerns one, and so has been seen to.
    pub(super) fn forward_futex(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<bool> {
        use libc::{FUTEX_CMP_REQUEUE, FUTEX_CMP_REQUEUE_PI, FUTEX_REQUEUE, FUTEX_WAIT_REQUEUE_PI, FUTEX_WAKE_OP};
        let [word, _, _, timeout, second, _] = args;
        let has_second = matches!(
            futex::command(&args),
            FUTEX_REQUEUE | FUTEX_CMP_REQUEUE | FUTEX_WAKE_OP | FUTEX_WAIT_REQUEUE_PI | FUTEX_CMP_REQUEUE_PI
        );
        let (words, has_timeout) = ([word, if has_second { second } else { word }], futex::is_wait(FUTEX, &args));
        // Whatever the operation needs, the deputy must have the protection that the body has. A futex in a copied file
        // counts too, since those who wait on it are at home.
        let is_alike =
            |region: &Region| self.rights(region).is_none_or(|rights| rights.protection == region.protection);
        let regions = words.map(|word| self.regions.at(word).filter(|region| region.shared));
        let has_timeout = has_timeout && timeout != 0;
        if regions.iter().all(Option::is_none) && !(has_timeout && self.is_partly_shared::<libc::timespec>(timeout)) {
            return Ok(false);
        }
        let are_at_home = regions.iter().all(|region| region.as_ref().is_some_and(is_alike));
        let packet = match has_timeout {
            true => self
                .tracee(tid)?
                .read(timeout, TIMESPEC_BYTES)
                .map(|time| Packet::with_input(FUTEX, args, 3, &time))
                .ok(),
            false => Some(Packet::plain(FUTEX, args)),
        };
        match (packet.filter(|_| are_at_home), self.semaphores.sleep_of(tid, &args)) {
            (Some(mut packet), Some(sleep)) => {
                packet.sequel = self.takes_after(tid, &args).then_some(Sequel::Take);
                self.ask(tid, Request::Packet(packet), Then::Semaphore(Box::new(sleep)))?
            }
            (Some(packet), None) => self.ask(tid, Request::Packet(packet), Then::Result)?,
            (None, _) => self.refuse(tid, FUTEX, AWKWARD)?,
        }
        Ok(true)
    }

    pub(super) fn on_sync(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        let (nr, range) = (libc::SYS_msync as u64, args[0]..args[0].saturating_add(args[1]));
        match self.touches_shared(range.clone()) {
            false => self.allow(tid),
            true if self.reach(range.clone(), 0) < range.end => self.refuse(tid, nr, AWKWARD),
            true => self.ask(tid, Request::Packet(Packet::plain(nr, args)), Then::Result),
        }
    }

    /// Whether the thread has been stopped by `filter::watch` or `filter::on_disk` for a call that it may just as well make here.
    pub(super) fn is_false_alarm(&mut self, tid: Pid) -> anyhow::Result<bool> {
        use libc::{MADV_DOFORK, MADV_DONTFORK};
        let tracee = self.tracee(tid)?;
        let registers = tracee.registers()?;
        let (nr, args) = (registers.orig_rax, registers.args());
        if self.is_allocation(nr, &args) {
            return Ok(false);
        }
        let Some(count) = filter::watched_arguments(nr) else { return Ok(filter::is_stopped_on_disk(nr)) };
        // None of the calls with several pointers takes a larger structure.
        let is_shared = |at| if count > 1 { self.is_partly_shared::<libc::itimerval>(at) } else { self.is_shared(at) };
        let is_given_shared = args[..count].iter().any(|address| is_shared(*address) || self.is_covered(*address));
        Ok(!match nr as i64 {
            libc::SYS_madvise | libc::SYS_getrandom
                if self.touches_covered(args[0]..args[0].saturating_add(args[1])) =>
            {
                true
            }
            libc::SYS_getrandom => self.touches_shared(args[0]..args[0].saturating_add(args[1])),
            libc::SYS_madvise => {
                matches!(args[2] as i32, MADV_DONTFORK | MADV_DOFORK)
                    && self.touches_shared(memory::pages(args[0], args[1]))
            }
            libc::SYS_mincore => {
                let vector = args[2]..args[2].saturating_add(args[1].div_ceil(PAGE));
                self.touches_shared(vector.clone()) || self.touches_covered(vector)
            }
            libc::SYS_futex if futex::command(&args) == libc::FUTEX_WAKE_OP => {
                is_given_shared || self.is_shared(args[4])
            }
            libc::SYS_sigaltstack => {
                let is_awkward = |[at]: [u64; 1]| self.is_shared(at) || self.is_covered(at);
                is_given_shared
                    || tracee.read_words(args[0]).is_ok_and(is_awkward)
                    || self.is_small_for_tiles(tid, args[0])
                    || self.threads[&tid].lacks_empty_signal_stack
            }
            _ => is_given_shared,
        })
    }

    /// The thread is parked before a call that `filter::watch` has stopped.
    pub(super) fn on_watched_call(&mut self, tid: Pid) -> anyhow::Result<()> {
        let registers = self.tracee(tid)?.registers()?;
        if registers.rax == FUTEX && self.forward_futex(tid, registers.args())? {
            return Ok(());
        } else if registers.rax == libc::SYS_sigaltstack as u64 && self.threads[&tid].lacks_empty_signal_stack {
            return self.refuse(tid, registers.rax, "asks for flags that a vfork child cannot have away");
        }
        let is_small = registers.rax == libc::SYS_sigaltstack as u64 && self.is_small_for_tiles(tid, registers.rdi);
        self.refuse(tid, registers.rax, if is_small { "may leave no room for the AMX registers" } else { AWKWARD })
    }

    /// Whether only home's kernel can say if the process may have the signal stack that is described at this address.
    fn is_small_for_tiles(&self, tid: Pid, address: u64) -> bool {
        const AMPLE_BYTES: u64 = 16 << 10;
        let is_small = |[_, flags, bytes]: [u64; 3]| flags as i32 & libc::SS_DISABLE == 0 && bytes < AMPLE_BYTES;
        self.allocations.limits.is_some_and(|limits| limits.wants_tiles)
            && self.threads.get(&tid).is_some_and(|thread| thread.tracee().read_words(address).is_ok_and(is_small))
    }
}

/// Each filter makes the next one slower to put on. So once there are many, each covers twice as much of where the next mappings
/// will go. Other memory that comes to lie there costs only false alarms.
fn spare_bytes(watched_places: usize) -> u64 {
    const MANY: usize = 64;
    const MOST_DOUBLINGS: usize = 10;
    watched_places.checked_sub(MANY).map_or(0, |more| (MANY as u64 * PAGE) << more.min(MOST_DOUBLINGS))
}

/// The length of a buffer, if the arguments alone tell it.
pub(super) fn stated(len: Len, args: &[u64; 6]) -> Option<u64> {
    match len.source {
        Source::Constant(number) => Some(len.given(number.into())),
        Source::Arg(index, width) => Some(len.given(width.narrow(args[index]))),
        Source::Pointee(_) | Source::Field(..) => None,
    }
}

/// Notices when marshalling runs into a stand-in or a covered file, which it would take for a bad pointer.
struct Wary<'a> {
    body: &'a Body,
    window: Window<'a>,
    has_met_shared: Cell<bool>,
}

impl Wary<'_> {
    fn note(&self, address: u64, len: u64) {
        let range = address..address.saturating_add(len);
        self.has_met_shared
            .update(|met| met || self.body.touches_covered(range.clone()) || self.body.touches_shared(range));
    }
}

impl Memory for Wary<'_> {
    fn read(&self, address: u64, into: &mut [u8]) -> usize {
        let len = self.window.read(address, into);
        if len < into.len() {
            self.note(address + len as u64, 1);
        }
        len
    }

    fn write(&self, address: u64, bytes: &[u8]) -> usize {
        self.window.write(address, bytes)
    }

    fn writable(&self, address: u64, len: u64) -> u64 {
        let len = self.window.writable(address, len);
        self.note(address, len);
        len
    }
}
