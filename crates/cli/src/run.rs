//! `roam run`: being seized by a keeper, and then becoming the command with nothing else changed.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use roam_protocol::NodeId;
use roam_protocol::local::{COMMAND_LIMIT_CHARS, Reply, Request, RunOptions};

use crate::client::Client;

/// The statuses of `env` and `nice`.
pub const ROAM_FAILED: u8 = 125;
const CANNOT_EXECUTE: u8 = 126;
const NOT_FOUND: u8 = 127;

#[derive(clap::Args)]
pub struct Run {
    /// Keep the job's processes on this node whenever they can be away
    #[arg(long, value_name = "NODE")]
    on: Option<String>,
    /// Test transparency: move each process every MS milliseconds, or with 0 at every forwarded call
    #[arg(long, value_name = "MS")]
    shuffle: Option<u64>,
    /// Let a process whose host is lost go on elsewhere, if that can be done exactly
    #[arg(long, overrides_with = "no_recover")]
    recover: bool,
    /// Do not, whatever this site's default is
    #[arg(long)]
    no_recover: bool,
    /// Say nothing on the terminal when a process is lost
    #[arg(long, short, env = "ROAM_QUIET", value_parser = clap::builder::FalseyValueParser::new())]
    quiet: bool,
    #[arg(required = true, trailing_var_arg = true, value_name = "CMD")]
    command: Vec<OsString>,
}

impl Run {
    /// Returns only on failure.
    pub fn become_command(self) -> ExitCode {
        if let Err(error) = self.enter_job() {
            eprintln!("roam run: {error:#}");
            return ExitCode::from(ROAM_FAILED);
        }
        let error = roam_os::inherit::exec(Command::new(&self.command[0]).args(&self.command[1..]));
        eprintln!("roam run: {}: {error}", self.command[0].display());
        ExitCode::from(if error.kind() == ErrorKind::NotFound { NOT_FOUND } else { CANNOT_EXECUTE })
    }

    fn enter_job(&self) -> Result<()> {
        // The daemon would say the same, but a job must go on while there is none.
        if roam_daemon::is_in_job(std::process::id() as i32) {
            return Ok(());
        }
        let command = self.command.join(" ".as_ref()).to_string_lossy().chars().take(COMMAND_LIMIT_CHARS).collect();
        let recover = (self.recover || self.no_recover).then_some(self.recover);
        let options =
            RunOptions { recover, on: self.on.clone().map(NodeId), shuffle_ms: self.shuffle, quiet: self.quiet };
        // The keeper insists on it. A user namespace's root, to whom / does not belong, is an ordinary user.
        if !rustix::process::geteuid().is_root() || rustix::fs::stat("/")?.st_uid != 0 {
            rustix::thread::set_no_new_privs(true)?;
        }
        let reply = Client::ask(Request::Run { command, options })?.reply()?;
        match reply {
            Reply::Seized { shows_baseline } => roam_home::enter_job(shows_baseline).context("entering the job"),
            _ => Ok(()),
        }
    }
}
