//! Answers what users ask through the daemon.
//!
//! Some questions reach this keeper whoever has asked them, and the answers take the thread that serves the job's calls.
//! So those are answered in rounds, with rests between them.

mod limit;
mod listing;
mod verdict;
mod why;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use roam_net::local::{Incoming, LineReceiver};
use roam_os::clock::now_ns;
use roam_protocol::listing::MoveRow;
use roam_protocol::local::{Advice, Answer, Destination, FromKeeper, Question, ToKeeper};
use tokio::sync::{mpsc, oneshot};

use crate::hosts;
use crate::job::Job;
use crate::placement::evacuation::Evacuation;
use crate::record::{Mail, MoveOrder, Record};

pub type Receiver = LineReceiver<ToKeeper>;

/// A rest is this many times as long as the round's CPU time, so the rounds take a tenth of the keeper's thread at most.
const REST_FACTOR: u64 = 9;
/// Hosts report only four times a second, which is too coarse to work out a job's speed from two listings. So a listing
/// asks them, unless another has within this time.
const FRESH: Duration = Duration::from_millis(50);
/// Few enough for a message even with the longest commands.
const LOSSES_PER_MESSAGE: usize = 16;

pub async fn answer(job: Arc<Job>, mut daemon: Receiver) {
    // The daemon limits the listings that each user has under way.
    let (public, queue) = mpsc::unbounded_channel();
    tokio::task::spawn_local(answer_in_rounds(job.clone(), queue));
    let line = job.daemon.clone();
    tokio::task::spawn_local(job.identity.clone().follow_renewals(move |node| line.send(FromKeeper::AskRenewal(node))));
    tokio::task::spawn_local(Evacuation::run(job.clone()));
    loop {
        match daemon.recv().await {
            Incoming::Connected => {
                job.reports.roll.begin_anew();
                for losses in job.reports.file.late_losses().chunks(LOSSES_PER_MESSAGE) {
                    job.daemon.send(FromKeeper::PastLosses(losses.to_vec()));
                }
                job.balancer.tell(|policy, _| policy.reconnected());
            }
            Incoming::Message(ToKeeper::Advice(advice), _) => {
                if let Advice::Answer { host: Some(peer), .. } = &advice {
                    hosts::note_address(&job, peer);
                }
                job.balancer.advise(advice);
            }
            Incoming::Message(ToKeeper::Address(peer), _) => hosts::note_address(&job, &peer),
            Incoming::Message(ToKeeper::SpareCores(cores), _) => job.reports.summary.note_demand(&job.processes, cores),
            Incoming::Message(ToKeeper::Surroundings(around), _) => {
                tokio::task::spawn_local(limit::tell_terminal(job.clone(), around));
            }
            Incoming::Message(ToKeeper::Contact(contact), _) => {
                job.links.outages().note_contact(contact);
                job.reports.is_home_cut_off.set(job.links.outages().is_home_cut_off());
            }
            Incoming::Message(ToKeeper::MaySleep(within), _) => job.links.outages().expect_sleep(within),
            Incoming::Message(ToKeeper::LeaveHosts, _) => {
                let hosts: HashSet<_> = job.processes.all().iter().filter_map(|record| record.host()).collect();
                hosts.into_iter().for_each(|host| _ = job.last_calls.send(host));
            }
            Incoming::Message(ToKeeper::Notice(notice), _) => job.identity.heed(&notice),
            Incoming::Message(ToKeeper::Reserved { id, reservation }, _) => job.reserved(id, reservation),
            Incoming::Message(ToKeeper::Ask { id, question }, _) if is_public(&question) => {
                let _ = public.send((id, question));
            }
            Incoming::Message(ToKeeper::Ask { id, question }, _) => {
                let job = job.clone();
                tokio::task::spawn_local(async move {
                    let answer = consider(&job, question).await.unwrap_or(Answer::Unknown);
                    job.daemon.send(FromKeeper::Answer { id, answer });
                });
            }
        }
    }
}

/// Whether another user than the job's can have it asked.
fn is_public(question: &Question) -> bool {
    matches!(question, Question::Job | Question::Processes | Question::Why(_))
}

/// Equal questions of a round share one answer, which is made after all of them were asked.
async fn answer_in_rounds(job: Arc<Job>, mut queue: mpsc::UnboundedReceiver<(u64, Question)>) {
    let (mut round, cpu_ns) = (Vec::new(), || now_ns(libc::CLOCK_THREAD_CPUTIME_ID));
    let mut fresh_until = Instant::now();
    while queue.recv_many(&mut round, usize::MAX).await > 0 {
        if Instant::now() >= fresh_until {
            fresh_until = Instant::now() + FRESH;
            hosts::refresh_usages(&job).await;
        }
        let began_ns = cpu_ns();
        while let Some((_, question)) = round.first().cloned() {
            let answer = consider(&job, question.clone()).await.unwrap_or(Answer::Unknown);
            for (id, _) in round.extract_if(.., |(_, other)| *other == question) {
                job.daemon.send(FromKeeper::Answer { id, answer: answer.clone() });
            }
        }
        tokio::time::sleep(Duration::from_nanos((cpu_ns() - began_ns) * REST_FACTOR)).await;
    }
}

async fn consider(job: &Arc<Job>, question: Question) -> Option<Answer> {
    Some(match question {
        Question::Job => Answer::Job(job.row().into()),
        Question::Processes => Answer::Processes(listing::rows(job).await?),
        Question::Why(pid) => Answer::Why(why::place(job, &*job.record(pid)?)),
        Question::Pace(pid) => Answer::Pace(why::pace(job, &*job.record(pid)?).await),
        Question::Timeline => Answer::Timeline(job.reports.whole_timeline(&job.processes)),
        Question::Limit(around) => Answer::Limit(limit::find(job, around).await?),
        Question::SetMaxCores(most) => {
            let is_set = job.balancer.tell(|policy, _| policy.set_most_cores(most));
            if is_set {
                job.reports.count(|totals| totals.max_cores = most);
            }
            Answer::MaxCoresSet(is_set)
        }
        Question::Kill(signal) => {
            job.broadcast.send(signal, &job.processes, &job.tracer);
            Answer::Killed
        }
        Question::Move(pid, destination) => {
            let asked = Instant::now();
            let moved = move_now(job, &*job.record(pid)?, destination).await;
            Answer::Moved(moved.map(|row| MoveRow { total_ms: asked.elapsed().as_secs_f64() * 1e3, ..row }))
        }
    })
}

async fn move_now(job: &Arc<Job>, record: &Record, destination: Destination) -> Result<MoveRow, String> {
    let to = match destination {
        Destination::Node(node) if Some(&node) == record.host().as_ref() => {
            return Err(format!("it is on {node} already"));
        }
        Destination::Node(node) if node != *job.home() => {
            hosts::reserve(job, Some(node), None, record.resident_bytes()).await.map(Some)
        }
        _ => Ok(None),
    };
    let (asker, outcome) = oneshot::channel();
    if job.record(record.pid).is_some() {
        record.post(Mail::Move(MoveOrder { to, reason: MoveOrder::BY_USER.to_owned(), asker: Some(asker) }));
    } else {
        drop(asker);
    }
    outcome.await.unwrap_or_else(|_| Err("it ended before it could move".to_owned()))
}
