//! Becoming the program that is installed now, and living beside processes and nodes that speak another protocol.
//!
//! Keepers and runners stay the version that started them. So on SIGHUP the daemon gives way at once to a program of its
//! own protocol, and to any other only when it has no keeper or runner left. Until then their jobs lack nothing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use roam_net::local::{Greeting, MESSAGE_LIMIT_BYTES, Reader, Writer};
use roam_net::version::Protocol;
use roam_protocol::{NodeId, Peer};
use rustix::process::{Pid, PidfdFlags, WaitOptions, pidfd_open, waitpid};
use tokio::signal::unix::Signal;
use tokio::time::sleep;

use crate::Daemon;
use crate::commands::Caller;
use crate::preflight::HELD_PORT_VARIABLE;
use crate::quotas::Resource;

const FOREIGNER_LIMIT: usize = 4096;
const IDLE_CHECK: Duration = Duration::from_secs(1);
const COMMAND_PATIENCE: Duration = Duration::from_secs(10);

pub struct Versions {
    /// Where this program was when it started, and so where an upgrade puts the next.
    program: PathBuf,
    /// The installed program's protocol, while the daemon waits for its jobs to end.
    pub awaited: Cell<Option<Protocol>>,
    /// The nodes that spoke another protocol when they were last heard.
    pub foreigners: RefCell<BTreeMap<NodeId, (SocketAddr, Protocol)>>,
    /// Keepers and runners of another protocol, which a restart has left behind.
    pub orphans: Cell<u32>,
    /// Each command that is being served has a share in this. There is none to be had once the daemon is about to go.
    commands: RefCell<Option<Rc<()>>>,
}

impl Versions {
    pub fn new() -> Result<Versions> {
        let program = std::env::current_exe().context("finding this program")?;
        let (awaited, foreigners, orphans) = Default::default();
        Ok(Versions { program, awaited, foreigners, orphans, commands: RefCell::new(Some(Rc::default())) })
    }

    /// To be held while a command is served. One that comes too late is left unread, and so knows that it may ask again.
    pub async fn admit_command(&self) -> Rc<()> {
        let share = self.commands.borrow().clone();
        match share {
            Some(share) => share,
            None => std::future::pending().await,
        }
    }

    /// Takes no more commands, and waits for those that are under way.
    pub async fn finish_commands(&self) {
        let (Some(shares), start) = (self.commands.take(), Instant::now()) else { return };
        while Rc::strong_count(&shares) > 1 && start.elapsed() < COMMAND_PATIENCE {
            sleep(Duration::from_millis(2)).await;
        }
    }

    /// Returns only on failure.
    pub fn become_installed(&self) -> anyhow::Error {
        let error = self.installed().exec();
        anyhow!("starting {}: {error}", self.program.display())
    }

    /// Also makes sure that it will accept the settings.
    async fn installed_protocol(&self, held_port: u16) -> Result<Protocol> {
        let mut check = tokio::process::Command::from(self.installed());
        let output = check.arg("--check").env(HELD_PORT_VARIABLE, held_port.to_string()).output().await;
        let output = output.with_context(|| format!("starting {}", self.program.display()))?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        let last_word = String::from_utf8_lossy(&output.stdout).split_whitespace().next_back().map(str::parse);
        last_word.and_then(Result::ok).context("the installed program named no protocol")
    }

    fn installed(&self) -> std::process::Command {
        let (mut command, mut words) = (std::process::Command::new(&self.program), std::env::args_os());
        command.arg0(words.next().unwrap_or_default()).args(words);
        command
    }
}

/// The keepers and runners of the program that this process was before are still its children.
pub fn reap_inherited_children() {
    let children = fs::read_to_string("/proc/thread-self/children").unwrap_or_default();
    for pid in children.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)) {
        tokio::task::spawn_local(async move {
            drop(roam_os::watch(pidfd_open(pid, PidfdFlags::empty())?)?.readable().await?);
            io::Result::Ok(waitpid(Some(pid), WaitOptions::NOHANG)?)
        });
    }
}

impl Daemon {
    /// Returns when a SIGHUP has asked for the installed program, and it can take over without harm to any job.
    pub async fn successor_is_due(&self, mut hangups: Signal) {
        let versions = &self.versions;
        loop {
            tokio::select! {
                _ = hangups.recv() => {}
                () = self.has_no_jobs(), if versions.awaited.get().is_some() => {}
            }
            versions.awaited.set(None);
            match versions.installed_protocol(self.settings.port()).await {
                Ok(protocol) if protocol == Protocol::own() => return versions.finish_commands().await,
                Ok(_) if self.is_without_jobs() => return,
                Ok(protocol) => {
                    tracing::info!(%protocol, "the installed program speaks another protocol, and starts when no job is left here");
                    versions.awaited.set(Some(protocol));
                }
                Err(error) => tracing::error!("the daemon goes on as it was: {error:#}"),
            }
        }
    }

    async fn has_no_jobs(&self) {
        while !self.is_without_jobs() {
            sleep(IDLE_CHECK).await;
        }
    }

    fn is_without_jobs(&self) -> bool {
        // Those of a daemon that has just started may not have come back yet.
        self.now() > IDLE_CHECK
            && self.versions.commands.borrow().iter().all(|shares| Rc::strong_count(shares) == 1)
            && self.keepers.borrow().is_empty()
            && self.runners.borrow().is_empty()
    }

    /// A command is lent this daemon's own program to become. A keeper or runner is left to finish with what it has.
    pub async fn serve_foreigner(
        &self,
        caller: Caller,
        Greeting { protocol, is_command }: Greeting,
        mut reader: Reader,
        mut writer: Writer,
    ) -> io::Result<()> {
        if is_command {
            // Until it is read, a descriptor counts against root, whose other programs may then be refused to pass any.
            let claim = self.quotas.claim(caller.account, Resource::Command).map_err(io::Error::other)?;
            let _turn = claim.listing_turn().await;
            writer.send(&(), Some(File::open("/proc/self/exe")?.as_fd())).await?;
            writer.wait_until_read().await;
            return Ok(());
        }
        tracing::warn!(pid = caller.pid, %protocol, "a job of another protocol goes on, but can spread no further");
        self.versions.orphans.update(|count| count + 1);
        while reader.recv::<()>(MESSAGE_LIMIT_BYTES).await.is_ok() {}
        self.versions.orphans.update(|count| count - 1);
        Ok(())
    }

    /// Returns whether this is news.
    pub fn note_foreigner(&self, Peer { node, address }: Peer, protocol: Protocol) -> bool {
        // The word can be replayed, so it counts for nothing while the node is heard to speak this protocol.
        if self.gossip.members.borrow().is_up(&node) {
            return false;
        }
        let mut foreigners = self.versions.foreigners.borrow_mut();
        let is_news = foreigners.len() < FOREIGNER_LIMIT
            && foreigners.insert(node.clone(), (address, protocol)).is_none_or(|(_, before)| before != protocol);
        if is_news {
            let own = Protocol::own();
            tracing::warn!(%node, %protocol, %own, "a node speaks another protocol, so no work is exchanged with it");
            self.roster.meet(Peer { node, address });
        }
        is_news
    }

    /// Why no work can go to a node, if its protocol is the reason.
    pub fn foreignness(&self, node: &NodeId) -> Option<String> {
        let (_, protocol) = *self.versions.foreigners.borrow().get(node)?;
        let own = Protocol::own();
        Some(format!("{node} speaks protocol {protocol} and this node {own}; install the same version of roam on both"))
    }
}
