//! What a host's own answers cost, and what they save programs that read files.

use anyhow::{Result, ensure};
use roam_tests::{Lab, Node};

use crate::timed::seconds_for;
use crate::{machine, median};

/// Each is run several times in a row by one job, so that its host's cache is cold only the first time.
const PROGRAMS: [(&str, usize, &str); 5] = [
    ("Python with numpy", 5, "python3 -c \"import numpy; print(numpy.e)\""),
    ("sed, 32 MB through stdio", 3, "sed -n \\$= input"),
    ("md5sum, 32 MB", 3, "md5sum input"),
    ("100 records of the 32 MB", 3, "for n in {1..100}; do echo $((n * 31 % 100 * 320000)); done | perl pick.pl"),
    ("grep in 300 small files", 3, "grep -rc define headers"),
];

/// Prints the record at each offset that it is given.
const PICK: &str = r#"open F, "input"; sysseek(F, $_, 0), sysread(F, $record, 256), print $record for <>"#;

pub fn measure() -> Result<()> {
    for cores in [1, 4] {
        println!("answers: microseconds for each call; lab, {cores}-core nodes, 1gbit links; median of 3 medians");
        let lab = machine::with_link(Lab::builder(2).cpus(cores), "1gbit").up();
        let home = lab.node(0);
        machine::install_workloads(home);
        let headers = "mkdir headers; ls /usr/include/linux/*.h | head -300 | xargs cp -t headers";
        home.shell(&format!("head -c 24M /dev/urandom | base64 >input; {headers}")).ok();
        home.write("pick.pl", PICK);
        calls(home);
        if cores == 1 {
            programs(home)?;
        }
    }
    Ok(())
}

fn calls(home: Node) {
    let costs = |launcher: &str| -> Vec<(String, f64)> {
        let runs = [(); 3].map(|()| home.shell(&format!("{launcher} bash -c 'call_cost; true'")).ok());
        let cost = |line: &str| line.split_once(' ').and_then(|(_, cost)| cost.parse().ok()).expect("a cost");
        let names = runs[0].lines().filter_map(|line| line.split(' ').next());
        let of = |name| {
            median(runs.iter().flat_map(|run| run.lines()).filter(|line| line.starts_with(name)).map(cost).collect())
        };
        names.map(|name| (name.to_owned(), of(name))).collect()
    };
    let [native, away, patched] = ["", "roam run --on n1 --", "roam run --on n1 --patch-libc --"].map(costs);
    for (((name, native), (_, away)), (_, patched)) in native.iter().zip(&away).zip(&patched) {
        println!("  {name:12}{away:8.2} away,{patched:7.2} with --patch-libc,{native:7.2} natively");
    }
    println!("  a clock reading away takes {:.2} times a native getppid", away[0].1 / native[1].1);
}

fn programs(home: Node) -> Result<()> {
    println!("answers: programs run away, several times in a row; median of 3 jobs");
    for (name, times, command) in PROGRAMS {
        let script = format!("bash -c 'for i in {{1..{times}}}; do {command}; done'");
        let seconds = |launcher: &str, output: &str| -> Result<f64> {
            let runs = (0..3).map(|_| seconds_for(home, &format!("{launcher} {script} >{output}")));
            Ok(median(runs.collect::<Result<_>>()?))
        };
        let (native, sent) = (seconds("", "native")?, home.bytes_sent());
        let away = seconds("roam run --on n1 --", "away")?;
        ensure!(home.read("away") == home.read("native"), "{name} gave another result away");
        let (travel, megabytes) = (home.last_travel(), (home.bytes_sent() - sent) as f64 / 3e6);
        let calls = format!("{} calls forwarded, {} not", travel.calls_forwarded, travel.calls_local);
        println!("  {times} x {name:25}{away:6.2} s away,{native:5.2} natively; {calls}; {megabytes:.0} MB sent");
    }
    Ok(())
}
