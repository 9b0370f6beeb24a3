//! What siblings tell of a newborn: whether it will compute for long, and how large it will grow.

use std::collections::HashMap;

/// A job with more programs than this learns nothing of the rest.
const KIND_LIMIT: usize = 1024;
/// Verdicts are averaged over about this many members.
const MEMORY: u32 = 8;
/// Sending away a short process wastes milliseconds; keeping a long one until it has grown wastes a tenth of a second.
const LONG_FRACTION: f32 = 0.3;
const NEARLY_ALL: f32 = 0.97;

/// Processes that run one program, either since their exec or as forked copies of their parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// Members that are running so that a verdict can be reached.
    on_trial: u32,
    pub expected_bytes: u64,
    /// Its members are forked in a crowd, and sleep until they get a task.
    pub is_pool: bool,
    verdicts: u32,
    long_fraction: f32,
    shorts_in_a_row: u32,
}

impl Kind {
    pub fn record(&mut self, long: bool) {
        self.verdicts = (self.verdicts + 1).min(MEMORY);
        self.long_fraction += (f32::from(long) - self.long_fraction) / self.verdicts as f32;
        self.shorts_in_a_row = if long { 0 } else { self.shorts_in_a_row.saturating_add(1) };
    }

    pub fn forget_shorts(&mut self) {
        if self.long_fraction == 0.0 {
            (self.verdicts, self.shorts_in_a_row) = (0, 0);
        }
    }

    pub fn has_trials(&self) -> bool {
        self.on_trial > 0
    }

    pub fn is_long(&self) -> bool {
        self.long_fraction >= LONG_FRACTION
    }

    /// Its latest member did not compute for long.
    pub fn is_helpers(&self) -> bool {
        self.shorts_in_a_row > 0 && !self.is_long()
    }

    pub fn is_always_long(&self) -> bool {
        self.long_fraction >= NEARLY_ALL
    }

    /// Whether a newborn may start without a core. Each short member makes room for another, so a kind of helpers is
    /// soon under no limit at all, while a burst of unknown processes waits for the verdict on the first few.
    pub fn admits(&self, home_cores: u32) -> bool {
        !self.is_long() && self.on_trial < home_cores.max(2).saturating_add(self.shorts_in_a_row)
    }
}

pub(super) struct Kinds {
    programs: HashMap<String, KindId>,
    kinds: Vec<Kind>,
    on_trial: u32,
}

impl Kinds {
    pub fn new() -> Kinds {
        Kinds { programs: HashMap::new(), kinds: vec![Kind::default(), Kind::default()], on_trial: 0 }
    }

    pub fn on_trial(&self) -> u32 {
        self.on_trial
    }

    pub fn begin_trial(&mut self, id: KindId) {
        self.on_trial += 1;
        self[id].on_trial += 1;
    }

    pub fn end_trial(&mut self, id: KindId) {
        self.on_trial -= 1;
        self[id].on_trial -= 1;
    }

    pub fn of_program(&mut self, program: &str) -> KindId {
        if let Some(id) = self.programs.get(program) {
            return *id;
        }
        if self.programs.len() == KIND_LIMIT {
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
