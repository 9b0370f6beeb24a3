//! The rows that roam's listings print. Scripts depend on the field names: add to them, never rename them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::limits::HomeLoad;
use crate::{NodeId, Pid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessRow {
    pub pid: Pid,
    pub job: u64,
    pub user: String,
    pub command: String,
    pub node: NodeId,
    pub state: ProcessState,
    pub cpu_seconds: f64,
    pub memory_bytes: u64,
    pub moves: u64,
}

impl ProcessRow {
    /// Gives each command line an equal part of the room in a listing, so that nobody's can make it too long to send.
    pub fn shorten_commands(rows: &mut [Self]) {
        const ROOM_BYTES: usize = 4 << 20;
        let most = ROOM_BYTES / rows.len().max(1);
        rows.iter_mut().for_each(|row| row.command.truncate(row.command.floor_char_boundary(most)));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProcessState {
    Running,
    Sleeping,
    Stopped,
    Held,
    Moving,
    Recovering,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobRow {
    pub job: u64,
    pub home: Option<NodeId>,
    pub user: String,
    pub command: String,
    /// Every process that the job has had, `finished` and `lost` ones included.
    pub processes: u64,
    pub finished: u64,
    pub lost: u64,
    /// How often a process has gone on after the loss of its host.
    pub recovered: u64,
    pub moves: u64,
    pub cpu_seconds: f64,
    pub cpu_seconds_away: f64,
    /// Calls that a runner answered.
    pub calls_local: u64,
    pub calls_forwarded: u64,
    /// By its keeper, to and from its hosts.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// From `roam run` or `roam set`.
    pub max_cores: Option<u32>,
    /// Whether it has yet to end.
    pub running: bool,
    pub state: JobState,
    /// That of its first process, as a shell's `$?`, once all its processes have ended. `None` if that could not be recorded.
    pub status: Option<u8>,
    /// Unix seconds.
    pub started: f64,
    pub ended: Option<f64>,
    /// The nodes other than home on which its processes have run.
    pub hosts: Vec<NodeId>,
    pub progress: Progress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum JobState {
    Running,
    /// A signal has stopped all its processes.
    Stopped,
    #[default]
    Ended,
}

impl JobRow {
    /// The status of a job that died with its keeper or its home.
    pub const KILLED: u8 = 128 + libc::SIGKILL as u8;

    pub fn ended(self, status: u8, at: f64) -> JobRow {
        let progress = Progress { done: self.progress.done, seconds: self.progress.seconds, ..Progress::default() };
        JobRow { running: false, state: JobState::Ended, status: Some(status), ended: Some(at), progress, ..self }
    }
}

/// One job's processes on a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuestRow {
    pub home: NodeId,
    /// The user's name and the job's number at home.
    pub user: String,
    pub job: u64,
    /// Those that it has been granted.
    pub cores: u32,
    pub processes: u32,
    pub memory_bytes: u64,
    /// What it has had of this host since its runner started.
    pub cpu_seconds: f64,
}

/// How far a job has come. It counts the processes that do the work, and not their launchers and helpers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Progress {
    pub done: u64,
    pub working: u64,
    pub moving: u64,
    /// Or stopped.
    pub held: u64,
    /// How many are working on each node.
    pub places: BTreeMap<NodeId, u32>,
    /// Its CPU seconds a second, since it was last looked at.
    pub cores: f64,
    /// The same of its keeper, which is no work of the job's own.
    pub overhead_cores: f64,
    /// Since its start, or from its start to its end.
    pub seconds: f64,
    /// An estimate, once some processes have ended.
    pub seconds_left: Option<f64>,
    /// It starts processes as others end, like `make -j`, so there is no knowing how many it will have.
    pub more_to_come: bool,
}

/// One screen of `roam top`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    pub home: HomeLoad,
    pub nodes: Vec<NodeRow>,
    pub jobs: Vec<JobRow>,
    /// The latest, oldest first. Holds are left out, since a large job has thousands at once.
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoveRow {
    pub pid: Pid,
    pub from: NodeId,
    pub to: NodeId,
    pub total_ms: f64,
    pub frozen_ms: f64,
    pub bytes_sent: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Unix seconds.
    pub time: f64,
    pub kind: EventKind,
    pub job: u64,
    pub pid: Pid,
    pub from: Option<NodeId>,
    pub to: Option<NodeId>,
    pub reason: String,
    /// Of a lost process: all its arguments, quoted for a shell where they need it, and its working directory. Either is
    /// missing if it cannot be given exactly.
    pub command: Option<String>,
    pub directory: Option<String>,
}

impl Event {
    /// Of the parts whose length a user decides.
    pub fn text_bytes(&self) -> usize {
        self.command.iter().chain(&self.directory).chain([&self.reason]).map(String::len).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EventKind {
    Moved,
    Refused,
    Held,
    Lost,
    Recovering,
    Recovered,
    Rejoined,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeRow {
    pub name: NodeId,
    pub address: SocketAddr,
    pub state: NodeState,
    pub slots: u32,
    /// In cores: the runnable threads of its owner and its guests, and the room that it has reserved.
    pub load: f32,
    pub guests: u32,
    /// What it would still grant to guests.
    pub free_memory_bytes: u64,
    /// Whether it is the node that made the listing.
    pub this_node: bool,
    /// What it spoke when it was last heard, if that is why it counts as down.
    pub other_protocol: Option<String>,
    /// Its make and level, if it is up and has told.
    pub cpu: Option<String>,
    /// Whether it is up, and its CPU can take this home's processes.
    pub fits: bool,
    /// The settings of `baseline` at this home with which its CPU could.
    pub baselines: Vec<String>,
    /// Of this node only: another machine that has its identity.
    pub twin: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    #[default]
    Up,
    Draining,
    OwnerActive,
    Down,
}

/// Command lines and reasons are the words of other users and machines, and must not drive this user's terminal.
pub fn printable(text: &str) -> String {
    text.chars().map(|character| if character.is_control() { ' ' } else { character }).collect()
}

/// A word as a shell has to be given it, in printable characters.
pub fn quoted(word: impl AsRef<[u8]>) -> String {
    let Some(word) = str::from_utf8(word.as_ref()).ok().filter(|word| !word.contains(char::is_control)) else {
        return format!("$'{}'", word.as_ref().escape_ascii());
    };
    let is_plain = |character: char| character.is_alphanumeric() || "%+,-./:=@_".contains(character);
    if !word.is_empty() && word.chars().all(is_plain) {
        word.to_owned()
    } else {
        format!("'{}'", word.replace('\'', r"'\''"))
    }
}

/// A command as bash has to be given it. Only the first word could pass for an assignment or a keyword.
pub fn quoted_command<'a>(words: impl Iterator<Item = &'a [u8]>) -> String {
    const KEYWORDS: &str = "case coproc do done elif else esac fi for function if in select then time until while";
    let mut words = Vec::from_iter(words.map(quoted));
    let is_misread = |word: &str| word.contains('=') || KEYWORDS.split(' ').any(|keyword| keyword == word);
    if let Some(first) = words.first_mut().filter(|first| !first.ends_with('\'') && is_misread(first)) {
        *first = format!("'{first}'");
    }
    words.join(" ")
}

pub fn seconds(count: f64) -> String {
    let whole = count as u64;
    match whole {
        ..60 => format!("{count:.2}s"),
        60..3600 => format!("{}m{:02}s", whole / 60, whole % 60),
        _ => format!("{}h{:02}m", whole / 3600, whole / 60 % 60),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shell_reads_a_quoted_word_back_as_it_was() {
        for word in [&b"plain"[..], b"", b"it's a b", b"two\nlines\n", b"\xff1 '\"\\ \x1b[0m", "é\t".as_bytes()] {
            assert_eq!(printable(&quoted(word)), quoted(word));
            let script = format!("printf %s {}", quoted(word));
            assert_eq!(std::process::Command::new("bash").args(["-c", &script]).output().unwrap().stdout, word);
        }
    }
}
