//! Home's side of the leased view (`protocol::leased_view`). Hosts' queries are answered on the cache's own thread.

mod entries;
mod facts;
mod trail;

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use roam_net::blob::{Blob, Place};
use roam_os::disk::HeldFile;
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::fscache::{CacheLease, LookupContext};
use roam_protocol::image::{Audience, FileId};
use roam_protocol::leased_view::{Ask, Entry, FOLLOWS_FROM, Fact, HeldId, Query, Reply, Topic, UNASKED, encode_piece};
use roam_protocol::link::ToHost;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

pub use self::entries::Entries;
use self::entries::{Piece, Slot};
use self::facts::{Finding, Inquiry};
use self::trail::Step;
pub use self::trail::Trail;
use super::client::UNTOLD_CHANGE;
use super::leases::CacheLeases;
use super::paths::{Origins, Rights};
use super::rehearsals::Actor;
use super::{CacheClient, CacheServer, State};
use crate::files::mapped::Mapped;
use crate::files::sources::Source;

/// A host that follows waits so long for more entries, for each of its run. That is more than the first process takes
/// for one, so the pieces grow, while a host that follows by chance loses little.
const PATIENCE_FOR_EACH: Duration = Duration::from_millis(6);
const LONGEST_PATIENCE: Duration = Duration::from_millis(250);
/// With a piece, a host gets so many further entries for each of its run, if they are in pieces already.
const AHEAD_FOR_EACH: usize = 8;
const LONGEST_RUN: u32 = 128;
/// The keeper cuts a piece after so many steps of the trail, which take it some 20 ms.
const STEPS_IN_PIECE: usize = 128;
/// It waits so long for the scouts, and a follower for that piece.
const SCOUTS_POLL: Duration = Duration::from_millis(50);
const PIECE_POLL: Duration = Duration::from_millis(10);
const MOST_KINDS_OF_RIGHTS: usize = 256;

/// The thread for which entries are made.
struct Asker {
    process: Task,
    origins: Origins,
}

impl Asker {
    fn of(pid: Pid, tid: Pid) -> std::io::Result<Self> {
        let process = Task::of(pid.0)?;
        Ok(Self { origins: Origins::of(&process, tid)?, process })
    }
}

impl CacheServer {
    /// A process of this user has just begun that program at home.
    pub fn note_start(&self, program: PathBuf, (pid, uid): (Pid, u32)) {
        let is_alive = |sibling: Pid| Task::of(sibling.0).is_ok();
        if self.trail.lock().note_start(program, pid, is_alive) {
            Trail::record(self.trail.clone(), uid);
        }
    }

    /// For a link thread. `pid` is that of the body whose thread asks. An answer could tell any of the host's guests of a write to a
    /// file that it maps, or of a lowered limit. So none is given unless `is_up_to_date` holds once it has been found.
    pub fn ask(
        self: &Arc<Self>,
        host: &Arc<CacheClient>,
        pid: Option<Pid>,
        ask: Ask,
        is_up_to_date: impl Fn() -> bool + Send + Sync + 'static,
    ) {
        let (server, host, counted) = (self.clone(), host.clone(), host.asks.clone());
        let Some(thread) = self.thread() else { return host.outbox.send(ToHost::Viewed(ask.number, Reply::Refused)) };
        thread.spawn(async move {
            if let Err(error) = server.reply(&host, pid, &ask, &is_up_to_date).await {
                tracing::trace!(?ask.query, "not in the view: {error:#}");
                host.outbox.send(ToHost::Viewed(ask.number, Reply::Refused));
            }
            drop(counted);
            // A program's first ask is for its context.
            if let Some(pid) = pid.filter(|_| ask.query.is_none()) {
                let _ = server.give_trail(&host, (pid, ask.tid), is_up_to_date).await;
            }
        });
    }

    /// A file that a host has opened in the view. It is kept after a change, until the host has passed the revocation.
    pub fn held(&self, id: HeldId) -> Option<Arc<HeldFile>> {
        self.rehearsals.held(id).or_else(|| self.state.lock().entries.get(id.0)?.file.clone())
    }

