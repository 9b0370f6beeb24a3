//! The means of many nights, by which policies are compared. `FIRST_SEED` chooses other nights.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_sim::night::Night;
use roam_sim::{Cluster, World};

/// Like `make bench BENCH=night`.
pub fn of_lab() {
    let night = |seed| Night { researchers: 6, processes: (17, 67), seconds: 15.0, megabytes: (13, 200), ..Night::full_size(seed) };
    print_means(60, |seed| (night(seed), Cluster { step: Duration::from_millis(20), ..Cluster::of_lab(12, 2, seed) }));
}

pub fn of_desktops() {
    let night = |seed| Night { researchers: 12, processes: (83, 333), seconds: 120.0, ..Night::full_size(seed) };
    print_means(10, |seed| (night(seed), crate::desktops(30, seed)));
}

fn print_means(nights: u64, setting: impl Fn(u64) -> (Night, Cluster) + Sync) {
    let first: u64 = std::env::var("FIRST_SEED").map_or(1, |seed| seed.parse().expect("FIRST_SEED is a number"));
    let mut all: BTreeMap<(bool, String), Vec<f64>> = BTreeMap::new();
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((first..first + nights).map(&setting).map(|it| scope.spawn(|| figures(it))));
        for (name, figure) in threads.into_iter().flat_map(|thread| thread.join().expect("the night ends")) {
            all.entry(name).or_default().push(figure);
        }
    });
    for of_kinds in [false, true] {
        let row = all.iter().filter(|((is_kind, _), _)| *is_kind == of_kinds);
        let means = row.map(|((_, name), all)| format!("{name} {:.3}", all.iter().sum::<f64>() / all.len() as f64));
        println!("  {}", Vec::from_iter(means).join(", "));
    }
}

/// Each with its name, and whether that is a kind of job.
fn figures((night, cluster): (Night, Cluster)) -> Vec<((bool, String), f64)> {
    let night = if roam_sched::on(21) { Night { megabytes: (1, 2), ..night } } else { night }; //TMP
    let night = if roam_sched::on(22) { Night { programs: vec![roam_sim::night::Program::ALL[roam_sched::k(22) as usize - 1]], ..night } } else { night }; //TMP
    let (mut world, bookings) = (World::new(cluster), night.bookings());
    let score = world.play(&night, false);
    if roam_sched::k(0) as u64 == night.seed { for (b, e) in bookings.iter().zip(&score.efficiencies) { print!("{} {}x{:.0} {}MB {e:.2}; ", b.program, b.processes, b.seconds, b.megabytes); } } //TMP
    let workers: usize = bookings.iter().map(|job| job.processes).sum();
    let whole = [
        ("median", score.median()),
        ("mean", score.efficiencies.iter().sum::<f64>() / bookings.len() as f64),
        ("slowest", score.slowest()),
        ("goodput", score.goodput),
        ("moves a process", world.counts.moves as f64 / workers as f64),
        ("GB moved", world.counts.bytes_moved as f64 / 1e9),
    ];
    let kinds = bookings.iter().zip(score.efficiencies).map(|(job, score)| ((true, job.program.to_string()), score));
    whole.into_iter().map(|(name, figure)| ((false, name.into()), figure)).chain(kinds).collect()
}
