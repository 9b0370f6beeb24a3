//! Whether a process has done anything since its image that home cannot take back.
//!
//! Everything counts as such an *effect* unless `Footprint::judge` lists it. A process without one can be *rewound*: its deputy
//! is put back as it was at the image, and it runs from there without a log (`process::rewinding`).

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use libc::*;
use roam_abi::cpu::SignalInfo;
use roam_abi::filter::exposure;
use roam_abi::opens::{Open, is_open};
use roam_abi::table::{self, Duty, Route};
use roam_os::tracee::Wakeup;
use roam_protocol::Pid;
use roam_protocol::access::Access;
use roam_protocol::fscache::MOST_DESCRIPTORS;
use roam_protocol::link::{Call, Order, Outcome, Request};
use roam_protocol::marshal::Packet;
use tokio::time::Instant;

use super::descriptors::{Descriptors, Kind};
use super::findings::Findings;
use super::inputs::Inputs;
use super::jvm_counters::JvmCounters;
use super::links::{Links, Reading};
use super::mapped_inputs::MappedInput;
use super::own_pipes::{Balance, OwnPipes};
use crate::files::mapped::Version;
use crate::trace::interrupted::{Entry, Interrupted};
use crate::trace::views::is_read;

/// Threads that have taken so many turns at the clocks are taken to race, as those of a language's runtime do. A pool of
/// workers that only compute takes none, and is replayed without trouble.
const RACING_TURNS: u32 = 32;

/// What a deputy had when an image was taken, as far as calls without an effect can change that.
#[derive(Default)]
pub struct Origin {
    pub threads: BTreeMap<Pid, ThreadOrigin>,
    /// The signals that have a handler. One that is for one use only is gone after it.
    pub handled: u64,
    pub descriptors: Descriptors,
    pub pipes: OwnPipes,
    pub mapped: Vec<MappedInput>,
    pub jvm_counters: Option<JvmCounters>,
}

pub struct ThreadOrigin {
    pub mask: u64,
    pub is_nudge_pending: bool,
    /// The call that it was in, which had got nowhere yet.
    pub call: Option<Interrupted>,
    pub entry: Entry,
}

/// By this, one of Go's threads makes another yield. It is ignored by default, so nobody else can notice it.
pub const NUDGE: i32 = SIGURG;

pub fn is_nudge(info: &SignalInfo, pid: Pid) -> bool {
    (info.signal(), info.code(), info.sender()) == (NUDGE, SI_TKILL, pid.0)
}

pub struct Effects {
    pid: Pid,
    /// The process's, for when it comes to need an image.
    wakeup: Wakeup,
    /// Since the image that a recovery would start from, and since a later one that is still being stored.
    stored: Footprint,
    pending: Option<Footprint>,
    turns: u32,
    /// When it opened a file that it may be about to close. An image would not outlast that.
    opened_at: Option<Instant>,
    has_made_socket: bool,
    /// The descriptors in which it has sought, or read at an offset. Once it is full, it stands for all.
    jumped: HashSet<i32>,
}

struct Footprint {
    origin: Arc<Origin>,
    /// The calls that are at home, and whose result decides.
    awaited: HashMap<Pid, i64>,
    latest_effect: Option<Instant>,
    /// Those of the origin's descriptors. Later files with their numbers must not seem to bring ever more effects.
    closed: HashSet<i32>,
    /// Those of them that it has read from.
    read: HashSet<i32>,
    inputs: Inputs,
    links: Links,
    findings: Findings,
    balance: Balance,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Harmless,
    /// It has taken nothing if it is cut short, or if its result is a count below this.
    HarmlessBelow(i64),
    Effect,
}

impl Effects {
    /// Without an origin, it cannot be rewound.
    pub fn new(pid: Pid, wakeup: Wakeup, origin: Option<Origin>) -> Self {
        Self {
            pid,
            wakeup,
            stored: Footprint::new(origin),
            pending: None,
            turns: 0,
            opened_at: None,
            has_made_socket: false,
            jumped: HashSet::new(),
        }
    }

    pub fn mark_cut(&mut self, origin: Option<Origin>) {
        self.pending = Some(Footprint::new(origin));
    }

    /// The image of the last `mark_cut` has taken the place of the one before, or never will.
    pub fn end_cut(&mut self, is_stored: bool) {
        if let Some(pending) = self.pending.take().filter(|_| is_stored) {
            self.stored = pending;
        }
    }

