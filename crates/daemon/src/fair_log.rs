//! A log of limited size that all users share. When it is full, the user with the most in it loses their oldest entry.

use std::collections::{BTreeMap, HashMap, VecDeque};

pub struct FairLog<T> {
    limit: usize,
    /// In order of arrival, each with its user's ID.
    entries: BTreeMap<u64, (u32, T)>,
    /// By account.
    shares: HashMap<u32, Share>,
    arrivals: u64,
}

#[derive(Clone, Copy)]
pub struct User {
    pub uid: u32,
    pub account: u32,
}

#[derive(Default)]
struct Share {
    size: usize,
    /// The number and size of each entry, the oldest first.
    entries: VecDeque<(u64, usize)>,
}

impl<T> FairLog<T> {
    /// `limit` is for the sum of the entries' sizes.
    pub fn new(limit: usize) -> Self {
        Self { limit, entries: BTreeMap::new(), shares: HashMap::new(), arrivals: 0 }
    }

    /// Returns the entries that are forgotten to make room.
    pub fn push(&mut self, User { uid, account }: User, entry: T, size: usize) -> Vec<(User, T)> {
        self.arrivals += 1;
        self.entries.insert(self.arrivals, (uid, entry));
        let share = self.shares.entry(account).or_default();
        share.entries.push_back((self.arrivals, size));
        share.size += size;
        let mut forgotten = Vec::new();
        while self.shares.values().map(|share| share.size).sum::<usize>() > self.limit {
            forgotten.extend(self.forget_one());
        }
        forgotten
    }

    /// The oldest first, each with its user's ID.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u32, &T)> {
        self.entries.values().map(|(uid, entry)| (*uid, entry))
    }

    fn forget_one(&mut self) -> Option<(User, T)> {
        // Of equal shares, the one with the oldest entry.
        let (&account, share) = self.shares.iter_mut().max_by_key(|(_, share)| (share.size, !share.entries[0].0))?;
        let (number, size) = share.entries.pop_front()?;
        share.size -= size;
        self.shares.retain(|_, share| !share.entries.is_empty());
        self.entries.remove(&number).map(|(uid, entry)| (User { uid, account }, entry))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_pushes_out_only_its_own_users_entries() {
        let mut log = FairLog::new(4);
        log.push(User { uid: 1, account: 1 }, 0, 1);
        (1..100).for_each(|entry| _ = log.push(User { uid: 1000 + entry, account: 2 }, entry, 1));
        log.push(User { uid: 3, account: 3 }, 100, 5);
        assert_eq!(log.iter().collect::<Vec<_>>(), [(1, &0), (1097, &97), (1098, &98), (1099, &99)]);
    }
}
