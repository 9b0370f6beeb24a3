//! Each job's *roll*: its living processes, as its keeper last told. If the keeper or home dies, those were unfinished.
//!
//! A roll's file has a line for each change, and is written anew once it is mostly of processes that have ended.
//! It is there from the job's start until a daemon has told of the job's end.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use roam_protocol::Pid;
use roam_protocol::job_file::{Invocation, RollChange};
use roam_protocol::listing::{Event, EventKind, JobRow};

const FOLDER: &str = "rolls";
/// Room for the commands of some 20,000 ordinary processes. Further ones are listed without theirs.
const TEXT_LIMIT_BYTES: usize = 4 << 20;
/// A file may grow to twice what its roll needs, and this much.
const SLACK_BYTES: usize = 256 << 10;

pub const KEEPER_DIED: &str = "it was unfinished at the last record before its job's keeper died";
/// A node in a container keeps its boot ID.
pub const EITHER_DIED: &str = "it was unfinished at the last record before its job's keeper or its home died";
pub const HOME_DIED: &str = "it was unfinished at the last record before its home went down";

#[derive(Default)]
pub struct Roll {
    living: BTreeMap<Pid, Invocation>,
    text_bytes: usize,
    /// Of the latest change.
    time: f64,
    /// The lines that the file lacks, unless it `is_stale` and has to be written anew.
    unwritten: Vec<u8>,
    is_stale: bool,
    file_bytes: usize,
    pub is_being_written: bool,
}

/// For a roll's file.
pub struct Lines {
    text: Vec<u8>,
    replace_all: bool,
}

impl Roll {
    pub fn change(&mut self, change: RollChange) {
        self.unwritten.extend(line(&change));
        let is_bloated = self.file_bytes + self.unwritten.len() > 2 * self.text_bytes + SLACK_BYTES;
        if change.is_whole || is_bloated || self.is_stale {
            self.distrust_file();
        }
        self.apply(change);
    }

    pub fn distrust_file(&mut self) {
        (self.unwritten, self.is_stale, self.file_bytes) = (Vec::new(), true, 0);
    }

    fn apply(&mut self, RollChange { time, is_whole, ended, begun }: RollChange) {
        self.time = time;
        if is_whole {
            (self.living, self.text_bytes) = Default::default();
        }
        for pid in ended.iter().chain(begun.iter().map(|(pid, _)| pid)) {
            self.text_bytes -= self.living.remove(pid).map_or(0, |old| old.bytes());
        }
        for (pid, invocation) in begun {
            let kept = if self.text_bytes < TEXT_LIMIT_BYTES { invocation } else { Invocation::default() };
            self.text_bytes += kept.bytes();
            self.living.insert(pid, kept);
        }
    }

    /// `None` if the file is up to date.
    pub fn take_lines(&mut self) -> Option<Lines> {
        let (replace_all, mut text) = (std::mem::take(&mut self.is_stale), std::mem::take(&mut self.unwritten));
        if replace_all {
            let begun = self.living.clone().into_iter().collect();
            text = line(&RollChange { time: self.time, is_whole: true, ended: Vec::new(), begun });
        }
        self.file_bytes += text.len();
        (!text.is_empty()).then_some(Lines { text, replace_all })
    }

    pub fn unfinished(self, row: &JobRow, reason: &str) -> Vec<Event> {
        let event = |(pid, Invocation { command, directory })| Event {
            time: self.time,
            kind: EventKind::Lost,
            job: row.job,
            pid,
            from: row.home.clone(),
            to: None,
            reason: reason.to_owned(),
            command,
            directory,
        };
        self.living.into_iter().map(event).collect()
    }
}

/// It begins with its newline, so that one which was cut short spoils no other.
fn line(change: &RollChange) -> Vec<u8> {
    format!("\n{}", serde_json::to_string(change).expect("a change is plain data")).into_bytes()
}

fn path(state: &Path, job: u64) -> PathBuf {
    state.join(FOLDER).join(job.to_string())
}

pub fn write(state: &Path, job: u64, Lines { text, replace_all }: Lines) -> io::Result<()> {
    let (path, draft) = (path(state, job), state.join(FOLDER).join("draft"));
    let written = if replace_all {
        DirBuilder::new().recursive(true).mode(0o700).create(state.join(FOLDER))?;
        fs::write(&draft, text).and_then(|()| fs::rename(&draft, &path))
    } else {
        File::options().append(true).open(&path)?.write_all(&text)
    };
    // What it has would soon be far from the truth.
    written.inspect_err(|_| _ = (fs::remove_file(draft), fs::remove_file(path), begin(state, job)))
}

/// Makes an empty one.
pub fn begin(state: &Path, job: u64) -> io::Result<()> {
    fs::write(path(state, job), "")
}

pub fn read(state: &Path, job: u64) -> Roll {
    let lines = File::open(path(state, job)).into_iter().flat_map(|file| BufReader::new(file).split(b'\n'));
    let mut roll = Roll::default();
    lines.map_while(Result::ok).filter_map(|line| serde_json::from_slice(&line).ok()).for_each(|it| roll.apply(it));
    roll
}

/// When a daemon last heard of a change, if the job still has a roll.
pub fn last_heard(state: &Path, job: u64) -> Option<f64> {
    path(state, job).exists().then(|| read(state, job).time)
}

pub fn remove(state: &Path, job: u64) {
    let _ = fs::remove_file(path(state, job));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_of_a_long_job_stays_small_and_has_just_the_living() {
        let (state, mut roll) = (tempfile::tempdir().unwrap(), Roll::default());
        for number in 0..20_000 {
            let invocation = Invocation { command: Some(format!("./simulate {number}")), directory: None };
            let (begun, ended) = (vec![(Pid(number), invocation)], vec![Pid(number - 3)]);
            roll.change(RollChange { time: 1.0, is_whole: number == 0, ended, begun });
            if number % 7 == 0 {
                write(state.path(), 1, roll.take_lines().unwrap()).unwrap();
                assert!(fs::metadata(path(state.path(), 1)).unwrap().len() < 2 * SLACK_BYTES as u64);
            }
        }
        let events = read(state.path(), 1).unfinished(&JobRow::default(), HOME_DIED);
        let commands = Vec::from_iter(events.into_iter().filter_map(|event| event.command));
        assert_eq!(commands, ["./simulate 19997", "./simulate 19998", "./simulate 19999"]);
    }
}
