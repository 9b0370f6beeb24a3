//! What a job that is to be recovered has at stake on one node, beyond any one link to it.
//!
//! Home cannot tell a host that is down from one that it cannot reach. So a silence settles nothing: the next link says which
//! images the node still has, and whether it has been down.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use roam_net::channel::Outbox;
use roam_protocol::Epoch;
use roam_protocol::image::FileId;
use roam_protocol::link::ToHost;
use tokio::sync::oneshot;

pub type Answer = Result<FileId, String>;
/// Whether the host was down when it fell silent. It is empty until that is known.
pub type Verdict = Arc<OnceLock<bool>>;

#[derive(Default)]
pub struct Holder(Mutex<State>);

#[derive(Default)]
struct State {
    /// That of the job's link to the node, while there is one.
    outbox: Option<Outbox<ToHost>>,
    /// See `NodeSpec::life`. It is set once the present link has given it, and so has told of all images that are gone.
    life: Option<u64>,
    /// Home waits for the present link to outlast an outage.
    is_silent: bool,
    is_draining: bool,
    /// The later images that it keeps, and who waits to hear that it has one.
    images: HashMap<Epoch, Option<oneshot::Sender<Answer>>>,
    /// The node's life before each silence that is yet to be explained.
    silences: Vec<(u64, Weak<OnceLock<bool>>)>,
}

impl Holder {
    pub fn link(&self, outbox: &Outbox<ToHost>) {
        let mut state = self.0.lock();
        outbox.send(ToHost::ClaimImages(state.images.keys().copied().collect()));
        state.outbox = Some(outbox.clone());
    }

    pub fn on_life(&self, life: u64) {
        let mut state = self.0.lock();
        state.life = Some(life);
        for (before, verdict) in state.silences.drain(..) {
            verdict.upgrade().inspect(|verdict| _ = verdict.set(before != life));
        }
    }

    /// `silence` is to get the verdict, if that is how the link has ended.
    pub fn unlink(&self, silence: Option<&Verdict>) {
        let mut state = self.0.lock();
        let life = state.life.take();
        state.silences.extend(life.zip(silence.map(Arc::downgrade)));
        (state.outbox, state.is_silent) = (None, false);
    }

    pub(super) fn set_silent(&self, is_silent: bool) {
        self.0.lock().is_silent = is_silent;
    }

    /// Whether there is no link, and something that only a new one can tell.
    pub fn needs_link(&self) -> bool {
        let state = self.0.lock();
        let is_asked = state.silences.iter().any(|(_, verdict)| verdict.strong_count() > 0);
        state.outbox.is_none() && (is_asked || !state.images.is_empty())
    }

    pub fn is_in_reach(&self) -> bool {
        let state = self.0.lock();
        state.life.is_some() && !state.is_silent
    }

    pub fn set_draining(&self, is_draining: bool) {
        self.0.lock().is_draining = is_draining;
    }

    pub fn is_draining(&self) -> bool {
        self.0.lock().is_draining
    }

    pub fn image_count(&self) -> usize {
        self.0.lock().images.len()
    }

    /// As far as is known.
    pub fn has(&self, image: Epoch) -> bool {
        self.0.lock().images.contains_key(&image)
    }

    pub fn expect(&self, image: Epoch) -> oneshot::Receiver<Answer> {
        let (sender, answer) = oneshot::channel();
        self.0.lock().images.insert(image, Some(sender));
        answer
    }

    pub fn on_image_kept(&self, image: Epoch, answer: Answer) {
        let images = &mut self.0.lock().images;
        let asker = if answer.is_ok() {
            images.get_mut(&image).and_then(Option::take)
        } else {
            images.remove(&image).flatten()
        };
        asker.map(|asker| asker.send(answer));
    }

    pub fn forget(&self, image: Epoch) {
        let mut state = self.0.lock();
        state.images.remove(&image);
        state.outbox.iter().for_each(|outbox| outbox.send(ToHost::ForgetImage(image)));
    }
}
