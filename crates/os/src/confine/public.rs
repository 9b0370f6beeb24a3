//! Root's job has no capabilities, but it owns the secrets under `/etc`, such as this node's keys. Mounts on their names would
//! not cover one that is made or replaced later. So the job gets a copy of what everybody may read there.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, getrlimit};

use super::Part;
use crate::task::path_of;

/// Fills the folder `to`. What others cannot read keeps only its name.
pub fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        match copy(&from.join(&name), &to.join(&name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            outcome => outcome.map_err(super::step(&name.to_string_lossy()))?,
        }
    }
    Ok(())
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    // What is judged is what is copied, whatever takes its name meanwhile.
    let held = File::from(rustix::fs::open(from, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?);
    let (status, source) = (held.metadata()?, path_of(&held));
    if status.is_symlink() {
        return symlink(fs::read_link(from)?, to);
    }
    let mut made = if status.is_dir() {
        DirBuilder::new().mode(0o0).create(to).and_then(|()| File::open(to))?
    } else {
        File::options().write(true).create_new(true).mode(0o0).open(to)?
    };
    if !is_public(&status) {
        return Ok(());
    }
    let limit_bytes = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
    if status.is_dir() {
        copy_folder(source.as_ref(), to)?;
    } else if status.len() > limit_bytes {
        // Writing the copy would raise SIGXFSZ.
        return Part::copy(source, false)?.cover(to);
    } else {
        io::copy(&mut File::open(source)?.take(limit_bytes), &mut made)?;
    }
    made.set_modified(status.modified()?)?;
    made.set_permissions(status.permissions())
}

fn is_public(status: &Metadata) -> bool {
    status.is_dir() && status.mode() & 0o005 == 0o005 || status.is_file() && status.mode() & 0o004 != 0
}
