//! Home's side of `protocol::rehearsal`: makes the legs, and keeps their files until no deputy can need them.

mod calls;
mod contents;
mod routes;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use roam_net::blob::Blob;
use roam_os::credentials::FileCredentials;
use roam_os::disk::HeldFile;
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::fscache::{CacheLease, CachedFile, LookupContext};
use roam_protocol::image::FileId;
use roam_protocol::leased_view::{Fact, HeldId, Query, Topic};
use roam_protocol::rehearsal::{Leg, LegRequest, TERM, Waypoint};
use rustix::process::{Resource, getrlimit};

use self::calls::{Opened, Outcome, Stage};
use self::contents::Contents;
use self::routes::{Routes, start_of_leg};
use super::client::CacheClient;
use super::mounts::Mounts;
use super::paths::Origins;
use super::view::write_piece;
use crate::files::Files;
use crate::files::mapped::{Mapped, Version};
use crate::files::server::{FileServer, FileServers};
use crate::files::sources::Source;

/// A leg ends early on a slow server, or its first answers would be old by the time they are used.
const LONGEST_LEG: Duration = Duration::from_millis(50);
/// A process that is close behind the first waits so long at most for that to finish a leg.
const PATIENCE: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_millis(10);
/// Mapped files are let go after so long without a rehearsal.
const IDLE: Duration = Duration::from_secs(20);

pub struct Rehearsals {
    are_allowed: bool,
    files: Arc<Files>,
    /// Stands for whichever servers the paths lead to.
    servers: Arc<FileServer>,
    state: Mutex<State>,
}

/// The thread for which a leg is made. The kernel answers the keeper as it would that thread, given `credentials`.
pub struct Actor {
    pub pid: Pid,
    pub origins: Origins,
    pub context: LookupContext,
    pub credentials: FileCredentials,
    /// Whether it does so for `open` too.
    pub opens_alike: bool,
    /// The job's, by now.
    pub newest_lease: CacheLease,
}

#[derive(Default)]
struct State {
    routes: Routes,
    contents: Contents,
    mounts: Option<Arc<Mounts>>,
    last_number: u64,
    last_leg: Option<Instant>,
    legs: Vec<Arc<Props>>,
    /// Into those.
    files: HashMap<HeldId, Weak<HeldFile>>,
    latest_openings: HashMap<CacheLease, (Weak<HeldFile>, Version, u32)>,
    sources: HashMap<CacheLease, Weak<Source>>,
}

/// What one leg holds.
struct Props {
    lease: CacheLease,
    host: Weak<CacheClient>,
    progress: Mutex<Progress>,
    files: Mutex<Vec<Arc<HeldFile>>>,
    sources: Mutex<Vec<Arc<Source>>>,
}

#[derive(Clone, Copy)]
enum Progress {
    Unsent,
    Sent(Instant),
    /// With the revocations that its host has to pass.
    Revoked(u64),
}

impl Rehearsals {
    pub fn new(files: Arc<Files>, are_allowed: bool) -> Arc<Self> {
        Arc::new(Self { are_allowed, files, servers: FileServers::default().of(0), state: Mutex::default() })
    }

    /// `send` queues the leg for the host.
    pub async fn rehearse(
        self: &Arc<Self>,
        host: &Arc<CacheClient>,
        actor: Actor,
        (query, request): (&Query, LegRequest),
        send: impl FnOnce(Leg) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        ensure!(self.are_allowed, "the job has not asked for rehearsals");
        let props = self.state.lock().begin(host);
        let (start, steps, piece, copies) = Default::default();
        let mut leg = Leg { lease: props.lease, newest: actor.newest_lease, start, steps, piece, copies };
        let mut names = Vec::new();
        if let Topic::Copy(name) = query.topic {
            self.make_copy(name, query.context.rights).await?;
            names.push(name);
        } else {
            let (start, queries) = self.foresee(&actor, query, request).await;
            // A few bytes from the host ask for a great many.
            let _turn = host.reading.acquire().await?;
            host.wait_while_behind().await?;
            let (this, props, stage) = (self.clone(), props.clone(), self.stage(&actor)?);
            let making = self.servers.run(move || {
                let mut steps = actor.credentials.exercise(|| this.make_calls(&stage, queries, &props))?;
                Ok((start.and_then(|start| this.move_to_piece(start_of_leg(start), &mut steps)), steps))
            });
            ((leg.piece, leg.steps), leg.start) = (self.servers.unless_stalled(0, making).await?, start);
            names.extend(files_of(&mut leg.steps).map(|file| file.lease));
        }
        leg.copies
            .extend(names.into_iter().filter_map(|name| Some((name, self.state.lock().lend_copy(name, &props)?))));
        send(leg)?;
        *props.progress.lock() = Progress::Sent(Instant::now());
        Ok(())
    }

