//! Keeps the large calls of a job from filling home's memory.
//!
//! The keeper has two or three copies of a call's data while that crosses the link, and any number of processes may call at once.
//! So large calls take turns. One that is larger than the whole budget goes alone, and none is split.
//!
//! Nothing can deadlock here, since a call has its room for only so long, whatever it is waiting for at home.
//! Nor can one host that is slow or silent hold up the others: its calls move to a spare budget, and it never has more than one budget's worth.
//! Calls that find the spare budget taken may use a part of home's free memory instead. If that is too little for them, it goes to
//! the smaller calls that they are holding up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use roam_protocol::marshal::MAX_SIZE;
use tokio::sync::{Semaphore, oneshot, watch};

/// Half a second of a gigabit link, which is enough to keep that busy.
const BUDGET_BYTES: u64 = 64 << 20;
/// A call is slow if it takes this much longer than it would at that speed, which is under half of a gigabit link's.
const SLACK: Duration = Duration::from_secs(1);
const BYTES_PER_MICROSECOND: u64 = 50;
/// For three copies of such a slow call, and of a like one in each budget, with a little to spare.
const FREE_BYTES_PER_SLOW_BYTE: u64 = 10;
const LOOK_PERIOD: Duration = Duration::from_millis(250);

/// For one direction, as one host sees it. Room is granted in the order in which it was asked for.
#[derive(Clone)]
pub struct Budget {
    own: Arc<Semaphore>,
    /// These two are the whole job's.
    usual: Arc<Semaphore>,
    spare: Arc<Semaphore>,
    /// How many slow calls are in the usual budget for lack of any other place.
    stuck: watch::Sender<usize>,
    overflow: Arc<Overflow>,
}

struct Stuck<'a>(&'a watch::Sender<usize>);

impl<'a> Stuck<'a> {
    fn new(count: &'a watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

impl Drop for Stuck<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

/// The calls that are in no budget, in both directions.
#[derive(Default)]
pub struct Overflow {
    free_bytes: AtomicU64,
    taken_bytes: AtomicU64,
}

struct Overflowing<'a>(&'a Overflow, u64);

impl Overflow {
    /// The job's part of what is still free at home.
    pub fn set_free_bytes(&self, bytes: u64) {
        self.free_bytes.store(bytes, SeqCst);
    }

    async fn enter(&self, bytes: u64) -> Overflowing<'_> {
        let fits = |all: &u64| *all <= self.free_bytes.load(SeqCst) / FREE_BYTES_PER_SLOW_BYTE;
        while self.taken_bytes.fetch_update(SeqCst, SeqCst, |taken| taken.checked_add(bytes).filter(fits)).is_err() {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
        Overflowing(self, bytes)
    }
}

impl Drop for Overflowing<'_> {
    fn drop(&mut self) {
        self.0.taken_bytes.fetch_sub(self.1, SeqCst);
    }
}

/// A call's part of the budget, or its place in the queue. Dropping it gives that up.
#[derive(Debug)]
pub struct Room {
    is_granted: Arc<AtomicBool>,
    _wanted: oneshot::Sender<()>,
}

fn whole() -> Arc<Semaphore> {
    Arc::new(Semaphore::new(BUDGET_BYTES as usize))
}

impl Budget {
    pub fn new(overflow: Arc<Overflow>) -> Self {
        Self { own: whole(), usual: whole(), spare: whole(), stuck: watch::Sender::new(0), overflow }
    }

    pub fn for_another_host(&self) -> Self {
        Self { own: whole(), ..self.clone() }
    }

    /// `tenure` begins when the room is granted. Once that ends or the room is dropped, and then `leaving` has ended, the bytes are free.
    pub fn ask(
        &self,
        bytes: u64,
        tenure: impl Future<Output = ()> + Send + 'static,
        leaving: impl Future<Output = ()> + Send + 'static,
    ) -> Room {
        let (Self { own, usual, spare, stuck, overflow }, (_wanted, mut dropped)) = (self.clone(), oneshot::channel());
        let room = Room { is_granted: Arc::default(), _wanted };
        let is_granted = room.is_granted.clone();
        tokio::spawn(async move {
            let part = bytes.min(BUDGET_BYTES) as u32;
            let go_round = async {
                let _ = stuck.subscribe().wait_for(|count| *count > 0).await;
                overflow.enter(bytes).await
            };
            let shared = async {
                tokio::select! {
                    biased;
                    usual = usual.acquire_many(part) => Ok(usual),
                    overflowing = go_round => Err(overflowing),
                }
            };
            let (_own, taken) = tokio::select! {
                both = async { (own.acquire_many(part).await, shared.await) } => both,
                _ = &mut dropped => return,
            };
            is_granted.store(true, SeqCst);
            let stay = async {
                tokio::select! {
                    () = tenure => {}
                    _ = dropped => {}
                }
                leaving.await
            };
            let step_aside = async {
                if taken.is_err() {
                    return std::future::pending().await;
                }
                tokio::time::sleep(SLACK + Duration::from_micros(bytes.min(MAX_SIZE) / BYTES_PER_MICROSECOND)).await;
                let meanwhile = async {
                    let _stuck = Stuck::new(&stuck);
                    std::future::pending().await
                };
                let _instead = tokio::select! {
                    biased;
                    spare = spare.acquire_many(part) => Ok(spare),
                    overflowing = overflow.enter(bytes) => Err(overflowing),
                    never = meanwhile => never,
                };
                drop(taken);
                std::future::pending().await
            };
            tokio::select! {
                () = stay => {}
                () = step_aside => {}
            }
        });
        room
    }
}

impl Room {
    pub fn is_granted(&self) -> bool {
        self.is_granted.load(SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn room_passes_on_when_it_is_dropped_or_its_tenure_ends() {
        let (budget, (end, ended)) = (Budget::new(Arc::default()), oneshot::channel());
        let first = budget.ask(4 * BUDGET_BYTES, pending(), ready(()));
        let blocked = budget.ask(BUDGET_BYTES, async { ended.await.unwrap() }, ready(()));
        let last = budget.ask(1, pending(), ready(()));
        let settle = || tokio::time::sleep(std::time::Duration::from_millis(10));
        settle().await;
        assert!(first.is_granted() && !blocked.is_granted());
        drop(first);
        settle().await;
        assert!(blocked.is_granted() && !last.is_granted());
        end.send(()).unwrap();
        settle().await;
        assert!(last.is_granted());
    }
}
