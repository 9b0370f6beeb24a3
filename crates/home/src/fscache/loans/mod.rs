//! Loans: short cache leases on one process's open file, where events alone cannot tell of every change.
//!
//! That is so on a server, on an overlay, and for a file that the process has open for writing too. Before each batch leaves for
//! a host, the keeper looks at what its own kernel knows of the files on loan there. So the host is no further behind than home.

mod opening;

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::File;
use std::io;
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use roam_os::writers::Drops;
use roam_protocol::Pid;
use roam_protocol::fscache::{CacheLease, CachedFile, Grant};
use roam_protocol::input::{Contents, LoanRequest};
use rustix::fs::inotify::{ReadFlags, WatchFlags};
use tokio::time::Instant;

use self::opening::{Opening, Terms};
use super::client::{CacheClient, UNTOLD_CHANGE};
use crate::files::inotify::{Client, Inotify, PAUSE};
use crate::files::mapped::Version;
use crate::files::server::FileServers;

/// For one host. Each costs about 10 µs before each of its batches.
const MOST_LOANS: usize = 32;
/// Forgetting them costs a second reading.
const MOST_CONTENTS: usize = 1 << 14;
/// Of the same bytes, that are tried in turn.
const MOST_OPENINGS: usize = 16;
const CHANGES: WatchFlags =
    WatchFlags::MODIFY.union(WatchFlags::CLOSE_WRITE).union(WatchFlags::ATTRIB).union(WatchFlags::MOVE_SELF);

pub struct Loans {
    inotify: Arc<Inotify>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By the address of the client, which each loan holds.
    by_host: HashMap<usize, Vec<Loan>>,
    contents: HashMap<(Version, Option<Drops>), Contents>,
    /// For each host.
    openings: HashMap<(usize, Contents), (Version, Openings)>,
    last_number: u64,
    watches: HashSet<i32>,
    /// Each who is adding a watch holds a reference. It could be one of those above, so none is removed meanwhile.
    adding: Arc<()>,
    servers: FileServers,
    is_listening: bool,
    is_stopped: bool,
}

/// The latest first.
type Openings = VecDeque<Arc<Opening>>;

struct Loan {
    number: u64,
    host: Arc<CacheClient>,
    opening: Arc<Opening>,
    watch: i32,
    /// `None` while the file is being examined.
    given: Option<(CacheLease, Version, Instant)>,
}

/// Ends a loan when it is dropped.
struct Running {
    loans: Arc<Loans>,
    host: usize,
    number: u64,
}

impl Loans {
    pub fn new(inotify: Arc<Inotify>) -> Arc<Self> {
        Arc::new(Self { inotify, state: Mutex::default() })
    }

    /// `send` queues the grant for the host, before any revocation can be.
    pub async fn lend(
        self: &Arc<Self>,
        host: &Arc<CacheClient>,
        (pid, request): (Pid, LoanRequest),
        is_up_to_date: impl Fn() -> bool,
        send: impl FnOnce(Grant),
    ) -> anyhow::Result<()> {
        let opening = Arc::new(Opening::find(pid, request.descriptor, |device| self.state.lock().servers.of(device))?);
        // Whoever shares it could map it, store and unmap it between two looks.
        ensure!(request.is_unshared || !opening.is_writable, "another process may write through it");
        let (running, began, examined) = (self.begin(host, &opening).await?, Instant::now(), opening.clone());
        let examining = opening.server.run(move || Ok(examined.examine()));
        let terms = opening.server.unless_stalled(0, examining).await??;
        ensure!(is_up_to_date(), UNTOLD_CHANGE);
        let (mut state, end) = (self.state.lock(), began + terms.term);
        self.read_events(&mut state);
        let lease = state.note_opening(running.host, opening, &terms).loan(running.number);
        let mut loans = state.by_host.get_mut(&running.host).into_iter().flatten();
        loans.find(|loan| loan.number == running.number).context("it has changed")?.given =
            Some((lease, terms.version, end));
        let (len, position, (status, start)) = (terms.version.len, terms.position, Default::default());
        let file = Some(Box::new(CachedFile { lease, len, position, status, start }));
        send(Grant { leases: vec![lease], file });
        tokio::spawn(async move {
            tokio::time::sleep_until(end).await;
            drop(running);
        });
        Ok(())
    }

    pub fn has_lent(&self, host: &CacheClient, contents: Contents) -> bool {
        self.state.lock().openings.contains_key(&(address(host), contents))
    }

