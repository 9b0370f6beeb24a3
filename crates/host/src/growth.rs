//! Keeps the job's bodies within the memory that the node has granted it, by pausing those that grow.
//!
//! A body that reached a cgroup's limit would be killed, or could not be stopped for a move. So the runner looks often
//! enough to stop it well before. It then asks the daemon for more. If there is none, its home moves the body elsewhere.

use std::time::Duration;

use roam_protocol::local::{FromRunner, Terms};

use crate::session::Session;

/// Many cores that all fill huge pages.
const FASTEST_BYTES_PER_SECOND: f64 = 20e9;
/// In the shortest of these a core fills 20 MB, and the node keeps a tenth of the guests' memory ungranted.
const PAUSES: (Duration, Duration) = (Duration::from_millis(4), Duration::from_millis(250));
/// Bodies that share a core begin to grow one after another, and each is seen only once it has.
const WHILE_OVERRUNNING: Duration = Duration::from_millis(1);

pub async fn guard(session: &Session) -> anyhow::Result<()> {
    let (runner, mut asked_for, mut before_bytes) = (&session.runner, None, 0);
    let mut terms = runner.terms.subscribe();
    loop {
        let to_come = session.slots.borrow().values().map(|slot| slot.bytes_to_come()).fold(0, u64::saturating_add);
        let Terms { limit_bytes, harmless_bytes, .. } = *terms.borrow_and_update();
        let limit_bytes = limit_bytes.saturating_sub(to_come);
        let used_bytes = runner.cgroup.memory_used_if_above(limit_bytes).unwrap_or(0);
        if used_bytes <= limit_bytes {
            session.slots.borrow().values().for_each(|slot| slot.set_paused(false));
            asked_for = None;
        } else {
            session.slots.borrow().values().filter(|slot| slot.is_growing()).for_each(|slot| slot.set_paused(true));
            if asked_for.is_none_or(|at: tokio::time::Instant| at.elapsed() >= PAUSES.1) {
                runner.daemon.send(FromRunner::NeedsMemory);
                asked_for = Some(tokio::time::Instant::now());
            }
        }
        let room_bytes = limit_bytes.saturating_add(harmless_bytes).saturating_sub(used_bytes);
        let pause = Duration::from_secs_f64(room_bytes as f64 / FASTEST_BYTES_PER_SECOND);
        let is_overrunning = used_bytes > limit_bytes.max(std::mem::replace(&mut before_bytes, used_bytes));
        let pause = match session.slots.borrow().is_empty() {
            true => PAUSES.1,
            false if is_overrunning => WHILE_OVERRUNNING,
            false => pause.clamp(PAUSES.0, PAUSES.1),
        };
        tokio::select! {
            () = tokio::time::sleep(pause) => {}
            _ = terms.changed() => {}
            () = session.guests_changed.notified() => {}
        }
    }
}
