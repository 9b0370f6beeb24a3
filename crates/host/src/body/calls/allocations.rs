//! Calls that allocate memory, on a host whose limits are not those of home.
//!
//! They normally run in the body unseen. Where the two kernels could answer differently, a further filter stops them, and
//! the runner makes the call. If the host refuses it, or home would have, the process goes home and makes it there.

use libc::{SYS_brk, SYS_mmap, SYS_mprotect, SYS_mremap};
use roam_abi::cpu::{PAGE, Registers, SignalInfo, USER_END};
use roam_abi::filter;
use roam_image::process;
use roam_image::script::Script;
use roam_os::maps::{self, Region};
use roam_os::overcommit::Policy;
use roam_os::procfs::Stat;
use roam_protocol::Pid;
use roam_protocol::image::{Limits, ProcessState};
use roam_stub::layout::CODE;
use rustix::process::{Resource, getrlimit};

use super::limits::is_limited;
use crate::body::Body;

pub const TOO_LARGE: &str = "asks for more memory than its home allows at once";
pub const TAKES_BUFFER: &str = "takes away the buffer of another thread's call";
/// How far from the stack pointer a function's first access to its new frame is looked for.
const FRAME_BYTES: u64 = 1 << 30;
const SEGV_MAPERR: i32 = 1;
const VIRTUAL_SIZE: usize = 23;

/// In what a host may differ from a body's home.
#[derive(Clone, Copy, Default)]
pub struct Allocations {
    /// The size from which an allocation may get another answer here. At 0, so may any change of the mappings.
    doubtful_from: Option<u64>,
    largest_at_home: u64,
    is_stack_doubtful: bool,
    shows_breaks: bool,
    /// The deputy's.
    pub limits: Option<Limits>,
}

impl Allocations {
    /// Adds the filter to the script of a body that has only one thread yet, if it needs one.
    pub fn watch(script: &mut Script, home: &Limits, state: &ProcessState) -> Self {
        let (host, is_capped) = (Policy::read(), |resource| getrlimit(resource).maximum.is_some());
        let is_tight =
            host.is_strict || host.map_count < home.map_count || is_capped(Resource::As) || is_capped(Resource::Data);
        let doubtful_from = match () {
            () if is_tight || is_limited(home) => Some(0),
            () if host.largest_bytes == home.largest_bytes => None,
            () => Some(host.largest_bytes.min(home.largest_bytes)),
        };
        if let Some(bytes) = doubtful_from {
            script.wear(&filter::allocations(bytes, process::heap_start(state), CODE..CODE + PAGE));
        }
        Self {
            doubtful_from,
            largest_at_home: home.largest_bytes,
            is_stack_doubtful: is_tight || is_capped(Resource::Stack),
            shows_breaks: false,
            limits: Some(*home),
        }
    }

    /// Takes note of new limits. Returns whether they need a further filter, which has then been added to the script.
    pub fn follow(&mut self, script: &mut Script, limits: Limits) -> bool {
        self.limits = Some(limits);
        let needs_filter = self.is_limited() && !self.is_doubtful(0);
        if needs_filter {
            self.doubtful_from = Some(0);
            script.wear(&filter::allocations(0, 0, CODE..CODE + PAGE));
        }
        needs_filter
    }

    /// For a body that is about to get a thread. Returns whether a filter has been added to the script.
    pub fn show_breaks(&mut self, script: &mut Script) -> bool {
        let needs_filter = !std::mem::replace(&mut self.shows_breaks, true);
        if needs_filter {
            script.wear(&filter::breaks(CODE..CODE + PAGE));
        }
        needs_filter
    }

    pub fn is_limited(&self) -> bool {
        self.limits.as_ref().is_some_and(is_limited)
    }

    pub fn is_doubtful(&self, bytes: u64) -> bool {
        self.doubtful_from.is_some_and(|least| bytes >= least)
    }

    /// Whether the fault may be the host's refusal to grow the stack.
    pub fn may_explain(&self, fault: &SignalInfo, registers: &Registers) -> bool {
        let is_unmapped = fault.signal() == libc::SIGSEGV && fault.code() == SEGV_MAPERR;
        (self.is_stack_doubtful || self.is_limited())
            && is_unmapped
            && fault.address().abs_diff(registers.rsp) < FRAME_BYTES
    }
}

