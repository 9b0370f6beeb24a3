//! Making up for the CPU time that its stops cost a parent, while it reaps lost children on an overloaded home.
//!
//! A wait that stops uses several times the CPU time of one that does not, and among hundreds of programs that compute, the parent
//! has to sit out each microsecond of that hundreds of times. So once it has been kept from a core since the loss, it gets
//! a lower niceness from a stop in a wait to its next stop. That comes before any call, so it can neither see this nor pass it on.
//! A deputy keeps it from a wait until it is given any other call, and its body is looked after by its runner.

use std::io;
use std::time::Duration;

use roam_os::procfs::CoreTimes;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{Call, News, Order, Request};

use super::accounting::is_wait;
use crate::process::Process;
use crate::record::Mail;

/// A parent that has waited for a core for less than this is left alone.
const KEPT_WAITING_NS: u64 = 200_000_000;
/// About ten times the weight.
const STEPS: i32 = 10;
/// A deputy is woken once more for each wait.
const DEPUTY_STEPS: i32 = 20;
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// The parent may itself be waiting for the process.
const LOOKS_ASIDE: u32 = 5;
const LEAST_NICENESS: i32 = -20;

#[derive(Default)]
pub struct Reaping {
    /// For how long it had waited for a core when it lost a child.
    queued_ns: Option<u64>,
    /// Its own niceness, and the one that it has for now.
    lent: Option<[i32; 2]>,
}

impl Reaping {
    pub fn is_under_way(&self) -> bool {
        self.queued_ns.is_some()
    }
}

impl Process {
    pub fn begin_reaping(&mut self) {
        self.reaping.queued_ns.get_or_insert_with(|| CoreTimes::of(self.pid.0).map_or(0, |times| times.queued_ns));
        self.order(Order::Reaping(true));
    }

    /// A lost process needs several turns at a core to end, and its parent waits for that. It runs no more of its program.
    pub fn hasten_end(&self) {
        for task in self.threads.values().filter_map(|thread| thread.tracee.task().ok()) {
            let _ = task.niceness().and_then(|own| task.set_niceness((own - DEPUTY_STEPS).max(LEAST_NICENESS)));
        }
    }

    pub fn review_reaping(&mut self) {
        if self.reaping.queued_ns.take_if(|_| !self.job.losses.are_unseen()).is_some() {
            self.take_niceness_back();
            self.order(Order::Reaping(false));
        }
    }

    /// A parent's every stop waits behind a turn of each other process. On a starved keeper those take fewer turns for its sake.
    pub async fn stand_aside(&self) {
        let has_part = || {
            let is_lost = self.record.is_lost()
                || self.record.inbox.borrow().iter().any(|mail| matches!(mail, Mail::News(_, News::Died(_))));
            is_lost || self.reaping.is_under_way() || self.record.facts.borrow().has_lost_child
        };
        for _ in 0..LOOKS_ASIDE {
            if !self.job.losses.need_the_keeper() || has_part() {
                break;
            }
            tokio::time::sleep(LOOK_PERIOD).await;
        }
    }

    /// For a thread that is about to be resumed. If this returns true, it has to stop at its next entry to or exit from a call.
    pub(super) fn lend_niceness(&mut self, tid: Pid) -> bool {
        let is_waiting =
            |thread: &Tracee| Ok(thread.registers()?.call().is_some_and(is_wait) && thread.is_in_native_call()?);
        self.role.is_native() && self.lend_if(tid, is_waiting)
    }

    /// For each call that comes from its body.
    pub fn review_deputys_niceness(&mut self, call: &Call) {
        match &call.request {
            Request::Packet(packet) if is_wait(packet.nr()) => _ = self.lend_if(call.tid, |_| Ok(true)),
            _ => self.take_niceness_back(),
        }
    }

    fn lend_if(&mut self, tid: Pid, is_waiting: impl Fn(&Tracee) -> io::Result<bool>) -> bool {
        // Another thread could ask for this one's niceness.
        let is_alone = tid == self.pid && self.threads.len() == 1;
        let Some(before_ns) = self.reaping.queued_ns.filter(|_| is_alone) else { return false };
        let lend = || -> io::Result<Option<[i32; 2]>> {
            let tracee = &self.threads.get(&tid).ok_or_else(roam_os::tracee::gone)?.tracee;
            if !is_waiting(tracee)? || CoreTimes::of(tid.0)?.queued_ns < before_ns + KEPT_WAITING_NS {
                return Ok(None);
            }
            let task = tracee.task()?;
            let own = task.niceness()?;
            let lent = (own - if self.role.is_deputy() { DEPUTY_STEPS } else { STEPS }).max(LEAST_NICENESS);
            task.set_niceness(lent).map(|()| Some([own, lent]))
        };
        self.reaping.lent = self.reaping.lent.or_else(|| lend().ok()?);
        self.reaping.lent.is_some()
    }

    /// Unless somebody has set another meanwhile.
    pub(super) fn take_niceness_back(&mut self) {
        if let Some([own, lent]) = self.reaping.lent.take()
            && let Ok(task) = self.any_thread().and_then(|thread| thread.task())
            && task.niceness().is_ok_and(|niceness| niceness == lent)
        {
            let _ = task.set_niceness(own);
        }
    }
}
