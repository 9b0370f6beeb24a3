//! Lets a blocked call keep its file when another thread closes or replaces the descriptor.
//!
//! A call that is made again would look the number up again. So the keeper keeps the file of a plain transfer, and can make the
//! rest of that itself (`trace::kept_file`). Any other call is shielded, at home, and the process stays until it ends.

use std::time::Duration;

use roam_abi::filter;
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use tokio::time::Instant;

use crate::process::Process;
use crate::process::moving::Recall;
use crate::process::thread::Thread;
use crate::trace::kept_file::KeptFile;
use crate::trace::servers;
use crate::trace::transfer::Transfer;

/// A thread that has not stopped by then is starved of a core, or has left its call and waits for a disk.
const PATIENCE: Duration = Duration::from_millis(500);

impl Process {
    /// For a thread that is about to make a call, at home or as a deputy's. If this says no, it has to ask again later.
    pub async fn may_close(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> bool {
        let Some(closed) = filter::closed_descriptors(nr, args) else { return true };
        let Some(closer) = self.threads.get(&tid).filter(|thread| self.threads.has_rivals(thread)) else { return true };
        // A deputy's calls are known, but at home each thread has to be looked at.
        let read = Transfer::new(&closer.tracee, libc::SYS_read as u64, [u64::from(*closed.start()), 0, 0, 0, 0, 0]);
        if closer.slot.is_none() && closed.start() == closed.end() && !read.may_block() {
            return true;
        }
        // One that is on its way to a stop does not show its call.
        let tracees = self.threads.values().map(|thread| thread.tracee.clone());
        self.await_stops(tracees.filter(Tracee::may_be_interrupted).collect()).await;
        self.await_resumed_calls(tid).await;
        let (group, may_keep) = (self.threads[&tid].group, self.filters.allow_keepers_calls());
        let (mut woken, mut may_close) = (Vec::new(), true);
        let rivals = self.threads.values_mut().filter(|thread| thread.group == group && thread.tracee.tid() != tid.0);
        for thread in rivals.filter(|thread| thread.kept_file.is_none() && !thread.tracee.is_shielded()) {
            let is_closed = |descriptor: i32| closed.contains(&(descriptor as u32));
            let Some(call) = thread.waiting_call().filter(|call| call.descriptor.is_some_and(is_closed)) else {
                continue;
            };
            let plain = call.plain.filter(|_| may_keep);
            thread.kept_file = plain.and_then(|call| KeptFile::of(&thread.tracee, group, call));
            if thread.kept_file.is_some() {
                // Left asleep, it could be woken and make its call again without any stop.
                if !thread.is_parked() && thread.tracee.interrupt().is_ok() {
                    woken.push(thread.tracee.clone());
                }
            } else if thread.slot.is_some() {
                let reason = "it closes a descriptor on which another of its threads waits".to_owned();
                (self.recall, may_close) = (Some(Recall { reason, native_call: Some(tid) }), false);
            } else if thread.tracee.is_stopped() {
                may_close &= !self.halting && !thread.tracee.has_status();
            } else {
                thread.orphaned_call = servers::blocked_call_with_arguments(&thread.tracee);
                thread.tracee.set_shielded(thread.orphaned_call.is_some());
            }
        }
        // One that has just been put back into its call may have yet to look the number up.
        self.await_stops(woken).await;
        may_close
    }

    /// Another thread that has just been put back into its call may have yet to get a core, and so to look its descriptor up.
    async fn await_resumed_calls(&self, closer: Pid) {
        let deadline = Instant::now() + PATIENCE;
        let is_on_its_way = |(tid, thread): (&Pid, &Thread)| {
            let is_resumed = *tid != closer && thread.slot.is_none() && thread.resumed.is_some();
            is_resumed
                && !thread.tracee.is_stopped()
                && Stat::of_thread(tid.0).is_ok_and(|stat| matches!(stat.state, 'R' | 't'))
        };
        while self.threads.iter().any(is_on_its_way) && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    async fn await_stops(&self, threads: Vec<Tracee>) {
        let deadline = Instant::now() + PATIENCE;
        while !threads.iter().all(Tracee::is_stopped) && self.wait_for_wakeup(Some(deadline)).await {}
    }
}
