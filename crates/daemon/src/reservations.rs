//! Reservations as they pass between daemons: asking for one, granting it, and giving it back.

use std::rc::Rc;
use std::time::Duration;

use rand::seq::SliceRandom;
use roam_protocol::cpu::Class;
use roam_protocol::local::Grant;
use roam_protocol::placement::{Ask, Claim, Refusal};
use roam_protocol::{JobKey, NodeId, Peer};
use tokio::task::spawn_local;

use crate::Daemon;
use crate::peers::{Request, Response};

const PATIENCE: Duration = Duration::from_secs(8);
/// A node that is thought to be down is asked all the same, since it may just have come back.
const PATIENCE_IF_DOWN: Duration = Duration::from_secs(2);
/// How many nodes are tried when any will do.
const TRIES: usize = 8;

impl Daemon {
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
                let board = &self.placing.placer.borrow().board;
                hosts.sort_by_key(|host| board.get(&host.node).is_some_and(|report| !board.may_fit(report)));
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

    pub async fn ask_host(&self, host: &Peer, ask: Ask) -> Result<u64, Refusal> {
        let up = self.gossip.members.borrow().is_up(&host.node);
        let request = Request::Reserve(ask, self.own_report(), self.spec.shown.class());
        match self.ask_peer(host, &request, if up { PATIENCE } else { PATIENCE_IF_DOWN }).await {
            Ok(Response::Reserved(outcome, report)) => {
                if matches!(outcome, Err(Refusal::OtherCpu(_))) {
                    self.placing.tell(|placer| placer.board.rule_out(report.cpu));
                }
                self.hear_reports(vec![report]);
                outcome
            }
            Ok(_) => Err(Refusal::Failed("it answered out of turn".into())),
            Err(error) => Err(Refusal::Failed(format!("it is down or unreachable ({error})"))),
        }
    }

    /// Gives back room that one of this home's jobs will not use.
    pub fn release(self: &Rc<Self>, key: JobKey, grant: Grant) {
        self.placing.tell(|placer| placer.returned(self.now(), &grant.host.node));
        let (daemon, request) = (self.clone(), Request::Release(key, grant.reservation));
        spawn_local(async move { daemon.ask_peer(&grant.host, &request, PATIENCE).await });
    }

    /// Sets room aside here, and answers once the job has a runner to use it.
    pub async fn grant(self: &Rc<Self>, home: &NodeId, ask: Ask, cpu: Class) -> Result<u64, Refusal> {
        self.cannot_host.clone().map_or(Ok(()), |lack| Err(Refusal::Failed(lack)))?;
        cpu.fits(&self.spec.cpu.class()).map_err(Refusal::OtherCpu)?;
        let reservation = self.placing.tell(|placer| placer.reserve(self.now(), home, ask))?;
        let ready = self.ensure_runner(ask.key, home).await;
        ready.inspect_err(|_| self.settle(home, ask.key, reservation)).map(|()| reservation).map_err(Refusal::Failed)
    }

    /// Ends a reservation here, if it is that home's.
    pub fn settle(&self, home: &NodeId, key: JobKey, reservation: u64) {
        self.placing.tell(|placer| {
            if placer.ledger.home_of(key) == Some(home) {
                placer.ledger.settle(key, reservation);
            }
        });
    }
}
