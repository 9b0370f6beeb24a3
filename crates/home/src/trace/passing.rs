//! Giving a process files that the keeper has open, through a pair of sockets that it has only meanwhile.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;

use libc::*;
use roam_abi::cpu::PAGE;
use roam_image::script::{attempt_at, is_error};
use roam_os::task::borrow_descriptor;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::deferred::MOST_OPENS;
use roam_stub::layout::SCRIPT_DATA;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};

const HEADER_WORDS: usize = 2;
const CONTROL_WORDS: usize = HEADER_WORDS + MOST_OPENS.div_ceil(2);

pub struct Receiver<'a> {
    /// It is parked.
    pub thread: &'a Tracee,
    pub group: Pid,
    /// A `syscall` instruction.
    pub site: u64,
}

impl Receiver<'_> {
    /// Returns the descriptors that the process has got. If this fails, it has got none.
    pub async fn pass(&self, files: &[BorrowedFd<'_>], has_stub: bool) -> io::Result<Vec<i32>> {
        if has_stub {
            return self.pass_through(files, SCRIPT_DATA).await;
        }
        let (protection, flags) = ((PROT_READ | PROT_WRITE) as u64, (MAP_PRIVATE | MAP_ANONYMOUS) as u64);
        let page = self.call(SYS_mmap, &[0, PAGE, protection, flags, u64::MAX]).await?;
        let numbers = self.pass_through(files, page).await;
        self.call(SYS_munmap, &[page, PAGE]).await.and(numbers)
    }

    /// The memory at `room` is free for the calls' arguments.
    async fn pass_through(&self, files: &[BorrowedFd<'_>], room: u64) -> io::Result<Vec<i32>> {
        let halves = |word: &u64| [*word as i32, (word >> 32) as i32];
        self.call(SYS_socketpair, &[AF_UNIX as u64, (SOCK_DGRAM | SOCK_CLOEXEC) as u64, 0, room]).await?;
        let [near, far] = halves(&self.thread.read_words::<1>(room)?[0]);

        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_OPENS))];
        let mut rights = SendAncillaryBuffer::new(&mut space);
        rights.push(SendAncillaryMessage::ScmRights(files));
        let send = |socket| Ok(rustix::net::sendmsg(socket, &[IoSlice::new(&[])], &mut rights, SendFlags::DONTWAIT)?);
        let sent = borrow_descriptor(self.group.0, near).and_then(send);

        let control_len = 8 * CONTROL_WORDS as u64;
        self.thread.write_words(room, &[&[0; CONTROL_WORDS][..], &[0, 0, 0, 0, room, control_len, 0]].concat())?;
        let received = self.call(SYS_recvmsg, &[far as u64, room + control_len, MSG_DONTWAIT as u64]).await;
        self.close(&[near, far]).await?;
        sent.and(received)?;
        let control = self.thread.read_words::<CONTROL_WORDS>(room)?;
        let count = (control[0] as usize).saturating_sub(8 * HEADER_WORDS) / size_of::<i32>();
        let numbers: Vec<_> = control[HEADER_WORDS..].iter().flat_map(halves).take(count).collect();
        if numbers.len() == files.len() {
            return Ok(numbers);
        }
        self.close(&numbers).await.and(Err(io::Error::from_raw_os_error(EMFILE)))
    }

    async fn close(&self, numbers: &[i32]) -> io::Result<()> {
        for number in numbers {
            self.call(SYS_close, &[*number as u64]).await?;
        }
        Ok(())
    }

    async fn call(&self, nr: i64, given: &[u64]) -> io::Result<u64> {
        let args = std::array::from_fn(|at| given.get(at).copied().unwrap_or(0));
        let result = attempt_at(self.thread, self.site, nr, args).await?;
        if is_error(result) { Err(io::Error::from_raw_os_error(-result as i32)) } else { Ok(result as u64) }
    }
}
