//! The deferred calls (`protocol::deferred`) that have come home, and how a deputy makes them.
//!
//! It opens each file by its name. In case that leads elsewhere by now, the keeper has held the file, and can pass it in.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Weak};

use libc::*;
use roam_abi::cpu::words_of;
use roam_image::memory::{overlaps, span};
use roam_image::script::Script;
use roam_os::disk::HeldFile;
use roam_os::task::reopen_input;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::deferred::{Deferred, MOST_CALLS, MOST_OPENS, SIGNALS, SignalAction};
use roam_protocol::fscache::CacheLease;
use roam_protocol::leased_view::HeldId;
use roam_stub::code;
use roam_stub::layout::ZONE;
use rustix::fs::OFlags;

use crate::files::sources::Source;
use crate::trace::passing::Receiver;

/// Far more than a runner sends before it waits.
const MOST_QUEUES: usize = 256;

/// A queue stays here until its calls have been made.
#[derive(Default)]
pub struct Arrears(VecDeque<Arc<Owed>>);

/// One queue, with the files that it names.
pub struct Owed {
    pub calls: Vec<Deferred>,
    /// One for each `Open`.
    files: Vec<Arc<HeldFile>>,
    /// One for each `Map`.
    pub sources: Vec<Arc<Source>>,
    /// Whether the runner waits to hear that it has been made.
    pub is_awaited: bool,
}

/// The latest file that a queue has opened.
#[derive(Clone, Copy)]
struct NewFile {
    descriptor: i32,
    /// What the deputy knows it by for now.
    number: i32,
    flags: i32,
}

impl Arrears {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, owed: Owed) -> Option<()> {
        (self.0.len() < MOST_QUEUES).then(|| self.0.push_back(Arc::new(owed)))
    }

    pub fn first(&self) -> Option<Arc<Owed>> {
        self.0.front().cloned()
    }

    pub fn last(&self) -> Weak<Owed> {
        self.0.back().map(Arc::downgrade).unwrap_or_default()
    }

    pub fn remove_first(&mut self) {
        self.0.pop_front();
    }
}

impl Owed {
    /// `None` unless a runner could have sent it.
    pub fn new(
        calls: Vec<Deferred>,
        held: impl Fn(HeldId) -> Option<Arc<HeldFile>>,
        source: impl Fn(CacheLease) -> Option<Arc<Source>>,
    ) -> Option<Self> {
        let (mut files, mut sources) = (Vec::new(), Vec::new());
        for call in calls.iter().take(MOST_CALLS) {
            match call {
                Deferred::Map { range, .. } | Deferred::Unmap(range) if range.is_empty() || overlaps(range, &ZONE) => {
                    return None;
                }
                Deferred::Open { file, .. } => files.push(held(*file)?),
                Deferred::Map { file, .. } => sources.push(source(*file)?),
                _ => {}
            }
        }
        (calls.len() <= MOST_CALLS && files.len() <= MOST_OPENS).then_some(Self {
            calls,
            files,
            sources,
            is_awaited: true,
        })
    }

    pub fn of_positions(positions: Vec<(i32, u64)>) -> Self {
        let seek = |(descriptor, position)| Deferred::Seek { descriptor, position };
        let calls = positions.into_iter().take(MOST_CALLS).map(seek).collect();
        Self { calls, files: Vec::new(), sources: Vec::new(), is_awaited: false }
    }

    fn opens(&self) -> impl Iterator<Item = (i32, HeldId, i32)> {
        self.calls.iter().filter_map(|call| match *call {
            Deferred::Open { descriptor, file, flags } => Some((descriptor, file, flags)),
            _ => None,
        })
    }

    /// The file that the queue opens and does not close.
    pub fn left_open(&self) -> Option<HeldId> {
        match self.calls.iter().rfind(|call| matches!(call, Deferred::Open { .. } | Deferred::Close { .. }))? {
            Deferred::Open { file, .. } => Some(*file),
            _ => None,
        }
    }

    pub fn opened(&self) -> impl Iterator<Item = HeldId> {
        self.opens().map(|(_, file, _)| file)
    }

    /// `paths` has one for each `Open`. Returns false if one has just ceased to lead to its file. The calls can then be made again.
    pub async fn make_by_name(&self, thread: &Tracee, paths: &[Vec<u8>]) -> io::Result<bool> {
        let (mut script, mut opens) = (Script::default(), Vec::new());
        let left_open = self.write_calls(&mut script, |script, descriptor, flags| {
            let path: Vec<_> = words_of(&[&paths[opens.len()][..], &[0; 8]].concat()).collect();
            let (path, status) = (script.data(&path), script.room(size_of::<stat>() / 8));
            // Whatever the name has come to stand for must not make it wait.
            let flags = O_NONBLOCK | O_NOCTTY | flags & (O_DIRECTORY | O_CLOEXEC);
            opens.push((script.call(SYS_open, &[path, flags as u64]), descriptor, status));
            script.call(SYS_fstat, &[descriptor as u64, status]);
            descriptor
        });
        let results = script.run_unchecked(thread).await?;
        let is_right = |(&(open, descriptor, status), file): (&(_, i32, _), &Arc<HeldFile>)| {
            results.result(open) == i64::from(descriptor)
                && file.metadata().is_ok_and(|file| results.words(status) == [file.dev(), file.ino()])
        };
        if opens.iter().zip(&self.files).all(is_right) {
            return results.check().map(|()| true);
        } else if let Some(descriptor) = left_open {
            Script::one(thread, SYS_close, &[descriptor as u64]).await?;
        }
        Ok(false)
    }

