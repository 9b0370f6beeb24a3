//! Jobs whose keepers and runners speak another protocol, and so cannot be asked. A job's processes are those that its keeper traces.

use std::collections::BTreeSet;
use std::fs;

use roam_os::procfs::Fields;
use roam_protocol::JobKey;
use roam_protocol::local::asks_to_end;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::spawn::{KEEPER_NAME, RUNNER_NAME, SPEC_VARIABLE};

/// Each finds the children that were born during the one before.
const MOST_SEARCHES: usize = 16;

/// Returns whether the job's keeper is among `orphans`.
pub fn signal_job(orphans: &[i32], job: u64, signal: i32) -> Result<bool, String> {
    let Some(&keeper) = orphans.iter().find(|&&pid| job_kept_by(pid) == Some(job)) else { return Ok(false) };
    let signal = Signal::from_named_raw(signal)
        .ok_or_else(|| format!("job {job} is from before an upgrade, so only `kill` can send it a real-time signal"))?;
    let (mut seen, mut outcome) = (BTreeSet::new(), Ok(true));
    for _ in 0..MOST_SEARCHES {
        let pids = find_processes(keeper, &mut seen);
        for &pid in &pids {
            if let Some(error) = signal_process(keeper, pid, signal).err().filter(|error| *error != Errno::SRCH) {
                outcome = Err(format!("signalling process {pid} of job {job}: {error}"));
            }
        }
        // After any other signal, a newborn may be a handler's.
        if pids.is_empty() || signal != Signal::KILL {
            break;
        }
    }
    outcome
}

/// Every version's spec has the job's number.
fn job_kept_by(pid: i32) -> Option<u64> {
    spec_of(pid, KEEPER_NAME)?["job"].as_u64()
}

/// Every version's spec has the job's key. `None` unless the process is a runner.
pub fn job_run_by(pid: i32) -> Option<JobKey> {
    serde_json::from_value(spec_of(pid, RUNNER_NAME)?.get("key")?.clone()).ok()
}

fn spec_of(pid: i32, name: &str) -> Option<serde_json::Value> {
    fs::read_to_string(format!("/proc/{pid}/comm")).ok().filter(|own| own.trim_end() == name)?;
    let variables = fs::read(format!("/proc/{pid}/environ")).ok()?;
    let prefix = format!("{SPEC_VARIABLE}=");
    let spec = variables.split(|byte| *byte == 0).find_map(|variable| variable.strip_prefix(prefix.as_bytes()))?;
    serde_json::from_slice(spec).ok()
}

fn find_processes(keeper: i32, seen: &mut BTreeSet<i32>) -> Vec<i32> {
    let search = || Vec::from_iter(ids_in("/proc").filter(|&pid| seen.insert(pid) && traces(keeper, pid)));
    std::iter::repeat_with(search).take(MOST_SEARCHES).take_while(|found| !found.is_empty()).flatten().collect()
}

fn signal_process(keeper: i32, pid: i32, signal: Signal) -> Result<(), Errno> {
    let process = pidfd_open(Pid::from_raw(pid).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    // Another process may have got the PID since the search.
    if traces(keeper, pid) {
        pidfd_send_signal(&process, signal)?;
        // Only its tracer could tell whether a signal has stopped it.
        if asks_to_end(signal.as_raw()) {
            pidfd_send_signal(&process, Signal::CONT)?;
        }
    }
    Ok(())
}

/// A first thread that has ended is let go, and then the next one tells.
fn traces(keeper: i32, pid: i32) -> bool {
    let field = |tid, key| Fields::of(tid, "status").map_or(0, |status| status.number(key, 10) as i32);
    ids_in(&format!("/proc/{pid}/task")).take(2).any(|tid| field(field(tid, "TracerPid"), "Tgid") == keeper)
}

fn ids_in(folder: &str) -> impl Iterator<Item = i32> {
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}
