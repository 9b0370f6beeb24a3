//! The descriptors in the control buffer of a message.

use std::mem::offset_of;

use libc::{cmsghdr, msghdr};
use roam_os::tracee::Tracee;

const LENGTH: u64 = offset_of!(msghdr, msg_controllen) as u64;
const HEADER: u64 = size_of::<cmsghdr>() as u64;
/// The level and the type of a message with descriptors, of which it has 253 at most.
const RIGHTS: u64 = (libc::SCM_RIGHTS as u64) << 32 | libc::SOL_SOCKET as u64;
const MOST_RIGHTS_BYTES: u64 = 253 * 4;

/// The descriptors that a `recvmsg` or `recvmmsg` has brought, which has returned `result`.
pub fn received_descriptors(thread: &Tracee, nr: u64, args: &[u64; 6], result: u64) -> Vec<i32> {
    descriptors_in(thread, args[1], if nr == libc::SYS_recvmmsg as u64 { result } else { 1 })
}

/// Those of so many messages, whose headers begin at this address.
pub fn descriptors_in(thread: &Tracee, headers: u64, count: u64) -> Vec<i32> {
    let mut descriptors = Vec::new();
    for index in 0..count {
        let header = headers.wrapping_add(index * size_of::<libc::mmsghdr>() as u64);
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
