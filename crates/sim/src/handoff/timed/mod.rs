//! A seeded run of the [`World`] in time: messages are late, lost and sent again, links overtake each other, machines
//! pause, drift and restart. Then everything heals, and the process has to finish or be known to be lost.

mod weather;
mod wire;

use fastrand::Rng;
use libc::CLOCK_MONOTONIC;
use roam_protocol::clock::Stamp;
use roam_protocol::lease::{Lease, RoundTripTimer};
use weather::{Climate, Weather};
use wire::{Answer, Ask, Wire, stamp};

use super::{Event, Flaw, HOSTS, Order, World};

const HOME: usize = HOSTS;
const MILLISECOND_NS: u64 = 1_000_000;
const SECOND_NS: u64 = 1000 * MILLISECOND_NS;
const STORM_NS: u64 = 60 * SECOND_NS;
const PROMISED_NS: u64 = 10 * SECOND_NS;
/// How long after the last outage everything must have settled.
const RECOVERY_NS: u64 = 30 * SECOND_NS;
/// After home's own clock has stood still, hosts may be ahead of it for this long.
const CATCH_UP_NS: u64 = 20 * SECOND_NS;

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub writes: u64,
    pub moves: u64,
    pub lapses: u64,
    pub lost: u64,
    pub slowest_verdict_ns: u64,
}

struct Run {
    world: World,
    wires: Vec<Wire>,
    weather: Weather,
    climate: Climate,
    random: Rng,
    /// The chance that a message which could arrive in a step does. The others are late, or lost and sent again.
    delivery: f64,
    last_reading_ns: u64,
    /// The readings in the last image.
    carried: Stamp,
    tally: Tally,
}

pub fn run(seed: u64, flaw: Option<Flaw>) -> Result<Tally, String> {
    let mut random = Rng::with_seed(seed);
    let climate = [Climate::Mild, Climate::Sleepy, Climate::Harsh, Climate::Harsh][random.usize(..4)];
    let (world, weather, delivery) = (World::new(flaw, u32::MAX), Weather::new(&mut random), 0.5 + random.f64() / 2.0);
    let (wires, last_reading_ns, carried, tally) = Default::default();
    let mut run = Run { world, wires, weather, climate, random, delivery, last_reading_ns, carried, tally };
    while run.world.broken.is_none() && (run.weather.now_ns < STORM_NS || !run.weather.is_calm()) {
        run.step(run.weather.now_ns < STORM_NS);
    }
    run.world.last_number = run.world.written + 10;
    let deadline_ns = run.weather.now_ns + RECOVERY_NS;
    while run.world.broken.is_none() && !run.world.is_settled() {
        run.world.require(run.weather.now_ns < deadline_ns, "it did not recover");
        run.step(false);
    }
    run.world.require(climate == Climate::Harsh || !run.world.is_lost(), "a process was lost for no reason");
    match run.world.broken {
        Some(what) => Err(format!("seed {seed} ({climate:?}), at {} ms: {what}", run.weather.now_ns / MILLISECOND_NS)),
        None => Ok(Tally { writes: run.world.written.into(), lost: run.world.is_lost().into(), ..run.tally }),
    }
}

impl Run {
    fn step(&mut self, is_stormy: bool) {
        let span_ns = self.random.u64(1..60 * MILLISECOND_NS);
        self.weather.advance(span_ns);
        if is_stormy && self.random.u8(..100) == 0 {
            self.weather.begin_outage(self.climate, &mut self.random);
        }
        for link in 0..self.wires.len() {
            self.keep_lease(link);
            self.keep_watch(link, span_ns);
        }
        if is_stormy && self.random.u8(..10) == 0 {
            self.pick(World::wishes);
        }
        if is_stormy && self.random.u8(..200) == 0 {
            self.pick(World::faults);
        }
        (0..3).for_each(|_| self.pick(World::duties));
    }

    fn pick(&mut self, among: fn(&World, &mut Vec<Event>)) {
        let mut events = Vec::new();
        among(&self.world, &mut events);
        events.retain(|event| self.is_possible(*event));
        if let Some(event) = self.random.choice(events).filter(|_| self.random.f64() < self.delivery) {
            self.apply(event);
        }
    }

    fn is_possible(&self, event: Event) -> bool {
        let (weather, host) = (&self.weather, |link: usize| self.world.links[link].host);
        match event {
            // Only the leases decide these.
            Event::Renew(_) | Event::Lapse(_) | Event::Lose(_) => false,
            Event::CrashHost(_) | Event::KillBody(_) => self.climate == Climate::Harsh,
            Event::WriteAway(place) => weather.is_awake(host(place.link)),
            Event::Greet(link) | Event::TakeOrder(link) | Event::HangUp(link) => weather.reaches(HOME, host(link)),
            Event::TakeNews(link) => weather.reaches(host(link), HOME),
            Event::PagesLand(at) | Event::PagesFail(at) => {
                let pages = self.world.pages[at];
                let [from, to] = [pages.from, pages.to].map(|end| end.map_or(HOME, |place| host(place.link)));
                let is_early = to == HOME && self.lead_ns() > 0;
                weather.is_awake(from) && weather.reaches(from, to) && !is_early
            }
            _ => weather.is_awake(HOME),
        }
    }

