//! Stops tracees that have taken their allowance of memory, until their tracer gives them another. A tracer that is late then
//! costs them time, and not their lives (journal/cause-unbraked-growth.md).
//!
//! The kernel sends SIGSTOP, which no mask blocks, to the thread that has just had a page fault in its own code. So no call is
//! woken. The tracer swallows the signal, and whoever looks after the thread sees only a `Trap` when it is let go.

mod meter;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;

use roam_abi::cpu::{SignalInfo, signal_bit};
use tokio::sync::Notify;

use self::meter::Meter;
use crate::locked::Locked;
use crate::procfs::Fields;
use crate::tracee::{Status, Tracee};

/// Those that still run when there is no room are looked at after each huge page or so.
const LEAST_ALLOWANCE_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub struct Brake {
    meter: Locked<Option<Meter>>,
    stopped: Locked<Vec<Tracee>>,
    has_stopped: Notify,
    /// Those that their tracing threads are to let go on.
    released: Locked<Vec<Tracee>>,
    has_released: Notify,
    /// Those that have a SIGCONT pending. A SIGSTOP would discard that, so nothing is braked meanwhile.
    continued: Locked<BTreeMap<i32, Tracee>>,
}

impl Brake {
    /// For the first tracee, before it has a thread or a child. It takes root's capabilities, and replaces an earlier fit.
    pub fn fit(&self, first: &Tracee) -> io::Result<()> {
        self.meter.replace(Some(Meter::attach(first.live_tid()?)?));
        Ok(())
    }

    pub fn is_on(&self) -> bool {
        let is_fitted = self.meter.borrow().is_some();
        is_fitted && self.continued.borrow().is_empty()
    }

    /// Returns when a thread waits for [`Brake::allow_half_of`].
    pub async fn engaged(&self) {
        while self.stopped.borrow().is_empty() {
            self.has_stopped.notified().await;
        }
    }

    /// Lets all tracees together take half of this room from now on, and each of their threads one page more. The other half is
    /// for what others take meanwhile.
    pub fn allow_half_of(&self, room_bytes: u64) {
        let bytes = (room_bytes / 2).max(LEAST_ALLOWANCE_BYTES);
        let Some(meter) = &*self.meter.borrow() else { return };
        let mut continued = self.continued.borrow_mut();
        continued.retain(|_, tracee| is_still_owed_sigcont(tracee));
        meter.allow(if continued.is_empty() { bytes } else { u64::MAX });
        let stopped = self.stopped.take();
        if !stopped.is_empty() {
            self.released.borrow_mut().extend(stopped);
            self.resume_own();
            self.has_released.notify_waiters();
        }
    }

    /// Each tracing thread does this for ever.
    pub(crate) async fn resume_released(&self) -> Infallible {
        loop {
            let has_released = self.has_released.notified();
            self.resume_own();
            has_released.await;
        }
    }

    fn resume_own(&self) {
        // One that has been killed meanwhile is in another stop.
        for tracee in self.released.borrow_mut().extract_if(.., |tracee| tracee.is_own()).filter(is_braked) {
            let _ = tracee.resume_to_trap(0);
        }
    }

    /// Sees each status first. Returns true if it is the brake's own.
    pub(crate) fn intercept(&self, tracee: &Tracee, status: Status) -> bool {
        let is_asked = tracee.take_trap_asked();
        let Some(meter) = &*self.meter.borrow() else { return false };
        // Only a SIGCONT causes a trap that nobody has asked for. If it came during the fault, the brake's signal has discarded it.
        if !is_asked && status == Status::Trap && tracee.queued_signals().any(|info| is_brakes(&info)) {
            meter.allow(u64::MAX);
            let _ = tracee.signal_process(libc::SIGCONT);
        }
        match status {
            Status::Signal(libc::SIGSTOP) if is_braked(tracee) => {
                self.stopped.borrow_mut().push(tracee.clone());
                self.has_stopped.notify_one();
                return true;
            }
            // SIGCONT makes each thread trap, even if it is blocked.
            Status::Trap if tracee.pending_signals().is_ok_and(|pending| is_owed_sigcont(tracee, pending)) => {
                self.continued.borrow_mut().insert(tracee.tid(), tracee.clone());
                meter.allow(u64::MAX);
            }
            _ => {}
        }
        false
    }
}

fn is_braked(tracee: &Tracee) -> bool {
    tracee.signal_info().is_ok_and(|info| is_brakes(&info))
}

/// Nothing else sends SIGSTOP in the kernel's name.
fn is_brakes(info: &SignalInfo) -> bool {
    (info.signal(), info.code()) == (libc::SIGSTOP, libc::SI_KERNEL)
}

