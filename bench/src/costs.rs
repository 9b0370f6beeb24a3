//! What the split itself costs: in speed, and for each forwarded call.

use anyhow::Result;
use roam_sim::night::Program;
use roam_tests::{Lab, Outcome};

use crate::timed::seconds_for;
use crate::workload::{Plan, Workload};
use crate::{machine, median};

const REPEATS: usize = 5;
const SPEED_SECONDS: f64 = 5.0;

/// Each run under roam follows a native run on the node that does the computing. Starting and leaving are counted,
/// and their cost is also given alone, from a process with no work to do.
pub fn speed() -> Result<()> {
    println!("speed: one CPU-bound process of {SPEED_SECONDS} s and 1 MB; lab; median of {REPEATS} pairs of runs");
    let lab = Lab::with_nodes(2);
    lab.nodes().for_each(machine::install_workloads);
    let steps = Plan::calibrate(lab.node(0), Workload::Of(Program::Sweep), 1, SPEED_SECONDS)?.steps;
    let command = format!("./sweep_point 1 0 {steps} 1 >>results");

    for (place, node, launcher) in [("at home", 0, "roam run"), ("away", 1, "roam run --on n1")] {
        let (mut ratios, mut empty) = (Vec::new(), Vec::new());
        for _ in 0..REPEATS {
            let native = seconds_for(lab.node(node), &command)?;
            ratios.push(native / seconds_for(lab.node(0), &format!("{launcher} {command}"))?);
            empty.push(1000.0 * seconds_for(lab.node(0), &format!("{launcher} ./sweep_point 1 0 0 1 >/dev/null"))?);
        }
        let (ratio, empty) = (median(ratios.clone()), median(empty));
        println!("  {place:8} {ratio:.3} of native speed, from {ratios:.3?}; {empty:.0} ms with no work to do");
    }
    let results = lab.node(0).read("results");
    let last = results.lines().rev().take(3 * REPEATS).collect::<Vec<_>>();
    anyhow::ensure!(last.iter().all(|line| *line == last[0]), "the results differ: {last:?}");
    Ok(())
}

pub fn call() {
    println!("call: median round trip from n1 to n0; lab, unshaped links");
    let lab = Lab::with_nodes(2);
    lab.nodes().for_each(machine::install_workloads);
    let (home, host) = (lab.node(0), lab.node(1));
    let microseconds = |outcome: Outcome| {
        let times: Vec<f64> = outcome.ok().split(' ').map(|time| time.parse().expect("microseconds")).collect();
        (times[0], times[1])
    };

    let echo = home.spawn("exec round_trip echo");
    echo.next_line();
    let (tcp, slowest) = microseconds(host.exec(&["round_trip", &home.address()]));
    println!("  bare TCP, 64 bytes  {tcp:6.1} us, slowest 1% {slowest:.0} us");
    for call in ["write", "fcntl"] {
        let (native, _) = microseconds(home.exec(&["round_trip", call]));
        let (away, slowest) = microseconds(home.run_on(1, &format!("round_trip {call}")).wait());
        home.last_travel().assert_was_away(&[]);
        let times = away / tcp;
        println!(
            "  forwarded {call}     {away:6.1} us, slowest 1% {slowest:.0} us; {times:.2} times bare TCP; natively {native:.1} us"
        );
    }
    assert_eq!(home.read("results").len(), 2 * 20_000 * 64, "the bytes written at home and from away");
}
