//! The line with which a long job ends: what it took, what it gained, what it lost or recovered, and whether it could have had more.

use roam_os::locked::Locked;
use roam_protocol::listing::{JobRow, seconds};
use roam_protocol::local::{KeeperSpec, RunOptions};

use crate::record::Processes;

/// A job with more processes than this for each of home's cores has not sized itself by them, and is not looked at.
const MOST_PROCESSES_PER_CORE: usize = 16;

pub struct Summary {
    slots: u32,
    /// Its user has not said where or how wide it should run.
    takes_advice: bool,
    /// How many more looks found it sized to its home beside idle nodes than did not.
    votes: Locked<i64>,
}

impl Summary {
    pub fn new(spec: &KeeperSpec) -> Self {
        let RunOptions { on, shuffle_ms, cpus, max_cores, .. } = &spec.options;
        let takes_advice = on.is_none() && shuffle_ms.is_none() && cpus.is_none() && max_cores.is_none();
        Self { slots: spec.slots.max(1), takes_advice, votes: Locked::new(0) }
    }

    /// Looks at how many of its processes want a core, while other nodes have `spare_cores`.
    pub fn note_demand(&self, processes: &Processes, spare_cores: u32) {
        let (records, slots) = (processes.all(), self.slots as usize);
        let wanting = || records.iter().filter(|record| record.hold.get().is_some() || record.is_runnable()).count();
        // Pools often leave a core out, or add one.
        let is_sized_to_home = records.len() <= MOST_PROCESSES_PER_CORE * slots
            && ((3 * slots).div_ceil(4)..=slots + 1).contains(&wanting());
        self.votes.update(|votes| if spare_cores > 0 && is_sized_to_home { votes + 1 } else { votes - 1 });
    }

    pub fn line(&self, row: &JobRow) -> String {
        let (cores, slots) = (row.cpu_seconds / row.progress.seconds, self.slots);
        let gain = match cores / f64::from(slots) {
            factor if factor >= 1.05 => format!("a speed-up of about {factor:.1}"),
            _ => "no speed-up".to_owned(),
        };
        let (job, time) = (row.job, seconds(row.progress.seconds));
        let mut line =
            format!("roam: job {job} took {time} and used {cores:.1} cores, {gain} over this machine's {slots}.");
        if row.lost > 0 {
            line += &format!(" It lost {} of its {} processes: see `roam events --lost`.", row.lost, row.processes);
        }
        match row.recovered {
            0 => {}
            1 => line += " It recovered 1 process from a lost host.",
            count => line += &format!(" It recovered {count} processes from lost hosts."),
        }
        if self.takes_advice && row.processes > 1 && self.votes.get() > 0 {
            line +=
                " It kept this machine full while others were idle: if it counts the CPUs, try `roam run --cpus all`.";
        }
        line
    }
}
