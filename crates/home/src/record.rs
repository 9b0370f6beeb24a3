//! The part of a process that the rest of the keeper can see and write to: its facts, and its inbox.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use roam_os::clock::{self, Cpu};
use roam_os::procfs::{self, Fields, Stat};
use roam_os::tracee::Wakeup;
use roam_protocol::link::{News, Report};
use roam_protocol::listing::{JobRow, MoveRow, ProcessRow, ProcessState};
use roam_protocol::timeline::Doing;
use roam_protocol::usage::{Rusage, Usage};
use roam_protocol::{Epoch, NodeId, Pid};
use roam_sched::job::Sample;
use tokio::sync::oneshot;

use crate::chronicle::Story;
use crate::chute::Chute;
use crate::fscache::Reading;
use crate::hosts::Seat;
use crate::job::Job;
use crate::why::CallTally;

const NS_PER_S: f64 = 1e9;
/// Dead children are looked at when there are this many, so that the list stays short.
const UNREAPED_BATCH: usize = 256;

pub struct Record {
    pub pid: Pid,
    pub parent: Option<Pid>,
    pub wakeup: Wakeup,
    pub inbox: RefCell<VecDeque<Mail>>,
    pub chute: RefCell<Option<Chute>>,
    pub facts: RefCell<Facts>,
    pub story: RefCell<Story>,
    pub calls: CallTally,
    /// Its reads and writes and their bytes, as the kernel has counted them, if it has made no call at home since.
    pub kernel_io: Cell<Option<[u64; 3]>>,
    pub reading: RefCell<Reading>,
    /// The latest that was taken at home.
    last_sample: Cell<Option<Sample>>,
}

pub enum Mail {
    News(Epoch, News),
    Move(MoveOrder),
    /// Another process has changed its resource limits.
    Limited,
    /// The job's policy has changed its mind on whether the process is held.
    Holding,
    /// Nobody has reported the birth of this child of its own.
    Stray(Pid),
}

pub struct MoveOrder {
    /// `None` for home. An error is the refusal that came instead of a seat.
    pub seat: anyhow::Result<Option<Seat>>,
    pub reason: String,
    /// The user who is waiting for the outcome.
    pub asker: Option<oneshot::Sender<Result<MoveRow, String>>>,
}

#[derive(Default)]
pub struct Facts {
    pub stay: Option<Stay>,
    pub moving: bool,
    /// Runnable, but kept from running until there is room.
    pub held: bool,
    /// The same for a body, which its runner keeps parked.
    pub held_away: bool,
    pub moves: u64,
    /// A child was lost with its host, and this process's task has yet to hear of that.
    pub has_lost_child: bool,
    /// Why it is where it is, as a clause.
    pub why: Option<String>,
    /// Why it must stay at home until its next exec.
    pub pinned: Option<String>,
    /// How often it has had to come home since its last exec, and the latest reason.
    pub recalls: u64,
    pub last_recall: Option<String>,
    /// Why another process needs it at home until its next exec.
    pub summoned: Option<String>,
    /// The signals that it has waited for with `sigtimedwait` since its last exec.
    pub awaited_signals: u64,
    /// The descriptors that its last body shared with no other process.
    pub unshared: Vec<i32>,
    /// All that it had used at its latest move.
    pub at_move: Usage,
    /// For each thread at that move, what it had used away and in all.
    pub threads_at_move: HashMap<Pid, (Usage, Usage)>,
    /// Used by bodies that are over.
    pub used_away: Usage,
    /// Its `RUSAGE_CHILDREN` since it last made a snapshot, and what that would have been without.
    pub go_between: Option<Box<[Rusage; 2]>>,
    /// Used away by descendants that it has reaped.
    reaped_away: Usage,
    /// The same for dead children that it may not have reaped yet.
    unreaped_away: Vec<(Pid, Usage)>,
}

/// A stay on a host.
pub struct Stay {
    pub node: NodeId,
    pub epoch: Epoch,
    pub usage_on_arrival: Usage,
    pub report: Report,
}

impl Facts {
    pub fn doing(&self) -> Doing {
        match () {
            () if self.moving => Doing::Moving,
            () if self.held_away || (self.held && self.stay.is_none()) => Doing::Held,
            () => Doing::Running,
        }
    }

