//! What became of the processes that lost a host under `--recover`, by roam's own account. These are figures: no rule reads them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use serde_json::Value;

const NOT_RECOVERED: &str = "it could not be recovered: ";

#[derive(Default, serde::Serialize)]
pub struct Tally {
    pub recovered: usize,
    /// Losses by SIGPWR, by their reason.
    pub not_recovered: BTreeMap<String, usize>,
    /// From a process's first `recovering` to its `recovered`.
    pub longest_recovery_seconds: f64,
}

impl Tally {
    /// `None` for a run without the flag.
    pub fn load(record: &Path) -> Option<Tally> {
        let text = fs::read_to_string(record.join("events.txt")).ok()?;
        let (mut tally, mut seen, mut began) = (Tally::default(), BTreeSet::new(), BTreeMap::new());
        for (home, event) in text.lines().filter(|line| seen.insert(*line)).filter_map(|line| line.split_once(' ')) {
            let Ok(event) = serde_json::from_str::<Value>(event) else { continue };
            let process = (home, event["job"].as_u64(), event["pid"].as_u64());
            let time = event["time"].as_f64().unwrap_or_default();
            match event["kind"].as_str() {
                Some("recovering") => drop(began.entry(process).or_insert(time)),
                Some("recovered") => {
                    let seconds = time - began.remove(&process).unwrap_or(time);
                    tally.recovered += 1;
                    tally.longest_recovery_seconds = tally.longest_recovery_seconds.max(seconds);
                }
                _ => *tally.not_recovered.entry(reason(&event)).or_default() += 1,
            }
        }
        Some(tally)
    }

    pub fn add(mut self, other: &Tally) -> Tally {
        self.recovered += other.recovered;
        self.longest_recovery_seconds = self.longest_recovery_seconds.max(other.longest_recovery_seconds);
        for (reason, count) in &other.not_recovered {
            *self.not_recovered.entry(reason.clone()).or_default() += count;
        }
        self
    }

    pub fn print(&self) {
        let (recovered, longest) = (self.recovered, self.longest_recovery_seconds);
        let all = recovered + self.not_recovered.values().sum::<usize>();
        println!("recovered from {recovered} of {all} losses, in {longest:.1} s at most");
        self.not_recovered.iter().for_each(|(reason, count)| println!("{count:>6}  {reason}"));
    }
}

fn reason(event: &Value) -> String {
    let reason = event["reason"].as_str().unwrap_or_default();
    match reason.split_once(NOT_RECOVERED) {
        Some((_, why)) => why.into(),
        None => format!("no replay was tried: {}", reason.replace(|it: char| it.is_ascii_digit(), "")),
    }
}
