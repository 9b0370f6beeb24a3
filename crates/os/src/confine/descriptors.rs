//! An inherited descriptor leads into the old tree, and what is open for reading can be opened again for writing through
//! `/proc`. So each that would give the job more than it was meant to have is replaced, or refused.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, SeekFrom, fcntl_getfl, fcntl_setfl, seek, tell};
use rustix::io::{Errno, FdFlags, fcntl_getfd};
use rustix::process::{Resource, getrlimit};

use super::terminal::{self, Seat};
use super::{links, relay, tty};
use crate::task::{path_of, reopen};

/// The master of a pseudo-terminal is given on purpose, and is no user's keyboard.
const MASTER: u64 = libc::makedev(5, 2);

pub struct Inherited {
    pub descriptor: BorrowedFd<'static>,
    pub flags: OFlags,
    pub status: Metadata,
    path: PathBuf,
}

/// The paths of the job's own terminals that stand for these.
#[derive(Default)]
pub struct Terminals {
    pub controlling: Option<PathBuf>,
    pub input: Option<PathBuf>,
}

/// Those that the command will have.
pub fn list() -> io::Result<Vec<Inherited>> {
    let mut all = Vec::new();
    for number in relay::open_descriptors()? {
        // SAFETY: there is no other thread to close it. The list's own descriptor fails the first call, and goes no further.
        let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
        if fcntl_getfd(descriptor).is_ok_and(|flags| !flags.contains(FdFlags::CLOEXEC)) {
            let (flags, link) = (fcntl_getfl(descriptor)?, path_of(&descriptor));
            let inherited = Inherited { descriptor, flags, status: fs::metadata(&link)?, path: fs::read_link(&link)? };
            // Any path could be reached from there.
            if inherited.status.is_dir() {
                return Err(inherited.refusal("folder"));
            }
            all.push(inherited);
        }
    }
    Ok(all)
}

/// The caller opened the job's files by name, perhaps through a link that an earlier job left in its folders. Then `>log` would
/// have this job write what it likes into any file of its user's, and `<input` read one.
pub fn refuse_links(all: &[Inherited], folders: &[PathBuf]) -> io::Result<()> {
    let is_outside = |it: &&Inherited| it.is_named_file() && !folders.iter().any(|folder| it.path.starts_with(folder));
    let outside: Vec<_> = all.iter().filter(is_outside).collect();
    if outside.is_empty() {
        return Ok(());
    }
    links::each_below(folders, |link, _| match target_among(link, &outside) {
        Some(Inherited { path: file, .. }) => Err(io::Error::other(format!(
            "it would inherit {file:?}, to which the link {link:?} leads. A job may have made that link. \
             Remove it, or if it is yours, pass the file through a pipe"
        ))),
        None => Ok(()),
    })
}

fn target_among<'a>(link: &Path, files: &[&'a Inherited]) -> Option<&'a Inherited> {
    let is_standard = |target: PathBuf| ["/dev/stdin", "/dev/stdout", "/dev/stderr"].map(Path::new).contains(&&*target);
    let status = fs::metadata(link).ok().filter(|_| !fs::read_link(link).is_ok_and(is_standard))?;
    let folder = status.is_dir().then(|| link.canonicalize().ok()).flatten();
    let is_below = |file: &Inherited| folder.as_ref().is_some_and(|folder| file.path.starts_with(folder));
    files.iter().find(|file| file.is_same(&status) || is_below(file)).copied()
}

