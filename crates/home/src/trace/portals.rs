//! *Portals*: descriptors through which the kernel reaches a process's own memory. They are its io_urings and its /proc/PID/mem.
//!
//! In a deputy they lead to the wrong memory. But one that nobody uses does nothing, so a process may leave while its portals
//! are idle, and comes home before it uses one or gives it to another. It stays while another may have one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use anyhow::{Context, ensure};
use roam_abi::shape::Arg;
use roam_abi::table;
use roam_image::memory::overlaps;
use roam_os::locked::Locked;
use roam_os::maps::Region;
use roam_os::procfs::{self, Fields};
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::access::Access;
use roam_protocol::link::Request;
use roam_protocol::ranges::Ranges;

use super::views::ProcFile;

/// As /proc names it.
pub const RING: &str = "anon_inode:[io_uring]";
pub const BUSY_RING: &str = "it uses an io_uring, through which the kernel may read and write its memory at any time";
/// Those of `io_uring_setup` with which a ring is in the kernel's memory and has a descriptor and workers of its own: SQPOLL, SQ_AFF,
/// CQSIZE, CLAMP; SUBMIT_ALL, COOP_TASKRUN, TASKRUN_FLAG; SINGLE_ISSUER, DEFER_TASKRUN; and NO_SQARRAY.
const PLAIN_FLAGS: u64 = 0b1111 << 1 | 0b111 << 7 | 0b11 << 12 | 1 << 16;
const MOST_RINGS: usize = 64;
/// The descriptors of its heirs that are searched at a departure, which takes about half a second. With more, a process stays.
const MOST_SEARCHED: usize = 1 << 16;

type Heirs = Locked<Vec<Weak<Pid>>>;

#[derive(Default)]
pub struct Portals {
    /// The descendants that may have inherited its portals, whoever their parents have become.
    heirs: Arc<Heirs>,
    /// Those whose heir it is, and what they know it by.
    ancestors: Vec<(Pid, Weak<Heirs>)>,
    name: Option<Arc<Pid>>,
    /// The rings that it has made, by inode, each with how many of its requests are known to complete exactly once.
    rings: BTreeMap<u64, u32>,
    /// As of its last departure: their descriptors, and where the rings are mapped.
    descriptors: Vec<i32>,
    queues: Ranges,
}

/// Given the second word of an `io_uring_params`.
pub fn is_plain_ring(word: u64) -> bool {
    word & u64::from(u32::MAX) & !PLAIN_FLAGS == 0
}

/// The process whose /proc/PID/mem this is.
fn memory_behind(tid: Pid, descriptor: i32) -> Option<Pid> {
    ProcFile::behind(tid, descriptor).filter(|file| file.path.ends_with("mem")).map(|file| file.pid)
}

fn is_ring(tid: Pid, descriptor: i32) -> bool {
    Task::of(tid.0).and_then(|task| task.read_link(&format!("fd/{descriptor}"))).is_ok_and(|it| it.as_os_str() == RING)
}

/// Whether one of them has the process's memory open. Nothing else shows that, once it has closed its own descriptor.
fn is_open_in(heirs: &[Pid], pid: Pid) -> anyhow::Result<bool> {
    let numbers = |heir: Pid| Task::of(heir.0).and_then(|task| task.descriptors()).into_iter().flatten();
    let all = heirs.iter().flat_map(|heir| numbers(*heir).map(|number| (*heir, number)));
    let all = Vec::from_iter(all.take(MOST_SEARCHED + 1));
    ensure!(
        all.len() <= MOST_SEARCHED,
        "its descendants have too many descriptors to tell whether one reaches its memory"
    );
    Ok(all.into_iter().any(|(heir, number)| memory_behind(heir, number) == Some(pid)))
}

/// A ring as its fdinfo shows it.
struct Ring {
    inode: u64,
    /// How many requests have been queued, taken by the kernel, and completed.
    queued: u32,
    taken: u32,
    completed: u32,
    /// How many of those that wait to be taken are an `epoll_ctl`.
    waiting_for_epoll: u32,
}

