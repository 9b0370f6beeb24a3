//! Prints the simulated comparisons of `journal/grants.md`. Arguments choose among them by name.
//! `roam-sim lab [FILE]` holds the simulator against nights that the lab has recorded.

mod means;

use std::time::Duration;

use roam_sched::job::Mode;
use roam_sim::night::{Night, Program};
use roam_sim::record::Record;
use roam_sim::score::Score;
use roam_sim::{Behaviour, Cluster, Workload, World};

fn main() {
    let experiments: [(&str, fn()); 11] = [
        ("alone", alone),
        ("wide", wide),
        ("waiting", waiting),
        ("herd", herd),
        ("six", six),
        ("evening", evening),
        ("night", night),
        ("campus", campus),
        ("lab-means", means::of_lab),
        ("desktop-means", means::of_desktops),
        ("decisions", decisions),
    ];
    let chosen: Vec<String> = std::env::args().skip(1).collect();
    if chosen.first().is_some_and(|word| word == "lab") {
        let read = |path| std::fs::read_to_string(path).expect("read the record");
        let text = chosen.get(1).map_or(include_str!("../lab-nights.txt").into(), read);
        return Record::parse_all(&text).expect("understand the record").iter().for_each(compare);
    }
    for (name, run) in
        experiments.iter().filter(|(name, _)| chosen.is_empty() || chosen.iter().any(|word| word == name))
    {
        println!("\n{name} (simulated)");
        run();
    }
}

/// The lab's figures, beside the mean and the range of the simulator's.
fn compare(record: &Record) {
    const SEEDS: u64 = 8;
    let (lab, plays): (Score, Vec<_>) = (record.score(), (1..=SEEDS).map(|seed| record.predict(seed)).collect());
    let row = |name: &str, figure: &dyn Fn(&Score) -> f64| {
        let mut all: Vec<f64> = plays.iter().map(|(score, _)| figure(score)).collect();
        all.sort_by(f64::total_cmp);
        let (lab, mean) = (figure(&lab), all.iter().sum::<f64>() / SEEDS as f64);
        format!(
            "  {name:10} lab {lab:.3}, simulated {mean:.3} ({:.2} to {:.2}): {:+.3}",
            all[0],
            all[all.len() - 1],
            mean - lab
        )
    };
    println!("night {}, on {} nodes of {} cores", record.seed, record.nodes, record.cores);
    for (index, job) in record.jobs.iter().enumerate() {
        let moves = plays.iter().map(|(_, moves)| moves[index]).sum::<u64>() / SEEDS;
        println!(
            "{}; moves {} and {moves}",
            row(&job.program.to_string(), &|score| score.efficiencies[index]),
            job.moves
        );
    }
    println!("{}\n{}", row("median", &Score::median), row("slowest", &Score::slowest));
    println!("{}", row("goodput", &|score| score.goodput));
}

/// Each workload on the lab's six desktops, and on twenty of the real size.
fn alone() {
    let lab = Program::ALL.map(|program| match program {
        Program::WidePool => (program, 3000, 1.0, 6, 4, 50),
        _ => (program, 500, 2.0, 6, 4, 50),
    });
    let large = Program::ALL.map(|program| (program, 640, 15.0, 20, 8, 300));
    for (program, tasks, seconds, nodes, cores, megabytes) in
        lab.into_iter().chain([(Program::Farm, 30, 20.0, 6, 4, 50)]).chain(large)
    {
        let mut world =
            World::new(Cluster { memory_bytes: u64::from(cores) << 32, ..Cluster::of_lab(nodes, cores, 1) });
        let workload = Workload::of(program, tasks, seconds, nodes * cores as usize);
        world.start(0, "ada", Workload { memory_bytes: (program.megabytes(megabytes) as u64) << 20, ..workload });
        let efficiency = world.finish(3600.0).map_or(0.0, |seconds| world.jobs[0].native_seconds / seconds);
        println!("  {program:?}, {tasks} x {seconds} s on {nodes} x {cores} cores: {efficiency:.3}; {}", world.counts);
    }
}

