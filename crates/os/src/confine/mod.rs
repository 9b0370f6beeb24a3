//! Confines the calling process, and all that it starts, to a few folders. It needs no privilege, and cannot be undone.
//!
//! Whoever is root on a host can have a deputy make any call, so the kernel at home has to hold the line. Landlock's rules for
//! files would let `chmod` and named sockets through. So the process gets a root of its own, in which nothing else exists.
//! Landlock closes what has no path: abstract sockets, and signalling or tracing other processes.

mod aliases;
mod cursor;
mod descriptors;
mod escapes;
mod foreground;
pub mod groups;
mod landlock;
pub mod links;
mod pipe;
mod public;
mod relay;
mod screen;
mod terminal;
mod tty;

use std::collections::BTreeSet;
use std::ffi::CStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, OFlags};
use rustix::mount::{self, MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags};
use rustix::process::{Gid, getegid, geteuid, pivot_root};
use rustix::thread::{self, CapabilitiesSecureBits, CapabilitySet, CapabilitySets, UnshareFlags};

pub use self::foreground::Turn;
pub use self::pipe::{seal as seal_pipe, shared_inputs as shared_input_pipes};
pub use self::relay::{Relays, ties};
use crate::task::reopen;

/// Readable, where they exist. None of them should hold a socket, or anything of a user's.
const SYSTEM: [&str; 11] =
    ["/bin", "/etc", "/lib", "/lib32", "/lib64", "/libx32", "/opt", "/sbin", "/sys", "/usr", "/var/cache/fontconfig"];
const DEVICES: [&str; 5] = ["/dev/full", "/dev/null", "/dev/random", "/dev/urandom", "/dev/zero"];
const OWN_FOLDERS: [&str; 3] = ["/dev/shm", "/tmp", "/var/tmp"];
const LINKS: [(&str, &str); 5] = [
    ("/dev/fd", "/proc/self/fd"),
    ("/dev/stdin", "/proc/self/fd/0"),
    ("/dev/stdout", "/proc/self/fd/1"),
    ("/dev/stderr", "/proc/self/fd/2"),
    ("/dev/ptmx", "pts/ptmx"),
];
/// Where the new root is put together, in the process's own view of the mounts.
const STAGE: &str = "/tmp";
const NO_WORKING_FOLDER: &str = "the working folder is not within the confinement";

/// What a job is given besides the system's folders. All paths are canonical.
#[derive(Default)]
pub struct Confinement {
    pub writable: Vec<PathBuf>,
    pub read_only: Vec<PathBuf>,
    /// It may make even those links that could lead its user astray: see [`links`].
    pub any_links: bool,
}

impl Confinement {
    /// The nearest folder above it decides. One that is in both lists is read-only.
    pub fn is_writable(&self, path: &Path) -> bool {
        let is_among = |folders: &[PathBuf], path: &Path| folders.iter().any(|it| it == path);
        path.ancestors().take_while(|it| !is_among(&self.read_only, it)).any(|it| is_among(&self.writable, it))
    }

    /// Fails if the job could reach what is in its read-only folders under another name.
    pub fn refuse_aliases(&self) -> io::Result<()> {
        aliases::refuse(&self.read_only, &self.writable, |path| self.is_writable(path))
    }

    /// The mounts that give the job one of its folders, the lowest first.
    ///
    /// By renaming a folder above a read-only one, the job could put files of its own on that path. Linux renames no folder
    /// that has something mounted on it, even out of sight. So those folders are stacked beneath the read-only one. In their
    /// own places they would make a rename into or out of them fail with EXDEV.
    fn parts_for(&self, folder: &Path) -> io::Result<Vec<Part>> {
        let is_writable = self.is_writable(folder);
        let must_stay = |above: &&Path| !is_writable && above.parent().is_some_and(|it| self.is_writable(it));
        let stack = folder.ancestors().skip(1).filter(must_stay).chain([folder]);
        stack.map(|it| Ok(Part { path: folder.into(), ..Part::copy(it, is_writable)? })).collect()
    }
}

/// A copy of a part of the present tree, and the path that it is to have in the new one.
struct Part {
    path: PathBuf,
    tree: OwnedFd,
    is_folder: bool,
}

