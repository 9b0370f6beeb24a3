//! Which of a process's memory stays at home because others can see it, and when that keeps the process at home too.

use std::fs;
use std::io;
use std::time::Duration;

use anyhow::ensure;
use roam_os::maps::{self, Region};
use roam_os::tracee::Tracee;
use roam_protocol::access::Access;
use roam_protocol::image::{Backing, Mapping, Rights, ThreadImage};
use tokio::time::Instant;

use crate::files;

/// A process is worth keeping away while it computes for this long between two accesses, on average.
const EARNS_ACCESS_NS: u64 = 250_000;
/// The accesses that it may make in a burst: what it earns in a second.
const BURST: u64 = 4000;
/// So many bytes in bulk count as one more access.
const BYTES_PER_ACCESS: u64 = 16 << 10;
/// Many programs are heavy users only while they start, so the first stay at home is short. Each further one is longer.
const FIRST_STAY: Duration = Duration::from_millis(500);
const STAY_GROWTH: u32 = 8;
const LONGEST_STAY: Duration = Duration::from_secs(600);

pub const HEAVY: &str = "it uses shared memory too often to gain from being away";

/// One process's use of shared memory, since its last exec.
#[derive(Default)]
pub struct Sharing {
    /// Accesses that its computing has not yet made up for.
    debt: u64,
    /// The CPU time away up to which that has been counted.
    counted_ns: u64,
    last_stay: Option<Stay>,
}

struct Stay {
    reason: String,
    began: Instant,
    length: Duration,
}

impl Sharing {
    /// Counts an access, and says whether the process can afford it.
    pub fn affords(&mut self, access: &Access, cpu_ns_away: u64) -> bool {
        let bytes = match access {
            Access::Word(_) => 0,
            Access::Read(from) | Access::Copy { from, .. } => from.end.saturating_sub(from.start),
            Access::Write(_, bytes) => bytes.len() as u64,
        };
        let earned = cpu_ns_away.saturating_sub(self.counted_ns) / EARNS_ACCESS_NS;
        self.counted_ns += earned * EARNS_ACCESS_NS;
        self.debt = self.debt.saturating_sub(earned) + 1 + bytes / BYTES_PER_ACCESS;
        self.debt <= BURST
    }

    /// The process is coming home because of its shared memory, and should not leave again at once.
    pub fn stay(&mut self, reason: &str, now: Instant) {
        let length = match &self.last_stay {
            Some(last) if now < last.began + last.length => last.length,
            // It has been away for longer than a stay would cost it.
            Some(last) if now > last.began + last.length * STAY_GROWTH => FIRST_STAY.max(last.length / STAY_GROWTH),
            Some(last) => LONGEST_STAY.min(last.length * STAY_GROWTH),
            None => FIRST_STAY,
        };
        (self.debt, self.last_stay) = (0, Some(Stay { reason: reason.to_owned(), began: now, length }));
    }

    pub fn bond(&self, now: Instant) -> Option<String> {
        self.last_stay.as_ref().filter(|stay| now < stay.began + stay.length).map(|stay| stay.reason.clone())
    }
}

/// What the region allows, if it has to stay at home. It must be one of `maps::detailed`.
pub fn rights(tid: i32, region: &Region) -> anyhow::Result<Option<Rights>> {
    if !region.shared {
        return Ok(None);
    }
    let (path, may_write) = (region.file_path(tid), region.has_flag("mw"));
    let (name, status) = (fs::read_link(&path)?, fs::metadata(&path)?);
    ensure!(status.is_file(), "it maps {}, which is not a plain file", name.display());
    let is_copied = !may_write && files::is_constant(&name, &status);
    Ok((!is_copied).then_some(Rights { protection: region.protection, may_write }))
}

pub fn is_shared(thread: &Tracee, address: u64) -> io::Result<bool> {
    Ok(maps::Index::open(thread.live_tid()?)?.at(address).is_some_and(|region| region.shared))
}

/// The host's kernel would write to these places of a thread by itself, and could not.
pub fn check_thread(thread: &Tracee, captured: &ThreadImage, mappings: &[Mapping]) -> anyhow::Result<()> {
    let shared: Vec<_> = mappings.iter().filter(|mapping| matches!(mapping.backing, Backing::Shared(_))).collect();
    if shared.is_empty() {
        return Ok(());
    }
    let is_shared = |address: u64| shared.iter().any(|mapping| mapping.range.contains(&address));
    let places = [captured.registers.rsp, captured.registers.rip, captured.signal_stack[0], captured.clear_tid];
    ensure!(!places.into_iter().any(is_shared), "it has a stack or code in shared memory");
    let holds = roam_image::thread::robust_locks(thread, captured.robust_list).any(is_shared);
    ensure!(!holds, "it holds a robust lock in shared memory");
    Ok(())
}

#[cfg(test)]
mod tests {
    use roam_protocol::access::Change;

    use super::*;

    #[test]
    fn computing_pays_for_accesses_but_cannot_be_saved_up() {
        let (mut sharing, load) = (Sharing::default(), Access::Word(Change::default()));
        assert!((0..10 * BURST).all(|turn| sharing.affords(&load, turn * EARNS_ACCESS_NS)));
        let afforded = (0..10 * BURST).take_while(|_| sharing.affords(&load, u64::MAX)).count();
        assert_eq!(afforded as u64, BURST);
    }

    #[test]
    fn a_process_that_is_always_heavy_tries_to_leave_only_a_few_times_an_hour() {
        let (mut sharing, start, mut tries) = (Sharing::default(), Instant::now(), 0);
        for now in (0..3600).map(|second| start + Duration::from_secs(second)) {
            if sharing.bond(now).is_none() {
                sharing.stay(HEAVY, now);
                tries += 1;
            }
        }
        assert_eq!(tries, 10);
    }
}