    /// What it can be rewound to.
    pub fn origin(&self) -> Option<Arc<Origin>> {
        self.stored.latest_effect.is_none().then(|| self.stored.origin.clone())
    }

    /// What it has opened since then, and which of the origin's descriptors it has read from.
    pub fn inputs(&self) -> (Inputs, HashSet<i32>) {
        (self.stored.inputs.clone(), self.stored.read.clone())
    }

    pub fn links(&self) -> Links {
        self.stored.links.clone()
    }

    pub fn take_findings(&mut self) -> Findings {
        std::mem::take(&mut self.stored.findings)
    }

    pub fn take_balance(&mut self) -> Balance {
        std::mem::take(&mut self.stored.balance)
    }

    pub fn has_jumped(&self, descriptor: i32) -> bool {
        self.jumped.len() >= MOST_DESCRIPTORS || self.jumped.contains(&descriptor)
    }

    pub fn note_jump(&mut self, descriptor: i32) {
        if !self.has_jumped(descriptor) {
            self.jumped.insert(descriptor);
        }
    }

    /// Set if it could neither be rewound nor, most likely, be replayed: the time of its latest effect.
    pub fn at_risk_since(&self) -> Option<Instant> {
        self.stored.latest_effect.filter(|_| self.is_racing()).and_then(|at| self.opened_at.max(Some(at)))
    }

    pub fn relies_on_origin(&self) -> bool {
        self.is_racing() && self.origin().is_some()
    }

    /// For `roam why`.
    pub fn prospect(&self) -> Option<String> {
        let words = match self.stored.latest_effect {
            None => "its threads race, but it can be rewound to its image if its host is lost",
            Some(_) => "its threads race, so until its next image the loss of its host may be final",
        };
        self.is_racing().then(|| words.to_owned())
    }

    /// Whether it may have passed descriptors on.
    pub fn has_made_socket(&self) -> bool {
        self.has_made_socket
    }

    pub fn is_racing(&self) -> bool {
        self.turns >= RACING_TURNS
    }

    pub fn count_turns(&mut self, turns: u32) {
        let before = self.turns;
        self.turns = before.saturating_add(turns);
        if before < RACING_TURNS && self.is_racing() {
            self.wakeup.notify_one();
        }
    }

    pub fn note(&mut self, effect: &str) {
        self.judge(effect, |_| true);
    }

    /// As it arrives, whether or not it will be made.
    pub fn note_call(&mut self, Call { tid, request, .. }: &Call) {
        let pid = self.pid;
        let name = match request {
            Request::Packet(packet) => {
                self.has_made_socket |= exposure(packet.nr(), packet.args()).is_some();
                match packet.nr() as i64 {
                    _ if is_open(packet.nr()) => self.opened_at = Some(Instant::now()),
                    _ if table::exact::jumps(packet.nr(), packet.args()) => self.note_jump(packet.args()[0] as i32),
                    libc::SYS_close => {
                        self.opened_at = None;
                        if self.jumped.len() < MOST_DESCRIPTORS {
                            self.jumped.remove(&(packet.args()[0] as i32));
                        }
                    }
                    _ => {}
                }
                table::name(packet.nr()).into()
            }
            _ => std::borrow::Cow::from("an access or a birth"),
        };
        self.judge(&name, |footprint| {
            footprint.awaited.remove(tid);
            footprint.balance.note_call(*tid, None);
            match footprint.judge(pid, *tid, request) {
                Verdict::Harmless => false,
                Verdict::HarmlessBelow(count) => footprint.awaited.insert(*tid, count).is_some(),
                // They never pause in a JVM that has made its counters since the image, and must not put the next one off.
                Verdict::Effect if matches!(request, Request::Access(..)) => footprint.latest_effect.is_none(),
                Verdict::Effect => true,
            }
        });
    }

    pub fn note_result(&mut self, tid: Pid, result: i64, outputs: &[u8]) {
        self.opened_at.take_if(|_| result == -i64::from(ENOENT));
        let is_cut_short = [EINTR, EAGAIN].iter().any(|error| result == -i64::from(*error));
        self.judge("the end of a wait", |footprint| {
            footprint.balance.note_result(tid, result, outputs);
            footprint.awaited.remove(&tid).is_some_and(|count| !is_cut_short && !(0..count).contains(&result))
        });
    }

