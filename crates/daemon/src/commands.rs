//! What the daemon does for `roam` commands, and who may ask for what.

use roam_protocol::NodeId;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, Stream, StreamExt};
use roam_net::local::{Reader, Writer};
use roam_protocol::listing::{Event, JobRow, ProcessRow};
use roam_protocol::local::{Answer, Destination, KeeperSpec, Question, Reply, Request, RunOptions};
use roam_protocol::{JobKey, Pid};
use tokio::time::{Instant, timeout, timeout_at};

use crate::job_files::{self, SavedJob};
use crate::quotas::{Claim, Resource};
use crate::{Daemon, explain, spawn};

/// A listing leaves out a keeper that is silent for this long.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);
/// The same for the keeper of another user's job, which that user may be keeping busy. It counts from the first listing
/// that the keeper left unanswered, so later ones do not wait at all.
const OTHERS_TIMEOUT: Duration = Duration::from_secs(3);

/// What a listing has in the place of another user's command line.
pub const HIDDEN: &str = "(hidden)";

/// The process at the other end of the socket, as the kernel tells it.
#[derive(Clone, Copy)]
pub struct Caller {
    pub uid: u32,
    /// The user ID to which its use of the node is charged.
    pub account: u32,
    pub pid: i32,
}

impl Caller {
    pub fn may_see(self, uid: u32) -> bool {
        self.uid == 0 || self.uid == uid
    }

    pub fn view_job(self, (uid, row): (u32, JobRow)) -> JobRow {
        if self.may_see(uid) { row } else { JobRow { command: HIDDEN.to_owned(), ..row } }
    }

    /// One of `uid`'s events as the caller may see it. A reason may name a process's files.
    pub fn view(self, (uid, event): (u32, &Event)) -> Event {
        let mut event = event.clone();
        if !self.may_see(uid) {
            (event.command, event.directory) = (None, None);
            event.reason = "only its user or root may see why".to_owned();
        }
        event
    }

    fn list<'a>(self, events: impl Iterator<Item = (u32, &'a Event)>) -> Reply {
        Reply::Events(events.map(|event| self.view(event)).collect())
    }
}

/// What a request takes of its user's share while it is served.
pub fn resource_for(request: &Request) -> Resource {
    match request {
        Request::Run { .. } => Resource::Job,
        Request::Events { follow: true } | Request::Wait(_) => Resource::Follower,
        _ => Resource::Command,
    }
}

pub async fn send_reply(writer: &mut Writer, reply: Result<Reply, String>) -> io::Result<()> {
    timeout(ANSWER_TIMEOUT, writer.send(&reply, None)).await?
}

