//! The daemon's unix socket, as it and the keepers, runners and commands of its node use it.

mod line;
mod socket;

pub use line::{Incoming, Line, LineReceiver, LineSender, keeper_line, runner_line};
pub use socket::{Reader, Writer, split};

/// The longest message. A listing of every process of a large job must fit.
pub const MESSAGE_LIMIT_BYTES: usize = 64 << 20;
