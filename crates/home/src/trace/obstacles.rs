//! What keeps a process at home: state that a body could not have exactly. Each error completes "it stays because".

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{bail, ensure};
use roam_os::maps::{Index, Region};
use roam_os::procfs::{self, Fields, Stat};
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::local::KeeperSpec;
use roam_stub::layout::ZONE;

use super::containers;
use super::pipes;
use super::portals::RING;
use super::views::ProcFile;

const NAMESPACES: [(&str, &str); 4] =
    [("pid", "PIDs"), ("pid_for_children", "PIDs"), ("time", "clocks"), ("ipc", "System V objects")];
const MAPPING_FLAGS: [(&str, &str); 6] = [
    ("io", "it maps a device"),
    ("pf", "it maps a device"),
    ("ht", "it maps reserved huge pages"),
    ("ss", "it has a shadow stack"),
    ("sl", "it has sealed memory"),
    ("um", "it handles its own page faults"),
];
/// The flags of a personality that act on new mappings. An exec keeps them, and a body has none.
const LAYOUTS: i32 = libc::ADDR_NO_RANDOMIZE | libc::ADDR_COMPAT_LAYOUT | libc::READ_IMPLIES_EXEC;

/// Once so many looks in a row have found no obstacle, the job's next process is taken to have none either.
const CONVINCING_STREAK: u64 = 64;

static STREAK: AtomicU64 = AtomicU64::new(0);

/// A return locks its pages anew, under the limit that it has then.
fn locked_memory(pid: Pid) -> anyhow::Result<()> {
    let status = roam_os::procfs::Fields::of(pid.0, "status")?;
    let locked_bytes = status.number("VmLck", 10) << 10;
    if locked_bytes > 0 && status.number("CapEff", 16) & rustix::thread::CapabilitySet::IPC_LOCK.bits() == 0 {
        let [limit] = roam_os::procfs::limits(pid.0, [libc::RLIMIT_MEMLOCK])?;
        ensure!(locked_bytes <= limit.soft, "it has more memory locked than its limit now allows");
    }
    Ok(())
}

/// Spares a move that would be refused. The move itself looks again, and one that is held loses nothing by the attempt.
pub fn foresee(pid: Pid, is_held: bool, job: &KeeperSpec) -> anyhow::Result<()> {
    if is_held && STREAK.load(Relaxed) >= CONVINCING_STREAK {
        Ok(())
    } else {
        at_a_glance(pid, job, pipes::FEW).map(drop)
    }
}

/// Descriptors that have been looked at.
pub struct Seen {
    pub descriptors: Vec<i32>,
    /// The [portals](super::portals) among them, which take a closer look.
    pub portals: Vec<i32>,
}

/// What can be seen without stopping the process, and in so many of its descriptors.
pub fn at_a_glance(pid: Pid, job: &KeeperSpec, descriptors: usize) -> anyhow::Result<Seen> {
    locked_memory(pid)?;
    look(pid, job, descriptors).inspect(|_| _ = STREAK.fetch_add(1, Relaxed)).inspect_err(|_| STREAK.store(0, Relaxed))
}

fn look(Pid(pid): Pid, job: &KeeperSpec, descriptors: usize) -> anyhow::Result<Seen> {
    let task = Task::of(pid)?;
    ensure!(Index::open(pid)?.at(ZONE.start).is_none_or(|region| region.range.start == ZONE.start), ZONE_TAKEN);
    ensure!(Stat::of_thread(pid)?.state != 'Z', "its first thread has ended");
    for (kind, name) in NAMESPACES {
        // A confined job has that one from its start.
        let is_jobs = kind == "ipc" && job.options.is_confined();
        ensure!(is_jobs || !containers::has_own_namespace(&task, kind), "it is in a namespace of its own for {name}");
    }
    containers::check(&task, job.options.is_confined())?;
    let personality = i32::from_str_radix(str::from_utf8(&task.read_as_itself("personality", 16)?)?.trim(), 16)?;
    ensure!(personality & LAYOUTS == 0, "its personality changes how the kernel lays out its memory");
    let timers = Fields::of(pid, "timers")?;
    ensure!(
        !timers.all("ClockID").any(|id| id.starts_with('-') || id == "2" || id == "3"),
        "it has a timer on a CPU clock"
    );
    let descriptors = Vec::from_iter(task.descriptors()?.take(descriptors));
    Ok(Seen { portals: portals_among(Pid(pid), &task, &descriptors)?, descriptors })
}

/// Fails for a descriptor that is an obstacle.
pub fn portals_among(pid: Pid, task: &Task, descriptors: &[i32]) -> anyhow::Result<Vec<i32>> {
    let portal = |number| leads_into(pid, task, number).map(|owner| owner.and(Some(number))).transpose();
    descriptors.iter().copied().filter_map(portal).collect()
}

pub const ZONE_TAKEN: &str = "it uses the addresses that roam needs";

/// For one that it may not have had at its departure. `task` is one of the process's threads.
pub fn descriptor(pid: Pid, task: &Task, number: i32) -> anyhow::Result<()> {
    ensure!(leads_into(pid, task, number)? != Some(pid), "it is reading /proc/{pid}/mem");
    Ok(())
}

/// The process whose memory this descriptor reaches, if it is a portal. Fails for one that is an obstacle even while it is not used.
fn leads_into(pid: Pid, task: &Task, number: i32) -> anyhow::Result<Option<Pid>> {
    let target = task.read_link(&format!("fd/{number}")).unwrap_or_default();
    if let Some(file) = ProcFile::at(target.clone()).filter(|file| file.view.is_none()) {
        ensure!(file.pid != pid || target.ends_with("mem"), "it is reading {}", target.display());
        return Ok(target.ends_with("mem").then_some(file.pid));
    }
    let kind = target.to_str().and_then(|target| target.strip_prefix("anon_inode:"));
    if let Some(kind @ ("[userfaultfd]" | "[perf_event]" | "kvm-vm")) = kind {
        bail!("it has a descriptor for {}", kind.trim_matches(['[', ']']));
    } else if kind == Some("[eventpoll]") {
        let is_exclusive = is_exclusive_set(task.tid(), number)?;
        ensure!(!is_exclusive, "it is an exclusive waiter, whose events would wake another during a move");
    }
    Ok((target.as_os_str() == RING).then_some(pid))
}

/// Whether the descriptor is an epoll set with an `EPOLLEXCLUSIVE` member.
pub fn is_exclusive_set(tid: i32, number: i32) -> std::io::Result<bool> {
    let info = procfs::read(tid, &format!("fdinfo/{number}"))?;
    let events = |line: &str| u32::from_str_radix(line.split_once("events:")?.1.split_whitespace().next()?, 16).ok();
    Ok(info.lines().filter_map(events).any(|events| events & libc::EPOLLEXCLUSIVE as u32 != 0))
}

pub fn mapping(region: &Region) -> anyhow::Result<()> {
    match MAPPING_FLAGS.iter().find(|(flag, _)| region.has_flag(flag)) {
        // Older kernels map a ring as they do a device.
        Some((_, reason)) if region.name != RING || region.has_flag("sl") => bail!(*reason),
        _ => Ok(()),
    }
}