    pub fn held(&self, id: HeldId) -> Option<Arc<HeldFile>> {
        self.state.lock().files.get(&id)?.upgrade()
    }

    /// A deputy now has this opening. The keeper's descriptor would keep a `flock` of it alive after the deputy's `close`.
    pub async fn hand_over(&self, id: HeldId) {
        if let Some(file) = self.held(id) {
            let _ = self.servers.unless_stalled(0, self.servers.run(move || file.let_go())).await;
        }
    }

    pub fn source(&self, name: CacheLease) -> Option<Arc<Source>> {
        self.state.lock().sources.get(&name)?.upgrade()
    }

    pub fn piece(&self, id: FileId) -> Option<Arc<Blob>> {
        self.state.lock().contents.blob(id)
    }

    pub fn holds_files(&self) -> bool {
        let state = self.state.lock();
        !state.files.is_empty() || !state.contents.sources.is_empty()
    }

    /// Revokes the legs whose time is up, and closes the files of those that their hosts are done with.
    pub fn make_round(&self, is_stopped: bool) {
        let state = &mut *self.state.lock();
        if is_stopped || state.last_leg.is_some_and(|at| at.elapsed() > IDLE) {
            state.contents.sources.clear();
        }
        state.revoke_old_legs();
        let over = state.legs.extract_if(.., |props| Arc::strong_count(props) == 1 && props.is_over());
        let (files, servers): (Vec<_>, _) =
            (over.flat_map(|props| props.files.lock().split_off(0)).collect(), self.servers.clone());
        if !files.is_empty() {
            let close = move || {
                drop(files);
                Ok(())
            };
            tokio::spawn(async move { servers.run(close).await });
        }
        state.files.retain(|_, file| file.strong_count() > 0);
        state.latest_openings.retain(|_, (file, ..)| file.strong_count() > 0);
        state.sources.retain(|_, source| source.strong_count() > 0);
    }

    /// The query, and those that are likely to follow it.
    async fn foresee(&self, actor: &Actor, query: &Query, request: LegRequest) -> (Option<Waypoint>, Vec<Query>) {
        let (start, began) = (self.state.lock().routes.locate(actor.pid, request.next, query), Instant::now());
        let is_growing = |start| request.most_steps > 1 && self.state.lock().routes.is_growing(start, actor.pid);
        while start.is_some_and(is_growing) && began.elapsed() < PATIENCE {
            tokio::time::sleep(POLL).await;
        }
        let state = self.state.lock();
        let ahead = start.iter().flat_map(|start| state.routes.leg(*start)).take(request.most_steps as usize).skip(1);
        // Others' rights may not even show their paths.
        let own = ahead.take_while(|step| **step == Query::new(actor.context, step.topic.clone()));
        (start, [query].into_iter().chain(own).cloned().collect())
    }

    fn stage(&self, actor: &Actor) -> anyhow::Result<Stage> {
        ensure!(!actor.origins.has_own_root(), "its root is not the keeper's");
        let mut state = self.state.lock();
        let mounts = match state.mounts.take().filter(|mounts| !mounts.have_changed()) {
            Some(mounts) => mounts,
            None => Arc::new(Mounts::seen_by(&Task::of(actor.pid.0)?)?),
        };
        state.mounts = Some(mounts.clone());
        let has_room = getrlimit(Resource::Nofile).current.is_none_or(|most| (state.files.len() as u64) < most / 8);
        Ok(Stage { folder: actor.origins.folder.file.try_clone()?, mounts, may_open: actor.opens_alike && has_room })
    }

    /// Up to the first that the deputy has to make, since its reply ends the leg.
    fn make_calls(&self, stage: &Stage, queries: Vec<Query>, props: &Props) -> Vec<(Query, Fact)> {
        let (began, mut steps) = (Instant::now(), Vec::new());
        for query in queries {
            let fact = match stage.make(&query.topic) {
                Ok(Outcome::Answer(result, bytes)) => Fact::Answer(result, bytes.into()),
                Ok(Outcome::Opened(opened)) => self.state.lock().keep(&query, *opened, props),
                Err(_) => Fact::Unwatched,
            };
            let is_last = matches!(fact, Fact::Unwatched) || began.elapsed() > LONGEST_LEG;
            steps.push((query, fact));
            if is_last {
                break;
            }
        }
        steps
    }

