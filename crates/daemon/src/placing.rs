//! The daemon's side of placement: it feeds measurements and messages to its [`Node`], and carries out its steps.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use roam_protocol::NodeId;
use roam_protocol::local::{Advice, Destination, Terms};
use roam_protocol::placement::{Claim, Pressure, Report};
use roam_sched::node::{Node, Step};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use crate::guests::GuestJob;
use crate::machine::Machine;
use crate::{Daemon, Settings};

pub struct Placing {
    pub node: RefCell<Node>,
    pub machine: RefCell<Machine>,
    /// When each host was last the first choice for a replay. Many come at once, and should not meet on one core.
    pub chosen_for_replay: RefCell<HashMap<NodeId, Duration>>,
    /// The node has been told something, and may have steps to take.
    stirred: Notify,
}

impl Placing {
    pub fn new(settings: &Settings, name: &NodeId, cpu: u32, generation: u64, draining: bool) -> Result<Placing> {
        let machine = Machine::new(settings)?;
        let seed = u64::from_le_bytes(roam_net::random_bytes());
        let mut node = Node::new(name.clone(), machine.limits, cpu, generation, seed);
        node.ledger.set_threads_per_core(machine.cores.threads());
        node.ledger.set_drain(draining.then_some(Pressure::Drain));
        Ok(Placing {
            node: node.into(),
            machine: machine.into(),
            chosen_for_replay: RefCell::default(),
            stirred: Notify::new(),
        })
    }

    pub fn guests_use(&self) -> (Duration, u64) {
        self.machine.borrow().guests.usage()
    }

    /// Tells the node something. Its steps follow when the daemon has dealt with all else that has arrived.
    pub fn tell<T>(&self, news: impl FnOnce(&mut Node) -> T) -> T {
        self.stirred.notify_one();
        news(&mut self.node.borrow_mut())
    }
}

impl Daemon {
    pub async fn place(self: Rc<Self>) {
        let mut last_tick = Instant::now();
        loop {
            let due = last_tick + self.placing.node.borrow().tick_period();
            tokio::select! {
                biased;
                () = sleep_until(due) => {
                    last_tick = Instant::now();
                    self.measure();
                    self.peers.close_idle(self.now());
                }
                () = self.placing.stirred.notified() => {}
            }
            let steps = self.placing.node.borrow_mut().poll(self.now());
            steps.into_iter().for_each(|step| self.take(step));
            self.enforce_grants();
        }
    }

    pub fn measure(&self) {
        self.measure_memory();
        let (now, runners) = (self.now(), self.runners.borrow());
        let (interval, own_load) =
            self.placing.machine.borrow_mut().own_load(now, runners.iter().map(|runner| runner.pid));
        let hosted = || runners.iter().filter(|runner| runner.guests > 0);
        let (mut machine, mut node) = (self.placing.machine.borrow_mut(), self.placing.node.borrow_mut());
        machine.guests.measure_cpu(interval, hosted().map(|runner| (&runner.cgroup, runner.pid)));
        for runner in hosted() {
            let slots = machine.guests.latest_cores(&runner.cgroup) / machine.core_fraction().unwrap_or(1.0);
            node.ledger.set_load(runner.key, interval, slots);
        }
        if own_load >= 0.5 || hosted().next().is_some() {
            machine.measure_speed();
        }
        node.tick(now, interval, own_load);
        machine.leave_whole_cores(node.ledger.cores_left());
    }

    /// Also before each grant, since a process can fill a gigabyte between two ticks.
    pub fn measure_memory(&self) {
        let (machine, mut node) = (self.placing.machine.borrow(), self.placing.node.borrow_mut());
        for runner in self.runners.borrow().iter() {
            node.ledger.set_use(runner.key, &runner.home, runner.guests, machine.guests.bytes_of(&runner.cgroup));
            node.ledger.set_cached(runner.key, runner.cached_bytes);
        }
        node.ledger.set_available(machine.available_bytes());
    }

    /// Holds each job's guests to its grant: their cores by their cgroup, and their memory and calls by their runner.
    fn enforce_grants(&self) {
        let (node, runners) = (self.placing.node.borrow(), self.runners.borrow());
        let jobs = runners.iter().filter(|runner| runner.guests > 0).map(|runner| GuestJob {
            cgroup: &runner.cgroup,
            user: (&runner.home, runner.key.uid()),
            part: node.ledger.part(runner.key),
            granted_bytes: node.ledger.terms(runner.key).limit_bytes,
        });
        let (jobs, guests): (Vec<_>, _) = (jobs.collect(), &mut self.placing.machine.borrow_mut().guests);
        let runner_cores = guests.runner_cores(&jobs);
        guests.divide(jobs, node.ledger.available_bytes());
        let mut jobs_of = HashMap::<_, u64>::new();
        runners.iter().for_each(|runner| *jobs_of.entry((&runner.home, runner.key.uid())).or_default() += 1);
        let users_cache_bytes = node.ledger.cache_bytes() / jobs_of.len().max(1) as u64;
        for runner in runners.iter() {
            let (terms, runner_cores) = (node.ledger.terms(runner.key), runner_cores.get(&runner.cgroup).copied());
            let room_bytes = guests.hard_limit_bytes(&runner.cgroup).saturating_sub(terms.limit_bytes);
            let harmless_bytes = terms.harmless_bytes.min(rounded_down(room_bytes));
            let cache_bytes = rounded_down(users_cache_bytes / jobs_of[&(&runner.home, runner.key.uid())]);
            let terms = Terms { lifts: runners.lifts(runner), ..terms };
            runner.set_terms(Terms { runner_cores, harmless_bytes, cache_bytes, ..terms });
        }
    }

    pub fn own_report(&self) -> Report {
        self.placing.node.borrow_mut().report(self.now()).clone()
    }

    pub fn hear_reports(&self, reports: Vec<Report>) {
        let members = self.gossip.members.borrow();
        for report in reports.into_iter().filter(|report| members.is_up(&report.node)) {
            self.placing.tell(|node| node.hear(self.now(), report));
        }
    }

    pub fn member_changed(&self, member: &NodeId, up: bool) {
        self.peers.close(member);
        if up {
            self.versions.foreigners.borrow_mut().remove(member);
            if let Some(known) = self.gossip.members.borrow().get(member).filter(|known| known.is_up()) {
                self.roster.meet(known.member.peer());
            }
        } else {
            self.placing.node.borrow_mut().peer_reports.forget(member);
        }
    }

    fn take(self: &Rc<Self>, step: Step) {
        tracing::trace!(?step);
        match step {
            Step::Tell(node) => self.send_report(&node),
            Step::Prompt(key, home) if home == *self.node() => self.advise(key, Advice::Prompt(Destination::Home)),
            Step::Prompt(key, home) => self.send_prompt(&home, key),
            Step::Advise(key, outlook) => self.advise(key, Advice::Outlook(outlook)),
            Step::Release(key, node) => drop(spawn_local(self.clone().pass_on_claim(key, node, Claim::default()))),
        }
    }
}

/// To a power of two, so that a runner is not told of every flicker.
fn rounded_down(bytes: u64) -> u64 {
    (bytes + 1).next_power_of_two() / 2
}
