//! Gets a chunk's name from home, and its bytes from the host that home names, or else from home.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use roam_net::blob::Blob;
use roam_net::channel::Outbox;
use roam_net::pages::{Feeder, Stock};
use roam_protocol::image::FileId;
use roam_protocol::input::{Answer, Complaint, FromInput, Part, Question, ToInput};
use roam_protocol::link::{FILE_PIECE_BYTES, ToHome};
use roam_protocol::{Epoch, Peer};
use tokio::sync::oneshot;

use super::shelf::Slot;
use crate::runner::Runner;

/// Pieces of one chunk that are on their way from home.
const WINDOW: usize = 3;
/// Feeders that are tried for one chunk, before home.
const MOST_FEEDERS: usize = 4;
const MOST_IDLE_CONNECTIONS: usize = 4;

pub struct Supply {
    runner: Rc<Runner>,
    outbox: Outbox<ToHome>,
    pub stock: Stock,
    asked: Cell<u64>,
    /// `None` once the link is gone.
    open_questions: RefCell<Option<HashMap<u64, oneshot::Sender<Answer>>>>,
    /// The latest first.
    idle: RefCell<VecDeque<Feeder>>,
}

/// The body for which a chunk is fetched.
#[derive(Clone, Copy)]
pub struct Reader {
    pub epoch: Epoch,
    /// It asks for more at once than it has read in its life, and so is hardly going to keep that up.
    pub is_loading: bool,
}

impl Supply {
    pub fn new(runner: Rc<Runner>, outbox: Outbox<ToHome>) -> Self {
        let (stock, asked, idle) = Default::default();
        Self { runner, outbox, stock, asked, open_questions: Some(HashMap::new()).into(), idle }
    }

    pub fn receive(&self, ToInput(number, answer): ToInput) {
        let asker = self.open_questions.borrow_mut().as_mut().and_then(|open| open.remove(&number));
        asker.map(|asker| asker.send(answer));
    }

    pub fn abandon(&self) {
        self.open_questions.take();
    }

    pub fn is_linked(&self) -> bool {
        self.open_questions.borrow().is_some()
    }

    pub fn tell(&self, epoch: Epoch, message: FromInput) {
        self.outbox.send(ToHome::FromInput(epoch, message));
    }

    /// The question leaves at once.
    pub fn ask(&self, epoch: Epoch, question: Question) -> impl Future<Output = Answer> + use<> {
        let ((asker, answer), number) = (oneshot::channel(), self.asked.replace(self.asked.get() + 1));
        if let Some(open) = &mut *self.open_questions.borrow_mut() {
            open.insert(number, asker);
            self.tell(epoch, FromInput::Ask(number, question));
        }
        async { answer.await.unwrap_or(Answer::None) }
    }

    /// Other hosts may be fed from it meanwhile. What is returned has the hash of its name.
    pub async fn fetch(
        &self,
        reader: Reader,
        (part, id): (Part, FileId),
        slot: impl AsyncFn() -> Option<Slot>,
    ) -> Option<Arc<Blob>> {
        let (mut feeders_left, mut complaint) = (MOST_FEEDERS, None);
        loop {
            let (blob, mut feeders) = (slot().await?.expect(id).ok()?, 0);
            self.stock.put(&blob);
            while blob.filled() < id.len
                && feeders_left > 0
                && let Answer::Feeder(peer) = self.ask(reader.epoch, Question::Feeder(id, complaint)).await
            {
                let before = blob.filled();
                self.draw(peer, &blob).await;
                feeders += usize::from(blob.filled() > before);
                (feeders_left, complaint) = (feeders_left - 1, Some(Complaint::Failed));
            }
            complaint = (feeders == 1 && blob.filled() == id.len).then_some(Complaint::Lied);
            let is_whole = self.fill_from_home(reader, part, &blob).await.is_some();
            if blob.is_true() {
                return Some(blob);
            }
            blob.give_up();
            (is_whole && feeders > 0).then(|| tracing::warn!("another host passed on a wrong copy of some input"))?;
        }
    }

    async fn draw(&self, peer: Peer, blob: &Arc<Blob>) {
        let at = self.idle.borrow().iter().position(|feeder| feeder.leads_to(&peer));
        let kept = at.and_then(|at| self.idle.borrow_mut().remove(at));
        match self.runner.transport.draw_chunk(peer.clone(), kept, blob.clone()).await {
            Ok(feeder) => self.idle.borrow_mut().push_front(feeder),
            Err(error) => tracing::debug!(node = %peer.node, %error, "a relay of input failed"),
        }
        self.idle.borrow_mut().truncate(MOST_IDLE_CONNECTIONS);
    }

    async fn fill_from_home(&self, Reader { epoch, is_loading }: Reader, part: Part, blob: &Arc<Blob>) -> Option<()> {
        let offsets = (blob.filled()..blob.id.len).step_by(FILE_PIECE_BYTES as usize);
        let mut questions =
            offsets.map(|offset| (offset, self.ask(epoch, Question::Piece { part, offset, is_loading })));
        let mut open: VecDeque<_> = questions.by_ref().take(WINDOW).collect();
        while let Some((offset, answer)) = open.pop_front() {
            let Answer::Piece(bytes) = answer.await else { return None };
            open.extend(questions.next());
            blob.store(offset, bytes.into_vec()).await.ok()?;
        }
        Some(())
    }
}
