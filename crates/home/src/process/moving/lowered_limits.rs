//! Limits on memory that were lowered from outside the job while the process was away.
//!
//! Natively a process keeps what it has mapped, and only its later allocations fail. A return maps everything anew, so those limits
//! are lifted for that long. Every thread is parked meanwhile.

use std::io;

use roam_image::script::Script;
use roam_os::procfs::{self, Limit};
use roam_os::task::Task;
use roam_os::tracee::Tracee;
use roam_protocol::image::Image;
use roam_stub::layout::deputy_bytes;

const RESOURCES: [u32; 3] = [libc::RLIMIT_AS, libc::RLIMIT_DATA, libc::RLIMIT_MEMLOCK];

/// Those with which the process left, or that it has set itself since. No hard limit is lifted beyond them.
#[derive(Clone, Copy)]
pub struct FormerLimits([Limit; RESOURCES.len()]);

#[must_use]
#[derive(Default)]
pub struct Lifted {
    soft: Vec<Lift>,
    hard: Vec<HardLift>,
}

#[derive(Clone, Copy)]
struct Lift {
    resource: u32,
    before: Limit,
    lifted: Limit,
}

/// It is taken back whatever fails, and not by the deputy, whose memory the job's user can write.
struct HardLift(Task, Lift);

impl FormerLimits {
    pub fn of(thread: &Tracee) -> io::Result<Self> {
        Ok(Self(procfs::limits(thread.live_tid()?, RESOURCES)?))
    }

    /// For a thread that has made this `setrlimit` or `prlimit64`. What a process gives up itself, it never gets back.
    pub fn follow(&mut self, thread: &Tracee, nr: u64, args: &[u64; 6]) -> io::Result<()> {
        let [resource, new] = if nr == libc::SYS_setrlimit as u64 { [args[0], args[1]] } else { [args[1], args[2]] };
        if let Some(index) = RESOURCES.iter().position(|it| *it == resource as u32 && new != 0) {
            self.0[index] = Self::of(thread)?.0[index];
        }
        Ok(())
    }

    pub async fn lift_for(self, image: &Image, thread: &Tracee) -> io::Result<Lifted> {
        let mapped_bytes: u64 = image.mappings.iter().map(|mapping| mapping.range.end - mapping.range.start).sum();
        let (needed_bytes, mut lifts) = (mapped_bytes + deputy_bytes(image.threads.len() as u64), Lifted::default());
        for ((resource, former), before) in RESOURCES.into_iter().zip(self.0).zip(Self::of(thread)?.0) {
            if before.soft >= needed_bytes.min(former.soft) {
                continue;
            }
            let (task, lifted) = (thread.task()?, Limit { soft: former.soft, hard: former.soft });
            // Root may lack the capability, as in a container.
            if before.hard < needed_bytes.min(former.soft) && task.set_limit(resource, lifted).is_ok() {
                lifts.hard.push(HardLift(task, Lift { resource, before, lifted }));
            } else {
                let lifted = Limit { soft: before.hard, ..before };
                set(thread, resource, lifted).await?;
                lifts.soft.push(Lift { resource, before, lifted });
            }
        }
        Ok(lifts)
    }
}

impl Lifted {
    pub async fn put_back(self, thread: &Tracee) -> io::Result<()> {
        drop(self.hard);
        for lift in self.soft {
            let [now] = procfs::limits(thread.live_tid()?, [lift.resource])?;
            set(thread, lift.resource, lift.undone(now)).await?;
        }
        Ok(())
    }
}

impl Lift {
    /// Somebody may have set yet another limit meanwhile. That holds as far as it could have been set without the lift.
    fn undone(self, now: Limit) -> Limit {
        let hard = if now.hard > self.lifted.hard { now.hard } else { now.hard.min(self.before.hard) };
        let soft = if now.soft == self.lifted.soft { self.before.soft } else { now.soft };
        Limit { soft: soft.min(hard), hard }
    }
}

impl Drop for HardLift {
    fn drop(&mut self) {
        let Self(task, lift) = self;
        let limit = procfs::limits(task.tid(), [lift.resource]).map_or(lift.before, |[now]| lift.undone(now));
        // This fails only if the process is gone.
        let _ = task.set_limit(lift.resource, limit);
    }
}

async fn set(thread: &Tracee, resource: u32, Limit { soft, hard }: Limit) -> io::Result<()> {
    let mut script = Script::default();
    let limit = script.data(&[soft, hard]);
    script.call(libc::SYS_prlimit64, &[0, resource.into(), limit]);
    script.run(thread).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_that_is_set_during_a_lift_keeps_no_part_of_it() {
        let limit = |[soft, hard]: [u64; 2]| Limit { soft, hard };
        let lift = Lift { resource: libc::RLIMIT_AS, before: limit([20, 30]), lifted: limit([100, 100]) };
        let undone =
            [[100, 100], [99, 100], [99, 99], [5, 100], [5, 10], [200, 200]].map(|now| lift.undone(limit(now)));
        assert_eq!(undone.map(|it| [it.soft, it.hard]), [[20, 30], [30, 30], [30, 30], [5, 30], [5, 10], [200, 200]]);
    }
}
