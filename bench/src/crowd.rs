//! The largest job: 20,000 processes, of which 4,800 are away and keep calling. It is listed, loses a host, and ends.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roam_tests::Lab;

use crate::{Size, machine};

const LOAD_TIME: Duration = Duration::from_secs(4);

pub fn run(size: &Size) -> Result<()> {
    let home_cores = size.cpus.unwrap_or((machine::cores() / 2).clamp(1, 8));
    let hosts = size.nodes.unwrap_or(machine::cores().saturating_sub(home_cores)).max(2);
    let all = size.processes.unwrap_or(20_000);
    let each = all * 24 / 100 / hosts;
    println!(
        "crowd: {all} processes, home with {home_cores} cores, {each} on each of {hosts} hosts; lab, {} links",
        size.link
    );
    for _ in 0..size.runs {
        let lab = machine::with_link(Lab::builder(1 + hosts).node_cpus(0, home_cores), &size.link).up();
        let home = lab.node(0);
        machine::install_workloads(home);
        let job = home.run("", &format!("crowd {all} {}", each * hosts));
        home.write("callers", timed("all are born", || job.next_line()).replace(' ', "\n"));
        let moves = format!("awk '{{ print $1, \"n\" NR % {hosts} + 1 }}' callers | xargs -P16 -L1 roam move");
        timed("the callers are moved by hand", || home.shell(&moves).ok());

        job.send("\n");
        std::thread::sleep(LOAD_TIME);
        let (appends, cpu_seconds) = (home.read("log").len(), home.cpu_seconds());
        std::thread::sleep(LOAD_TIME);
        let [rate, cores] = [(home.read("log").len() - appends) as f64, home.cpu_seconds() - cpu_seconds];
        let seconds = LOAD_TIME.as_secs_f64();
        println!(
            "  {:.0} appends a second from {} callers, with {:.1} of home's cores",
            rate / seconds,
            each * hosts,
            cores / seconds
        );
        let listing = timed("`roam ps` answers", || home.exec(&["roam", "ps"]).ok());
        ensure!(listing.lines().count() > all, "`roam ps` has left processes out");

        job.send(format!("{each}\n"));
        timed("a crashed host's processes are reaped", || (lab.node(1).crash(), job.line_starting("seen")));
        let well = timed("the rest have ended", || job.next_line());
        ensure!(well == (all - each).to_string(), "only {well} ended well");
        job.wait().ok();
    }
    Ok(())
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, outcome) = (Instant::now(), work());
    println!("  {what} in {:.2} s", start.elapsed().as_secs_f64());
    outcome
}