    pub fn note_order(&mut self, order: &Order) {
        if let Order::Reply { tid, outcome: Outcome::Done { result, outputs }, .. } = order {
            self.note_result(*tid, *result, outputs.bytes());
        }
        if let Order::Reply { signals, .. } | Order::Signals { signals, .. } = order
            && !signals.iter().all(|signal| signal.info.is_fault() || is_nudge(&signal.info, self.pid))
        {
            self.note("a signal");
        }
    }

    pub fn note_input(&mut self, tid: Pid, path: &Path, name: &Path, version: Version) {
        self.judge("the opening of a file that has changed", |footprint| {
            if footprint.inputs.include(path) {
                footprint.findings.come_round(tid, version.identity);
            } else {
                footprint.findings.go_on(tid, Some(version.identity));
            }
            footprint.latest_effect.is_none() && !footprint.inputs.add(path, name, version)
        });
    }

    pub fn note_link(&mut self, reading: &Reading, target: &[u8]) {
        self.judge("the reading of a link that has changed", |footprint| {
            footprint.latest_effect.is_none() && !footprint.links.add(reading, target, 1)
        });
    }

    pub fn note_findings(&mut self, note: impl Fn(&mut Findings)) {
        self.judge("too many questions about files", |footprint| {
            footprint.latest_effect.is_none() && {
                note(&mut footprint.findings);
                footprint.findings.is_too_many()
            }
        });
    }

    /// Its host has answered reads, and does not say through which descriptors.
    pub fn note_cached_reads(&mut self) {
        for footprint in [&mut self.stored].into_iter().chain(&mut self.pending) {
            footprint.read.extend(footprint.origin.descriptors.read_only_files());
        }
    }

    /// For reads and seeks that its host has answered.
    pub fn note_positions(&mut self, positions: &[(i32, u64)]) {
        self.judge("a cached read", |footprint| !positions.iter().all(|(number, _)| footprint.may_move(*number)));
    }

    fn judge(&mut self, what: &str, mut is_effect: impl FnMut(&mut Footprint) -> bool) {
        let is_racing = self.is_racing();
        for footprint in [&mut self.stored].into_iter().chain(&mut self.pending) {
            if (is_racing || footprint.latest_effect.is_none()) && is_effect(footprint) {
                tracing::trace!(pid = %self.pid, "an effect: {what}");
                if footprint.latest_effect.replace(Instant::now()).is_none() && is_racing {
                    self.wakeup.notify_one();
                }
            }
        }
    }
}

/// They change nothing, whatever their arguments are.
#[rustfmt::skip]
const QUESTIONS: [i64; 46] = [
    SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_access, SYS_faccessat, SYS_faccessat2,
    SYS_readlink, SYS_readlinkat, SYS_getcwd, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getresuid, SYS_getresgid,
    SYS_getgroups, SYS_capget, SYS_getppid, SYS_getpgrp, SYS_getpgid, SYS_getsid, SYS_getrlimit, SYS_getrusage, SYS_times,
    SYS_getcpu, SYS_getpriority, SYS_sched_getaffinity, SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_get_priority_min,
    SYS_sched_get_priority_max, SYS_uname, SYS_sysinfo, SYS_time, SYS_gettimeofday, SYS_clock_gettime, SYS_clock_getres,
    SYS_nanosleep, SYS_clock_nanosleep, SYS_pause, SYS_rt_sigsuspend, SYS_rt_sigpending,
];

/// Whether a call at home, where no footprint is kept, can tell nobody what the process has computed.
pub fn tells_nothing(nr: u64, args: &[u64; 6]) -> bool {
    let is_inward = matches!(table::route(nr, args), Route::Body | Route::Runner(Duty::Futex | Duty::SigReturn));
    let only_takes = is_read(nr) || Open::of(nr).is_some_and(|open| open.only_reads(args));
    is_inward
        || only_takes
        || QUESTIONS.iter().chain(&[SYS_close, SYS_lseek, SYS_restart_syscall]).any(|it| *it == nr as i64)
}

impl Footprint {
    fn new(origin: Option<Origin>) -> Self {
        let latest_effect = origin.is_none().then(Instant::now);
        Self {
            origin: origin.unwrap_or_default().into(),
            awaited: HashMap::new(),
            latest_effect,
            closed: HashSet::new(),
            read: HashSet::new(),
            inputs: Inputs::default(),
            links: Links::default(),
            findings: Findings::default(),
            balance: Balance::default(),
        }
    }

