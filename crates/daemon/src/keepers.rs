//! The jobs whose home this is: starting their keepers, listening to them and asking them questions.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::rc::Rc;

use roam_net::local::{MESSAGE_LIMIT_BYTES, Reader, Writer};
use roam_protocol::listing::JobRow;
use roam_protocol::local::{
    Advice, Answer, COMMAND_LIMIT_CHARS, Destination, FromKeeper, KeeperSpec, Question, RunOptions, ToKeeper,
};
use roam_protocol::placement::Need;
use roam_protocol::{JobKey, Pid};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::commands::Caller;
use crate::quotas::{Claim, Resource};
use crate::{Daemon, explain, spawn};

const OUTBOX_LIMIT: usize = 1024;

#[derive(Default)]
pub struct Keepers {
    connected: BTreeMap<JobKey, Keeper>,
    starting: HashMap<JobKey, Start>,
    next_question: u64,
}

/// A `roam run` that waits to be seized.
struct Start {
    seized: oneshot::Sender<Result<(), String>>,
    claim: Rc<Claim>,
}

struct Keeper {
    spec: Rc<KeeperSpec>,
    outbox: mpsc::Sender<ToKeeper>,
    questions: HashMap<u64, oneshot::Sender<Answer>>,
    /// When a listing first waited for it, if it has answered nothing since.
    silent_since: Option<Instant>,
    /// The job as it was last described.
    row: JobRow,
}

impl Keepers {
    pub fn is_empty(&self) -> bool {
        self.connected.is_empty() && self.starting.is_empty()
    }

    pub fn specs(&self) -> Vec<Rc<KeeperSpec>> {
        self.connected.values().map(|keeper| keeper.spec.clone()).collect()
    }

    /// Notes that a listing waits for this keeper, and says since when any has in vain.
    pub fn begin_waiting(&mut self, key: JobKey) -> Instant {
        self.connected
            .get_mut(&key)
            .map_or_else(Instant::now, |keeper| *keeper.silent_since.get_or_insert_with(Instant::now))
    }

    /// Each with its user's ID.
    pub fn rows(&self) -> impl Iterator<Item = (u32, &JobRow)> {
        self.connected.values().map(|keeper| (keeper.spec.uid, &keeper.row))
    }
}

impl Daemon {
    /// Makes the caller the first process of a new job.
    pub async fn start_job(
        &self,
        caller: Caller,
        claim: &Rc<Claim>,
        command: String,
        options: RunOptions,
    ) -> Result<(), String> {
        let job = self.state.next_job().await.map_err(|error| explain(&error))?;
        let user = self.users.name(caller.account).await;
        let spec = KeeperSpec {
            node: self.spec.clone(),
            key: JobKey::new(roam_net::random_bytes(), caller.account),
            job,
            root: Pid(caller.pid),
            uid: caller.uid,
            user,
            command: command.chars().take(COMMAND_LIMIT_CHARS).collect(),
            recovery: options.recover.unwrap_or(self.settings.recover).then(|| self.settings.recovery()),
            options,
            automatic: !self.settings.manual,
            slots: self.placing.node.borrow().ledger.limits().slots,
            free_bytes: self.placing.node.borrow().ledger.free_home_bytes(),
        };
        let mut child = spawn::start("keeper", &spec).map_err(|error| format!("{error:#}"))?;
        let (seized, mut outcome) = oneshot::channel();
        self.keepers.borrow_mut().starting.insert(spec.key, Start { seized, claim: claim.clone() });
        let ended = spawn_local(async move { child.wait().await });
        let outcome = tokio::select! {
            outcome = &mut outcome => outcome.ok(),
            // Its last words may still be on their way.
            _ = ended => tokio::time::timeout(std::time::Duration::from_millis(200), outcome).await.ok().and_then(Result::ok),
        };
        self.keepers.borrow_mut().starting.remove(&spec.key);
        outcome.unwrap_or_else(|| Err("the job's keeper ended as it started; the daemon's log says why".into()))
    }

    /// A keeper that is far behind has no use for more advice, and will ask again.
    pub fn advise(&self, key: JobKey, advice: Advice) {
        self.keepers.borrow().connected.get(&key).map(|keeper| keeper.outbox.try_send(ToKeeper::Advice(advice)));
    }

    /// The answer, unless the keeper ends first.
    pub async fn ask_keeper(&self, key: JobKey, question: Question) -> Option<Answer> {
        let (reply, answer) = oneshot::channel();
        let (id, outbox) = {
            let keepers = &mut *self.keepers.borrow_mut();
            let keeper = keepers.connected.get_mut(&key)?;
            keepers.next_question += 1;
            keeper.questions.retain(|_, asker| !asker.is_closed());
            keeper.questions.insert(keepers.next_question, reply);
            (keepers.next_question, keeper.outbox.clone())
        };
        outbox.send(ToKeeper::Ask { id, question }).await.ok()?;
        answer.await.ok()
    }

