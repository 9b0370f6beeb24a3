//! What must hold after every step, whatever has failed. A breach panics, with the seed and the time.

use crate::World;
use crate::model::CRUMBS;

const ROUNDING: f64 = 1e-6;

impl World {
    pub(crate) fn check(&self) {
        if let Some(breach) = self.breach() {
            panic!("seed {}, at {:.3?}: {breach}", self.cluster.seed, self.now);
        }
    }

    fn breach(&self) -> Option<String> {
        let of_node = |index| self.breach_on(index).map(|breach| format!("n{index} {breach}"));
        let of_job = |index| self.breach_by(index).map(|breach| format!("job {index} {breach}"));
        (0..self.nodes.len()).find_map(of_node).or_else(|| (0..self.jobs.len()).find_map(of_job))
    }

    fn breach_on(&self, index: usize) -> Option<&'static str> {
        let (node, step) = (&self.nodes[index], self.cluster.step.as_secs_f64());
        let link_bytes = node.hardware.link_bytes_per_second * step * (1.0 + ROUNDING);
        match () {
            () if node.used_bytes > node.hardware.memory_bytes => Some("has run out of memory"),
            () if node.placer.ledger.spare_cores() > node.hardware.cores => Some("offers cores that it lacks"),
            () if node.busy_cores > f64::from(node.hardware.cores) + CRUMBS + ROUNDING => {
                Some("used cores that it lacks")
            }
            () if node.link_bytes.iter().any(|bytes| *bytes > link_bytes) => Some("has outrun its link"),
            () if !node.is_up && !node.guests.is_empty() => Some("has guests while it is down"),
            () => None,
        }
    }

    fn breach_by(&self, index: usize) -> Option<String> {
        let job = Some(&self.jobs[index]).filter(|job| job.ended.is_none())?;
        let in_hand = job.processes.values().filter(|process| process.task.is_some()).count();
        if job.tasks.len() + in_hand + job.outcome.ends.len() != job.workload.tasks {
            return Some("has lost a task, or has one twice".into());
        }
        self.keepers[index].disagreement(job)
    }

    /// Heals the cluster, and panics unless every job then ends. While they run, no node may stand idle beside a held process
    /// for `patience` seconds, and no job may go for that long without computing or sending.
    pub fn heal_and_demand_progress(&mut self, patience: f64, limit: f64) {
        self.heal();
        let (seed, healed) = (self.cluster.seed, self.now.as_secs_f64());
        let mut excused_at = vec![healed; self.nodes.len()];
        let mut progress: Vec<(f64, f64)> = self.jobs.iter().map(|job| (healed, job.cpu_seconds)).collect();
        while self.jobs.iter().any(|job| job.ended.is_none()) {
            self.step();
            let now = self.now.as_secs_f64();
            assert!(now < healed + limit, "seed {seed}: a job had not ended {limit} s after the healing");
            let is_any_held = self.jobs.iter().flat_map(|job| job.processes.values()).any(|process| process.held);
            for (index, (node, at)) in self.nodes.iter().zip(&mut excused_at).enumerate() {
                *at = if node.busy_cores > 0.0 || !is_any_held { now } else { *at };
                assert!(now < *at + patience, "seed {seed}: n{index} has been idle beside held work since {at:.1} s");
            }
            for (index, (job, (at, cpu))) in self.jobs.iter().zip(&mut progress).enumerate() {
                if job.ended.is_some() || job.cpu_seconds > *cpu || self.is_sending(index) {
                    (*at, *cpu) = (now, job.cpu_seconds);
                }
                assert!(now < *at + patience, "seed {seed}: job {index} has stood still since {at:.1} s");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Cluster, Workload, World};

    fn busy_world() -> World {
        let mut world = World::new(Cluster::of(2, 1));
        world.start(0, "ada", Workload::endless(20));
        world.run_for(2.0);
        world
    }

    #[test]
    fn a_lost_task_and_a_full_node_are_noticed() {
        let mut world = busy_world();
        assert_eq!(world.breach(), None);
        world.jobs[0].processes.pop_last();
        assert_eq!(world.breach().unwrap(), "job 0 has lost a task, or has one twice");
        world.nodes[1].hardware.memory_bytes = 1 << 20;
        assert_eq!(world.breach().unwrap(), "n1 has run out of memory");
    }

    #[test]
    fn a_hold_that_the_scheduler_does_not_know_of_is_noticed() {
        let mut world = busy_world();
        world.jobs[0].processes.values_mut().for_each(|process| process.held = true);
        assert!(world.breach().unwrap().contains("is held"));
    }

    #[test]
    #[should_panic(expected = "had not ended")]
    fn a_job_that_does_not_end_is_noticed() {
        busy_world().heal_and_demand_progress(30.0, 1.0);
    }
}
