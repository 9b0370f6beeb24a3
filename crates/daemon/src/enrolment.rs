//! `roam init`, `invite`, `join` and `revoke`. They work on this node's files, and need no daemon here.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roam_net::enrolment::{self, Authority, Token};
use roam_protocol::NodeId;
use roam_protocol::listing::NodeRow;

use crate::{Settings, revoking, roster, systemd};

/// A token names this many of the machine's addresses of each kind at most.
const ADDRESS_LIMIT: usize = 4;

#[derive(clap::Subcommand)]
pub enum Enrolment {
    /// Found a cluster, with this machine as its first node
    Init {
        /// Have certificates expire after this time, like 365d. Nodes renew them half way, for which this machine must be on
        /// [default: they never expire]
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        lifetime: Option<Duration>,
        #[command(flatten)]
        newcomer: Newcomer,
    },
    /// Print a token with which another machine can join. Run this where `roam init` was run
    Invite {
        /// How long the token lasts, like 90s, 15m or 2h
        #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
        expires: Duration,
        /// How many machines can join with it
        #[arg(long, value_name = "COUNT", default_value = "1")]
        machines: NonZeroU32,
        /// Where the other machine can reach this one [default: this machine's addresses]
        #[arg(long, value_name = "HOST[:PORT]")]
        address: Option<String>,
        #[command(flatten)]
        files: Files,
    },
    /// Make this machine a node of the cluster that gave out the token, unless it is one already
    Join {
        /// What `roam invite` printed, or - to read it from standard input
        token: String,
        #[command(flatten)]
        newcomer: Newcomer,
    },
    /// Shut a node out of the cluster, at the cost of the processes on it. Run this where `roam init` was run
    Revoke {
        node: String,
        #[command(flatten)]
        files: Files,
    },
}

#[derive(clap::Args)]
pub struct Newcomer {
    /// This node's name [default: the one in the settings, or the host name]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    files: Files,
}

#[derive(clap::Args)]
pub struct Files {
    /// The daemon's file of settings [default: /etc/roam/roam.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The folder with this node's certificate and keys [default: /etc/roam]
    #[arg(long, value_name = "FOLDER")]
    identity: Option<PathBuf>,
}

impl Enrolment {
    /// `list_nodes` asks this node's daemon for them, and gives none if it does not answer.
    pub fn run(self, list_nodes: impl FnOnce() -> Vec<NodeRow>) -> Result<()> {
        ensure!(rustix::process::geteuid().is_root(), "only root can change who is in the cluster; use sudo");
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        match self {
            Self::Init { lifetime, newcomer } => {
                let (node, settings) = newcomer.resolve()?;
                forget_former_members(&settings);
                Authority::found_with(&node, &settings.identity(), lifetime)?;
                println!(
                    "{node} has founded a cluster. {} Each other machine needs a `roam invite`.",
                    start(&settings)
                );
            }
            Self::Invite { expires, machines, address, files } => {
                let settings = files.settings()?;
                let authority = Authority::open(&settings.identity())?;
                println!("{}", authority.invite(addresses(address, &settings)?, expires, machines)?);
                let expires = humantime::format_duration(expires);
                let whom =
                    if machines.get() == 1 { "one other machine".into() } else { format!("{machines} machines") };
                eprintln!("Within {expires}, run `roam join` with this token on {whom}.");
            }
            Self::Join { token, newcomer } => {
                let token = if token == "-" { std::io::read_to_string(std::io::stdin())? } else { token };
                let (token, (node, settings)): (Token, _) = (token.parse()?, newcomer.resolve()?);
                if enrolment::has_joined(&token, &node, &settings.identity()) {
                    if !runtime()?.block_on(enrolment::confirm_membership(&token, &settings.identity()))? {
                        eprintln!("The first machine could not be asked whether {node} has been revoked.");
                    }
                    println!("{node} is in this cluster already.");
                    return Ok(());
                }
                forget_former_members(&settings);
                runtime()?.block_on(enrolment::join(&token, &node, &settings.identity()))?;
                println!("{node} has joined the cluster. {}", start(&settings));
            }
            Self::Revoke { node, files } => {
                crate::raise_descriptor_limit();
                let settings = files.settings()?;
                let listed = if is_usual(&settings) { list_nodes() } else { Vec::new() };
                runtime()?.block_on(revoking::revoke(&settings, &NodeId(node), listed))?;
            }
        }
        Ok(())
    }
}

