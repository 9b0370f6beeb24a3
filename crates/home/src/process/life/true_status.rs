//! Shows a parent the signal of which its child should have died, if only SIGKILL could end the child's wait: see `trace::servers`.
//!
//! No filter shows most waits, so the parent's calls are followed from before the kill until the child has been reaped.

use std::io;
use std::path::Path;
use std::sync::Arc;

use roam_abi::cpu::{SignalInfo, signal_bit};
use roam_os::procfs::{Fields, Stat};
use roam_os::task::Task;
use roam_protocol::Pid;

use crate::process::Process;
use crate::record::{Mail, Record};

impl Process {
    /// Its parent, if that can be shown another status.
    pub fn correctable_parent(&self, victim: Pid) -> Option<Arc<Record>> {
        let parent = self.job.record(Pid(Stat::of_thread(victim.0).ok()?.parent()))?;
        // A vfork child's parent has this very task. One in a PID namespace of its own knows its child by another number.
        let is_nested = Fields::of(parent.pid.0, "status").ok()?.words("NStgid").count() > 1;
        (parent.pid != self.pid && !is_nested && !has_ring(parent.pid)).then_some(parent)
    }

    /// For a process that is about to be killed in place of this signal. Whether its parent is ready for that.
    pub fn prepare_parent(&self, victim: Pid, signal: i32) -> bool {
        let Some(parent) = self.correctable_parent(victim) else { return false };
        let is_ready = parent.children.borrow().true_signal(victim).is_some();
        if !is_ready && !parent.inbox.borrow().iter().any(|mail| matches!(mail, Mail::Doomed(it, _) if *it == victim)) {
            parent.post(Mail::Doomed(victim, signal));
        }
        is_ready
    }

    pub async fn on_doomed_child(&mut self, child: Pid, signal: i32) -> anyhow::Result<()> {
        let _ = self.halt_briefly().await;
        // One that hangs as well is in no wait for a child, and stops before its next call. For any other, the child asks again.
        let hangs = |tid: &Pid| Stat::of_thread(tid.0).is_ok_and(|stat| stat.state == 'D');
        if self.threads.iter().all(|(tid, thread)| thread.is_parked() || hangs(tid)) {
            self.record.children.borrow_mut().doom(child, signal);
        }
        self.release_all().await
    }

    /// For a thread that is leaving a call.
    pub fn correct_status(&mut self, tid: Pid) -> io::Result<()> {
        if !self.record.children.borrow().has_ever_doomed() {
            return Ok(());
        }
        let tracee = self.thread(tid)?.tracee.clone();
        let registers = tracee.registers()?;
        let (args, result) = (registers.args(), registers.result());
        let mut children = self.record.children.borrow_mut();
        let replace = |child: i32, address: u64| {
            let is_killed = tracee.read(address, size_of::<i32>()).is_ok_and(|it| it == libc::SIGKILL.to_ne_bytes());
            children.true_signal(Pid(child)).filter(|_| is_killed).map(|it| tracee.write(address, &it.to_ne_bytes()))
        };
        match registers.call().filter(|_| registers.is_64_bit() && result >= 0).map(|nr| nr as i64) {
            Some(libc::SYS_wait4) => _ = replace(result as i32, args[1]),
            Some(libc::SYS_waitid) => {
                let info = SignalInfo(tracee.read_words(args[2]).unwrap_or_default());
                _ = (info.code() == libc::CLD_KILLED).then(|| replace(info.sender(), args[2] + SignalInfo::STATUS));
            }
            _ => {}
        }
        // A signalfd can tell of the child after the wait has.
        let is_signal_due = |status: Fields| status.number("ShdPnd", 16) & signal_bit(libc::SIGCHLD) != 0;
        if children.awaits_doomed()
            && !(self.filters.has_signalfd && Fields::of(tid.0, "status").is_ok_and(is_signal_due))
        {
            children.note_reaped();
        }
        Ok(())
    }

    /// The details of a signal, which for a SIGCHLD include the child's status.
    pub fn with_true_status(&self, info: SignalInfo) -> SignalInfo {
        let is_killed = (info.signal(), info.code(), info.status()) == (libc::SIGCHLD, libc::CLD_KILLED, libc::SIGKILL);
        let signal = is_killed.then(|| self.record.children.borrow().true_signal(Pid(info.sender()))).flatten();
        signal.map_or(info, |signal| info.with_status(signal))
    }
}

/// An io_uring can give a child's status without any call.
fn has_ring(pid: Pid) -> bool {
    let Ok(task) = Task::of(pid.0) else { return false };
    let is_ring =
        |number| task.read_link(&format!("fd/{number}")).is_ok_and(|it| it == Path::new("anon_inode:[io_uring]"));
    task.descriptors().is_ok_and(|mut numbers| numbers.any(is_ring))
}
