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
    Ok(judge(&list().await?, yield_to, SystemTime::now()))
}

/// Also at a login screen or a locked one, which have a menu for suspending.
pub async fn someone_at_a_seat() -> Result<bool> {
    Ok(list().await?.split("\n\n").any(|session| is_attended(session, SystemTime::now()) == Some(true)))
}

async fn list() -> Result<String> {
    match try_to_list().await {
        // loginctl gives up at a session that has just ended.
        Err(_) => try_to_list().await,
        listing => listing,
    }
}

async fn try_to_list() -> Result<String> {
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
        if !property(session, "Class")?.starts_with("user") || property(session, "State")? == "closing" {
            None
        } else if yield_to == YieldTo::Login {
            Some("someone is logged in")
        } else {
            let is_locked = property(session, "LockedHint") == Some("yes") && property(session, "Type") != Some("tty");
            (is_attended(session, now)? && !is_locked).then_some("someone is at the keyboard")
        }
    })
}

fn is_attended(session: &str, now: SystemTime) -> Option<bool> {
    let get = |name| property(session, name);
    let is_in_use = match get("Type")? {
        "tty" => {
            now < SystemTime::UNIX_EPOCH + Duration::from_micros(get("IdleSinceHint")?.parse().ok()?) + CONSOLE_IDLE
        }
        "x11" | "wayland" | "mir" => get("IdleHint")? == "no",
        _ => false,
    };
    Some(is_in_use && get("Remote")? == "no" && get("State")? == "active")
}

fn property<'a>(session: &'a str, name: &str) -> Option<&'a str> {
    session.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='))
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
