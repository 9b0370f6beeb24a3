//! A process's open files under /proc/PID, and its reads of those whose text the keeper supplies.
//!
//! The descriptor stays the real one and the read is really made, so the kernel has checked both. Only the bytes, the
//! result and the position are then replaced.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use roam_abi::cpu::{PAGE, words_of};
use roam_os::credentials::FileCredentials;
use roam_os::locked::Locked;
use roam_os::procfs::{self, Fields};
use roam_os::task::{Task, borrow_descriptor, cached_status, path_of};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::views::{LIMIT_BYTES, View};
use rustix::fs::OFlags;

/// Files about a process's memory or running that are right only while it is at home.
pub const ONLY_AT_HOME: [&str; 6] = ["clear_refs", "map_files", "mem", "numa_maps", "pagemap", "sched"];
const MOST_BOOKMARKS: usize = 16;
/// Of all the texts that a job's processes have begun to read. Beyond that, they read at home.
const MOST_TEXT_BYTES: u64 = 4 * LIMIT_BYTES;

static TEXT_BYTES: Locked<u64> = Locked::new(0);

/// A file in /proc/ID or in /proc/ID/task/TID.
pub struct ProcFile {
    pub path: PathBuf,
    pub pid: Pid,
    pub tid: Pid,
    pub is_of_thread: bool,
    /// `None` for one that is right only at home.
    pub view: Option<View>,
}

impl ProcFile {
    pub fn behind(reader: Pid, descriptor: i32) -> Option<Self> {
        Self::of(&Task::of(reader.0).ok()?, descriptor)
    }

    fn of(task: &Task, descriptor: i32) -> Option<Self> {
        let file = Self::at(task.read_link(&format!("fd/{descriptor}")).ok()?)?;
        is_proc(task, task.descriptor_status(descriptor).ok()?.stx_mnt_id).then_some(file)
    }

    /// The home kernel's text, as `reader` would get it.
    pub fn read_for(&self, reader: Pid, view: View) -> io::Result<Vec<u8>> {
        let task = Task::of(self.tid.0)?;
        let name =
            if self.is_of_thread { format!("task/{}/{}", self.tid, view.name()) } else { view.name().to_owned() };
        if process_of(reader) == Some(self.pid) {
            return task.read_as_itself(&name, LIMIT_BYTES);
        }
        let is_in_namespace =
            |task: &Task| task.read_link("ns/user").ok() != std::fs::read_link("/proc/self/ns/user").ok();
        let (credentials, readers) = (FileCredentials::of(reader.0)?, Task::of(reader.0)?);
        if is_in_namespace(&task) && task.read_link("ns/user")? == readers.read_link("ns/user")? {
            return credentials.exercise(|| task.read_as_its_user(&name, LIMIT_BYTES))?;
        }
        credentials.exercise(|| procfs::read_to_end(&task.open(&name, OFlags::RDONLY)?, LIMIT_BYTES))?
    }

    pub fn at(path: PathBuf) -> Option<Self> {
        let parts: Vec<_> = path.to_str()?.strip_prefix("/proc/")?.split('/').collect();
        let ([tid, name] | [_, "task", tid, name]) = parts[..] else { return None };
        let (tid, view, is_of_thread) = (Pid(tid.parse().ok()?), View::named(name), parts.len() > 2);
        let is_known = view.is_some() || ONLY_AT_HOME.contains(&name);
        Some(Self { pid: is_known.then(|| process_of(tid))??, tid, is_of_thread, view, path })
    }
}

/// A call that a thread sleeps in.
pub struct BlockedCall {
    pub nr: i64,
    pub first_argument: u64,
    /// The address of the instruction that follows.
    pub returns_to: u64,
}

impl BlockedCall {
    /// Also for a thread that is stopped in one.
    pub fn of(tid: Pid) -> Option<Self> {
        let text = Task::of(tid.0).ok()?.read_as_itself("syscall", PAGE).ok()?;
        let words: Vec<_> = str::from_utf8(&text).ok()?.split_ascii_whitespace().collect();
        let [nr, first_argument, _, _, _, _, _, _, returns_to] = words[..] else { return None };
        let number = |word: &str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
        Some(Self { nr: nr.parse().ok()?, first_argument: number(first_argument)?, returns_to: number(returns_to)? })
    }
}