    /// The paths by which these were opened, if all still lead to them.
    pub fn paths_of(&self, files: impl Iterator<Item = HeldId>) -> Option<Vec<Vec<u8>>> {
        self.state.lock().watcher.as_mut()?.catch_up();
        self.with_view(|entries, leases| {
            let path = |HeldId(place)| {
                let entry = Some(&entries.get(place)?.entry).filter(|entry| leases.stand(&entry.leases))?;
                if let Topic::Path { path, .. } = &entry.query.topic { Some(path.to_vec()) } else { None }
            };
            files.map(path).collect()
        })
    }

    /// As `held`, for a file that a host has mapped.
    pub fn source(&self, lease: CacheLease) -> Option<Arc<Source>> {
        self.rehearsals.source(lease).or_else(|| self.state.lock().entries.source(lease))
    }

    /// If it is a piece of the view.
    pub fn piece(&self, id: FileId) -> Option<Arc<Blob>> {
        self.rehearsals.piece(id).or_else(|| self.state.lock().entries.blob(id))
    }

    async fn reply(
        self: &Arc<Self>,
        host: &Arc<CacheClient>,
        pid: Option<Pid>,
        ask: &Ask,
        is_up_to_date: impl Fn() -> bool,
    ) -> anyhow::Result<()> {
        let (pid, send) = (pid.context("no such body")?, |reply| host.outbox.send(ToHost::Viewed(ask.number, reply)));
        let Some(query) = &ask.query else {
            return self.context_of(host, pid, ask.tid).map(|context| send(Reply::Context(context)));
        };
        ensure!(host.rights.lock().contains(&query.context.rights), "none of its guests has those rights");
        if let Some(request) = ask.leg {
            let send = move |leg| is_up_to_date().then(|| send(Reply::Leg(Box::new(leg)))).context(UNTOLD_CHANGE);
            return self.rehearsals.rehearse(host, self.actor(pid, ask.tid, query)?, (query, request), send).await;
        }
        let known = self.with_view(|entries, leases| entries.find(query, leases).cloned());
        if let Some(slot) = known.as_ref().filter(|_| ask.run >= FOLLOWS_FROM)
            && let Some(piece) = self.piece_for(slot, ask.run).await
        {
            ensure!(is_up_to_date(), UNTOLD_CHANGE);
            let give = |entries: &mut Entries, leases: &mut CacheLeases| {
                let ahead = entries.pieces_after(
                    &piece,
                    query.context.rights,
                    AHEAD_FOR_EACH * ask.run.min(LONGEST_RUN) as usize,
                );
                let (ids, standing) = lease_pieces(&[vec![piece.clone()], ahead].concat(), leases, host);
                send(Reply::Pieces(ids, standing));
                Some(())
            };
            return self.with_view(give).context("the cache has stopped");
        }
        let is_new = known.is_none();
        let slot = match known {
            Some(slot) => slot,
            None => self.add_entry(&Asker::of(pid, ask.tid)?, query).await?,
        };
        let entry = if slot.file.is_some() {
            // A few bytes from the host ask for a great many, so these are read no faster than its link takes them.
            let _turn = host.reading.acquire().await?;
            host.wait_while_behind().await?;
            spawn_blocking(|| filled(slot)).await?
        } else {
            slot.entry
        };
        ensure!(is_up_to_date(), UNTOLD_CHANGE);
        let give = |_: &mut Entries, leases: &mut CacheLeases| {
            leases.stand(&entry.leases).then(|| {
                leases.give(&entry.leases, host);
                send(Reply::Entry { entry: Box::new(entry), is_new })
            })
        };
        self.with_view(give).context("it has changed again")
    }

    fn with_view<T>(&self, work: impl FnOnce(&mut Entries, &mut CacheLeases) -> Option<T>) -> Option<T> {
        let State { watcher, entries, .. } = &mut *self.state.lock();
        work(entries, &mut watcher.as_mut()?.leases)
    }

    fn context_of(&self, host: &CacheClient, pid: Pid, tid: Pid) -> anyhow::Result<LookupContext> {
        let origins = Origins::of(&Task::of(pid.0)?, tid)?;
        let rights = Rights::of(tid, &origins)?;
        let State { rights: known, is_stopped, .. } = &mut *self.state.lock();
        ensure!(!*is_stopped, "the cache has stopped");
        if !known.contains(&rights) && known.len() < MOST_KINDS_OF_RIGHTS {
            known.push(rights.clone());
        }
        let rights = known.iter().position(|other| *other == rights).context("too many kinds of rights")? as u32;
        host.rights.lock().insert(rights);
        Ok(LookupContext { rights, folder: origins.folder_id() })
    }

