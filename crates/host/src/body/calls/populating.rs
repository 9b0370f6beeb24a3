//! Calls that fill memory: `mmap` with `MAP_POPULATE`, and `MADV_POPULATE_WRITE`.
//!
//! No stop interrupts them, so one could take a guest far past its grant, and to its death. The runner makes them in steps instead,
//! between which the guest can be paused.

use std::time::Duration;

use libc::{MAP_NONBLOCK, MAP_POPULATE, SYS_madvise, SYS_mmap};
use roam_abi::cpu::{PAGE, USER_END, words_of};
use roam_abi::filter::{is_vectored_read, populated_range};
use roam_abi::shape::Arg;
use roam_abi::table;
use roam_image::memory::pages;
use roam_image::script::{Script, is_error};
use roam_os::maps;
use roam_os::tracee::Tracee;
use roam_protocol::link::EmptyBuffer;
use roam_protocol::{Pid, ranges};

use crate::body::Body;
use crate::body::moves::stale;
use crate::body::shared_memory::{AWKWARD, stated};

/// A core fills this much in about the time between two of the runner's looks at the job's memory.
const STEP_BYTES: u64 = 4 << 20;
/// Linux transfers no more in one call.
const MOST_TRANSFER_BYTES: u64 = 2 << 30;
const PAUSE_CHECK: Duration = Duration::from_millis(1);

/// Whether an `mmap` of private memory with these arguments fills more than one step.
pub fn fills_much([_, len, protection, flags, ..]: &[u64; 6]) -> bool {
    *flags as i32 & (MAP_POPULATE | MAP_NONBLOCK) == MAP_POPULATE
        && *protection as i32 & libc::PROT_WRITE != 0
        && *len > STEP_BYTES
}

/// The address and the length of each buffer that a call writes to.
pub fn outputs(thread: &Tracee, nr: u64, args: &[u64; 6]) -> Vec<(u64, u64)> {
    if is_vectored_read(nr) {
        let len = args[2].min(libc::UIO_MAXIOV as u64) as usize * size_of::<libc::iovec>();
        let vectors = thread.read(args[1], len).unwrap_or_default();
        let mut words = words_of(&vectors);
        return std::iter::from_fn(|| words.next().zip(words.next())).collect();
    }
    let of_arg = |(arg, address): (&Arg, &u64)| match arg {
        Arg::Out(len, _) => Some((*address, stated(*len, args)?)),
        _ => None,
    };
    table::shape(nr, args).unwrap_or_default().iter().zip(args).filter_map(of_arg).collect()
}

impl Body {
    pub async fn on_populate(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<()> {
        self.session.guests_changed.notify_one();
        let [address, len, advice, ..] = args;
        let range = address..address.saturating_add(len);
        if nr == SYS_mmap as u64 {
            return self.allow_or_map(tid, args).await;
        } else if self.touches_covered(range.clone()) {
            return self.go_home(tid, stale::REASON.to_owned(), true);
        } else if self.touches_shared(range) {
            return self.refuse(tid, nr, AWKWARD);
        } else if advice as i32 == libc::MADV_POPULATE_READ || len <= STEP_BYTES || address.checked_add(len).is_none() {
            return self.allow(tid);
        }
        self.park(tid).await?;
        // Without a result, the call is made again when the thread goes on, here or elsewhere.
        if let Some(result) = self.populate(tid, address, len, false).await? {
            let tracee = self.tracee(tid)?;
            tracee.set_registers(tracee.registers()?.after_call(result))?;
        }
        self.release(tid).await
    }

    /// For an `mmap` of private memory that is no concern of home's.
    pub async fn allow_or_map(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        if self.allocations.is_doubtful(args[1]) || fills_much(&args) {
            self.allocate(tid).await
        } else {
            self.allow(tid)
        }
    }

    /// Has a parked thread make an `mmap` of private memory.
    pub async fn map_private(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<i64> {
        // Natively too, the call succeeds however little it could fill. The rest is filled as it is touched.
        Ok(self.map_in_steps(tid, args).await?.0)
    }

    /// Has a parked thread make an `mmap`. Returns its result, and whether the filling was cut short.
    pub async fn map_in_steps(&mut self, tid: Pid, mut args: [u64; 6]) -> anyhow::Result<(i64, bool)> {
        let is_filled_in_steps = fills_much(&args);
        if is_filled_in_steps {
            args[3] &= !(MAP_POPULATE as u64);
        }
        let result = Script::one(&self.tracee(tid)?, SYS_mmap, &args).await?;
        let is_copy = args[3] as i32 & libc::MAP_ANONYMOUS == 0;
        let is_cut_short = is_filled_in_steps
            && !is_error(result)
            && self.populate(tid, result as u64, args[1], is_copy).await?.is_none();
        Ok((result, is_cut_short))
    }

    /// What a call such as `read` may fill, which home must have room for if it is made there.
    pub fn empty_buffer(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> anyhow::Result<Option<EmptyBuffer>> {
        let (tracee, mut bytes) = (self.tracee(tid)?, 0);
        let buffers = populated_range(nr, args).map_or_else(|| outputs(&tracee, nr, args), |range| vec![range]);
        if buffers.iter().map(|(_, len)| *len).fold(0, u64::saturating_add) <= STEP_BYTES {
            return Ok(None);
        }
        let pagemap = tracee.task()?.pagemap()?;
        for (address, len) in buffers.into_iter().filter(|(address, _)| *address < USER_END) {
            let buffer = pages(address / PAGE * PAGE, len.min(MOST_TRANSFER_BYTES).min(USER_END - address));
            let touched = maps::own_pages(&pagemap, buffer.clone(), true);
            bytes += buffer.end - buffer.start - touched.map_or(0, |pages| ranges::bytes(&pages));
        }
        Ok((bytes > 0).then_some(EmptyBuffer { nr, descriptor: args[0], bytes }))
    }

    /// Returns what `madvise` would, or `None` if the body first has to wait for room, or is to leave. A move waits for the
    /// copy of a file, unless the body is paused, since that would have to begin again.
    async fn populate(&mut self, tid: Pid, address: u64, len: u64, is_copy: bool) -> anyhow::Result<Option<i64>> {
        self.session.guests_changed.notify_one();
        let (tracee, mut done) = (self.tracee(tid)?, 0);
        while done < len {
            let makes_way = self.handle.has_step_of_move() && (!is_copy || self.must_suspend());
            if makes_way || self.handle.is_waiting_for_room() {
                return Ok(None);
            } else if self.must_suspend() {
                self.await_home(tokio::time::sleep(PAUSE_CHECK)).await?;
                continue;
            }
            let args = [address + done, STEP_BYTES.min(len - done), libc::MADV_POPULATE_WRITE as u64];
            match Script::one(&tracee, SYS_madvise, &args).await? {
                0 => done += args[1],
                error => return Ok(Some(error)),
            }
        }
        Ok(Some(0))
    }
}
