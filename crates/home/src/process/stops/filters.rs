//! Gives a process the filters that only some need, since each costs stops for good, in its children too.
//!
//! One with threads has to show the calls that must not overtake a fatal signal (see `kills`), and those that see its signal
//! masks (see `masks`). One in a job with a subreaper has to show its waits. One in a job that has spread
//! has to show its opens and the messages that it receives (see `views`), and those of its reads that tell of CPU time: from a signalfd, or from a file under
//! /proc that it keeps open. One that has a filter of its own can be given none, and is followed instead.

use std::io;

use roam_abi::filter::{self, Instruction};
use roam_image::script::call_at;
use roam_os::procfs::Fields;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_stub::layout::ZONE;

use super::reaching::{REACHED, reached_by_descriptors};
use crate::process::Process;
use crate::process::moving::deputy;
use crate::process::thread::Thread;
use crate::trace::views::{is_read, shows_counters};
use crate::trace::{details, lasting, signalfd};

/// The descriptors that are looked at in all of a job's processes together, which takes about half a second, and the least in each.
/// A pool's workers have two for each elder sibling, so there can be tens of millions (journal/bugs/wide-pool-exit.md).
const LOOKS: (usize, usize) = (1 << 16, 32);
/// A process gets this many shares, once, if that covers all its descriptors. Otherwise its writes to the rest stop for good.
const SHARES_TO_SPARE_WRITES: usize = 8;

#[derive(Clone, Copy, Default)]
pub struct AddedFilters {
    shows_outputs: bool,
    shows_masks: bool,
    shows_opens: bool,
    pub shows_waits: bool,
    shows_vectored_reads: bool,
    /// It has allocated enough at once for a read that has to be granted: see `allocations`.
    pub has_large_buffer: bool,
    /// It may have a signalfd for SIGCHLD, or for the signal of a CPU timer.
    pub has_signalfd: bool,
    /// It may have a file under /proc open that shows counters, and is not followed for it.
    pub keeps_view: bool,
    /// When its job spread, it had too many descriptors to search for another's memory, so their uses are shown instead.
    pub has_unsearched: bool,
    /// The start and the end of the descriptors whose reads it shows for those reasons.
    shown_reads: Option<[u64; 2]>,
    /// Set while those are known to be enough.
    shows_reads: bool,
    /// It can be given no filter. One of its own might kill it for the attempt.
    is_barred: bool,
    /// One of its threads has asked for a filter, and not just for strict mode.
    pub has_own: bool,
}

impl AddedFilters {
    /// Whether a call that the keeper has it make is known to be harmless.
    pub fn allow_keepers_calls(self) -> bool {
        !self.is_barred
    }

    /// Whether it stops wherever it could see its signal masks: by a filter, or because it is followed.
    pub fn sees_masks(self) -> bool {
        self.shows_masks || self.has_own
    }

    pub fn note_kept_view(&mut self) {
        (self.keeps_view, self.shows_reads) = (true, false);
    }

    pub fn note_signalfd(&mut self) {
        (self.has_signalfd, self.shows_reads) = (true, false);
    }

    /// For a child, a new program, or a process that has made calls away: filters stay, but descriptors may have changed.
    pub fn inherited(self) -> Self {
        Self { shows_reads: false, ..self }
    }
}

impl Process {
    /// Whether this thread has to be parked for `add_filters` before it goes on.
    pub fn lacks_filter(&self, tid: Pid) -> bool {
        let filters = self.filters;
        let hides_others = self.hides_masks()
            || self.hides_outputs()
            || self.hides_waits()
            || self.hides_opens()
            || self.hides_reads()
            || self.hides_vectored_reads();
        !filters.is_barred && hides_others && self.is_own_thread(tid)
    }

    pub fn inherit_filters(&mut self, filters: AddedFilters) {
        (self.filters, self.record.facts.borrow_mut().shows_waits) = (filters, filters.shows_waits);
    }

