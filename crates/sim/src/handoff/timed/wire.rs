//! The side of a link that has to do with time: the real lease at both ends, and the real clock.

use std::collections::VecDeque;

use roam_protocol::clock::{HomeClock, Stamp};
use roam_protocol::lease::{Lease, RENEWAL_NS, RoundTripTimer, SilenceTimer};

pub struct Wire {
    pub silence: SilenceTimer,
    pub round_trips: RoundTripTimer,
    pub lease: Lease,
    /// The latest that the runner has had.
    pub token: u64,
    pub clock: HomeClock,
    /// When each order on the link was sent, by home's clock.
    pub sent_ns: VecDeque<u64>,
    /// Requests for renewal on their way home, and answers on their way back.
    pub asks: VecDeque<Ask>,
    pub answers: VecDeque<Answer>,
    pub keeper_timer: Timer,
    pub runner_timer: Timer,
    /// For how long home has been awake since the runner last ran.
    pub dead_for_ns: u64,
}

pub struct Ask {
    pub asked_ns: u64,
    pub token: u64,
}

#[derive(Clone, Copy)]
pub struct Answer {
    /// `None` if the request was too old to be granted.
    pub asked_ns: Option<u64>,
    pub token: u64,
    pub stamped_ns: u64,
}

impl Wire {
    pub fn new(home_ns: u64) -> Self {
        let (clock, sent_ns, asks, answers, keeper_timer, runner_timer, dead_for_ns) = Default::default();
        let (silence, round_trips, lease) = (SilenceTimer::new(home_ns), RoundTripTimer::new(home_ns), Lease::new(0));
        Self {
            silence,
            round_trips,
            lease,
            token: 0,
            clock,
            sent_ns,
            asks,
            answers,
            keeper_timer,
            runner_timer,
            dead_for_ns,
        }
    }
}

#[derive(Default)]
pub struct Timer {
    due_ns: u64,
}

impl Timer {
    pub fn rings(&mut self, now_ns: u64) -> bool {
        let rings = now_ns >= self.due_ns;
        self.due_ns = if rings { now_ns + RENEWAL_NS } else { self.due_ns };
        rings
    }
}

pub fn stamp(home_ns: u64) -> Stamp {
    Stamp { readings_ns: [home_ns; 7], ..Stamp::default() }
}
