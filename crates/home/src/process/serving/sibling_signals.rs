//! A signal from one of a guest's threads to another has to reach the body before the answer to the call that sent it.
//!
//! The sender may next wake its sibling by a private futex, which never goes home. Natively the handler would run first.

use std::time::Duration;

use roam_abi::cpu::signal_bit;
use roam_os::procfs::Fields;
use roam_os::tracee::Status;
use roam_protocol::Pid;
use roam_protocol::marshal::Packet;
use tokio::time::Instant;

use crate::calls::direct::signalled_thread;
use crate::process::Process;

const LOOK_PERIOD: Duration = Duration::from_millis(1);
/// For a deputy thread that is runnable, but gets no core or is in a long call.
const PATIENCE: Duration = Duration::from_secs(2);

impl Process {
    /// For a thread whose call has this result. Returns false if that call has been seen to meanwhile.
    pub(super) async fn pass_on_sent_signal(&mut self, tid: Pid, result: i64) -> anyhow::Result<bool> {
        let sent = |packet: &Packet| signalled_thread(packet).filter(|(to, _)| *to != tid && result == 0);
        let Some((to, signal)) = self.threads.slot(tid)?.posted.as_ref().and_then(|call| sent(&call.packet)) else {
            return Ok(true);
        };
        let deadline = Instant::now() + PATIENCE;
        while let Some(sibling) = self
            .threads
            .get(&to)
            .filter(|it| !it.is_parked() && !it.tracee.is_job_stopped() && Instant::now() < deadline)
        {
            match sibling.tracee.take_status() {
                Some(status) => {
                    Box::pin(self.on_status(to, status)).await?;
                    if status == Status::Signal(signal) {
                        break;
                    }
                }
                None if may_be_stopping(to, signal) => {
                    _ = self.wait_for_wakeup(Some(Instant::now() + LOOK_PERIOD)).await
                }
                None => break,
            }
        }
        Ok(self.threads.slot(tid).is_ok_and(|slot| slot.result() == Some(result)) && self.fatal_signal.is_none())
    }
}

/// The signal has woken the thread unless it is blocked. One that sleeps again has had it.
fn may_be_stopping(tid: Pid, signal: i32) -> bool {
    Fields::of(tid.0, "status").is_ok_and(|status| {
        status.number("SigBlk", 16) & signal_bit(signal) == 0 && matches!(status.all("State").next(), Some("R" | "t"))
    })
}
