//! Setting up the processes that run in the background: the daemon, keepers and runners.

use std::ffi::CString;

use anyhow::{Context, Result};
use roam_daemon::{SPEC_VARIABLE, Settings};
use serde::de::DeserializeOwned;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

pub fn daemon(settings: Settings) -> Result<()> {
    log_to_stderr()?;
    // Keepers and runners inherit from the daemon, and must not get what its own parent happened to block or leave open.
    roam_os::inherit::shed_inheritance()?;
    roam_daemon::run(settings)
}

/// Leaves the daemon's session, so that signals meant for it pass by, and reads the spec that it gave.
pub fn detach<Spec: DeserializeOwned>(name: &str) -> Result<Spec> {
    let spec = std::env::var(SPEC_VARIABLE).context("only the daemon starts this command")?;
    rustix::process::setsid().context("starting a session")?;
    rustix::thread::set_name(&CString::new(name)?)?;
    log_to_stderr()?;
    serde_json::from_str(&spec).context("reading the daemon's instructions")
}

fn log_to_stderr() -> Result<()> {
    let filter = std::env::var("ROAM_LOG").ok().filter(|filter| !filter.is_empty()).unwrap_or_else(|| "info".into());
    let filter: Targets = filter.parse().context("$ROAM_LOG should be like `debug` or `info,roam_home=trace`")?;
    let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
    tracing_subscriber::registry().with(lines).with(filter).init();
    // A task that has lost its footing must take its process down, not leave the others limping on without it.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort();
    }));
    Ok(())
}
