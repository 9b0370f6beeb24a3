//! Where a job's processes have been, so that no test can pass by staying at home.

use std::fs;

use serde_json::Value;

use crate::{Launch, Node, PATIENCE, Process, wait_for};

/// A move may find a process in one of these states, and then only waits a moment.
const PASSING_STATES: [&str; 6] =
    ["is making a call", "middle of a vfork", "reading the clock", "it has ended", "it is ending", " already"];

/// The account of one finished job, from `roam jobs` and `roam events`.
#[derive(Debug)]
pub struct Travel {
    pub moves: u64,
    pub calls_forwarded: u64,
    pub calls_local: u64,
    pub cpu_seconds: f64,
    pub cpu_seconds_away: f64,
    /// The reasons for which processes had to be at home. Each begins "it ".
    pub reasons_for_home: Vec<String>,
}

impl Travel {
    /// Of the job's CPU time.
    pub fn share_away(&self) -> f64 {
        self.cpu_seconds_away / self.cpu_seconds
    }

    /// Each of `allowed` is a part of a reason for which this job may go home.
    #[track_caller]
    pub fn assert_went_home_only_for(&self, allowed: &[&str]) {
        let unexpected = self.reasons_for_home.iter().find(|reason| !allowed.iter().any(|part| reason.contains(part)));
        assert_eq!(unexpected, None, "a process had to be at home");
    }

    #[track_caller]
    pub fn assert_was_away(&self, allowed: &[&str]) {
        self.assert_went_home_only_for(allowed);
        assert!(self.moves > 0 && self.calls_forwarded > 0, "the job never left: {self:?}");
        assert!(self.cpu_seconds_away > 0.0, "the job did nothing away: {self:?}");
    }
}

impl Node<'_> {
    /// Waits until the newest job of this home is over.
    #[track_caller]
    pub fn last_travel(&self) -> Travel {
        let job = wait_for("the job's end", PATIENCE, || self.jobs().pop().filter(|job| job["running"] == false));
        let mut reasons_for_home: Vec<String> = (self.events().iter())
            .filter(|event| event["job"] == job["job"])
            .filter_map(|event| Some((event["kind"] == "refused", event["reason"].as_str()?)))
            .filter(|(refused, reason)| !refused || !PASSING_STATES.iter().any(|state| reason.contains(state)))
            .filter(|(_, reason)| reason.starts_with("it "))
            .map(|(_, reason)| reason.to_owned())
            .collect();
        reasons_for_home.dedup();
        let count = |field: &str| job[field].as_u64().expect("a count");
        let time = |field: &str| job[field].as_f64().expect("seconds");
        Travel {
            moves: count("moves"),
            calls_forwarded: count("calls_forwarded"),
            calls_local: count("calls_local"),
            cpu_seconds: time("cpu_seconds"),
            cpu_seconds_away: time("cpu_seconds_away"),
            reasons_for_home,
        }
    }

    /// `roam move PID TO --json`, to be started.
    pub fn mover(&self, pid: i32, to: &str) -> Launch {
        self.command(&["roam", "move", &pid.to_string(), to, "--json"])
    }

    /// Moves a process of this home, which must succeed.
    #[track_caller]
    pub fn move_to(&self, pid: i32, to: &str) -> Value {
        self.json(&["move", &pid.to_string(), to])
    }

    /// The body on this node of the process with that PID at home: it has the same PID in a namespace of its own.
    pub fn body(&self, pid: i32) -> Option<Process> {
        self.processes().into_iter().find(|process| {
            let status = fs::read_to_string(format!("/proc/{}/status", process.machine_pid)).unwrap_or_default();
            let pids = status.lines().find_map(|line| line.strip_prefix("NSpid:")).unwrap_or_default();
            // A zombie has no such line. Its figure is no guide, since it is approximate, and can be 0 for a body on the disk.
            pids.split_whitespace().skip(2).last() == Some(&pid.to_string()) && status.contains("\nVmRSS:")
        })
    }

    /// All that has come in on this node's link.
    #[track_caller]
    pub fn bytes_received(&self) -> u64 {
        self.link_counter(0)
    }

    #[track_caller]
    pub fn bytes_sent(&self) -> u64 {
        self.link_counter(8)
    }

    #[track_caller]
    fn link_counter(&self, column: usize) -> u64 {
        let counters = self.exec(&["cat", "/proc/net/dev"]).ok();
        let line = counters.lines().find_map(|line| line.trim().strip_prefix("eth0:")).expect("eth0's counters");
        line.split_whitespace().nth(column).and_then(|bytes| bytes.parse().ok()).expect("a count of bytes")
    }
}
