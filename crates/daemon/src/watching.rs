//! What `roam top`, `roam trace` and `roam why` are told. Reasons and timelines are for a job's own user and root.

use std::collections::HashSet;

use roam_protocol::Pid;
use roam_protocol::limits::{Limit, LimitRow};
use roam_protocol::listing::{Event, EventKind, JobRow, Overview};
use roam_protocol::local::{Answer, Question};
use roam_protocol::timeline::Timeline;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::commands::{ANSWER_TIMEOUT, Caller};
use crate::nodes::POLL_LIMIT;
use crate::{Daemon, job_files};

/// `roam top` may be left on all night, so each screen asks only a few nodes, and relies on gossip for the rest.
const POLLS_PER_SCREEN: usize = 32;
const EVENTS_PER_SCREEN: usize = 100;
const ENDED_JOBS_PER_SCREEN: usize = 5;

impl Daemon {
    pub async fn overview(&self, caller: Caller, everyone: bool, first: bool) -> Overview {
        let polled = if first { POLL_LIMIT } else { POLLS_PER_SCREEN };
        let (home, nodes, jobs) = tokio::join!(self.fresh_home_load(), self.nodes(polled), self.jobs(Some(caller.uid)));
        let chosen =
            jobs.into_iter().rev().filter(|(uid, _)| everyone || *uid == caller.uid).map(|job| caller.view_job(job));
        let (mut jobs, ended): (Vec<JobRow>, Vec<JobRow>) = chosen.partition(|job| job.running);
        jobs.extend(ended.into_iter().take(ENDED_JOBS_PER_SCREEN));

        let shown: HashSet<u64> = jobs.iter().map(|job| job.job).collect();
        let is_shown = |(_, event): &(u32, &Event)| event.kind != EventKind::Held && shown.contains(&event.job);
        let history = self.history.borrow();
        let mut events: Vec<_> = history.events().rev().filter(is_shown).take(EVENTS_PER_SCREEN).collect();
        // The latest loss stays in sight, however many moves have followed.
        if events.iter().all(|(_, event)| event.kind != EventKind::Lost) {
            events.extend(history.losses().rfind(is_shown));
        }
        Overview { home, nodes, jobs, events: events.into_iter().rev().map(|event| caller.view(event)).collect() }
    }

    /// That job, or the caller's latest. `verb` is what the caller wants to do with it.
    pub fn own_job(&self, caller: Caller, job: Option<u64>, verb: &str) -> Result<u64, String> {
        let latest = || {
            let (keepers, history) = (self.keepers.borrow(), self.history.borrow());
            keepers.rows().chain(history.jobs()).filter(|(uid, _)| *uid == caller.uid).map(|(_, row)| row.job).max()
        };
        let job = job.or_else(latest).ok_or("you have no job on this node; `roam jobs` lists those that it has")?;
        if !caller.may_see(self.find_job(job)?.0) {
            return Err(format!("job {job} belongs to another user; only that user or root may {verb} it"));
        }
        Ok(job)
    }

    pub async fn limit(&self, caller: Caller, job: Option<u64>) -> Result<LimitRow, String> {
        let job = self.own_job(caller, job, "ask about")?;
        let spec = self.keepers.borrow().specs().into_iter().find(|spec| spec.job == job);
        if let Some(spec) = spec
            && let Some(Answer::Limit(row)) = self.ask_job(job, Question::Limit(self.surroundings(&spec).await)).await
        {
            return Ok(row);
        }
        let (_, row) = self.find_job(job)?;
        if row.running {
            return Err(format!("the keeper of job {job} has not answered; try again"));
        }
        let cores = row.cpu_seconds / row.progress.seconds.max(1e-3);
        let advice = format!("It has ended, and that is its average. `roam trace {job}` shows where its time went.");
        Ok(LimitRow { job, cores, limit: Limit::None, pinned: Default::default(), advice })
    }

    pub async fn timeline(&self, caller: Caller, job: Option<u64>) -> Result<Timeline, String> {
        let job = self.own_job(caller, job, "trace")?;
        // A keeper that ends before it answers has left the timeline in its file.
        if let Some(Answer::Timeline(timeline)) = self.ask_job(job, Question::Timeline).await {
            return Ok(timeline);
        }
        let saved = async {
            let file = self.state.on_disk(move |state| job_files::open(state, job)).await?.ok()?;
            spawn_blocking(|| job_files::timeline(file)).await.ok()?
        };
        saved.await.ok_or_else(|| {
            format!("job {job} has no timeline: its keeper has died or is silent, or the disk has failed")
        })
    }

    pub async fn why(&self, caller: Caller, pid: Pid) -> Result<String, String> {
        let (key, place) = match self.locate(caller, pid).await {
            Ok(found) => found,
            Err(refusal) => return self.obituary(caller, pid).ok_or(refusal),
        };
        Ok(match timeout(ANSWER_TIMEOUT, self.ask_keeper(key, Question::Pace(pid))).await {
            Ok(Some(Answer::Pace(Some(pace)))) => format!("{place} {pace}"),
            _ => place,
        })
    }

    fn obituary(&self, caller: Caller, pid: Pid) -> Option<String> {
        let Event { job, from, reason, .. } =
            caller.view(self.history.borrow().losses().rfind(|(_, loss)| loss.pid == pid)?);
        let host = from.map(|host| format!(" on {host}")).unwrap_or_default();
        Some(format!("Process {pid} of job {job} was lost{host}, and ended by SIGPWR: {reason}."))
    }
}
