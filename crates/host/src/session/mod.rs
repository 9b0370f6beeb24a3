//! What lives and dies with one link to the keeper, and is shared by its bodies: the sandbox, the lease, the caches.

mod alarms;
mod clock;
mod meter;
mod pace;
mod rehearsals;
mod slot;
mod title;
mod view;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use roam_net::channel::Outbox;
use roam_net::resumable::Resumable;
use roam_os::clock::now_ns;
use roam_os::procfs::CoreTimes;
use roam_protocol::Epoch;
use roam_protocol::cpu::Cpu;
use roam_protocol::fscache::{CacheLease, FromCache};
use roam_protocol::image::FileId;
use roam_protocol::lease::{Lease, OVERDUE_NS, RENEWAL_NS};
use roam_protocol::link::{Call, LARGE_CALL_BYTES, News, Report, Request, ToHome};
use roam_protocol::local::FromRunner;
use tokio::sync::{Notify, Semaphore, oneshot};

use self::alarms::Alarms;
pub use self::clock::Clock;
pub use self::meter::{Meter, Tally};
use self::pace::Pace;
pub use self::slot::{Arrival, BodyHandle, LONG_PAUSE, OnDisk, Slot, Waking};
use crate::fscache::FileCache;
use crate::limits::Backlog;
use crate::runner::Runner;
use crate::sandbox::{OpenFile, Published, Sandbox};
use crate::transfer::{Fetcher, Hint, Images, Inputs, MappedFiles, Templates};

pub struct Session {
    pub runner: Rc<Runner>,
    pub outbox: Outbox<ToHome>,
    pub sandbox: Sandbox,
    pub fetcher: Fetcher,
    pub files: Rc<MappedFiles>,
    pub images: Rc<Images>,
    pub inputs: Rc<Inputs>,
    pub templates: Templates,
    pub clock: Clock,
    pub alarms: Alarms,
    pub cache: RefCell<FileCache>,
    piece_fetches: Semaphore,
    early_copies: Semaphore,
    /// Whether its bodies keep a log for replay. Their stubs then answer nothing: every clock reading, CPU time and cached
    /// read comes to the runner as a call.
    pub is_logged: bool,
    /// See `body::in_process`.
    pub patches_libc: bool,
    /// The one that the job is shown.
    pub cpu: Cpu,
    pub slots: RefCell<HashMap<Epoch, Rc<Slot>>>,
    pub backlog: Backlog,
    /// The largest call for whose copies the node has room.
    pub most_call_bytes: Cell<u64>,
    pub pace: Pace,
    lease: Cell<Lease>,
    /// From the latest renewal, to be echoed.
    token: Cell<u64>,
    pub may_home_sleep: Cell<bool>,
    /// When home last sent `ToHost::Evacuating`.
    pub last_evacuating: Cell<Option<Instant>>,
    lapsed: Cell<bool>,
    resting: Cell<bool>,
    replaced: Notify,
    pub guests_changed: Notify,
    /// Is told when the next body ceases to be dormant.
    pub when_stirred: Cell<Option<oneshot::Sender<Instant>>>,
    /// The runner's CPU time as of its last reports.
    reported_times: Cell<CoreTimes>,
    /// What the daemon has been told of the file cache's memory.
    told_cached_bytes: Cell<u64>,
}

impl Session {
    pub async fn open(
        runner: &Rc<Runner>,
        images: Rc<Images>,
        cpu: Cpu,
        is_logged: bool,
        patches_libc: bool,
    ) -> anyhow::Result<Rc<Self>> {
        let node = &runner.spec.node.node;
        cpu.class().fits(&runner.spec.node.cpu.class()).map_err(|misfit| anyhow!("{node} cannot take it: {misfit}"))?;
        let (clock, clocks) = Clock::new(!is_logged)?;
        let (cache, [cache_contents, cache_state]) = FileCache::new()?;
        let (published, lease) = (Published { clocks, cache_contents, cache_state }, Lease::new(lease_now_ns()));
        cache.set_lease_end(lease.end_ns());
        let sandbox = Sandbox::start(runner, published, &cpu, is_logged)
            .await
            .with_context(|| format!("making a sandbox on {node}"))?;
        let (outbox, files) = (Outbox::default(), Rc::new(MappedFiles::new(&runner.spec)));
        Ok(Rc::new(Self {
            fetcher: Fetcher::new(runner.clone(), outbox.clone()),
            inputs: Inputs::new(runner.clone(), outbox.clone(), files.clone()),
            images,
            files,
            templates: Templates::default(),
            runner: runner.clone(),
            outbox,
            sandbox,
            clock,
            alarms: Alarms::new()?,
            cache: RefCell::new(cache),
            piece_fetches: Semaphore::new(view::SIDE_BY_SIDE),
            early_copies: Semaphore::new(view::SIDE_BY_SIDE),
            is_logged,
            patches_libc,
            cpu,
            slots: RefCell::default(),
            backlog: Backlog::default(),
            most_call_bytes: Cell::new(0),
            pace: Pace::default(),
            lease: Cell::new(lease),
            token: Cell::new(0),
            may_home_sleep: Cell::new(false),
            last_evacuating: Cell::new(None),
            lapsed: Cell::new(false),
            resting: Cell::new(false),
            replaced: Notify::new(),
            guests_changed: Notify::new(),
            when_stirred: Cell::new(None),
            reported_times: Cell::new(own_times()),
            told_cached_bytes: Cell::new(0),
        }))
    }

