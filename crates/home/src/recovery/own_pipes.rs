//! Whether another process has reached into a process's own pipes or event counters. A rewinding would drop or repeat its bytes.

use std::collections::{HashMap, HashSet};
use std::fs::{read_dir, read_link};
use std::path::PathBuf;
use std::sync::Arc;

use roam_os::task::{Task, borrow_descriptor};
use roam_protocol::Pid;
use rustix::fs::inotify::WatchFlags;

use crate::files::inotify::{Client, Inotify, Tripwire};

/// The descriptors that are searched in each of the user's processes, and in all, which takes about half a second.
const LOOKS: (usize, usize) = (1 << 10, 1 << 16);

#[derive(Clone, Copy, PartialEq)]
pub enum Channel {
    Pipe,
    Counter,
}

/// What a process has put into its own channels, less what has been taken out. Once they are empty, any rest is another's doing.
#[derive(Default)]
pub struct Balance {
    sum: u64,
    /// The calls that have no result yet, with the bytes of those that write.
    calls: HashMap<Pid, (Channel, Vec<u8>)>,
}

impl Channel {
    /// Its sum does not depend on the order or the sizes of the calls.
    fn weight(self, bytes: &[u8]) -> u64 {
        match self {
            Self::Pipe => bytes.iter().map(|byte| (256 + u64::from(*byte)).pow(3)).sum(),
            Self::Counter => bytes.first_chunk().map_or(0, |count| u64::from_ne_bytes(*count)),
        }
    }
}

impl Balance {
    /// It takes the place of the thread's last, which may have been withdrawn. `None` if it uses no channel.
    pub fn note_call(&mut self, tid: Pid, call: Option<(Channel, Vec<u8>)>) {
        self.calls.remove(&tid);
        self.calls.extend(call.map(|call| (tid, call)));
    }

    pub fn note_result(&mut self, tid: Pid, result: i64, read: &[u8]) {
        if let Some((channel, mut written)) = self.calls.remove(&tid).filter(|_| result > 0) {
            written.truncate(result as usize);
            self.sum = self.sum.wrapping_add(channel.weight(&written));
            self.subtract(channel, read);
        }
    }

    pub fn subtract(&mut self, channel: Channel, read: &[u8]) {
        self.sum = self.sum.wrapping_sub(channel.weight(read));
    }

    pub fn is_even(&self) -> bool {
        self.sum == 0
    }
}

/// Finds those who come through /proc, even if they put back what they take.
#[derive(Clone, Default)]
pub struct OwnPipes {
    /// As links in /proc have them.
    names: HashSet<PathBuf>,
    visits: Vec<Arc<Tripwire>>,
}

impl OwnPipes {
    /// Those among these descriptors.
    pub fn watch(process: &Task, numbers: impl Iterator<Item = i32>, inotify: &Arc<Inotify>) -> Self {
        let mut pipes = Self::default();
        for number in numbers {
            let name = process.read_link(&format!("fd/{number}")).unwrap_or_default();
            if name.as_os_str().as_encoded_bytes().starts_with(b"pipe:") && pipes.names.insert(name) {
                let add = |pipe| inotify.add_local(Client::Tripwires, &pipe, WatchFlags::OPEN | WatchFlags::CLOSE);
                let watch = borrow_descriptor(process.tid(), number).and_then(add);
                pipes.visits.extend(watch.ok().and_then(|watch| inotify.tripwire(watch)));
            }
        }
        pipes
    }

    /// Whether nobody else has one open, or has had since `watch`. Takes long.
    pub fn are_unreached(&self, owner: Pid) -> bool {
        let is_other = |pid: u32| pid != owner.0 as u32 && pid != std::process::id();
        let has_holder = || {
            let all = read_dir("/proc").into_iter().flatten().flatten();
            let others = all.filter(|entry| entry.file_name().to_string_lossy().parse().is_ok_and(is_other));
            let links =
                others.flat_map(|it| read_dir(it.path().join("fd")).into_iter().flatten().flatten().take(LOOKS.0));
            links.take(LOOKS.1).any(|link| read_link(link.path()).is_ok_and(|name| self.names.contains(&name)))
        };
        // In this order, so that one who leaves in between is not missed.
        self.names.is_empty() || !has_holder() && !self.visits.iter().any(|visits| visits.is_tripped())
    }
}
