//! One node that differs from all the others, and must be found.

use std::thread::sleep;
use std::time::Instant;

use anyhow::{Result, ensure};
use roam_tests::seconds;

use super::{Cluster, PROMISE_SECONDS, judge, plan, plan_with_home, share, start_job};

const TRIALS: usize = 8;

pub fn one_busy(nodes: usize) -> Result<()> {
    println!("needle: one node with work for all among {nodes} idle ones of {} cores; lab", share(nodes));
    let (plan, processes) = plan_with_home(nodes);
    let cluster = Cluster::up(plan);
    let began = Instant::now();
    start_job(cluster.lab.node(0), processes);
    let verdict = judge("until an idle node had work", &cluster.waits(1..nodes, began), PROMISE_SECONDS);
    println!("  {} moves, where {} is the least", cluster.moves(0..1)?, nodes - 1);
    verdict
}

/// The hard form: every node is full with a job of its own, so all have news, and just one has a process too many.
pub fn one_idle(nodes: usize) -> Result<()> {
    println!("needle: one idle node and one crowded among {nodes} full ones of {} cores; lab", share(nodes));
    ensure!(nodes >= 4 * TRIALS, "this needs {} nodes", 4 * TRIALS);
    let cluster = Cluster::up(plan(nodes));
    cluster.fill(|_| 1);
    sleep(seconds(5));

    let mut waits = [Vec::new(), Vec::new()];
    for trial in 0..2 * TRIALS {
        let crowded = trial * nodes / (2 * TRIALS);
        let (idle, is_idle_first) = (crowded + 1, trial % 2 == 0);
        let fall_idle = || cluster.end_jobs([idle]);
        let crowd = || {
            let since = Instant::now();
            start_job(cluster.lab.node(crowded), 1);
            since
        };
        let [first, second]: [&dyn Fn() -> Instant; 2] =
            if is_idle_first { [&fall_idle, &crowd] } else { [&crowd, &fall_idle] };
        first();
        sleep(seconds(1));
        waits[trial % 2].extend(cluster.waits([idle], second()));
    }
    waits.iter_mut().for_each(|waits| waits.sort_by(f64::total_cmp));
    let verdicts = [("the idle node first", &waits[0]), ("the crowded node first", &waits[1])]
        .map(|(what, waits)| judge(what, waits, PROMISE_SECONDS));
    println!("  {} moves, where {} is the least", cluster.moves(cluster.all())?, 2 * TRIALS);
    verdicts.into_iter().collect()
}
