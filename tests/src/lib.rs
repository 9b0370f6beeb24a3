//! The harness of the integration tests. It drives the real `roam` binary and links none of its code.
//!
//! ```text
//! let lab = Lab::with_nodes(2);
//! let job = lab.node(0).run_on(1, "spin");
//! lab.node(1).crash();
//! assert_eq!(job.wait_at_most(seconds(10)).signal(), Some(SIGPWR));
//! ```
//!
//! Whatever goes wrong is a panic that says what was awaited and shows the output so far.

mod job;
mod lab;
mod machine;
mod node;
mod programs;
mod travel;
mod wait;

pub use job::{Job, Launch, Outcome};
pub use lab::{Lab, LabBuilder, faulty_binary, roam_binary};
pub use libc::{SIGCONT, SIGHUP, SIGINT, SIGKILL, SIGPWR, SIGSTOP, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2};
pub use machine::{machine_has, machine_has_fuse};
pub use node::{Node, Process};
pub use programs::program;
pub use serde_json::Value;
pub use travel::Travel;
pub use wait::{PATIENCE, millis, seconds, wait_for, wait_until};
