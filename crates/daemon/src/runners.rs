//! The jobs that this node hosts: starting their runners, and handing them the connections that ask for them.

use std::collections::{HashMap, HashSet};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::time::Duration;

use roam_net::link::JobTag;
use roam_net::local::{MESSAGE_LIMIT_BYTES, Reader, Writer};
use roam_os::clock::monotonic_ns;
use roam_protocol::lease::STOPPED_AFTER_NS;
use roam_protocol::lift::Lifts;
use roam_protocol::listing::GuestRow;
use roam_protocol::local::{FromRunner, JobLabel, RunnerSpec, Terms, ToRunner};
use roam_protocol::{JobKey, NodeId};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::guests::JobCgroup;
use crate::{Daemon, quotas, spawn};

const RUNNER_LIMIT: usize = 1024;
const START_TIMEOUT: Duration = Duration::from_secs(6);
/// Connections that a runner has not taken yet. More are dropped, and their senders try again.
const DOOR_LIMIT: usize = 256;

const EXIT_CHECK_PERIOD: Duration = Duration::from_millis(2);
const NAME_LIMIT_BYTES: usize = 256;
const CGROUP_REMOVALS: u32 = 60;

#[derive(Default)]
pub struct Runners {
    connected: HashMap<JobTag, Runner>,
    /// An entry goes when its runner connects or ends, which wakes those who wait for it.
    starting: HashMap<JobTag, Start>,
    /// Of the runners of other protocols, which a restart has left behind. No new ones come, so none is removed.
    foreign_doors: HashMap<JobTag, mpsc::Sender<OwnedFd>>,
    /// Of the jobs that have asked for room. A runner is given its job's, and brings that to the next daemon.
    labels: HashMap<JobKey, JobLabel>,
    /// For each home and user, so that a new job does not bring a new budget.
    lifts: HashMap<(NodeId, u32), Lifts>,
}

struct Start {
    key: JobKey,
    home: NodeId,
    cgroup: JobCgroup,
    waiters: watch::Sender<()>,
}

pub struct Runner {
    pub key: JobKey,
    pub pid: i32,
    pub home: NodeId,
    label: JobLabel,
    pub guests: u32,
    pub cached_bytes: u64,
    pub cgroup: JobCgroup,
    terms: watch::Sender<Terms>,
    door: mpsc::Sender<OwnedFd>,
}

impl Runner {
    pub fn set_terms(&self, terms: Terms) {
        self.terms.send_if_modified(|before| std::mem::replace(before, terms) != terms);
    }
}

impl Runners {
    pub fn is_empty(&self) -> bool {
        self.connected.is_empty() && self.starting.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Runner> {
        self.connected.values()
    }

    pub fn lifts(&self, runner: &Runner) -> Lifts {
        self.lifts.get(&(runner.home.clone(), runner.key.uid())).copied().unwrap_or_default()
    }

    /// Those of the jobs that this job's user has here.
    fn users_cgroups(&self, key: JobKey, home: &NodeId) -> impl Iterator<Item = &JobCgroup> {
        let starting = self.starting.values().map(|start| (start.key, &start.home, &start.cgroup));
        let jobs = self.iter().map(|runner| (runner.key, &runner.home, &runner.cgroup)).chain(starting);
        jobs.filter(move |job| (job.0.uid(), job.1) == (key.uid(), home)).map(|(_, _, cgroup)| cgroup)
    }

    /// Whether the job's user may have another runner here, by the rule of `quotas`.
    fn check_share(&self, key: JobKey, home: &NodeId) -> Result<(), String> {
        let (held, all) = (self.users_cgroups(key, home).count(), self.connected.len() + self.starting.len());
        match quotas::may_take(held, all, quotas::within_descriptors(RUNNER_LIMIT, 8)) {
            true => Ok(()),
            false => Err(format!("it hosts {all} jobs already, and this user's share of them is {held}")),
        }
    }
}

impl Daemon {
    pub fn note_label(&self, key: JobKey, JobLabel { job, user }: JobLabel) {
        let labels = &mut self.runners.borrow_mut().labels;
        if !labels.contains_key(&key) {
            let present: HashSet<_> = self.placing.node.borrow().ledger.guest_jobs().map(|(key, ..)| key).collect();
            labels.retain(|key, _| present.contains(key));
        }
        labels.insert(key, JobLabel { job, user: user[..user.floor_char_boundary(NAME_LIMIT_BYTES)].to_owned() });
    }

