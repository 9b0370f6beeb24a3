//! Jobs that spread by themselves.

pub mod disk;
mod holding;
mod memory;
mod owner;
mod shares;
mod spreading;
mod starts;
mod stated;

use roam_tests::{Job, Node, Value, program};

/// The brief's deadline for work to reach an idle node.
const PROMISED: std::time::Duration = roam_tests::seconds(30);

/// Starts a job of `count` processes that compute for ever.
pub fn start_spinners(home: Node, uid: u32, count: usize) -> Job {
    if !home.home().join("spin").exists() {
        home.install(&program("spin"));
    }
    let script = format!("for i in $(seq {count}); do spin & done; wait");
    home.command_as(uid, &["roam", "run", "bash", "-c", &script]).spawn()
}

/// The nodes on which this home's spinners are in `state`, in order, once for each.
pub fn spinners(home: Node, state: &str) -> Vec<String> {
    let is_chosen = |row: &Value| row["command"] == "spin" && row["state"] == state;
    let mut nodes: Vec<String> = home.ps().into_iter().filter(is_chosen).map(|row| text(&row["node"])).collect();
    nodes.sort();
    nodes
}

fn total(home: Node, field: &str) -> f64 {
    home.jobs().iter().map(|job| job[field].as_f64().expect("a number")).sum()
}

fn text(value: &Value) -> String {
    value.as_str().expect("a string").to_owned()
}