impl Daemon {
    pub async fn serve_command(
        self: Rc<Self>,
        caller: Caller,
        request: Request,
        claim: Rc<Claim>,
        mut reader: Reader,
        mut writer: Writer,
    ) -> io::Result<()> {
        // A command says nothing more, so this ends when it has gone.
        let gone = reader.recv::<()>(0);
        let _turn = match request {
            Request::Run { .. }
            | Request::MapGroups
            | Request::Move(..)
            | Request::Drain(_)
            | Request::Vacate
            | Request::Resume => None,
            Request::Events { follow: true } => {
                return tokio::select! {
                    ended = self.follow_events(caller, &claim, &mut writer) => ended,
                    _ = gone => Ok(()),
                };
            }
            Request::Wait(job) => {
                return tokio::select! {
                    ended = self.wait_for_job(caller, job, &mut writer) => ended,
                    _ = gone => Ok(()),
                };
            }
            _ => Some(claim.listing_turn().await),
        };
        let reply = match request {
            Request::Events { .. } => Ok(caller.list(self.history.borrow().events())),
            Request::Losses => self.send_losses(caller, &mut writer).await?,
            Request::Limit(job) => self.limit(caller, job).await.map(Reply::Limit),
            Request::SetMaxCores { job, most } => self.set_max_cores(caller, job, most).await.map(|()| Reply::Done),
            Request::Overview { everyone, first } => Ok(Reply::Overview(self.overview(caller, everyone, first).await)),
            Request::Timeline(job) => self.timeline(caller, job).await.map(Reply::Timeline),
            Request::Run { command, options } => self.run(caller, &claim, command, options).await,
            Request::MapGroups => roam_os::confine::groups::map_all(caller.pid, caller.uid)
                .map(|()| Reply::Done)
                .map_err(|error| format!("giving it its groups: {error}")),
            Request::Processes => Ok(self.processes(caller).await),
            Request::Jobs | Request::Wait(_) => {
                Ok(Reply::Jobs(self.jobs(Some(caller.uid)).await.into_iter().map(|job| caller.view_job(job)).collect()))
            }
            Request::ClusterJobs => Ok(self.cluster_jobs(caller).await),
            Request::Kill { job, signal } => self.kill(caller, job, signal).await,
            Request::Guests if caller.uid != 0 => Err("only root can list a node's guests; use sudo".into()),
            Request::Guests => Ok(Reply::Guests(self.guest_rows())),
            Request::Move(pid, destination) => self.move_process(caller, &claim, pid, destination).await,
            Request::Why(pid) => self.why(caller, pid).await.map(Reply::Why),
            Request::Nodes => Ok(Reply::Nodes(self.nodes_with_cpus().await)),
            Request::Drain(_) | Request::Vacate | Request::Resume if caller.uid != 0 => {
                Err("only root can drain or undrain a node; use sudo".into())
            }
            Request::Drain(draining) => {
                self.drain(draining).await.map(|()| Reply::Done).map_err(|error| explain(&error))
            }
            Request::Resume => {
                self.resume();
                Ok(Reply::Done)
            }
            Request::Vacate => {
                self.vacate().await;
                Ok(Reply::Done)
            }
        };
        send_reply(&mut writer, reply).await
    }

    /// In as many replies as it takes, beginning with those that memory has no room for. Returns the reply that ends them.
    async fn send_losses(&self, caller: Caller, writer: &mut Writer) -> io::Result<Result<Reply, String>> {
        const LOSSES_IN_A_REPLY: usize = 64;
        let key = |loss: &Event| (loss.job, job_files::identity(loss));
        let latest = Vec::from_iter(self.history.borrow().lost_and_unfinished().into_iter().map(|it| caller.view(it)));
        let (known, overflowed) = (HashSet::<_>::from_iter(latest.iter().map(key)), self.history.borrow().overflowed());
        for job in overflowed {
            let read = move |state: &Path| job_files::read(state, job_files::open(state, job).ok()?);
            let Some(saved) = self.state.on_disk(read).await else {
                return Ok(Err(format!("the losses of job {job} are on a disk that does not answer; try again")));
            };
            let Some(SavedJob { user, losses, unfinished, .. }) = saved else { continue };
            let older = Vec::from_iter(losses.iter().chain(&unfinished).filter(|loss| !known.contains(&key(loss))));
            for some in older.chunks(LOSSES_IN_A_REPLY) {
                send_reply(writer, Ok(caller.list(some.iter().map(|loss| (user.uid, *loss))))).await?;
            }
        }
        send_reply(writer, Ok(Reply::Events(latest))).await.map(|()| Ok(Reply::Done))
    }

