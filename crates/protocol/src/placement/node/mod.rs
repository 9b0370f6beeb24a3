//! A daemon's part in placement. As a host it grants room and invites homes to use it; as a home it seeks room for
//! its jobs. This file joins the two, and keeps the node's own report.

mod board;
mod guest;
mod home;
mod ledger;
mod owner;
mod seeking;
mod shares;

use std::collections::BTreeSet;
use std::time::Duration;

pub use board::Board;
pub use guest::GuestSample;
use home::Home;
pub use ledger::{Ledger, Limits, NodeSample};
use seeking::Seeker;
use shares::Shares;

use super::{Allowance, Ask, Claim, Demand, Need, Refusal, Report, Room};
use crate::{JobKey, NodeId, Pid};

const BUSY_TICK: Duration = Duration::from_millis(100);
const IDLE_TICK: Duration = Duration::from_millis(500);
/// A report with demands is renewed this often even if nothing changes, to show that its home lives.
const RENEWAL: Duration = Duration::from_secs(5);
/// While nobody takes an idle core, the pause between invitations doubles from the first to the second.
const INVITATION_PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(4));
const SHARES_PAUSE_PER_HOME: Duration = Duration::from_millis(3);
/// How many other homes hear of a change in this one's demands at each tick.
const RIVALS_PER_TICK: usize = 4;

/// What the daemon must do.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Ask a host, and pass the outcome to [`Placer::answered`].
    Ask { host: NodeId, ask: Ask },
    /// Send this node's report straight to another. To a home, a report of an idle core is an invitation.
    Tell(NodeId),
    /// Pass this on to the job's keeper, by way of its home.
    Allow { home: NodeId, key: JobKey, allowance: Allowance },
    /// Tell the keeper of a job of this home.
    Room { key: JobKey, room: Room },
}

pub struct Placer {
    pub ledger: Ledger,
    pub board: Board,
    home: Home,
    seeker: Seeker,
    shares: Shares,
    shares_due: Duration,
    random: fastrand::Rng,
    report: Report,
    reported: Duration,
    steps: Vec<Step>,
    /// The job whose guest left last.
    vacated: Option<(NodeId, JobKey)>,
    next_invitation: Duration,
    invitation_pause: Duration,
    /// The homes that have been told of the present demands.
    rivals_told: BTreeSet<NodeId>,
}

impl Placer {
    /// `generation` is higher than that of any earlier daemon of the node, by a thousand for each second that it ran.
    pub fn new(node: NodeId, limits: Limits, generation: u64, seed: u64) -> Placer {
        let (ledger, mut random) = (Ledger::new(limits, generation << 10), fastrand::Rng::with_seed(seed));
        Placer {
            home: Home::new(limits),
            seeker: Seeker::new(node.clone(), random.u64(..)),
            report: describe(&ledger, node, generation << 4, Vec::new()),
            ledger,
            board: Board::default(),
            shares: Shares::default(),
            shares_due: Duration::ZERO,
            random,
            reported: Duration::ZERO,
            steps: Vec::new(),
            vacated: None,
            next_invitation: Duration::ZERO,
            invitation_pause: INVITATION_PAUSES.0,
            rivals_told: BTreeSet::new(),
        }
    }

    /// Before the first report: what stands for this node's class of CPU.
    pub fn set_cpu(&mut self, tag: u32) {
        self.report.cpu = tag;
    }

    /// How long until the next [`Placer::tick`].
    pub fn tick_period(&self) -> Duration {
        let guests_run = self.ledger.tenants().next().is_some() && !self.ledger.owner_needs_every_core();
        if guests_run || !self.home.is_empty() { BUSY_TICK } else { IDLE_TICK }
    }

    /// Takes new measurements. Those of guests go to the ledger first.
    pub fn tick(&mut self, now: Duration, sample: NodeSample) {
        let spare_before = self.ledger.spare_cores();
        // CPU time says too little on a machine that shares its cores with others, but the jobs know what they would use.
        let own_load = sample.own_load.max(self.home.load().min(self.ledger.limits().slots) as f32);
        self.ledger.observe(now, NodeSample { own_load, ..sample }, !self.home.is_empty());
        self.home.observe(sample);
        self.consider_overlap(now);
        if self.ledger.spare_cores() > spare_before {
            self.invite_soon(now);
        }
        self.report(now);
        // Most hosts have no use for the shares most of the time.
        if !self.ledger.allowances(&self.shares).is_empty() {
            self.refresh_shares(now);
        }
        let allowances = self.ledger.allowances(&self.shares).into_iter();
        self.steps.extend(allowances.map(|(home, key, allowance)| Step::Allow { home, key, allowance }));
        if !self.home.is_empty() {
            self.tell_rivals(now);
        }
    }

