//! Counts of the calls that a process has made from hosts.

/// Waits, and the return from a handler.
#[rustfmt::skip]
const WITHOUT_IO: [i64; 11] = {
    use libc::*;
    [
        SYS_pause, SYS_nanosleep, SYS_clock_nanosleep, SYS_rt_sigsuspend, SYS_rt_sigprocmask, SYS_futex,
        SYS_poll, SYS_ppoll, SYS_select, SYS_pselect6, SYS_epoll_wait,
    ]
};

#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub calls: u64,
    /// Those that its deputy has finished.
    pub by_deputy: u64,
    /// Those of them that may have changed the home kernel's counts of I/O, which are dear to read.
    pub with_io: u64,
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

    pub fn add_finished(&mut self, nr: u64) {
        self.by_deputy += 1;
        self.with_io += u64::from(!WITHOUT_IO.contains(&(nr as i64)));
    }

    pub fn commonest(&self) -> u64 {
        self.leader.0
    }
}
