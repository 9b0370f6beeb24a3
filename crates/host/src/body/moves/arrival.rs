//! Making a body from an image.

use std::collections::{HashMap, HashSet};
use std::rc::{Rc, Weak};

use anyhow::{Context, ensure};
use roam_faults::point;
use roam_image::script::Script;
use roam_image::{family, guard_regions, memory, precopy, process, thread};
use roam_net::{changes, pages};
use roam_os::maps;
use roam_protocol::Epoch;
use roam_protocol::image::{Backing, FileId, Image, Limits};
use roam_protocol::link::{Change, News, Plan, Step};
use tokio::task::JoinSet;

use crate::body::calls::allocations::Allocations;
use crate::body::cpu_timers::Timers;
use crate::body::log::{Log, Replay};
use crate::body::thread::{Thread, Unfinished};
use crate::body::{Body, Phase};
use crate::growth;
use crate::sandbox::OpenFile;
use crate::session::{BodyHandle, Meter, Session, Tally};

const THREAD: i32 = libc::CLONE_VM
    | libc::CLONE_FS
    | libc::CLONE_FILES
    | libc::CLONE_SIGHAND
    | libc::CLONE_THREAD
    | libc::CLONE_SYSVSEM;

/// Starts the task of a new body.
pub fn build(handle: BodyHandle, plan: Box<Plan>) {
    tokio::task::spawn_local(async move {
        let (image, epoch, session) = (&plan.image, handle.epoch, handle.session.clone());
        let failed = |error| failure(&session, epoch, &error);
        let leader = async {
            point("building", image.pid).await;
            make_way(&session, image)?;
            let files = gather_files(&session, image);
            let Some(inheritance) = &image.inheritance else {
                return Ok((session.sandbox.fork_body(image.pid, &handle.wakeup).await?, files, None));
            };
            if !session.templates.has_asked_for(inheritance.template.contents) {
                growth::confirm_template(&session, inheritance.template.contents.len).await?;
            }
            let template = session.templates.get(&session.sandbox, &session.fetcher, &inheritance.template).await?;
            Ok((template.fork_body(&session.sandbox, image.pid, &handle.wakeup).await?, files, Some(template)))
        };
        let (leader, files, template) = match leader.await {
            Ok((caller, files, template)) => (Thread::new(caller, image.pid, image.threads[0].usage), files, template),
            Err(error) => return handle.close(failed(error)),
        };
        let Ok(mut body) = Body::new(handle, image.pid, leader, image.vdso.clone(), image.usage) else { return };
        body.template = template.as_ref().map_or_else(Weak::new, Rc::downgrade);
        body.handle.last_word = body.set_up(plan, files).await.err().and_then(failed);
        drop(template);
        body.live().await;
    });
}

fn make_way(session: &Session, image: &Image) -> anyhow::Result<()> {
    memory::check(image)?;
    // Home may still count on a grant from before the shutdown.
    ensure!(session.runner.is_at_home() || !session.runner.terms.borrow().is_shutting_down, "it is shutting down");
    ensure!(!session.sandbox.is_full(), "the job has as many PIDs there as a host allows");
    let fit = image.threads.iter().all(|thread| roam_image::vectors::fit(&thread.vector_state));
    ensure!(fit, "it uses registers that this CPU lacks");
    ensure!(image.guard_regions.is_empty() || maps::has_guard_regions(), "it has guard regions, which take Linux 6.13");
    image.threads.iter().for_each(|thread| session.templates.give_up_pid(&session.fetcher, thread.tid));
    Ok(())
}

fn failure(session: &Session, epoch: Epoch, error: &anyhow::Error) -> Option<News> {
    Some(News::Step(epoch, Step::Failed(format!("on {}: {error:#}", session.runner.spec.node.node))))
}

type Fetches = JoinSet<anyhow::Result<(FileId, OpenFile)>>;

