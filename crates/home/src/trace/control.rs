//! The control buffer of a `recvmsg`: the descriptors in it, and its room in a call that waits for all its bytes.
//!
//! The kernel replaces the buffer's room by what it has used of it, even if the call was cut short. The rest of the call needs
//! the room, and the program must see what was used if no more comes. A call without a buffer still has flags to report.

use std::mem::offset_of;
use std::os::fd::{AsFd, OwnedFd};

use libc::{cmsghdr, msghdr};
use roam_os::sockets;
use roam_os::tracee::Tracee;

const LENGTH: u64 = offset_of!(msghdr, msg_controllen) as u64;
const HEADER: u64 = size_of::<cmsghdr>() as u64;
/// The level and the type of a message with descriptors, of which it has 253 at most.
const RIGHTS: u64 = (libc::SCM_RIGHTS as u64) << 32 | libc::SOL_SOCKET as u64;
const MOST_RIGHTS_BYTES: u64 = 253 * 4;
/// The length and the flags, which the kernel writes.
pub const OUTCOME: std::ops::Range<u64> = LENGTH..offset_of!(msghdr, msg_flags) as u64 + 4;

pub struct Control<'a> {
    thread: &'a Tracee,
    header: u64,
    /// Zero if there is no buffer.
    pub start: u64,
    /// The room before the call, and what has been used after it.
    pub len: u64,
    flags: i32,
}

impl<'a> Control<'a> {
    pub fn of(thread: &'a Tracee, nr: u64, args: &[u64; 6]) -> Option<Self> {
        (nr == libc::SYS_recvmsg as u64 && args[2] as i32 & libc::MSG_WAITALL != 0).then_some(())?;
        let [_, _, _, _, start, len, flags] = thread.read_words(args[1]).ok()?;
        Some(Self { thread, header: args[1], start, len, flags: flags as i32 })
    }

    pub fn set_len(&self, len: u64) {
        self.thread.write_some(self.header + LENGTH, &len.to_ne_bytes());
    }

    /// For a call that has returned. Descriptors end it, even if there was no room for them.
    pub fn has_ended_call(&self, socket: &OwnedFd) -> bool {
        let is_truncated = self.flags & libc::MSG_CTRUNC != 0;
        if self.start == 0 {
            return is_truncated && sockets::passes_only_descriptors(socket.as_fd());
        }
        let mut at = 0;
        while at < self.len {
            match self.thread.read_words(self.start.wrapping_add(at)) {
                Ok([len, kind]) if kind != RIGHTS && (HEADER..=self.len).contains(&len) => {
                    at += len.next_multiple_of(8)
                }
                _ => return true,
            }
        }
        is_truncated
    }

    /// Lays out at `room` a header for the rest of the call, which has this one buffer left to fill.
    pub fn copy_header(&self, room: u64, start: u64, len: u64) -> Option<()> {
        let vector = room + size_of::<msghdr>() as u64;
        self.thread.write_words(room, &[0, 0, vector, 1, self.start, self.len, 0, start, len]).ok()
    }
}

/// The descriptors that a `recvmsg` or `recvmmsg` has brought, which has returned `result`.
pub fn received_descriptors(thread: &Tracee, nr: u64, args: &[u64; 6], result: u64) -> Vec<i32> {
    let mut descriptors = Vec::new();
    for index in 0..if nr == libc::SYS_recvmmsg as u64 { result } else { 1 } {
        let header = args[1].wrapping_add(index * size_of::<libc::mmsghdr>() as u64);
        let [.., start, used] = thread.read_words::<6>(header).unwrap_or_default();
        let mut at = 0;
        while at < used
            && let Ok([len, kind]) = thread.read_words(start.wrapping_add(at))
            && (HEADER..=used - at).contains(&len)
        {
            if kind == RIGHTS {
                let numbers = thread
                    .read(start + at + HEADER, (len - HEADER).min(MOST_RIGHTS_BYTES) as usize)
                    .unwrap_or_default();
                descriptors.extend(numbers.as_chunks().0.iter().map(|number| i32::from_ne_bytes(*number)));
            }
            at = at.saturating_add(len).saturating_add(7) & !7;
        }
    }
    descriptors
}

/// Whether the `msghdr` with which these bytes begin has room for control messages.
pub fn has_room(header: &[u8]) -> bool {
    header.get(LENGTH as usize..).is_some_and(|rest| !rest.starts_with(&[0; 8]))
}

/// Whether a call that a thread is entering may bring it descriptors that others have opened.
pub fn may_receive_descriptors(thread: &Tracee, nr: u64, args: &[u64; 6]) -> bool {
    match nr as i64 {
        libc::SYS_recvmsg => !thread.read_words(args[1].wrapping_add(LENGTH)).is_ok_and(|[room]| room == 0),
        libc::SYS_recvmmsg | libc::SYS_pidfd_getfd => true,
        _ => false,
    }
}
