//! What this home's researchers have had beyond an equal share, or have lent of it. `shares` goes by that.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::placement::{Demand, WorkLeft};

use super::shares::Share;

#[derive(Default)]
pub(super) struct Debts(BTreeMap<u32, Debt>);

#[derive(Default)]
struct Debt {
    /// In core seconds. A lender's is negative.
    seconds: f64,
    /// The equal share as last known, at which a researcher without jobs repays.
    equal_cores: f64,
    /// The job that borrowed has ended.
    is_due: bool,
}

impl Debts {
    /// Each researcher with jobs has had so many cores for `interval`. Only what lending made of that counts.
    pub fn tick(&mut self, interval: Duration, users: &BTreeMap<u32, (u32, Share)>) {
        for (user, (cores, share)) in users {
            let debt = self.0.entry(*user).or_default();
            let had = (*cores as f32).max(share.equal.min(share.cores)).min(share.equal.max(share.cores));
            debt.seconds += f64::from(had - share.equal) * interval.as_secs_f64();
            debt.equal_cores = share.level.max(1.0).into();
            debt.is_due &= debt.seconds > 0.0;
        }
        self.0.retain(|user, debt| {
            let is_present = users.contains_key(user);
            debt.seconds -= if is_present { 0.0 } else { debt.equal_cores * interval.as_secs_f64() };
            is_present || debt.seconds > 0.0
        });
    }

    pub fn end_job(&mut self, user: u32) {
        self.0.entry(user).and_modify(|debt| debt.is_due = debt.seconds > 0.0);
    }

    /// Makes a demand's work what it would be if nothing had been lent.
    pub fn apply(&self, demand: &mut Demand) {
        if let Some(debt) = self.0.get(&demand.user) {
            let seconds = (f64::from(demand.work.seconds) + debt.seconds) as u32;
            demand.work = WorkLeft { seconds, is_all: demand.work.is_all && !debt.is_due };
            demand.repays = debt.is_due;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_outlives_its_job_until_as_much_has_been_gone_without() {
        let mut debts = Debts::default();
        let mut repays_after = |seconds, cores: Option<u32>| {
            let users = cores.map(|cores| (0, (cores, Share { cores: cores as f32, equal: 10.0, level: 10.0 })));
            debts.tick(Duration::from_secs(seconds), &users.into_iter().collect());
            debts.end_job(0);
            let mut demand = Demand::default();
            debts.apply(&mut demand);
            demand.repays
        };
        assert!(repays_after(20, Some(18)) && repays_after(10, Some(2)) && repays_after(7, None));
        assert!(!repays_after(2, None));
    }
}
