//! A link in a job's folders is followed by its user's shell, with all of his rights: `>log` would empty whatever it leads to.
//! So Landlock lets the job neither make nor rename one there, and its keeper does that for it where no harm can come of it.
//!
//! Two kinds of link are harmless, and stay so whatever the job renames later:
//! - One to a name in the same folder, unless that is a harmful link. It gives nothing that renaming its target would not.
//! - One to a file that the job can read anyway, and that its user can neither change nor replace, such as `/usr/bin/python3`.
//!
//! Any other link has to keep its path, so it may only be at the top of the job's folders: see [`refuse_movable`] and [`TopLinks`].

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{self, Access, AtFlags, CWD, FileType, Mode, OFlags, RenameFlags, ResolveFlags};
use rustix::io::Errno;

use crate::credentials::{is_acting_for_user, is_jobs_user};
use crate::task::{Task, cached_status};

/// The kernel follows no more links than this.
const LONGEST_CHAIN: usize = 40;

/// Those of the job's own folders in which it makes links itself, since nobody else sees them. But Landlock's rule for one would
/// hold for a folder of the user's below it too.
pub fn private_folders(writable: &[PathBuf]) -> Vec<&'static str> {
    let is_private = |own: &&str| !writable.iter().any(|it| it.starts_with(own) || Path::new(own).starts_with(it));
    super::OWN_FOLDERS.into_iter().filter(is_private).collect()
}

/// Fails if a subfolder holds a link that is not harmless. The job could rename that folder or link to it, and so put the link
/// where its user will write next. From there even a relative one that now stays inside can lead out.
pub(super) fn refuse_movable(writable: &[PathBuf]) -> io::Result<()> {
    each_below(writable, |link, is_at_top| {
        let judge = || {
            let name = Name { root: File::open("/")?, start: None, path: link.into() };
            let entry = name.find(&[])?;
            io::Result::Ok(name.is_harmless(&entry, read_link(&entry.folder, &entry.name)?, &TopLinks::default()))
        };
        // Another job may be at work there.
        if is_at_top || judge().unwrap_or_else(|error| error.kind() == io::ErrorKind::NotFound) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "it could give the folder of the link {link:?} another name, and so lead you out of its folders. \
             Move that folder out of them and give it with --read-only, or if you trust the job's hosts, add --any-links"
        )))
    })
}

/// Shows `visit` each link in these folders and below, and whether it is directly in one of them.
pub(super) fn each_below(folders: &[PathBuf], mut visit: impl FnMut(&Path, bool) -> io::Result<()>) -> io::Result<()> {
    let mut unseen = Vec::from_iter(folders.iter().map(|folder| (folder.clone(), true)));
    while let Some((folder, is_top)) = unseen.pop() {
        // The job can open what is closed if that is its user's: this folder, or the one above that hides it.
        let is_own = || folder.ancestors().find_map(|it| it.metadata().ok()).is_some_and(|it| is_user(it.uid()));
        let entries = match std::fs::read_dir(&folder) {
            Ok(entries) => entries,
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => continue,
            Err(error) if is_own() => {
                return Err(super::step(&format!("looking for links in {}", folder.display()))(error));
            }
            Err(_) => continue,
        };
        for entry in entries.flatten() {
            match entry.file_type() {
                Ok(kind) if kind.is_dir() => unseen.push((entry.path(), false)),
                Ok(kind) if kind.is_symlink() => visit(&entry.path(), is_top)?,
                _ => {}
            }
        }
    }
    Ok(())
}

/// The names at the top of the job's folders that were harmful links as it started, each with its folder's identity.
/// They stay harmful if the job removes or replaces them, since its user may well make them again.
#[derive(Default)]
pub struct TopLinks(HashSet<((u64, u64), OsString)>);

impl TopLinks {
    /// For the job's first process, before it runs the command.
    pub fn of(task: &Task, writable: &[PathBuf]) -> io::Result<Self> {
        let (root, mut names) = (Name::new(task, libc::AT_FDCWD, "/".into())?, HashSet::new());
        // One that cannot be listed is left to `refuse_movable`.
        for folder in writable.iter().filter_map(|path| root.open(path).ok()) {
            let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
            let Ok(listing) = fs::openat(&folder, ".", flags, Mode::empty()) else { continue };
            let (place, mut link) = (identity(&folder)?, Entry { folder, name: OsString::new() });
            let may_be_link = |it: &fs::DirEntry| matches!(it.file_type(), FileType::Symlink | FileType::Unknown);
            for entry in fs::Dir::new(listing)?.flatten().filter(may_be_link) {
                link.name = OsStr::from_bytes(entry.file_name().to_bytes()).into();
                if read_link(&link.folder, &link.name).is_ok_and(|to| !root.is_harmless(&link, to, &Self::default())) {
                    names.insert((place, link.name.clone()));
                }
            }
        }
        Ok(Self(names))
    }

