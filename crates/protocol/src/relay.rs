//! Who feeds whom, when many hosts want the same file or template.
//!
//! Each host feeds one other at a time, and passes bytes on as they come. Hosts that ask together thus form a chain, which
//! fills in little more than the time of one copy, and home sends that one copy only.

/// The hosts that have one file or are getting it, in the order in which they asked.
pub struct Relay<Host> {
    holders: Vec<Holder<Host>>,
}

struct Holder<Host> {
    host: Host,
    has_all: bool,
    fed_by: Option<Host>,
    is_doubted: bool,
}

impl<Host> Default for Relay<Host> {
    fn default() -> Self {
        Self { holders: Vec::new() }
    }
}

impl<Host: Clone + PartialEq> Relay<Host> {
    /// Where `host` should get it; `None` for home. That is a host that has all or asked earlier, so no ring can form.
    /// One that asks again keeps its place in the chain, and its feeder has failed.
    pub fn wants(&mut self, host: Host) -> Option<Host> {
        let place = self.holders.iter().position(|holder| holder.host == host).unwrap_or_else(|| {
            self.holders.push(Holder { host, has_all: false, fed_by: None, is_doubted: false });
            self.holders.len() - 1
        });
        let failed = self.holders[place].fed_by.take();
        self.holders[place].has_all = false;
        // It leaves the chain, but not the list: the fault may be the asker's own.
        self.holders.iter_mut().for_each(|holder| holder.is_doubted |= failed.as_ref() == Some(&holder.host));
        let is_free = |holder: &&Holder<Host>| {
            let mut chain = self.holders.iter().filter(|other| !other.is_doubted);
            failed.as_ref() != Some(&holder.host) && chain.all(|other| other.fed_by.as_ref() != Some(&holder.host))
        };
        let ahead = self.holders.iter().enumerate().filter(|(at, holder)| *at < place || holder.has_all);
        let free = ahead.map(|(_, holder)| holder).filter(is_free);
        let source = free.max_by_key(|holder| (!holder.is_doubted, holder.has_all));
        self.holders[place].fed_by = source.map(|holder| holder.host.clone());
        self.holders[place].fed_by.clone()
    }

    pub fn has(&mut self, host: Host) {
        match self.holders.iter_mut().find(|holder| holder.host == host) {
            Some(holder) => (holder.has_all, holder.fed_by) = (true, None),
            None => self.holders.push(Holder { host, has_all: true, fed_by: None, is_doubted: false }),
        }
    }

    /// Whoever it was feeding finds that out by itself, and asks again.
    pub fn lacks(&mut self, host: &Host) {
        self.holders.retain(|holder| holder.host != *host);
        self.holders.iter_mut().for_each(|holder| drop(holder.fed_by.take_if(|source| source == host)));
    }

    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_that_ask_together_form_a_chain_and_later_ones_get_a_whole_copy() {
        let mut relay = Relay::default();
        assert_eq!([1, 2, 3].map(|host| relay.wants(host)), [None, Some(1), Some(2)]);
        relay.has(1);
        relay.has(2);
        assert_eq!([4, 5].map(|host| relay.wants(host)), [Some(1), Some(4)]);
        [1, 2, 3, 4, 5].iter().for_each(|host| relay.lacks(host));
        assert_eq!(relay.wants(6), None);
    }

    #[test]
    fn the_chain_closes_over_a_feeder_that_fails() {
        let mut relay = Relay::default();
        assert_eq!([1, 2, 3, 4].map(|host| relay.wants(host)), [None, Some(1), Some(2), Some(3)]);
        assert_eq!([3, 5].map(|host| relay.wants(host)), [Some(1), Some(4)]);
    }

    #[test]
    fn a_slow_host_that_blames_its_feeder_does_not_take_it_from_the_others() {
        let mut relay = Relay::default();
        assert_eq!([1, 2, 3].map(|host| relay.wants(host)), [None, Some(1), Some(2)]);
        assert_eq!([2, 3].map(|host| relay.wants(host)), [None, Some(1)]);
    }
}
