//! What a keeper and a runner say to each other. Each direction is in order.

use roam_abi::cpu::SignalInfo;
use serde::{Deserialize, Deserializer, Serialize};
use serde_bytes::ByteBuf;

use crate::access::{Access, Sequel};
use crate::clock::Stamp;
use crate::cpu::Cpu;
use crate::deferred::Deferral;
use crate::fscache::{FromCache, Grant, ToCache};
use crate::image::{FailedFrame, FileId, Image, Limits, Rights};
use crate::input::{FromInput, ToInput};
use crate::leased_view::{Ask, Reply};
use crate::marshal::{Outputs, Packet};
use crate::ranges::Ranges;
use crate::replay::{Entries, ImageKey, Progress, ReplayPlan};
use crate::usage::Usage;
use crate::views::{ProcSample, View};
use crate::{Epoch, NodeId, Peer, Pid};

pub const FILE_PIECE_BYTES: u64 = 256 << 10;
/// Part of the reason for a failed step, if what home sent as a file did not have the file's hash.
pub const FILE_HAS_CHANGED: &str = "it has changed at home since it was named";
/// In the reason why a replay failed, if its host could not get through to a holder of the image.
pub const HOLDER_IS_OUT_OF_REACH: &str = "a holder is out of reach";
/// A call that carries more than this, either way, waits for room in its job's budget at home.
pub const LARGE_CALL_BYTES: u64 = 2 << 20;
/// Home cuts a host's reasons at this, since they go into events and listings, and a message to the daemon has a limit.
const REASON_LIMIT_BYTES: usize = 8 << 10;

/// The first message on a connection to a runner.
#[derive(Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// With the CPU that the job is shown. Answered by a `Result<Class, String>`, which is the host's.
    /// The bodies that an earlier link left on the host are destroyed.
    Link {
        /// Rises from link to link, so that a greeting which was held up cannot replace a newer one.
        number: u64,
        cpu: Cpu,
        /// Whether its bodies keep a log for replay.
        is_logged: bool,
        patches_libc: bool,
    },
    /// The link with this number is to go on over this connection. Home has had so many of its bytes, and is answered by the
    /// same count of the runner's, in an `Option` that is empty if the link is over.
    Resume {
        number: u64,
        /// Rises from try to try, so that a greeting which was held up cannot replace a newer one.
        attempt: u64,
        received: u64,
    },
    Pages,
    /// Asks for a file or a template, from this offset on.
    Relay(FileId, u64),
    /// Requests for chunks of input follow, each with a name and an offset.
    Chunks,
}