    fn has(&self, folder: &OwnedFd, name: &OsStr) -> bool {
        !self.0.is_empty() && identity(folder).ok().is_none_or(|folder| self.0.contains(&(folder, name.into())))
    }
}

/// For the keeper, and for the job's first process.
fn is_user(uid: u32) -> bool {
    if is_acting_for_user() { is_jobs_user(uid) } else { uid == rustix::process::geteuid().as_raw() }
}

/// A path as one of the job's threads means it. It is followed only below that thread's root.
pub struct Name {
    root: File,
    /// The folder from which a relative path starts, and where that should be.
    start: Option<(File, PathBuf)>,
    path: PathBuf,
}

/// A name in an open folder.
pub struct Entry {
    folder: OwnedFd,
    name: OsString,
}

/// What the keeper does about a call.
pub enum Verdict {
    Make {
        target: PathBuf,
        link: Entry,
    },
    Rename {
        from: Entry,
        to: Entry,
    },
    /// The kernel must not be left to find this out: if the name has come or gone by then, Landlock refuses the call.
    Fails(Errno),
    Harmful,
}

impl Name {
    /// `folder` is a descriptor of the thread's, or `AT_FDCWD`. This waits for no file server.
    pub fn new(task: &Task, folder: i32, path: PathBuf) -> io::Result<Self> {
        let link = if folder == libc::AT_FDCWD { "cwd".to_owned() } else { format!("fd/{folder}") };
        let start = if path.is_relative() { Some((task.follow(&link)?, task.read_link(&link)?)) } else { None };
        Ok(Self { root: task.follow("root")?, start, path })
    }

    /// That of the file system on which the path starts.
    pub fn device(&self) -> io::Result<u64> {
        Ok(identity(self.start.as_ref().map_or(&self.root, |(folder, _)| folder))?.0)
    }

    /// Judges a link of this name. An error leaves the call to the kernel.
    pub fn judge_link(self, target: PathBuf, private: &[&str], top: &TopLinks) -> io::Result<Verdict> {
        let link = self.find(private)?;
        Ok(match fs::statat(&link.folder, &link.name, AtFlags::SYMLINK_NOFOLLOW) {
            _ if target.as_os_str().is_empty() => Verdict::Fails(Errno::NOENT),
            Ok(_) => Verdict::Fails(Errno::EXIST),
            Err(Errno::NOENT) if self.is_harmless(&link, target.clone(), top) => Verdict::Make { target, link },
            Err(Errno::NOENT) => Verdict::Harmful,
            Err(error) => Verdict::Fails(error),
        })
    }

    /// Fails if this names anything but a link.
    pub fn judge_rename(self, to: Self, private: &[&str], top: &TopLinks) -> io::Result<Verdict> {
        let from = self.find(private)?;
        let target = match read_link(&from.folder, &from.name) {
            Err(Errno::NOENT) if may_rename(&from, &to.find(&[])?)? => return Ok(Verdict::Fails(Errno::NOENT)),
            target => target?,
        };
        let to = to.find(&[])?;
        Ok(match self.is_harmless(&from, target, top) {
            true if identity(&from.folder)? == identity(&to.folder)? => Verdict::Rename { from, to },
            // In another folder its target would be another. Programs then make the link anew, as between file systems.
            true => Verdict::Fails(Errno::XDEV),
            false => Verdict::Harmful,
        })
    }

    /// Fails within the `private` folders, and with ESTALE if a folder above the start has been renamed since `new`.
    fn find(&self, private: &[&str]) -> io::Result<Entry> {
        let name = self.path.as_os_str().as_bytes().rsplit(|byte| *byte == b'/').next().map(OsStr::from_bytes);
        let name = name.filter(|name| self.path.file_name() == Some(name)).ok_or(Errno::INVAL)?;
        let mut folder = self.path.parent().ok_or(Errno::INVAL)?.to_owned();
        if let Some((start, path)) = &self.start {
            if self.open(path).and_then(identity).ok() != Some(identity(start)?) {
                return Err(Errno::STALE.into());
            }
            folder = path.join(folder);
        }
        let (folder, device) =
            (self.open(&folder)?, |folder: &OwnedFd| identity(folder).ok().map(|(device, _)| device));
        if private.iter().any(|own| self.open(own.as_ref()).is_ok_and(|own| device(&own) == device(&folder))) {
            return Err(Errno::XDEV.into());
        }
        Ok(Entry { folder, name: name.into() })
    }