    /// What is to be done after all that has been passed in.
    pub fn poll(&mut self, now: Duration) -> Vec<Step> {
        let invite = now >= self.next_invitation && self.ledger.spare_cores() > 0 && !self.home.is_waiting();
        if invite || !self.home.is_empty() {
            self.report(now);
            self.refresh_shares(now);
        }
        if invite {
            self.invite(now);
        }
        self.seeker.seek(now, &mut self.home, &self.board, &self.shares, &mut self.steps);
        self.home.divide(&mut self.steps);
        std::mem::take(&mut self.steps)
    }

    /// Others hold a report of an earlier daemon of this node with this version, and would ignore any below it.
    pub fn outrank(&mut self, version: u64) {
        if version > self.report.version {
            self.report.version = version.saturating_add(1);
        }
    }

    /// The node as it is now.
    pub fn report(&mut self, now: Duration) -> &Report {
        let mut report = describe(&self.ledger, self.report.node.clone(), self.report.version, self.home.demands());
        report.cpu = self.report.cpu;
        if self.home.is_waiting() {
            report.spare_cores = 0;
        }
        let renew = !report.demands.is_empty() && now >= self.reported + RENEWAL;
        if report != self.report || renew || self.board.get(&report.node).is_none() {
            if report.demands != self.report.demands {
                self.rivals_told.clear();
            }
            report.version = report.version.saturating_add(1);
            self.board.hear(now, report.clone());
            (self.report, self.reported) = (report, now);
        }
        &self.report
    }

    pub fn hear(&mut self, now: Duration, report: Report) {
        if report.is_hungry() && !self.board.get(&report.node).is_some_and(Report::is_hungry) {
            self.next_invitation = self.next_invitation.min(now + INVITATION_PAUSES.0);
        }
        if report.node != self.report.node {
            self.board.hear(now, report);
        }
    }

    /// Takes the report that came with the news that a node is up. Everyone gets it that way, so it is not passed on.
    pub fn meet(&mut self, now: Duration, report: Report) {
        let node = report.node.clone();
        self.hear(now, report);
        self.board.hush(&node);
    }

    /// Answers a home that asks for room here.
    pub fn reserve(&mut self, now: Duration, home: &NodeId, ask: Ask) -> Result<u64, Refusal> {
        if ask.claim == Claim::Share {
            self.shares = self.board.shares(now);
        }
        self.consider_overlap(now);
        let reservation = self.ledger.reserve(now, home, ask, &self.shares)?;
        (self.next_invitation, self.invitation_pause) = (now + INVITATION_PAUSES.0, INVITATION_PAUSES.0);
        Ok(reservation)
    }

    /// All the guests that a job has here now.
    pub fn set_guests(&mut self, now: Duration, key: JobKey, home: &NodeId, pids: impl Iterator<Item = Pid>) {
        let before = self.ledger.guest_count();
        self.ledger.set_guests(key, home, pids);
        if self.ledger.guest_count() < before {
            self.vacated = Some((home.clone(), key));
            self.invite_soon(now);
        }
    }

    /// What a job of this home needs. `job` orders the home's jobs by age.
    pub fn set_need(&mut self, key: JobKey, job: u64, user: &str, need: Need) {
        self.home.set_need(key, job, Demand::user_of(user), need);
    }

    pub fn end_job(&mut self, key: JobKey) {
        self.home.end_job(key);
    }

    /// What a job that starts now can count on.
    pub fn first_room(&self) -> Room {
        self.home.first_room()
    }

    /// The outcome of a [`Step::Ask`], after the report that came with it has been heard. If the host granted room, the
    /// daemon must offer it to the job.
    pub fn answered(&mut self, now: Duration, host: &NodeId, ask: Ask, outcome: Result<(), &Refusal>) {
        self.seeker.answered(now, &mut self.home, host, ask, outcome);
    }

