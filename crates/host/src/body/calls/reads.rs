//! Reads, seeks and `fstat` of cached files. Whatever is unusual, errors included, is left to home.

use roam_protocol::replay::{Digest, Value};
use std::ops::Range;

use roam_abi::cpu::{USER_END, bytes_of, words_of};
use roam_abi::table::exact::{Buffers, FileCall};
use roam_image::memory::overlaps;
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::fscache::{BLOCK_BYTES, CacheRequest, CachedFile, FromCache};
use roam_stub::answer::Kind;

use super::asking::{Habit, LONG_READ_BYTES, Use, Wish};
use super::chunks::Chunked;
use super::descriptors::{Cached, Opening, Position};
use crate::body::Body;
use crate::body::in_process::{Answer, Call};
use crate::body::thread::State;
use crate::fscache::Blocks;

/// Every file system allows positions up to here.
const ALWAYS_SEEKABLE: u64 = i32::MAX as u64;
/// A miss in a file that is this small fetches the blocks around it too, as they are likely to be read some time.
const SMALL_FILE_BYTES: u64 = 16 << 20;
const CLUSTER_BYTES: u64 = 8 * BLOCK_BYTES;
const FURTHEST_AHEAD: u64 = 1 << 20;
/// Linux cuts a read short here.
const LONGEST_READ_BYTES: u64 = 0x7fff_f000;
const MOST_SETBACKS: u32 = 8;

/// A call that waits for a grant or for blocks. A signal or a move takes the thread out of it as if it had not begun.
pub struct Stall {
    notice: Notice,
    news: u64,
    progress: Box<Progress>,
}

#[derive(Default)]
struct Progress {
    has_fetched: bool,
    chunked: Chunked,
    /// How many grants it has found refused or revoked, and what it asks for next.
    setbacks: u32,
    wish: Option<Wish>,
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

pub fn file_call(notice: &Notice, thread: &Tracee) -> Option<FileCall> {
    FileCall::of(notice.nr, &notice.args, |path| thread.read(path, 1).is_ok_and(|path| path == [0]))
}

/// A read is looked at again after its bytes have been copied, so one that would overwrite its own vectors is left to home.
fn list_buffers(buffers: Buffers, thread: &Tracee) -> Option<Vec<(u64, u64)>> {
    let (list, vectors) = match buffers {
        Buffers::One(address, len) => (vec![(address, len)], 0..0),
        Buffers::Many(address, count) => {
            let vectors = thread.read(address, count as usize * 16).ok()?;
            let mut words = words_of(&vectors);
            (std::iter::from_fn(|| words.next().zip(words.next())).collect(), address..address + vectors.len() as u64)
        }
    };
    let is_plain = |&(address, len): &(u64, u64)| {
        len < USER_END && address < USER_END - len && !overlaps(&(address..address + len), &vectors)
    };
    list.iter().all(is_plain).then_some(list)
}

impl Body {
    /// A stalled call for which something may have come.
    pub fn next_stalled(&self) -> Option<(Pid, Notice)> {
        let news = self.cache_news();
        self.threads.iter().find_map(|(tid, thread)| match &thread.state {
            State::Stalled(stall) if stall.news != news => Some((*tid, stall.notice)),
            _ => None,
        })
    }

    fn cache_news(&self) -> u64 {
        self.session.cache.borrow().news + self.session.inputs.news()
    }