    pub fn guest_rows(&self) -> Vec<GuestRow> {
        let (runners, node, machine) =
            (self.runners.borrow(), self.placing.node.borrow(), self.placing.machine.borrow());
        let row = |runner: &Runner| GuestRow {
            home: runner.home.clone(),
            user: runner.label.user.clone(),
            job: runner.label.job,
            cores: node.ledger.part(runner.key).cores,
            processes: runner.guests,
            memory_bytes: machine.guests.bytes_of(&runner.cgroup) + runner.cached_bytes,
            cpu_seconds: machine.guests.cpu_time_of(&runner.cgroup).as_secs_f64(),
        };
        let mut rows: Vec<_> = runners.iter().filter(|runner| runner.guests > 0).map(row).collect();
        rows.sort_by(|one, other| (&one.home, one.job).cmp(&(&other.home, other.job)));
        rows
    }

    /// Returns once the job has a runner here that is ready for connections.
    pub async fn ensure_runner(self: &Rc<Self>, key: JobKey, home: &NodeId) -> Result<(), String> {
        let tag = JobTag::from(key);
        while self.runners.borrow().connected.get(&tag).is_some_and(|runner| runner.door.is_closed()) {
            tokio::time::sleep(EXIT_CHECK_PERIOD).await;
        }
        if !self.runners.borrow().connected.contains_key(&tag) {
            let mut start = self.start_runner(key, home)?;
            let _ = timeout(START_TIMEOUT, start.changed()).await;
        }
        match self.runners.borrow().connected.get(&tag) {
            Some(runner) if runner.home == *home => Ok(()),
            Some(_) => Err("the job has another home".into()),
            None => Err("its runner did not start; the daemon's log there says why".into()),
        }
    }

    fn start_runner(self: &Rc<Self>, key: JobKey, home: &NodeId) -> Result<watch::Receiver<()>, String> {
        let (tag, mut runners) = (JobTag::from(key), self.runners.borrow_mut());
        if let Some(start) = runners.starting.get(&tag) {
            return Ok(start.waiters.subscribe());
        }
        runners.check_share(key, home)?;
        let cgroup =
            self.placing.machine.borrow().guests.new_name(runners.users_cgroups(key, home).next(), home == self.node());
        let label = runners.labels.get(&key).cloned().unwrap_or_default();
        let spec = RunnerSpec {
            node: self.spec.clone(),
            key,
            home: home.clone(),
            label,
            cache: self.settings.cache(),
            state: self.settings.state(),
            cgroup,
        };
        let mut child =
            spawn::start("runner", &[], &spec, &self.identity, None).map_err(|error| format!("{error:#}"))?;
        let (waiters, started) = watch::channel(());
        runners.starting.insert(tag, Start { key, home: home.clone(), cgroup: spec.cgroup, waiters });
        let (daemon, own_start) = (self.clone(), started.clone());
        spawn_local(async move {
            let _ = child.wait().await;
            // Once this runner had connected, an entry would be its successor's.
            if own_start.has_changed().is_ok() {
                daemon.runners.borrow_mut().starting.remove(&tag);
            }
        });
        Ok(started)
    }

    pub async fn hand_to_runner(self: &Rc<Self>, tag: JobTag, socket: OwnedFd) -> io::Result<()> {
        let is_wanted =
            |(key, home, _): (JobKey, &NodeId, u32)| (JobTag::from(key) == tag).then(|| (key, home.clone()));
        let tenant = self.placing.node.borrow().ledger.guest_jobs().find_map(is_wanted);
        if let Some((key, home)) = tenant {
            self.ensure_runner(key, &home).await.map_err(io::Error::other)?;
        }
        let runners = self.runners.borrow();
        let door = runners.connected.get(&tag).map(|runner| &runner.door).or(runners.foreign_doors.get(&tag));
        let door = door.ok_or_else(|| io::Error::other("it asked for a job that is not here"))?;
        door.try_send(socket).map_err(io::Error::other)
    }

    /// Hands a runner of another protocol its connections, until its line breaks.
    pub async fn keep_foreign_door(&self, tag: JobTag, writer: &mut Writer) {
        let (door, mut arrivals) = mpsc::channel(DOOR_LIMIT);
        self.runners.borrow_mut().foreign_doors.insert(tag, door);
        while let Some(socket) = arrivals.recv().await
            && writer.send(&ToRunner::Connection, Some(socket.as_fd())).await.is_ok()
        {}
    }

