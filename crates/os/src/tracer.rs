//! Collects the stops and deaths of all tracees, and hands each to its `Tracee`.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::time::Duration;

use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::clock;
use crate::tracee::{Status, Tracee, Wakeup};

/// Follows births and execs, and takes the tracees along if the tracer dies.
pub const OPTIONS: i32 = libc::PTRACE_O_EXITKILL
    | libc::PTRACE_O_TRACESYSGOOD
    | libc::PTRACE_O_TRACESECCOMP
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACEEXEC;

/// Statuses collected in one go, before the tasks that wait for them get their turn.
const BATCH: usize = 64;
/// A *sweep*, which asks the kernel for anybody's status, walks all tracees. With more than a few, it pauses for about
/// ten times as long as that takes, and meanwhile only those that are likely to have one are asked.
const FEW_TRACEES: usize = 128;
const SWEEP_PAUSE_PER_TRACEE: Duration = Duration::from_micros(1);

/// The end of a leader that another thread's exec has killed.
const VANISHED: Status = Status::Ended { cpu_ns: 0, code: 128 + libc::SIGKILL as u8 };

pub struct Tracer {
    tracees: RefCell<HashMap<i32, Tracee>>,
    /// Those that stopped or were born last.
    lively: Cell<[i32; 8]>,
    sigchld: AsyncFd<OwnedFd>,
    birth_or_death: Notify,
}

impl Tracer {
    /// Blocks SIGCHLD, so it must be called before the process has other threads.
    pub fn new() -> io::Result<Self> {
        // SAFETY: an all-zero `sigset_t` is the empty set, and the new descriptor has no other owner.
        let signals = unsafe {
            let mut set = std::mem::zeroed();
            libc::sigaddset(&mut set, libc::SIGCHLD);
            libc::signal(libc::SIGCHLD, libc::SIG_DFL);
            libc::sigprocmask(libc::SIG_BLOCK, &set, std::ptr::null_mut());
            let flags = libc::SFD_CLOEXEC | libc::SFD_NONBLOCK;
            OwnedFd::from_raw_fd(crate::check(libc::signalfd(-1, &set, flags).into())? as i32)
        };
        let (tracees, lively, birth_or_death) = Default::default();
        Ok(Self { tracees, lively, sigchld: crate::watch(signals)?, birth_or_death })
    }

    pub fn seize(&self, tid: i32, wakeup: &Wakeup) -> io::Result<Tracee> {
        Tracee::new(tid).seize(OPTIONS)?;
        Ok(self.claim(tid, wakeup))
    }

    /// Takes charge of a newborn, whose first status may have come already.
    pub fn claim(&self, tid: i32, wakeup: &Wakeup) -> Tracee {
        let tracee = self.tracee(tid);
        tracee.report_to(wakeup);
        self.note_lively(tid);
        if tracee.live_tid().is_err() {
            self.forget(tid);
        }
        tracee
    }

    /// For a thread whose ID vanished in an exec, with no death to report.
    pub fn forget(&self, tid: i32) {
        self.tracees.borrow_mut().remove(&tid);
    }

    /// A leader leaves no status when an untraced thread execs. This gives it one, if that has happened.
    pub fn check_leader(&self, pid: i32) {
        let vanished = self.tracees.borrow().get(&pid).filter(|tracee| tracee.live_tid().is_err()).cloned();
        if let Some(tracee) = vanished {
            self.forget(pid);
            tracee.push(VANISHED);
        }
    }

    /// Newborns that nobody has claimed. They stay so when their parent is killed before it can report them.
    pub fn strays(&self) -> Vec<Tracee> {
        self.tracees.borrow().values().filter(|tracee| !tracee.is_claimed()).cloned().collect()
    }

    /// Those that are in no stop, as far as is known.
    pub fn running(&self) -> Vec<Tracee> {
        self.tracees.borrow().values().filter(|tracee| !tracee.is_stopped()).cloned().collect()
    }