impl Ring {
    fn behind(tid: Pid, descriptor: i32) -> Option<Self> {
        let text = procfs::read(tid.0, &format!("fdinfo/{descriptor}")).ok()?;
        let fields = Fields::from_text(text.as_bytes());
        let count = |key| fields.all(key).next()?.parse().ok();
        Some(Self {
            inode: fields.number("ino", 10),
            queued: count("SqTail")?,
            taken: count("SqHead")?,
            completed: count("CqTail")?,
            waiting_for_epoll: text.matches(" opcode:EPOLL,").count() as u32,
        })
    }
}

impl Portals {
    /// Those of a child of this process, whose ID is `pid`.
    pub fn fork(&self, pid: Pid, child: Pid) -> Self {
        let living = self.ancestors.iter().filter(|(_, heirs)| heirs.strong_count() > 0).cloned();
        let (ancestors, name) = (Vec::from_iter(living.chain([(pid, Arc::downgrade(&self.heirs))])), Arc::new(child));
        for heirs in ancestors.iter().filter_map(|(_, heirs)| heirs.upgrade()) {
            let mut heirs = heirs.borrow_mut();
            heirs.retain(|heir| heir.strong_count() > 0);
            heirs.push(Arc::downgrade(&name));
        }
        Self {
            heirs: Arc::default(),
            ancestors,
            name: Some(name),
            rings: self.rings.clone(),
            descriptors: self.descriptors.clone(),
            queues: self.queues.clone(),
        }
    }

    /// Those of the new program, which has yet to run. It remains an heir, unless it is seen to have kept no portal.
    /// That look is worth its cost only if the old program is known to have had one.
    pub fn exec(self, pid: Pid) -> Self {
        let is_one = |number| memory_behind(pid, number).is_some() || is_ring(pid, number);
        let has_none = || Task::of(pid.0).and_then(|task| task.descriptors()).is_ok_and(|mut all| !all.any(is_one));
        let is_free = (self.are_any() || !self.rings.is_empty()) && has_none();
        if is_free { Self::default() } else { Self { ancestors: self.ancestors, name: self.name, ..Self::default() } }
    }

    /// The processes whose memory a descriptor of this one may reach. Nothing shows who has made a ring.
    pub fn reached_by(&self, pid: Pid, tid: Pid, descriptor: i32) -> Vec<Pid> {
        if is_ring(tid, descriptor) { self.line(pid).collect() } else { Vec::from_iter(memory_behind(tid, descriptor)) }
    }

    /// This process and those whose heir it is.
    fn line(&self, pid: Pid) -> impl Iterator<Item = Pid> {
        self.ancestors.iter().filter(|(_, heirs)| heirs.strong_count() > 0).map(|(pid, _)| *pid).chain([pid])
    }

    /// The thread has just made this ring. One that cannot be looked at never passes for idle.
    pub fn note_ring(&mut self, tid: Pid, descriptor: i32) {
        let ring = Ring::behind(tid, descriptor).filter(|_| self.rings.len() < MOST_RINGS);
        self.rings.insert(ring.map_or(0, |ring| ring.inode), 0);
    }

    /// For a thread that is entering `io_uring_enter`. Returns false unless it submits nothing but `epoll_ctl`, as libuv does.
    /// Each of those completes exactly once, which is not so of other requests.
    pub fn note_submission(&mut self, tid: Pid, &[descriptor, count, ..]: &[u64; 6]) -> bool {
        let Some(ring) = Ring::behind(tid, descriptor as i32) else { return false };
        let waiting = ring.queued.wrapping_sub(ring.taken);
        let known =
            self.rings.get_mut(&ring.inode).filter(|it| **it == ring.taken && waiting == ring.waiting_for_epoll);
        known.map(|known| *known = known.wrapping_add(waiting.min(count as u32))).is_some()
    }

