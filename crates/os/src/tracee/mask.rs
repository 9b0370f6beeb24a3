//! A thread's signal mask, in which its tracer may keep some signals *hidden*: blocked, although the program has not asked for that.
//!
//! Callers get and set the program's own mask. They have to stop the thread wherever it reads or changes the real one.

use std::io;

use roam_abi::cpu::SignalInfo;

use super::Tracee;
use crate::locked::Locked;
use crate::procfs::Fields;

const GET_SIGNAL_MASK: u32 = 0x420a;
const SET_SIGNAL_MASK: u32 = 0x420b;

#[derive(Default)]
pub(super) struct Mask {
    hidden: Locked<u64>,
    /// What the real mask has beyond the program's.
    added: Locked<u64>,
    /// The program blocks at least these.
    own: Locked<u64>,
    is_lifted: Locked<bool>,
}

impl Tracee {
    /// Inside `ppoll` and its kin, this is the mask to be restored and not the call's own.
    pub fn mask(&self) -> io::Result<u64> {
        Ok(self.real_mask()? & !self.added_signals())
    }

    pub(crate) fn real_mask(&self) -> io::Result<u64> {
        // SAFETY: the kernel writes as many bytes as it is told: those of a `u64`.
        unsafe { self.get(GET_SIGNAL_MASK, size_of::<u64>()) }
    }

    pub fn set_mask(&self, own: u64) -> io::Result<()> {
        let mask = &self.0.mask;
        self.set_real_mask(own | mask.hidden.get())?;
        mask.own.set(own);
        mask.added.set(mask.hidden.get() & !own);
        mask.is_lifted.set(false);
        Ok(())
    }

    /// Sets the mask as Linux sees it. [`Self::set_mask`] has to follow before the program runs.
    pub fn set_real_mask(&self, real: u64) -> io::Result<()> {
        // SAFETY: the kernel reads as many bytes as it is told: those of `real`.
        unsafe { self.request(SET_SIGNAL_MASK, size_of::<u64>(), &raw const real as usize) }
    }

    pub fn hidden_signals(&self) -> u64 {
        self.0.mask.hidden.get()
    }

    /// Those that are blocked only because they are hidden.
    pub fn added_signals(&self) -> u64 {
        if self.is_mask_lifted() { 0 } else { self.0.mask.added.get() }
    }

    /// Those of these signals that the program is not known to block in this thread, which may be running.
    pub fn unblocked_among(&self, signals: u64) -> u64 {
        signals & !self.0.mask.own.get()
    }

    /// Takes effect when the mask is next set or settled, so the thread may be running.
    pub fn hide(&self, signals: u64) {
        // While nothing is hidden, the program may change its mask unseen.
        if self.0.mask.hidden.replace(signals) == 0 {
            self.0.mask.own.set(0);
        }
    }

    /// For a newborn, whose real mask is its parent's.
    pub fn inherit_mask(&self, parent: &Tracee) {
        self.0.mask.added.set(parent.added_signals());
    }

    /// Gives the thread the program's own mask until [`Self::settle_mask`], for one call or signal that reads or changes it.
    pub fn lift_mask(&self) -> io::Result<()> {
        if self.added_signals() != 0 {
            self.set_real_mask(self.mask()?)?;
        }
        self.0.mask.is_lifted.set(true);
        Ok(())
    }

    pub fn is_mask_lifted(&self) -> bool {
        self.0.mask.is_lifted.get()
    }

    /// Whether the real mask blocks just what the program has asked for and what is hidden.
    pub fn is_mask_settled(&self) -> bool {
        let Mask { hidden, added, own, .. } = &self.0.mask;
        hidden.get() & !own.get() == added.get()
    }

    /// Makes that so for a stopped thread. Returns the signals that have been added to the real mask, or no longer are.
    pub fn settle_mask(&self) -> io::Result<u64> {
        let before = self.0.mask.added.get();
        if self.is_mask_lifted() || !self.is_mask_settled() {
            self.set_mask(self.mask()?)?;
        }
        Ok(before ^ self.0.mask.added.get())
    }

    /// For a stopped thread: those that are queued for it or for its process.
    pub fn pending_signals(&self) -> io::Result<u64> {
        let has_any = |flags: u32| self.queued_signal(flags, 0).map(|first| first.is_some());
        // Nearly always both queues are empty, which is far quicker to learn than the sets are to read.
        if !has_any(0)? && !has_any(libc::PTRACE_PEEKSIGINFO_SHARED)? {
            return Ok(0);
        }
        Fields::of(self.tid(), "status").map(|status| status.number("SigPnd", 16) | status.number("ShdPnd", 16))
    }

    /// For a stopped thread: those that are queued for it alone.
    pub fn queued_signals(&self) -> impl Iterator<Item = SignalInfo> {
        (0..).map_while(|place| self.queued_signal(0, place).ok()?)
    }

    /// The same, and then those for its process.
    pub fn all_queued_signals(&self) -> impl Iterator<Item = SignalInfo> {
        self.queued_signals()
            .chain((0..).map_while(|place| self.queued_signal(libc::PTRACE_PEEKSIGINFO_SHARED, place).ok()?))
    }

    fn queued_signal(&self, flags: u32, place: u64) -> io::Result<Option<SignalInfo>> {
        let (request, mut info) = (libc::ptrace_peeksiginfo_args { off: place, flags, nr: 1 }, SignalInfo::default());
        // SAFETY: the kernel reads `request`, and writes at most one `siginfo_t`, whose 128 bytes `info` has.
        unsafe { self.request(libc::PTRACE_PEEKSIGINFO, &raw const request as usize, &raw mut info as usize) }?;
        Ok((info.signal() != 0).then_some(info))
    }
}