    async fn run(
        &self,
        caller: Caller,
        claim: &Rc<Claim>,
        command: String,
        mut options: RunOptions,
    ) -> Result<Reply, String> {
        if caller.pid == 0 {
            return Err("the daemon cannot see this process; run it in the daemon's PID namespace".into());
        }
        let is_home = |node: &NodeId| node.0 == "home" || node == self.node();
        if let Some(keeper) = spawn::keeper_of(caller.pid) {
            let mut job = self.keepers.borrow().options_of(keeper);
            // The caller compares them, so home gets the name that it has used.
            if let Some(job) = job.as_mut().filter(|job| job.on.as_ref().is_some_and(is_home)) {
                job.on = options.on.filter(is_home).or(job.on.take());
            }
            let waived = spawn::waived_by(keeper).map_err(|error| format!("looking at the job's keeper: {error}"))?;
            return Ok(Reply::InJob { options: job.map(Box::new), waived });
        }
        if caller.uid == 0 && self.settings.root_jobs == Some(false) {
            return Err("a job of root's would give root here to each of its hosts. Run it as a user, or set `root_jobs = true`".into());
        }
        let hosts = self.choose_hosts(&options).await?;
        if options.confine.is_none() && !self.settings.confine.is_empty() {
            return Ok(Reply::Confine(self.settings.confine.clone()));
        }
        match &mut options.on {
            Some(node) if is_home(node) => *node = self.node().clone(),
            Some(node) if hosts.as_ref().is_some_and(|hosts| !hosts.contains(node)) => {
                return Err(format!("{node} is not among the job's hosts"));
            }
            Some(node) => drop(self.find_member(node).await?),
            None => {}
        }
        let waived = [
            (!self.settings.confine.is_empty() && !options.is_confined()).then_some("confine"),
            (!is_all(&self.settings.hosts) && hosts.is_none()).then_some("hosts"),
        ];
        let waived = Vec::from_iter(waived.into_iter().flatten());
        self.start_job(caller, claim, command, options, hosts, &waived).await.map(|()| Reply::Seized {
            read_only: self.settings.read_only.clone(),
            shows_baseline: self.spec.shown.faults,
        })
    }

    /// `None` stands for all. A name that the user gives must be known, but the settings may name a node that is yet to come.
    async fn choose_hosts(&self, options: &RunOptions) -> Result<Option<BTreeSet<NodeId>>, String> {
        let names = if options.hosts.is_empty() { &self.settings.hosts } else { &options.hosts };
        if is_all(names) {
            return Ok(None);
        }
        let mut hosts = BTreeSet::new();
        for name in names {
            let node = NodeId(name.clone());
            match self.settings.group(name) {
                Some(nodes) => hosts.extend(nodes.map(|node| NodeId(node.to_owned()))),
                None if options.hosts.is_empty() || node == *self.node() => drop(hosts.insert(node)),
                None => drop(hosts.insert(self.find_member(&node).await?.node)),
            }
        }
        Ok(Some(hosts))
    }

    async fn processes(&self, caller: Caller) -> Reply {
        let mut unanswered: BTreeSet<_> = self.keepers.borrow().specs().iter().map(|spec| spec.job).collect();
        let answers = self
            .ask_all(Question::Processes, |job| job.uid == caller.uid)
            .collect::<Vec<_>>()
            .await
            .into_iter()
            .flatten();
        let lists = answers.filter_map(|(job, answer)| {
            let Answer::Processes(mut rows) = answer else { return None };
            unanswered.remove(&job.job);
            rows.iter_mut().filter(|_| !caller.may_see(job.uid)).for_each(|row| row.command = HIDDEN.to_owned());
            Some(rows)
        });
        let mut rows: Vec<_> = lists.flatten().collect();
        rows.sort_by_key(|row| (row.job, row.pid));
        ProcessRow::shorten_commands(&mut rows);
        // The others have ended meanwhile.
        let running: BTreeSet<_> = self.keepers.borrow().specs().iter().map(|spec| spec.job).collect();
        Reply::Processes { rows, silent: unanswered.intersection(&running).copied().collect() }
    }

    /// Each with its user's ID. Only the keepers of the user who asks are waited for long.
    pub async fn jobs(&self, asker: Option<u32>) -> Vec<(u32, JobRow)> {
        // Each keeper either answers, which renews its row, or ends, which leaves its last word in the history.
        self.ask_all(Question::Job, |job| Some(job.uid) == asker).count().await;
        let (keepers, history) = (self.keepers.borrow(), self.history.borrow());
        let rows: BTreeMap<_, _> =
            keepers.rows().chain(history.jobs()).map(|(uid, row)| (row.job, (uid, row.clone()))).collect();
        rows.into_values().collect()
    }

