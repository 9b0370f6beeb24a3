//! Gives a job's last processes the fastest idle cores, since it ends only when its slowest host has (journal/even-filling.md).

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::local::Destination;

use super::overdue::Review;
use super::process::Process;
use super::site::{Site, bytes_needed};
use super::table::Birth;
use super::{Order, Reason};

/// A node's measure of its speed is rough, so a smaller factor is not worth a move.
const FASTER: f32 = 1.2;
/// A move must save this many times as long as it takes, and this much besides.
const LEAST_SAVING: (f32, Duration) = (2.0, Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Tail {
    /// The speed of each place when a worker last ended there. It was measured beside the job's own work.
    speeds: BTreeMap<Destination, f32>,
    /// How many have, and their CPU seconds times those speeds.
    ended: (u32, f32),
    wants_core: bool,
}

/// A process that would end sooner on a core of `least_speed`.
struct Laggard {
    birth: Birth,
    least_speed: f32,
    seconds_left: f32,
}

impl Tail {
    pub fn worker_ended(&mut self, place: &Destination, site: &Site, cpu: Duration) {
        if let Some(speed) = site.core_speed() {
            self.speeds.insert(place.clone(), speed);
            self.ended = (self.ended.0 + 1, self.ended.1 + speed * core_seconds(site, cpu));
        }
    }

    /// Whether the job should hear of idle cores, although all its processes have one.
    pub fn wants_core(&self) -> bool {
        self.wants_core
    }

    /// `has_begun`: workers end without being replaced, and none waits for a core.
    pub fn review(&mut self, review: &mut Review, has_begun: bool) {
        let mut laggards = if has_begun { self.laggards(review) } else { Vec::new() };
        let is_idle = |(_, site): &(&Destination, &Site)| site.has_idle_cores(1.0) && site.pressure().is_none();
        let idle = review.sites.iter().filter(is_idle).take_while(|_| !laggards.is_empty());
        let mut idle = Vec::from_iter(idle.filter_map(|(place, _)| Some((place.clone(), *self.speeds.get(place)?))));
        idle.sort_by(|one, other| other.1.total_cmp(&one.1));
        for (place, speed) in idle {
            let suits = |it: &Laggard| speed >= it.least_speed && may_go(review, it.birth, &place);
            if let Some(index) = laggards.iter().position(suits) {
                review.start(laggards.remove(index).birth, &place, Reason::SlowHost);
            }
        }
        self.wants_core = !laggards.is_empty();
        if let Some(next) = laggards.iter().find(|it| has_link(review, &review.table.processes[&it.birth])) {
            self.claim_for(review, next);
        }
    }

    /// The one that would end last is the first. Those that will end before it even where they are stay there.
    fn laggards(&self, review: &Review) -> Vec<Laggard> {
        let (now, fastest) = (review.now, self.speeds.values().copied().fold(0.0, f32::max));
        let (mut laggards, mut soonest_end) = (Vec::new(), 0.0_f32);
        for (&birth, process) in review.table.processes.iter().filter(|(_, it)| it.is_running() && it.is_busy()) {
            let site = &review.sites[&process.place];
            let Some(speed) = site.core_speed() else { continue };
            let length = self.ended.1 / self.ended.0.max(1) as f32 / speed;
            // One that has outlived the others will go on for as long again.
            let seconds_left = (length - core_seconds(site, process.meter.cpu())).abs();
            soonest_end = soonest_end.max(seconds_left * speed / fastest.max(speed));
            let cost = review.table.move_speed.time_for(process).mul_f32(LEAST_SAVING.0) + LEAST_SAVING.1;
            let least_speed = speed * FASTER.max(seconds_left / (seconds_left - cost.as_secs_f32()));
            let may_move = process.may_move(now) && !process.is_io_bound() && !review.saturation.holds(process);
            let needs_home = process.is_home() && process.speed_away(now) * fastest < least_speed;
            if seconds_left > cost.as_secs_f32() && least_speed <= fastest && may_move && !needs_home {
                laggards.push(Laggard { birth, least_speed, seconds_left });
            }
        }
        laggards.retain(|it| it.seconds_left > soonest_end);
        laggards.sort_by(|one, other| other.seconds_left.total_cmp(&one.seconds_left));
        laggards
    }

    /// Asks for one spare core, of the fastest host that has any.
    fn claim_for(&self, review: &mut Review, laggard: &Laggard) {
        let (now, process, kinds) = (review.now, &review.table.processes[&laggard.birth], &review.table.kinds);
        let threads = process.threads(kinds) as u32;
        let offers = review.vacancies.iter().enumerate().filter_map(|(index, vacancy)| {
            let place = Destination::Node(vacancy.host.clone());
            let is_open = review.sites.get(&place).is_none_or(|site| {
                site.may_ask_for_more(now) && site.idle_cores() == 0 && site.usage.receiving.has_room_for(process)
            });
            let fits = vacancy.spare_cores >= threads && vacancy.free_bytes > bytes_needed(process, &place, kinds);
            let speed = *self.speeds.get(&place).filter(|speed| is_open && fits && **speed >= laggard.least_speed)?;
            Some((speed, index, place))
        });
        let Some((_, index, place)) = offers.max_by(|one, other| one.0.total_cmp(&other.0)) else { return };
        review.vacancies.remove(index);
        let site = review.sites.entry(place.clone()).or_default();
        let claim = site.claim_for(site.cores() + threads, site.fair_cores, bytes_needed(process, &place, kinds));
        site.claim(now, claim);
        review.orders.push(Order::Claim(place, claim));
    }
}

/// How long one of a site's cores takes to give so much CPU time.
fn core_seconds(site: &Site, cpu: Duration) -> f32 {
    cpu.as_secs_f32() / site.core_fraction().unwrap_or(1.0)
}

fn has_link(review: &Review, process: &Process) -> bool {
    review.sites[&process.place].usage.sending.has_room_for(process)
}

fn may_go(review: &Review, birth: Birth, place: &Destination) -> bool {
    let (process, site, kinds) = (&review.table.processes[&birth], &review.sites[place], &review.table.kinds);
    process.place != *place
        && has_link(review, process)
        && review.can_receive(process, place)
        && site.has_idle_cores(process.threads(kinds))
        && site.spare_bytes(false) >= bytes_needed(process, place, kinds).max(1)
        && site.has_room_for_pledge(place, process)
}
