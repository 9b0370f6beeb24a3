//! A process's signalfds, and what it has read from one.

use std::io;
use std::mem::offset_of;

use libc::signalfd_siginfo;
use roam_os::procfs::TICK_NS;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::usage::Usage;

use super::details;
use super::transfer::Transfer;

const RECORD_BYTES: usize = size_of::<signalfd_siginfo>();

pub fn is_behind(thread: &Tracee, descriptor: i32) -> bool {
    let target = thread.task().and_then(|task| task.read_link(&format!("fd/{descriptor}")));
    target.is_ok_and(|target| target.as_os_str() == "anon_inode:[signalfd]")
}

/// Adds to each SIGCHLD among the `len` bytes that have been read what its child has used `away`, and has CPU timers' signals
/// come from the kernel. A child may have been killed in place of its `true_signal`.
pub fn amend(
    read: Transfer,
    len: u64,
    away: impl Fn(Pid) -> Usage,
    true_signal: impl Fn(Pid) -> Option<i32>,
) -> io::Result<()> {
    let mut received = read.received(len)?;
    for record in received.iter_mut().flat_map(|bytes| bytes.as_chunks_mut::<RECORD_BYTES>().0) {
        let number = |offset: usize| i32::from_ne_bytes(record.as_chunks().0[offset / 4]);
        let (signal, sender) =
            (number(offset_of!(signalfd_siginfo, ssi_signo)), number(offset_of!(signalfd_siginfo, ssi_pid)));
        let code = number(offset_of!(signalfd_siginfo, ssi_code));
        if signal == libc::SIGCHLD && (libc::CLD_EXITED..=libc::CLD_CONTINUED).contains(&code) {
            let status = offset_of!(signalfd_siginfo, ssi_status);
            let is_killed = (code, number(status)) == (libc::CLD_KILLED, libc::SIGKILL);
            if let Some(signal) = true_signal(Pid(sender)).filter(|_| is_killed) {
                record.as_chunks_mut().0[status / 4] = signal.to_ne_bytes();
            }
            let Usage { user_ns, system_ns, .. } = away(Pid(sender));
            let times = &mut record.as_chunks_mut().0[offset_of!(signalfd_siginfo, ssi_utime) / 8..];
            for (ticks, ns) in times.iter_mut().zip([user_ns, system_ns]) {
                *ticks = u64::from_ne_bytes(*ticks).wrapping_add(ns / TICK_NS).to_ne_bytes();
            }
        } else if details::stands_for_kernel(signal, code, sender) {
            record[offset_of!(signalfd_siginfo, ssi_code)..].fill(0);
            record.as_chunks_mut().0[offset_of!(signalfd_siginfo, ssi_code) / 4] = libc::SI_KERNEL.to_ne_bytes();
        }
    }
    read.take_over(len, &received);
    Ok(())
}