    fn open(&self, path: &Path) -> io::Result<OwnedFd> {
        open(&self.root, path, ResolveFlags::IN_ROOT)
    }

    fn is_harmless(&self, link: &Entry, mut target: PathBuf, top: &TopLinks) -> bool {
        let mut met = Vec::new();
        while met.len() < LONGEST_CHAIN {
            // A circle leads nowhere.
            if met.contains(&target) {
                return true;
            }
            met.push(target.clone());
            let steps: Vec<_> = target.components().filter(|step| *step != Component::CurDir).collect();
            target = match steps[..] {
                [Component::Normal(neighbour)] if top.has(&link.folder, neighbour) => return false,
                [Component::Normal(neighbour)] => match read_link(&link.folder, neighbour) {
                    Ok(next) => next,
                    Err(error) => return error == Errno::INVAL || error == Errno::NOENT,
                },
                [Component::RootDir, ..] => return self.is_fixed_file(&target).unwrap_or(false),
                _ => return false,
            };
        }
        false
    }

    /// The user's shell follows the path from the machine's root, as the keeper does here.
    fn is_fixed_file(&self, path: &Path) -> io::Result<bool> {
        let file = open(CWD, path, ResolveFlags::empty())?;
        let is_plain = FileType::from_raw_mode(fs::fstat(&file)?.st_mode) == FileType::RegularFile
            && fs::fstatfs(&file)?.f_type != fs::PROC_SUPER_MAGIC;
        let is_fixed = |step: &Path| {
            fs::stat(step).is_ok_and(|status| !is_user(status.st_uid))
                && matches!(
                    fs::accessat(CWD, step, Access::WRITE_OK, AtFlags::EACCESS),
                    Err(Errno::ACCESS | Errno::ROFS)
                )
        };
        Ok(is_plain && identity(&file)? == identity(self.open(path)?)? && path.ancestors().all(is_fixed))
    }
}

impl Verdict {
    /// `flags` are those of a rename. An exchange would move a link that has not been judged.
    pub fn carry_out(&self, flags: u32) -> io::Result<()> {
        Ok(match self {
            Self::Make { target, link } => fs::symlinkat(target, &link.folder, &link.name),
            Self::Rename { from, to } if flags & !libc::RENAME_NOREPLACE == 0 => {
                fs::renameat_with(&from.folder, &from.name, &to.folder, &to.name, RenameFlags::from_bits_retain(flags))
            }
            Self::Fails(errno) => Err(*errno),
            _ => Err(Errno::ACCESS),
        }?)
    }
}

/// Whether a rename gets as far as looking for its file: both folders are on one mount, which is writable.
fn may_rename(from: &Entry, to: &Entry) -> io::Result<bool> {
    let mount =
        |it: &Entry| fs::statx(&it.folder, "", AtFlags::EMPTY_PATH, fs::StatxFlags::MNT_ID).map(|it| it.stx_mnt_id);
    Ok(mount(from)? == mount(to)? && !fs::fstatvfs(&from.folder)?.f_flag.contains(fs::StatVfsMountFlags::RDONLY))
}

/// A link under `/proc` would lead to something of the keeper's.
fn open(from: impl AsFd, path: &Path, how: ResolveFlags) -> io::Result<OwnedFd> {
    let open =
        || fs::openat2(&from, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), how | ResolveFlags::NO_MAGICLINKS);
    // The kernel gives up at `..` if anything on the machine is renamed meanwhile.
    let mut tries = std::iter::repeat_with(open).take(LONGEST_CHAIN);
    Ok(tries.find(|outcome| !matches!(outcome, Err(Errno::AGAIN))).unwrap_or(Err(Errno::AGAIN))?)
}

fn read_link(folder: impl AsFd, name: &OsStr) -> rustix::io::Result<PathBuf> {
    Ok(OsStr::from_bytes(fs::readlinkat(folder, name, Vec::new())?.as_bytes()).into())
}

fn identity(file: impl AsFd) -> io::Result<(u64, u64)> {
    cached_status(file, "").map(|status| (fs::makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino))
}
