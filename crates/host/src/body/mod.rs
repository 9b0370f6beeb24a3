//! One body, and the task that looks after it from its arrival to its end.
//!
//! A body is registers and memory and nothing else. Its kernel state has no handler, mask or descriptor of the program's,
//! so the faults with which the runner catches instructions disturb nothing.

mod accesses;
mod allocations;
mod arrival;
mod births;
mod calls;
mod departure;
mod descriptors;
mod futex;
mod mappings;
mod naps;
mod parking;
mod reads;
mod repeats;
mod sharing;
mod signals;
mod time;
mod views;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Instant;

use anyhow::Context;
use roam_faults::{Bug, point};
use roam_os::maps::Index;
use roam_os::seccomp::Notice;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use roam_protocol::handoff::SequenceCounter;
use roam_protocol::image::{Vdso, Wait};
use roam_protocol::link::{News, Order, Step, ToHome};
use roam_protocol::usage::Usage;

use self::allocations::Allocations;
pub use self::arrival::build;
use self::calls::Outstanding;
use self::departure::Departure;
use self::descriptors::Descriptors;
use self::futex::Waiting;
use self::naps::Naps;
use self::reads::Stall;
use self::repeats::Scopes;
use crate::berth::Berth;
use crate::meter::{Meter, Tally};
use crate::sandbox::Caller;
use crate::session::Session;
use crate::templates::Template;

struct Body {
    berth: Berth,
    session: Rc<Session>,
    pid: Pid,
    /// Everything that runs in this memory: its threads, and any vfork child that borrows it.
    threads: BTreeMap<Pid, Thread>,
    vdso: Vdso,
    /// What it, or its parent, was forked from.
    template: Weak<Template>,
    regions: Index,
    /// Every place at which it has had a stand-in for shared memory: see `filter::watch`.
    watched: Vec<Range<u64>>,
    allocations: Allocations,
    descriptors: Descriptors,
    phase: Phase,
    departure: Option<Box<Departure>>,
    /// Until then a pre-copy does not slow it down.
    full_speed_until: Instant,
    /// Its threads are parked because the lease has lapsed.
    lapsed: bool,
    /// They are parked because the job has no memory left here.
    paused: bool,
    /// They are parked because this one has asked for an exec, which none of them may outlive.
    execing: Option<Pid>,
}

enum Phase {
    /// Only memory so far, of a process that still runs elsewhere.
    Precopied,
    /// Built, but home has not committed the move.
    Arriving,
    Running,
    Frozen,
}

struct Thread {
    caller: Rc<Caller>,
    /// The body's own PID, or that of a vfork child.
    group: Pid,
    posture: Posture,
    call: Option<Outstanding>,
    sequence_counter: SequenceCounter,
    /// A futex wait that it was taken out of.
    owed: Option<Wait>,
    waiting: Option<Waiting>,
    stall: Option<Stall>,
    naps: Naps,
    scopes: Scopes,
    /// The vDSO function that is to stand in for the vsyscall that it is skipping.
    detour: Option<u64>,
    job_stopped: bool,
    /// Stays parked until this vfork child is done with the memory.
    lent_to: Option<Pid>,
    /// Registered only in the program's belief: see `thread::suspend_rseq`.
    rseq: Option<[u64; 3]>,
    tally: Tally,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Posture {
    Running,
    /// Blocked in a call until the notice with this ID is answered.
    Notified(u64),
    /// In a ptrace stop, wound back to before any call that it was in.
    Parked,
}

impl Thread {
    fn new(caller: Rc<Caller>, group: Pid, usage: Usage) -> Self {
        Self {
            caller,
            group,
            posture: Posture::Parked,
            call: None,
            sequence_counter: SequenceCounter::default(),
            owed: None,
            waiting: None,
            stall: None,
            naps: Naps::default(),
            scopes: Scopes::default(),
            detour: None,
            job_stopped: false,
            lent_to: None,
            rseq: None,
            tally: Tally::new(usage),
        }
    }

    fn tracee(&self) -> &Tracee {
        &self.caller.tracee
    }
}

impl Drop for Thread {
    /// A thread that has exited is past harm, and any other takes its process with it.
    fn drop(&mut self) {
        let _ = self.tracee().signal_process(libc::SIGKILL);
    }
}

impl Body {
    fn new(berth: Berth, pid: Pid, leader: Thread, vdso: Vdso, usage: Usage) -> io::Result<Self> {
        let regions = Index::open(leader.tracee().live_tid()?)?;
        berth.occupy(Meter::new(leader.tracee().clone(), usage));
        let (session, threads) = (berth.session.clone(), BTreeMap::from([(pid, leader)]));
        Ok(Self {
            berth,
            session,
            pid,
            threads,
            vdso,
            template: Weak::new(),
            regions,
            watched: Vec::new(),
            allocations: Allocations::default(),
            descriptors: Descriptors::default(),
            phase: Phase::Arriving,
            departure: None,
            full_speed_until: Instant::now(),
            lapsed: false,
            paused: false,
            execing: None,
        })
    }