/// All at once, since each may take a trip to another node.
fn gather_files(session: &Rc<Session>, image: &Image) -> Fetches {
    let (mut wanted, mut fetches) = (HashSet::new(), JoinSet::new());
    for mapping in &image.mappings {
        if let Backing::File { file, .. } = mapping.backing
            && wanted.insert(file)
        {
            let session = session.clone();
            // In a task of its own: a fetch that was dropped half way would strand the hosts that it feeds.
            let fetch = tokio::task::spawn_local(async move { session.open_file(file).await });
            fetches.spawn_local(async move { Ok((file, fetch.await??)) });
        }
    }
    fetches
}

impl Body {
    /// Takes the next image of a process whose pre-copy this is.
    pub async fn revise(&mut self, plan: Box<Plan>) -> anyhow::Result<()> {
        ensure!(matches!(self.phase, Phase::Precopied) && plan.image.pid == self.pid, "a body was ordered twice");
        point("revising", self.pid).await;
        let (session, image) = (self.session.clone(), &plan.image);
        let granted = growth::grant_arrival(&session, &self.handle, plan.resident_bytes).await;
        let revised = match granted.and_then(|()| make_way(&session, image)) {
            Ok(()) => {
                *self.thread(self.pid)?.tally() = Tally::new(image.threads[0].usage);
                let meter = Meter::new(self.tracee(self.pid)?, image.usage);
                self.handle.meter.replace(Some(meter));
                let files = gather_files(&session, image);
                self.set_up(plan, files).await
            }
            refusal => refusal,
        };
        self.handle.last_word = revised.err().and_then(|error| failure(&session, self.handle.epoch, &error));
        Ok(())
    }

    async fn set_up(&mut self, plan: Box<Plan>, files: Fetches) -> anyhow::Result<()> {
        let files = files.join_all().await.into_iter().collect::<anyhow::Result<HashMap<_, _>>>()?;
        let (image, leader, mut script) = (&plan.image, self.tracee(self.pid)?, Script::default());
        let missing = match &image.revision {
            Some(revision) => {
                memory::unmap_all_but(&mut script, revision.kept.iter().cloned());
                precopy::extend(&mut script, &revision.kept, &image.mappings)
            }
            None => family::carve(&mut script, image).into_iter().cloned().collect(),
        };
        for mapping in &missing {
            let descriptor = match mapping.backing {
                Backing::File { file, .. } => files[&file].descriptor(),
                Backing::Anonymous => -1,
                Backing::Shared(_) => continue,
            };
            memory::map(&mut script, mapping, descriptor);
        }
        image.revision.iter().for_each(|revision| precopy::drop_pages(&mut script, revision));
        if plan.is_precopy {
            self.phase = Phase::Precopied;
            self.session.runner.watchdog.hurry(script.run(&leader)).await?;
        } else {
            self.phase = Phase::Arriving;
            self.complete(image, plan.limits, script).await?;
        }

        point("mapped", self.pid).await;
        if image.revision.is_none() && plan.replay.is_none() {
            growth::confirm_arrival(&self.session).await?;
        }
        let (epoch, session, pid) = (self.handle.epoch, self.session.clone(), self.pid);
        let (ports, room) = (&session.runner.ports, memory::room_for_pages(&leader, image)?);
        let (changed_bytes, room) = self.apply_changes(plan.changes, room).await?;
        if let Some(replay) = &plan.replay {
            let room = match &replay.pages {
                Some(pages) => session.images.restore(pages, room).await.context("restoring its image")?,
                None => room,
            };
            self.log = Log::Replayed(Box::new(Replay::new(room, leader, replay, image.usage.cpu_ns)));
            return Ok(());
        } else if let Some(wire) = &plan.pages {
            let bytes = changed_bytes + pages::receive(&mut &wire[..], &room).await?;
            self.handle.tell(News::Step(epoch, Step::Built));
            point("filled", pid).await;
            self.handle.tell(News::Step(epoch, Step::Ready { bytes }));
            return Ok(());
        }
        let filled = ports.expect(epoch, plan.source.clone(), room);
        self.handle.tell(News::Step(epoch, Step::Built));
        tokio::task::spawn_local(async move {
            if let Ok(bytes) = filled.await {
                point("filled", pid).await;
                session.tell(epoch, News::Step(epoch, Step::Ready { bytes: changed_bytes + bytes }));
            }
        });
        Ok(())
    }

