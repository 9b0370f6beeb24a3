//! How soon a large parent's children are running on every host, beside one bare copy of its memory over the link.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use roam_sim::night::Program;
use roam_tests::{Lab, Node};

use crate::workload::{Plan, Results, Workload};
use crate::{Size, machine, moves, timed};

const MEGABYTES: usize = 800;
/// Long enough that home does not get through the children before the hosts have the table.
const SECONDS: f64 = 4.0;

pub fn measure(size: &Size) -> Result<()> {
    let nodes = size.nodes.unwrap_or((machine::cores() * 3 / 4).clamp(2, 24));
    println!("fan-out: a parent of {MEGABYTES} MB and {} hosts; lab, {} links, cold caches", nodes - 1, size.link);
    machine::warm(2 * nodes * MEGABYTES);
    let plan = {
        let lab = Lab::with_nodes(1);
        machine::install_workloads(lab.node(0));
        Plan {
            processes: nodes + 8,
            megabytes: MEGABYTES,
            ..Plan::calibrate(lab.node(0), Workload::Of(Program::Farm), 1, SECONDS)?
        }
    };
    for run in 1..=size.runs {
        let lab = machine::with_link(Lab::builder(nodes).automatic(), &size.link).up();
        let (home, plan) = (lab.node(0), Plan { seed: machine::new_seed(), ..plan });
        machine::install_workloads(home);
        let bare = moves::bare_copy_ms(home, lab.node(1), MEGABYTES) / 1e3;
        let (sent_before, filling) =
            (home.bytes_sent(), timed::seconds_for(home, &Plan { processes: 0, ..plan }.command("", 1))?);
        let started = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
        timed::seconds_for(home, &plan.command("roam run", plan.processes))?;
        ensure!(Results::read(home).processes() == plan.processes, "some children gave no result");

        let events = home.events();
        let first_arrival = |host: Node| {
            let arrival = events.iter().find(|event| event["kind"] == "moved" && event["to"] == host.name());
            arrival.and_then(|event| event["time"].as_f64()).with_context(|| format!("{} got no child", host.name()))
        };
        let last =
            lab.nodes().skip(1).map(first_arrival).try_fold(0.0, |last: f64, time| time.map(|time| last.max(time)))?;
        let (seconds, sent) = (last - started - filling, (home.bytes_sent() - sent_before) >> 20);
        println!(
            "  run {run}: {seconds:.2} s after the table was filled, {:.2} times a bare copy ({bare:.2} s); home sent {sent} MB",
            seconds / bare
        );
    }
    Ok(())
}
