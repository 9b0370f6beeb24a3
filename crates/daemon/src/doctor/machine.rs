//! The checks of this machine alone.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use roam_os::cgroup::Cgroup;
use roam_os::procfs::meminfo;
use rustix::fs::StatVfsMountFlags;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Findings, Verdict};
use crate::kernel::{self, Need};
use crate::{Settings, owner, systemd, trouble};

/// With less, the cache takes nothing on a disk of the usual size.
const CACHE_BYTES: u64 = 1 << 30;
/// About what a small program and its libraries take.
const PROGRAM_BYTES: u64 = 8 << 20;
const NOBODY: u32 = 65534;

pub fn kernel(found: &mut Findings) {
    let features = kernel::features();
    if features.iter().all(|feature| feature.is_present || feature.need == Need::Wanted) {
        found.ok(format!("Linux {} has all that roam needs", kernel::release()));
    }
    for feature in features.iter().filter(|feature| !feature.is_present) {
        let verdict = if feature.need == Need::Wanted { Verdict::Warning } else { Verdict::Failure };
        found.add(verdict, format!("it lacks {}, so {}; {}", feature.name, feature.effect, feature.remedy));
    }
}

pub fn cgroups(found: &mut Findings, settings: &Settings) {
    let own = match Cgroup::own() {
        Ok(own) => own,
        Err(error) => return found.fail(error.to_string()),
    };
    if rustix::process::geteuid().is_root()
        && let Some((_, mount)) =
            own.folders().find(|(_, mount)| rustix::fs::access(*mount, rustix::fs::Access::WRITE_OK).is_err())
    {
        found.fail(format!("{} is read-only, so guests can have no cgroup; mount it for writing", mount.display()));
    }
    for (name, effect) in [("cpu", "compete for the CPU"), ("memory", "take all memory"), ("pids", "take all PIDs")] {
        if !own.offers(name) {
            found.warn(format!(
                "with no {name} controller guests can {effect}; mount it, or boot with cgroup_enable={name}"
            ));
        }
    }
    let guests = settings.guests_cgroup();
    if guests.is_relative() && systemd::is_running() {
        found.warn("below the daemon's cgroup guests do not yield to users; set guests_cgroup = \"/roam-guests\"");
    } else if guests.is_absolute() && own.child(&guests).is_idle() == Some(false) {
        found.warn(format!("{} has lost its idle priority; restart the daemon", guests.display()));
    }
    found.or_ok(format!("{}, with the cpu, memory and pids controllers", own.versions()));
}

pub fn disks(found: &mut Findings, settings: &Settings) {
    let is_short = |folder: &Path, bytes| trouble::free_bytes(folder).is_ok_and(|free| free < bytes);
    for (folder, effect) in
        [(settings.identity(), "no revocation can be kept"), (settings.state(), "jobs may not start")]
    {
        let existing = folder.ancestors().find(|path| path.exists()).unwrap_or(&folder);
        if rustix::fs::access(existing, rustix::fs::Access::WRITE_OK) == Err(rustix::io::Errno::ROFS) {
            found.fail(format!("{} is read-only, so {effect}; make it writable", folder.display()));
        } else if is_short(&folder, 1 << 20) {
            found.fail(format!("the disk with {} is full, so {effect}; free some space", folder.display()));
        }
    }
    cache(found, &settings.cache());
    found.or_ok("there is room for the identity, the state and the cache");
}

fn cache(found: &mut Findings, folder: &Path) {
    let (existing, name) = (folder.ancestors().find(|path| path.exists()).unwrap_or(folder), folder.display());
    let Ok(disk) = rustix::fs::statvfs(existing) else { return };
    let free_bytes = disk.f_bavail * disk.f_frsize;
    let faults = [
        (!existing.is_dir(), "is not a folder", "remove it"),
        (disk.f_flag.contains(StatVfsMountFlags::NOEXEC), "is mounted with noexec", "mount it without"),
        (disk.f_flag.contains(StatVfsMountFlags::RDONLY), "is read-only", "make it writable"),
        // Some file systems do not count their inodes.
        (free_bytes < PROGRAM_BYTES || disk.f_files > 0 && disk.f_favail == 0, "is full", "free some space"),
    ];
    if let Some((_, fault, remedy)) = faults.iter().find(|(is_present, ..)| *is_present) {
        found.fail(format!("{name} {fault}, so it cannot hold guests' programs; {remedy}, or set `cache`"));
    } else if free_bytes < CACHE_BYTES {
        found.warn(format!("under 1 GB is free for {name}, so guests may be refused; free some, or set `cache`"));
    }
}

