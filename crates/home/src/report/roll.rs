//! Keeps the daemon told of the job's living processes, so that it can say what was unfinished if the keeper or home dies.
//!
//! A birth only leaves a note here. Most commands end before the notes are next read, and cost nothing more.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use roam_net::local::LineSender;
use roam_os::locked::Locked;
use roam_protocol::Pid;
use roam_protocol::job_file::{Invocation, RollChange};
use roam_protocol::local::FromKeeper;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::timeline::unix_seconds;
use crate::record::{Processes, Record};

/// Between two rounds there is a rest this many times as long as the last, within these bounds.
const REST: (u32, Duration, Duration) = (20, Duration::from_millis(100), Duration::from_secs(2));
/// The texts of one message. The rest waits for the next round.
const ROUND_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Roll {
    notes: Locked<Notes>,
    has_notes: Notify,
}

#[derive(Default)]
struct Notes {
    /// Those that the daemon knows or is about to, each with the number of its program.
    told: HashMap<Pid, u64>,
    untold: HashMap<Pid, u64>,
    ended: Vec<Pid>,
    is_daemon_new: bool,
}

impl Roll {
    /// It may have been born, or have begun another program.
    pub fn note(&self, record: &Record) {
        let program = record.timeline.borrow().programs();
        let mut notes = self.notes.borrow_mut();
        if notes.told.get(&record.pid) != Some(&program) {
            notes.untold.insert(record.pid, program);
            self.has_notes.notify_one();
        }
    }

    pub fn note_end(&self, pid: Pid) {
        let mut notes = self.notes.borrow_mut();
        notes.untold.remove(&pid);
        if notes.told.remove(&pid).is_some() {
            notes.ended.push(pid);
            self.has_notes.notify_one();
        }
    }

    pub fn begin_anew(&self) {
        self.notes.borrow_mut().is_daemon_new = true;
        self.has_notes.notify_one();
    }

    pub async fn keep(&self, processes: &Processes, daemon: &LineSender<FromKeeper>) {
        let mut rest = REST.1;
        loop {
            self.has_notes.notified().await;
            sleep(rest).await;
            let (began, (mut change, untold)) = (Instant::now(), self.take_notes());
            let records = Vec::from_iter(untold.into_iter().filter_map(|pid| processes.get(pid)));
            if !records.is_empty() {
                let left;
                (change.begun, left) = read(records);
                self.put_back(left);
            }
            if change.is_whole || !change.begun.is_empty() || !change.ended.is_empty() {
                daemon.send(FromKeeper::Roll(change));
            }
            rest = (began.elapsed() * REST.0).clamp(REST.1, REST.2);
        }
    }

    fn take_notes(&self) -> (RollChange, Vec<Pid>) {
        let Notes { told, untold, ended, is_daemon_new } = &mut *self.notes.borrow_mut();
        let (is_whole, ended, untold) = (std::mem::take(is_daemon_new), std::mem::take(ended), std::mem::take(untold));
        told.extend(&untold);
        let pids = if is_whole { told.keys() } else { untold.keys() }.copied().collect();
        (RollChange { time: unix_seconds(), is_whole, ended, begun: Vec::new() }, pids)
    }

    fn put_back(&self, records: Vec<Arc<Record>>) {
        let Notes { told, untold, .. } = &mut *self.notes.borrow_mut();
        for (pid, program) in records.iter().filter_map(|record| told.get_key_value(&record.pid)) {
            untold.entry(*pid).or_insert(*program);
            self.has_notes.notify_one();
        }
    }
}

/// Also returns those for which this round has no room.
fn read(mut records: Vec<Arc<Record>>) -> (Vec<(Pid, Invocation)>, Vec<Arc<Record>>) {
    let (mut begun, mut bytes) = (Vec::new(), 0);
    while let Some(record) = records.pop_if(|_| bytes < ROUND_BYTES) {
        let invocation = record.invocation();
        bytes += invocation.bytes();
        begun.push((record.pid, invocation));
    }
    (begun, records)
}
