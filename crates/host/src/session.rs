//! One link to the keeper, with the sandbox and the bodies that live and die with it.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use roam_net::channel::{self, Outbox, Recipient};
use roam_net::frame;
use roam_net::link::Stream;
use roam_os::clock::now_ns;
use roam_os::procfs::CoreTimes;
use roam_protocol::Epoch;
use roam_protocol::cpu::Cpu;
use roam_protocol::fscache::{CacheLease, FromCache};
use roam_protocol::image::FileId;
use roam_protocol::lease::{Lease, RENEWAL_NS};
use roam_protocol::link::{News, Order, Outcome, Preface, Report, ToHome, ToHost};
use roam_protocol::local::FromRunner;
use tokio::sync::Notify;

use crate::alarms::Alarms;
use crate::berth::{Arrival, Berth, Slot};
use crate::borrowed::Borrowed;
use crate::cache::Cache;
use crate::clock::Clock;
use crate::limits::Backlog;
use crate::meter::Meter;
use crate::pace::Pace;
use crate::sandbox::{Lent, Sandbox};
use crate::supply::Supply;
use crate::templates::Templates;
use crate::{Runner, body, growth};

pub struct Session {
    pub runner: Rc<Runner>,
    pub outbox: Outbox<ToHome>,
    pub sandbox: Sandbox,
    pub supply: Supply,
    pub cache: Cache,
    pub templates: Templates,
    pub clock: Clock,
    pub alarms: Alarms,
    pub borrowed: RefCell<Borrowed>,
    /// The one that the job is shown.
    pub cpu: Cpu,
    pub slots: RefCell<HashMap<Epoch, Rc<Slot>>>,
    pub backlog: Backlog,
    pub pace: Pace,
    lease: Cell<Lease>,
    /// From the latest renewal, to be echoed.
    token: Cell<u64>,
    lapsed: Cell<bool>,
    replaced: Notify,
    pub guests_changed: Notify,
    /// The runner's CPU time as of its last reports.
    reported_times: Cell<CoreTimes>,
}

impl Session {
    /// Returns when the link is over, and with it every body.
    pub async fn serve(runner: &Rc<Runner>, mut stream: Stream, number: u64, cpu: Cpu) -> anyhow::Result<()> {
        runner.newest_link.update(|newest| newest.max(number));
        let check_newest = || (runner.newest_link.get() == number).then_some(()).context("home has given this link up");
        check_newest()?;
        // Home links anew only after it has declared everything on the old link lost.
        runner.session.take().upgrade().inspect(|old| old.replaced.notify_one());
        let session = runner.watchdog.hurry(Self::open(runner, cpu)).await;
        frame::write(
            &mut stream,
            &session.as_ref().map(|_| runner.spec.node.cpu.class()).map_err(|error| format!("{error:#}")),
        )
        .await?;
        let session = session?;
        check_newest()?;
        runner.session.replace(Rc::downgrade(&session));
        let (reader, writer) = tokio::io::split(stream);
        let inbox = Inbox(session.clone());
        let outcome = tokio::select! {
            biased;
            outcome = session.sandbox.listen() => outcome.context("listening to the sandbox"),
            _ = channel::read(reader, &inbox) => Ok(()),
            _ = session.outbox.write(writer, || ()) => Ok(()),
            outcome = session.alarms.run() => outcome.context("timing sleeps"),
            outcome = session.keep_lease() => outcome,
            outcome = session.relieve() => outcome,
            outcome = session.pace.keep(runner.terms.subscribe(), || session.wake_bodies()) => outcome,
            outcome = growth::guard(&session) => outcome,
            () = session.replaced.notified() => Ok(()),
        };
        session.sandbox.destroy();
        session.supply.abandon();
        outcome
    }

    async fn open(runner: &Rc<Runner>, cpu: Cpu) -> anyhow::Result<Rc<Self>> {
        let node = &runner.spec.node.node;
        cpu.class().fits(&runner.spec.node.cpu.class()).map_err(|misfit| anyhow!("{node} cannot take it: {misfit}"))?;
        let (clock, page) = Clock::new()?;
        let sandbox =
            Sandbox::start(runner, page, &cpu).await.with_context(|| format!("making a sandbox on {node}"))?;
        let outbox = Outbox::default();
        Ok(Rc::new(Self {
            supply: Supply::new(runner.clone(), outbox.clone()),
            cache: Cache::new(&runner.spec),
            templates: Templates::default(),
            runner: runner.clone(),
            outbox,
            sandbox,
            clock,
            alarms: Alarms::new()?,
            borrowed: RefCell::default(),
            cpu,
            slots: RefCell::default(),
            backlog: Backlog::default(),
            pace: Pace::default(),
            lease: Cell::new(Lease::new(lease_now_ns())),
            token: Cell::new(0),
            lapsed: Cell::new(false),
            replaced: Notify::new(),
            guests_changed: Notify::new(),
            reported_times: Cell::new(own_times()),
        }))
    }

