//! Every fault point of every operation, and where the live copy may be after a fault there.

use crate::fault::Fault;

pub const HOME: usize = 0;
pub const SOURCE: usize = 1;
pub const DESTINATION: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Move,
    /// A move of a process that runs while it is copied.
    Precopy,
    Fork,
    Exec,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// It cannot be completed without both ends.
    Early,
    /// All that is missing is a word from the party that is held.
    Unconfirmed,
    /// Home knows that the new copy is whole.
    Ready,
    Committed,
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub operation: Operation,
    pub from: usize,
    pub to: usize,
    pub point: &'static str,
    /// The node whose keeper or runner is held.
    pub held: usize,
    stage: Stage,
}

impl Case {
    pub fn all() -> Vec<Case> {
        use Stage::{Committed, Early, Ready, Unconfirmed};
        let mut cases = Vec::new();
        let mut add = |operation, (from, to), held, stage, points: &[&'static str]| {
            cases.extend(points.iter().map(|point| Case { operation, from, to, point, held, stage }));
        };
        for way @ (from, to) in [(HOME, DESTINATION), (SOURCE, DESTINATION), (SOURCE, HOME)] {
            add(Operation::Move, way, HOME, Early, &["reserved", "halted", "frozen", "built"]);
            add(Operation::Move, way, HOME, Ready, &["ready"]);
            add(Operation::Move, way, HOME, Committed, &["committed", "moved"]);
            add(Operation::Precopy, way, HOME, Early, &["thawed", "built", "precopied", "frozen-again"]);
            add(Operation::Precopy, way, HOME, Ready, &["ready"]);
            if from != HOME {
                add(Operation::Precopy, way, from, Early, &["thawing"]);
                add(Operation::Move, way, from, Early, &["freezing", "captured"]);
                add(Operation::Move, way, from, Committed, &["ending"]);
            }
            if to != HOME {
                add(Operation::Precopy, way, to, Early, &["filled", "revising"]);
                add(Operation::Move, way, to, Early, &["building", "mapped"]);
                add(Operation::Move, way, to, Unconfirmed, &["filled"]);
                add(Operation::Move, way, to, Committed, &["starting"]);
            }
        }
        add(Operation::Move, (SOURCE, DESTINATION), SOURCE, Early, &["sending"]);
        add(Operation::Precopy, (SOURCE, DESTINATION), SOURCE, Early, &["sending"]);
        add(Operation::Fork, (SOURCE, SOURCE), HOME, Early, &["fork-asked", "deputy-forked"]);
        add(Operation::Fork, (SOURCE, SOURCE), SOURCE, Early, &["forking", "body-forked"]);
        add(Operation::Exec, (SOURCE, HOME), SOURCE, Unconfirmed, &["exec-called"]);
        add(Operation::Exec, (SOURCE, HOME), HOME, Unconfirmed, &["exec-asked"]);
        add(Operation::Exec, (SOURCE, HOME), HOME, Committed, &["exec-done"]);
        add(Operation::Exec, (SOURCE, HOME), SOURCE, Committed, &["ending"]);
        cases
    }

    /// Whether `roam move` may succeed before the point is reached. After the commit, home does not wait for its orders to be obeyed.
    pub fn may_trail_its_move(&self) -> bool {
        matches!(self.stage, Stage::Committed) && self.held != HOME
    }

    /// Whether the process may go on after this fault, and whether it may be lost.
    pub fn fates(&self, fault: Fault) -> (bool, bool) {
        let places = match self.stage {
            Stage::Early => vec![self.from],
            Stage::Unconfirmed if fault.loses(self.held) && !fault.lets_hosts_speak() => vec![self.from],
            Stage::Unconfirmed => vec![self.from, self.to],
            Stage::Ready if fault.loses(self.to) => vec![self.from, self.to],
            Stage::Ready | Stage::Committed => vec![self.to],
        };
        (places.iter().any(|place| !fault.loses(*place)), places.iter().any(|place| fault.loses(*place)))
    }
}
