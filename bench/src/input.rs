//! How soon a file that every host reads has reached them all, beside one bare copy of it over the link.

use std::time::Instant;

use anyhow::{Result, ensure};
use roam_tests::{Lab, program};

use crate::{Size, machine, moves};

/// The readers take a megabyte at a time, since all the hosts share one machine's memory.
const PIECE_BYTES: usize = 1 << 20;

pub fn measure(size: &Size) -> Result<()> {
    let (hosts, megabytes) = (size.nodes.unwrap_or(101) - 1, size.input_megabytes);
    // A job's chunks get a quarter of a disk. One real disk would have to take what all the hosts write.
    let kept_megabytes = (machine::free_megabytes() / 4 / hosts).min(megabytes + 64);
    println!(
        "input: {hosts} hosts read {megabytes} MB; lab, {} links, room in memory for {kept_megabytes} MB on each",
        size.link
    );
    for run in 1..=size.runs {
        let lab = machine::with_link(Lab::builder(hosts + 1).cpus(0.9).node_cpus(0, 2), &size.link).up();
        let home = lab.node(0);
        for host in lab.nodes().skip(1) {
            host.shell(&format!("mount -t tmpfs -o size={}m disk /var/cache/roam", kept_megabytes * 9 / 2)).ok();
        }
        home.install(&program("read_input"));
        let native =
            home.shell(&format!("head -c {megabytes}M /dev/urandom >input; ./read_input input {PIECE_BYTES} 0")).ok();
        let chain = bare_chain_seconds(&lab, megabytes, kept_megabytes)?;
        let bare = moves::bare_copy_ms(home, lab.node(1), megabytes) / 1e3;
        let job = home.run("", &format!("./read_input input {PIECE_BYTES} {hosts}"));
        let pids: Vec<_> = (0..hosts).map(|_| job.next_line()).collect();
        for (pid, host) in pids.iter().zip(lab.nodes().skip(1)) {
            home.move_to(pid.parse()?, &host.name());
        }
        machine::warm(hosts * kept_megabytes);

        let cpu_seconds = || (home.cpu_seconds(), lab.node(1 + hosts / 2).cpu_seconds());
        let (sent_before, cpu_before, start) = (home.bytes_sent(), cpu_seconds(), Instant::now());
        home.shell(&format!("kill -USR1 {}", pids.join(" "))).ok();
        ensure!((0..hosts).all(|_| job.next_line() == native), "a reader got wrong bytes");
        let (seconds, cpu) = (start.elapsed().as_secs_f64(), cpu_seconds());
        println!(
            "  run {run}: {seconds:.2} s, {:.2} times a bare copy ({bare:.2} s); home sent it {:.2} times; CPU time: home {:.1} s, a host {:.1} s",
            seconds / bare,
            (home.bytes_sent() - sent_before) as f64 / (megabytes << 20) as f64,
            cpu.0 - cpu_before.0,
            cpu.1 - cpu_before.1,
        );
        println!("    a chain of bare copies through the same hosts: {chain:.2} s, {:.2} times one", chain / bare);
    }
    Ok(())
}

/// What the lab itself allows, whose hosts share this machine's cores: no encryption, no hash and no reader.
fn bare_chain_seconds(lab: &Lab, megabytes: usize, kept_megabytes: usize) -> Result<f64> {
    let (hosts, mut next, mut links) = (lab.nodes().count() - 1, String::new(), Vec::new());
    let program = machine::build_workloads().join("bare_chain");
    for host in (1..=hosts).rev().map(|index| lab.node(index)) {
        host.install(&program);
        let link = host.spawn(&format!("exec bare_chain {megabytes} /var/cache/roam {kept_megabytes} {next}"));
        link.next_line();
        links.push(link);
        next = host.address();
    }
    machine::install_workloads(lab.node(0));
    machine::warm(hosts * kept_megabytes);
    let milliseconds: f64 = lab.node(0).exec(&["bare_copy", &megabytes.to_string(), &next]).ok().parse()?;
    links.into_iter().for_each(|link| _ = link.wait());
    Ok(milliseconds / 1e3)
}
