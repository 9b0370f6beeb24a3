//! Finds the mounts that only the cache may be keeping busy, so that they can be unmounted.
//!
//! Home does not see a host use what it has cached. So it lets go on trial, and waits longer each time that a host asks again.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use roam_os::task::Task;
use rustix::fs::OFlags;

use super::mounts::Inode;

const FIRST_TERM: Duration = Duration::from_millis(250);
/// A job that runs for a night asks for such files nine times.
const GROWTH: u32 = 4;

#[derive(Default)]
pub struct IdleMounts {
    /// The process whose request is being answered.
    pub asker: i32,
    by_id: HashMap<u64, Mount>,
}

struct Mount {
    term: Duration,
    /// Who last asked for one of its files, and when. `None` once they have been let go.
    used: Option<(i32, Instant)>,
}

impl IdleMounts {
    pub fn note_use(&mut self, id: u64) {
        let new = || Mount { term: if lives_on(self.asker, id) { Duration::MAX } else { FIRST_TERM }, used: None };
        self.by_id.entry(id).or_insert_with(new).used = Some((self.asker, Instant::now()));
    }

    pub fn take_idle(&mut self) -> Vec<u64> {
        let mut idle = Vec::new();
        for (id, mount) in &mut self.by_id {
            match mount.used.filter(|(_, at)| at.elapsed() >= mount.term) {
                Some((pid, _)) if has_file_on(pid, *id) => mount.used = Some((pid, Instant::now())),
                Some(_) => {
                    *mount = Mount { term: mount.term * GROWTH, used: None };
                    idle.push(*id);
                }
                None => {}
            }
        }
        idle
    }
}

/// Whether the process's root, folder or program is there. Asks no server.
fn lives_on(pid: i32, mount: u64) -> bool {
    let inode = |link| Task::of(pid)?.open(link, OFlags::PATH).and_then(Inode::of);
    ["root", "cwd", "exe"].into_iter().any(|link| inode(link).is_ok_and(|inode| inode.mount == mount))
}

fn has_file_on(pid: i32, mount: u64) -> bool {
    let Ok(task) = Task::of(pid) else { return false };
    let is_on_it = |number| task.descriptor_status(number).is_ok_and(|status| status.stx_mnt_id == mount);
    task.descriptors().is_ok_and(|mut all| all.any(is_on_it))
}
