//! A CPU timer that expires on a host: its signal is raised here, and the thread there waits for it.

use std::io;

use roam_image::cpu_timers::SIGNALS;
use roam_protocol::Pid;
use roam_protocol::link::{News, Outcome};

use crate::process::Process;
use crate::record::Mail;

impl Process {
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