    /// Returns when a stray has stopped, or any tracee has died.
    pub async fn birth_or_death(&self) {
        self.birth_or_death.notified().await;
    }

    /// For a thread that was claimed once.
    pub fn has_died(&self, tid: i32) -> bool {
        self.tracees.borrow().get(&tid).is_none_or(Tracee::has_final_status)
    }

    /// Whether some thread has stopped to report this child, and that is yet to be dealt with.
    pub fn is_birth_queued(&self, child: i32) -> bool {
        let reports = |parent: &Tracee| parent.is_at_birth() && parent.event_tid().is_ok_and(|tid| tid == child);
        self.tracees.borrow().values().any(reports)
    }

    /// Collects what this one tracee has to report, without waiting for its SIGCHLD to be read.
    pub fn collect(&self, tid: i32) {
        self.collect_one(Some(tid));
    }

    /// The same, but only if it has stopped for a signal. Other stops keep their turns, or busy threads would starve the rest.
    pub fn collect_signal(&self, tid: i32) {
        // Events and calls have bits above a signal's number.
        if peek(Some(tid)).is_some_and(|(_, stop)| stop.is_some_and(|code| code <= libc::SIGRTMAX())) {
            self.collect(tid);
        }
    }

    /// The same for several. Among few tracees, it is quicker to ask first whether any has something to report.
    pub fn collect_signals(&self, tids: impl Iterator<Item = i32>) {
        if self.tracees.borrow().len() > FEW_TRACEES || peek(None).is_some() {
            tids.for_each(|tid| self.collect_signal(tid));
        }
    }

    /// Collects what every tracee has to report.
    pub fn collect_all(&self) {
        while self.collect_one(None) {}
    }

    /// Does nothing if the process has ended.
    pub fn signal_process(&self, pid: i32, signal: i32) {
        self.tracees.borrow().get(&pid).inspect(|tracee| _ = tracee.signal_process(signal));
    }

    pub fn is_job_stopped(&self, tid: i32) -> bool {
        self.tracees.borrow().get(&tid).is_some_and(Tracee::is_job_stopped)
    }

    pub async fn run(&self) -> io::Result<()> {
        self.run_with(async || ()).await
    }

    /// `before_collecting` is a place for a fault point.
    pub async fn run_with(&self, before_collecting: impl AsyncFn()) -> io::Result<()> {
        let (mut next_sweep, mut is_sweep_owed) = (Instant::now(), false);
        loop {
            let sender = tokio::select! {
                biased;
                sender = self.next_sigchld() => Some(sender?),
                () = async { sleep_until(next_sweep).await }, if is_sweep_owed => None,
            };
            before_collecting().await;
            let count = self.tracees.borrow().len();
            is_sweep_owed = count > FEW_TRACEES && sender.is_some() && Instant::now() < next_sweep;
            if is_sweep_owed {
                for tid in sender.into_iter().chain(self.lively.get()).filter(|tid| *tid > 0) {
                    self.collect_one(Some(tid));
                }
            } else {
                self.sweep(count).await;
                next_sweep = Instant::now() + SWEEP_PAUSE_PER_TRACEE * count as u32;
            }
        }
    }

    /// The kernel names the youngest tracee first. Those that are let go on between batches can stop again so soon that the old
    /// ones never come up. So once there have been as many statuses as tracees, the rest is collected in one go.
    async fn sweep(&self, tracees: usize) {
        for _ in 0..=tracees / BATCH {
            if !(0..BATCH).all(|_| self.collect_one(None)) {
                return;
            }
            tokio::task::yield_now().await;
        }
        self.collect_all();
    }

    /// SIGCHLD does not queue, so one read empties the descriptor, and names only the first that has news.
    async fn next_sigchld(&self) -> io::Result<i32> {
        const SENDER: usize = std::mem::offset_of!(libc::signalfd_siginfo, ssi_pid);
        self.sigchld.readable().await?.clear_ready();
        let mut info = [0u8; size_of::<libc::signalfd_siginfo>()];
        let _ = rustix::io::read(self.sigchld.get_ref(), &mut info);
        Ok(i32::from_ne_bytes(std::array::from_fn(|byte| info[SENDER + byte])))
    }

