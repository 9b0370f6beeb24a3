//! A deputy's spare thread, which can take a fatal signal when all the program's threads wait for a file server.
//!
//! It sleeps with every signal blocked, and runs nothing of the program's. See `servers` for why it is needed.

use std::io;

use roam_abi::cpu::Registers;
use roam_image::script::Script;
use roam_os::tracee::{Status, Tracee, Wakeup, gone};
use roam_os::tracer::{self, Tracer};
use roam_protocol::marshal::Packet;
use roam_stub::code;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// With tables of its own, it would keep descriptors open and folders busy.
const FLAGS: i32 = libc::CLONE_VM | libc::CLONE_SIGHAND | libc::CLONE_THREAD | libc::CLONE_FILES | libc::CLONE_FS;

pub struct Spare {
    thread: Tracee,
    dismissal: oneshot::Sender<()>,
    /// Ends with the thread.
    minder: JoinHandle<io::Result<()>>,
}

impl Spare {
    /// `maker` is parked. `None` if a limit refuses the thread.
    pub async fn make(tracer: &Tracer, maker: &Tracee) -> io::Result<Option<Self>> {
        let mut script = Script::default();
        script.attempt(libc::SYS_clone, &[FLAGS as u64]);
        let Some(tid) = script.run(maker).await?.born else { return Ok(None) };
        let wakeup = Wakeup::default();
        let thread = tracer.claim(tid, &wakeup);
        thread.stop().await?;
        thread.set_options(tracer::OPTIONS)?;
        set_to_call(&thread, libc::SYS_pause)?;
        thread.resume_to_trap(0)?;
        let ((dismissal, dismissed), minded) = (oneshot::channel(), thread.clone());
        let minder = tokio::task::spawn_local(async move {
            tokio::select! {
                outcome = mind(&minded, wakeup) => outcome,
                Ok(()) = dismissed => end(&minded).await,
            }
        });
        Ok(Some(Self { thread, dismissal, minder }))
    }

    /// Hands the thread over, parked.
    pub async fn park(self) -> io::Result<Tracee> {
        self.minder.abort();
        park(&self.thread).await.map(|()| self.thread)
    }

    /// Returns when the thread is gone. Any of the keeper's threads may ask.
    pub async fn dismiss(self) -> io::Result<()> {
        let _ = self.dismissal.send(());
        self.minder.await?
    }
}

async fn park(thread: &Tracee) -> io::Result<()> {
    thread.interrupt()?;
    loop {
        match thread.stop().await? {
            Status::Trap | Status::GroupStop => return Ok(()),
            status => thread.resume_to_trap(signal_of(status))?,
        }
    }
}

async fn end(thread: &Tracee) -> io::Result<()> {
    park(thread).await?;
    set_to_call(thread, libc::SYS_exit)?;
    thread.resume(0)?;
    while let Ok(status) = thread.stop().await {
        thread.resume(signal_of(status))?;
    }
    Ok(())
}

/// Whether the process would notice its own spare thread by this call.
pub fn shows_own(packet: &Packet) -> bool {
    match packet.nr() as i64 {
        // The folder of threads has a link for each, by which sandboxes count them.
        libc::SYS_stat | libc::SYS_lstat | libc::SYS_newfstatat | libc::SYS_statx => {
            let path = packet.inputs().split(|byte| *byte == 0).next().unwrap_or_default();
            let mut names = path.rsplit(|byte| *byte == b'/').filter(|name| !name.is_empty());
            names.next() == Some(b"task")
                && names.next().is_some_and(|name| name == b"self" || name.iter().all(u8::is_ascii_digit))
        }
        _ => false,
    }
}

/// Whether the call asks for the best priority in a group of processes. A spare thread keeps the one that it was born with.
pub fn shows_any(packet: &Packet) -> bool {
    const IOPRIO_WHO_PROCESS: u32 = 1;
    match packet.nr() as i64 {
        libc::SYS_getpriority => packet.args()[0] as u32 != libc::PRIO_PROCESS,
        libc::SYS_ioprio_get => packet.args()[0] as u32 != IOPRIO_WHO_PROCESS,
        _ => false,
    }
}

/// A process has stopped only when all its threads have, so this one takes part in job control.
async fn mind(thread: &Tracee, wakeup: Wakeup) -> io::Result<()> {
    loop {
        match thread.take_status() {
            None => wakeup.notified().await,
            Some(status) if status.is_final() => return Err(gone()),
            Some(Status::GroupStop) => thread.listen()?,
            Some(status) => thread.resume(signal_of(status))?,
        }
    }
}

/// SIGSTOP cannot be blocked.
fn signal_of(status: Status) -> i32 {
    if let Status::Signal(signal) = status { signal } else { 0 }
}

fn set_to_call(thread: &Tracee, nr: i64) -> io::Result<()> {
    thread.set_registers(Registers { rax: nr as u64, rdi: 0, ..thread.registers()?.at(code::call()) })
}
