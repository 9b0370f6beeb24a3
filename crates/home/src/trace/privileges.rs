//! Which processes may be traced for a user, and which may leave home. The kernel checks all else: see `roam_os::credentials`.
//!
//! Whoever is the job's user can write to the segment from which deputies take their code and calls, and a host can have
//! a deputy do anything. So a process may leave only if that user could have traced it anyway.

use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::ensure;
use roam_os::procfs::{Fields, Stat};
use roam_protocol::Pid;

const ROOT: u32 = 0;

/// Whether `pid` may be the first process of a job of `uid`'s. The daemon knows only who once connected to it: that
/// process may since have run a set-uid program, or have ended and left its PID to a stranger.
pub fn check_first(Pid(pid): Pid, uid: u32) -> anyhow::Result<()> {
    let status = Fields::of(pid, "status")?;
    let uids = uids(&status);
    ensure!(uids.get(1) == Some(&uid), "process {pid} is not of the user who asked");
    // The kernel lets set-uid programs take effect under a tracer that is root. This flag is inherited, and for good.
    let is_bound = status.number("NoNewPrivs", 10) == 1;
    // But it is each thread's own.
    let is_alone = status.number("Threads", 10) == 1;
    ensure!(
        uid == ROOT || is_alone,
        "process {pid} has other threads, which could gain privileges; does /etc/ld.so.preload start them?"
    );
    ensure!(uid == ROOT || is_bound && uids == [uid; 4], "process {pid} has privileges, or could gain them");
    Ok(())
}

/// Whether a thread has no more rights and no more secrets than the job's user. An error completes "it stays because".
pub fn check(Pid(tid): Pid, uid: u32) -> anyhow::Result<()> {
    check_status(tid, &Fields::of(tid, "status")?, uid)
}

fn check_status(tid: i32, status: &Fields, uid: u32) -> anyhow::Result<()> {
    ensure!(uids(status) == [uid; 4], "it runs as another user than its job");
    if uid != ROOT {
        ensure!(status.number("CapPrm", 16) == 0, "it has capabilities");
        // The kernel gives these files to root if the process has asked for that, or its program cannot be read.
        let is_dumpable = fs::metadata(format!("/proc/{tid}/status"))?.uid() == uid;
        ensure!(is_dumpable, "it hides its memory from its user");
    }
    Ok(())
}

/// For a process all of whose known threads are parked.
pub fn check_all(tids: &[Pid], uid: u32) -> anyhow::Result<()> {
    let mut threads = 0;
    for tid in tids {
        let status = Fields::of(tid.0, "status")?;
        threads = threads.max(status.number("Threads", 10));
        check_status(tid.0, &status, uid)?;
    }
    if threads > tids.len() as u64 { check_untraced(tids, threads, uid) } else { Ok(()) }
}

/// Those that work for an io_uring run none of the program's code, but have rights of their own.
fn check_untraced(traced: &[Pid], threads: u64, uid: u32) -> anyhow::Result<()> {
    const FLAGS: usize = 9;
    const PF_IO_WORKER: u64 = 0x10;
    let entries = fs::read_dir(format!("/proc/{}/task", traced[0]))?.flatten();
    let all = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let workers =
        Vec::from_iter(all.filter(|tid| Stat::of_thread(*tid).is_ok_and(|it| it.field(FLAGS) & PF_IO_WORKER != 0)));
    ensure!(threads <= (traced.len() + workers.len()) as u64, "it has a thread that cannot be traced");
    workers.into_iter().try_for_each(|tid| check(Pid(tid), uid))
}

/// Whether the call can turn a thread that passes [`check`] into one that does not.
pub fn may_change(nr: u64, args: &[u64; 6]) -> bool {
    use libc::{SYS_prctl, SYS_setfsuid, SYS_setresuid, SYS_setreuid, SYS_setuid};
    [SYS_setuid, SYS_setreuid, SYS_setresuid, SYS_setfsuid].contains(&(nr as i64))
        || nr as i64 == SYS_prctl && args[0] as i32 == libc::PR_SET_DUMPABLE
}

/// Real, effective, saved, and for files.
fn uids(status: &Fields) -> Vec<u32> {
    status.words("Uid").filter_map(|word| word.parse().ok()).collect()
}
