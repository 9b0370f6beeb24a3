//! Where processes should run. Nothing here does I/O, so the simulator runs the same code as the daemon and the keeper.
//!
//! A host's [`Ledger`] alone decides what it takes. What nodes tell each other on the [`Board`] is only a hint of whom
//! to ask. Every `now` is the time on the caller's monotonic clock.

mod board;
mod ledger;
mod messages;
mod owner;
mod shares;

pub use board::Board;
pub use ledger::{GuestSample, Ledger, NodeSample};
pub use messages::{Allowance, Ask, Claim, Demand, Pressure, Refusal, Report};
pub use shares::{Share, Shares};
