//! What the runner knows of a body's descriptors: which files are cached for it, and whose positions it may keep.
//!
//! It may keep a position that no other process shares, since then every call that could see it passes through here.
//! Home gets the position back before any call at all. Whatever is in doubt is forgotten, which only sends calls home.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use roam_abi::cpu::words_of;
use roam_abi::table::{self, Arg};
use roam_os::clock::monotonic_ns;
use roam_protocol::Pid;
use roam_protocol::fscache::{FromCache, Grant, MOST_DESCRIPTORS, opens_input};
use roam_protocol::input::opens_scratch;
use roam_protocol::link::{Outcome, Request};

use super::Outstanding;
use super::asking::Habit;
use crate::body::Body;
use crate::body::in_process::{Guard, Table};
use crate::body::thread::Unfinished;
use crate::fscache::Requested;
use crate::transfer::Draft;

/// So often home is told the positions of a process that makes no call there, for `lsof` and the like to show.
const POSITIONS_PERIOD_NS: u64 = 250_000_000;

/// One `open`, which duplicates share.
#[derive(Default)]
pub struct Opening {
    pub is_unshared: bool,
    pub cached: Option<Cached>,
    /// Calls that went home, less reads that did not.
    pub misses: u32,
    pub habit: Habit,
}

/// Home's grant of the file, which may still be on its way.
pub struct Cached {
    pub requested: Requested,
    /// One that stands for the opening. Closing it ends the caching.
    descriptor: i32,
    /// From the first call that is answered here.
    pub position: Option<Position>,
}

pub struct Position {
    at_home: u64,
    here: Holder,
}

enum Holder {
    Runner(u64),
    /// The body's threads move it by themselves.
    Table(Guard),
}

type Shared = Rc<RefCell<Opening>>;

#[derive(Default)]
pub struct Descriptors {
    known: HashMap<i32, Shared>,
    /// The last positions of files that are no longer cached, until they are sent home.
    returning: Vec<(i32, u64)>,
    positions_due_ns: Option<u64>,
    /// Rises as each call that `Effect::ChangesTable` begins and ends.
    pub table_changes: u64,
}

/// What a call that has gone home may do there.
pub enum Effect {
    None,
    /// It may move the positions of these descriptors.
    Uses(Vec<i32>),
    /// It makes a descriptor that is only for reading, and home may have offered its file.
    Opens(Option<Requested>),
    /// It makes one for reading and writing.
    OpensScratch,
    /// It changes what descriptors or paths stand for. Until it has ended, other threads' answers prove nothing.
    ChangesTable {
        /// Unshared again if it succeeds.
        suspended: Vec<Shared>,
        /// Its result is a duplicate of this.
        original: Option<Shared>,
    },
}

impl Cached {
    pub fn new(requested: Requested, descriptor: i32) -> Self {
        Self { requested, descriptor, position: None }
    }
}

impl Position {
    pub fn new(at_home: u64) -> Self {
        Self { at_home, here: Holder::Runner(at_home) }
    }

    pub fn get(&self) -> u64 {
        match &self.here {
            Holder::Runner(position) => *position,
            Holder::Table(guard) => guard.position(),
        }
    }

    /// Fails if another thread has moved it since it was `from`.
    pub fn set(&mut self, from: u64, to: u64) -> bool {
        match &mut self.here {
            Holder::Runner(position) => *position = to,
            Holder::Table(guard) => return guard.move_position(from, to),
        }
        true
    }

    /// Puts it into the table. The guard lasts for as long as the file is cached for this opening.
    pub fn share(&mut self, table: &mut Table) -> Option<&Guard> {
        if let Holder::Runner(position) = self.here {
            self.here = Holder::Table(table.new_guard(position)?);
        }
        if let Holder::Table(guard) = &self.here { Some(guard) } else { None }
    }

    /// What home has to be told, if anything. It counts as told.
    fn take_news(&mut self) -> Option<u64> {
        let position = self.get();
        (std::mem::replace(&mut self.at_home, position) != position).then_some(position)
    }

    fn into_last_news(self) -> Option<u64> {
        let position = match self.here {
            Holder::Runner(position) => position,
            Holder::Table(guard) => guard.close(),
        };
        (position != self.at_home).then_some(position)
    }
}

impl Descriptors {
    pub fn get(&self, descriptor: i32) -> Option<Shared> {
        self.known.get(&descriptor).cloned()
    }

    pub fn get_or_add(&mut self, descriptor: i32) -> Option<Shared> {
        self.get(descriptor).or_else(|| self.add(descriptor, Shared::default()))
    }

    pub fn add_unshared(&mut self, descriptor: i32) -> Option<Shared> {
        self.add(descriptor, Rc::new(RefCell::new(Opening { is_unshared: true, ..Opening::default() })))
    }

    /// For one that has no duplicate, and whose position no longer matters.
    pub fn forget(&mut self, descriptor: i32) {
        self.known.remove(&descriptor);
    }

