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
}

impl Tally {
    /// `None` for a run without the flag.
    pub fn load(record: &Path) -> Option<Tally> {
        let text = fs::read_to_string(record.join("events.txt")).ok()?;
        let (mut tally, mut seen) = (Tally::default(), BTreeSet::new());
        for (_home, event) in text.lines().filter(|line| seen.insert(*line)).filter_map(|line| line.split_once(' ')) {
            let Ok(event) = serde_json::from_str::<Value>(event) else { continue };
            match event["kind"].as_str() {
                Some("recovering") => {}
                Some("recovered") => tally.recovered += 1,
                _ => *tally.not_recovered.entry(reason(&event)).or_default() += 1,
            }
        }
        Some(tally)
    }

    pub fn add(mut self, other: &Tally) -> Tally {
        self.recovered += other.recovered;
        for (reason, count) in &other.not_recovered {
            *self.not_recovered.entry(reason.clone()).or_default() += count;
        }
        self
    }

    pub fn print(&self) {
        let all = self.recovered + self.not_recovered.values().sum::<usize>();
        println!("recovered from {} of {all} losses", self.recovered);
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
