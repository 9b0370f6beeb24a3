//! What a job asks of each node: enough for what it has there, and cores for what is waiting. It never asks for more
//! than it can use at once, so old news costs it an empty answer and nothing else.
//!
//! A grant is moved in a millisecond, and a process in seconds. So a job spreads its share over its hosts by the work that it
//! has left on each, and the cores follow the processes.

use std::time::Duration;

use indexmap::IndexMap;
use roam_protocol::local::Destination;
use roam_protocol::placement::{Outlook, Vacancy};
use rustc_hash::FxBuildHasher;

use super::Order;
use super::site::Site;
use crate::{RENEWAL, TICK, divide};

/// Each review sorts them.
pub(super) type Sites = IndexMap<Destination, Site, FxBuildHasher>;

/// What the processes that found no place need.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lack {
    /// The cores that they would fill: all of them, those that may leave home, and those that could start to move now.
    pub cores: u32,
    pub cores_away: u32,
    pub cores_at_once: u32,
    /// The cores that they could fill at home now.
    pub cores_at_home: u32,
    /// The least that one of those that may leave needs on a host.
    pub least: Option<Size>,
    /// What the first in line would add to home's memory.
    pub bytes_at_home: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Size {
    pub cores: u32,
    pub bytes: u64,
}

/// How many of a vacancy's cores a job could get, with `entitled` left of its share.
fn on_offer(vacancy: &Vacancy, entitled: u32) -> u32 {
    vacancy.spare_cores.saturating_add(vacancy.borrowed_cores.min(entitled.saturating_sub(vacancy.spare_cores)))
}

fn entitlement(now: Duration, sites: &Sites, outlook: &Outlook) -> u32 {
    outlook.share.saturating_sub(sites.values().map(|site| site.cores_expected(now)).sum())
}

/// Whether a process of this size will probably have cores of its own in a moment.
pub(super) fn expects_cores(now: Duration, sites: &Sites, outlook: &Outlook, size: Size) -> bool {
    let entitled = entitlement(now, sites, outlook);
    let fits = |vacancy: &Vacancy| on_offer(vacancy, entitled) >= size.cores && vacancy.free_bytes > size.bytes;
    let is_asked = |(place, site): (&Destination, &Site)| *place != Destination::Home && site.cores_coming(now) > 0;
    outlook.vacancies.iter().any(fits) || sites.iter().any(is_asked)
}

/// One round of claims.
pub(super) struct Claims<'a> {
    pub now: Duration,
    /// Until its demand has been heard, a job is told a share of one core, whatever the cluster has.
    pub is_share_known: bool,
    pub sites: &'a mut Sites,
    pub outlook: &'a mut Outlook,
    pub lack: Lack,
    pub orders: &'a mut Vec<Order>,
}

