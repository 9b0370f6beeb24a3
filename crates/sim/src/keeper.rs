//! The thin layer between the model and a job's [`Scheduler`]: the only file that drives it, as `home/src/placement` does.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use roam_protocol::Pid;
use roam_protocol::local::{Advice, Destination};
use roam_sched::job::{Arrival, Order, Sample, Scheduler};

use crate::daemons::{index_of, name_of};
use crate::model::{Counters, Event, Job, LAUNCHER};
use crate::{Launch, World};

/// How often runners report on their bodies.
const REPORT_PERIOD: Duration = Duration::from_millis(250);

pub(crate) struct Keeper {
    scheduler: Scheduler,
    user: String,
    /// The scheduler has been told something since it was last polled.
    has_news: bool,
    next_tick: Duration,
    is_tick: bool,
    next_report: Duration,
    /// Why each process that is moving does so, or is waiting for leave to come home.
    moves: BTreeMap<Pid, Arrival>,
    /// The daemon has been told of the job's end.
    has_ended: bool,
}

impl Keeper {
    pub fn new(world: &World, home: usize, user: &str) -> Keeper {
        let (now, node) = (world.now, &world.nodes[home]);
        let home_bytes = node.placer.ledger.free_home_bytes();
        let mut scheduler = Scheduler::new(now, LAUNCHER, world.cluster.mode, node.hardware.cores, home_bytes);
        scheduler.exec(now, LAUNCHER, None, "sh", Duration::ZERO);
        let (user, moves) = (user.to_owned(), BTreeMap::new());
        Keeper { scheduler, user, has_news: true, next_tick: now, is_tick: true, next_report: now, moves, has_ended: false }
    }

    pub fn advise(&mut self, now: Duration, advice: Advice) {
        self.has_news = true;
        match advice {
            Advice::Outlook(outlook) => self.scheduler.advised(outlook),
            Advice::Prompt(place) => self.scheduler.prompted(place),
            Advice::Answer { place, grant, .. } => self.scheduler.answered(now, place, grant),
        }
    }

    /// Where the scheduler's picture of the job is wrong.
    pub fn disagreement(&self, job: &Job) -> Option<String> {
        job.processes.iter().find_map(|(&pid, process)| match () {
            () if process.held && !self.scheduler.is_held(pid) => {
                Some(format!("{pid} is held, but not by its scheduler"))
            }
            () if self.scheduler.is_to_move(pid) && !self.moves.contains_key(&pid) => {
                Some(format!("{pid} is thought to be moving, but has no order"))
            }
            () => None,
        })
    }

    fn sample(&mut self, now: Duration, job: &Job, pid: Pid) {
        let Some(counters) = job.counters(now, pid) else { return };
        let Counters { resident_bytes, library_bytes, disk_bytes, runnable, reads, is_paused, .. } = counters;
        let is_home = job.processes.get(&pid).is_none_or(|process| process.node == job.home);
        let sample = Sample {
            at: now,
            cpu: Duration::from_secs_f64(counters.cpu),
            system: Duration::from_secs_f64(counters.system),
            served: Duration::from_secs_f64(counters.served),
            waited: Duration::from_secs_f64(counters.waited),
            queued: Duration::from_secs_f64(counters.queued.max(0.0)),
            faults: counters.touched_bytes / 4096,
            untouched_bytes: is_home.then_some(counters.untouched_bytes),
            io_calls: counters.calls,
            io_bytes: counters.read_bytes,
            resident_bytes,
            library_bytes,
            disk_bytes,
            runnable,
            reads,
            is_paused,
            ..Sample::default()
        };
        self.scheduler.sampled(pid, sample);
        self.has_news = true;
    }

    /// If it may not come at once, the scheduler orders it home when there is room.
    fn recall(&mut self, now: Duration, pid: Pid) {
        if !self.moves.contains_key(&pid) && self.scheduler.needs_home(now, pid, 0) {
            self.moves.insert(pid, Arrival::Recalled);
        }
    }
}

fn place_of(job: &Job, node: usize) -> Destination {
    if node == job.home { Destination::Home } else { Destination::Node(name_of(node)) }
}

impl World {
    /// What `roam why` would say of a job's youngest process.
    pub fn why_youngest_waits(&self, job: usize) -> Option<String> {
        self.keepers[job].scheduler.why_waiting(self.now, *self.jobs[job].processes.last_key_value()?.0)
    }

    pub(crate) fn tick_keeper(&mut self, index: usize) {
        if self.jobs[index].ended.is_some() {
            if !std::mem::replace(&mut self.keepers[index].has_ended, true) {
                self.nodes[self.jobs[index].home].with_news().end_job(self.jobs[index].key);
            }
            return;
        }
        std::mem::take(&mut self.jobs[index].events).into_iter().for_each(|(pid, event)| self.hear(index, pid, event));
        let (now, job, keeper) = (self.now, &self.jobs[index], &mut self.keepers[index]);
        if now >= keeper.next_tick {
            keeper.scheduler.to_sample(now).into_iter().for_each(|pid| keeper.sample(now, job, pid));
            keeper.scheduler.sampled_keeper(now, Duration::from_secs_f64(job.keeper_cpu));
            (keeper.next_tick, keeper.has_news, keeper.is_tick) = (now + keeper.scheduler.tick_period(), true, true);
        }
        if now >= keeper.next_report {
            for (&pid, process) in job.processes.iter().filter(|(_, process)| process.node != job.home) {
                keeper.sample(now, job, pid);
                if process.needs_home && process.lost_at.is_none() {
                    keeper.recall(now, pid);
                }
            }
            keeper.next_report = now + REPORT_PERIOD;
        }
    }

