//! Where processes should run. Nothing here does I/O, so the simulator runs the same code as the daemon and the keeper.
//!
//! ```text
//!   keeper               home's daemon                  host's daemon
//!   Policy ─── Need ───► Placer ─────── Ask ──────────► Placer, whose Ledger alone decides
//!          ◄── Offer ───        ◄─── a reservation ────
//!          ◄── Room ────        ◄─── Report, Allowance ─ (hints: they may be late or lost)
//! ```
//!
//! Every `now` is the time on the caller's monotonic clock.

mod job;
mod messages;
mod node;

pub use job::{Arrival, Order, Policy, Reason, Sample};
pub use messages::{Allowance, Ask, Claim, Demand, Need, Offer, Pressure, Refusal, Report, Room, Shortfall};
pub use node::{Board, GuestSample, Ledger, Limits, NodeSample, Placer, Step};

/// With this much of a core idle, another process is welcome.
const SPARE: f32 = 0.35;
/// With this much more load than cores, one should go. As it is above `1 - SPARE`, no arrival causes it: no ping-pong.
const OVERLOAD: f32 = 0.75;
/// A process with at least this load counts as computing.
const BUSY: f32 = 0.5;

/// A process's load after a new sample. It rises at once and falls by halves, so a short wait does not cost it its core.
fn next_load(load: f32, sample: f32) -> f32 {
    sample.max((load + sample) / 2.0)
}
