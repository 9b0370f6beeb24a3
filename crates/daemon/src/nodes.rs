//! The cluster as users name and list it.

use std::collections::HashMap;
use std::time::Duration;

use roam_protocol::listing::{NodeRow, NodeState};
use roam_protocol::membership::Member;
use roam_protocol::placement::Report;
use roam_protocol::{NodeId, Peer};
use tokio::time::sleep;

use crate::{Daemon, cpus};

/// A listing asks this many nodes for a fresh report.
pub const POLL_LIMIT: usize = 128;
/// A daemon younger than this may not have heard of a node yet.
const YOUTH: Duration = Duration::from_secs(3);

impl Daemon {
    /// Where a node is, or last was.
    pub async fn find_member(&self, node: &NodeId) -> Result<Peer, String> {
        loop {
            if let Some(reason) = self.foreignness(node) {
                return Err(reason);
            }
            if let Some(known) = self.gossip.members.borrow().get(node) {
                return Ok(known.member.peer());
            }
            if self.now() > YOUTH {
                let unknown = || format!("unknown node {node}; `roam nodes` lists those that there are");
                return self.roster.recall(node).ok_or_else(unknown);
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// The rows of `roam nodes`. Gossip is seconds old, so the nodes with the oldest news are asked first.
    pub async fn nodes(&self, polled: usize) -> Vec<NodeRow> {
        self.poll_members(self.stalest(polled)).await;
        self.rows()
    }

    /// The same, having also asked about new kinds of CPU.
    pub async fn nodes_with_cpus(&self) -> Vec<NodeRow> {
        self.poll_members(self.stalest(POLL_LIMIT)).await;
        self.learn_cpus().await;
        self.rows()
    }

    fn rows(&self) -> Vec<NodeRow> {
        self.own_report();
        let (members, placer) = (self.gossip.members.borrow(), self.placing.node.borrow());
        let all = members.others().map(|known| (&known.member, known.is_up())).chain([(members.own(), true)]);
        let mut rows: Vec<_> =
            all.map(|(member, up)| self.row(member, up, placer.peer_reports.get(&member.node))).collect();
        for (node, &(address, _)) in self.versions.foreigners.borrow().iter() {
            if members.get(node).is_none() {
                rows.push(self.row(&Member { node: node.clone(), address, generation: 0 }, false, None));
            }
        }
        // n2 comes before n10.
        rows.sort_by_cached_key(|row| (row.name.0.len(), row.name.clone()));
        rows
    }

    fn stalest(&self, count: usize) -> Vec<Member> {
        let placer = self.placing.node.borrow();
        let heard: HashMap<_, _> = placer.peer_reports.all().map(|(report, heard)| (&report.node, heard)).collect();
        let mut up: Vec<Member> = self.gossip.members.borrow().up().cloned().collect();
        up.sort_by_key(|member| heard.get(&member.node));
        up.truncate(count);
        up
    }

    fn row(&self, member: &Member, up: bool, report: Option<&Report>) -> NodeRow {
        let report = report.filter(|_| up);
        let (this_node, class) = (member.node == *self.node(), report.and_then(|report| self.cpus.class(report.cpu)));
        NodeRow {
            cpu: class.as_ref().map(cpus::describe),
            fits: this_node || up && class.is_none_or(|class| self.spec.shown.class().fits(&class).is_ok()),
            baselines: class.map(|class| self.cpus.baselines_for(&class)).unwrap_or_default(),
            twin: self.gossip.twin.address(self.now()).filter(|_| this_node),
            name: member.node.clone(),
            address: member.address,
            state: report.map_or(if up { NodeState::Up } else { NodeState::Down }, |report| report.state),
            slots: report.map_or(0, |report| report.slots),
            load: report.map_or(0.0, |report| report.load),
            guests: report.map_or(0, |report| report.guests),
            free_memory_bytes: report.map_or(0, |report| report.free_memory_bytes),
            this_node,
            other_protocol: self.versions.foreigners.borrow().get(&member.node).map(|(_, other)| other.to_string()),
        }
    }
}
