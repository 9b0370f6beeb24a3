//! Keeps a fork apart from other threads' calls that change mappings.
//!
//! The deputy's mappings change when such a call is made, and the body's when it is answered. A fork between the two would
//! give the child a body with other mappings than its deputy has, and it could never come home.

use roam_abi::table;
use roam_protocol::link::{Call, Request};

use crate::calls::slot::Slot;
use crate::process::Process;

pub fn is_fork(call: &Call) -> bool {
    matches!(call.request, Request::Clone { flags } if flags & libc::CLONE_VM as u64 == 0)
}

pub fn changes_mappings(call: &Call) -> bool {
    matches!(&call.request, Request::Packet(packet) if table::changes_mappings(packet.nr()))
}

impl Process {
    /// Whether the call has to stay in the inbox for now. `is_behind_fork` says that a fork has come before it, and still waits there.
    pub fn waits_for_other_thread(&self, call: &Call, is_behind_fork: bool) -> bool {
        let mut slots = self.threads.values().filter_map(|thread| thread.slot.as_deref());
        let is_mapping = |slot: &Slot| {
            slot.posted.as_ref().is_some_and(|posted| table::changes_mappings(posted.packet.nr()))
                || slot.waiting.as_ref().is_some_and(changes_mappings)
        };
        if changes_mappings(call) {
            is_behind_fork || slots.any(|slot| slot.waiting.as_ref().is_some_and(is_fork))
        } else {
            is_fork(call) && slots.any(is_mapping)
        }
    }
}
