//! What a runner has for its whole life, whichever link to the keeper is the current one.

mod ports;
mod watchdog;

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use roam_net::blob::BlobRegistry;
use roam_net::identity::Identity;
use roam_net::local::LineSender;
use roam_net::pages::PageTransport;
use roam_os::cgroup::{Cgroup, MOST_WEIGHT};
use roam_os::tracer::Tracer;
use roam_protocol::local::{FromRunner, RunnerSpec, Terms};
use tokio::sync::watch;

use self::ports::Ports;
use self::watchdog::Watchdog;
pub use self::watchdog::{Rush, TakenOver};

/// A daemon's answer is late after the first. After the second the daemon is taken to hang, and the runner acts for it.
const ANSWER_PATIENCE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

pub struct Runner {
    pub spec: RunnerSpec,
    pub daemon: LineSender<FromRunner>,
    pub terms: watch::Sender<Terms>,
    /// When it first asked for terms that have yet to come.
    pub unanswered_since: Cell<Option<Instant>>,
    /// That of its bodies.
    pub cgroup: Cgroup,
    pub users_cgroup: Cgroup,
    /// That of all the node's guests.
    pub guests_cgroup: Cgroup,
    pub tracer: Tracer,
    pub identity: Identity,
    pub transport: PageTransport,
    pub ports: Arc<Ports>,
    pub registry: BlobRegistry,
    pub watchdog: Watchdog,
}

impl Runner {
    pub fn new(spec: RunnerSpec, daemon: LineSender<FromRunner>) -> anyhow::Result<Self> {
        let tracer = Tracer::new().context("preparing to trace")?;
        let identity = Identity::inherit(&spec.node.identity).context("reading this node's certificate")?;
        identity.read_files_in_background();
        let own = Cgroup::own().context("finding the runner's cgroup")?;
        let users = spec.cgroup.parent().context("a cgroup without a parent")?;
        let guests = users.parent().context("a cgroup without a parent")?;
        let terms = watch::Sender::default();
        Ok(Self {
            watchdog: Watchdog::start(own.child(guests), daemon.clone(), terms.subscribe()),
            terms,
            unanswered_since: Cell::new(None),
            cgroup: own.child(&spec.cgroup),
            users_cgroup: own.child(users),
            guests_cgroup: own.child(guests),
            transport: PageTransport::new(identity.clone(), spec.key),
            ports: Arc::default(),
            registry: BlobRegistry::default(),
            spec,
            daemon,
            tracer,
            identity,
        })
    }

    /// Then its bodies are replays or waiters, and no guests.
    pub fn is_at_home(&self) -> bool {
        self.spec.home == self.spec.node.node
    }

    pub fn ask_for_terms(&self) {
        if self.unanswered_since.get().is_none() {
            self.unanswered_since.set(Some(Instant::now()));
            self.daemon.send(FromRunner::AskTerms);
        }
    }

    /// Whether the daemon is gone or hangs.
    pub fn is_unattended(&self) -> bool {
        self.daemon.is_away() || self.unanswered_for() >= ANSWER_PATIENCE.1
    }

    /// Whether the daemon is slow to answer, and the runner has had no time yet to act for it.
    pub fn is_answer_late(&self) -> bool {
        !self.daemon.is_away() && (ANSWER_PATIENCE.0..3 * ANSWER_PATIENCE.1).contains(&self.unanswered_for())
    }

    fn unanswered_for(&self) -> Duration {
        self.unanswered_since.get().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Again for each link, since a daemon that starts removes those that are empty.
    pub fn make_cgroups(&self) -> std::io::Result<()> {
        for cgroup in [&self.users_cgroup, &self.cgroup] {
            let is_new = cgroup.is_idle().is_none();
            cgroup.create()?;
            // The daemon gives it its true weight once it has guests.
            let _ = is_new.then(|| cgroup.set_weight(MOST_WEIGHT));
        }
        Ok(())
    }
}
