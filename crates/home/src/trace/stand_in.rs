//! The keeper's own open of a named pipe, in the place of a thread that it has to take out of that wait.
//!
//! The two waits overlap at both ends, so the pipe never lacks that reader or writer. If the other end comes in between, the
//! keeper's open succeeds, and the thread gets its file.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use roam_abi::cpu::PAGE;
use roam_abi::opens::Open;
use roam_image::script::call_at;
use roam_os::credentials::FileCredentials;
use roam_os::fifo::FifoOpen;
use roam_os::procfs;
use roam_os::task::cached_status;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use rustix::fs::{FileType, OFlags};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::passing::Receiver;
use super::servers;

/// The keeper's open begins and ends at once, unless the pipe's file server hangs.
const PATIENCE: Duration = Duration::from_secs(2);
const POLLS: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(100)];

/// What a call that opens a file asks for.
#[derive(PartialEq)]
struct Request {
    folder: i32,
    path: Vec<u8>,
    flags: OFlags,
}

impl Request {
    fn of(thread: &Tracee, nr: u64, args: &[u64; 6]) -> Option<Self> {
        let (open, mut path) = (Open::of(nr)?, vec![0; PAGE as usize]);
        let len = thread.peek_some(args[open.path?], &mut path);
        path.truncate(path[..len].iter().position(|byte| *byte == 0)?);
        let flags = if nr == libc::SYS_creat as u64 { libc::O_WRONLY as u32 } else { args[open.flags?] as u32 };
        let folder = open.folder.map_or(libc::AT_FDCWD, |at| args[at] as i32);
        Some(Self { folder, path, flags: OFlags::from_bits_retain(flags) })
    }
}

pub fn is_pipe(place: &OwnedFd) -> bool {
    cached_status(place, "").is_ok_and(|status| FileType::from_raw_mode(status.stx_mode.into()).is_fifo())
}

/// A thread's wait for the other end of a pipe that the keeper has found.
pub struct PipeWait {
    request: Request,
    place: OwnedFd,
}

impl PipeWait {
    pub fn of(thread: &Tracee) -> Option<Self> {
        let (nr, args) = servers::opens_pipe(thread).then(|| servers::blocked_call_with_arguments(thread))??;
        let request = Request::of(thread, nr, &args)?;
        let place = thread.task().ok()?.find_cached(request.folder, &request.path).ok()?;
        is_pipe(&place).then_some(Self { request, place })
    }

    /// Returns once the keeper waits there too. If the thread `may_go_on` from its call without a stop, an end that comes before then is
    /// left to it alone.
    pub async fn join(self, thread: &Tracee, may_go_on: bool) -> io::Result<StandIn> {
        let flags = self.request.flags - (OFlags::CREATE | OFlags::NOFOLLOW | OFlags::TRUNC);
        let open = Arc::new(FifoOpen::begin(self.place, flags, FileCredentials::of(thread.live_tid()?)?, !may_go_on)?);
        let place = || procfs::read(open.tid()?, "wchan").ok();
        timeout(PATIENCE, until(|| open.is_over() || place().is_some_and(|it| servers::is_pipe_wait(&it)))).await?;
        open.keep_file();
        Ok(StandIn { request: self.request, open, relief: JoinSet::new() })
    }
}

pub struct StandIn {
    request: Request,
    open: Arc<FifoOpen>,
    /// Calls that off once the thread waits again.
    relief: JoinSet<()>,
}

impl StandIn {
    /// Whether a parked thread stands before the call that this is for.
    pub fn is_for(&self, thread: &Tracee) -> bool {
        thread.registers().is_ok_and(|call| Request::of(thread, call.rax, &call.args()).as_ref() == Some(&self.request))
    }

    pub fn has_opened(&self) -> bool {
        self.open.file().is_some()
    }

    /// For a thread that is going back into its call. If the other end comes before it is there, it is interrupted.
    pub fn await_relief(&mut self, thread: Tracee) {
        let open = self.open.clone();
        self.relief = JoinSet::new();
        self.relief.spawn_local(async move {
            until(|| open.is_over() || servers::opens_pipe(&thread)).await;
            if withdraw(&open).await {
                // One that has just died has a status to say so.
                let _ = thread.interrupt();
            }
        });
    }

    /// For a thread that is to be taken out of its call again. Returns false if it is too late for this one to stay.
    pub async fn stay(&mut self) -> bool {
        self.relief = JoinSet::new();
        !self.open.is_called_off() || self.withdraw().await
    }

    /// Ends the wait, and says whether the other end has come.
    pub async fn withdraw(&self) -> bool {
        withdraw(&self.open).await
    }

    /// Gives a parked thread the file that has been opened, and returns its descriptor. `site` is a `syscall` instruction.
    pub async fn hand_over(&self, thread: &Tracee, group: Pid, site: u64, has_stub: bool) -> io::Result<u64> {
        let file = self.open.file().map(File::as_fd);
        let numbers = Receiver { thread, group, site }.pass(file.as_slice(), has_stub).await?;
        let passed = *numbers.first().ok_or(io::ErrorKind::NotFound)? as u64;
        // The sockets that it came by have had the lowest free numbers.
        let command = if self.request.flags.contains(OFlags::CLOEXEC) { libc::F_DUPFD_CLOEXEC } else { libc::F_DUPFD };
        let lowest = call_at(thread, site, libc::SYS_fcntl, [passed, command as u64, 0, 0, 0, 0]).await;
        call_at(thread, site, libc::SYS_close, [passed, 0, 0, 0, 0, 0]).await.and(lowest)
    }
}

async fn withdraw(open: &FifoOpen) -> bool {
    let is_over = || {
        open.call_off();
        open.is_over()
    };
    let _ = timeout(PATIENCE, until(is_over)).await;
    open.file().is_some()
}

async fn until(is_so: impl Fn() -> bool) {
    let [mut poll, longest] = POLLS;
    while !is_so() {
        sleep(poll).await;
        poll = longest.min(poll * 2);
    }
}
