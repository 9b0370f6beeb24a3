//! Crashes, restarts, pauses and partitions.

use std::fs::File;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::lab::{Lab, Node, lock};
use crate::{files, network, parallel, ready, up};

const BOOT_LIMIT: Duration = Duration::from_secs(60);
/// How long `restart` waits for the others to welcome a node back. That they do not is roam's failure, not the lab's.
const WELCOME_LIMIT: Duration = Duration::from_secs(5);

pub fn crash(lab: &Lab, names: &[String]) -> Result<()> {
    let (nodes, _locks) = take(lab, names)?;
    cut_power(lab, &nodes)
}

pub fn restart(lab: &Lab, names: &[String], wipe: bool) -> Result<()> {
    let (nodes, locks) = take(lab, names)?;
    cut_power(lab, &nodes)?;
    parallel::for_each(&nodes, |node| {
        up::remove_cgroup(&node.cgroup())?;
        up::make_cgroup(node)?;
        if wipe { files::wipe(node) } else { Ok(()) }
    })?;
    up::boot(lab, &nodes)?;
    ready::wait_until_all_see(&nodes, &[], BOOT_LIMIT)?;
    drop(locks);

    if !network::is_partitioned(lab) {
        let running: Vec<Node> = lab.nodes().into_iter().filter(|node| node.is_running()).collect();
        let _ = ready::wait_until_all_see(&running, &running, WELCOME_LIMIT);
    }
    Ok(())
}

pub fn pause(lab: &Lab, names: &[String]) -> Result<()> {
    let (nodes, _locks) = take(lab, names)?;
    nodes.iter().try_for_each(|node| node.require_on().map(drop))?;
    parallel::for_each(&nodes, |node| Ok(node.cgroup().freeze()?))
}

pub fn resume(lab: &Lab, names: &[String]) -> Result<()> {
    let (nodes, _locks) = take(lab, names)?;
    nodes.iter().try_for_each(|node| Ok(node.cgroup().thaw()?))
}

pub fn partition(lab: &Lab, groups: &[String], one_way: bool) -> Result<()> {
    let groups = groups.iter().map(|group| lab.nodes_named(group.split(','))).collect::<Result<Vec<_>>>()?;
    let mut pairs: Vec<(&[Node], &[Node])> = Vec::new();
    for (position, from) in groups.iter().enumerate() {
        for to in &groups[position + 1..] {
            let apart = from.iter().all(|node| to.iter().all(|other| other.index != node.index));
            ensure!(apart, "a node can be in one group only");
            pairs.push((from, to));
            pairs.extend((!one_way).then_some((&to[..], &from[..])));
        }
    }
    let _lock = lab.folder.lock()?;
    network::cut(lab, &pairs)
}

pub fn heal(lab: &Lab) -> Result<()> {
    let _lock = lab.folder.lock()?;
    network::heal(lab)
}

/// Faults on one node take turns; those on different nodes do not wait for each other.
fn take<'lab>(lab: &'lab Lab, names: &[String]) -> Result<(Vec<Node<'lab>>, Vec<File>)> {
    let nodes = lab.nodes_named(names)?;
    // A lock is a descriptor, and there may be more nodes than the usual limit of 1,024.
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    let locks = nodes.iter().map(|node| lock(&node.folder())).collect::<Result<_>>()?;
    Ok((nodes, locks))
}

/// Frozen first, so that no process sees the cable go; unplugged next, so that no peer sees the sockets close.
fn cut_power(lab: &Lab, nodes: &[Node]) -> Result<()> {
    parallel::for_each(nodes, |node| if node.is_on() { Ok(node.cgroup().freeze()?) } else { Ok(()) })?;
    network::disconnect(lab, nodes)?;
    parallel::for_each(nodes, |node| Ok(node.cgroup().kill()?))
}
