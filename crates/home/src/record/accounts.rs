//! The one owner of what passes between a job's processes when they die: their CPU time away, and their children.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::{ReentrantMutex, ReentrantMutexGuard};
use roam_os::locked::Locked;
use roam_os::tracer::Tracer;
use roam_protocol::Pid;

use super::children::Zombies;

#[derive(Default)]
pub struct Accounts {
    lock: ReentrantMutex<()>,
    /// The threads that have died or exec'd, and whose tasks have yet to deal with that.
    unsettled: Arc<Locked<BTreeSet<Pid>>>,
    pub zombies: Locked<Zombies>,
}

impl Accounts {
    pub fn new(tracer: &Tracer) -> Self {
        let accounts = Self::default();
        let unsettled = accounts.unsettled.clone();
        tracer.tell_deaths_to(move |tid| _ = unsettled.borrow_mut().insert(Pid(tid)));
        accounts
    }

    /// Whoever moves time from one account to another holds this, and so does whoever looks for it in both.
    pub fn lock(&self) -> ReentrantMutexGuard<'_, ()> {
        self.lock.lock()
    }

    /// Those for which `is_unsettled` holds. The others are forgotten.
    pub fn unsettled(&self, is_unsettled: impl Fn(Pid) -> bool) -> BTreeSet<Pid> {
        let _lock = self.lock();
        let mut unsettled = self.unsettled.take();
        unsettled.retain(|pid| is_unsettled(*pid));
        self.unsettled.borrow_mut().extend(&unsettled);
        unsettled
    }

    pub fn settle(&self, tid: Pid) {
        self.unsettled.borrow_mut().remove(&tid);
    }
}
