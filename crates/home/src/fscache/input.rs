//! Home's side of `protocol::input`: names chunks, says who feeds whom, and sends what no host has.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use parking_lot::Mutex;
use roam_os::clock::monotonic_ns;
use roam_os::disk::HeldFile;
use roam_protocol::image::{Audience, FileId};
use roam_protocol::input::{Answer, Contents, FromInput, LoanRequest, Part, Question, ToInput};
use roam_protocol::link::{FILE_PIECE_BYTES, ToHost};
use roam_protocol::swarm::{Seat, Swarm};
use roam_protocol::{Peer, Pid};
use tokio::sync::{OnceCell, Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_blocking};

use super::{CacheClient, CacheServer};

/// Forgetting them costs a second reading.
const MOST_NAMES: usize = 1 << 16;
/// An honest host has fewer questions open. Further ones are not answered.
const MOST_QUESTIONS: usize = 8192;
const MOST_AT_ONCE: usize = 32;
const PIECES_AT_ONCE: usize = 2;

/// What the job's hosts share.
pub struct Inputs {
    /// Chunks are never shared with another job.
    audience: Audience,
    names: Mutex<HashMap<Part, Arc<OnceCell<FileId>>>>,
    /// For each file, the host that asked for its chunks, or `None` if several have.
    readers: Mutex<HashMap<Contents, Option<Seat>>>,
    swarm: Mutex<Swarm<Peer, FileId>>,
}

/// Serves one host until it is dropped.
pub struct InputServer {
    host: Arc<Asker>,
    questions: mpsc::Sender<(u64, Option<Pid>, Question)>,
    _task: JoinSet<()>,
}

struct Asker {
    cache: Arc<CacheServer>,
    client: Arc<CacheClient>,
    seat: Seat,
    /// See `CacheServer::ask`.
    is_up_to_date: Box<dyn Fn() -> bool + Send + Sync>,
    /// Pieces are read no faster than the link takes them, since a few bytes from the host ask for a great many.
    sending: Semaphore,
}

impl Default for Inputs {
    fn default() -> Self {
        let (names, readers, swarm) = Default::default();
        Self { audience: Audience::Job(roam_net::random_bytes()), names, readers, swarm }
    }
}

impl InputServer {
    pub fn new(
        cache: &Arc<CacheServer>,
        client: &Arc<CacheClient>,
        peer: Peer,
        is_up_to_date: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let seat = cache.inputs.swarm.lock().join(peer);
        let host = Arc::new(Asker {
            cache: cache.clone(),
            client: client.clone(),
            seat,
            is_up_to_date: Box::new(is_up_to_date),
            sending: Semaphore::new(PIECES_AT_ONCE),
        });
        let ((questions, mut asked), asker, mut task) = (mpsc::channel(MOST_QUESTIONS), host.clone(), JoinSet::new());
        task.spawn(async move {
            let asked = stream::poll_fn(|context| asked.poll_recv(context));
            asked.for_each_concurrent(MOST_AT_ONCE, |(number, pid, question)| asker.reply(number, pid, question)).await;
        });
        Self { host, questions, _task: task }
    }

    /// Returns the bytes of home's link that are to be put down to the process: those that it alone has a use for.
    /// `pid` is that of the process, if its live body is on this host.
    pub fn hear(&self, pid: Option<Pid>, message: FromInput) -> u64 {
        let (inputs, seat) = (&self.host.cache.inputs, self.host.seat);
        match message {
            FromInput::Has(chunk) => inputs.swarm.lock().has(seat, chunk),
            FromInput::Lacks(chunk) => inputs.swarm.lock().lacks(seat, chunk),
            FromInput::Ask(number, question) => {
                let is_own = matches!(&question, Question::Piece { part, is_loading: false, .. }
                    if inputs.readers.lock().get(&part.file) != Some(&None));
                let _ = self.questions.try_send((number, pid, question));
                return if is_own { FILE_PIECE_BYTES } else { 0 };
            }
        }
        0
    }
}

