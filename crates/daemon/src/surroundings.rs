//! What the daemon knows that explains a job's fortunes: how busy this node is, who has the cluster's cores, and whether
//! this node is cut off. Nothing is measured until somebody asks.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::read_to_string;
use std::time::Duration;

use roam_protocol::limits::{HomeLoad, Surroundings};
use roam_protocol::listing::NodeState;
use roam_protocol::local::KeeperSpec;
use roam_protocol::placement::Report;
use roam_protocol::rejoin::{Contact, Isolation};

use crate::Daemon;

/// Rates are measured over at least the first of these, and for a command over at most the second.
const SPAN: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(6));

#[derive(Default)]
pub struct Gauge {
    last: RefCell<Option<(Counters, HomeLoad)>>,
    isolation: RefCell<Isolation>,
}

struct Counters {
    at: Duration,
    cpu: Duration,
    /// The bytes that each interface has sent and received.
    interfaces: HashMap<String, [u64; 2]>,
}

impl Daemon {
    pub fn note_gossip(&self) {
        self.gauge.isolation.borrow_mut().hear(self.now(), self.gossip.members.borrow().up().nth(1).is_some());
    }

    pub fn contact(&self) -> Contact {
        self.gauge.isolation.borrow().contact(self.now())
    }

    pub async fn surroundings(&self, job: &KeeperSpec) -> Surroundings {
        self.watch_home().await;
        self.nodes_with_cpus().await;
        let others_cores = self.keepers.borrow().cores_of_others(job.key);
        let mut around = Surroundings { home: self.home_load(), others_cores, ..Surroundings::default() };
        let (placer, shown) = (self.placing.node.borrow(), self.spec.shown.class());
        let fits = |report: &Report| {
            let is_unfit = |class| shown.fits(&class).is_err();
            placer.peer_reports.may_fit(report) && !self.cpus.class(report.cpu).is_some_and(is_unfit)
        };
        for (report, _) in placer.peer_reports.all().filter(|(report, _)| report.node != *self.node()) {
            let add = |sum: &mut u32, cores: u32| *sum = sum.saturating_add(cores);
            report.demands.iter().for_each(|demand| add(&mut around.others_cores, demand.cores));
            if report.state != NodeState::Up {
                continue;
            } else if job.may_use(&report.node) && fits(report) {
                add(&mut around.idle_cores, report.spare_cores);
                add(&mut around.granted_cores, report.cores.saturating_sub(report.spare_cores));
            } else {
                add(&mut around.barred_cores, report.spare_cores);
            }
        }
        around
    }

    /// Since the last time that anybody asked.
    fn home_load(&self) -> HomeLoad {
        let (at, mut last) = (self.now(), self.gauge.last.borrow_mut());
        if let Some((_, load)) = last.as_ref().filter(|(then, _)| at < then.at + SPAN.0) {
            return *load;
        }
        let machine = self.placing.machine.borrow();
        let now = Counters { at, cpu: machine.cpu_time(), interfaces: interfaces() };
        let load = last.as_ref().map(|(then, _)| now.since(then, machine.limits.slots)).unwrap_or_default();
        last.insert((now, load)).1
    }

    pub async fn fresh_home_load(&self) -> HomeLoad {
        if self.gauge.last.borrow().as_ref().is_none_or(|(then, _)| self.now() > then.at + SPAN.1) {
            self.watch_home().await;
        }
        self.home_load()
    }

    /// The next load will be of this moment alone.
    async fn watch_home(&self) {
        self.home_load();
        tokio::time::sleep(SPAN.0).await;
    }
}

impl Counters {
    fn since(&self, then: &Counters, slots: u32) -> HomeLoad {
        let seconds = (self.at - then.at).as_secs_f64();
        let rates = self.interfaces.iter().filter_map(|(name, now)| {
            let before = then.interfaces.get(name)?;
            Some(([0, 1].map(|way| (now[way].saturating_sub(before[way]) as f64 / seconds) as u64), name))
        });
        let busiest = rates.max_by_key(|([sent, received], _)| sent + received);
        let speed = busiest.and_then(|(_, name)| read_to_string(format!("/sys/class/net/{name}/speed")).ok());
        let megabits = speed.and_then(|text| text.trim().parse::<u64>().ok()).filter(|megabits| *megabits > 0);
        let [sent_bytes_per_second, received_bytes_per_second] = busiest.map_or([0; 2], |(rates, _)| rates);
        HomeLoad {
            cpu: (self.cpu.saturating_sub(then.cpu).as_secs_f64() / seconds / f64::from(slots.max(1))).min(1.0),
            sent_bytes_per_second,
            received_bytes_per_second,
            link_bytes_per_second: megabits.map(|megabits| megabits * 125_000),
        }
    }
}

fn interfaces() -> HashMap<String, [u64; 2]> {
    let parse = |line: &str| {
        let (name, counts) = line.split_once(':').filter(|(name, _)| name.trim() != "lo")?;
        let count = |column| counts.split_whitespace().nth(column)?.parse().ok();
        Some((name.trim().to_owned(), [count(8)?, count(0)?]))
    };
    read_to_string("/proc/net/dev").unwrap_or_default().lines().filter_map(parse).collect()
}