/// Goes before each batch of messages to a host.
#[derive(Debug, Serialize, Deserialize)]
pub struct Preface {
    pub stamp: Stamp,
    /// How many `ToCache::Revoked` have been queued on this link.
    pub revocations: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToHost {
    /// With no time, it only brings a fresh token: see `lease::RoundTripTimer`.
    Renewed {
        asked_ns: Option<u64>,
        token: u64,
        /// How many of the link's bytes the sender has had: see `rejoin`.
        received: u64,
        /// Home may be about to be suspended.
        may_sleep: bool,
    },
    Order(Epoch, Order),
    /// Answers the `Ask` that has this number.
    Viewed(u64, Reply),
    Delivery(FileId, Delivery),
    ToCache(ToCache),
    ToInput(ToInput),
    /// Answered by `ImageKept`. An image is named by the epoch of the freeze in which it was taken.
    CopyImage {
        image: Epoch,
        file: FileId,
        from: Peer,
    },
    ForgetImage(Epoch),
    /// The first message on a link that keeps logs: the images of earlier links that are still wanted. Answered by a failed
    /// `ImageKept` for each that the host lacks, and by `Life`.
    ClaimImages(Vec<Epoch>),
    /// Answers `WantsRoom`.
    Room,
    /// Answered by `Usages`.
    AskUsages,
    /// Begins a transfer of this number, by which a frozen body's pages come home over the link.
    BeginPages(u64, Epoch),
    /// Each is answered by one `Pages`.
    MorePages(u64),
    /// The job's processes are on their way off hosts that are shutting down, so this one does not wait in vain.
    Evacuating,
    /// Asks for a piece of a template that home lacks, for a host that cannot reach this one. Answered by the `Piece` with this number.
    Fetch {
        number: u64,
        file: FileId,
        offset: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToHome {
    Renew {
        asked_ns: u64,
        token: u64,
        /// As in `ToHost::Renewed`.
        received: u64,
    },
    News(Epoch, News),
    Reports(Vec<(Epoch, Report)>),
    Fetch {
        file: FileId,
        offset: u64,
    },
    Holding(FileId, Holding),
    Ask(Epoch, Ask),
    /// Home has been told of every call that was answered from the view before so many revocations had come.
    Passed(u64),
    Seen {
        id: u64,
        sample: Option<Box<ProcSample>>,
    },
    FromCache(Epoch, FromCache),
    FromInput(Epoch, FromInput),
    /// The positions are as in `FromCache::Positions`. They come in one message with the reads that led to them.
    Log {
        epoch: Epoch,
        entries: Entries,
        positions: Vec<(i32, u64)>,
    },
    ImageKept(Epoch, #[serde(deserialize_with = "outcome")] Result<FileId, String>),
    /// See `NodeSpec::life`.
    Life(u64),
    /// The next message is a call that carries this many bytes. It and all that follows are sent after `Room` has come.
    WantsRoom(u64),
    /// What each body has used by now. Unlike a report it is no sample for placement, which needs even intervals.
    Usages(Vec<(Epoch, Usage)>),
    /// Repeated for as long as the host waits to be switched off or suspended. It needs no daemon at home.
    ShuttingDown,
    /// The next bytes of that transfer, or none at its end.
    Pages(u64, #[serde(with = "serde_bytes")] Vec<u8>),
    Piece(u64, Option<ByteBuf>),
}

/// Where a host stands with a file or a template.
#[derive(Debug, Serialize, Deserialize)]
pub enum Holding {
    /// Answered by `Source`.
    Wants,
    /// It is still drawing from a host. Answered by `Source` only if there is a better one.
    Waits,
    Has,
    Lacks,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Delivery {
    /// `None` for home.
    Source(Option<Peer>),
    Piece {
        offset: u64,
        bytes: Result<ByteBuf, String>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// Makes a body that does not run yet, or revises its pre-copy. Answered by `Built`, and by `Ready` once its pages have come.
    Build(Box<Plan>),
    /// Starts a new body, or thaws one whose move was given up.
    Run,
    /// Keeps the body from running another instruction, whatever it is told next. A `Freeze` will follow.
    Pause,
    /// For the move that has this epoch. Answered by `Frozen`. Calls that have no reply by now never happened, but for
    /// those of the `standing` threads: see [`crate::sequence::STANDING`]. With `whole`, the image inherits nothing.
    Freeze {
        epoch: Epoch,
        whole: bool,
        standing: Vec<Pid>,
    },
    /// Thaws a frozen body whose pages are to be sent while it runs. Answered by `Precopying`. It is slowed down if it
    /// writes much more than `slack_bytes` meanwhile.
    Precopy {
        epoch: Epoch,
        slack_bytes: u64,
        /// Where it maps files that have changed. It must not run unless it can be kept from those.
        stale: crate::ranges::Ranges,
    },
    /// The move is given up while the body runs.
    Stay,
    SendPages {
        to: Peer,
        epoch: Epoch,
    },
    /// Destroys the body, or only the vfork child with this PID that borrows its memory. The former answers `Ended`.
    End(Pid),
    /// The process has ended before a vfork child. Its own threads never run again, and the body ends with that child.
    Orphan,
    Reply {
        tid: Pid,
        sequence: u64,
        outcome: Outcome,
        signals: Vec<Signal>,
    },
    /// A call of this thread that has no reply by now never happened.
    Signals {
        tid: Pid,
        signals: Vec<Signal>,
    },
    JobStopped {
        tid: Pid,
        stopped: bool,
    },
    Limits(Limits),
    /// Answered by `Seen`.
    Look {
        id: u64,
        tid: Pid,
        view: View,
    },
    /// It shares the positions of these descriptors with no other process.
    Unshared(Vec<i32>),
    /// For the descriptor that the thread's next reply brings.
    Offer(Pid, Box<Grant>),
    Deferral(Deferral),
    /// Answered by `Ready` again, which shows that the host still hears home.
    Confirm,
    /// The process has something urgent to do, so a pre-copy must not slow it down for a while.
    FullSpeed,
    /// Whether it has a lost child to see, for which it should not be starved by its host's owner.
    Reaping(bool),
    /// Answers `WantsLog` with the next of the `replay::Entry`s. There are none in the last.
    Replay(ByteBuf),
    /// Has the pages of a frozen body written to the host's disk. Answered by `ToHome::ImageKept`.
    Save {
        image: Epoch,
        key: ImageKey,
    },
    /// Answered by `Pong` with the same number, which shows that all earlier orders have been obeyed.
    Ping(u64),
    /// Answered by `Progress`, but only if that thread may run.
    TellProgress(Pid),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub image: Image,
    /// The process still runs, so another image will follow.
    pub is_precopy: bool,
    pub limits: Limits,
    pub reservation: u64,
    /// What it has where it is now, and so what the job's other bodies must leave for it.
    pub resident_bytes: u64,
    /// Where the pages will come from.
    pub source: NodeId,
    /// A few pages from home come at once, in the form that a connection would bring them in.
    pub pages: Option<ByteBuf>,
    /// So do those of a young fork.
    pub changes: Vec<Change>,
    pub replay: Option<ReplayPlan>,
}

/// Pages, as their compressed differences from those of the image's template.
#[derive(Debug, Serialize, Deserialize)]
pub struct Change {
    pub ranges: Ranges,
    /// Of the pages themselves.
    pub hash: [u8; 32],
    pub packed: ByteBuf,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum News {
    Call(Call),
    /// A CPU timer has expired while this thread ran.
    Raise {
        tid: Pid,
        signal: i32,
    },
    /// The start of its arguments, which it may have rewritten.
    Title {
        address: u64,
        title: ByteBuf,
    },
    /// Goes before a call that may end its program. Home could not ask for them afterwards without depending on the host.
    LastReadings(Box<LastReadings>),
    /// Of the move that has this epoch, which home may since have given up.
    Step(Epoch, Step),
    /// What the process has used, and its first thread.
    Ended(Usage, Option<Box<Usage>>),
    /// The body is gone, and home did not ask for that.
    Died(#[serde(deserialize_with = "reason")] String),
    /// Its replay needs the next part of the log.
    WantsLog,
    /// It has done all that is in the log, and goes on as usual.
    Replayed,
    /// Its replay has failed for this reason, and the body is gone.
    Diverged(#[serde(deserialize_with = "reason")] String, Progress),
    /// Answers `Outcome::Born`. If the host's kernel has refused the child, the parent's call has not been made.
    Forked {
        child: Pid,
        is_refused: bool,
    },
    Pong {
        id: u64,
        /// A thread that is not in a call has hardly run since an access to shared memory, or has just met one.
        is_near_access: bool,
    },
    Progress {
        tid: Pid,
        cpu_ns: u64,
        /// It waits of its own accord, and not for home.
        is_asleep: bool,
    },
}

/// No less than the clocks have shown to a thread.
#[derive(Debug, Serialize, Deserialize)]
pub struct LastReadings {
    pub tid: Pid,
    pub process: Usage,
    pub thread: Usage,
    pub monotonic_ns: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    /// With the size of the pages that go with it.
    Frozen(Box<Image>, u64),
    /// If not, the body is still frozen.
    Precopying(bool),
    Built,
    Ready {
        bytes: u64,
    },
    /// The old copy is unharmed.
    Failed(#[serde(deserialize_with = "reason")] String),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Call {
    pub tid: Pid,
    pub sequence: u64,
    /// See `SequenceCheck`.
    pub withdrawals: u64,
    pub request: Request,
    /// It is the return from a handler.
    pub is_return: bool,
    /// After that return, the thread will at once repeat the call that the handler's signal withdrew.
    pub precedes_repeat: bool,
    /// It is to be made as if a signal were pending: see `Overtaken`.
    pub is_overtaken: bool,
    /// The process's CPU clock. The call may tell others of that, and so home must never count less.
    pub cpu_ns: u64,
    #[serde(skip)]
    pub room: Option<Box<Occupancy>>,
}

/// The part of home's budget that a large call takes, and gives back when this is dropped.
#[derive(Debug)]
pub struct Occupancy(pub Box<dyn std::fmt::Debug + Send + Sync>);

impl Call {
    pub fn new(tid: Pid, (sequence, withdrawals): (u64, u64), request: Request) -> Self {
        let (is_return, precedes_repeat, is_overtaken) = Default::default();
        Self { tid, sequence, withdrawals, request, is_return, precedes_repeat, is_overtaken, cpu_ns: 0, room: None }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Packet(Packet),
    /// `CLONE_*` flags and the exit signal.
    Clone {
        flags: u64,
    },
    /// An instruction touches shared memory.
    Access(Access, Option<Sequel>),
    /// It does so in a way that works only at home, for this reason, and is likely to again.
    CannotShare(#[serde(deserialize_with = "reason")] String),
    /// An instruction raised this signal.
    Fault(SignalInfo),
    /// The thread does not go on without the signals that are pending for it, since one may be a CPU timer's.
    TakeSignals,
    /// The next instruction, a call if `is_call`, cannot be carried out exactly on a host.
    GoHome {
        #[serde(deserialize_with = "reason")]
        reason: String,
        is_call: bool,
        buffer: Option<EmptyBuffer>,
    },
    NoRoomForFrame(FailedFrame),
    /// An `mprotect` is to make the files at these addresses executable or writable. If home objects, the process comes home for it.
    MayProtect(std::ops::Range<u64>, i32),
}

/// Why an exec needs home.
pub const BESIDE_SPAWN: &str = "would take the memory of a child that another thread is starting";

/// The untouched memory that a call may fill from a descriptor, and so add to the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmptyBuffer {
    pub nr: u64,
    pub descriptor: u64,
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Outcome {
    Done {
        result: i64,
        outputs: Outputs,
    },
    /// The deputy has mapped a file with these contents.
    Mapped(FileId),
    /// The deputy has mapped memory that stays at home.
    Shared(Rights),
    /// The deputy has detached a System V segment, and has shared memory left at these addresses.
    Detached(Vec<std::ops::Range<u64>>),
    /// The deputy has a new child or thread. A child with memory of its own is a new body, with an epoch.
    Born {
        tid: Pid,
        epoch: Option<Epoch>,
    },
    /// Answers a `GoHome` for `marshal::NO_ROOM` or [`BESIDE_SPAWN`]: the process would not fit home, so its host has to try the call after all.
    TooLargeForHome,
}

/// A signal that the home kernel has decided to handle. The deputy's mask is already the handler's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signal {
    pub info: SignalInfo,
    pub handler: u64,
    pub restorer: u64,
    /// The mask to go back to when the handler returns.
    pub mask: u64,
    pub restarts: bool,
    pub on_signal_stack: bool,
    /// For a timer's tick: the next comes no earlier than this, on home's monotonic clock.
    pub next_tick_ns: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// When it was measured, on the host's monotonic clock. Reports can arrive in bunches, so their arrivals give no rates.
    pub at_ns: u64,
    /// As the process would be told it, time from before its arrival included.
    pub usage: Usage,
    pub resident_bytes: u64,
    pub mapped_bytes: u64,
    /// Its threads that are running, or waiting for a core.
    pub runnable: u32,
    /// Its page faults since its birth.
    pub faults: u64,
    /// Since it came: the runner's CPU time for its calls, and the time that it has spent in short calls home.
    pub served_ns: u64,
    pub waited_ns: u64,
    /// For how long its first thread, or the runner on its behalf, has waited for a core.
    pub queued_ns: u64,
    /// The host is fetching a file for the job.
    pub is_loading: bool,
    /// The job has had no memory left there since the last report, and this body wants more.
    pub is_paused: bool,
    /// The part of `resident_bytes` that is on the host's disk instead.
    pub disk_bytes: u64,
}

/// What a connection for pages is asked to do next.
#[derive(Debug, Serialize, Deserialize)]
pub enum Transfer {
    Put(Epoch),
    Get(Epoch),
}

fn reason<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    String::deserialize(deserializer).map(cut)
}

fn outcome<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Result<FileId, String>, D::Error> {
    Result::deserialize(deserializer).map(|outcome| outcome.map_err(cut))
}

fn cut(reason: String) -> String {
    reason[..reason.floor_char_boundary(REASON_LIMIT_BYTES)].to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hosts_reasons_are_cut_as_they_arrive() {
        let long = || "é".repeat(1 << 20);
        let call = |request| News::Call(Call::new(Pid(1), (0, 0), request));
        let news = [
            News::Died(long()),
            News::Diverged(long(), Progress::NONE),
            News::Step(Epoch(1), Step::Failed(long())),
            call(Request::CannotShare(long())),
            call(Request::GoHome { reason: long(), is_call: true, buffer: None }),
        ];
        let messages = news.into_iter().map(|news| ToHome::News(Epoch(1), news));
        for message in messages.chain([ToHome::ImageKept(Epoch(1), Err(long()))]) {
            let arrived: ToHome = postcard::from_bytes(&postcard::to_allocvec(&message).unwrap()).unwrap();
            assert!(postcard::to_allocvec(&arrived).unwrap().len() < 2 * REASON_LIMIT_BYTES);
        }
    }
}
