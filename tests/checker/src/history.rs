//! The record sorted by process: what each wrote, where its copies were seen, and how it ended.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use crate::entry::{Entry, Kind, OVERSEER, Token};
use crate::record::{Blow, Boot, Card, Fault, Lane, Listed, Listing, Record, Scan, Time};

/// An entry and its position in the log.
pub type Placed<'r> = (usize, &'r Entry);

pub struct History<'r> {
    pub record: &'r Record,
    pub processes: BTreeMap<Token, Process<'r>>,
}

pub struct Process<'r> {
    pub token: Token,
    /// As its parent was told, or else as it first saw it.
    pub pid: u64,
    pub lane: &'r Lane,
    /// The overseer's `Hello`, which has home's name.
    pub overseer: &'r Entry,
    pub home_scans: &'r [Scan],
    /// Missing if its parent was lost just after the fork.
    pub born: Option<&'r Entry>,
    pub entries: Vec<Placed<'r>>,
    /// The `Step` entries of each thread.
    pub steps: BTreeMap<u64, Vec<Placed<'r>>>,
    pub signals_sent: Vec<&'r Entry>,
    pub waited: Option<Placed<'r>>,
    pub copies: Vec<Instance<'r>>,
    /// Bodies that had its PID in its time, but no card to say whose they were.
    pub shadows: Vec<Instance<'r>>,
}

/// One copy of a process: a body, or the process at home whenever it is not a deputy.
pub struct Instance<'r> {
    pub boot: Boot,
    pub is_body: bool,
    /// Never empty.
    pub sightings: Vec<(&'r Scan, &'r Card)>,
    /// When it was found to be gone; infinite if it was there at its node's last scan.
    pub gone: Time,
}

/// Between `from` and `to` a copy's card changed, and it gained `ticks` of CPU time.
pub struct Advance {
    pub from: Time,
    pub to: Time,
    pub ticks: u64,
}

impl Instance<'_> {
    pub fn first_seen(&self) -> Time {
        self.sightings[0].0.from
    }

    pub fn was_there_before(&self, time: Time) -> bool {
        self.sightings[0].0.to < time
    }

    pub fn advances(&self) -> impl Iterator<Item = Advance> {
        self.sightings.windows(2).filter_map(|pair| {
            let ((earlier, old), (later, new)) = (pair[0], pair[1]);
            let changed = old.beats != new.beats || old.slots != new.slots;
            changed.then(|| Advance { from: earlier.from, to: later.to, ticks: new.ticks.saturating_sub(old.ticks) })
        })
    }

    /// A copy that is being filled changes too, but does not gain CPU time like one that runs.
    pub fn runs(&self) -> impl Iterator<Item = Advance> {
        self.advances().filter(|advance| advance.ticks >= 3)
    }
}

impl<'r> Process<'r> {
    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = &'r Entry> {
        self.entries.iter().map(|(_, entry)| *entry).filter(move |entry| entry.kind == kind)
    }

    /// As a shell's `$?` has it.
    pub fn status(&self) -> Option<u64> {
        self.waited.map(|(_, waited)| waited.value)
    }

    /// When an entry of this lane was made, if its clock was right. That is for the clock's rules to say.
    pub fn time_of(&self, entry: &Entry) -> Time {
        let Some(scan) = self.home_scans.first() else { return 0.0 };
        scan.to + (entry.clocks.monotonic_ns as f64 - scan.clocks.monotonic_ns as f64) / 1e9
    }

    /// The earliest time at which it is known to have existed.
    pub fn began(&self) -> Time {
        let first = self.born.into_iter().chain(self.entries.first().map(|(_, entry)| *entry));
        first.map(|entry| self.time_of(entry)).fold(Time::INFINITY, Time::min)
    }

    pub fn waited_at(&self) -> Option<Time> {
        self.waited.map(|(_, waited)| self.time_of(waited))
    }

    /// What `ps` at home showed under its PID in each scan that lies between two times.
    pub fn listings(&self, from: Time, to: Time) -> impl Iterator<Item = (&'r Scan, Option<&'r Listed>)> {
        let scans = &self.home_scans[self.home_scans.partition_point(|scan| scan.from <= from)..];
        let scans = scans.iter().take_while(move |scan| scan.to < to);
        scans.map(|scan| (scan, scan.listed.iter().find(|listed| listed.pid == self.pid)))
    }

    /// A time by which its lane's log had the entry at this position, whatever the writer's clock said.
    pub fn written_by(&self, position: usize) -> Option<Time> {
        self.home_scans.iter().find(|scan| scan.logs.get(&self.lane.name) > Some(&position)).map(|scan| scan.to)
    }

    /// When it made its last entry, or else was born.
    pub fn last_heard(&self) -> Time {
        self.entries.last().map_or(self.began(), |(_, entry)| self.time_of(entry))
    }

    /// The last time at which home's kernel is known to have had it alive.
    pub fn last_alive(&self) -> Time {
        let listings = self.listings(self.began(), self.waited_at().unwrap_or(Time::INFINITY));
        let alive = listings.take_while(|(_, listed)| listed.is_some_and(|listed| !listed.ended));
        alive.last().map_or(self.began(), |(scan, _)| scan.from)
    }

    pub fn bodies(&self) -> impl Iterator<Item = &Instance<'r>> {
        self.copies.iter().filter(|copy| copy.is_body)
    }
}

