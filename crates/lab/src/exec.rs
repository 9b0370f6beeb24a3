//! `roam lab exec`. Only a child can be in another PID namespace, so this process stays outside the node and stands in
//! for the command: signals go down to it, and stops and its exit status come up.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::fd::BorrowedFd;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use libc::{SIGCHLD, SIGCONT, SIGHUP, SIGTSTP, SIGTTIN, SIGTTOU};
use roam_os::inherit::{self, Arrival, HeldSignals, OneThread, send_signal};
use roam_os::namespaces::{self, Namespace};
use rustix::process::{self, Gid, Pid, Signal, Uid, WaitOptions, getpgrp, getpid};
use rustix::stdio::{stderr, stdin, stdout};
use rustix::termios::{tcgetpgrp, tcsetpgrp};
use rustix::thread::{CapabilitySet, set_thread_gid, set_thread_groups, set_thread_uid};

use crate::lab::Node;
use crate::{files, network};

const ALL_NAMESPACES: [Namespace; 7] = {
    use Namespace::*;
    [Cgroup, HostName, Ipc, Mount, Network, Pid, Time]
};

/// How the command relates to the caller's terminal.
#[derive(Clone, Copy)]
enum Seat {
    /// It does not use one. It gets a process group of its own, so that its `kill 0` stays on the node.
    Detached,
    /// It has the terminal to itself, as the foreground group, just as if a shell on the node had started it.
    Alone,
    /// A script or a pipeline uses this terminal too, so it stays in their group, and hears the terminal as they do.
    Shared(BorrowedFd<'static>),
}

impl Seat {
    fn find() -> Seat {
        let is_our_terminal =
            |fd: &BorrowedFd| tcgetpgrp(fd).is_ok() && rustix::termios::tcgetsid(fd) == process::getsid(None);
        if getpgrp() == getpid() && [stdin(), stdout()].iter().all(is_our_terminal) {
            return Seat::Alone;
        }
        [stdin(), stdout(), stderr()].into_iter().find(is_our_terminal).map_or(Seat::Detached, Seat::Shared)
    }
}

pub fn exec(node: Node, user: Option<u32>, system: bool, words: &[OsString]) -> Result<ExitCode> {
    let init = node.require_on()?;
    let open = |path| File::options().write(true).open(path);
    let cgroup = if system { node.init().cgroup } else { node.login_cgroup() };
    let cgroups = cgroup.join_files().iter().map(open).collect::<Result<Vec<_>, _>>();
    let cgroups = cgroups.context("opening the node's cgroups")?;
    let (one_thread, seat, signals) = (OneThread::check()?, Seat::find(), HeldSignals::hold());
    let in_front = terminal_of(seat).is_some_and(|terminal| tcgetpgrp(terminal) == Ok(getpgrp()));
    namespaces::enter(init, &ALL_NAMESPACES).with_context(|| format!("entering {}", node.name()))?;

    let Some(child) = one_thread.fork().with_context(|| format!("starting a process on {}", node.name()))? else {
        log_in(seat, in_front, cgroups, user)?;
        signals.release();
        return Ok(become_command(words));
    };
    if !matches!(seat, Seat::Shared(_)) {
        // The child does this too; whichever is first, no signal for the group is lost.
        let _ = process::setpgid(Some(child), Some(child));
    }
    let status = stand_in(child, seat, &signals);
    // A shell on the node cannot give the terminal back to a group that it has no number for.
    if let Some(terminal) = terminal_of(seat).filter(|&terminal| in_front && front_is_gone(terminal)) {
        let _ = tcsetpgrp(terminal, getpgrp());
    }
    status
}

fn terminal_of(seat: Seat) -> Option<BorrowedFd<'static>> {
    match seat {
        Seat::Detached => None,
        Seat::Alone => Some(stdin()),
        Seat::Shared(terminal) => Some(terminal),
    }
}

fn front_is_gone(terminal: BorrowedFd) -> bool {
    tcgetpgrp(terminal).is_ok_and(|group| process::test_kill_process_group(group).is_err())
}