impl Asker {
    async fn reply(&self, number: u64, pid: Option<Pid>, question: Question) {
        let is_piece = matches!(question, Question::Piece { .. });
        let _turn = if is_piece { self.sending.acquire().await.ok() } else { None };
        let answer = match question {
            Question::Loan(request) => match self.lend(number, pid, request).await {
                Some(()) => return,
                None => None,
            },
            Question::Name(part) => self.name(part).await.map(Answer::Name),
            Question::Piece { part, offset, .. } => self.piece(part, offset).await.map(|it| Answer::Piece(it.into())),
            Question::Feeder(chunk, complaint) => {
                let (now, mut swarm) = (Duration::from_nanos(monotonic_ns()), self.cache.inputs.swarm.lock());
                swarm.wants(now, self.seat, chunk, complaint).cloned().map(Answer::Feeder)
            }
        };
        self.send(number, answer.unwrap_or(Answer::None));
        self.client.outbox.passed().await;
    }

    async fn lend(&self, number: u64, pid: Option<Pid>, request: LoanRequest) -> Option<()> {
        let send = |grant| self.send(number, Answer::Loan(grant));
        let lent = self.cache.loans.lend(&self.client, (pid?, request), &self.is_up_to_date, send);
        lent.await.inspect_err(|error| tracing::debug!(?pid, "a file is not lent: {error:#}")).ok()
    }

    async fn name(&self, part: Part) -> Option<FileId> {
        (self.leased(part.file).is_some() || self.cache.loans.has_lent(&self.client, part.file)).then_some(())?;
        let inputs = &self.cache.inputs;
        let name = {
            let (mut names, mut readers) = (inputs.names.lock(), inputs.readers.lock());
            if names.len() >= MOST_NAMES {
                names.clear();
                readers.clear();
            }
            readers.entry(part.file).or_insert(Some(self.seat)).take_if(|first| *first != self.seat);
            names.entry(part).or_default().clone()
        };
        let audience = inputs.audience;
        let work = move |file: &File, len| hash(file, part.bytes(len), audience);
        name.get_or_try_init(async || self.read(part.file, work).await.ok_or(())).await.ok().copied()
    }

    async fn piece(&self, part: Part, offset: u64) -> Option<Vec<u8>> {
        let work = move |file: &File, len| {
            let Range { start, end } = part.bytes(len);
            let start = start.saturating_add(offset).min(end);
            let mut piece = vec![0; FILE_PIECE_BYTES.min(end - start) as usize];
            file.read_exact_at(&mut piece, start).map(|()| piece)
        };
        self.read(part.file, work).await
    }

    /// Runs `work` on the file and its length, on a thread that may wait for them.
    async fn read<T: Send + 'static>(
        &self,
        contents: Contents,
        work: impl FnOnce(&File, u64) -> io::Result<T> + Clone + Send + 'static,
    ) -> Option<T> {
        let Some(file) = self.leased(contents) else {
            return self.cache.loans.read(&self.client, contents, work).await;
        };
        spawn_blocking(move || work(&file, file.metadata()?.len())).await.ok()?.ok()
    }

    fn leased(&self, contents: Contents) -> Option<Arc<HeldFile>> {
        self.cache.state.lock().watcher.as_ref()?.lent_to(&self.client, contents.lease()?)
    }

    fn send(&self, number: u64, answer: Answer) {
        self.client.outbox.send(ToHost::ToInput(ToInput(number, answer)));
    }
}

impl Drop for Asker {
    fn drop(&mut self) {
        self.cache.inputs.swarm.lock().leave(self.seat);
    }
}

fn hash(file: &File, bytes: Range<u64>, audience: Audience) -> io::Result<FileId> {
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; FILE_PIECE_BYTES as usize]);
    for start in bytes.clone().step_by(buffer.len()) {
        let piece = &mut buffer[..FILE_PIECE_BYTES.min(bytes.end - start) as usize];
        file.read_exact_at(piece, start)?;
        hasher.update(piece);
    }
    Ok(FileId { hash: hasher.finalize().into(), len: bytes.end - bytes.start, audience })
}
