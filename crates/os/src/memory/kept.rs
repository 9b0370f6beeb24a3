//! A tracee's files under /proc that are needed again and again. Opening one costs several times as much as using it.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::sync::{Arc, LazyLock, Weak};

use rustix::process::{Resource, getrlimit};

use crate::locked::Locked;

type Place = Locked<Option<Arc<File>>>;

/// Each is closed once so many others have been opened, so thousands of sleepers cannot keep the room from those that run.
static MOST_KEPT: LazyLock<usize> =
    LazyLock::new(|| (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 8).min(1 << 14) as usize);
static OLDEST_FIRST: Locked<VecDeque<Weak<Place>>> = Locked::new(VecDeque::new());

/// All are tied to one program.
#[derive(Default)]
pub(crate) struct OpenMemory {
    pub(super) mem: Kept,
    pub(super) maps: Kept,
    pub(super) pagemap: Kept,
    pub(super) status: Kept,
}

#[derive(Default)]
pub(super) struct Kept(Arc<Place>);

impl OpenMemory {
    pub(crate) fn close(&self) {
        [&self.mem, &self.maps, &self.pagemap, &self.status].into_iter().for_each(|kept| kept.0.set(None));
    }
}

impl Kept {
    pub(super) fn or_open(&self, open: impl FnOnce() -> io::Result<File>) -> io::Result<Arc<File>> {
        if let Some(file) = &*self.0.borrow() {
            return Ok(file.clone());
        }
        let file = Arc::new(open()?);
        self.0.set(Some(file.clone()));
        let oldest = {
            let mut all = OLDEST_FIRST.borrow_mut();
            all.push_back(Arc::downgrade(&self.0));
            if all.len() > *MOST_KEPT { all.pop_front() } else { None }
        };
        oldest.and_then(|place| place.upgrade()).inspect(|place| place.set(None));
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_stays_open_until_newer_ones_need_its_room() {
        let (first, open) = (Kept::default(), || File::open("/dev/null"));
        let file = Arc::downgrade(&first.or_open(open).unwrap());
        first.or_open(|| panic!("it was closed early")).unwrap();
        (0..*MOST_KEPT).for_each(|_| drop(Kept::default().or_open(open).unwrap()));
        assert!(file.upgrade().is_none());
    }
}
