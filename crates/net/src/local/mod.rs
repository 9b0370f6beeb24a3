//! The daemon's unix socket, as it and the keepers, runners and commands of its node use it.

pub mod last_call;
mod line;
mod socket;

pub use line::{Incoming, Line, LineReceiver, LineSender, keeper_line, runner_line};
use roam_protocol::local::Hello;
use serde::{Deserialize, Serialize};
pub use socket::{Reader, Writer, receive, split, split_refusing_descriptors};

use crate::frame;
use crate::version::Protocol;

/// The longest message. A listing of every process of a large job must fit.
pub const MESSAGE_LIMIT_BYTES: usize = 64 << 20;
/// The most that the daemon reads from anyone but root.
pub const REQUEST_LIMIT_BYTES: usize = 64 << 10;

/// Comes before the [`Hello`], and is the same in every protocol. A daemon of another answers a command with an empty
/// message and the descriptor of its own program.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Greeting {
    pub protocol: Protocol,
    pub is_command: bool,
}

/// The bytes with which a connection to the daemon begins.
pub fn opening(hello: &Hello) -> std::io::Result<Vec<u8>> {
    let greeting = Greeting { protocol: Protocol::own(), is_command: matches!(hello, Hello::Command(_)) };
    Ok([frame::encode(&greeting)?, frame::encode(hello)?].concat())
}
