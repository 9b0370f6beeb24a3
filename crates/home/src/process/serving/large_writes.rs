//! Freeing most of the copy that a deputy has of a large write, while that waits for the reader of a pipe or a socket.
//!
//! The deputy stays in its call, so signals and errors come as ever. But of its buffer only the next bytes stay mapped. When the
//! reader has taken those, the kernel meets a fault. The call is then withdrawn as for a move, and goes on when the body has
//! made it again.

use std::io;

use roam_protocol::Pid;
use roam_protocol::link::LARGE_CALL_BYTES;

use crate::process::Process;
use crate::process::thread::State;
use crate::record::Mail;
use crate::trace::saved_call::SavedCall;
use crate::trace::transfer::Transfer;

impl Process {
    /// For a call that has just been posted. If it is such a write, older ones may have to make room for it.
    pub fn keep_write(&mut self, tid: Pid) -> io::Result<()> {
        let thread = self.threads.at(tid)?;
        let Some(call) = thread.slot.as_mut().and_then(|slot| slot.posted.as_mut()) else { return Ok(()) };
        let bytes = call.packet.size();
        if bytes <= LARGE_CALL_BYTES || !Transfer::new(&thread.tracee, call.packet.nr(), call.args).is_patient_write() {
            return Ok(());
        }
        call.kept = Some(self.job.kept_writes.add(self.pid, tid, bytes));
        let (writes, rest_bytes) = self.job.kept_writes.excess();
        for write in writes {
            self.job.record(write.pid).inspect(|record| record.post(Mail::CutWrite(write.tid, rest_bytes)));
        }
        Ok(())
    }

    pub async fn on_cut_write(&mut self, tid: Pid, rest_bytes: u64) -> anyhow::Result<()> {
        let Some(thread) = self.threads.get_mut(&tid) else { return Ok(()) };
        let call = thread.slot.as_mut().and_then(|slot| slot.posted.as_mut());
        let Some(call) = call.filter(|call| call.kept.is_some()) else { return Ok(()) };
        call.cut_to_bytes = Some(rest_bytes);
        if thread.is_parked() { self.release(tid).await } else { Ok(thread.tracee.interrupt()?) }
    }

    /// For a parked thread. One that has not been taken out of its call is left for later, since the keeper would not see that end.
    pub async fn cut_write(&mut self, tid: Pid) -> io::Result<()> {
        let thread = self.threads.at(tid)?;
        let Some(slot) = thread.slot.as_mut() else { return Ok(()) };
        let Some(call) = slot.posted.as_mut() else { return Ok(()) };
        let Some((rest_bytes, interrupted)) = call.cut_to_bytes.take().zip(thread.interrupted) else { return Ok(()) };
        let whole = Transfer::new(&thread.tracee, call.packet.nr(), call.args);
        let Some(next) = whole.rest(interrupted.done).map(|rest| rest.args[1]) else { return Ok(()) };
        call.kept.iter().for_each(|kept| kept.note_cut());
        slot.cut_buffers(&thread.tracee, next..next.saturating_add(rest_bytes)).await
    }

    /// For a thread that is leaving a call. Returns true if that was a write which has used up what was left of it. The thread is
    /// then parked until the body has sent it again.
    pub fn ask_for_rest_of_write(&mut self, tid: Pid) -> io::Result<bool> {
        let thread = self.threads.at(tid)?;
        let is_cut_write = thread.slot.as_ref().is_some_and(|slot| slot.has_cut_write());
        if !is_cut_write || thread.tracee.registers()?.result() != -i64::from(libc::EFAULT) {
            return Ok(false);
        }
        let Some((resumed, slot)) = thread.resumed.take().zip(thread.slot.as_mut()) else { return Ok(false) };
        slot.saved_call = Some(SavedCall::without_outputs(resumed.rest));
        slot.reset(&thread.tracee)?;
        thread.state = State::Parked;
        self.send_signals(tid, Vec::new()).map(|()| true)
    }
}
