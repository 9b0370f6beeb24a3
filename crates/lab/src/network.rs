//! The lab's network: a veth pair from each node to a switch that lives in a namespace of its own.
//!
//! The switch routes, and every neighbour entry is fixed. So there is no ARP, which would grow with the square of the
//! nodes, and no ICMP, which would tell a node that its peer is gone.

use std::io::Write;
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use roam_os::namespaces::{self, Namespace};

use crate::lab::{Lab, Node};

pub const SYSTEM_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
const SUBNET: &str = "10.63.0.0/16";
/// The address that nodes send everything to. Nothing has it.
const GATEWAY: &str = "10.63.255.254";
const SWITCH_MAC: &str = "02:77:00:00:ff:fe";
const NO_PARTITIONS: &str = "flush ruleset
add table ip lab
add chain ip lab cuts { type filter hook forward priority 0; }
";
const PARTITIONED_FILE: &str = "partitioned";

pub fn address(node: Node) -> Ipv4Addr {
    Ipv4Addr::new(10, 63, (node.index / 250) as u8, (node.index % 250 + 1) as u8)
}

fn mac(node: Node) -> String {
    let [.., high, low] = address(node).octets();
    format!("02:77:00:00:{high:02x}:{low:02x}")
}

/// Gives the caller the switch's network, with no ports yet.
pub fn become_switch() -> Result<()> {
    new_network()?;
    fs::write("/proc/sys/net/ipv4/ip_forward", "1").context("turning forwarding on")?;
    ip("route add blackhole default\n")
}

/// Gives the caller a node's network, with a cable to the switch. [`connect`] then opens the port.
pub fn become_node(node: Node) -> Result<()> {
    let (switch, _) = node.lab.switch().find().context(SWITCH_GONE)?;
    new_network()?;
    let (port, address, mac) = (node.name(), address(node), mac(node));
    // Without the queue counts a veth device prepares a pair of queues for every CPU of the machine.
    let queues = "numtxqueues 1 numrxqueues 1";
    ip(&format!(
        "link set lo up
         link add eth0 address {mac} {queues} type veth peer name {port} address {SWITCH_MAC} {queues} netns {switch}
         address add {address}/32 dev eth0
         link set eth0 up
         neighbour add {GATEWAY} lladdr {SWITCH_MAC} dev eth0 nud permanent
         route add {SUBNET} via {GATEWAY} dev eth0 onlink\n"
    ))?;
    shape(&[node], |_| "eth0".into())
}

pub fn connect(lab: &Lab, nodes: &[Node]) -> Result<()> {
    let script = lines(nodes, |node| {
        let (port, address, mac) = (node.name(), address(node), mac(node));
        format!(
            "link set {port} up
             neighbour add {address} lladdr {mac} dev {port} nud permanent
             route add {address}/32 dev {port}"
        )
    });
    in_switch(lab, || ip(&script).and_then(|()| shape(nodes, |node| node.name())))
}

/// Takes away the nodes' cables, where they have one.
pub fn disconnect(lab: &Lab, nodes: &[Node]) -> Result<()> {
    in_switch(lab, || {
        let devices = fs::read_to_string("/proc/thread-self/net/dev")?;
        let ports: Vec<&str> = devices.lines().filter_map(|line| Some(line.split_once(':')?.0.trim())).collect();
        let plugged: Vec<Node> = nodes.iter().copied().filter(|node| ports.contains(&node.name().as_str())).collect();
        let Some(first) = plugged.first() else { return Ok(()) };
        // Deleting a device waits for the kernel's RCU; deleting a group waits once.
        let group = first.index + 1;
        let script = lines(&plugged, |node| format!("link set {} group {group}", node.name()));
        ip(&format!("{script}link delete group {group}\n"))
    })
}

/// Drops what each pair's first group sends to its second. The rules name addresses, so they outlive restarts.
pub fn cut(lab: &Lab, pairs: &[(&[Node], &[Node])]) -> Result<()> {
    let set = |nodes: &[Node]| nodes.iter().map(|&node| address(node).to_string()).collect::<Vec<_>>().join(", ");
    let rule = |&(from, to): &(&[Node], &[Node])| {
        format!("add rule ip lab cuts ip saddr {{ {} }} ip daddr {{ {} }} drop\n", set(from), set(to))
    };
    let start = if is_partitioned(lab) { "" } else { NO_PARTITIONS };
    let script: String = std::iter::once(start.to_owned()).chain(pairs.iter().map(rule)).collect();
    in_switch(lab, || nft(&script))?;
    Ok(fs::write(lab.path(PARTITIONED_FILE), "")?)
}

pub fn heal(lab: &Lab) -> Result<()> {
    in_switch(lab, || nft("flush ruleset\n"))?;
    forget_partitions(lab);
    Ok(())
}

pub fn is_partitioned(lab: &Lab) -> bool {
    lab.path(PARTITIONED_FILE).exists()
}

pub fn forget_partitions(lab: &Lab) {
    let _ = fs::remove_file(lab.path(PARTITIONED_FILE));
}

const SWITCH_GONE: &str = "the lab's switch is gone; run `roam lab down`, then `roam lab up`";

fn new_network() -> Result<()> {
    namespaces::unshare(&[Namespace::Network]).context("making a network namespace")?;
    // Or each new link would chatter. A kernel without IPv6 has no such file.
    let _ = fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
    Ok(())
}

/// Limits what one end of each node's cable sends.
fn shape(nodes: &[Node], device: impl Fn(Node) -> String) -> Result<()> {
    let line = |&node: &Node| {
        let rate = node.lab.link_bits_per_second[node.index]?;
        // The bucket must hold one offloaded segment of 64 kB with its headers, and bridge a timer that comes 1 ms late.
        let burst = (rate / 8 / 1000).max(72 << 10);
        let limit = burst + rate / 8 / 50;
        Some(format!("qdisc add dev {} root tbf rate {rate}bit burst {burst} limit {limit}\n", device(node)))
    };
    let script: String = nodes.iter().filter_map(line).collect();
    if script.is_empty() { Ok(()) } else { run("tc", &["-batch", "-"], "iproute2", &script) }
}

fn lines(nodes: &[Node], line: impl Fn(Node) -> String) -> String {
    nodes.iter().map(|&node| line(node) + "\n").collect()
}

/// Programs that `work` starts see the switch's network and no other.
fn in_switch(lab: &Lab, work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
    let (_, switch) = lab.switch().find().context(SWITCH_GONE)?;
    let inside = || {
        namespaces::enter(switch, &[Namespace::Network]).context("entering the switch's network")?;
        work()
    };
    thread::scope(|scope| scope.spawn(inside).join().expect("a panic ends the process"))
}

pub fn ip(script: &str) -> Result<()> {
    run("ip", &["-batch", "-"], "iproute2", script)
}

fn nft(script: &str) -> Result<()> {
    run("nft", &["-f", "-"], "nftables", script)
}

fn run(tool: &str, arguments: &[&str], package: &str, script: &str) -> Result<()> {
    let mut command = Command::new(tool);
    command.args(arguments).env("PATH", SYSTEM_PATH).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("starting `{tool}` (is {package} installed?)"))?;
    // If the tool stops reading, its own complaint says more than a broken pipe.
    let _ = child.stdin.take().expect("a pipe was asked for").write_all(script.as_bytes());
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "`{tool}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