    fn hides_masks(&self) -> bool {
        self.program.masks.are_wanted && !self.filters.shows_masks
    }

    fn hides_outputs(&self) -> bool {
        let is_threaded = || self.threads.values().filter(|thread| thread.group == self.pid).nth(1).is_some();
        !self.filters.shows_outputs && self.role.is_native() && is_threaded()
    }

    fn hides_waits(&self) -> bool {
        self.job.has_own_subreaper.get() && !self.filters.shows_waits
    }

    fn hides_opens(&self) -> bool {
        self.job.has_spread.get() && self.role.is_native() && !self.filters.shows_opens
    }

    fn hides_vectored_reads(&self) -> bool {
        self.filters.has_large_buffer && self.role.is_native() && !self.filters.shows_vectored_reads
    }

    fn hides_reads(&self) -> bool {
        let AddedFilters { has_signalfd, keeps_view, shows_reads, .. } = self.filters;
        self.job.has_spread.get() && self.role.is_native() && (has_signalfd || keeps_view) && !shows_reads
    }

    /// Whether only following shows its opens, its reads of what tells of CPU time, or its waits under a subreaper.
    pub fn is_followed_for_filters(&self) -> bool {
        let AddedFilters { has_own, has_signalfd, keeps_view, .. } = self.filters;
        has_own && self.job.has_spread.get() && (has_signalfd || keeps_view)
            || self.is_followed_for_opens()
            || self.is_followed_for_waits()
    }

    /// The descriptors of such a process have not been searched either.
    pub fn is_followed_for_opens(&self) -> bool {
        self.filters.is_barred && self.hides_opens()
    }

    pub fn is_followed_for_waits(&self) -> bool {
        self.filters.has_own && self.job.has_spread.get() && self.hides_waits()
    }

    /// For a thread that is leaving a call, in a process that may have to be followed for its descriptors.
    pub fn review_following(&mut self, thread: &Tracee) -> io::Result<()> {
        if self.filters.has_own && self.hides_reads() {
            self.descriptors_with_time(thread)?;
            self.filters.shows_reads = true;
            self.stop_others_for_following(thread.tid());
        }
        Ok(())
    }

    fn stop_others_for_following(&self, stopped: i32) {
        if self.is_followed_for_filters() {
            self.threads.interrupt(|thread| thread.tracee.tid() != stopped && self.may_wake(thread));
        }
    }

    pub fn may_wake(&self, thread: &Thread) -> bool {
        thread.group == self.pid && !thread.is_parked() && !thread.is_held() && !thread.has_native_call
    }

    /// A process has left home, and a deputy is not followed.
    pub fn note_departure(&self) {
        self.record.facts.borrow_mut().shows_waits = self.filters.shows_waits;
    }

    pub fn stop_for_filters(&self) {
        if self.lacks_filter(self.pid) || self.is_followed_for_filters() {
            self.threads.interrupt(|thread| self.may_wake(thread));
        }
    }

    /// A vfork child has filters of its own.
    pub fn is_own_thread(&self, tid: Pid) -> bool {
        self.threads.get(&tid).is_some_and(|thread| thread.group == self.pid)
    }

    /// Whether the thread has to stop at every call, for want of a filter that shows those that see its mask.
    pub fn is_followed_for_masks(&self, tid: Pid) -> bool {
        self.filters.has_own && self.hides_masks() && self.is_own_thread(tid)
    }

