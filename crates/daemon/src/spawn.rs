//! Starting keepers and runners, which are this same program under hidden subcommands.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Stdio;

use anyhow::{Context, Result};
use roam_net::identity::Identity;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::Serialize;
use tokio::process::{Child, Command};

/// Holds the spec as JSON. Unlike the command line, the environment is hidden from other users.
pub const SPEC_VARIABLE: &str = "ROAM_SPEC";
/// What they call themselves in `ps`.
pub const KEEPER_NAME: &str = "roam-keeper";
pub const RUNNER_NAME: &str = "roam-runner";

/// Linux passes on no variable of 128 kB.
const SPEC_LIMIT_BYTES: usize = 127 << 10;

pub fn can_pass(spec: &impl Serialize) -> bool {
    serde_json::to_string(spec).is_ok_and(|text| text.len() <= SPEC_LIMIT_BYTES)
}

/// Its output is a file in memory with the node's identity, so that it can start while the disk hangs.
pub fn start(
    subcommand: &str,
    words: &[&str],
    spec: &impl Serialize,
    identity: &Identity,
    input: Option<File>,
) -> Result<Child> {
    let output = File::from(memfd_create("roam-identity", MemfdFlags::CLOEXEC).context("passing on the identity")?);
    output.write_all_at(&identity.to_bytes(), 0).context("passing on the identity")?;
    // This is the daemon's own version even after an upgrade has replaced the file.
    Command::new("/proc/self/exe")
        .arg0("roam")
        .arg(subcommand)
        .args(words)
        .env(SPEC_VARIABLE, serde_json::to_string(spec)?)
        .current_dir("/")
        .stdin(input.map_or_else(Stdio::null, Stdio::from))
        .stdout(output)
        .spawn()
        .with_context(|| format!("starting a {subcommand}"))
}

/// Which of the site's settings `confine` and `hosts` that keeper's job has turned off. They are on its command line, where
/// a command inside the job finds them without a daemon, and whatever has become of its environment.
pub fn waived_by(keeper: i32) -> std::io::Result<Vec<String>> {
    let words = fs::read_to_string(format!("/proc/{keeper}/cmdline"))?;
    Ok(words.split_terminator('\0').skip(2).map(String::from).collect())
}

/// The keeper that traces the process, if one does.
pub fn keeper_of(pid: i32) -> Option<i32> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let tracer = status.lines().find_map(|line| line.strip_prefix("TracerPid:"))?.trim().parse().ok()?;
    (fs::read_to_string(format!("/proc/{tracer}/comm")).ok()?.trim_end() == KEEPER_NAME).then_some(tracer)
}
