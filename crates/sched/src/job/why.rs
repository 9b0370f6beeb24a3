//! Why a process is held or moved, in the words of `roam why` and `roam events`.

use std::fmt;
use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::placement::{Shortfall, Vacancy};

use super::overdue::bytes_to_try;
use super::{Scheduler, queue};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It has not run since its birth or exec.
    Newborn,
    /// Its job has more to run there than cores.
    Load,
    /// It was ahead of a sibling that was sharing a core.
    TimeSlice,
    Memory,
    Owner,
    Drain,
    Calls,
    /// It has a call to make that works only at home, and has had to wait for the memory.
    NativeCall,
    CoreLimit,
    /// It has lacked a core for long, and is moved whatever was guessed about it.
    Overdue,
    /// It shared a core with an older sibling's replay.
    Replay,
    /// An idle core elsewhere is much faster than its own.
    SlowHost,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Reason::Newborn => "as a newborn it needed a core of its own",
            Reason::Load => "its node had more to run than cores",
            Reason::TimeSlice => "it was ahead of a sibling that shared its core",
            Reason::CoreLimit => "its job had more to run than --max-cores allows",
            Reason::Replay => "a sibling's replay needed its core",
            Reason::SlowHost => "another node had an idle core that is much faster",
            Reason::Overdue => "it had lacked a core for 20 s",
            Reason::Memory => "its node was short of memory",
            Reason::Owner => "its host's owner was at work",
            Reason::Drain => "its host was draining",
            Reason::Calls => "its time went in reads and writes, which are faster at home",
            Reason::NativeCall => "it had a call to make that works only at home",
        })
    }
}

impl Scheduler {
    /// Why a process that would be better off elsewhere has not left, if it is one. Where an exemption from the promise of
    /// 30 s applies, this has the words of docs/promises.md.
    pub fn why_waiting(&self, now: Duration, pid: Pid) -> Option<String> {
        let process = self.table.get(pid)?;
        let site = self.sites.get(&process.place)?;
        let is_held = process.held_for().is_some_and(|reason| reason != Reason::TimeSlice) && !process.sleeps_in_turn();
        let is_oversubscribed = process.is_busy() && site.oversubscribed_since().is_some();
        if !is_held && !is_oversubscribed && queue::eviction(self.mode, process, site).is_none() {
            let stays = process.is_home() && process.is_io_bound();
            return stays.then(|| "it mostly reads and writes, which home would have to do for it anyway".to_owned());
        }
        let is_slower_away = !is_held && process.is_home() && queue::is_better_at_home(now, process, site);
        let bytes = bytes_to_try(process, &self.table.kinds);
        let fits = |vacancy: &Vacancy| vacancy.spare_cores > 0 && vacancy.free_bytes >= bytes;
        let is_short = process.held_for() == Some(Reason::Memory) || process.meter.is_paused();
        let is_out_of_memory =
            self.outlook.shortfall == Some(Shortfall::Memory) || (is_short && !self.outlook.vacancies.iter().any(fits));
        let obstacle = match () {
            () if process.needs_home => "it must be at home for a call, and home has no memory for it yet",
            () if self.mode != super::Mode::Automatic && is_oversubscribed && !is_out_of_memory => "its user pinned it",
            () if self.table.awaits_verdict(process) => {
                "the first of its kind have yet to show whether they compute for long"
            }
            () if is_held && self.core_limit.is_some_and(|limit| limit.is_reached()) => {
                "its job has all the cores that --max-cores allows"
            }
            () if process.has_failed_on_host && now < process.stays_until => {
                "its last move failed, and another will be tried"
            }
            () if process.is_pinned(now) => "it must be at home, which has no core for it yet",
            () if self.saturation.holds(process) => {
                "its home is saturated by the job's calls, so that it would be slower elsewhere"
            }
            () if !site.usage.sent.has_room_for(process) => "its link is already full of moves",
            () if self.has_warned && is_out_of_memory => {
                "the job does not fit: no reachable idle node fits the process's CPU or memory"
            }
            () if is_out_of_memory => "no reachable idle node fits the process's CPU or memory: it lacks memory",
            () if self.outlook.shortfall == Some(Shortfall::Cpu) => {
                "no reachable idle node fits the process's CPU or memory; `roam move` says what its CPU lacks"
            }
            () if is_slower_away => "its calls would probably make it slower elsewhere; it is tried there after 20 s",
            () if self.overdue.sees_idle_core() && process.likely_growth_bytes(&self.table.kinds) > 0 => {
                "it is expected to grow as its siblings did; it is tried on an idle core after 20 s, if it fits as it is"
            }
            () if !process.may_move(now) => "a move is not yet worth its cost",
            () if self.overdue.sees_idle_core() => "no idle core seems to suit it; it is tried on one after 20 s",
            () => "no reachable node has an idle core",
        };
        Some(match process.meter.disk_bytes().div_ceil(1 << 20) {
            _ if is_held => format!("it is held, since {obstacle}"),
            0 => format!("it would leave, but {obstacle}"),
            megabytes => {
                format!("it is paused, with {megabytes} MB on its host's disk, and would leave, but {obstacle}")
            }
        })
    }
}