/// One that is pending only because the tracer hides it would natively have been dropped.
fn is_owed_sigcont(tracee: &Tracee, pending: u64) -> bool {
    pending & !tracee.added_signals() & signal_bit(libc::SIGCONT) != 0
}

/// It may be running.
fn is_still_owed_sigcont(tracee: &Tracee) -> bool {
    let status = tracee.live_tid().and_then(|tid| Fields::of(tid, "status"));
    status.is_ok_and(|status| is_owed_sigcont(tracee, status.number("SigPnd", 16) | status.number("ShdPnd", 16)))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Child, Command, Stdio};

    use super::*;
    use crate::procfs::Stat;
    use crate::tracee::Wakeup;
    use crate::tracer::Tracer;

    const MB: u64 = 1 << 20;
    /// Blocks all signals, and when told to takes 100 MB. Its status says whether a SIGCONT is then pending.
    const PROGRAM: &str = "import os, signal; signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals()); \
        print(flush=True); input(); taken = b'x' * (100 << 20); os._exit(signal.SIGCONT in signal.sigpending())";

    fn start(tracer: &Tracer, program: &str) -> (Child, Tracee) {
        let mut python = Command::new("python3");
        let mut python = python.args(["-c", program]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(python.stdout.as_mut().unwrap()).lines().next();
        let tracee = tracer.seize(python.id() as i32, &Wakeup::default()).unwrap();
        tracer.brake.fit(&tracee).unwrap();
        (python, tracee)
    }

    /// `None` if it is braked.
    fn next_status(tracer: &Tracer, tracee: &Tracee) -> Option<Status> {
        while !tracee.has_status() && tracer.brake.stopped.borrow().is_empty() {
            std::thread::yield_now();
            tracer.collect(tracee.tid());
        }
        tracee.take_status()
    }

    #[tokio::test]
    async fn a_tracee_waits_when_it_has_taken_its_allowance() {
        let tracer = Tracer::new().unwrap();
        let (python, tracee) = start(&tracer, PROGRAM);
        let resident_bytes = || Stat::of_process(tracee.tid()).unwrap().resident_bytes();
        let before = resident_bytes();
        tracer.brake.allow_half_of(40 * MB);
        python.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        assert_eq!(next_status(&tracer, &tracee), None);
        // The kernel's counts lag by some pages for each core.
        assert!(resident_bytes() < before + 40 * MB);

        tracer.brake.allow_half_of(u64::MAX);
        assert_eq!(next_status(&tracer, &tracee), Some(Status::Trap));
        tracee.resume(0).unwrap();
        assert!(matches!(next_status(&tracer, &tracee), Some(Status::Ended { code: 0, .. })));
    }

    #[tokio::test]
    async fn a_sigcont_that_is_blocked_stays_pending() {
        let tracer = Tracer::new().unwrap();
        let (python, tracee) = start(&tracer, PROGRAM);
        tracee.signal_process(libc::SIGCONT).unwrap();
        assert_eq!(next_status(&tracer, &tracee), Some(Status::Trap));
        tracer.brake.allow_half_of(40 * MB);
        tracee.resume(0).unwrap();
        python.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        assert!(matches!(next_status(&tracer, &tracee), Some(Status::Ended { code: 1, .. })));
    }

    /// A traced thread that waits inside a call stands in for one inside a fault, and sends the brake's signal itself.
    #[tokio::test]
    async fn a_sigcont_that_the_brake_discards_is_sent_again() {
        const PROGRAM: &str = "import ctypes, os, signal; signal.pthread_sigmask(signal.SIG_BLOCK, [18]); \
            call, pid = ctypes.CDLL(None).syscall, os.getpid(); print(flush=True); input(); \
            call(297, pid, pid, 19, (ctypes.c_int * 32)(19, 0, 128)); os._exit(18 in signal.sigpending())";
        let tracer = Tracer::new().unwrap();
        let (python, tracee) = start(&tracer, PROGRAM);
        tracee.interrupt().unwrap();
        python.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        while next_status(&tracer, &tracee).is_some() && tracee.registers().unwrap().call() != Some(297) {
            tracee.resume_to_call(0).unwrap();
        }
        tracee.signal_process(libc::SIGCONT).unwrap();
        let mut statuses = std::iter::from_fn(|| tracee.resume(0).ok().and_then(|()| next_status(&tracer, &tracee)));
        assert!(matches!(statuses.find(|status| status.is_final()), Some(Status::Ended { code: 1, .. })));
    }
}
