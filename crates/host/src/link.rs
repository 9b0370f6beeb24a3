//! Connections to the runner. One of them is the link to the keeper, whose messages are handed out from here.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::os::fd::OwnedFd;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use roam_net::channel::{self, Recipient};
use roam_net::frame;
use roam_net::link::{self, Stream};
use roam_net::local::last_call::{Door, Stake};
use roam_net::pages::MemoryAccess;
use roam_net::resumable::{Health, Resumable};
use roam_protocol::cpu::Cpu;
use roam_protocol::input::{Answer, ToInput};
use roam_protocol::lease::TERM_NS;
use roam_protocol::link::{Order, Outcome, Preface, Purpose, ToHome, ToHost, Transfer};
use tokio::task::JoinSet;

use crate::runner::Runner;
use crate::session::{Arrival, BodyHandle, Session};
use crate::transfer::Images;
use crate::{body, growth};

const GREETING_PATIENCE: Duration = Duration::from_secs(10);
const SHUTDOWN_REMINDER: Duration = Duration::from_millis(500);
const GREETING_LIMIT_BYTES: usize = 32 << 10;
/// A reset most often means that the keeper is gone. If it is not, it finds the link silent and dials within this time.
const RESET_PATIENCE: Duration = Duration::from_nanos(TERM_NS);

/// Home may link again and again. Only the newest link has a session.
pub struct Links {
    runner: Rc<Runner>,
    pub images: Rc<Images>,
    session: RefCell<Weak<Session>>,
    newest: Cell<u64>,
    /// A resumption has it to itself while it is under way.
    current: tokio::sync::Mutex<Current>,
}

/// The link that has the session. The numbers are those of `Purpose::Resume`.
#[derive(Default)]
struct Current {
    number: u64,
    attempt: u64,
    bytes: Weak<Resumable>,
    /// The task that holds its socket, which must end with it.
    outlasting: Weak<Cell<JoinSet<Infallible>>>,
}

impl Current {
    /// See `link::outlast_closed_window`. A link with a log does not depend on its connection.
    fn outlast(&self, stream: &Stream, is_logged: bool) -> std::io::Result<()> {
        if let Some(outlasting) = self.outlasting.upgrade().filter(|_| !is_logged) {
            outlasting.set(JoinSet::from_iter([link::outlast_closed_window(stream)?]));
        }
        Ok(())
    }
}

impl Links {
    pub fn new(runner: Rc<Runner>) -> Self {
        let (session, newest, current) = Default::default();
        Self { images: Rc::new(Images::new(runner.clone())), runner, session, newest, current }
    }

    pub fn session(&self) -> Option<Rc<Session>> {
        self.session.borrow().upgrade()
    }

    /// The word holds until a daemon sends other terms.
    pub async fn answer_last_calls(self: Rc<Self>, door: Door) {
        let heed = || {
            self.runner.terms.send_if_modified(|terms| !std::mem::replace(&mut terms.is_shutting_down, true));
            self.session().map_or_else(Stake::default, |session| Stake {
                guests: session.slots.borrow().len() as u64,
                images: self.images.count() as u64,
                bytes: self.runner.cgroup.memory_used().unwrap_or(0),
                since_sign: session.last_evacuating.get().map(|at| at.elapsed()),
            })
        };
        loop {
            if door.answer(heed).await.is_err_and(|error| error.kind() != std::io::ErrorKind::BrokenPipe) {
                tokio::time::sleep(SHUTDOWN_REMINDER).await;
            }
        }
    }

