//! Programs whose processes share memory, on desktops that are free to take them, against their time at home without roam.

use std::time::Instant;

use anyhow::{Result, ensure};
use roam_tests::seconds;

use crate::breakdown::{Breakdown, Sampler, Tally, sample_during};
use crate::efficiency::{Cluster, PERIOD, binaries};
use crate::{Size, median, timed};

const PROCESSES: usize = 4;
const LIMIT: f64 = 1.10;
/// Each prints a digest of its work.
const PROGRAMS: [(&str, &str); 3] = [
    ("SQLite writers in WAL mode", "./wal_writers.py"),
    ("mpirun -np 4", "mpirun --allow-run-as-root --oversubscribe -np 4 ./ranks.py"),
    ("joblib with a mapped array", "./mapped_array.py"),
];

pub fn measure(size: &Size) -> Result<()> {
    let (cluster, binaries) = (Cluster::of(size), binaries(size)?);
    println!("no slower: time under roam over the time at home without it; {cluster}");
    for (name, program) in PROGRAMS {
        let mut ratios = vec![Vec::new(); binaries.len()];
        for _ in 0..size.runs {
            for (binary, ratios) in binaries.iter().zip(&mut ratios) {
                let lab = cluster.up(binary);
                let (home, command) = (lab.node(0), |launcher: &str, output: &str| {
                    format!("OPENBLAS_NUM_THREADS=1 {launcher} {program} >{output}")
                });
                let native = timed::seconds_for(home, &command("", "native"))?;
                // These jobs fit their home, so no work counts as waiting: the spare cores show as start and last wave.
                let samplers = lab.nodes().map(|node| Sampler::of_node(node, None, None)).collect();
                let job =
                    || timed::watch(home, &command("roam run --", "roam"), seconds(60 + 20 * native as u64), || {});
                let (turnaround, samples) = sample_during(samplers, Instant::now(), PERIOD, job);
                timed::check_interrupt()?;
                let turnaround =
                    turnaround.inspect_err(|error| println!("  FAILED: {error:#}")).unwrap_or(f64::INFINITY);
                ensure!(
                    turnaround.is_infinite() || home.read("roam") == home.read("native"),
                    "{name} gave another result under roam"
                );
                let tally = Tally::of(home, PROCESSES);
                println!("    {turnaround:.2} s, natively {native:.2} s; {tally}\n    {}", Breakdown::of(&samples));
                ratios.push(turnaround / native);
            }
        }
        for (binary, ratios) in binaries.iter().zip(ratios) {
            let worst = ratios.iter().copied().fold(0.0, f64::max);
            println!(
                "  {name}: median {:.3}, worst {worst:.3} (limit {LIMIT:.2}); {}",
                median(ratios),
                binary.display()
            );
            ensure!(worst.is_finite(), "{name} failed or hung under roam");
        }
    }
    Ok(())
}
