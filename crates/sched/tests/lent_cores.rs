//! A core that a job leaves idle is granted a second time, until that job wants it again.

use std::time::Duration;

use roam_protocol::placement::Claim;
use roam_protocol::{JobKey, NodeId};
use roam_sched::node::{Limits, Node};

const JOBS: [JobKey; 2] = [JobKey([1; 16]), JobKey([2; 16])];
const TICK: Duration = Duration::from_millis(100);

#[test]
fn a_wide_host_takes_a_lent_core_back_although_its_first_job_cannot_get_to_use_it() {
    let limits = Limits { slots: 8, reserve_cores: 0, total_bytes: 8 << 30, reserve_bytes: 1 << 30 };
    let (mut node, home) = (Node::new(NodeId("n0".into()), limits, 0, 1, 1), NodeId("n1".into()));
    let mut now = Duration::ZERO;
    // For each job, the cores that it claims, would keep busy, and gets from the kernel.
    let mut granted_after = |seconds: u32, jobs: [(u32, u32, f32); 2]| {
        for _ in 0..10 * seconds {
            now += TICK;
            for (key, (cores, busy_cores, used)) in JOBS.into_iter().zip(jobs) {
                let claim = Claim { cores, busy_cores, fair_cores: cores as f32, ..Claim::default() };
                node.ledger.claim(now, key, &home, claim).unwrap();
                node.ledger.set_load(key, TICK, used);
            }
            node.tick(now, TICK, 0.0);
        }
        JOBS.iter().map(|key| node.ledger.part(*key).cores).sum::<u32>()
    };
    assert_eq!(granted_after(20, [(8, 7, 7.0), (0, 0, 0.0)]), 8);
    assert_eq!(granted_after(40, [(8, 7, 7.0), (1, 1, 1.0)]), 9);
    assert_eq!(granted_after(1, [(8, 8, 7.1), (1, 1, 0.9)]), 8);
}
