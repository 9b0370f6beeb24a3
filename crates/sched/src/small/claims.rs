//! What a job asks of each node. It spreads its share over its hosts by the work that it has left on each, so cores follow processes.

use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::{Claim, Grant, Need, Vacancy};

use super::Scheduler;
use super::books::{CORE, EXCESS, HOME, SiteId, Use};
use super::process::Process;
use super::rules::LINK_BYTES;
use crate::job::Order;
use crate::{RENEWAL, TICK};

/// That leaves a launcher time to replace a process.
const IDLE_CORE_KEPT: Duration = Duration::from_millis(300);
const SLACK_BYTES: i64 = 4 << 20;
/// No site has this number.
const ELSEWHERE: SiteId = usize::MAX;

impl Scheduler {
    pub fn answered(&mut self, now: Duration, place: Destination, grant: Option<Grant>) {
        self.outlook.vacancies.retain(|vacancy| !matches!(&place, Destination::Node(host) if *host == vacancy.host));
        let id = self.books.site_of(place);
        let site = &mut self.books.sites[id];
        let grant = grant.unwrap_or(Grant { cores: site.grant.cores.min(site.cores_needed()), ..Grant::default() });
        if grant.cores > site.grant.cores {
            self.unsettled = now;
        }
        (site.grant, site.granted_on_bytes, site.is_unanswered) = (grant, site.claimed_on_bytes, false);
        self.cores_coming -= std::mem::take(&mut site.cores_coming);
        self.books.rank(id);
    }

    pub fn prompted(&mut self, place: Destination) {
        let id = self.books.site_of(place);
        self.books.sites[id].is_prompted = true;
        self.books.changed.insert(id);
    }

    fn entitled(&self) -> u32 {
        self.outlook.share.saturating_sub(self.books.cores as u32 + self.cores_coming)
    }

    /// The cores of a vacancy that processes like this one could get.
    fn on_offer(&self, vacancy: &Vacancy, process: &Process) -> u32 {
        let cores =
            vacancy.spare_cores.max(self.entitled().min(vacancy.spare_cores.saturating_add(vacancy.borrowed_cores)));
        let fitting = vacancy.free_bytes / self.bytes_needed(process, ELSEWHERE).max(1) as u64;
        u64::from(cores / self.cores_for(process)).min(fitting) as u32 * self.cores_for(process)
    }

    pub(super) fn expects_cores(&self, process: &Process) -> bool {
        self.cores_coming > 0 || self.outlook.vacancies.iter().any(|vacancy| self.on_offer(vacancy, process) > 0)
    }

    pub(super) fn make_claims(&mut self) {
        let books = &self.books;
        let first = books.waiting.first().map(|(_, (_, pid))| &books.processes[pid]);
        let first = first.filter(|process| process.has_begun || books.kinds[process.kind].is_long());
        let has_link = |process: &&Process| books.sites[process.site].used.sending_bytes < LINK_BYTES;
        let leavers =
            Vec::from_iter(books.crowded.iter().take(16).filter_map(|(_, id)| self.leaver(*id)).filter(has_link));
        let stuck = books.stuck.first().map(|(_, pid)| &books.processes[pid]).filter(|it| !it.needs_home);
        let next = stuck.or(first).or(leavers.first().copied());
        let (width, next_bytes) = next.map_or((1, 0), |it| (self.cores_for(it), self.bytes_needed(it, ELSEWHERE)));
        let queued = first.map_or(0, |_| books.waiting.len() as u32);
        let sendable = first.map_or(0, |it| {
            ((LINK_BYTES - books.sites[it.site].used.sending_bytes).max(0) as u64).div_ceil(it.image_bytes() as u64)
        });
        let at_once = (queued.min(sendable as u32) + leavers.len() as u32 + u32::from(stuck.is_some())) * width;
        let lacking = (queued + books.stuck.len() as u32) * width + ((books.excess + CORE - EXCESS) / CORE) as u32;
        let for_home = (queued + u32::from(next.is_some())) * width;
        if let Some(pid) = next.map(|process| process.key.1) {
            for vacancy in std::mem::take(&mut self.outlook.vacancies) {
                let more =
                    self.on_offer(&vacancy, &self.books.processes[&pid]).min(at_once.saturating_sub(self.cores_coming));
                if more == 0 || !self.claim_more(&vacancy, more, next_bytes * i64::from(more.div_ceil(width))) {
                    self.outlook.vacancies.push(vacancy);
                }
            }
        }
        self.claim_home(for_home, lacking, next_bytes);
        while let Some(&(_, id)) = self.looks.first().filter(|(at, _)| *at <= self.books.now) {
            self.looks.pop_first();
            self.books.changed.insert(id);
        }
        for id in std::mem::take(&mut self.books.changed).into_iter().filter(|id| *id != HOME) {
            self.renew(id, self.books.sites[id].cores_needed(), self.fair_cores(id), next_bytes, RENEWAL);
        }
        self.tell(Need {
            cores: self.books.cores as u32,
            waiting: lacking,
            least_bytes: next_bytes as u64,
            home_cpu: self.home_cpu,
        });
    }

