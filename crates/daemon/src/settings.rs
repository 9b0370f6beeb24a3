//! The daemon's settings: each is a key of `roam.toml` and a flag of `roam daemon`.

use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use roam_protocol::cpu::{Cpu, Features};
use serde::Deserialize;

const DEFAULT_FILE: &str = "/etc/roam/roam.toml";
pub const DEFAULT_SOCKET: &str = "/run/roam/daemon.sock";

#[derive(Clone, Debug, Default, clap::Args, Deserialize)]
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
    /// Nodes through which to find the cluster
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',')]
    pub peers: Vec<String>,
    /// The address at which other nodes reach this one [default: the one that leads to the peers]
    #[arg(long)]
    pub address: Option<IpAddr>,
    /// For TCP and UDP [default: 7626]
    #[arg(long)]
    pub port: Option<u16>,
    /// How many processes can compute here at once [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub slots: Option<u32>,
    /// The memory to count on, like 12G. Guests may use all but the reserve [default: the machine's]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<Size>,
    /// The memory that is kept free for the owner [default: an eighth]
    #[arg(long, value_name = "SIZE")]
    pub reserve: Option<Size>,
    /// The CPU features that this home's jobs are shown, so that they can run on weaker and stronger CPUs: a level and
    /// changes to it, like x86-64-v3,+aes [default: all that it has]
    #[arg(long, value_name = "FEATURES")]
    pub baseline: Option<CpuFeatures>,
    /// Behave as if the CPU had only these features, written like the baseline
    #[arg(long, value_name = "FEATURES")]
    pub cpu_features: Option<CpuFeatures>,
    /// Move this home's processes only when a user asks
    #[arg(long)]
    pub manual: bool,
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
    /// Where commands reach the daemon; they look at $ROAM_SOCKET [default: /run/roam/daemon.sock]
    #[arg(long, value_name = "PATH")]
    pub socket: Option<PathBuf>,
}

impl Settings {
    /// Takes from the file whatever these flags leave open.
    pub(crate) fn with_file(self) -> Result<Settings> {
        let path = self.file();
        let text = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound && self.config.is_none() => String::new(),
            text => text.with_context(|| format!("reading {}", path.display()))?,
        };
        let file: Settings = toml::from_str(&text).with_context(|| format!("reading {}", path.display()))?;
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
            baseline: self.baseline.or(file.baseline),
            cpu_features: self.cpu_features.or(file.cpu_features),
            manual: self.manual || file.manual,
            guests_cgroup: self.guests_cgroup.or(file.guests_cgroup),
            identity: self.identity.or(file.identity),
            state: self.state.or(file.state),
            cache: self.cache.or(file.cache),
            socket: self.socket.or(file.socket),
        })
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

    pub(crate) fn guests_cgroup(&self) -> PathBuf {
        self.guests_cgroup.clone().unwrap_or_else(|| "guests".into())
    }

    pub(crate) fn identity(&self) -> PathBuf {
        absolute(&self.identity, "/etc/roam")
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

/// Keepers and runners get these paths, and work in another directory.
fn absolute(path: &Option<PathBuf>, default: &str) -> PathBuf {
    path.as_ref().map_or_else(|| default.into(), |path| std::path::absolute(path).unwrap_or_else(|_| path.clone()))
}

/// A set of features in its written form.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct CpuFeatures(pub Features);

impl FromStr for CpuFeatures {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse().map(Self)
    }
}

impl TryFrom<String> for CpuFeatures {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// A number of bytes, which may be written like `512M`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "WrittenSize")]
pub struct Size(pub u64);

#[derive(Deserialize)]
#[serde(untagged)]
enum WrittenSize {
    Bytes(u64),
    Text(String),
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Size, String> {
        let size = parse_size::Config::new().with_binary().parse_size(text);
        size.map(Size).map_err(|_| format!("'{text}' is not a size like 512M or 8G"))
    }
}

impl TryFrom<WrittenSize> for Size {
    type Error = String;

    fn try_from(written: WrittenSize) -> Result<Size, String> {
        match written {
            WrittenSize::Bytes(bytes) => Ok(Size(bytes)),
            WrittenSize::Text(text) => text.parse(),
        }
    }
}
