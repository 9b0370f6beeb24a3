//! The manual pages and the shells' completions, both made from the help texts.

use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use clap::Command;

const OVERVIEW: &str = "\
`roam run COMMAND` becomes COMMAND, with the same PID, terminal and exit status. Its processes may move to other \
machines of the cluster while they run, and behave as if they had never left: files, signals, PIDs and clocks are this \
machine's. A process whose host is lost ends by SIGPWR, so that $? is 158.

An administrator founds a cluster with `roam init`, and adds each machine with `roam invite` and `roam join`. The \
settings are in roam.toml(5), and more documents in /usr/share/doc/roam.";

pub fn completions(mut command: Command, shell: clap_complete::Shell) -> Result<()> {
    // Not straight to the output, where a closed pipe would be a panic.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "roam", &mut script);
    Ok(io::stdout().write_all(&script)?)
}

pub fn pages(command: Command, folder: &Path) -> Result<()> {
    clap_mangen::generate_to(command.long_about(OVERVIEW), folder)
        .with_context(|| format!("writing in {}", folder.display()))
}
