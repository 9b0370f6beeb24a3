//! The files that make a node a member, and how they are written.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use rcgen::KeyPair;
use serde::{Deserialize, Serialize};

use crate::charter::{Fingerprint, SignedCharter};
use crate::identity::{AUTHORITY_FILE, CERTIFICATE_FILE, CHARTER_FILE, KEY_FILE, SEEDS_FILE, read_pem};

pub const PUBLIC: u32 = 0o644;
pub const SECRET: u32 = 0o600;

/// What the authority gives a node. Its private key is not among these: that never leaves the node.
#[derive(Serialize, Deserialize)]
pub struct Credentials {
    pub(super) authority_pem: String,
    pub(super) certificate_pem: String,
    pub(super) charter: SignedCharter,
}

impl Credentials {
    pub(super) fn install(&self, key: &KeyPair, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder).with_context(|| format!("making {}", folder.display()))?;
        // The certificate goes last: a daemon that finds it finds the rest.
        let files = [
            (AUTHORITY_FILE, PUBLIC, self.authority_pem.clone().into_bytes()),
            (KEY_FILE, SECRET, key.serialize_pem().into_bytes()),
            (CHARTER_FILE, SECRET, self.charter.to_bytes()),
            (CERTIFICATE_FILE, PUBLIC, self.certificate_pem.clone().into_bytes()),
        ];
        Ok(files.iter().try_for_each(|(name, mode, contents)| write_file(&folder.join(name), *mode, contents))?)
    }
}

/// Whether `folder` holds a node's identity.
pub fn is_member(folder: &Path) -> bool {
    folder.join(CERTIFICATE_FILE).exists()
}

/// What tells the cluster of the identity in `folder` from others.
pub(super) fn cluster_of(folder: &Path) -> Result<Fingerprint> {
    Ok(Fingerprint::of(&read_pem(&folder.join(AUTHORITY_FILE))?))
}

/// The addresses of some members, which the node was given when it joined.
pub fn seeds(folder: &Path) -> Vec<String> {
    fs::read_to_string(folder.join(SEEDS_FILE)).unwrap_or_default().lines().map(String::from).collect()
}

/// Fails unless an identity can be written to `folder`. That is better learnt before a token is spent.
pub(super) fn check_room(folder: &Path) -> Result<()> {
    const TRIAL_BYTES: usize = 64 << 10;
    fs::create_dir_all(folder).with_context(|| format!("making {}", folder.display()))?;
    let path = folder.join(SEEDS_FILE);
    write_file(&path, SECRET, &[b'\n'; TRIAL_BYTES])?;
    Ok(fs::remove_file(path)?)
}

/// Readers see the old file or the new one. A replacement outlasts a power cut; a new file does after [`flush`].
pub(crate) fn write_file(path: &Path, mode: u32, contents: &[u8]) -> io::Result<()> {
    write_file_with(path, mode, |file| file.write_all(contents))
}

pub(super) fn write_file_with(
    path: &Path,
    mode: u32,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let precopy = path.with_added_extension(format!("{}~", std::process::id()));
    let write = || {
        // A file that is already there would keep its old mode.
        let _ = fs::remove_file(&precopy);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&precopy)?;
        fill(&mut file)?;
        if !path.exists() {
            return fs::rename(&precopy, path);
        }
        file.sync_data()?;
        fs::rename(&precopy, path)?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    write().map_err(|error: io::Error| {
        let _ = fs::remove_file(&precopy);
        io::Error::new(error.kind(), format!("writing {}: {error}", path.display()))
    })
}

/// Puts a file, or a folder and the files in it, on the disk. A lab of a thousand nodes does without.
pub(super) fn flush(path: &Path) -> Result<()> {
    let files = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut all = files.filter(|file| file.is_file()).chain(path.ancestors().take(2).map(Path::to_owned));
    all.try_for_each(|file| File::open(file)?.sync_all()).with_context(|| format!("saving {}", path.display()))
}