    /// All the use that the home kernel has not seen.
    pub fn away(&self) -> Usage {
        self.used_away
            + self.stay.as_ref().map_or_else(Usage::default, |stay| stay.report.usage - stay.usage_on_arrival)
    }

    pub fn forget_program(&mut self) {
        (self.why, self.pinned, self.summoned, self.recalls, self.last_recall) = Default::default();
        self.awaited_signals = 0;
    }

    pub fn end_stay(&mut self, final_usage: Option<Usage>) {
        if let (Some(stay), Some(usage)) = (&mut self.stay, final_usage) {
            stay.report.usage = usage;
        }
        self.used_away = self.away();
        self.stay = None;
    }

    pub fn child_died(&mut self, pid: Pid, away: Usage) {
        if self.unreaped_away.len() % UNREAPED_BATCH == UNREAPED_BATCH - 1 {
            self.children_away();
        }
        self.unreaped_away.push((pid, away));
    }

    /// Once it has reaped a child of its own, a go-between's few milliseconds are left among that child's.
    pub fn without_go_betweens(&self, children: Rusage) -> Rusage {
        self.go_between.as_ref().filter(|accounts| accounts[0] == children).map_or(children, |accounts| accounts[1])
    }

    pub fn dead_child_away(&self, pid: Pid) -> Option<Usage> {
        self.unreaped_away.iter().rev().find(|(child, _)| *child == pid).map(|(_, away)| *away)
    }

    /// Most waits are never shown to the keeper, so it finds out here which zombies have gone.
    pub fn children_away(&mut self) -> Usage {
        let is_zombie = |pid: Pid| Stat::of_thread(pid.0).is_ok_and(|stat| stat.state == 'Z');
        for (_, away) in self.unreaped_away.extract_if(.., |(pid, _)| !is_zombie(*pid)) {
            self.reaped_away += away;
        }
        self.reaped_away
    }
}

impl Record {
    pub fn new(pid: Pid, parent: Option<Pid>) -> Self {
        let (wakeup, inbox, chute, facts, story, calls, kernel_io, reading, last_sample) = Default::default();
        Self { pid, parent, wakeup, inbox, chute, facts, story, calls, kernel_io, reading, last_sample }
    }

    pub fn post(&self, mail: Mail) {
        // No later write may overtake it.
        self.chute.borrow().as_ref().map(Chute::shut);
        self.inbox.borrow_mut().push_back(mail);
        self.wakeup.notify_one();
    }

    pub fn host(&self) -> Option<NodeId> {
        self.facts.borrow().stay.as_ref().map(|stay| stay.node.clone())
    }

    pub fn cpu_ns_at_home(&self) -> u64 {
        clock::process_cpu_ns(self.pid.0, Cpu::Total).unwrap_or(0)
    }

    /// Wherever it was spent.
    pub fn cpu_ns(&self) -> u64 {
        self.cpu_ns_at_home().saturating_add(self.facts.borrow().away().cpu_ns)
    }

    pub fn resident_bytes(&self) -> u64 {
        match &self.facts.borrow().stay {
            Some(stay) => stay.report.resident_bytes,
            None => Stat::of_thread(self.pid.0).map_or(0, |stat| stat.resident_bytes()),
        }
    }

