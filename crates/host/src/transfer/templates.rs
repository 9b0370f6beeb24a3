//! Frozen processes that hold what a family has in common. Its bodies are forks of one, and so share those pages in RAM.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use roam_image::family;
use roam_image::script::Script;
use roam_net::blob::{Blob, Place};
use roam_os::huge::{self, Gatherer};
use roam_os::tracee::{Frozen, Tracee, Wakeup};
use roam_protocol::Pid;
use roam_protocol::image::{self, FileId};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::Instant;

use super::fetcher::Fetcher;
use crate::sandbox::{Caller, Sandbox};

/// How long a template that shares little with any body waits for the next.
const LINGER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Templates(RefCell<HashMap<FileId, Rc<OnceCell<Rc<Template>>>>>);

pub struct Template {
    pub description: image::Template,
    process: Frozen,
    blob: Arc<Blob>,
    /// Held while it runs a script.
    turn: Mutex<()>,
    used: Cell<Instant>,
}

impl Templates {
    pub async fn get(
        &self,
        sandbox: &Sandbox,
        fetcher: &Fetcher,
        description: &image::Template,
    ) -> anyhow::Result<Rc<Template>> {
        let place = self.0.borrow_mut().entry(description.contents).or_default().clone();
        let template = place.get_or_try_init(|| Template::make(sandbox, fetcher, description)).await;
        template.cloned().context("fetching the memory that it shares with its family")
    }

    pub fn sweep(&self, fetcher: &Fetcher) {
        self.discard(fetcher, |template| {
            if template.used.get().elapsed() > LINGER && (Rc::strong_count(template) > 1 || template.is_shared()) {
                template.used.set(Instant::now());
            }
            template.used.get().elapsed() > LINGER || template.tracee().has_final_status()
        });
    }

    /// A template has its snapshot's PID, which home may have given to another process since.
    pub fn give_up_pid(&self, fetcher: &Fetcher, pid: Pid) {
        self.discard(fetcher, |template| {
            template.description.pid == pid && template.tracee().signal_process(libc::SIGKILL).is_ok()
        });
    }

    fn discard(&self, fetcher: &Fetcher, is_over: impl Fn(&Rc<Template>) -> bool) {
        self.0.borrow_mut().retain(|_, place| match place.get() {
            Some(template) if is_over(template) => {
                fetcher.withdraw(&template.blob);
                false
            }
            template => template.is_some() || Rc::strong_count(place) > 1,
        });
    }
}

impl Template {
    async fn make(sandbox: &Sandbox, fetcher: &Fetcher, description: &image::Template) -> anyhow::Result<Rc<Self>> {
        let process = Frozen(sandbox.fork_body(description.pid, &Wakeup::default()).await?.tracee.clone());
        let mut script = Script::default();
        family::map_template(&mut script);
        script.run(&process.0).await?;
        let memory = File::options().read(true).write(true).open(format!("/proc/{}/mem", process.0.live_tid()?))?;
        let blob = Arc::new(Blob::empty(description.contents, Place::pages(memory.try_clone()?, &description.ranges))?);
        // Huge pages are made ahead of the bytes that will fill them. The kernel wants one small page in each first.
        let (blocks, gatherer) = (huge::blocks(&description.ranges), Gatherer::of(process.0.live_tid()?)?);
        blocks.iter().try_for_each(|block| memory.write_all_at(&[0], *block))?;
        let gathered = tokio::task::spawn_blocking(move || blocks.iter().for_each(|block| _ = gatherer.gather(*block)));
        fetcher.fill(&blob).await?;
        gathered.await?;
        fetcher.offer(&blob);
        Ok(Rc::new(Self {
            description: description.clone(),
            process,
            blob,
            turn: Mutex::new(()),
            used: Cell::new(Instant::now()),
        }))
    }

    pub fn tracee(&self) -> &Tracee {
        &self.process.0
    }

    /// If bodies do not share it, it mostly takes memory that nobody has reserved.
    fn is_shared(&self) -> bool {
        family::is_mostly_shared(self.tracee(), &self.description.ranges)
    }

    /// A parked body that has all the template's pages.
    pub async fn fork_body(&self, sandbox: &Sandbox, pid: Pid, wakeup: &Wakeup) -> anyhow::Result<Rc<Caller>> {
        self.used.set(Instant::now());
        let (_turn, flags) = (self.turn.lock().await, libc::CLONE_FILES | libc::CLONE_PARENT);
        sandbox.clone_task(self.tracee(), [flags as u64, 0, 0, 0, 0], pid, wakeup).await
    }
}
