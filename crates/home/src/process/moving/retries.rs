//! A process that has to come home cannot go on where it is, so a return that fails is tried again, but not for ever.

use std::io::ErrorKind;
use std::time::Duration;
use std::{fmt, io};

use tokio::time::Instant;

use crate::process::Process;

/// A return is given up when it has failed this often in a row, and for this long. That outlasts a lease, so a host that is
/// merely silent is lost or heard again first.
const LEAST_FAILURES: u32 = 5;
const PATIENCE: Duration = Duration::from_secs(20);
/// A network that carries the link but no pages, or a host that is too busy to send them, may well recover.
const NETWORK_PATIENCE: Duration = Duration::from_secs(300);

/// Why a move has to wait for something that ends by itself, such as a call on a slow disk. That is no failure.
#[derive(Debug)]
pub struct Delay(pub String);

impl fmt::Display for Delay {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// The size of a process that no wait would make room for.
#[derive(Debug)]
pub struct TooLarge(pub u64);

impl fmt::Display for TooLarge {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "its {} MB are more than all of its home's memory", self.0 >> 20)
    }
}

#[derive(Clone, Copy, Default)]
pub struct FailedReturns {
    count: u32,
    since: Option<Instant>,
    has_met_network_trouble: bool,
}

impl FailedReturns {
    pub fn are_any(&self) -> bool {
        self.count > 0
    }

    /// Returns whether it was the last to be tried.
    fn add(&mut self, cause: Option<ErrorKind>, now: Instant) -> bool {
        use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut};
        self.has_met_network_trouble |=
            matches!(cause, Some(TimedOut | ConnectionRefused | HostUnreachable | NetworkUnreachable));
        self.count += 1;
        let patience = if self.has_met_network_trouble { NETWORK_PATIENCE } else { PATIENCE };
        now - *self.since.get_or_insert(now) >= patience && self.count >= LEAST_FAILURES
    }
}

impl Process {
    /// Counts a return that has failed, and says whether it was the last to be tried.
    pub fn is_return_hopeless(&mut self, failure: &anyhow::Error) -> bool {
        let Some(deputy) = self.role.deputy_mut().filter(|_| self.record.is_away()) else { return false };
        let cause = failure.downcast_ref::<io::Error>().map(io::Error::kind);
        // Natively too, a process waits for the server of a file that it maps.
        if failure.is::<Delay>() || cause == Some(ErrorKind::TimedOut) && deputy.copies.need_a_server() {
            deputy.failed_returns = FailedReturns::default();
            return false;
        }
        failure.is::<TooLarge>() || deputy.failed_returns.add(cause, Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_return_outlasts_minutes_of_network_trouble_but_not_of_other_errors() {
        let seconds_until_given_up = |cause| {
            let (mut failed, start) = (FailedReturns::default(), Instant::now());
            (0..1000).find(|seconds| failed.add(Some(cause), start + Duration::from_secs(*seconds)))
        };
        assert_eq!(seconds_until_given_up(ErrorKind::Other), Some(20));
        assert_eq!(seconds_until_given_up(ErrorKind::TimedOut), Some(300));
        assert_eq!(seconds_until_given_up(ErrorKind::ConnectionRefused), Some(300));
    }
}
