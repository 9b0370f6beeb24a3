//! A made-up record of a faultless run, for the tests to spoil.
//!
//! A job's only process is born on n0 at 1 s, takes a step each second, computes on n1 from 5 s on, and exits at 50 s.
//! n2 stays empty. Every node is scanned at each half second.

use crate::entry::{Clocks, Entry, Kind, OVERSEER, Token};
use crate::history::History;
use crate::record::{Blow, Boot, Card, Fault, Lane, Listed, Node, Record, Scan, Slot, Time};
use crate::rules::{Rule, Verdict, judge};

pub const TOKEN: Token = 77;
pub const PID: u64 = 20;
pub const OVERSEER_PID: u64 = 10;
pub const KEEPER: u64 = 11;
pub const RUNNER: u64 = 12;
const EXIT_CODE: u64 = 7;

pub fn clocks(time: Time) -> Clocks {
    let ns = (time * 1e9) as u64;
    Clocks { monotonic_ns: 5_000_000_000_000 + ns, wall_ns: 9_000_000_000_000 + ns }
}

pub fn by_process(kind: Kind, time: Time) -> Entry {
    let (clocks, cpu_ns) = (clocks(time), (time * 1e9) as u64);
    Entry { kind, token: TOKEN, pid: PID, tid: PID, parent: OVERSEER_PID, clocks, cpu_ns, ..Entry::default() }
}

pub fn by_overseer(kind: Kind, time: Time, subject: u64, value: u64) -> Entry {
    Entry { token: OVERSEER, pid: OVERSEER_PID, subject, value, ..by_process(kind, time) }
}

/// What a copy that is up to date shows at `time`.
pub fn card(time: Time, copy: u64) -> Card {
    let (step, ticks) = (time as u64 - 1, (time * 100.0) as u64);
    let slot = Slot { thread: 0, step, mark: step, returned: step };
    let (copy, slots) = ((copy, 0), vec![slot]);
    Card { token: TOKEN, own_pid: PID, copy, tracer: RUNNER, ticks, megabytes: 1, beats: ticks, slots }
}

pub struct Sample(pub Record);

impl Sample {
    pub fn new() -> Sample {
        let mut sample = Sample::ending(50.2, 50.4, EXIT_CODE);
        sample.insert(Entry { step: 49, value: EXIT_CODE, told: clocks(50.0), ..by_process(Kind::Goodbye, 50.1) });
        sample
    }

    /// The process stops at `stopped`, and is waited for at `waited`.
    pub fn ending(stopped: Time, waited: Time, status: u64) -> Sample {
        let mut log = vec![by_overseer(Kind::Hello, 0.0, 0, 0), by_overseer(Kind::Born, 1.0, TOKEN, PID)];
        log.push(by_process(Kind::Hello, 1.1));
        let step = |step| Entry {
            step,
            subject: step,
            told: clocks(step as f64),
            ..by_process(Kind::Step, step as f64 + 1.0)
        };
        log.extend((1..stopped as u64).map(step));
        log.push(by_overseer(Kind::Waited, waited, PID, status));
        let mut record = Record { logs: vec![log], ..Record::default() };
        record.run.stopped = 60.0;
        record.run.lanes.push(Lane { name: "lane".into(), ..Lane::default() });
        for node in 0..3 {
            let scan = |time: Time| {
                let mut scan = Scan { from: time, to: time + 0.01, clocks: clocks(time + 0.01), ..Scan::default() };
                if node == 0 && (1.0..waited).contains(&time) {
                    scan.listed.push(Listed { pid: PID, tracer: KEEPER, ..Listed::default() });
                }
                if (2.0..stopped).contains(&time) && node == usize::from(time > 5.0) {
                    scan.cards.push(card(time, if node == 0 { PID } else { 30 }));
                }
                scan
            };
            record.run.boots.push(Boot { node, number: 0 });
            record.scans.insert(Boot { node, number: 0 }, (0..60).map(|second| scan(second as f64 + 0.5)).collect());
        }
        let mut sample = Sample(record);
        sample.measure_log();
        sample
    }

    pub fn log(&mut self) -> &mut Vec<Entry> {
        &mut self.0.logs[0]
    }

    pub fn step(&mut self, step: u64) -> &mut Entry {
        self.log().iter_mut().find(|entry| entry.kind == Kind::Step && entry.step == step).expect("the step")
    }

    /// Puts it where its clock reading belongs.
    pub fn insert(&mut self, entry: Entry) {
        let position = self.log().partition_point(|other| other.clocks.monotonic_ns <= entry.clocks.monotonic_ns);
        self.log().insert(position, entry);
        self.measure_log();
    }

    /// Ends another process than the first, by a signal from the overseer.
    pub fn terminate(&mut self, token: Token, pid: u64, time: Time) {
        self.insert(by_overseer(Kind::Sent, time - 0.01, token, 15));
        self.insert(by_overseer(Kind::Waited, time, pid, 143));
    }

    pub fn remove(&mut self, unwanted: impl Fn(&Entry) -> bool) {
        self.log().retain(|entry| !unwanted(entry));
        self.measure_log();
    }

    fn measure_log(&mut self) {
        let log = self.log().clone();
        for scan in self.scans(0) {
            let entries = log.partition_point(|entry| entry.clocks.monotonic_ns < scan.clocks.monotonic_ns);
            scan.logs.insert("lane".into(), entries);
        }
    }

    /// Scan number `n` is at `n + 0.5` s.
    pub fn scans(&mut self, node: Node) -> &mut Vec<Scan> {
        self.0.scans.get_mut(&Boot { node, number: 0 }).expect("the node")
    }

    /// Shows a copy that computes without taking a step, in a range of scans.
    pub fn compute(&mut self, node: Node, copy: u64, scans: std::ops::Range<usize>) {
        for scan in &mut self.scans(node)[scans] {
            scan.cards.push(Card { slots: card(2.5, copy).slots, ..card(scan.from, copy) });
        }
    }

    pub fn strike(mut self, fault: Fault, from: Time, to: Time) -> Sample {
        let victim = match fault {
            Fault::Kill(0, _) => Some(KEEPER),
            Fault::Kill(..) => Some(RUNNER),
            _ => None,
        };
        if let Fault::Crash { node, .. } = fault {
            self.scans(node).retain(|scan| scan.to < from);
        }
        let (struck, mended) = (from + 0.01, to + 0.01);
        let (in_mid_move, in_recovery) = (false, false);
        self.0.run.blows.push(Blow {
            fault,
            victim,
            in_mid_move,
            in_recovery,
            begun: from,
            struck,
            mending: to,
            mended,
        });
        self
    }

    pub fn verdict(&self) -> Verdict {
        judge(&History::new(&self.0))
    }

    #[track_caller]
    pub fn breaks(&self, rules: &[Rule]) {
        let broken = self.verdict().broken;
        assert!(broken.keys().eq(rules), "expected {rules:?}, found {broken:#?}");
    }
}
