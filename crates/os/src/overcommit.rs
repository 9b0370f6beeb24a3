//! When this machine's kernel refuses to allocate memory. See "overcommit-accounting" in the kernel's documentation.

use std::fs;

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
        let setting = |name| fs::read_to_string(format!("/proc/sys/vm/{name}")).ok()?.trim().parse().ok();
        let (mode, machine) = (setting("overcommit_memory"), rustix::system::sysinfo());
        let largest_bytes = match mode {
            Some(ALWAYS) => u64::MAX,
            Some(NEVER) => procfs::meminfo("CommitLimit:"),
            _ => (machine.totalram + machine.totalswap) * u64::from(machine.mem_unit),
        };
        Self { largest_bytes, is_strict: mode == Some(NEVER), map_count: setting("max_map_count").unwrap_or(0) }
    }
}
