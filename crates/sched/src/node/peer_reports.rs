//! The latest report that this node has heard from each other, and which of them to pass on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use roam_protocol::NodeId;
use roam_protocol::placement::Report;

/// A home renews its report far more often than this while it has jobs.
const DEMAND_LIFE: Duration = Duration::from_secs(30);
/// Old reports that go with each digest, so that a node which missed one gets it in the end.
const REPAIRS: usize = 6;
/// The most of a digest that goes to all but homes with waiting work. It bounds the traffic of a cluster without work.
const LESSER_BYTES: usize = 400;
/// A report without its name and demands.
const BARE_BYTES: usize = 37;

#[derive(Default)]
pub struct PeerReports {
    entries: BTreeMap<NodeId, Entry>,
    /// The short list: nodes that have jobs.
    homes: BTreeSet<NodeId>,
    /// The sum over all reports.
    cores: u64,
    repaired_up_to: Option<NodeId>,
    /// Classes of CPU on which this home's jobs cannot run. One refusal speaks for a whole class.
    misfits: BTreeSet<u32>,
}

struct Entry {
    report: Report,
    heard: Duration,
    times_told: u32,
    urgency: Urgency,
}

/// What a report says, or what the one before it said if that was more urgent: the end of a queue is news too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    WaitingWork,
    /// It has jobs, or an idle core.
    Useful,
    Other,
}

impl Urgency {
    fn of(report: &Report) -> Urgency {
        match report {
            _ if report.has_waiting_work() => Urgency::WaitingWork,
            _ if report.spare_cores > 0 || report.borrowed_cores > 0 || !report.demands.is_empty() => Urgency::Useful,
            _ => Urgency::Other,
        }
    }
}

impl PeerReports {
    /// Keeps the report if it is news.
    pub fn hear(&mut self, now: Duration, report: Report) -> bool {
        if self.get(&report.node).is_some_and(|known| known.version >= report.version) {
            return false;
        }
        let node = report.node.clone();
        let urgency = self.get(&node).map_or(Urgency::Other, Urgency::of).min(Urgency::of(&report));
        self.forget(&node);
        self.cores += u64::from(report.cores);
        if !report.demands.is_empty() {
            self.homes.insert(node.clone());
        }
        self.entries.insert(node, Entry { report, heard: now, times_told: 0, urgency });
        true
    }

    /// Keeps a node's report from being passed on as news, unless it is of waiting work.
    pub(super) fn withhold(&mut self, node: &NodeId) {
        if let Some(entry) = self.entries.get_mut(node).filter(|entry| entry.urgency != Urgency::WaitingWork) {
            entry.times_told = u32::MAX;
        }
    }

    pub fn forget(&mut self, node: &NodeId) {
        self.cores -= self.entries.remove(node).map_or(0, |entry| entry.report.cores.into());
        self.homes.remove(node);
    }

    pub fn rule_out(&mut self, cpu: u32) {
        self.misfits.retain(|old| self.entries.values().any(|entry| entry.report.cpu == *old));
        self.misfits.insert(cpu);
    }

    pub fn may_fit(&self, report: &Report) -> bool {
        !self.misfits.contains(&report.cpu)
    }

    /// All the cores that the cluster has for jobs.
    pub(super) fn cores(&self) -> u64 {
        self.cores
    }

    pub fn get(&self, node: &NodeId) -> Option<&Report> {
        self.entries.get(node).map(|entry| &entry.report)
    }

    /// Every report, with the time at which it was news.
    pub fn all(&self) -> impl ExactSizeIterator<Item = (&Report, Duration)> {
        self.entries.values().map(|entry| (&entry.report, entry.heard))
    }

    /// The recent reports of nodes that have jobs.
    pub fn homes(&self, now: Duration) -> impl Iterator<Item = &Report> {
        let entries = self.homes.iter().map(|node| &self.entries[node]);
        entries.filter(move |entry| now < entry.heard + DEMAND_LIFE).map(|entry| &entry.report)
    }

    /// The reports most worth telling someone, up to `room_bytes` of them: those of homes with waiting work first.
    pub fn digest(&mut self, mut room_bytes: usize) -> Vec<Report> {
        // A rumour has reached nearly everyone once each hearer has told about twice the logarithm of their number.
        let enough = 2 * (self.entries.len() + 2).ilog2();
        let mut news: Vec<&mut Entry> = self.entries.values_mut().filter(|entry| entry.times_told < enough).collect();
        let rank = |entry: &&mut Entry| (entry.urgency, entry.times_told, std::cmp::Reverse(entry.heard));
        let most = room_bytes / BARE_BYTES;
        if news.len() > most {
            news.select_nth_unstable_by_key(most, rank);
            news.truncate(most);
        }
        news.sort_by_key(rank);

        let mut digest = Vec::new();
        let mut lesser_bytes = LESSER_BYTES;
        let mut add = |entry: &Entry| {
            let (bytes, is_lesser) = (most_bytes(&entry.report), entry.urgency != Urgency::WaitingWork);
            if bytes > room_bytes || (is_lesser && bytes > lesser_bytes) {
                return false;
            }
            (room_bytes, lesser_bytes) = (room_bytes - bytes, lesser_bytes - if is_lesser { bytes } else { 0 });
            digest.push(entry.report.clone());
            true
        };
        for entry in news {
            if !add(entry) {
                break;
            }
            entry.times_told += 1;
        }
        let start = self.repaired_up_to.take().map_or(Bound::Unbounded, Bound::Excluded);
        for (node, entry) in self.entries.range((start, Bound::Unbounded)).take(REPAIRS) {
            if entry.times_told >= enough {
                add(entry);
            }
            self.repaired_up_to = Some(node.clone());
        }
        digest
    }
}

/// An upper bound on the encoded size, for a machine with fewer than 16,384 cores, guests or gigabytes.
fn most_bytes(report: &Report) -> usize {
    report.node.0.len() + BARE_BYTES + 19 * report.demands.len()
}
