//! Names what limits a job: the cause that leaves most of the cluster's cores unused, or else the size of the cluster.

use std::collections::BTreeMap;

use roam_protocol::limits::{Limit, Surroundings};

/// A cause counts if it costs this many cores, and this part of what the job gets.
const NOTABLE: (f64, f64) = (0.4, 0.2);
/// A link or a CPU is full at this part.
const FULL: f64 = 0.8;
/// At 1 Gbit/s, so many bytes take as long as a round trip. A slower trickle than the second fills no link.
const BULK: (f64, f64) = (32e3, 1e6);

#[derive(Default)]
pub struct Findings {
    pub around: Surroundings,
    pub home_slots: u32,
    pub max_cores: Option<u32>,
    pub is_stopped: bool,
    pub do_hosts_lack_memory: bool,
    /// On hosts: those that nobody has, and those that the job has and leaves empty.
    pub idle_cores: f64,
    pub cores_filled_away: f64,
    /// The CPU time that its grants on hosts give in a second, and in which its processes do not compute.
    pub cores_unused_away: f64,
    pub others_cores: u32,
    /// What its processes got, and what its keeper used.
    pub cores: f64,
    pub keeper_cores: f64,
    pub bytes_per_second: f64,
    pub trips_per_second: f64,
    /// How many processes wanted a core, and why some of those cannot move.
    pub wanting: u32,
    pub pins: BTreeMap<String, u32>,
    /// Those of them that were born or moved meanwhile.
    pub unmeasured: u32,
    pub lack: Lack,
}

/// The cores that its processes wanted and did not get, by cause.
#[derive(Default)]
pub struct Lack {
    /// These two have their cores on hosts, and wait for home.
    pub waits: f64,
    pub moving: f64,
    /// Hosts count only short waits. These may be long ones for a full link, or sleep.
    pub long_waits: f64,
    /// These do not go to an idle core: see `Hindrance`.
    pub core_limit: f64,
    pub pinned: f64,
    pub home_memory: f64,
    pub saturated: f64,
    pub callers: f64,
    pub starts: f64,
    pub behind_moves: f64,
    /// Of processes that have more busy threads than home has cores.
    pub threads: f64,
    /// Of all others.
    pub room: f64,
}

impl Lack {
    /// A wait costs nothing while a sibling computes on the same core. Without it, the process would wait for that core.
    pub fn limit_waits_to(&mut self, unused_cores: f64) {
        let covered = (self.waits - unused_cores).max(0.0);
        (self.waits, self.room) = (self.waits - covered, self.room + covered);
    }
}

type Verdict = (Limit, String);
type Wording = fn(&Findings) -> Verdict;

impl Findings {
    pub fn verdict(&self) -> Verdict {
        let (lack, notable) = (&self.lack, NOTABLE.0.max(NOTABLE.1 * self.cores));
        let usable = |cores: f64| cores.min(self.idle_cores);
        let idle_at_home = f64::from(self.home_slots) * (1.0 - self.around.home.cpu);
        let long_waits = if self.is_bulk() { lack.long_waits } else { 0.0 };
        let causes: [(f64, Wording); 9] = [
            (usable(lack.room), Self::unplaced),
            (usable(lack.threads), Self::threads),
            (usable(lack.starts), Self::starts),
            (usable(lack.callers), Self::callers),
            (usable(lack.saturated), Self::busy_home),
            (lack.waits + long_waits + lack.moving + usable(lack.behind_moves), Self::waits),
            (lack.home_memory.min(self.idle_cores + idle_at_home), Self::home_memory),
            (usable(lack.pinned), Self::pinned),
            (lack.core_limit, Self::core_limit),
        ];
        let hindered = lack.pinned + lack.home_memory + lack.saturated + lack.callers + lack.starts + lack.behind_moves;
        match causes.into_iter().max_by(|one, other| one.0.total_cmp(&other.0)) {
            _ if self.is_stopped => {
                (Limit::None, "It is stopped. `fg`, or `roam kill --signal CONT`, lets it go on.".into())
            }
            Some((cores, wording)) if cores >= notable => wording(self),
            _ if lack.core_limit > 0.0 => self.core_limit(),
            _ if self.idle_cores < notable && hindered + lack.threads + lack.room >= notable => self.full_cluster(),
            _ if self.idle_cores >= notable => self.too_few(),
            _ => (Limit::None, "It gets about as many cores as it asks for.".into()),
        }
    }

    fn is_bulk(&self) -> bool {
        self.bytes_per_second >= (BULK.0 * self.trips_per_second).max(BULK.1)
    }

    fn pinned(&self) -> Verdict {
        let (all, wanting) = (self.pins.values().sum::<u32>(), self.wanting);
        let commonest = self.pins.iter().max_by_key(|(_, count)| **count);
        let reason = commonest.map_or(String::new(), |(reason, count)| format!(" The reason for {count}: {reason}."));
        let advice = "They can use no other node's cores until the job does without that.";
        (Limit::Pinned, format!("{all} of the {wanting} processes that want a core cannot move.{reason} {advice}"))
    }

    fn core_limit(&self) -> Verdict {
        let most = self.max_cores.unwrap_or(0);
        (
            Limit::Share,
            format!("Processes are held to keep to --max-cores {most}. `roam set JOB --max-cores N` changes that."),
        )
    }

    fn home_memory(&self) -> Verdict {
        let words =
            "Processes are held because home has no memory for them. Free some there, or have each start with less.";
        (Limit::HomeMemory, words.into())
    }