    fn hear(&mut self, index: usize, pid: Pid, event: Event) {
        let (now, job, keeper) = (self.now, &mut self.jobs[index], &mut self.keepers[index]);
        if matches!(event, Event::Allocates(_) | Event::Fills(_)) {
            keeper.sample(now, job, pid);
        }
        let scheduler = &mut keeper.scheduler;
        match event {
            Event::Born if job.workload.launch == Launch::Exec => {
                scheduler.exec(now, pid, Some(LAUNCHER), "program", Duration::ZERO)
            }
            Event::Born => scheduler.born(now, pid, Some(LAUNCHER), Destination::Home),
            Event::Allocates(bytes) => scheduler.allocates(now, pid, bytes),
            Event::Fills(bytes) => scheduler.fills(now, pid, bytes),
            Event::NeedsHome => keeper.recall(now, pid),
            Event::Signalled => scheduler.woken(pid),
            Event::Arrived(node) => {
                let arrival = keeper.moves.remove(&pid).expect("every move has a reason");
                scheduler.moved(now, pid, place_of(job, node), arrival);
            }
            Event::MoveFailed(node) | Event::Unreachable(node) => {
                if matches!(event, Event::Unreachable(_)) {
                    self.nodes[job.home].with_news().avoid(now, &name_of(node));
                    scheduler.unreachable(now, pid, place_of(job, node));
                } else if node != job.home {
                    scheduler.failed_on(now, pid, name_of(node));
                }
                scheduler.move_failed(now, pid);
                keeper.moves.remove(&pid);
            }
            Event::Lost(host) => {
                self.nodes[job.home].with_news().lost(now, &name_of(host));
                scheduler.lost_child(now, LAUNCHER);
            }
            Event::Ended(cpu) => {
                scheduler.ended(now, pid, Duration::from_secs_f64(cpu));
                keeper.moves.remove(&pid);
            }
        }
        job.set_held(pid, keeper.scheduler.is_held(pid));
        keeper.has_news = true;
    }

    pub(crate) fn poll_keeper(&mut self, index: usize) {
        if self.jobs[index].ended.is_some() {
            return;
        }
        self.begin_returns(index);
        let keeper = &mut self.keepers[index];
        if std::mem::take(&mut keeper.has_news) {
            let is_review = std::mem::take(&mut keeper.is_tick) || keeper.scheduler.is_review_due(self.now);
            let began = Instant::now();
            let (orders, (count, time)) = match is_review {
                true => (keeper.scheduler.poll(self.now), &mut self.counts.reviews),
                false => (keeper.scheduler.top_up(self.now), &mut self.counts.top_ups),
            };
            (*count, *time) = (*count + 1, *time + began.elapsed());
            keeper.next_tick = keeper.next_tick.min(self.now + keeper.scheduler.tick_period());
            orders.into_iter().for_each(|order| self.obey(index, order));
        }
    }

    /// No process sets out for home until its room there is confirmed.
    fn begin_returns(&mut self, index: usize) {
        let waits = |pid: &Pid| self.jobs[index].processes.get(pid).is_some_and(|process| process.moving.is_none());
        for pid in self.keepers[index].moves.keys().copied().filter(waits).collect::<Vec<_>>() {
            let keeper = &mut self.keepers[index];
            keeper.has_news = true;
            match keeper.scheduler.may_return(self.now, pid) {
                Some(true) => self.begin_move(index, pid, self.jobs[index].home),
                Some(false) => {
                    keeper.scheduler.move_failed(self.now, pid);
                    keeper.moves.remove(&pid);
                    self.jobs[index].set_held(pid, keeper.scheduler.is_held(pid));
                }
                None => {}
            }
        }
    }

    fn obey(&mut self, index: usize, order: Order) {
        let (job, keeper) = (&mut self.jobs[index], &mut self.keepers[index]);
        let (home, key) = (job.home, job.key);
        match order {
            Order::Hold(pid) | Order::Release(pid) => job.set_held(pid, keeper.scheduler.is_held(pid)),
            Order::Announce(..) | Order::CannotFit => {}
            // The order has crossed a recall, whose end makes it stale.
            Order::Move(pid, ..) if keeper.moves.get(&pid) == Some(&Arrival::Recalled) => {}
            Order::Move(pid, place, _) => {
                keeper.moves.insert(pid, Arrival::Ordered);
                if let Destination::Node(host) = place {
                    self.begin_move(index, pid, index_of(&host));
                }
            }
            Order::Claim(Destination::Home, claim) => self.claim(home, key, &name_of(home), claim),
            Order::Claim(Destination::Node(host), claim) => self.claim(home, key, &host, claim),
            Order::Tell(need) => self.nodes[home].with_news().set_need(key, &keeper.user, need),
        }
    }
}
