//! One body, and the task that looks after it from its arrival to its end.
//!
//! A body is registers and memory and nothing else. Its kernel state has no handler, mask or descriptor of the program's,
//! so the faults with which the runner catches instructions disturb nothing.

mod calls;
mod cpu_timers;
mod family;
mod in_process;
mod library;
mod log;
mod moves;
mod paging;
mod parking;
mod reaping;
mod shared_memory;
mod signals;
mod stop_timer;
mod thread;
mod views;
mod waking;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Instant;

use anyhow::Context;
use roam_faults::{Bug, point};
use roam_image::process::ArgumentsEnd;
use roam_os::maps::Index;
use roam_os::seccomp::Notice;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use roam_protocol::image::Vdso;
use roam_protocol::link::{News, Order, Step, ToHome};
use roam_protocol::marshal::Packet;
use roam_protocol::usage::Usage;
use tokio::task::JoinSet;

use self::calls::allocations::Allocations;
use self::calls::deferred::Deferring;
use self::calls::descriptors::Descriptors;
use self::calls::rehearsals::Rehearsing;
use self::cpu_timers::Timers;
use self::in_process::InProcess;
use self::log::{Kept, Log, PollingSites};
use self::moves::Departure;
pub use self::moves::build;
use self::paging::PageFile;
use self::thread::Thread;
use crate::runner::TakenOver;
use crate::session::{BodyHandle, Meter, Session, Waking};
use crate::transfer::Template;

struct Body {
    handle: BodyHandle,
    session: Rc<Session>,
    pid: Pid,
    /// Everything that runs in this memory: its threads, and any vfork child that borrows it.
    threads: BTreeMap<Pid, Thread>,
    vdso: Vdso,
    /// What it, or its parent, was forked from.
    template: Weak<Template>,
    family: family::Family,
    regions: Index,
    /// Every place at which it has had a stand-in for shared memory: see `filter::watch`.
    watched: Vec<Range<u64>>,
    /// Where its present private mappings of files are known to have been writable. Home already watches those pages.
    once_writable: Vec<Range<u64>>,
    /// Its CPU time at its last access to that, or else at its arrival.
    accessed_at_ns: u64,
    semaphores: shared_memory::Semaphores,
    held_lock: shared_memory::HeldLock,
    /// Counts the turns in which its task did more than wait.
    events: u64,
    /// Home has said so, and is not asked again before each large call.
    is_too_large_for_home: bool,
    /// The calls whose data has yet to be copied out of it.
    uncopied: Vec<(Pid, Packet)>,
    allocations: Allocations,
    arguments_end: ArgumentsEnd,
    cpu_timers: Timers,
    descriptors: Descriptors,
    deferring: Deferring,
    rehearsing: Rehearsing,
    in_process: InProcess,
    phase: Phase,
    log: Log,
    polling_sites: PollingSites,
    departure: Option<Box<Departure>>,
    /// Where it maps files that have changed, while it runs on its way home.
    covered: Vec<Range<u64>>,
    /// Where it wears the filters for that.
    once_covered: Vec<Range<u64>>,
    saved: Vec<moves::stale::Saved>,
    /// While some of its memory is on the disk.
    page_file: Option<PageFile>,
    /// It wears `filter::on_disk`.
    has_run_on_disk: bool,
    /// Until then a pre-copy does not slow it down.
    full_speed_until: Instant,
    /// Looks after its priority while it has a lost child to see.
    reaping: JoinSet<()>,
    /// Its threads have been parked because of `must_suspend`.
    is_suspended: bool,
    /// They are parked because this one has asked for an exec, which none of them may outlive.
    execing: Option<Pid>,
    /// An exec has been called and not sent yet. It waits until this time on the host's monotonic clock at most.
    exec_due_ns: Option<u64>,
}

enum Phase {
    /// Only memory so far, of a process that still runs elsewhere.
    Precopied,
    /// Built, but home has not committed the move.
    Arriving,
    Running,
    Frozen,
}