    /// Runs `work` on a file that has these contents, and their length, even if their loan has ended.
    pub async fn read<T: Send + 'static>(
        &self,
        host: &CacheClient,
        contents: Contents,
        work: impl FnOnce(&File, u64) -> io::Result<T> + Clone + Send + 'static,
    ) -> Option<T> {
        let (version, openings) = self.state.lock().openings.get(&(address(host), contents))?.clone();
        for opening in openings {
            let (server, work) = (opening.server.clone(), work.clone());
            let reading = server.run(move || Ok(opening.read(version, |file| work(file, version.len))));
            if let Ok(result) = server.unless_stalled(0, reading).await.ok()? {
                return Some(result);
            }
        }
        None
    }

    /// Revokes the host's loans on whatever home's kernel knows to have changed by now.
    pub fn catch_up_for(&self, host: &CacheClient) {
        let given: Vec<_> = match self.state.lock().by_host.get(&address(host)) {
            Some(loans) => loans.iter().filter_map(|it| Some((it.number, it.opening.clone(), it.given?))).collect(),
            None => return,
        };
        let over = |(number, opening, (_, version, end)): (u64, Arc<Opening>, (_, _, _))| {
            (Instant::now() >= end || opening.has_lost_pages() || opening.check(version).is_err()).then_some(number)
        };
        let (over, mut state) = (given.into_iter().filter_map(over).collect::<Vec<_>>(), self.state.lock());
        state.end(address(host), &over);
        // A writer that had gone again by the time of that look has left an event.
        self.read_events(&mut state);
    }

    /// For good.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        state.by_host.clear();
        state.openings.clear();
    }

    /// From now on a change ends the loan, although it has not been given yet.
    async fn begin(self: &Arc<Self>, host: &Arc<CacheClient>, opening: &Arc<Opening>) -> anyhow::Result<Running> {
        let _adding = self.state.lock().adding.clone();
        let place = Arc::new(opening.place()?);
        let adding = self.inotify.add(Client::Loans, (&place, &opening.server), CHANGES);
        let (watch, mut state) = (opening.server.unless_stalled(0, adding).await?, self.state.lock());
        state.watches.insert(watch);
        if !std::mem::replace(&mut state.is_listening, true) {
            tokio::spawn(self.clone().listen());
        }
        self.read_events(&mut state);
        ensure!(!state.is_stopped, "the job could tell");
        let (number, loans) = (state.next_number(), state.by_host.entry(address(host)).or_default());
        ensure!(loans.len() < MOST_LOANS, "its host has too many");
        loans.push(Loan { number, host: host.clone(), opening: opening.clone(), watch, given: None });
        Ok(Running { loans: self.clone(), host: address(host), number })
    }

    async fn listen(self: Arc<Self>) {
        loop {
            self.inotify.filled(Client::Loans).await;
            self.read_events(&mut self.state.lock());
            self.remove_idle_watches(&mut self.state.lock());
            tokio::time::sleep(PAUSE).await;
        }
    }

    fn read_events(&self, state: &mut State) {
        let events = self.inotify.take(Client::Loans);
        if events.iter().any(|event| event.kind.contains(ReadFlags::QUEUE_OVERFLOW)) {
            state.by_host.clear();
        } else if !events.is_empty() {
            let changed: HashSet<_> = events.iter().map(|event| event.watch).collect();
            state.by_host.values_mut().for_each(|loans| loans.retain(|loan| !changed.contains(&loan.watch)));
        }
    }

    fn remove_idle_watches(&self, state: &mut State) {
        if Arc::strong_count(&state.adding) == 1 && state.watches.len() > 2 * MOST_LOANS * state.by_host.len() {
            let used: HashSet<_> = state.by_host.values().flatten().map(|loan| loan.watch).collect();
            state
                .watches
                .extract_if(|watch| !used.contains(watch))
                .for_each(|it| self.inotify.remove(Client::Loans, it));
        }
    }
}

impl State {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn note_opening(&mut self, host: usize, opening: Arc<Opening>, terms: &Terms) -> Contents {
        if self.contents.len().max(self.openings.len()) >= MOST_CONTENTS {
            self.contents.clear();
            self.openings.clear();
        }
        let new = Contents::on_loan(self.next_number());
        let contents =
            if terms.is_lasting { *self.contents.entry((terms.version, opening.drops)).or_insert(new) } else { new };
        let (_, openings) = self.openings.entry((host, contents)).or_insert((terms.version, VecDeque::new()));
        openings.retain(|other| (other.pid, other.descriptor) != (opening.pid, opening.descriptor));
        openings.push_front(opening);
        openings.truncate(MOST_OPENINGS);
        contents
    }

    fn end(&mut self, host: usize, numbers: &[u64]) {
        let Some(loans) = self.by_host.get_mut(&host) else { return };
        loans.retain(|loan| !numbers.contains(&loan.number));
        if loans.is_empty() {
            self.by_host.remove(&host);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.given.inspect(|(lease, ..)| self.host.revoke(vec![*lease]));
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let mut state = self.loans.state.lock();
        state.end(self.host, &[self.number]);
        self.loans.remove_idle_watches(&mut state);
    }
}

fn address(host: &CacheClient) -> usize {
    std::ptr::from_ref(host).addr()
}
