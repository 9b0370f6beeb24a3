//! How often programs whose threads race outlive the crash of their host.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use roam_tests::{Job, Lab, Node, SIGPWR};

use crate::timed::check_interrupt;
use crate::{Size, machine};

/// Each one's source, and its command without the seed. They compute for some ten seconds.
const PROGRAMS: [(&str, &str); 4] = [
    ("walk.go", "./walk"),
    ("Walk.java", "java -Xmx256m Walk"),
    ("walk.js", "node walk.js"),
    ("walk.py", "python3 walk.py"),
];
/// A host is crashed when its process has computed for a random time in this range.
const CRASH_MS: std::ops::Range<u32> = 1000..6000;
const PATIENCE: Duration = Duration::from_secs(300);

pub fn measure(size: &Size) -> Result<()> {
    println!("racing: each program's host is crashed after {CRASH_MS:?} ms of computing; lab, {} links", size.link);
    let nodes = Lab::builder(1 + 2 * PROGRAMS.len()).cpus(size.cpus.unwrap_or(2)).memory("3G");
    let lab = machine::with_delay(machine::with_link(nodes, &size.link), &size.delay).up();
    let (home, sources) = (lab.node(0), Path::new(env!("CARGO_MANIFEST_DIR")).join("workloads/racing"));
    PROGRAMS.iter().try_for_each(|(file, _)| std::fs::read(sources.join(file)).map(|text| home.write(file, text)))?;
    home.spawn("GOCACHE=/tmp/go go build walk.go && javac Walk.java").wait_at_most(PATIENCE).ok();
    let commands = PROGRAMS.map(|(_, command)| format!("{command} {}", machine::new_seed()));
    let expected = commands.each_ref().map(|command| home.spawn(command)).map(|job| job.wait_at_most(PATIENCE).ok());

    let mut tallies = [(0, 0); PROGRAMS.len()];
    for _ in 0..size.runs {
        let start = |(host, command): (usize, &String)| home.run(&format!("--recover --on n{host}"), command);
        let jobs: Vec<_> = (1..).zip(&commands).map(start).collect();
        let crashes = crash_hosts(&lab, &commands, &jobs)?;
        for (at, (job, crash)) in jobs.iter().zip(crashes).enumerate() {
            let outcome = job.wait_at_most(PATIENCE);
            let is_lost = outcome.signal() == Some(SIGPWR);
            ensure!(is_lost || outcome.ok() == expected[at], "{} gave a wrong answer", commands[at]);
            let Some(seconds) = crash else { continue };
            if is_lost {
                println!("  {} was lost after {seconds:.1} s: {}", commands[at], why_lost(home, at + 1));
            }
            tallies[at] = (tallies[at].0 + u32::from(!is_lost), tallies[at].1 + 1);
            lab.node(at + 1).restart();
        }
    }
    for ((_, command), (recovered, crashes)) in PROGRAMS.iter().zip(tallies) {
        println!("  {command:20}recovered in {recovered} crashes of {crashes}");
    }
    Ok(())
}

/// Returns for how long each had computed, unless it was never on its host after its time.
fn crash_hosts(lab: &Lab, commands: &[String], jobs: &[Job]) -> Result<Vec<Option<f64>>> {
    let draw = |_| f64::from(CRASH_MS.start + machine::new_seed() % CRASH_MS.len() as u32) / 1000.0;
    let (times, mut crashes) = (Vec::from_iter(jobs.iter().map(draw)), vec![None; jobs.len()]);
    while jobs.iter().zip(&crashes).any(|(job, crash)| job.is_running() && crash.is_none()) {
        check_interrupt()?;
        for row in lab.node(0).ps() {
            let Some(at) = commands.iter().position(|command| row["command"] == **command) else { continue };
            let (host, seconds) = (lab.node(at + 1), row["cpu_seconds"].as_f64());
            if crashes[at].is_none() && row["node"] == host.name() && seconds >= Some(times[at]) {
                host.crash();
                crashes[at] = seconds;
            }
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(crashes)
}

fn why_lost(home: Node, host: usize) -> String {
    let reasons = home.events().into_iter().filter(|it| it["kind"] == "lost").map(|it| it["reason"].to_string());
    reasons.rev().find(|reason| reason.contains(&format!("n{host}"))).unwrap_or_default()
}