pub fn shows_counters(reader: &Tracee, descriptor: i32) -> bool {
    ProcFile::behind(Pid(reader.tid()), descriptor).and_then(|file| file.view).is_some_and(View::has_counters)
}

/// In another mount namespace, any file can have the name of one under /proc.
fn is_proc(reader: &Task, mount: u64) -> bool {
    let is_it = |seen: procfs::Mount| seen.id == mount && seen.kind == "proc" && seen.is_whole;
    cached_status(reader, "").is_ok_and(|own| own.stx_mnt_id == mount)
        || procfs::mounts(reader.tid()).is_ok_and(|mut mounts| mounts.any(is_it))
}

/// The process whose folder `task` this descriptor is of.
pub fn threads_listed_by(reader: Pid, descriptor: i32) -> Option<Pid> {
    let path = Task::of(reader.0).ok()?.read_link(&format!("fd/{descriptor}")).ok()?;
    process_of(Pid(path.to_str()?.strip_prefix("/proc/")?.strip_suffix("/task")?.parse().ok()?))
}

pub fn process_of(tid: Pid) -> Option<Pid> {
    Some(Pid(Fields::of(tid.0, "status").ok()?.number("Tgid", 10) as i32))
}

#[derive(Clone, Default)]
pub struct Views {
    /// Whether it may have one open. If not, its deputy's reads need no look.
    pub is_reader: bool,
    /// At home it is followed for this many more calls, whatever it has spent.
    pub calls_to_follow: u32,
    /// When those are over, it may still have the file open.
    pub may_keep_one: bool,
    bookmarks: VecDeque<Bookmark>,
}

/// The rest of a text that has been begun. As in the kernel, reading on never mixes two moments.
#[derive(Clone)]
struct Bookmark {
    descriptor: i32,
    path: PathBuf,
    position: u64,
    rest: Unread,
}

/// The end of a text, which forks share.
#[derive(Clone)]
pub struct Unread {
    text: Arc<Text>,
    start: usize,
}

/// Counted in `TEXT_BYTES`.
struct Text(Box<[u8]>);

impl Unread {
    pub fn of(text: Vec<u8>, start: u64) -> io::Result<Self> {
        TEXT_BYTES.update(|bytes| bytes + text.len() as u64);
        let rest = Self { start: text.len().min(start as usize), text: Arc::new(Text(text.into())) };
        if TEXT_BYTES.get() <= MOST_TEXT_BYTES { Ok(rest) } else { Err(too_long()) }
    }

    fn read(file: &File, position: u64) -> io::Result<Self> {
        let (mut text, mut piece) = (Vec::new(), [0; 4096]);
        while let Ok(len @ 1..) = file.read_at(&mut piece, position + text.len() as u64) {
            text.extend(&piece[..len]);
            if text.len() as u64 > LIMIT_BYTES {
                return Err(too_long());
            }
        }
        Self::of(text, 0)
    }

    fn take(&mut self, most: u64) -> &[u8] {
        let bytes = &self.text.0[self.start..];
        let len = most.min(bytes.len() as u64) as usize;
        self.start += len;
        &bytes[..len]
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        TEXT_BYTES.update(|bytes| bytes - self.0.len() as u64);
    }
}

fn too_long() -> io::Error {
    io::Error::other("it is in the middle of reading too much from /proc")
}

impl Views {
    pub fn has_bookmarks(&self) -> bool {
        !self.bookmarks.is_empty()
    }

