//! Waiting for daemons to find each other, by asking them as a user would.

use std::collections::HashSet;
use std::fs;
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::lab::Node;
use crate::parallel;

const LOG_TAIL_LINES: usize = 10;

#[derive(Deserialize)]
struct Row {
    name: String,
    state: String,
}

/// Waits until `roam nodes` on each of `viewers` lists all of `wanted` as alive.
pub fn wait_until_all_see(viewers: &[Node], wanted: &[Node], limit: Duration) -> Result<()> {
    let start = Instant::now();
    parallel::for_each(viewers, |viewer| {
        let old_news = fs::metadata(viewer.path("log"))?.len() as usize;
        while let Err(error) = sees(viewer, wanted) {
            let log = fs::read(viewer.path("log"))?;
            let log = String::from_utf8_lossy(log.get(old_news..).unwrap_or_default());
            let lines: Vec<&str> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
            let keeps_dying = tail.iter().filter(|line| line.starts_with("init: the daemon exited")).count() >= 3;
            ensure!(start.elapsed() < limit && !keeps_dying, "{error:#}. Its log ends:\n{}", tail.join("\n"));
            sleep((start.elapsed() / 4).clamp(Duration::from_millis(5), Duration::from_millis(500)));
        }
        Ok(())
    })
}

fn sees(viewer: Node, wanted: &[Node]) -> Result<()> {
    ensure!(viewer.is_running(), "it is not running");
    let mut command = viewer.lab.command();
    let output = command
        .args(["exec", "--system", &viewer.name(), "--", "roam", "nodes", "--json"])
        .stdin(Stdio::null())
        .output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    let rows: Vec<Row> = serde_json::from_slice(&output.stdout).context("reading `roam nodes --json`")?;
    let alive: HashSet<String> = rows.into_iter().filter(|row| row.state != "down").map(|row| row.name).collect();
    let missing = wanted.iter().filter(|node| !alive.contains(&node.name())).count();
    ensure!(missing == 0, "it has not found {missing} of {} nodes", wanted.len());
    Ok(())
}
