//! Rejoining: how a link of a job that is to be recovered outlasts an outage (journal/rejoining.md).
//!
//! The bytes of each direction are numbered, and kept until they are acknowledged. So a new connection can go on where the old
//! one stopped, and to all that uses the link an outage is only a delay. The bodies stand still meanwhile, for lack of a lease.
//! Home alone decides whether to go on waiting for them. Once it gives up, the link is gone, and nothing can renew that lease.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Once home reaches one node, it reaches within this time all that are up.
pub const RELINKING: Duration = Duration::from_secs(10);
/// Hosts that fall silent together, while home reaches others, are waited for as long as a switch may take to restart.
const PARTIAL_OUTAGE: Duration = Duration::from_secs(80);
/// Fewer may well fail together by chance.
const LEAST_SILENT: usize = 3;
/// Eight rounds of gossip, and well short of the time after which a host is lost.
const CUT_OFF_AFTER: Duration = Duration::from_secs(4);
/// Twice what the buffers of a link's two sockets hold. Anything older has arrived, whether or not the other end has said so.
const MOST_KEPT_BYTES: usize = 5 << 20;
const LEAST_CAPACITY_BYTES: usize = 64 << 10;

/// The end of one direction's bytes: those that the other side may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Unacknowledged {
    bytes: VecDeque<u8>,
    /// The number of the first.
    first: u64,
    /// How many of them the present connection has taken.
    sent: usize,
}

impl Unacknowledged {
    pub fn add(&mut self, bytes: &[u8]) {
        self.forget(self.sent.saturating_sub(MOST_KEPT_BYTES));
        self.bytes.extend(bytes);
    }

    /// The next of those that the connection has yet to take. It is empty only if there are none.
    pub fn unsent(&self) -> &[u8] {
        let (front, back) = self.bytes.as_slices();
        if self.sent < front.len() { &front[self.sent..] } else { &back[self.sent - front.len()..] }
    }

    pub fn note_sent(&mut self, count: usize) {
        self.sent += count;
    }

    /// The other side has said that it has had so many in all. That may be old news.
    pub fn acknowledge(&mut self, received: u64) {
        let len = self.bytes.len();
        self.forget(received.saturating_sub(self.first).min(self.sent as u64) as usize);
        self.bytes.shrink_to(LEAST_CAPACITY_BYTES.max(4 * len));
    }

    /// Prepares for a new connection to a side that has had so many. Returns false if those that follow are not here.
    #[must_use]
    pub fn rewind(&mut self, received: u64) -> bool {
        let sent = received.checked_sub(self.first).filter(|sent| *sent <= self.bytes.len() as u64);
        sent.map(|sent| self.sent = sent as usize).is_some()
    }

    fn forget(&mut self, count: usize) {
        self.bytes.drain(..count);
        self.first += count as u64;
        self.sent -= count;
    }
}

/// What suggests that a silent host is only out of reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Home hears nobody.
    AtHome,
    /// Half of the job's hosts are silent, or more.
    Partial,
}

impl Outage {
    pub fn of(is_home_cut_off: bool, silent_hosts: usize, hosts: usize) -> Option<Self> {
        let are_many = silent_hosts >= LEAST_SILENT && 2 * silent_hosts >= hosts;
        is_home_cut_off.then_some(Self::AtHome).or(are_many.then_some(Self::Partial))
    }
}

/// Home's wait for one host, from when its lease has surely run out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wait {
    /// How long it had lasted when there was last a reason for it.
    justified: Option<Duration>,
}

impl Wait {
    /// Whether it is to go on after this long. `longest` is the site's limit.
    pub fn goes_on(&mut self, waited: Duration, outage: Option<Outage>, longest: Duration) -> bool {
        let patience = match outage {
            Some(Outage::AtHome) => longest,
            Some(Outage::Partial) => PARTIAL_OUTAGE,
            None => Duration::ZERO,
        };
        if waited < patience {
            self.justified = Some(waited);
        }
        waited < longest && self.justified.is_some_and(|justified| waited < justified + RELINKING)
    }
}

/// What a daemon hears of the other nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contact {
    /// Nobody since its start.
    #[default]
    NoneYet,
    AtMostOne,
    Several,
    /// It had several, and all have fallen silent.
    CutOff,
}

