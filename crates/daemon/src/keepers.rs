//! The jobs whose home this is: starting their keepers, listening to them and asking them questions.

use roam_protocol::NodeId;
use std::collections::BTreeSet;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use roam_net::local::{MESSAGE_LIMIT_BYTES, Reader, Writer};
use roam_protocol::listing::JobRow;
use roam_protocol::local::{
    Advice, Answer, COMMAND_LIMIT_CHARS, Destination, FromKeeper, JobLabel, KeeperSpec, Question, RunOptions, ToKeeper,
};
use roam_protocol::placement::Need;
use roam_protocol::{JobKey, Pid};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::commands::Caller;
use crate::fair_log::User;
use crate::quotas::{Claim, Resource};
use crate::rolls::{self, Roll};
use crate::state::unix_seconds;
use crate::{Daemon, explain, job_files, spawn};

const OUTBOX_LIMIT: usize = 1024;
const SILENCE_CHECK: Duration = Duration::from_secs(1);
/// The status with which `roam run` exits if it cannot be seized.
const NOT_STARTED: u8 = 125;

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
    pid: i32,
    spec: Rc<KeeperSpec>,
    outbox: mpsc::Sender<ToKeeper>,
    questions: HashMap<u64, oneshot::Sender<Answer>>,
    /// When a listing first waited for it, if it has answered nothing since.
    silent_since: Option<Instant>,
    /// The job as it was last described.
    row: JobRow,
    /// The CPU seconds at home and away that are in the metrics. For an earlier daemon's job, they begin with its next row.
    counted: Option<[f64; 2]>,
    /// Those that it has been granted.
    cores: u32,
    /// Once the keeper has told of any process.
    roll: Option<Roll>,
}

impl Keepers {
    pub fn is_empty(&self) -> bool {
        self.connected.is_empty() && self.starting.is_empty()
    }

    pub fn count(&self) -> usize {
        self.connected.len()
    }

    pub fn cores_of_others(&self, job: JobKey) -> u32 {
        self.connected.iter().filter(|(key, _)| **key != job).map(|(_, keeper)| keeper.cores).sum()
    }

    pub fn tell_to_leave_hosts(&self) {
        self.connected.values().for_each(|keeper| _ = keeper.outbox.try_send(ToKeeper::LeaveHosts));
    }

    pub fn tell_of_sleep(&self, within: Duration) {
        self.connected.values().for_each(|keeper| _ = keeper.outbox.try_send(ToKeeper::MaySleep(within)));
    }

    pub fn specs(&self) -> Vec<Rc<KeeperSpec>> {
        self.connected.values().map(|keeper| keeper.spec.clone()).collect()
    }

    /// Those of the job whose keeper has this PID, with the site's choice of recovery.
    pub fn options_of(&self, pid: i32) -> Option<RunOptions> {
        let Keeper { spec, row, .. } = self.connected.values().find(|keeper| keeper.pid == pid)?;
        Some(RunOptions { recover: Some(spec.recovery.is_some()), max_cores: row.max_cores, ..spec.options.clone() })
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
        hosts: Option<BTreeSet<NodeId>>,
        waived: &[&str],
    ) -> Result<(), String> {
        let job = self.state.next_job().await.map_err(|error| explain(&error))?;
        let user = self.users.name(caller.account).await;
        let spec = KeeperSpec {
            node: self.spec.clone(),
            key: JobKey::new(roam_net::random_bytes(), caller.account),
            job,
            started: unix_seconds(),
            root: Pid(caller.pid),
            uid: caller.uid,
            user,
            command: command.chars().take(COMMAND_LIMIT_CHARS).collect(),
            recovery: options.recover.unwrap_or(self.settings.recover).then(|| self.settings.recovery()),
            options,
            hosts,
            automatic: !self.settings.manual,
            slots: self.placing.node.borrow().ledger.limits().slots,
            free_bytes: self.placing.node.borrow().ledger.free_home_bytes(),
        };
        if !spawn::can_pass(&spec) {
            return Err("the job's options, with the names of all its hosts, are too long".into());
        }
        let (owner, row) = (whose(&spec), spec.first_row());
        let begin = move |state: &Path| job_files::create(state, owner, row).inspect(|_| _ = rolls::begin(state, job));
        let file = self.state.on_disk(begin).await.and_then(|made| {
            made.inspect_err(
                |error| tracing::warn!(job, %error, "this job will not be recorded on the disk until it ends"),
            )
            .ok()
        });
        let outcome = self.start_keeper(&spec, waived, file, claim).await;
        // A keeper that has never spoken has left a file without an end.
        if outcome.is_err() {
            let row = spec.first_row().ended(NOT_STARTED, unix_seconds());
            self.state.on_disk(move |state| job_files::close(state, owner, row, Vec::new())).await;
            self.state.on_disk(move |state| rolls::remove(state, job)).await;
        }
        outcome
    }

