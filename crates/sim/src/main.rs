//! Prints the comparisons of `journal/placement.md` and `journal/holding.md`. Arguments choose among them by name.

use std::time::Duration;

use roam_sim::night::{Night, Program};
use roam_sim::{Behaviour, Cluster, Variant, Workload, World};

const VARIANTS: [Variant; 5] =
    [Variant::Full, Variant::NoSiblings, Variant::NoInvitations, Variant::AtBirthOnly, Variant::TwoPerCore];

fn main() {
    let experiments: [(&str, fn()); 7] = [
        ("sweep", sweep),
        ("shares", shares),
        ("memory", memory),
        ("barrier", barrier),
        ("herd", herd),
        ("wide", wide),
        ("x", x),
    ];
    let chosen: Vec<String> = std::env::args().skip(1).collect();
    for (name, run) in
        experiments.iter().filter(|(name, _)| chosen.is_empty() || chosen.iter().any(|word| word == name))
    {
        println!("\n{name} (simulated)");
        run();
    }
}

fn sweep() {
    let equal = Workload { sigma: 0.0, ..Workload::sweep(30, 20.0) };
    for workload in [Workload::sweep(500, 2.0), Workload::sweep(400, 0.5), Workload::sweep(60, 20.0), equal] {
        println!("  {} processes of {} s, sigma {}, on 24 cores", workload.processes, workload.seconds, workload.sigma);
        for variant in VARIANTS {
            let run = |seed| {
                let mut world = World::new(Cluster { variant, ..Cluster::of(24, seed) });
                world.start(0, "ada", workload.clone());
                (world.finish(3600.0).map_or(0.0, |seconds| world.jobs[0].native_seconds / seconds), world.counts)
            };
            let mut runs: Vec<_> = (1..=5).map(run).collect();
            runs.sort_by(|one, other| one.0.total_cmp(&other.0));
            let (worst, (median, counts)) = (runs[0].0, runs[2]);
            let (moves, megabytes) = (counts.moves, counts.bytes_moved >> 20);
            println!(
                "    {:14} efficiency {median:.3}, worst of 5 {worst:.3}; {moves} moves, {megabytes} MB",
                format!("{variant:?}")
            );
        }
    }
}

fn shares() {
    for seconds in [2.0, 1e6] {
        for variant in [Variant::Full, Variant::AtBirthOnly] {
            let mut world = World::new(Cluster { variant, ..Cluster::of(24, 1) });
            world.start(0, "ada", Workload::sweep(2000, seconds));
            world.run_for(10.0);
            world.start(1, "bo", Workload::sweep(500, seconds));
            let second: Vec<String> = (0..15).map(|_| format!("{:.0}", world.measure_cores(2.0)[1])).collect();
            println!(
                "  {seconds} s, {variant:?}: the second job's cores every 2 s: {}; {} stopped",
                second.join(" "),
                world.counts.holds
            );
        }
    }
}

fn memory() {
    for behaviour in [Behaviour::Compute, Behaviour::ComputeThenSleep, Behaviour::SleepThenCompute] {
        for variant in [Variant::Full, Variant::NoSiblings] {
            let mut world = World::new(Cluster { variant, memory_bytes: 4 << 30, ..Cluster::of(8, 1) });
            world.start(0, "ada", Workload { memory_bytes: 200 << 20, behaviour, ..Workload::sweep(1000, 0.3) });
            let (seconds, fullest) = (world.finish(1800.0), world.counts.fullest);
            println!("  {behaviour:?}, {variant:?}: {seconds:.1?} s, the fullest node at {fullest:.2} of its memory");
        }
    }
}

fn barrier() {
    for behaviour in [Behaviour::SleepingBarrier, Behaviour::PollingBarrier, Behaviour::SpinningBarrier] {
        for (seconds, megabytes) in [(0.001, 1), (0.1, 10)] {
            let mut world = World::new(Cluster::of(4, 1));
            world.start(
                0,
                "ada",
                Workload { memory_bytes: megabytes << 20, behaviour, ..Workload::sweep(100, seconds) },
            );
            println!("  {behaviour:?} after {seconds} s, {megabytes} MB: {:.1?} s", world.finish(3600.0));
        }
    }
}