impl Contact {
    /// For a keeper, which may have heard more from an earlier daemon than the present one knows.
    pub fn after(self, earlier: Self) -> Self {
        match (self, earlier) {
            (Self::NoneYet, Self::Several | Self::CutOff) => Self::CutOff,
            _ => self,
        }
    }
}

/// Whether a node is cut off, as its daemon sees that. One that loses its only peer cannot tell, and blames the peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Isolation {
    heard: Option<Duration>,
    had_several: bool,
    /// After an outage it takes until then for members to count as up again.
    settled: Duration,
}

impl Isolation {
    pub fn hear(&mut self, now: Duration, are_several_up: bool) {
        if self.is_cut_off(now) {
            self.settled = now + RELINKING;
        }
        (self.heard, self.had_several) = (Some(now), are_several_up || now < self.settled);
    }

    pub fn is_cut_off(&self, now: Duration) -> bool {
        self.had_several && self.heard.is_some_and(|heard| now >= heard + CUT_OFF_AFTER)
    }

    pub fn contact(&self, now: Duration) -> Contact {
        match (self.heard, self.had_several) {
            (None, _) => Contact::NoneYet,
            _ if self.is_cut_off(now) => Contact::CutOff,
            (_, true) => Contact::Several,
            (_, false) => Contact::AtMostOne,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_waited(longest: u64, outage_at: impl Fn(u64) -> Option<Outage>) -> u64 {
        let (mut wait, time) = (Wait::default(), Duration::from_secs);
        (0..).find(|second| !wait.goes_on(time(*second), outage_at(*second), time(longest))).unwrap()
    }

    #[test]
    fn a_host_is_waited_for_only_while_an_outage_may_explain_its_silence() {
        assert_eq!(seconds_waited(900, |_| Outage::of(false, 1, 1)), 0);
        assert_eq!(seconds_waited(900, |_| Outage::of(false, 2, 3)), 0);
        assert_eq!(seconds_waited(900, |_| Outage::of(false, 4, 9)), 0);
        assert_eq!(seconds_waited(900, |_| Outage::of(false, 4, 8)), 89);
        assert_eq!(seconds_waited(900, |_| Outage::of(true, 1, 1)), 900);
        assert_eq!(seconds_waited(900, |second| Outage::of(second <= 600, 1, 8)), 610);
        assert_eq!(seconds_waited(0, |_| Outage::of(true, 8, 8)), 0);
    }

    #[test]
    fn a_node_is_cut_off_if_it_ceases_to_hear_several_even_just_after_an_outage() {
        let (mut isolation, time) = (Isolation::default(), Duration::from_secs);
        isolation.hear(time(1), true);
        assert!(!isolation.is_cut_off(time(4)) && isolation.is_cut_off(time(5)));
        isolation.hear(time(60), false);
        assert!(!isolation.is_cut_off(time(60)) && isolation.is_cut_off(time(64)));
        (61..=70).for_each(|second| isolation.hear(time(second), false));
        assert!(!isolation.is_cut_off(time(100)));
    }

    #[test]
    fn a_new_daemon_that_hears_nobody_is_cut_off_if_the_old_one_had_several_peers() {
        let told = Isolation::default().contact(Duration::from_secs(1));
        assert_eq!(told.after(Contact::CutOff), Contact::CutOff);
        assert_eq!(told.after(Contact::Several), Contact::CutOff);
        assert_ne!(told.after(Contact::AtMostOne), Contact::CutOff);
    }

    #[test]
    fn a_side_that_acknowledges_nothing_or_too_much_does_no_harm() {
        let mut kept = Unacknowledged::default();
        for _ in 0..20 {
            kept.add(&vec![0; 1 << 20]);
            kept.note_sent(1 << 20);
        }
        assert!(kept.bytes.len() <= MOST_KEPT_BYTES + (1 << 20));
        assert!(!kept.rewind(0) && !kept.rewind(21 << 20) && kept.rewind(19 << 20));
        kept.acknowledge(u64::MAX);
        assert_eq!(kept.bytes.len(), 1 << 20);
    }
}
