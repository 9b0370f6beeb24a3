//! Becoming the program that is installed now, and living beside processes and nodes that speak another protocol.
//!
//! Keepers and runners stay the version that started them. So on SIGHUP the daemon gives way at once to a program of its
//! own protocol, and to any other only when it has no keeper or runner left. Until then their jobs lack nothing, and it
//! takes up new settings by starting its own program again.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::FutureExt;
use roam_net::link::JobTag;
use roam_net::local::{Greeting, MESSAGE_LIMIT_BYTES, Reader, Writer};
use roam_net::version::Protocol;
use roam_protocol::{NodeId, Peer};
use rustix::process::{Pid, PidfdFlags, WaitOptions, pidfd_open, waitpid};
use tokio::signal::unix::Signal;
use tokio::time::sleep;

use crate::commands::Caller;
use crate::preflight::HELD_PORT_VARIABLE;
use crate::quotas::Resource;
use crate::{Daemon, Settings, orphans};

const FOREIGNER_LIMIT: usize = 4096;
const IDLE_CHECK: Duration = Duration::from_secs(1);
/// An awaited program that has refused the settings is asked again after this.
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const COMMAND_PATIENCE: Duration = Duration::from_secs(10);
/// Blocked from before a reload's `exec` until the next program has a handler for it.
pub const RELOAD_SIGNAL: i32 = rustix::process::Signal::HUP.as_raw();
/// Tells a daemon that has started its own program again where the installed one is, which it still awaits.
const INSTALLED_VARIABLE: &str = "ROAM_INSTALLED";
const OWN_PROGRAM: &str = "/proc/self/exe";

pub enum Successor {
    Installed,
    Itself,
}

pub struct Versions {
    /// Those that the daemon was started with, and that its successor gets.
    flags: Settings,
    /// The last change of the settings' file before this daemon started.
    settings_changed: Option<SystemTime>,
    /// Where this program was when it started, and so where an upgrade puts the next.
    program: PathBuf,
    /// The installed program's protocol, while the daemon waits for its jobs to end.
    pub awaited: Cell<Option<Protocol>>,
    /// The nodes that spoke another protocol when they were last heard.
    pub foreigners: RefCell<BTreeMap<NodeId, (SocketAddr, Protocol)>>,
    /// The PIDs of keepers and runners of another protocol, which a restart has left behind.
    pub orphans: RefCell<BTreeSet<i32>>,
    /// Each command that is being served has a share in this. There is none to be had once the daemon is about to go.
    commands: RefCell<Option<Rc<()>>>,
}

impl Versions {
    pub fn new(flags: Settings) -> Result<Versions> {
        let program = match std::env::var_os(INSTALLED_VARIABLE) {
            // It would be called `exe`.
            Some(installed) => rustix::thread::set_name(c"roam").map(|()| installed.into())?,
            None => path_as_started().context("finding this program")?,
        };
        let (awaited, foreigners, orphans) = Default::default();
        Ok(Versions {
            settings_changed: last_change(&flags),
            flags,
            program,
            awaited,
            foreigners,
            orphans,
            commands: RefCell::new(Some(Rc::default())),
        })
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
    pub fn give_way_to(&self, successor: Successor) -> anyhow::Error {
        roam_os::inherit::block_only(&[RELOAD_SIGNAL]);
        let error = match successor {
            Successor::Installed => with_own_words(&self.program).exec(),
            Successor::Itself => with_own_words(OWN_PROGRAM.as_ref()).env(INSTALLED_VARIABLE, &self.program).exec(),
        };
        anyhow!("starting {}: {error}", self.program.display())
    }
}

/// With its symbolic links, which an upgrade may point elsewhere. Those in `/proc` and `/dev` name no installed file.
fn path_as_started() -> io::Result<PathBuf> {
    let resolved = std::env::current_exe()?;
    let given = std::path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes())).ok();
    let is_lasting = |path: &PathBuf| !path.starts_with("/proc") && !path.starts_with("/dev");
    Ok(given.filter(|path| is_lasting(path) && path.canonicalize().is_ok_and(|it| it == resolved)).unwrap_or(resolved))
}

/// Also makes sure that the program will accept the settings.
async fn protocol_of(program: &Path, held_port: u16) -> Result<Protocol> {
    let mut check = tokio::process::Command::from(with_own_words(program));
    let output = check.arg("--check").env(HELD_PORT_VARIABLE, held_port.to_string()).output().await;
    let output = output.with_context(|| format!("starting {}", program.display()))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    let last_word = String::from_utf8_lossy(&output.stdout).split_whitespace().next_back().map(str::parse);
    last_word.and_then(Result::ok).context("the installed program named no protocol")
}

fn with_own_words(program: &Path) -> std::process::Command {
    let (mut command, mut words) = (std::process::Command::new(program), std::env::args_os());
    command.arg0(words.next().unwrap_or_default()).args(words).env_remove(INSTALLED_VARIABLE);
    command
}

