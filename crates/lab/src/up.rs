//! Starting a lab and its nodes, and ending it.

use std::fs;
use std::io::{self, ErrorKind};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use roam_os::cgroup::Cgroup;

use crate::lab::{Folder, Lab, Machine, Node, lock};
use crate::options::{Cpus, Up};
use crate::{cores, files, network, parallel, ready};

const AGREEMENT_LIMIT: Duration = Duration::from_secs(180);

pub fn up(folder: &Folder, options: &Up) -> Result<()> {
    let (cpus, memory, settings) =
        (options.cpus_by_node()?, options.memory_by_node()?, options.cpu_settings_by_node()?);
    fs::create_dir_all(&folder.0).with_context(|| format!("making {}", folder.0.display()))?;
    let _lock = folder.lock()?;
    if let Some(old) = Lab::find(folder)? {
        let place = folder.0.display();
        ensure!(old.cgroup().processes().is_empty(), "a lab is up in {place}; run `roam lab down`, or set $ROAM_LAB");
        remove(&old)?;
    }
    let mut lab = Lab {
        folder: folder.clone(),
        parent_cgroup: Cgroup::own()?,
        cgroup_name: folder.cgroup_name()?,
        link_bits_per_second: options.links_by_node()?,
        delay: options.delay,
        machines: Vec::new(),
    };
    let started = claim_machines(&mut lab, &cpus, &memory, settings).and_then(|()| start(&lab, options.manual));
    if started.is_err() {
        // What went wrong first is what the user needs to hear.
        let _ = remove(&lab);
    }
    started
}

pub fn down(folder: &Folder) -> Result<()> {
    if !folder.0.exists() {
        return Ok(());
    }
    let _lock = folder.lock()?;
    Lab::find(folder)?.map_or(Ok(()), |lab| remove(&lab))
}

/// Chooses the cores and makes the cgroups in which other labs will see that choice.
fn claim_machines(lab: &mut Lab, cpus: &[Cpus], memory: &[u64], settings: Vec<String>) -> Result<()> {
    let _turn = take_turn(&lab.parent_cgroup)?;
    let cores = cores::assign(cpus, &cores::in_use(&lab.parent_cgroup)?, std::process::id() as usize);
    let machine = |(((&cpus, cores), &memory_bytes), cpu_settings)| Machine { cpus, cores, memory_bytes, cpu_settings };
    lab.machines = cpus.iter().zip(cores).zip(memory).zip(settings).map(machine).collect();
    lab.save()?;
    // One may be left from a lab whose folder was deleted while it was up.
    remove_cgroup(&lab.cgroup())?;
    lab.cgroup().create()?;
    lab.switch().cgroup.create()?;
    lab.nodes().into_iter().try_for_each(make_cgroup)
}

/// Labs that share a parent cgroup change it one at a time.
fn take_turn(parent: &Cgroup) -> Result<Option<fs::File>> {
    parent.folders().map(|(folder, _)| folder).find(|folder| folder.exists()).map(lock).transpose()
}

pub fn make_cgroup(node: Node) -> Result<()> {
    let (cgroup, machine) = (node.cgroup(), node.machine());
    cgroup.create()?;
    if let Cpus::Whole(_) = machine.cpus {
        cgroup.set_cores(&machine.cores)?;
    }
    cgroup.set_memory_limit(machine.memory_bytes)?;
    Ok(cgroup.forbid_swap()?)
}

fn start(lab: &Lab, manual: bool) -> Result<()> {
    let nodes = lab.nodes();
    let authority = files::found_cluster(nodes[0])?;
    files::install_binary(lab)?;
    files::copy_etc(lab)?;
    parallel::for_each(&nodes, |node| files::install_node(node, &authority, manual))?;
    leave_running(lab.command().arg("switch").stdin(Stdio::null())).context("starting the switch")?;
    boot(lab, &nodes)?;
    ready::wait_until_all_see(&nodes, &nodes, AGREEMENT_LIMIT)
}

/// Boots nodes that are off and have empty cgroups. Their daemons start when all are connected.
pub fn boot(lab: &Lab, nodes: &[Node]) -> Result<()> {
    let (gate, opens_on_drop) = io::pipe()?;
    parallel::for_each(nodes, |node| {
        leave_running(lab.command().args(["init", &node.name()]).stdin(gate.try_clone()?))
    })?;
    network::connect(lab, nodes)?;
    drop(opens_on_drop);
    Ok(())
}

/// Runs a command that leaves a child behind, until both have let go of their error output. Any word there is a failure.
fn leave_running(command: &mut Command) -> Result<()> {
    let output = command.stdout(Stdio::null()).stderr(Stdio::piped()).output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(complaint.is_empty(), "{}", complaint.trim().trim_start_matches("roam: "));
    ensure!(output.status.success(), "its first process failed ({})", output.status);
    Ok(())
}

fn remove(lab: &Lab) -> Result<()> {
    remove_cgroup(&lab.cgroup())?;
    let turn = take_turn(&lab.parent_cgroup)?;
    lab.parent_cgroup.take_back_processes()?;
    drop(turn);
    files::uninstall(lab)?;
    network::forget_partitions(lab);
    lab.forget()
}

pub fn remove_cgroup(cgroup: &Cgroup) -> Result<()> {
    // The children of a killed `up`, or a `lab exec`, may be joining just now; and the last of a process lingers.
    for _ in 0..500 {
        cgroup.kill()?;
        match cgroup.remove() {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => std::thread::sleep(Duration::from_millis(10)),
            outcome => return Ok(outcome?),
        }
    }
    bail!("a cgroup of the lab stays busy although it has no processes; run `roam lab down` again")
}
