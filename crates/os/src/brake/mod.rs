//! Stops tracees that have taken their allowance of memory, until their tracer gives them another. A tracer that is late then
//! costs them time, and not their lives (journal/cause-unbraked-growth.md).
//!
//! The kernel sends a signal to the thread that has just had a page fault in its own code. So no call is woken. The tracer
//! swallows the signal, and whoever looks after the thread sees only a `Trap` when it is let go.

mod meter;

use std::convert::Infallible;
use std::io;

use roam_abi::cpu::SignalInfo;
use tokio::sync::Notify;

use self::meter::Meter;
use crate::locked::Locked;
use crate::tracee::{Status, Tracee};

/// Those that still run when there is no room are looked at after each huge page or so.
const LEAST_ALLOWANCE_BYTES: u64 = 2 << 20;

/// The signal for processes under job control, whose pending SIGCONT a SIGSTOP would discard. The C libraries keep it for
/// themselves, and let no program block it (journal/bugs/brake-undoes-stop.md).
pub const QUIET_SIGNAL: i32 = 33;

#[derive(Default)]
pub struct Brake {
    meter: Locked<Option<Meter>>,
    stopped: Locked<Vec<Tracee>>,
    has_stopped: Notify,
    /// Those that their tracing threads are to let go on.
    released: Locked<Vec<Tracee>>,
    has_released: Notify,
}

impl Brake {
    /// For the first tracee, before it has a thread or a child. It takes root's capabilities, and replaces an earlier fit.
    /// `signal` is [`QUIET_SIGNAL`] or SIGSTOP. A thread is not braked while it blocks that.
    pub fn fit(&self, first: &Tracee, signal: i32) -> io::Result<()> {
        self.meter.replace(Some(Meter::attach(first.live_tid()?, signal)?));
        Ok(())
    }

    pub fn is_on(&self) -> bool {
        self.meter.borrow().is_some()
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
        meter.allow(bytes);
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
        let is_own = self.meter.borrow().as_ref().is_some_and(|meter| status == Status::Signal(meter.signal));
        if !is_own || !is_braked(tracee) {
            return false;
        }
        self.stopped.borrow_mut().push(tracee.clone());
        self.has_stopped.notify_one();
        true
    }
}

fn is_braked(tracee: &Tracee) -> bool {
    tracee.signal_info().is_ok_and(|info| is_brakes(&info))
}

/// Nothing else sends these in the kernel's name. A real-time signal loses that name if its user has too many queued.
fn is_brakes(info: &SignalInfo) -> bool {
    matches!(
        (info.signal(), info.code(), info.sender()),
        (libc::SIGSTOP | QUIET_SIGNAL, libc::SI_KERNEL, _) | (QUIET_SIGNAL, libc::SI_USER, 0)
    )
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
        tracer.brake.fit(&tracee, QUIET_SIGNAL).unwrap();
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
        assert_eq!(next_status(&tracer, &tracee), None);
        assert_eq!(run_to_end(&tracer, &tracee), 1);
    }

    #[tokio::test]
    async fn a_tracee_that_can_queue_no_signal_is_braked_too() {
        let tracer = Tracer::new().unwrap();
        let limit = "import resource; resource.setrlimit(resource.RLIMIT_SIGPENDING, (0, 0))";
        let (python, tracee) = start(&tracer, &format!("{limit}; {PROGRAM}"));
        tracer.brake.allow_half_of(40 * MB);
        python.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        assert_eq!(next_status(&tracer, &tracee), None);
        assert_eq!(run_to_end(&tracer, &tracee), 0);
    }

    #[tokio::test]
    async fn a_thread_that_blocks_the_signal_finds_none_pending() {
        const PROGRAM: &str = "import ctypes, os; call, signals = ctypes.CDLL(None).syscall, (ctypes.c_long * 1)(-1); \
            call(14, 0, signals, None, 8); print(flush=True); input(); taken = b'x' * (100 << 20); \
            call(127, signals, 8); os._exit(signals[0] != 0)";
        let tracer = Tracer::new().unwrap();
        let (python, tracee) = start(&tracer, PROGRAM);
        tracer.brake.allow_half_of(40 * MB);
        python.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        assert!(matches!(next_status(&tracer, &tracee), Some(Status::Ended { code: 0, .. })));
    }

    /// Lets a tracee go on that is braked, and returns its exit status.
    fn run_to_end(tracer: &Tracer, tracee: &Tracee) -> u8 {
        tracer.brake.allow_half_of(u64::MAX);
        assert_eq!(next_status(tracer, tracee), Some(Status::Trap));
        tracee.resume(0).unwrap();
        let Some(Status::Ended { code, .. }) = next_status(tracer, tracee) else { panic!("it has not ended") };
        code
    }
}
