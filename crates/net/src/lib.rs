//! How roam's processes talk: mutual TLS between nodes, sealed datagrams for gossip, and unix sockets on one node.

pub mod blob;
pub mod changes;
pub mod channel;
pub mod charter;
pub mod enrolment;
pub mod frame;
pub mod guarded;
pub mod identity;
pub mod link;
pub mod local;
pub mod pages;
pub mod proof;
pub mod register;
pub mod relay;
mod reread;
pub mod resumable;
pub mod seal;
pub mod sealed_pages;
mod terms;
pub mod version;

use rustix::rand::{GetRandomFlags, getrandom};

/// The daemon's port, for TCP and for gossip. Only root can bind it, so no user can take it while the daemon is stopped.
pub const PORT: u16 = 326;

/// Bytes from the kernel's random source.
pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    let mut filled = 0;
    while filled < N {
        let draw = rustix::io::retry_on_intr(|| getrandom(&mut bytes[filled..], GetRandomFlags::empty()));
        filled += draw.expect("getrandom works on every kernel that roam supports");
    }
    bytes
}