    fn apply(&mut self, event: Event) {
        let home_ns = self.weather.clocks_ns[HOME];
        match event {
            Event::WriteAtHome => self.read_clock(home_ns),
            Event::WriteAway(place) => {
                let reading_ns = self.wires[place.link].clock.read_ns(CLOCK_MONOTONIC, self.host_ns(place.link));
                self.read_clock(reading_ns.expect("a clock that is kept"));
            }
            Event::Greet(link) => {
                (self.wires[link].lease, self.wires[link].round_trips) =
                    (Lease::new(self.host_ns(link)), RoundTripTimer::new(home_ns))
            }
            Event::TakeNews(link) => self.wires[link].silence.heard(),
            Event::TakeOrder(link) => {
                let (host_ns, wire) = (self.host_ns(link), &mut self.wires[link]);
                wire.clock.observe(&stamp(wire.sent_ns.pop_front().expect("a stamp")), host_ns);
                match self.world.links[link].orders[0].1 {
                    Order::Freeze { .. } => self.carried = wire.clock.last_readings(host_ns),
                    Order::Build => wire.clock.not_before(&self.carried),
                    _ => {}
                }
            }
            Event::Move(..) => self.tally.moves += 1,
            _ => {}
        }
        self.world.apply(event);
        self.wires.resize_with(self.world.links.len(), || Wire::new(home_ns));
        for (wire, link) in self.wires.iter_mut().zip(&self.world.links) {
            wire.sent_ns.resize(link.orders.len(), home_ns);
        }
    }

    fn read_clock(&mut self, reading_ns: u64) {
        let weather = &self.weather;
        let may_be_ahead = weather.home_woke_ns.is_some_and(|woke_ns| weather.now_ns < woke_ns + CATCH_UP_NS);
        self.world.require(reading_ns <= weather.clocks_ns[HOME] || may_be_ahead, "a clock was ahead of home's");
        self.world.require(reading_ns >= self.last_reading_ns, "time ran backward");
        self.last_reading_ns = reading_ns;
    }

    /// The runner's side of the lease.
    fn keep_lease(&mut self, link: usize) {
        let (host, host_ns) = (self.world.links[link].host, self.host_ns(link));
        if self.world.links[link].session.is_none() || !self.weather.is_awake(host) {
            return;
        }
        let arrives = self.weather.reaches(HOME, host) && self.random.f64() < self.delivery;
        let wire = &mut self.wires[link];
        wire.dead_for_ns = 0;
        let answer = wire.answers.pop_front_if(|_| arrives);
        if let Some(Answer { asked_ns, token, stamped_ns }) = answer {
            wire.clock.observe(&stamp(stamped_ns), host_ns);
            wire.token = token;
            if let Some(asked_ns) = asked_ns {
                wire.clock.rein_in(asked_ns - (host_ns - asked_ns) / 8, host_ns);
                wire.lease.renewed(asked_ns);
            }
        }
        let rings = wire.runner_timer.rings(host_ns);
        wire.asks.extend(rings.then_some(Ask { asked_ns: host_ns, token: wire.token }));
        if rings || answer.is_some() {
            self.check_lease(link);
        }
    }

    /// The keeper's side. What a runner sent before it died or was paused may arrive at any time after.
    fn keep_watch(&mut self, link: usize, span_ns: u64) {
        let (state, wire, home_ns) = (&self.world.links[link], &mut self.wires[link], self.weather.clocks_ns[HOME]);
        if state.lost || !self.weather.is_awake(HOME) {
            return;
        }
        let (host, is_greeted) = (state.host, state.greeted);
        if is_greeted && (state.session.is_none() || !self.weather.is_awake(host)) {
            wire.dead_for_ns += span_ns;
            self.tally.slowest_verdict_ns = self.tally.slowest_verdict_ns.max(wire.dead_for_ns);
        }
        if self.weather.reaches(host, HOME) && self.random.f64() < self.delivery {
            let answer = |Ask { asked_ns, token }| {
                wire.silence.heard();
                let is_granted = wire.round_trips.hear(token) || self.world.has(Flaw::OldRequestGranted);
                Answer {
                    asked_ns: is_granted.then_some(asked_ns),
                    token: wire.round_trips.token(),
                    stamped_ns: home_ns,
                }
            };
            // Of the answers that are queued together, only the last leaves.
            let last = wire.asks.drain(..).map(answer).reduce(|_, later| later);
            wire.answers.extend(last);
        }
        let is_late = wire.dead_for_ns > PROMISED_NS;
        let heeds_round_trips = is_greeted && !self.world.has(Flaw::OldBytesCount);
        if wire.keeper_timer.rings(home_ns)
            && wire.silence.is_lost(home_ns) | (wire.round_trips.is_lost(home_ns) && heeds_round_trips)
        {
            if !self.weather.is_awake(host) {
                // Its bodies are paused with it, and this is the first thing that its runner does on waking.
                self.check_lease(link);
            }
            self.apply(Event::Lose(link));
        }
        self.world.require(!is_late, "a dead host was not noticed in time");
    }

    fn check_lease(&mut self, link: usize) {
        let (host_ns, wire) = (self.host_ns(link), &mut self.wires[link]);
        let lapsed = !wire.lease.holds(host_ns);
        if self.world.links[link].session.as_ref().is_some_and(|session| session.lapsed != lapsed) {
            wire.clock.set_unread(lapsed, host_ns);
            self.tally.lapses += u64::from(lapsed);
            self.apply(if lapsed { Event::Lapse(link) } else { Event::Renew(link) });
        }
    }

    /// How far the last image's readings are ahead of home's clock.
    fn lead_ns(&self) -> u64 {
        self.carried.reading_ns(CLOCK_MONOTONIC).saturating_sub(self.weather.clocks_ns[HOME])
    }

    fn host_ns(&self, link: usize) -> u64 {
        self.weather.clocks_ns[self.world.links[link].host]
    }
}