    pub async fn try_cached_file(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<Verdict> {
        let stall = match std::mem::replace(&mut self.thread(tid)?.state, State::Notified(notice.id)) {
            State::Stalled(stall) => Some(stall),
            _ => None,
        };
        let (is_late, mut progress) = (stall.is_some(), stall.map(|stall| *stall.progress).unwrap_or_default());
        let thread = self.tracee(tid)?;
        let verdict = loop {
            let verdict = self.use_cached_file(tid, &notice, &mut progress);
            if !self.copy_chunks(&thread, &mut progress.chunked).await {
                break verdict.unwrap_or(Verdict::Forward);
            }
        };
        match verdict {
            Verdict::Answer(result) => self.follow_draft(&thread, &notice, Some(result)),
            Verdict::Forward => self.follow_draft(&thread, &notice, None),
            _ => None,
        };
        match verdict {
            Verdict::Answer(result) if is_late => Ok(Verdict::LateAnswer(result)),
            Verdict::Stall => self.stall_with(tid, notice, progress).map(|()| Verdict::Stall),
            verdict => Ok(verdict),
        }
    }

    /// The call is looked at again when the cache has news.
    pub fn stall(&mut self, tid: Pid, notice: Notice, has_fetched: bool) -> anyhow::Result<()> {
        self.stall_with(tid, notice, Progress { has_fetched, ..Progress::default() })
    }

    fn stall_with(&mut self, tid: Pid, notice: Notice, progress: Progress) -> anyhow::Result<()> {
        self.session.cache.borrow_mut().wake_at_news(&self.handle.wakeup);
        self.session.inputs.wake_at_news(&self.handle.wakeup);
        let news = self.cache_news();
        self.thread(tid)?.state = State::Stalled(Stall { notice, news, progress: progress.into() });
        Ok(())
    }

    fn use_cached_file(&mut self, tid: Pid, notice: &Notice, progress: &mut Progress) -> Option<Verdict> {
        let (thread, descriptor) = (self.threads.get(&tid)?.tracee().clone(), notice.args[0] as i32);
        let asked = file_call(notice, &thread).filter(|_| self.is_own_thread(tid))?;
        (!self.log.is_on() || !matches!(asked, FileCall::Read(Buffers::Many(..), _))).then_some(())?;
        let is_at_offset = matches!(asked, FileCall::Read(_, Some(_)));
        let usage = match asked {
            FileCall::Read(Buffers::One(_, LONG_READ_BYTES..), _) => Use::LongRead,
            FileCall::Read(..) => Use::Read,
            _ => Use::Other,
        };
        // Its lease matters only once they are here.
        if progress.chunked.is_coming() {
            return Some(Verdict::Stall);
        }
        let shared =
            if is_at_offset { self.descriptors.get_or_add(descriptor) } else { self.descriptors.get(descriptor) }?;
        (is_at_offset || shared.borrow().is_unshared).then_some(())?;
        let Some(requested) = shared.borrow().cached.as_ref().map(|cached| cached.requested.clone()) else {
            let mut opening = shared.borrow_mut();
            let wish = progress.wish.take().or_else(|| opening.miss(usage))?;
            (!self.is_table_changing() && !self.is_in_use(&shared) && self.has_deputy_caught_up()).then_some(())?;
            let requested = match wish {
                Wish::Lease => self.request(CacheRequest::File(descriptor)),
                // A replay could not read the file again.
                Wish::Loan if self.session.is_logged => return None,
                Wish::Loan => self.request_loan(&mut opening, descriptor),
            };
            opening.note_request(wish);
            opening.cached = Some(Cached::new(requested, descriptor));
            return Some(Verdict::Stall);
        };
        let Some(grant) = requested.get() else { return Some(Verdict::Stall) };
        // A read whose lease stood as its bytes began to be copied counts as made then. To make it again could give fewer.
        let (is_leased, is_made) =
            (self.session.may_rely_on(&grant.leases), matches!(progress.chunked, Chunked::Copied(_)));
        let Some(file) = grant.file.as_ref().filter(|_| is_leased || is_made) else {
            self.descriptors.stop_caching(&shared);
            self.return_positions();
            progress.setbacks += 1;
            progress.wish = shared.borrow().habit.after(grant, usage).filter(|_| progress.setbacks < MOST_SETBACKS);
            return progress.wish.and_then(|_| self.use_cached_file(tid, notice, progress));
        };
        self.note_reliance(&grant.leases);
        let is_loan = file.lease.is_loan();
        (!is_loan || matches!(asked, FileCall::Read(..) | FileCall::Seek(_, libc::SEEK_SET | libc::SEEK_CUR)))
            .then_some(())?;
        let Opening { cached, misses, habit, .. } = &mut *shared.borrow_mut();
        // The reads that went home before a loan are taken to have been in order.
        if is_loan && cached.as_ref()?.position.is_none() && !is_at_offset {
            habit.last = file.position..file.position;
        }
        let position = cached.as_mut()?.position.get_or_insert_with(|| Position::new(file.position));
        let from = position.get();
        let (result, moved_to) = match asked {
            FileCall::Read(buffers, offset) => {
                let (buffers, start) = (list_buffers(buffers, &thread)?, offset.unwrap_or(from));
                buffers.iter().all(|(address, len)| !self.touches_covered(*address..address + len)).then_some(())?;
                let len = buffers.iter().map(|(_, len)| len).sum::<u64>().min(file.len.saturating_sub(start));
                let len = len.min(LONGEST_READ_BYTES);
                let bytes = (start <= file.len.max(ALWAYS_SEEKABLE)).then(|| start..start + len)?;
                if !matches!(&progress.chunked, Chunked::Copied(extent) if *extent == (file.lease.contents(), bytes.clone()))
                {
                    if !self.session.cache.borrow().blocks.has(file.lease, &bytes) {
                        return self.fetch(file, habit, (bytes, &buffers), progress);
                    }
                    self.copy_out(&thread, file, bytes, &buffers)?;
                }
                *misses = misses.saturating_sub((!is_loan).into());
                habit.count_read(len);
                self.meter(|meter| meter.count_cached_read(len));
                (len as i64, offset.is_none().then_some(start + len))
            }
            FileCall::Seek(offset, whence) => {
                let to = [0, from, file.len].get(whence as usize)?.checked_add_signed(offset)?;
                (to <= file.len.max(ALWAYS_SEEKABLE)).then_some((to as i64, Some(to)))?
            }
            FileCall::Status(_) if self.may_be_rewound() => return None,
            FileCall::Status(address) => thread.write_words(address, &file.status).ok().map(|()| (0, None))?,
            FileCall::Terminal => (-i64::from(libc::ENOTTY), None),
        };
        moved_to.is_none_or(|to| position.set(from, to)).then_some(())?;
        let cache = &self.session.cache;
        self.log.add_answer(tid, notice, || match asked {
            FileCall::Read(_, offset) if result > 0 => {
                let (offset, len) = (offset.unwrap_or(from), result as u64);
                let digest = Digest::of_bytes(cache.borrow().blocks.read(file.lease, offset..offset + len).as_deref());
                Value::Read { file: file.lease, offset, len, digest }
            }
            FileCall::Status(_) => Value::Filled { result, bytes: bytes_of(&file.status).into() },
            _ => Value::Filled { result, bytes: Default::default() },
        });
        if is_leased && !is_loan && !grant.leases.iter().any(|lease| lease.is_rehearsed()) {
            self.publish_use(tid, notice, &asked, file, position);
        }
        Some(Verdict::Answer(result))
    }

    /// Lets the stub answer this kind of call on this descriptor from now on.
    fn publish_use(
        &mut self,
        tid: Pid,
        notice: &Notice,
        asked: &FileCall,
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
            FileCall::Read(Buffers::Many(..), _) => return None,
            // A thread that loses a race for the position has filled its buffer already, perhaps past what its call returns.
            FileCall::Read(_, None) | FileCall::Seek(..) if self.threads.len() > 1 => return None,
            FileCall::Read(_, None) => answer(Kind::Read, 0, (0, 0), &place),
            FileCall::Read(_, Some(_)) => answer(Kind::ReadAt, 0, (0, 0), &place),
            FileCall::Seek(..) => answer(Kind::Seek, 0, (0, 0), &place),
            FileCall::Status(_) if notice.nr == libc::SYS_fstat as u64 => {
                answer(Kind::Fixed, 0, (1, status.len()), &status)
            }
            FileCall::Status(_) => {
                (call.path, call.args[3]) = (Some((1, vec![0])), Some(notice.args[3]));
                answer(Kind::Fixed, 0, (2, status.len()), &status)
            }
            FileCall::Terminal => {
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

    /// Asks for missing bytes once, as chunks or as blocks. If they do not come, or are pushed out again, the read goes home.
    fn fetch(
        &self,
        file: &CachedFile,
        Habit { last, ahead, .. }: &mut Habit,
        (bytes, buffers): (Range<u64>, &[(u64, u64)]),
        progress: &mut Progress,
    ) -> Option<Verdict> {
        (!file.lease.is_rehearsed()).then_some(())?;
        let (inputs, len) = (&self.session.inputs, bytes.end - bytes.start);
        if !progress.has_fetched {
            // The first block came with the grant.
            let goes_on = (last.start..=last.end.max(BLOCK_BYTES)).contains(&bytes.start);
            *ahead = if goes_on { (2 * *ahead).clamp(CLUSTER_BYTES, FURTHEST_AHEAD) } else { 0 };
            *last = bytes.clone();
            let wanted = match file.len {
                _ if goes_on => bytes.start..bytes.end + *ahead,
                ..=SMALL_FILE_BYTES => {
                    bytes.start / CLUSTER_BYTES * CLUSTER_BYTES..bytes.end.next_multiple_of(CLUSTER_BYTES)
                }
                _ => bytes.clone(),
            };
            let wanted = wanted.start..wanted.end.min(file.len);
            let is_chunked = inputs.knows(file, bytes.start) || inputs.note_miss(file, &wanted, goes_on);
            if is_chunked && self.await_chunks(file, &bytes, buffers, &mut progress.chunked).is_some() {
                return Some(Verdict::Stall);
            }
            let blocks = &mut self.session.cache.borrow_mut().blocks;
            // A whole block for a few bytes pays only if it is still here when it is next read.
            let pays = goes_on || len >= BLOCK_BYTES || file.len <= SMALL_FILE_BYTES.max(blocks.capacity_bytes());
            (pays && !file.lease.is_loan() && len <= blocks.longest_read_bytes()).then_some(())?;
            (progress.has_fetched, last.end) = (true, wanted.end.next_multiple_of(BLOCK_BYTES));
            for numbers in blocks.expect(file.lease, Blocks::holding(&wanted)) {
                self.session.tell_cache(self.handle.epoch, FromCache::Fetch(file.lease, numbers));
            }
        }
        self.session.cache.borrow().blocks.is_any_coming(file.lease, Blocks::holding(&bytes)).then_some(Verdict::Stall)
    }
}
