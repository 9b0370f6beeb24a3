//! What an administrator meets: the package, the settings, `roam doctor`, metrics, upgrades and shutdowns.

mod addresses;
mod desktops;
mod doctor;
mod errors;
mod expiry;
mod metrics;
mod package;
mod policy;
mod restoring;
mod shutdown;
mod stored;
mod upgrade;
mod usage;

use std::path::{Path, PathBuf};

use roam_tests::{Node, PATIENCE, wait_until};

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(path)
}

/// Puts a line in the settings, in the place of any with the same key, and has the daemon take it up.
#[track_caller]
pub fn set(node: Node, line: &str) {
    let (key, before) = (line.split(' ').next().unwrap_or(line), starts(node));
    node.command(&["sh", "-c", &format!("cd /etc/roam && sed -i '/^{key} /d' roam.toml && cat >>roam.toml")])
        .input(format!("{line}\n"))
        .finish()
        .ok();
    signal_daemon(node, "HUP");
    wait_for_start(node, before + 1);
}

fn signal_daemon(node: Node, signal: &str) {
    node.shell(&format!("kill -{signal} {}", node.daemon().pid)).ok();
}

fn starts(node: Node) -> usize {
    node.log().matches("the daemon is up").count()
}

#[track_caller]
fn wait_for_start(node: Node, number: usize) {
    wait_until("the next daemon", PATIENCE, || starts(node) == number);
}
