//! What keeps a job's processes from idle cores, for `roam why --job`; and the limit that its user may change.

use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::local::Destination;
use roam_protocol::placement::Shortfall;

use super::{Reason, Scheduler, queue};

/// Why a process would not go to an idle core, if there were one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// The job's options or the site's settings say where it runs.
    Directed,
    CoreLimit,
    Pinned,
    HomeMemory,
    /// Home is too busy with the calls of its like.
    Saturated,
    /// Its calls would make it slower there.
    Calls,
    /// It has to get through its start at home first.
    Start,
    /// Other moves fill its link.
    Moves,
}

impl Scheduler {
    pub fn hindrance(&self, now: Duration, pid: Pid) -> Option<Hindrance> {
        let process = self.table.get(pid)?;
        let (site, held_for) = (self.sites.get(&process.place)?, process.held_for());
        let is_held = held_for.is_some_and(|reason| reason != Reason::TimeSlice);
        Some(match () {
            () if !self.mode.spreads() => Hindrance::Directed,
            () if is_held && self.core_limit.is_some_and(|limit| limit.is_reached()) => Hindrance::CoreLimit,
            () if process.is_pinned(now) && !process.has_failed_on_host => Hindrance::Pinned,
            () if process.needs_home || self.lacks_memory_at_home(pid) => Hindrance::HomeMemory,
            () if self.saturation.holds(process) => Hindrance::Saturated,
            () if !is_held && process.is_home() && queue::is_better_at_home(now, process, site) => Hindrance::Calls,
            () if process.is_home() && process.starts_at_home(&self.table.kinds) => Hindrance::Start,
            () if !site.usage.sent.has_room_for(process) => Hindrance::Moves,
            () => return None,
        })
    }

    pub fn cores_on_hosts(&self) -> u32 {
        self.sites.iter().filter(|(place, _)| **place != Destination::Home).map(|(_, site)| site.cores()).sum()
    }

    /// The CPU time that those give in a second, which is less if they are only parts of real ones.
    pub fn cpu_on_hosts(&self) -> f32 {
        let hosts = self.sites.iter().filter(|(place, _)| **place != Destination::Home);
        hosts.map(|(_, site)| site.cores() as f32 * site.core_fraction().unwrap_or(1.0)).sum()
    }

    /// Whether there are hosts with idle cores, but none with the memory for a waiting process.
    pub fn do_hosts_lack_memory(&self) -> bool {
        self.outlook.shortfall == Some(Shortfall::Memory)
    }

    /// Returns false if it holds no process, and so can keep to no limit.
    pub fn set_most_cores(&mut self, most: Option<u32>) -> bool {
        if self.mode.spreads() {
            self.most_cores = most;
        }
        self.mode.spreads()
    }
}