    fn note_lively(&self, tid: i32) {
        let mut lively = self.lively.get();
        let at = lively.iter().position(|known| *known == tid).unwrap_or(lively.len() - 1);
        lively[..=at].rotate_right(1);
        lively[0] = tid;
        self.lively.set(lively);
    }

    fn collect_one(&self, of: Option<i32>) -> bool {
        // Look before reaping: a process's CPU clock goes when its zombie does.
        let Some((tid, stop)) = peek(of) else { return false };
        let dead = stop.is_none();
        if dead {
            self.tracee(tid).prepare_reaping();
        } else {
            self.note_lively(tid);
        }
        let cpu_ns = if dead { clock::process_cpu_ns(tid, clock::Cpu::Total).unwrap_or(0) } else { 0 };
        let mut raw = 0;
        // SAFETY: `raw` is valid for the one word that is written.
        if unsafe { libc::waitpid(tid, &mut raw, libc::WNOHANG | libc::__WALL) } == tid {
            let (tracee, status) = (self.tracee(tid), decode(raw, cpu_ns));
            if dead {
                tracee.finish_reaping();
            }
            if status == Status::Exiting && !tracee.is_claimed() {
                // Killed with its parent, which will never report it; and its process cannot end before it has.
                let _ = tracee.resume(0);
                return true;
            } else if matches!(status, Status::Ended { .. }) && tracee.is_claimed() {
                self.forget(tid);
            }
            if status.is_final() || !tracee.is_claimed() {
                self.birth_or_death.notify_one();
            }
            tracee.push(status);
        }
        true
    }

    fn tracee(&self, tid: i32) -> Tracee {
        self.tracees.borrow_mut().entry(tid).or_insert_with(|| Tracee::new(tid)).clone()
    }
}

/// A thread that has something to report, and the code of its stop unless that is its death.
fn peek(of: Option<i32>) -> Option<(i32, Option<i32>)> {
    let (which, id) = of.map_or((libc::P_ALL, 0), |tid| (libc::P_PID, tid as u32));
    // No `__WALL`: see `task::check_traced`.
    let flags = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    // SAFETY: `info` is valid for the call, and zeroed so that its PID reads 0 when nothing was reported.
    let (tid, code, status) = unsafe {
        let mut info: libc::siginfo_t = std::mem::zeroed();
        libc::waitid(which, id, &mut info, flags);
        (info.si_pid(), info.si_code, info.si_status())
    };
    (tid != 0).then_some((tid, (code == libc::CLD_TRAPPED).then_some(status)))
}

