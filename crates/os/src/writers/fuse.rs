//! Which FUSE daemons change a cached page only by having it dropped.
//!
//! A daemon may also overwrite one in place, with `FUSE_NOTIFY_STORE`. That raises no event, and leaves no trace in the file's status.

use rustix::fs::{major, minor};

use crate::procfs;

/// By their mounts' subtypes. CVMFS sets none, and has its name as the source.
const NEVER_STORE: [&str; 5] = ["bindfs", "cvmfs2", "squashfuse", "squashfuse_ll", "sshfs"];

/// Whether that process has the device mounted, and its daemon is known not to.
pub fn fuse_never_stores(pid: i32, device: u64) -> bool {
    let device = format!("{}:{}", major(device), minor(device));
    let mounts = procfs::read(pid, "mountinfo").unwrap_or_default();
    let daemon = mounts.lines().find(|mount| mount.split(' ').nth(2) == Some(&device)).and_then(daemon_of);
    daemon.is_some_and(|daemon| NEVER_STORE.contains(&daemon))
}

fn daemon_of(mount: &str) -> Option<&str> {
    let mut fields = mount.split_once(" - ")?.1.split(' ');
    match fields.next()? {
        "fuse" => fields.next(),
        kind => kind.strip_prefix("fuse."),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_daemon_is_named_by_its_subtype_or_else_by_its_source() {
        let mounts =
            ["/a rw - fuse.sshfs b:/ rw", "/a ro - fuse cvmfs2 ro", "/a ro - fuse.x sshfs ro", "/a rw - nfs sshfs rw"];
        assert_eq!(mounts.map(daemon_of), [Some("sshfs"), Some("cvmfs2"), Some("x"), None]);
    }
}
