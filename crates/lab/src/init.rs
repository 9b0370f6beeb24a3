//! The processes that the lab leaves running: each node's init, and the one that holds the switch's network.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use roam_os::inherit::{OneThread, shed_inheritance};
use roam_os::namespaces::{self, Namespace};
use rustix::fs::Mode;
use rustix::process::{Pid, WaitOptions, setsid, umask, wait};
use rustix::stdio::{dup2_stderr, dup2_stdout};

use crate::delay::Delay;
use crate::lab::{Lab, Node};
use crate::options::Cpus;
use crate::{files, network};

const FIRST_RESTART_DELAY: Duration = Duration::from_millis(50);
const LONGEST_RESTART_DELAY: Duration = Duration::from_secs(2);

pub fn switch(lab: &Lab) -> Result<()> {
    start_afresh()?;
    lab.switch().cgroup.join()?;
    network::become_switch()?;
    let delay = lab.delay.map(Delay::divert).transpose()?;
    if let Some(child) = OneThread::check()?.fork()? {
        return Ok(fs::write(lab.switch().pid_file, child.to_string())?);
    }
    speak_to(File::options().write(true).open("/dev/null")?)?;
    delay.into_iter().for_each(Delay::start);
    loop {
        thread::park();
    }
}

/// Builds the node and returns, leaving a child as its PID 1. That child starts the daemon when its standard input
/// ends, which is once the switch has opened the node's port.
pub fn init(node: Node) -> Result<()> {
    start_afresh()?;
    let log = File::options().append(true).open(node.path("log")).context("opening the log")?;
    let mut pid_file = File::create(node.init().pid_file)?;
    enter_cgroups(node)?;
    network::become_node(node)?;
    namespaces::unshare(&[Namespace::Mount, Namespace::Ipc, Namespace::HostName, Namespace::Time, Namespace::Pid])
        .context("making namespaces")?;
    rustix::system::sethostname(node.name().as_bytes())?;
    let uptime = uptime_at_boot(node);
    namespaces::set_clocks(uptime, uptime + uptime / 8).context("setting the clocks")?;
    files::mount_all(node)?;

    if let Some(child) = OneThread::check()?.fork()? {
        return Ok(io::Write::write_all(&mut pid_file, child.to_string().as_bytes())?);
    }
    drop(pid_file);
    files::mount_proc()?;
    speak_to(log)?;
    io::stdin().read_to_end(&mut Vec::new())?;
    keep_daemon_running()
}

/// Leaves behind all that depends on who ran `lab up`.
fn start_afresh() -> Result<()> {
    shed_inheritance(&[])?;
    setsid().context("leaving the caller's session")?;
    umask(Mode::from_raw_mode(0o022));
    Ok(std::env::set_current_dir("/")?)
}

/// Lets go of the pipe to `lab up`, which takes that as "ready".
fn speak_to(file: File) -> Result<()> {
    Ok(dup2_stdout(&file).and(dup2_stderr(&file))?)
}

fn enter_cgroups(node: Node) -> Result<()> {
    // The namespace's root is where the caller is, and on v2 it can be there only while there are no children.
    node.cgroup().join()?;
    namespaces::unshare(&[Namespace::Cgroup]).context("making a cgroup namespace")?;
    node.init().cgroup.create()?;
    node.init().cgroup.join()?;
    if let Cpus::Share(share) = node.machine().cpus {
        let programs = node.cgroup().child(node.programs_cgroup(""));
        programs.create()?;
        programs.set_cores(&node.machine().cores)?;
        programs.set_cpu_share(share)?;
    }
    Ok(node.login_cgroup().create()?)
}

/// Hours apart for any two nodes, and in no order, so that n0 has peers both ahead and behind.
fn uptime_at_boot(node: Node) -> Duration {
    const PRIME: usize = 2003;
    const _: () = assert!(PRIME > crate::options::MAX_NODES);
    Duration::from_hours(3 * ((node.index + 1) * 773 % PRIME) as u64)
}

/// As a service manager does with `KillMode=process`: what the daemon started outlives it.
fn keep_daemon_running() -> Result<()> {
    // Settings for debugging pass, but nothing that tells of the lab.
    let passes = |name: &str| name != "ROAM_LAB" && (name.starts_with("ROAM_") || name.starts_with("RUST_"));
    let mut command = Command::new(format!("{}/roam", files::BIN));
    command.arg0("roam").arg("daemon").stdin(Stdio::null()).process_group(0).env_clear();
    command.envs(std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(passes)));
    command.env("PATH", format!("{}:{}", files::BIN, network::SYSTEM_PATH));

    let mut delay = FIRST_RESTART_DELAY;
    loop {
        let started = Instant::now();
        match command.spawn() {
            Ok(daemon) => eprintln!("init: the daemon {}", reap_until(Pid::from_child(&daemon))?),
            Err(error) => eprintln!("init: the daemon did not start: {error}"),
        }
        let stillborn = started.elapsed() < Duration::from_millis(500);
        delay = if stillborn { (delay * 2).min(LONGEST_RESTART_DELAY) } else { FIRST_RESTART_DELAY };
        thread::sleep(delay);
    }
}

/// Reaps the node's orphans until the daemon ends, and tells how it did.
fn reap_until(daemon: Pid) -> Result<String> {
    loop {
        if let Some((pid, status)) = rustix::io::retry_on_intr(|| wait(WaitOptions::empty()))?
            && pid == daemon
        {
            return Ok(match status.terminating_signal() {
                Some(signal) => format!("was ended by signal {signal}"),
                None => format!("exited with status {}", status.exit_status().unwrap_or_default()),
            });
        }
    }
}
