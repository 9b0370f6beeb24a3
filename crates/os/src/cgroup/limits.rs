//! What a cgroup may use, and what it has used. Every figure includes its descendants.

use std::io::{self, ErrorKind};
use std::time::Duration;

use super::{Cgroup, Controller, Folder, Version, failed, read};

pub const MOST_WEIGHT: u32 = 10_000;
const PERIOD_US: f64 = 100_000.0;
/// The kernel refuses a shorter quota.
const LEAST_QUOTA_US: f64 = 1_000.0;
/// v1 shows "no limit" as a number above this.
const UNLIMITED_BYTES: u64 = 1 << 62;

impl Cgroup {
    pub fn set_cores(&self, cores: &[usize]) -> io::Result<()> {
        self.folder(Controller::Cpuset)?.write("cpuset.cpus", format_cores(cores))
    }

    /// The cores on which its processes can run.
    pub fn cores(&self) -> io::Result<Vec<usize>> {
        let folder = self.folder(Controller::Cpuset)?;
        Ok(parse_cores(&folder.read(folder.pick("cpuset.effective_cpus", "cpuset.cpus.effective"))?))
    }

    /// Caps its CPU time at `share` of one core.
    pub fn set_cpu_share(&self, share: f64) -> io::Result<()> {
        let folder = self.folder(Controller::Cpu)?;
        let period = PERIOD_US.max(LEAST_QUOTA_US / share).ceil();
        let quota = (period * share).ceil();
        match folder.version {
            Version::V1 => folder.write("cpu.cfs_period_us", period).and(folder.write("cpu.cfs_quota_us", quota)),
            Version::V2 => folder.write("cpu.max", format!("{quota} {period}")),
        }
    }

    /// The cap on its CPU time, in cores, if it has one of its own.
    pub fn cpu_share(&self) -> Option<f64> {
        let folder = self.folder(Controller::Cpu).ok()?;
        let cap = match folder.version {
            Version::V1 => folder.read("cpu.cfs_quota_us").ok()? + &folder.read("cpu.cfs_period_us").ok()?,
            Version::V2 => folder.read("cpu.max").ok()?,
        };
        let mut numbers = cap.split_whitespace().map(|number| number.parse::<u32>().map(f64::from).ok());
        Some(numbers.next()?? / numbers.next()??)
    }

    /// Its part of a core that it shares with siblings, from 1 to [`MOST_WEIGHT`].
    pub fn set_weight(&self, weight: u32) -> io::Result<()> {
        let (folder, weight) = (self.folder(Controller::Cpu)?, weight.clamp(1, MOST_WEIGHT));
        match folder.version {
            Version::V1 => folder.write("cpu.shares", weight * 1024 / 100),
            Version::V2 => folder.write("cpu.weight", weight),
        }
    }

    /// Makes it yield at once to its siblings.
    pub fn set_idle(&self, is_idle: bool) -> io::Result<()> {
        self.folder(Controller::Cpu)?.write("cpu.idle", u8::from(is_idle))
    }

    /// Unknown if it does not exist.
    pub fn is_idle(&self) -> Option<bool> {
        let folder = self.folder(Controller::Cpu).ok().filter(|folder| folder.path.exists())?;
        Some(folder.read("cpu.idle").is_ok_and(|idle| idle.trim() == "1"))
    }

    pub fn cpu_time(&self) -> io::Result<Duration> {
        let folder = self.folder(Controller::CpuAccount)?;
        Ok(match folder.version {
            Version::V1 => Duration::from_nanos(folder.number("cpuacct.usage", "")?),
            Version::V2 => Duration::from_micros(folder.number("cpu.stat", "usage_usec ")?),
        })
    }

    pub fn set_memory_limit(&self, bytes: u64) -> io::Result<()> {
        let folder = self.folder(Controller::Memory)?;
        folder.write(folder.pick("memory.limit_in_bytes", "memory.max"), bytes)
    }

    /// Caps its threads and processes together.
    pub fn set_task_limit(&self, tasks: u64) -> io::Result<()> {
        self.folder(Controller::Pids)?.write("pids.max", tasks)
    }

