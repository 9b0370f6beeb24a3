//! Making a body from an image.

use std::collections::{HashMap, HashSet};
use std::io;
use std::rc::{Rc, Weak};

use roam_faults::point;
use roam_image::script::Script;
use roam_image::{family, memory, process, thread};
use roam_os::sandbox::set_soft_limit;
use roam_os::tracee::Tracee;
use roam_protocol::NodeId;
use roam_protocol::image::{Backing, FileId, Image, Limits};
use roam_protocol::link::{News, Step};
use rustix::process::Resource;
use tokio::task::JoinSet;

use super::{Body, Phase, Thread};
use crate::berth::Berth;
use crate::sandbox::Lent;
use crate::session::Session;

const THREAD: i32 = libc::CLONE_VM
    | libc::CLONE_FS
    | libc::CLONE_FILES
    | libc::CLONE_SIGHAND
    | libc::CLONE_THREAD
    | libc::CLONE_SYSVSEM;

/// Starts the task of a body whose pages will come from `source`.
pub fn build(berth: Berth, image: Image, limits: Limits, source: NodeId) {
    tokio::task::spawn_local(async move {
        let (epoch, session) = (berth.epoch, berth.session.clone());
        let failed =
            |error| Some(News::Step(epoch, Step::Failed(format!("on {}: {error:#}", session.runner.spec.node.node))));
        let leader = async {
            point("building", image.pid).await;
            memory::check(&image)?;
            anyhow::ensure!(!session.sandbox.is_full(), "the job has as many PIDs there as a host allows");
            let fit = image.threads.iter().all(|thread| roam_image::vectors::fit(&thread.vector_state));
            anyhow::ensure!(fit, "it uses registers that this CPU lacks");
            image.threads.iter().for_each(|thread| session.templates.give_up_pid(&session.supply, thread.tid));
            let files = gather_files(&session, &image);
            let Some(inheritance) = &image.inheritance else {
                return Ok((session.sandbox.hatch(image.pid, &berth.bell).await?, files, Weak::new()));
            };
            let template = session.templates.get(&session, &inheritance.template).await?;
            Ok((template.hatch(&session, image.pid, &berth.bell).await?, files, Rc::downgrade(&template)))
        };
        let (leader, files, template) = match leader.await {
            Ok((caller, files, template)) => (Thread::new(caller, image.pid, image.threads[0].usage), files, template),
            Err(error) => return berth.close(failed(error)),
        };
        let Ok(mut body) = Body::new(berth, image.pid, leader, image.vdso.clone(), image.usage) else { return };
        body.template = template;
        match body.furnish(&image, files, limits, source).await {
            Ok(()) => body.live().await,
            Err(error) => body.berth.last_word = failed(error),
        }
    });
}

pub(super) fn set_limits(body: &Tracee, limits: Limits) -> io::Result<()> {
    set_soft_limit(body, Resource::Stack, limits.stack)?;
    set_soft_limit(body, Resource::Data, limits.data)?;
    set_soft_limit(body, Resource::As, limits.address_space)
}

type Fetches = JoinSet<anyhow::Result<(FileId, Lent)>>;

/// All at once, since each may take a trip to another node.
fn gather_files(session: &Rc<Session>, image: &Image) -> Fetches {
    let (mut wanted, mut fetches) = (HashSet::new(), JoinSet::new());
    for mapping in &image.mappings {
        if let Backing::File { file, .. } = mapping.backing
            && wanted.insert(file)
        {
            let session = session.clone();
            // In a task of its own: a fetch that was dropped half way would strand the hosts that it feeds.
            let fetch = tokio::task::spawn_local(async move { session.lend(file).await });
            fetches.spawn_local(async move { Ok((file, fetch.await??)) });
        }
    }
    fetches
}

impl Body {
    async fn furnish(&mut self, image: &Image, files: Fetches, limits: Limits, source: NodeId) -> anyhow::Result<()> {
        let files = files.join_all().await.into_iter().collect::<anyhow::Result<HashMap<_, _>>>()?;
        let (leader, mut script) = (self.tracee(self.pid)?, Script::default());
        for mapping in family::carve(&mut script, image) {
            let descriptor = match mapping.backing {
                Backing::File { file, .. } => files[&file].descriptor(),
                Backing::Anonymous => -1,
                Backing::Shared(_) => continue,
            };
            memory::map(&mut script, mapping, descriptor);
        }
        self.map_stand_ins(&mut script, &image.mappings).await?;
        process::restore(&mut script, &image.state);
        for captured in &image.threads {
            if captured.tid != self.pid {
                let caller = self
                    .session
                    .sandbox
                    .bear(&leader, [THREAD as u64, 0, 0, 0, 0], captured.tid, &self.berth.bell)
                    .await?;
                self.threads.insert(captured.tid, Thread::new(caller, self.pid, captured.usage));
            }
            let (runner, new) = (self.session.runner.clone(), self.thread(captured.tid)?);
            (new.owed, new.rseq) = (captured.wait, captured.rseq);
            runner.watchdog.hurry(thread::restore(new.tracee(), captured, std::mem::take(&mut script))).await?;
        }
        set_limits(&leader, limits)?;
        self.session.clock.not_before(&image.last_readings);

        point("furnished", self.pid).await;
        let (epoch, session, pid) = (self.berth.epoch, self.session.clone(), self.pid);
        let filled = session.runner.ports.expect(epoch, source, memory::room_for_pages(&leader, image)?);
        self.berth.tell(News::Step(epoch, Step::Built));
        tokio::task::spawn_local(async move {
            if let Ok(bytes) = filled.await {
                point("filled", pid).await;
                session.tell(epoch, News::Step(epoch, Step::Ready { bytes }));
            }
        });
        Ok(())
    }

    /// Home has committed the move that brought the body, or given up the one that was to take it.
    pub(super) async fn run(&mut self) -> anyhow::Result<()> {
        point("starting", self.pid).await;
        if matches!(std::mem::replace(&mut self.phase, Phase::Running), Phase::Arriving) {
            for arrived in self.threads.values() {
                arrived.rseq.map_or(Ok(()), |rseq| thread::suspend_rseq(arrived.tracee(), rseq))?;
            }
        }
        self.session.runner.ports.close(self.berth.epoch);
        if self.berth.arriving_under.take().is_some() {
            self.session.list_guests();
        }
        self.release_all().await
    }
}
