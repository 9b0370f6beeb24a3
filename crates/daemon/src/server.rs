//! The daemon's two listening sockets, and finding out what each new connection is for.

use std::fs::{self, Permissions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roam_net::identity::Identity;
use roam_net::link::{self, Knock, Tag};
use roam_net::local::{self, Greeting, MESSAGE_LIMIT_BYTES, REQUEST_LIMIT_BYTES, Reader, Writer};
use roam_net::version::Protocol;
use roam_protocol::local::Hello;
use tokio::net::unix::UCred;
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::commands::{Caller, resource_for, send_reply};
use crate::floods::{Exempt, FloodFilter};
use crate::pre_auth::{Place, PreAuth, Source};
use crate::quotas::Resource;
use crate::settings::{DEFAULT_SOCKET, SOCKET_IN_FORCE};
use crate::{Daemon, Settings};

const HELLO_TIMEOUT: Duration = Duration::from_secs(30);
/// After a restart, the time that keepers and runners get to come back before anyone is told that they do not exist.
const REUNION: Duration = Duration::from_millis(400);

pub struct Listeners {
    local: UnixListener,
    remote: FilteredListener,
    loopback: Option<FilteredListener>,
    open_from: Instant,
}

pub struct FilteredListener {
    listener: TcpListener,
    floods: Rc<FloodFilter>,
}

impl FilteredListener {
    pub fn new(listener: TcpListener, exempt: Exempt) -> io::Result<Self> {
        Ok(Self { floods: FloodFilter::new(&listener, exempt)?, listener })
    }

    pub async fn accept(&self) -> io::Result<(Source, TcpStream)> {
        let (socket, from) = self.listener.accept().await?;
        self.floods.count(from.ip());
        Ok((Source::address(from.ip().to_canonical()), socket))
    }
}

pub fn draft_of(socket: &Path) -> PathBuf {
    socket.with_extension("new")
}

/// The socket and its draft replace whatever has their names.
pub fn check_place(socket: &Path) -> Result<()> {
    let is_folder = socket.file_name().is_none() || socket.as_os_str().as_encoded_bytes().ends_with(b"/");
    ensure!(!is_folder && !socket.is_dir(), "`socket` ({}) is a folder", socket.display());
    for path in [socket, &draft_of(socket)] {
        let is_taken = path.metadata().is_ok_and(|it| !it.file_type().is_socket());
        ensure!(!is_taken, "`socket` would replace {}, which is no socket", path.display());
    }
    Ok(())
}

/// Leaves a link to the socket, unless it is the one that commands try first.
pub fn link_to(socket: &Path) -> io::Result<()> {
    let link = Path::new(SOCKET_IN_FORCE);
    if link.is_symlink() {
        fs::remove_file(link)?;
    }
    if socket == Path::new(DEFAULT_SOCKET) {
        return Ok(());
    }
    fs::create_dir_all(link.parent().unwrap_or(link))?;
    std::os::unix::fs::symlink(socket, link)
}

impl Listeners {
    pub fn bind(
        settings: &Settings,
        identity: &Identity,
        remote: TcpListener,
        loopback: Option<TcpListener>,
    ) -> Result<Listeners> {
        let (offset, mark) = link::mark_of_members(identity);
        let filtered = |listener| FilteredListener::new(listener, Exempt::SynWith(offset, mark));
        let (remote, loopback) = (filtered(remote)?, loopback.map(filtered).transpose()?);
        let path = settings.socket();
        check_place(&path)?;
        // In one step, so that a command never finds the socket missing, or closed to it.
        let (restarted, draft) = (path.exists(), draft_of(&path));
        let _ = fs::remove_file(&draft);
        let bind = || {
            fs::DirBuilder::new().recursive(true).mode(0o755).create(path.parent().unwrap_or(&path))?;
            let listener = UnixListener::bind(&draft)?;
            // Closing a descriptor can take as long as its sender likes: it may be a socket that lingers.
            roam_os::sockets::refuse_descriptors(listener.as_fd())?;
            fs::set_permissions(&draft, Permissions::from_mode(0o666))?;
            fs::rename(&draft, &path)?;
            io::Result::Ok(listener)
        };
        let local = bind().with_context(|| format!("listening on {}", path.display()))?;
        Ok(Listeners {
            local,
            remote,
            loopback,
            open_from: Instant::now() + if restarted { REUNION } else { Duration::ZERO },
        })
    }
}

impl Daemon {
    pub async fn serve(self: Rc<Self>, listeners: Listeners) {
        let Listeners { local, remote, loopback, open_from } = listeners;
        let user = async || {
            let (socket, _) = local.accept().await?;
            let (credentials, halves) = (socket.peer_cred(), local::split_refusing_descriptors(socket)?);
            let credentials = credentials?;
            Ok((Source::User(self.users.last_known_account(credentials.uid())), (credentials, halves)))
        };
        let peer = async || {
            tokio::select! {
                accepted = remote.accept() => accepted,
                Some(accepted) = async { Some(loopback.as_ref()?.accept().await) } => accepted,
            }
        };
        let local = accept_all(user, |socket, place| self.clone().greet_local(socket, place, open_from));
        let remote = async {
            sleep_until(open_from).await;
            accept_all(peer, |socket, place| self.clone().greet_remote(socket, place)).await
        };
        tokio::join!(local, remote);
    }

    async fn greet_local(
        self: Rc<Self>,
        (credentials, (mut reader, mut writer)): (UCred, (Reader, Writer)),
        place: Place,
        open: Instant,
    ) -> io::Result<()> {
        let (uid, pid) = (credentials.uid(), credentials.pid().unwrap_or(0));
        let caller = Caller { uid, account: self.users.account(uid).await, pid };
        let (greeting, _): (Greeting, _) = timeout(HELLO_TIMEOUT, reader.recv(REQUEST_LIMIT_BYTES)).await??;
        let share = if greeting.is_command { Some(self.versions.admit_command().await) } else { None };
        if greeting.protocol != Protocol::own() && (greeting.is_command || caller.uid == 0) {
            timeout(HELLO_TIMEOUT, reader.recv::<()>(REQUEST_LIMIT_BYTES)).await??;
            drop(place);
            return self.serve_foreigner(caller, greeting, reader, writer).await;
        }
        // A keeper repeats its job's request and adds to it, and would try for ever if that were refused.
        let limit_bytes = if caller.uid == 0 { MESSAGE_LIMIT_BYTES } else { REQUEST_LIMIT_BYTES };
        let (hello, _) = timeout(HELLO_TIMEOUT, reader.recv(limit_bytes)).await??;
        drop(place);
        match hello {
            Hello::Command(request) => {
                let _share = share.filter(|_| !matches!(resource_for(&request), Resource::Follower));
                let claim = match self.quotas.claim(caller.account, resource_for(&request)) {
                    Ok(claim) => Rc::new(claim),
                    Err(refusal) => return send_reply(&mut writer, Err(refusal)).await,
                };
                if Instant::now() < open {
                    sleep_until(open).await;
                }
                self.serve_command(caller, request, claim, reader, writer).await
            }
            _ if caller.uid != 0 => Err(io::ErrorKind::PermissionDenied.into()),
            Hello::Keeper(spec) => self.serve_keeper(*spec, caller.pid, reader, writer).await,
            Hello::Runner(spec) => self.serve_runner(spec, caller.pid, reader, writer).await,
        }
    }

    async fn greet_remote(self: Rc<Self>, socket: TcpStream, mut place: Place) -> io::Result<()> {
        match link::read_knock(socket).await? {
            (Knock::Runner(tag), socket) => {
                // An unknown tag is refused at once.
                place.count_as_member();
                self.hand_to_runner(tag, socket).await
            }
            (Knock::Invitation(tag), socket) => self.admit(tag, socket).await,
            (Knock::Charter(tag), socket) if tag == Tag::of_cluster(&self.identity) => self.give_charter(socket).await,
            (Knock::Renewal(tag), socket) if tag == Tag::of_cluster(&self.identity) => {
                roam_net::enrolment::grant_renewal(&self.identity, socket).await.map_err(io::Error::other)
            }
            (Knock::Daemon(tag), socket) if tag == Tag::of_daemons(&self.identity) => {
                place.count_as_member();
                let (stream, node) = link::accept(&self.identity, socket).await?;
                drop(place);
                self.serve_peer(node, stream).await
            }
            _ => Err(io::Error::other("it is not from this cluster, or speaks another protocol")),
        }
    }
}

pub async fn accept_all<Socket, Greet>(
    accept: impl AsyncFn() -> io::Result<(Source, Socket)>,
    greet: impl Fn(Socket, Place) -> Greet,
) where
    Greet: Future<Output = io::Result<()>> + 'static,
{
    let pre_auth = PreAuth::default();
    loop {
        pre_auth.make_room().await;
        match accept().await {
            Ok((source, socket)) => {
                let (place, evicted) = pre_auth.enter(source);
                let served = greet(socket, place);
                spawn_local(async {
                    tokio::select! {
                        ended = served => drop(ended.inspect_err(|error| tracing::debug!(%error, "a connection ended"))),
                        Ok(()) = evicted => tracing::debug!("a silent connection was closed to make room"),
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "accepting a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}
