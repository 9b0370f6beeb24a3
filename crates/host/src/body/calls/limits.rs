//! A process's limits on its memory, such as `ulimit -v`.
//!
//! To come home, its memory has to fit beside its deputy's own pages, which count against the same limits. So a body gets
//! that much less, and whatever would take the rest is done at home.

use roam_image::script::Script;
use roam_os::maps;
use roam_os::procfs::Fields;
use roam_os::sandbox::set_soft_limit;
use roam_protocol::Pid;
use roam_protocol::image::Limits;
use roam_stub::layout::deputy_bytes;
use rustix::process::Resource;

use super::Then;
use crate::body::Body;

/// Completes "it called NAME, which".
pub const TOO_TIGHT: &str = "leaves too little of its limit on memory for its deputy";
pub const LOCKED: &str = "bears on its limit on locked memory";
const UNLIMITED: u64 = u64::MAX;

pub fn is_limited(limits: &Limits) -> bool {
    limits.address_space != UNLIMITED || limits.data != UNLIMITED
}

impl Body {
    /// The deputy's limits have changed.
    pub async fn on_limits(&mut self, limits: Limits) -> anyhow::Result<()> {
        let mut script = Script::default();
        if self.allocations.follow(&mut script, limits) {
            self.park(self.pid).await?;
            script.run(&self.tracee(self.pid)?).await?;
            self.release(self.pid).await?;
        }
        self.apply_limits()
    }

    /// To be called again for each new thread.
    pub fn apply_limits(&self) -> anyhow::Result<()> {
        let Some(limits) = self.allocations.limits else { return Ok(()) };
        let (leader, reserved) = (self.threads[&self.pid].tracee(), deputy_bytes(self.threads.len() as u64));
        let less = |limit: u64| if limit == UNLIMITED { limit } else { limit.saturating_sub(reserved) };
        set_soft_limit(leader, Resource::Stack, limits.stack)?;
        set_soft_limit(leader, Resource::Data, less(limits.data))?;
        Ok(set_soft_limit(leader, Resource::As, less(limits.address_space))?)
    }

    /// Until `apply_limits`, for calls of the runner's that leave the body no larger.
    pub fn lift_limits(&self) -> anyhow::Result<()> {
        let leader = self.threads[&self.pid].tracee();
        Ok([Resource::Data, Resource::As].into_iter().try_for_each(|limit| set_soft_limit(leader, limit, UNLIMITED))?)
    }

    /// `setrlimit`, or `prlimit64` with a new limit.
    pub fn on_set_limit(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<()> {
        let [resource, limit] = if nr == libc::SYS_setrlimit as u64 { [args[0], args[1]] } else { [args[1], args[2]] };
        match self.tracee(tid)?.read_words(limit) {
            Ok([soft]) if !self.fits(resource as u32, soft, 0)? => self.refuse(tid, nr, TOO_TIGHT),
            _ if resource as u32 == libc::RLIMIT_MEMLOCK && self.has_locked_memory()? => self.refuse(tid, nr, LOCKED),
            _ => self.forward(tid, nr, args, Then::Unpack),
        }
    }

    pub fn is_locked_at(&self, address: u64) -> anyhow::Result<bool> {
        let regions = || maps::detailed(self.threads[&self.pid].tracee().live_tid()?);
        Ok(self.has_locked_memory()? && regions()?.iter().any(|it| it.range.contains(&address) && it.has_flag("lo")))
    }

    fn has_locked_memory(&self) -> anyhow::Result<bool> {
        Ok(Fields::of(self.threads[&self.pid].tracee().live_tid()?, "status")?.number("VmLck", 10) > 0)
    }

    /// Whether its limits leave room for the deputy of one more thread.
    pub fn has_room_for_thread(&self) -> anyhow::Result<bool> {
        let Some(limits) = self.allocations.limits else { return Ok(true) };
        Ok(self.fits(libc::RLIMIT_AS, limits.address_space, 1)? && self.fits(libc::RLIMIT_DATA, limits.data, 1)?)
    }

    fn fits(&self, resource: u32, limit: u64, new_threads: u64) -> anyhow::Result<bool> {
        let size = match resource {
            libc::RLIMIT_AS if limit != UNLIMITED => "VmSize",
            libc::RLIMIT_DATA if limit != UNLIMITED => "VmData",
            _ => return Ok(true),
        };
        let bytes = Fields::of(self.threads[&self.pid].tracee().live_tid()?, "status")?.number(size, 10) << 10;
        Ok(bytes + deputy_bytes(self.threads.len() as u64 + new_threads) <= limit)
    }
}
