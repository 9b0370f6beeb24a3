//! What the node's other programs leave over for jobs: cores, one for one, and memory, by its trend.

use std::time::Duration;

use crate::{LINK_BYTES_PER_SECOND, smooth};

/// Long enough that a launcher's burst or a screen's flicker takes no core.
const LOAD_SMOOTHING: Duration = Duration::from_secs(1);
/// Other programs take a core once they use the first part of it, and return it below the second.
const CORE_TAKEN: (f32, f32) = (0.6, 0.4);
/// Guests are sent away when other programs have left them no core for this long. They yield the CPU at once in any case.
const SWAMPED_AFTER: Duration = Duration::from_secs(1);
/// The owner's memory has a trend if it has grown in each of two such periods, which one allocation does not do.
const TREND_PERIOD: Duration = Duration::from_secs(1);
/// Few programs go on growing for longer than this.
const LONGEST_FORECAST_SECONDS: f32 = 20.0;
/// What a core fills in two of a runner's shortest pauses.
const ROOM_PER_USER_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub slots: u32,
    /// Kept from guests. The node's own jobs still have them.
    pub reserve_cores: u32,
    pub total_bytes: u64,
    /// Kept free for the owner.
    pub reserve_bytes: u64,
}

impl Limits {
    pub fn guest_slots(self) -> u32 {
        self.slots.saturating_sub(self.reserve_cores)
    }

    pub fn guest_bytes(self) -> u64 {
        self.total_bytes.saturating_sub(self.reserve_bytes)
    }
}

pub(super) struct Capacity {
    limits: Limits,
    available_bytes: u64,
    guest_bytes: u64,
    /// The most that the node's other programs have ever left.
    most_unowned_bytes: u64,
    /// Those who have guests here.
    users: u64,
    other_load: f32,
    cores_taken: u32,
    /// Other programs take cores whole, and each of these is a slot.
    pub threads_per_core: u32,
    swamped_for: Duration,
    trend: Growth,
    /// The same from tick to tick. A virtual machine or a large array can fill the node before there is a trend.
    surge: Growth,
}

/// Of the owner's memory.
#[derive(Default)]
struct Growth {
    /// The time since the present period began, and the memory that was not the owner's then.
    period: (Duration, u64),
    /// In the last two periods.
    bytes_per_second: [f32; 2],
}

impl Growth {
    fn observe(&mut self, interval: Duration, unowned_bytes: u64, least_period: Duration) {
        self.period.0 += interval;
        if self.period.0 >= least_period {
            let latest = self.period.1.saturating_sub(unowned_bytes) as f32 / self.period.0.as_secs_f32();
            self.bytes_per_second = [self.bytes_per_second[1], latest];
            self.period = (Duration::ZERO, unowned_bytes);
        }
    }

    fn bytes_in(&self, seconds: f32) -> u64 {
        (self.bytes_per_second[0].min(self.bytes_per_second[1]) * seconds) as u64
    }
}

impl Capacity {
    pub fn new(limits: Limits) -> Capacity {
        let (guest_bytes, users, other_load, cores_taken, swamped_for, trend, surge) = Default::default();
        let (available_bytes, most_unowned_bytes) = (limits.total_bytes, 0);
        Capacity {
            limits,
            available_bytes,
            guest_bytes,
            most_unowned_bytes,
            users,
            other_load,
            cores_taken,
            threads_per_core: 1,
            swamped_for,
            trend,
            surge,
        }
    }

    pub fn set_memory(&mut self, available_bytes: u64, guest_bytes: u64) {
        (self.available_bytes, self.guest_bytes) = (available_bytes, guest_bytes);
        self.most_unowned_bytes = self.most_unowned_bytes.max(available_bytes.saturating_add(guest_bytes));
    }

    pub fn set_users(&mut self, users: u64) {
        self.users = users;
    }

