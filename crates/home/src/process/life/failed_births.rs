//! Taking back a fork or a new thread that the deputy has made, and that its host then refused.
//!
//! The deputy's child has not run, and the program has not been told its ID. It exits, and every trace of it is taken
//! from its parent. The process then comes home and makes the call again.

use std::io;
use std::time::Duration;

use roam_abi::cpu::{Registers, SignalInfo, signal_bit};
use roam_image::script::Script;
use roam_os::procfs::Fields;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use roam_protocol::link::News;
use roam_stub::code;
use tokio::time::Instant;

use crate::process::Process;
use crate::process::stops::recipients::marked;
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
        while !parent.has_final_status() && !self.record.is_recovering() && !self.record.is_cut_off() {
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
        let siblings = self.states_of_children(Pid(child.tid())).await;
        let pending = Fields::of(parent.live_tid()?, "status")?.number("ShdPnd", 16);
        self.end_unborn(child).await?;

        let mut script = Script::default();
        script.attempt(libc::SYS_wait4, &[child.tid() as u64, 0, (libc::WNOHANG | libc::__WALL) as u64, 0]);
        if !(1..=64).contains(&signal) || pending & signal_bit(signal) != 0 {
            return script.run(parent).await.map(drop);
        }
        let (set, no_time, taken) = (script.data(&[signal_bit(signal)]), script.room(2), script.room(SIGINFO_WORDS));
        script.attempt(libc::SYS_rt_sigtimedwait, &[set, taken, no_time, 8]);
        let taken = SignalInfo(script.run(parent).await?.words(taken));
        // Another's signal may have come first, or have merged with the child's.
        let now = self.states_of_children(Pid(child.tid())).await;
        let owed = match siblings.into_iter().find(|before| !now.contains(before)) {
            _ if taken.signal() != 0 && taken.sender() != child.tid() => taken,
            Some((sibling, _)) if signal == libc::SIGCHLD => news_of(parent, sibling).await?,
            _ => return Ok(()),
        };
        parent.queue_signal(self.pid.0, &marked(owed), false)
    }

    /// Those that live, other than this one, and whether each is stopped.
    async fn states_of_children(&self, unborn: Pid) -> Vec<(Pid, bool)> {
        let (tracer, all) = (&self.job.tracer, self.job.processes.all());
        let job = self.job.clone();
        self.job.tracers.on_each(move || job.tracer.collect_all()).await;
        let own = all.iter().filter(|child| child.reaper.get() == Some(self.pid)).map(|child| child.pid);
        let own = own.chain(self.record.facts.borrow().vfork_children.clone());
        own.filter(|pid| *pid != unborn && !tracer.has_died(pid.0))
            .map(|pid| (pid, tracer.is_job_stopped(pid.0)))
            .collect()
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

/// The details of the SIGCHLD for a child that has just ended, stopped or continued.
async fn news_of(parent: &Tracee, child: Pid) -> io::Result<SignalInfo> {
    let options = libc::WEXITED | libc::WSTOPPED | libc::WCONTINUED | libc::WNOHANG | libc::WNOWAIT;
    let mut script = Script::default();
    let info = script.room(SIGINFO_WORDS);
    script.attempt(libc::SYS_waitid, &[libc::P_PID.into(), child.0 as u64, info, options as u64, 0]);
    let info = SignalInfo(script.run(parent).await?.words(info));
    // Under `SA_NOCLDWAIT` nothing is left to ask.
    let unknown = SignalInfo::from_process(libc::SIGCHLD, child.0, 0).with(libc::CLD_EXITED, 0);
    Ok(if info.signal() == 0 { unknown } else { info })
}
