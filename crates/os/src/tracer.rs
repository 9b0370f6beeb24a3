//! Collects the stops and deaths of all tracees, and hands each to its `Tracee`.
//!
//! Several threads may trace. Each collects the stops of its own tracees, and any of them a death.

mod handover;
mod queue;
mod vigil;

use std::cell::{Cell, OnceCell};
use std::collections::{HashMap, HashSet};
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::rc::Rc;
use std::sync::OnceLock;
use std::task::Poll;
use std::time::Duration;

use parking_lot::ReentrantMutex;
use roam_abi::cpu::{Registers, SignalInfo};
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, sleep_until};

pub use self::handover::{Handover, SYSCALL};
use self::queue::Queue;
use self::vigil::Vigil;
pub use self::vigil::idle_cpu_ns;
use crate::brake::Brake;
use crate::clock;
use crate::exits::{self, Exits};
use crate::locked::Locked;
use crate::procfs::Fields;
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
/// A thread that has a queue sweeps only for what sends no signal: the end of a child that has asked for none.
const QUEUED_SWEEP_PAUSE: Duration = Duration::from_secs(1);

/// The end of a leader that another thread's exec has killed.
const VANISHED: Status = Status::Ended { cpu_ns: 0, code: 128 + libc::SIGKILL as u8 };

thread_local! {
    static QUEUE: OnceCell<Rc<Queue>> = const { OnceCell::new() };
    /// Those that stopped or were born last.
    static LIVELY: Cell<[i32; 8]> = const { Cell::new([0; 8]) };
}

pub struct Tracer {
    tracees: Locked<HashMap<i32, Tracee>>,
    sigchld: AsyncFd<OwnedFd>,
    exits: Locked<Exits>,
    /// Held from the moment at which the kernel tells one thread of a death until the others can know.
    deaths: ReentrantMutex<()>,
    /// Those that have left their exit stops and are still traced.
    lingering: Locked<HashSet<i32>>,
    /// Told of each tracee for which `has_died` begins to hold.
    mourner: OnceLock<Box<dyn Fn(i32) + Send + Sync>>,
    stays_traced: OnceLock<Predicate>,
    pub brake: Brake,
}

