//! Which of a process's descriptors have an outlet, for how long, and when its chute is open.

use roam_protocol::Pid;
use roam_protocol::link::Outcome;
use roam_protocol::marshal::Packet;

use super::Process;
use crate::chute::{Chute, Habit, Writer};
use crate::desk::Desk;
use crate::outlet::Outlet;

/// The deputy makes this many writes to a descriptor first. Opening an outlet costs about as much as one of them. They
/// also show that the kernel allows them, and that the thread did not slip past its last stop while it was being resumed.
const DEPUTY_WRITES: u32 = 4;
/// A thread's most recent descriptors that are kept track of.
const MOST_HABITS: usize = 8;

/// The descriptors that a call may close or replace, or on which it may change what a write does.
enum Upset {
    None,
    One(i32),
    All,
}

impl Upset {
    fn by(packet: &Packet) -> Self {
        use libc::*;
        #[allow(non_upper_case_globals)]
        match packet.nr() as i64 {
            SYS_close => Self::One(packet.args()[0] as i32),
            SYS_dup2 | SYS_dup3 => Self::One(packet.args()[1] as i32),
            SYS_close_range | SYS_execve | SYS_execveat | SYS_exit | SYS_exit_group | SYS_unshare | SYS_setns
            | SYS_setrlimit | SYS_prlimit64 | SYS_capset | SYS_setgroups | SYS_setuid | SYS_setreuid
            | SYS_setresuid | SYS_setfsuid | SYS_setgid | SYS_setregid | SYS_setresgid | SYS_setfsgid => Self::All,
            _ => Self::None,
        }
    }

    fn covers(&self, descriptor: i32) -> bool {
        matches!(*self, Self::All) || matches!(*self, Self::One(one) if one == descriptor)
    }
}

impl Process {
    /// For a task that is about to wait for its wake-up.
    pub(super) fn open_chute(&mut self) {
        let takes_calls = !self.is_held() && !self.placing.shuffles_at_calls() && self.record.inbox.borrow().is_empty();
        let Some(body) = self.custody.live().filter(|body| takes_calls && self.custody.admits(body.epoch)) else {
            return;
        };
        let (mut writers, mut keys) = (body.host.writers.0.borrow_mut(), Vec::new());
        for (&tid, thread) in self.threads.iter_mut().filter(|(_, thread)| !thread.parked) {
            let is_idle =
                |desk: &&mut Desk| desk.in_hand.is_none() && desk.waiting.is_none() && desk.remainder.is_none();
            let Some(desk) = thread.desk.as_mut().filter(is_idle) else { continue };
            let writer = Writer {
                record: self.record.clone(),
                sequence_check: desk.sequence_check,
                habits: desk.habits.extract_if(.., |habit| habit.outlet.is_some()).collect(),
                opened: Some(self.job.watches.changes()),
                is_writing: false,
                unanswered: None,
                writes: 0,
                written_bytes: 0,
            };
            if !writer.habits.is_empty() {
                writers.insert((body.epoch, tid), writer);
                keys.push((body.epoch, tid));
            }
        }
        self.record.chute.replace((!keys.is_empty()).then(|| Chute { host: body.host.clone(), keys }));
    }

    pub(super) async fn shut_chute(&mut self) {
        while self.record.chute.borrow().as_ref().is_some_and(Chute::shut) {
            self.record.wakeup.notified().await;
        }
        let Some(Chute { host, keys }) = self.record.chute.take() else { return };
        for key @ (_, tid) in keys {
            let Some(writer) = host.writers.0.borrow_mut().remove(&key) else { continue };
            self.record.facts.borrow_mut().used_away += writer.usage();
            self.record.calls.add_writes(writer.writes);
            let Ok(thread) = self.thread(tid) else { continue };
            thread.used_away += writer.usage();
            if let Some(desk) = &mut thread.desk {
                desk.sequence_check = writer.sequence_check;
                desk.habits.splice(..0, writer.habits);
            }
            if let Some((sequence, result)) = writer.unanswered {
                self.reply(tid, sequence, Outcome::Done { result, outputs: Default::default() }, Vec::new());
            }
        }
    }

    /// The deputy thread has made this call.
    pub(super) fn note_write(&mut self, tid: Pid, packet: &Packet, result: i64) {
        if result <= 0 || packet.as_write().is_none() {
            return;
        }
        let (job, descriptor) = (self.job.clone(), packet.args()[0] as i32);
        let mut in_hand = self.threads.values().filter_map(|thread| thread.desk.as_ref()?.in_hand.as_ref());
        let is_changing = in_hand.any(|call| Upset::by(&call.packet).covers(descriptor));
        let (false, Ok(desk)) = (is_changing, self.desk(tid)) else { return };
        let known = desk.habits.iter().position(|habit| habit.descriptor == descriptor);
        let mut habit = known
            .map_or(Habit { descriptor, deputy_writes: 0, clerk: None, outlet: None }, |at| desk.habits.remove(at));
        habit.deputy_writes = habit.deputy_writes.saturating_add(1);
        // A pipe that was full may have room by now, but what never works should cost next to nothing.
        if habit.outlet.is_none() && habit.deputy_writes >= DEPUTY_WRITES && habit.deputy_writes.is_power_of_two() {
            let outlet = Outlet::open(&job, tid, descriptor);
            (habit.outlet, habit.clerk) =
                outlet.inspect_err(|error| tracing::trace!(%tid, descriptor, "no outlet: {error:#}")).ok().unzip();
        }
        desk.habits.truncate(MOST_HABITS - 1);
        desk.habits.insert(0, habit);
    }

    /// To be called before a deputy thread makes a call, so that a close is the last one if it would be natively.
    pub(super) fn close_outlets_for(&mut self, packet: &Packet) {
        self.close_upset(&Upset::by(packet));
    }

    /// To be called at every stop, which comes before a death, a move, and all else that is out of the ordinary.
    pub(super) fn close_outlets(&mut self) {
        self.close_upset(&Upset::All);
    }

    fn close_upset(&mut self, upset: &Upset) {
        if !matches!(upset, Upset::None) {
            let desks = self.threads.values_mut().filter_map(|thread| thread.desk.as_mut());
            desks.for_each(|desk| desk.habits.retain(|habit| !upset.covers(habit.descriptor)));
        }
    }
}
