//! What the daemon does for `roam` commands, and who may ask for what.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use roam_net::local::{Reader, Writer};
use roam_protocol::listing::{Event, JobRow};
use roam_protocol::local::{Answer, Destination, KeeperSpec, Question, Reply, Request, RunOptions};
use roam_protocol::{JobKey, Pid};
use tokio::time::timeout;

use crate::nodes::POLL_LIMIT;
use crate::{Daemon, explain, spawn};

/// A listing leaves out a keeper that is silent for this long.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

/// The process at the other end of the socket, as the kernel tells it.
#[derive(Clone, Copy)]
pub struct Caller {
    pub uid: u32,
    pub pid: i32,
}

impl Caller {
    pub fn user_name(self) -> String {
        let user = uzers::get_user_by_uid(self.uid);
        user.map_or_else(|| self.uid.to_string(), |user| user.name().to_string_lossy().into_owned())
    }
}

impl Daemon {
    pub async fn serve_command(
        self: Rc<Self>,
        caller: Caller,
        request: Request,
        mut reader: Reader,
        mut writer: Writer,
    ) -> io::Result<()> {
        // A command says nothing more, so this ends when it has gone.
        let gone = reader.recv::<()>(0);
        let reply = match request {
            Request::Events { follow: true } => {
                return tokio::select! {
                    ended = self.follow_events(caller, &mut writer) => ended,
                    _ = gone => Ok(()),
                };
            }
            Request::Events { follow: false } => {
                Ok(Reply::Events(self.events_for(caller, self.history.borrow().events())))
            }
            Request::Losses => {
                Ok(Reply::Events(self.events_for(caller, self.history.borrow().losses().cloned().collect())))
            }
            Request::Overview { everyone, first } => Ok(Reply::Overview(self.overview(caller, everyone, first).await)),
            Request::Timeline(job) => self.timeline(caller, job).await.map(Reply::Timeline),
            Request::Run { command, options } => self.run(caller, command, options).await,
            Request::Processes => Ok(self.processes().await),
            Request::Jobs => Ok(Reply::Jobs(self.jobs().await)),
            Request::Move(pid, destination) => self.move_process(caller, pid, destination).await,
            Request::Why(pid) => self.why(caller, pid).await.map(Reply::Why),
            Request::Nodes => Ok(Reply::Nodes(self.nodes(POLL_LIMIT).await)),
            Request::Drain(_) | Request::Vacate if caller.uid != 0 => {
                Err("only root can drain or undrain a node; use sudo".into())
            }
            Request::Drain(draining) => self.drain(draining).map(|()| Reply::Done).map_err(|error| explain(&error)),
            Request::Vacate => self.vacate().await.map(|()| Reply::Done).map_err(|error| explain(&error)),
        };
        timeout(ANSWER_TIMEOUT, writer.send(&reply, None)).await?
    }

    async fn run(&self, caller: Caller, command: String, mut options: RunOptions) -> Result<Reply, String> {
        if caller.pid == 0 {
            return Err("the daemon cannot see this process; run it in the daemon's PID namespace".into());
        }
        if spawn::is_in_job(caller.pid) {
            return Ok(Reply::InJob);
        }
        match &mut options.on {
            Some(node) if node.0 == "home" || node == self.node() => *node = self.node().clone(),
            Some(node) => drop(self.find_member(node).await?),
            None => {}
        }
        self.start_job(caller, command, options)
            .await
            .map(|()| Reply::Seized { shows_baseline: self.spec.shown.faults })
    }

    async fn processes(&self) -> Reply {
        let answers = self.ask_all(Question::Processes).await.into_iter();
        let lists =
            answers.filter_map(|(_, answer)| if let Answer::Processes(rows) = answer { Some(rows) } else { None });
        let mut rows: Vec<_> = lists.flatten().collect();
        rows.sort_by_key(|row| (row.job, row.pid));
        Reply::Processes(rows)
    }

    pub async fn jobs(&self) -> Vec<JobRow> {
        // Each keeper either answers, which renews its row, or ends, which leaves its last word in the history.
        self.ask_all(Question::Job).await;
        let (keepers, history) = (self.keepers.borrow(), self.history.borrow());
        let rows: BTreeMap<u64, &JobRow> = keepers.rows().chain(history.finished()).map(|row| (row.job, row)).collect();
        rows.into_values().cloned().collect()
    }

    async fn move_process(&self, caller: Caller, pid: Pid, destination: Destination) -> Result<Reply, String> {
        let (key, _) = self.locate(caller, pid).await?;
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
        let mut answers = self.ask_all(Question::Why(pid)).await.into_iter();
        match answers.find(|(_, answer)| matches!(answer, Answer::Why(_))) {
            Some((job, _)) if caller.uid != 0 && caller.uid != job.uid => {
                Err(format!("process {pid} belongs to another user, {}; only that user or root may do this", job.user))
            }
            Some((job, Answer::Why(why))) => Ok((job.key, why)),
            _ => Err(format!("no job of this node has a process {pid}; `roam ps` lists those that there are")),
        }
    }

    async fn ask_all(&self, question: Question) -> Vec<(Rc<KeeperSpec>, Answer)> {
        let jobs = self.keepers.borrow().specs();
        let ask = async |job: Rc<KeeperSpec>| {
            let answer = timeout(ANSWER_TIMEOUT, self.ask_keeper(job.key, question.clone())).await;
            Some((job, answer.ok()??))
        };
        join_all(jobs.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// A reason may name a process's files, which are only for its own user to see.
    pub fn events_for(&self, caller: Caller, mut events: Vec<Event>) -> Vec<Event> {
        if caller.uid != 0 {
            let (name, keepers, history) = (caller.user_name(), self.keepers.borrow(), self.history.borrow());
            let jobs = keepers.rows().chain(history.finished());
            let own: HashSet<u64> = jobs.filter(|row| row.user == name).map(|row| row.job).collect();
            let others = events.iter_mut().filter(|event| !own.contains(&event.job));
            others.for_each(|event| event.reason = "only its user or root may see why".to_owned());
        }
        events
    }

    async fn follow_events(&self, caller: Caller, writer: &mut Writer) -> io::Result<()> {
        let mut reply = Ok(Reply::Events(self.events_for(caller, self.history.borrow().events())));
        let mut coming = self.history.borrow_mut().follow();
        loop {
            writer.send::<Result<Reply, &str>>(&reply, None).await?;
            if reply.is_err() {
                return Ok(());
            }
            let event = coming.recv().await.map_err(|_| "events came faster than they were read, and some were missed");
            reply = event.map(|event| Reply::Events(self.events_for(caller, vec![event])));
        }
    }
}
