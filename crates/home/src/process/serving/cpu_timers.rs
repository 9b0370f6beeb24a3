//! A CPU timer that expires on a host: its signal is raised here, and the thread there waits for it.

use std::io;

use roam_image::cpu_timers::SIGNALS;
use roam_os::procfs;
use roam_protocol::Pid;
use roam_protocol::link::{News, Outcome};
use roam_protocol::views::View;

use crate::process::Process;
use crate::record::Mail;

impl Process {
    /// Holds those on a host to their own limits on CPU time. They have no record yet.
    pub async fn limit_vfork_children(&mut self) -> std::io::Result<()> {
        let children = self.record.facts.borrow().vfork_children.clone();
        for child in children {
            let Some(thread) = self.threads.get(&child).map(|thread| thread.tracee.clone()) else { continue };
            if procfs::limits(child.0, [libc::RLIMIT_CPU]).is_ok_and(|[limit]| limit.soft != u64::MAX)
                && let Ok(Some(sample)) = self.look(&self.record, child, View::Stat).await
                && let Ok([limit]) = procfs::limits(child.0, [libc::RLIMIT_CPU])
            {
                self.cpu_watch.check_vfork_child(&thread, limit, sample.thread.cpu_ns)?;
            }
        }
        Ok(())
    }

    /// The signal is the whole process's. It is sent by way of the thread that ran, which Linux then prefers.
    pub fn raise_timer_signal(&mut self, tid: Pid, signal: i32) -> io::Result<()> {
        if !SIGNALS.contains(&signal) {
            return Ok(());
        }
        self.recovery.rule_out("one of its CPU timers has expired");
        match self.threads.get(&tid) {
            Some(thread) => thread.tracee.signal_process(signal),
            None => self.any_thread()?.signal_process(signal),
        }
    }

    /// The inbox is not read while the process is frozen, and it must not run again without these.
    pub fn raise_timer_signals_in_inbox(&mut self) -> io::Result<()> {
        let mut expired = Vec::new();
        self.record.inbox.borrow_mut().retain(|mail| {
            let Mail::News(_, News::Raise { tid, signal }) = *mail else { return true };
            expired.push((tid, signal));
            false
        });
        expired.into_iter().try_for_each(|(tid, signal)| self.raise_timer_signal(tid, signal))
    }

    /// Answers `Request::TakeSignals` for a parked thread. One that is about to resume a call gets its signals in that call.
    pub(super) async fn hand_over_signals(&mut self, tid: Pid, sequence: u64) -> anyhow::Result<()> {
        let slot = self.threads.slot(tid)?;
        slot.stop_awaiting_repeat();
        let signals = match slot.saved_call {
            Some(_) => Vec::new(),
            None => self.deliver_pending(tid, Vec::new()).await?,
        };
        self.send_reply(tid, sequence, Outcome::Done { result: 0, outputs: Default::default() }, signals);
        Ok(())
    }
}
