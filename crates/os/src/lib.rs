//! Safe wrappers around the kernel's interfaces.
#![allow(unsafe_code)]
mod bpf;
pub mod brake;
pub mod canary;
pub mod cgroup;
pub mod clock;
pub mod confine;
pub mod cpu;
pub mod credentials;
pub mod disk;
mod exits;
pub mod fifo;
pub mod file_facts;
pub mod huge;
pub mod inherit;
pub mod landlocked;
pub mod locked;
pub mod maps;
pub mod memory;
pub mod namespaces;
pub mod overcommit;
pub mod path_calls;
pub mod private_mounts;
pub mod procfs;
pub mod program;
#[cfg(feature = "puppet")]
pub mod puppet;
pub mod room;
pub mod sandbox;
pub mod seccomp;
pub mod sendings;
pub mod shared;
pub mod sockets;
pub mod task;
pub mod tracee;
pub mod tracer;
pub mod tun;
pub mod writers;
pub mod writes;

/// The result of a C call that reports failure as -1.
fn check(result: i64) -> std::io::Result<i64> {
    if result == -1 { Err(std::io::Error::last_os_error()) } else { Ok(result) }
}

/// Has the runtime watch a descriptor for input.
pub fn watch(descriptor: std::os::fd::OwnedFd) -> std::io::Result<tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>> {
    // SAFETY: an `OwnedFd` stays the same open descriptor until it is dropped.
    Ok(unsafe { tokio::io::unix::AsyncFd::register_with_interest(descriptor, tokio::io::Interest::READABLE) }?)
}

/// The same for room to write.
pub fn watch_for_room(
    descriptor: std::os::fd::OwnedFd,
) -> std::io::Result<tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>> {
    // SAFETY: an `OwnedFd` stays the same open descriptor until it is dropped.
    Ok(unsafe { tokio::io::unix::AsyncFd::register_with_interest(descriptor, tokio::io::Interest::WRITABLE) }?)
}
