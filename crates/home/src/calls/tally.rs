//! Counts of the calls that a process has made from hosts.

#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub calls: u64,
    /// Those that its deputy has finished, each of which may have changed the home kernel's counts of I/O.
    pub by_deputy: u64,
    /// The call that has been the commonest lately, and its lead, by Boyer and Moore's majority vote.
    leader: (u64, u8),
}

impl Tally {
    pub fn add(&mut self, nr: u64) {
        self.calls += 1;
        self.leader = match self.leader {
            (leader, lead) if leader == nr => (nr, lead.saturating_add(1)),
            (_, 0) => (nr, 1),
            (leader, lead) => (leader, lead - 1),
        };
    }

    pub fn commonest(&self) -> u64 {
        self.leader.0
    }
}