    async fn apply_changes(&self, changes: Vec<Change>, room: pages::Memory) -> anyhow::Result<(u64, pages::Memory)> {
        if changes.is_empty() {
            return Ok((0, room));
        }
        let template = self.template.upgrade().context("its family's memory is gone")?;
        let common = pages::Memory::new(template.tracee().task()?.memory()?, template.description.ranges.clone());
        tokio::task::spawn_blocking(move || Ok((changes::apply(&changes, &common, &room)?, room))).await?
    }

    /// Adds all that is not plain memory, and runs `script`.
    async fn complete(&mut self, image: &Image, limits: Limits, mut script: Script) -> anyhow::Result<()> {
        let leader = self.tracee(self.pid)?;
        self.vdso = image.vdso.clone();
        self.map_stand_ins(&mut script, &image.mappings).await?;
        if limits.wants_tiles {
            // This shows the runner each `sigaltstack`.
            script.wear(&roam_abi::filter::watch(&[], roam_stub::layout::CODE));
        }
        let mut state = image.state.clone();
        self.arguments_end = process::ArgumentsEnd::take_from(&mut state);
        self.cpu_timers = Timers::new(std::mem::take(&mut state.cpu_timers));
        process::restore(&mut script, &state);
        guard_regions::restore(&mut script, image);
        memory::fill_locked(&mut script, image);
        self.allocations = Allocations::watch(&mut script, &limits, &image.state);
        if image.threads.len() > 1 {
            self.allocations.show_breaks(&mut script);
        }
        for captured in &image.threads {
            if captured.tid != self.pid {
                let caller = self
                    .session
                    .sandbox
                    .clone_task(&leader, [THREAD as u64, 0, 0, 0, 0], captured.tid, &self.handle.wakeup)
                    .await?;
                self.threads.insert(captured.tid, Thread::new(caller, self.pid, captured.usage));
            }
            let (runner, new) = (self.session.runner.clone(), self.thread(captured.tid)?);
            (new.unfinished, new.rseq) = (captured.wait.map(Unfinished::Wait), captured.rseq);
            (new.is_repeating, new.overtaken) = (captured.is_repeating, captured.overtaken);
            (new.awaits_timer_signal, new.failed_frame) = (captured.awaits_timer_signal, captured.failed_frame);
            runner.watchdog.hurry(thread::restore(new.tracee(), captured, std::mem::take(&mut script))).await?;
            self.take_over_call(captured)?;
        }
        self.suspect_waiters(image);
        self.apply_limits()?;
        self.deferring.expect_room();
        self.session.clock.not_before(&image.last_readings);
        Ok(())
    }

    /// Home has committed the move that brought the body, or given up the one that was to take it.
    pub async fn run(&mut self) -> anyhow::Result<()> {
        point("starting", self.pid).await;
        ensure!(!matches!(self.phase, Phase::Precopied), "home asked for a pre-copy to run");
        if matches!(std::mem::replace(&mut self.phase, Phase::Running), Phase::Arriving) {
            for arrived in self.threads.values() {
                arrived.rseq.map_or(Ok(()), |rseq| thread::suspend_rseq(arrived.tracee(), rseq))?;
            }
            self.tids().into_iter().try_for_each(|tid| self.resume_sleep(tid))?;
            self.confirm_waiters()?;
            self.accessed_at_ns = self.meter(|meter| meter.cpu_ns());
        }
        self.stay();
        if self.handle.arrival.take().is_some() {
            self.session.list_guests();
        }
        self.release_all().await
    }
}
