//! `roam kill`, `roam set` and `roam wait`, which act on a whole job.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use roam_protocol::listing::JobRow;
use roam_protocol::local::{Reply, Request};

use crate::client::{self, Client, DaemonAway};
use crate::run::ROAM_FAILED;

/// In the order of their numbers, from 1.
const SIGNALS: &str = "HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD CONT STOP TSTP \
                       TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS";
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub fn parse_signal(text: &str) -> Result<i32, String> {
    let name = text.to_uppercase();
    let by_name =
        || (1..).zip(SIGNALS.split(' ')).find(|(_, known)| *known == name.strip_prefix("SIG").unwrap_or(&name));
    let number = text.parse().ok().or_else(|| Some(by_name()?.0));
    number.ok_or_else(|| "it is not a signal like TERM or 15; `kill -l` lists those that there are".to_owned())
}

#[derive(Clone, Copy)]
pub struct MaxCores(pub Option<u32>);

pub fn parse_max_cores(text: &str) -> Result<MaxCores, String> {
    match text.parse() {
        _ if text == "all" => Ok(MaxCores(None)),
        Ok(most @ 1..) => Ok(MaxCores(Some(most))),
        _ => Err("give a number from 1 up, or `all`".to_owned()),
    }
}

/// A job outlives the daemon, and so does the wait for it.
pub fn wait(job: u64) -> ExitCode {
    let mut has_begun = client::earlier_progress().is_some();
    loop {
        match ask_for_end(job, &mut has_begun) {
            Ok(status) => return ExitCode::from(status),
            Err(error) if has_begun && error.is::<DaemonAway>() => std::thread::sleep(RETRY_PAUSE),
            Err(error) => {
                eprintln!("roam wait: {error:#}");
                return ExitCode::from(ROAM_FAILED);
            }
        }
    }
}

fn ask_for_end(job: u64, has_begun: &mut bool) -> Result<u8> {
    let mut client = Client::ask(Request::Wait(job))?.with_progress(has_begun.then(String::new));
    client.reply()?;
    *has_begun = true;
    match client.reply()? {
        Reply::Jobs(rows) if let [JobRow { status: Some(status), .. }] = rows[..] => Ok(status),
        Reply::Jobs(_) => bail!("job {job} has ended, but its status could not be recorded"),
        _ => bail!("the daemon answered out of turn"),
    }
}
