//! A read-only mount protects paths, and not the files behind them. So a job is refused if a file that it must not change has
//! another name in a folder that it can write to, by a mount or a hard link.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::procfs::{self, Mount};

/// All paths are canonical. `is_writable` says whether the job can write at one.
pub fn refuse(protected: &[PathBuf], writable: &[PathBuf], is_writable: impl Fn(&Path) -> bool) -> io::Result<()> {
    if protected.is_empty() {
        return Ok(());
    }
    let mounts = Vec::from_iter(procfs::mounts(std::process::id() as i32)?);
    let [protected, writable] = [protected, writable].map(|folders| views(folders, &mounts));
    let mut pairs = protected.iter().flat_map(|one| writable.iter().filter_map(|other| one.overlap(other)));
    let is_same =
        |paths: [&PathBuf; 2]| matches!(paths.map(fs::metadata), [Ok(a), Ok(b)] if identity(&a) == identity(&b));
    let mounted = pairs.find(|(kept, alias)| !is_writable(kept) && is_writable(alias) && is_same([kept, alias]));
    let Some((kept, alias)) = mounted.or_else(|| hard_link(&protected, &writable, &is_writable)) else { return Ok(()) };
    Err(io::Error::other(format!(
        "{kept:?} cannot be kept read-only, since the job could write to it as {alias:?}. \
         Give that folder with --read-only too, or use a copy there"
    )))
}

/// A folder, and where it is within a file system.
struct View<'a> {
    path: PathBuf,
    device: &'a str,
    within: PathBuf,
}

/// Those of the folders, and of what is mounted below them. Some may be hidden by later mounts.
fn views<'a>(folders: &[PathBuf], mounts: &'a [Mount]) -> Vec<View<'a>> {
    let view = |folder: &PathBuf, Mount { device, root, place, .. }: &'a Mount| match folder.strip_prefix(place) {
        Ok(rest) => Some(View { path: folder.clone(), device, within: joined(root, rest) }),
        Err(_) => place.starts_with(folder).then(|| View { path: place.clone(), device, within: root.clone() }),
    };
    folders.iter().flat_map(|folder| mounts.iter().filter_map(move |mount| view(folder, mount))).collect()
}

impl View<'_> {
    /// The path in each of what both show.
    fn overlap(&self, other: &Self) -> Option<(PathBuf, PathBuf)> {
        let common = (&self.within).max(&other.within);
        let path_in = |view: &Self| Some(joined(&view.path, common.strip_prefix(&view.within).ok()?));
        path_in(self).zip(path_in(other)).filter(|_| self.device == other.device)
    }
}

/// Without the `/` that `join` puts before an empty path.
fn joined(path: &Path, rest: &Path) -> PathBuf {
    path.iter().chain(rest).collect()
}

/// The protected folders may be huge, so they are listed only if a writable file has a name that is not accounted for.
fn hard_link(protected: &[View], writable: &[View], is_writable: impl Fn(&Path) -> bool) -> Option<(PathBuf, PathBuf)> {
    let devices = Vec::from_iter(protected.iter().filter_map(|it| Some(fs::metadata(&it.path).ok()?.dev())));
    let mut unexplained = HashMap::new();
    for (path, status) in linked_files(writable, |path, device| is_writable(path) && devices.contains(&device)) {
        let (_, names_left) = unexplained.entry(identity(&status)).or_insert((path, status.nlink()));
        *names_left = names_left.saturating_sub(1);
    }
    unexplained.retain(|_, (_, names_left)| *names_left > 0);
    let devices = Vec::from_iter(devices.into_iter().filter(|device| unexplained.keys().any(|it| it.0 == *device)));
    linked_files(protected, |path, device| !is_writable(path) && devices.contains(&device))
        .find_map(|(path, status)| Some((path, unexplained.remove(&identity(&status))?.0)))
}

/// Each name of a file that has several, as far down as the paths and their devices are `wanted`.
fn linked_files(views: &[View], wanted: impl Fn(&Path, u64) -> bool) -> impl Iterator<Item = (PathBuf, Metadata)> {
    let tops = std::collections::BTreeSet::from_iter(views.iter().map(|view| view.path.clone()));
    let mut unseen = Vec::from_iter(tops.iter().cloned());
    std::iter::from_fn(move || {
        loop {
            let path = unseen.pop()?;
            let Some(status) = fs::symlink_metadata(&path).ok().filter(|it| wanted(&path, it.dev())) else { continue };
            if status.is_dir() {
                let entries = fs::read_dir(&path).into_iter().flatten().flatten();
                unseen.extend(entries.map(|entry| entry.path()).filter(|path| !tops.contains(path)));
            } else if status.is_file() && status.nlink() > 1 {
                return Some((path, status));
            }
        }
    })
}

fn identity(status: &Metadata) -> (u64, u64) {
    (status.dev(), status.ino())
}