    fn judge(&mut self, pid: Pid, tid: Pid, request: &Request) -> Verdict {
        const THREAD: u64 = (CLONE_THREAD | CLONE_FILES) as u64;
        match request {
            Request::Packet(packet) if packet.has_buffer_in_place() => Verdict::Effect,
            Request::Packet(packet) => self.judge_call(pid, tid, packet),
            Request::Clone { flags } => {
                self.findings.go_on(tid, None);
                harmless_if(flags & THREAD == THREAD)
            }
            Request::Access(access, _) => harmless_if(self.may_access(access)),
            Request::MayProtect(..) => Verdict::Harmless,
            Request::Fault(_) | Request::TakeSignals | Request::GoHome { .. } | Request::CannotShare(_) => {
                Verdict::Harmless
            }
            _ => Verdict::Effect,
        }
    }

    fn judge_call(&mut self, pid: Pid, tid: Pid, packet: &Packet) -> Verdict {
        let (args, is_new_thread) = (packet.args(), !self.origin.threads.contains_key(&tid));
        let [first, second, third, ..] = args.map(|arg| arg as i32);
        let kind = self.kind(first);
        if kind.is_some() && is_read(packet.nr()) {
            self.read.insert(first);
        }
        if let (Some(Kind::OwnChannel(channel)), libc::SYS_read | libc::SYS_readv | libc::SYS_write) =
            (kind, packet.nr() as i64)
        {
            self.balance.note_call(tid, Some((channel, packet.as_write().unwrap_or_default().0.to_vec())));
            return Verdict::Harmless;
        }
        // What it has opened is seen from its result.
        if let Some(open) = Open::of(packet.nr()) {
            return harmless_if(open.only_reads(args) && !self.origin.descriptors.has_locks);
        }
        harmless_if(match packet.nr() as i64 {
            libc::SYS_close => kind.inspect(|_| _ = self.closed.insert(first)).is_none(),
            libc::SYS_lseek | libc::SYS_getdents64 => self.may_move(first),
            libc::SYS_pread64 | libc::SYS_preadv => matches!(kind, None | Some(Kind::OwnFile(_) | Kind::File)),
            libc::SYS_read | libc::SYS_readv if self.may_move(first) => true,
            libc::SYS_epoll_wait | libc::SYS_epoll_pwait if kind == Some(Kind::LevelPoll) => true,
            libc::SYS_epoll_wait | libc::SYS_epoll_pwait | libc::SYS_wait4 => return Verdict::HarmlessBelow(1),
            libc::SYS_poll | libc::SYS_ppoll | libc::SYS_select | libc::SYS_pselect6 => {
                return Verdict::HarmlessBelow(1);
            }
            libc::SYS_read | libc::SYS_readv | libc::SYS_recvfrom | libc::SYS_recvmsg => {
                return Verdict::HarmlessBelow(0);
            }
            libc::SYS_accept | libc::SYS_accept4 | libc::SYS_rt_sigtimedwait => return Verdict::HarmlessBelow(0),
            libc::SYS_fcntl => matches!(second, F_GETFD | F_GETFL) || second == F_SETFD && kind.is_none(),
            libc::SYS_ioctl => second as u64 == TCGETS,
            libc::SYS_rt_sigprocmask => true,
            libc::SYS_rt_sigaction => packet.is_null(1),
            libc::SYS_prlimit64 => packet.is_null(2),
            libc::SYS_tgkill => (first, third) == (pid.0, NUDGE),
            libc::SYS_prctl => first == PR_GET_NAME || first == PR_SET_NAME && is_new_thread,
            libc::SYS_exit => is_new_thread,
            nr => QUESTIONS.contains(&nr),
        })
    }

    /// `None` for a descriptor that has been opened since the image.
    fn kind(&self, number: i32) -> Option<Kind> {
        self.origin.descriptors.kind(number).filter(|_| !self.closed.contains(&number))
    }

    /// Whether the descriptor's position can be put back, or the descriptor closed.
    fn may_move(&self, number: i32) -> bool {
        matches!(self.kind(number), None | Some(Kind::OwnFile(_)))
    }

    fn may_access(&self, access: &Access) -> bool {
        let is_counter = |place: &Range<u64>| self.origin.jvm_counters.as_ref().is_some_and(|it| it.cover(place));
        match access {
            Access::Read(_) => true,
            Access::Word(change) => change.bits == 0 || is_counter(&(change.address..change.address.saturating_add(8))),
            Access::Write(places, _) => places.iter().all(is_counter),
            _ => false,
        }
    }
}

fn harmless_if(is_harmless: bool) -> Verdict {
    if is_harmless { Verdict::Harmless } else { Verdict::Effect }
}
