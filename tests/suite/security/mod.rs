//! The lines of docs/security.md, each tried by the attacker that it is about. Strangers are also in `enrolment`.

mod cache;
mod confinement;
mod containers;
mod daemon;
mod guests;
mod keepers;
mod mailboxes;
mod neighbours;
mod strangers;
mod users;

use std::fs;

use roam_tests::Process;

/// The first word after `name` in the process's `status`.
#[track_caller]
fn status(process: &Process, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/{}/status", process.machine_pid)).expect("a process's status");
    let word = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    word.expect("a field").parse().expect("a number")
}
