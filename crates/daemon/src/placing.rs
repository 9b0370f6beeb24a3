//! The daemon's side of placement: it feeds measurements to the logic in `protocol`, and carries out its decisions.

use std::cell::RefCell;
use std::collections::HashMap;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use roam_net::link::JobTag;
use roam_protocol::local::{Grant, Guest};
use roam_protocol::placement::{Ask, Board, Claim, Ledger, NodeSample, Refusal, Report};
use roam_protocol::{JobKey, NodeId, Peer};
use tokio::task::spawn_local;

use crate::machine::Machine;
use crate::peers::{Request, Response};
use crate::{Daemon, Settings};

const TICK: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(8);
/// A node that is thought to be down is asked all the same, since it may just have come back.
const PATIENCE_IF_DOWN: Duration = Duration::from_secs(2);
/// How many nodes are tried when any will do.
const TRIES: usize = 8;

pub struct Placing {
    machine: RefCell<Machine>,
    ledger: RefCell<Ledger>,
    board: RefCell<Board>,
    generation: u64,
}

impl Placing {
    pub fn new(settings: &Settings, _node: &NodeId, generation: u64, draining: bool) -> Result<Placing> {
        let cache = settings.cache();
        std::fs::create_dir_all(&cache).with_context(|| format!("making {}", cache.display()))?;
        let machine = Machine::new(settings)?;
        let mut ledger = Ledger::new(machine.slots, machine.guest_limit_bytes, generation << 10);
        ledger.set_draining(draining);
        Ok(Placing { machine: machine.into(), ledger: ledger.into(), board: RefCell::default(), generation })
    }

    pub fn guest_cgroup_files(&self) -> Vec<PathBuf> {
        self.machine.borrow().guest_cgroup_files()
    }

    /// The job with this tag and its home, if it has guests or reservations here.
    pub fn tenant(&self, tag: JobTag) -> Option<(JobKey, NodeId)> {
        self.ledger.borrow().tenants().find(|(key, _)| JobTag::from(*key) == tag).map(|(key, home)| (key, home.clone()))
    }

    pub fn digest(&self, room_bytes: usize) -> Vec<Report> {
        self.board.borrow_mut().digest(room_bytes)
    }

    pub fn reports(&self) -> Vec<Report> {
        self.board.borrow().reports().map(|(report, _)| report.clone()).collect()
    }

    pub fn report_of(&self, node: &NodeId) -> Option<Report> {
        self.board.borrow().get(node).cloned()
    }

    pub fn times_heard(&self) -> HashMap<NodeId, Duration> {
        self.board.borrow().reports().map(|(report, heard)| (report.node.clone(), heard)).collect()
    }
}

impl Daemon {
    pub async fn watch_load(self: Rc<Self>) {
        loop {
            tokio::time::sleep(TICK).await;
            self.measure();
            self.peers.close_idle(self.now());
        }
    }

    pub fn measure(&self) {
        let (now, runners) = (self.now(), self.runners.borrow());
        let (mut machine, mut ledger) = (self.placing.machine.borrow_mut(), self.placing.ledger.borrow_mut());
        for runner in runners.iter() {
            for guest in &runner.guests {
                if let Some(sample) = machine.sample_body(now, guest.host_pid) {
                    ledger.observe_guest(runner.key, guest.pid, sample);
                }
            }
        }
        machine.forget_gone_bodies(now);
        let sample = NodeSample {
            own_load: machine.own_load(now, runners.iter().map(|runner| runner.pid)),
            is_home: !self.keepers.borrow().is_empty(),
            guest_bytes: machine.guest_bytes(),
            unreserved_bytes: machine.unreserved_bytes(),
        };
        ledger.observe(now, sample);
    }

    pub fn own_report(&self) -> Report {
        let (ledger, mut board) = (self.placing.ledger.borrow(), self.placing.board.borrow_mut());
        let report = Report {
            node: self.node().clone(),
            version: board.get(self.node()).map_or(self.placing.generation << 10, |last| last.version + 1),
            state: ledger.state(),
            slots: ledger.slots(),
            load: ledger.load(),
            guests: ledger.guest_count(),
            spare_cores: ledger.spare_cores(),
            free_memory_bytes: ledger.free_memory_bytes(),
            demands: Vec::new(),
        };
        board.hear(self.now(), report.clone());
        report
    }

