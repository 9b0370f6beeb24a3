//! A process that has to come home cannot go on where it is, so a return that fails is tried again, but not for ever.

use std::time::Duration;
use std::{fmt, io};

use tokio::time::Instant;

use crate::process::Process;

/// A return is given up when it has failed this often in a row, and for this long. That outlasts a lease, so a host that is
/// merely silent is lost or heard again first.
const LEAST_FAILURES: u32 = 5;
const PATIENCE: Duration = Duration::from_secs(20);

/// Why a move has to wait for something that ends by itself, such as a call on a slow disk. That is no failure.
#[derive(Debug)]
pub struct Delay(pub String);

impl fmt::Display for Delay {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[derive(Clone, Copy, Default)]
pub struct FailedReturns {
    count: u32,
    since: Option<Instant>,
}

impl FailedReturns {
    pub fn are_any(&self) -> bool {
        self.count > 0
    }
}

impl Process {
    /// Counts a return that has failed, and says whether it was the last to be tried.
    pub fn is_return_hopeless(&mut self, failure: &anyhow::Error) -> bool {
        let Some(deputy) = self.deputy.as_mut().filter(|_| self.record.is_away()) else { return false };
        // Natively too, a process waits for the server of a file that it maps.
        let is_timeout = failure.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::TimedOut);
        if failure.is::<Delay>() || is_timeout && deputy.copies.need_a_server() {
            deputy.failed_returns = FailedReturns::default();
            return false;
        }
        let failed = &mut deputy.failed_returns;
        failed.count += 1;
        failed.since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE && failed.count >= LEAST_FAILURES
    }
}