fn decode(raw: i32, cpu_ns: u64) -> Status {
    if !libc::WIFSTOPPED(raw) {
        let code = if libc::WIFSIGNALED(raw) { 128 + libc::WTERMSIG(raw) } else { libc::WEXITSTATUS(raw) };
        return Status::Ended { cpu_ns, code: code as u8 };
    }
    match (raw >> 16, libc::WSTOPSIG(raw)) {
        (libc::PTRACE_EVENT_STOP, libc::SIGTRAP) => Status::Trap,
        (libc::PTRACE_EVENT_STOP, _) => Status::GroupStop,
        (libc::PTRACE_EVENT_SECCOMP, _) => Status::Seccomp,
        (libc::PTRACE_EVENT_FORK | libc::PTRACE_EVENT_VFORK | libc::PTRACE_EVENT_CLONE, _) => Status::Birth,
        (libc::PTRACE_EVENT_EXEC, _) => Status::Exec,
        (libc::PTRACE_EVENT_EXIT, _) => Status::Exiting,
        (_, signal) if signal == libc::SIGTRAP | 0x80 => Status::Syscall,
        (_, signal) => Status::Signal(signal),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Command, Stdio};

    use super::*;

    /// Its second thread execs when told to.
    const PROGRAM: &str = "import os, threading; \
        threading.Thread(target=lambda: (input(), os.execlp('sh', 'sh', '-c', 'echo; read _'))).start(); \
        print(os.getpid(), flush=True); threading.Event().wait()";

    /// Otherwise whoever has that PID next could be read, written and signalled as root.
    #[tokio::test]
    async fn a_leader_that_an_untraced_thread_has_replaced_is_out_of_reach() {
        let mut shell = Command::new("sh");
        shell.args(["-c", "python3 -c \"$0\"; true", PROGRAM]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut shell = shell.spawn().unwrap();
        let mut lines = BufReader::new(shell.stdout.take().unwrap()).lines().map(Result::unwrap);
        let tracer = Tracer::new().unwrap();
        let leader = tracer.seize(lines.next().unwrap().parse().unwrap(), &Wakeup::default()).unwrap();
        leader.signal_process(0).unwrap();

        shell.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        lines.next().unwrap();
        assert_eq!(leader.signal_process(0).unwrap_err().raw_os_error(), Some(libc::ESRCH));
        assert!(leader.task().is_err() && crate::task::borrow_descriptor(leader.tid(), 0).is_err());
        tracer.check_leader(leader.tid());
        assert_eq!(leader.take_status(), Some(VANISHED));
        shell.wait().unwrap();
    }

    #[tokio::test]
    async fn a_program_gets_nothing_that_was_meant_for_the_leader_that_it_replaced() {
        let mut python = Command::new("python3");
        python.args(["-c", PROGRAM]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut python = python.spawn().unwrap();
        BufReader::new(python.stdout.as_mut().unwrap()).lines().next();
        let (tracer, pid) = (Tracer::new().unwrap(), python.id() as i32);
        let tids = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        let tids = tids.map(|entry| entry.unwrap().file_name().to_str().unwrap().parse().unwrap());
        let [leader, _] = &tids.map(|tid| tracer.seize(tid, &Wakeup::default()).unwrap()).collect::<Vec<_>>()[..]
        else {
            panic!("it has two threads")
        };
        let await_report = || {
            while peek(Some(pid)).is_none() {
                std::thread::yield_now();
            }
        };
        leader.interrupt().unwrap();
        await_report();
        tracer.collect(pid);
        assert_eq!(leader.take_status(), Some(Status::Trap));
        let registers = leader.registers().unwrap();

        python.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        await_report();
        let stack = crate::maps::list(pid).unwrap().into_iter().find(|region| region.name == "[stack]").unwrap();
        let is_out_of_reach =
            || leader.set_registers(registers).is_err() && leader.poke(stack.range.start, &[1]).is_err();
        assert!(is_out_of_reach());
        tracer.collect(pid);
        assert!(is_out_of_reach() && leader.resume(0).is_err());
        assert_eq!(leader.take_status(), Some(Status::Exec));
        leader.poke(stack.range.start, &[1]).unwrap();
        python.kill().unwrap();
        python.wait().unwrap();
    }

    #[tokio::test]
    async fn nobody_waits_for_the_stop_of_a_leader_that_has_died_before_its_threads() {
        let program = "import ctypes, threading; threading.Thread(target=threading.Event().wait).start(); \
            print(flush=True); input(); ctypes.CDLL(None).syscall(60, 0)";
        let mut python = Command::new("python3");
        python.args(["-c", program]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut python = python.spawn().unwrap();
        BufReader::new(python.stdout.take().unwrap()).lines().next();
        let leader = Tracer::new().unwrap().seize(python.id() as i32, &Wakeup::default()).unwrap();

        python.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        let stopped = tokio::time::timeout(Duration::from_secs(120), leader.stop()).await;
        python.kill().unwrap();
        python.wait().unwrap();
        assert_eq!(stopped.expect("an end to the wait").unwrap_err().raw_os_error(), Some(libc::ESRCH));
    }
}