    /// `return_positions` must follow.
    pub fn stop_caching(&mut self, opening: &Shared) {
        if let Some(Cached { descriptor, position: Some(position), .. }) = opening.borrow_mut().cached.take() {
            self.returning.extend(position.into_last_news().map(|position| (descriptor, position)));
        }
    }

    fn add(&mut self, descriptor: i32, opening: Shared) -> Option<Shared> {
        if self.known.len() >= MOST_DESCRIPTORS {
            // It would have a duplicate that is not known here.
            opening.borrow_mut().is_unshared = false;
            return None;
        }
        self.known.insert(descriptor, opening.clone());
        Some(opening)
    }

    fn begin(&mut self, request: &Request) -> Effect {
        let packet = match request {
            Request::Packet(packet) => packet,
            Request::Clone { flags } if flags & libc::CLONE_THREAD as u64 == 0 => return self.share_all(),
            Request::Clone { .. } => return self.take_positions_from_stub(),
            _ => return Effect::None,
        };
        let [first, second, third, ..] = packet.args().map(|arg| arg as i32);
        match packet.nr() as i64 {
            _ if opens_input(packet) => Effect::Opens(None),
            _ if opens_scratch(packet) => Effect::OpensScratch,
            libc::SYS_close => self.change_table(|descriptor| descriptor == first, None),
            libc::SYS_close_range if third as u32 & libc::CLOSE_RANGE_CLOEXEC != 0 => Effect::None,
            libc::SYS_close_range => {
                self.change_table(|number| (first as u32..=second as u32).contains(&(number as u32)), None)
            }
            libc::SYS_dup => self.change_table(|_| false, Some(first)),
            libc::SYS_dup2 | libc::SYS_dup3 => self.change_table(|descriptor| descriptor == second, Some(first)),
            libc::SYS_fcntl if matches!(second, libc::F_DUPFD | libc::F_DUPFD_CLOEXEC) => {
                self.change_table(|_| false, Some(first))
            }
            libc::SYS_fcntl if second != libc::F_SETFL => Effect::None,
            // The sixth word of a `msghdr` is the length of what may hold descriptors.
            libc::SYS_sendmsg if words_of(packet.inputs()).nth(5) == Some(0) => Effect::None,
            libc::SYS_sendmsg | libc::SYS_sendmmsg | libc::SYS_pidfd_getfd => self.share_all(),
            libc::SYS_execve | libc::SYS_execveat => self.change_table(|_| false, None),
            nr if super::repeats::changes_lookup_context(nr) => self.change_table(|_| false, None),
            libc::SYS_mmap | libc::SYS_pread64 | libc::SYS_fadvise64 | libc::SYS_flock => Effect::None,
            libc::SYS_fstat | libc::SYS_newfstatat | libc::SYS_statx | libc::SYS_fstatfs => Effect::None,
            _ => {
                let shape = table::shape(packet.nr(), packet.args()).unwrap_or_default().iter().zip(packet.args());
                let used: Vec<_> =
                    shape.filter(|(arg, _)| matches!(arg, Arg::Fd)).map(|(_, arg)| *arg as i32).collect();
                for opening in used.iter().filter_map(|number| self.get(*number)).collect::<Vec<_>>() {
                    self.stop_caching(&opening);
                }
                Effect::Uses(used)
            }
        }
    }

    fn change_table(&mut self, closes: impl Fn(i32) -> bool, duplicates: Option<i32>) -> Effect {
        let original = duplicates.and_then(|descriptor| self.get(descriptor));
        let closed: Vec<_> =
            self.known.extract_if(|descriptor, _| closes(*descriptor)).map(|(_, opening)| opening).collect();
        let suspend = |opening: &Shared| {
            self.stop_caching(opening);
            std::mem::take(&mut opening.borrow_mut().is_unshared)
        };
        let suspended = closed.into_iter().chain(original.clone()).filter(suspend).collect();
        self.table_changes += 1;
        Effect::ChangesTable { suspended, original }
    }

    /// Only a process with one thread moves them by itself.
    fn take_positions_from_stub(&mut self) -> Effect {
        let is_in_table = |opening: &&Shared| {
            matches!(
                opening.borrow().cached,
                Some(Cached { position: Some(Position { here: Holder::Table(_), .. }), .. })
            )
        };
        for opening in self.known.values().filter(is_in_table).cloned().collect::<Vec<_>>() {
            self.stop_caching(&opening);
        }
        Effect::None
    }

    fn share_all(&mut self) -> Effect {
        std::mem::take(&mut self.known).values().for_each(|opening| self.stop_caching(opening));
        self.change_table(|_| false, None)
    }
}

impl Body {
    /// Before any request goes home.
    pub fn begin_effect(&mut self, tid: Pid, request: &Request) -> Effect {
        if let Request::Packet(packet) = request {
            if matches!(packet.nr() as i64, libc::SYS_execve | libc::SYS_execveat) && self.is_own_thread(tid) {
                self.return_descriptors();
            } else if super::repeats::changes_lookup_context(packet.nr() as i64) {
                self.threads.values_mut().for_each(|thread| thread.scopes = Default::default());
                self.in_process.forget_context();
            }
        }
        let effect = self.descriptors.begin(request);
        self.return_positions();
        effect
    }

