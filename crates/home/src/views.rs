//! A process's open files under /proc/PID, and its reads of those whose text the keeper supplies.
//!
//! The descriptor stays the real one and the read is really made, so the kernel has checked both. Only the bytes, the
//! result and the position are then replaced.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use roam_abi::cpu::words_of;
use roam_os::procfs::Fields;
use roam_os::sandbox::borrow_descriptor;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::views::View;

/// Files about a process's memory or running that are right only while it is at home.
const ONLY_AT_HOME: [&str; 6] = ["clear_refs", "map_files", "mem", "numa_maps", "pagemap", "sched"];
const MOST_BOOKMARKS: usize = 16;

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
        Self::at(fs::read_link(format!("/proc/{reader}/fd/{descriptor}")).ok()?)
    }

    pub fn at(path: PathBuf) -> Option<Self> {
        let parts: Vec<_> = path.to_str()?.strip_prefix("/proc/")?.split('/').collect();
        let ([tid, name] | [_, "task", tid, name]) = parts[..] else { return None };
        let (tid, view, is_of_thread) = (Pid(tid.parse().ok()?), View::named(name), parts.len() > 2);
        let is_known = view.is_some() || ONLY_AT_HOME.contains(&name);
        Some(Self { pid: is_known.then(|| process_of(tid))??, tid, is_of_thread, view, path })
    }
}

pub fn process_of(tid: Pid) -> Option<Pid> {
    Some(Pid(Fields::of(tid.0, "status").ok()?.number("Tgid", 10) as i32))
}

#[derive(Clone, Default)]
pub struct Views {
    /// Whether it may have one open. If not, its deputy's reads need no look.
    pub is_reader: bool,
    bookmarks: VecDeque<Bookmark>,
}

/// The rest of a text that has been begun. As in the kernel, reading on never mixes two moments.
#[derive(Clone)]
struct Bookmark {
    descriptor: i32,
    path: PathBuf,
    position: u64,
    rest: VecDeque<u8>,
}

impl Views {
    pub fn has_bookmarks(&self) -> bool {
        !self.bookmarks.is_empty()
    }

    /// For a parked process that is about to leave: takes over the reads that it has begun natively.
    pub fn take_over(&mut self, pid: Pid) -> io::Result<()> {
        for entry in fs::read_dir(format!("/proc/{pid}/fd"))?.flatten() {
            let descriptor = entry.file_name().to_string_lossy().parse().unwrap_or(-1);
            let Some(ProcFile { path, view: Some(_), .. }) = ProcFile::behind(pid, descriptor) else { continue };
            self.is_reader = true;
            let mut file = File::from(borrow_descriptor(pid.0, descriptor)?);
            let position @ 1.. = file.stream_position().unwrap_or(0) else { continue };
            let rest = self.resume(descriptor, &path, position).unwrap_or_else(|| {
                let (mut rest, mut piece) = (VecDeque::new(), [0; 4096]);
                while let Ok(len @ 1..) = file.read_at(&mut piece, position + rest.len() as u64) {
                    rest.extend(&piece[..len]);
                }
                rest
            });
            self.mark(Bookmark { descriptor, path, position, rest });
        }
        Ok(())
    }

    /// What is left of the text, if this read goes on where the last one ended.
    pub fn resume(&mut self, descriptor: i32, path: &Path, position: u64) -> Option<VecDeque<u8>> {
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
    pub fn redo(self, reader: &Tracee, path: PathBuf, mut rest: VecDeque<u8>, views: &mut Views) -> io::Result<i64> {
        let (mut len, mut stale) = (0, self.native_len);
        for &(address, room) in &self.buffers {
            let mut bytes: Vec<_> = rest.drain(..room.min(rest.len() as u64) as usize).collect();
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