    async fn set_max_cores(&self, caller: Caller, job: u64, most: Option<u32>) -> Result<(), String> {
        self.own_job(caller, Some(job), "change")?;
        if most == Some(0) {
            return Err("a job needs at least one core; `roam kill --signal STOP` stops it".into());
        }
        match self.ask_job(job, Question::SetMaxCores(most)).await {
            // This renews its row, by which a `roam run` inside the job is judged.
            Some(Answer::MaxCoresSet(true)) => {
                self.ask_job(job, Question::Job).await;
                Ok(())
            }
            Some(_) => Err(format!(
                "job {job} keeps to no limit, since `--on`, `--shuffle` or this node's setting `manual` places its processes"
            )),
            None if self.find_job(job)?.1.running => {
                Err(format!("the keeper of job {job} has not answered; try again"))
            }
            None => Err(format!("job {job} has ended; `roam jobs` shows those that are running")),
        }
    }

    async fn move_process(
        &self,
        caller: Caller,
        claim: &Claim,
        pid: Pid,
        destination: Destination,
    ) -> Result<Reply, String> {
        let turn = claim.listing_turn().await;
        let (key, _) = self.locate(caller, pid).await?;
        drop(turn);
        let destination = match destination {
            Destination::Node(node) if node != *self.node() => Destination::Node(self.find_member(&node).await?.node),
            _ => Destination::Home,
        };
        match self.ask_keeper(key, Question::Move(pid, destination)).await {
            Some(Answer::Moved(moved)) => moved.map(Reply::Moved),
            _ => Err(format!("process {pid} ended before it had moved")),
        }
    }

    /// The job of one of the caller's processes, and why the process is where it is.
    pub async fn locate(&self, caller: Caller, pid: Pid) -> Result<(JobKey, String), String> {
        // The first that knows it settles the matter, so that no other job's keeper is waited for.
        let knows = |answer: &Option<(_, Answer)>| std::future::ready(matches!(answer, Some((_, Answer::Why(_)))));
        match self.ask_all(Question::Why(pid), |job| caller.may_see(job.uid)).filter(knows).next().await.flatten() {
            Some((job, _)) if !caller.may_see(job.uid) => {
                Err(format!("process {pid} belongs to another user, {}; only that user or root may do this", job.user))
            }
            Some((job, Answer::Why(why))) => Ok((job.key, why)),
            _ => Err(format!("no job of this node has a process {pid}; `roam ps` lists those that there are")),
        }
    }

    /// Each keeper's answer as it comes, or `None` for one that gives none.
    fn ask_all(
        &self,
        question: Question,
        is_callers: impl Fn(&KeeperSpec) -> bool,
    ) -> impl Stream<Item = Option<(Rc<KeeperSpec>, Answer)>> + Unpin {
        let ask = |job: Rc<KeeperSpec>| {
            let silent_since = self.keepers.borrow_mut().begin_waiting(job.key);
            let deadline =
                if is_callers(&job) { Instant::now() + ANSWER_TIMEOUT } else { silent_since + OTHERS_TIMEOUT };
            let answer = timeout_at(deadline, self.ask_keeper(job.key, question.clone()));
            async move { Some((job, answer.await.ok()??)) }
        };
        let jobs = self.keepers.borrow().specs();
        jobs.into_iter().map(ask).collect::<FuturesUnordered<_>>()
    }

    async fn follow_events(&self, caller: Caller, claim: &Claim, writer: &mut Writer) -> io::Result<()> {
        let turn = claim.listing_turn().await;
        let (past, mut coming) = {
            let mut history = self.history.borrow_mut();
            (caller.list(history.events()), history.follow())
        };
        send_reply(writer, Ok(past)).await?;
        drop(turn);
        while let Ok((uid, event)) = coming.recv().await {
            writer.send::<Result<Reply, String>>(&Ok(Reply::Events(vec![caller.view((uid, &event))])), None).await?;
        }
        send_reply(writer, Err("events came faster than they were read, and some were missed".into())).await
    }
}

fn is_all(hosts: &[String]) -> bool {
    hosts.is_empty() || hosts.iter().any(|name| name == "all")
}
