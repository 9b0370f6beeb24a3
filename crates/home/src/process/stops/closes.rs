//! Lets a blocked transfer keep its file when another thread closes or replaces the descriptor. See `trace::kept_file`.

use std::time::Duration;

use roam_abi::filter;
use roam_protocol::Pid;
use tokio::time::Instant;

use crate::process::Process;
use crate::trace::kept_file::KeptFile;
use crate::trace::transfer::Transfer;

/// A thread that has not stopped by then is starved of a core, or has left its call and waits for a disk.
const PATIENCE: Duration = Duration::from_millis(500);

impl Process {
    /// For a thread that is about to make a call, at home or as a deputy's.
    pub async fn before_close(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) {
        let Some(closed) = filter::closed_descriptors(nr, args) else { return };
        let Some(closer) = self.threads.get(&tid).filter(|thread| self.threads.has_rivals(thread)) else { return };
        // A deputy's calls are known, but at home each thread has to be looked at.
        let read = Transfer::new(&closer.tracee, libc::SYS_read as u64, [u64::from(*closed.start()), 0, 0, 0, 0, 0]);
        let is_harmless = closer.slot.is_none() && closed.start() == closed.end() && !read.may_block();
        if is_harmless || !self.filters.allow_keepers_calls() {
            return;
        }
        let (group, mut woken) = (closer.group, Vec::new());
        let rivals = self.threads.values_mut().filter(|thread| thread.group == group && thread.tracee.tid() != tid.0);
        for thread in rivals.filter(|thread| thread.kept_file.is_none()) {
            let call = thread.plain_transfer().filter(|call| closed.contains(&(call.descriptor as u32)));
            thread.kept_file = call.and_then(|call| KeptFile::of(&thread.tracee, group, call));
            // Left asleep, it could be woken and make its call again without any stop.
            if thread.kept_file.is_some() && !thread.is_parked() && thread.tracee.interrupt().is_ok() {
                woken.push(thread.tracee.clone());
            }
        }
        // One that has just been put back into its call may have yet to look the number up.
        let deadline = Instant::now() + PATIENCE;
        while !woken.iter().all(|thread| thread.is_stopped()) && self.wait_for_wakeup(Some(deadline)).await {}
    }
}
