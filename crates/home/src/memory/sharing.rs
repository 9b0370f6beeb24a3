//! When its use of shared memory keeps a process at home.

use std::time::Duration;

use anyhow::ensure;
use roam_abi::table::Route;
use roam_os::tracee::Tracee;
use roam_protocol::access::Access;
use roam_protocol::image::{Backing, Mapping, ThreadImage};
use tokio::time::Instant;

/// A process is worth keeping away while it computes for this long between two accesses, on average.
const EARNS_ACCESS_NS: u64 = 250_000;
/// The accesses that it may make in a burst: what it earns in a second.
const BURST: u64 = 4000;
/// What is left of that when it leaves again after a stay at home, so that a vain try is soon over.
const BURST_ON_TRIAL: u64 = 1000;
/// Accesses that are counted late may be paid for by computing that came before them.
const MOST_UNCOUNTED: u64 = 128;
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
    /// The file system of its latest shared mapping away, which was not one of devices or of huge pages.
    pub plain_device: Option<u64>,
}

struct Stay {
    reason: String,
    began: Instant,
    length: Duration,
    cpu_away: Duration,
}

impl Sharing {
    /// Counts an access, and says whether the process can afford it.
    pub fn affords(&mut self, access: &Access, cpu_ns_away: u64) -> bool {
        let bytes = match access {
            Access::Word(_) | Access::Take { .. } | Access::Post(_) => 0,
            Access::Read(from) | Access::Copy { from, .. } => from.end.saturating_sub(from.start),
            Access::Write(_, bytes) => bytes.len() as u64,
        };
        self.count(1 + bytes / BYTES_PER_ACCESS, cpu_ns_away);
        self.debt <= BURST
    }

    /// How many small accesses it may make before they are counted.
    pub fn allowance(&self) -> u64 {
        BURST.saturating_sub(self.debt).min(MOST_UNCOUNTED)
    }

    pub fn count(&mut self, accesses: u64, cpu_ns_away: u64) {
        let earned = cpu_ns_away.saturating_sub(self.counted_ns) / EARNS_ACCESS_NS;
        self.counted_ns += earned * EARNS_ACCESS_NS;
        self.debt = self.debt.saturating_sub(earned) + accesses;
    }

    /// The process is coming home because of its shared memory, and should not leave again at once.
    pub fn stay(&mut self, reason: &str, now: Instant, cpu_ns_away: u64) {
        let cpu_away = Duration::from_nanos(cpu_ns_away);
        let length = match &self.last_stay {
            Some(last) if now < last.began + last.length => last.length,
            // It has gained more by leaving than a longer stay would cost it. Time spent on a slow link is no gain.
            Some(last) if cpu_away > last.cpu_away + last.length * STAY_GROWTH => {
                FIRST_STAY.max(last.length / STAY_GROWTH)
            }
            Some(last) => LONGEST_STAY.min(last.length * STAY_GROWTH),
            None => FIRST_STAY,
        };
        self.debt = self.debt.min(BURST - BURST_ON_TRIAL);
        self.last_stay = Some(Stay { reason: reason.to_owned(), began: now, length, cpu_away });
    }

    pub fn has_stayed(&self) -> bool {
        self.last_stay.is_some()
    }

    pub fn reason_to_stay(&self, now: Instant) -> Option<String> {
        self.last_stay.as_ref().filter(|stay| now < stay.began + stay.length).map(|stay| stay.reason.clone())
    }
}

/// Whether a host sends this futex call home. It never sees a private one, unless that is on a stand-in.
pub fn has_futex(mappings: &[Mapping], route: Route, address: u64) -> bool {
    match mappings.iter().find(|mapping| mapping.range.contains(&address)).map(|mapping| mapping.backing) {
        Some(Backing::Shared(_)) => true,
        Some(Backing::File { shared, .. }) => shared && route != Route::Body,
        _ => false,
    }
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
        let mut now = start;
        while now < start + Duration::from_secs(3600) {
            if sharing.reason_to_stay(now).is_none() {
                // Its link is slow, so each try takes long and gains nothing.
                (now, tries) = (now + Duration::from_secs(10), tries + 1);
                sharing.stay(HEAVY, now, 0);
            }
            now += Duration::from_secs(1);
        }
        assert_eq!(tries, 10);
    }
}