    /// A job had no use for room on `host`.
    pub fn returned(&mut self, now: Duration, host: &NodeId) {
        self.seeker.rest(now, host);
    }

    /// A job could not use `host` at all.
    pub fn avoid(&mut self, now: Duration, host: &NodeId) {
        self.seeker.avoid(now, host);
    }

    /// A job lost processes with `host`.
    pub fn lost(&mut self, now: Duration, host: &NodeId) {
        self.seeker.lost(now, host);
    }

    /// A brisk job's next process starts beside the last, so that no core waits for it. Other jobs would never see an
    /// idle core then, so it is only for a job that has the cluster to itself.
    fn consider_overlap(&mut self, now: Duration) {
        let is_brisk = |(key, home): (JobKey, &NodeId)| {
            let demands = self.board.get(home).map_or(&[][..], |report| &report.demands);
            demands.iter().any(|demand| demand.job == Demand::job_of(key) && demand.brisk)
        };
        let hungry = || self.board.homes(now).flat_map(|report| &report.demands).filter(|demand| demand.waiting > 0);
        let is_overlapping = self.ledger.tenants().any(is_brisk) && hungry().nth(1).is_none();
        self.ledger.set_overlapping(is_overlapping);
    }

    fn refresh_shares(&mut self, now: Duration) {
        if now >= self.shares_due {
            self.shares = self.board.shares(now);
            // Their cost grows with the number of homes, and so does the pause, which keeps it a fixed part of the time.
            self.shares_due = now + SHARES_PAUSE_PER_HOME * self.shares.home_count().saturating_sub(1) as u32;
        }
    }

    fn invite_soon(&mut self, now: Duration) {
        (self.next_invitation, self.invitation_pause) = (now, INVITATION_PAUSES.0);
    }

    /// Offers an idle core to the job that had it, unless that would be unfair, and otherwise to one that lacks its share.
    fn invite(&mut self, now: Duration) {
        let hungry: Vec<_> = self.shares.hungry().filter(|(home, ..)| **home != self.report.node).collect();
        let keeps_it = |(home, key): &(NodeId, JobKey)| {
            let share = self.shares.of_job(home, *key);
            !hungry.iter().any(|(_, _, other)| share.should_yield_to(*other))
        };
        let chosen = self.vacated.take().filter(keeps_it).map(|(home, _)| home).or_else(|| {
            // By lot, since every host has the same old news of who is poorest.
            let weights = hungry.iter().map(|(_, _, share)| (-share.excess()).max(0.0) + 0.05);
            let mut lot = self.random.f32() * weights.clone().sum::<f32>();
            let winner = hungry.iter().zip(weights).find(|(_, weight)| {
                lot -= weight;
                lot <= 0.0
            });
            winner.map(|((home, ..), _)| (*home).clone())
        });
        self.next_invitation = now + self.invitation_pause;
        if let Some(home) = chosen {
            self.invitation_pause = (self.invitation_pause * 2).min(INVITATION_PAUSES.1);
            self.steps.push(Step::Tell(home));
        }
    }

    /// Homes that compete tell each other directly, or each would take cores that the other has given up already.
    fn tell_rivals(&mut self, now: Duration) {
        let untold = |node: &&NodeId| **node != self.report.node && !self.rivals_told.contains(*node);
        let competes = |other: &&Report| other.is_hungry() || self.report.is_hungry();
        let rivals = self.board.homes(now).filter(competes).map(|report| &report.node).filter(untold).cloned();
        for rival in self.random.choose_multiple(rivals, RIVALS_PER_TICK) {
            self.rivals_told.insert(rival.clone());
            self.steps.push(Step::Tell(rival));
        }
    }
}

/// Rounded, so that a quiet node has no news.
fn describe(ledger: &Ledger, node: NodeId, version: u64, demands: Vec<Demand>) -> Report {
    Report {
        node,
        version,
        state: ledger.state(),
        slots: ledger.limits().slots,
        cpu: 0,
        load: (ledger.load() * 10.0).round() / 10.0,
        guests: ledger.guest_count(),
        spare_cores: ledger.spare_cores(),
        free_memory_bytes: coarse(ledger.free_memory_bytes()),
        demands,
    }
}

/// Rounds down to six significant bits.
fn coarse(bytes: u64) -> u64 {
    let shift = bytes.max(1).ilog2().saturating_sub(5);
    bytes >> shift << shift
}
