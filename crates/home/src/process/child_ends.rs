//! What a parent's signals owe to the ends of its children.

use std::collections::VecDeque;
use std::sync::Arc;

use roam_os::locked::Locked;
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;

/// A SIGCHLD names the first child that has ended since the last was taken. This many may end meanwhile.
const REMEMBERED_CHILDREN: usize = 1024;
const EXIT_SIGNAL_FIELD: usize = 38;

/// Takes SIGKILL or SIGSTOP out of the low byte of a `clone`'s flags. Linux would send a threaded child's exit signal to its tracer
/// too, which can ignore any other. So the keeper sends these itself.
pub fn withhold_exit_signal(flags: &mut u64) -> Option<i32> {
    let signal = (*flags & libc::CSIGNAL as u64) as i32;
    matches!(signal, libc::SIGKILL | libc::SIGSTOP).then(|| *flags &= !(libc::CSIGNAL as u64)).map(|()| signal)
}

/// A process's children share this with it, because a child's exit signal is sent at the instant at which the keeper reaps it.
#[derive(Default)]
pub struct ChildEnds {
    /// A parent that has run another program since the birth gets SIGCHLD, whatever the child's exit signal.
    execs: Locked<u64>,
    /// Each with the thread that made it. The latest is first.
    ended: Locked<VecDeque<(Pid, Pid)>>,
}

impl ChildEnds {
    pub fn expect_death_of(self: &Arc<Self>, child: &Tracee, forker: Tracee, withheld: Option<(Tracee, i32)>) {
        let (ends, execs, tid) = (self.clone(), self.execs.get(), child.tid());
        child.before_reaping(move || {
            // An exec of its own, or a new parent, has made that SIGCHLD.
            let has_none = || Stat::of_thread(tid).is_ok_and(|stat| stat.field(EXIT_SIGNAL_FIELD) == 0);
            if let Some((parent, signal)) = withheld.filter(|_| ends.execs.get() == execs && has_none()) {
                let _ = parent.signal_process(signal);
            }
            let mut ended = ends.ended.borrow_mut();
            ended.truncate(REMEMBERED_CHILDREN - 1);
            ended.push_front((Pid(tid), Pid(forker.tid())));
        });
    }

    /// The thread that made this child, which has just ended.
    pub fn forker_of(&self, child: Pid) -> Option<Pid> {
        self.ended.borrow().iter().find(|(pid, _)| *pid == child).map(|(_, forker)| *forker)
    }

    /// Its children are still there after an exec.
    pub fn forget_program(&self) {
        self.execs.update(|execs| execs + 1);
    }
}
