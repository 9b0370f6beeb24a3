//! How much work a job has left, by which cores are lent to the one that is nearest its end.

use std::time::Duration;

use roam_protocol::placement::WorkLeft;

use super::process::{Process, Role};
use super::table::Table;

/// A launcher with a queue of its own, like `xargs`, replaces a worker within this time.
const TIME_TO_REPLACE: Duration = Duration::from_millis(300);
/// A job that is younger than this could gain only seconds, and a loan costs its lenders moves.
const LEAST_AGE: Duration = Duration::from_secs(20);

pub(super) fn left(now: Duration, started: Duration, table: &Table) -> WorkLeft {
    let has_work = |process: &&Process| {
        process.is_busy() || (!process.is_running() && matches!(process.role, Role::Worker | Role::Newborn))
    };
    let used =
        Vec::from_iter(table.processes.values().filter(has_work).map(|process| process.meter.cpu().as_secs_f32()));
    let lengths = table.lengths();
    let length = match lengths.mean().map(|mean| mean.as_secs_f32()) {
        None => used.iter().copied().fold(0.0, f32::max),
        // The first to end are the shortest, so those that have outlived them count too.
        Some(mean) => {
            let beyond = used.iter().filter(|cpu| **cpu > mean).map(|cpu| 2.0 * (cpu - mean));
            mean + beyond.clone().sum::<f32>() / (lengths.count as f32 + beyond.count() as f32)
        }
    };
    let seconds = used.iter().map(|cpu| (length - cpu).abs()).sum::<f32>() + table.backlog.count() as f32 * length;
    let is_all = !crate::on(1) && (crate::on(2) || now >= started + LEAST_AGE) && table.dwindles_since.is_some_and(|since| now >= since + TIME_TO_REPLACE);
    WorkLeft { seconds: seconds as u32, is_all }
}
