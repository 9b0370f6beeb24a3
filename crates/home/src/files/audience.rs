//! Decides which of the files that a job maps may be shared with other jobs, and outlive it on its hosts.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use roam_os::credentials::as_stranger;
use roam_os::disk::HeldFile;
use roam_protocol::image::Audience;
use rustix::fs::{Access, Stat, access, fstat, getxattr, stat};
use rustix::io::Errno;

use super::mapped::Mapped;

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
    pub async fn of(&self, file: &Mapped) -> Audience {
        let (path, place) = (file.name(), file.place.clone());
        let is_public = as_stranger(move || is_public(&path, &place)).await.flatten();
        if is_public.unwrap_or(false) { Audience::Everyone } else { self.job() }
    }
}

/// Whether every user may read the file, and every folder on the way to it. `path` has no symbolic links, but may be
/// one of another mount namespace, or one that the file no longer has.
fn is_public(path: &Path, file: &HeldFile) -> io::Result<bool> {
    let identity = |status: Stat| (status.st_dev, status.st_ino);
    let mut is_public = identity(stat(path)?) == identity(fstat(file)?);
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
    Ok(fs::metadata(path)?.mode() & for_all == for_all
        && matches!(acl, Err(Errno::NODATA | Errno::OPNOTSUPP))
        && passes_nfs4_acl(path, rights))
}

/// On NFSv4 every file has an ACL, so its entries have to be read. One that is too long for that counts as a bar.
fn passes_nfs4_acl(path: &Path, rights: Access) -> bool {
    let mut acl = [0; 4096];
    match getxattr(path, "system.nfs4_acl", &mut acl) {
        Ok(len) => denied_rights(&acl[..len]).is_some_and(|denied| !denied.intersects(rights)),
        Err(error) => matches!(error, Errno::NODATA | Errno::OPNOTSUPP),
    }
}

/// What any entry denies to anyone. The layout is that of `nfsace4` in RFC 7530.
fn denied_rights(acl: &[u8]) -> Option<Access> {
    const DENY: u32 = 1;
    const READ_DATA: u32 = 0x1;
    const EXECUTE: u32 = 0x20;
    let mut words = acl.as_chunks().0.iter().map(|word| u32::from_be_bytes(*word));
    let mut denied = 0;
    for _ in 0..words.next()? {
        let [kind, _flags, mask, name_len] = [words.next()?, words.next()?, words.next()?, words.next()?];
        words.nth(name_len.div_ceil(4).checked_sub(1)? as usize)?;
        denied |= if kind == DENY { mask } else { 0 };
    }
    let rights = [(READ_DATA, Access::READ_OK), (EXECUTE, Access::EXEC_OK)];
    Some(rights.into_iter().filter(|(bit, _)| denied & bit != 0).map(|(_, right)| right).collect())
}
