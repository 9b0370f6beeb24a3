//! A cluster is cut in halves until each has given the other up. One half has too much work, and the other none.

use std::thread::sleep;
use std::time::Instant;

use anyhow::{Result, ensure};
use roam_tests::{Node, seconds};

use super::{Cluster, GIVE_UP, PROMISE_SECONDS, judge, plan_with_home, share, start_job};

pub fn split(nodes: usize) -> Result<()> {
    println!("split: {nodes} nodes of {} cores, cut in halves and healed; lab", share(nodes));
    let (plan, processes) = plan_with_home(nodes);
    let (cluster, half) = (Cluster::up(plan), nodes / 2);
    cluster.lab.partition(&Vec::from_iter(0..half), &Vec::from_iter(half..nodes));
    // A few nodes on either side of the cut speak for all.
    let await_view = |since: Instant, up: &dyn Fn(usize) -> usize| {
        let count = |node: Node| cluster.list(node, "nodes").iter().filter(|row| row["state"] != "down").count();
        let viewers = half.saturating_sub(4)..nodes.min(half + 4);
        while !cluster.on_each(viewers.clone(), count).into_iter().eq(viewers.clone().map(up)) {
            ensure!(since.elapsed() < GIVE_UP, "the nodes do not agree on who is up");
            sleep(seconds(1));
        }
        Ok(since.elapsed().as_secs_f64())
    };
    let given_up = await_view(Instant::now(), &|viewer| if viewer < half { half } else { nodes - half })?;
    println!("  each half had given the other up after {given_up:.1} s");
    // Only now, so that the far half has never heard of the job.
    start_job(cluster.lab.node(0), processes);
    judge("the near half had work", &cluster.waits(1..half, Instant::now()), PROMISE_SECONDS)?;

    cluster.lab.heal();
    let healed = Instant::now();
    let verdict = judge("after the healing, the far half", &cluster.waits(half..nodes, healed), PROMISE_SECONDS);
    println!("  all were up again within {:.1} s; {} moves", await_view(healed, &|_| nodes)?, cluster.moves(0..1)?);
    verdict
}