/// One job on 504 cores of unequal speed, in one or two waves. Each line is the mean of four seeds.
fn wide() {
    use Program::*;
    const NODES: usize = 63;
    let short = [(Farm, 1008), (Scripts, 1008), (Table, 504), (Ticker, 504), (Ticker, 1008), (Imports, 1008)];
    let jobs = short.map(|(program, tasks)| (program, tasks, 25.0)).into_iter();
    for (program, tasks, seconds) in
        jobs.chain([(Pool, 1512, 14.0), (Pipelines, 1008, 12.5), (Table, 504, 120.0), (Farm, 1512, 60.0)])
    {
        let play = |seed| {
            let mut world = World::new(Cluster::of_cold_machines(NODES, seed));
            let (workload, megabytes) = (Workload::of(program, tasks, seconds, 8 * NODES), program.megabytes(100));
            world.start(0, "ada", Workload { memory_bytes: (megabytes as u64) << 20, ..workload });
            world.run_for(15.0);
            let guests = || (1..NODES).map(|node| world.jobs[0].running_on(node) as f64);
            let (fewest, most) = (guests().fold(f64::MAX, f64::min), guests().fold(0.0, f64::max));
            let took = 15.0 + world.finish(3600.0).expect("the job ends");
            [world.jobs[0].native_seconds / took, world.counts.moves as f64 / tasks as f64, fewest, most]
        };
        let plays = std::thread::scope(|scope| {
            [1, 2, 3, 4].map(|seed| scope.spawn(move || play(seed))).map(|thread| thread.join().expect("no panic"))
        });
        let [efficiency, moves, fewest, most] =
            std::array::from_fn(|figure| plays.iter().map(|play| play[figure]).sum::<f64>() / 4.0);
        println!(
            "  {program}, {tasks} x {seconds} s: {efficiency:.3}; {moves:.2} moves each; {fewest:.0} to {most:.0} on a host after 15 s"
        );
    }
}

/// Processes that sleep on their memory, or wait for each other.
fn waiting() {
    let memory =
        [Behaviour::Compute, Behaviour::ComputeThenSleep, Behaviour::SleepThenCompute].map(|one| (one, 1000, 200));
    let barriers =
        [Behaviour::SleepingBarrier, Behaviour::PollingBarrier, Behaviour::SpinningBarrier].map(|one| (one, 100, 1));
    for (behaviour, tasks, megabytes) in memory.into_iter().chain(barriers) {
        let mut world = World::new(Cluster { memory_bytes: 2 << 30, ..Cluster::of(4, 1) });
        world.start(0, "ada", Workload { memory_bytes: megabytes << 20, behaviour, ..Workload::sweep(tasks, 0.2) });
        println!("  {behaviour:?}, {tasks} x {megabytes} MB: {:.1?} s; {}", world.finish(3600.0), world.counts);
    }
}

/// 300 homes with three processes for their one core, and 20 nodes whose owners leave at the same moment.
fn herd() {
    for (delay, calls) in [(0, 0.0), (10, 0.0), (0, 500.0)] {
        let (gossip_delay, step) = (Duration::from_secs(delay), Duration::from_millis(10));
        let mut world = World::new(Cluster { gossip_delay, step, ..Cluster::of(320, 1) });
        (300..320).for_each(|node| world.nodes[node].owner_threads = 1);
        world.run_for(5.0);
        (0..300).for_each(|home| {
            _ = world.start(home, &format!("user {home}"), Workload { calls, ..Workload::endless(3) })
        });
        world.run_for(25.0);
        (300..320).for_each(|node| world.nodes[node].owner_threads = 0);
        let seconds =
            world.run_until(60.0, |world| world.nodes[300..].iter().all(|node| node.placer.ledger.guest_count() > 0));
        world.run_for(15.0);
        println!(
            "  news {delay} s late, {calls} calls a second: all 20 have work after {seconds:.1?} s; {}",
            world.counts
        );
    }
}

/// Six researchers on the benchmark's twenty virtual machines, and on twenty desktops.
fn six() {
    let real = |seed| Cluster { step: Duration::from_millis(20), ..desktops(20, seed) };
    let clusters: [fn(u64) -> Cluster; 2] = [Cluster::of_virtual_machines, real];
    for (cluster, seconds) in clusters.into_iter().flat_map(|cluster| [(cluster, 15.0), (cluster, 60.0)]) {
        let plays = (1..=8).map(|seed| (Night::of_six(seed, seconds), cluster(seed), false));
        play_together(plays.chain([(Night::of_six(1, seconds), Cluster { mode: Mode::AtBirth, ..cluster(1) }, false)]));
    }
}

