//! Each fault, of each party, at each point.
//!
//! A test holds one job at every point, all in one lab, strikes once, and lets them go. So they wait for their leases
//! side by side, and the jobs that have no business with the struck node are its bystanders.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use roam_tests::{Job, Lab, Node, PATIENCE, SIGPWR, millis, seconds, wait_until};

use crate::Hold;
use crate::cases::{Case, DESTINATION, HOME, Operation, SOURCE};
use crate::evidence::{Evidence, read_log};
use crate::fault::Fault;
use crate::kin::{self, Kin};

const PROMISED: Duration = seconds(10);

pub struct Subject<'lab> {
    pub case: Case,
    pub job: Job,
    pid: i32,
    pub hold: Hold<'lab>,
    pub mover: Option<Job>,
    /// When it was seen to have ended within the promised time, and the last number in its log then.
    ended: Option<(SystemTime, u64)>,
}

impl<'lab> Subject<'lab> {
    pub fn start(lab: &'lab Lab, case: Case, options: &str) -> Self {
        let home = lab.node(HOME);
        let (job, pid) = home.start_program(options, "witness");
        if case.from != HOME {
            home.move_to(pid, &lab.node(case.from).name());
        }
        if case.operation == Operation::Precopy {
            job.send("g");
            job.line_starting("grown");
        }
        Self { case, job, pid, hold: Hold::arm(lab.node(case.held), case.point, pid), mover: None, ended: None }
    }

    pub fn set_off(&mut self, lab: &Lab) {
        match self.case.operation {
            Operation::Move | Operation::Precopy => {
                self.mover = Some(lab.node(HOME).mover(self.pid, &lab.node(self.case.to).name()).spawn())
            }
            Operation::Fork => self.job.send("f"),
            Operation::Exec => self.job.send("e"),
        }
    }

    pub fn wait_at_point(&self) {
        wait_until(&format!("{:?} to get there", self.case), PATIENCE, || {
            let ended = self.mover.as_ref().filter(|mover| !mover.is_running());
            let ended = ended.filter(|mover| mover.wait().code != 0 || !self.case.may_trail_its_move());
            self.hold.is_reached() || ended.is_some_and(|mover| panic!("{:?}: {:?}", self.case, mover.wait()))
        });
    }

    fn written(&self, home: Node) -> u64 {
        read_log(home, self.pid).unwrap_or_else(|error| panic!("{:?}: {error}", self.case)).0
    }

    pub fn wait_for_progress(&self, home: Node) {
        let (before, what) = (self.written(home), format!("{:?} to go on", self.case));
        wait_until(&what, PATIENCE, || self.written(home) > before + 1 || !self.job.is_running());
    }

    pub fn judge(&self, home: Node, fault: Fault, evidence: &Evidence) -> Result<(), String> {
        let require = |holds: bool, complaint: &str| if holds { Ok(()) } else { Err(complaint.to_owned()) };
        let (outcome, history) = (self.job.wait(), evidence.of(self.pid));
        let (written, births) = read_log(home, self.pid)?;
        let (may_go_on, may_be_lost) = self.case.fates(fault);
        history.check_one_copy_ran()?;
        require(written >= history.written, "a write that had returned is not in its log")?;
        require(births <= 1, "it forked or exec'd twice")?;
        match self.ended {
            _ if fault.ends_jobs() => require(self.ended.is_some(), "it outlived its home"),
            Some((when, written_then)) => {
                require(may_be_lost && outcome.signal() == Some(SIGPWR), &format!("it ended: {outcome:?}"))?;
                require(written == written_then, "output came after its end")?;
                // A paused host cannot freeze anything, and its bodies wake together with their runner.
                require(matches!(fault, Fault::Pause(_)) || history.last_tick() < when, "it ran after its end")
            }
            None => {
                require(may_go_on, "it was not declared lost in time")?;
                require(outcome.code == 0, &format!("it failed: {outcome:?}"))?;
                require(outcome.stdout.ends_with(&format!("\n{written}\n")), "its log is not what it wrote")?;
                let is_birth = matches!(self.case.operation, Operation::Fork | Operation::Exec);
                require(births == usize::from(is_birth), "its fork or exec is missing")
            }
        }
    }
}

