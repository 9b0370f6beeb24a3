//! Jobs that no cluster can speed up, in a cluster that is free to try.

use anyhow::{Result, ensure};
use roam_tests::Lab;

use crate::timed::seconds_for;
use crate::{Size, median};

/// A name, a script, and what it leaves in the file `out`.
const JOBS: [(&str, &str, u64); 4] = [
    ("10,000 runs of true", "for ((i = 0; i < 10000; i++)); do /bin/true || exit; done; echo $i >out", 6),
    ("4 kB writes to a file", "exec dd if=/dev/zero of=out bs=4k count=256k status=none", 1 << 30),
    ("64-byte writes to it", "exec dd if=/dev/zero of=out bs=64 count=2M status=none", 128 << 20),
    ("4 kB to /dev/null", "exec dd if=/dev/zero of=/dev/null bs=4k count=4M status=none 2>out", 0),
];

pub fn measure(size: &Size) -> Result<()> {
    println!("no gain: time under roam over native time, in alternating runs; lab, with two idle hosts");
    for cores in [1, 4] {
        let lab = Lab::builder(3).node_cpus(0, cores).automatic().up();
        let home = lab.node(0);
        for (name, script, bytes) in JOBS {
            home.write("job.sh", script);
            let time = |launcher: &str| {
                let seconds = seconds_for(home, &format!("{launcher} bash job.sh"))?;
                ensure!(std::fs::metadata(home.home().join("out"))?.len() == bytes, "{name} left the wrong output");
                std::fs::remove_file(home.home().join("out"))?;
                Ok(seconds)
            };
            let pairs = (0..size.runs).map(|_| Ok((time("")?, time("roam run")?))).collect::<Result<Vec<_>>>()?;
            let native = median(pairs.iter().map(|pair| pair.0).collect());
            let ratios: Vec<f64> = pairs.iter().map(|(native, roam)| roam / native).collect();
            println!(
                "  {cores}-core home, {name:22} {:.3}, from {ratios:.3?}; natively {native:.2} s",
                median(ratios.clone())
            );
        }
    }
    Ok(())
}
