//! The moments at which every thread of a body waits, for home or for another thread.
//!
//! A worker may have finished long before a sleep or an alarm ends. CPU time cannot show that: on a slower host, a replay that
//! has computed as much would give the signal to a worker that is not done. So it has to come to rest there too.

use roam_os::procfs::{self, Stat};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;

use super::Log;
use super::computing::cpu_ns;
use crate::body::Body;
use crate::body::calls::futex;

impl Body {
    /// Logs that the body is at rest, if it is. To be called before it is given something, by the timeout of `woken` or else by home.
    pub(in crate::body) fn note_rest(&mut self, woken: Option<Pid>) {
        let Log::Kept(kept) = &mut self.log else { return };
        let free = self.threads.iter().filter(|(tid, thread)| Some(**tid) != woken && !thread.is_held());
        let mut free = free.map(|(_, thread)| thread.tracee()).peekable();
        // Those that wait for home have their calls in the log.
        if free.peek().is_some() {
            kept.add_rest(|leader| are_at_rest(leader, free));
        }
    }
}

/// The threads cannot be looked at all at once, so none may have run meanwhile.
pub(super) fn are_at_rest<'a>(leader: &Tracee, threads: impl IntoIterator<Item = &'a Tracee>) -> bool {
    let before_ns = cpu_ns(leader);
    threads.into_iter().all(|thread| sleeps_on_futex(thread).unwrap_or(false)) && cpu_ns(leader) == before_ns
}

/// One that sleeps in any other call is about to be answered by the runner.
fn sleeps_on_futex(thread: &Tracee) -> Option<bool> {
    let tid = thread.live_tid().ok()?;
    (Stat::of_thread(tid).ok()?.state == 'S').then_some(())?;
    let call = procfs::read(tid, "syscall").ok()?;
    let mut words = call.split(' ');
    let nr = words.next()?.parse().ok()?;
    let operation = u64::from_str_radix(words.nth(1)?.strip_prefix("0x")?, 16).ok()?;
    Some(futex::is_wait(nr, &[0, operation, 0, 0, 0, 0]))
}