    pub fn tell(&self, epoch: Epoch, news: News) {
        self.outbox.send(ToHome::News(epoch, news));
    }

    pub fn borrow(&self, epoch: Epoch, message: FromCache) {
        self.outbox.send(ToHome::FromCache(epoch, message));
    }

    /// Whether what was learnt under these leases is still true, as far as home could have said.
    pub fn may_rely_on(&self, leases: &[CacheLease]) -> bool {
        let borrowed = self.borrowed.borrow();
        borrowed.is_current() && borrowed.stand(leases) && self.lease.get().holds(lease_now_ns())
    }

    /// Opens a copy of one of home's files in the sandbox.
    pub async fn lend(&self, id: FileId) -> anyhow::Result<Lent> {
        self.sandbox.lend(id, self.cache.open(&self.supply, id)).await
    }

    /// While this holds, no body may run: home may be about to declare them lost.
    pub fn is_lapsed(&self) -> bool {
        self.lapsed.get()
    }

    pub fn list_guests(&self) {
        let slots = self.slots.borrow();
        let guests = || slots.values().filter(|slot| slot.meter.borrow().is_some());
        let arriving = guests().filter_map(|slot| Some(slot.arrival.get()?.reservation)).collect();
        self.runner.daemon.send(FromRunner::Guests { count: guests().count() as u32, arriving });
        self.guests_changed.notify_one();
    }

    /// To be told of each call before it is queued.
    pub fn count_call(&self, bytes: u64) {
        if self.outbox.is_empty() && !self.backlog.is_full() {
            self.backlog.clear();
        }
        self.backlog.add(bytes);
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

    fn wake_bodies(&self) {
        self.slots.borrow().values().for_each(|slot| slot.wakeup.notify_one());
    }

    async fn keep_lease(&self) -> anyhow::Result<()> {
        loop {
            let asked_ns = lease_now_ns();
            if self.lease.get().is_abandoned(asked_ns) {
                bail!("home has been silent for too long, so its bodies are destroyed");
            }
            self.check_lease();
            self.templates.sweep(&self.supply);
            for epoch in roam_faults::byzantine::usurped_epochs() {
                self.tell(Epoch(epoch), News::Died("so it says".to_owned()));
            }
            self.outbox.send_urgently(ToHome::Renew { asked_ns, token: self.token.get() });
            let reports = self.reports();
            if !reports.is_empty() && !self.is_lapsed() {
                self.outbox.send(ToHome::Reports(reports));
                self.slots.borrow().values().for_each(|slot| slot.tell_title(self));
            }
            tokio::time::sleep(Duration::from_nanos(RENEWAL_NS)).await;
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
        let is_loading = self.supply.is_fetching();
        let report = |slot: &Rc<Slot>| Some((slot.epoch, Report { is_loading, ..slot.report(per_call)? }));
        slots.values().filter_map(report).collect()
    }

    fn check_lease(&self) {
        let lapsed = !self.lease.get().holds(lease_now_ns());
        if self.lapsed.replace(lapsed) != lapsed {
            self.clock.set_unread(lapsed);
            self.slots.borrow().values().for_each(|slot| slot.wakeup.notify_one());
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

struct Inbox(Rc<Session>);

impl Recipient for Inbox {
    type Preface = Preface;
    type Message = ToHost;

    fn preface(&self, Preface { stamp, revocations }: Preface) {
        self.0.borrowed.borrow_mut().announce(revocations);
        self.0.clock.observe(&stamp);
    }

    fn message(&self, message: ToHost) {
        let session = &self.0;
        match message {
            ToHost::Renewed { asked_ns, token } => {
                session.token.set(token);
                let Some(asked_ns) = asked_ns else { return };
                session.clock.rein_in(asked_ns);
                let mut lease = session.lease.get();
                lease.renewed(asked_ns.min(lease_now_ns()));
                session.lease.set(lease);
                session.check_lease();
            }
            ToHost::ToCache(message) => session.borrowed.borrow_mut().receive(message),
            ToHost::Delivery(id, delivery) => session.supply.arrived(id, delivery),
            ToHost::Order(epoch, Order::Build(plan)) if plan.image.revision.is_none() => {
                let berth = Berth::open(session, epoch);
                berth.arrival.set(Some(Arrival { reservation: plan.reservation, bytes: plan.resident_bytes }));
                body::build(berth, plan);
            }
            ToHost::Order(epoch, mut order) => {
                if let Order::Offer(_, grant) = &mut order {
                    session.borrowed.borrow_mut().take_in(grant);
                }
                // Orders for a forked child may follow at once, before its parent's task has got to it.
                let child = match &order {
                    Order::Reply { outcome: Outcome::Born { epoch: Some(child), .. }, .. } => {
                        Some(Berth::open(session, *child))
                    }
                    _ => None,
                };
                let slot = session.slots.borrow().get(&epoch).cloned();
                slot.inspect(|slot| slot.post(order, child));
            }
        }
    }
}
