//! Datagrams that only the cluster's members can read or make, and that count once.
//!
//! Clocks may be hours apart, so freshness does not come from them. Each run of a daemon draws a random name. A datagram
//! names the run that it is for, which rules out other nodes and later runs, and has a number, which that run accepts
//! once. A sender that has the wrong name is told the right one, and sends again under the same number.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use roam_protocol::Peer;
use serde::{Deserialize, Serialize};

use crate::charter::Charter;
use crate::identity::Identity;
use crate::register::Register;
use crate::version::Protocol;

/// Long enough to be drawn at random by every node for the life of a key.
const NONCE_BYTES: usize = 24;
const TAG_BYTES: usize = 16;
const ENVELOPE_BYTES: usize = 33;
/// What sealing adds to a datagram.
pub const OVERHEAD_BYTES: usize = ENVELOPE_BYTES + TAG_BYTES + NONCE_BYTES + size_of::<u16>();
/// The datagrams that can still be sent again: so many, for so long.
const RECENT_LIMIT: usize = 256;
const RECENT_LIFE: Duration = Duration::from_secs(2);
/// How many hails can await their answer.
const HAIL_LIMIT: usize = 16;
/// How many other runs are remembered.
const RUN_LIMIT: usize = 16_384;

type Run = [u8; 8];

/// The same in every protocol.
#[derive(Serialize, Deserialize)]
enum Envelope<'a> {
    Letter {
        from: Run,
        to: Run,
        number: u64,
        protocol: Protocol,
        contents: &'a [u8],
    },
    /// Run `from` did not take that letter of run `to`, because it was addressed to another.
    Returned {
        from: Run,
        to: Run,
        number: u64,
    },
    /// This node has a later charter than the one under which the datagram is sealed.
    Outdated(Peer),
    /// This node cannot read the other's letters.
    Foreign(Peer, Protocol),
}

/// What a datagram comes to.
#[derive(Debug, PartialEq)]
pub enum Opened {
    Contents(Vec<u8>),
    /// A datagram of the seal's own, to be sent.
    Answer(SocketAddr, Vec<u8>),
    /// That node's charter may have what this one's lacks.
    Outdated(Peer),
    /// That node claims to speak another protocol.
    Foreign(Peer, Protocol),
    /// It is forged, damaged, replayed, or from a later edition.
    Nothing,
}

pub struct Seal {
    register: Arc<Register>,
    run: Run,
    last_number: u64,
    recent: VecDeque<Sent>,
    hailed: VecDeque<SocketAddr>,
    runs: HashMap<SocketAddr, Run>,
    seen: HashMap<Run, Window>,
}

struct Sent {
    at: Duration,
    to: SocketAddr,
    number: u64,
    contents: Vec<u8>,
}

impl Seal {
    pub fn new(identity: &Identity) -> Self {
        let (recent, hailed, runs, seen) = Default::default();
        Self {
            register: identity.register.clone(),
            run: crate::random_bytes(),
            last_number: 0,
            recent,
            hailed,
            runs,
            seen,
        }
    }

    pub fn close(&mut self, now: Duration, to: SocketAddr, contents: Vec<u8>) -> Vec<u8> {
        self.last_number += 1;
        let sent = Sent { at: now, to, number: self.last_number, contents };
        let sealed = self.letter(&sent);
        while self.recent.len() >= RECENT_LIMIT || self.recent.front().is_some_and(|old| now > old.at + RECENT_LIFE) {
            self.recent.pop_front();
        }
        self.recent.push_back(sent);
        sealed
    }

    /// `own` is this node, for a sender that needs its charter.
    pub fn open(&mut self, now: Duration, source: SocketAddr, sealed: &[u8], own: &Peer) -> Opened {
        let Some((edition, plain)) = self.decrypt(sealed) else { return Opened::Nothing };
        let is_current = edition == self.register.current().edition();
        match postcard::from_bytes(&plain) {
            // The sender is behind or revoked. It is told so, and nothing that it says counts.
            Ok(Envelope::Letter { .. }) if !is_current => {
                Opened::Answer(source, self.encrypt(edition, &Envelope::Outdated(own.clone())))
            }
            Ok(Envelope::Outdated(peer)) if self.hailed.contains(&source) => {
                self.hailed.retain(|address| *address != source);
                Opened::Outdated(peer)
            }
            _ if !is_current => Opened::Nothing,
            Ok(Envelope::Letter { protocol, .. }) if protocol != Protocol::own() => {
                Opened::Answer(source, self.name_protocol(own))
            }
            Ok(Envelope::Foreign(peer, protocol)) if protocol != Protocol::own() => Opened::Foreign(peer, protocol),
            Ok(Envelope::Letter { from, to, number, .. }) if to != self.run => {
                Opened::Answer(source, self.encrypt(edition, &Envelope::Returned { from: self.run, to: from, number }))
            }
            Ok(Envelope::Letter { from, number, contents, .. }) if self.is_first_sight(from, number) => {
                self.learn(source, from);
                Opened::Contents(contents.to_vec())
            }
            Ok(Envelope::Returned { from, to, number }) if to == self.run => {
                let at = self.recent.iter().position(|sent| sent.number == number && now <= sent.at + RECENT_LIFE);
                let Some(sent) = at.and_then(|at| self.recent.remove(at)) else { return Opened::Nothing };
                self.learn(sent.to, from);
                Opened::Answer(sent.to, self.letter(&sent))
            }
            Ok(Envelope::Outdated(peer)) => Opened::Outdated(peer),
            _ => Opened::Nothing,
        }
    }

