//! Opens for reading that the leased view answers, and the calls on their descriptors. A file's contents are left to `reads`.

use std::rc::Rc;

use libc::*;
use roam_abi::table::exact::{DescriptorCall, FileCall, LARGE_FILE, PlainOpen};
use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::deferred::Deferred;
use roam_protocol::fscache::LONGEST_PATH;

use crate::body::Body;
use crate::body::calls::descriptors::Cached;
use crate::body::calls::reads::{Verdict, file_call};
use crate::body::calls::view::Lookup;
use crate::fscache::ViewFile;

pub struct Opened {
    pub file: Rc<ViewFile>,
    flags: i32,
    /// Of a folder: how much of its listing has been read, and the position after that if home has yet to be told.
    listed_bytes: usize,
    new_position: Option<u64>,
}

impl Opened {
    pub fn take_new_position(&mut self) -> Option<u64> {
        self.new_position.take()
    }

    /// As `getdents64` does.
    fn list(&mut self, thread: &Tracee, address: u64, room: usize) -> Option<i64> {
        let (rest, mut len, mut position) = (&self.file.listing.as_ref()?[self.listed_bytes..], 0, None);
        while let Some((next, bytes)) = first_record(&rest[len..]).filter(|(_, bytes)| len + bytes <= room) {
            (position, len) = (Some(next), len + bytes);
        }
        if !rest.is_empty() {
            let position = position?;
            thread.write(address, &rest[..len]).ok()?;
            (self.new_position, self.listed_bytes) = (Some(position), self.listed_bytes + len);
        }
        Some(len as i64)
    }

    fn tell_status(&self, thread: &Tracee, address: u64) -> Option<i64> {
        thread.write_words(address, &self.file.grant.get()?.file.as_ref()?.status).ok().map(|()| 0)
    }
}

/// The position that follows a `linux_dirent64`, and its length.
fn first_record(listing: &[u8]) -> Option<(u64, usize)> {
    let position = u64::from_ne_bytes(*listing.get(8..)?.first_chunk()?);
    let len = usize::from(u16::from_ne_bytes(*listing.get(16..)?.first_chunk()?));
    (1..=listing.len()).contains(&len).then_some((position, len))
}

impl Body {
    /// For a call of the deputy's that would otherwise go home.
    pub fn try_deferring(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<Verdict> {
        let (open, is_action) = (PlainOpen::of(notice.nr, &notice.args), notice.nr == SYS_rt_sigaction as u64);
        let is_opened = self.deferring.opened.contains_key(&(notice.args[0] as i32));
        if !(open.is_some() || is_action || is_opened) || !self.may_defer() {
            return Ok(Verdict::Forward);
        }
        match open {
            Some(open) => self.defer_open(tid, notice, open),
            None if is_action => self.tell_action(tid, notice),
            None => Ok(self.use_opened(tid, notice)?.map_or(Verdict::Forward, Verdict::Answer)),
        }
    }

    fn defer_open(&mut self, tid: Pid, notice: &Notice, open: PlainOpen) -> anyhow::Result<Verdict> {
        let PlainOpen { folder, path: address, flags } = open;
        // With patches, a process looks at other files without the runner's knowledge.
        let Some(descriptor) = self.deferring.numbers.lowest_free().filter(|_| !self.session.patches_libc) else {
            return Ok(Verdict::Forward);
        };
        let mut bytes = [0; LONGEST_PATH + 1];
        let len = self.tracee(tid)?.read_some(address, &mut bytes);
        let path = std::ffi::CStr::from_bytes_until_nul(&bytes[..len]).map(|path| path.to_bytes());
        let Some(path) = path.ok().filter(|path| folder == AT_FDCWD || path.starts_with(b"/")) else {
            return Ok(Verdict::Forward);
        };
        let wants_folder = flags & O_DIRECTORY != 0;
        let file = match self.open_in_view(tid, notice, path, true) {
            Lookup::Known(_) if !self.renew_room() => return self.stall(tid, *notice, false).map(|()| Verdict::Stall),
            // The keeper has opened such a folder with `O_DIRECTORY`, which `F_GETFL` shows.
            Lookup::Known(Ok(file)) if file.held.is_rehearsed() && wants_folder != file.listing.is_some() => {
                return Ok(Verdict::Forward);
            }
            Lookup::Known(Ok(file)) if !wants_folder || file.listing.is_some() => file,
            // ENOTDIR would come before the other errors.
            Lookup::Known(Err(result)) if !wants_folder || result == -i64::from(ENOENT) => {
                return Ok(Verdict::Answer(result));
            }
            Lookup::Stalled => return Ok(Verdict::Stall),
            _ => return Ok(Verdict::Forward),
        };
        self.begin_unseen(descriptor);
        self.defer(Deferred::Open { descriptor, file: file.held, flags })?;
        self.deferring.numbers.open(descriptor);
        self.descriptors.forget(descriptor);
        if file.listing.is_none()
            && let Some(opening) = self.descriptors.add_unshared(descriptor)
        {
            opening.borrow_mut().cached = Some(Cached::new(file.grant.clone(), descriptor));
        }
        self.deferring.opened.insert(descriptor, Opened { file, flags, listed_bytes: 0, new_position: None });
        Ok(Verdict::Answer(descriptor.into()))
    }

    fn use_opened(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<Option<i64>> {
        let (thread, descriptor) = (self.tracee(tid)?, notice.args[0] as i32);
        let call = DescriptorCall::of(notice.nr, &notice.args);
        if matches!(call, Some(DescriptorCall::Close)) {
            self.count_close();
        }
        let is_unsent = self.deferring.unsent_open() == Some(descriptor);
        let Some(opened) = self.deferring.opened.get_mut(&descriptor) else { return Ok(None) };
        let is_leased = opened.file.grant.get().is_some_and(|grant| self.session.may_rely_on(&grant.leases));
        Ok(match call {
            Some(DescriptorCall::Close) if is_unsent => {
                self.end_unseen();
                self.deferring.opened.remove(&descriptor);
                self.deferring.numbers.close(descriptor);
                self.descriptors.forget(descriptor);
                self.defer(Deferred::Close { descriptor })?;
                Some(0)
            }
            Some(DescriptorCall::GetCloseOnExec) => Some((opened.flags & O_CLOEXEC != 0).into()),
            Some(DescriptorCall::GetFlags) => Some((opened.flags & !(O_CLOEXEC | O_NOCTTY) | LARGE_FILE).into()),
            Some(DescriptorCall::SetCloseOnExec(is_set)) if is_unsent => {
                opened.flags = opened.flags & !O_CLOEXEC | if is_set { O_CLOEXEC } else { 0 };
                self.defer(Deferred::CloseOnExec { descriptor, is_set })?;
                Some(0)
            }
            _ if !is_leased => None,
            Some(DescriptorCall::List { address, room }) => {
                let result = opened.list(&thread, address, room);
                self.begin_queue()?;
                result
            }
            _ => match file_call(notice, &thread) {
                Some(FileCall::Status(address)) => opened.tell_status(&thread, address),
                _ => None,
            },
        })
    }
}
