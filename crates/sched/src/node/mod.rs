//! A daemon's part in placement. It keeps the node's grants and its report, and tells the node's own jobs where to ask.
//!
//! Gossip alone would take seconds to bring an idle core and a waiting job together. So a node with cores to give sends
//! its report straight to a home that wants some, and homes that compete send theirs straight to each other.

mod capacity;
mod debts;
mod jobs;
mod ledger;
mod peer_reports;
mod shares;
mod unused;

use std::collections::BTreeSet;
use std::time::Duration;

pub use capacity::Limits;
use jobs::Jobs;
pub use ledger::{Ledger, Part};
pub use peer_reports::PeerReports;
use roam_protocol::placement::{Claim, Demand, Need, Outlook, Report};
use roam_protocol::{JobKey, NodeId};
use shares::Shares;

use crate::{RENEWAL, TICK};

/// While nobody takes a core, the pause between invitations doubles from the first of these to the second.
const INVITATION_PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(4));
/// Shares cost more to work out the more homes there are. This keeps them to a fixed part of the daemon's time.
const SHARES_PAUSE_PER_HOME: Duration = Duration::from_millis(3);
/// How many other homes hear of a change in this one's demands at each tick.
const RIVALS_PER_TICK: usize = 8;

/// What the daemon must do.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Send this node's report straight to another.
    Tell(NodeId),
    /// Tell a job, by way of its home, to repeat its claim on this node, since the answer has changed.
    Prompt(JobKey, NodeId),
    /// Pass this to the keeper of one of this node's jobs.
    Advise(JobKey, Outlook),
    /// Make an empty claim on a node for a job that has ended.
    Release(JobKey, NodeId),
}

pub struct Node {
    pub ledger: Ledger,
    pub peer_reports: PeerReports,
    jobs: Jobs,
    shares: Shares,
    shares_due: Duration,
    random: fastrand::Rng,
    report: Report,
    reported: Duration,
    steps: Vec<Step>,
    next_invitation: Duration,
    invitation_pause: Duration,
    /// The homes that have been told of the present demands.
    rivals_told: BTreeSet<NodeId>,
    /// The jobs that have been prompted since the last tick.
    prompted: BTreeSet<JobKey>,
}

impl Node {
    /// `cpu` stands for the node's class of CPU. `generation` is higher than that of any earlier daemon of the node, by
    /// a thousand for each second that it ran.
    pub fn new(node: NodeId, limits: Limits, cpu: u32, generation: u64, seed: u64) -> Node {
        let (ledger, mut random) =
            (Ledger::new(node.clone(), limits, generation << 10), fastrand::Rng::with_seed(seed));
        Node {
            jobs: Jobs::new(node.clone(), random.u64(..)),
            report: describe(&ledger, node, generation << 4, cpu),
            ledger,
            peer_reports: PeerReports::default(),
            shares: Shares::default(),
            shares_due: Duration::ZERO,
            random,
            reported: Duration::ZERO,
            steps: Vec::new(),
            next_invitation: Duration::ZERO,
            invitation_pause: INVITATION_PAUSES.0,
            rivals_told: BTreeSet::new(),
            prompted: BTreeSet::new(),
        }
    }

    /// How long until the next [`Node::tick`].
    pub fn tick_period(&self) -> Duration {
        let guests_run = self.ledger.guest_jobs().next().is_some() && !self.ledger.owner_needs_every_core();
        if guests_run || !self.jobs.is_empty() { TICK } else { 5 * TICK }
    }

    /// `own_load`: the cores used in the last `interval` by everything but guests and roam's work for them.
    pub fn tick(&mut self, now: Duration, interval: Duration, own_load: f32) {
        self.ledger.tick(now, interval, own_load, self.jobs.take_workers_cpu());
        self.jobs.count_debts(interval, &self.shares);
        self.prompted.clear();
        self.report(now);
        self.tell_rivals(now);
    }

    /// What is to be done after all that has been passed in.
    pub fn poll(&mut self, now: Duration) -> Vec<Step> {
        let unprompted = self.ledger.misinformed().filter(|(key, _)| self.prompted.insert(*key));
        self.steps.extend(unprompted.map(|(key, home)| Step::Prompt(key, home.clone())));
        let has_cores = self.report(now).spare_cores > 0 || self.report.borrowed_cores > 0;
        let invites = has_cores && now >= self.next_invitation;
        if (invites || !self.jobs.is_empty()) && now >= self.shares_due {
            self.shares = Shares::of(self.peer_reports.homes(now), self.peer_reports.cores());
            self.shares_due = now + SHARES_PAUSE_PER_HOME * self.shares.len().saturating_sub(1) as u32;
        }
        if invites {
            self.invite(now);
        }
        if !self.jobs.is_empty() {
            self.jobs.advise(now, &self.peer_reports, &self.shares, &mut self.steps);
        }
        std::mem::take(&mut self.steps)
    }

