//! Keeps a confined job from setting the priority or the CPUs of its user's other processes, for which Landlock has no rule.

use std::io;

use roam_abi::cpu::Registers;
use roam_abi::filter;
use roam_os::procfs::Stat;
use roam_os::task::Task;
use roam_protocol::Pid;

use crate::process::Process;
use crate::trace::views;

impl Process {
    /// For a thread that is entering a watched call.
    pub fn guard_others_priority(&mut self, tid: Pid, call: Registers) -> io::Result<()> {
        let target = filter::scheduled_argument(call.orig_rax).map_or(0, |index| call.args()[index] as i32);
        if target <= 0 || !self.job.spec.options.is_confined() || has_own_pids(tid) {
            return Ok(());
        }
        let is_vfork_child =
            |pid| self.job.processes.all().iter().any(|parent| parent.facts.borrow().vfork_children.contains(&pid));
        let errno = match views::process_of(Pid(target)) {
            Some(pid) if self.job.record(pid).is_some() || is_vfork_child(pid) => return Ok(()),
            // A child that has just ended has no record any more.
            _ => match Stat::of_thread(target) {
                Ok(stat) if stat.state == 'Z' => return Ok(()),
                Ok(_) => libc::EPERM,
                Err(_) => libc::ESRCH,
            },
        };
        self.thread(tid)?.tracee.set_registers(Registers { rax: -i64::from(errno) as u64, ..call.outside_call() })
    }
}

/// In a PID namespace that the job has made, it can name none but its own processes.
fn has_own_pids(tid: Pid) -> bool {
    let theirs = Task::of(tid.0).and_then(|task| task.read_link("ns/pid"));
    theirs.is_ok_and(|theirs| std::fs::read_link("/proc/self/ns/pid").is_ok_and(|ours| ours != theirs))
}
