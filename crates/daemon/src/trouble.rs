//! Words for what can be wrong with a machine: the cause, and the remedy.

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::Path;

/// Marks an error that starting again will not cure.
#[derive(Debug)]
pub struct BadSetting(pub String);

impl fmt::Display for BadSetting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for BadSetting {}

/// The whole chain of causes. A full disk can be met anywhere, so its remedy is added here.
pub fn explain(error: &anyhow::Error) -> String {
    let mut kinds = error.chain().filter_map(|cause| cause.downcast_ref().map(io::Error::kind));
    let is_full = kinds.any(|kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded));
    format!("{error:#}{}", if is_full { "; free some space on that disk, and try again" } else { "" })
}

/// `key` is the setting that chose the port.
pub fn listening(transport: &str, address: SocketAddr, key: &str, error: &io::Error) -> String {
    let (port, letter) = (address.port(), if transport == "TCP" { 't' } else { 'u' });
    match error.kind() {
        ErrorKind::AddrInUse => format!(
            "{transport} port {port} is in use; stop the program that has it (`ss -{letter}lnp sport {port}` names it), \
             or set another `{key}` in roam.toml"
        ),
        ErrorKind::AddrNotAvailable => {
            format!("this machine does not have the address {}; correct it in roam.toml", address.ip())
        }
        _ => format!("listening on {transport} {address}: {error}"),
    }
}

/// On the disk that has, or would have, the folder.
pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder.ancestors().find(|path| path.exists()).unwrap_or(folder))?;
    Ok(disk.f_bavail * disk.f_frsize)
}

/// The first few of these, and how many more there are.
pub fn some_of(names: impl IntoIterator<Item = impl ToString>) -> String {
    const NAMED: usize = 5;
    let mut names = names.into_iter();
    let first: Vec<_> = names.by_ref().take(NAMED).map(|name| name.to_string()).collect();
    let more = names.count();
    first.join(", ") + &if more > 0 { format!(" and {more} more") } else { String::new() }
}
