//! The ends of this home's jobs: bringing one about, waiting for one, recording it, and learning of those that nobody reported.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use roam_net::local::Writer;
use roam_protocol::Pid;
use roam_protocol::listing::JobRow;
use roam_protocol::local::{Answer, Question, Reply};
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::{sleep, timeout};

use crate::commands::{ANSWER_TIMEOUT, Caller, send_reply};
use crate::fair_log::User;
use crate::job_files::{self, DISK_RETRY, SavedJob};
use crate::{Daemon, orphans, rolls, spawn};

const UNHEARD_CHECK: Duration = Duration::from_millis(300);

/// Takes the place of the state's folder for records that its disk refuses, so that they outlive this daemon.
/// It lies beside the socket, and so in memory. `None` if a user could put anything there.
fn refuge(socket: &Path) -> Option<PathBuf> {
    let folder = socket.parent()?.metadata().ok()?;
    (folder.uid() == 0 && folder.mode() & 0o022 == 0).then(|| socket.with_added_extension("unwritten"))
}

impl Daemon {
    /// With its user's ID, as it was last described.
    pub fn find_job(&self, job: u64) -> Result<(u32, JobRow), String> {
        let (keepers, history) = (self.keepers.borrow(), self.history.borrow());
        let found = history.jobs().chain(keepers.rows()).find(|(_, row)| row.job == job);
        let unknown = || format!("this node has no job {job}; `roam jobs` lists those that it has");
        found.map(|(uid, row)| (uid, row.clone())).ok_or_else(unknown)
    }

    /// `None` if the job's keeper is not here, ends first or is too slow.
    pub async fn ask_job(&self, job: u64, question: Question) -> Option<Answer> {
        let spec = self.keepers.borrow().specs().into_iter().find(|spec| spec.job == job)?;
        timeout(ANSWER_TIMEOUT, self.ask_keeper(spec.key, question)).await.ok()?
    }

    pub async fn kill(&self, caller: Caller, job: u64, signal: i32) -> Result<Reply, String> {
        let (uid, JobRow { user, status, .. }) = self.find_job(job)?;
        if !caller.may_see(uid) {
            return Err(format!("job {job} belongs to another user, {user}; only that user or root may signal it"));
        }
        if let Some(status) = status {
            return Err(format!("job {job} has ended already, with status {status}"));
        }
        if !(1..=libc::SIGRTMAX()).contains(&signal) {
            return Err(format!("there is no signal {signal}; `kill -l` lists those that there are"));
        }
        let orphans = Vec::from_iter(self.versions.orphans.borrow().iter().copied());
        if !orphans.is_empty() {
            let signalled = spawn_blocking(move || orphans::signal_job(&orphans, job, signal));
            if signalled.await.map_err(|error| error.to_string())?? {
                return Ok(Reply::Done);
            }
        }
        let is_done = self.ask_job(job, Question::Kill(signal)).await.is_some() || !self.find_job(job)?.1.running;
        is_done.then_some(Reply::Done).ok_or_else(|| format!("the keeper of job {job} has not answered; try again"))
    }

    pub async fn wait_for_job(&self, caller: Caller, job: u64, writer: &mut Writer) -> io::Result<()> {
        let mut ends = self.job_ends.subscribe();
        if let Err(unknown) = self.find_job(job) {
            return send_reply(writer, Err(unknown)).await;
        }
        let is_inside = spawn::keeper_of(caller.pid).is_some()
            && matches!(self.ask_job(job, Question::Why(Pid(caller.pid))).await, Some(Answer::Why(_)));
        if is_inside {
            return send_reply(writer, Err(format!("this command is part of job {job}, so it would wait for ever")))
                .await;
        }
        send_reply(writer, Ok(Reply::Done)).await?;
        while self.find_job(job).is_ok_and(|(_, row)| row.running) && ends.changed().await.is_ok() {}
        send_reply(writer, self.find_job(job).map(|found| Reply::Jobs(vec![caller.view_job(found)]))).await
    }

    /// `file_bytes` is `None` if the end has yet to be written to the job's file.
    pub fn finish_job(self: &Rc<Self>, user: User, row: JobRow, file_bytes: Option<u64>) {
        // A keeper that was ending as this daemon started has told it twice.
        if self.find_job(row.job).is_ok_and(|(_, known)| !known.running) {
            return;
        }
        spawn_local(self.clone().write_end(user, row.job, file_bytes));
        let forgotten = self.history.borrow_mut().finish(user, row, file_bytes.unwrap_or(0));
        self.job_ends.send_replace(());
        if !forgotten.is_empty() {
            let daemon = self.clone();
            let work = move |state: &Path| forgotten.into_iter().for_each(|job| job_files::remove(state, job));
            spawn_local(async move { daemon.state.on_disk(work).await });
        }
    }