    /// Does the session's own chores. Returns when it has failed, or another link has replaced it.
    pub async fn run(&self, bytes: &Resumable) -> anyhow::Result<()> {
        tokio::select! {
            biased;
            outcome = self.alarms.run() => outcome.context("timing sleeps"),
            outcome = self.keep_lease(bytes) => outcome,
            outcome = self.relieve() => outcome,
            outcome = self.pace.keep(self.runner.terms.subscribe(), || self.wake_bodies()) => outcome,
            () = self.replaced.notified() => Ok(()),
        }
    }

    pub fn replace(&self) {
        self.replaced.notify_one();
    }

    pub fn has_lease(&self) -> bool {
        self.lease.get().holds(lease_now_ns())
    }

    /// Destroys every body.
    pub fn end(&self) {
        self.sandbox.destroy();
        self.fetcher.abandon();
        self.inputs.supply.abandon();
        self.runner.daemon.send(FromRunner::Cached { bytes: 0 });
    }

    /// Home has answered the request for a renewal that was made at `asked_ns`, or has only sent a new token.
    pub fn on_renewal(&self, asked_ns: Option<u64>, token: u64) {
        self.token.set(token);
        let Some(asked_ns) = asked_ns else { return };
        self.clock.rein_in(asked_ns);
        let mut lease = self.lease.get();
        lease.renewed(asked_ns.min(lease_now_ns()));
        self.lease.set(lease);
        self.cache.borrow().set_lease_end(lease.end_ns());
        self.check_lease();
    }

    pub fn tell(&self, epoch: Epoch, news: News) {
        self.outbox.send(ToHome::News(epoch, news));
    }

    pub fn tell_image_kept(&self, image: Epoch, outcome: anyhow::Result<FileId>) {
        self.outbox.send(ToHome::ImageKept(image, outcome.map_err(|error| format!("{error:#}"))));
    }

    pub fn tell_usages(&self) {
        let usage = |slot: &Rc<Slot>| Some((slot.epoch, slot.meter.borrow_mut().as_mut()?.cpu()));
        self.outbox.send(ToHome::Usages(self.slots.borrow().values().filter_map(usage).collect()));
    }

    pub fn tell_cache(&self, epoch: Epoch, message: FromCache) {
        self.outbox.send(ToHome::FromCache(epoch, message));
    }

    /// Whether what was learnt under these leases is still true, as far as home could have said.
    pub fn may_rely_on(&self, leases: &[CacheLease]) -> bool {
        let cache = self.cache.borrow();
        cache.is_current() && cache.stand(leases) && self.has_lease()
    }

    /// Opens a copy of one of home's files in the sandbox.
    pub async fn open_file(&self, id: FileId) -> anyhow::Result<OpenFile> {
        let opening = async {
            let hint = self.cache.borrow().contents_of(id).map(Hint::Bytes);
            self.fetcher.with_hint(id, hint, self.files.open(&self.fetcher, id)).await
        };
        self.sandbox.open_file(id, opening).await
    }

    /// While this holds, no body may run: home may be about to declare them lost.
    pub fn is_lapsed(&self) -> bool {
        self.lapsed.get()
    }

    /// While this holds, no body runs either: see `Watchdog::must_guests_rest`.
    pub fn is_resting(&self) -> bool {
        self.resting.get()
    }

    /// When the bodies must have stopped, on `CLOCK_BOOTTIME`, unless the lease is renewed.
    pub fn overdue_ns(&self) -> u64 {
        self.lease.get().end_ns() + OVERDUE_NS
    }

    pub fn list_guests(&self) {
        let slots = self.slots.borrow();
        let guests = || slots.values().filter(|slot| slot.meter.borrow().is_some());
        let arriving = guests().filter_map(|slot| Some(slot.arrival.get()?.reservation)).collect();
        self.runner.daemon.send(FromRunner::Guests { count: guests().count() as u32, arriving });
        self.runner.daemon.send(FromRunner::Cached { bytes: self.told_cached_bytes.get() });
        self.guests_changed.notify_one();
    }

