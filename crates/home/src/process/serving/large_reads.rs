//! A large read is begun only when its job's budget has room for the reply, and keeps that until the reply has left.

use std::time::Duration;

use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{EmptyBuffer, LARGE_CALL_BYTES, Request};
use tokio::sync::oneshot;

use crate::process::Process;
use crate::record::Mail;
use crate::trace::transfer::Transfer;

/// A read that takes longer than this has a server that hangs, and must not hold up the others.
const PATIENCE: Duration = Duration::from_secs(5);

impl Process {
    /// Asks for the room that the thread's new call needs, if any.
    pub fn ask_for_room(&mut self, tid: Pid, request: &Request) -> anyhow::Result<()> {
        let (bytes, body) = (reply_bytes(&self.thread(tid)?.tracee, request), self.record.live());
        let room = body.filter(|_| bytes > LARGE_CALL_BYTES).map(|body| {
            let (record, host, (grant, granted)) = (self.record.clone(), body.host.clone(), oneshot::channel());
            tokio::task::spawn_local(async move { granted.await.map(|()| record.post(Mail::Room(tid))) });
            let tenure = async {
                let _ = grant.send(());
                tokio::time::sleep(PATIENCE).await
            };
            body.host.reply_budget.ask(bytes, tenure, async move { host.flushed().await })
        });
        self.threads.slot(tid)?.room = room;
        Ok(())
    }

    /// A call that cannot begin, because its thread is stopped or held, gives its room up and asks again later.
    /// Otherwise each would have had its turn by then, and all would begin at once.
    pub fn review_room(&mut self, tid: Pid) -> anyhow::Result<()> {
        let is_stopped = self.record.is_held_here() || self.thread(tid)?.tracee.is_job_stopped();
        let Some(slot) = &mut self.thread(tid)?.slot else { return Ok(()) };
        if is_stopped && slot.waiting.is_some() {
            slot.room = None;
        } else if let Some(call) = slot.waiting.take_if(|_| slot.room.is_none()) {
            self.ask_for_room(tid, &call.request)?;
            self.threads.slot(tid)?.waiting = Some(call);
        }
        Ok(())
    }

    pub async fn on_room(&mut self, tid: Pid) -> anyhow::Result<()> {
        match self.threads.get(&tid).filter(|thread| thread.slot.as_ref().is_some_and(|slot| slot.waiting.is_some())) {
            Some(thread) if thread.is_parked() => self.release(tid).await,
            Some(thread) => Ok(thread.tracee.interrupt()?),
            None => Ok(()),
        }
    }

    /// What a call for which a process comes home will add to it. Many programs offer far more room than their input takes.
    pub fn bytes_to_fill(&self, thread: &Tracee, request: &Request) -> u64 {
        let Request::GoHome { buffer: Some(EmptyBuffer { nr, descriptor, bytes }), .. } = *request else { return 0 };
        match nr as i64 {
            libc::SYS_mlock | libc::SYS_mlock2 if !self.may_lock(thread, bytes) => 0,
            libc::SYS_fallocate | libc::SYS_mlock | libc::SYS_mlock2 => bytes,
            _ => bytes.min(Transfer::new(thread, nr, [descriptor, 0, 0, 0, 0, 0]).bytes_at_hand()),
        }
    }
}

fn reply_bytes(thread: &Tracee, request: &Request) -> u64 {
    match request {
        Request::Packet(packet) if packet.size() > LARGE_CALL_BYTES => {
            packet.size().min(Transfer::new(thread, packet.nr(), *packet.args()).bytes_at_hand())
        }
        _ => 0,
    }
}
