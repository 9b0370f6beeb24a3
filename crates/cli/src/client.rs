//! Asking this node's daemon. Plain blocking calls, since `roam run` may have no threads and must be quick.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use roam_net::frame;
use roam_net::local::{self, MESSAGE_LIMIT_BYTES, REQUEST_LIMIT_BYTES};
use roam_protocol::listing::{NodeRow, printable};
use roam_protocol::local::{Hello, Reply, Request};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvFlags, recv};

/// A socket that nobody listens on was left by a daemon, which may be restarting.
const RESTART_PATIENCE: Duration = Duration::from_secs(2);
const TRIES: u32 = 3;
const HUNG_UP: &str = "the daemon stopped before it had answered; try again when it is back";

/// What a command that has started over in the middle had done by then. Every version must read it alike.
const PROGRESS_VARIABLE: &str = "ROAM_PROGRESS";

/// Once a command has had a reply, it is too late to start it over, unless it can say how far it has come.
static MAY_START_OVER: AtomicBool = AtomicBool::new(true);

/// An error that a restart of the daemon would explain.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct DaemonAway(String);

pub struct Client {
    socket: UnixStream,
    progress: Option<String>,
}

impl Client {
    pub fn ask(request: Request) -> Result<Client> {
        let opening = local::opening(&Hello::Command(request))?;
        ensure!(opening.len() <= REQUEST_LIMIT_BYTES, "the options are longer than {} kB", REQUEST_LIMIT_BYTES >> 10);
        for _ in 0..TRIES {
            let mut socket = connect()?;
            // Only a socket that was closed with the request unread is reset. Then it is safe to ask the next daemon.
            let is_reset = |socket| retry_on_intr(|| recv(socket, &mut [0], RecvFlags::PEEK)) == Err(Errno::CONNRESET);
            if socket.write_all(&opening).is_ok() && !is_reset(&socket) {
                return Ok(Client { socket, progress: None });
            }
        }
        Err(DaemonAway(HUNG_UP.into()).into())
    }

    /// For a command that outlives daemons, and so may have to become the version of a later one.
    pub fn with_progress(self, progress: Option<String>) -> Client {
        Client { progress, ..self }
    }

    /// The next reply. The daemon's refusal is an error.
    pub fn reply(&mut self) -> Result<Reply> {
        let mut program = None;
        let body = self.read_frame(&mut program).map_err(|_| DaemonAway(HUNG_UP.into()))?;
        if (MAY_START_OVER.swap(false, Ordering::Relaxed) || self.progress.is_some())
            && let Some(program) = program
            && rustix::net::sockopt::socket_peercred(&self.socket)?.uid.is_root()
        {
            return Err(start_over_as(&program, self.progress.as_deref()))
                .context("becoming the daemon's version of roam");
        }
        let reply = frame::decode::<Result<Reply, String>>(&body);
        let reply = reply.context("the daemon is of another version now; run the command again")?;
        // A refusal may quote another user or another machine.
        reply.map_err(|refusal| anyhow::Error::msg(printable(&refusal)))
    }

    fn read_frame(&mut self, descriptor: &mut Option<OwnedFd>) -> io::Result<Vec<u8>> {
        let mut header = [0; frame::HEADER_BYTES];
        let begun = local::receive(self.socket.as_fd(), &mut header, descriptor)?;
        self.socket.read_exact(&mut header[begun..])?;
        let mut body = vec![0; frame::length(header, MESSAGE_LIMIT_BYTES)?];
        self.socket.read_exact(&mut body).map(|()| body)
    }
}

/// That of the program which this process was before.
pub fn earlier_progress() -> Option<String> {
    std::env::var(PROGRESS_VARIABLE).ok()
}

pub fn nodes() -> Result<Vec<NodeRow>> {
    match Client::ask(Request::Nodes)?.reply()? {
        Reply::Nodes(nodes) => Ok(nodes),
        _ => bail!("the daemon answered out of turn"),
    }
}

/// For a command that can do without a daemon, and so neither waits long for it nor becomes its version.
pub fn nodes_if_told() -> Vec<NodeRow> {
    MAY_START_OVER.store(false, Ordering::Relaxed);
    nodes_within(RESTART_PATIENCE).unwrap_or_default()
}

pub fn nodes_within(patience: Duration) -> Result<Vec<NodeRow>> {
    let (sender, answer) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(nodes()));
    let silence = || format!("the daemon has not answered in {patience:?}; `systemctl restart roam` harms no job");
    answer.recv_timeout(patience).ok().with_context(silence)?
}

pub fn socket_in_variable() -> Option<PathBuf> {
    std::env::var_os("ROAM_SOCKET").map(PathBuf::from)
}

/// Returns the path too. The settings come last, since their disk may hang, and no daemon may have taken them up.
fn try_to_connect() -> (io::Result<UnixStream>, PathBuf) {
    let attempt = |path: PathBuf| (UnixStream::connect(&path), path);
    if let Some(path) = socket_in_variable() {
        return attempt(path);
    }
    let usual = attempt(roam_daemon::DEFAULT_SOCKET.into());
    let try_next = |last: (io::Result<UnixStream>, PathBuf), find: fn() -> Option<PathBuf>| {
        last.0.is_err().then(find).flatten().filter(|path| path.exists()).map_or(last, attempt)
    };
    let in_force = try_next(usual, || std::fs::read_link(roam_daemon::SOCKET_IN_FORCE).ok());
    try_next(in_force, roam_daemon::named_socket)
}

fn connect() -> Result<UnixStream> {
    let start = Instant::now();
    loop {
        let (outcome, path) = try_to_connect();
        match outcome {
            Ok(socket) => return Ok(socket),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused && start.elapsed() < RESTART_PATIENCE => {
                std::thread::sleep(Duration::from_millis(20));
            }
            Err(error) => {
                let path = path.display();
                let remedy = "as root, `systemctl start roam` or run `roam daemon`";
                return Err(DaemonAway(format!("no daemon answers at {path} ({error}); {remedy}")).into());
            }
        }
    }
}

/// An upgrade replaces the file before the daemon, which meanwhile lends its own program to commands.
fn start_over_as(program: &OwnedFd, progress: Option<&str>) -> io::Error {
    let (path, mut words) = (format!("/proc/self/fd/{}", program.as_raw_fd()), std::env::args_os());
    let (name, mut words) = (words.next().unwrap_or_default(), words.collect::<Vec<_>>());
    // The installed package says this after each suspend, and not every version knows it. These do the same in all.
    if words == ["undrain", "--resume"] {
        words = vec![if roam_daemon::is_drained_for_good() { "drain" } else { "undrain" }.into()];
    }
    let mut command = Command::new(path);
    command.envs(progress.map(|progress| (PROGRESS_VARIABLE, progress)));
    roam_os::inherit::exec(crate::run::restore_preload(&mut command).arg0(name).args(words))
}