impl Body {
    fn new(handle: BodyHandle, pid: Pid, leader: Thread, vdso: Vdso, usage: Usage) -> io::Result<Self> {
        let regions = Index::open(leader.tracee().live_tid()?)?;
        handle.occupy(Meter::new(leader.tracee().clone(), usage));
        let log = if handle.session.is_logged { Log::Kept(Kept::new(leader.tracee().clone())) } else { Log::None };
        let (session, threads) = (handle.session.clone(), BTreeMap::from([(pid, leader)]));
        Ok(Self {
            log,
            polling_sites: PollingSites::default(),
            handle,
            session,
            pid,
            threads,
            vdso,
            template: Weak::new(),
            family: Default::default(),
            regions,
            watched: Vec::new(),
            once_writable: Vec::new(),
            accessed_at_ns: 0,
            semaphores: Default::default(),
            held_lock: Default::default(),
            events: 0,
            is_too_large_for_home: false,
            uncopied: Vec::new(),
            allocations: Allocations::default(),
            arguments_end: ArgumentsEnd::default(),
            cpu_timers: Timers::default(),
            descriptors: Descriptors::default(),
            deferring: Deferring::default(),
            rehearsing: Rehearsing::default(),
            in_process: InProcess::default(),
            phase: Phase::Arriving,
            departure: None,
            covered: Vec::new(),
            once_covered: Vec::new(),
            saved: Vec::new(),
            page_file: None,
            has_run_on_disk: false,
            full_speed_until: Instant::now(),
            reaping: JoinSet::new(),
            is_suspended: false,
            execing: None,
            exec_due_ns: None,
        })
    }

    async fn live(mut self) {
        while self.handle.last_word.is_none() {
            if let Err(error) = self.turn().await {
                self.handle.last_word = Some(self.explain(&error));
            }
            self.handle.is_leaving.set(self.departure.is_some());
            let goes_home = self.threads.values().filter_map(Thread::call).any(|call| call.goes_home);
            self.handle.set_awaiting_home(goes_home, self.threads.len() > 1);
        }
    }

    fn explain(&self, error: &anyhow::Error) -> News {
        let node = &self.session.runner.spec.node.node;
        if !error.is::<TakenOver>() && self.threads.values().any(|thread| thread.tracee().is_dying()) {
            return News::Died(format!("it was killed on {node}, perhaps for lack of memory"));
        } else if let Log::Replayed(replay) = &self.log {
            return match &replay.trouble {
                Some(trouble) => News::Step(self.handle.epoch, Step::Failed(format!("on {node}: {trouble}"))),
                None => News::Diverged(format!("{error:#}"), replay.progress()),
            };
        }
        tracing::warn!(pid = %self.pid, "{error:#}");
        News::Died(format!("on {node}: {error:#}"))
    }

    async fn turn(&mut self) -> anyhow::Result<()> {
        self.collect_counts();
        self.send_deferred_if_due();
        self.return_positions_if_due()?;
        self.events += 1;
        if let Some((tid, packet)) = self.uncopied.pop() {
            Box::pin(self.copy_inputs(tid, packet)).await
        } else if self.is_suspended != self.must_suspend() {
            self.follow_suspension().await
        } else if self
            .execing
            .take_if(|tid| self.threads.get(tid).is_none_or(|thread| thread.call().is_none()))
            .is_some()
        {
            self.release_all().await
        } else if let Some(tid) = self.next_for_stop_timer() {
            self.put_off_stop_timer(tid).await
        } else if self.must_catch_up_with_timers() {
            Box::pin(self.catch_up_with_timers()).await
        } else if let Some((order, child)) = self.handle.next_order() {
            self.take_order(order, child).await
        } else if self.log.is_due_home() {
            self.note_rest(None);
            self.return_positions();
            self.send_log(Vec::new());
            Ok(())
        } else if let Some((tid, status)) = self.next_status() {
            self.on_stop(tid, status).await?;
            self.session.pace.pay_for_stop().await;
            Ok(())
        } else if let Some(site) = self.in_process.take_hot_site() {
            self.patch(site).await
        } else if let Some(tid) = self.next_waking() {
            self.wake(tid).await
        } else if let Some((tid, deadline)) = self.next_long_wait() {
            self.look_at_wait(tid, deadline).await
        } else if let Some((tid, notice)) =
            self.next_stalled().or_else(|| self.next_put_off()).or_else(|| self.next_notice())
        {
            self.session.pace.note_call();
            if self.waits_for_turn(tid, notice)? { Ok(()) } else { self.on_call(tid, notice).await }
        } else if self.has_paging_to_do() {
            self.page().await
        } else if self.log.is_replayed() {
            Box::pin(self.replay()).await
        } else if self.departure.is_some() {
            self.keep_pace().await
        } else {
            self.events -= 1;
            match self.threads.values().all(Thread::waits_for_runner) {
                true => self.handle.lie_dormant().await,
                false => self.handle.wakeup.notified().await,
            }
            Ok(())
        }
    }