    async fn live(mut self) {
        while self.berth.last_word.is_none() {
            if let Err(error) = self.turn().await {
                self.berth.last_word = Some(News::Died(self.explain(&error)));
            }
        }
    }

    fn explain(&self, error: &anyhow::Error) -> String {
        let node = &self.session.runner.spec.node.node;
        if self.threads.values().any(|thread| thread.tracee().is_dying()) {
            return format!("it was killed on {node}, perhaps for lack of memory");
        }
        tracing::warn!(pid = %self.pid, "{error:#}");
        format!("on {node}: {error:#}")
    }

    async fn turn(&mut self) -> anyhow::Result<()> {
        if self.lapsed != self.session.is_lapsed() {
            self.follow_lease().await
        } else if self.paused != self.berth.is_paused() {
            self.paused = !self.paused;
            if self.paused { self.park_all().await } else { self.release_all().await }
        } else if self.execing.take_if(|tid| self.threads.get(tid).is_none_or(|thread| thread.call.is_none())).is_some()
        {
            self.release_all().await
        } else if let Some((order, child)) = self.berth.next_order() {
            self.obey(order, child).await
        } else if let Some((tid, status)) = self.next_status() {
            self.on_stop(tid, status).await?;
            self.session.pace.pay_for_stop().await;
            Ok(())
        } else if let Some(tid) = self.next_waking() {
            self.wake(tid).await
        } else if let Some((tid, notice)) = self.next_stalled().or_else(|| self.next_notice()) {
            self.session.pace.note_call();
            self.on_call(tid, notice).await
        } else if self.departure.is_some() {
            self.keep_pace().await
        } else {
            self.berth.wakeup.notified().await;
            Ok(())
        }
    }

    async fn obey(&mut self, order: Order, child: Option<Berth>) -> anyhow::Result<()> {
        match order {
            Order::Build(plan) => self.revise(plan).await,
            Order::Run => self.run().await,
            Order::Pause => self.pause().await,
            Order::Freeze { epoch, whole } => {
                self.session.clone().runner.watchdog.hurry(self.freeze(epoch, whole)).await
            }
            Order::Precopy { epoch, slack_bytes } => self.start_round(epoch, slack_bytes).await,
            Order::Stay => {
                self.stay();
                Ok(())
            }
            Order::Confirm => {
                self.berth.tell(News::Step(self.berth.epoch, Step::Ready { bytes: 0 }));
                Ok(())
            }
            Order::FullSpeed => {
                self.full_speed_until = Instant::now() + roam_image::precopy::FULL_SPEED;
                Ok(())
            }
            Order::SendPages { to, epoch } => self.send_pages(to, epoch),
            Order::End(_) if Bug::OldCopyRuns.is_planted() && matches!(self.phase, Phase::Frozen) => self.run().await,
            Order::End(pid) if pid == self.pid => {
                point("ending", pid).await;
                self.berth.last_word = Some(News::Ended(self.meter(Meter::all)));
                Ok(())
            }
            Order::End(child) => self.take_back_memory(child).await,
            Order::Reply { tid, sequence, outcome, signals } => {
                self.on_reply(tid, sequence, outcome, signals, child).await
            }
            Order::Signals { tid, signals } => {
                self.withdraw(tid).await?;
                self.deliver(tid, signals).await?;
                self.release(tid).await
            }
            Order::JobStopped { tid, stopped } => {
                self.thread(tid)?.job_stopped = stopped;
                if stopped { self.park(tid).await } else { self.release(tid).await }
            }
            Order::Look { id, tid, view } => {
                let sample = self.sample(tid, view).map(Box::new);
                self.session.outbox.send(ToHome::Seen { id, sample });
                Ok(())
            }
            Order::Unshared(descriptors) => {
                descriptors.into_iter().for_each(|descriptor| drop(self.descriptors.add_unshared(descriptor)));
                Ok(())
            }
            Order::Offer(tid, grant) => self.take_offer(tid, *grant),
            Order::Limits(limits) => Ok(arrival::set_limits(&self.tracee(self.pid)?, limits)?),
        }
    }

    fn next_status(&self) -> Option<(Pid, Status)> {
        self.threads.iter().find_map(|(tid, thread)| Some((*tid, thread.tracee().take_status()?)))
    }

    fn next_notice(&self) -> Option<(Pid, Notice)> {
        (!self.session.backlog.is_full() && !self.session.pace.is_resting()).then_some(())?;
        let mut free = self.threads.iter().filter(|(_, thread)| thread.call.is_none());
        free.find_map(|(tid, thread)| Some((*tid, thread.caller.notice.take()?)))
    }

    fn thread(&mut self, tid: Pid) -> anyhow::Result<&mut Thread> {
        self.threads.get_mut(&tid).context("home named a thread that is not here")
    }

    fn tracee(&mut self, tid: Pid) -> anyhow::Result<Tracee> {
        Ok(self.thread(tid)?.tracee().clone())
    }

    fn tids(&self) -> Vec<Pid> {
        self.threads.keys().copied().collect()
    }

    fn meter<T: Default>(&self, read: impl FnOnce(&mut Meter) -> T) -> T {
        self.berth.meter.borrow_mut().as_mut().map(read).unwrap_or_default()
    }
}
