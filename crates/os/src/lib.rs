//! Safe wrappers around the kernel's interfaces.
#![allow(unsafe_code)]
pub mod cgroup;
pub mod inherit;
pub mod namespaces;
#[cfg(feature = "puppet")]
pub mod puppet;
pub mod tcp;
