//! Who feeds whom with the chunks of a job's input.
//!
//! A host gets a chunk from the least busy of those that have it or are getting it, and from home only if there is none. So hosts
//! that read a file together form one chain that lasts from chunk to chunk, and those that read different parts owe each other nothing.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use crate::input::{Complaint, MOST_CHUNKS};

/// For this long after a complaint, a feeder counts as feeding so many more. The fault may be its own feeder's, or the asker's.
const DOUBT: (Duration, usize) = (Duration::from_secs(5), 3);

/// A host's number. It is given out again when that host has left.
pub type Seat = usize;

pub struct Swarm<Host, Chunk> {
    members: Vec<Option<Member<Host>>>,
    /// In the order in which they asked.
    holders: HashMap<Chunk, Vec<Holder>>,
}

struct Member<Host> {
    host: Host,
    /// Once for each chunk that is on its way to them.
    feeds: Vec<Seat>,
    last_feeder: Option<Seat>,
    holdings: usize,
    doubted_until: Duration,
    /// Each host can keep one other from feeding, so a false accuser does no more harm than a liar.
    accuses: Option<Seat>,
}

struct Holder {
    seat: Seat,
    has_all: bool,
    fed_by: Option<Seat>,
}

impl<Host, Chunk> Default for Swarm<Host, Chunk> {
    fn default() -> Self {
        Self { members: Vec::new(), holders: HashMap::new() }
    }
}

impl<Host, Chunk: Copy + Eq + Hash> Swarm<Host, Chunk> {
    pub fn join(&mut self, host: Host) -> Seat {
        let (feeds, last_feeder, holdings, doubted_until, accuses) = Default::default();
        let seat = self.members.iter().position(Option::is_none).unwrap_or(self.members.len());
        self.members.resize_with(self.members.len().max(seat + 1), || None);
        self.members[seat] = Some(Member { host, feeds, last_feeder, holdings, doubted_until, accuses });
        seat
    }

    /// Whoever it was feeding finds that out by itself, and asks again.
    pub fn leave(&mut self, seat: Seat) {
        self.members[seat] = None;
        self.holders.retain(|_, holders| {
            holders.retain(|holder| holder.seat != seat);
            holders.iter_mut().for_each(|holder| _ = holder.fed_by.take_if(|feeder| *feeder == seat));
            !holders.is_empty()
        });
        for member in self.members.iter_mut().flatten() {
            member.feeds.retain(|fed| *fed != seat);
            member.accuses.take_if(|accused| *accused == seat);
        }
    }

    /// Where it should get the chunk; `None` for home. That is a host that has all of it or asked earlier, so no ring can form.
    /// One that asks again keeps its place.
    pub fn wants(&mut self, now: Duration, seat: Seat, chunk: Chunk, complaint: Option<Complaint>) -> Option<&Host> {
        let (place, failed) = self.enter(seat, chunk, false)?;
        match failed.zip(complaint) {
            Some((feeder, Complaint::Failed)) => self.members[feeder].as_mut()?.doubted_until = now + DOUBT.0,
            Some((feeder, Complaint::Lied)) => self.members[seat].as_mut()?.accuses = Some(feeder),
            None => {}
        }
        let shunned: Vec<_> = self.members.iter().flatten().filter_map(|member| member.accuses).chain(failed).collect();
        let last_feeder = self.members[seat].as_ref()?.last_feeder;
        let rank = |(at, holder): (usize, &Holder)| {
            ((at < place || holder.has_all) && !shunned.contains(&holder.seat)).then_some(())?;
            let member = self.members[holder.seat].as_ref()?;
            let doubt = if now < member.doubted_until { DOUBT.1 } else { 0 };
            let load = member.feeds.iter().filter(|fed| **fed != seat).count() + doubt;
            Some((load, last_feeder != Some(holder.seat), !holder.has_all, holder.seat))
        };
        let (.., feeder) = self.holders[&chunk].iter().enumerate().filter_map(rank).min()?;
        self.holders.get_mut(&chunk)?[place].fed_by = Some(feeder);
        self.members[seat].as_mut()?.last_feeder = Some(feeder);
        let feeder = self.members[feeder].as_mut()?;
        feeder.feeds.push(seat);
        Some(&feeder.host)
    }