    async fn start_keeper(
        &self,
        spec: &KeeperSpec,
        waived: &[&str],
        file: Option<File>,
        claim: &Rc<Claim>,
    ) -> Result<(), String> {
        let mut child =
            spawn::start("keeper", waived, spec, &self.identity, file).map_err(|error| format!("{error:#}"))?;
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
        if let Some(keeper) = self.keepers.borrow().connected.get(&key) {
            let _ = keeper.outbox.try_send(ToKeeper::Advice(advice));
        }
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
        pid: i32,
        mut reader: Reader,
        mut writer: Writer,
    ) -> io::Result<()> {
        let spec = Rc::new(spec);
        self.state.note_job(spec.job);
        let inherited = self.keepers.borrow().starting.get(&spec.key).map(|start| start.claim.clone());
        let counted = inherited.is_some().then_some([0.0; 2]);
        let _claim = inherited.unwrap_or_else(|| Rc::new(self.quotas.charge(spec.key.uid(), Resource::Job)));
        let (outbox, mut unsent) = mpsc::channel(OUTBOX_LIMIT);
        let (row, questions) = (JobRow { processes: 1, ..spec.first_row() }, HashMap::new());
        let keeper = Keeper {
            pid,
            spec: spec.clone(),
            outbox: outbox.clone(),
            questions,
            silent_since: None,
            row,
            counted,
            cores: 0,
            roll: None,
        };
        self.history.borrow_mut().hear_from(spec.job);
        self.keepers.borrow_mut().connected.insert(spec.key, keeper);

        // A failed write must not end the reading: a keeper that has exited has left its last word in the socket.
        let (daemon, mut charters) = (self.clone(), self.trust.changes());
        let writing = spawn_local(async move {
            loop {
                let message = tokio::select! {
                    biased;
                    Ok(()) = charters.changed() => Some(ToKeeper::Notice(daemon.charter_notice())),
                    message = unsent.recv() => message,
                };
                let Some(message) = message else { break };
                let _ = writer.send(&message, None).await;
            }
        });
        let watching = spawn_local(self.clone().tell_of_outages(outbox.clone()));
        let file_bytes = loop {
            match reader.recv(MESSAGE_LIMIT_BYTES).await {
                Ok((FromKeeper::Finished(row, file_bytes), _)) => {
                    self.describe_job(&spec, row);
                    break file_bytes;
                }
                Ok((message, _)) => self.hear_keeper(&spec, message, &outbox),
                Err(error) => {
                    tracing::warn!(job = spec.job, %error, "a keeper ended before its job");
                    break None;
                }
            }
        };
        writing.abort();
        watching.abort();
        self.placing.tell(|placer| placer.end_job(spec.key));
        let keeper = self.keepers.borrow_mut().connected.remove(&spec.key);
        if let Some(Keeper { row, roll, .. }) = keeper {
            if let Some(roll) = roll.filter(|_| row.running) {
                self.history.borrow_mut().keep_unfinished(whose(&spec), roll.unfinished(&row, rolls::KEEPER_DIED));
            }
            let row = if row.running { row.ended(JobRow::KILLED, unix_seconds()) } else { row };
            self.finish_job(whose(&spec), row, file_bytes);
        }
        Ok(())
    }

    async fn tell_of_outages(self: Rc<Self>, outbox: mpsc::Sender<ToKeeper>) {
        let mut told = None;
        loop {
            tokio::time::sleep(SILENCE_CHECK).await;
            let contact = self.contact();
            if told.replace(contact) != Some(contact) {
                let _ = outbox.send(ToKeeper::Contact(contact)).await;
            }
        }
    }

    fn with_roll<T>(&self, key: JobKey, work: impl FnOnce(&mut Roll) -> T) -> Option<T> {
        Some(work(self.keepers.borrow_mut().connected.get_mut(&key)?.roll.get_or_insert_default()))
    }

    /// One write at a time, so that a slow disk gets fewer.
    async fn write_roll(self: Rc<Self>, key: JobKey, job: u64) {
        while let Some(lines) = self.with_roll(key, Roll::take_lines).flatten() {
            if !matches!(self.state.on_disk(move |state| rolls::write(state, job, lines)).await, Some(Ok(()))) {
                self.with_roll(key, Roll::distrust_file);
                tokio::time::sleep(job_files::DISK_RETRY).await;
            }
        }
        self.with_roll(key, |roll| roll.is_being_written = false);
    }

    pub fn label_of(&self, key: JobKey) -> JobLabel {
        let label = |keeper: &Keeper| JobLabel { job: keeper.spec.job, user: self.user_of(&keeper.spec) };
        self.keepers.borrow().connected.get(&key).map(label).unwrap_or_default()
    }

