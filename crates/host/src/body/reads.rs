//! Reads, seeks and `fstat` of lent files. Whatever is unusual, errors included, is left to home.

use std::ops::Range;

use roam_abi::cpu::{USER_END, words_of};
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::fscache::{BLOCK_BYTES, CacheRequest, CachedFile, FromCache};

use super::descriptors::Opening;
use super::{Body, Posture};
use crate::borrowed::{self, Blocks, CAPACITY_BYTES};

const LONGEST_READ: u64 = CAPACITY_BYTES / 2;
/// Every file system allows positions up to here.
const ALWAYS_SEEKABLE: u64 = i32::MAX as u64;
/// A miss in a file that is this small fetches the blocks around it too, as they are likely to be read some time.
const SMALL_FILE_BYTES: u64 = 16 << 20;
const CLUSTER_BYTES: u64 = 8 * BLOCK_BYTES;
const FURTHEST_AHEAD: u64 = 1 << 20;

/// A call that waits for a grant or for blocks. A signal or a move takes the thread out of it as if it had not begun.
pub(super) struct Stall {
    notice: Notice,
    news: u64,
    has_fetched: bool,
}

pub(super) enum Verdict {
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
    pub(super) fn next_stalled(&mut self) -> Option<(Pid, Notice)> {
        let news = self.session.borrowed.borrow().news;
        self.threads.iter_mut().find_map(|(tid, thread)| {
            thread.stall.take_if(|stall| thread.posture != Posture::Notified(stall.notice.id));
            thread.stall.as_ref().filter(|stall| stall.news != news).map(|stall| (*tid, stall.notice))
        })
    }

    pub(super) fn try_lent_file(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<Verdict> {
        let stall = self.thread(tid)?.stall.take().filter(|stall| stall.notice.id == notice.id);
        let mut has_fetched = stall.as_ref().is_some_and(|stall| stall.has_fetched);
        match self.use_loan(tid, &notice, &mut has_fetched).unwrap_or(Verdict::Forward) {
            Verdict::Answer(result) if stall.is_some() => Ok(Verdict::LateAnswer(result)),
            Verdict::Stall => {
                self.session.borrowed.borrow_mut().ring_at_news(&self.berth.wakeup);
                let news = self.session.borrowed.borrow().news;
                self.thread(tid)?.stall = Some(Stall { notice, news, has_fetched });
                Ok(Verdict::Stall)
            }
            verdict => Ok(verdict),
        }
    }

    fn use_loan(&mut self, tid: Pid, notice: &Notice, has_fetched: &mut bool) -> Option<Verdict> {
        let (thread, descriptor) = (self.threads.get(&tid)?.tracee().clone(), notice.args[0] as i32);
        let asked = Asked::of(notice.nr, notice.args, &thread).filter(|_| self.is_own_thread(tid))?;
        let is_at_offset = matches!(asked, Asked::Read(_, Some(_)));
        let shared =
            if is_at_offset { self.descriptors.get_or_add(descriptor) } else { self.descriptors.get(descriptor) }?;
        (is_at_offset || shared.borrow().is_unshared).then_some(())?;
        let Some(loan) = shared.borrow().loan.clone() else {
            let mut opening = shared.borrow_mut();
            opening.misses = opening.misses.wrapping_add(1);
            (borrowed::is_due(opening.misses) && !self.is_being_upset() && !self.is_in_use(&shared)).then_some(())?;
            opening.loan = Some(self.request(tid, CacheRequest::File(descriptor)));
            return Some(Verdict::Stall);
        };
        let Some(grant) = loan.get() else { return Some(Verdict::Stall) };
        let Some(file) = grant.file.as_ref().filter(|_| self.session.may_rely_on(&grant.leases)) else {
            self.return_positions();
            shared.borrow_mut().end_loan();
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
                self.meter(|meter| meter.count_lent_read(len));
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
        let (borrowed, mut pieces, mut from) = (self.session.borrowed.borrow(), Vec::new(), bytes.start);
        for &(mut address, len) in buffers {
            let to = bytes.end.min(from + len);
            let Some(blocks) = borrowed.blocks.get(file.lease, from..to) else { return Some(false) };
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
        let blocks = &mut self.session.borrowed.borrow_mut().blocks;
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
                self.session.borrow(self.berth.epoch, FromCache::Fetch(file.lease, numbers));
            }
        }
        blocks.is_any_coming(file.lease, Blocks::holding(&bytes)).then_some(Verdict::Stall)
    }
}
