//! What the keeper tells users of a job: its totals, its timeline, its progress, and lines on its terminal.

mod progress;
mod terminal;
mod timeline;

use std::cell::{Ref, RefCell};

use roam_os::tracer::Tracer;
use roam_protocol::NodeId;
use roam_protocol::listing::JobRow;
use roam_protocol::local::KeeperSpec;
use roam_protocol::timeline::Timeline;

use self::progress::Tracker;
pub use self::terminal::Terminal;
pub use self::timeline::{JobTimeline, unix_seconds};
use crate::record::{Processes, Record};

const NS_PER_S: f64 = 1e9;

pub struct Reports {
    /// Its times and calls cover the processes that have ended; `row` adds the living.
    totals: RefCell<JobRow>,
    timeline: RefCell<JobTimeline>,
    tracker: RefCell<Tracker>,
    pub terminal: Terminal,
}

impl Reports {
    pub fn new(spec: &KeeperSpec) -> Self {
        let (job, user, command) = (spec.job, spec.user.clone(), spec.command.clone());
        Self {
            totals: RefCell::new(JobRow { job, user, command, running: true, ..JobRow::default() }),
            timeline: RefCell::new(JobTimeline::new(spec)),
            tracker: RefCell::default(),
            terminal: Terminal::new(spec),
        }
    }

    pub fn count(&self, change: impl FnOnce(&mut JobRow)) {
        change(&mut self.totals.borrow_mut());
    }

    /// Begins a new span if the process has been held, released, moved or given a new program since its last.
    pub fn update_timeline(&self, record: &Record) {
        if record.timeline.borrow().is_behind(record.standing()) {
            self.timeline.borrow_mut().note(record);
        }
    }

    /// `is_root`: it is the job's first process, and so probably only the launcher of its work.
    pub fn ended(&self, record: &Record, cpu_ns_at_home: u64, is_root: bool) {
        let (mut totals, mut tracker) = (self.totals.borrow_mut(), self.tracker.borrow_mut());
        let cpu_seconds = add_into(&mut totals, record, cpu_ns_at_home);
        self.timeline.borrow_mut().close(record, (cpu_seconds * NS_PER_S) as u64);
        if !(record.is_lost() || is_root && tracker.has_seen_work()) {
            tracker.ended(cpu_seconds, totals.processes);
        }
    }

    pub fn row(&self, processes: &Processes, tracer: &Tracer, home: &NodeId) -> JobRow {
        let (mut row, records) = (self.totals.borrow().clone(), processes.all());
        let living: Vec<_> = records.iter().map(|it| (&**it, add_into(&mut row, it, it.cpu_ns_at_home()))).collect();
        let age = self.timeline.borrow().age();
        JobRow { progress: self.tracker.borrow_mut().progress(age, &living, row.cpu_seconds, tracer, home), ..row }
    }

    pub fn timeline(&self) -> Ref<'_, JobTimeline> {
        self.timeline.borrow()
    }

    pub fn whole_timeline(&self, processes: &Processes) -> Timeline {
        self.timeline.borrow_mut().timeline(processes.all().iter().map(|record| (&**record, record.cpu_ns())))
    }
}

/// Returns the process's own CPU seconds.
fn add_into(totals: &mut JobRow, record: &Record, cpu_ns_at_home: u64) -> f64 {
    let away = record.away();
    let cpu_seconds = cpu_ns_at_home.saturating_add(away.cpu_ns) as f64 / NS_PER_S;
    totals.cpu_seconds += cpu_seconds;
    totals.cpu_seconds_away += away.cpu_ns as f64 / NS_PER_S;
    totals.calls_local = totals.calls_local.saturating_add(away.local_calls);
    totals.calls_forwarded =
        totals.calls_forwarded.saturating_add(away.late_calls).saturating_add(record.calls().calls);
    cpu_seconds
}
