//! The `roam` binary: the commands, and which part of roam carries out each.

mod client;
mod control;
mod cpus;
mod doctor;
mod journal;
mod listings;
mod lossy_log;
mod manual;
mod run;
mod service;
mod shutdown;
mod table;
mod top;
mod trace;

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, CommandFactory, Parser, Subcommand};
use roam_net::version::Protocol;
use roam_protocol::local::{Destination, Request};
use roam_protocol::{NodeId, Pid};

/// Runs ordinary programs on your own workstation while their processes spread over idle machines.
#[derive(Parser)]
#[command(name = "roam", version = concat!(env!("CARGO_PKG_VERSION"), " protocol ", env!("ROAM_PROTOCOL")))]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Become a command whose processes may move to other nodes
    Run(run::Run),
    /// Watch the cluster and your jobs
    Top(top::Top),
    /// List the processes of this home's jobs
    Ps(Format),
    /// List this home's running and recent jobs
    Jobs {
        /// List those of every home
        #[arg(long)]
        cluster: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Send a signal to all the processes of a job
    Kill {
        /// A number from `roam jobs`
        job: u64,
        #[arg(long, short, value_name = "NAME", default_value = "TERM", value_parser = control::parse_signal)]
        signal: i32,
    },
    /// Wait until all the processes of a job have ended, and exit with its status
    Wait {
        /// A number from `roam jobs`
        job: u64,
    },
    /// Change a running job's options
    Set {
        /// A number from `roam jobs`
        job: u64,
        /// The most cores that the job takes, or `all`
        #[arg(long, value_name = "N", value_parser = control::parse_max_cores)]
        max_cores: control::MaxCores,
    },
    /// Move a process now, and wait until it has arrived
    Move {
        pid: i32,
        /// A node's name, or `home`
        node: String,
        #[command(flatten)]
        format: Format,
    },
    /// Say why a process is where it is, what holds or slows it, or how it was lost; or what limits a job
    Why {
        #[arg(required_unless_present = "job")]
        pid: Option<i32>,
        /// Watch this job, or your latest, for a second, and say what limits it and what to do
        #[arg(long, conflicts_with = "pid")]
        job: Option<Option<u64>>,
        #[command(flatten)]
        format: Format,
    },
    /// List what has happened to this home's processes
    Events {
        /// Go on with each new event
        #[arg(long, short)]
        follow: bool,
        /// List only the processes that were lost, each with its host and the cause
        #[arg(long, conflicts_with = "follow")]
        lost: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Write a job's timeline, for https://ui.perfetto.dev
    Trace(trace::Trace),
    /// List the cluster as this node sees it
    Nodes(Format),
    /// List whose processes this node is hosting
    Guests(Format),
    /// Print how many processes can compute at once, for `make -j$(roam slots)`
    Slots(Format),
    /// Take no more guests on this node, and send away those that it has
    Drain {
        /// The machine is about to be switched off: move them even where no core is idle, and wait until they have gone
        #[arg(long)]
        shutdown: bool,
    },
    /// Take guests again
    Undrain {
        /// The machine has woken up: undo only `roam drain --shutdown`
        #[arg(long)]
        resume: bool,
    },
    #[command(flatten)]
    Enrolment(roam_daemon::Enrolment),
    /// Check this node's settings, kernel, cgroups, disks, confinement, ports, certificate and peers, and say how to mend each
    Doctor {
        /// The daemon's file of settings [default: /etc/roam/roam.toml]
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
        #[command(flatten)]
        format: Format,
    },
    /// Print the script with which a shell completes roam's commands
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages into a folder
    #[command(hide = true)]
    Manual { folder: PathBuf },
    /// Started by `roam doctor`
    #[command(hide = true)]
    TryConfinement,
    /// Run by `systemctl reload roam`, to fail if the daemon has not taken up the settings
    #[command(hide = true)]
    ConfirmReload,
    /// Be a node of the cluster
    Daemon(Box<roam_daemon::Settings>),
    #[command(subcommand)]
    Lab(roam_lab::Command),
    /// Started by the daemon for each job whose home this is
    #[command(hide = true)]
    Keeper {
        /// For commands inside the job: see `roam_daemon::waived_by`.
        waived: Vec<String>,
    },
    /// Started by the daemon for each job that it hosts
    #[command(hide = true)]
    Runner,
}

#[derive(Args, Clone, Copy)]
struct Format {
    /// Print JSON, for programs
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    // Kept as text, so that a test can make a program of another protocol by editing this one.
    std::hint::black_box(env!("ROAM_PROTOCOL")).parse::<Protocol>().expect("eight digits").speak();
    let command = match Cli::try_parse() {
        Ok(cli) => cli.command,
        // Any other status of `roam run` or `roam wait` could be taken for the command's own.
        Err(error)
            if error.use_stderr() && std::env::args_os().nth(1).is_some_and(|word| word == "run" || word == "wait") =>
        {
            let _ = error.print();
            return ExitCode::from(run::ROAM_FAILED);
        }
        Err(error) => error.exit(),
    };
    carry_out(command).unwrap_or_else(|error| {
        // As in `roam ps | head`.
        if error.downcast_ref().map(io::Error::kind) != Some(ErrorKind::BrokenPipe) {
            eprintln!("roam: {}", roam_daemon::explain(&error));
        }
        ExitCode::FAILURE
    })
}

fn carry_out(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run(run) => return Ok(run.become_command()),
        Command::Top(top) => top.show()?,
        Command::Ps(format) => listings::print(Request::Processes, format.json)?,
        Command::Jobs { cluster: false, format } => listings::print(Request::Jobs, format.json)?,
        Command::Jobs { cluster: true, format } => listings::print(Request::ClusterJobs, format.json)?,
        Command::Kill { job, signal } => listings::print(Request::Kill { job, signal }, false)?,
        Command::Wait { job } => return Ok(control::wait(job)),
        Command::Guests(format) => listings::print(Request::Guests, format.json)?,
        Command::Move { pid, node, format } => {
            let destination = if node == "home" { Destination::Home } else { Destination::Node(NodeId(node)) };
            listings::print(Request::Move(Pid(pid), destination), format.json)?;
        }
        Command::Why { pid: Some(pid), format, .. } => listings::print(Request::Why(Pid(pid)), format.json)?,
        Command::Why { job, format, .. } => listings::print(Request::Limit(job.flatten()), format.json)?,
        Command::Set { job, max_cores } => listings::print(Request::SetMaxCores { job, most: max_cores.0 }, false)?,
        Command::Events { lost: true, format, .. } => listings::print(Request::Losses, format.json)?,
        Command::Events { follow: true, format, .. } => listings::follow_events(format.json)?,
        Command::Events { format, .. } => listings::print(Request::Events { follow: false }, format.json)?,
        Command::Trace(trace) => trace.write()?,
        Command::Nodes(format) => listings::print(Request::Nodes, format.json)?,
        Command::Slots(_) => listings::print_slots()?,
        Command::Drain { shutdown: true } => shutdown::vacate()?,
        Command::Drain { shutdown: false } => listings::print(Request::Drain(true), false)?,
        Command::Undrain { resume: true } => listings::print(Request::Resume, false)?,
        Command::Undrain { resume: false } => listings::print(Request::Drain(false), false)?,
        Command::Enrolment(command) => command.run(client::nodes_if_told)?,
        Command::Doctor { config, format } => return doctor::run(config, format.json),
        Command::TryConfinement => doctor::try_confinement()?,
        Command::Completions { shell } => manual::completions(Cli::command(), shell)?,
        Command::Manual { folder } => manual::pages(Cli::command(), &folder)?,
        Command::ConfirmReload => roam_daemon::confirm_reload()?,
        Command::Daemon(settings) => return service::daemon(*settings),
        Command::Lab(command) => return roam_lab::run(command),
        Command::Keeper { .. } => roam_home::keeper(service::detach(roam_daemon::KEEPER_NAME)?)?,
        Command::Runner => roam_host::runner(service::detach(roam_daemon::RUNNER_NAME)?)?,
    }
    Ok(ExitCode::SUCCESS)
}