    async fn take_order(&mut self, mut order: Order, child: Option<BodyHandle>) -> anyhow::Result<()> {
        if let Log::Replayed(replay) = &mut self.log {
            let Some(urgent) = replay.sort(order, self.pid)? else { return Ok(()) };
            order = urgent;
        } else if order.is_logged(self.pid) || matches!((&order, &self.phase), (Order::Run, Phase::Arriving)) {
            self.mark(&order).await?;
        }
        self.obey(order, child).await
    }

    async fn obey(&mut self, order: Order, child: Option<BodyHandle>) -> anyhow::Result<()> {
        if !matches!(order, Order::Deferral(_) | Order::Ping(_) | Order::TellProgress(_)) {
            self.give_up_legs();
        }
        match order {
            Order::Build(plan) => self.revise(plan).await,
            Order::Run => self.run().await,
            Order::Pause => self.pause().await,
            Order::Freeze { epoch, whole, standing } => {
                self.session.clone().runner.watchdog.hurry(self.freeze(epoch, whole, &standing)).await
            }
            Order::Precopy { epoch, slack_bytes, stale } => self.start_round(epoch, slack_bytes, stale).await,
            Order::Stay => {
                self.stay();
                Ok(())
            }
            Order::Confirm => {
                self.handle.tell(News::Step(self.handle.epoch, Step::Ready { bytes: 0 }));
                Ok(())
            }
            Order::Ping(id) => {
                self.handle.tell(News::Pong { id, is_near_access: self.is_near_access() });
                Ok(())
            }
            Order::TellProgress(tid) => {
                self.tell_progress(tid);
                Ok(())
            }
            Order::FullSpeed => {
                self.full_speed_until = Instant::now() + roam_image::precopy::FULL_SPEED;
                self.handle.ask_to_wake(Waking::ForLostChild);
                Ok(())
            }
            Order::Reaping(is_reaping) => {
                self.set_reaping(is_reaping);
                Ok(())
            }
            Order::SendPages { to, epoch } => self.send_pages(to, epoch),
            Order::End(_) if Bug::OldCopyRuns.is_planted() && matches!(self.phase, Phase::Frozen) => self.run().await,
            Order::End(pid) if pid == self.pid => {
                point("ending", pid).await;
                let first_thread = self.threads.get_mut(&pid).map(|thread| Box::new(thread.usage()));
                self.handle.last_word = Some(News::Ended(self.meter(Meter::all), first_thread));
                Ok(())
            }
            Order::Orphan => self.stop_own_threads().await,
            Order::End(child) => self.take_back_memory(child).await,
            Order::Reply { tid, sequence, outcome, signals } => {
                self.on_reply(tid, sequence, outcome, signals, child).await
            }
            Order::Signals { tid, signals } => {
                self.withdraw_for_signal(tid, signals.first()).await?;
                self.deliver(tid, signals).await?;
                self.release(tid).await
            }
            Order::JobStopped { tid, stopped } => {
                self.thread(tid)?.job_stopped = stopped;
                self.handle.is_stopped.set(stopped);
                if stopped { self.park_for_home(tid).await } else { self.release(tid).await }
            }
            Order::Look { id, tid, view } => {
                self.send_deferred();
                let sample = self.sample(tid, view).await?.map(Box::new);
                self.session.outbox.send(ToHome::Seen { id, sample });
                Ok(())
            }
            Order::Unshared(descriptors) => {
                descriptors.into_iter().for_each(|descriptor| drop(self.descriptors.add_unshared(descriptor)));
                Ok(())
            }
            Order::Save { image, key } => self.save(image, key).await,
            Order::Replay(_) => anyhow::bail!("home sent a log for a body that is not being replayed"),
            Order::Offer(tid, grant) => self.take_offer(tid, *grant),
            Order::Deferral(deferral) => {
                self.on_deferral(deferral);
                Ok(())
            }
            Order::Limits(limits) => self.on_limits(limits).await,
        }
    }

    fn next_status(&self) -> Option<(Pid, Status)> {
        self.threads.iter().find_map(|(tid, thread)| Some((*tid, thread.tracee().take_status()?)))
    }

    fn takes_calls(&self) -> bool {
        !self.session.backlog.is_full() && !self.session.pace.is_throttled()
    }

    fn next_notice(&self) -> Option<(Pid, Notice)> {
        self.takes_calls().then_some(())?;
        let mut free = self.threads.iter().filter(|(_, thread)| thread.call().is_none());
        free.find_map(|(tid, thread)| Some((*tid, thread.take_notice()?)))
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
        self.handle.meter.borrow_mut().as_mut().map(read).unwrap_or_default()
    }
}