    /// Keeps it from getting round its limit by swapping.
    pub fn forbid_swap(&self) -> io::Result<()> {
        let folder = self.folder(Controller::Memory)?;
        match folder.write(folder.pick("memory.swappiness", "memory.swap.max"), 0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// The tightest limit on it or on an ancestor that this process can see.
    pub fn memory_limit(&self) -> io::Result<Option<u64>> {
        let folder = self.folder(Controller::Memory)?;
        let file = folder.pick("memory.limit_in_bytes", "memory.max");
        let visible = folder.path.ancestors().filter(|path| path.starts_with(&folder.mount));
        let limits = visible.filter_map(|path| read(path.join(file)).ok()?.trim().parse().ok());
        Ok(limits.filter(|&bytes| bytes < UNLIMITED_BYTES).min())
    }

    /// What the machine has free, within this cgroup's limit if it has one.
    pub fn memory_available(&self, limit_bytes: Option<u64>) -> u64 {
        let within_limit = limit_bytes.map(|limit| limit.saturating_sub(self.memory_used().unwrap_or(0)));
        crate::procfs::meminfo("MemAvailable:").min(within_limit.unwrap_or(u64::MAX))
    }

    /// The memory that it uses, less the cached files that the kernel can take back.
    pub fn memory_used(&self) -> io::Result<u64> {
        self.memory_used_if_above(0)
    }

    /// The same, but cheaper: any figure up to `bytes` may include cached files.
    pub fn memory_used_if_above(&self, bytes: u64) -> io::Result<u64> {
        let folder = self.folder(Controller::Memory)?;
        let charged = folder.number(folder.pick("memory.usage_in_bytes", "memory.current"), "")?;
        if charged <= bytes {
            return Ok(charged);
        }
        let (stat, prefix) = (folder.read("memory.stat")?, folder.pick("total_", ""));
        let cached = ["active_file ", "inactive_file "].map(|name| field(&stat, &format!("{prefix}{name}")));
        Ok(charged.saturating_sub(cached.into_iter().flatten().sum()))
    }

    /// How many of its processes the kernel has killed for lack of memory.
    pub fn out_of_memory_kills(&self) -> io::Result<u64> {
        let folder = self.folder(Controller::Memory)?;
        match folder.version {
            Version::V2 => folder.number("memory.events", "oom_kill "),
            // v1 counts a kill only in the victim's own cgroup.
            Version::V1 => {
                let count =
                    |path: &std::path::PathBuf| field(&read(path.join("memory.oom_control")).ok()?, "oom_kill ");
                Ok(super::tree(&folder.path).iter().filter_map(count).sum())
            }
        }
    }
}

impl Folder {
    pub(super) fn pick<'a>(&self, v1: &'a str, v2: &'a str) -> &'a str {
        if self.version == Version::V1 { v1 } else { v2 }
    }

    fn number(&self, file: &str, prefix: &str) -> io::Result<u64> {
        let unreadable = || failed("finding a number in", &self.path.join(file), ErrorKind::InvalidData.into());
        field(&self.read(file)?, prefix).ok_or_else(unreadable)
    }
}

fn field(text: &str, prefix: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(prefix))?.parse().ok()
}

/// Reads a list like `0-3,8`.
pub fn parse_cores(list: &str) -> Vec<usize> {
    let range = |part: &str| {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    list.trim().split(',').filter_map(range).flatten().collect()
}

/// Writes ascending cores as the kernel does: `0-3,8`.
pub fn format_cores(cores: &[usize]) -> String {
    let runs = cores.chunk_by(|core, next| core + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    runs.collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_of_cores_are_as_the_kernel_writes_them() {
        assert_eq!(parse_cores("0-2,5,7-8\n"), [0, 1, 2, 5, 7, 8]);
        assert_eq!(format_cores(&[0, 1, 2, 5, 7, 8]), "0-2,5,7-8");
        assert!(parse_cores("\n").is_empty());
    }
}
