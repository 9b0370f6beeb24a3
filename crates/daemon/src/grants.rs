//! Claims and reservations as they pass between daemons.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select_all;
use rand::seq::SliceRandom;
use roam_protocol::cpu::Class;
use roam_protocol::listing::NodeState;
use roam_protocol::local::{Advice, Destination, KeeperSpec, NoRoom, Reservation, Wish};
use roam_protocol::placement::{Claim, Grant, Pressure, Refusal};
use roam_protocol::{JobKey, NodeId, Peer};

use crate::Daemon;
use crate::peers::{Granted, Request, Response, Wanted};

const PATIENCE: Duration = Duration::from_secs(8);
/// A node that is thought to be down is asked all the same, since it may just have come back.
const PATIENCE_IF_DOWN: Duration = Duration::from_secs(2);
/// How many nodes are tried when any will do.
const TRIES: usize = 8;
/// The best node has this long to answer before others are called.
const HEAD_START: Duration = Duration::from_secs(1);
/// From then on, the number of calls doubles in this time.
const DOUBLING: Duration = Duration::from_millis(200);
const MOST_CALLS: usize = 127;

fn out_of_reach(error: &io::Error) -> Refusal {
    Refusal::Failed(format!("it is down or unreachable ({error})"))
}

impl Daemon {
    /// Makes a claim for one of this home's jobs, on a host or here, and tells the job the answer.
    pub async fn pass_on_claim(self: Rc<Self>, key: JobKey, node: NodeId, claim: Claim) {
        self.placing.tell(|placer| placer.claiming(key, &node, claim));
        if node == *self.node() {
            let jobs = self.keepers.borrow().count() as u32;
            let grant = self.grant(&node, key, claim).ok().map(|grant| Grant { jobs, ..grant });
            return self.advise(key, Advice::Answer { place: Destination::Home, host: None, grant });
        }
        let host = self.find_member(&node).await.ok();
        let outcome = match &host {
            Some(host) => self.ask_host(host, key, Wanted::Grant(claim)).await,
            None => Err(Refusal::Failed("it is unknown".into())),
        };
        tracing::debug!(%node, ?claim, ?outcome, "made a claim");
        let grant = if let Ok(Granted::Grant(grant)) = outcome { Some(grant) } else { None };
        let last_call = |grant| Grant { cores: 0, pressure: Some(Pressure::Shutdown), ..grant };
        let grant = if self.is_expiring() { grant.map(last_call) } else { grant };
        if grant.is_none() || self.is_expiring() {
            self.placing.tell(|placer| placer.avoid(self.now(), &node));
        }
        self.advise(key, Advice::Answer { place: Destination::Node(node), host, grant });
    }

    /// Gets room for one process, however busy the node's cores are.
    pub async fn reserve(self: &Rc<Self>, job: &KeeperSpec, wish: Wish) -> Result<Reservation, NoRoom> {
        let reservation = self.ask_for_room(job, wish.clone()).await;
        reservation.map_err(|reason| NoRoom { reason, is_hopeless: self.is_hopeless(job, &wish) })
    }

    /// A node that has not reported yet may be large enough.
    fn is_hopeless(&self, job: &KeeperSpec, wish: &Wish) -> bool {
        let peer_reports = &self.placing.node.borrow().peer_reports;
        let is_unfit = |node| {
            let report = peer_reports.get(node);
            report.is_some_and(|report| report.most_memory_bytes < wish.memory_bytes || !peer_reports.may_fit(report))
        };
        let members = self.gossip.members.borrow();
        let mut others = members.up().map(|member| &member.node);
        match &wish.node {
            Some(node) => is_unfit(node) || node == self.node() && self.cannot_host.is_some(),
            None => others.all(|node| wish.avoid.contains(node) || !job.may_use(node) || is_unfit(node)),
        }
    }

    async fn ask_for_room(self: &Rc<Self>, job: &KeeperSpec, wish: Wish) -> Result<Reservation, String> {
        let Wish { node, avoid, memory_bytes, yields_to_owner, is_for_link } = wish;
        let wanted = if is_for_link { Wanted::Link } else { Wanted::Reservation { memory_bytes, yields_to_owner } };
        let key = job.key;
        let mut hosts = match node {
            Some(node) if !job.may_use(&node) => return Err(format!("{node} is not among the job's hosts")),
            // For a replay or a later image that no other node will have.
            Some(node) if node == *self.node() => {
                let number =
                    self.reserve_here(&node, key, memory_bytes).await.map_err(|refusal| refusal.to_string())?;
                return Ok(Reservation { host: self.gossip.members.borrow().own().peer(), number, is_draining: false });
            }
            _ if self.is_expiring() => return Err("this node's certificate is running out; see `roam doctor`".into()),
            Some(node) => vec![self.find_member(&node).await?],
            None => {
                let members = self.gossip.members.borrow();
                let others = members.up().filter(|member| !avoid.contains(&member.node) && job.may_use(&member.node));
                let mut hosts: Vec<Peer> = others.map(|member| member.peer()).collect();
                hosts.shuffle(&mut self.gossip.random.borrow_mut());
                let peer_reports = &self.placing.node.borrow().peer_reports;
                let mut chosen = self.placing.chosen_for_replay.borrow_mut();
                hosts.sort_by_key(|host| {
                    let report = peer_reports.get(&host.node);
                    let is_closed = yields_to_owner && report.is_some_and(|report| report.state != NodeState::Up);
                    let last_chosen = chosen.get(&host.node).copied().filter(|_| yields_to_owner);
                    // Only a few are asked. A node of which nothing is known comes between the others.
                    let lacks_room = report.map_or(1, |report| {
                        2 * u8::from(report.state == NodeState::Draining || report.free_memory_bytes < memory_bytes)
                    });
                    (report.is_some_and(|report| !peer_reports.may_fit(report)), is_closed, lacks_room, last_chosen)
                });
                if let Some(first) = hosts.first().filter(|_| yields_to_owner) {
                    chosen.insert(first.node.clone(), self.now());
                }
                hosts
            }
        };
        let mut refused = "no other node is up".to_owned();
        for _ in 0..hosts.len().min(TRIES) {
            let (host, call) = self.take_next_host(&mut hosts).await;
            let answer = match call {
                Ok(()) => self.ask_host(&host, key, wanted).await,
                Err(error) => Err(out_of_reach(&error)),
            };
            match answer {
                Ok(Granted::Reservation(number)) => return Ok(Reservation { host, number, is_draining: false }),
                Ok(Granted::Link { is_draining }) => return Ok(Reservation { host, number: 0, is_draining }),
                Ok(Granted::Grant(_)) => refused = format!("{} answered out of turn", host.node),
                Err(refusal) => refused = format!("{} cannot take it: {refusal}", host.node),
            }
        }
        Err(refused)
    }

