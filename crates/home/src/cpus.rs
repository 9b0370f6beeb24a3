//! The CPUs that a job with `--cpus` is shown: each thread's affinity among them, and the texts of the files that list them.
//!
//! They stand for no real cores, so an affinity reads back as it was set and binds nothing.

use std::collections::HashMap;
use std::fmt::Write;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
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

    /// No more of a program's set matters.
    pub fn set_bytes(&self) -> usize {
        self.all.len().max(FIXED_SET_BYTES)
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

    /// Returns false if the set has none of the CPUs. Failing those it may have a real one, since `getcpu` names these.
    pub fn set(&self, tid: Pid, asked: &[u8]) -> bool {
        let among = |cpus: &[u8]| {
            let set: Arc<[u8]> = cpus.iter().enumerate().map(|(at, cpus)| cpus & asked.get(at).unwrap_or(&0)).collect();
            set.iter().any(|byte| *byte != 0).then_some(set)
        };
        let Some(set) = among(&self.all).or_else(|| among(&real_cpus(tid))) else { return false };
        // One that is beyond the words of a set could not be read back.
        if let Some(set) = set.get(..self.all.len()).and_then(among) {
            self.affinities.borrow_mut().insert(tid, set);
        }
        true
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

    fn is_list(path: &Path) -> bool {
        path == Path::new(CPUINFO) || LIST_NAMES.iter().any(|name| Path::new(SYSFS).join(name) == path)
    }

    /// Whether the keeper may have filled a file in the place of this one.
    pub fn is_replaced(&self, path: &Path) -> bool {
        Self::is_list(path) || self.topology(path).is_some()
    }

    /// For a file that tells where a CPU lies: its like for the first CPU if home lacks it, and its text. Each CPU is a core, and
    /// all are in one socket. A home that has CPUs beyond the count keeps its own topology, since their files would contradict that.
    pub fn topology(&self, path: &Path) -> Option<(Option<PathBuf>, String)> {
        let (cpu, name) = path.strip_prefix(SYSFS).ok()?.to_str()?.strip_prefix("cpu")?.split_once("/topology/")?;
        let cpu = cpu.parse().ok().filter(|number: &usize| *number < self.count && number.to_string() == cpu)?;
        let format = |cpus: Range<usize>| match Vec::from_iter(cpus) {
            cpus if name.ends_with("_list") => format_cores(&cpus),
            cpus => self.format_mask(&cpus),
        };
        let text = match name.strip_suffix("_list").unwrap_or(name) {
            "core_id" | "cluster_id" => cpu.to_string(),
            "physical_package_id" | "die_id" => "0".to_owned(),
            "thread_siblings" | "core_cpus" | "cluster_cpus" => format(cpu..cpu + 1),
            "core_siblings" | "package_cpus" | "die_cpus" => format(0..self.count),
            _ => return None,
        };
        (last_in_list(&fs::read_to_string(Path::new(SYSFS).join("present")).ok()?)? < self.count).then_some(())?;
        Some(((!path.exists()).then(|| Path::new(SYSFS).join("cpu0/topology").join(name)), text + "\n"))
    }

    fn format_mask(&self, cpus: &[usize]) -> String {
        let mut words = vec![0u32; self.count.max(cpus.last().map_or(0, |last| last + 1)).div_ceil(32)];
        cpus.iter().for_each(|cpu| words[cpu / 32] |= 1 << (cpu % 32));
        words.iter().rev().map(|word| format!("{word:08x}")).collect::<Vec<_>>().join(",")
    }

    /// What the job is to find in the file, if that is not what home has there.
    pub fn list(&self, path: &Path) -> Option<String> {
        let (last, range) = (self.count - 1, || format_cores(&Vec::from_iter(0..self.count)) + "\n");
        let own = Self::is_list(path).then(|| fs::read_to_string(path).ok())??;
        if path == Path::new(CPUINFO) {
            return Some(self.cpuinfo(&own));
        }
        // Programs size arrays by the others and index them by `getcpu`, so those never shrink.
        let is_too_low = last_in_list(&own)? < last;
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
        let members: Vec<_> = (0..8 * set.len()).filter(|cpu| set[cpu / 8] & 1 << (cpu % 8) != 0).collect();
        let mask = self.format_mask(&members);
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

fn last_in_list(cpus: &str) -> Option<usize> {
    cpus.trim().rsplit(['-', ',']).next()?.parse().ok()
}

/// Those on which the thread may run.
fn real_cpus(tid: Pid) -> [u8; FIXED_SET_BYTES] {
    let set = rustix::thread::sched_getaffinity(rustix::process::Pid::from_raw(tid.0)).unwrap_or_default();
    std::array::from_fn(|byte| (0..8).map(|bit| u8::from(set.is_set(8 * byte + bit)) << bit).sum())
}