type Predicate = Box<dyn Fn(&Tracee) -> bool + Send + Sync>;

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
        let ((tracees, stays_traced, deaths, lingering, mourner), exits) = (Default::default(), Exits::new()?);
        let sigchld = crate::watch(signals)?;
        Ok(Self {
            tracees,
            sigchld,
            exits: exits.into(),
            deaths,
            lingering,
            mourner,
            stays_traced,
            brake: Brake::default(),
        })
    }

    pub fn seize(&self, tid: i32, wakeup: &Wakeup) -> io::Result<Tracee> {
        Tracee::new(tid).seize(OPTIONS)?;
        Ok(self.claim(tid, wakeup))
    }

    /// The same for a tracee that is another's child, as its descendants will be. Each is let go at its exit stop, unless
    /// `stays_traced` holds there. Linux wakes a thread that is let go as a signal does, so the closes of its exit can be cut short.
    pub fn seize_until_exit(
        &self,
        tid: i32,
        wakeup: &Wakeup,
        stays_traced: impl Fn(&Tracee) -> bool + Send + Sync + 'static,
    ) -> io::Result<Tracee> {
        self.stays_traced.get_or_init(|| Box::new(stays_traced));
        Tracee::new(tid).seize(OPTIONS | libc::PTRACE_O_TRACEEXIT)?;
        Ok(self.claim(tid, wakeup))
    }

    /// Lets a thread out of its exit stop. A first thread is let go, so that its zombie goes straight to its parent.
    pub fn let_exit(&self, tracee: &Tracee) -> io::Result<()> {
        let (tid, status) = (tracee.tid(), tracee.exit_status()?);
        let watched = self.exits.borrow_mut().watch(tid, decode(status, process_cpu_ns(tid))).ok();
        let pidfd = watched.filter(|_| self.stays_traced.get().is_some_and(|stays| !stays(tracee)));
        let is_last = || Fields::of(tid, "status").is_ok_and(|status| status.number("Threads", 10) == 1);
        if pidfd.is_some() && (!tracee.has_given_birth() || is_last()) {
            tracee.prepare_reaping();
        }
        let _deaths = self.deaths.lock();
        let outcome = tracee.finish_exit(pidfd.as_ref());
        if !tracee.is_let_go() {
            self.exits.borrow_mut().unwatch(tid);
            self.lingering.borrow_mut().insert(tid);
        }
        outcome
    }

    /// For a thread that has stopped for a fault with no handler, which Linux lets end its process only if it is not traced.
    /// It is let go, and meets the fault again.
    pub fn let_crash(&self, tracee: &Tracee, fault: SignalInfo) -> io::Result<()> {
        const TRAP_FLAG: u64 = 1 << 8;
        let (tid, mut registers) = (tracee.tid(), tracee.registers()?);
        // These two are reported after their instruction.
        match fault.signal() {
            libc::SIGSYS => registers = registers.before_call(registers.rax),
            libc::SIGTRAP if tracee.peek(registers.rip.wrapping_sub(1), 1).is_ok_and(|code| code == [0xcc]) => {
                registers.rip -= 1
            }
            _ => {}
        }
        // Should the fault be gone by now, it still gets no further than one instruction.
        tracee.set_registers(Registers { eflags: registers.eflags | TRAP_FLAG, ..registers })?;
        tracee.set_mask(u64::MAX)?;
        let end = decode(fault.signal(), process_cpu_ns(tid));
        let pidfd = self.exits.borrow_mut().watch(tid, end).ok();
        pidfd.iter().for_each(|_| tracee.prepare_reaping());
        let _deaths = self.deaths.lock();
        tracee.let_go(pidfd.as_ref()).inspect_err(|_| _ = self.exits.borrow_mut().unwatch(tid))?;
        if pidfd.is_none() {
            self.end(tracee, end);
        }
        Ok(())
    }

    pub fn tell_deaths_to(&self, mourner: impl Fn(i32) + Send + Sync + 'static) {
        self.mourner.get_or_init(|| Box::new(mourner));
    }

    /// Takes charge of a newborn, whose first status may have come already.
    pub fn claim(&self, tid: i32, wakeup: &Wakeup) -> Tracee {
        let tracee = self.tracee(tid);
        tracee.report_to(wakeup);
        self.note_lively(tid);
        if is_gone(&tracee) {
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
        let _deaths = self.deaths.lock();
        let vanished = self.known(pid).filter(|tracee| is_gone(tracee) && !self.exits.borrow().has(pid));
        if let Some(tracee) = vanished {
            self.forget(pid);
            self.push(&tracee, VANISHED);
        }
    }

    /// Newborns that nobody has claimed.
    pub fn strays(&self) -> Vec<Tracee> {
        self.tracees.borrow().values().filter(|tracee| !tracee.is_claimed()).cloned().collect()
    }

    /// Those that are in no stop, as far as is known.
    pub fn running(&self) -> Vec<Tracee> {
        self.tracees.borrow().values().filter(|tracee| !tracee.is_stopped()).cloned().collect()
    }

    /// For a thread that was claimed once.
    pub fn has_died(&self, tid: i32) -> bool {
        let _deaths = self.deaths.lock();
        if self.exits.borrow().has(tid) {
            self.collect_exits();
        }
        self.tracees.borrow().get(&tid).is_none_or(Tracee::has_final_status)
    }

    /// Whether it is known which thread has made this stray.
    pub fn is_announced(&self, stray: i32) -> bool {
        self.tracees.borrow().values().any(|maker| maker.unclaimed_child().is_some_and(|(child, _)| child == stray))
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

    /// Collects every death, and every stop of the calling thread's tracees.
    pub fn collect_all(&self) {
        match own_queue() {
            Some(queue) => std::iter::from_fn(|| queue.pop()).for_each(|tid| self.collect(tid)),
            None => while self.collect_one(None) {},
        }
        let _deaths = self.deaths.lock();
        let lingering = self.lingering.borrow().clone();
        for tid in lingering {
            self.take_report(peek_among(Some(tid), 0).filter(|(_, stop)| stop.is_none()));
        }
        self.collect_exits();
    }

    /// Does nothing if the process has ended.
    pub fn signal_process(&self, pid: i32, signal: i32) {
        self.known(pid).inspect(|tracee| _ = tracee.signal_process(signal));
    }

    pub fn is_job_stopped(&self, tid: i32) -> bool {
        self.tracees.borrow().get(&tid).is_some_and(Tracee::is_job_stopped)
    }

    pub fn added_signals(&self, tid: i32) -> u64 {
        self.tracees.borrow().get(&tid).map_or(0, Tracee::added_signals)
    }

    pub async fn run(&self) -> io::Result<()> {
        self.run_with(async || ()).await
    }

    /// From the next `run` on, the kernel names those of the calling thread's tracees that have something to report. Of several
    /// tracing threads each needs that, since any of them could read a SIGCHLD.
    pub fn open_queue(&self) -> io::Result<()> {
        Queue::open().map(|queue| QUEUE.with(|own| drop(own.set(Rc::new(queue)))))
    }

    /// `before_collecting` is a place for a fault point.
    pub async fn run_with(&self, before_collecting: impl AsyncFn()) -> io::Result<()> {
        let collect = async {
            match own_queue() {
                Some(queue) => self.follow_queue(&queue, before_collecting).await,
                None => self.follow_signals(before_collecting).await,
            }
        };
        tokio::select! {
            biased;
            outcome = collect => outcome,
            outcome = self.follow_exits() => outcome,
            never = self.brake.resume_released() => match never {},
        }
    }

    async fn follow_exits(&self) -> io::Result<()> {
        let bell = crate::watch(exits::own_bell()?.try_clone()?)?;
        loop {
            bell.readable().await?.clear_ready();
            self.collect_exits();
        }
    }

    async fn follow_queue(&self, queue: &Queue, before_collecting: impl AsyncFn()) -> io::Result<()> {
        let mut sweeps = tokio::time::interval(QUEUED_SWEEP_PAUSE);
        loop {
            let sweeps_now = tokio::select! {
                filled = queue.filled() => filled.map(|()| false)?,
                _ = sweeps.tick() => true,
            };
            before_collecting().await;
            while (0..BATCH).all(|_| queue.pop().inspect(|tid| _ = self.pass_or_collect(Some(*tid))).is_some()) {
                tokio::task::yield_now().await;
            }
            if sweeps_now {
                while self.collect_one(None) {}
            }
        }
    }

    async fn follow_signals(&self, before_collecting: impl AsyncFn()) -> io::Result<()> {
        let (mut next_sweep, mut is_sweep_owed) = (Instant::now(), false);
        // A runner's cores are another's.
        let (may_stay_awake, mut vigil, mut had_news) = (self.stays_traced.get().is_some(), Vigil::default(), false);
        loop {
            let has_more = std::mem::take(&mut had_news) && may_stay_awake && {
                let_tasks_run().await;
                vigil.wait_for(|| peek(None).is_some())
            };
            let sender = tokio::select! {
                biased;
                () = async {}, if has_more => None,
                sender = self.next_sigchld() => Some(sender?),
                () = async { sleep_until(next_sweep).await }, if is_sweep_owed => None,
            };
            before_collecting().await;
            let count = self.tracees.borrow().len();
            is_sweep_owed = count > FEW_TRACEES && sender.is_some() && Instant::now() < next_sweep;
            if is_sweep_owed {
                for tid in sender.into_iter().chain(LIVELY.get()).filter(|tid| *tid > 0) {
                    self.pass_or_collect(Some(tid));
                }
            } else {
                had_news = self.sweep(count).await && count <= FEW_TRACEES;
                next_sweep = Instant::now() + SWEEP_PAUSE_PER_TRACEE * count as u32;
            }
        }
    }

    /// The kernel names the youngest tracee first. Those that are let go on between batches can stop again so soon that the old
    /// ones never come up. So once there have been as many statuses as tracees, the rest is collected in one go.
    /// Returns whether there was any.
    async fn sweep(&self, tracees: usize) -> bool {
        for batch in 0..=tracees / BATCH {
            if let Some(count) = (0..BATCH).find(|_| !self.pass_or_collect(None)) {
                return batch + count > 0;
            }
            tokio::task::yield_now().await;
        }
        self.collect_all();
        true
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
        let mut lively = LIVELY.get();
        let at = lively.iter().position(|known| *known == tid).unwrap_or(lively.len() - 1);
        lively[..=at].rotate_right(1);
        lively[0] = tid;
        LIVELY.set(lively);
    }

    /// One that has passed can stop again at once, so this must not be repeated until nobody has anything to report.
    fn pass_or_collect(&self, of: Option<i32>) -> bool {
        const SECCOMP: i32 = libc::SIGTRAP | libc::PTRACE_EVENT_SECCOMP << 8;
        match peek(of) {
            Some((tid, Some(SECCOMP))) if self.known(tid).is_some_and(|tracee| tracee.try_passing()) => true,
            report => self.take_report(report),
        }
    }

    fn collect_one(&self, of: Option<i32>) -> bool {
        // Look before reaping: a process's CPU clock goes when its zombie does.
        self.take_report(peek(of))
    }

    fn take_report(&self, report: Option<(i32, Option<i32>)>) -> bool {
        // The report may be of a parent that has reaped one of these, or of a newborn that has its PID.
        self.collect_exits();
        let Some((tid, stop)) = report else { return false };
        let _deaths = stop.is_none().then(|| self.deaths.lock());
        // Another thread may have been quicker.
        if stop.is_none() && crate::task::check_traced(tid).is_err() {
            return true;
        }
        let tracee = self.tracee(tid);
        if tracee.is_let_go() && self.exits.borrow_mut().unwatch(tid).is_some() {
            tracee.take_back();
        }
        let leader = stop.is_none().then(|| self.leader_ending_with(&tracee));
        match &leader {
            Some(leader) => leader.prepare_reaping(),
            None => self.note_lively(tid),
        }
        let cpu_ns = leader.as_ref().map_or(0, |leader| process_cpu_ns(leader.tid()));
        let mut raw = 0;
        // SAFETY: `raw` is valid for the one word that is written.
        if unsafe { libc::waitpid(tid, &mut raw, libc::WNOHANG | libc::__WALL) } != tid {
            return true;
        }
        let status = decode(raw, cpu_ns);
        if matches!(status, Status::Birth | Status::Exiting) {
            born_of(&tracee, status).inspect(|(child, registers)| tracee.note_birth(&self.tracee(*child), *registers));
        }
        tracee.note_stop_collected();
        match status {
            _ if self.brake.intercept(&tracee, status) => {}
            // If it has been killed meanwhile, its end is yet to be collected.
            Status::Exiting if !tracee.must_report_exit() => drop(self.let_exit(&tracee)),
            Status::Ended { .. } => {
                leader.inspect(|leader| self.exits.borrow_mut().amend(leader.tid(), status));
                self.end(&tracee, status);
            }
            _ => self.push(&tracee, status),
        }
        true
    }

    /// Collects the ends of those that have been let go.
    pub fn collect_exits(&self) {
        let _deaths = self.deaths.lock();
        let next = || self.exits.borrow_mut().take_ended();
        while let Some((pid, status)) = next() {
            let tracee = self.tracee(pid);
            tracee.take_back();
            self.end(&tracee, status);
        }
    }

    fn end(&self, tracee: &Tracee, status: Status) {
        if tracee.is_claimed() {
            self.forget(tracee.tid());
        }
        self.push(tracee, status);
    }

    fn push(&self, tracee: &Tracee, status: Status) {
        let _deaths = status.is_final().then(|| self.deaths.lock());
        if status.is_final() {
            self.lingering.borrow_mut().remove(&tracee.tid());
            self.mourner.get().inspect(|mourner| mourner(tracee.tid()));
        }
        tracee.push(status);
    }

    /// The first thread that was let go, if this dead one is the last of its process. Otherwise the dead one.
    fn leader_ending_with(&self, dead: &Tracee) -> Tracee {
        let is_any_let_go = !self.exits.borrow().is_empty();
        let status = is_any_let_go.then(|| Fields::of(dead.tid(), "status").ok()).flatten();
        let leader = status.filter(|it| it.number("Threads", 10) == 2).map(|it| it.number("Tgid", 10) as i32);
        leader.filter(|pid| self.exits.borrow().has(*pid)).map_or_else(|| dead.clone(), |pid| self.tracee(pid))
    }

    fn tracee(&self, tid: i32) -> Tracee {
        self.known(tid)
            .unwrap_or_else(|| self.tracees.borrow_mut().entry(tid).or_insert_with(|| Tracee::new(tid)).clone())
    }

    fn known(&self, tid: i32) -> Option<Tracee> {
        self.tracees.borrow().get(&tid).cloned()
    }
}

/// Unlike the runtime's own way to yield, this makes no system call.
async fn let_tasks_run() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

fn is_gone(tracee: &Tracee) -> bool {
    !tracee.is_let_go() && tracee.live_tid().is_err()
}

/// The child that a thread in this stop has made, and the registers of that call. At its exit stop, a thread that has been
/// killed in a fork still has the result.
fn born_of(maker: &Tracee, status: Status) -> Option<(i32, Registers)> {
    let registers = maker.registers().ok()?;
    if status == Status::Birth {
        return Some((maker.event_tid().ok()?, registers));
    }
    (registers.is_64_bit() && roam_abi::filter::is_birth(registers.orig_rax) && registers.result() > 0).then_some(())?;
    let child = own_id_of(registers.result() as i32, maker.tid())?;
    crate::task::check_traced(child).ok().map(|()| (child, registers))
}

/// The ID that this process has for a child which `parent` knows by `id`. They differ if that is in a PID namespace of its own.
fn own_id_of(id: i32, parent: i32) -> Option<i32> {
    let depth = Fields::of(parent, "status").ok()?.words("NSpid").count();
    if depth <= 1 {
        return Some(id);
    }
    let is_meant = |status: Fields| status.words("NSpid").nth(depth - 1) == Some(&id.to_string());
    let children = std::fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).ok()?;
    children.split_whitespace().flat_map(str::parse).find(|child| Fields::of(*child, "status").is_ok_and(is_meant))
}

fn process_cpu_ns(pid: i32) -> u64 {
    clock::process_cpu_ns(pid, clock::Cpu::Total).unwrap_or(0)
}

fn own_queue() -> Option<Rc<Queue>> {
    QUEUE.with(|queue| queue.get().cloned())
}

/// One of the calling thread's tracees that has something to report, and the code of its stop unless that is its death.
fn peek(of: Option<i32>) -> Option<(i32, Option<i32>)> {
    peek_among(of, libc::__WNOTHREAD)
}

fn peek_among(of: Option<i32>, scope: i32) -> Option<(i32, Option<i32>)> {
    let (which, id) = of.map_or((libc::P_ALL, 0), |tid| (libc::P_PID, tid as u32));
    // No `__WALL`: see `task::check_traced`.
    let flags = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT | scope;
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
