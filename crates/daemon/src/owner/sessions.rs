//! Whether someone is at the machine, as logind sees it. Asking `loginctl` spares every daemon a client of D-Bus.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::timeout;

/// Has a file for each session, so that an empty machine costs no process.
const FOLDER: &str = "/run/systemd/sessions";
const PROPERTIES: [&str; 7] = ["Class", "State", "Remote", "Type", "IdleHint", "IdleSinceHint", "LockedHint"];
/// A desktop says by itself when it is idle. Of a text console logind tells only when it was last used.
const CONSOLE_IDLE: Duration = Duration::from_mins(5);
const PATIENCE: Duration = Duration::from_secs(10);

/// Each includes the ones before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum YieldTo {
    /// Other programs that use all the cores or the memory
    Load,
    /// Also anyone who is using this machine's own keyboard or mouse
    #[default]
    Keyboard,
    /// Also anyone who is logged in, here or from afar
    Login,
}

/// Why guests must yield, if they must.
pub async fn someone_present(yield_to: YieldTo) -> Result<Option<&'static str>> {
    if yield_to == YieldTo::Load {
        return Ok(None);
    }
    let listing = match list().await {
        // loginctl gives up at a session that has just ended.
        Err(_) => list().await?,
        Ok(listing) => listing,
    };
    Ok(judge(&listing, yield_to, SystemTime::now()))
}

async fn list() -> Result<String> {
    let entries = fs::read_dir(FOLDER).with_context(|| format!("logind is not running: reading {FOLDER}"))?;
    let names = entries.flatten().filter_map(|entry| entry.file_name().into_string().ok());
    let sessions: Vec<_> = names.filter(|name| !name.contains('.')).collect();
    if sessions.is_empty() {
        return Ok(String::new());
    }
    let mut command = Command::new("loginctl");
    command.arg("show-session").args(PROPERTIES.map(|name| format!("--property={name}"))).args(sessions);
    let output = timeout(PATIENCE, command.env_remove("NOTIFY_SOCKET").kill_on_drop(true).output()).await;
    let output = output.context("logind does not answer")?.context("starting loginctl")?;
    let listing = String::from_utf8_lossy(&output.stdout).into_owned();
    ensure!(
        output.status.success() && listing.contains("Class="),
        "loginctl: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(listing)
}

fn judge(listing: &str, yield_to: YieldTo, now: SystemTime) -> Option<&'static str> {
    listing.split("\n\n").find_map(|session| {
        let get = |name: &str| session.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='));
        if !get("Class")?.starts_with("user") || get("State")? == "closing" {
            return None;
        } else if yield_to == YieldTo::Login {
            return Some("someone is logged in");
        }
        let is_in_use = match get("Type")? {
            "tty" => {
                let last_used = SystemTime::UNIX_EPOCH + Duration::from_micros(get("IdleSinceHint")?.parse().ok()?);
                now < last_used + CONSOLE_IDLE
            }
            "x11" | "wayland" | "mir" => get("IdleHint")? == "no" && get("LockedHint")? == "no",
            _ => false,
        };
        (is_in_use && get("Remote")? == "no" && get("State")? == "active").then_some("someone is at the keyboard")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const DESKTOP: &str =
        "Remote=no\nType=wayland\nClass=user\nState=active\nIdleHint=no\nIdleSinceHint=0\nLockedHint=no";

    /// Whether such a session, beside a login screen, counts for `keyboard` and for `login`.
    fn counts(changes: &[(&str, &str)]) -> [bool; 2] {
        let session = changes.iter().fold(DESKTOP.to_owned(), |text, (old, new)| text.replace(old, new));
        let listing = format!("{}\n\n{session}\n", DESKTOP.replace("Class=user", "Class=greeter"));
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(1000);
        [YieldTo::Keyboard, YieldTo::Login].map(|yield_to| judge(&listing, yield_to, now).is_some())
    }

    #[test]
    fn only_a_session_in_use_here_is_at_the_keyboard() {
        let (console, typed_lately) = (("wayland", "tty"), ("SinceHint=0", "SinceHint=900000000"));
        assert_eq!([counts(&[]), counts(&[console, typed_lately])], [[true, true]; 2]);
        for away in
            [("IdleHint=no", "IdleHint=yes"), ("LockedHint=no", "LockedHint=yes"), ("active", "online"), console]
        {
            assert_eq!(counts(&[away]), [false, true], "{away:?}");
        }
        assert_eq!(counts(&[console, typed_lately, ("Remote=no", "Remote=yes")]), [false, true]);
        assert_eq!([counts(&[("active", "closing")]), counts(&[("user", "background")])], [[false, false]; 2]);
    }
}
