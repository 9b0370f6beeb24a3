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
use roam_protocol::Epoch;
use roam_protocol::cpu::Cpu;
use roam_protocol::image::FileId;
use roam_protocol::lease::{Lease, RENEWAL_NS};
use roam_protocol::lending::{Borrowing, Pledge};
use roam_protocol::link::{News, Order, Outcome, Preface, ToHome, ToHost};
use roam_protocol::local::FromRunner;
use tokio::sync::Notify;

use crate::alarms::Alarms;
use crate::berth::{Berth, Slot};
use crate::borrowed::Borrowed;
use crate::cache::Cache;
use crate::clock::Clock;
use crate::limits::Backlog;
use crate::sandbox::{Lent, Sandbox};
use crate::supply::Supply;
use crate::templates::Templates;
use crate::{Runner, body};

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
    lease: Cell<Lease>,
    /// From the latest renewal, to be echoed.
    token: Cell<u64>,
    lapsed: Cell<bool>,
    replaced: Notify,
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
            cache: Cache::new(&runner.spec.cache),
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
            lease: Cell::new(Lease::new(lease_now_ns())),
            token: Cell::new(0),
            lapsed: Cell::new(false),
            replaced: Notify::new(),
        }))
    }

    pub fn tell(&self, epoch: Epoch, news: News) {
        self.outbox.send(ToHome::News(epoch, news));
    }

    pub fn borrow(&self, epoch: Epoch, message: Borrowing) {
        self.outbox.send(ToHome::Borrowing(epoch, message));
    }

    /// Whether what was learnt under these pledges is still true, as far as home could have said.
    pub fn may_rely_on(&self, pledges: &[Pledge]) -> bool {
        let borrowed = self.borrowed.borrow();
        borrowed.is_current() && borrowed.stand(pledges) && self.lease.get().holds(lease_now_ns())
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
        let guests = self.slots.borrow().values().filter_map(|slot| slot.guest()).collect();
        self.runner.daemon.send(FromRunner::Guests { guests, lapsed: self.is_lapsed() });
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
            self.slots.borrow().values().for_each(|slot| slot.bell.notify_one());
        }
    }

    async fn keep_lease(&self) -> anyhow::Result<()> {
        loop {
            let asked_ns = lease_now_ns();
            if self.lease.get().is_abandoned(asked_ns) {
                bail!("home has been silent for too long, so its bodies are destroyed");
            }
            self.check_lease();
            self.templates.sweep(&self.supply);
            for epoch in roam_faults::treason::usurped_epochs() {
                self.tell(Epoch(epoch), News::Died("so it says".to_owned()));
            }
            self.outbox.send_urgently(ToHome::Renew { asked_ns, token: self.token.get() });
            let reports: Vec<_> = self.slots.borrow().values().filter_map(|slot| slot.report()).collect();
            if !reports.is_empty() && !self.is_lapsed() {
                self.outbox.send(ToHome::Reports(reports));
                self.slots.borrow().values().for_each(|slot| slot.tell_title(self));
            }
            tokio::time::sleep(Duration::from_nanos(RENEWAL_NS)).await;
        }
    }

    fn check_lease(&self) {
        let lapsed = !self.lease.get().holds(lease_now_ns());
        if self.lapsed.replace(lapsed) != lapsed {
            self.clock.set_unread(lapsed);
            self.list_guests();
            self.slots.borrow().values().for_each(|slot| slot.bell.notify_one());
        }
    }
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
            ToHost::Lending(message) => session.borrowed.borrow_mut().receive(message),
            ToHost::Delivery(id, delivery) => session.supply.arrived(id, delivery),
            ToHost::Order(epoch, Order::Build(plan)) if plan.image.revision.is_none() => {
                let berth = Berth::open(session, epoch);
                berth.arriving_under.set(Some(plan.reservation));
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
