//! Reads, seeks and `fstat` of cached files. Whatever is unusual, errors included, is left to home.

use roam_protocol::replay::{Digest, Value};
use std::ops::Range;

use roam_abi::cpu::{USER_END, bytes_of, words_of};
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::fscache::{BLOCK_BYTES, CacheRequest, CachedFile, FromCache};
use roam_stub::answer::Kind;

use super::descriptors::{Cached, Opening, Position};
use crate::body::Body;
use crate::body::in_process::{Answer, Call};
use crate::body::thread::State;
use crate::fscache::{self, Blocks};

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
            Verdict::Stall => self.stall(tid, notice, has_fetched).map(|()| Verdict::Stall),
            verdict => Ok(verdict),
        }
    }

    /// The call is looked at again when the cache has news.
    pub fn stall(&mut self, tid: Pid, notice: Notice, has_fetched: bool) -> anyhow::Result<()> {
        self.session.cache.borrow_mut().wake_at_news(&self.handle.wakeup);
        let news = self.session.cache.borrow().news;
        self.thread(tid)?.state = State::Stalled(Stall { notice, news, has_fetched });
        Ok(())
    }

    fn use_cached_file(&mut self, tid: Pid, notice: &Notice, has_fetched: &mut bool) -> Option<Verdict> {
        let (thread, descriptor) = (self.threads.get(&tid)?.tracee().clone(), notice.args[0] as i32);
        let asked = Asked::of(notice.nr, notice.args, &thread).filter(|_| self.is_own_thread(tid))?;
        (!self.log.is_on() || !matches!(asked, Asked::Read(Buffers::Many(..), _))).then_some(())?;
        let is_at_offset = matches!(asked, Asked::Read(_, Some(_)));
        let shared =
            if is_at_offset { self.descriptors.get_or_add(descriptor) } else { self.descriptors.get(descriptor) }?;
        (is_at_offset || shared.borrow().is_unshared).then_some(())?;
        let Some(requested) = shared.borrow().cached.as_ref().map(|cached| cached.requested.clone()) else {
            let mut opening = shared.borrow_mut();
            opening.misses = opening.misses.wrapping_add(1);
            (fscache::is_due(opening.misses) && !self.is_table_changing() && !self.is_in_use(&shared)).then_some(())?;
            opening.cached = Some(Cached::new(self.request(CacheRequest::File(descriptor)), descriptor));
            return Some(Verdict::Stall);
        };
        let Some(grant) = requested.get() else { return Some(Verdict::Stall) };
        let Some(file) = grant.file.as_ref().filter(|_| self.session.may_rely_on(&grant.leases)) else {
            self.descriptors.stop_caching(&shared);
            self.return_positions();
            return None;
        };
        let Opening { cached, misses, read_ahead, .. } = &mut *shared.borrow_mut();
        let position = cached.as_mut()?.position.get_or_insert_with(|| Position::new(file.position));
        let from = position.get();
        let (result, moved_to) = match asked {
            Asked::Read(ref buffers, offset) => {
                let (buffers, start) = (buffers.list(&thread)?, offset.unwrap_or(from));
                buffers.iter().all(|(address, len)| !self.touches_covered(*address..address + len)).then_some(())?;
                let len = buffers.iter().map(|(_, len)| len).sum::<u64>().min(file.len.saturating_sub(start));
                let longest = self.session.cache.borrow().blocks.capacity_bytes() / 2;
                (len <= longest && start <= file.len.max(ALWAYS_SEEKABLE)).then_some(())?;
                if !self.session.cache.borrow().blocks.has(file.lease, &(start..start + len)) {
                    return self.fetch(file, read_ahead, start..start + len, has_fetched);
                }
                self.copy_out(&thread, file, start..start + len, &buffers)?;
                *misses = misses.saturating_sub(1);
                self.meter(|meter| meter.count_cached_read(len));
                (len as i64, offset.is_none().then_some(start + len))
            }
            Asked::Seek(offset, whence) => {
                let to = [0, from, file.len].get(whence as usize)?.checked_add_signed(offset)?;
                (to <= file.len.max(ALWAYS_SEEKABLE)).then_some((to as i64, Some(to)))?
            }
            Asked::Status(address) => thread.write_words(address, &file.status).ok().map(|()| (0, None))?,
            Asked::Terminal => (-i64::from(libc::ENOTTY), None),
        };
        moved_to.is_none_or(|to| position.set(from, to)).then_some(())?;
        let cache = &self.session.cache;
        self.log.add_answer(tid, notice, || match asked {
            Asked::Read(_, offset) if result > 0 => {
                let (offset, len) = (offset.unwrap_or(from), result as u64);
                let digest = Digest::of_bytes(cache.borrow().blocks.read(file.lease, offset..offset + len).as_deref());
                Value::Read { file: file.lease, offset, len, digest }
            }
            Asked::Status(_) => Value::Filled { result, bytes: bytes_of(&file.status).into() },
            _ => Value::Filled { result, bytes: Default::default() },
        });
        self.publish_use(tid, notice, &asked, file, position);
        Some(Verdict::Answer(result))
    }

    /// Lets the stub answer this kind of call on this descriptor from now on.
    fn publish_use(
        &mut self,
        tid: Pid,
        notice: &Notice,
        asked: &Asked,
        file: &CachedFile,
        position: &mut Position,
    ) -> Option<()> {
        let cache = self.session.cache.borrow();
        let (place, status) = (bytes_of(&[cache.blocks.start_of(file.lease)?, file.len]), bytes_of(&file.status));
        let mut call =
            Call { tid, nr: notice.nr, args: [Some(notice.args[0]), None, None, None, None, None], path: None };
        let answer =
            |kind, result, output, data| Answer { kind, result, output, data, generation: Some(cache.generation()) };
        let answer = match asked {
            Asked::Read(Buffers::Many(..), _) => return None,
            Asked::Read(_, None) => answer(Kind::Read, 0, (0, 0), &place),
            Asked::Read(_, Some(_)) => answer(Kind::ReadAt, 0, (0, 0), &place),
            Asked::Seek(..) => answer(Kind::Seek, 0, (0, 0), &place),
            Asked::Status(_) if notice.nr == libc::SYS_fstat as u64 => {
                answer(Kind::Fixed, 0, (1, status.len()), &status)
            }
            Asked::Status(_) => {
                (call.path, call.args[3]) = (Some((1, vec![0])), Some(notice.args[3]));
                answer(Kind::Fixed, 0, (2, status.len()), &status)
            }
            Asked::Terminal => {
                call.args[1] = Some(notice.args[1]);
                answer(Kind::Fixed, -i64::from(libc::ENOTTY), (0, 0), &[])
            }
        };
        let table = self.in_process.table_for(notice)?;
        let guard = position.share(table)?;
        table.publish_under(guard, call, &answer);
        Some(())
    }

    /// `None` if the buffers do not take the bytes.
    fn copy_out(&self, thread: &Tracee, file: &CachedFile, bytes: Range<u64>, buffers: &[(u64, u64)]) -> Option<()> {
        if bytes.is_empty() {
            return Some(());
        }
        let bytes = self.session.cache.borrow().blocks.read(file.lease, bytes)?;
        let mut rest = bytes.as_slice();
        let piece = |&(address, len): &(u64, u64)| Some((address, rest.split_off(..rest.len().min(len as usize))?));
        thread.write_many(&buffers.iter().filter_map(piece).collect::<Vec<_>>()).then_some(())
    }

    /// Asks for missing bytes once. If they do not come, or are pushed out again, the read goes home.
    fn fetch(
        &self,
        file: &CachedFile,
        (last, ahead): &mut (Range<u64>, u64),
        bytes: Range<u64>,
        has_fetched: &mut bool,
    ) -> Option<Verdict> {
        let blocks = &mut self.session.cache.borrow_mut().blocks;
        if !std::mem::replace(has_fetched, true) {
            // The first block came with the grant.
            let goes_on = (last.start..=last.end.max(BLOCK_BYTES)).contains(&bytes.start);
            *ahead = if goes_on { (2 * *ahead).clamp(CLUSTER_BYTES, FURTHEST_AHEAD) } else { 0 };
            *last = bytes.clone();
            let wanted = match file.len {
                _ if *ahead > 0 => bytes.start..bytes.end + *ahead,
                ..=SMALL_FILE_BYTES => {
                    bytes.start / CLUSTER_BYTES * CLUSTER_BYTES..bytes.end.next_multiple_of(CLUSTER_BYTES)
                }
                // A whole block for a few bytes pays only if it is still here when it is next read.
                len if len > blocks.capacity_bytes() && bytes.end - bytes.start < BLOCK_BYTES => return None,
                _ => bytes.clone(),
            };
            last.end = wanted.end.next_multiple_of(BLOCK_BYTES);
            for numbers in blocks.expect(file.lease, Blocks::holding(&(wanted.start..wanted.end.min(file.len)))) {
                self.session.tell_cache(self.handle.epoch, FromCache::Fetch(file.lease, numbers));
            }
        }
        blocks.is_any_coming(file.lease, Blocks::holding(&bytes)).then_some(Verdict::Stall)
    }
}
