//! The rules that a record must obey. `docs/promises.md` says which promise each stands for.
//!
//! A rule speaks only when the record proves it broken: where scans leave a doubt, the doubt goes to roam.

mod clocks;
mod copies;
mod identity;
mod idle;
mod loss;
mod output;
mod recovery;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use crate::history::{History, Process};
use crate::record::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    OneHistory,
    OnePast,
    OneCopyRuns,
    StillAfterItsEnd,
    StillAfterHomesCrash,
    NothingLeftBehind,
    OnceAndInOrder,
    ReturnedIsWritten,
    SilentAfterItsEnd,
    NoSurprises,
    HomesIdentity,
    ListedAtHome,
    SignalsArrive,
    TrueStatus,
    NeverBackward,
    HomesClock,
    LossSeenInTime,
    RecoveryInTime,
    NoFalseDeath,
    NeverHangs,
    NoIdleWaiting,
}

#[derive(Default)]
pub struct Verdict {
    /// The evidence against each broken rule.
    pub broken: BTreeMap<Rule, Vec<String>>,
    /// For each process that was lost to a fault, the seconds from that fault to its parent's `wait`.
    pub loss_seconds: Vec<Time>,
    /// The longest that a signal took to reach its handler with no fault in the way, and which it was.
    pub slowest_signal: Option<(Time, String)>,
    /// The longest that a node was idle while work that could have run there waited.
    pub longest_wait_seconds: Time,
    /// Where and when that was.
    pub longest_wait: Option<String>,
    /// Every such wait that came to an end.
    pub waits: Vec<Time>,
    /// Seconds in which a node was idle and work waited, but was exempt.
    pub unreachable_seconds: Time,
    pub pinned_seconds: Time,
}

impl Verdict {
    fn breach(&mut self, rule: Rule, evidence: String) {
        self.broken.entry(rule).or_default().push(evidence);
    }

    fn accuse(&mut self, rule: Rule, process: &Process, evidence: Option<String>) {
        if let Some(evidence) = evidence {
            self.breach(rule, format!("{} (PID {} of {}) {evidence}", process.token, process.pid, process.lane.name));
        }
    }
}

/// Gives the first evidence that one process breaks a rule.
type Check = fn(&History, &Process) -> Option<String>;

const CHECKS: [(Rule, Check); 17] = [
    (Rule::OneHistory, copies::one_history),
    (Rule::OnePast, copies::one_past),
    (Rule::OneCopyRuns, copies::one_copy_runs),
    (Rule::StillAfterItsEnd, copies::still_after_its_end),
    (Rule::StillAfterHomesCrash, copies::still_after_homes_crash),
    (Rule::NothingLeftBehind, copies::nothing_left_behind),
    (Rule::OnceAndInOrder, output::once_and_in_order),
    (Rule::ReturnedIsWritten, output::returned_is_written),
    (Rule::SilentAfterItsEnd, output::silent_after_its_end),
    (Rule::HomesIdentity, identity::homes_identity),
    (Rule::ListedAtHome, identity::listed_at_home),
    (Rule::SignalsArrive, identity::signals_arrive),
    (Rule::TrueStatus, identity::true_status),
    (Rule::NeverBackward, clocks::never_backward),
    (Rule::HomesClock, clocks::homes_clock),
    (Rule::RecoveryInTime, recovery::recovery_in_time),
    (Rule::NeverHangs, loss::never_hangs),
];

pub fn judge(history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    for process in history.processes.values() {
        for (rule, check) in CHECKS {
            verdict.accuse(rule, process, check(history, process));
        }
        loss::judge(history, process, &mut verdict);
        identity::time_signals(history, process, &mut verdict);
    }
    copies::no_blanks_left(history, &mut verdict);
    output::no_surprises(history, &mut verdict);
    if history.record.run.automatic {
        idle::judge(history, &mut verdict);
    }
    verdict
}
