//! Answers what users ask through the daemon.

use std::rc::Rc;

use roam_net::local::{Incoming, LineReceiver};
use roam_protocol::listing::MoveRow;
use roam_protocol::local::{Answer, Destination, FromKeeper, Question, ToKeeper};
use tokio::sync::oneshot;

use crate::job::Job;
use crate::record::{Mail, MoveOrder, Record};
use crate::why;

pub type Receiver = LineReceiver<ToKeeper>;

pub async fn answer(job: Rc<Job>, mut daemon: Receiver) {
    loop {
        match daemon.recv().await {
            Incoming::Connected => job.balancer.tell(|policy, _| policy.reconnected()),
            Incoming::Message(ToKeeper::Advice(advice), _) => {
                crate::evacuation::heed(&job, &advice);
                job.balancer.advise(advice);
            }
            Incoming::Message(ToKeeper::Reserved { id, reservation }, _) => job.reserved(id, reservation),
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

async fn consider(job: &Rc<Job>, question: Question) -> Option<Answer> {
    Some(match question {
        Question::Job => Answer::Job(job.row()),
        Question::Processes => {
            let row = |record: &Rc<Record>| record.row(job, job.tracer.is_job_stopped(record.pid.0));
            Answer::Processes(job.processes.borrow().values().map(row).collect())
        }
        Question::Why(pid) => Answer::Why(why::place(job, &*job.record(pid)?)),
        Question::Pace(pid) => Answer::Pace(why::pace(job, &*job.record(pid)?).await),
        Question::Timeline => Answer::Timeline(job.timeline()),
        Question::Move(pid, destination) => {
            let asked = std::time::Instant::now();
            let moved = move_now(job, &*job.record(pid)?, destination).await;
            Answer::Moved(moved.map(|row| MoveRow { total_ms: asked.elapsed().as_secs_f64() * 1e3, ..row }))
        }
    })
}

async fn move_now(job: &Rc<Job>, record: &Record, destination: Destination) -> Result<MoveRow, String> {
    let seat = match destination {
        Destination::Node(node) if Some(&node) == record.host().as_ref() => {
            return Err(format!("it is on {node} already"));
        }
        Destination::Node(node) if node != *job.home() => {
            job.seat(Some(node), None, record.resident_bytes()).await.map(Some)
        }
        _ => Ok(None),
    };
    let (asker, outcome) = oneshot::channel();
    if job.record(record.pid).is_some() {
        record.post(Mail::Move(MoveOrder { seat, reason: "its user moved it".to_owned(), asker: Some(asker) }));
    } else {
        drop(asker);
    }
    outcome.await.unwrap_or_else(|_| Err("it ended before it could move".to_owned()))
}