impl Claims<'_> {
    /// `is_growing`: home's memory is changing fast.
    pub fn make(mut self, home_slots: u32, is_growing: bool) {
        self.spread_share();
        self.claim_home(home_slots, is_growing);
        self.claim_vacancies();
        self.renew();
        self.sites.retain(|place, site| *place == Destination::Home || !site.is_unused());
    }

    fn spread_share(&mut self) {
        let cores: u32 = self.sites.values().map(Site::cores).sum();
        let at_home = self.sites[&Destination::Home].cores();
        // A job that has lost all its cores on hosts may win one back, unless what it has at home is all of its share.
        let left = self.outlook.share.saturating_sub(if self.is_share_known { at_home } else { 0 });
        let on_hosts = self.outlook.share.min(cores).saturating_sub(at_home).max(1).min(left) as usize;
        let mut hosts: Vec<&mut Site> =
            self.sites.iter_mut().filter(|(place, _)| **place != Destination::Home).map(|(_, site)| site).collect();
        // Small fractions would win no core anywhere.
        if hosts.len() > 2 * on_hosts {
            hosts.sort_by_key(|site| std::cmp::Reverse((site.cores(), site.cores_needed())));
            hosts.drain(on_hosts..).for_each(|site| site.fair_cores = 0.0);
        }
        let takers = hosts.iter().map(|site| (site.cores_needed() as f32, site.usage.work.max(1e-3)));
        let parts = divide(on_hosts as f32, takers);
        hosts.iter_mut().zip(parts).for_each(|(site, part)| site.fair_cores = part);
    }

    fn claim_home(&mut self, slots: u32, is_growing: bool) {
        let (now, lack) = (self.now, self.lack);
        let elsewhere: u32 = self
            .sites
            .iter()
            .filter(|(place, _)| **place != Destination::Home)
            .map(|(_, site)| site.cores_needed())
            .sum();
        let home = self.sites.entry(Destination::Home).or_default();
        let (needed, wanted) = (home.cores_needed(), home.cores_needed().saturating_add(lack.cores));
        // A large job would only leave other jobs' processes stranded here, and can have its share elsewhere.
        let essential = if wanted + elsewhere <= slots { wanted } else { wanted - lack.cores_away };
        let cores = home.cores_to_keep(now, needed.saturating_add(lack.cores_at_home).min(slots));
        let claim = home.claim_for(
            cores,
            essential as f32,
            lack.bytes_at_home.saturating_mul(cores.saturating_sub(needed).into()),
        );
        let claim = home.for_home(claim);
        let period = match () {
            () if is_growing => TICK / 4,
            () if lack.cores > 0 || home.pressure().is_some() => TICK,
            () => RENEWAL,
        };
        if home.may_claim(now) && home.is_news(now, claim, period) {
            home.claim(now, claim);
            self.orders.push(Order::Claim(Destination::Home, claim));
        }
    }

    fn claim_vacancies(&mut self) {
        let (now, least) = (self.now, self.lack.least.unwrap_or_default());
        let mut entitled = entitlement(now, self.sites, self.outlook);
        let mut wanted =
            self.lack.cores_at_once.saturating_sub(self.sites.values().map(|site| site.cores_coming(now)).sum());
        self.outlook.vacancies.retain_mut(|vacancy| {
            let (place, mut new) = (Destination::Node(vacancy.host.clone()), Site::default());
            let site = self.sites.get_mut(&place).unwrap_or(&mut new);
            let fitting = (vacancy.free_bytes / least.bytes.max(1)).saturating_mul(least.cores.into());
            let more = on_offer(vacancy, entitled).min(fitting.min(wanted.into()) as u32);
            if more == 0 || site.cores() + more < least.cores || !site.may_ask_for_more(now) {
                return true;
            }
            let bytes = least.bytes.saturating_mul(more.div_ceil(least.cores.max(1)).into());
            let claim = site.claim_for(
                site.cores_needed().max(site.cores() + more),
                site.fair_cores + more.min(entitled) as f32,
                bytes,
            );
            site.claim(now, claim);
            self.orders.push(Order::Claim(place.clone(), claim));
            (wanted, entitled) = (wanted - more, entitled.saturating_sub(more));
            self.sites.entry(place).or_insert(new);
            // The host's next report may be long in coming, and until then its other cores would be forgotten.
            (vacancy.spare_cores, vacancy.borrowed_cores) = (vacancy.spare_cores.saturating_sub(more), 0);
            vacancy.free_bytes = vacancy.free_bytes.saturating_sub(bytes);
            vacancy.spare_cores > 0
        });
    }

    fn renew(&mut self) {
        let now = self.now;
        for (place, site) in
            self.sites.iter_mut().filter(|(place, site)| **place != Destination::Home && site.may_claim(now))
        {
            let cores = site.cores_to_keep(now, site.cores_needed());
            let next_bytes = self.lack.least.filter(|_| cores > 0).map_or(0, |least| least.bytes);
            let claim = site.claim_for(cores, site.fair_cores, next_bytes);
            if site.is_news(now, claim, RENEWAL) {
                site.claim(now, claim);
                self.orders.push(Order::Claim(place.clone(), claim));
            }
        }
    }
}
