//! The daemon's settings: each is a key of `roam.toml` and a flag of `roam daemon`.

use roam_protocol::local::{MOST_CPUS, RecoverySpec};
use std::collections::HashSet;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use roam_protocol::NodeId;
use roam_protocol::cpu::Cpu;
use serde::Deserialize;

use crate::cores::Cores;
use crate::owner::{Period, YieldTo};
use crate::trouble::BadSetting;
use crate::written::{CpuFeatures, Listening, Size};
use crate::{disk, machine};

const DEFAULT_FILE: &str = "/etc/roam/roam.toml";
pub const DEFAULT_SOCKET: &str = "/run/roam/daemon.sock";
/// A link to the socket that the machine's daemon has taken from the default file, which may name another by now.
pub const SOCKET_IN_FORCE: &str = "/run/roam/socket-in-force";
const METRICS_PORT: u16 = 7627;

#[derive(Clone, Debug, Default, PartialEq, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The file of settings, whose keys are the other flags with _ for - [default: /etc/roam/roam.toml]
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,
    /// Only check the settings, and print the protocol
    #[arg(long)]
    #[serde(skip)]
    pub check: bool,
    /// This node's name, which must be the one in its certificate
    #[arg(long)]
    pub name: Option<String>,
    /// Nodes through which to find the cluster [default: some that `roam join` was told of]
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',')]
    pub peers: Vec<String>,
    /// The address at which other nodes reach this one [default: the one that leads to the peers]
    #[arg(long)]
    pub address: Option<IpAddr>,
    /// For TCP and UDP [default: 326]
    #[arg(long)]
    pub port: Option<u16>,
    /// How many processes can compute here at once [default: one for each core or hyperthread]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub slots: Option<u32>,
    /// The memory to count on, like 12G. Guests may use all but the reserve [default: the machine's]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<Size>,
    /// The memory that is kept free for the owner [default: an eighth]
    #[arg(long, value_name = "SIZE")]
    pub reserve: Option<Size>,
    /// How many cores guests never get, each with all its hyperthreads [default: 0]
    #[arg(long, value_name = "CORES")]
    pub reserve_cores: Option<u32>,
    /// When guests may come, like "mon-fri 19:00-07:00,sat-sun" [default: always]
    #[arg(long, value_name = "PERIOD", value_delimiter = ',')]
    pub hours: Vec<Period>,
    /// What sends guests away [default: keyboard]
    #[arg(long, value_name = "WHAT")]
    pub yield_to: Option<YieldTo>,
    /// Where Prometheus finds /metrics, or `off` [default: 127.0.0.1:7627]
    #[arg(long, value_name = "ADDRESS:PORT")]
    pub metrics: Option<Listening>,
    /// Name users in the metrics, with the CPU time of their jobs
    #[arg(long)]
    pub metrics_by_user: bool,
    /// The CPU features that this home's jobs are shown, so that they can run on weaker and stronger CPUs: a level and
    /// changes to it, like x86-64-v3,+aes [default: all that it has]
    #[arg(long, value_name = "FEATURES")]
    pub baseline: Option<CpuFeatures>,
    /// Behave as if the CPU had only these features, written like the baseline
    #[arg(long, value_name = "FEATURES")]
    pub cpu_features: Option<CpuFeatures>,
    /// Move this home's processes only when a user asks, or their host is drained
    #[arg(long)]
    pub manual: bool,
    /// Run this home's jobs as with `roam run --recover`, unless they say --no-recover
    #[arg(long)]
    pub recover: bool,
    /// Under --recover, take a new image of a process before it has computed for this long [default: 600]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub image_seconds: Option<u32>,
    /// Under --recover, wait this long for hosts that an outage has cut off, before their processes are replayed [default: 900]
    #[arg(long, value_name = "SECONDS")]
    pub outage_seconds: Option<u32>,
    /// Confine this home's jobs to these folders, unless they say otherwise. `.` is a job's own, and `~` its user's home
    #[arg(long, value_name = "FOLDER")]
    pub confine: Vec<PathBuf>,
    /// A folder that all confined jobs may read, if it exists, like /cvmfs. Repeatable
    #[arg(long, value_name = "FOLDER")]
    pub read_only: Vec<PathBuf>,
    /// The nodes or groups that this home's jobs use, unless they say otherwise [default: all]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// A name for some nodes, for use in --hosts, like "lab=desk1,desk2". Repeatable
    #[arg(long, value_name = "NAME=NODES")]
    pub groups: Vec<String>,
    /// Whether root may run jobs, which gives each of their hosts root here [default: true; the package says false]
    #[arg(long, value_name = "BOOL")]
    pub root_jobs: Option<bool>,
    /// The guests' cgroup: below the daemon's own, or from the top if it starts with / [default: guests]
    #[arg(long, value_name = "PATH")]
    pub guests_cgroup: Option<PathBuf>,
    /// The folder with this node's certificate and keys [default: /etc/roam]
    #[arg(long, value_name = "FOLDER")]
    pub identity: Option<PathBuf>,
    /// The folder for what must outlast a restart [default: /var/lib/roam]
    #[arg(long, value_name = "FOLDER")]
    pub state: Option<PathBuf>,
    /// The folder for the programs and libraries of guests [default: /var/cache/roam]
    #[arg(long, value_name = "FOLDER")]
    pub cache: Option<PathBuf>,
    /// Where commands reach the daemon; they find it in the default file of settings, or in $ROAM_SOCKET [default: /run/roam/daemon.sock]
    #[arg(long, value_name = "PATH")]
    pub socket: Option<PathBuf>,
}

