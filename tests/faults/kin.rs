//! The matrix's families. The source has each one's template, and is to pass it on to the destination.
//!
//! No move of theirs can be committed to a node after it has been struck for good, so none of them may ever be lost.

use roam_tests::{Job, Lab, Outcome, PATIENCE, Value, wait_until};

use crate::Hold;
use crate::cases::{DESTINATION, HOME, SOURCE};
use crate::fault::Fault;

/// In the order in which they are set off: a feeder that is held for long is given up.
pub const POINTS: [(&str, usize); 6] = [
    ("wanting", DESTINATION),
    ("drawing", DESTINATION),
    ("drawn", DESTINATION),
    ("fetched", DESTINATION),
    ("frozen", HOME),
    ("feeding", SOURCE),
];

/// A busy machine can keep the destination itself silent for too long.
const SILENT: &str = "n2 does not answer";
/// Or the source. After this long the destination rightly gives its feeder up, and fetches from home.
const FEEDER_PATIENCE_MS: f64 = 3000.0;
const MOST_REPLACEMENTS: i32 = 5;

pub struct Kin<'lab> {
    point: &'static str,
    held: usize,
    /// Its size names it at a host's points, and is none that a library has.
    megabytes: i32,
    job: Job,
    /// The first child's, whose body keeps the template on the source, and the second's.
    holds: [Hold<'lab>; 2],
    second: i32,
    movers: Vec<Job>,
}

impl<'lab> Kin<'lab> {
    pub fn start(lab: &'lab Lab, index: usize) -> Self {
        Self::of_size(lab, POINTS[index], 4 + index as i32)
    }

    fn of_size(lab: &'lab Lab, (point, held): (&'static str, usize), megabytes: i32) -> Self {
        let home = lab.node(HOME);
        let (job, _) = home.start_program("", &format!("family {megabytes}"));
        let [first, second] = [(); 2].map(|()| {
            job.send("fork\n");
            job.ready()
        });
        let mapped = Hold::arm(lab.node(SOURCE), "mapped", first);
        let movers = vec![home.mover(first, &lab.node(SOURCE).name()).spawn()];
        mapped.wait();
        let hold = Hold::arm(lab.node(held), point, if held == HOME { second } else { megabytes });
        Self { point, held, megabytes, job, holds: [mapped, hold], second, movers }
    }

    pub fn set_off(&mut self, lab: &'lab Lab) {
        let ask = |pid| lab.node(HOME).mover(pid, &lab.node(DESTINATION).name()).spawn();
        let mut mover = ask(self.second);
        wait_until(&format!("the family to reach {}", self.point), PATIENCE, || {
            let (has_ended, is_held) = (!mover.is_running(), self.holds[1].is_reached());
            if has_ended && !is_held {
                let outcome = mover.wait();
                if self.held == SOURCE && gave_feeder_up(&outcome) {
                    self.begin_again(lab);
                } else {
                    assert!(outcome.stderr.contains(SILENT), "the move missed {}: {outcome:?}", self.point);
                }
                mover = ask(self.second);
            }
            is_held
        });
        self.movers.push(mover);
    }

    /// The fault must strike a family that is at its point. This one has gone past it, and has to be unharmed.
    fn begin_again(&mut self, lab: &'lab Lab) {
        let tries = self.megabytes / POINTS.len() as i32;
        assert!(tries <= MOST_REPLACEMENTS, "{tries} families have given their feeder up");
        eprintln!("a family gave its feeder up before the fault, and is replaced");
        self.holds[0].release();
        self.wait_for_moves();
        self.job.close_input();
        assert!(self.job.wait().ok().ends_with("passed"), "the family that missed {} failed", self.point);
        *self = Self::of_size(lab, (self.point, self.held), self.megabytes + POINTS.len() as i32);
    }

    pub fn release(&self) {
        self.holds.iter().for_each(Hold::release);
    }

    pub fn wait_for_moves(&self) {
        self.movers.iter().for_each(|mover| _ = mover.wait());
    }

    /// What went wrong, if anything.
    pub fn judge(&self, fault: Fault) -> Option<String> {
        self.job.close_input();
        let (outcome, moved) = (self.job.wait(), self.movers[1].wait());
        let may_fail = fault.touches(HOME) || fault.touches(DESTINATION) || moved.stderr.contains(SILENT);
        if !fault.ends_jobs() && !outcome.stdout.ends_with("passed\n") {
            return Some(format!("the family at {} failed: {outcome:?}", self.point));
        }
        (moved.code != 0 && !may_fail).then(|| format!("the relay at {} cost more than time: {moved:?}", self.point))
    }
}

fn gave_feeder_up(moved: &Outcome) -> bool {
    let frozen_ms = moved.stdout.parse::<Value>().ok().and_then(|report| report["frozen_ms"].as_f64());
    moved.code == 0 && frozen_ms.is_some_and(|ms| ms >= FEEDER_PATIENCE_MS)
}
