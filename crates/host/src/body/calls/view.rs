//! Looks a thread's paths up in the leased view, and asks home for what this host lacks.

use std::rc::Rc;

use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_protocol::fscache::{CacheLease, LookupContext};
use roam_protocol::image::FileId;
use roam_protocol::leased_view::{Query, Topic, Want};
use roam_protocol::link::ToHome;

use crate::body::Body;
use crate::body::thread::State;
use crate::fscache::{self, Awaited, Known, ViewFile, Viewed};
use crate::session::Meter;

/// An entry costs home more than a call does. A thread that has asked for so many is no longer starting but searching, and
/// asks only for what this host has missed before.
const EAGER_ASKS: u32 = 8192;

pub enum Lookup<T> {
    Known(T),
    /// The call waits for home, and will be looked at again.
    Stalled,
    Unknown,
}

/// What a thread has of the view. It is forgotten as any call begins that could change its lookup context.
#[derive(Default)]
pub struct Viewer {
    pub context: Option<LookupContext>,
    /// How often it has needed that in vain.
    misses: u32,
    asks: u32,
    /// Its latest ask, until it has seen the outcome.
    asked: Option<(Option<Query>, Awaited)>,
}

impl<T> Lookup<T> {
    fn and_then<U>(self, pick: impl FnOnce(T) -> Option<U>) -> Lookup<U> {
        match self {
            Self::Known(known) => pick(known).map_or(Lookup::Unknown, Lookup::Known),
            Self::Stalled => Lookup::Stalled,
            Self::Unknown => Lookup::Unknown,
        }
    }
}

impl Body {
    /// What an `open` for reading gives: the file, or else the call's result. `path` has no NUL.
    pub fn open_in_view(
        &mut self,
        tid: Pid,
        notice: &Notice,
        path: &[u8],
        follows_link: bool,
    ) -> Lookup<Result<Rc<ViewFile>, i64>> {
        let topic = Topic::Path { path: path.to_vec().into(), follows_link, want: Want::Open };
        self.look_in_view(tid, notice, topic).and_then(|viewed| match &viewed.known {
            Known::File(file) => Some(Ok(file.clone())),
            Known::Answer(result, _) => Some(Err(*result)),
            _ => None,
        })
    }

    /// The copy by which a file from `open_in_view` may be mapped, and whether it will do for a shared mapping.
    pub fn copy_in_view(&mut self, tid: Pid, notice: &Notice, lease: CacheLease) -> Lookup<(FileId, bool)> {
        self.look_in_view(tid, notice, Topic::Copy(lease)).and_then(|viewed| match viewed.known {
            Known::Copy(id, may_share) => Some((id, may_share)),
            _ => None,
        })
    }

    /// What is known may be relied on now.
    pub fn look_in_view(&mut self, tid: Pid, notice: &Notice, topic: Topic) -> Lookup<Rc<Viewed>> {
        if !topic.may_be_leased() || !self.is_own_thread(tid) {
            return Lookup::Unknown;
        }
        let Some(thread) = self.threads.get_mut(&tid) else { return Lookup::Unknown };
        // Or a call that now goes home would be looked at again, and sent twice.
        if matches!(thread.state, State::Stalled(_)) {
            thread.state = State::Notified(notice.id);
        }
        let mut viewer = std::mem::take(&mut thread.scopes.viewer);
        let lookup = self.consult_or_rehearse(&mut viewer, tid, topic);
        self.threads.entry(tid).and_modify(|thread| thread.scopes.viewer = viewer);
        match lookup {
            Lookup::Stalled if self.stall(tid, *notice, false).is_err() => Lookup::Unknown,
            lookup => lookup,
        }
    }

    fn consult_or_rehearse(&mut self, viewer: &mut Viewer, tid: Pid, topic: Topic) -> Lookup<Rc<Viewed>> {
        if !matches!(topic, Topic::Copy(file) if file.is_rehearsed()) {
            match self.consult(viewer, tid, topic.clone()) {
                Lookup::Known(viewed) if matches!(viewed.known, Known::Unwatched) => {}
                lookup => return lookup.and_then(|viewed| Some(viewed).inspect(|it| self.note_reliance(&it.leases))),
            }
        }
        viewer.context.map_or(Lookup::Unknown, |context| self.look_in_leg(tid, Query::new(context, topic)))
    }

    fn consult(&self, viewer: &mut Viewer, tid: Pid, topic: Topic) -> Lookup<Rc<Viewed>> {
        if let Some((None, awaited)) = &viewer.asked {
            viewer.context = awaited.get().copied().flatten();
        }
        let query = viewer.context.map(|context| Query::new(context, topic));
        let asked = viewer.asked.take().filter(|(asked, _)| *asked == query);
        let viewed = query.as_ref().and_then(|query| self.session.cache.borrow_mut().viewed(query));
        if let Some(viewed) = viewed {
            if asked.is_none() {
                self.session.cache.borrow_mut().answers.count_hit(&query);
            }
            return Lookup::Known(viewed).and_then(|it| self.session.may_rely_on(&[]).then_some(it));
        }
        let awaited = match asked {
            Some((_, awaited)) => Some(awaited).filter(|awaited| awaited.get().is_none()),
            None => self.ask_view(viewer, tid, &query),
        };
        viewer.asked = awaited.map(|awaited| (query, awaited));
        if viewer.asked.is_some() { Lookup::Stalled } else { Lookup::Unknown }
    }

    /// Asks that bring nothing lasting grow rare.
    fn ask_view(&self, viewer: &mut Viewer, tid: Pid, query: &Option<Query>) -> Option<Awaited> {
        let mut cache = self.session.cache.borrow_mut();
        if let Some(awaited) = query.as_ref().and_then(|query| cache.awaited(query)) {
            return Some(awaited);
        }
        let nth = match query {
            Some(_) => cache.answers.count_miss(query).wrapping_add(1),
            // Another thread's call may be changing it.
            None if self.is_table_changing() => return None,
            None => {
                viewer.misses = viewer.misses.wrapping_add(1);
                viewer.misses
            }
        };
        (fscache::is_due(nth) && (nth > 1 || viewer.asks < EAGER_ASKS)).then_some(())?;
        viewer.asks = viewer.asks.saturating_add(1);
        let (ask, awaited) = cache.new_ask(tid, query.clone());
        self.session.outbox.send(ToHome::Ask(self.handle.epoch, ask));
        self.meter(Meter::count_late_call);
        Some(awaited)
    }
}
