//! Processes in a user namespace other than the keeper's, as those of a container or of a confined job are.
//!
//! The deputy stays in the namespace and makes the calls there, so only what the keeper reads or sends for it needs care.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs;
use std::io;
use std::path::PathBuf;

use anyhow::ensure;
use parking_lot::Mutex;
use roam_os::procfs::{self, Fields};
use roam_os::task::Task;
use roam_protocol::Pid;

const DEFAULT_OVERFLOW_ID: u64 = 65534;

/// A namespace's `uid_map` or `gid_map`: where each range starts inside, where it starts for the keeper, and its length.
struct IdMap(Vec<[u64; 3]>);

impl IdMap {
    /// `kind` is `uid` or `gid`.
    fn of(tid: i32, kind: &str) -> io::Result<Self> {
        let text = procfs::read(tid, &format!("{kind}_map"))?;
        let numbers: Vec<_> = text.split_whitespace().filter_map(|word| word.parse().ok()).collect();
        Ok(Self(numbers.as_chunks().0.to_vec()))
    }

    fn inside(&self, id: u64) -> Option<u64> {
        let range = self.0.iter().find(|[_, outside, len]| (*outside..outside + len).contains(&id));
        range.map(|[inside, outside, _]| inside + id - outside)
    }
}

/// `kind` is a name in /proc/PID/ns.
pub fn has_own_namespace(task: &Task, kind: &'static str) -> bool {
    static KEEPERS: Mutex<BTreeMap<&str, PathBuf>> = Mutex::new(BTreeMap::new());
    let own = task.read_link(&format!("ns/{kind}")).ok();
    match KEEPERS.lock().entry(kind) {
        Entry::Occupied(known) => own.as_ref() != Some(known.get()),
        Entry::Vacant(place) => {
            own != fs::read_link(format!("/proc/self/ns/{kind}")).ok().map(|it| place.insert(it).clone())
        }
    }
}

/// Whether the thread with this `status` file belongs to the first process of a PID namespace.
pub fn is_first_process(status: &Fields) -> bool {
    status.words("NStgid").last() == Some("1")
}

/// An error completes "it stays because".
pub fn check(task: &Task, is_confined: bool) -> anyhow::Result<()> {
    if !has_own_namespace(task, "user") {
        return Ok(());
    }
    // They would count for the job's hosts, and in a job of root's they would be real in the keeper.
    ensure!(Fields::of(task.tid(), "status")?.number("CapPrm", 16) == 0, "it has capabilities in its container");
    for kind in ["uid", "gid"] {
        let IdMap(ranges) = IdMap::of(task.tid(), kind)?;
        // They can be given once, at any time, and a host remembers a process's IDs. A confined job cannot write to /proc.
        ensure!(is_confined || !ranges.is_empty(), "its user namespace has no IDs yet");
        // The kernel would translate the sender's ID a second time in a signal that the keeper passes on.
        ensure!(ranges.iter().all(|[inside, outside, _]| inside == outside), "it has other IDs in its container");
    }
    Ok(())
}

/// The kernel names the IDs in a `status` file for whoever has opened it, which was the keeper.
pub fn status_as_seen_by(Pid(reader): Pid, status: Vec<u8>) -> io::Result<Vec<u8>> {
    if !has_own_namespace(&Task::of(reader)?, "user") {
        return Ok(status);
    }
    let mut seen = Vec::new();
    for line in status.split_inclusive(|byte| *byte == b'\n') {
        let kind = match line.split(|byte| *byte == b':').next() {
            Some(b"Uid") => "uid",
            Some(b"Gid" | b"Groups") => "gid",
            _ => {
                seen.extend(line);
                continue;
            }
        };
        let (map, overflow) =
            (IdMap::of(reader, kind)?, fs::read_to_string(format!("/proc/sys/kernel/overflow{kind}")));
        let overflow = overflow.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(DEFAULT_OVERFLOW_ID);
        for word in line.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit()) {
            match str::from_utf8(word).ok().and_then(|word| word.parse().ok()) {
                Some(id) => seen.extend(map.inside(id).unwrap_or(overflow).to_string().bytes()),
                None => seen.extend(word),
            }
        }
    }
    Ok(seen)
}