impl Files {
    fn settings(self) -> Result<Settings> {
        let flags = Settings { config: self.config, identity: self.identity, ..Settings::default() };
        if flags.file().symlink_metadata().is_ok() { flags.with_file() } else { Ok(flags) }
    }
}

impl Newcomer {
    fn resolve(self) -> Result<(NodeId, Settings)> {
        let settings = self.files.settings()?;
        if let (Some(given), Some(set)) = (&self.name, &settings.name) {
            ensure!(
                given == set,
                "{} calls this node {set}; change that, or leave out --name",
                settings.file().display()
            );
        }
        let host_name = || {
            let name = rustix::system::uname().nodename().to_string_lossy().to_lowercase();
            name.split('.').next().unwrap_or_default().to_owned()
        };
        Ok((NodeId(self.name.or(settings.name.clone()).unwrap_or_else(host_name)), settings))
    }
}

fn addresses(given: Option<String>, settings: &Settings) -> Result<Vec<String>> {
    let with_port = |ip| SocketAddr::new(ip, settings.port()).to_string();
    match (given, settings.address()) {
        (Some(given), _) => Ok(vec![match given.parse() {
            Ok(ip) => with_port(ip),
            Err(_) if given.contains(':') => given,
            Err(_) => format!("{given}:{}", settings.port()),
        }]),
        (None, Some(ip)) => Ok(vec![with_port(ip)]),
        (None, None) => {
            let interfaces = if_addrs::get_if_addrs().context("listing this machine's addresses; give --address")?;
            let is_local = |ip: &IpAddr| ip.is_loopback() || matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
            let outward = interfaces.iter().map(if_addrs::Interface::ip).filter(|ip| !is_local(ip));
            let of_kind = |is_kind: fn(&IpAddr) -> bool| outward.clone().filter(is_kind).take(ADDRESS_LIMIT);
            let outward: Vec<_> = of_kind(IpAddr::is_ipv4).chain(of_kind(IpAddr::is_ipv6)).map(with_port).collect();
            Ok(if outward.is_empty() { vec![with_port(Ipv4Addr::LOCALHOST.into())] } else { outward })
        }
    }
}

/// Other files than the usual ones are for some other daemon than this machine's own.
fn is_usual(settings: &Settings) -> bool {
    settings.config.is_none() && settings.identity() == Settings::default().identity()
}

/// A roster of an earlier version does not name its cluster. It goes before the new identity comes, which a daemon may
/// be waiting for.
fn forget_former_members(settings: &Settings) {
    if enrolment::is_member(&settings.identity()) {
        return;
    }
    // The state is that of the daemon whose file names this identity. The default folder is the default file's.
    if let Ok(daemon) = (Files { config: settings.config.clone(), identity: None }).settings()
        && daemon.identity() == settings.identity()
        && (daemon.config.is_none() || daemon.state.is_some())
    {
        roster::forget(&daemon.state());
    }
}

/// Gives a new member a fresh start, and says what is left to do.
fn start(settings: &Settings) -> &'static str {
    roster::forget(&settings.identity());
    let started = is_usual(settings).then(|| {
        roster::forget(&settings.state());
        systemd::start_daemon()
    });
    match started.flatten() {
        Some(true) => "Its daemon is running.",
        Some(false) => "Its daemon did not start; `roam doctor` says why.",
        None => "Start `roam daemon`, or restart it if it is running.",
    }
}
