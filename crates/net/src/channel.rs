//! The messages of a keeper-runner link, in batches and in two lanes.
//!
//! Whatever is queued goes out as one batch behind a preface. Batches travel in short fragments, so that the lease's
//! lane overtakes a large write instead of waiting behind it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

const FRAGMENT_BYTES: usize = 32 << 10;
/// The largest call, and the small ones that may share its batch.
const BATCH_LIMIT_BYTES: usize = 257 << 20;
const URGENT: u32 = 1 << 31;
const LAST: u32 = 1 << 30;
/// A batch waits for promised messages until it has this many times as many, or for this long.
const WORTHWHILE_MAJORITY: usize = 3;
const LINGER: Duration = Duration::from_millis(1);

/// Its length is bounded by its users: each thread has one call at a time, and each fetch a window.
pub struct Outbox<T>(Rc<Lanes<T>>);

struct Lanes<T> {
    ordinary: RefCell<VecDeque<T>>,
    /// Only the latest counts.
    urgent: RefCell<Option<T>>,
    filled: Notify,
    /// How many ordinary messages have been written.
    written: Cell<u64>,
    /// How many have been queued.
    queued: Cell<u64>,
    progressed: Notify,
    /// How many are about to be queued.
    promised: Cell<usize>,
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        let (ordinary, urgent, filled, written, queued, progressed, promised) = Default::default();
        Self(Rc::new(Lanes { ordinary, urgent, filled, written, queued, progressed, promised }))
    }
}

impl<T> Clone for Outbox<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Serialize + DeserializeOwned> Outbox<T> {
    pub fn send(&self, message: T) {
        roam_faults::byzantine::garble(message, |message| {
            self.0.ordinary.borrow_mut().push_back(message);
            self.0.queued.update(|count| count + 1);
        });
        if self.len() == 1 || !self.should_linger() {
            self.0.filled.notify_one();
        }
    }

    /// A message will be sent in a moment, just after `redeem`. Waiting for it costs less than a batch of its own would.
    pub fn promise(&self) {
        self.0.promised.update(|count| count + 1);
    }

    pub fn redeem(&self) {
        self.0.promised.update(|count| count.saturating_sub(1));
    }

    fn should_linger(&self) -> bool {
        self.len() < WORTHWHILE_MAJORITY * self.0.promised.get() && self.0.urgent.borrow().is_none()
    }

    async fn linger(&self) {
        let company = async {
            while self.should_linger() {
                self.0.filled.notified().await;
            }
        };
        if tokio::time::timeout(LINGER, company).await.is_err() {
            self.0.promised.set(0);
        }
    }

    /// Overtakes everything else, and replaces an urgent message that has not left yet.
    pub fn send_urgently(&self, message: T) {
        self.0.urgent.replace(Some(message));
        self.0.filled.notify_one();
    }

