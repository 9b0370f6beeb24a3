//! What a daemon says to the keepers, runners and commands on its own node, and they to it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::cpu::Cpu;
use crate::job_file::RollChange;
use crate::lift::Lifts;
use crate::limits::{LimitRow, Surroundings};
use crate::listing::{Event, GuestRow, JobRow, JobState, MoveRow, NodeRow, Overview, ProcessRow};
use crate::placement::{Claim, Grant, Need, Outlook};
use crate::timeline::Timeline;
use crate::{JobKey, NodeId, Peer, Pid};

/// Listings show this much of a job's command line.
pub const COMMAND_LIMIT_CHARS: usize = 1024;

/// The most that Linux itself supports, and so the most that programs are ready for.
pub const MOST_CPUS: u32 = 8192;

/// The options of `roam run`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunOptions {
    pub on: Option<NodeId>,
    pub shuffle_ms: Option<u64>,
    pub quiet: bool,
    /// How many CPUs the job's programs find when they count them.
    pub cpus: Option<u32>,
    /// What one of its processes will grow to.
    pub memory_bytes: Option<u64>,
    pub max_cores: Option<u32>,
    pub patches_libc: bool,
    /// Allows `rehearsal`, with which Python starts from a server in 230 trips instead of 7,400. It is off by default, since by
    /// the clock an answer can be older than a native one. It is for jobs whose servers' files do not change (journal/rehearsals.md).
    pub looks_ahead: bool,
    /// `None` leaves it to the site.
    pub recover: Option<bool>,
    /// The folders to which it is confined, if there are any. `None` leaves it to the site. A `PathBuf` could be sent only as UTF-8.
    pub confine: Option<Vec<OsString>>,
    /// A confined job may make links that lead anywhere.
    pub any_links: bool,
    /// Names of nodes and groups, or `all`. With none, it is left to the site.
    pub hosts: Vec<String>,
    /// The caller's descriptor for a socket whose other end the relays of a confined job hold open until they have caught up with its end.
    pub relays_pipe: Option<i32>,
    /// The caller's descriptors for the input pipes of a confined job that others can read too.
    pub shared_pipes: Vec<i32>,
    /// The caller is known to have no Landlock rules.
    #[serde(default)]
    pub lacks_landlock: bool,
}

impl RunOptions {
    pub fn folders(&self) -> Vec<PathBuf> {
        self.confine.iter().flatten().map(PathBuf::from).collect()
    }

    pub fn is_confined(&self) -> bool {
        self.confine.as_ref().is_some_and(|folders| !folders.is_empty())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverySpec {
    /// Where home keeps the logs.
    pub folder: PathBuf,
    /// The most work that a loss may cost.
    pub image_period: std::time::Duration,
    /// For how long hosts that an outage has cut off are waited for.
    pub longest_outage: std::time::Duration,
}

/// What keepers and runners need to know of their node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSpec {
    pub node: NodeId,
    /// Drawn by each daemon as it starts. A node that still gives the same number has not been down.
    pub life: u64,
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
    /// Unix seconds.
    pub started: f64,
    /// The `roam run` that waits to be seized.
    pub root: Pid,
    pub uid: u32,
    pub user: String,
    pub command: String,
    pub options: RunOptions,
    /// The only hosts that it may use, unless it may use all.
    pub hosts: Option<BTreeSet<NodeId>>,
    /// Set if its processes are to be recovered.
    pub recovery: Option<RecoverySpec>,
    /// Whether this home's processes move without being asked to.
    pub automatic: bool,
    /// Home's cores, and the memory that it would grant as the job starts.
    pub slots: u32,
    pub free_bytes: u64,
}

impl KeeperSpec {
    pub fn first_row(&self) -> JobRow {
        let (home, user, command) = (Some(self.node.node.clone()), self.user.clone(), self.command.clone());
        JobRow {
            job: self.job,
            home,
            user,
            command,
            running: true,
            state: JobState::Running,
            max_cores: self.options.max_cores,
            started: self.started,
            ..JobRow::default()
        }
    }
}

/// All that a runner starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunnerSpec {
    pub node: NodeSpec,
    pub key: JobKey,
    pub home: NodeId,
    pub label: JobLabel,
    /// The folder of mapped files, which all runners of the node share.
    pub cache: PathBuf,
    /// The folder for what outlasts a restart. It takes the memory of bodies if the cache is not on a disk.
    pub state: PathBuf,
    /// The cgroup that it makes for its bodies, as a child of its own or from the top if this starts with `/`.
    pub cgroup: PathBuf,
}

