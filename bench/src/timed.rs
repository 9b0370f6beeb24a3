//! Timing a command on a node, from its start to its exit.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roam_tests::{Node, millis};

const MOST_DISAGREEMENT_SECONDS: f64 = 1.0;

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Makes Ctrl-C an error of the wait in progress, so that the lab is taken down on the way out.
pub fn end_on_interrupt() -> Result<()> {
    ctrlc::set_handler(|| INTERRUPTED.store(true, Ordering::Relaxed)).context("catch Ctrl-C")
}

pub fn check_interrupt() -> Result<()> {
    ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
    Ok(())
}

pub fn seconds_for(node: Node, command: &str) -> Result<f64> {
    watch(node, command, Duration::MAX, || {})
}

/// Calls `meanwhile` now and then. The node's own shell holds the stopwatch, so entering the node is not counted.
pub fn watch(node: Node, command: &str, limit: Duration, mut meanwhile: impl FnMut()) -> Result<f64> {
    let job = node.spawn(&format!("TIMEFORMAT=%3R; time {command} </dev/null"));
    let start = Instant::now();
    while job.is_running() {
        check_interrupt()?;
        ensure!(start.elapsed() < limit, "`{command}` had not ended after {limit:.0?}");
        meanwhile();
        sleep(millis(20));
    }
    check_interrupt()?;
    let (outcome, seen) = (job.wait(), start.elapsed().as_secs_f64());
    ensure!(outcome.code == 0, "`{command}` ended with {}: {}", outcome.code, outcome.stderr);
    let line = outcome.stderr.lines().last();
    let seconds: f64 = line.and_then(|line| line.parse().ok()).context("read the shell's stopwatch")?;
    // That goes by the wall clock, which may have been set meanwhile.
    Ok(if (seconds - seen).abs() < MOST_DISAGREEMENT_SECONDS { seconds } else { seen })
}