    pub fn len(&self) -> usize {
        self.0.ordinary.borrow().len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns when all that is queued now has been written, for a sender that must not run ahead of the link.
    pub async fn passed(&self) {
        let last = self.0.queued.get();
        while self.0.written.get() < last {
            self.0.progressed.notified().await;
        }
    }

    /// Writes for ever. `preface` is called after a batch's messages were queued, and before they leave.
    pub async fn write<P: Serialize>(&self, mut to: impl AsyncWrite + Unpin, preface: impl Fn() -> P) -> io::Error {
        loop {
            if let Err(error) = self.write_batch(&mut to, &preface).await {
                return error;
            }
            self.0.written.set(self.0.queued.get() - self.len() as u64);
            self.0.progressed.notify_waiters();
            while self.is_empty() && self.0.urgent.borrow().is_none() {
                self.0.filled.notified().await;
            }
            if self.should_linger() {
                self.linger().await;
            }
        }
    }

    async fn write_batch<P: Serialize>(
        &self,
        to: &mut (impl AsyncWrite + Unpin),
        preface: impl Fn() -> P,
    ) -> io::Result<()> {
        let mut batch = Vec::with_capacity(FRAGMENT_BYTES.min(64 * self.len()));
        while batch.len() < FRAGMENT_BYTES {
            let Some(message) = self.0.ordinary.borrow_mut().pop_front() else { break };
            batch = append(batch, &message)?;
        }
        if !batch.is_empty() {
            batch.splice(..0, append(Vec::new(), &preface())?);
        }
        let mut fragments = batch.chunks(FRAGMENT_BYTES).peekable();
        loop {
            let mut wire = Vec::new();
            if let Some(message) = self.0.urgent.take() {
                fragment(&mut wire, URGENT | LAST, &append(append(Vec::new(), &preface())?, &message)?);
            }
            if let Some(bytes) = fragments.next() {
                fragment(&mut wire, if fragments.peek().is_none() { LAST } else { 0 }, bytes);
            }
            if wire.is_empty() {
                return to.flush().await;
            }
            to.write_all(&wire).await?;
        }
    }
}

fn append(bytes: Vec<u8>, value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_io(value, bytes).map_err(io::Error::other)
}

fn fragment(wire: &mut Vec<u8>, flags: u32, bytes: &[u8]) {
    wire.extend((flags | bytes.len() as u32).to_le_bytes());
    wire.extend(bytes);
}

/// Where the other end's messages go.
pub trait Recipient {
    type Preface: DeserializeOwned;
    type Message: DeserializeOwned;

    /// Some bytes have come, if not yet a whole message.
    fn heard(&self) {}
    fn preface(&self, _preface: Self::Preface) {}
    fn message(&self, message: Self::Message);
}

/// Reads for ever.
pub async fn read(mut from: impl AsyncRead + Unpin, recipient: &impl Recipient) -> io::Error {
    let mut lanes = [Vec::new(), Vec::new()];
    loop {
        if let Err(error) = read_fragment(&mut from, &mut lanes, recipient).await {
            return error;
        }
    }
}

async fn read_fragment(
    from: &mut (impl AsyncRead + Unpin),
    lanes: &mut [Vec<u8>; 2],
    recipient: &impl Recipient,
) -> io::Result<()> {
    let header = from.read_u32_le().await?;
    let (batch, len) = (&mut lanes[usize::from(header & URGENT != 0)], (header & !(URGENT | LAST)) as usize);
    let start = batch.len();
    if len > FRAGMENT_BYTES || start + len > BATCH_LIMIT_BYTES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a message is over the limit"));
    }
    batch.resize(start + len, 0);
    from.read_exact(&mut batch[start..]).await?;
    recipient.heard();
    if header & LAST != 0 {
        let batch = std::mem::take(batch);
        let (preface, mut rest) = postcard::take_from_bytes(&batch).map_err(io::Error::other)?;
        recipient.preface(preface);
        while !rest.is_empty() {
            let message;
            (message, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            recipient.message(message);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Lengths {
        outbox: Outbox<String>,
        seen: RefCell<Vec<usize>>,
        all: Notify,
    }

    impl Recipient for Lengths {
        type Preface = u8;
        type Message = String;

        fn heard(&self) {
            if self.seen.borrow().is_empty() {
                self.outbox.send_urgently("!".to_owned());
            }
        }

        fn message(&self, message: String) {
            self.seen.borrow_mut().push(message.len());
            if message.len() == 2 {
                self.all.notify_one();
            }
        }
    }

    #[tokio::test]
    async fn an_urgent_message_overtakes_a_large_one_that_is_under_way() {
        let (near, far) = tokio::io::duplex(1024);
        let lengths = Lengths { outbox: Outbox::default(), seen: RefCell::default(), all: Notify::new() };
        lengths.outbox.send("x".repeat(1 << 20));
        lengths.outbox.send("xx".to_owned());
        tokio::select! {
            error = lengths.outbox.write(near, || 0u8) => panic!("{error}"),
            error = read(far, &lengths) => panic!("{error}"),
            () = lengths.all.notified() => {}
        }
        let mut seen = lengths.seen.take();
        seen.dedup();
        assert_eq!(seen, [1, 1 << 20, 2]);
    }
}
