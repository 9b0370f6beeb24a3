//! What a process's dead children have used away, which the home kernel leaves out of its `RUSAGE_CHILDREN`.

use std::collections::HashMap;

use roam_os::procfs::Stat;
use roam_protocol::Pid;
use roam_protocol::usage::{Rusage, Usage};

/// So many children are remembered after they have gone, since a SIGCHLD can be taken after the wait.
const MOST_GONE: usize = 64;

/// What a dead child had used away.
#[derive(Clone, Copy, Default)]
pub struct Legacy {
    pub own: Usage,
    /// By the descendants that it had waited for.
    pub children: Usage,
    /// See `Facts::shown`.
    pub shown: Usage,
    /// See `Facts::threads_shown`.
    pub first_thread: (Usage, Usage),
}

struct Dead {
    pid: Pid,
    legacy: Legacy,
    /// The kernel has reaped it without a wait, and so counts it for nobody.
    is_discarded: bool,
    is_gone: bool,
}

/// A child that is killed in place of this signal.
struct Doomed {
    pid: Pid,
    signal: i32,
    is_reaped: bool,
}

#[derive(Default)]
pub struct Children {
    /// The oldest first.
    doomed: Vec<Doomed>,
    /// Used by descendants that it has waited for, and that are no longer listed.
    forgotten: Usage,
    /// The oldest first.
    dead: Vec<Dead>,
    /// Its `RUSAGE_CHILDREN` since it last made a snapshot, and what that would have been without the intermediate fork.
    intermediate: Option<Box<[Rusage; 2]>>,
}

fn is_zombie(pid: Pid) -> bool {
    Stat::of_thread(pid.0).is_ok_and(|stat| stat.state == 'Z')
}

impl Dead {
    fn counted(&self) -> Usage {
        if self.is_gone && !self.is_discarded { self.legacy.own + self.legacy.children } else { Usage::default() }
    }
}

impl Children {
    /// May be told twice of one death. `wants_no_zombies` is the parent's wish at the time.
    pub fn died(&mut self, pid: Pid, legacy: Legacy, wants_no_zombies: bool) {
        if let Some(known) = self.dead.iter_mut().find(|dead| dead.pid == pid) {
            known.legacy = legacy;
            return;
        }
        if self.dead.len() % MOST_GONE == MOST_GONE - 1 {
            self.find_gone();
        }
        let is_discarded = wants_no_zombies && !is_zombie(pid);
        self.dead.push(Dead { pid, legacy, is_discarded, is_gone: is_discarded });
    }

    /// A new child has this PID, so an earlier one that had it is gone.
    pub fn note_reuse(&mut self, pid: Pid) {
        self.doomed.retain(|doomed| doomed.pid != pid);
        for dead in self.dead.extract_if(.., |dead| dead.pid == pid) {
            self.forgotten += Dead { is_gone: true, ..dead }.counted();
        }
    }

    pub fn doom(&mut self, pid: Pid, signal: i32) {
        let surplus = self.doomed.iter().filter(|doomed| doomed.is_reaped).count().saturating_sub(MOST_GONE);
        self.doomed.extract_if(.., |doomed| doomed.is_reaped).take(surplus).for_each(drop);
        self.doomed.push(Doomed { pid, signal, is_reaped: false });
    }

    pub fn true_signal(&self, pid: Pid) -> Option<i32> {
        self.doomed.iter().find(|doomed| doomed.pid == pid).map(|doomed| doomed.signal)
    }

    pub fn has_ever_doomed(&self) -> bool {
        !self.doomed.is_empty()
    }

    /// Whether a wait may yet report one of those.
    pub fn awaits_doomed(&self) -> bool {
        self.doomed.iter().any(|doomed| !doomed.is_reaped)
    }

    pub fn note_reaped(&mut self) {
        let awaited = self.doomed.iter_mut().filter(|doomed| !doomed.is_reaped);
        awaited.for_each(|doomed| doomed.is_reaped = Stat::of_thread(doomed.pid.0).is_err());
    }

    pub fn legacy(&self, pid: Pid) -> Option<Legacy> {
        self.dead.iter().find(|dead| dead.pid == pid).map(|dead| dead.legacy)
    }

    /// Gives up those that it is not known to have reaped, and that `has_left` says are no longer its own.
    pub fn give_up(&mut self, has_left: impl Fn(Pid) -> bool) -> Vec<(Pid, Legacy)> {
        self.dead
            .extract_if(.., |dead| !dead.is_gone && has_left(dead.pid))
            .map(|dead| (dead.pid, dead.legacy))
            .collect()
    }

    pub fn waited_for(&mut self) -> Usage {
        self.find_gone();
        self.dead.iter().fold(self.forgotten, |sum, dead| sum + dead.counted())
    }

    pub fn note_wait(&mut self, pid: Pid) {
        self.dead.iter_mut().filter(|dead| dead.pid == pid).for_each(|dead| dead.is_gone |= !is_zombie(pid));
    }

    /// Most waits are never shown to the keeper, so it finds out here which zombies have gone.
    pub fn find_gone(&mut self) {
        self.dead.iter_mut().for_each(|dead| dead.is_gone = dead.is_gone || !is_zombie(dead.pid));
        let surplus = self.dead.iter().filter(|dead| dead.is_gone).count().saturating_sub(MOST_GONE);
        for dead in self.dead.extract_if(.., |dead| dead.is_gone).take(surplus) {
            self.forgotten += dead.counted();
        }
    }

    /// It has reaped a snapshot's intermediate fork, and the kernel's account was this before and after.
    pub fn reaped_intermediate(&mut self, before: Rusage, after: Rusage) {
        self.intermediate = Some(Box::new([after, self.without_intermediates(before)]));
    }

    pub fn has_intermediate(&self) -> bool {
        self.intermediate.is_some()
    }

    /// Once it has reaped a child of its own, an intermediate fork's few milliseconds are left among that child's.
    pub fn without_intermediates(&self, children: Rusage) -> Rusage {
        self.intermediate.as_ref().filter(|accounts| accounts[0] == children).map_or(children, |accounts| accounts[1])
    }
}

/// The job's zombies whose parents are outside it. Nobody tells when one is reaped, so each is known again by its time of birth.
#[derive(Default)]
pub struct Zombies(HashMap<Pid, (u64, Legacy)>);

fn birth_of_zombie(pid: Pid) -> Option<u64> {
    const START_TIME: usize = 22;
    Stat::of_thread(pid.0).ok().filter(|stat| stat.state == 'Z').map(|stat| stat.field(START_TIME))
}

impl Zombies {
    pub fn add(&mut self, pid: Pid, legacy: Legacy) {
        if self.0.len() % MOST_GONE == MOST_GONE - 1 {
            self.0.retain(|pid, (birth, _)| birth_of_zombie(*pid) == Some(*birth));
        }
        self.0.extend(birth_of_zombie(pid).map(|birth| (pid, (birth, legacy))));
    }

    pub fn legacy(&self, pid: Pid) -> Option<Legacy> {
        self.0.get(&pid).filter(|(birth, _)| birth_of_zombie(pid) == Some(*birth)).map(|(_, legacy)| *legacy)
    }
}
