//! Hundreds of crowded nodes see the same few fall idle at the same moment.

use std::thread::sleep;
use std::time::Instant;

use anyhow::{Result, ensure};
use roam_tests::{Value, millis, seconds};

use super::{Cluster, judge, plan, share};

const LIMIT_SECONDS: f64 = 10.0;
const MOST_MOVES: f64 = 1.2;
/// Longer than late news takes, so that whatever it sets off is seen.
const QUIET_SECONDS: u64 = 15;

#[derive(Clone, Copy, Debug)]
pub enum News {
    Prompt,
    /// Gossip's reports arrive 10 s late. This needs `make faulty`, as does the next.
    LateGossip,
    /// So do the idle nodes' own invitations. The time limit then counts from their arrival.
    AllLate,
}

/// One node in sixteen falls idle. Each process makes so many calls home in a CPU second.
pub fn herd(nodes: usize, news: News, calls: usize) -> Result<()> {
    let busy = nodes - nodes.div_ceil(16);
    let idle = busy..nodes;
    let (plan, late, limit) = match news {
        News::Prompt => (plan(nodes), "", LIMIT_SECONDS),
        News::LateGossip => (plan(nodes).planted("LateGossip"), ", gossip 10 s late", LIMIT_SECONDS),
        News::AllLate => (plan(nodes).planted("LateNews"), ", all load news 10 s late", LIMIT_SECONDS + 10.0),
    };
    println!(
        "herd: {busy} crowded nodes and {} that fall idle, of {} cores{late}, {calls} calls a CPU second; lab",
        idle.len(),
        share(nodes)
    );
    let cluster = Cluster::up(plan);
    cluster.fill_with_callers(calls, |node| if node < busy { 3 } else { 1 });
    sleep(seconds(QUIET_SECONDS));

    let fell_idle = cluster.end_jobs(idle.clone());
    let verdict = judge("until an idle node had work", &cluster.waits(idle.clone(), fell_idle), limit);
    let (mut most_guests, watched) = (0, Instant::now());
    while watched.elapsed() < seconds(QUIET_SECONDS) {
        most_guests = idle.clone().map(|node| cluster.computing(node)).fold(most_guests, usize::max);
        sleep(millis(50));
    }
    let moves = cluster.moves(cluster.all())?;
    let is_return =
        |event: &Value| event["kind"] == "moved" && idle.clone().any(|node| event["from"] == format!("n{node}"));
    let pushed_back =
        cluster.on_each(0..busy, |node| cluster.list(node, "events")).into_iter().flatten().filter(is_return).count();
    println!(
        "  {moves} moves, where {} is the least; {pushed_back} pushed back; at most {most_guests} on a node of one slot",
        idle.len()
    );
    ensure!(pushed_back == 0 && most_guests <= 1, "a node got more than it granted");
    ensure!(moves as f64 <= MOST_MOVES * idle.len() as f64, "there were too many moves");
    verdict
}
