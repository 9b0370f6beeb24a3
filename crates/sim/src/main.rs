//! Prints the comparisons of `journal/placement.md`, `journal/holding.md` and `journal/night.md`.
//! Arguments choose among them by name.

use std::time::Duration;

use roam_sim::night::Night;
use roam_sim::{Behaviour, Cluster, Variant, Workload, World};

const VARIANTS: [Variant; 6] = [
    Variant::Full,
    Variant::NoSiblings,
    Variant::NoInvitations,
    Variant::AtBirthOnly,
    Variant::NoOverlap,
    Variant::TwoPerCore,
];

fn main() {
    let experiments: [(&str, fn()); 11] = [
        ("sweep", sweep),
        ("shares", shares),
        ("memory", memory),
        ("barrier", barrier),
        ("herd", herd),
        ("wide", wide),
        ("waves", waves),
        ("evening", evening),
        ("night", night),
        ("lab", lab),
        ("campus", campus),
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

/// One job of equal processes that do not fill their last wave.
fn waves() {
    for (processes, seconds) in [(30, 20.0), (30, 600.0), (54, 20.0), (54, 600.0), (126, 600.0)] {
        for variant in [Variant::Full, Variant::NoTurns] {
            let mut world = World::new(Cluster { variant, step: Duration::from_millis(20), ..Cluster::of(24, 1) });
            world.start(0, "ada", Workload { sigma: 0.0, ..Workload::sweep(processes, seconds) });
            let efficiency = world.finish(1e4).map_or(0.0, |seconds| world.jobs[0].native_seconds / seconds);
            println!(
                "  {processes} x {seconds} s on 24 cores, {variant:?}: {efficiency:.3}, {} moves",
                world.counts.moves
            );
        }
    }
}

/// Half the researchers on a sixth of the desktops, which is quick enough to compare policies.
fn evening() {
    let nights = [1, 2, 3].map(|seed| Night { researchers: 20, processes: (167, 667), ..Night::full_size(seed) });
    for variant in [Variant::Full, Variant::NoLoans, Variant::NoTurns, Variant::SharesOnly, Variant::AtBirthOnly] {
        play_together(nights.map(|night| (night, desktops(100, night.seed, variant), false)));
    }
}

fn night() {
    let plays =
        [(Variant::Full, false), (Variant::SharesOnly, false), (Variant::AtBirthOnly, false), (Variant::Full, true)];
    for night in (1..=3).map(Night::full_size) {
        play_together(plays.map(|(variant, morning)| (night, desktops(600, night.seed, variant), morning)));
    }
}

/// What `make bench BENCH="night night-at-birth morning --nodes N --night-seed 1"` plays.
fn lab() {
    for nodes in [60, 600] {
        let night = Night { seed: 1, researchers: nodes / 15, processes: (63, 250), seconds: 15.0, megabytes: (1, 8) };
        let cluster = |variant| Cluster { variant, step: Duration::from_millis(20), ..Cluster::of(nodes, 1) };
        let plays = [(Variant::Full, false), (Variant::AtBirthOnly, false), (Variant::Full, true)];
        play_together(plays.map(|(variant, morning)| (night, cluster(variant), morning)));
    }
}

/// Ever more desktops, with a researcher for every fifteen. Each wants more than there is. 10,000 would take 30 GB, and hours.
fn campus() {
    for nodes in [600, 2500] {
        let mut world = World::new(desktops(nodes, 1, Variant::Full));
        let (began, jobs) = (std::time::Instant::now(), nodes / 15);
        let mut in_use = Vec::new();
        for (homes, seconds) in [(0..jobs - 1, 30.0), (jobs - 1..jobs, 30.0)] {
            homes.for_each(|home| _ = world.start(home, &format!("user {home}"), Workload::sweep(200, 600.0)));
            world.run_for(seconds - 2.0);
            in_use = world.measure_cores(2.0);
        }
        let (busy, last) = (in_use.iter().sum::<f64>() / (8 * nodes) as f64, in_use[jobs - 1]);
        let known = world.nodes[nodes - 1].placer.board.homes(world.now).count();
        println!("  {nodes} nodes: {busy:.3} of the cores busy; a host knows {known} of {jobs} homes");
        println!(
            "    a latecomer has {last:.0} of its 120 cores after 30 s; {:?}; took {:.0?}",
            world.counts,
            began.elapsed()
        );
    }
}

fn desktops(nodes: usize, seed: u64, variant: Variant) -> Cluster {
    let step = Duration::from_secs(1);
    Cluster { cores: 8, memory_bytes: 16 << 30, step, variant, ..Cluster::of(nodes, seed) }
}

fn play_together(plays: impl IntoIterator<Item = (Night, Cluster, bool)>) {
    let play = |(night, cluster, morning): (Night, Cluster, bool)| {
        let mut world = World::new(cluster);
        let score = world.play(&night, morning);
        let (Cluster { nodes, variant, seed, .. }, counts) = (world.cluster, world.counts);
        println!(
            "  {nodes} nodes, seed {seed}, {variant:?}{}: {score}; {} moves, {} GB, {} stopped, fullest {:.2}",
            if morning { format!(", morning (guests gone in {:.0?})", counts.eviction) } else { String::new() },
            counts.moves,
            counts.bytes_moved >> 30,
            counts.holds,
            counts.fullest
        );
    };
    std::thread::scope(|scope| plays.into_iter().for_each(|one| _ = scope.spawn(move || play(one))));
}
