//! Readings of the cycle counter that are left out of the log, since they only decide how long an idle thread polls for work.
//!
//! How many of those a thread makes depends on when its work comes. In a replay it would wait for a reading that the log does not
//! have, while another thread spins for its result. Nothing shows what a program does with a reading, so this goes by the library:
//! OpenBLAS uses the counter for nothing else.

use std::collections::HashMap;

use roam_os::maps::Index;
use roam_os::tracee::Tracee;

use crate::body::library::Library;

const MOST_SITES: usize = 1024;

/// The instructions that have been looked up, by their address.
#[derive(Default)]
pub struct PollingSites(HashMap<u64, bool>);

impl PollingSites {
    pub fn contains(&mut self, thread: &Tracee, regions: &Index, site: u64) -> bool {
        if self.0.len() >= MOST_SITES {
            self.0.clear();
        }
        *self.0.entry(site).or_insert_with(|| {
            let library = regions.at(site).and_then(|code| Library::of(thread, regions, &code));
            library.is_some_and(|library| is_openblas(&library.name))
        })
    }
}

/// Python's wheels bring their own. A library that only mentions it, as a benchmark might, may time its work by the counter.
fn is_openblas(name: &str) -> bool {
    ["libopenblas", "libscipy_openblas"].iter().any(|start| name.starts_with(start))
}

#[cfg(test)]
mod tests {
    use super::is_openblas;

    #[test]
    fn only_openblas_itself_is_taken_to_poll() {
        let own = ["libopenblas.so.0", "libopenblas64_p-r0-0cf96a72.3.23.dev.so", "libscipy_openblas64_-32a4b2a6.so"];
        assert!(own.into_iter().all(is_openblas));
        assert!(!is_openblas("libbench_openblas.so"));
    }
}
