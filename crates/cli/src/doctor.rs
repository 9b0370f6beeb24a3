//! `roam doctor`, whose checks are the daemon's own.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use roam_daemon::doctor::{self, Verdict};

use crate::client;

pub fn run(config: Option<PathBuf>, json: bool) -> Result<ExitCode> {
    let (findings, out) =
        (doctor::examine(config, client::nodes_within(Duration::from_secs(10)))?, &mut io::stdout().lock());
    if json {
        writeln!(out, "{}", serde_json::to_string(&findings)?)?;
    } else {
        for finding in &findings {
            let verdict = match finding.verdict {
                Verdict::Ok => "ok",
                Verdict::Warning => "warning",
                Verdict::Failure => "FAILURE",
            };
            writeln!(out, "{verdict:<8} {:<12} {}", finding.check, finding.text)?;
        }
    }
    Ok(ExitCode::from(u8::from(findings.iter().any(|finding| finding.verdict == Verdict::Failure))))
}

/// Takes every step that confining a job takes, with no job and no terminal.
pub fn try_confinement() -> Result<()> {
    rustix::process::setsid()?;
    let (_keepers_end, ties) = roam_os::confine::ties()?;
    Ok(roam_os::confine::confine(&Default::default(), ties, roam_os::confine::groups::map_own)?)
}
