//! When this machine's kernel refuses to allocate memory. See "overcommit-accounting" in the kernel's documentation.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use crate::procfs;

pub struct Policy {
    /// No single allocation may be larger than this.
    pub largest_bytes: u64,
    /// One of any size may be refused, for what other processes have.
    pub is_strict: bool,
    /// The most mappings that a process may have.
    pub map_count: u64,
}

impl Policy {
    pub fn read() -> Self {
        const ALWAYS: u64 = 1;
        const NEVER: u64 = 2;
        static MODE: OnceLock<File> = OnceLock::new();
        static MAP_COUNT: OnceLock<File> = OnceLock::new();
        let (mode, machine) = (setting(&MODE, "overcommit_memory"), rustix::system::sysinfo());
        let largest_bytes = match mode {
            Some(ALWAYS) => u64::MAX,
            Some(NEVER) => procfs::meminfo("CommitLimit:"),
            _ => (machine.totalram + machine.totalswap) * u64::from(machine.mem_unit),
        };
        Self {
            largest_bytes,
            is_strict: mode == Some(NEVER),
            map_count: setting(&MAP_COUNT, "max_map_count").unwrap_or(0),
        }
    }
}

/// Every move asks, so the file stays open.
fn setting(kept: &OnceLock<File>, name: &str) -> Option<u64> {
    if kept.get().is_none() {
        let _ = kept.set(File::open(format!("/proc/sys/vm/{name}")).ok()?);
    }
    let mut text = [0; 24];
    let len = kept.get()?.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..len]).ok()?.trim().parse().ok()
}
