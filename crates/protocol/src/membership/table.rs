//! The records of all members, kept so that two nodes can find out in one datagram where theirs differ.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{NodeId, Peer};

/// With a thousand members, one changed record costs the sending of eight.
const BUCKETS: usize = 128;

/// A node, and how often it has had to say that it lives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub address: SocketAddr,
    /// Only the node itself raises it.
    pub generation: u64,
}

impl Member {
    pub fn peer(&self) -> Peer {
        Peer { node: self.node.clone(), address: self.address }
    }
}

/// Within a generation it only gets worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    Up,
    /// Someone has had no answer from it. It still counts as up.
    Suspect,
    Down,
    /// It has said goodbye, or has been revoked.
    Left,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub member: Member,
    pub standing: Standing,
}

impl Record {
    pub fn is_up(&self) -> bool {
        self.standing <= Standing::Suspect
    }

    pub(super) fn rank(&self) -> (u64, Standing) {
        (self.member.generation, self.standing)
    }

    /// A member in doubt counts like one that is unknown. So the dead need not be agreed on, and can be forgotten.
    fn checksum(&self) -> u64 {
        if self.standing == Standing::Up { mix(hash(&self.member.node) ^ mix(self.member.generation)) } else { 0 }
    }
}

/// A byte for each bucket. A difference is missed once in 256 times, and never twice alike, because of the salt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    salt: u32,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

pub(super) struct Table {
    buckets: Vec<Bucket>,
    count: usize,
}

#[derive(Clone, Default)]
struct Bucket {
    checksum: u64,
    records: Vec<Record>,
}

impl Table {
    pub fn new() -> Table {
        Table { buckets: vec![Bucket::default(); BUCKETS], count: 0 }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn get(&self, node: &NodeId) -> Option<&Record> {
        self.buckets[hash(node) as usize % BUCKETS].records.iter().find(|record| record.member.node == *node)
    }

    pub fn put(&mut self, record: Record) {
        let bucket = &mut self.buckets[hash(&record.member.node) as usize % BUCKETS];
        bucket.checksum ^= record.checksum();
        match bucket.records.iter_mut().find(|old| old.member.node == record.member.node) {
            Some(old) => bucket.checksum ^= std::mem::replace(old, record).checksum(),
            None => {
                bucket.records.push(record);
                self.count += 1;
            }
        }
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.buckets.iter().flat_map(|bucket| &bucket.records)
    }

    pub fn summary(&self, salt: u32) -> Summary {
        Summary { salt, bytes: self.buckets.iter().map(|bucket| bucket.byte(salt)).collect() }
    }

    /// The records in all buckets that differ from another node's. They begin anywhere, since not all may be sent.
    pub fn differences<'a>(&'a self, other: &'a Summary) -> impl Iterator<Item = &'a Record> {
        let indices = (0..BUCKETS).map(|index| (other.salt as usize + index) % BUCKETS);
        let differs = |index: &usize| other.bytes.get(*index) != Some(&self.buckets[*index].byte(other.salt));
        indices.filter(differs).flat_map(|index| &self.buckets[index].records)
    }
}

impl Bucket {
    fn byte(&self, salt: u32) -> u8 {
        mix(self.checksum ^ u64::from(salt)) as u8
    }
}

/// All nodes must agree on these two, and the standard hasher may change between releases of Rust.
fn hash(node: &NodeId) -> u64 {
    mix(node.0.bytes().fold(0, |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3)))
}

fn mix(word: u64) -> u64 {
    let stir = |word: u64| (word ^ (word >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let word = stir(stir(word));
    word ^ (word >> 32)
}
