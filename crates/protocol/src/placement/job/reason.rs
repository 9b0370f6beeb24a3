//! Why a process is held or moved, in the words of `roam why` and `roam events`.

use std::fmt;

use crate::placement::Pressure;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It has not run since its birth or exec.
    Newborn,
    /// Its node has more to run than cores.
    Load,
    Share,
    /// It was far ahead of a sibling that had no core.
    Turn,
    Memory,
    Owner,
    Drain,
    Calls,
}

impl From<Pressure> for Reason {
    fn from(pressure: Pressure) -> Reason {
        match pressure {
            Pressure::Load => Reason::Share,
            Pressure::Memory => Reason::Memory,
            Pressure::Owner => Reason::Owner,
            Pressure::Drain => Reason::Drain,
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Reason::Newborn => "as a newborn it needed a core of its own",
            Reason::Load => "its node had more to run than cores",
            Reason::Share => "its core was due to another job",
            Reason::Turn => "it was a sibling's turn on its core",
            Reason::Memory => "its node was short of memory",
            Reason::Owner => "its host's owner was at work",
            Reason::Drain => "its host was draining",
            Reason::Calls => "its time went in reads and writes, which are faster at home",
        })
    }
}