impl Body {
    /// Whether a call that a filter has stopped is one for `allocate`.
    pub fn is_allocation(&self, nr: u64, args: &[u64; 6]) -> bool {
        self.allocations.doubtful_from.is_some()
            && ([SYS_brk, SYS_mprotect].contains(&(nr as i64)) || nr == SYS_mmap as u64 && !self.is_shared(args[0]))
            || self.allocations.shows_breaks && nr == SYS_brk as u64
    }

    /// Whether a filter has stopped the thread at a `brk` that it can make by itself.
    pub fn is_harmless_break(&mut self, tid: Pid) -> anyhow::Result<bool> {
        if !self.allocations.shows_breaks || self.allocations.doubtful_from.is_some() {
            return Ok(false);
        }
        let call = self.tracee(tid)?.registers()?;
        Ok(call.orig_rax == SYS_brk as u64 && !self.awaits_bytes_past(call.args()[0]))
    }

    /// Whether a call at home has its buffer in the part of the heap that this break would cut off.
    fn awaits_bytes_past(&self, new_break: u64) -> bool {
        let start = new_break.min(USER_END).next_multiple_of(PAGE);
        let parts = std::iter::successors(self.regions.at(start), |part| self.regions.at(part.range.end));
        parts.last().is_some_and(|last| self.awaits_bytes_in(start..last.range.end))
    }

    /// Makes the call that the thread is about to, unless home has to.
    pub async fn allocate(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.park(tid).await?;
        let tracee = self.tracee(tid)?;
        let registers = tracee.registers()?;
        let (nr, args @ [address, len, third, flags, ..]) = (registers.rax as i64, registers.args());
        let is_writable = third & libc::PROT_WRITE as u64 != 0;
        #[allow(non_upper_case_globals)]
        let charged_bytes = match nr {
            SYS_mmap if is_writable && flags & libc::MAP_NORESERVE as u64 == 0 => len,
            SYS_mprotect if is_writable => len,
            SYS_mremap => third.saturating_sub(len),
            SYS_brk if self.awaits_bytes_past(address) => return self.refuse(tid, nr as u64, TAKES_BUFFER),
            SYS_brk => address.saturating_sub(Script::one(&tracee, SYS_brk, &[0]).await? as u64),
            _ => 0,
        };
        if charged_bytes > self.allocations.largest_at_home {
            return self.refuse(tid, nr as u64, TOO_LARGE);
        }
        let result =
            if nr == SYS_mmap { self.map_private(tid, args).await? } else { Script::one(&tracee, nr, &args).await? };
        // Home would refuse so much too, whatever else is mapped.
        let is_beyond_limit =
            nr != SYS_mprotect && self.allocations.limits.is_some_and(|it| charged_bytes > it.address_space);
        if !is_beyond_limit && (result == -i64::from(libc::ENOMEM) || nr == SYS_brk && (result as u64) < address) {
            return self.refuse_here(tid, nr as u64, "its host refused for lack of memory");
        }
        tracee.set_registers(registers.after_call(result))?;
        self.release(tid).await
    }

    /// The kernel charges a child for each of its mappings as for one allocation.
    pub fn is_too_large_to_fork_at_home(&self, tid: Pid) -> bool {
        let (tid, most) = (self.threads[&tid].tracee().tid(), self.allocations.largest_at_home);
        let is_large =
            |region: &Region| region.protection & libc::PROT_WRITE != 0 && region.range.end - region.range.start > most;
        let is_charged = |region: &Region| is_large(region) && region.has_flag("ac") && !region.has_flag("dc");
        // Each look costs more than the one before.
        self.allocations.doubtful_from.is_some()
            && Stat::of_thread(tid).is_ok_and(|stat| stat.field(VIRTUAL_SIZE) > most)
            && self.regions.overlapping(0..USER_END).any(|region| is_large(&region))
            && maps::detailed(tid).is_ok_and(|regions| regions.iter().any(is_charged))
    }
}