    /// The node as it is now.
    pub fn report(&mut self, now: Duration) -> &Report {
        let Report { ref node, version, cpu, spare_cores, borrowed_cores, .. } = self.report;
        let mut report = Report { demands: self.jobs.demands(), ..describe(&self.ledger, node.clone(), version, cpu) };
        if (report.spare_cores, report.borrowed_cores) != (spare_cores, borrowed_cores) {
            (self.next_invitation, self.invitation_pause) = (now, INVITATION_PAUSES.0);
        }
        // The work left changes all the time, and can go by gossip.
        let urgent = |demand: &Demand| (demand.user, demand.cores, demand.waiting, demand.work.is_all, demand.repays);
        if !report.demands.iter().map(urgent).eq(self.report.demands.iter().map(urgent)) {
            self.rivals_told.clear();
        }
        // A report with demands is renewed even if nothing changes, to show that its home lives.
        let is_due = !report.demands.is_empty() && now >= self.reported + 3 * RENEWAL;
        if report != self.report || is_due || self.peer_reports.get(&report.node).is_none() {
            report.version = version.saturating_add(1);
            self.peer_reports.hear(now, report.clone());
            (self.report, self.reported) = (report, now);
        }
        &self.report
    }

    /// Others hold a report of an earlier daemon of this node with this version, and would ignore any below it.
    pub fn outrank(&mut self, version: u64) {
        if version > self.report.version {
            self.report.version = version.saturating_add(1);
        }
    }

    pub fn hear(&mut self, now: Duration, report: Report) {
        if report.has_waiting_work() && !self.peer_reports.get(&report.node).is_some_and(Report::has_waiting_work) {
            self.next_invitation = self.next_invitation.min(now + INVITATION_PAUSES.0);
        }
        if report.node != self.report.node {
            self.peer_reports.hear(now, report);
        }
    }

    /// Takes the report that came with the news that a node is up. Everyone gets it that way, so it is not passed on.
    pub fn meet(&mut self, now: Duration, report: Report) {
        let node = report.node.clone();
        self.hear(now, report);
        self.peer_reports.withhold(&node);
    }

    /// The job, whose need is known, is to hear of no other hosts.
    pub fn restrict(&mut self, key: JobKey, hosts: &BTreeSet<NodeId>) {
        self.jobs.restrict(key, hosts);
    }

    pub fn set_need(&mut self, key: JobKey, user: &str, need: Need) {
        self.jobs.set_need(key, user, need);
    }

    /// One of this node's jobs is making a claim on a node.
    pub fn claiming(&mut self, key: JobKey, node: &NodeId, claim: Claim) {
        self.jobs.set_claiming(key, node, claim != Claim::default());
    }

    /// The cores that this home's jobs use, and their processes that lack one. A report has only the largest users', roughly.
    pub fn cores_and_waiting(&self) -> (u32, u32) {
        self.jobs.cores_and_waiting()
    }

    pub fn end_job(&mut self, key: JobKey) {
        self.steps.extend(self.jobs.remove(key).into_iter().map(|node| Step::Release(key, node)));
    }

    /// A job could not reach `host`.
    pub fn avoid(&mut self, now: Duration, host: &NodeId) {
        self.jobs.avoid(now, host);
    }

    /// A job lost processes with `host`.
    pub fn lost(&mut self, now: Duration, host: &NodeId) {
        self.jobs.lost(now, host);
    }

    /// Chooses a home by lot, since every host has the same old news of which is poorest.
    fn invite(&mut self, now: Duration) {
        let has_spare = self.report.spare_cores > 0;
        let waiting_homes = self
            .shares
            .waiting_homes()
            .filter(|(home, lack)| **home != self.report.node && (has_spare || *lack >= 1.0));
        let tickets = waiting_homes.map(|(home, lack)| (home, lack + 0.05));
        let mut lot = self.random.f32() * tickets.clone().map(|(_, tickets)| tickets).sum::<f32>();
        let winner = tickets.into_iter().find(|(_, tickets)| {
            lot -= tickets;
            lot <= 0.0
        });
        self.next_invitation = now + self.invitation_pause;
        if let Some((home, _)) = winner {
            self.invitation_pause = (self.invitation_pause * 2).min(INVITATION_PAUSES.1);
            self.steps.push(Step::Tell(home.clone()));
        }
    }

    fn tell_rivals(&mut self, now: Duration) {
        if self.jobs.is_empty() {
            return;
        }
        let is_untold = |node: &&NodeId| **node != self.report.node && !self.rivals_told.contains(*node);
        let competes = |other: &&Report| other.has_waiting_work() || self.report.has_waiting_work();
        let rivals =
            self.peer_reports.homes(now).filter(competes).map(|report| &report.node).filter(is_untold).cloned();
        for rival in self.random.choose_multiple(rivals, RIVALS_PER_TICK) {
            self.rivals_told.insert(rival.clone());
            self.steps.push(Step::Tell(rival));
        }
    }
}

/// Rounded, so that a quiet node has no news.
fn describe(ledger: &Ledger, node: NodeId, version: u64, cpu: u32) -> Report {
    Report {
        node,
        version,
        state: ledger.state(),
        slots: ledger.limits().guest_slots(),
        cores: ledger.cores(),
        cpu,
        load: (ledger.load() * 4.0).round() / 4.0,
        guests: ledger.guest_count(),
        spare_cores: ledger.spare_cores(),
        borrowed_cores: ledger.borrowed_cores(),
        free_memory_bytes: coarse(ledger.free_memory_bytes()),
        most_memory_bytes: coarse(ledger.most_memory_bytes()),
        demands: Vec::new(),
    }
}

fn coarse(number: u64) -> u64 {
    leading_bits(number, 6)
}

/// Rounds down to so many significant bits.
fn leading_bits(number: u64, bits: u32) -> u64 {
    let shift = number.max(1).ilog2().saturating_sub(bits - 1);
    number >> shift << shift
}
