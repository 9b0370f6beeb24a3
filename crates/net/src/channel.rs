//! The messages of a keeper-runner link, in batches and in two lanes.
//!
//! Whatever is queued goes out as one batch behind a preface. Batches travel in short fragments, so that the lease's
//! lane overtakes a large write instead of waiting behind it. The data of a large call or reply is neither encoded nor
//! decoded, which would copy it in one go: it travels as it is, ahead of the batch that its message ends.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roam_protocol::link::{Call, News, Order, Outcome, Request, ToHome, ToHost};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

const FRAGMENT_BYTES: usize = 32 << 10;
/// The largest call, and the small ones that may share its batch.
const BATCH_LIMIT_BYTES: usize = 257 << 20;
const URGENT: u32 = 1 << 31;
const LAST: u32 = 1 << 30;
const BULK: u32 = 1 << 29;
/// A batch waits for promised messages until it has this many times as many, or for this long.
const WORTHWHILE_MAJORITY: usize = 3;
const LINGER: Duration = Duration::from_millis(1);

/// The reader and the writer each give way after this many bytes: see `Turn`.
const TURN_BYTES: usize = 128 << 10;

/// A link's reader, its writer and its lease are one task, and the runtime lets a task do only so much I/O each time that it is
/// polled. A reader or writer whose socket is always ready would use all that up, and the others would never get to run.
#[derive(Default)]
struct Turn {
    bytes: usize,
}

impl Turn {
    async fn spend(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= TURN_BYTES {
            self.bytes = 0;
            tokio::task::yield_now().await;
        }
    }
}

pub trait Message: Serialize + DeserializeOwned {
    /// The part of it that can be large.
    fn bulk(&mut self) -> Option<&mut Vec<u8>>;
}

impl Message for ToHome {
    fn bulk(&mut self) -> Option<&mut Vec<u8>> {
        let Self::News(_, News::Call(Call { request: Request::Packet(packet), .. })) = self else { return None };
        Some(packet.inputs_mut())
    }
}

impl Message for ToHost {
    fn bulk(&mut self) -> Option<&mut Vec<u8>> {
        let Self::Order(_, Order::Reply { outcome: Outcome::Done { outputs, .. }, .. }) = self else { return None };
        Some(outputs.bytes_mut())
    }
}

/// Any thread may add to it. Its length is bounded by its users: each thread has one call at a time, and each fetch a window.
pub struct Outbox<T>(Arc<Shared<T>>);

struct Shared<T> {
    lanes: Mutex<Lanes<T>>,
    filled: Notify,
    progressed: Notify,
}

struct Lanes<T> {
    ordinary: VecDeque<T>,
    /// Only the latest counts.
    urgent: Option<T>,
    /// How many ordinary messages have been queued, and how many written.
    queued: u64,
    written: u64,
    /// How many urgent ones have been queued.
    urgents: u64,
    /// How many are about to be queued.
    promised: usize,
    /// For each closed gate, how many ordinary messages come before it.
    gates: VecDeque<u64>,
}

impl<T> Lanes<T> {
    fn taken(&self) -> u64 {
        self.queued - self.ordinary.len() as u64
    }

    fn is_at_gate(&self) -> bool {
        self.gates.front() == Some(&self.taken())
    }

    fn has_nothing_to_send(&self) -> bool {
        (self.ordinary.is_empty() || self.is_at_gate()) && self.urgent.is_none()
    }

    fn take(&mut self) -> Option<T> {
        if self.is_at_gate() { None } else { self.ordinary.pop_front() }
    }

    fn should_linger(&self) -> bool {
        self.ordinary.len() < WORTHWHILE_MAJORITY * self.promised && self.urgent.is_none()
    }
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        let (ordinary, gates) = Default::default();
        let lanes = Mutex::new(Lanes { ordinary, urgent: None, queued: 0, written: 0, urgents: 0, promised: 0, gates });
        Self(Arc::new(Shared { lanes, filled: Notify::new(), progressed: Notify::new() }))
    }
}