pub fn relay_terminals(all: &[Inherited], ties: &OwnedFd) -> io::Result<Terminals> {
    let controlling = rustix::fs::open("/dev/tty", OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
    // The job is given the real `/dev/tty` only if that leads nowhere.
    let controlling = match controlling {
        Err(Errno::NXIO) => None,
        opened => Some(opened?),
    };
    let name = |terminal: BorrowedFd| Some((tty::device(terminal).ok()?, tty::is_in_front(terminal).is_ok()));
    let mut found = BTreeMap::new();
    found.extend(controlling.iter().filter_map(|it| Some((name(it.as_fd())?, (it.as_fd(), Vec::new())))));
    for it in all.iter().filter(|it| rustix::termios::isatty(it.descriptor) && it.status.rdev() != MASTER) {
        let name = name(it.descriptor).ok_or_else(|| it.refusal("terminal"))?;
        found.entry(name).or_insert((it.descriptor, Vec::new())).1.push(it);
    }
    let mut terminals = Terminals::default();
    for (outer, users) in found.into_values() {
        let numbers: Vec<_> = users.iter().map(|it| it.descriptor.as_raw_fd()).collect();
        let own = terminal::relay(outer, &numbers, ties)?;
        for it in users {
            // A read that could never be answered fails instead, as under `nohup`.
            let access = if own.seat == Seat::Foreign { OFlags::WRONLY } else { it.flags & OFlags::RWMODE };
            it.replace(tty::open_slave(&own.master, access | it.flags & OFlags::NONBLOCK)?)?;
        }
        terminals.input = terminals.input.or(numbers.contains(&0).then(|| own.path.clone()));
        terminals.controlling = terminals.controlling.or((own.seat == Seat::Controlled).then_some(own.path));
    }
    Ok(terminals)
}

/// Replaces the inputs that the job could not write to anyway. `open_read_only` opens a path on a read-only mount. A file that
/// has no path is copied.
pub fn protect_inputs(
    all: &[Inherited],
    is_writable: impl Fn(&Path) -> bool,
    open_read_only: impl Fn(&Path) -> io::Result<File>,
) -> io::Result<()> {
    let is_given = |input: &Inherited| {
        all.iter().any(|other| !other.is_input() && input.is_same(&other.status))
            || is_writable(&input.path) && fs::symlink_metadata(&input.path).is_ok_and(|it| input.is_same(&it))
    };
    let mut inputs = Vec::from_iter(all.iter().filter(|it| it.status.is_file() && it.is_input() && !is_given(it)));
    // All are looked at first, since closing any descriptor of a file gives up the process's record locks on it.
    inputs.iter().try_for_each(|input| input.refuse_lock())?;
    while let Some(&input) = inputs.first() {
        let again = if input.is_named_file() { open_read_only(&input.path) } else { input.copy() };
        let again = again.map_err(super::step(&format!("opening its input {} anew", input.path.display())))?;
        if input.is_named_file() && !input.is_same(&again.metadata()?) {
            return Err(input.refusal("file"));
        }
        seek(&again, SeekFrom::Start(tell(input.descriptor)?))?;
        fcntl_setfl(&again, input.flags)?;
        let duplicates = Vec::from_iter(inputs.extract_if(.., |other| input.shares_opening(other)));
        duplicates.into_iter().try_for_each(|it| it.replace(&again))?;
    }
    Ok(())
}

impl Inherited {
    pub fn is_input(&self) -> bool {
        self.flags & OFlags::RWMODE == OFlags::RDONLY
    }

    fn is_named_file(&self) -> bool {
        self.status.is_file() && self.status.nlink() > 0
    }

    fn is_same(&self, other: &Metadata) -> bool {
        (self.status.dev(), self.status.ino()) == (other.dev(), other.ino())
    }

    fn refusal(&self, what: &str) -> io::Error {
        io::Error::other(format!("it would inherit the open {what} {}", self.path.display()))
    }

    /// As after `dup`.
    fn shares_opening(&self, other: &Self) -> bool {
        const F_DUPFD_QUERY: i32 = 1027;
        let (own, other) = (self.descriptor.as_raw_fd(), other.descriptor.as_raw_fd());
        // SAFETY: it takes a number, and changes nothing.
        own == other || unsafe { libc::fcntl(own, F_DUPFD_QUERY, other) } == 1
    }

    /// A lock belongs to the caller's opening of the file, and Linux has no way to hand it to another.
    fn refuse_lock(&self) -> io::Result<()> {
        let facts = fs::read_to_string(format!("/proc/self/fdinfo/{}", self.descriptor.as_raw_fd()))?;
        if !facts.lines().any(|line| line.starts_with("lock:")) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "it would lose the lock on {:?}, since it may not write to that file. Keep the file in the job's folders, \
             open it for writing, or hold the lock outside the job, as `flock -o` does",
            self.path
        )))
    }

    fn copy(&self) -> io::Result<File> {
        if has_writer(reopen(self.descriptor, OFlags::RDONLY)?) {
            return Err(io::Error::other(
                "it is still open for writing elsewhere. Give it a name, or pass it through a pipe",
            ));
        }
        let original = reopen(self.descriptor, OFlags::RDONLY)?;
        let bytes = original.metadata()?.len();
        if bytes > getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX) {
            return Err(io::Error::other("a copy would exceed `ulimit -f`. Give it a name, or pass it through a pipe"));
        }
        let nameless = libc::O_TMPFILE | libc::O_EXCL;
        let mut copy = File::options().write(true).mode(0o600).custom_flags(nameless).open(std::env::temp_dir())?;
        io::copy(&mut original.take(bytes), &mut copy)?;
        reopen(copy, OFlags::RDONLY)
    }

    pub fn replace(&self, by: impl AsFd) -> io::Result<()> {
        // SAFETY: nothing in this process owns the inherited descriptor, which stays open.
        crate::check(unsafe { libc::dup2(by.as_fd().as_raw_fd(), self.descriptor.as_raw_fd()) }.into()).map(drop)
    }
}

/// Linux then refuses a lease. One that it grants ends with `file`.
fn has_writer(file: File) -> bool {
    // SAFETY: it takes a number.
    let lease = crate::check(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) }.into());
    lease.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}