    /// Finds out what a new connection is for, and serves it.
    pub async fn greet(self: Rc<Self>, socket: OwnedFd) {
        let runner = &self.runner;
        let serve = async {
            let (mut stream, peer) = link::accept(&runner.identity, socket).await?;
            match tokio::time::timeout(GREETING_PATIENCE, frame::read(&mut stream, GREETING_LIMIT_BYTES)).await?? {
                Purpose::Pages => runner.transport.serve(stream, peer, runner.ports.clone()),
                Purpose::Relay(id, offset) => {
                    roam_faults::blob_point("feeding", id.len).await;
                    let blob = runner.registry.get(id).context("a host asked for what is not here")?;
                    runner.transport.feed(stream, blob, offset)
                }
                Purpose::Chunks => {
                    let session = self.session().context("a host asked for input after the link had ended")?;
                    runner.transport.feed_chunks(stream, session.inputs.supply.stock.clone())
                }
                Purpose::Link { number, cpu, is_logged, patches_libc } => {
                    ensure!(peer == runner.spec.home, "{peer} is not the job's home");
                    runner.transport.serve_home_at(stream.get_ref().0.tcp.peer_addr()?.ip());
                    link::narrow(&stream).and(link::persist(&stream))?;
                    roam_faults::job_point("greeted").await;
                    self.serve(stream, number, cpu, is_logged, patches_libc).await?;
                }
                Purpose::Resume { number, attempt, received } => {
                    ensure!(peer == runner.spec.home, "{peer} is not the job's home");
                    roam_faults::job_point("resuming").await;
                    self.resume(stream, number, attempt, received).await?;
                }
            }
            Ok(())
        };
        if let Err(error) = serve.await {
            tracing::warn!(home = %runner.spec.home, "{error:#}");
        }
    }

    /// This grants no lease. The bodies go on only when home renews that.
    async fn resume(&self, mut stream: Stream, number: u64, attempt: u64, received: u64) -> anyhow::Result<()> {
        let mut current = self.current.lock().await;
        let Some(bytes) = current.bytes.upgrade().filter(|_| current.number == number && current.attempt < attempt)
        else {
            return Ok(frame::write(&mut stream, &None::<u64>).await?);
        };
        current.attempt = attempt;
        self.runner.transport.serve_home_at(stream.get_ref().0.tcp.peer_addr()?.ip());
        link::narrow(&stream).and(link::persist(&stream))?;
        current.outlast(&stream, self.session().is_none_or(|session| session.is_logged))?;
        drop(bytes.detach(Health::Reset));
        frame::write(&mut stream, &Some(bytes.received())).await?;
        Ok(bytes.attach(stream, received)?)
    }

    /// Returns when the link is over, and with it every body.
    async fn serve(
        &self,
        mut stream: Stream,
        number: u64,
        cpu: Cpu,
        is_logged: bool,
        patches_libc: bool,
    ) -> anyhow::Result<()> {
        let runner = &self.runner;
        self.newest.update(|newest| newest.max(number));
        let check_newest = || (self.newest.get() == number).then_some(()).context("home has given this link up");
        check_newest()?;
        // Home links anew only after it has declared everything on the old link lost.
        self.session.take().upgrade().inspect(|old| old.replace());
        let session =
            runner.watchdog.hurry(Session::open(runner, self.images.clone(), cpu, is_logged, patches_libc)).await;
        let answer = session.as_ref().map(|_| runner.spec.node.cpu.class()).map_err(|error| format!("{error:#}"));
        frame::write(&mut stream, &answer).await?;
        let session = session?;
        let outlasting = Rc::default();
        let next = Current { number, outlasting: Rc::downgrade(&outlasting), ..Current::default() };
        next.outlast(&stream, is_logged)?;
        let (bytes, mut current) = (Rc::new(Resumable::new(stream, is_logged)), self.current.lock().await);
        check_newest()?;
        self.session.replace(Rc::downgrade(&session));
        *current = Current { bytes: Rc::downgrade(&bytes), ..next };
        drop(current);
        let (inbox, had_lease_at_reset) = (LinkReader(session.clone(), bytes.clone()), Cell::new(false));
        let outcome = tokio::select! {
            biased;
            outcome = session.sandbox.listen() => outcome.context("listening to the sandbox"),
            _ = channel::read(&*bytes, &inbox) => Ok(()),
            _ = session.outbox.write(&*bytes, || ()) => Ok(()),
            outcome = session.run(&bytes) => outcome,
            outcome = growth::guard(&session) => outcome,
            never = tell_of_shutdown(&session) => match never {},
            () = await_final_reset(&session, &bytes, &had_lease_at_reset) => Ok(()),
        };
        if !session.has_lease() && !had_lease_at_reset.get() {
            self.images.await_home();
        }
        session.end();
        outcome
    }
}

async fn tell_of_shutdown(session: &Session) -> Infallible {
    let mut terms = session.runner.terms.subscribe();
    loop {
        let _ = terms.wait_for(|terms| terms.is_shutting_down).await;
        session.outbox.send(ToHome::ShuttingDown);
        session.outbox.passed().await;
        tokio::time::sleep(SHUTDOWN_REMINDER).await;
    }
}

