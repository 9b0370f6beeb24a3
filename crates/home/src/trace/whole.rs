//! The rest of a shielded call that a SIGCONT has cut short (journal/cause-bare-sigcont.md).
//!
//! That signal wakes every traced thread, whatever its mask. These calls then return what they have, and their result does not
//! show that they were woken. The trap that follows does, so only after that is one taken up again.

// The calls keep the names that the C library gives them.
#![allow(non_upper_case_globals)]

use std::mem::offset_of;
use std::os::fd::{AsFd, OwnedFd};

use libc::{SYS_copy_file_range, SYS_io_getevents, SYS_io_uring_enter, SYS_sendfile};
use libc::{SYS_recvfrom, SYS_recvmmsg, SYS_recvmsg};
use roam_abi::cpu::{PAGE, Registers, bytes_of};
use roam_os::sockets::has_peek_offset;
use roam_os::tracee::Tracee;
use rustix::net::{AddressFamily, sockopt};

use super::control::received_descriptors;
use super::spare_memory::Borrowed;
use super::transfer::Transfer;

const SYS_io_pgetevents: i64 = 333;
const EVENT_BYTES: u64 = 32;

/// The words of a `msghdr`.
type Header = [u64; 7];
/// From here on, a receipt writes to its header.
const OUTCOME: u64 = offset_of!(libc::msghdr, msg_controllen) as u64;

/// A shielded call as it was entered.
#[derive(Clone, Copy, Debug)]
pub struct WholeCall {
    nr: i64,
    args: [u64; 6],
    /// What the call itself is going to change: the room of its control buffer, or the bytes that its source has left.
    room: u64,
}

impl WholeCall {
    pub fn entered(thread: &Tracee, nr: u64, args: [u64; 6]) -> Self {
        let room = match nr as i64 {
            SYS_recvmsg => thread.read_words(args[1].wrapping_add(OUTCOME)).map_or(0, |[room]| room),
            SYS_copy_file_range => {
                let [offset] = thread.read_words(args[1]).unwrap_or([u64::MAX]);
                Transfer::new(thread, libc::SYS_pread64 as u64, [args[0], 0, 0, offset, 0, 0]).bytes_ahead()
            }
            _ => 0,
        };
        Self { nr: nr as i64, args, room }
    }

    /// Whether a SIGCONT has stopped the thread as it left this call.
    pub fn has_met_sigcont(&self, thread: &Tracee, registers: &Registers) -> bool {
        (registers.orig_rax, registers.args()) == (self.nr as u64, self.args) && thread.has_trapped_for_sigcont()
    }

    /// Whether the call, left alone, would have gone on after this count.
    pub fn is_short(&self, thread: &Tracee, done: u64) -> bool {
        let Self { nr, args, .. } = *self;
        match nr {
            // Its count is of what it has submitted. A wait that is over already ends again at once.
            SYS_io_uring_enter => done == u64::from(args[1] as u32),
            SYS_io_getevents | SYS_io_pgetevents => done < args[1],
            SYS_recvmmsg => {
                let has_time = !thread.read_words(args[4]).is_ok_and(|left| left == [0, 0]);
                done < u64::from(args[2] as u32) && args[3] as i32 & libc::MSG_WAITFORONE == 0 && has_time
            }
            SYS_recvfrom | SYS_recvmsg => self.awaits_more_bytes(thread, done),
            SYS_copy_file_range | SYS_sendfile => self.transfer(thread).rest(done).is_some(),
            _ => false,
        }
    }

    fn transfer<'a>(&self, thread: &'a Tracee) -> Transfer<'a> {
        let mut transfer = Transfer { thread, nr: self.nr, args: self.args };
        match self.nr {
            SYS_copy_file_range => transfer.args[4] = self.args[4].min(self.room),
            // Its buffers are laid out alike.
            SYS_recvmsg => transfer.nr = libc::SYS_sendmsg,
            _ => {}
        }
        transfer
    }

    fn receipt_flags(&self) -> i32 {
        match self.nr {
            SYS_recvfrom => self.args[3] as i32,
            SYS_recvmsg => self.args[2] as i32,
            _ => 0,
        }
    }

    /// Its socket, if the call is a peek.
    fn peeked_socket(&self, thread: &Tracee) -> Option<OwnedFd> {
        (self.receipt_flags() & libc::MSG_PEEK != 0).then(|| self.transfer(thread).socket())?
    }

    /// Whether it has taken nothing, so that its rest is the whole call once more.
    pub fn begins_again(&self, thread: &Tracee) -> bool {
        self.peeked_socket(thread).is_some_and(|socket| !has_peek_offset(socket.as_fd()))
    }

    /// Bytes that come with descriptors end a receipt, and on a Unix socket any bytes end a peek.
    fn awaits_more_bytes(&self, thread: &Tracee, done: u64) -> bool {
        let flags = (self.receipt_flags() & !libc::MSG_PEEK) as u64;
        let as_plain = Transfer { thread, nr: SYS_recvfrom, args: [self.args[0], 0, done + 1, flags, 0, 0] };
        self.transfer(thread).rest(done).is_some()
            && as_plain.is_short(done)
            && self.peeked_socket(thread).is_none_or(|socket| sockopt::socket_domain(socket) != Ok(AddressFamily::UNIX))
            && (self.nr == SYS_recvfrom || received_descriptors(thread, self.nr as u64, &self.args, done).is_empty())
    }

    /// The arguments that do what is left. What has to be changed in the program's memory is `borrowed` until the call ends.
    /// What is `provisional` is to be given back only if no more comes.
    pub fn rest(
        &self,
        thread: &Tracee,
        done: u64,
        borrowed: &mut Borrowed,
        provisional: &mut Borrowed,
    ) -> Option<[u64; 6]> {
        let mut args = self.args;
        match self.nr {
            SYS_io_uring_enter => args[1] = 0,
            SYS_io_getevents | SYS_io_pgetevents => {
                (args[1], args[2], args[3]) = (args[1] - done, args[2] - done, args[3] + done * EVENT_BYTES)
            }
            SYS_recvmmsg => {
                // It has left the interruption on its socket, as an error for the next call.
                let _ = sockopt::socket_error(self.transfer(thread).socket()?);
                args[1] += done * size_of::<libc::mmsghdr>() as u64;
                args[2] = u64::from(args[2] as u32).checked_sub(done)?;
            }
            SYS_recvmsg => self.shorten_header(thread, done, borrowed, provisional)?,
            _ => args = self.transfer(thread).rest(done)?.args,
        }
        Some(args)
    }

    /// The sender's name has come with the first bytes, and the control messages are those of the last.
    fn shorten_header(
        &self,
        thread: &Tracee,
        done: u64,
        borrowed: &mut Borrowed,
        provisional: &mut Borrowed,
    ) -> Option<()> {
        let header = self.args[1];
        let [_, name_len, vectors, count, control, used, _]: Header = thread.read_words(header).ok()?;
        let [vectors, count] = self.transfer(thread).skip_vectors([vectors, count], done, borrowed)?;
        borrowed.replace(thread, header, &bytes_of(&[0, name_len, vectors, count]))?;
        if used > 0 {
            provisional.replace(thread, control, &vec![0; used.min(PAGE) as usize])?;
        }
        provisional.replace(thread, header + OUTCOME, &bytes_of(&[self.room, 0]))
    }
}
