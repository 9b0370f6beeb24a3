//! Limits on memory that were lowered from outside the job while the process was away.
//!
//! Natively a process keeps what it has mapped, and only its later allocations fail. A return maps everything anew, so those limits
//! are lifted for that long. Every thread is parked meanwhile.

use std::io;

use roam_image::script::Script;
use roam_os::procfs::{self, Limit};
use roam_os::tracee::Tracee;
use roam_protocol::image::Image;
use roam_stub::layout::deputy_bytes;

const RESOURCES: [u32; 2] = [libc::RLIMIT_AS, libc::RLIMIT_DATA];

/// Those with which the process left. No hard limit is lifted beyond them.
#[derive(Clone, Copy)]
pub struct FormerLimits([Limit; 2]);

/// For each resource, what it was and what it has been lifted to.
#[must_use]
pub struct Lifted(Vec<(u32, Limit, Limit)>);

impl FormerLimits {
    pub fn of(thread: &Tracee) -> io::Result<Self> {
        Ok(Self(procfs::limits(thread.live_tid()?, RESOURCES)?))
    }

    pub async fn lift_for(self, image: &Image, thread: &Tracee) -> io::Result<Lifted> {
        let mapped_bytes: u64 = image.mappings.iter().map(|mapping| mapping.range.end - mapping.range.start).sum();
        let (needed_bytes, mut lifted) = (mapped_bytes + deputy_bytes(image.threads.len() as u64), Vec::new());
        for ((resource, former), now) in RESOURCES.into_iter().zip(self.0).zip(Self::of(thread)?.0) {
            if now.soft >= needed_bytes.min(former.soft) {
                continue;
            }
            let as_before = Limit { soft: former.soft, hard: former.soft };
            // Root may lack the capability, as in a container.
            if now.hard < needed_bytes.min(former.soft) && thread.task()?.raise_limit(resource, as_before).is_ok() {
                lifted.push((resource, now, as_before));
            } else {
                let highest = Limit { soft: now.hard, ..now };
                set(thread, resource, highest).await?;
                lifted.push((resource, now, highest));
            }
        }
        Ok(Lifted(lifted))
    }
}

impl Lifted {
    pub async fn put_back(self, thread: &Tracee) -> io::Result<()> {
        for (resource, before, lifted) in self.0 {
            // Somebody may have set yet another.
            if procfs::limits(thread.live_tid()?, [resource])? == [lifted] {
                set(thread, resource, before).await?;
            }
        }
        Ok(())
    }
}

async fn set(thread: &Tracee, resource: u32, Limit { soft, hard }: Limit) -> io::Result<()> {
    let mut script = Script::default();
    let limit = script.data(&[soft, hard]);
    script.call(libc::SYS_setrlimit, &[resource.into(), limit]);
    script.run(thread).await.map(drop)
}