    /// For a parked process that is about to leave: takes over the reads that it has begun natively.
    pub fn take_over(&mut self, pid: Pid, descriptors: &[i32]) -> io::Result<()> {
        let task = Task::of(pid.0)?;
        for &descriptor in descriptors {
            let Some(ProcFile { path, tid, view: Some(view), .. }) = ProcFile::of(&task, descriptor) else {
                continue;
            };
            self.is_reader = true;
            // The kernel keeps no text of an environment between reads, and the keeper amends none of a stranger's.
            if view == View::Environ || Task::of(tid.0).is_err() {
                continue;
            }
            let mut file = File::from(borrow_descriptor(pid.0, descriptor)?);
            // A process that shares its descriptors may have swapped it for a file that shows more to the keeper than to them.
            if std::fs::read_link(path_of(&file))? != path || !is_proc(&task, cached_status(&file, "")?.stx_mnt_id) {
                return Err(io::Error::other("another process is changing its descriptors"));
            }
            let position @ 1.. = file.stream_position().unwrap_or(0) else { continue };
            let rest = self.resume(descriptor, &path, position).map_or_else(|| Unread::read(&file, position), Ok)?;
            self.mark(Bookmark { descriptor, path, position, rest });
        }
        Ok(())
    }

    /// What is left of the text, if this read goes on where the last one ended.
    pub fn resume(&mut self, descriptor: i32, path: &Path, position: u64) -> Option<Unread> {
        let at = self.bookmarks.iter().position(|mark| mark.descriptor == descriptor)?;
        let mark = self.bookmarks.remove(at)?;
        (position > 0 && mark.position == position && mark.path == path).then_some(mark.rest)
    }

    fn mark(&mut self, bookmark: Bookmark) {
        self.bookmarks.push_front(bookmark);
        self.bookmarks.truncate(MOST_BOOKMARKS);
    }
}

/// A read that has just succeeded.
pub struct Read {
    pub descriptor: i32,
    pub position: u64,
    /// Where each starts, and its length.
    buffers: Vec<(u64, u64)>,
    native_len: u64,
    /// A duplicate of the descriptor, if the read moves its position.
    file: Option<File>,
}

pub fn is_read(nr: u64) -> bool {
    use libc::{SYS_pread64, SYS_preadv, SYS_preadv2, SYS_read, SYS_readv};
    [SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2].contains(&(nr as i64))
}

impl Read {
    pub fn of(reader: &Tracee, group: Pid, nr: u64, args: [u64; 6], native_len: u64) -> io::Result<Self> {
        let buffers = if matches!(nr as i64, libc::SYS_read | libc::SYS_pread64) {
            vec![(args[1], args[2])]
        } else {
            let vector = reader.read(args[1], args[2].min(libc::UIO_MAXIOV as u64) as usize * 16)?;
            let mut words = words_of(&vector);
            std::iter::from_fn(|| words.next().zip(words.next())).collect()
        };
        let mut read = Self { descriptor: args[0] as i32, position: args[3], buffers, native_len, file: None };
        if matches!(nr as i64, libc::SYS_read | libc::SYS_readv) || args[3] == u64::MAX {
            let file = read.file.insert(borrow_descriptor(group.0, read.descriptor)?.into());
            read.position = file.stream_position()?.saturating_sub(native_len);
        }
        Ok(read)
    }

    /// Gives the reader the start of `rest` instead, and returns the call's new result.
    pub fn redo(self, reader: &Tracee, path: PathBuf, mut rest: Unread, views: &mut Views) -> io::Result<i64> {
        let (mut len, mut stale) = (0, self.native_len.min(LIMIT_BYTES));
        for &(address, room) in &self.buffers {
            let mut bytes = rest.take(room).to_vec();
            len += bytes.len() as u64;
            // Programs count on finding the zeros that they put after the text.
            bytes.resize(bytes.len().max(stale.min(room) as usize), 0);
            stale = stale.saturating_sub(room);
            if reader.write(address, &bytes).is_err() {
                return self.seek(0).map(|()| -i64::from(libc::EFAULT));
            }
        }
        views.mark(Bookmark { descriptor: self.descriptor, path, position: self.position + len, rest });
        self.seek(len).map(|()| len as i64)
    }

    /// Leaves the descriptor as if the read had taken `len` bytes.
    pub fn seek(&self, len: u64) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(0), |mut file| file.seek(SeekFrom::Start(self.position + len))).map(drop)
    }
}
