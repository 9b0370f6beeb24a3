//! A job reads its input pipes itself: no relay could share one exactly with other readers. But its owner can open a pipe
//! again for writing, and the next reader may be the user's shell. So a pipe that others can read is given to another owner.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::time::{Duration, Instant};

use rustix::event::epoll;
use rustix::fs::{Mode, OFlags, Uid, fchmod, fchown, fcntl_setfl, fstat, fstatfs};

use super::descriptors::{self, Inherited};
use crate::credentials::{Privilege, ROOT, STRANGER, is_jobs_user};
use crate::task::{borrow_descriptor, reopen};

const PIPEFS_MAGIC: i64 = 0x5049_5045;
/// How long the shell that made a pipeline, and its other children, have to close their copies.
const CLOSING_TIME: Duration = Duration::from_millis(50);

/// The caller's descriptors for the pipes that its keeper has to [`seal`].
pub fn shared_inputs() -> io::Result<Vec<i32>> {
    let all = descriptors::list()?;
    let is_shared = |ends: &Vec<_>| is_writable(ends) && !is_only_reader(ends).unwrap_or(false);
    Ok(inputs(&all).filter(is_shared).map(|ends| ends[0].descriptor.as_raw_fd()).collect())
}

/// Leaves a tracee's pipe for its user only to read. Descriptors that are open already work as before.
pub fn seal(tid: i32, number: i32) -> io::Result<()> {
    let pipe = borrow_descriptor(tid, number)?;
    if !is_anonymous(&pipe) {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    if is_jobs_user(fstat(&pipe)?.st_uid) {
        // This fails if another job's keeper has just done both.
        let _ = fchmod(&pipe, Mode::RUSR | Mode::RGRP);
        // Root's jobs must not own it either, but a user namespace may have no stranger.
        let give = |uid| fchown(&pipe, Some(Uid::from_raw(uid)), None);
        Privilege::GiveAway.exercise(|| give(STRANGER).or_else(|_| give(ROOT)))?;
    }
    let status = fstat(&pipe)?;
    let is_sealed = !is_jobs_user(status.st_uid) && status.st_mode & 0o022 == 0;
    if is_sealed { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

/// The descriptors for each named pipe among the inputs. Its owner cannot be changed, but Landlock knows its path.
pub(super) fn named_inputs(all: &[Inherited]) -> Vec<i32> {
    let ends = inputs(all).flatten().filter(|end| !is_anonymous(end.descriptor));
    ends.map(|end| end.descriptor.as_raw_fd()).collect()
}

/// The ends of each pipe. One that the job is given to write as well, like make's pipe of tokens, is no input.
fn inputs(all: &[Inherited]) -> impl Iterator<Item = Vec<&Inherited>> {
    let mut pipes = BTreeMap::<_, Vec<_>>::new();
    for end in all.iter().filter(|it| it.status.file_type().is_fifo()) {
        pipes.entry((end.status.dev(), end.status.ino())).or_default().push(end);
    }
    pipes.into_values().filter(|ends| ends.iter().all(|end| end.is_input()))
}

fn is_anonymous(pipe: impl AsFd) -> bool {
    fstatfs(pipe).is_ok_and(|system| system.f_type == PIPEFS_MAGIC)
}

fn is_writable(ends: &[&Inherited]) -> bool {
    let status = &ends[0].status;
    let is_own = status.uid() == rustix::process::geteuid().as_raw();
    is_anonymous(ends[0].descriptor) && (is_own || status.mode() & 0o022 != 0)
}

/// Then the job can only deceive itself, and `prog -o /dev/stdout | roam run ...` can still open its output.
///
/// The pipe is opened anew in the place of the inherited descriptors. An epoll set forgets those once nobody has a copy.
fn is_only_reader(ends: &[&Inherited]) -> io::Result<bool> {
    // `open` sets this flag and `pipe` does not, so somebody else may have the original.
    if ends.iter().any(|end| end.flags.intersects(OFlags::LARGEFILE)) {
        return Ok(false);
    }
    let (set, again) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, reopen(ends[0].descriptor, OFlags::RDONLY)?);
    epoll::add(&set, ends[0].descriptor, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
    fcntl_setfl(&again, ends[0].flags & OFlags::NONBLOCK)?;
    ends.iter().try_for_each(|end| end.replace(&again))?;
    let start = Instant::now();
    while !is_empty(&set)? {
        if start.elapsed() > CLOSING_TIME {
            return Ok(false);
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(true)
}

fn is_empty(set: &OwnedFd) -> io::Result<bool> {
    Ok(!std::fs::read_to_string(format!("/proc/self/fdinfo/{}", set.as_raw_fd()))?.contains("tfd:"))
}
