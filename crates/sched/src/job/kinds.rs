//! What siblings tell of a newborn: whether it will compute for long, in how many threads, and how large it will grow.

use std::collections::HashMap;
use std::time::Duration;

use super::start::{Profile, Venue};

/// A job with more programs than this learns nothing of the rest.
const MOST_PROGRAMS: usize = 1024;
/// What is learnt of a kind is averaged over about this many members.
const MEMORY: u32 = 8;
/// Sending away a short process wastes milliseconds; keeping a long one until it has grown wastes a tenth of a second.
const MOSTLY_LONG: f32 = 0.3;

/// Processes that run one program, either since their exec or as forked copies of their parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KindId(usize);

impl KindId {
    pub const UNKNOWN: KindId = KindId(0);

    pub fn forked(self) -> KindId {
        KindId(self.0 | 1)
    }

    pub fn is_forked(self) -> bool {
        self == self.forked()
    }
}

#[derive(Default)]
pub(super) struct Kind {
    /// The memory of its own that a worker grows to, and the cores that it fills.
    pub bytes: u64,
    pub threads: f32,
    /// Its sleepers are not held all together again before this.
    pub left_alone_until: Duration,
    pub start: Profile,
    pub venue: Venue,
    verdicts: u32,
    long_fraction: f32,
    has_had_short: bool,
    shorts_in_a_row: u32,
}

impl Kind {
    pub fn record(&mut self, is_long: bool) {
        self.verdicts = (self.verdicts + 1).min(MEMORY);
        self.long_fraction += (f32::from(is_long) - self.long_fraction) / self.verdicts as f32;
        self.shorts_in_a_row = if is_long { 0 } else { self.shorts_in_a_row.saturating_add(1) };
        self.has_had_short |= !is_long;
    }

    pub fn record_threads(&mut self, threads: f32) {
        self.threads += (threads - self.threads) / MEMORY as f32;
    }

    /// Its members slept before their work, which said nothing of how long that would be.
    pub fn forget_shorts(&mut self) {
        self.shorts_in_a_row = 0;
        if !self.is_long() {
            (self.verdicts, self.long_fraction) = (0, 0.0);
        }
    }

    pub fn is_long(&self) -> bool {
        self.long_fraction >= MOSTLY_LONG
    }

    pub fn has_had_short(&self) -> bool {
        self.has_had_short
    }

    /// Its latest member did not compute for long.
    pub fn is_helpers(&self) -> bool {
        self.shorts_in_a_row > 0 && !self.is_long()
    }

    /// How many newborns may be tried at a time. Each short member makes room for another, so a kind of helpers is soon
    /// under no limit at all, while a burst of unknown processes waits for the verdict on the first few.
    pub fn most_on_probation(&self) -> u32 {
        if self.is_long() { 0 } else { self.shorts_in_a_row.saturating_add(2) }
    }
}

pub(super) struct Kinds {
    /// Every kind of worker is taken to grow this large at least.
    pub stated_bytes: u64,
    programs: HashMap<String, KindId>,
    kinds: Vec<Kind>,
}

impl Kinds {
    pub fn new() -> Kinds {
        Kinds { stated_bytes: 0, programs: HashMap::new(), kinds: vec![Kind::default(), Kind::default()] }
    }

    pub fn of_program(&mut self, program: &str) -> KindId {
        if let Some(id) = self.programs.get(program) {
            return *id;
        }
        if self.programs.len() == MOST_PROGRAMS {
            return KindId::UNKNOWN;
        }
        let id = KindId(self.kinds.len());
        self.kinds.extend([Kind::default(), Kind::default()]);
        self.programs.insert(program.to_owned(), id);
        id
    }
}

impl std::ops::Index<KindId> for Kinds {
    type Output = Kind;

    fn index(&self, id: KindId) -> &Kind {
        &self.kinds[id.0]
    }
}

impl std::ops::IndexMut<KindId> for Kinds {
    fn index_mut(&mut self, id: KindId) -> &mut Kind {
        &mut self.kinds[id.0]
    }
}