    /// If the trail is that of the thread's program, gives the host its pieces as they are made.
    async fn give_trail(
        self: &Arc<Self>,
        host: &Arc<CacheClient>,
        (pid, tid): (Pid, Pid),
        is_up_to_date: impl Fn() -> bool,
    ) -> anyhow::Result<()> {
        let (mut given, program) = (host.pieces_of_trail.try_lock()?, Task::of(pid.0)?.read_link("exe")?);
        ensure!(self.trail.lock().foretells(&program));
        let rights = self.context_of(host, pid, tid)?.rights;
        let asker = Asker::of(pid, tid)?;
        self.trail.lock().needs_forerunner().then(|| tokio::spawn(self.clone().run_ahead(asker, rights)));
        while let Some((mut pieces, count)) = { self.trail.lock().pieces_after(*given, rights) } {
            ensure!(pieces.is_empty() || is_up_to_date(), UNTOLD_CHANGE);
            self.with_view(|_, leases| {
                pieces.retain(|piece| piece.leases.iter().any(|lease| leases.stand(&[*lease])));
                let (ids, standing) = (!pieces.is_empty()).then(|| lease_pieces(&pieces, leases, host))?;
                host.outbox.send(ToHost::Viewed(UNASKED, Reply::Pieces(ids, standing)));
                Some(())
            });
            *given = count;
            tokio::time::sleep(SCOUTS_POLL).await;
        }
        Ok(())
    }

    fn actor(self: &Arc<Self>, pid: Pid, tid: Pid, query: &Query) -> anyhow::Result<Actor> {
        let (Asker { process, origins }, state) = (Asker::of(pid, tid)?, &mut *self.state.lock());
        let rights = state.rights[query.context.rights as usize].clone();
        let context = LookupContext { folder: origins.folder_id(), ..query.context };
        ensure!(rights.is_plain && rights.fit(&origins) && query.topic.may_be_leased());
        ensure!(*query == Query::new(context, query.topic.clone()), "it is elsewhere");
        let (opens_alike, newest_lease) = (!state.has_own_rules, self.watcher_for(state, &process)?.leases.newest());
        Ok(Actor { pid, origins, context, credentials: rights.files, opens_alike, newest_lease })
    }

    /// Makes the entries that the trail foretells, and pieces of them.
    async fn run_ahead(self: Arc<Self>, asker: Asker, rights: u32) {
        let context = LookupContext { rights, folder: asker.origins.folder_id() };
        while let Some(steps) = { self.trail.lock().next(STEPS_IN_PIECE) } {
            let (has_caught_up, mut queries) = (steps.len() < STEPS_IN_PIECE, Vec::new());
            for step in steps {
                let (Step::Ask(topic) | Step::Map(topic)) = &step;
                let query = Query::new(context, topic.clone());
                let fact = self.fact_of(&asker, &query).await;
                queries.push(query);
                if let (Step::Map(_), Some(Fact::Opened { file, .. })) = (step, fact) {
                    self.fact_of(&asker, &Query::new(context, Topic::Copy(file.lease))).await;
                }
                tokio::task::yield_now().await;
            }
            for query in queries {
                self.piece_with(&query).await.inspect(|piece| self.trail.lock().add_piece(rights, piece));
            }
            if has_caught_up {
                tokio::time::sleep(SCOUTS_POLL).await;
            }
        }
    }

    async fn fact_of(self: &Arc<Self>, asker: &Asker, query: &Query) -> Option<Fact> {
        match self.with_view(|entries, leases| Some(entries.find(query, leases)?.entry.fact.clone())) {
            None => self.add_entry(asker, query).await.ok().map(|slot| slot.entry.fact),
            known => known,
        }
    }

    /// For a query that is new to the job.
    async fn add_entry(self: &Arc<Self>, asker: &Asker, query: &Query) -> anyhow::Result<Slot> {
        let Topic::Copy(lease) = query.topic else { return self.inquire(asker, query) };
        let opened = self.state.lock().entries.opened(lease, query.context.rights).context("it has not been opened")?;
        let file = Mapped::of_input(&self.files.servers, &opened)?;
        // `/proc/PID/maps` lacks a deferred mapping for a while. That is worth it only for the many of a program's start.
        if !file.is_software() {
            let entry = Entry { query: query.clone(), leases: vec![lease], fact: Fact::Unwatched };
            return Ok(self.state.lock().entries.add(entry, None).clone());
        }
        let source = self.files.identify(&file).await?;
        let may_share = file.local_version().is_some_and(|version| file.is_constant(&version));
        // The hash has to be true at some moment at which the lease stands.
        self.files.watches.catch_up();
        let add = |entries: &mut Entries, leases: &mut CacheLeases| {
            (!source.has_changed() && leases.stand(&[lease])).then_some(())?;
            let known = entries.find(query, leases).cloned();
            known.or_else(|| Some(entries.add_copy(query, lease, source, may_share)))
        };
        self.with_view(add).context("it has changed")
    }

