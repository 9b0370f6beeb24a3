//! Decides which of the files that a job maps may be shared with other jobs, and outlive it on its hosts.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use roam_os::credentials::as_stranger;
use roam_protocol::image::Audience;
use rustix::fs::{Access, access, getxattr};
use rustix::io::Errno;

/// Owns the secret that is part of the name of everything that is private to the job.
pub struct Audiences {
    secret: [u8; 16],
}

impl Default for Audiences {
    fn default() -> Self {
        Self { secret: roam_net::random_bytes() }
    }
}

impl Audiences {
    pub fn job(&self) -> Audience {
        Audience::Job(self.secret)
    }

    /// A file is private unless it is known not to be.
    pub async fn of(&self, file: &File) -> Audience {
        let is_public = async {
            let (path, file) = (fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?, file.try_clone()?);
            as_stranger(move || is_public(&path, &file)).await?
        };
        if is_public.await.unwrap_or(false) { Audience::Everyone } else { self.job() }
    }
}

/// Whether every user may read the file, and every folder on the way to it. `path` has no symbolic links, but may be
/// one of another mount namespace, or one that the file no longer has.
fn is_public(path: &Path, file: &File) -> io::Result<bool> {
    let identity = |status: Metadata| (status.dev(), status.ino());
    let mut is_public = identity(fs::metadata(path)?) == identity(file.metadata()?);
    is_public &= is_open_to_all(path, Access::READ_OK)?;
    for folder in path.ancestors().skip(1) {
        is_public &= is_open_to_all(folder, Access::READ_OK | Access::EXEC_OK)?;
    }
    Ok(is_public)
}

/// The kernel, or the file server, answers for a user whom nothing names. A group's bits or an ACL can still shut out
/// some of those whom they do name.
fn is_open_to_all(path: &Path, rights: Access) -> io::Result<bool> {
    access(path, rights)?;
    let for_all = rights.bits() * 0o111;
    let acl = getxattr(path, "system.posix_acl_access", &mut [0u8; 0]);
    Ok(fs::metadata(path)?.mode() & for_all == for_all && matches!(acl, Err(Errno::NODATA | Errno::OPNOTSUPP)))
}