impl<'r> History<'r> {
    pub fn new(record: &'r Record) -> History<'r> {
        let mut history = History { record, processes: BTreeMap::new() };
        for (lane, log) in record.run.lanes.iter().zip(&record.logs) {
            history.add_log(lane, log);
        }
        for (boot, scans) in &record.scans {
            history.add_scans(*boot, scans);
        }
        history
    }

    fn add_log(&mut self, lane: &'r Lane, log: &'r [Entry]) {
        let home_scans = self.record.scans.get(&lane.home).map_or(&[][..], Vec::as_slice);
        let mut holders: HashMap<u64, Token> = HashMap::new();
        for (position, entry) in log.iter().enumerate().filter(|(_, entry)| entry.kind != Kind::Garbage) {
            let (token, pid) = match entry.kind {
                Kind::Born => (entry.subject, entry.value),
                _ => (entry.token, entry.pid),
            };
            if token != OVERSEER {
                let process = self.processes.entry(token).or_insert_with(|| {
                    holders.insert(pid, token);
                    Process {
                        token,
                        pid,
                        lane,
                        overseer: &log[0],
                        home_scans,
                        born: None,
                        entries: Vec::new(),
                        steps: BTreeMap::new(),
                        signals_sent: Vec::new(),
                        waited: None,
                        copies: Vec::new(),
                        shadows: Vec::new(),
                    }
                });
                if entry.kind == Kind::Born {
                    holders.insert(pid, token);
                    (process.born, process.pid) = (Some(entry), pid);
                }
            }
            if let Some(writer) = self.processes.get_mut(&entry.token) {
                writer.entries.push((position, entry));
                if entry.kind == Kind::Step {
                    writer.steps.entry(entry.thread).or_default().push((position, entry));
                }
            }
            if entry.kind == Kind::Sent
                && let Some(target) = self.processes.get_mut(&entry.subject)
            {
                target.signals_sent.push(entry);
            }
            if entry.kind == Kind::Waited
                && let Some(child) = holders.get(&entry.subject).and_then(|token| self.processes.get_mut(token))
            {
                child.waited.get_or_insert((position, entry));
            }
        }
    }

    fn add_scans(&mut self, boot: Boot, scans: &'r [Scan]) {
        let mut lives: HashMap<u64, Vec<(Token, Range<Time>)>> = HashMap::new();
        for process in self.processes.values() {
            let life = process.began() - 1.0..process.waited_at().unwrap_or(Time::INFINITY);
            lives.entry(process.pid).or_default().push((process.token, life));
        }
        for (index, scan) in scans.iter().enumerate() {
            let gone = scans.get(index + 1).map_or(Time::INFINITY, |next| next.to);
            let add = |copies: &mut Vec<Instance<'r>>, card: &'r Card, is_body| {
                let is_same = |copy: &&mut Instance| copy.boot == boot && copy.sightings[0].1.copy == card.copy;
                match copies.iter_mut().rev().find(is_same) {
                    Some(copy) => {
                        copy.sightings.push((scan, card));
                        copy.gone = gone;
                    }
                    None => copies.push(Instance { boot, is_body, sightings: vec![(scan, card)], gone }),
                }
            };
            for card in &scan.cards {
                let Some(process) = self.processes.get_mut(&card.token) else { continue };
                add(&mut process.copies, card, boot != process.lane.home || card.copy.0 != process.pid);
            }
            for blank in &scan.blanks {
                let namesakes = lives.get(&blank.own_pid).into_iter().flatten();
                for (token, _) in namesakes.filter(|(_, life)| life.contains(&scan.from)) {
                    self.processes.entry(*token).and_modify(|process| add(&mut process.shadows, blank, true));
                }
            }
        }
    }

    pub fn blows(&self) -> impl DoubleEndedIterator<Item = &'r Blow> + Clone + use<'r> {
        self.record.run.blows.iter()
    }

    /// The answers of `roam ps` at its home in its lifetime, and whether each showed it as recovering.
    pub fn recovery_listings(&self, process: &Process) -> impl Iterator<Item = (&'r Listing, bool)> + use<'r> {
        let (home, pid, began) = (process.lane.home, process.pid, process.began());
        let crash = self.crash_of(home).map_or(Time::INFINITY, |crash| crash.struck);
        let ended = process.waited_at().unwrap_or(crash);
        let listings = self.record.run.listings.iter();
        let own =
            listings.filter(move |listing| listing.home == home.node && began < listing.to && listing.from < ended);
        own.map(move |listing| (listing, listing.recovering.contains_key(&pid)))
    }

    /// The crash that ended a boot.
    pub fn crash_of(&self, boot: Boot) -> Option<&'r Blow> {
        self.blows()
            .filter(|blow| matches!(blow.fault, Fault::Crash { node, .. } if node == boot.node))
            .nth(boot.number)
    }

    /// When `seconds` are over that start at `start` and start afresh whenever `node` wakes from a pause.
    pub fn deadline(&self, node: usize, start: Time, seconds: Time) -> Time {
        let pauses = self.blows().filter(|blow| blow.fault == Fault::Pause(node));
        pauses.fold(start + seconds, |end, pause| if pause.begun < end { end.max(pause.mended + seconds) } else { end })
    }

    /// Seconds since the run began, for people.
    pub fn clock(&self, time: Time) -> String {
        format!("{:.2} s", time - self.record.run.began)
    }

    pub fn describe(&self, blow: &Blow) -> String {
        let victim = blow.victim.map_or(String::new(), |pid| format!(" of PID {pid}"));
        format!("{:?}{victim} from {} to {}", blow.fault, self.clock(blow.begun), self.clock(blow.mended))
    }
}