    /// The file cache is in no guest's cgroup. So the runner holds it to what the daemon allows, and says what it takes.
    pub fn limit_cache(&self, capacity_bytes: u64) {
        self.cache.borrow_mut().set_capacity(capacity_bytes);
        let bytes = self.cache.borrow().blocks.used_bytes();
        if self.told_cached_bytes.replace(bytes) != bytes {
            self.runner.daemon.send(FromRunner::Cached { bytes });
        }
    }

    /// To be told of each call before it is queued.
    pub fn count_call(&self, bytes: u64) {
        if self.outbox.is_empty() && !self.backlog.is_full() {
            self.backlog.clear();
        }
        self.backlog.add(bytes);
    }

    pub fn send_call(&self, epoch: Epoch, call: Call) {
        let bytes = if let Request::Packet(packet) = &call.request { packet.input_bytes() } else { 0 };
        self.count_call(bytes);
        if bytes > LARGE_CALL_BYTES {
            self.outbox.send(ToHome::WantsRoom(bytes));
            self.outbox.close_gate();
        }
        self.tell(epoch, News::Call(call));
    }

    /// Lets the bodies make calls again once a backlog has left.
    async fn relieve(&self) -> anyhow::Result<()> {
        loop {
            self.backlog.filled.notified().await;
            self.outbox.passed().await;
            self.backlog.clear();
            self.wake_bodies();
        }
    }

    /// Until home hears this, it holds the files whose leases it has revoked.
    pub fn tell_passed(&self) {
        self.cache.borrow_mut().newly_passed().inspect(|passed| self.outbox.send(ToHome::Passed(*passed)));
    }

    fn wake_bodies(&self) {
        self.slots.borrow().values().for_each(|slot| slot.wakeup.notify_one());
    }

    async fn keep_lease(&self, bytes: &Resumable) -> anyhow::Result<()> {
        // Home's own runner is paused together with its keeper, and may hold the only copy of an image.
        let is_at_home = self.runner.is_at_home();
        loop {
            let asked_ns = lease_now_ns();
            if self.lease.get().is_abandoned(asked_ns, self.is_logged || self.may_home_sleep.get()) && !is_at_home {
                bail!("home has been silent for too long, so its bodies are destroyed");
            }
            self.check_lease();
            let must_rest = self.runner.watchdog.must_guests_rest();
            // Those that keep a log have chores even if they make no call.
            if self.resting.replace(must_rest) != must_rest || self.is_logged {
                self.wake_bodies();
            }
            // The last of a family to leave share little of a snapshot here, but their next host has it already.
            if !self.runner.terms.borrow().is_shutting_down {
                self.templates.sweep(&self.fetcher);
            }
            for epoch in roam_faults::byzantine::usurped_epochs() {
                self.tell(Epoch(epoch), News::Died("so it says".to_owned()));
            }
            self.outbox.send_urgently(ToHome::Renew { asked_ns, token: self.token.get(), received: bytes.received() });
            self.tell_passed();
            self.tell_reports();
            tokio::time::sleep(Duration::from_nanos(RENEWAL_NS)).await;
        }
    }

    pub fn tell_reports(&self) {
        let reports = self.reports();
        if !reports.is_empty() && !self.is_lapsed() {
            self.outbox.send(ToHome::Reports(reports));
            self.slots.borrow().values().for_each(|slot| slot.tell_title(self));
        }
    }

    /// The runner's own CPU time and wait for a core are put down to the bodies, by the number of their calls.
    fn reports(&self) -> Vec<(Epoch, Report)> {
        let (slots, times) = (self.slots.borrow(), own_times());
        let calls: u64 = slots.values().filter_map(|slot| slot.meter.borrow().as_ref().map(Meter::new_calls)).sum();
        let before = self.reported_times.replace(times);
        let part = |now_ns: u64, before_ns| now_ns.saturating_sub(before_ns).checked_div(calls).unwrap_or(0);
        let per_call = CoreTimes {
            running_ns: part(times.running_ns, before.running_ns),
            queued_ns: part(times.queued_ns, before.queued_ns),
        };
        let is_loading = self.fetcher.is_fetching() || self.inputs.has_loaders();
        let report = |slot: &Rc<Slot>| {
            let report = slot.report(per_call)?;
            // Home would take the node for full.
            let is_paused = report.is_paused && (slot.on_disk.get().is_some() || !self.runner.is_answer_late());
            Some((slot.epoch, Report { is_loading, is_paused, ..report }))
        };
        slots.values().filter_map(report).collect()
    }

    pub fn check_lease(&self) {
        let lapsed = !self.lease.get().holds(lease_now_ns());
        if self.lapsed.replace(lapsed) != lapsed {
            self.clock.set_unread(lapsed);
            self.wake_bodies();
        }
    }
}

fn own_times() -> CoreTimes {
    CoreTimes::of(rustix::thread::gettid().as_raw_pid()).unwrap_or_default()
}

/// Time spent suspended counts against the lease.
fn lease_now_ns() -> u64 {
    now_ns(libc::CLOCK_BOOTTIME)
}
