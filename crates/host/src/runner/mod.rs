//! What a runner has for its whole life, whichever link to the keeper is the current one.

mod ports;
mod watchdog;

use std::sync::Arc;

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

pub struct Runner {
    pub spec: RunnerSpec,
    pub daemon: LineSender<FromRunner>,
    pub terms: watch::Sender<Terms>,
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
