//! A lab's folder, its record, and where each node's files and cgroups are.
//!
//! ```text
//! $ROAM_LAB/lab.json  bin/roam  switch.pid          roam-lab-HASH/switch
//!           n0/home etc state cache log init.pid                  n0/system             init, daemon, keepers, runners
//!                                                                 n0/login, n0/guests   programs; in n0/share if fractional
//! ```

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use roam_os::cgroup::Cgroup;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use serde::{Deserialize, Serialize};

use crate::options::{Cpus, node_index};

pub const CGROUP_PREFIX: &str = "roam-lab-";
const RECORD: &str = "lab.json";

/// `$ROAM_LAB`.
#[derive(Clone, Default)]
pub struct Folder(pub PathBuf);

impl Folder {
    pub fn from_environment() -> Result<Folder> {
        let named = std::env::var_os("ROAM_LAB").filter(|path| !path.is_empty());
        Ok(Folder(std::path::absolute(named.unwrap_or("/var/tmp/roam-lab".into()))?))
    }

    /// Keeps other commands from starting or ending this lab until the result is dropped.
    pub fn lock(&self) -> Result<File> {
        lock(&self.0)
    }

    pub fn cgroup_name(&self) -> Result<String> {
        let hash = blake3::hash(self.0.canonicalize()?.as_os_str().as_bytes());
        Ok(format!("{CGROUP_PREFIX}{}", &hash.to_hex()[..12]))
    }
}

pub fn lock(folder: &Path) -> Result<File> {
    let locked = File::open(folder).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("locking {}", folder.display()))
}

/// What `up` decided. It is on disk before anything else exists, so that `down` can always find it all.
#[derive(Serialize, Deserialize)]
pub struct Lab {
    #[serde(skip)]
    pub folder: Folder,
    /// The cgroup in which `up` ran.
    pub parent_cgroup: Cgroup,
    pub cgroup_name: String,
    /// For each node.
    pub link_bits_per_second: Vec<Option<u64>>,
    /// Added to every round trip.
    #[serde(default)]
    pub delay: Option<Duration>,
    pub machines: Vec<Machine>,
}

/// A node's hardware.
#[derive(Serialize, Deserialize)]
pub struct Machine {
    pub cpus: Cpus,
    /// Where its programs run.
    pub cores: Vec<usize>,
    pub memory_bytes: u64,
    /// Lines for its roam.toml.
    #[serde(default)]
    pub cpu_settings: String,
}

impl Lab {
    pub fn find(folder: &Folder) -> Result<Option<Lab>> {
        let path = folder.0.join(RECORD);
        let record = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            record => record.with_context(|| format!("reading {}", path.display()))?,
        };
        let lab = serde_json::from_slice(&record).with_context(|| format!("reading {}", path.display()))?;
        Ok(Some(Lab { folder: folder.clone(), ..lab }))
    }

    pub fn open(folder: &Folder) -> Result<Lab> {
        let advice =
            || format!("no lab is up in {}; run `roam lab up --nodes 3`, or set $ROAM_LAB", folder.0.display());
        Lab::find(folder)?.with_context(advice)
    }

    pub fn save(&self) -> Result<()> {
        let precopy = self.path("lab.json.new");
        fs::write(&precopy, serde_json::to_vec(self)?).with_context(|| format!("writing {}", precopy.display()))?;
        Ok(fs::rename(precopy, self.path(RECORD))?)
    }

    pub fn forget(&self) -> Result<()> {
        fs::remove_file(self.path(RECORD)).context("removing the lab's record")
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.0.join(name)
    }

    pub fn cgroup(&self) -> Cgroup {
        self.parent_cgroup.child(&self.cgroup_name)
    }

    pub fn nodes(&self) -> Vec<Node<'_>> {
        (0..self.machines.len()).map(|index| Node { lab: self, index }).collect()
    }

    pub fn node(&self, name: &str) -> Result<Node<'_>> {
        Ok(Node { lab: self, index: node_index(name, self.machines.len())? })
    }

    /// In order, each once.
    pub fn nodes_named(&self, names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Vec<Node<'_>>> {
        let mut nodes = names.into_iter().map(|name| self.node(name.as_ref())).collect::<Result<Vec<_>>>()?;
        nodes.sort_by_key(|node| node.index);
        nodes.dedup_by_key(|node| node.index);
        Ok(nodes)
    }

    /// `roam lab`, for this lab.
    pub fn command(&self) -> Command {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("roam").env("ROAM_LAB", &self.folder.0).arg("lab");
        command
    }

    pub fn switch(&self) -> Anchor {
        Anchor { pid_file: self.path("switch.pid"), cgroup: self.cgroup().child("switch") }
    }
}

#[derive(Clone, Copy)]
pub struct Node<'lab> {
    pub lab: &'lab Lab,
    pub index: usize,
}

impl<'lab> Node<'lab> {
    pub fn name(self) -> String {
        format!("n{}", self.index)
    }

    pub fn machine(self) -> &'lab Machine {
        &self.lab.machines[self.index]
    }

    pub fn folder(self) -> PathBuf {
        self.lab.path(&self.name())
    }

    pub fn path(self, name: &str) -> PathBuf {
        self.folder().join(name)
    }

    pub fn cgroup(self) -> Cgroup {
        self.lab.cgroup().child(self.name())
    }

    /// Where a cgroup of programs is within the node's own.
    pub fn programs_cgroup(self, name: &str) -> String {
        match self.machine().cpus {
            Cpus::Whole(_) => name.into(),
            Cpus::Share(_) => format!("share/{name}"),
        }
    }

    pub fn login_cgroup(self) -> Cgroup {
        self.cgroup().child(self.programs_cgroup("login"))
    }

    pub fn init(self) -> Anchor {
        Anchor { pid_file: self.path("init.pid"), cgroup: self.cgroup().child("system") }
    }

    pub fn is_on(self) -> bool {
        self.init().find().is_some()
    }

    pub fn is_paused(self) -> bool {
        self.cgroup().is_frozen().unwrap_or(false)
    }

    pub fn is_running(self) -> bool {
        self.is_on() && !self.is_paused()
    }

    /// A pidfd for its first process.
    pub fn require_on(self) -> Result<OwnedFd> {
        let (_, pidfd) =
            self.init().find().with_context(|| format!("{0} is off; run `roam lab restart {0}`", self.name()))?;
        Ok(pidfd)
    }
}

/// The process that keeps a node's namespaces, or the switch's, alive.
pub struct Anchor {
    pub pid_file: PathBuf,
    pub cgroup: Cgroup,
}

impl Anchor {
    /// Its PID and a pidfd, if it is alive. The cgroup tells it from a stranger that has got its PID since.
    pub fn find(&self) -> Option<(i32, OwnedFd)> {
        let pid = fs::read_to_string(&self.pid_file).ok()?.parse().ok()?;
        let pidfd = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
        self.cgroup.processes().contains(&pid).then_some((pid, pidfd))
    }
}
