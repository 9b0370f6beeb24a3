//! Whether a daemon could start here with some settings, found out without disturbing the one that runs.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::Path;
use std::{env, fs, process};

use anyhow::{Context, Result, anyhow, ensure};
use roam_net::identity::Identity;
use roam_os::cgroup::Cgroup;
use rustix::net::SocketAddrUnix;

use crate::{Settings, ports, server, state, trouble};

/// A daemon that is about to give way tells the check of its successor which port it holds.
pub const HELD_PORT_VARIABLE: &str = "ROAM_HELD_PORT";

pub fn load_identity(settings: &Settings) -> Result<Identity> {
    let identity = Identity::load(&settings.identity())
        .context("this node is in no cluster; found one with `roam init`, or `roam join` one")?;
    let node = identity.node();
    if let Some(name) = &settings.name {
        ensure!(*name == node.0, "this node is set to be called {name}, but its certificate is for {node}");
    }
    Ok(identity)
}

pub fn check(settings: &Settings) -> Result<()> {
    let held_port = env::var(HELD_PORT_VARIABLE).ok().and_then(|port| port.parse::<u16>().ok());
    // A file that is named may be meant for another machine, and only root can try these things.
    if (settings.config.is_some() && held_port.is_none()) || !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    load_identity(settings).with_context(|| format!("`name` and `identity` ({})", settings.identity().display()))?;
    let socket = settings.socket();
    server::check_place(&socket)?;
    let sockets = socket.parent().unwrap_or(&socket).to_owned();
    for (key, folder) in [("state", settings.state()), ("cache", settings.cache()), ("socket", sockets)] {
        check_folder(&folder).with_context(|| format!("`{key}`: cannot make files in {}", folder.display()))?;
    }
    state::check_is_own(&settings.state())?;
    for path in [&socket, &server::draft_of(&socket)] {
        SocketAddrUnix::new(path).context("`socket` is too long")?;
    }
    let wanted = settings.listening_address();
    let held = held_port.map(|port| vec![port]).or_else(|| ports::of_daemon(&socket).ok());
    let is_new = |address: &SocketAddr| held.as_ref().is_some_and(|held| !held.contains(&address.port()));
    let trial = |address| if is_new(&address) { address } else { SocketAddr::new(address.ip(), 0) };
    // A daemon goes on without metrics, so only root's own check minds them.
    if let Some(metrics) = settings.metrics.and_then(|it| it.0).filter(|_| held_port.is_none()) {
        TcpListener::bind(trial(metrics))
            .map_err(|error| anyhow!(trouble::listening("TCP", metrics, "metrics", &error)))?;
    }
    let address = trial(wanted);
    let refusal = |transport, error| anyhow!(trouble::listening(transport, address, "port", &error));
    TcpListener::bind(address).map_err(|error| refusal("TCP", error))?;
    UdpSocket::bind(address).map_err(|error| refusal("UDP", error))?;
    // The path may start from the daemon's cgroup, which only its own child is in. The successor would make it in a moment.
    if held_port.is_some() {
        Cgroup::own()?.child(settings.guests_cgroup()).create().context("`guests_cgroup`")?;
    }
    Ok(())
}

/// Root passes every test of permissions, even in `/proc`, so this has to make something.
fn check_folder(folder: &Path) -> Result<()> {
    let existing = folder.ancestors().find(|path| path.symlink_metadata().is_ok()).unwrap_or(folder);
    let probe = existing.join(format!(".roam-check-{}", process::id()));
    match fs::create_dir(&probe) {
        // A daemon runs on a full disk.
        Err(error) if existing == folder && error.kind() == ErrorKind::StorageFull => Ok(()),
        made => Ok(made.and_then(|()| fs::remove_dir(&probe))?),
    }
}