    /// `workers_cpu` is the part of the node's own load that its jobs' workers made, which their grants cover.
    pub fn tick(&mut self, interval: Duration, own_load: f32, workers_cpu: Duration) {
        if interval.is_zero() {
            return;
        }
        smooth(&mut self.other_load, own_load - workers_cpu.div_duration_f32(interval), interval, LOAD_SMOOTHING);
        let [fewest, most] = [CORE_TAKEN.0, CORE_TAKEN.1].map(|part| (self.other_load - part).ceil() as u32);
        self.cores_taken = self.cores_taken.clamp(fewest, most);
        self.swamped_for = if self.cores() == 0 { self.swamped_for + interval } else { Duration::ZERO };

        let unowned_bytes = self.available_bytes + self.guest_bytes;
        self.trend.observe(interval, unowned_bytes, TREND_PERIOD);
        self.surge.observe(interval, unowned_bytes, Duration::ZERO);
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    pub fn other_load(&self) -> f32 {
        self.other_load.max(0.0)
    }

    /// For the node's own jobs and guests together.
    pub fn cores(&self) -> u32 {
        self.limits.slots.saturating_sub(self.cores_taken.saturating_mul(self.threads_per_core))
    }

    pub fn is_swamped(&self) -> bool {
        self.swamped_for >= SWAMPED_AFTER
    }

    /// Whether the owner's reserve will be in use by the time that the guests could have left, with half of the link.
    pub fn owner_needs_memory(&self) -> bool {
        let seconds = (2.0 * self.guest_bytes as f32 / LINK_BYTES_PER_SECOND).min(LONGEST_FORECAST_SECONDS);
        self.available_in(seconds) < self.limits.reserve_bytes
    }

    /// Whether half of the reserve will be in use within a second. Moves have then been too slow, or found no room.
    pub fn owner_is_nearly_out(&self) -> bool {
        let coming_bytes = self.trend.bytes_in(1.0).max(self.surge.bytes_in(1.0));
        self.available_bytes.saturating_sub(coming_bytes) < self.limits.reserve_bytes / 2
    }

    pub fn available_in(&self, seconds: f32) -> u64 {
        self.available_bytes.saturating_sub(self.trend.bytes_in(seconds))
    }

    /// What guests may yet be granted. A tenth of their limit never is, which leaves time to pause one that grows.
    /// Users divide that room, so on a small node it has to be larger for several.
    pub fn guest_bytes(&self, promised_bytes: u64) -> u64 {
        let unreserved = self.available_bytes.saturating_sub(self.limits.reserve_bytes);
        let headroom = self.limits.guest_bytes().saturating_sub(self.guest_bytes).min(unreserved);
        headroom.saturating_sub(self.ungranted_bytes(self.users)).saturating_sub(promised_bytes)
    }

    /// The most that a guest can hope for by waiting.
    pub fn most_guest_bytes(&self) -> u64 {
        let unreserved = self.most_unowned_bytes.saturating_sub(self.limits.reserve_bytes);
        self.limits.guest_bytes().min(unreserved).saturating_sub(self.ungranted_bytes(0))
    }

    fn ungranted_bytes(&self, users: u64) -> u64 {
        let most_bytes = self.limits.guest_bytes();
        (users * ROOM_PER_USER_BYTES).clamp(most_bytes / 10, most_bytes / 2)
    }

    /// What the node's own jobs may yet be granted: as a rule, and if they cannot go on otherwise.
    pub fn home_bytes(&self, promised_bytes: u64) -> (u64, u64) {
        let above = |divisor: u64| self.available_bytes.saturating_sub(self.limits.total_bytes / divisor);
        (above(5).saturating_sub(promised_bytes), above(16))
    }

    /// The same with half of what is never granted otherwise.
    pub fn last_home_bytes(&self) -> u64 {
        self.available_bytes.saturating_sub(self.limits.total_bytes / 32)
    }

    /// Whether the node's own jobs should stop growing, once so much has come home.
    pub fn home_is_short(&self, arriving_bytes: u64) -> bool {
        self.available_bytes.saturating_sub(arriving_bytes) < self.limits.total_bytes / 6
    }
}
