//! What a daemon says to the keepers, runners and commands on its own node, and they to it.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::cpu::Cpu;
use crate::listing::{Event, JobRow, MoveRow, NodeRow, Overview, ProcessRow};
use crate::placement::{Allowance, Need, Offer, Room};
use crate::timeline::Timeline;
use crate::{JobKey, NodeId, Peer, Pid};

/// Listings show this much of a job's command line.
pub const COMMAND_LIMIT_CHARS: usize = 1024;

/// The options of `roam run`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunOptions {
    pub on: Option<NodeId>,
    pub shuffle_ms: Option<u64>,
    pub quiet: bool,
}

/// What keepers and runners need to know of their node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSpec {
    pub node: NodeId,
    pub daemon_socket: PathBuf,
    /// The folder with the node's certificate and key.
    pub identity: PathBuf,
    /// What it offers to guests, and what its own jobs are shown.
    pub cpu: Cpu,
    pub shown: Cpu,
}

/// All that a keeper starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeeperSpec {
    pub node: NodeSpec,
    pub key: JobKey,
    /// The job's number in listings.
    pub job: u64,
    /// The `roam run` that waits to be seized.
    pub root: Pid,
    pub uid: u32,
    pub user: String,
    pub command: String,
    pub options: RunOptions,
    /// Whether this home's processes move without being asked to, and what the job has at home to begin with.
    pub automatic: bool,
    pub room: Room,
}

/// All that a runner starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunnerSpec {
    pub node: NodeSpec,
    pub key: JobKey,
    pub home: NodeId,
    /// The folder of mapped files, which all runners of the node share.
    pub cache: PathBuf,
    /// A single-threaded process joins the guests' cgroups by writing `0` to each of these files.
    pub cgroups: Vec<PathBuf>,
}

/// The first message on a connection to the daemon's socket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Hello {
    Keeper(KeeperSpec),
    Runner(RunnerSpec),
    /// A `roam` command. It gets a `Result<Reply, String>`, or several if it follows events.
    Command(Request),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered once the sender has been seized.
    Run {
        command: String,
        options: RunOptions,
    },
    Processes,
    Jobs,
    Move(Pid, Destination),
    Why(Pid),
    Events {
        follow: bool,
    },
    Nodes,
    Drain(bool),
    Losses,
    /// Of the caller's jobs, or everyone's. A `first` one asks more nodes for fresh news.
    Overview {
        everyone: bool,
        first: bool,
    },
    /// Of this job, or of the caller's latest.
    Timeline(Option<u64>),
    /// Answered once the guests have gone, wherever they could.
    Vacate,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Seized {
        shows_baseline: bool,
    },
    /// The sender of `Run` is part of a job already.
    InJob,
    Processes(Vec<ProcessRow>),
    Jobs(Vec<JobRow>),
    Moved(MoveRow),
    Why(String),
    Events(Vec<Event>),
    Nodes(Vec<NodeRow>),
    Done,
    Overview(Overview),
    Timeline(Timeline),
}

/// Where a user wants a process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Destination {
    Home,
    Node(NodeId),
}

/// Room that a host has set aside for one process. It lapses unless a body claims it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub host: Peer,
    pub reservation: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromKeeper {
    /// The first process is seized, so `roam run` may exec; or why it is not.
    Seized(Result<(), String>),
    /// Asks for room on a node that a user chose, however busy its cores are. When the grant comes, the job has a
    /// runner there. With no `node`, any other node will do, except `avoid`.
    Reserve {
        id: u64,
        node: Option<NodeId>,
        avoid: Option<NodeId>,
        memory_bytes: u64,
    },
    Event(Event),
    Answer {
        id: u64,
        answer: Answer,
    },
    /// The job's last word.
    Finished(JobRow),
    /// Gives back room that no body will claim.
    Release(Grant),
    /// The job could not link to this host, though its daemon answered.
    Avoid(NodeId),
    /// The job had processes on this host when it was lost.
    Lost(NodeId),
    Need(Need),
    /// Comes just before the last word.
    Timeline(Timeline),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToKeeper {
    Reserved { id: u64, grant: Result<Grant, String> },
    Ask { id: u64, question: Question },
    Advice(Advice),
}

/// News for the job's placement policy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Advice {
    Offer(Offer),
    Room(Room),
    Allowance(NodeId, Allowance),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Job,
    Processes,
    Why(Pid),
    Move(Pid, Destination),
    Pace(Pid),
    Timeline,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Job(JobRow),
    Processes(Vec<ProcessRow>),
    Why(String),
    Moved(Result<MoveRow, String>),
    /// The process is not in this job.
    Unknown,
    Pace(Option<String>),
    Timeline(Timeline),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromRunner {
    /// Every body that the runner has now, and whether their lease has lapsed, so that none is about to need a core.
    /// Sent when either changes, and on reconnecting.
    Guests { guests: Vec<Guest>, lapsed: bool },
    /// Whether any file is on its way from home. A body that waits for one is about to need its core.
    Fetching(bool),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guest {
    pub pid: Pid,
    /// The body's PID as the host's daemon sees it.
    pub host_pid: i32,
    /// The reservation that it has claimed, until it first runs.
    pub arriving_under: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToRunner {
    /// Comes with the descriptor of a TCP connection that asked for this job and has not begun TLS yet.
    Connection,
    /// Whether the node's owner is using every core, so that even sending guests away must take little.
    Gentle(bool),
}