    /// For a parked process that is about to leave with these portals. Fails unless they are idle.
    pub fn survey(&mut self, pid: Pid, mut descriptors: Vec<i32>, regions: &[Region]) -> anyhow::Result<()> {
        // An ancestor's memory counts, since only a message that is sent at home is looked at.
        descriptors.retain(|it| memory_behind(pid, *it).is_none_or(|owner| self.line(pid).any(|it| it == owner)));
        let mut idle = BTreeMap::new();
        for descriptor in descriptors.iter().filter(|descriptor| ProcFile::behind(pid, **descriptor).is_none()) {
            // The kernel shows nothing of a ring that is locked.
            let ring = Ring::behind(pid, *descriptor).context(BUSY_RING)?;
            ensure!(ring.queued == ring.taken && ring.taken == ring.completed, BUSY_RING);
            idle.insert(ring.inode, ring.taken);
        }
        let queues = || regions.iter().filter(|region| region.name == RING);
        ensure!(idle == self.rings && queues().all(|region| idle.contains_key(&region.inode)), BUSY_RING);
        let heirs = Vec::from_iter(self.heirs.borrow().iter().filter_map(|heir| Some(*heir.upgrade()?)));
        ensure!(
            heirs.is_empty() || descriptors.is_empty() && !is_open_in(&heirs, pid)?,
            "it has an io_uring or its own memory open, which it may share with a process that it has started"
        );
        (self.descriptors, self.queues) = (descriptors, queues().map(|region| region.range.clone()).collect());
        Ok(())
    }

    pub fn are_any(&self) -> bool {
        !self.descriptors.is_empty()
    }

    pub fn is_ring_at(&self, range: &Range<u64>) -> bool {
        self.queues.iter().any(|queue| overlaps(queue, range))
    }

    /// What its deputy is to do in the place of this request, if that concerns a portal.
    pub fn divert(&self, request: &Request) -> Option<Request> {
        let go_home = |nr| {
            let reason = format!("it called {} while it had an io_uring or its own memory open", table::name(nr));
            Some(Request::GoHome { reason, is_call: true, buffer: None })
        };
        match request {
            _ if !self.are_any() => None,
            Request::Packet(packet) if self.may_be_used_by(packet.nr(), packet.args()) => go_home(packet.nr()),
            Request::Clone { flags } if flags & libc::CLONE_THREAD as u64 == 0 => go_home(libc::SYS_clone as u64),
            Request::Access(access, _) if self.is_changed_by(access) => {
                let reason = "it is putting a request into an io_uring".to_owned();
                Some(Request::GoHome { reason, is_call: false, buffer: None })
            }
            _ => None,
        }
    }

    fn may_be_used_by(&self, nr: u64, args: &[u64; 6]) -> bool {
        let is_portal = |value: &u64| self.descriptors.contains(&(*value as i32));
        match nr as i64 {
            libc::SYS_sendmsg | libc::SYS_sendmmsg | libc::SYS_pidfd_getfd => true,
            libc::SYS_mmap => is_portal(&args[4]),
            _ => {
                table::shape(nr, args).into_iter().flatten().zip(args).any(|(arg, it)| *arg == Arg::Fd && is_portal(it))
            }
        }
    }

    /// A kernel thread that polls the ring needs no call to take a request.
    fn is_changed_by(&self, access: &Access) -> bool {
        let is_queue = |start: u64, len: u64| self.is_ring_at(&(start..start.saturating_add(len)));
        match access {
            Access::Read(_) => false,
            Access::Word(change) => change.bits != 0 && is_queue(change.address, 8),
            Access::Write(places, _) => places.iter().any(|it| is_queue(it.start, it.end.saturating_sub(it.start))),
            Access::Copy { from, to } => is_queue(*to, from.end.saturating_sub(from.start)),
            Access::Take { address, .. } | Access::Post(address) => is_queue(*address, 8),
        }
    }
}
