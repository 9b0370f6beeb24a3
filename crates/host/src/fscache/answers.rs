//! Answers that home has given, for calls that are made again in just the same way.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::rc::Rc;

use roam_protocol::Epoch;
use roam_protocol::fscache::{CacheLease, LookupContext};
use roam_protocol::marshal::{Outputs, Packet};

/// At this many, all are forgotten.
const MOST: usize = 16 << 10;

/// Those for whom an answer holds.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Scope {
    /// One thread, for as long as it has this number.
    Thread(u64),
    /// The threads of one body. Another body could learn of a change that home has yet to stop it for.
    LookupContext(Epoch, LookupContext),
}

#[derive(PartialEq, Eq, Hash)]
pub struct Question {
    pub scope: Scope,
    pub packet: Packet,
}

pub struct Answer {
    pub result: i64,
    pub outputs: Outputs,
    pub leases: Vec<CacheLease>,
}

#[derive(Default)]
pub struct Answers {
    known: HashMap<Question, Rc<Answer>>,
    /// How often each question has been missed lately, by its hash.
    misses: HashMap<u64, u32>,
    last_thread: u64,
}

impl Answers {
    pub fn get(&self, question: &Question) -> Option<Rc<Answer>> {
        self.known.get(question).cloned()
    }

    pub fn remember(&mut self, question: Question, answer: Answer) {
        if self.known.len() >= MOST {
            self.known.clear();
        }
        self.known.insert(question, Rc::new(answer));
    }

    /// Returns the misses before this one.
    pub fn count_miss(&mut self, question: &impl Hash) -> u32 {
        if self.misses.len() >= MOST {
            self.misses.clear();
        }
        let misses = self.misses.entry(self.known.hasher().hash_one(question)).or_default();
        std::mem::replace(misses, misses.wrapping_add(1))
    }

    pub fn count_hit(&mut self, question: &impl Hash) {
        self.misses.entry(self.known.hasher().hash_one(question)).and_modify(|misses| *misses = (*misses / 2).max(1));
    }

    pub fn new_thread_scope(&mut self) -> Scope {
        self.last_thread += 1;
        Scope::Thread(self.last_thread)
    }
}
