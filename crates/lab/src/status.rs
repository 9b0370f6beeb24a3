//! `roam lab status`: the nodes as the machine sees them, without asking any daemon.

use std::io::{self, Write};
use std::net::Ipv4Addr;

use anyhow::Result;
use roam_os::cgroup::format_cores;
use serde::Serialize;

use crate::lab::{Lab, Node};
use crate::network;

#[derive(Serialize)]
struct Row {
    name: String,
    address: Ipv4Addr,
    state: &'static str,
    cores: Vec<usize>,
    /// Since it booted, as is `out_of_memory_kills`.
    cpu_seconds: f64,
    memory_bytes: u64,
    out_of_memory_kills: u64,
    /// As the machine numbers them.
    pids: Vec<i32>,
}

fn row(node: Node) -> Row {
    let cgroup = node.cgroup();
    // For a moment in a restart there is no cgroup, and nothing is used.
    Row {
        name: node.name(),
        address: network::address(node),
        state: match (node.is_on(), node.is_paused()) {
            (false, _) => "crashed",
            (true, true) => "paused",
            (true, false) => "running",
        },
        cores: node.machine().cores.clone(),
        cpu_seconds: cgroup.cpu_time().unwrap_or_default().as_secs_f64(),
        memory_bytes: cgroup.memory_used().unwrap_or_default(),
        out_of_memory_kills: cgroup.out_of_memory_kills().unwrap_or_default(),
        pids: cgroup.processes(),
    }
}

pub fn print(lab: &Lab, names: &[String], json: bool) -> Result<()> {
    let nodes = if names.is_empty() { lab.nodes() } else { lab.nodes_named(names)? };
    let rows: Vec<Row> = nodes.into_iter().map(row).collect();
    let mut out = io::stdout().lock();
    if json {
        return Ok(writeln!(out, "{}", serde_json::to_string(&rows)?)?);
    }
    writeln!(out, "NAME   ADDRESS       STATE    CORES     PROCESSES  CPU SECONDS  MEMORY MB")?;
    for Row { name, address, state, cores, cpu_seconds, memory_bytes, pids, .. } in rows {
        let (cores, processes, megabytes) = (format_cores(&cores), pids.len(), memory_bytes >> 20);
        writeln!(
            out,
            "{name:<6} {address:<13} {state:<8} {cores:<9} {processes:>9} {cpu_seconds:>12.1} {megabytes:>10}"
        )?;
    }
    Ok(())
}