    /// Tries until the disk takes it, or the job is forgotten.
    async fn write_end(self: Rc<Self>, user: User, job: u64, file_bytes: Option<u64>) {
        let mut has_warned = false;
        while let Ok((_, row)) = self.find_job(job) {
            let (losses, socket) = (self.history.borrow().entries_of(job), self.settings.socket());
            let write = move |state: &Path| {
                let bytes = job_files::open(state, job).and_then(|file| file.metadata()).map(|status| status.len());
                if !bytes.is_ok_and(|bytes| Some(bytes) == file_bytes) {
                    job_files::close(state, user, row.clone(), losses.clone()).inspect_err(|_| {
                        if refuge(&socket).is_some_and(|refuge| job_files::close(&refuge, user, row, losses).is_ok()) {
                            rolls::remove(state, job);
                        }
                    })?;
                }
                rolls::remove(state, job);
                io::Result::Ok(())
            };
            let written = self.state.on_disk(write).await;
            let error = match written {
                Some(Err(error)) => error,
                Some(Ok(())) => break,
                None => return,
            };
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(job, %error, "the end of this job is not recorded on the disk yet");
            }
            sleep(DISK_RETRY).await;
        }
        let socket = self.settings.socket();
        self.state.on_disk(move |_| refuge(&socket).inspect(|refuge| job_files::remove(refuge, job))).await;
    }

    /// To be called before the daemon serves anyone.
    pub fn restore_history(self: &Rc<Self>) {
        let state = self.settings.state();
        let mut jobs = job_files::read_all(&state);
        for unwritten in refuge(&self.settings.socket()).iter().flat_map(|refuge| job_files::read_all(refuge)) {
            spawn_local(self.clone().write_end(unwritten.user, unwritten.row.job, None));
            jobs.retain(|job| job.row.job != unwritten.row.job);
            jobs.push(unwritten);
        }
        jobs.iter().for_each(|job| self.state.note_job(job.row.job));
        for SavedJob { user, row, losses, .. } in jobs.iter().filter(|job| !job.row.running) {
            // It has ended while there was no daemon.
            let Some(last_heard) = rolls::last_heard(&state, row.job) else { continue };
            let mut history = self.history.borrow_mut();
            losses.iter().filter(|loss| loss.time > last_heard).for_each(|loss| history.tell_event(loss));
            history.tell_end(row);
            spawn_local(self.clone().write_end(*user, row.job, None));
        }
        self.history.borrow_mut().restore(jobs).into_iter().for_each(|job| job_files::remove(&state, job));
        spawn_local(self.clone().watch_unheard_jobs());
    }

    /// A keeper may end before it has found this daemon, or speak another protocol. Its file then tells of its losses and its end.
    async fn watch_unheard_jobs(self: Rc<Self>) {
        // The length of each job's file at the last reading, and its losses.
        let mut read_so_far = BTreeMap::<u64, (u64, usize)>::new();
        loop {
            sleep(UNHEARD_CHECK).await;
            let unheard: Vec<_> = self.history.borrow().unheard().cloned().collect();
            if unheard.is_empty() {
                return;
            }
            for (user, row) in unheard {
                let job = row.job;
                let (bytes, known_losses) = read_so_far.get(&job).copied().unwrap_or_default();
                // A keeper of this protocol tells of its losses itself, once it has come.
                let has_orphans = !self.versions.orphans.borrow().is_empty();
                let has_news = move |file: &File| has_orphans && file.metadata().is_ok_and(|it| it.len() != bytes);
                let look = move |state: &Path| match job_files::open(state, job) {
                    Ok(file) if job_files::has_keeper(&file) => {
                        has_news(&file).then(|| job_files::read(state, file))?
                    }
                    file => file.ok().and_then(|file| job_files::read(state, file)).or_else(|| {
                        let (losses, unfinished) = Default::default();
                        Some(SavedJob {
                            user,
                            row: job_files::without_keeper(row),
                            losses,
                            unfinished,
                            bytes: 0,
                            has_end: false,
                        })
                    }),
                };
                let is_unheard = || self.history.borrow().unheard().any(|(_, row)| row.job == job);
                let Some(saved) = self.state.on_disk(look).await.flatten().filter(|_| is_unheard()) else { continue };
                read_so_far.insert(job, (saved.bytes, saved.losses.len()));
                self.history.borrow_mut().catch_up(user, saved.losses.into_iter().skip(known_losses));
                if !saved.row.running {
                    self.history.borrow_mut().keep_unfinished(user, saved.unfinished);
                    self.finish_job(user, saved.row, saved.has_end.then_some(saved.bytes));
                }
            }
        }
    }
}
