//! The lab: many honest nodes on one machine. This file owns the `roam lab` commands; docs/lab.md describes them.
//!
//! The lab has no process in charge. What was asked for is in a record in the lab's folder, and what is alive is
//! whatever is in the lab's cgroups. Namespaces and mounts hang on those processes, so ending them removes everything.

mod cores;
mod delay;
mod exec;
mod faults;
mod files;
mod init;
mod lab;
mod network;
mod options;
mod parallel;
mod ready;
mod status;
mod up;

use std::ffi::OsString;
use std::process::ExitCode;

use anyhow::{Result, ensure};

use crate::lab::{Folder, Lab};

/// Many nodes on one machine, to try roam and to test it. $ROAM_LAB names the lab's folder.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Start a lab, and return when its nodes have found each other
    Up(options::Up),
    /// Run a command as if logged in on a node
    Exec {
        node: String,
        /// Run it as this user, not as root
        #[arg(long, value_name = "UID")]
        user: Option<u32>,
        /// Beside the daemon, where a fraction of a core does not hold it up and it is not taken for the owner's work
        #[arg(long, hide = true)]
        system: bool,
        #[arg(required = true, trailing_var_arg = true, value_name = "CMD")]
        command: Vec<OsString>,
    },
    /// List the nodes, with their state and what they use
    Status {
        /// Only these
        #[arg(value_name = "NODE")]
        nodes: Vec<String>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Cut the power of nodes: every process dies at once, and the network hears nothing of it
    Crash(Nodes),
    /// Boot nodes again, after cutting their power if they are on
    Restart {
        #[command(flatten)]
        nodes: Nodes,
        /// Empty roam's cache and state first
        #[arg(long)]
        wipe: bool,
    },
    /// Freeze everything on nodes
    Pause(Nodes),
    /// Thaw paused nodes
    Resume(Nodes),
    /// Drop the packets between groups of nodes, in addition to any that are dropped already
    Partition {
        /// Like n0,n1
        #[arg(required = true, num_args = 2.., value_name = "GROUP")]
        groups: Vec<String>,
        /// Drop only what a group sends to the groups after it
        #[arg(long)]
        one_way: bool,
    },
    /// End all partitions
    Heal,
    /// End the lab. Each node's /home and log stay in its folder
    Down,
    /// Become a node's first process
    #[command(hide = true)]
    Init { node: String },
    /// Become the process that holds the switch's network
    #[command(hide = true)]
    Switch,
}

#[derive(Debug, clap::Args)]
pub struct Nodes {
    #[arg(required = true, value_name = "NODE", value_delimiter = ',')]
    names: Vec<String>,
}

/// Must be called before the process has a second thread.
pub fn run(command: Command) -> Result<ExitCode> {
    ensure!(rustix::process::geteuid().is_root(), "the lab makes namespaces and cgroups, which needs root; use sudo");
    let folder = Folder::from_environment()?;
    let lab = || Lab::open(&folder);
    match command {
        Command::Up(options) => up::up(&folder, &options)?,
        Command::Exec { node, user, system, command } => {
            return exec::exec(lab()?.node(&node)?, user, system, &command);
        }
        Command::Status { nodes, json } => status::print(&lab()?, &nodes, json)?,
        Command::Crash(nodes) => faults::crash(&lab()?, &nodes.names)?,
        Command::Restart { nodes, wipe } => faults::restart(&lab()?, &nodes.names, wipe)?,
        Command::Pause(nodes) => faults::pause(&lab()?, &nodes.names)?,
        Command::Resume(nodes) => faults::resume(&lab()?, &nodes.names)?,
        Command::Partition { groups, one_way } => faults::partition(&lab()?, &groups, one_way)?,
        Command::Heal => faults::heal(&lab()?)?,
        Command::Down => up::down(&folder)?,
        Command::Init { node } => init::init(lab()?.node(&node)?)?,
        Command::Switch => init::switch(&lab()?)?,
    }
    Ok(ExitCode::SUCCESS)
}