    fn inquire(self: &Arc<Self>, Asker { process, origins }: &Asker, query: &Query) -> anyhow::Result<Slot> {
        let state = &mut *self.state.lock();
        let rights = state.rights[query.context.rights as usize].clone();
        // Other hosts will get this entry, so the asker's word is not enough.
        let true_context = LookupContext { folder: origins.folder_id(), ..query.context };
        ensure!(rights.fit(origins) && *query == Query::new(true_context, query.topic.clone()), "it is elsewhere");
        let (is_full, held, is_alike) = (state.entries.is_full(), state.entries.next_id(), rights.is_plain);
        let opens_alike = is_alike && !state.has_own_rules;
        let watcher = self.watcher_for(state, process)?;
        if is_full {
            watcher.forget_all();
            anyhow::bail!("the view is full");
        }
        let inquiry = Inquiry { watcher, origins, is_alike, opens_alike, held };
        let Finding { leases, fact, file } = rights.files.exercise(|| inquiry.find(&query.topic))??;
        Ok(state.entries.add(Entry { query: query.clone(), leases, fact }, file).clone())
    }

    /// A host that is close behind the first process waits for it to get ahead.
    async fn piece_for(&self, slot: &Slot, run: u32) -> Option<Arc<Piece>> {
        let (query, until) = (&slot.entry.query, slot.made + LONGEST_PATIENCE.min(PATIENCE_FOR_EACH * run));
        let is_cut = || self.with_view(|entries, leases| entries.find(query, leases)?.piece.clone()).is_some();
        while Instant::now() < until && !is_cut() {
            tokio::time::sleep(PIECE_POLL).await;
        }
        self.piece_with(query).await
    }

    async fn piece_with(&self, query: &Query) -> Option<Arc<Piece>> {
        let piece = self.with_view(|entries, leases| entries.piece_with(query, leases))?;
        let make = async || {
            let slots = |entries: &mut Entries, _: &mut _| {
                Some(piece.slots.iter().filter_map(|place| entries.get(*place).cloned()).collect())
            };
            let slots: Vec<_> = self.with_view(slots)?;
            spawn_blocking(|| write_piece(&slots.into_iter().map(filled).collect::<Vec<_>>()).ok().map(Arc::new))
                .await
                .ok()?
        };
        piece.blob.get_or_init(make).await.is_some().then_some(piece)
    }
}

/// Returns their names, and those of their leases that stand.
fn lease_pieces(
    pieces: &[Arc<Piece>],
    leases: &mut CacheLeases,
    host: &Arc<CacheClient>,
) -> (Vec<FileId>, Vec<CacheLease>) {
    let all = pieces.iter().flat_map(|piece| piece.leases.iter().copied());
    let standing: Vec<_> = all.filter(|lease| leases.stand(&[*lease])).collect();
    leases.give(&standing, host);
    (pieces.iter().filter_map(|piece| piece.id()).collect(), standing)
}

/// With its contents or its listing. This can wait for a disk.
fn filled(Slot { mut entry, file, .. }: Slot) -> Entry {
    if file.is_some_and(|file| facts::fill_in(&mut entry.fact, &file).is_err()) {
        entry.fact = Fact::Unwatched;
    }
    entry
}

/// Its name has a secret in it, so only the hosts that home tells can ask anybody for it.
pub fn write_piece(entries: &[Entry]) -> std::io::Result<Blob> {
    let bytes = encode_piece(entries);
    let mut file = File::from(memfd_create("roam-view", MemfdFlags::CLOEXEC)?);
    file.write_all(&bytes)?;
    let audience = Audience::Job(roam_net::random_bytes());
    let id = FileId { hash: blake3::hash(&bytes).into(), len: bytes.len() as u64, audience };
    Ok(Blob::whole(id, Place::file(file, id.len)))
}
