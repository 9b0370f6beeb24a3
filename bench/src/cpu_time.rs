//! What it costs a program to read its CPU time very often, as the timers of many Fortran codes do.

use anyhow::{Result, ensure};
use roam_tests::Lab;

use crate::timed::seconds_for;
use crate::{machine, median};

/// Of 50 µs each.
const STEPS: u32 = 60_000;
const WAYS: [(&str, &str); 3] =
    [("at home", "roam run"), ("away", "roam run --on n1"), ("away, --patch-libc", "roam run --on n1 --patch-libc")];

/// Each run under roam follows a native one.
pub fn measure(runs: u32) -> Result<()> {
    println!("cpu-time: 3 s of work with 20,000 calls of getrusage a second; lab; median of {runs} pairs of runs");
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    machine::install_workloads(home);
    let command = format!("timers {} {STEPS} >cpu_ms", home.exec(&["timers"]).ok());
    for (way, launcher) in WAYS {
        let mut ratios = Vec::new();
        for _ in 0..runs {
            let (native, seconds) =
                (seconds_for(home, &command)?, seconds_for(home, &format!("{launcher} {command}"))?);
            let cpu_seconds = home.read("cpu_ms").trim().parse::<f64>()? / 1000.0;
            ensure!((2.0..seconds + 0.1).contains(&cpu_seconds), "getrusage said {cpu_seconds} s after {seconds} s");
            ensure!((home.last_travel().share_away() > 0.8) == way.starts_with("away"), "it did not stay {way}");
            ratios.push(seconds / native);
        }
        println!("  {way:20}{:.2} times its native time, from {ratios:.2?}", median(ratios.clone()));
    }
    Ok(())
}
