//! One node: its place in the cluster, the room that it grants, and the keepers and runners that it starts.
//!
//! The daemon is on no job's data path. Keepers and runners are processes of their own, which outlive it and
//! introduce themselves to the next one.

mod address;
mod cluster_jobs;
mod commands;
mod cores;
mod cpus;
mod disk;
pub mod doctor;
mod draining;
mod endings;
mod enrolment;
mod expiry;
mod fair_log;
mod floods;
mod gossip;
mod grants;
mod guests;
mod history;
mod inhibitor;
mod job_files;
mod keepers;
mod kernel;
mod machine;
mod metrics;
mod nodes;
mod orphans;
mod owner;
mod peers;
mod placing;
mod ports;
mod pre_auth;
mod preflight;
mod quotas;
mod residence;
mod revoking;
mod rolls;
mod roster;
mod runners;
mod seeds;
mod server;
mod settings;
mod spawn;
mod speed;
mod state;
mod surroundings;
mod systemd;
mod trouble;
mod trust;
mod upgrade;
mod users;
mod watching;
mod written;

use std::cell::RefCell;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
pub use draining::is_drained_for_good;
pub use enrolment::Enrolment;
use roam_net::identity::Identity;
use roam_net::version::Protocol;
use roam_protocol::NodeId;
use roam_protocol::local::NodeSpec;
pub use settings::{DEFAULT_SOCKET, SOCKET_IN_FORCE, Settings, named_socket};
pub use spawn::{KEEPER_NAME, RUNNER_NAME, SPEC_VARIABLE, keeper_of, waived_by};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{LocalSet, spawn_local};
pub use trouble::{BadSetting, explain};
pub use upgrade::{RELOAD_SIGNAL, confirm_reload};
pub use written::Size;

/// What a daemon reads from other daemons, for fuzzing.
pub mod wire {
    pub use crate::gossip::{Datagram, Hints};
    pub use crate::peers::{Request, Response, Wanted};
}

/// All of a daemon's state. Its tasks share one thread, and none holds a borrow while it waits.
struct Daemon {
    spec: NodeSpec,
    settings: Settings,
    identity: Identity,
    trust: trust::Trust,
    roster: roster::Roster,
    versions: upgrade::Versions,
    started: Instant,
    /// What the kernel lacks, if the node can only be a home.
    cannot_host: Option<String>,
    state: state::State,
    gossip: gossip::Gossip,
    peers: peers::Peers,
    cpus: cpus::Cpus,
    placing: placing::Placing,
    gauge: surroundings::Gauge,
    quotas: quotas::Quotas,
    users: users::Users,
    keepers: RefCell<keepers::Keepers>,
    runners: RefCell<runners::Runners>,
    history: RefCell<history::History>,
    /// Wakes those who wait for a job.
    job_ends: tokio::sync::watch::Sender<()>,
}

impl Daemon {
    fn node(&self) -> &NodeId {
        &self.spec.node
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }
}

