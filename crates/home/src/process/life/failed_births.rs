//! Taking back a fork or a new thread that the deputy has made, and that its host then refused.
//!
//! The deputy's child has not run, and the program has not been told its ID. It exits, and every trace of it is taken
//! from its parent. The process then comes home and makes the call again.

use std::io;
use std::time::Duration;

use roam_abi::cpu::{Registers, signal_bit};
use roam_image::script::Script;
use roam_os::procfs::Fields;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use roam_protocol::link::News;
use roam_stub::code;
use tokio::time::Instant;

use crate::process::Process;
use crate::process::thread::Thread;
use crate::record::Mail;

/// A thread that does not stop within this waits for a disk, and so not for a child.
const STOP_PATIENCE: Duration = Duration::from_secs(1);
const SIGINFO_WORDS: usize = 16;

impl Process {
    /// Waits for the host's half of a birth. If the parent ends or is lost first, the child shares its fate.
    /// A body that is being replayed will come to it only later.
    pub async fn has_host_refused(&mut self, parent: &Tracee, child: Pid) -> bool {
        let verdict = self.hosts_verdict(parent, child).await;
        if verdict.is_none() {
            self.recovery.note_unconfirmed_birth(child);
        }
        verdict == Some(true)
    }

    async fn hosts_verdict(&self, parent: &Tracee, child: Pid) -> Option<bool> {
        let verdict = |mail: &Mail| match mail {
            Mail::News(epoch, _) if !self.record.is_live(*epoch) => None,
            Mail::News(_, News::Forked { child: of, is_refused }) if *of == child => Some(Some(*is_refused)),
            Mail::News(_, News::Died(_)) => Some(None),
            _ => None,
        };
        while !parent.has_final_status() && !self.record.is_recovering() {
            if let Some(is_refused) = self.record.inbox.borrow().iter().find_map(verdict) {
                return is_refused;
            }
            self.record.wakeup.notified().await;
        }
        None
    }

    /// `parent` is parked, and has made `child` by `clone` with these flags.
    pub async fn undo_birth(&mut self, parent: &Tracee, child: &Tracee, flags: u64) -> io::Result<()> {
        child.report_to(&self.record.wakeup);
        self.recovery.rule_out("its host had refused it a thread");
        if flags & libc::CLONE_THREAD as u64 != 0 {
            return self.end_unborn(child).await;
        }
        self.job.reports.count(|totals| totals.processes -= 1);
        self.stop_other_threads().await;
        let signal = (flags & libc::CSIGNAL as u64) as i32;
        let pending = Fields::of(parent.live_tid()?, "status")?.number("ShdPnd", 16);
        self.end_unborn(child).await?;

        let mut script = Script::default();
        let options = (libc::WNOHANG | libc::__WALL) as u64;
        script.attempt(libc::SYS_wait4, &[child.tid() as u64, 0, options, 0]);
        if !(1..=64).contains(&signal) || pending & signal_bit(signal) != 0 {
            return script.run(parent).await.map(drop);
        }
        let (set, no_time) = (script.data(&[signal_bit(signal)]), script.room(2));
        let (taken, sibling) = (script.room(SIGINFO_WORDS), script.room(SIGINFO_WORDS));
        script.attempt(libc::SYS_rt_sigtimedwait, &[set, taken, no_time, 8]);
        let options = options | (libc::WEXITED | libc::WNOWAIT) as u64;
        script.attempt(libc::SYS_waitid, &[libc::P_ALL.into(), 0, sibling, options, 0]);
        let results = script.run(parent).await?;
        let [taken, sibling] = [taken, sibling].map(|info| results.words::<3>(info)[2] as i32);
        // Another child may have ended meanwhile, and the two signals have merged.
        if ![0, child.tid()].contains(&taken) || sibling != 0 {
            parent.signal_process(signal)?;
        }
        Ok(())
    }

    /// No other thread may reap the child or take its signal. Their stops are dealt with afterwards, like any others.
    async fn stop_other_threads(&self) {
        let is_running = |thread: &Thread| !thread.is_parked() && !thread.tracee.has_status();
        self.threads.interrupt(is_running);
        let deadline = Instant::now() + STOP_PATIENCE;
        while self.threads.values().any(is_running) && self.wait_for_wakeup(Some(deadline)).await {}
    }

    /// The child was born in a script, and so with every signal blocked.
    async fn end_unborn(&self, child: &Tracee) -> io::Result<()> {
        if child.stop().await.is_ok() {
            let exit = Registers { rax: libc::SYS_exit as u64, rdi: 0, ..child.registers()?.at(code::call()) };
            child.set_registers(exit)?;
            child.resume(0)?;
        }
        loop {
            match child.take_status() {
                Some(Status::Ended { .. }) => return Ok(()),
                Some(_) => drop(child.resume(0)),
                None if child.live_tid().is_err() && !child.is_let_go() => return Ok(()),
                None => self.record.wakeup.notified().await,
            }
        }
    }
}
