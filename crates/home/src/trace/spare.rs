//! A deputy's spare thread, which can take a fatal signal when all the program's threads wait for a file server.
//!
//! It sleeps with every signal blocked, and runs nothing of the program's. See `servers` for why it is needed.

use std::io;

use roam_abi::cpu::Registers;
use roam_image::script::Script;
use roam_os::tracee::{Status, Tracee, Wakeup, gone};
use roam_os::tracer::{self, Tracer};
use roam_stub::code;
use tokio::task::JoinHandle;

/// With tables of its own, it would keep descriptors open and folders busy.
const FLAGS: i32 = libc::CLONE_VM | libc::CLONE_SIGHAND | libc::CLONE_THREAD | libc::CLONE_FILES | libc::CLONE_FS;

pub struct Spare {
    thread: Tracee,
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
        Ok(Some(Self { minder: tokio::task::spawn_local(mind(thread.clone(), wakeup)), thread }))
    }

    /// Hands the thread over, parked.
    pub async fn park(self) -> io::Result<Tracee> {
        self.minder.abort();
        self.thread.interrupt()?;
        loop {
            match self.thread.stop().await? {
                Status::Trap | Status::GroupStop => return Ok(self.thread),
                status => self.thread.resume_to_trap(signal_of(status))?,
            }
        }
    }

    /// Returns when the thread is gone.
    pub async fn dismiss(self) -> io::Result<()> {
        let thread = self.park().await?;
        set_to_call(&thread, libc::SYS_exit)?;
        thread.resume(0)?;
        while let Ok(status) = thread.stop().await {
            thread.resume(signal_of(status))?;
        }
        Ok(())
    }
}

/// A process has stopped only when all its threads have, so this one takes part in job control.
async fn mind(thread: Tracee, wakeup: Wakeup) -> io::Result<()> {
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
