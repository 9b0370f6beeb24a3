//! Passes a process of one thread from one tracing thread to another, so that it cannot tell.
//!
//! Linux has no request for that. The first thread lets it go and the second seizes it. In between it sleeps in `pause` with every
//! signal blocked, so it runs none of its own instructions.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use roam_abi::cpu::{Registers, signal_bit};

use super::{OPTIONS, Tracer, VANISHED};
use crate::credentials::Privilege;
use crate::task::{self, Untraced};
use crate::tracee::{Status, Tracee, gone};

pub const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// A process that nobody traces. It is killed if this is dropped.
pub struct Handover {
    tracee: Tracee,
    registers: Registers,
    mask: u64,
    pidfd: Arc<OwnedFd>,
    tripwire: Tripwire,
    _untraced: Untraced,
}

impl Tracer {
    /// For a thread whose next status is `Trap`, and whose filters let it call `pause` at `site`. After an error it is as it was.
    pub fn hand_over(&self, tracee: &Tracee, site: u64) -> io::Result<Handover> {
        // No mask would keep a SIGSTOP back until it is traced again.
        if tracee.peek(site, SYSCALL.len())? != SYSCALL || tracee.pending_signals()? & signal_bit(libc::SIGSTOP) != 0 {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        let (tid, registers, mask) = (tracee.tid(), tracee.registers()?, tracee.real_mask()?);
        let tripwire = Tripwire::new()?;
        let pidfd = self.exits.borrow_mut().watch(tid, VANISHED)?;
        let _untraced = Untraced::list(tid, &pidfd);
        let let_go = || {
            tripwire.aim_at(tid)?;
            tracee.set_real_mask(u64::MAX)?;
            tracee.set_registers(Registers { rax: libc::SYS_pause as u64, ..registers.at(site) })?;
            tracee.detach()
        };
        // Only a SIGKILL makes that fail.
        let_go().inspect_err(|_| _ = self.exits.borrow_mut().unwatch(tid))?;
        tracee.take_status();
        Ok(Handover { tracee: tracee.clone(), registers, mask, pidfd, tripwire, _untraced })
    }

    /// Afterwards its next status is `Trap` again, or `GroupStop` if it has been stopped meanwhile. After an error it is dying.
    pub async fn take_over(&self, handover: Handover) -> io::Result<()> {
        let Handover { tracee, registers, mask, pidfd, tripwire, .. } = &handover;
        self.seize_again(tracee, pidfd)?;
        tripwire.aim_at(0)?;
        tracee.interrupt()?;
        loop {
            match tracee.stop().await? {
                Status::Signal(unblockable) => tracee.resume_to_trap(unblockable)?,
                status => {
                    tracee.set_registers(*registers)?;
                    tracee.set_real_mask(*mask)?;
                    tracee.put_back(status);
                    return Ok(());
                }
            }
        }
    }

    fn seize_again(&self, tracee: &Tracee, pidfd: &OwnedFd) -> io::Result<()> {
        let _deaths = self.deaths.lock();
        self.collect_exits();
        Privilege::Trace.exercise(|| tracee.seize(OPTIONS | libc::PTRACE_O_TRACEEXIT))?;
        if task::is_reaped(pidfd) {
            // Since that last look, its ID has gone to a stranger.
            tracee.interrupt()?;
            // SAFETY: the kernel writes nothing through a null pointer.
            unsafe { libc::waitpid(tracee.tid(), std::ptr::null_mut(), libc::__WALL) };
            return tracee.detach().and(Err(gone()));
        }
        self.exits.borrow_mut().unwatch(tracee.tid());
        Ok(())
    }
}

/// Stands in for `PTRACE_O_EXITKILL`. It is a pipe, each end of which sends SIGKILL when the other is closed, as by the tracer's death.
struct Tripwire([OwnedFd; 2]);

impl Tripwire {
    fn new() -> io::Result<Self> {
        const F_SETSIG: i32 = 10;
        let (reader, writer) = io::pipe()?;
        let tripwire = Self([reader.into(), writer.into()]);
        tripwire.set(F_SETSIG, libc::SIGKILL)?;
        tripwire.set(libc::F_SETFL, libc::O_ASYNC).map(|()| tripwire)
    }

    /// 0 is nobody.
    fn aim_at(&self, pid: i32) -> io::Result<()> {
        self.set(libc::F_SETOWN, pid)
    }

