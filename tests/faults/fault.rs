//! What can be done to a party of a move, and undone.

use std::fs;
use std::time::Duration;

use roam_tests::{Lab, PATIENCE, Process, seconds, wait_until};

use crate::cases::{DESTINATION, HOME, SOURCE};
use crate::evidence::is_copy;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Crash(usize),
    Pause(usize),
    Cut(usize),
    /// It crashes, and is back at once.
    Restart(usize),
    /// Packets to it are lost.
    Deafen(usize),
    /// Packets from it are lost.
    Mute(usize),
    PauseBriefly(usize),
    CutBriefly(usize),
    KillDaemon(usize),
    /// Its keepers or its runners.
    KillTracers(usize),
    /// As the kernel does when memory runs out. At home that is the deputies and the processes that have not left.
    KillProcesses(usize),
    /// As Ctrl-Z does, for a moment.
    StopProcesses,
    CutBetweenHosts,
    /// Home is paused with its kernel, which then acknowledges nothing.
    SuspendHome,
}

impl Fault {
    pub fn strike(self, lab: &Lab) {
        let others = |node| (0..3).filter(|other| *other != node).collect::<Vec<_>>();
        match self {
            Self::Crash(node) => lab.node(node).crash(),
            Self::Pause(node) | Self::PauseBriefly(node) => lab.node(node).pause(),
            Self::Cut(node) | Self::CutBriefly(node) => lab.partition(&[node], &others(node)),
            Self::Restart(node) => lab.node(node).restart(),
            Self::Deafen(node) => lab.partition_one_way(&others(node), &[node]),
            Self::Mute(node) => lab.partition_one_way(&[node], &others(node)),
            Self::KillDaemon(node) => signal(lab, node, "KILL", |process| process.command_line == "roam daemon"),
            Self::KillTracers(node) => {
                signal(lab, node, "KILL", |process| ["roam-keeper", "roam-runner"].contains(&&*process.name))
            }
            Self::KillProcesses(HOME) => signal(lab, HOME, "KILL", is_witness),
            Self::KillProcesses(node) => kill_witnesses(lab, node),
            Self::StopProcesses => signal(lab, HOME, "STOP", is_witness),
            Self::CutBetweenHosts => lab.partition(&[SOURCE], &[DESTINATION]),
            Self::SuspendHome => [Self::Pause(HOME), Self::Cut(HOME)].iter().for_each(|fault| fault.strike(lab)),
        }
    }

    pub fn repair(self, lab: &Lab) {
        match self {
            Self::Crash(node) => lab.node(node).restart(),
            Self::Pause(node) | Self::PauseBriefly(node) => lab.node(node).resume(),
            Self::Cut(_) | Self::CutBriefly(_) | Self::Deafen(_) | Self::Mute(_) | Self::CutBetweenHosts => lab.heal(),
            Self::Restart(_) | Self::KillDaemon(_) | Self::KillTracers(_) | Self::KillProcesses(_) => {}
            Self::StopProcesses => signal(lab, HOME, "CONT", is_witness),
            Self::SuspendHome => [Self::Cut(HOME), Self::Pause(HOME)].iter().for_each(|fault| fault.repair(lab)),
        }
    }

    /// For the faults that processes may sit out. Any other lasts until every process has ended or gone on.
    pub fn duration(self) -> Option<Duration> {
        match self {
            Self::PauseBriefly(_) | Self::CutBriefly(_) | Self::StopProcesses => Some(seconds(3)),
            Self::Pause(HOME) => Some(seconds(12)),
            Self::SuspendHome => Some(seconds(60)),
            _ => None,
        }
    }

    pub fn ends_jobs(self) -> bool {
        matches!(self, Self::Crash(HOME) | Self::Restart(HOME) | Self::KillTracers(HOME) | Self::KillProcesses(HOME))
    }

    /// Whether it strikes this node itself, and not just a path that leads round home.
    pub fn touches(self, node: usize) -> bool {
        match self {
            Self::Crash(struck) | Self::Pause(struck) | Self::Cut(struck) | Self::Restart(struck) => struck == node,
            Self::Deafen(struck) | Self::Mute(struck) | Self::PauseBriefly(struck) => struck == node,
            Self::CutBriefly(struck) | Self::KillDaemon(struck) | Self::KillTracers(struck) => struck == node,
            Self::SuspendHome => node == HOME,
            Self::KillProcesses(_) | Self::StopProcesses | Self::CutBetweenHosts => false,
        }
    }

    /// Whether a last word from a host still reaches home.
    pub fn lets_hosts_speak(self) -> bool {
        matches!(self, Self::Deafen(SOURCE | DESTINATION) | Self::Mute(HOME) | Self::KillProcesses(_))
    }

    /// Whether home has to give up the bodies on this node.
    pub fn loses(self, node: usize) -> bool {
        match self {
            _ if node == HOME => false,
            Self::Cut(struck) | Self::Deafen(struck) | Self::Mute(struck) => struck == node || struck == HOME,
            Self::Crash(struck)
            | Self::Pause(struck)
            | Self::Restart(struck)
            | Self::KillTracers(struck)
            | Self::KillProcesses(struck) => struck == node,
            _ => false,
        }
    }
}

fn is_witness(process: &Process) -> bool {
    process.name == "witness" || is_copy(process.machine_pid)
}

/// A body that has been killed keeps its memory until it gets a core, and meanwhile its move can still be completed.
fn kill_witnesses(lab: &Lab, node: usize) {
    let victims: Vec<_> = lab.node(node).processes().into_iter().filter(is_witness).collect();
    signal(lab, node, "KILL", |process| victims.iter().any(|victim| victim.machine_pid == process.machine_pid));
    wait_until("the killed witnesses to lose their memory", PATIENCE, || !victims.iter().any(has_memory));
}

fn has_memory(process: &Process) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", process.machine_pid)).into_iter().flatten().flatten();
    threads.flat_map(|thread| fs::read_to_string(thread.path().join("statm"))).any(|sizes| !sizes.starts_with("0 "))
}

fn signal(lab: &Lab, node: usize, name: &str, is_victim: impl Fn(&Process) -> bool) {
    let victims = lab.node(node).processes().into_iter().filter(is_victim);
    let pids: Vec<_> = victims.map(|process| process.pid.to_string()).collect();
    lab.node(node).shell(&format!("kill -{name} {}", pids.join(" "))).ok();
}
