//! The cores that a job's guests have been granted and leave idle, as they do when they mostly wait for their home.

use std::time::Duration;

use crate::smooth;

const SMOOTHING: Duration = Duration::from_secs(1);
/// A core counts as idle while less than this part of it is used.
const IDLE_BELOW: f32 = 0.4;
/// It is granted again once it has been idle for this long, which leaves another job half of the promised 30 s to take it.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Unused {
    used_cores: f32,
    /// How long cores have been idle, since the last time that they were counted, and the fewest in that time.
    idle: Option<(Duration, u32)>,
    cores: u32,
}

impl Unused {
    /// The guests and their runner have used `used_cores` in the last `interval`. They may have wanted more, unless the
    /// node had that to spare too.
    pub fn observe(&mut self, interval: Duration, granted_cores: u32, used_cores: f32, nodes_idle_cores: f32) {
        smooth(&mut self.used_cores, used_cores, interval, SMOOTHING);
        let whole = |cores: f32| (cores + IDLE_BELOW) as u32;
        let idle_cores = whole(granted_cores as f32 - self.used_cores).min(self.cores + whole(nodes_idle_cores));
        let (time, fewest) = self.idle.map_or((interval, idle_cores), |(time, fewest)| (time + interval, fewest));
        let fewest = fewest.min(idle_cores);
        self.cores = if time >= PATIENCE { fewest } else { self.cores.min(idle_cores) };
        self.idle = (time < PATIENCE && fewest > 0).then_some((time, fewest));
    }

    /// The job wants the others again.
    pub fn limit_to(&mut self, cores: u32) {
        self.cores = self.cores.min(cores);
    }

    pub fn used_cores(&self) -> f32 {
        self.used_cores
    }

    pub fn cores(&self) -> u32 {
        self.cores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_count_as_unused_only_after_long_and_only_until_they_are_used() {
        let mut unused = Unused::default();
        let mut after = |seconds: u32, used_cores| {
            (0..10 * seconds).for_each(|_| unused.observe(Duration::from_millis(100), 4, used_cores, 4.0 - used_cores));
            unused.cores()
        };
        assert_eq!([after(14, 1.1), after(2, 1.1), after(60, 1.1), after(1, 4.0), after(60, 3.5)], [0, 3, 3, 1, 0]);
    }

    #[test]
    fn guests_that_others_keep_from_their_cores_leave_none_unused() {
        let mut unused = Unused::default();
        (0..600).for_each(|_| unused.observe(Duration::from_millis(100), 4, 1.0, 0.0));
        assert_eq!(unused.cores(), 0);
    }
}
