//! What this machine has to offer, and the programs built on it for a lab to run.

use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, thread};

use roam_tests::{LabBuilder, Launch, Node};

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

pub fn free_megabytes() -> usize {
    let report = fs::read_to_string("/proc/meminfo").expect("read /proc/meminfo");
    let field = report.lines().find_map(|line| line.strip_prefix("MemAvailable:")).expect("MemAvailable");
    field.trim_end_matches("kB").trim().parse::<usize>().expect("kilobytes") / 1024
}

/// A virtual machine is slow to touch memory for the first time, and the lab's nodes would all pay for that at once.
pub fn warm(megabytes: usize) {
    let each = (megabytes.min(free_megabytes() / 2) << 20) / cores();
    let touch = |_| thread::spawn(move || std::hint::black_box(vec![1u8; each]));
    let touched: Vec<_> = (0..cores()).map(touch).collect::<Vec<_>>().into_iter().map(|thread| thread.join()).collect();
    drop(touched);
}

pub fn new_seed() -> u32 {
    RandomState::new().hash_one(()) as u32 >> 1
}

pub fn with_link(lab: LabBuilder, rate: &str) -> LabBuilder {
    if rate == "unshaped" { lab } else { lab.link(rate) }
}

pub fn with_delay(lab: LabBuilder, time: &str) -> LabBuilder {
    if time == "none" { lab } else { lab.delay(time) }
}

/// Returns the folder that has them.
pub fn build_workloads() -> PathBuf {
    let bench = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut make = Command::new("make");
    make.current_dir(bench.join("workloads")).arg("--silent").env_remove("MAKEFLAGS");
    Launch::new(make).finish().ok();
    bench.join("../target/workloads")
}

/// Builds the workloads, and puts them on this node alone.
pub fn install_workloads(node: Node) {
    for file in fs::read_dir(build_workloads()).expect("list the workloads") {
        node.install(&file.expect("list the workloads").path());
    }
}
