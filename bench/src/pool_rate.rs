//! How many tasks a second the workers of a Python pool can take from afar, which the trips under its queue's lock decide.

use std::time::Duration;

use anyhow::{Result, ensure};
use roam_tests::Lab;

use crate::timed::check_interrupt;
use crate::{Size, machine};

const HOME_CORES: usize = 8;
const HOSTS: usize = 3;
const TASKS: usize = 300;
const TASK_MS: usize = 20;
/// With a round trip of 1 ms, so many keep the lock busy.
const SATURATING_WORKERS: usize = 8;
const BARE_TASKS: usize = 3000;

pub fn measure(size: &Size) -> Result<()> {
    let workers = size.processes.unwrap_or(SATURATING_WORKERS);
    println!(
        "pool-rate: tasks of {TASK_MS} ms, workers on {HOSTS} hosts; lab, {} links, delay {}",
        size.link, size.delay
    );
    for _ in 0..size.runs {
        let nodes = Lab::builder(1 + HOSTS).cpus(2).node_cpus(0, HOME_CORES.min(machine::cores()));
        let lab = machine::with_delay(machine::with_link(nodes, &size.link), &size.delay).up();
        let home = lab.node(0);
        machine::install_workloads(home);
        for kind in ["pool", "executor", "joblib"] {
            let away = |workers: usize| -> Result<f64> {
                check_interrupt()?;
                let job = home.run(
                    if size.recover { "--recover" } else { "" },
                    &format!("pool_rate.py {kind} {workers} {TASKS} {TASK_MS} {HOSTS}"),
                );
                let rate = job.wait_at_most(Duration::from_secs(300)).ok().parse()?;
                ensure!(home.last_travel().moves == workers as u64, "a worker did not stay away");
                Ok(rate)
            };
            let bare: f64 = home.shell(&format!("./pool_rate.py {kind} {workers} {BARE_TASKS} 0 0")).ok().parse()?;
            let (once, twice) = (away(workers)?, away(2 * workers)?);
            println!(
                "  {kind:8} {once:.0} a second with {workers} workers, {twice:.0} with twice as many ({:.2} of the peak); \
                 without roam, {bare:.0} empty ones",
                twice / once.max(twice)
            );
        }
    }
    Ok(())
}
