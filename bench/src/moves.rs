//! What a move costs, beside a bare copy of as many bytes over the same link.

use roam_tests::{Lab, Node};

use crate::{machine, median};

/// The last three find the job's links and sandboxes there, as all but the first process of a job do.
const ROUTE: [(&str, &str); 6] = [
    ("home to host", "n1"),
    ("host to host", "n2"),
    ("host to home", "n0"),
    ("home to host, again", "n1"),
    ("host to host, again", "n2"),
    ("host to home, again", "n0"),
];

struct Case {
    title: &'static str,
    megabytes: usize,
    /// The rest of the arguments of `rewrite`.
    habits: &'static str,
    is_shaped: bool,
    legs: usize,
}

const CASES: [Case; 6] = [
    Case { title: "at rest", megabytes: 1, habits: "0", is_shaped: false, legs: 6 },
    Case { title: "at rest", megabytes: 1, habits: "0", is_shaped: true, legs: 6 },
    Case { title: "at rest", megabytes: 800, habits: "0", is_shaped: false, legs: 3 },
    Case { title: "writing 10 MB/s", megabytes: 800, habits: "10", is_shaped: true, legs: 3 },
    Case { title: "writing as fast as it can", megabytes: 200, habits: "100000", is_shaped: true, legs: 3 },
    Case { title: "at rest, two bits in each byte", megabytes: 200, habits: "0 4", is_shaped: true, legs: 1 },
];

struct Leg {
    total_ms: f64,
    frozen_ms: f64,
    megabytes: f64,
}

pub fn measure(link: &str, runs: u32) {
    println!(
        "move: lab, one-core nodes, cold caches; median and worst of {runs}. A program that writes times its own freeze"
    );
    for case in CASES {
        let link = if case.is_shaped { link } else { "unshaped" };
        let (bare, trips): (Vec<_>, Vec<_>) = (0..runs).map(|_| run(&case, link)).unzip();
        let bare = median(bare);
        println!("  {} MB, {}; {link}: a bare copy takes {bare:.1} ms", case.megabytes, case.title);
        for (leg, (name, _)) in ROUTE.iter().enumerate().take(case.legs) {
            let of = |field: fn(&Leg) -> f64| {
                let values: Vec<_> = trips.iter().map(|trip| field(&trip[leg])).collect();
                (median(values.clone()), values.into_iter().fold(0.0, f64::max))
            };
            let (total, frozen, sent) = (of(|leg| leg.total_ms), of(|leg| leg.frozen_ms), of(|leg| leg.megabytes).0);
            println!(
                "    {name:19} {total:.1?} ms, {:.2} x bare; frozen {frozen:.1?} ms; {sent:.1} MB",
                total.0 / bare
            );
        }
    }
}

fn run(case: &Case, link: &str) -> (f64, Vec<Leg>) {
    let lab = machine::with_link(Lab::builder(3), link).up();
    let (home, bare) = (lab.node(0), bare_copy_ms(lab.node(0), lab.node(1), case.megabytes));
    let (job, pid) = home.start_program("", &format!("rewrite {} {}", case.megabytes, case.habits));
    let check = || {
        job.send("\n");
        job.next_line().parse::<f64>().expect("a gap, from a program whose memory is intact")
    };
    check();
    let legs = ROUTE[..case.legs].iter().map(|(_, to)| {
        let (moved, gap_ms) = (home.move_to(pid, to), check());
        let field = |name: &str| moved[name].as_f64().expect("a number");
        let frozen_ms = if gap_ms > 0.0 { gap_ms } else { field("frozen_ms") };
        Leg { total_ms: field("total_ms"), frozen_ms, megabytes: field("bytes_sent") / 1048576.0 }
    });
    (bare, legs.collect())
}

pub fn bare_copy_ms(from: Node, to: Node, megabytes: usize) -> f64 {
    [from, to].into_iter().for_each(machine::install_workloads);
    let receiver = to.spawn(&format!("exec bare_copy {megabytes}"));
    receiver.next_line();
    let milliseconds = from.exec(&["bare_copy", &megabytes.to_string(), &to.address()]).ok().parse();
    receiver.kill(roam_tests::SIGTERM);
    receiver.wait();
    milliseconds.expect("milliseconds")
}
