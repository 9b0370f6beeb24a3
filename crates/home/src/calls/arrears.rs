//! The deferred calls (`protocol::deferred`) that have come home, and how a deputy makes them.
//!
//! It opens nothing by name, since the name may lead elsewhere by now. The keeper has held each file, and passes it in.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};

use libc::*;
use roam_image::memory::{overlaps, span};
use roam_image::script::Script;
use roam_os::disk::HeldFile;
use roam_os::task::{borrow_descriptor, reopen_input};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::deferred::{Deferred, MOST_CALLS, MOST_OPENS, SIGNALS, SignalAction};
use roam_protocol::fscache::CacheLease;
use roam_protocol::leased_view::HeldId;
use roam_stub::layout::ZONE;
use rustix::fs::OFlags;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};

use crate::files::sources::Source;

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

    /// Gives the deputy a descriptor for each `Open`, under any numbers. After a failure it has none.
    pub async fn pass_files(&self, pid: Pid, thread: &Tracee) -> io::Result<Vec<i32>> {
        let opens = self.calls.iter().filter_map(|call| match *call {
            Deferred::Open { descriptor, flags, .. } => Some((descriptor, OFlags::from_bits_retain(flags as u32))),
            _ => None,
        });
        // In the order of their true numbers, for `renumbering`.
        let mut opens: Vec<_> = opens.enumerate().collect();
        opens.sort_by_key(|(_, (descriptor, _))| *descriptor);
        let files = opens.iter().map(|(at, (_, flags))| reopen_input(&self.files[*at], *flags));
        let (files, mut passed) = (files.collect::<io::Result<Vec<_>>>()?, vec![0; opens.len()]);
        if !files.is_empty() {
            opens.iter().zip(pass(&files, pid, thread).await?).for_each(|((at, _), number)| passed[*at] = number);
        }
        Ok(passed)
    }

    /// `passed` is from `pass_files`. A file gets its true number only at the end, and only if it is still open then.
    pub async fn make(&self, thread: &Tracee, passed: Vec<i32>) -> io::Result<()> {
        let (mut script, mut passed, mut new) = (Script::default(), passed.into_iter(), BTreeMap::new());
        for call in &self.calls {
            let number = call.descriptor().map_or(0, |it| new.get(&it).map_or(it, |(passed, _)| *passed)) as u64;
            match *call {
                Deferred::Open { descriptor, flags, .. } => {
                    new.extend(passed.next().map(|passed| (descriptor, (passed, flags & O_CLOEXEC != 0))));
                }
                Deferred::Seek { position, .. } => _ = script.attempt(SYS_lseek, &[number, position, SEEK_SET as u64]),
                Deferred::CloseOnExec { descriptor, is_set } => match new.get_mut(&descriptor) {
                    Some((_, closes_on_exec)) => *closes_on_exec = is_set,
                    None => _ = script.call(SYS_fcntl, &[number, F_SETFD as u64, is_set.into()]),
                },
                Deferred::Close { descriptor } => {
                    new.remove(&descriptor);
                    script.call(SYS_close, &[number]);
                }
                Deferred::Map { ref range, protection, flags, offset, .. } => {
                    let [start, len] = span(range);
                    script.call(SYS_mmap, &[start, len, protection, flags | MAP_FIXED as u64, number, offset]);
                }
                Deferred::Unmap(ref range) => _ = script.call(SYS_munmap, &span(range)),
                Deferred::ListActions => {}
            }
        }
        for (from, to) in renumbering(new.iter().map(|(to, (from, _))| (*from, *to)).collect()) {
            script.call(SYS_dup2, &[from as u64, to as u64]);
            script.call(SYS_close, &[from as u64]);
        }
        for (descriptor, (_, closes_on_exec)) in new {
            script.call(SYS_fcntl, &[descriptor as u64, F_SETFD as u64, closes_on_exec.into()]);
        }
        script.run(thread).await.map(drop)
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

/// Orders moves of descriptors so that none lands on one that has yet to move. Both their ends must be rising.
fn renumbering(moves: Vec<(i32, i32)>) -> Vec<(i32, i32)> {
    let (down, up) = (moves.iter().filter(|(from, to)| to < from), moves.iter().filter(|(from, to)| to > from));
    down.chain(up.rev()).copied().collect()
}

/// Through a pair of sockets that the deputy has only meanwhile. The numbers are rising.
async fn pass(files: &[File], pid: Pid, thread: &Tracee) -> io::Result<Vec<i32>> {
    const HEADER_WORDS: usize = 2;
    const CONTROL_WORDS: usize = HEADER_WORDS + MOST_OPENS.div_ceil(2);
    let halves = |word: &u64| [*word as i32, (word >> 32) as i32];
    let mut script = Script::default();
    let pair = script.room(1);
    script.call(SYS_socketpair, &[AF_UNIX as u64, SOCK_DGRAM as u64, 0, pair]);
    let [near, far] = halves(&script.run(thread).await?.words::<1>(pair)[0]);

    let descriptors: Vec<_> = files.iter().map(AsFd::as_fd).collect();
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_OPENS))];
    let mut rights = SendAncillaryBuffer::new(&mut space);
    rights.push(SendAncillaryMessage::ScmRights(&descriptors));
    let sent = borrow_descriptor(pid.0, near)
        .and_then(|socket| Ok(rustix::net::sendmsg(socket, &[IoSlice::new(&[])], &mut rights, SendFlags::DONTWAIT)?));

    let mut script = Script::default();
    let control = script.room(CONTROL_WORDS);
    let message = script.data(&[0, 0, 0, 0, control, 8 * CONTROL_WORDS as u64, 0]);
    script.attempt(SYS_recvmsg, &[far as u64, message, MSG_DONTWAIT as u64]);
    script.call(SYS_close, &[near as u64]);
    script.call(SYS_close, &[far as u64]);
    let control = script.run(thread).await?.words::<CONTROL_WORDS>(control);
    sent?;
    let count = (control[0] as usize).saturating_sub(8 * HEADER_WORDS) / size_of::<i32>();
    let numbers: Vec<_> = control[HEADER_WORDS..].iter().flat_map(halves).take(count).collect();
    if numbers.len() == files.len() {
        return Ok(numbers);
    }
    let mut script = Script::default();
    numbers.iter().for_each(|number| _ = script.call(SYS_close, &[*number as u64]));
    script.run(thread).await.and(Err(io::Error::from_raw_os_error(EMFILE)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_descriptor_lands_on_another() {
        let members = |set: u32| (0..6).filter(move |bit| set >> bit & 1 != 0);
        for (from, to) in (0..64).flat_map(|from| (0..64).map(move |to| (from, to))) {
            let moves: Vec<_> = members(from).zip(members(to)).collect();
            let mut table: BTreeMap<_, _> = moves.iter().copied().collect();
            for (from, to) in renumbering(moves) {
                let file = table.remove(&from).unwrap();
                assert_eq!(table.insert(to, file), None);
            }
            assert!(table.iter().all(|(number, wanted)| number == wanted));
        }
    }
}
