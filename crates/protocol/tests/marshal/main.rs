//! Checks the call table's shapes and the marshalling against the real kernel.

mod arena;
mod files;
mod filters;
mod leftovers;
mod packets;
mod processes;
mod random;
mod sockets;
mod stage;
