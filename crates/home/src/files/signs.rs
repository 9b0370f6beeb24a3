//! A process maps hundreds of libraries, too many to look at one by one before each reply. But root can store to an installed one,
//! and home's kernel can learn that one on a server has changed, with no event. This finds those that need a look, on any thread.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};

use roam_os::locked::Locked;
use roam_os::writers::Gauge;

use super::held::Held;

/// By the addresses of the files.
#[derive(Default)]
pub struct Signs(Locked<HashMap<usize, Sign>>);

struct Sign {
    held: Weak<Held>,
    /// Each with its reading at rest. Without BPF there are none, and the file's status has to do.
    gauges: Vec<(Gauge, u64)>,
}

impl Signs {
    /// To be called before the file's first look.
    pub fn add(&self, held: &Arc<Held>) {
        let new = || Sign { held: Arc::downgrade(held), gauges: gauges_of(held).unwrap_or_default() };
        self.0.borrow_mut().entry(Arc::as_ptr(held).addr()).or_insert_with(new);
    }

    /// Those that have a writer, or another status than was copied.
    pub fn raised(&self) -> Vec<Arc<Held>> {
        let mut signs = self.0.borrow_mut();
        signs.retain(|_, sign| sign.held.strong_count() > 0);
        let gauges: Vec<_> = signs.values().flat_map(|sign| &sign.gauges).map(|(gauge, _)| *gauge).collect();
        let mut readings = Gauge::read_all(&gauges).unwrap_or_default().into_iter();
        let raised = |Sign { held, gauges }: &Sign| match gauges.is_empty() {
            true => held.upgrade().filter(|held| held.has_new_stamp()),
            false => (gauges.iter().filter(|(_, at_rest)| readings.next() != Some(*at_rest)).count() > 0)
                .then(|| held.upgrade())?,
        };
        signs.values().filter_map(raised).filter(|held| !held.watch.has_changed()).collect()
    }
}

fn gauges_of(held: &Held) -> io::Result<Vec<(Gauge, u64)>> {
    let file = held.file.place.as_fd();
    let stamp = if held.file.server.is_local() { Vec::new() } else { Gauge::of_stamp(file)?.to_vec() };
    let readings = Gauge::read_all(&stamp)?;
    Ok(stamp.into_iter().zip(readings).chain([(Gauge::of_writers(file)?, 0)]).collect())
}
