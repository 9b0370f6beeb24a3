//! What a process's reads would cost it away, for placement, which counts in forwarded calls.

use roam_protocol::Pid;
use roam_protocol::usage::Usage;

use super::shared_files::has_input_file;

/// The reads that a runner answers in the time of one forwarded call.
const LENT_PER_FORWARDED: u64 = 8;
/// Fewer reads than this since the last look are not worth a survey, and prove nothing.
const MANY: u64 = 64;

#[derive(Default)]
pub struct Reading {
    /// The bytes of blocks that its bodies have asked for.
    pub fetched_bytes: u64,
    /// By the home kernel's count, at the last look.
    reads: u64,
    /// Those that its deputy made.
    forwarded: u64,
    /// What those at home would have saved by being lent.
    spared: u64,
}

impl Reading {
    /// Turns the home kernel's count of reads into a cost. Nothing tells which descriptor is read at home, so a process
    /// with an input file gets the benefit of the doubt, until a stay away shows that its reads go home.
    pub fn weigh(&mut self, pid: Pid, reads: u64, is_away: bool, away: &Usage) -> u64 {
        let new = reads.saturating_sub(self.reads);
        self.reads += new;
        if is_away {
            self.forwarded += new;
        } else if new >= MANY && self.forwarded <= away.cached_reads.max(MANY) && has_input_file(pid) {
            self.spared += new - new / LENT_PER_FORWARDED;
        }
        (self.reads - self.spared).saturating_add(away.cached_reads / LENT_PER_FORWARDED)
    }
}
