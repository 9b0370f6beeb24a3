//! Gives a threaded process at home the filter that shows its transfers, so that the keeper sees each of them end.
//!
//! Any of them can be woken by an ignored signal that another thread then takes: see `process::ignored_signals`.

use std::io;

use roam_abi::cpu::PAGE;
use roam_abi::filter::{self, Instruction, Transfers};
use roam_image::script::call_at;
use roam_os::clock::monotonic_ns;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_stub::layout::ZONE;

use crate::process::Process;
use crate::process::moving::deputy;
use crate::trace::transfer;

#[derive(Clone, Copy, Default)]
pub struct TransferFilter {
    worn: Transfers,
    /// `None` until its descriptors have been looked at.
    needed: Option<Transfers>,
    /// It can be given no filter. One of its own might kill it for the attempt.
    is_barred: bool,
}

impl TransferFilter {
    /// For a child, a new program, or a process that has made calls away: filters stay, but descriptors may have changed.
    pub fn inherited(self) -> Self {
        Self { needed: None, ..self }
    }
}

impl Process {
    /// Whether this thread has to be parked for `widen_filter` before it goes on.
    pub fn lacks_filter(&self, tid: Pid) -> bool {
        let TransferFilter { worn, needed, is_barred } = self.transfer_filter;
        let is_threaded = |thread| self.threads.has_rivals(thread);
        let is_short_of_it = !is_barred && needed.is_none_or(|needed| needed > worn);
        is_short_of_it && self.deputy.is_none() && self.threads.get(&tid).is_some_and(is_threaded)
    }

    /// For a thread that is entering a watched call.
    pub fn note_for_transfers(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> io::Result<()> {
        let state = &mut self.transfer_filter;
        state.needed = state.needed.map(|needed| needed.max(filter::transfers_after(nr, args)));
        state.is_barred |= match nr as i64 {
            libc::SYS_seccomp => args[0] as u32 <= libc::SECCOMP_SET_MODE_FILTER,
            libc::SYS_prctl => matches!(args[0] as i32, libc::PR_SET_SECCOMP | PR_SET_SYSCALL_USER_DISPATCH),
            _ => false,
        };
        let (has_rivals, thread) = (self.threads.len() > 1, self.thread(tid)?);
        if has_rivals && filter::is_transfer(nr) && thread.slot.is_none() && thread.resumed.is_none() {
            (thread.needs_exit_stop, thread.entry.began_ns) = (true, Some(monotonic_ns()));
        }
        Ok(())
    }

    /// The thread is parked. A process that refuses the filter is left with the tracing that follows signs of ignored signals.
    pub async fn widen_filter(&mut self, tid: Pid) -> anyhow::Result<()> {
        let (tracee, state) = (self.thread(tid)?.tracee.clone(), self.transfer_filter);
        let needed = state.needed.map_or_else(|| transfer::at_risk(&tracee), Ok)?;
        self.transfer_filter.needed = Some(needed);
        if needed <= state.worn {
            return Ok(());
        }
        match wear(&tracee, &filter::threaded(needed, ZONE)).await {
            Ok(()) => self.transfer_filter.worn = needed,
            Err(error) if tracee.is_dying() => return Err(error),
            Err(error) => {
                tracing::warn!(pid = %self.pid, "its transfers cannot be watched: {error:#}");
                self.transfer_filter.is_barred = true;
            }
        }
        Ok(())
    }
}

const PR_SET_SYSCALL_USER_DISPATCH: i32 = 59;

/// Puts a filter on every thread of a process that has no stub. It passes through a page of its own, since the other threads
/// are running and this one's stack may be tiny.
async fn wear(thread: &Tracee, filter: &[Instruction]) -> anyhow::Result<()> {
    anyhow::ensure!(thread.registers()?.is_64_bit(), "it is a 32-bit program");
    let site = deputy::call_site(thread)?;
    roam_image::thread::abort_sequence(thread, thread.rseq()?)?;
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    let page = call_at(thread, site, libc::SYS_mmap, [0, PAGE, protection as u64, flags as u64, u64::MAX, 0]).await?;
    let header = [filter.len() as u64, page + size_of::<libc::sock_fprog>() as u64];
    let words: Vec<_> = header.into_iter().chain(filter.iter().map(Instruction::word)).collect();
    anyhow::ensure!(size_of_val(&words[..]) as u64 <= PAGE, "the filter is longer than a page");
    let flags =
        libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    thread.write_words(page, &words)?;
    let worn =
        call_at(thread, site, libc::SYS_seccomp, [libc::SECCOMP_SET_MODE_FILTER.into(), flags, page, 0, 0, 0]).await;
    call_at(thread, site, libc::SYS_munmap, [page, PAGE, 0, 0, 0, 0]).await?;
    Ok(worn.map(drop)?)
}
