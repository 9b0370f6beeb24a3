//! Which writes go to a clerk instead of the deputy, and how long the keeper may hold their descriptor.
//!
//! Only writes do: their result tells the body nothing, so it cannot learn of something before the signal that came first.
//! The process's task waits for the clerk, so no stop, death or move is seen through while a write is under way.

use roam_protocol::Pid;
use roam_protocol::link::{Order, Outcome};
use roam_protocol::marshal::Packet;
use roam_protocol::usage::Usage;

use super::Process;
use crate::outlet::Outlet;

/// The deputy makes this many writes to a descriptor first. Opening an outlet costs about as much as one of them. They
/// also show that the kernel allows them, and that the thread did not slip past its last stop while it was being resumed.
const DEPUTY_WRITES: u32 = 4;
/// A thread's most recent descriptors that are kept track of.
const MOST_HABITS: usize = 8;

/// A descriptor that a thread has been writing to.
pub struct Habit {
    descriptor: i32,
    deputy_writes: u32,
    outlet: Option<Outlet>,
}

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
    /// Has a clerk make the call, and answers it. Otherwise gives the packet back, with nothing done.
    pub(super) async fn offer_to_clerk(&mut self, tid: Pid, sequence: u64, packet: Packet) -> Option<Packet> {
        let habits =
            self.threads.get(&tid).and_then(|thread| thread.desk.as_ref()).map_or(&[][..], |desk| &desk.habits);
        let is_ready = |habit: &Habit| {
            habit.descriptor == packet.args()[0] as i32
                && habit.outlet.as_ref().is_some_and(|it| it.takes(tid, &packet))
        };
        let found = habits.iter().position(is_ready).and_then(|at| Some((at, habits[at].outlet.as_ref()?)));
        let Some((at, outlet)) = found else { return Some(packet) };
        let result = match outlet.write(&self.job, packet).await {
            (_, Some(result)) => result,
            (packet, None) => {
                self.desk(tid).into_iter().for_each(|desk| desk.habits[at].outlet = None);
                return Some(packet);
            }
        };
        let unseen = Usage { writes: 1, written_bytes: result.max(0) as u64, ..Usage::default() };
        self.threads.entry(tid).and_modify(|thread| thread.used_away += unseen);
        self.record.facts.borrow_mut().used_away += unseen;
        self.count_call();
        // The clerks have caught up with the watches, once for the whole batch.
        self.recall_if_copies_are_stale();
        let outcome = Outcome::Done { result, outputs: Default::default() };
        self.order(Order::Reply { tid, sequence, outcome, signals: Vec::new() });
        None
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
        let mut habit = known.map_or(Habit { descriptor, deputy_writes: 0, outlet: None }, |at| desk.habits.remove(at));
        habit.deputy_writes = habit.deputy_writes.saturating_add(1);
        // A pipe that was full may have room by now, but what never works should cost next to nothing.
        if habit.outlet.is_none() && habit.deputy_writes >= DEPUTY_WRITES && habit.deputy_writes.is_power_of_two() {
            let outlet = Outlet::open(&job, tid, descriptor);
            habit.outlet = outlet.inspect_err(|error| tracing::trace!(%tid, descriptor, "no outlet: {error:#}")).ok();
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
