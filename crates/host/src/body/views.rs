//! Shows home what this node's kernel says of a body.

use std::fs::File;
use std::io::Read;

use roam_protocol::Pid;
use roam_protocol::views::{LIMIT_BYTES, ProcSample, Stub, View};
use roam_stub::layout::ZONE;

use super::Body;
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
        let thread = thread.usage();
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
        Some(ProcSample { text, process: self.meter(Meter::all), thread, stub })
    }
}
