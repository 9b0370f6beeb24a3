//! The world as it is, whoever places the processes. Nothing here knows of `roam_sched::job`.
//!
//! The model tells a job's keeper what happens by [`Event`]s and [`Counters`]. The keeper can hold a process, and begin a move.

mod cores;
pub mod costs;
mod faults;
mod job;
mod links;
mod memory;
mod process;

pub(crate) use cores::CRUMBS;
pub use job::Job;
pub(crate) use links::Flow;
pub(crate) use process::Counters;
use roam_protocol::Pid;

/// Each job's first process. It only starts the others, and stays at home.
pub(crate) const LAUNCHER: Pid = Pid(1);

/// What happens to a process.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    Born,
    /// At home, it is about to allocate so many bytes.
    Allocates(u64),
    /// At home, it is about to read so many bytes in one call. It asks again if it is held.
    Fills(u64),
    /// Away, it has come to a call that works only at home, and waits there.
    NeedsHome,
    /// It is held, and has a signal to handle.
    Signalled,
    Arrived(usize),
    /// It is still where it was, and not on this node.
    MoveFailed(usize),
    /// The same since the node did not answer.
    Unreachable(usize),
    /// With its CPU time.
    Ended(f64),
    /// With its host. It ends next.
    Lost(usize),
}