    pub fn hear_reports(&self, reports: Vec<Report>) {
        let members = self.gossip.members.borrow();
        for report in reports.into_iter().filter(|report| members.get(&report.node).is_some_and(|known| known.up)) {
            self.placing.board.borrow_mut().hear(self.now(), report);
        }
    }

    pub fn member_changed(&self, node: &NodeId, up: bool) {
        self.peers.close(node);
        if !up {
            self.placing.board.borrow_mut().forget(node);
        }
    }

    pub fn drain(&self, draining: bool) -> Result<()> {
        self.state.set_draining(draining)?;
        self.placing.ledger.borrow_mut().set_draining(draining);
        Ok(())
    }

    pub async fn grant(self: &Rc<Self>, home: &NodeId, ask: Ask) -> Result<u64, Refusal> {
        let shares = self.placing.board.borrow().shares(self.now());
        let reservation = self.placing.ledger.borrow_mut().reserve(self.now(), home, ask, &shares)?;
        let ready = self.ensure_runner(ask.key, home).await;
        ready.inspect_err(|_| self.claimed(ask.key, reservation)).map(|()| reservation).map_err(Refusal::Failed)
    }

    pub fn claimed(&self, key: JobKey, reservation: u64) {
        self.placing.ledger.borrow_mut().settle(key, reservation);
    }

    pub fn released(&self, home: &NodeId, key: JobKey, reservation: u64) {
        if self.placing.ledger.borrow().home_of(key) == Some(home) {
            self.claimed(key, reservation);
        }
    }

    pub fn set_guests(&self, key: JobKey, home: &NodeId, guests: &[Guest]) {
        self.placing.ledger.borrow_mut().set_guests(key, home, guests.iter().map(|guest| guest.pid));
    }

    pub fn release(self: &Rc<Self>, key: JobKey, grant: Grant) {
        let daemon = self.clone();
        spawn_local(
            async move { daemon.ask_peer(&grant.host, &Request::Release(key, grant.reservation), PATIENCE).await },
        );
    }

    /// Gets room on `node` however busy its cores are; with no `node`, on any but `avoid`.
    pub async fn insist(
        &self,
        key: JobKey,
        node: Option<NodeId>,
        avoid: Option<NodeId>,
        memory_bytes: u64,
    ) -> Result<Grant, String> {
        let hosts = match node {
            Some(node) if node == *self.node() => return Err(format!("{node} is the job's home")),
            Some(node) => vec![self.find_member(&node).await?],
            None => {
                let members = self.gossip.members.borrow();
                let others = members.up().filter(|member| Some(&member.node) != avoid.as_ref());
                let mut hosts: Vec<Peer> = others.map(|member| member.peer()).collect();
                hosts.shuffle(&mut self.gossip.random.borrow_mut());
                hosts
            }
        };
        let mut refused = "no other node is up".to_owned();
        for host in hosts.into_iter().take(TRIES) {
            match self.ask_host(&host, Ask { key, memory_bytes, claim: Claim::Insist }).await {
                Ok(reservation) => return Ok(Grant { host, reservation }),
                Err(refusal) => refused = format!("{} cannot take it: {refusal}", host.node),
            }
        }
        Err(refused)
    }

    async fn ask_host(&self, host: &Peer, ask: Ask) -> Result<u64, Refusal> {
        let up = self.gossip.members.borrow().get(&host.node).is_some_and(|known| known.up);
        let request = Request::Reserve(ask, self.own_report());
        match self.ask_peer(host, &request, if up { PATIENCE } else { PATIENCE_IF_DOWN }).await {
            Ok(Response::Reserved(outcome, report)) => {
                self.hear_reports(vec![report]);
                outcome
            }
            Ok(_) => Err(Refusal::Failed("it answered out of turn".into())),
            Err(error) => Err(Refusal::Failed(format!("it is down or unreachable ({error})"))),
        }
    }
}
