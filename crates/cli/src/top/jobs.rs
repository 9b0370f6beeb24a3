//! A line for each job: its progress, the cores that it has, and the time that it has left.

use ratatui::text::Line;
use roam_protocol::listing::JobRow;

use super::look::{Look, Tone, fit};
use crate::table::{self, duration};

/// A narrower screen has no room for users and moves.
const WIDE: usize = 110;

/// The heading, and at most `rows` lines below it.
pub fn lines(look: Look, jobs: &[JobRow], width: usize, rows: usize) -> Vec<Line<'static>> {
    let (is_wide, bar_width) = (width >= WIDE, (width / 7).clamp(6, 30));
    let line = |tone,
                [job, user]: [&str; 2],
                bar,
                [done, run, held, lost, cores, time, left, moves, command]: [&str; 9]| {
        let (user, moves) =
            if is_wide { (format!("{:8} ", fit(user, 8)), format!("{moves:>6} ")) } else { Default::default() };
        let mut line = Line::from(look.span(tone, format!("{job:>4} {user}")));
        line.extend::<Vec<_>>(bar);
        line.push_span(look.span(tone, format!("{done:>10} {run:>4} {held:>4} ")));
        line.push_span(look.span(if lost.parse::<u64>().is_ok() { Tone::Alarm } else { tone }, format!("{lost:>4} ")));
        line.push_span(look.span(tone, format!("{cores:>5} {time:>6} {left:>6} {moves}")));
        line.push_span(look.span(tone, fit(command, width.saturating_sub(line.width()))));
        line
    };
    let row = |job: &JobRow| {
        let progress = &job.progress;
        let (done, held, active) = (progress.done, progress.held, progress.working + progress.moving);
        let tone = if job.running { Tone::Plain } else { Tone::Faint };
        let parts = [
            (done as f64 + f64::from(!job.running), if job.running { Tone::Yours } else { Tone::Faint }, "█"),
            (active as f64, Tone::Yours, "░"),
            (held as f64, Tone::Faint, "·"),
        ];
        let of = format!("{done}/{}{}", done + active + held + job.lost, if progress.more_to_come { "+" } else { "" });
        let [active, held, lost] =
            [active, held, job.lost].map(|count| if count == 0 { "-".into() } else { count.to_string() });
        let cores = if job.running { progress.cores } else { job.cpu_seconds / progress.seconds.max(0.1) };
        let cores = format!("{cores:.0$}", usize::from(cores < 99.95));
        let (time, left, moves) = (duration(progress.seconds), table::time_left(job), job.moves.to_string());
        let cells = [&of, &active, &held, &lost, &cores, &time, &left, &moves, &job.command].map(String::as_str);
        line(tone, [&job.job.to_string(), &job.user], look.bar(bar_width, parts).into(), cells)
    };

    let titles = ["DONE", "RUN", "HELD", "LOST", "CORES", "TIME", "LEFT", "MOVES", "COMMAND"];
    let bar = vec![look.span(Tone::Heading, format!("{:bar_width$}", fit("PROGRESS", bar_width)))];
    let mut lines = vec![line(Tone::Heading, ["JOB", "USER"], bar, titles)];
    let running = jobs.iter().filter(|job| job.running).count();
    let shown = if running > rows { rows.saturating_sub(1) } else { rows };
    lines.extend(jobs.iter().take(shown).map(row));
    if running > shown {
        lines.push(look.span(Tone::Faint, format!("     and {} more: see `roam jobs`", running - shown)).into());
    } else if jobs.is_empty() {
        lines.push(look.span(Tone::Faint, "     none: start one with `roam run COMMAND`").into());
    }
    lines
}
