//! Passing over the pipes among thousands of descriptors.
//!
//! Each worker of a Python pool has two for every elder sibling. A look at one under /proc takes some 10 µs, and leaves the kernel
//! an inode to keep. The process itself can tell a pipe in a fiftieth of that.

use std::io;

use roam_image::script::Script;
use roam_os::tracee::Tracee;
use rustix::fs::{AtFlags, statat};

/// So many descriptors are simply looked at.
pub const FEW: usize = 64;

/// The process's descriptors from `first` on that are not pipes, and perhaps some other numbers. It is parked, and has the stub.
pub async fn all_but_pipes(thread: &Tracee, first: i32) -> io::Result<Vec<i32>> {
    let (task, mut script) = (thread.task()?, Script::default());
    // Their count, so at most their highest number. Before Linux 6.2 it is 0.
    let end = first.max(statat(&task, "fd", AtFlags::empty()).map_or(0, |folder| folder.st_size as i32));
    let ask = |number| (number, script.attempt(libc::SYS_fcntl, &[number as u64, libc::F_GETPIPE_SZ as u64]));
    let asked = Vec::from_iter((first..end).map(ask));
    let results = script.run(thread).await?;
    let others = asked.into_iter().filter(|(_, size)| results.result(*size) <= 0);
    Ok(others.map(|(number, _)| number).chain(task.descriptors_from(end)?).collect())
}
