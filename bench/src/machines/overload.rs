//! How a home fares while paced chatty processes call it from all over the cluster.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::shift::bash;

/// Rates are printed this often, and calls are counted by the appends among them.
const STRETCH: Duration = Duration::from_secs(10);
const CALLS_PER_APPEND: usize = 50;

/// The present stretch.
pub struct Overload {
    meters: Meters,
    appends: usize,
    slowest: Duration,
}

impl Overload {
    pub fn new() -> Result<Overload> {
        Ok(Overload { meters: Meters::read()?, appends: 0, slowest: Duration::ZERO })
    }

    pub fn note(&mut self, appends: usize, folder: &Path, now: f64) -> Result<()> {
        // As the home's own user would notice it.
        let asked = Instant::now();
        bash(folder, "ls -l").output()?;
        (self.appends, self.slowest) = (self.appends + appends, self.slowest.max(asked.elapsed()));
        if self.meters.at.elapsed() >= STRETCH {
            let calls = (self.appends * CALLS_PER_APPEND) as f64 / self.meters.at.elapsed().as_secs_f64();
            let (used, slowest) = (Meters::read()?.since(&self.meters), self.slowest);
            eprintln!("{now:.0} s: {calls:.0} calls a second; {used}; `ls -l` took {slowest:.0?} at worst");
            *self = Overload::new()?;
        }
        Ok(())
    }
}

/// What this machine has used since it booted.
struct Meters {
    at: Instant,
    cpu_seconds: f64,
    /// Of IP packets, received and sent.
    bytes: [f64; 2],
}

impl Meters {
    fn read() -> Result<Meters> {
        let numbers = |line: &str| line.split_whitespace().filter_map(|word| word.parse().ok()).collect::<Vec<f64>>();
        let ticks = numbers(fs::read_to_string("/proc/stat")?.lines().next().unwrap_or_default());
        let counters = fs::read_to_string("/proc/net/netstat")?;
        let counters = numbers(counters.lines().rfind(|line| line.starts_with("IpExt:")).unwrap_or_default());
        // All but the idle time and the waits for disks; `InOctets` and `OutOctets`.
        let cpu_seconds = [0, 1, 2, 5, 6].map(|field| ticks[field]).iter().sum::<f64>() / 100.0;
        Ok(Meters { at: Instant::now(), cpu_seconds, bytes: [counters[6], counters[7]] })
    }

    fn since(&self, before: &Meters) -> String {
        let seconds = (self.at - before.at).as_secs_f64();
        let [received, sent] = [0, 1].map(|way| (self.bytes[way] - before.bytes[way]) / 1e6 / seconds);
        let cores = (self.cpu_seconds - before.cpu_seconds) / seconds;
        format!("home used {cores:.2} cores, received {received:.1} MB/s and sent {sent:.1} MB/s")
    }
}
