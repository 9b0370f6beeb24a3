//! A keeper's or runner's line to its daemon. It outlives the daemon: it finds the next one and introduces itself again.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::marker::PhantomData;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use roam_protocol::local::{FromKeeper, FromRunner, Hello, KeeperSpec, Request, RunnerSpec, ToKeeper, ToRunner};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::UnixStream;
use tokio::sync::{mpsc, watch};

use super::{MESSAGE_LIMIT_BYTES, Reader, Writer, split};
use crate::frame;

/// Beyond this many unsent messages the oldest are dropped, since the newest say how things stand.
const BACKLOG_LIMIT: usize = 16_384;
const INBOX_LIMIT: usize = 256;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

pub struct Line<Out, In> {
    pub sender: LineSender<Out>,
    pub receiver: LineReceiver<In>,
}

#[derive(Debug)]
pub enum Incoming<T> {
    /// A daemon has been reached, for the first time or again. It may know nothing of what an earlier one was told.
    Connected,
    Message(T, Option<OwnedFd>),
}

/// Must be called inside a runtime.
pub fn keeper_line(spec: &KeeperSpec) -> Line<FromKeeper, ToKeeper> {
    open(spec.node.daemon_socket.clone(), Hello::Keeper(spec.clone().into()))
}

/// Must be called inside a runtime.
pub fn runner_line(spec: &RunnerSpec) -> Line<FromRunner, ToRunner> {
    open(spec.node.daemon_socket.clone(), Hello::Runner(spec.clone()))
}

#[derive(Default)]
struct Backlog {
    frames: VecDeque<Vec<u8>>,
    writing: bool,
    daemon_away: bool,
    /// The daemon speaks another protocol, and so answers nothing.
    daemon_foreign: bool,
    /// How many daemons have gone.
    breaks: u64,
}

pub struct LineSender<T> {
    backlog: Arc<watch::Sender<Backlog>>,
    message: PhantomData<fn(T)>,
}

impl<T> Clone for LineSender<T> {
    fn clone(&self) -> Self {
        Self { backlog: self.backlog.clone(), message: PhantomData }
    }
}

impl<T: Serialize> LineSender<T> {
    /// Queues a message. It arrives at most once: one that a dying daemon had not read is lost.
    pub fn send(&self, message: T) {
        let frame = frame::encode(&message).expect("local messages are plain data");
        self.backlog.send_modify(|backlog| {
            if backlog.frames.len() == BACKLOG_LIMIT {
                backlog.frames.pop_front();
            }
            backlog.frames.push_back(frame);
        });
    }

    /// Sends a request to each daemon in turn, for as long as the future lasts. One that goes takes its unanswered requests with it.
    pub async fn keep_asking(&self, request: impl Fn() -> T) -> Infallible {
        let mut changes = self.backlog.subscribe();
        loop {
            let breaks = changes.wait_for(|backlog| !backlog.daemon_away).await.map_or(0, |backlog| backlog.breaks);
            self.send(request());
            let _ = changes.wait_for(|backlog| backlog.breaks > breaks).await;
        }
    }

    pub fn is_away(&self) -> bool {
        self.backlog.borrow().daemon_away
    }

    pub async fn until_foreign(&self) {
        let _ = self.backlog.subscribe().wait_for(|backlog| backlog.daemon_foreign && !backlog.daemon_away).await;
    }

    pub async fn until_away(&self) {
        let _ = self.backlog.subscribe().wait_for(|backlog| backlog.daemon_away).await;
    }

    /// Returns once everything is written, or the daemon is away.
    pub async fn flush(&self) {
        let settled = |backlog: &Backlog| backlog.daemon_away || (backlog.frames.is_empty() && !backlog.writing);
        let _ = self.backlog.subscribe().wait_for(settled).await;
    }
}

pub struct LineReceiver<T>(mpsc::Receiver<Incoming<T>>);

impl<T> LineReceiver<T> {
    /// Safe to cancel.
    pub async fn recv(&mut self) -> Incoming<T> {
        self.0.recv().await.expect("the line's task runs as long as the runtime")
    }
}

fn open<Out, In: DeserializeOwned + Send + 'static>(path: PathBuf, hello: Hello) -> Line<Out, In> {
    let backlog = Arc::new(watch::Sender::new(Backlog::default()));
    let sender = LineSender { backlog: backlog.clone(), message: PhantomData };
    let (inbox, receiver) = mpsc::channel(INBOX_LIMIT);
    tokio::spawn(async move {
        loop {
            if let Ok((reader, writer)) = connect(&path, &hello).await {
                backlog.send_modify(|backlog| (backlog.daemon_away, backlog.daemon_foreign) = (false, false));
                let error = tokio::select! {
                    never = note_if_foreign(&path, &backlog), if matches!(hello, Hello::Keeper(_)) => match never {},
                    error = receive(reader, &inbox) => error,
                    error = transmit(writer, &backlog) => error,
                };
                tracing::debug!(%error, "the daemon is away");
                backlog.send_modify(|backlog| (backlog.daemon_away, backlog.breaks) = (true, backlog.breaks + 1));
            }
            backlog.send_modify(|backlog| (backlog.daemon_away, backlog.writing) = (true, false));
            tokio::time::sleep(RECONNECT_PAUSE).await;
        }
    });
    Line { sender, receiver: LineReceiver(receiver) }
}

async fn connect(path: &Path, hello: &Hello) -> io::Result<(Reader, Writer)> {
    let socket = UnixStream::connect(path).await?;
    let uid = socket.peer_cred()?.uid();
    if uid != 0 && uid != rustix::process::geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let (reader, mut writer) = split(socket);
    writer.send_frame(&super::opening(hello)?, None).await?;
    Ok((reader, writer))
}

/// The first daemon has started this process. A later one shows its protocol only in how it answers a command.
async fn note_if_foreign(path: &Path, backlog: &watch::Sender<Backlog>) -> Infallible {
    let is_later = backlog.borrow().breaks > 0;
    if is_later
        && let Ok((mut reader, _writer)) = connect(path, &Hello::Command(Request::Nodes)).await
        && let Ok(((), Some(_program))) = reader.recv(MESSAGE_LIMIT_BYTES).await
    {
        backlog.send_modify(|backlog| backlog.daemon_foreign = true);
    }
    std::future::pending().await
}

async fn receive<T: DeserializeOwned>(mut reader: Reader, inbox: &mpsc::Sender<Incoming<T>>) -> io::Error {
    let mut incoming = Incoming::Connected;
    loop {
        // With the receiver dropped, the line still serves to send.
        let _ = inbox.send(incoming).await;
        incoming = match reader.recv(MESSAGE_LIMIT_BYTES).await {
            Ok((message, descriptor)) => Incoming::Message(message, descriptor),
            Err(error) => return error,
        };
    }
}

async fn transmit(mut writer: Writer, backlog: &watch::Sender<Backlog>) -> io::Error {
    let mut changes = backlog.subscribe();
    loop {
        let _ = changes.wait_for(|backlog| !backlog.frames.is_empty()).await;
        let mut batch = Vec::new();
        backlog.send_modify(|backlog| {
            backlog.frames.drain(..).for_each(|frame| batch.extend(frame));
            backlog.writing = true;
        });
        if let Err(error) = writer.send_frame(&batch, None).await {
            return error;
        }
        backlog.send_modify(|backlog| backlog.writing = false);
    }
}
