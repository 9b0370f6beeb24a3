//! What tracing costs programs that stay at home, and that make the calls at which a keeper stops them.

use anyhow::{Result, ensure};

use crate::efficiency::{Cluster, binaries};
use crate::{Size, median, timed};

const PROGRAMS: [(&str, &str); 6] = [
    (
        "Python with a thread prints 50,000 lines",
        "/usr/bin/python3 -c 'import threading; threading.Thread(target=threading.Event().wait, daemon=True).start()
for line in range(50000): print(line, flush=True)'",
    ),
    (
        "Pool.map of 15,000 empty tasks",
        "/usr/bin/python3 -c 'import multiprocessing; print(sum(multiprocessing.Pool(2).map(abs, range(15000), 1)))'",
    ),
    (
        "Python runs 1,000 commands",
        "/usr/bin/python3 -c 'import subprocess\nfor _ in range(1000): subprocess.run(\"/bin/echo\")'",
    ),
    ("bash runs 1,000 commands", "bash -c 'for i in {1..1000}; do /bin/echo $i; done'"),
    ("bash reads 50,000 lines", "bash -c 'seq 50000 >lines; while read x; do y=$x; done <lines; echo $y'"),
    ("5,000 threads in turn", "./thread_churn 5000"),
];

pub fn measure(size: &Size) -> Result<()> {
    let cluster = Cluster::of(size);
    println!("at home: seconds with `--on n0` and without roam; medians of {} runs; {cluster}", size.runs);
    for binary in binaries(size)? {
        println!("  {}", binary.display());
        let lab = cluster.up(&binary);
        let home = lab.node(0);
        for (name, program) in PROGRAMS {
            let (mut native, mut traced) = (Vec::new(), Vec::new());
            for _ in 0..size.runs {
                native.push(timed::seconds_for(home, &format!("{program} >native"))?);
                traced.push(timed::seconds_for(home, &format!("roam run --on n0 -- {program} >roam"))?);
                ensure!(home.read("roam") == home.read("native"), "{name}: another result under roam");
            }
            let worst = traced.iter().copied().fold(0.0, f64::max);
            println!("    {name:42} {:5.2}, worst {worst:5.2}; natively {:.2}", median(traced), median(native));
        }
    }
    Ok(())
}