/// Half the researchers on a sixth of the desktops, which is quick enough to compare policies.
fn evening() {
    let night = |seed| Night { researchers: 20, processes: (167, 667), ..Night::full_size(seed) };
    play_together((1..=4).map(|seed| (night(seed), desktops(100, seed), false)));
}

fn night() {
    let plays = [(Mode::Automatic, false), (Mode::AtBirth, false), (Mode::Automatic, true)];
    play_together(plays.map(|(mode, morning)| (Night::full_size(1), Cluster { mode, ..desktops(600, 1) }, morning)));
}

/// Ever more desktops, with a researcher for every fifteen. Each wants more than there is.
fn campus() {
    for nodes in [600, 2500, 10_000] {
        let (began, jobs) = (std::time::Instant::now(), nodes / 15);
        let (mut world, mut in_use, mut claims_before) = (World::new(desktops(nodes, 1)), Vec::new(), 0);
        for homes in [0..jobs - 1, jobs - 1..jobs] {
            homes.for_each(|home| _ = world.start(home, &format!("user {home}"), Workload::sweep(200, 600.0)));
            world.run_for(28.0);
            claims_before = world.counts.claims;
            in_use = world.measure_cores(2.0);
        }
        let (busy, last) = (in_use.iter().sum::<f64>() / (8 * nodes) as f64, in_use[jobs - 1]);
        let known = world.nodes[nodes - 1].placer.peer_reports.homes(world.now).count();
        println!("  {nodes} nodes: {busy:.3} of the cores busy; a host knows {known} of {jobs} homes");
        let claims = (world.counts.claims - claims_before) as f64 / 2.0 / nodes as f64;
        println!("    in the end a node gets {claims:.1} claims a second");
        println!(
            "    a latecomer has {last:.0} of its 120 cores after 30 s; {}; took {:.0?}",
            world.counts,
            began.elapsed()
        );
    }
}

/// What one job's decisions cost, with four processes for each core.
fn decisions() {
    for nodes in [10, 100, 1000] {
        let mut world = World::new(Cluster { cores: 5, step: Duration::from_millis(50), ..desktops(nodes, 1) });
        world.start(0, "ada", Workload::sweep(20 * nodes, 30.0));
        world.run_for(35.0);
        (world.counts, world.cluster.step) = (Default::default(), Duration::from_millis(5));
        let busy = world.measure_cores(3.0)[0] / (5 * nodes) as f64;
        println!("  {} processes on {nodes} nodes: {busy:.3} of the cores busy", 20 * nodes);
        for (name, (count, time)) in [("reviews", world.counts.reviews), ("top-ups", world.counts.top_ups)] {
            println!("    {} {name} a second, of {:.0?}", count / 3, time / count.max(1));
        }
    }
}

fn desktops(nodes: usize, seed: u64) -> Cluster {
    Cluster { memory_bytes: 16 << 30, step: Duration::from_millis(250), ..Cluster::of_lab(nodes, 8, seed) }
}

fn play_together(plays: impl IntoIterator<Item = (Night, Cluster, bool)>) {
    let play = |(night, cluster, morning): (Night, Cluster, bool)| {
        let mut world = World::new(cluster);
        let score = world.play(&night, morning);
        let jobs = night.bookings().into_iter().zip(&score.efficiencies).take_while(|_| night.researchers <= 6);
        let jobs: String = jobs.map(|(job, efficiency)| format!(" {:?} {efficiency:.2}", job.program)).collect();
        let morning =
            if morning { format!(", morning (guests gone in {:.0?})", world.counts.eviction) } else { String::new() };
        let Cluster { nodes, mode, seed, .. } = world.cluster;
        format!(
            "  {nodes} nodes, {} s, seed {seed}, {mode:?}{morning}: {score}; {};{jobs}",
            night.seconds, world.counts
        )
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = plays.into_iter().map(|one| scope.spawn(move || play(one))).collect();
        threads.into_iter().flat_map(|thread| thread.join()).for_each(|line| println!("{line}"));
    });
}
