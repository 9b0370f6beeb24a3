//! Taking in the bodies' calls: each as it comes, or in a batch when many bodies are queueing for a core.
//!
//! A runner that is woken by each call takes the core twice for it, and sends it home alone. So in a rush it pauses while
//! the bodies run, one after the other, up to their next calls. None loses by that, since the cores are never idle.

use std::io;
use std::time::Duration;

use roam_os::seccomp::{Listener, Notice};

/// It is a rush if this many bodies for each core have been answered, and have not called again.
const RUSH_PER_CORE: usize = 8;
const PAUSE: Duration = Duration::from_micros(100);
/// A pause that brings fewer calls than this shows that the bodies have other things to do.
const WORTH_A_PAUSE: usize = 3;
/// Half of what a crowded core has in flight, so that home has one batch while the next is gathered.
const FULL_BATCH: usize = 48;

pub async fn run(listener: &Listener, deliver: impl Fn(Notice)) -> io::Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let drain = || {
        let mut count = 0;
        // A thread calls again only once it has been answered, so this ends.
        while let Some(notice) = listener.receive()? {
            deliver(notice);
            count += 1;
        }
        io::Result::Ok(count)
    };
    loop {
        listener.stirred().await?;
        let mut batch = drain()?;
        while (1..FULL_BATCH * cores).contains(&batch) && listener.released.get() >= RUSH_PER_CORE * cores {
            // No timer of the runtime's is this fine.
            std::thread::sleep(PAUSE);
            let more = drain()?;
            if more < WORTH_A_PAUSE {
                listener.released.set(0);
            }
            batch += more;
        }
    }
}
