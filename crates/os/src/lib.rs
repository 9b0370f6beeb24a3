//! Safe wrappers around the kernel's interfaces.
#![allow(unsafe_code)]
pub mod cgroup;
pub mod inherit;
pub mod namespaces;
pub mod tcp;