    /// Tells a node that has the `earlier` charter that `own` has a later one.
    pub fn announce(earlier: &Charter, own: &Peer) -> Vec<u8> {
        encrypt(earlier, earlier.edition(), &Envelope::Outdated(own.clone()))
    }

    /// For a node that is silent, perhaps because it lacks this one's key. Every member has the first key. One that has no
    /// other is told of a later charter. Any other takes the letter for a laggard's, and answers that it has one.
    pub fn hail(&mut self, to: SocketAddr, own: &Peer) -> Vec<Vec<u8>> {
        if self.register.current().edition() == 0 {
            return Vec::new();
        }
        self.hailed.truncate(HAIL_LIMIT - 1);
        self.hailed.push_front(to);
        let letter = Envelope::Letter {
            from: self.run,
            to: Run::default(),
            number: 0,
            protocol: Protocol::own(),
            contents: &[],
        };
        [Envelope::Outdated(own.clone()), letter].iter().map(|envelope| self.encrypt(0, envelope)).collect()
    }

    /// Tells a node of another protocol which one `own` speaks.
    pub fn name_protocol(&self, own: &Peer) -> Vec<u8> {
        self.encrypt(self.register.current().edition(), &Envelope::Foreign(own.clone(), Protocol::own()))
    }

    fn letter(&self, sent: &Sent) -> Vec<u8> {
        let to = self.runs.get(&sent.to).copied().unwrap_or_default();
        let (from, protocol) = (self.run, Protocol::own());
        let letter = Envelope::Letter { from, to, number: sent.number, protocol, contents: &sent.contents };
        self.encrypt(self.register.current().edition(), &letter)
    }

    fn learn(&mut self, address: SocketAddr, run: Run) {
        if self.runs.len() >= RUN_LIMIT {
            self.runs.clear();
        }
        self.runs.insert(address, run);
    }

    fn is_first_sight(&mut self, from: Run, number: u64) -> bool {
        if self.seen.len() >= RUN_LIMIT {
            // Under a new name, nothing that is forgotten here can be replayed.
            self.run = crate::random_bytes();
            self.seen.clear();
            return false;
        }
        self.seen.entry(from).or_default().admit(number)
    }

    fn encrypt(&self, edition: u16, envelope: &Envelope) -> Vec<u8> {
        encrypt(&self.register.current(), edition, envelope)
    }

    fn decrypt(&self, sealed: &[u8]) -> Option<(u16, Vec<u8>)> {
        let (rest, edition) = sealed.split_last_chunk()?;
        let ((secret, nonce), edition) = (rest.split_last_chunk::<NONCE_BYTES>()?, u16::from_le_bytes(*edition));
        Some((edition, cipher(&self.register.current(), edition)?.decrypt(nonce.into(), secret).ok()?))
    }
}

fn encrypt(charter: &Charter, edition: u16, envelope: &Envelope) -> Vec<u8> {
    let nonce: [u8; NONCE_BYTES] = crate::random_bytes();
    let plain = postcard::to_stdvec(envelope).expect("an envelope is plain data");
    let cipher = cipher(charter, edition).expect("the charter has the key of every edition so far");
    let mut sealed = cipher.encrypt(&nonce.into(), &*plain).expect("a datagram is far below the cipher's limit");
    sealed.extend(nonce.into_iter().chain(edition.to_le_bytes()));
    sealed
}

fn cipher(charter: &Charter, edition: u16) -> Option<XChaCha20Poly1305> {
    charter.key(edition).map(|key| XChaCha20Poly1305::new(key.into()))
}

/// Which of a sender's latest numbers have been seen. An earlier one counts as seen.
#[derive(Default)]
struct Window {
    highest: u64,
    /// Bit `n` stands for `highest - n`.
    seen: u128,
}

impl Window {
    fn admit(&mut self, number: u64) -> bool {
        let distance = u32::try_from(number.abs_diff(self.highest)).unwrap_or(u32::MAX);
        if number > self.highest {
            (self.highest, self.seen) = (number, self.seen.unbounded_shl(distance) | 1);
            return true;
        }
        let bit = 1u128.unbounded_shl(distance) & !self.seen;
        self.seen |= bit;
        bit != 0
    }
}
