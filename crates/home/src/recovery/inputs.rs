//! The files and folders that a process has opened since its image.
//!
//! Once a program has opened its input, its user may put the next run's in that place. So a process is rewound only if each
//! path still leads to the same bytes, and from then on it is *owed* them until it has read them for the second time.

use std::collections::{HashMap, HashSet};
use std::ffi::{CStr, OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use roam_abi::table::{self, Arg};
use roam_os::private_mounts;
use roam_os::procfs::Fields;
use roam_os::task::Task;
use roam_os::tracee::Tracee;
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, openat2};

use super::findings::OwedFindings;
use super::links::Links;
use super::mapped_inputs::OwedMappings;
use crate::files::mapped::{Identity, Version};

pub const MOST_PATHS: usize = 4096;

#[derive(Clone, Default)]
pub struct Inputs(HashMap<PathBuf, Input>);

#[derive(Clone)]
pub struct Input {
    /// Where its path had led.
    name: PathBuf,
    pub version: Version,
    opens: u64,
    /// How far it has been read, if that is known.
    pub reached: Option<u64>,
}

/// What a process had read before it was rewound, and has yet to read again.
#[derive(Default)]
pub struct OwedInputs {
    pub paths: Inputs,
    pub reads: Vec<OwedRead>,
    pub links: Links,
    pub findings: OwedFindings,
    pub mapped: OwedMappings,
}

#[derive(Clone, Copy)]
pub struct OwedRead {
    pub descriptor: i32,
    pub version: Version,
    /// The position that settles it, if anything but the descriptor's close does.
    pub until: Option<u64>,
}

/// What a process changes of a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Rights,
    Times,
    /// Both of those. An extended attribute can hold rights.
    Attributes,
    Bytes,
}

impl OwedInputs {
    /// But for installed files that nobody has touched.
    pub fn is_empty(&self) -> bool {
        self.paths.is_empty() && !self.need_every_call()
    }

    /// Whether it is not enough to see the process's opens and its changes of names.
    pub fn need_every_call(&self) -> bool {
        !(self.reads.is_empty() && self.links.is_empty() && self.findings.is_empty()) || self.mapped.need_every_call()
    }

    /// Only their close settles the reads from these descriptors.
    pub fn distrust_positions(&mut self, has_jumped: impl Fn(i32) -> bool) {
        self.reads.iter_mut().filter(|read| has_jumped(read.descriptor)).for_each(|read| read.until = None);
    }

    /// The process itself is changing where this path leads, and what its folder lists.
    pub fn waive_name(&mut self, changed: &Path) {
        let is_affected = |path: &Path| path.starts_with(changed) || changed.parent() == Some(path);
        self.paths.0.retain(|path, input| !is_affected(path) && !is_affected(&input.name));
        self.links.waive_under(changed);
        self.findings.waive_under(changed);
    }

    /// The owed paths, and the folders on their way, that end in this name.
    pub fn steps_named(&self, name: &OsStr) -> HashSet<PathBuf> {
        let opened = self.paths.0.iter().flat_map(|(path, input)| [path, &input.name]);
        let steps = opened.chain(self.links.paths()).chain(self.findings.paths()).flat_map(|path| path.ancestors());
        steps.filter(|step| step.file_name() == Some(name)).map(Path::to_owned).collect()
    }

    /// The process is changing this file itself, which is no loss to it.
    pub fn waive(&mut self, file: Identity, part: Part) {
        self.findings.waive(file, part);
        match part {
            Part::Rights => return,
            Part::Times | Part::Attributes => self.mapped.waive_times(file),
            Part::Bytes => self.mapped.waive(file),
        }
        self.reads.retain(|read| read.version.identity != file);
        self.paths.0.retain(|_, input| input.version.identity != file);
    }

    /// Returns the descriptor of one that has changed, and otherwise forgets those that are settled.
    pub fn review_reads(&mut self, process: &Task) -> Option<i32> {
        let mut changed = None;
        self.reads.retain(|&OwedRead { descriptor, version, until }| {
            // In this order, so that all that lies before the position was read before the look at the file.
            let position = position(process, descriptor);
            let Some(now) = cached_version(process, descriptor).ok().filter(|now| now.is_of_same_file(&version)) else {
                return false;
            };
            changed = changed.or((now.stamp() != version.stamp()).then_some(descriptor));
            until.is_none_or(|until| position < until)
        });
        changed
    }
}