    /// If it fails with `EMFILE`, nothing has been done.
    pub async fn make_with_held_files(&self, pid: Pid, thread: &Tracee) -> io::Result<()> {
        let reopen = |((_, id, flags), file): ((_, HeldId, i32), &Arc<HeldFile>)| match id.is_rehearsed() {
            true => Ok(file.clone()),
            false => reopen_input(file, OFlags::from_bits_retain(flags as u32)).map(|file| Arc::new(file.into())),
        };
        let files = self.opens().zip(&self.files).map(reopen).collect::<io::Result<Vec<_>>>()?;
        let (files, receiver) =
            (Vec::from_iter(files.iter().map(AsFd::as_fd)), Receiver { thread, group: pid, site: code::call() });
        let mut passed = if files.is_empty() { Vec::new() } else { receiver.pass(&files, true).await? }.into_iter();
        let mut script = Script::default();
        self.write_calls(&mut script, |_, descriptor, _| passed.next().unwrap_or(descriptor));
        script.run(thread).await.map(drop)
    }

    /// For the descriptor and the flags of each `Open`, `open` gives the number under which the deputy has the file. One that stays open gets its true number at
    /// the end, and that is returned.
    fn write_calls(&self, script: &mut Script, mut open: impl FnMut(&mut Script, i32, i32) -> i32) -> Option<i32> {
        let (mut new, mut record) = (None::<NewFile>, None);
        for call in &self.calls {
            let of_new = new.filter(|new| Some(new.descriptor) == call.descriptor()).map(|new| new.number);
            let number = of_new.or(call.descriptor()).unwrap_or_default() as u64;
            match *call {
                Deferred::Open { descriptor, flags, .. } => {
                    new = Some(NewFile { descriptor, number: open(script, descriptor, flags), flags });
                }
                Deferred::Seek { position, .. } => _ = script.attempt(SYS_lseek, &[number, position, SEEK_SET as u64]),
                // ext4 misses the rewinding of a folder that has been put at its end without ever having been read.
                Deferred::List { position, .. } => {
                    let record = *record.get_or_insert_with(|| script.room(size_of::<dirent64>() / 8));
                    script.attempt(SYS_getdents64, &[number, record, size_of::<dirent64>() as u64]);
                    script.attempt(SYS_lseek, &[number, position, SEEK_SET as u64]);
                }
                Deferred::CloseOnExec { is_set, .. } => {
                    new.iter_mut().for_each(|it| it.flags = it.flags & !O_CLOEXEC | if is_set { O_CLOEXEC } else { 0 });
                }
                Deferred::Close { .. } => {
                    new = None;
                    script.attempt(SYS_close, &[number]);
                }
                Deferred::Map { ref range, protection, flags, offset, .. } => {
                    let [start, len] = span(range);
                    // `RLIMIT_DATA` may refuse the deputy what it has allowed the body, whose `mprotect` the deputy is not told of.
                    // It needs no right to write until the process returns, and then all its mappings get the body's rights.
                    let unwritable = protection & !(PROT_WRITE as u64);
                    script.call(SYS_mmap, &[start, len, unwritable, flags | MAP_FIXED as u64, number, offset]);
                    if unwritable != protection {
                        script.attempt(SYS_mprotect, &[start, len, protection]);
                    }
                }
                Deferred::Unmap(ref range) => _ = script.call(SYS_munmap, &span(range)),
                Deferred::ListActions => {}
            }
        }
        let NewFile { descriptor, number, flags } = new?;
        if number != descriptor {
            script.call(SYS_dup2, &[number as u64, descriptor as u64]);
            script.call(SYS_close, &[number as u64]);
        }
        script.call(SYS_fcntl, &[descriptor as u64, F_SETFD as u64, (flags & O_CLOEXEC != 0).into()]);
        script.call(SYS_fcntl, &[descriptor as u64, F_SETFL as u64, (flags & O_NONBLOCK) as u64]);
        Some(descriptor)
    }
}

pub async fn list_actions(thread: &Tracee) -> io::Result<Vec<SignalAction>> {
    let mut script = Script::default();
    let ask = |signal| {
        let room = script.room(size_of::<SignalAction>() / 8);
        script.call(SYS_rt_sigaction, &[signal, 0, room, 8]);
        room
    };
    let rooms: Vec<_> = (1..=SIGNALS as u64).map(ask).collect();
    let results = script.run(thread).await?;
    Ok(rooms.into_iter().map(|room| results.words(room)).collect())
}
