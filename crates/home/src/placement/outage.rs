//! Waiting with a replay while home may itself be cut off, when its hosts only seem to be down.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use roam_protocol::Pid;
use roam_protocol::lease::{ABANDON_AFTER_NS, IMAGES_KEPT_NS};
use roam_protocol::listing::EventKind;
use roam_protocol::local::Wish;
use roam_protocol::rejoin::RELINKING;
use tokio::time::{Instant, sleep, timeout};

use crate::job::Job;
use crate::link::{StoredPages, Verdict};

/// A process that has lost this many hosts may be what brings them down.
const MOST_LOSSES: usize = 3;
/// By then a host whose link has ended has dropped the images.
const LONGEST: Duration = Duration::from_nanos(ABANDON_AFTER_NS + IMAGES_KEPT_NS);
/// A longer wait for an image is one that the user should know of.
const UNTOLD: Duration = Duration::from_secs(20);
const LOOK_PERIOD: Duration = Duration::from_millis(250);

/// The losses of one process that count against it: all but those whose hosts turn out to have stayed up.
#[derive(Clone, Default)]
pub struct Strikes(Vec<Verdict>);

impl Strikes {
    /// `silence` is set unless the body or its link has died for certain.
    pub fn add(&mut self, silence: Option<&Verdict>) {
        self.0.retain(|verdict| verdict.get() != Some(&false));
        self.0.push(silence.map_or_else(|| Arc::new(true.into()), Verdict::clone));
    }

    /// Fails if they are too many, even with the benefit of the doubt.
    pub fn check(&self) -> anyhow::Result<()> {
        self.check_counting(false)
    }

    /// A host that stays silent counts as down only if home can reach another.
    pub async fn settle(&self, job: &Job) -> anyhow::Result<()> {
        let is_in_doubt = || self.check_counting(false).is_ok() && self.check_counting(true).is_err();
        let reach_another = async {
            while job.reserve(Wish::default()).await.is_err() {
                sleep(4 * LOOK_PERIOD).await;
            }
            sleep(RELINKING).await
        };
        tokio::select! {
            biased;
            _ = timeout(LONGEST, wait_while(is_in_doubt)) => {}
            () = reach_another => {}
        }
        self.check_counting(true)
    }

    fn check_counting(&self, doubtful: bool) -> anyhow::Result<()> {
        let count = self.0.iter().filter(|verdict| *verdict.get().unwrap_or(&doubtful)).count();
        ensure!(count < MOST_LOSSES, "it has been lost {MOST_LOSSES} times");
        Ok(())
    }
}

/// Returns when a holder is in reach, or all have said that they no longer have the image.
pub async fn await_image(job: &Job, pid: Pid, stored: &StoredPages) -> anyhow::Result<()> {
    let wait = |longest| timeout(longest, wait_while(|| stored.is_out_of_reach()));
    if wait(UNTOLD).await.is_err() {
        tell_of_wait(job, pid, stored);
    }
    wait(LONGEST).await.ok().context("no holder of its image has come back")
}

/// The wait for holders that keep their links but take no new connection, as when they have no daemons.
#[derive(Default)]
pub struct FailedFetches {
    since: Option<Instant>,
    is_told: bool,
}

impl FailedFetches {
    /// Returns whether the holders are still waited for.
    pub fn add(&mut self, job: &Job, pid: Pid, stored: &StoredPages) -> bool {
        let waited = self.since.get_or_insert_with(Instant::now).elapsed();
        if waited >= UNTOLD && !std::mem::replace(&mut self.is_told, true) {
            tell_of_wait(job, pid, stored);
        }
        waited < LONGEST
    }
}

fn tell_of_wait(job: &Job, pid: Pid, stored: &StoredPages) {
    let holders = Vec::from_iter(stored.nodes().iter().map(ToString::to_string)).join(" or ");
    let reason = format!("its replay waits for {holders}, where its image is");
    job.announce(EventKind::Held, pid, Some(job.home().clone()), None, reason);
    let words = format!("waits for {holders}, to recover process {pid} from its image there. See `roam events`.");
    job.reports.terminal.warn(&job.processes, &words);
}

async fn wait_while(condition: impl Fn() -> bool) {
    while condition() {
        sleep(LOOK_PERIOD).await;
    }
}
