//! Doing one thing to many nodes at once.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, Result};

use crate::lab::Node;

/// Much of the work is waiting for the kernel, so this many threads pay even on a small machine.
const MAX_THREADS: usize = 16;

/// The first failure ends the work, and is reported with its node's name.
pub fn for_each(nodes: &[Node], work: impl Fn(Node) -> Result<()> + Sync) -> Result<()> {
    let next = AtomicUsize::new(0);
    let worker = || -> Result<()> {
        while let Some(&node) = nodes.get(next.fetch_add(1, Ordering::Relaxed)) {
            work(node).with_context(|| node.name()).inspect_err(|_| next.store(nodes.len(), Ordering::Relaxed))?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..nodes.len().min(MAX_THREADS)).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a panic ends the process"))
    })
}