/// For a process with one thread. The keeper has the other end of `ties`, as [`Relays`], and has sealed the
/// [`shared_input_pipes`]. `map_groups` gets the process's own group, once the new namespace needs its [`groups`].
pub fn confine(confinement: &Confinement, ties: OwnedFd, map_groups: fn(Gid) -> io::Result<()>) -> io::Result<()> {
    let Confinement { writable, read_only, any_links } = confinement;
    // Each comes after those above it.
    let folders = &Vec::from_iter(writable.iter().chain(read_only).cloned().collect::<BTreeSet<_>>());
    let inherited = descriptors::list()?;
    let named_pipes = pipe::named_inputs(&inherited);
    let rules = landlock::Rules::new(!named_pipes.is_empty(), !any_links);
    let rules = rules.map_err(step("it needs Landlock's scopes, which came with Linux 6.12"))?;
    let (working_folder, resolver) = (std::env::current_dir()?, fs::canonicalize("/etc/resolv.conf").ok());
    if is_in_own_folder(&working_folder, folders) {
        return Err(io::Error::other(NO_WORKING_FOLDER));
    }
    descriptors::refuse_links(&inherited, writable)?;
    if !any_links {
        links::refuse_movable(writable)?;
    }
    let terminals = descriptors::relay_terminals(&inherited, &ties).map_err(step("making a terminal of its own"))?;
    enter_namespaces(map_groups).map_err(step("making a user namespace"))?;
    let open_read_only = |path: &Path| reopen(Part::copy(path, false)?.tree, OFlags::RDONLY);
    descriptors::protect_inputs(&inherited, |path| confinement.is_writable(path), open_read_only)?;

    let (mut links, mut parts) = (Vec::from(LINKS.map(|(path, to)| (path, PathBuf::from(to)))), Vec::new());
    for path in SYSTEM.into_iter().chain(DEVICES).filter(|path| Path::new(path).exists()) {
        match fs::read_link(path) {
            Ok(target) => links.push((path, target)),
            Err(_) if Some(path) == copied_folder() => {}
            Err(_) => parts.push(Part::copy(path, false)?),
        }
    }
    // Writing there asks only for the same user, also in the folders of processes outside the job.
    parts.push(Part::copy("/proc", false)?);
    parts.extend(resolver.map(|path| Part::copy(path, false)).transpose()?);
    for folder in folders {
        parts.extend(confinement.parts_for(folder)?);
    }
    // The real `/dev/tty` would open the user's terminal. Under the second name, `ttyname` finds the job's own.
    let controlling = terminals.controlling.unwrap_or("/dev/tty".into());
    for (path, terminal) in [("/dev/tty", Some(controlling)), ("/dev/console", terminals.input)] {
        parts.extend(
            terminal.map(|it| Part::copy(it, false)).transpose()?.map(|part| Part { path: path.into(), ..part }),
        );
    }
    build_root(&parts, &links, folders).map_err(step("making a root of its own"))?;
    std::env::set_current_dir(&working_folder).map_err(step(NO_WORKING_FOLDER))?;
    links::private_folders(writable).into_iter().try_for_each(|own| rules.allow_links(own))?;

    let no_root = CapabilitiesSecureBits::NO_ROOT | CapabilitiesSecureBits::NO_ROOT_LOCKED;
    thread::set_capabilities_secure_bits(no_root)?;
    let none = CapabilitySet::empty();
    thread::set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none })?;
    thread::set_no_new_privs(true)?;
    rules.enforce(inherited.iter().map(|it| it.descriptor).filter(|it| !named_pipes.contains(&it.as_raw_fd())))
}

/// Whether what the job wrote at this path would go with it.
fn is_in_own_folder(path: &Path, folders: &[PathBuf]) -> bool {
    OWN_FOLDERS.iter().any(|own| path.starts_with(own)) && !folders.iter().any(|folder| path.starts_with(folder))
}

/// The system's folder of which the job gets only what is [`public`].
fn copied_folder() -> Option<&'static str> {
    geteuid().is_root().then_some("/etc")
}

fn enter_namespaces(map_groups: fn(Gid) -> io::Result<()>) -> io::Result<()> {
    let (uid, gid) = (geteuid().as_raw(), getegid());
    // SAFETY: the table of descriptors is not among what is unshared.
    unsafe { thread::unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS | UnshareFlags::NEWIPC) }?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{uid} {uid} 1"))?;
    map_groups(gid)
}