/// Serves until SIGTERM or SIGINT, and on SIGHUP starts anew. `flags` take precedence over the settings file.
/// The sockets of the daemon before may be among the `inherited` descriptors.
pub fn run(flags: Settings, inherited: Vec<OwnedFd>) -> Result<()> {
    let settings = flags.clone().with_file()?;
    if settings.check {
        preflight::check(&settings)?;
        println!("The settings are good. This program speaks protocol {}", Protocol::own());
        return Ok(());
    }
    ensure!(rustix::process::geteuid().is_root(), "the daemon must run as root, to trace every user's jobs");
    if let Some(lack) = kernel::lack(kernel::Need::Always) {
        return Err(BadSetting(lack).into());
    }
    raise_descriptor_limit();
    // As under systemd. Users must get through the folders that it makes, and what is private says so itself.
    rustix::process::umask(0o022.into());
    // Its work grows with the number of runners, and its part of a core that they fill would shrink with it.
    if let Err(error) = roam_os::inherit::outweigh_children() {
        tracing::warn!(%error, "the daemon will be slow to answer while its runners are busy");
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = LocalSet::new().block_on(&runtime, serve(flags, settings, inherited));
    // A thread may be waiting for a name server or a disk.
    runtime.shutdown_background();
    outcome
}

async fn serve(flags: Settings, settings: Settings, inherited: Vec<OwnedFd>) -> Result<()> {
    let hangups = signal(SignalKind::hangup())?;
    roam_os::inherit::block_only(&[]);
    upgrade::reap_inherited_children();
    let identity = preflight::load_identity(&settings)?;
    identity.read_files_in_background();
    // `roam join` may have finished since the settings were read.
    let settings = settings.with_seeds();
    let node = identity.node().clone();
    let state = state::State::open(&settings.state())?;
    let ports = ports::Ports::open(&settings, inherited)?;
    let listeners = server::Listeners::bind(&settings, &identity, ports.peers()?, ports.loopback()?)?;
    if flags.config.is_none() && flags.socket.is_none() {
        // Without the link, commands still find the socket in the settings.
        let _ = server::link_to(&settings.socket());
    }
    let generation = state.next_generation()?;
    let cannot_host = kernel::lack(kernel::Need::ToHost).inspect(|lack| tracing::warn!("{lack}"));
    let (cpu, shown) = settings.cpus();
    let (cache, cpu_tag) = (settings.cache(), cpu.class().tag());
    let cpus = cpus::Cpus::new(&cpu);
    std::fs::create_dir_all(&cache).with_context(|| format!("making {}", cache.display()))?;
    let daemon = Rc::new(Daemon {
        spec: NodeSpec {
            node: node.clone(),
            life: u64::from_le_bytes(roam_net::random_bytes()),
            daemon_socket: settings.socket(),
            identity: settings.identity(),
            cpu,
            shown,
        },
        started: Instant::now(),
        gossip: gossip::Gossip::new(&settings, ports.gossip()?, &identity, generation).await?,
        trust: trust::Trust::new(&settings, &identity),
        roster: roster::Roster::load(&settings, &identity),
        versions: upgrade::Versions::new(flags)?,
        identity,
        peers: peers::Peers::default(),
        cpus,
        placing: placing::Placing::new(
            &settings,
            &node,
            cpu_tag,
            generation,
            state.is_draining() || cannot_host.is_some(),
        )?,
        cannot_host,
        gauge: surroundings::Gauge::default(),
        quotas: quotas::Quotas::default(),
        users: users::Users::new(),
        keepers: RefCell::default(),
        runners: RefCell::default(),
        history: RefCell::default(),
        job_ends: Default::default(),
        state,
        settings,
    });
    let address = daemon.gossip.members.borrow().own().address;
    tracing::info!(%node, %address, version = %env!("CARGO_PKG_VERSION"), protocol = %Protocol::own(), "the daemon is up");

    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    daemon.restore_history();
    daemon.mark_earlier_jobs();
    daemon.measure();
    spawn_local(daemon.clone().keep_certificate());
    spawn_local(daemon.clone().watch_owner());
    if let Some(listener) = ports.metrics()? {
        spawn_local(
            daemon.clone().serve_metrics(server::FilteredListener::new(listener, floods::Exempt::Established)?),
        );
    }
    spawn_local(daemon.clone().place());
    spawn_local(daemon.clone().gossip());
    spawn_local(daemon.clone().keep_roster());
    spawn_local(daemon.clone().keep_records());
    spawn_local(daemon.clone().keep_charter());
    spawn_local(daemon.clone().follow_address());
    spawn_local(daemon.clone().keep_awake());
    spawn_local(daemon.clone().keep_program_in_memory());
    spawn_local(daemon.clone().serve(listeners));
    systemd::say_ready();
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        successor = daemon.successor_is_due(hangups) => {
            daemon.leave_cluster();
            ports.pass_on()?;
            return Err(daemon.versions.give_way_to(successor));
        }
    }
    daemon.versions.finish_commands().await;
    daemon.leave_cluster();
    Ok(())
}

/// Keepers inherit this, and need descriptors for each of thousands of processes.
fn raise_descriptor_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
