//! Where a process should be. This decides; `process::moving` carries it out.
//!
//! Its process tells it what happens and wakes it when `due`. It asks for a seat in the background, and the answer comes
//! back through the process's inbox as a `MoveOrder`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use roam_protocol::NodeId;
use tokio::time::Instant;

use crate::hosts::Seat;
use crate::job::Job;
use crate::obstacles;
use crate::record::{Mail, MoveOrder, Record};

const FIRST_RETRY: Duration = Duration::from_millis(4);
const LAST_RETRY: Duration = Duration::from_secs(1);
/// A stay this long was worth its moves.
const WORTHWHILE: Duration = Duration::from_millis(100);
/// Under `--shuffle 0`, a call that blocks for this long gets a move in its middle.
const BLOCKED: Duration = Duration::from_millis(1);
/// Under `--shuffle`, one move in this many goes home, so that every kind of move is made.
const SHUFFLE_ROUND: u64 = 4;

#[derive(Default)]
pub struct JobPlacing {
    /// While no seat is to be had, newborns run instead of waiting for the next refusal.
    seats_refused: Cell<bool>,
}

pub struct Placing {
    job: Rc<Job>,
    record: Rc<Record>,
    pub due: Option<Instant>,
    seeking: bool,
    /// Its user has put it somewhere, which outranks the job's options until its next exec.
    placed_by_user: bool,
    arrived: Instant,
    /// Grows while attempts to be away keep coming to nothing.
    patience: Duration,
}

impl Placing {
    pub fn new(job: &Rc<Job>, record: &Rc<Record>) -> Self {
        let (job, record, arrived) = (job.clone(), record.clone(), Instant::now());
        Self { job, record, due: None, seeking: false, placed_by_user: false, arrived, patience: Duration::ZERO }
    }

    /// It was just born or has just exec'd, and has not run since.
    pub fn fresh(&mut self) {
        (self.placed_by_user, self.patience, self.arrived) = (false, Duration::ZERO, Instant::now());
        self.plan();
        if self.is_wanted_away() && self.record.host().is_none() {
            self.due = Some(Instant::now());
            self.hold();
        }
    }

    /// `forced`: it came home because it had to.
    pub fn moved(&mut self, by_user: bool, forced: bool) {
        self.placed_by_user |= by_user;
        if forced && self.arrived.elapsed() < WORTHWHILE {
            self.lose_patience();
        } else if forced {
            self.patience = Duration::ZERO;
        }
        self.arrived = Instant::now();
        self.plan();
    }

    pub fn refused(&mut self) {
        self.lose_patience();
        self.due = self.is_wanted_away().then(|| Instant::now() + self.patience);
    }

    /// An order has come, and the process need wait for it no longer.
    pub fn answered(&mut self, order: &MoveOrder) {
        self.seeking &= order.asker.is_some();
        self.record.facts.borrow_mut().held &= self.seeking;
    }

    /// `resumed`: an earlier move interrupted this call.
    pub fn call_begun(&mut self, resumed: bool) {
        if self.shuffles_at_calls() && !resumed {
            self.due = Some(Instant::now() + BLOCKED);
        }
    }

    pub fn call_answered(&mut self) {
        if self.shuffles_at_calls() {
            self.due = Some(Instant::now());
            self.hold();
        }
    }

    /// To be called when `due` has come and nothing binds the process to home.
    pub fn act(&mut self) {
        self.due = None;
        if std::mem::replace(&mut self.seeking, true) {
            return;
        }
        let (job, record) = (self.job.clone(), self.record.clone());
        tokio::task::spawn_local(async move {
            let order = seek(&job, &record).await;
            record.post(Mail::Move(order));
        });
    }

    /// Something binds the process to home for now.
    pub fn postpone(&mut self) {
        self.record.facts.borrow_mut().held &= self.seeking;
        self.refused();
    }

    fn plan(&mut self) {
        let delay = match (self.job.spec.options.shuffle_ms, self.record.host()) {
            (Some(0), Some(_)) | (None, Some(_)) => None,
            (Some(ms), Some(_)) => Some(Duration::from_millis(ms)),
            (ms, None) => Some(Duration::from_millis(ms.unwrap_or(0)).max(self.patience)),
        };
        self.due = delay.filter(|_| self.is_wanted_away()).map(|delay| Instant::now() + delay);
    }

    fn hold(&self) {
        self.record.facts.borrow_mut().held = !self.job.placing.seats_refused.get();
    }

    fn lose_patience(&mut self) {
        self.patience = (2 * self.patience).clamp(FIRST_RETRY, LAST_RETRY);
    }

    fn is_wanted_away(&self) -> bool {
        !self.placed_by_user && (wanted_on(&self.job).is_some() || self.job.spec.options.shuffle_ms.is_some())
    }

    fn shuffles_at_calls(&self) -> bool {
        !self.placed_by_user && self.job.spec.options.shuffle_ms == Some(0)
    }
}

fn wanted_on(job: &Job) -> Option<&NodeId> {
    job.spec.options.on.as_ref().filter(|node| *node != job.home())
}

async fn seek(job: &Rc<Job>, record: &Record) -> MoveOrder {
    let (host, moves) = (record.host(), record.facts.borrow().moves);
    let seat = match host {
        None => leave_home(job, record).await.map(Some),
        Some(_) if wanted_on(job).is_some() || moves % SHUFFLE_ROUND == SHUFFLE_ROUND - 1 => Ok(None),
        // With no other host to be had, home will do.
        Some(_) => Ok(job.seat(None, host, record.resident_bytes()).await.ok()),
    };
    let reason = match (job.spec.options.shuffle_ms, wanted_on(job)) {
        (None, Some(node)) => format!("its job was started with --on {node}"),
        _ => "its job was started with --shuffle".to_owned(),
    };
    MoveOrder { seat, reason, asker: None }
}

async fn leave_home(job: &Rc<Job>, record: &Record) -> anyhow::Result<Seat> {
    obstacles::at_a_glance(record.pid)?;
    let seat = job.seat(wanted_on(job).cloned(), None, record.resident_bytes()).await;
    job.placing.seats_refused.set(seat.is_err());
    seat
}