/// 300 homes with three processes for their one core, and 20 nodes whose owners leave at the same moment.
fn herd() {
    for delay in [0, 10] {
        let (gossip_delay, step) = (Duration::from_secs(delay), Duration::from_millis(10));
        let mut world = World::new(Cluster { gossip_delay, step, ..Cluster::of(320, 1) });
        (300..320).for_each(|node| world.nodes[node].owner_threads = 1);
        world.run_for(5.0);
        for home in 0..300 {
            world.start(home, &format!("user {home}"), Workload::endless(3));
        }
        world.run_for(25.0);
        let before = world.counts;
        (300..320).for_each(|node| world.nodes[node].owner_threads = 0);
        let has_work = |world: &World, node: usize| world.nodes[node].placer.ledger.guest_count() > 0;
        let seconds = world.run_until(60.0, |world| (300..320).all(|node| has_work(world, node)));
        world.run_for(15.0);
        let (moves, refusals) = (world.counts.moves - before.moves, world.counts.refusals - before.refusals);
        println!("  news {delay} s late: all 20 have work after {seconds:.1?} s; {moves} moves, {refusals} refusals");
    }
}

/// Several researchers at once on desktops of the real size.
fn wide() {
    for (nodes, jobs, processes) in [(600, 1, 2000), (100, 8, 500)] {
        let step = Duration::from_millis(10);
        let mut world = World::new(Cluster { cores: 8, memory_bytes: 16 << 30, step, ..Cluster::of(nodes, 1) });
        let workload = Workload { sigma: 0.2, memory_bytes: 400 << 20, ..Workload::sweep(processes, 60.0) };
        for home in 0..jobs {
            world.start(home, &format!("user {home}"), workload.clone());
            world.run_for(5.0);
        }
        world.run_for(20.0);
        println!("  {nodes} nodes, {jobs} jobs of {processes}: cores after 25 s {:.0?}", world.measure_cores(5.0));
        world.finish(3600.0);
        let ideal = (world.jobs.iter().map(|job| job.cpu_seconds).sum::<f64>() / (8 * nodes) as f64)
            .max(world.jobs[0].native_seconds);
        println!("    all done after {:.1?}, where {ideal:.1} s would be perfect; {:?}", world.now, world.counts);
    }
}

fn x() {
    let var = |name: &str, default: f64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (nodes, cores) = (var("NODES", 600.0) as usize, var("CORES", 8.0) as u32);
    std::thread::scope(|scope| for seed in 1..=var("SEEDS", 1.0) as u64 { scope.spawn(move || {
        let variant = if var("BIRTH", 0.0) > 0.0 { Variant::AtBirthOnly } else { Variant::Full };
        let night = Night { cores: nodes * cores as usize, researchers: var("JOBS", 40.0) as usize, seconds: var("LEN", 600.0), megabytes: var("MB", 800.0) as usize, seed };
        let step = Duration::from_millis(var("STEP", 500.0) as u64);
        let mut world = World::new(Cluster { cores, memory_bytes: 16 << 30, step, variant, ..Cluster::of(nodes, seed) });
        let t = std::time::Instant::now();
        let score = world.play(&night, var("MORNING", 0.0) > 0.0);
        let mut out = String::new();
        for program in [Program::Farm, Program::Sweep, Program::Pool, Program::Chatty] {
            let e: Vec<_> = night.bookings().iter().zip(&score.efficiencies).filter(|(b, _)| b.program == program).map(|(_, e)| *e).collect();
            out += &format!("\n   {program:?} {e:.2?}");
        }
        println!("{seed}: {score}; {:.0?} {:?} in {:.0?}{out}", world.now, world.counts, t.elapsed());
    });});
}
