//! Short tasks under roam, beside the tools that a researcher would otherwise use. Those get the program installed on
//! every node and their connections opened beforehand; roam gets neither.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use roam_sim::night::Program;
use roam_tests::{Lab, Launch, Node, PATIENCE, wait_until};

use crate::workload::{Plan, Results, Workload};
use crate::{Size, machine, median, timed};

const TASKS_PER_CORE: usize = 25;
const SECONDS: f64 = 0.5;
const WAYS: [&str; 4] = ["roam, a shell loop", "roam, xargs -P", "GNU parallel over ssh", "Slurm, srun steps"];

pub fn compare(size: &Size) -> Result<()> {
    let nodes = size.nodes.unwrap_or((machine::cores() / 2).clamp(2, 16));
    let tasks = size.processes.unwrap_or(TASKS_PER_CORE * nodes);
    println!("peers: {tasks} tasks of {SECONDS} s and 1 MB; lab, {nodes} 1-core nodes, {} links", size.link);
    let one_machine = || {
        let lab = Lab::builder(1).cpus(nodes).up();
        prepare(lab.node(0), tasks);
        lab
    };
    let steps = Plan::calibrate(one_machine().node(0), Workload::Of(Program::Sweep), 1, SECONDS)?.steps;
    let mut scores = WAYS.map(|_| Vec::new());
    for run in 1..=size.runs {
        let task = format!("/home/sweep_point {} {{}} {steps} 1", machine::new_seed());
        let (ideal, expected) = time(one_machine().node(0), &format!("./peer.sh xargs {nodes} {task}"))?;
        println!("  run {run}: xargs on one machine {ideal:.2} s");
        let commands = [
            format!("roam run bash -c 'for i in $(<tasks); do {} >>results & done; wait'", task.replace("{}", "$i")),
            format!("roam run ./peer.sh xargs {nodes} {task}"),
            format!("./peer.sh parallel {nodes} {task}"),
            format!("./peer.sh slurm {nodes} {task}"),
        ];
        for ((way, command), scores) in WAYS.iter().zip(commands).zip(&mut scores) {
            let lab = machine::with_link(Lab::builder(nodes).automatic(), &size.link).up();
            prepare(lab.node(0), tasks);
            if !way.starts_with("roam") {
                start_servers(&lab, nodes);
            }
            let (turnaround, results) = time(lab.node(0), &command)?;
            ensure!(results == expected, "{way} gave other results than the native run");
            println!("    {way:22} {turnaround:6.2} s, {:.3}", ideal / turnaround);
            scores.push(ideal / turnaround);
        }
    }
    for (way, scores) in WAYS.iter().zip(scores) {
        let worst = scores.iter().copied().fold(f64::MAX, f64::min);
        println!("  {way:22} median {:.3}, worst {worst:.3}", median(scores));
    }
    Ok(())
}

fn prepare(home: Node, tasks: usize) {
    machine::install_workloads(home);
    home.write("tasks", (0..tasks).map(|index| format!("{index}\n")).collect::<String>());
}

fn time(home: Node, command: &str) -> Result<(f64, Results)> {
    home.write("results", "");
    Ok((timed::seconds_for(home, command)?, Results::read(home)))
}

fn start_servers(lab: &Lab, nodes: usize) {
    let (home, programs) = (lab.node(0), fetch_programs());
    copy(&programs, &home.home());
    home.shell(&format!("./peer.sh keys {nodes}")).ok();
    for node in lab.nodes().skip(1) {
        ["peers", "peer", "peer.sh", "sweep_point"].iter().for_each(|name| copy(&home.home().join(name), &node.home()));
    }
    lab.nodes().for_each(|node| {
        drop(node.shell("./peer.sh serve </dev/null >/dev/null 2>/tmp/log || ! cat /tmp/log >&2").ok())
    });
    let is_ready = || home.shell(&format!("./peer.sh ready {nodes} &>/dev/null </dev/null")).code == 0;
    wait_until("ssh and Slurm to answer", PATIENCE, is_ready);
}

fn fetch_programs() -> PathBuf {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let (mut fetch, folder) = (Command::new(root.join("scripts/fetch-peers")), root.join("target/peers"));
    fetch.arg(&folder);
    Launch::new(fetch).finish().ok();
    folder
}

fn copy(what: &Path, into: &Path) {
    let mut copy = Command::new("cp");
    copy.arg("--archive").args([what, into]);
    Launch::new(copy).finish().ok();
}
