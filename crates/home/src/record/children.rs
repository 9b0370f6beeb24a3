//! What a process's dead children have used away, which the home kernel leaves out of its `RUSAGE_CHILDREN`.

use roam_os::procfs::Stat;
use roam_protocol::Pid;
use roam_protocol::usage::{Rusage, Usage};

/// Dead children are looked at when there are this many, so that the list stays short.
const UNREAPED_BATCH: usize = 256;

#[derive(Default)]
pub struct Children {
    /// Used by descendants that it has reaped.
    reaped: Usage,
    /// The same for dead children that it may not have reaped yet.
    unreaped: Vec<(Pid, Usage)>,
    /// Its `RUSAGE_CHILDREN` since it last made a snapshot, and what that would have been without the intermediate fork.
    intermediate: Option<Box<[Rusage; 2]>>,
}

impl Children {
    pub fn died(&mut self, pid: Pid, away: Usage) {
        if self.unreaped.len() % UNREAPED_BATCH == UNREAPED_BATCH - 1 {
            self.reaped_away();
        }
        self.unreaped.push((pid, away));
    }

    pub fn unreaped_away(&self, pid: Pid) -> Option<Usage> {
        self.unreaped.iter().rev().find(|(child, _)| *child == pid).map(|(_, away)| *away)
    }

    /// Most waits are never shown to the keeper, so it finds out here which zombies have gone.
    pub fn reaped_away(&mut self) -> Usage {
        let is_zombie = |pid: Pid| Stat::of_thread(pid.0).is_ok_and(|stat| stat.state == 'Z');
        for (_, away) in self.unreaped.extract_if(.., |(pid, _)| !is_zombie(*pid)) {
            self.reaped += away;
        }
        self.reaped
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
