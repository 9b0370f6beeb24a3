//! The little that the daemon and `roam join` have to say to systemd. None of it is needed without.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::process::Command;

const UNIT: &str = "roam.service";

/// Lets `systemctl start` return, which it otherwise does with the daemon's failure.
pub fn say_ready() {
    let Ok(name) = std::env::var("NOTIFY_SOCKET") else { return };
    let address =
        name.strip_prefix('@').map_or_else(|| SocketAddr::from_pathname(&name), SocketAddr::from_abstract_name);
    if let Err(error) = address.and_then(|address| UnixDatagram::unbound()?.send_to_addr(b"READY=1", &address)) {
        tracing::warn!(%error, "telling systemd that the daemon is up");
    }
}

/// Starts the daemon anew if it is systemd's to run, and then says whether that went well.
pub fn start_daemon() -> Option<bool> {
    let systemctl =
        |words: &[&str]| Command::new("systemctl").args(words).arg(UNIT).status().is_ok_and(|end| end.success());
    (is_running() && systemctl(&["--quiet", "is-enabled"])).then(|| systemctl(&["restart"]))
}

pub fn is_running() -> bool {
    Path::new("/run/systemd/system").exists()
}