    fn waits(&self) -> Verdict {
        let (home, trips) = (self.around.home, self.trips_per_second);
        let busier_way = home.sent_bytes_per_second.max(home.received_bytes_per_second) as f64;
        let is_link_full = home.link_bytes_per_second.is_some_and(|most| busier_way >= FULL * most as f64);
        let is_cpu_full = home.cpu >= FULL && self.keeper_cores >= f64::from(self.home_slots) / 2.0;
        if is_link_full || self.is_bulk() && !is_cpu_full {
            let (own, all) = (self.bytes_per_second / 1e6, busier_way / 1e6);
            let full = if is_link_full { format!(", which is full with {all:.1} MB/s") } else { String::new() };
            let advice = "Have them read, write and start with less data, or start the job on a faster link.";
            (
                Limit::HomeLink,
                format!(
                    "Its processes wait for data to cross home's link{full}. The job moves {own:.1} MB/s. {advice}"
                ),
            )
        } else if is_cpu_full {
            self.busy_home()
        } else {
            let advice = "Have them make fewer and larger system calls; `roam why PID` names the commonest.";
            (
                Limit::RoundTrips,
                format!(
                    "Its processes wait for their calls and moves, of which home answers {trips:.0} a second. {advice}"
                ),
            )
        }
    }

    fn busy_home(&self) -> Verdict {
        let (cores, slots, trips) = (self.keeper_cores, self.home_slots, self.trips_per_second);
        let advice = "Have them make fewer calls and compute for longer, or start the job on a larger machine.";
        (
            Limit::HomeCpu,
            format!(
                "Its processes wait for home, where {trips:.0} calls and moves a second take {cores:.1} of {slots} cores. {advice}"
            ),
        )
    }

    fn callers(&self) -> Verdict {
        let words = "Its processes stay at home, since their reads, writes or forks would each be a round trip elsewhere. \
                     Have them make fewer and larger ones.";
        (Limit::RoundTrips, words.into())
    }

    fn starts(&self) -> Verdict {
        let words =
            "Its processes queue for home's cores as they start. Have each compute for longer, and start fewer.";
        (Limit::HomeCpu, words.into())
    }

    fn threads(&self) -> Verdict {
        let words = "Its work is in threads, and those of one process stay on one machine. Use more processes instead.";
        (Limit::TooFewProcesses, words.into())
    }

    fn unplaced(&self) -> Verdict {
        if self.do_hosts_lack_memory {
            let words = "The nodes that have idle cores lack the memory for its waiting processes. Have each use less.";
            (Limit::Cluster, words.into())
        } else {
            let words = "Some processes wait although cores are idle. That usually passes; `roam why PID` says what one waits for.";
            (Limit::None, words.into())
        }
    }

    fn full_cluster(&self) -> Verdict {
        let barred = match self.around.barred_cores {
            0 => String::new(),
            cores => format!(
                " {cores} cores are idle on nodes that it may not use or whose CPUs do not fit: see `roam nodes`."
            ),
        };
        match self.others_cores {
            cores if f64::from(cores) < (NOTABLE.1 * self.cores).max(1.0) => (
                Limit::Cluster,
                format!(
                    "It could use more, but the nodes that can take it have next to none idle. It grows when they do.{barred}"
                ),
            ),
            cores => (
                Limit::Share,
                format!("It could use more, but other jobs have {cores} of the cores. It grows as they end.{barred}"),
            ),
        }
    }

    fn too_few(&self) -> Verdict {
        let (wanting, idle) = (self.wanting, self.idle_cores);
        let advice = "Start more at once; if it counts the CPUs, use `roam run --cpus all`.";
        (
            Limit::TooFewProcesses,
            format!("The processes that want a core number {wanting}, and idle cores {idle:.0}. {advice}"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(change: impl FnOnce(&mut Findings)) -> Limit {
        let mut findings = Findings { home_slots: 8, cores: 100.0, ..Findings::default() };
        change(&mut findings);
        findings.verdict().0
    }

    #[test]
    fn on_a_full_cluster_nothing_that_keeps_processes_from_idle_cores_is_to_blame() {
        let queue = |it: &mut Findings| (it.lack.behind_moves, it.lack.pinned, it.lack.moving) = (1500.0, 300.0, 3.0);
        assert_eq!(limit(queue), Limit::Cluster);
        assert_eq!(limit(|it| (it.lack.room, it.others_cores) = (1500.0, 100)), Limit::Share);
        assert_eq!(limit(|_| ()), Limit::None);
    }

    #[test]
    fn waits_for_home_are_to_blame_only_if_they_leave_cores_unused() {
        let with_unused = |cores| {
            limit(|it| {
                (it.cores, it.lack.waits, it.lack.room) = (2.8 - cores, 3.0, 2.0);
                it.lack.limit_waits_to(cores);
            })
        };
        assert_eq!([with_unused(0.1), with_unused(1.5)], [Limit::Cluster, Limit::RoundTrips]);
    }

    #[test]
    fn a_few_pinned_processes_are_not_what_limits_a_large_job() {
        assert_eq!(limit(|it| (it.lack.pinned, it.idle_cores) = (3.0, 400.0)), Limit::TooFewProcesses);
        assert_eq!(limit(|it| (it.lack.pinned, it.idle_cores) = (300.0, 400.0)), Limit::Pinned);
    }

    #[test]
    fn waits_for_home_are_told_apart_by_what_is_full() {
        let waiting = |bytes_per_second, keeper_cores| {
            limit(|it| {
                (it.lack.waits, it.lack.room, it.trips_per_second, it.around.home.cpu) = (300.0, 1500.0, 1000.0, 1.0);
                (it.bytes_per_second, it.keeper_cores) = (bytes_per_second, keeper_cores);
            })
        };
        assert_eq!(
            [waiting(1e5, 0.5), waiting(1e8, 0.5), waiting(1e8, 6.0)],
            [Limit::RoundTrips, Limit::HomeLink, Limit::HomeCpu]
        );
    }
}
