//! Finds the files and names that a rewound process changes itself, by whatever path. Those are no loss to it.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use libc::*;
use roam_abi::opens::Open;
use roam_os::task::Task;
use rustix::fs::OFlags;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::inputs::{OwedInputs, Part, find};
use crate::files::mapped::Identity;

/// Files whose servers take longer to answer may have changed.
pub const SERVER_PATIENCE: Duration = Duration::from_secs(10);

/// How a call changes a file. The numbers are indices of its arguments.
pub struct FileChange {
    /// Of the file itself, unless there is a path.
    pub descriptor: Option<usize>,
    pub path: Option<usize>,
    pub part: Part,
}

impl FileChange {
    #[allow(non_upper_case_globals)]
    pub fn of(nr: u64, args: &[u64; 6]) -> Option<Self> {
        let (descriptor, path, part) = match nr as i64 {
            SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 => (Some(0), None, Part::Bytes),
            SYS_sendfile | SYS_ftruncate | SYS_fallocate => (Some(0), None, Part::Bytes),
            SYS_copy_file_range | SYS_splice => (Some(2), None, Part::Bytes),
            SYS_truncate => (None, Some(0), Part::Bytes),
            SYS_fsetxattr | SYS_fremovexattr => (Some(0), None, Part::Attributes),
            SYS_setxattr | SYS_lsetxattr => (None, Some(0), Part::Attributes),
            SYS_utime | SYS_utimes => (None, Some(0), Part::Times),
            SYS_utimensat | SYS_futimesat => (Some(0), Some(1), Part::Times),
            SYS_fchmod | SYS_fchown => (Some(0), None, Part::Rights),
            SYS_chmod | SYS_chown | SYS_lchown => (None, Some(0), Part::Rights),
            SYS_fchmodat | SYS_fchmodat2 | SYS_fchownat => (Some(0), Some(1), Part::Rights),
            _ => {
                let open = Open::of(nr).filter(|open| open.flags.is_some_and(|at| args[at] as i32 & O_TRUNC != 0))?;
                (open.folder, open.path, Part::Bytes)
            }
        };
        Some(Self { descriptor, path, part })
    }
}

/// Whether an extended attribute of this name cannot hold rights.
pub fn is_label(name: &[u8]) -> bool {
    name.starts_with(b"user.")
}

pub async fn file_at(process: &Task, path: PathBuf) -> Option<Identity> {
    in_root(process, move |root| identity(root, &path, OFlags::empty())).await?
}

/// The process is changing where this path leads, and what its folder lists.
pub async fn waive_name(owed: &mut OwedInputs, process: &Task, changed: PathBuf) -> Option<()> {
    owed.waive_name(&changed);
    let (folder, mut namesakes) = (changed.parent()?.to_owned(), owed.steps_named(changed.file_name()?));
    let look = move |root: &File| {
        let folder = identity(root, &folder, OFlags::empty())?;
        namesakes.retain(|path| path.parent().and_then(|it| identity(root, it, OFlags::empty())) == Some(folder));
        Some((folder, identity(root, &changed, OFlags::NOFOLLOW), namesakes))
    };
    let (folder, file, aliases) = in_root(process, look).await??;
    aliases.iter().for_each(|alias| owed.waive_name(alias));
    file.inspect(|file| owed.findings.waive(*file, Part::Bytes));
    owed.waive(folder, Part::Bytes);
    Some(())
}

fn identity(root: &File, path: &Path, flags: OFlags) -> Option<Identity> {
    Identity::of(find(root, path, flags).ok()?).ok()
}

async fn in_root<T: Send + 'static>(process: &Task, look: impl FnOnce(&File) -> T + Send + 'static) -> Option<T> {
    let root = process.follow("root").ok()?;
    timeout(SERVER_PATIENCE, spawn_blocking(move || look(&root))).await.ok()?.ok()
}