fn build_root(parts: &[Part], links: &[(&str, PathBuf)], folders: &[PathBuf]) -> io::Result<()> {
    let make = |path: &Path, kind: &str, options: &CStr| {
        fs::create_dir_all(staged(path))?;
        io::Result::Ok(mount::mount(kind, staged(path), kind, MountFlags::NOSUID, options)?)
    };
    // Nothing that is mounted here goes out to the machine. What it mounts or unmounts later still comes in.
    mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    make("/".as_ref(), "tmpfs", c"mode=755")?;
    make("/dev/pts".as_ref(), "devpts", c"newinstance,ptmxmode=666")?;
    OWN_FOLDERS.into_iter().try_for_each(|path| make(path.as_ref(), "tmpfs", c"mode=1777"))?;
    // The way down to one of its folders is read-only there too, or a result written to `..` would be lost without an error.
    let above = folders.iter().flat_map(|folder| folder.ancestors());
    let is_top = |path: &&Path| OWN_FOLDERS.iter().any(|own| path.parent() == Some(own.as_ref()));
    let ways_down: BTreeSet<_> = above.filter(is_top).filter(|path| is_in_own_folder(path, folders)).collect();
    ways_down.iter().try_for_each(|path| make(path, "tmpfs", c"mode=755"))?;
    links.iter().try_for_each(|(path, target)| symlink(target, staged(path)))?;
    if let Some(folder) = copied_folder() {
        make(folder.as_ref(), "tmpfs", c"mode=755")?;
        public::copy_folder(folder.as_ref(), &staged(folder)).map_err(step("copying what is public in /etc"))?;
        set_attributes(&File::open(staged(folder))?.into(), libc::MOUNT_ATTR_RDONLY, 0)?;
    }
    parts.iter().try_for_each(Part::attach)?;
    for path in ways_down.into_iter().chain([Path::new("/")]) {
        set_attributes(&File::open(staged(path))?.into(), libc::MOUNT_ATTR_RDONLY, 0)?;
    }
    std::env::set_current_dir(STAGE)?;
    pivot_root(".", ".")?;
    Ok(mount::unmount(".", UnmountFlags::DETACH)?)
}

impl Part {
    fn copy(path: impl AsRef<Path>, is_writable: bool) -> io::Result<Self> {
        let (path, flags) = (path.as_ref(), OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC);
        let tree = mount::open_tree(CWD, path, flags | OpenTreeFlags::AT_RECURSIVE);
        let tree = tree.map_err(|error| step(&path.to_string_lossy())(error.into()))?;
        // A folder may hold the tree of another system, with a `/dev/tty` in it.
        let (is_folder, writing) = (path.is_dir(), if is_writable { 0 } else { libc::MOUNT_ATTR_RDONLY });
        let devices = if is_folder && !path.starts_with("/dev") { libc::MOUNT_ATTR_NODEV } else { 0 };
        set_attributes(&tree, writing | devices, libc::AT_RECURSIVE)?;
        Ok(Self { path: path.into(), tree, is_folder })
    }

    fn attach(&self) -> io::Result<()> {
        let place = staged(&self.path);
        if !place.exists() {
            fs::create_dir_all(if self.is_folder { &place } else { place.parent().unwrap_or(&place) })?;
            (!self.is_folder).then(|| File::create(&place)).transpose()?;
        }
        self.cover(&place)
    }

    fn cover(&self, place: &Path) -> io::Result<()> {
        Ok(mount::move_mount(&self.tree, "", CWD, place, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
    }
}

fn staged(path: impl AsRef<Path>) -> PathBuf {
    Path::new(STAGE).join(path.as_ref().strip_prefix("/").unwrap_or(path.as_ref()))
}

/// A tree that is read-only also becomes private, or what the machine mounted below it later would be writable.
fn set_attributes(tree: &OwnedFd, set: u64, flags: i32) -> io::Result<()> {
    let propagation = if set & libc::MOUNT_ATTR_RDONLY == 0 { 0 } else { libc::MS_PRIVATE };
    let attributes = libc::mount_attr { attr_set: set, attr_clr: 0, propagation, userns_fd: 0 };
    let (nr, flags, size) = (libc::SYS_mount_setattr, flags | libc::AT_EMPTY_PATH, size_of_val(&attributes));
    // SAFETY: the path is terminated, and the attributes are a live value of that size.
    crate::check(unsafe { libc::syscall(nr, tree.as_raw_fd(), c"".as_ptr(), flags, &attributes, size) }).map(drop)
}

fn step(what: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{what}: {error}"))
}