    /// `is_sure`: no other thread's call has changed the descriptor table meanwhile.
    pub fn end_effect(&mut self, effect: Effect, outcome: &Outcome, is_sure: bool) {
        self.descriptors.table_changes += u64::from(matches!(effect, Effect::ChangesTable { .. }));
        let (&Outcome::Done { result: result @ 0.., .. }, true) = (outcome, is_sure) else { return };
        match effect {
            Effect::Opens(offer) => {
                let opening = self.descriptors.add_unshared(result as i32);
                // Another thread can have guessed the number.
                if let Some(opening) = opening.filter(|opening| !self.is_in_use(opening)) {
                    // Without an offer, a request would be refused too, at least until home has seen one read.
                    opening.borrow_mut().misses = if offer.is_some() { 0 } else { 2 };
                    opening.borrow_mut().cached = offer.map(|offer| Cached::new(offer, result as i32));
                }
            }
            Effect::OpensScratch if !self.session.is_logged => {
                let draft = || Some(Draft::new(&self.session.inputs, self.handle.epoch));
                self.descriptors.add_unshared(result as i32).inspect(|it| it.borrow_mut().habit.draft = draft());
            }
            Effect::ChangesTable { suspended, original } => {
                suspended.iter().for_each(|opening| opening.borrow_mut().is_unshared = true);
                original.and_then(|original| self.descriptors.add(result as i32, original));
            }
            _ => {}
        }
    }

    pub fn take_offer(&mut self, tid: Pid, grant: Grant) -> anyhow::Result<()> {
        if let Some(Unfinished::AtHome(Outstanding { effect: Effect::Opens(offer), .. })) =
            &mut self.thread(tid)?.unfinished
        {
            *offer = Some(Requested::new(grant.into()));
        }
        Ok(())
    }

    /// A vfork child has descriptors and a working directory of its own.
    pub fn is_own_thread(&self, tid: Pid) -> bool {
        self.threads.get(&tid).is_some_and(|thread| thread.group == self.pid)
    }

    pub fn is_table_changing(&self) -> bool {
        self.effects().any(|effect| matches!(effect, Effect::ChangesTable { .. }))
    }

    /// Whether a call that is at home now may yet move its position.
    pub fn is_in_use(&self, opening: &Shared) -> bool {
        let is_it = |number: &i32| self.descriptors.get(*number).is_some_and(|other| Rc::ptr_eq(&other, opening));
        self.effects().any(|effect| matches!(effect, Effect::Uses(used) if used.iter().any(is_it)))
    }

    fn effects(&self) -> impl Iterator<Item = &Effect> {
        self.threads.values().filter_map(|thread| Some(&thread.call()?.effect))
    }

    pub fn return_positions(&mut self) {
        let moved = |(descriptor, opening): (&i32, &Shared)| {
            Some((*descriptor, opening.borrow_mut().cached.as_mut()?.position.as_mut()?.take_news()?))
        };
        let mut positions = std::mem::take(&mut self.descriptors.returning);
        positions.extend(self.descriptors.known.iter().filter_map(moved));
        if !positions.is_empty()
            && let Some(positions) = self.send_log(positions)
        {
            self.send_deferred();
            self.session.tell_cache(self.handle.epoch, FromCache::Positions(positions));
        }
    }

    /// To be called at each turn. A log takes the positions home by itself.
    pub fn return_positions_if_due(&mut self) -> std::io::Result<()> {
        if self.descriptors.positions_due_ns.take_if(|due_ns| *due_ns <= monotonic_ns()).is_some()
            && !self.has_unseen_open()
        {
            self.return_positions();
        }
        let is_kept = |opening: &Shared| {
            let opening = opening.borrow();
            opening.is_unshared && opening.cached.as_ref().is_some_and(|cached| cached.position.is_some())
        };
        if self.descriptors.positions_due_ns.is_none()
            && !self.session.is_logged
            && self.descriptors.known.values().any(is_kept)
            && self.threads.values().any(|thread| thread.call().is_none())
        {
            let due_ns = *self.descriptors.positions_due_ns.insert(monotonic_ns() + POSITIONS_PERIOD_NS);
            self.session.alarms.set(due_ns, &self.handle.wakeup)?;
        }
        Ok(())
    }

    /// For whichever copy of the process runs next.
    pub fn return_descriptors(&mut self) {
        self.send_deferred();
        self.return_positions();
        let is_single = |opening: &Shared| Rc::strong_count(opening) == 1 && opening.borrow().is_unshared;
        let unshared =
            self.descriptors.known.iter().filter(|(_, opening)| is_single(opening)).map(|(number, _)| *number);
        self.session.tell_cache(self.handle.epoch, FromCache::Unshared(unshared.collect()));
    }
}