/// Returns when the connection has been reset, and no other has taken its place.
async fn await_final_reset(session: &Session, bytes: &Resumable, had_lease: &Cell<bool>) {
    let mut health = bytes.health();
    while health.wait_for(|health| *health == Health::Reset).await.is_ok() {
        had_lease.set(session.has_lease());
        if tokio::time::timeout(RESET_PATIENCE, health.changed()).await.is_err() {
            return;
        }
        had_lease.set(false);
    }
}

struct LinkReader(Rc<Session>, Rc<Resumable>);

impl Recipient for LinkReader {
    type Preface = Preface;
    type Message = ToHost;

    fn preface(&self, Preface { stamp, revocations }: Preface) {
        self.0.cache.borrow_mut().announce(revocations);
        self.0.clock.observe(&stamp);
    }

    fn message(&self, message: ToHost) {
        let session = &self.0;
        match message {
            ToHost::Renewed { asked_ns, token, received, may_sleep } => {
                self.1.acknowledge(received);
                session.on_renewal(asked_ns, token);
                // A home that has woken may say so before it has renewed the lease, whose lapse its sleep still has to excuse.
                session.may_home_sleep.update(|might| may_sleep || might && session.is_lapsed());
            }
            ToHost::ToCache(message) => {
                session.cache.borrow_mut().receive(message);
                session.tell_passed();
            }
            ToHost::Viewed(number, reply) => session.on_viewed(number, reply),
            ToHost::ToInput(mut message) => {
                if let ToInput(_, Answer::Loan(grant)) = &mut message {
                    session.cache.borrow_mut().take_in(grant);
                }
                session.inputs.supply.receive(message)
            }
            ToHost::Delivery(id, delivery) => session.fetcher.arrived(id, delivery),
            ToHost::CopyImage { image, file, from } => {
                let session = session.clone();
                session.images.expect(image);
                tokio::task::spawn_local(async move {
                    session.tell_image_kept(image, session.images.copy(image, file, from).await);
                });
            }
            ToHost::Fetch { number, file, offset } => {
                let piece = session.templates.blob(file).and_then(|blob| blob.piece(offset).ok());
                session.outbox.send(ToHome::Piece(number, piece.map(Into::into)));
            }
            ToHost::Room => session.outbox.open_gate(),
            ToHost::BeginPages(number, epoch) => {
                let Runner { transport, ports, spec, .. } = &*session.runner;
                transport.begin_pages(number, ports.memory(&Transfer::Get(epoch), &spec.home), session.outbox.clone())
            }
            ToHost::MorePages(number) => session.runner.transport.more_pages(number),
            ToHost::Evacuating => session.last_evacuating.set(Some(Instant::now())),
            ToHost::AskUsages => session.tell_usages(),
            ToHost::ClaimImages(wanted) => {
                let lacking = session.images.claim(wanted);
                lacking.into_iter().for_each(|image| session.tell_image_kept(image, Err(anyhow!("it is gone"))));
                session.outbox.send(ToHome::Life(session.runner.spec.node.life));
            }
            ToHost::ForgetImage(image) => session.images.forget(image),
            ToHost::Order(epoch, Order::Build(plan)) if plan.image.revision.is_none() => {
                let handle = BodyHandle::open(session, epoch);
                handle.arrival.set(Some(Arrival { reservation: plan.reservation, bytes: plan.resident_bytes }));
                body::build(handle, plan);
            }
            ToHost::Order(epoch, mut order) => {
                match &mut order {
                    Order::Offer(_, grant) => session.cache.borrow_mut().take_in(grant),
                    Order::Save { image, .. } => session.images.expect(*image),
                    _ => {}
                }
                // Orders for a forked child may follow at once, before its parent's task has got to it.
                let child = match &order {
                    Order::Reply { outcome: Outcome::Born { epoch: Some(child), .. }, .. } => {
                        Some(BodyHandle::open(session, *child))
                    }
                    _ => None,
                };
                let slot = session.slots.borrow().get(&epoch).cloned();
                slot.inspect(|slot| slot.post(order, child));
            }
        }
    }
}