pub fn swap(found: &mut Findings) {
    match meminfo("SwapTotal:") >> 20 {
        0 => found
            .warn("there is none, so a job that fills this machine is killed, not slowed; add some if jobs start here"),
        megabytes => found.ok(format!("there are {megabytes} MB")),
    }
}

/// It is tried as an ordinary user, to whom kernels allow less than to root.
pub fn confinement(found: &mut Findings, settings: &Settings) {
    let answers = crate::disk::look_at(&settings.confine, |folder| folder.is_absolute() && !folder.exists());
    for folder in &settings.confine {
        let name = folder.display();
        match answers.iter().find(|(it, _)| *it == folder) {
            Some((_, false)) => {}
            Some((_, true)) => {
                found.fail(format!("{name} does not exist, so jobs do not start; make it, or change `confine`"))
            }
            None => found
                .fail(format!("{name} does not answer, so jobs do not start; see to its server, or change `confine`")),
        }
    }
    let mut trial = Command::new("/proc/self/exe");
    if rustix::process::geteuid().is_root() {
        trial.uid(NOBODY).gid(NOBODY);
    }
    let obstacle = match trial.arg("try-confinement").current_dir("/usr").output() {
        Ok(output) if output.status.success() => return found.or_ok("users can confine their jobs"),
        Ok(output) => String::from_utf8_lossy(&output.stderr).trim().trim_start_matches("roam: ").to_owned(),
        Err(error) => return found.warn(format!("it could not be tried: {error}")),
    };
    let restriction = std::fs::read_to_string("/proc/sys/kernel/apparmor_restrict_unprivileged_userns");
    let remedy = match restriction.is_ok_and(|value| value.trim() == "1") && !obstacle.contains("Landlock") {
        true => "copy /usr/share/roam/apparmor/roam to /etc/apparmor.d and reload AppArmor",
        false => "use Linux 6.12 or later, with user namespaces for everyone",
    };
    if settings.confine.is_empty() {
        found.warn(format!("`roam run --confine` fails here: {obstacle}; {remedy}"));
    } else {
        found.fail(format!("`confine` keeps jobs from starting: {obstacle}; take it out, or {remedy}"));
    }
}

pub async fn owner(found: &mut Findings, settings: &Settings) {
    match owner::someone_present(settings.yield_to.unwrap_or_default()).await {
        Ok(Some(reason)) => found.ok(format!("guests must yield now, since {reason}")),
        Ok(None) => {}
        Err(_) if settings.yield_to.is_none() => {}
        Err(error) => found.warn(format!("`yield_to` has no effect: {error:#}; start systemd-logind, or leave it out")),
    }
}

pub async fn ports(found: &mut Findings, settings: &Settings, daemon_runs: bool) {
    let address = settings.listening_address();
    for (transport, bound) in
        [("TCP", TcpListener::bind(address).map(drop)), ("UDP", UdpSocket::bind(address).map(drop))]
    {
        match bound {
            Err(error) if !daemon_runs => found.fail(trouble::listening(transport, address, "port", &error)),
            Ok(()) if daemon_runs => found.warn(format!("the daemon is not on {transport} {address} yet; restart it")),
            _ => {}
        }
    }
    let first_open = std::fs::read_to_string("/proc/sys/net/ipv4/ip_unprivileged_port_start").unwrap_or_default();
    if let Some(first_open) = first_open.trim().parse().ok().filter(|first| address.port() >= *first) {
        found.warn(format!(
            "any user can take port {} while the daemon is stopped; set a `port` below net.ipv4.ip_unprivileged_port_start, which is {first_open}",
            address.port()
        ));
    }
    if let Some(metrics) = settings.metrics() {
        match TcpListener::bind(metrics) {
            Ok(_) if daemon_runs => found.warn(format!("there are no metrics at {metrics}; restart the daemon")),
            Err(error) if !serves_metrics(metrics).await => {
                found.warn(trouble::listening("TCP", metrics, "metrics", &error))
            }
            _ => {}
        }
    }
    found.or_ok(format!("TCP and UDP {} are {}", address.port(), if daemon_runs { "the daemon's" } else { "free" }));
}

async fn serves_metrics(address: SocketAddr) -> bool {
    let fetch = async {
        let (mut socket, mut page) = (TcpStream::connect(address).await.ok()?, String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
        socket.take(1 << 20).read_to_string(&mut page).await.ok().map(|_| page.contains("\nroam_info{"))
    };
    tokio::time::timeout(Duration::from_secs(5), fetch).await == Ok(Some(true))
}