impl Inputs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn include(&self, path: &Path) -> bool {
        self.0.contains_key(path)
    }

    /// Returns false if a second run could not get the same at each open, or there is no room to remember this one.
    pub fn add(&mut self, path: &Path, name: &Path, version: Version) -> bool {
        if self.0.len() >= MOST_PATHS {
            return false;
        }
        let input =
            self.0.entry(path.to_owned()).or_insert(Input { name: name.to_owned(), version, opens: 0, reached: None });
        input.opens += 1;
        input.version.has_same_bytes(&version)
    }

    /// Adds the opens that an earlier run had made, and this one had not got to. Returns false if the two disagree on a file.
    pub fn add_all(&mut self, others: &Self) -> bool {
        others.0.iter().all(|(path, other)| {
            let input = self.0.entry(path.clone()).or_insert(Input { opens: 0, ..other.clone() });
            input.opens += other.opens;
            input.reached = input.reached.zip(other.reached).map(|(own, other)| own.max(other));
            input.version.has_same_bytes(&other.version)
        })
    }

    /// The file is still open, and has been read straight to this position.
    pub fn note_position(&mut self, file: &Version, position: u64) {
        let reached = if position > 0 { position } else { file.len };
        let is_only_open = |input: &&mut Input| input.opens == 1 && input.version.is_of_same_file(file);
        self.0.values_mut().filter(is_only_open).for_each(|input| input.reached = Some(reached));
    }

    /// What this open has to give, unless the first run had not got so far.
    pub fn take(&mut self, path: &Path) -> Option<Input> {
        let input = self.0.get_mut(path)?;
        input.opens -= 1;
        if input.opens == 0 { self.0.remove(path) } else { Some(input.clone()) }
    }

    /// Whether this was no link, but one of these or a folder above it.
    pub fn was_on_the_way(&self, path: &Path) -> bool {
        self.0.values().any(|input| input.name.starts_with(path))
    }

    /// Waits for their file servers.
    pub fn are_unchanged(&self, root: &File) -> bool {
        let find = |path, flags| find(root, path, flags);
        self.0.iter().all(|(path, input)| {
            // The keeper cannot follow a link into /proc/self. The repeated open will show if that has changed.
            let behind_link = |_| find(path, OFlags::NOFOLLOW).and_then(|_| find(&input.name, OFlags::empty()));
            let place = find(path, OFlags::empty()).or_else(behind_link).map_err(io::Error::from);
            let status = place.and_then(|place| private_mounts::status(place, AtFlags::STATX_FORCE_SYNC));
            status.is_ok_and(|status| Version::of(status).has_same_bytes(&input.version))
        })
    }
}

pub fn find(root: &File, path: &Path, flags: OFlags) -> rustix::io::Result<OwnedFd> {
    openat2(root, path, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::IN_ROOT)
}

/// The paths, from its root, that one of the thread's calls looks up.
pub fn named_paths(thread: &Tracee, nr: u64, args: &[u64; 6]) -> Vec<PathBuf> {
    let shape = table::shape(nr, args).unwrap_or_default();
    // The target of a new link is only text.
    let first = usize::from(matches!(nr as i64, libc::SYS_symlink | libc::SYS_symlinkat));
    let folder_of = |path: usize| path.checked_sub(1).filter(|at| matches!(shape[*at], Arg::Fd));
    let paths = (first..shape.len()).filter(|at| matches!(shape[*at], Arg::Path));
    paths.filter_map(|at| whole_path(thread, args, folder_of(at), at)).collect()
}

/// The same for one path. `folder` and `path` are indices of arguments.
pub fn whole_path(thread: &Tracee, args: &[u64; 6], folder: Option<usize>, path: usize) -> Option<PathBuf> {
    from_root(thread, args, folder, text_at(thread, args[path])?.as_bytes())
}

pub fn text_at(thread: &Tracee, address: u64) -> Option<OsString> {
    let mut bytes = vec![0; libc::PATH_MAX as usize];
    let len = thread.read_some(address, &mut bytes);
    Some(OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes[..len]).ok()?.to_bytes()).to_owned())
}

/// As `whole_path`, for a path that has been read.
pub fn from_root(thread: &Tracee, args: &[u64; 6], folder: Option<usize>, path: &[u8]) -> Option<PathBuf> {
    let path = Path::new(OsStr::from_bytes(path));
    if path.is_absolute() {
        return Some(path.to_owned());
    }
    Some(thread.task().ok()?.read_link(&start_of(args, folder)).ok()?.join(path))
}

/// The link in /proc to where a relative path begins.
pub fn start_of(args: &[u64; 6], folder: Option<usize>) -> String {
    match folder.map(|at| args[at] as i32) {
        None | Some(libc::AT_FDCWD) => "cwd".to_owned(),
        Some(folder) => format!("fd/{folder}"),
    }
}

/// What home's kernel last knew of the file behind a descriptor.
pub fn cached_version(process: &Task, number: i32) -> io::Result<Version> {
    private_mounts::status(process.descriptor_place(number)?, AtFlags::STATX_DONT_SYNC).map(Version::of)
}

pub fn position(process: &Task, number: i32) -> u64 {
    Fields::of(process.tid(), &format!("fdinfo/{number}")).map_or(0, |info| info.number("pos", 10))
}

/// Whether the kernel makes up the file's bytes at each read.
pub fn is_made_up(path: &Path) -> bool {
    path.starts_with("/proc") || path.starts_with("/sys")
}
