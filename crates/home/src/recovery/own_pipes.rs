//! Whether another process has reached into a process's own pipes through /proc. A rewinding would drop or repeat its bytes.

use std::collections::HashSet;
use std::fs::{read_dir, read_link};
use std::path::PathBuf;
use std::sync::Arc;

use roam_os::task::{Task, borrow_descriptor};
use roam_protocol::Pid;
use rustix::fs::inotify::WatchFlags;

use crate::files::inotify::{Client, Inotify, Tripwire};

/// The descriptors that are searched in each of the user's processes, and in all, which takes about half a second.
const LOOKS: (usize, usize) = (1 << 10, 1 << 16);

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