fn at_every_point(fault: Fault) {
    let (lab, evidence) = (Lab::builder(3).faulty().up(), Evidence::default());
    let home = lab.node(HOME);
    let copies = || lab.nodes().flat_map(|node| evidence.look_at(node)).count();
    let mut subjects: Vec<_> = Case::all().into_iter().map(|case| Subject::start(&lab, case, "")).collect();
    wait_until("a sight of every witness", PATIENCE, || copies() == subjects.len());
    let mut families: Vec<_> = (0..kin::POINTS.len()).map(|index| Kin::start(&lab, index)).collect();
    subjects.iter_mut().for_each(|subject| subject.set_off(&lab));
    subjects.iter().for_each(Subject::wait_at_point);
    lab.nodes().for_each(|node| _ = evidence.look_at(node));
    families.iter_mut().for_each(|family| family.set_off(&lab));

    evidence.gather_during(&lab, || {
        let (start, struck) = (Instant::now(), SystemTime::now());
        fault.strike(&lab);
        subjects.iter().for_each(|subject| subject.hold.release());
        families.iter().for_each(Kin::release);
        if let Some(duration) = fault.duration() {
            sleep(duration.saturating_sub(start.elapsed()));
            fault.repair(&lab);
        }
        while start.elapsed() < PROMISED {
            for subject in subjects.iter_mut().filter(|subject| subject.ended.is_none() && !subject.job.is_running()) {
                subject.ended = Some((SystemTime::now(), subject.written(home)));
            }
            sleep(millis(20));
        }
        // Nothing may wait for the repair: no process, and no `roam move`.
        subjects.iter().for_each(|subject| subject.wait_for_progress(home));
        subjects.iter().flat_map(|subject| &subject.mover).for_each(|mover| _ = mover.wait());
        families.iter().for_each(Kin::wait_for_moves);
        if fault.ends_jobs() {
            sleep(seconds(1));
            let is_late = |subject: &&Subject| evidence.of(subject.pid).last_tick() > struck + PROMISED;
            let late = subjects.iter().find(is_late).map(|subject| subject.case);
            assert!(late.is_none(), "a body ran on without its home: {late:?}");
        }
        if fault.duration().is_none() {
            fault.repair(&lab);
        }
        subjects.iter().for_each(|subject| subject.wait_for_progress(home));
    });

    let alive = || subjects.iter().filter(|subject| subject.job.is_running()).count();
    wait_until("one copy of each living process, and no other", PATIENCE, || copies() == alive());
    subjects.iter().for_each(|subject| subject.job.close_input());
    let judge = |subject: &Subject| Some((subject.case, subject.judge(home, fault, &evidence).err()?));
    let mut broken: Vec<_> = subjects.iter().filter_map(judge).map(|verdict| format!("{verdict:?}")).collect();
    broken.extend(families.iter().filter_map(|family| family.judge(fault)));
    let losses: Vec<_> = home.events().into_iter().filter(|event| event["kind"] == "lost").collect();
    assert!(broken.is_empty(), "{}\n{losses:?}", broken.join("\n"));

    // Only an idle runner may stay, for a while.
    let is_of_the_node =
        |command: &str| ["roam lab", "roam daemon", "roam runner"].iter().any(|own| command.contains(own));
    wait_until("nothing to be left behind", PATIENCE, || {
        lab.nodes().flat_map(|node| node.processes()).all(|process| is_of_the_node(&process.command_line))
    });
}

macro_rules! of_each_party {
    ($($name:ident: $fault:ident),*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn home() {
                at_every_point(Fault::$fault(HOME));
            }

            #[test]
            fn source() {
                at_every_point(Fault::$fault(SOURCE));
            }

            #[test]
            fn destination() {
                at_every_point(Fault::$fault(DESTINATION));
            }
        }
    )*};
}

of_each_party!(crash: Crash, pause: Pause, cut: Cut);

/// Left to `make test-faults`.
mod further {
    use super::*;

    of_each_party!(restart: Restart, deafen: Deafen, mute: Mute, pause_briefly: PauseBriefly, cut_briefly: CutBriefly);
    of_each_party!(kill_daemon: KillDaemon, kill_tracers: KillTracers, kill_processes: KillProcesses);

    #[test]
    fn stop_processes() {
        at_every_point(Fault::StopProcesses);
    }

    #[test]
    fn cut_between_hosts() {
        at_every_point(Fault::CutBetweenHosts);
    }

    #[test]
    fn suspend_home() {
        at_every_point(Fault::SuspendHome);
    }
}