    pub fn has(&mut self, seat: Seat, chunk: Chunk) {
        self.enter(seat, chunk, true);
    }

    pub fn lacks(&mut self, seat: Seat, chunk: Chunk) {
        if let Some((place, _)) = self.enter(seat, chunk, false)
            && let Some(holders) = self.holders.get_mut(&chunk)
        {
            holders.remove(place);
            self.members[seat].iter_mut().for_each(|member| member.holdings -= 1);
            if holders.is_empty() {
                self.holders.remove(&chunk);
            }
        }
    }

    /// Returns its place among the holders, and who fed it until now. `None` if it claims more chunks than a host keeps.
    fn enter(&mut self, seat: Seat, chunk: Chunk, has_all: bool) -> Option<(usize, Option<Seat>)> {
        let member = self.members[seat].as_mut()?;
        let place = self.holders.get(&chunk).and_then(|holders| holders.iter().position(|holder| holder.seat == seat));
        let new = Holder { seat, has_all, fed_by: None };
        let Some(place) = place else {
            (member.holdings < 2 * MOST_CHUNKS).then(|| member.holdings += 1)?;
            let holders = self.holders.entry(chunk).or_default();
            holders.push(new);
            return Some((holders.len() - 1, None));
        };
        let fed_by = std::mem::replace(&mut self.holders.get_mut(&chunk)?[place], new).fed_by;
        if let Some(feeder) = fed_by.and_then(|feeder| self.members[feeder].as_mut()) {
            feeder.feeds.iter().position(|fed| *fed == seat).map(|at| feeder.feeds.swap_remove(at));
        }
        Some((place, fed_by))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn swarm() -> Swarm<usize, char> {
        let mut swarm = Swarm::default();
        (0..6).for_each(|host| assert_eq!(swarm.join(host), host));
        swarm
    }

    fn ask<const N: usize>(swarm: &mut Swarm<usize, char>, chunk: char, hosts: [usize; N]) -> [Option<usize>; N] {
        hosts.map(|host| swarm.wants(Duration::ZERO, host, chunk, None).copied())
    }

    #[test]
    fn a_chain_lasts_from_chunk_to_chunk_and_a_late_host_joins_its_end() {
        let mut swarm = swarm();
        assert_eq!(ask(&mut swarm, 'a', [0, 1, 2]), [None, Some(0), Some(1)]);
        assert_eq!(ask(&mut swarm, 'b', [0, 1, 2]), [None, Some(0), Some(1)]);
        (0..3).for_each(|host| swarm.has(host, 'a'));
        assert_eq!(ask(&mut swarm, 'a', [3]), [Some(2)]);
        swarm.lacks(0, 'a');
        (1..4).for_each(|host| swarm.leave(host));
        assert_eq!(ask(&mut swarm, 'a', [4]), [None]);
    }

    #[test]
    fn the_chain_closes_over_a_feeder_that_fails_or_lies() {
        for complaint in [Complaint::Failed, Complaint::Lied] {
            let mut swarm = swarm();
            ask(&mut swarm, 'a', [0, 1, 2, 3]);
            assert_eq!(swarm.wants(Duration::ZERO, 2, 'a', Some(complaint)), Some(&0));
            assert_eq!(ask(&mut swarm, 'a', [4]), [Some(3)]);
            swarm.has(1, 'b');
            assert_eq!(ask(&mut swarm, 'b', [5]), [(complaint == Complaint::Failed).then_some(1)]);
        }
    }

    #[test]
    fn a_host_cannot_fill_the_list() {
        let mut swarm = swarm();
        ('\0'..).take(3 * MOST_CHUNKS).for_each(|chunk| swarm.has(0, chunk));
        assert_eq!(swarm.holders.len(), 2 * MOST_CHUNKS);
    }
}
