//! The job's tracing threads, and which of them gets a newborn.
//!
//! A small job has only the keeper's first thread. A large one has a further one for each of home's other cores. The first then keeps
//! the processes that it has, and so the parent of most others, and passes all newborns on (journal/tracing-threads.md).

use std::sync::Arc;
use std::thread::{self, ThreadId};

use roam_faults::Bug;
use roam_os::locked::Locked;
use roam_protocol::Pid;
use tokio::sync::{Notify, mpsc, oneshot};

/// A job with no more processes than this has one thread. A further thread keeps its own newborns until it has this many above the least.
const FEW_PROCESSES: usize = 32;
const MOST_THREADS: usize = 16;

type Work = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub struct Tracers {
    /// The first is the keeper's first.
    threads: Locked<Vec<Seat>>,
    is_crowded: Notify,
    /// Of the first thread's processes, the one that last had a child.
    launcher: Locked<Option<Pid>>,
}

/// A process's place on a tracing thread.
#[derive(Clone)]
pub struct Seat(Arc<(ThreadId, mpsc::UnboundedSender<Work>)>);

impl Tracers {
    /// The calling thread is ready to trace.
    pub fn enlist(&self) {
        let (sender, mut works) = mpsc::unbounded_channel::<Work>();
        self.threads.borrow_mut().push(Seat(Arc::new((thread::current().id(), sender))));
        tokio::task::spawn_local(async move {
            while let Some(work) = works.recv().await {
                work();
            }
        });
    }

    /// Returns when the job has become large, and says how many further threads it should have.
    pub async fn wanted(&self) -> usize {
        if Bug::RestlessTracers.is_planted() {
            return 3;
        }
        self.is_crowded.notified().await;
        thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS) - 1
    }

    pub fn first(&self) -> Seat {
        self.threads.borrow()[0].clone()
    }

    pub fn here(&self) -> Seat {
        self.threads.borrow().iter().find(|seat| seat.is_here()).expect("only tracing threads ask").clone()
    }

    /// For a process that has been born on the calling thread.
    pub fn for_newborn(&self) -> Seat {
        let (own, threads) = (self.here(), self.threads.borrow());
        let Some(least) = threads[1..].iter().min_by_key(|seat| seat.neighbours()) else {
            if own.neighbours() > FEW_PROCESSES {
                self.is_crowded.notify_one();
            }
            return own;
        };
        if threads[0].is_here() || own.neighbours() > least.neighbours() + FEW_PROCESSES { least.clone() } else { own }
    }

    /// For a process that has just had a child. The first thread has little else to do, so one launcher forks fastest there. Of several, all others leave.
    pub fn for_parent(&self, parent: Pid) -> Option<Seat> {
        let is_on_first = matches!(&self.threads.borrow()[..], [first, _, ..] if first.is_here());
        (is_on_first && self.launcher.replace(Some(parent)).is_some_and(|last| last != parent)).then(|| {
            self.launcher.set(None);
            self.for_newborn()
        })
    }

    /// That of the thread after the calling one.
    pub fn next(&self) -> Seat {
        let threads = self.threads.borrow();
        threads[threads.iter().position(Seat::is_here).map_or(0, |at| (at + 1) % threads.len())].clone()
    }

    /// Returns when each of them has done this.
    pub async fn on_each(&self, work: impl FnOnce() + Clone + Send + 'static) {
        let threads = self.threads.borrow().clone();
        for seat in threads {
            let (work, (sender, done)) = (work.clone(), oneshot::channel::<()>());
            seat.run(move || {
                work();
                drop(sender);
            });
            let _ = done.await;
        }
    }
}

impl Seat {
    pub fn is_here(&self) -> bool {
        self.0.0 == thread::current().id()
    }

    /// Has its thread do this soon. It may start local tasks there.
    pub fn run(&self, work: impl FnOnce() + Send + 'static) {
        let _ = self.0.1.send(Box::new(work));
    }

    fn neighbours(&self) -> usize {
        Arc::strong_count(&self.0)
    }
}