    /// Takes out the first of these to answer a call, or to fail at it. Gossip lists as up also those that only others can reach.
    /// The call asks for no room, which would stay reserved on all but one.
    async fn take_next_host(&self, hosts: &mut Vec<Peer>) -> (Peer, io::Result<()>) {
        if hosts.len() == 1 {
            return (hosts.remove(0), Ok(()));
        }
        let calls = hosts.iter().take(MOST_CALLS).enumerate().map(|(rank, host)| {
            Box::pin(async move {
                if let Some(wave) = rank.checked_ilog2() {
                    tokio::time::sleep(HEAD_START + DOUBLING * wave).await;
                }
                self.ask_peer(host, &Request::Cpu, PATIENCE).await.map(drop)
            })
        });
        let (call, rank, _) = select_all(calls).await;
        (hosts.remove(rank), call)
    }

    async fn ask_host(&self, host: &Peer, key: JobKey, wanted: Wanted) -> Result<Granted, Refusal> {
        let up = self.gossip.members.borrow().is_up(&host.node);
        let request = Request::Room {
            key,
            label: self.label_of(key),
            wanted,
            report: self.own_report(),
            cpu: self.spec.shown.class(),
        };
        match self.ask_peer(host, &request, if up { PATIENCE } else { PATIENCE_IF_DOWN }).await {
            Ok(Response::Room(outcome, report)) => {
                if matches!(outcome, Err(Refusal::OtherCpu(_))) {
                    self.placing.tell(|placer| placer.peer_reports.rule_out(report.cpu));
                }
                self.hear_reports(vec![report]);
                outcome
            }
            Ok(_) => Err(Refusal::Failed("it answered out of turn".into())),
            Err(error) => Err(out_of_reach(&error)),
        }
    }

    /// Answers another home. A job that is granted cores gets its runner only when it comes to use them.
    pub async fn make_room(
        self: &Rc<Self>,
        home: &NodeId,
        key: JobKey,
        wanted: Wanted,
        cpu: Class,
    ) -> Result<Granted, Refusal> {
        if home == self.node() {
            return Err(Refusal::Failed("it is the job's home".into()));
        }
        self.cannot_host.clone().map_or(Ok(()), |lack| Err(Refusal::Failed(lack)))?;
        cpu.fits(&self.spec.cpu.class()).map_err(Refusal::OtherCpu)?;
        match wanted {
            Wanted::Grant(claim) => self.grant(home, key, claim).map(Granted::Grant),
            Wanted::Link => {
                self.ensure_runner(key, home).await.map_err(Refusal::Failed)?;
                Ok(Granted::Link { is_draining: self.placing.node.borrow().ledger.state() == NodeState::Draining })
            }
            Wanted::Reservation { memory_bytes, yields_to_owner } => {
                if yields_to_owner && self.placing.node.borrow().ledger.state() == NodeState::OwnerActive {
                    return Err(Refusal::Failed("its owner needs it".into()));
                }
                self.reserve_here(home, key, memory_bytes).await.map(Granted::Reservation)
            }
        }
    }

    async fn reserve_here(self: &Rc<Self>, home: &NodeId, key: JobKey, bytes: u64) -> Result<u64, Refusal> {
        self.measure_memory();
        let number = self.placing.tell(|placer| placer.ledger.reserve(self.now(), key, home, bytes))?;
        self.ensure_runner(key, home).await.map(|()| number).map_err(Refusal::Failed)
    }

    fn grant(&self, home: &NodeId, key: JobKey, claim: Claim) -> Result<Grant, Refusal> {
        self.measure_memory();
        let grant = self.placing.tell(|placer| placer.ledger.claim(self.now(), key, home, claim))?;
        let machine = self.placing.machine.borrow();
        Ok(Grant { core_fraction: machine.core_fraction(), speed: machine.speed(), ..grant })
    }
}