impl<T> Clone for Outbox<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Message> Outbox<T> {
    pub fn send(&self, message: T) {
        let mut lanes = self.0.lanes.lock();
        let was_empty = lanes.ordinary.is_empty();
        roam_faults::byzantine::garble(message, |message| {
            lanes.ordinary.push_back(message);
            lanes.queued += 1;
        });
        if was_empty || !lanes.should_linger() {
            drop(lanes);
            self.0.filled.notify_one();
        }
    }

    /// Ordinary messages that are queued from now on stay here until this gate is opened.
    pub fn close_gate(&self) {
        let lanes = &mut *self.0.lanes.lock();
        lanes.gates.push_back(lanes.queued);
    }

    /// Opens the first of them.
    pub fn open_gate(&self) {
        self.0.lanes.lock().gates.pop_front();
        self.0.filled.notify_one();
    }

    /// So many messages will be sent in a moment, just after `redeem`. Waiting for them costs less than a batch for each would.
    pub fn promise(&self, count: usize) {
        self.0.lanes.lock().promised += count;
    }

    pub fn redeem(&self, count: usize) {
        let mut lanes = self.0.lanes.lock();
        lanes.promised = lanes.promised.saturating_sub(count);
    }

    async fn linger(&self) {
        let company = async {
            while self.0.lanes.lock().should_linger() {
                self.0.filled.notified().await;
            }
        };
        if tokio::time::timeout(LINGER, company).await.is_err() {
            self.0.lanes.lock().promised = 0;
        }
    }

    /// Overtakes everything else, and replaces an urgent message that has not left yet.
    pub fn send_urgently(&self, message: T) {
        let mut lanes = self.0.lanes.lock();
        (lanes.urgent, lanes.urgents) = (Some(message), lanes.urgents + 1);
        drop(lanes);
        self.0.filled.notify_one();
    }

    /// Of all the messages that have ever been queued.
    pub fn count(&self) -> u64 {
        let lanes = self.0.lanes.lock();
        lanes.queued + lanes.urgents
    }

    /// A mark behind the ordinary messages that have been queued so far.
    pub fn mark(&self) -> u64 {
        self.0.lanes.lock().queued
    }

    pub fn has_passed(&self, mark: u64) -> bool {
        self.0.lanes.lock().written >= mark
    }

