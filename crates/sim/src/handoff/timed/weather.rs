//! What is in the way just now, and what each machine's clock shows. Machine `HOSTS` is home.

use fastrand::Rng;

use super::{HOME, MILLISECOND_NS, SECOND_NS};

const MACHINES: usize = HOME + 1;
/// As fast as NTP may slew, in parts per million.
const DRIFT: i64 = 490;

/// What one seed's world is like.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Climate {
    /// No outage is longer than 3 s and no host crashes, so nothing may be lost.
    Mild,
    /// The same, but home is paused or suspended for up to a minute.
    Sleepy,
    Harsh,
}

pub struct Weather {
    pub now_ns: u64,
    pub clocks_ns: [u64; MACHINES],
    /// When home's clock last stood still.
    pub home_woke_ns: Option<u64>,
    drifts: [i64; MACHINES],
    /// These three are the times at which outages end.
    paused_ns: [u64; MACHINES],
    cut_ns: [[u64; MACHINES]; MACHINES],
    suspended_ns: u64,
    /// Outages that together are too long come only in a harsh climate.
    calm_until_ns: u64,
}

impl Weather {
    pub fn new(random: &mut Rng) -> Self {
        let clocks_ns = [(); MACHINES].map(|()| random.u64(SECOND_NS..1_000_000 * SECOND_NS));
        let drifts = [(); MACHINES].map(|()| random.i64(-DRIFT..=DRIFT));
        let (now_ns, home_woke_ns, paused_ns, cut_ns, suspended_ns, calm_until_ns) = Default::default();
        Self { now_ns, clocks_ns, home_woke_ns, drifts, paused_ns, cut_ns, suspended_ns, calm_until_ns }
    }

    pub fn advance(&mut self, span_ns: u64) {
        let is_suspended = self.now_ns < self.suspended_ns;
        self.now_ns += span_ns;
        self.home_woke_ns = if is_suspended { Some(self.now_ns) } else { self.home_woke_ns };
        for machine in (0..MACHINES).filter(|machine| *machine != HOME || !is_suspended) {
            self.clocks_ns[machine] += span_ns.saturating_add_signed(span_ns as i64 * self.drifts[machine] / 1_000_000);
        }
    }

    pub fn begin_outage(&mut self, climate: Climate, random: &mut Rng) {
        if climate != Climate::Harsh && self.now_ns < self.calm_until_ns {
            return;
        }
        let (one, other) = (random.usize(..MACHINES), random.usize(..MACHINES));
        let is_nap = climate != Climate::Mild && random.u8(..4) == 0;
        let longest_ms = match climate {
            _ if is_nap => 60_000,
            Climate::Harsh => 12_000,
            _ => 3_000,
        };
        let end_ns = self.now_ns + random.u64(..longest_ms) * MILLISECOND_NS;
        self.calm_until_ns = self.calm_until_ns.max(end_ns + 3 * SECOND_NS);
        match random.u8(..3) {
            0 if is_nap => (self.paused_ns[HOME], self.suspended_ns) = (end_ns, end_ns),
            _ if is_nap => self.paused_ns[HOME] = end_ns.max(self.suspended_ns),
            0 => self.paused_ns[one] = self.paused_ns[one].max(end_ns),
            1 => self.cut_ns[one][other] = end_ns,
            _ => (self.cut_ns[one][other], self.cut_ns[other][one]) = (end_ns, end_ns),
        }
    }

    pub fn is_awake(&self, machine: usize) -> bool {
        self.now_ns >= self.paused_ns[machine]
    }

    pub fn reaches(&self, from: usize, to: usize) -> bool {
        self.is_awake(to) && self.now_ns >= self.cut_ns[from][to]
    }

    pub fn is_calm(&self) -> bool {
        self.now_ns >= self.calm_until_ns
    }
}
