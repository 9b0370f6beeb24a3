//! Reads, seeks and `fstat` of cached files. Whatever is unusual, errors included, is left to home.

use std::ops::Range;

use roam_abi::cpu::{USER_END, words_of};
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::fscache::{BLOCK_BYTES, CacheRequest, CachedFile, FromCache};

use super::descriptors::Opening;
use crate::body::Body;
use crate::body::thread::State;
use crate::fscache::{self, Blocks, CAPACITY_BYTES};

const LONGEST_READ: u64 = CAPACITY_BYTES / 2;
/// Every file system allows positions up to here.
const ALWAYS_SEEKABLE: u64 = i32::MAX as u64;
/// A miss in a file that is this small fetches the blocks around it too, as they are likely to be read some time.
const SMALL_FILE_BYTES: u64 = 16 << 20;
const CLUSTER_BYTES: u64 = 8 * BLOCK_BYTES;
const FURTHEST_AHEAD: u64 = 1 << 20;

/// A call that waits for a grant or for blocks. A signal or a move takes the thread out of it as if it had not begun.
pub struct Stall {
    notice: Notice,
    news: u64,
    has_fetched: bool,
}

impl Stall {
    pub fn notice(&self) -> Notice {
        self.notice
    }
}

pub enum Verdict {
    Answer(i64),
    /// It had to wait for home.
    LateAnswer(i64),
    Stall,
    Forward,
}

enum Asked {
    /// Into these buffers, from this offset or else from the position.
    Read(Buffers, Option<u64>),
    Seek(i64, i32),
    Status(u64),
    Terminal,
}

enum Buffers {
    One(u64, u64),
    /// An array of `iovec`.
    Many(u64, u64),
}

impl Asked {
    fn of(nr: u64, [_, second, third, fourth, ..]: [u64; 6], thread: &Tracee) -> Option<Self> {
        Some(match nr as i64 {
            libc::SYS_read => Self::Read(Buffers::One(second, third), None),
            libc::SYS_readv => Self::Read(Buffers::Many(second, third), None),
            libc::SYS_pread64 => Self::Read(Buffers::One(second, third), Some(fourth)),
            libc::SYS_lseek => Self::Seek(second as i64, third as i32),
            libc::SYS_fstat => Self::Status(second),
            libc::SYS_newfstatat if fourth as i32 == libc::AT_EMPTY_PATH && thread.read(second, 1).ok()? == [0] => {
                Self::Status(third)
            }
            libc::SYS_ioctl if [libc::TCGETS, libc::TCGETS2].contains(&(second as u32).into()) => Self::Terminal,
            _ => return None,
        })
    }
}

impl Buffers {
    fn list(&self, thread: &Tracee) -> Option<Vec<(u64, u64)>> {
        let list = match *self {
            Self::One(address, len) => vec![(address, len)],
            Self::Many(_, count) if count > libc::UIO_MAXIOV as u64 => return None,
            Self::Many(address, count) => {
                let vectors = thread.read(address, count as usize * 16).ok()?;
                let mut words = words_of(&vectors);
                std::iter::from_fn(|| words.next().zip(words.next())).collect()
            }
        };
        list.iter().all(|(address, len)| *len <= ALWAYS_SEEKABLE && *address < USER_END - len).then_some(list)
    }
}

impl Body {
    /// A stalled call for which something may have come.
    pub fn next_stalled(&self) -> Option<(Pid, Notice)> {
        let news = self.session.cache.borrow().news;
        self.threads.iter().find_map(|(tid, thread)| match &thread.state {
            State::Stalled(stall) if stall.news != news => Some((*tid, stall.notice)),
            _ => None,
        })
    }