impl Settings {
    /// Takes from the file whatever these flags leave open.
    pub(crate) fn with_file(self) -> Result<Settings> {
        // Its server may be yet to come, so this is no mistake after which systemd should give up.
        let is_dangling = self.file().is_symlink() && !self.file().exists();
        ensure!(!is_dangling, "{} is a link to a file that cannot be reached; is it mounted?", self.file().display());
        let remedy = format!("Correct {} or the flag; `roam daemon --help` lists the settings", self.file().display());
        let checked = self.merged().and_then(|settings| settings.check().map(|()| settings));
        Ok(checked.map_err(|error| BadSetting(format!("{error:#}. {remedy}")))?.with_seeds())
    }

    /// Without `peers`, takes those that `roam join` has left.
    pub(crate) fn with_seeds(mut self) -> Settings {
        if self.peers.is_empty() {
            self.peers = roam_net::enrolment::seeds(&self.identity());
        }
        self
    }

    fn merged(self) -> Result<Settings> {
        let path = self.file();
        let text = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound && self.config.is_none() => String::new(),
            text => text.with_context(|| format!("reading {}", path.display()))?,
        };
        let file: Settings = toml::from_str(&text).map_err(|error: toml::de::Error| {
            let number = text[..error.span().map_or(0, |span| span.start)].matches('\n').count();
            let line = text.lines().nth(number).unwrap_or_default().trim();
            anyhow!("line {} of the settings, `{line}`: {}", number + 1, error.message())
        })?;
        Ok(Settings {
            config: self.config,
            check: self.check,
            name: self.name.or(file.name),
            peers: if self.peers.is_empty() { file.peers } else { self.peers },
            address: self.address.or(file.address),
            port: self.port.or(file.port),
            slots: self.slots.or(file.slots),
            memory: self.memory.or(file.memory),
            reserve: self.reserve.or(file.reserve),
            reserve_cores: self.reserve_cores.or(file.reserve_cores),
            hours: if self.hours.is_empty() { file.hours } else { self.hours },
            yield_to: self.yield_to.or(file.yield_to),
            metrics: self.metrics.or(file.metrics),
            metrics_by_user: self.metrics_by_user || file.metrics_by_user,
            baseline: self.baseline.or(file.baseline),
            cpu_features: self.cpu_features.or(file.cpu_features),
            manual: self.manual || file.manual,
            recover: self.recover || file.recover,
            image_seconds: self.image_seconds.or(file.image_seconds),
            outage_seconds: self.outage_seconds.or(file.outage_seconds),
            confine: if self.confine.is_empty() { file.confine } else { self.confine },
            read_only: if self.read_only.is_empty() { file.read_only } else { self.read_only },
            hosts: if self.hosts.is_empty() { file.hosts } else { self.hosts },
            groups: if self.groups.is_empty() { file.groups } else { self.groups },
            root_jobs: self.root_jobs.or(file.root_jobs),
            guests_cgroup: self.guests_cgroup.or(file.guests_cgroup),
            identity: self.identity.or(file.identity),
            state: self.state.or(file.state),
            cache: self.cache.or(file.cache),
            socket: self.socket.or(file.socket),
        })
    }

    /// What the types alone cannot say.
    fn check(&self) -> Result<()> {
        self.check_trust()?;
        let is_of_many = |ip: IpAddr| ip.is_multicast() || ip == Ipv4Addr::BROADCAST;
        ensure!(!self.address().is_some_and(is_of_many), "`address` must be one of this machine's own");
        ensure!(self.port != Some(0), "`port` must be from 1 to 65535");
        ensure!(self.slots != Some(0), "`slots` must be 1 or more; `roam drain` keeps guests away");
        ensure!(self.slots.is_none_or(|slots| slots <= MOST_CPUS), "`slots` must be {MOST_CPUS} at most");
        let is_own = self.guests_cgroup().components().any(|part| matches!(part, Component::Normal(_)));
        ensure!(is_own, "`guests_cgroup` must name a cgroup for the guests alone, like \"guests\"");
        for (key, size) in [("memory", self.memory), ("reserve", self.reserve)] {
            let bytes = size.map_or(0, |size| size.0);
            ensure!(bytes == 0 || bytes >= 1 << 20, "`{key}` is only {bytes} bytes; give it a unit, like \"4G\"");
        }
        let limits = machine::limits(self, &Cores::of_this_process(self), None);
        ensure!(limits.guest_slots() > 0, "`reserve_cores` leaves guests none of {} cores", limits.slots);
        ensure!(limits.guest_bytes() > 0, "`reserve` leaves guests none of {} MB", limits.total_bytes >> 20);
        for peer in &self.peers {
            let host =
                peer.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(&**peer, |(host, _)| host);
            let is_name =
                !host.is_empty() && host.chars().all(|letter| letter.is_alphanumeric() || "-._".contains(letter));
            let is_address = peer.parse::<SocketAddr>().is_ok() || peer.parse::<IpAddr>().is_ok();
            ensure!(is_name || is_address, "'{peer}' in `peers` is not like HOST or HOST:PORT");
        }
        Ok(())
    }

    /// Whether jobs can be held to `confine`, `hosts` and `groups`. A folder or a node may be yet to come, or not answer.
    fn check_trust(&self) -> Result<()> {
        let is_sound = |folder: &Path| {
            let found = folder.is_absolute().then(|| folder.canonicalize().ok()).flatten();
            let is_folder = found.is_none_or(|path| path.is_dir() && path.parent().is_some());
            is_folder && folder.to_str().is_some_and(|name| !name.is_empty())
        };
        for (folder, is_sound) in disk::look_at(&[&self.confine[..], &self.read_only].concat(), is_sound) {
            let key = if self.confine.contains(folder) { "confine" } else { "read_only" };
            ensure!(is_sound, "`{key}` needs folders other than /, not {folder:?}");
        }
        let is_name = |name: &str| !name.is_empty() && !name.contains([',', ' ']);
        let is_node = |name: &str| name == "home" || roam_net::enrolment::check_name(&NodeId(name.into())).is_ok();
        let mut groups = HashSet::new();
        for host in &self.hosts {
            ensure!(
                is_node(host) || self.group(host).is_some(),
                "'{host}' in `hosts` is not the name of one node or group"
            );
        }
        for group in &self.groups {
            let (name, nodes) = group.split_once('=').unwrap_or_default();
            let nodes: Vec<_> = nodes.split(',').map(str::trim).filter(|node| !node.is_empty()).collect();
            let is_sound = is_name(name.trim()) && !nodes.is_empty() && nodes.into_iter().all(is_node);
            ensure!(is_sound, "the group `{group}` should be like \"lab=desk1,desk2\"");
            ensure!(groups.insert(name.trim()), "`groups` has two that are called {name}; make one of them");
            ensure!(name.trim() != "all", "no group can be called `all`, which means every node");
        }
        Ok(())
    }

    /// The CPU that this node offers to guests, and the one that its own jobs are shown.
    pub(crate) fn cpus(&self) -> (Cpu, Cpu) {
        use roam_os::cpu::{XSAVE, can_fault_cpuid, cpuid};
        let mut cpu = Cpu::survey(cpuid, XSAVE.0 as u32, can_fault_cpuid());
        let baseline = self.baseline.or(self.cpu_features).map(|features| features.0);
        if baseline.is_some() && !cpu.faults {
            tracing::warn!("this CPU or kernel cannot make CPUID fault, so no features can be hidden");
        } else if let Some(CpuFeatures(features)) = self.cpu_features {
            cpu = cpu.with_only(features);
        }
        (cpu.clone(), cpu.shown(baseline))
    }

    pub(crate) fn file(&self) -> &Path {
        self.config.as_deref().unwrap_or(Path::new(DEFAULT_FILE))
    }

    pub(crate) fn port(&self) -> u16 {
        self.port.unwrap_or(roam_net::PORT)
    }

    /// The one that other nodes are told, if it is set. `0.0.0.0` and `::` only say where to listen.
    pub(crate) fn address(&self) -> Option<IpAddr> {
        self.address.map(|ip| ip.to_canonical()).filter(|ip| !ip.is_unspecified())
    }

    /// By default every address of both kinds, or of IPv4 on a kernel without IPv6.
    pub(crate) fn listening_address(&self) -> SocketAddr {
        let any = || match UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)) {
            Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(self.address.unwrap_or_else(any), self.port())
    }

    pub(crate) fn metrics(&self) -> Option<SocketAddr> {
        self.metrics.map_or(Some((Ipv4Addr::LOCALHOST, METRICS_PORT).into()), |listening| listening.0)
    }

    pub(crate) fn guests_cgroup(&self) -> PathBuf {
        self.guests_cgroup.clone().unwrap_or_else(|| "guests".into())
    }

    pub(crate) fn identity(&self) -> PathBuf {
        absolute(&self.identity, "/etc/roam")
    }

    /// The nodes of a group.
    pub(crate) fn group(&self, name: &str) -> Option<impl Iterator<Item = &str>> {
        let (_, nodes) =
            self.groups.iter().filter_map(|group| group.split_once('=')).find(|(it, _)| it.trim() == name)?;
        Some(nodes.split(',').map(str::trim))
    }

    pub(crate) fn recovery(&self) -> RecoverySpec {
        let seconds = self.image_seconds.unwrap_or(600).max(1);
        let longest_outage = Duration::from_secs(self.outage_seconds.unwrap_or(900).into());
        RecoverySpec { folder: self.state(), image_period: Duration::from_secs(seconds.into()), longest_outage }
    }

    pub(crate) fn state(&self) -> PathBuf {
        absolute(&self.state, "/var/lib/roam")
    }

    pub(crate) fn cache(&self) -> PathBuf {
        absolute(&self.cache, "/var/cache/roam")
    }

    pub(crate) fn socket(&self) -> PathBuf {
        absolute(&self.socket, DEFAULT_SOCKET)
    }
}

/// The `socket` of the default file, whose other lines may be wrong.
pub fn named_socket() -> Option<PathBuf> {
    let text = std::fs::read_to_string(DEFAULT_FILE).ok()?;
    text.lines().find_map(|line| toml::from_str::<Settings>(line).ok()?.socket)
}

/// Keepers and runners get these paths, and work in another directory.
fn absolute(path: &Option<PathBuf>, default: &str) -> PathBuf {
    path.as_ref().map_or_else(|| default.into(), |path| std::path::absolute(path).unwrap_or_else(|_| path.clone()))
}