    /// For a thread that is entering a watched call.
    pub fn note_for_filters(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> io::Result<()> {
        let filters = &mut self.filters;
        filters.is_barred |= match nr as i64 {
            libc::SYS_seccomp => args[0] as u32 <= libc::SECCOMP_SET_MODE_FILTER,
            libc::SYS_prctl => matches!(args[0] as i32, libc::PR_SET_SECCOMP | PR_SET_SYSCALL_USER_DISPATCH),
            _ => false,
        };
        filters.has_own |= match nr as i64 {
            libc::SYS_seccomp => args[0] as u32 == libc::SECCOMP_SET_MODE_FILTER,
            libc::SYS_prctl => args[0] as i32 == libc::PR_SET_SECCOMP && args[1] as u32 == libc::SECCOMP_MODE_FILTER,
            _ => false,
        };
        if let Some((reason, is_for_all)) = lasting::asked_by(nr, *args) {
            for tid in self.threads.tids().into_iter().filter(|other| *other == tid || is_for_all) {
                self.thread(tid)?.lasting_pin.get_or_insert(reason);
            }
        }
        let needs_amending = self.note_for_reads(tid, nr, args)? && self.role.is_native();
        self.thread(tid)?.at_exit.stop_if(needs_amending);
        Ok(())
    }

    /// For a thread that is entering or leaving a call. Says whether that makes, duplicates or reads a descriptor which tells
    /// of CPU time.
    pub fn note_for_reads(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> io::Result<bool> {
        let (filters, tracee, descriptor) = (&mut self.filters, &self.threads.at(tid)?.tracee, args[0] as i32);
        let tells_time = || {
            filters.has_signalfd && signalfd::is_behind(tracee, descriptor)
                || filters.keeps_view && shows_counters(tracee, descriptor)
        };
        let adds_one = match nr as i64 {
            libc::SYS_signalfd | libc::SYS_signalfd4 => {
                let needs_amending = tracee.read_words(args[1]).is_ok_and(|[set]| details::may_be_wrong(set));
                filters.has_signalfd |= needs_amending;
                needs_amending
            }
            libc::SYS_dup | libc::SYS_dup2 | libc::SYS_dup3 | libc::SYS_fcntl => tells_time(),
            _ => return Ok(is_read(nr) && tells_time()),
        };
        filters.shows_reads &= !adds_one;
        Ok(adds_one)
    }

    /// The thread is parked.
    pub async fn add_filters(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        match self.try_to_add_filters(&tracee).await {
            Err(error) if !tracee.is_dying() => {
                tracing::warn!(pid = %self.pid, "some of its calls cannot be watched: {error:#}");
                self.filters.is_barred = true;
                Ok(())
            }
            outcome => outcome,
        }
    }

    async fn try_to_add_filters(&mut self, thread: &Tracee) -> anyhow::Result<()> {
        if self.hides_waits() {
            wear(thread, &filter::reapings()).await?;
            self.filters.shows_waits = true;
            self.note_reapings();
        }
        if self.hides_opens() {
            wear(thread, &filter::opens(ZONE)).await?;
            self.filters.shows_opens = true;
            self.filters.note_kept_view();
            let (share, table) = (self.share_of_looks(), table_size(thread)? as usize);
            let looks = if table <= share * SHARES_TO_SPARE_WRITES { table } else { share };
            self.filters.has_unsearched = looks < table && thread.task()?.descriptors()?.nth(looks).is_some();
            for reached in reached_by_descriptors(Pid(thread.tid()), looks) {
                self.force_home(reached, REACHED).await;
            }
        }
        if self.hides_vectored_reads() {
            wear(thread, &filter::vectored_reads(ZONE)).await?;
            self.filters.shows_vectored_reads = true;
        }
        if self.hides_reads() {
            self.show_reads(thread).await?;
        }
        if self.hides_masks() {
            wear(thread, &filter::masks()).await?;
            self.filters.shows_masks = true;
        }
        if self.hides_outputs() {
            wear(thread, &filter::threaded(ZONE)).await?;
            self.filters.shows_outputs = true;
        }
        Ok(())
    }

    pub fn share_of_looks(&self) -> usize {
        (LOOKS.0 / self.job.processes.count().max(1)).max(LOOKS.1)
    }

    /// Those that tell of CPU time. It notes which kinds there are. Descriptors beyond the process's share of the looks may be
    /// of either kind, so the first and the last of those are listed too.
    fn descriptors_with_time(&mut self, thread: &Tracee) -> io::Result<Vec<i32>> {
        let (looks, filters, mut numbers) = (self.share_of_looks(), &mut self.filters, thread.task()?.descriptors()?);
        let seen = Vec::from_iter(numbers.by_ref().take(looks));
        let unseen = match numbers.next() {
            Some(first) => vec![first, table_size(thread)?],
            None => Vec::new(),
        };
        let signalfds: Vec<_> =
            seen.iter().filter(|it| filters.has_signalfd && signalfd::is_behind(thread, **it)).collect();
        let views: Vec<_> = seen.iter().filter(|it| filters.keeps_view && shows_counters(thread, **it)).collect();
        if unseen.is_empty() {
            (filters.has_signalfd, filters.keeps_view) = (!signalfds.is_empty(), !views.is_empty());
        }
        Ok(signalfds.into_iter().chain(views).chain(&unseen).copied().collect())
    }

    async fn show_reads(&mut self, thread: &Tracee) -> anyhow::Result<()> {
        let (descriptors, filters) = (self.descriptors_with_time(thread)?, &mut self.filters);
        // Linux has room for only about a hundred such filters, so the range grows in large steps.
        let with_margin = |number: u64| match filters.shown_reads {
            Some([start, end]) if number < start => [number / 2, end],
            Some([start, end]) if number >= end => [start, number * 2],
            _ => [number, number + 1],
        };
        let needed = descriptors.into_iter().map(|number| with_margin(number as u64));
        let hull = needed.chain(filters.shown_reads).reduce(|[start, end], it| [start.min(it[0]), end.max(it[1])]);
        if let Some([start, end]) = hull.filter(|_| hull != filters.shown_reads) {
            let program = if filters.has_unsearched { filter::reads_and_writes } else { filter::reads };
            wear(thread, &program(start..end, ZONE)).await?;
        }
        (filters.shown_reads, filters.shows_reads) = (hull, true);
        Ok(())
    }
}

/// No descriptor of the thread's has so high a number.
fn table_size(thread: &Tracee) -> io::Result<i32> {
    Ok(Fields::of(thread.tid(), "status")?.number("FDSize", 10) as i32)
}

const PR_SET_SYSCALL_USER_DISPATCH: i32 = 59;

/// Puts a filter on every thread of a process.
async fn wear(thread: &Tracee, filter: &[Instruction]) -> anyhow::Result<()> {
    let words = |page| {
        let header = [filter.len() as u64, page + size_of::<libc::sock_fprog>() as u64];
        header.into_iter().chain(filter.iter().map(Instruction::word)).collect()
    };
    let flags =
        libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    call_with_words(thread, libc::SYS_seccomp, &[libc::SECCOMP_SET_MODE_FILTER.into(), flags], words).await
}

/// Has a process that may have no stub make a call, whose last argument points to words that may depend on their address.
/// They pass through pages of their own, since the other threads are running and this one's stack may be tiny.
pub async fn call_with_words(
    thread: &Tracee,
    nr: i64,
    first_args: &[u64],
    words: impl Fn(u64) -> Vec<u64>,
) -> anyhow::Result<()> {
    anyhow::ensure!(thread.registers()?.is_64_bit(), "it is a 32-bit program");
    let site = deputy::call_site(thread)?;
    roam_image::thread::abort_sequence(thread, thread.rseq()?)?;
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    let len = size_of_val(&words(0)[..]) as u64;
    let page = call_at(thread, site, libc::SYS_mmap, [0, len, protection as u64, flags as u64, u64::MAX, 0]).await?;
    thread.write_words(page, &words(page))?;
    let mut args = [0; 6];
    args[..first_args.len()].copy_from_slice(first_args);
    args[first_args.len()] = page;
    let made = call_at(thread, site, nr, args).await;
    call_at(thread, site, libc::SYS_munmap, [page, len, 0, 0, 0, 0]).await?;
    Ok(made.map(drop)?)
}
