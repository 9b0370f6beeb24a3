//! What the keeper tells users of a job: its totals, timeline and progress, its file on the disk, and lines on its terminal.

mod file;
mod hunger;
mod progress;
mod roll;
mod summary;
mod terminal;
mod timeline;

use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use roam_os::locked::Locked;
use roam_os::tracer::Tracer;
use roam_protocol::job_file::SYNCED_AGE;
use roam_protocol::listing::{JobRow, JobState};
use roam_protocol::local::KeeperSpec;
use roam_protocol::timeline::Timeline;
use roam_protocol::{NodeId, Pid};

use self::file::JobFile;
use self::hunger::Hunger;
use self::progress::Tracker;
use self::roll::Roll;
use self::summary::Summary;
pub use self::terminal::Terminal;
pub use self::timeline::{JobTimeline, unix_seconds};
use crate::record::{Processes, Record};

const NS_PER_S: f64 = 1e9;
/// A job that has taken this long ends with a summary.
const LONG: Duration = Duration::from_secs(60);

/// What a link concludes from its host's silence.
const HOSTS_FAULT: &str = ", so it is down or cut off";

pub struct Reports {
    /// Its times and calls cover the processes that have ended; `row` adds the living.
    totals: Locked<JobRow>,
    timeline: Locked<JobTimeline>,
    tracker: Locked<Tracker>,
    root: Pid,
    root_status: Locked<Option<u8>>,
    pub terminal: Terminal,
    pub summary: Summary,
    pub file: JobFile,
    pub hunger: Hunger,
    pub roll: Roll,
    /// As the daemon last told.
    pub is_home_cut_off: Locked<bool>,
}

impl Reports {
    pub fn new(spec: &KeeperSpec) -> io::Result<Self> {
        Ok(Self {
            totals: Locked::new(spec.first_row()),
            timeline: Locked::new(JobTimeline::new(spec)),
            tracker: Locked::default(),
            root: spec.root,
            root_status: Locked::new(None),
            terminal: Terminal::new(spec),
            summary: Summary::new(spec),
            file: JobFile::inherit(spec)?,
            hunger: Hunger::default(),
            roll: Roll::default(),
            is_home_cut_off: Locked::new(false),
        })
    }

    pub fn count(&self, change: impl FnOnce(&mut JobRow)) {
        change(&mut self.totals.borrow_mut());
    }

    pub fn max_cores(&self) -> Option<u32> {
        self.totals.borrow().max_cores
    }

    /// The reason for a loss as its user should hear it. A host that is silent like all other nodes is hardly to blame.
    pub fn explain_loss(&self, reason: String, home: &NodeId) -> String {
        match reason.split_once(HOSTS_FAULT).filter(|_| self.is_home_cut_off.get()) {
            Some((silence, sequel)) => {
                format!("{silence}, like every other node, so its home {home} was probably cut off{sequel}")
            }
            None => reason,
        }
    }

    /// Begins a new span if the process has been held, released, moved or given a new program since its last.
    pub fn update_timeline(&self, record: &Record) {
        if record.timeline.borrow().is_behind(record.standing()) {
            self.timeline.borrow_mut().note(record);
            self.roll.note(record);
        }
    }

    pub fn ended(&self, record: &Record, cpu_ns_at_home: u64, status: u8) {
        self.roll.note_end(record.pid);
        // A later process may get the same PID.
        let is_root = record.pid == self.root && self.root_status.get().is_none();
        if is_root {
            self.root_status.set(Some(status));
        }
        let (mut totals, mut tracker) = (self.totals.borrow_mut(), self.tracker.borrow_mut());
        let cpu_seconds = add_into(&mut totals, record, cpu_ns_at_home);
        self.timeline.borrow_mut().close(record, (cpu_seconds * NS_PER_S) as u64);
        // The first process is probably only the launcher of the work.
        if !(record.is_lost() || is_root && tracker.has_seen_work()) {
            tracker.ended(cpu_seconds, totals.processes);
        }
    }

    pub fn row(&self, processes: &Processes, tracer: &Tracer, home: &NodeId) -> JobRow {
        let (mut row, records) = (self.totals.borrow().clone(), processes.all());
        let living: Vec<_> = records.iter().map(|it| (&**it, add_into(&mut row, it, it.cpu_ns_at_home()))).collect();
        let age = self.timeline.borrow().age();
        [row.bytes_sent, row.bytes_received] = roam_net::guarded::traffic();
        let is_stopped = |record: &Arc<Record>| tracer.is_job_stopped(record.pid.0);
        if !records.is_empty() && records.iter().all(is_stopped) {
            row.state = JobState::Stopped;
        }
        row.hosts = self.timeline.borrow().hosts().to_vec();
        JobRow { progress: self.tracker.borrow_mut().progress(age, &living, row.cpu_seconds, tracer, home), ..row }
    }

    pub fn is_long(&self) -> bool {
        self.timeline.borrow().age() >= LONG
    }

    /// Only the first call says anything.
    pub fn sum_up(&self, row: &JobRow) {
        self.terminal.say_last(&self.summary.line(row));
    }

    /// Returns the job's final row, and the length of its file if that could be written.
    pub async fn finish(&self, row: JobRow, processes: &Processes) -> (JobRow, Option<u64>) {
        let row = row.ended(self.root_status.get().unwrap_or(JobRow::KILLED), unix_seconds());
        if self.is_long() {
            self.sum_up(&row);
        }
        let must_sync = self.timeline.borrow().age() >= SYNCED_AGE;
        let file_bytes = self.file.finish(row.clone(), self.whole_timeline(processes), must_sync).await;
        (row, file_bytes)
    }

    pub fn timeline(&self) -> impl Deref<Target = JobTimeline> {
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