fn last_change(settings: &Settings) -> Option<SystemTime> {
    let file = fs::metadata(settings.file()).ok()?;
    UNIX_EPOCH.checked_add(Duration::new(file.ctime() as u64, file.ctime_nsec() as u32))
}

/// The last step of a reload, since a signal gets no answer. Fails unless a daemon starts, or has started, after the last
/// change of the settings. Each makes its socket anew, in every version.
pub fn confirm_reload() -> Result<()> {
    let (settings, start) = (Settings::default().with_file()?, Instant::now());
    let Some(changed) = last_change(&settings) else { return Ok(()) };
    // The clock may have been set back since.
    let changed = if changed.elapsed().is_ok() { changed } else { SystemTime::now() - IDLE_CHECK };
    loop {
        let started = fs::metadata(settings.socket()).and_then(|it| it.modified());
        if started.as_ref().is_ok_and(|started| *started > changed) {
            return Ok(());
        }
        ensure!(
            start.elapsed() < 2 * COMMAND_PATIENCE,
            "the settings that the daemon read at {} are still in force. Its log says why. If it awaits an upgrade, it \
             takes up the new ones when it switches, which `systemctl restart roam` does at once",
            humantime::format_rfc3339_seconds(
                started.context("no daemon has made `socket`; if one is running, its log says why")?
            )
        );
        std::thread::sleep(Duration::from_millis(20));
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
    /// Returns when a SIGHUP has asked for a new start, and a program can take over without harm to any job.
    pub async fn successor_is_due(&self, mut hangups: Signal) -> Successor {
        let (mut is_asked, mut complaint) = (std::env::var_os(INSTALLED_VARIABLE).is_some(), None);
        loop {
            if !std::mem::take(&mut is_asked) {
                let pause = sleep(if complaint.is_some() { RETRY_PAUSE } else { Duration::ZERO });
                tokio::select! {
                    _ = hangups.recv() => complaint = None,
                    () = pause.then(|()| self.has_no_jobs()), if self.versions.awaited.get().is_some() => {}
                }
            }
            match self.choose_successor().await {
                Ok(Some(successor)) => {
                    self.versions.finish_commands().await;
                    return successor;
                }
                Ok(None) => {}
                Err(error) => {
                    let words = format!("{error:#}");
                    if complaint.replace(words.clone()).as_ref() != Some(&words) {
                        tracing::error!("the daemon goes on as it was: {words}");
                    }
                }
            }
        }
    }

    async fn choose_successor(&self) -> Result<Option<Successor>> {
        let (versions, port) = (&self.versions, self.settings.port());
        let protocol = protocol_of(&versions.program, port).await?;
        let flags = versions.flags.clone();
        let (changed, settings) = tokio::task::spawn_blocking(|| (last_change(&flags), flags.with_file())).await?;
        ensure!(
            settings.iter().all(|settings| settings.socket() == self.settings.socket()) || self.is_without_jobs(),
            "running jobs and guests would not find the new `socket`; reload when there are none"
        );
        if let Some(state) = settings.iter().map(Settings::state).find(|state| *state != self.settings.state()) {
            self.state.pass_drain_to(state).await?;
        }
        if protocol == Protocol::own() || self.is_without_jobs() {
            return Ok(Some(Successor::Installed));
        }
        tracing::info!(%protocol, "the installed program speaks another protocol, and starts when no job is left here");
        versions.awaited.set(Some(protocol));
        // Even for a new comment, since `confirm_reload` cannot tell that from a new value.
        if settings? == self.settings && changed == versions.settings_changed {
            return Ok(None);
        }
        protocol_of(OWN_PROGRAM.as_ref(), port).await.map(|_| Some(Successor::Itself))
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

    /// A command is lent this daemon's own program to become. A keeper or runner is left to finish with what it has,
    /// except that a runner still gets its job's connections.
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
            writer.send(&(), Some(File::open(OWN_PROGRAM)?.as_fd())).await?;
            writer.wait_until_read().await;
            return Ok(());
        }
        self.versions.orphans.borrow_mut().insert(caller.pid);
        let handing = async {
            let pid = caller.pid;
            let key = tokio::task::spawn_blocking(move || orphans::job_run_by(pid)).await;
            tracing::warn!(pid, %protocol, "a job of another protocol goes on, but can spread no further");
            match key {
                Ok(Some(key)) => self.keep_foreign_door(JobTag::of_job(key, protocol), &mut writer).await,
                _ => std::future::pending().await,
            }
        };
        tokio::select! {
            () = handing => {}
            () = async { while reader.recv::<()>(MESSAGE_LIMIT_BYTES).await.is_ok() {} } => {}
        }
        self.versions.orphans.borrow_mut().remove(&caller.pid);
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