    /// Takes the files' bytes out of the steps, if hosts can pass those on instead. Not for the first process, which asks one by one.
    fn move_to_piece(&self, leg: Waypoint, steps: &mut [(Query, Fact)]) -> Option<FileId> {
        let names = Some(files_of(steps).map(|file| file.lease).collect::<Vec<_>>()).filter(|it| !it.is_empty())?;
        let known = || self.state.lock().contents.piece(leg, &names);
        if steps.len() > 1 && known().is_none() {
            let entries = {
                let state = self.state.lock();
                state.contents.entries(state.routes.leg(leg), steps[0].0.context.rights)
            };
            let (held, blob) = (entries.iter().map(|entry| entry.leases[0]).collect(), write_piece(&entries).ok()?);
            self.state.lock().contents.add_piece(leg, held, blob);
        }
        known().inspect(|_| files_of(steps).for_each(|file| file.start = Default::default()))
    }

    async fn make_copy(&self, name: CacheLease, rights: u32) -> anyhow::Result<()> {
        let opening = self.state.lock().latest_openings.get(&name).cloned();
        let (opened, version, _) = opening.filter(|(.., whose)| *whose == rights).context("it is not open")?;
        let files = self.files.clone();
        let finding = self
            .servers
            .run(move || Mapped::of_input(&files.servers, &*opened.upgrade().ok_or(std::io::ErrorKind::NotFound)?));
        let file = self.servers.unless_stalled(0, finding).await?;
        ensure!(version.is_settled(), "its times might not show another change");
        let source = self.files.identify(&file).await?;
        ensure!(file.cached_version() == Some(version), "it has changed");
        self.state.lock().contents.sources.insert(name, source);
        Ok(())
    }
}

impl State {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn begin(&mut self, host: &Arc<CacheClient>) -> Arc<Props> {
        let (lease, host, (files, sources)) =
            (CacheLease::rehearsed(self.next_number()), Arc::downgrade(host), Default::default());
        let props = Arc::new(Props { lease, host, progress: Progress::Unsent.into(), files, sources });
        self.legs.push(props.clone());
        self.last_leg = Some(Instant::now());
        props
    }

    fn keep(&mut self, query: &Query, Opened { file, status, version, bytes }: Opened, props: &Props) -> Fact {
        let (number, file) = (self.next_number(), Arc::new(HeldFile::from(file)));
        let (held, new) = (HeldId::rehearsed(number), CacheLease::rehearsed(number));
        let (lease, len, start, listing) = match version.is_file() {
            true => (self.contents.name(query, version, &bytes, new), status[6], bytes.into(), None),
            false => (new, 0, Default::default(), Some(bytes.into())),
        };
        self.files.insert(held, Arc::downgrade(&file));
        self.latest_openings.insert(lease, (Arc::downgrade(&file), version, query.context.rights));
        props.files.lock().push(file);
        Fact::Opened { held, file: Box::new(CachedFile { lease, len, position: 0, status, start }), listing }
    }

    fn lend_copy(&mut self, name: CacheLease, props: &Props) -> Option<FileId> {
        let source = self.contents.sources.get(&name).filter(|source| !source.has_changed())?;
        // An earlier leg may still rely on another.
        let lent = self.sources.get(&name).and_then(Weak::upgrade);
        lent.is_none_or(|lent| Arc::ptr_eq(&lent, source)).then_some(())?;
        self.sources.insert(name, Arc::downgrade(source));
        props.sources.lock().push(source.clone());
        Some(source.id)
    }

    fn revoke_old_legs(&self) {
        let mut by_host: HashMap<_, Vec<&Props>> = HashMap::new();
        for props in &self.legs {
            if matches!(*props.progress.lock(), Progress::Sent(at) if at.elapsed() > 2 * TERM) {
                by_host.entry(props.host.as_ptr()).or_default().push(props);
            }
        }
        for legs in by_host.values() {
            let Some(host) = legs[0].host.upgrade() else { continue };
            host.revoke(legs.iter().map(|props| props.lease).collect());
            legs.iter().for_each(|props| *props.progress.lock() = Progress::Revoked(host.revocations()));
        }
    }
}

impl Props {
    /// Nobody else may be left to close its files, since that can wait for their server.
    fn is_over(&self) -> bool {
        let is_passed = |host: Arc<CacheClient>| match *self.progress.lock() {
            Progress::Unsent => true,
            Progress::Sent(_) => false,
            Progress::Revoked(revocations) => host.passed() >= revocations,
        };
        self.host.upgrade().is_none_or(is_passed) && self.files.lock().iter().all(|file| Arc::strong_count(file) == 1)
    }
}

fn files_of(steps: &mut [(Query, Fact)]) -> impl Iterator<Item = &mut CachedFile> {
    steps.iter_mut().filter_map(|(_, fact)| match fact {
        Fact::Opened { file, listing: None, .. } => Some(&mut **file),
        _ => None,
    })
}