/// What a job is called at its home. A host is told this for the sake of `roam guests`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobLabel {
    pub job: u64,
    pub user: String,
}

/// The first message on a connection to the daemon's socket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Hello {
    Keeper(Box<KeeperSpec>),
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
    /// The sender has just made a user namespace, in which only root can give it more than one of its groups.
    MapGroups,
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
    /// Undoes that, and leaves a drain as it is.
    Resume,
    Kill {
        job: u64,
        signal: i32,
    },
    /// Answered by `Done` at once, and by the job's row when it has ended.
    Wait(u64),
    Guests,
    ClusterJobs,
    /// What limits this job, or the caller's latest.
    Limit(Option<u64>),
    SetMaxCores {
        job: u64,
        most: Option<u32>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Seized {
        /// The folders that the site lets every confined job read.
        read_only: Vec<PathBuf>,
        shows_baseline: bool,
    },
    /// The site confines jobs to these folders by default. The sender of `Run` is to prepare for that, and ask again.
    Confine(Vec<PathBuf>),
    /// The sender of `Run` is part of a job already, which has these options if its keeper is known.
    InJob {
        options: Option<Box<RunOptions>>,
        /// Which of the site's settings `confine` and `hosts` the job has turned off.
        waived: Vec<String>,
    },
    Processes {
        rows: Vec<ProcessRow>,
        /// The jobs whose processes are missing.
        silent: Vec<u64>,
    },
    Jobs(Vec<JobRow>),
    Moved(MoveRow),
    Why(String),
    Events(Vec<Event>),
    Nodes(Vec<NodeRow>),
    Done,
    Overview(Overview),
    Timeline(Timeline),
    Guests(Vec<GuestRow>),
    Limit(LimitRow),
    ClusterJobs {
        jobs: Vec<JobRow>,
        /// The nodes whose jobs are missing.
        silent: Vec<NodeId>,
    },
}

/// Where a user wants a process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Destination {
    Home,
    Node(NodeId),
}

/// The room that a keeper asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Wish {
    /// With `None`, any other node will do, except those in `avoid`.
    pub node: Option<NodeId>,
    pub avoid: Vec<NodeId>,
    pub memory_bytes: u64,
    /// A host that is sending its guests away must refuse.
    pub yields_to_owner: bool,
    /// It wants only the job's runner there, which a host grants even if it is full or draining.
    pub is_for_link: bool,
}

impl Wish {
    pub fn for_link(node: NodeId) -> Self {
        Self { node: Some(node), is_for_link: true, ..Self::default() }
    }
}

/// Why a wish was refused.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct NoRoom {
    pub reason: String,
    /// None of the nodes that it allows, and that are up, could ever meet it.
    pub is_hopeless: bool,
}