    pub fn sample(&self, job: &Job) -> Sample {
        let (facts, time) = (self.facts.borrow(), Duration::from_nanos);
        if let Some(Stay { report, .. }) = &facts.stay {
            let (io_calls, io_bytes) = self.io(&facts);
            return Sample {
                at: time(report.at_ns),
                cpu: time(report.usage.cpu_ns),
                system: time(report.usage.system_ns),
                faults: report.faults,
                resident_bytes: report.resident_bytes,
                runnable: report.runnable,
                io_calls,
                io_bytes,
                served: time(report.served_ns),
                waited: time(report.waited_ns),
                queued: time(report.queued_ns),
                is_loading: report.is_loading,
                is_paused: report.is_paused,
            };
        }
        let (away, at) = (facts.away(), time(clock::monotonic_ns()));
        let cpu = time(self.cpu_ns_at_home().saturating_add(away.cpu_ns));
        // Thousands may be asleep, and must cost next to nothing.
        if let Some(last) = self.last_sample.get().filter(|last| last.cpu == cpu && last.runnable == 0) {
            return Sample { at, ..last };
        }
        let (stat, (io_calls, io_bytes)) = (Stat::of_process(self.pid.0).ok(), self.io(&facts));
        // As in the load average. Forks that queue for the locks of their family's memory do not want company.
        let runnable = stat.as_ref().map_or(0, |stat| procfs::threads_in(&['R', 't', 'D'], self.pid.0, stat));
        let sample = Sample {
            at,
            cpu,
            system: time(stat.as_ref().map_or(0, Stat::system_ns).saturating_add(away.system_ns)),
            faults: stat.as_ref().map_or(0, Stat::minor_faults).saturating_add(away.minor_faults),
            resident_bytes: stat.as_ref().map_or(0, Stat::resident_bytes),
            runnable: if job.tracer.is_job_stopped(self.pid.0) { 0 } else { runnable },
            io_calls,
            io_bytes,
            ..Sample::default()
        };
        self.last_sample.set(Some(sample));
        sample
    }

    /// The reads and writes that were made at home, by the process, its deputy or a clerk, and their bytes.
    fn io(&self, facts: &Facts) -> (u64, u64) {
        let counts @ [reads, writes, bytes] =
            self.kernel_io.get().filter(|_| facts.stay.is_some()).unwrap_or_else(|| {
                let io = Fields::of(self.pid.0, "io").ok();
                let count = |key| io.as_ref().map_or(0, |io| io.number(key, 10));
                [count("syscr"), count("syscw"), count("rchar") + count("wchar")]
            });
        self.kernel_io.set(facts.stay.as_ref().map(|_| counts));
        let (unseen, mut reading) = (facts.used_away + self.written_through_chute(), self.reading.borrow_mut());
        let calls = reading.weigh(self.pid, reads, facts.stay.is_some(), &facts.away()).saturating_add(writes);
        (calls.saturating_add(unseen.writes), (bytes + reading.fetched_bytes).saturating_add(unseen.written_bytes))
    }

    pub fn forwarded_calls(&self) -> u64 {
        self.calls.count() + self.written_through_chute().writes
    }

    /// What has not been added to its facts yet.
    pub fn written_through_chute(&self) -> Usage {
        self.chute.borrow().as_ref().map(Chute::usage).unwrap_or_default()
    }

    /// Returns its own CPU seconds.
    pub fn count_into(&self, totals: &mut JobRow, cpu_ns_at_home: u64) -> f64 {
        let away = self.facts.borrow().away();
        let cpu_seconds = cpu_ns_at_home.saturating_add(away.cpu_ns) as f64 / NS_PER_S;
        totals.cpu_seconds += cpu_seconds;
        totals.cpu_seconds_away += away.cpu_ns as f64 / NS_PER_S;
        totals.calls_local = totals.calls_local.saturating_add(away.local_calls);
        totals.calls_forwarded = totals.calls_forwarded.saturating_add(away.late_calls);
        cpu_seconds
    }

    pub fn row(&self, job: &Job, job_stopped: bool) -> ProcessRow {
        let facts = self.facts.borrow();
        let runnable = match &facts.stay {
            Some(stay) => stay.report.runnable > 0,
            None => {
                Stat::of_thread(self.pid.0).is_ok_and(|stat| procfs::threads_in(&['R', 't'], self.pid.0, &stat) > 0)
            }
        };
        let state = match facts.doing() {
            Doing::Moving => ProcessState::Moving,
            _ if job_stopped => ProcessState::Stopped,
            Doing::Held => ProcessState::Held,
            _ if runnable => ProcessState::Running,
            _ => ProcessState::Sleeping,
        };
        ProcessRow {
            pid: self.pid,
            job: job.spec.job,
            user: job.spec.user.clone(),
            command: procfs::command_line(self.pid.0),
            node: self.host().unwrap_or_else(|| job.home().clone()),
            state,
            cpu_seconds: self.cpu_ns() as f64 / NS_PER_S,
            memory_bytes: self.resident_bytes(),
            moves: facts.moves,
        }
    }
}