    pub async fn serve_keeper(
        self: Rc<Self>,
        spec: KeeperSpec,
        mut reader: Reader,
        mut writer: Writer,
    ) -> io::Result<()> {
        let spec = Rc::new(spec);
        self.state.note_job(spec.job);
        let inherited = self.keepers.borrow().starting.get(&spec.key).map(|start| start.claim.clone());
        let _claim = inherited.unwrap_or_else(|| Rc::new(self.quotas.charge(spec.key.uid(), Resource::Job)));
        let (outbox, mut unsent) = mpsc::channel(OUTBOX_LIMIT);
        let (user, command) = (spec.user.clone(), spec.command.clone());
        let row = JobRow { job: spec.job, user, command, processes: 1, running: true, ..JobRow::default() };
        let keeper =
            Keeper { spec: spec.clone(), outbox: outbox.clone(), questions: HashMap::new(), silent_since: None, row };
        self.keepers.borrow_mut().connected.insert(spec.key, keeper);

        // A failed write must not end the reading: a keeper that has exited has left its last word in the socket.
        let writing = spawn_local(async move {
            while let Some(message) = unsent.recv().await {
                let _ = writer.send(&message, None).await;
            }
        });
        let ended = loop {
            match reader.recv(MESSAGE_LIMIT_BYTES).await {
                Ok((FromKeeper::Finished(row), _)) => break Ok(row),
                Ok((message, _)) => self.hear_keeper(&spec, message, &outbox),
                Err(error) => break Err(error),
            }
        };
        writing.abort();
        self.placing.tell(|placer| placer.end_job(spec.key));
        let keeper = self.keepers.borrow_mut().connected.remove(&spec.key);
        match (ended, keeper) {
            (Ok(row), _) => self.history.borrow_mut().finish(&spec, JobRow { user: self.user_of(&spec), ..row }),
            (Err(error), Some(keeper)) => {
                tracing::warn!(job = spec.job, %error, "a keeper ended before its job");
                self.history.borrow_mut().finish(&spec, keeper.row);
            }
            (Err(_), None) => {}
        }
        Ok(())
    }

    fn user_of(&self, job: &KeeperSpec) -> String {
        self.users.mend_name(job.key.uid(), &job.user)
    }

    fn hear_keeper(self: &Rc<Self>, job: &KeeperSpec, message: FromKeeper, outbox: &mpsc::Sender<ToKeeper>) {
        let key = job.key;
        match message {
            FromKeeper::Seized(outcome) => {
                if let Some(waiting) = self.keepers.borrow_mut().starting.remove(&key) {
                    let _ = waiting.seized.send(outcome);
                }
            }
            FromKeeper::Reserve { id, node, avoid, memory_bytes } => {
                let (daemon, outbox) = (self.clone(), outbox.clone());
                spawn_local(async move {
                    let reservation = daemon.reserve(key, node, avoid, memory_bytes).await;
                    let _ = outbox.send(ToKeeper::Reserved { id, reservation }).await;
                });
            }
            FromKeeper::Need(need) => {
                let need = Need { home_cpu: self.placing.machine.borrow().in_slots(need.home_cpu), ..need };
                self.placing.tell(|placer| placer.set_need(key, &self.user_of(job), need));
            }
            FromKeeper::Lost(host) => self.placing.tell(|placer| placer.lost(self.now(), &host)),
            FromKeeper::Avoid(host) => self.placing.tell(|placer| placer.avoid(self.now(), &host)),
            FromKeeper::Claim(place, claim) => {
                let node = if let Destination::Node(host) = place { host } else { self.node().clone() };
                spawn_local(self.clone().pass_on_claim(key, node, claim));
            }
            FromKeeper::Event(event) => self.history.borrow_mut().record(job, event),
            FromKeeper::Answer { id, mut answer } => {
                match &mut answer {
                    Answer::Job(row) => row.user = self.user_of(job),
                    Answer::Processes(rows) => {
                        let user = self.user_of(job);
                        rows.iter_mut().for_each(|row| row.user.clone_from(&user));
                    }
                    _ => {}
                }
                if let Some(keeper) = self.keepers.borrow_mut().connected.get_mut(&key) {
                    keeper.silent_since = None;
                    if let Answer::Job(row) = &answer {
                        keeper.row = row.clone();
                    }
                    if let Some(asker) = keeper.questions.remove(&id) {
                        let _ = asker.send(answer);
                    }
                }
            }
            FromKeeper::Timeline(timeline) => self.history.borrow_mut().keep_timeline(job, timeline),
            FromKeeper::Finished(row) => self.history.borrow_mut().finish(job, row),
        }
    }
}