/// In the child.
fn log_in(seat: Seat, in_front: bool, cgroups: Vec<File>, user: Option<u32>) -> Result<()> {
    if !matches!(seat, Seat::Shared(_)) {
        process::setpgid(None, None)?;
    }
    if matches!(seat, Seat::Alone) && in_front {
        tcsetpgrp(stdin(), getpid()).context("taking the terminal")?;
    }
    // Twice: on a paused node the child waits in the next step, and changing user clears it.
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    cgroups.into_iter().try_for_each(|mut file| file.write_all(b"0")).context("joining the node's cgroups")?;
    std::env::set_current_dir("/home")?;
    // No namespace covers the wall clock, so a program that set it, as stress-ng does, would set the machine's.
    rustix::thread::remove_capability_from_bounding_set(CapabilitySet::SYS_TIME).context("giving up the clock")?;
    if let Some(uid) = user {
        let gid = Gid::from_raw(group_of(uid).unwrap_or(uid));
        let changed = set_thread_groups(&[gid]).and(set_thread_gid(gid)).and(set_thread_uid(Uid::from_raw(uid)));
        changed.with_context(|| format!("becoming user {uid}"))?;
    }
    Ok(process::set_parent_process_death_signal(Some(Signal::KILL))?)
}

fn group_of(uid: u32) -> Option<u32> {
    fs::read_to_string("/etc/passwd").ok()?.lines().find_map(|line| {
        let mut ids = line.split(':').skip(2).map(str::parse::<u32>);
        (ids.next()?.ok()? == uid).then(|| ids.next()?.ok())?
    })
}

/// Returns only if that fails, with the status that `env` would give.
fn become_command(words: &[OsString]) -> ExitCode {
    let mut path = OsString::from(format!("{}:", files::BIN));
    path.push(std::env::var_os("PATH").unwrap_or(network::SYSTEM_PATH.into()));
    let mut command = Command::new(&words[0]);
    let error = inherit::exec(command.args(&words[1..]).env("PATH", path).env("HOME", "/home").env("PWD", "/home"));
    eprintln!("roam: cannot run {}: {error}", words[0].display());
    ExitCode::from(if error.kind() == ErrorKind::NotFound { 127 } else { 126 })
}

fn stand_in(child: Pid, seat: Seat, signals: &HeldSignals) -> Result<ExitCode> {
    let (command, group) = (child.as_raw_pid(), -child.as_raw_pid());
    loop {
        match (signals.next(), seat) {
            (Arrival { signal: SIGCHLD, .. }, _) => {}
            // The command has heard the terminal itself; but a hang-up may have come to the session's leader alone.
            (Arrival { signal, from_kernel: true }, Seat::Shared(_)) if signal != SIGHUP => {}
            (Arrival { signal: SIGCONT, .. }, Seat::Alone) => continue_in_front(child),
            (Arrival { signal, from_kernel: true }, Seat::Alone | Seat::Detached) => send_signal(group, signal),
            (Arrival { signal, .. }, _) => send_signal(command, signal),
        }
        while let Some((_, status)) = process::waitpid(Some(child), WaitOptions::NOHANG | WaitOptions::UNTRACED)? {
            if let Some(code) = status.exit_status().or(status.terminating_signal().map(|signal| 128 + signal)) {
                return Ok(ExitCode::from(code as u8));
            }
            // The caller's shell takes the terminal back only when this process stops too.
            if let (Some(signal @ (SIGTSTP | SIGTTIN | SIGTTOU)), Some(_)) =
                (status.stopping_signal(), terminal_of(seat))
            {
                signals.suffer(signal);
                // With no such shell the kernel drops the stop, and no SIGCONT would ever come.
                send_signal(getpid().as_raw_pid(), SIGCONT);
            }
        }
    }
}

fn continue_in_front(child: Pid) {
    if tcgetpgrp(stdin()) == Ok(getpgrp()) {
        let _ = tcsetpgrp(stdin(), child);
    }
    send_signal(-child.as_raw_pid(), SIGCONT);
}
