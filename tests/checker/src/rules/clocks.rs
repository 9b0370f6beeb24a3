//! Every reading lies between readings taken at home before and after it, and no clock runs backward.

use crate::entry::{Clocks, Kind};
use crate::history::{History, Process};

/// Home's wall clock counts as stepped if it slips this far against its monotonic one.
const STEP_NS: u64 = 500_000_000;

/// The wall clock follows a step at home, so only its order between steps is promised.
fn wall_is_steady(process: &Process, around: &Clocks) -> bool {
    let scans = process.home_scans;
    let index = scans.partition_point(|scan| scan.clocks.monotonic_ns < around.monotonic_ns);
    let near = &scans[index.saturating_sub(100)..(index + 100).min(scans.len())];
    let gaps = || near.iter().map(|scan| scan.clocks.wall_ns.wrapping_sub(scan.clocks.monotonic_ns));
    gaps().max().zip(gaps().min()).is_none_or(|(most, least)| most - least < STEP_NS)
}

/// The clock, if any, that shows less in `later` than in `earlier`.
fn disorder(process: &Process, earlier: &Clocks, later: &Clocks) -> Option<String> {
    if later.monotonic_ns < earlier.monotonic_ns {
        return Some(format!("monotonic clock, by {} ns,", earlier.monotonic_ns - later.monotonic_ns));
    }
    let is_wrong = later.wall_ns < earlier.wall_ns && wall_is_steady(process, later);
    is_wrong.then(|| format!("wall clock, by {} ns,", earlier.wall_ns - later.wall_ns))
}

pub fn never_backward(_: &History, process: &Process) -> Option<String> {
    process.steps.values().flat_map(|steps| steps.windows(2)).find_map(|pair| {
        let ((_, earlier), (position, later)) = (pair[0], pair[1]);
        let cpu =
            (later.cpu_ns < earlier.cpu_ns).then(|| format!("CPU clock, by {} ns,", earlier.cpu_ns - later.cpu_ns));
        let between = (later.value > 0).then(|| format!("monotonic clock, by {} ns,", later.value));
        let clock = disorder(process, &earlier.clocks, &later.clocks).or(cpu).or(between)?;
        Some(format!("saw its {clock} run backward at step {} (entry {position})", later.step))
    })
}

pub fn homes_clock(_: &History, process: &Process) -> Option<String> {
    let scans = process.home_scans;
    process.entries.iter().find_map(|(position, entry)| {
        let signal = process.signals_sent.iter().find(|sent| entry.kind == Kind::Got && sent.step == entry.step);
        let mut before = [entry.told].into_iter().chain(signal.map(|sent| sent.clocks));
        if let Some(clock) = before.find_map(|before| disorder(process, &before, &entry.clocks)) {
            return Some(format!("had its {clock} behind an earlier reading at home (entry {position})"));
        }
        let written = scans.get(scans.partition_point(|scan| scan.logs.get(&process.lane.name) <= Some(position)));
        let relayed = (entry.relayed_ns > 0).then_some(Clocks { monotonic_ns: entry.relayed_ns, wall_ns: u64::MAX });
        let mut after = relayed.into_iter().chain(written.map(|scan| scan.clocks));
        let clock = after.find_map(|after| disorder(process, &entry.clocks, &after))?;
        Some(format!("had its {clock} ahead of a later reading at home (entry {position})"))
    })
}
