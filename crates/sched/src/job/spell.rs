//! How long something has gone on.

use std::time::Duration;

/// What is out of sight for less than this has not ended.
const LONGEST_GAP: Duration = Duration::from_secs(2);

/// When something that is seen again and again was first seen, and when last.
#[derive(Clone, Copy, Default)]
pub(super) struct Spell(Option<(Duration, Duration)>);

impl Spell {
    pub fn note(&mut self, now: Duration, is_seen: bool) {
        self.0 = self.0.filter(|(_, last)| now < *last + LONGEST_GAP);
        if is_seen {
            self.0 = Some((self.0.map_or(now, |(since, _)| since), now));
        }
    }

    pub fn has_lasted(self, length: Duration) -> bool {
        self.0.is_some_and(|(since, last)| last >= since + length)
    }
}