    fn fair_cores(&self, id: SiteId) -> f32 {
        let (books, horizon_ms) = (&self.books, self.horizon().as_millis() as i64);
        let work = |used: Use| (used.busy * horizon_ms - used.cpu_ms).max(0) as f32;
        let at_home = books.sites[HOME].grant.cores;
        let on_hosts = self.outlook.share.min(books.cores as u32).saturating_sub(at_home).max(1);
        let on_hosts = on_hosts.min(self.outlook.share.saturating_sub(at_home));
        let (site, all) = (&books.sites[id], books.away);
        // With all that it needs, no host has a part to spare for another.
        let by_need = (on_hosts as f32 * CORE as f32 / all.load.max(1) as f32).min(1.0).powi(2);
        let part = by_need * site.used.load as f32 / all.load.max(1) as f32
            + (1.0 - by_need) * work(site.used) / work(all).max(1.0);
        (on_hosts as f32 * part).min(site.cores_needed() as f32)
    }

    fn claim_more(&mut self, vacancy: &Vacancy, more: u32, bytes: i64) -> bool {
        let id = self.books.site_of(Destination::Node(vacancy.host.clone()));
        let site = &self.books.sites[id];
        if site.is_unanswered || site.grant.cores < site.claim.cores && self.books.now < site.claimed + TICK {
            return false;
        }
        let (cores, bytes) =
            (site.cores_needed().max(site.grant.cores + more), (site.used.growth_bytes + bytes) as u64);
        let fair_cores = self.fair_cores(id) + more.min(self.entitled()) as f32;
        self.send(id, Claim { cores, fair_cores, bytes, ..Claim::default() });
        (self.books.sites[id].cores_coming, self.cores_coming) = (more, self.cores_coming + more);
        true
    }

    fn claim_home(&mut self, more: u32, lacking: u32, next_bytes: i64) {
        let home = &mut self.books.sites[HOME];
        home.granted_on_bytes = home.granted_on_bytes.min(home.used.bytes);
        let (needed, is_busy) =
            (home.cores_needed(), lacking > 0 || home.used.growth_bytes > 0 || home.grant.pressure.is_some());
        let fits_home = needed + lacking + (self.books.away.load / CORE) as u32 <= self.home_slots;
        let essential = needed + if fits_home { lacking } else { 0 };
        let cores = (needed + more).min(self.home_slots);
        self.renew(
            HOME,
            cores,
            essential as f32,
            next_bytes * i64::from(cores.saturating_sub(needed)),
            if is_busy { TICK } else { RENEWAL },
        );
    }

    /// Claims anew if the node should hear of a change, or `period` is over.
    fn renew(&mut self, id: SiteId, wanted: u32, fair_cores: f32, next_bytes: i64, period: Duration) {
        let (now, site) = (self.books.now, &mut self.books.sites[id]);
        site.idle_since = (wanted < site.grant.cores).then(|| site.idle_since.unwrap_or(now));
        let is_kept = site.idle_since.is_some_and(|since| now < since + IDLE_CORE_KEPT);
        let cores = if is_kept { site.grant.cores } else { wanted };
        let bytes = site.used.growth_bytes
            + next_bytes * i64::from(cores > 0)
            + SLACK_BYTES * i64::from(site.used.processes > 0 || cores > 0);
        let claim = Claim { cores, fair_cores, bytes: bytes as u64, ..Claim::default() };
        let has_shifted = cores < site.claim.cores || (fair_cores - site.claim.fair_cores).abs() > 0.3;
        let lacks_memory = claim.bytes > site.grant.bytes && claim.bytes / 4 * 3 > site.claim.bytes;
        let is_urgent = site.is_prompted || cores > site.claim.cores || cores < site.grant.cores || lacks_memory;
        if claim == Claim::default() && site.claim == claim {
            return;
        }
        let due = site.claimed
            + if site.is_unanswered {
                5 * RENEWAL
            } else if is_urgent {
                Duration::ZERO
            } else if has_shifted {
                TICK
            } else {
                period
            };
        let next_look = if is_kept { now + TICK } else { due.max(now + TICK) };
        self.looks.remove(&(std::mem::replace(&mut site.next_look, next_look), id));
        self.looks.insert((next_look, id));
        if now >= due {
            self.send(id, claim);
        }
    }

    fn send(&mut self, id: SiteId, claim: Claim) {
        let site = &mut self.books.sites[id];
        self.cores_coming -= std::mem::take(&mut site.cores_coming);
        (site.claim, site.claimed, site.claimed_on_bytes, site.is_unanswered) =
            (claim, self.books.now, site.used.bytes, true);
        (site.grant.cores, site.is_prompted) = (site.grant.cores.min(claim.cores), false);
        self.books.rank(id);
        self.orders.push(Order::Claim(self.books.place_of(id), claim));
    }

    /// The daemon hears at once that processes have begun to wait, and of the rest at the pace of ticks.
    fn tell(&mut self, need: Need) {
        let now = self.books.now;
        if self
            .told
            .is_none_or(|(told, at)| told.waiting == 0 && need.waiting > 0 || told != need && now >= at + TICK / 2)
        {
            self.told = Some((need, now));
            self.orders.push(Order::Tell(need));
        }
    }
}