    /// Takes in a new row of the job.
    fn describe_job(&self, job: &KeeperSpec, row: JobRow) {
        let mut keepers = self.keepers.borrow_mut();
        let Some(keeper) = keepers.connected.get_mut(&job.key) else { return };
        let used = [row.cpu_seconds - row.cpu_seconds_away, row.cpu_seconds_away];
        let counted = keeper.counted.unwrap_or(used);
        let added = [0, 1].map(|place| (used[place] - counted[place]).max(0.0));
        keeper.counted = Some([0, 1].map(|place| counted[place] + added[place]));
        keeper.row = JobRow { user: self.user_of(job), ..row };
        self.history.borrow_mut().totals.charge(&keeper.row.user, added);
    }

    fn user_of(&self, job: &KeeperSpec) -> String {
        self.users.mend_name(job.key.uid(), &job.user)
    }

    fn hear_keeper(self: &Rc<Self>, job: &Rc<KeeperSpec>, message: FromKeeper, outbox: &mpsc::Sender<ToKeeper>) {
        let key = job.key;
        match message {
            FromKeeper::Seized(outcome) => {
                if outcome.is_err() {
                    self.describe_job(job, job.first_row().ended(NOT_STARTED, unix_seconds()));
                }
                if let Some(waiting) = self.keepers.borrow_mut().starting.remove(&key) {
                    let _ = waiting.seized.send(outcome);
                }
            }
            FromKeeper::Reserve { id, wish } => {
                let (daemon, outbox, job) = (self.clone(), outbox.clone(), job.clone());
                spawn_local(async move {
                    let reservation = daemon.reserve(&job, wish).await;
                    let _ = outbox.send(ToKeeper::Reserved { id, reservation }).await;
                });
            }
            FromKeeper::Need(need) => {
                self.keepers.borrow_mut().connected.entry(key).and_modify(|keeper| keeper.cores = need.cores);
                let need = Need { home_cpu: self.placing.machine.borrow().in_slots(need.home_cpu), ..need };
                self.placing.tell(|placer| {
                    placer.set_need(key, &self.user_of(job), need);
                    job.hosts.iter().for_each(|hosts| placer.restrict(key, hosts));
                });
            }
            FromKeeper::Lost(host) => self.placing.tell(|placer| placer.lost(self.now(), &host)),
            FromKeeper::Avoid(host) => self.placing.tell(|placer| placer.avoid(self.now(), &host)),
            FromKeeper::Claim(place, claim) => {
                let node = if let Destination::Node(host) = place { host } else { self.node().clone() };
                spawn_local(self.clone().pass_on_claim(key, node, claim));
            }
            FromKeeper::AskRenewal(node) => {
                let (daemon, outbox) = (self.clone(), outbox.clone());
                spawn_local(async move { outbox.try_send(ToKeeper::Notice(daemon.renewal_notice(&node).await?)).ok() });
            }
            FromKeeper::AskAddress(host) => {
                let peer = self.gossip.members.borrow().get(&host).map(|known| known.member.peer());
                peer.map(|peer| outbox.try_send(ToKeeper::Address(peer)).is_ok());
            }
            FromKeeper::AskSurroundings => {
                let (daemon, outbox, job) = (self.clone(), outbox.clone(), job.clone());
                spawn_local(async move {
                    outbox.send(ToKeeper::Surroundings(daemon.surroundings(&job).await)).await.is_ok()
                });
            }
            FromKeeper::Roll(change) => {
                self.with_roll(key, |roll| {
                    roll.change(change);
                    if !std::mem::replace(&mut roll.is_being_written, true) {
                        spawn_local(self.clone().write_roll(key, job.job));
                    }
                });
            }
            FromKeeper::Event(event) => self.history.borrow_mut().record(whose(job), event),
            FromKeeper::PastLosses(losses) => {
                losses.into_iter().for_each(|loss| self.history.borrow_mut().keep(whose(job), loss));
            }
            FromKeeper::Answer { id, mut answer } => {
                match &mut answer {
                    Answer::Job(row) => self.describe_job(job, JobRow::clone(row)),
                    Answer::Processes(rows) => {
                        let user = self.user_of(job);
                        rows.iter_mut().for_each(|row| row.user.clone_from(&user));
                    }
                    _ => {}
                }
                if let Some(keeper) = self.keepers.borrow_mut().connected.get_mut(&key) {
                    keeper.silent_since = None;
                    if let Some(asker) = keeper.questions.remove(&id) {
                        let _ = asker.send(answer);
                    }
                }
            }
            FromKeeper::Progress(row) | FromKeeper::Finished(row, _) => {
                self.describe_job(job, row);
                let placer = self.placing.node.borrow();
                let others =
                    placer.peer_reports.all().map(|(report, _)| report).filter(|report| report.node != *self.node());
                let spare = others.fold(0, |sum, report| report.spare_cores.saturating_add(sum));
                let _ = outbox.try_send(ToKeeper::SpareCores(spare));
            }
        }
    }
}

fn whose(job: &KeeperSpec) -> User {
    User { uid: job.uid, account: job.key.uid() }
}