    fn set(&self, command: i32, number: i32) -> io::Result<()> {
        // SAFETY: each of these commands takes a number.
        let set = |end: &OwnedFd| crate::check(unsafe { libc::fcntl(end.as_raw_fd(), command, number) }.into());
        self.0.iter().try_for_each(|end| set(end).map(drop))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Lines, Write};
    use std::process::{ChildStdin, ChildStdout, Command, Stdio};

    use super::*;
    use crate::tracee::Wakeup;

    /// The child says what it reads and handles, and the parent how the child has ended.
    const PROGRAM: &str = "import os, signal\nif os.fork(): print(os.wait()[1])\nelse: \
        signal.signal(10, lambda *_: print('handled')); print(os.getpid()); print(os.read(0, 9).decode())";

    struct Run {
        tracer: Arc<Tracer>,
        tracee: Tracee,
        input: ChildStdin,
        lines: Lines<BufReader<ChildStdout>>,
    }

    #[expect(clippy::zombie_processes)]
    fn let_go() -> (Run, Handover) {
        let mut python = Command::new("python3");
        let python = python.args(["-uc", PROGRAM]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (tracer, mut lines) = (Arc::new(Tracer::new().unwrap()), BufReader::new(python.stdout.unwrap()).lines());
        let pid = lines.next().unwrap().unwrap().parse().unwrap();
        while !crate::procfs::read(pid, "syscall").unwrap().starts_with("0 0x0 ") {}
        let tracee = tracer.seize_until_exit(pid, &Wakeup::default(), |_| false).unwrap();
        tracee.interrupt().unwrap();
        while !tracee.has_status() {
            tracer.collect(pid);
        }
        let handover = tracer.hand_over(&tracee, tracee.registers().unwrap().rip - 2).unwrap();
        (Run { tracer, tracee, input: python.stdin.unwrap(), lines }, handover)
    }

    /// Another thread takes it over, and lets it run to its end. Returns its statuses and the program's lines.
    fn finish(Run { tracer, tracee, mut input, lines }: Run, handover: Handover) -> (Vec<Status>, Vec<String>) {
        let _ = input.write_all(b"text");
        let follow = async || {
            let (_, mut statuses) = (tracer.take_over(handover).await, Vec::new());
            while let Ok(status) = tracee.stop().await {
                statuses.push(status);
                if status == Status::GroupStop {
                    tracee.signal_process(libc::SIGCONT).unwrap();
                }
                tracee.resume(if let Status::Signal(signal) = status { signal } else { 0 }).unwrap();
            }
            statuses
        };
        let trace = async || {
            tracer.open_queue().unwrap();
            tokio::select! {
                statuses = follow() => statuses,
                outcome = tracer.run() => panic!("{outcome:?}"),
            }
        };
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let statuses = std::thread::scope(|scope| scope.spawn(|| runtime().block_on(trace())).join().unwrap());
        (statuses, lines.map(Result::unwrap).collect())
    }

    #[tokio::test]
    async fn its_call_goes_on_and_its_signal_waits() {
        let (run, handover) = let_go();
        run.tracee.signal_process(libc::SIGUSR1).unwrap();
        let (statuses, lines) = finish(run, handover);
        assert_eq!(statuses, [Status::Trap, Status::Signal(libc::SIGUSR1)]);
        assert_eq!(lines, ["handled", "text", "0"]);
    }

    #[tokio::test]
    async fn it_can_be_stopped_meanwhile() {
        let (run, handover) = let_go();
        run.tracee.signal_process(libc::SIGSTOP).unwrap();
        while crate::procfs::Stat::of_thread(run.tracee.tid()).unwrap().state != 'T' {}
        let (statuses, lines) = finish(run, handover);
        assert_eq!(statuses[0], Status::GroupStop);
        assert_eq!(lines, ["text", "0"]);
    }

    #[tokio::test]
    async fn it_can_be_killed_meanwhile() {
        let (mut run, handover) = let_go();
        let tracee = run.tracee.clone();
        tracee.signal_process(libc::SIGKILL).unwrap();
        assert_eq!(run.lines.next().unwrap().unwrap(), "9");
        assert_eq!(finish(run, handover).0, []);
        assert_eq!(tracee.take_status(), Some(VANISHED));
    }

    #[tokio::test]
    async fn it_dies_with_its_tracers_descriptors() {
        let (mut run, handover) = let_go();
        drop(handover);
        assert_eq!(run.lines.next().unwrap().unwrap(), "9");
    }
}