    pub fn len(&self) -> usize {
        self.0.lanes.lock().ordinary.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns when all that is queued now has been written, for a sender that must not run ahead of the link.
    pub async fn passed(&self) {
        let last = self.mark();
        loop {
            let progressed = self.0.progressed.notified();
            if self.has_passed(last) {
                return;
            }
            progressed.await;
        }
    }

    /// Writes for ever. `preface` is called after a batch's messages were queued, and before they leave.
    pub async fn write<P: Serialize>(&self, mut to: impl AsyncWrite + Unpin, preface: impl Fn() -> P) -> io::Error {
        let mut turn = Turn::default();
        loop {
            if let Err(error) = self.write_batch(&mut to, &preface, &mut turn).await {
                return error;
            }
            {
                let mut lanes = self.0.lanes.lock();
                lanes.written = lanes.taken();
            }
            self.0.progressed.notify_waiters();
            while self.0.lanes.lock().has_nothing_to_send() {
                self.0.filled.notified().await;
            }
            if self.0.lanes.lock().should_linger() {
                self.linger().await;
            }
        }
    }

    async fn write_batch<P: Serialize>(
        &self,
        to: &mut (impl AsyncWrite + Unpin),
        preface: impl Fn() -> P,
        turn: &mut Turn,
    ) -> io::Result<()> {
        let mut batch = Vec::with_capacity(FRAGMENT_BYTES.min(64 * self.len()));
        let mut bulk = Vec::new();
        while batch.len() < FRAGMENT_BYTES && bulk.is_empty() {
            let Some(mut message) = self.0.lanes.lock().take() else { break };
            bulk = message.bulk().filter(|bulk| bulk.len() > FRAGMENT_BYTES).map(std::mem::take).unwrap_or_default();
            batch = append(batch, &message)?;
        }
        if !batch.is_empty() {
            batch.splice(..0, append(Vec::new(), &preface())?);
        }
        let (mut bulk, mut fragments) = (bulk.chunks(FRAGMENT_BYTES), batch.chunks(FRAGMENT_BYTES).peekable());
        loop {
            let mut wire = Vec::new();
            let urgent = self.0.lanes.lock().urgent.take();
            if let Some(message) = urgent {
                fragment(&mut wire, URGENT | LAST, &append(append(Vec::new(), &preface())?, &message)?);
            }
            if let Some(bytes) = bulk.next() {
                fragment(&mut wire, BULK, bytes);
            } else if let Some(bytes) = fragments.next() {
                fragment(&mut wire, if fragments.peek().is_none() { LAST } else { 0 }, bytes);
            }
            if wire.is_empty() {
                return to.flush().await;
            }
            to.write_all(&wire).await?;
            turn.spend(wire.len()).await;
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
    type Message: Message;

    /// Some bytes have come, if not yet a whole message.
    fn heard(&self) {}
    fn preface(&self, _preface: Self::Preface) {}
    fn message(&self, message: Self::Message);

    /// That was the last message of a batch. An error ends the link.
    fn batch_ended(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads for ever.
pub async fn read(mut from: impl AsyncRead + Unpin, recipient: &impl Recipient) -> io::Error {
    let (mut lanes, mut turn) = (Default::default(), Turn::default());
    loop {
        match read_fragment(&mut from, &mut lanes, recipient).await {
            Ok(len) => turn.spend(len).await,
            Err(error) => return error,
        }
    }
}

/// Returns its length.
async fn read_fragment<R: Recipient>(
    from: &mut (impl AsyncRead + Unpin),
    [ordinary, urgent, bulk]: &mut [Vec<u8>; 3],
    recipient: &R,
) -> io::Result<usize> {
    let header = from.read_u32_le().await?;
    let len = (header & !(URGENT | LAST | BULK)) as usize;
    if len > FRAGMENT_BYTES || ordinary.len() + urgent.len() + bulk.len() + len > BATCH_LIMIT_BYTES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a message is over the limit"));
    }
    let (batch, mut bulk) = match header & (URGENT | BULK) {
        0 => (ordinary, Some(bulk)),
        BULK => (bulk, None),
        _ => (urgent, None),
    };
    let start = batch.len();
    batch.resize(start + len, 0);
    from.read_exact(&mut batch[start..]).await?;
    recipient.heard();
    if header & LAST != 0 {
        let batch = std::mem::take(batch);
        let (preface, mut rest) = postcard::take_from_bytes(&batch).map_err(io::Error::other)?;
        recipient.preface(preface);
        while !rest.is_empty() {
            let mut message: R::Message;
            (message, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            if let Some(bulk) = bulk.take_if(|bulk| rest.is_empty() && !bulk.is_empty()) {
                bulk.shrink_to_fit();
                *message.bulk().ok_or(io::ErrorKind::InvalidData)? = std::mem::take(bulk);
            }
            recipient.message(message);
        }
        recipient.batch_ended()?;
    }
    Ok(len)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    impl Message for String {
        fn bulk(&mut self) -> Option<&mut Vec<u8>> {
            None
        }
    }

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
    async fn a_gate_keeps_back_what_follows_it_but_not_the_urgent_lane() {
        let (near, far) = tokio::io::duplex(1024);
        let lengths = Lengths { outbox: Outbox::default(), seen: RefCell::default(), all: Notify::new() };
        lengths.outbox.send("xxx".to_owned());
        lengths.outbox.close_gate();
        lengths.outbox.send("xx".to_owned());
        let open = async {
            while !lengths.seen.borrow().contains(&1) {
                tokio::task::yield_now().await;
            }
            assert_eq!(*lengths.seen.borrow(), [3, 1]);
            lengths.outbox.open_gate();
            lengths.all.notified().await
        };
        tokio::select! {
            error = lengths.outbox.write(near, || 0u8) => panic!("{error}"),
            error = read(far, &lengths) => panic!("{error}"),
            () = open => {}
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
