//! Nodes crash and come back. A task that was lost is run again from its start, by a new process.

use super::Event;
use super::costs::LEASE;
use super::links::Cargo;
use crate::World;

impl World {
    /// A power cut. The jobs of that home end, and score nothing.
    pub fn crash(&mut self, node: usize) {
        let known_at = self.now + LEASE;
        self.nodes[node].is_up = false;
        self.nodes[node].warm.clear();
        for job in self.jobs.iter_mut().filter(|job| job.ended.is_none()) {
            if job.home == node {
                job.outcome.correct = false;
                job.end(self.now);
            }
            for process in job.processes.values_mut() {
                process.lost_at = process.lost_at.or((process.node == node).then_some(known_at));
                process
                    .moving
                    .iter_mut()
                    .filter(|it| it.to == node)
                    .for_each(|it| _ = it.fails_at.get_or_insert(known_at));
            }
        }
        self.flows.retain(|flow| flow.to != node);
        for flow in self.flows.iter_mut().filter(|flow| flow.from == node && flow.cargo == Cargo::Files) {
            flow.from = self.jobs[flow.job].home;
        }
        self.announce_death(node, LEASE);
    }

    /// Ends every fault: nodes come back, owners leave, and neither moves nor datagrams fail.
    pub fn heal(&mut self) {
        (self.cluster.failing_moves, self.cluster.loss) = (0.0, 0.0);
        for node in 0..self.nodes.len() {
            self.nodes[node].owner_threads = 0;
            self.nodes[node].placer.ledger.set_drain(None);
            self.restart(node);
        }
    }

    pub(crate) fn notice_losses(&mut self) {
        for job in &mut self.jobs {
            let is_known = |at: std::time::Duration| self.now >= at;
            let lost: Vec<_> =
                job.processes.extract_if(.., |_, process| process.lost_at.is_some_and(is_known)).collect();
            for (pid, process) in lost {
                job.tasks.extend(process.task.map(|task| task.length));
                job.at_barrier -= usize::from(process.is_at_barrier && job.at_barrier < job.workload.tasks);
                job.events.extend([(pid, Event::Lost(process.node)), (pid, Event::Ended(process.cpu))]);
                self.counts.lost += 1;
            }
        }
    }
}
