//! Whether home is so busy with the job's calls that more processes away would only queue for it.

use std::time::Duration;

use super::process::Process;
use super::site::{MOST_PER_CORE, Site};
use super::table::Table;
use crate::smooth;

const SMOOTHING: Duration = Duration::from_millis(400);
/// The cores that a busy keeper uses: on a home that has some left for the job's workers, and on one that has none. There
/// it shares a core with the deputies and the workers. Four callers that only wait for the network cost it 0.17.
const BUSY_CORES: (f32, f32) = (0.8, 0.25);

/// The keeper's own use of the CPU.
#[derive(Default)]
pub(super) struct KeeperLoad {
    /// When it was last read, and what it was.
    last: (Duration, Duration),
    cores: f32,
}

impl KeeperLoad {
    pub fn observe(&mut self, now: Duration, cpu: Duration) {
        let (then, cpu_then) = std::mem::replace(&mut self.last, (now, cpu));
        if now > then {
            smooth(&mut self.cores, cpu.saturating_sub(cpu_then).div_duration_f32(now - then), now - then, SMOOTHING);
        }
    }

    /// That most guests wait for their calls is not enough, since they may be waiting for the network.
    pub fn is_saturated(&self, now: Duration, table: &Table, home: &Site) -> bool {
        let away = || table.processes.values().filter(|process| process.is_busy() && !process.is_home());
        let is_slowed =
            |process: &&Process| now >= process.stays_until && process.speed_away(now) < 1.0 / MOST_PER_CORE;
        let busy_cores = if home.cores() > 0 { BUSY_CORES.0 } else { BUSY_CORES.1 };
        self.cores >= busy_cores * home.core_fraction().unwrap_or(1.0)
            && 2 * away().filter(is_slowed).count() > away().count()
    }
}
