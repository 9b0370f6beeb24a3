//! What can be done to a party of a move, and undone.

use std::time::Duration;

use roam_tests::{Lab, seconds};

use crate::cases::{DESTINATION, HOME, SOURCE};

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
            Self::KillDaemon(node) => kill(lab, node, &["roam daemon"]),
            Self::KillTracers(node) => kill(lab, node, &["roam keeper", "roam runner"]),
            Self::CutBetweenHosts => lab.partition(&[SOURCE], &[DESTINATION]),
            Self::SuspendHome => [Self::Pause(HOME), Self::Cut(HOME)].iter().for_each(|fault| fault.strike(lab)),
        }
    }

    pub fn repair(self, lab: &Lab) {
        match self {
            Self::Crash(node) => lab.node(node).restart(),
            Self::Pause(node) | Self::PauseBriefly(node) => lab.node(node).resume(),
            Self::Cut(_) | Self::CutBriefly(_) | Self::Deafen(_) | Self::Mute(_) | Self::CutBetweenHosts => lab.heal(),
            Self::Restart(_) | Self::KillDaemon(_) | Self::KillTracers(_) => {}
            Self::SuspendHome => [Self::Cut(HOME), Self::Pause(HOME)].iter().for_each(|fault| fault.repair(lab)),
        }
    }

    /// For the faults that processes may sit out. Any other lasts until every process has ended or gone on.
    pub fn duration(self) -> Option<Duration> {
        match self {
            Self::PauseBriefly(_) | Self::CutBriefly(_) => Some(seconds(3)),
            Self::Pause(HOME) => Some(seconds(12)),
            Self::SuspendHome => Some(seconds(60)),
            _ => None,
        }
    }

    pub fn ends_jobs(self) -> bool {
        matches!(self, Self::Crash(HOME) | Self::Restart(HOME) | Self::KillTracers(HOME))
    }

    /// Whether a last word from a host still reaches home.
    pub fn lets_hosts_speak(self) -> bool {
        matches!(self, Self::Deafen(SOURCE | DESTINATION) | Self::Mute(HOME))
    }

    /// Whether home has to give up the bodies on this node.
    pub fn loses(self, node: usize) -> bool {
        match self {
            _ if node == HOME => false,
            Self::Cut(struck) | Self::Deafen(struck) | Self::Mute(struck) => struck == node || struck == HOME,
            Self::Crash(struck) | Self::Pause(struck) | Self::Restart(struck) | Self::KillTracers(struck) => {
                struck == node
            }
            _ => false,
        }
    }
}

fn kill(lab: &Lab, node: usize, commands: &[&str]) {
    let mut victims = lab.node(node).processes();
    victims.retain(|process| commands.contains(&process.command_line.as_str()));
    let pids: Vec<_> = victims.iter().map(|process| process.pid.to_string()).collect();
    lab.node(node).shell(&format!("kill -KILL {}", pids.join(" "))).ok();
}