    pub fn try_cached_file(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<Verdict> {
        let stall = match std::mem::replace(&mut self.thread(tid)?.state, State::Notified(notice.id)) {
            State::Stalled(stall) => Some(stall),
            _ => None,
        };
        let mut has_fetched = stall.as_ref().is_some_and(|stall| stall.has_fetched);
        match self.use_cached_file(tid, &notice, &mut has_fetched).unwrap_or(Verdict::Forward) {
            Verdict::Answer(result) if stall.is_some() => Ok(Verdict::LateAnswer(result)),
            Verdict::Stall => {
                self.session.cache.borrow_mut().wake_at_news(&self.handle.wakeup);
                let news = self.session.cache.borrow().news;
                self.thread(tid)?.state = State::Stalled(Stall { notice, news, has_fetched });
                Ok(Verdict::Stall)
            }
            verdict => Ok(verdict),
        }
    }

    fn use_cached_file(&mut self, tid: Pid, notice: &Notice, has_fetched: &mut bool) -> Option<Verdict> {
        let (thread, descriptor) = (self.threads.get(&tid)?.tracee().clone(), notice.args[0] as i32);
        let asked = Asked::of(notice.nr, notice.args, &thread).filter(|_| self.is_own_thread(tid))?;
        let is_at_offset = matches!(asked, Asked::Read(_, Some(_)));
        let shared =
            if is_at_offset { self.descriptors.get_or_add(descriptor) } else { self.descriptors.get(descriptor) }?;
        (is_at_offset || shared.borrow().is_unshared).then_some(())?;
        let Some(grant) = shared.borrow().grant.clone() else {
            let mut opening = shared.borrow_mut();
            opening.misses = opening.misses.wrapping_add(1);
            (fscache::is_due(opening.misses) && !self.is_table_changing() && !self.is_in_use(&shared)).then_some(())?;
            opening.grant = Some(self.request(tid, CacheRequest::File(descriptor)));
            return Some(Verdict::Stall);
        };
        let Some(grant) = grant.get() else { return Some(Verdict::Stall) };
        let Some(file) = grant.file.as_ref().filter(|_| self.session.may_rely_on(&grant.leases)) else {
            self.return_positions();
            shared.borrow_mut().stop_caching();
            return None;
        };
        let opening = &mut *shared.borrow_mut();
        let position = opening.position.unwrap_or(file.position);
        let (result, moved_to) = match asked {
            Asked::Read(buffers, offset) => {
                let (buffers, start) = (buffers.list(&thread)?, offset.unwrap_or(position));
                let len = buffers.iter().map(|(_, len)| len).sum::<u64>().min(file.len.saturating_sub(start));
                (len <= LONGEST_READ && start <= file.len.max(ALWAYS_SEEKABLE)).then_some(())?;
                if !self.copy_out(&thread, file, start..start + len, &buffers)? {
                    return self.fetch(file, opening, start..start + len, has_fetched);
                }
                (opening.run.0, opening.misses) = (start + len, opening.misses.saturating_sub(1));
                self.meter(|meter| meter.count_cached_read(len));
                (len as i64, offset.is_none().then_some(start + len))
            }
            Asked::Seek(offset, whence) => {
                let to = [0, position, file.len].get(whence as usize)?.checked_add_signed(offset)?;
                (to <= file.len.max(ALWAYS_SEEKABLE)).then_some((to as i64, Some(to)))?
            }
            Asked::Status(address) => thread.write_words(address, &file.status).ok().map(|()| (0, None))?,
            Asked::Terminal => (-i64::from(libc::ENOTTY), None),
        };
        if moved_to.is_some_and(|to| to != position) {
            (opening.position, opening.is_ahead_of_home) = (moved_to, true);
        }
        Some(Verdict::Answer(result))
    }

    /// False if the bytes are not all here, and `None` if the buffers do not take them.
    fn copy_out(&self, thread: &Tracee, file: &CachedFile, bytes: Range<u64>, buffers: &[(u64, u64)]) -> Option<bool> {
        let (cache, mut pieces, mut from) = (self.session.cache.borrow(), Vec::new(), bytes.start);
        for &(mut address, len) in buffers {
            let to = bytes.end.min(from + len);
            let Some(blocks) = cache.blocks.get(file.lease, from..to) else { return Some(false) };
            for block in blocks {
                pieces.push((address, block));
                address += block.len() as u64;
            }
            from = to;
        }
        thread.write_many(&pieces).then_some(true)
    }

    /// Asks for missing bytes once. If they do not come, or are pushed out again, the read goes home.
    fn fetch(
        &self,
        file: &CachedFile,
        opening: &mut Opening,
        bytes: Range<u64>,
        has_fetched: &mut bool,
    ) -> Option<Verdict> {
        let blocks = &mut self.session.cache.borrow_mut().blocks;
        if !std::mem::replace(has_fetched, true) {
            let (last_end, ahead) = opening.run;
            let ahead = if bytes.start == last_end { (2 * ahead).clamp(CLUSTER_BYTES, FURTHEST_AHEAD) } else { 0 };
            opening.run.1 = ahead;
            let wanted = match file.len {
                _ if ahead > 0 => bytes.start..bytes.end + ahead,
                ..=SMALL_FILE_BYTES => {
                    bytes.start / CLUSTER_BYTES * CLUSTER_BYTES..bytes.end.next_multiple_of(CLUSTER_BYTES)
                }
                // A whole block for a few bytes pays only if it is still here when it is next read.
                len if len > CAPACITY_BYTES && bytes.end - bytes.start < BLOCK_BYTES => return None,
                _ => bytes.clone(),
            };
            for numbers in blocks.expect(file.lease, Blocks::holding(&(wanted.start..wanted.end.min(file.len)))) {
                self.session.tell_cache(self.handle.epoch, FromCache::Fetch(file.lease, numbers));
            }
        }
        blocks.is_any_coming(file.lease, Blocks::holding(&bytes)).then_some(Verdict::Stall)
    }
}