    pub async fn serve_runner(
        self: Rc<Self>,
        spec: RunnerSpec,
        pid: i32,
        mut reader: Reader,
        mut writer: Writer,
    ) -> io::Result<()> {
        let (key, tag) = (spec.key, JobTag::from(spec.key));
        let (door, mut arrivals) = mpsc::channel(DOOR_LIMIT);
        let (terms, mut new_terms) = watch::channel(self.placing.node.borrow().ledger.terms(key));
        let (home, label, cgroup) = (spec.home.clone(), spec.label.clone(), spec.cgroup.clone());
        let runner = Runner { key, pid, home, label, guests: 0, cached_bytes: 0, cgroup, terms, door };
        self.runners.borrow_mut().connected.insert(tag, runner);
        self.runners.borrow_mut().starting.remove(&tag);

        let (mut charters, (notices, mut unsent)) = (self.trust.changes(), mpsc::channel(DOOR_LIMIT));
        let handing = async {
            new_terms.mark_changed();
            loop {
                let (message, socket): (_, Option<OwnedFd>) = tokio::select! {
                    biased;
                    Ok(()) = charters.changed() => (ToRunner::Notice(self.charter_notice()), None),
                    Some(notice) = unsent.recv() => (ToRunner::Notice(notice), None),
                    Ok(()) = new_terms.changed() => (ToRunner::Terms(*new_terms.borrow()), None),
                    socket = arrivals.recv() => match socket {
                        Some(socket) => (ToRunner::Connection, Some(socket)),
                        None => return Ok(()),
                    },
                };
                writer.send(&message, socket.as_ref().map(AsFd::as_fd)).await?;
            }
        };
        let listening = async {
            loop {
                match reader.recv(MESSAGE_LIMIT_BYTES).await?.0 {
                    FromRunner::Guests { count, arriving } => {
                        self.runners.borrow_mut().connected.entry(tag).and_modify(|runner| runner.guests = count);
                        self.placing.tell(|placer| {
                            placer.ledger.inherit(self.now(), key, &spec.home, count);
                            arriving.into_iter().for_each(|reservation| placer.ledger.redeem(key, reservation));
                        });
                        self.measure_memory();
                    }
                    FromRunner::AskRenewal(node) => {
                        let (daemon, notices) = (self.clone(), notices.clone());
                        spawn_local(async move { notices.try_send(daemon.renewal_notice(&node).await?).ok() });
                    }
                    FromRunner::Cached { bytes } => {
                        self.runners.borrow_mut().connected.entry(tag).and_modify(|runner| runner.cached_bytes = bytes);
                    }
                    FromRunner::Lifted(length, left) => {
                        let (now, lifts) = (Duration::from_nanos(monotonic_ns()), &mut self.runners.borrow_mut().lifts);
                        lifts.retain(|_, ration| !ration.is_whole(now));
                        let ration = lifts.entry((spec.home.clone(), key.uid())).or_default();
                        ration.spend(now, length, false);
                        ration.merge(left);
                    }
                    FromRunner::AskTerms => {
                        self.runners.borrow().connected.get(&tag).inspect(|runner| runner.terms.send_modify(|_| ()));
                    }
                    FromRunner::NeedsMemory { least_bytes } => {
                        self.measure_memory();
                        self.placing.tell(|placer| placer.ledger.grow(key, least_bytes));
                    }
                }
            }
        };
        let ended: io::Result<()> = tokio::select! {
            ended = handing => ended,
            ended = listening => ended,
        };
        // A dying runner's sockets close before its bodies are killed, and home takes a successor's welcome to mean that they are.
        drop(arrivals);
        let _ = timeout(Duration::from_nanos(STOPPED_AFTER_NS), exit_of(pid)).await;
        if self.runners.borrow().connected.get(&tag).is_some_and(|runner| runner.pid == pid) {
            self.runners.borrow_mut().connected.remove(&tag);
            self.placing.tell(|placer| {
                placer.ledger.set_use(key, &spec.home, 0, 0);
                placer.ledger.set_cached(key, 0);
            });
        }
        self.placing.machine.borrow().guests.restore_priority();
        // The kernel is still ending the bodies of a runner that was killed.
        for _ in 0..CGROUP_REMOVALS {
            if self.placing.machine.borrow_mut().guests.remove(&spec.cgroup).is_ok() {
                break;
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        if self.runners.borrow().users_cgroups(key, &spec.home).next().is_none() {
            self.placing.machine.borrow_mut().guests.remove_user_of(&spec.cgroup);
        }
        ended
    }
}

/// Fails if the process is gone already.
async fn exit_of(pid: i32) -> io::Result<()> {
    let pid = Pid::from_raw(pid).ok_or(io::ErrorKind::NotFound)?;
    roam_os::watch(pidfd_open(pid, PidfdFlags::empty())?)?.readable().await.map(drop)
}
