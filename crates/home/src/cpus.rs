//! The CPUs that a job with `--cpus` is shown: each thread's affinity among them, and the texts of the files that list them.
//!
//! They stand for no real cores, so an affinity reads back as it was set and binds nothing.

use std::collections::HashMap;
use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use roam_os::cgroup::format_cores;
use roam_os::locked::Locked;
use roam_protocol::Pid;
use roam_protocol::local::MOST_CPUS;

const SYSFS: &str = "/sys/devices/system/cpu";
const CPUINFO: &str = "/proc/cpuinfo";
const LIST_NAMES: [&str; 4] = ["online", "present", "possible", "kernel_max"];
/// Of the C library's `cpu_set_t`.
const FIXED_SET_BYTES: usize = 128;

pub struct ShownCpus {
    count: usize,
    /// In whole words, as the kernel gives a set.
    all: Arc<[u8]>,
    /// Of the threads that have another.
    affinities: Locked<HashMap<Pid, Arc<[u8]>>>,
}

impl ShownCpus {
    pub fn new(count: u32) -> Self {
        let count = count.clamp(1, MOST_CPUS) as usize;
        let byte = |index: usize| ((1u16 << count.saturating_sub(8 * index).min(8)) - 1) as u8;
        Self { count, all: (0..count.div_ceil(64) * 8).map(byte).collect(), affinities: Locked::default() }
    }

    pub fn set_bytes(&self) -> usize {
        self.all.len()
    }

    fn affinity(&self, tid: Pid) -> Arc<[u8]> {
        self.affinities.borrow().get(&tid).unwrap_or(&self.all).clone()
    }

    /// `None` if `room_bytes` is not a size that the kernel would take. A program with a `cpu_set_t` could not cope with
    /// that, so it gets the first 1,024 unless it is known to try again with more.
    pub fn get(&self, tid: Pid, room_bytes: usize, tries_again: bool) -> Option<Vec<u8>> {
        let is_enough = room_bytes >= self.all.len() || (room_bytes == FIXED_SET_BYTES && !tries_again);
        (is_enough && room_bytes.is_multiple_of(8))
            .then(|| self.affinity(tid)[..room_bytes.min(self.all.len())].to_vec())
    }

    /// Returns false if the set has none of the CPUs.
    pub fn set(&self, tid: Pid, asked: &[u8]) -> bool {
        let set: Arc<[u8]> = self.all.iter().enumerate().map(|(at, all)| all & asked.get(at).unwrap_or(&0)).collect();
        let has_any = set.iter().any(|byte| *byte != 0);
        if has_any {
            self.affinities.borrow_mut().insert(tid, set);
        }
        has_any
    }

    pub fn inherit(&self, parent: Pid, child: Pid) {
        let mut affinities = self.affinities.borrow_mut();
        match affinities.get(&parent).cloned() {
            Some(set) => affinities.insert(child, set),
            None => affinities.remove(&child),
        };
    }

    pub fn forget(&self, tid: Pid) {
        self.affinities.borrow_mut().remove(&tid);
    }

    pub fn is_list(path: &Path) -> bool {
        path == Path::new(CPUINFO) || LIST_NAMES.iter().any(|name| Path::new(SYSFS).join(name) == path)
    }

    /// What the job is to find in the file, if that is not what home has there.
    pub fn list(&self, path: &Path) -> Option<String> {
        let (last, range) = (self.count - 1, || format_cores(&Vec::from_iter(0..self.count)) + "\n");
        let own = Self::is_list(path).then(|| fs::read_to_string(path).ok())??;
        if path == Path::new(CPUINFO) {
            return Some(self.cpuinfo(&own));
        }
        // Programs size arrays by the others and index them by `getcpu`, so those never shrink.
        let is_too_low = own.trim().rsplit(['-', ',']).next()?.parse::<usize>().ok()? < last;
        match path.file_name()?.to_str()? {
            "online" => Some(range()),
            "kernel_max" => is_too_low.then(|| format!("{last}\n")),
            _ => is_too_low.then(range),
        }
    }

    /// Only the first CPU has all its lines, since many libraries read this as they start.
    fn cpuinfo(&self, own: &str) -> String {
        let mut text = String::new();
        for number in 0..self.count {
            for line in own.lines().take_while(|line| !line.is_empty()) {
                let key = line.split(':').next().unwrap_or_default();
                let _ = match key.trim() {
                    "processor" | "core id" => writeln!(text, "{key}: {number}"),
                    "siblings" | "cpu cores" => writeln!(text, "{key}: {}", self.count),
                    name if number == 0 || ["model name", "cpu MHz", "physical id"].contains(&name) => {
                        writeln!(text, "{line}")
                    }
                    _ => Ok(()),
                };
            }
            text.push('\n');
        }
        text
    }

    /// Puts the thread's affinity into the text of its `/proc/TID/status`.
    pub fn amend_status(&self, tid: Pid, status: &[u8]) -> Vec<u8> {
        let set = self.affinity(tid);
        let words = set.as_chunks().0[..self.count.div_ceil(32)].iter().rev();
        let mask = words.map(|word| format!("{:08x}", u32::from_le_bytes(*word))).collect::<Vec<_>>().join(",");
        let members: Vec<_> = (0..self.count).filter(|cpu| set[cpu / 8] & 1 << (cpu % 8) != 0).collect();
        let amend = |line: &[u8]| match line {
            _ if line.starts_with(b"Cpus_allowed:") => format!("Cpus_allowed:\t{mask}\n").into_bytes(),
            _ if line.starts_with(b"Cpus_allowed_list:") => {
                format!("Cpus_allowed_list:\t{}\n", format_cores(&members)).into_bytes()
            }
            _ => line.to_vec(),
        };
        status.split_inclusive(|byte| *byte == b'\n').flat_map(amend).collect()
    }
}