/// Room that a host has set aside for one process. It lapses unless a body claims it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub host: Peer,
    pub number: u64,
    pub is_draining: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromKeeper {
    /// Asks for a notice of how long that node's present certificate lasts.
    AskRenewal(NodeId),
    /// The first process is seized, so `roam run` may exec; or why it is not.
    Seized(Result<(), String>),
    /// Asks for room for one process, however busy the cores are. When the answer comes, the job has a runner there.
    Reserve {
        id: u64,
        wish: Wish,
    },
    Event(Event),
    Answer {
        id: u64,
        answer: Answer,
    },
    /// Sent every few seconds, and answered by [`ToKeeper::SpareCores`].
    Progress(JobRow),
    /// The job's last word, with the length of its file if the keeper could finish that.
    Finished(JobRow, Option<u64>),
    /// Answered by [`Advice::Answer`].
    Claim(Destination, Claim),
    /// The job could not link to this host, though its daemon answered.
    Avoid(NodeId),
    /// The job had processes on this host when it was lost.
    Lost(NodeId),
    Need(Need),
    Roll(RollChange),
    /// Answered by [`ToKeeper::Surroundings`].
    AskSurroundings,
    /// This host is silent, perhaps because it has another address.
    AskAddress(NodeId),
    /// Losses that are no news, but may be missing from the job's file.
    PastLosses(Vec<Event>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToKeeper {
    Reserved {
        id: u64,
        reservation: Result<Reservation, NoRoom>,
    },
    Ask {
        id: u64,
        question: Question,
    },
    Advice(Advice),
    /// Those of all other nodes.
    SpareCores(u32),
    /// Home's certificate is running out, which is like a last call from every host.
    LeaveHosts,
    Surroundings(Surroundings),
    Contact(crate::rejoin::Contact),
    /// Home is about to be switched off or suspended, within this time.
    MaySleep(std::time::Duration),
    /// Where a host is now.
    Address(Peer),
    /// Word of who is a member, for the process's identity to heed.
    Notice(Vec<u8>),
}

/// News for the job's placement policy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Advice {
    Outlook(Outlook),
    /// With the address of a host. There is no grant if it refused or could not be reached.
    Answer {
        place: Destination,
        host: Option<Peer>,
        grant: Option<Grant>,
    },
    /// The node would answer the job's claim differently now.
    Prompt(Destination),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    Job,
    Processes,
    Why(Pid),
    Move(Pid, Destination),
    Pace(Pid),
    Timeline,
    /// Sends this signal to every process.
    Kill(i32),
    Limit(Surroundings),
    SetMaxCores(Option<u32>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Job(Box<JobRow>),
    Processes(Vec<ProcessRow>),
    Why(String),
    Moved(Result<MoveRow, String>),
    /// The process is not in this job.
    Unknown,
    Pace(Option<String>),
    Killed,
    Limit(LimitRow),
    /// False if the job holds no processes, and so can keep to no limit.
    MaxCoresSet(bool),
    Timeline(Timeline),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromRunner {
    /// Asks for a notice of how long that node's present certificate lasts.
    AskRenewal(NodeId),
    /// How many bodies the runner has now, and the reservations of those that have yet to run. Sent when either changes,
    /// and on reconnecting.
    Guests { count: u32, arriving: Vec<u64> },
    /// Its bodies are paused. They have outgrown their limit, or one needs `least_bytes` to come back from the disk.
    NeedsMemory { least_bytes: u64 },
    /// The memory that its file cache takes. Sent when that changes, and on reconnecting.
    Cached { bytes: u64 },
    /// It has just lifted the guests' idle priority for this long, and this is left of its copy of `Terms::lifts`.
    Lifted(std::time::Duration, Lifts),
    /// Answered by `Terms` even if they are the same, which shows that the daemon does not hang.
    AskTerms,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToRunner {
    /// Comes with the descriptor of a TCP connection that asked for this job and has not begun TLS yet.
    /// It is sent to runners of other protocols too, so it stays the first.
    Connection,
    Terms(Terms),
    /// Word of who is a member, for the process's identity to heed.
    Notice(Vec<u8>),
}

/// What a runner must keep to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// The memory of all its bodies.
    pub limit_bytes: u64,
    /// Roughly by how much they could pass that before it harms anyone.
    pub harmless_bytes: u64,
    /// What they have, and roughly what the node has free. The runner's copies of their calls have to fit in that too.
    pub node_bytes: u64,
    /// The memory of its file cache, which falls as the node fills up.
    pub cache_bytes: u64,
    /// What is kept free for the node's owner.
    pub reserve_bytes: u64,
    /// The node's owner cannot wait for the bodies to be moved, so they go to the disk.
    pub must_page_out: bool,
    /// That is because he is about to run out of memory, so it cannot wait for an idle core either.
    pub is_urgent: bool,
    /// The node's owner is using every core, so that even sending guests away must take little.
    pub is_gentle: bool,
    /// The node is about to be switched off or suspended.
    pub is_shutting_down: bool,
    /// For how long its user's runners together may still lift the guests' idle priority.
    pub lifts: Lifts,
    /// The part of a core that the runner itself may use for calls, while other users' guests want to run. Never zero.
    pub runner_cores: Option<f32>,
}

impl KeeperSpec {
    pub fn may_use(&self, node: &NodeId) -> bool {
        *node == self.node.node || self.hosts.as_ref().is_none_or(|hosts| hosts.contains(node))
    }
}

/// A stopped process would not end before somebody continued it. So with these `roam kill` continues it, as a shell does.
pub fn asks_to_end(signal: i32) -> bool {
    matches!(signal, libc::SIGHUP | libc::SIGINT | libc::SIGQUIT | libc::SIGTERM)
}
