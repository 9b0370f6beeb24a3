//! The lab itself. Every other test trusts it to keep nodes apart and to make faults that are real.

mod exec;
mod faults;
mod isolation;
mod lifetime;

use roam_tests::{Job, Node};

/// Starts a Python program whose first line of output says that it is ready.
fn python(node: Node, program: &str) -> Job {
    let job = node.command(&["python3", "-uc", &format!("import os, socket, sys, time\n{program}")]).spawn();
    job.next_line();
    job
}
