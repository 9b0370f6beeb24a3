//! Shows home what this node's kernel says of a body.

use std::fs::File;
use std::io::Read;

use roam_os::procfs;
use roam_protocol::Pid;
use roam_protocol::views::{LIMIT_BYTES, ProcSample, Stub, View};
use roam_stub::layout::ZONE;

use super::Body;
use super::thread::{State, Thread};
use crate::session::Meter;

impl Body {
    pub(super) async fn sample(&mut self, tid: Pid, view: View) -> anyhow::Result<Option<ProcSample>> {
        let mut sample = self.read_view(tid, view);
        // Only this one shows user and system time. It is read first, since it also says whether the thread is running.
        if let Some(sample) = sample.as_mut().filter(|_| view == View::Stat) {
            [sample.process, sample.thread] = self.measure(tid).await?;
            self.release(tid).await?;
        }
        Ok(sample)
    }

    fn read_view(&mut self, tid: Pid, view: View) -> Option<ProcSample> {
        let thread = self.threads.get_mut(&tid)?;
        let (path, mut text) = (format!("/proc/{}/{}", thread.tracee().live_tid().ok()?, view.name()), Vec::new());
        File::open(path)
            .ok()?
            .take(LIMIT_BYTES)
            .read_to_end(&mut text)
            .ok()
            .filter(|len| *len < LIMIT_BYTES as usize)?;
        let (is_asleep, thread) = (is_asleep(thread), thread.usage());
        let mut stub = Stub::default();
        for region in self.regions.overlapping(ZONE) {
            let bytes = region.range.end - region.range.start;
            stub.bytes += bytes;
            if region.protection & libc::PROT_WRITE != 0 {
                stub.data_bytes += bytes;
            } else if region.protection & libc::PROT_EXEC != 0 {
                stub.code_bytes += bytes;
            }
        }
        Some(ProcSample { text, process: self.meter(Meter::all), thread, stub, is_asleep })
    }
}

/// The kernel's state of the thread does not tell: it also sleeps or stops whenever it waits for the runner.
fn is_asleep(thread: &Thread) -> bool {
    let is_futex = |call: String| call.split(' ').next().and_then(|nr| nr.parse().ok()) == Some(libc::SYS_futex);
    match thread.state {
        State::Running => procfs::read(thread.tracee().tid(), "syscall").is_ok_and(is_futex),
        State::InFutex(_) => true,
        _ => thread.wait().is_some() || thread.sleep().is_some() || thread.vfork_child.is_some(),
    }
}
