//! The daemon's side of placement: it feeds measurements and messages to the [`Placer`], and carries out its steps.

use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;

use anyhow::Result;
use roam_protocol::local::{Advice, Grant, Guest, KeeperSpec};
use roam_protocol::placement::{Ask, GuestSample, Need, Offer, Placer, Refusal, Report, Step};
use roam_protocol::{JobKey, NodeId};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use crate::machine::Machine;
use crate::{Daemon, Settings};

/// With more guests than this, they are sampled less often than every tick.
const GUESTS_PER_TICK: u64 = 24;

pub struct Placing {
    pub placer: RefCell<Placer>,
    /// See `ToRunner::Gentle`.
    pub gentle: watch::Sender<bool>,
    machine: RefCell<Machine>,
    /// The placer has been told something, and may have steps to take.
    stirred: Notify,
}

impl Placing {
    pub fn new(settings: &Settings, node: &NodeId, generation: u64, draining: bool) -> Result<Placing> {
        let machine = Machine::new(settings)?;
        let seed = u64::from_le_bytes(roam_net::random_bytes());
        let mut placer = Placer::new(node.clone(), machine.limits, generation, seed);
        placer.ledger.set_draining(draining);
        placer.ledger.keep_cores(settings.reserve_cores.unwrap_or(0));
        Ok(Placing {
            placer: placer.into(),
            gentle: watch::Sender::new(false),
            machine: machine.into(),
            stirred: Notify::new(),
        })
    }

    pub fn guest_cgroup_files(&self) -> Vec<PathBuf> {
        self.machine.borrow().guest_cgroup_files()
    }

    pub fn guests_use(&self) -> (std::time::Duration, u64) {
        self.machine.borrow().guests_use()
    }

    /// Tells the placer something. Its steps follow when the daemon has dealt with all else that has arrived.
    pub fn tell<T>(&self, news: impl FnOnce(&mut Placer) -> T) -> T {
        self.stirred.notify_one();
        news(&mut self.placer.borrow_mut())
    }
}

impl Daemon {
    pub async fn place(self: Rc<Self>) {
        let (mut ticks, mut last_tick) = (0, Instant::now());
        loop {
            let due = last_tick + self.placing.placer.borrow().tick_period();
            tokio::select! {
                biased;
                () = sleep_until(due) => {
                    (ticks, last_tick) = (ticks + 1, Instant::now());
                    self.measure(ticks);
                    self.peers.close_idle(self.now());
                }
                () = self.placing.stirred.notified() => {}
            }
            let steps = self.placing.placer.borrow_mut().poll(self.now());
            steps.into_iter().for_each(|step| self.take(step));
        }
    }

    pub fn measure(&self, ticks: u64) {
        let (now, runners) = (self.now(), self.runners.borrow());
        let (mut machine, mut placer) = (self.placing.machine.borrow_mut(), self.placing.placer.borrow_mut());
        if ticks.is_multiple_of(u64::from(placer.ledger.guest_count()) / GUESTS_PER_TICK + 1) {
            for (runner, guest) in
                runners.iter().flat_map(|runner| runner.guests.iter().map(move |guest| (runner, guest)))
            {
                if let Some(sample) = machine.sample_body(now, guest.host_pid) {
                    let loading = (runner.fetching || guest.arriving_under.is_some()) && !runner.lapsed;
                    placer.ledger.observe_guest(runner.key, guest.pid, GuestSample { loading, ..sample });
                }
            }
            machine.forget_gone_bodies(now);
        }
        runners.iter().for_each(|runner| placer.ledger.set_fetching(runner.key, runner.fetching && !runner.lapsed));
        placer.tick(now, machine.sample(now, runners.iter().map(|runner| runner.pid)));
        let gentle = placer.ledger.owner_needs_every_core();
        self.placing.gentle.send_if_modified(|was| std::mem::replace(was, gentle) != gentle);
    }

    pub fn own_report(&self) -> Report {
        self.placing.placer.borrow_mut().report(self.now()).clone()
    }

    pub fn hear_reports(&self, reports: Vec<Report>) {
        let members = self.gossip.members.borrow();
        for report in reports.into_iter().filter(|report| members.is_up(&report.node)) {
            self.placing.tell(|placer| placer.hear(self.now(), report));
        }
    }

    pub fn member_changed(&self, node: &NodeId, up: bool) {
        self.peers.close(node);
        if up {
            self.versions.foreigners.borrow_mut().remove(node);
        } else {
            self.placing.placer.borrow_mut().board.forget(node);
        }
    }

    pub fn set_guests(&self, key: JobKey, home: &NodeId, guests: &[Guest]) {
        self.placing.tell(|placer| {
            for guest in guests {
                guest.arriving_under.inspect(|&reservation| placer.ledger.admit(key, reservation, guest.pid));
            }
            placer.set_guests(self.now(), key, home, guests.iter().map(|guest| guest.pid));
            // Those that an earlier daemon let in must not pass for idle until the next tick.
            let mut machine = self.placing.machine.borrow_mut();
            for guest in guests.iter().filter(|guest| guest.arriving_under.is_none()) {
                if !machine.has_sampled(guest.host_pid)
                    && let Some(sample) = machine.sample_body(self.now(), guest.host_pid)
                {
                    placer.ledger.observe_guest(key, guest.pid, sample);
                }
            }
        });
    }

    pub fn set_need(&self, job: &KeeperSpec, need: Need) {
        let need = Need { home_cpu: self.placing.machine.borrow().in_slots(need.home_cpu), ..need };
        self.placing.tell(|placer| placer.set_need(job.key, job.job, &job.user, need));
    }

    fn take(self: &Rc<Self>, step: Step) {
        tracing::trace!(?step);
        match step {
            Step::Ask { host, ask } => drop(spawn_local(self.clone().seek(host, ask))),
            Step::Tell(node) => self.send_report(&node),
            Step::Allow { home, key, allowance } => self.send_allowance(&home, key, allowance),
            Step::Room { key, room } => drop(self.advise(key, Advice::Room(room))),
        }
    }

    async fn seek(self: Rc<Self>, node: NodeId, ask: Ask) {
        let outcome = async {
            let host = self.find_member(&node).await.map_err(Refusal::Failed)?;
            Ok(Grant { reservation: self.ask_host(&host, ask).await?, host })
        };
        let outcome: Result<Grant, Refusal> = outcome.await;
        tracing::debug!(%node, ?ask.claim, ask.memory_bytes, refusal = ?outcome.as_ref().err(), "asked for room");
        let outcome = outcome.and_then(|grant| {
            let offer = Offer { grant: grant.clone(), memory_bytes: ask.memory_bytes, claim: ask.claim };
            self.advise(ask.key, Advice::Offer(offer)).then_some(()).ok_or_else(|| {
                self.release(ask.key, grant);
                Refusal::Busy
            })
        });
        self.placing.tell(|placer| placer.answered(self.now(), &node, ask, outcome.as_ref().copied()));
    }
}
