//! Setting up the processes that run in the background: the daemon, keepers and runners.

use std::ffi::CString;
use std::process::ExitCode;

use anyhow::{Context, Result};
use roam_daemon::{BadSetting, SPEC_VARIABLE, Settings};
use serde::de::DeserializeOwned;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::journal;
use crate::lossy_log::LossyLog;

/// `EX_CONFIG`, after which the unit does not start the daemon again.
const MISCONFIGURED: u8 = 78;

pub fn daemon(settings: Settings) -> Result<ExitCode> {
    log_to_stderr("part=daemon".into())?;
    // Keepers and runners inherit from the daemon, and must not get what its own parent happened to block or leave open.
    let inherited = roam_os::inherit::shed_inheritance(&[roam_daemon::RELOAD_SIGNAL])?;
    let Err(error) = roam_daemon::run(settings, inherited) else { return Ok(ExitCode::SUCCESS) };
    let priority = if journal::takes_stderr() { "<3>" } else { "roam: " };
    eprintln!("{priority}{}", roam_daemon::explain(&error));
    Ok(if error.is::<BadSetting>() { ExitCode::from(MISCONFIGURED) } else { ExitCode::FAILURE })
}

/// Leaves the daemon's session, so that signals meant for it pass by, and reads the spec that it gave.
pub fn detach<Spec: DeserializeOwned>(name: &str) -> Result<Spec> {
    let spec = std::env::var(SPEC_VARIABLE).context("only the daemon starts this command")?;
    rustix::process::setsid().context("starting a session")?;
    rustix::thread::set_name(&CString::new(name)?)?;
    log_to_stderr(format!("part={} process={}", name.trim_start_matches("roam-"), std::process::id()))?;
    serde_json::from_str(&spec).context("reading the daemon's instructions")
}

/// `origin` tells this process from the others in the journal.
fn log_to_stderr(origin: String) -> Result<()> {
    let filter = std::env::var("ROAM_LOG").ok().filter(|filter| !filter.is_empty()).unwrap_or_else(|| "info".into());
    let filter: Targets = filter.parse().context("$ROAM_LOG should be like `debug` or `info,roam_home=trace`")?;
    let lines = tracing_subscriber::fmt::layer().with_writer(|| LossyLog);
    let lines =
        if journal::takes_stderr() { lines.event_format(journal::Format(origin)).boxed() } else { lines.boxed() };
    tracing_subscriber::registry().with(lines).with(filter).init();
    // A task that has lost its footing must take its process down, not leave the others limping on without it.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort();
    }));
    Ok(())
}
