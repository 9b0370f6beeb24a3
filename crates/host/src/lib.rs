//! The runner: one process for each job that has guests on this node. It traces their bodies in a sandbox, and answers
//! or forwards their calls.
//!
//! Everything runs on one thread, since only the thread that seized a tracee may make requests of it. Each body has a
//! task (see `body`), and so does the link to the keeper (see `session`).

mod alarms;
mod berth;
mod body;
mod borrowed;
mod cache;
mod clock;
mod depot;
mod growth;
mod holdings;
pub mod instruction;
mod intake;
mod limits;
mod meter;
mod pace;
mod sandbox;
mod session;
mod supply;
mod templates;
mod title;
mod watchdog;

use std::cell::{Cell, RefCell};
use std::os::fd::OwnedFd;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use roam_net::blob::BlobRegistry;
use roam_net::identity::Identity;
use roam_net::local::{Incoming, Line, LineSender, runner_line};
use roam_net::pages::PageTransport;
use roam_net::{frame, link};
use roam_os::cgroup::{Cgroup, MOST_WEIGHT};
use roam_os::tracer::Tracer;
use roam_protocol::link::Purpose;
use roam_protocol::local::{FromRunner, RunnerSpec, Terms, ToRunner};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::depot::Ports;
use crate::session::Session;
use crate::watchdog::Watchdog;

/// A runner that has had no link for this long exits.
const LINGER: Duration = Duration::from_secs(30);
const GREETING_PATIENCE: Duration = Duration::from_secs(10);
const GREETING_LIMIT_BYTES: usize = 32 << 10;

struct Runner {
    spec: RunnerSpec,
    daemon: LineSender<FromRunner>,
    terms: watch::Sender<Terms>,
    /// That of its bodies.
    cgroup: Cgroup,
    users_cgroup: Cgroup,
    tracer: Tracer,
    identity: Identity,
    carrier: PageTransport,
    ports: Arc<Ports>,
    registry: BlobRegistry,
    session: RefCell<Weak<Session>>,
    newest_link: Cell<u64>,
    watchdog: Watchdog,
}

/// Serves the job's keeper, and returns some time after it has gone.
pub fn runner(spec: RunnerSpec) -> anyhow::Result<()> {
    limits::confine_runner().context("limiting the runner's memory")?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let tracer = Tracer::new().context("preparing to trace")?;
        let identity = Identity::load(&spec.node.identity).context("reading this node's certificate")?;
        let own = Cgroup::own().context("finding the runner's cgroup")?;
        let (cgroup, users) = (own.child(&spec.cgroup), spec.cgroup.parent().context("a cgroup without a parent")?);
        let (users_cgroup, guests) =
            (own.child(users), own.child(users.parent().context("a cgroup without a parent")?));
        let Line { sender: daemon, mut receiver } = runner_line(&spec);
        let (carrier, ports, session) =
            (PageTransport::new(identity.clone(), spec.key), Arc::default(), RefCell::default());
        let runner = Rc::new(Runner {
            watchdog: Watchdog::start(guests),
            terms: watch::Sender::default(),
            cgroup,
            users_cgroup,
            spec,
            daemon,
            tracer,
            identity,
            carrier,
            ports,
            registry: BlobRegistry::default(),
            session,
            newest_link: Cell::new(0),
        });
        // A failure is reported when the sandbox is made.
        let _ = runner.make_cgroups();
        let serve = async {
            let mut needed = Instant::now();
            while needed.elapsed() < LINGER {
                let incoming = tokio::time::timeout(LINGER / 10, receiver.recv()).await;
                let session = runner.session.borrow().upgrade();
                // An owner who comes and goes must not keep it alive, and with it the daemon from its upgrade.
                if session.is_some() || !matches!(incoming, Err(_) | Ok(Incoming::Message(ToRunner::Terms(_), _))) {
                    needed = Instant::now();
                }
                match incoming {
                    Ok(Incoming::Connected) => session.iter().for_each(|session| session.list_guests()),
                    Ok(Incoming::Message(ToRunner::Connection, Some(socket))) => {
                        tokio::task::spawn_local(runner.clone().greet(socket));
                    }
                    Ok(Incoming::Message(ToRunner::Terms(terms), _)) => {
                        runner.carrier.set_gentle(terms.is_gentle);
                        runner.terms.send_replace(terms);
                    }
                    _ => {}
                }
            }
        };
        tokio::select! {
            outcome = runner.tracer.run() => outcome.context("waiting for guests"),
            () = serve => Ok(()),
        }
    })
}

impl Runner {
    /// Again for each link, since a daemon that starts removes those that are empty.
    fn make_cgroups(&self) -> std::io::Result<()> {
        for cgroup in [&self.users_cgroup, &self.cgroup] {
            let is_new = cgroup.is_idle().is_none();
            cgroup.create()?;
            // The daemon gives it its true weight once it has guests.
            let _ = is_new.then(|| cgroup.set_weight(MOST_WEIGHT));
        }
        Ok(())
    }

    async fn greet(self: Rc<Self>, socket: OwnedFd) {
        let serve = async {
            let (mut stream, peer) = link::accept(&self.identity, socket).await?;
            match tokio::time::timeout(GREETING_PATIENCE, frame::read(&mut stream, GREETING_LIMIT_BYTES)).await?? {
                Purpose::Pages => self.carrier.serve(stream, peer, self.ports.clone()),
                Purpose::Relay(id, offset) => {
                    roam_faults::blob_point("feeding", id.len).await;
                    self.carrier.feed(
                        stream,
                        self.registry.get(id).context("a host asked for what is not here")?,
                        offset,
                    )
                }
                Purpose::Link { number, cpu } => {
                    ensure!(peer == self.spec.home, "{peer} is not the job's home");
                    roam_faults::job_point("greeted").await;
                    Session::serve(&self, stream, number, cpu).await?;
                }
            }
            Ok(())
        };
        if let Err(error) = serve.await {
            tracing::warn!(home = %self.spec.home, "{error:#}");
        }
    }
}
