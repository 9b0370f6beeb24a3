//! When a process's forebears were last asked to end, and so may have cleaned up after it. That outlasts their records.

use std::sync::Arc;
use std::time::SystemTime;

use roam_os::locked::Locked;

/// Enough for `make`, its shell and their wrappers.
const GENERATIONS: usize = 8;

/// Its own time comes first, and then its parent's.
pub struct Lineage(Vec<Arc<Locked<Option<SystemTime>>>>);

impl Lineage {
    pub fn below(parent: Option<&Lineage>) -> Self {
        let forebears = parent.into_iter().flat_map(|parent| parent.0.iter().take(GENERATIONS).cloned());
        Self(std::iter::once(Arc::default()).chain(forebears).collect())
    }

    /// The process is about to run its handler for such a signal.
    pub fn note_asked_to_end(&self) {
        self.0[0].set(Some(SystemTime::now()));
    }

    pub fn was_forebear_asked_since(&self, since: SystemTime) -> bool {
        self.0[1..].iter().any(|asked| asked.get() >= Some(since))
    }
}
