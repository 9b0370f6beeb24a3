//! Outages under `--recover`: at each point of a move, with further faults at each step of a rejoining, and with the old host
//! back at each stage of a replay.

use std::thread::sleep;
use std::time::SystemTime;

use roam_tests::{Job, Lab, Node, PATIENCE, SIGTERM, seconds, wait_until};

use crate::Hold;
use crate::cases::{Case, DESTINATION, HOME, Operation, SOURCE};
use crate::evidence::{Evidence, read_log};
use crate::fault::Fault;
use crate::matrix::Subject;

/// A `witness` of a job of its own, which has gone to the source.
struct Guest<'lab> {
    home: Node<'lab>,
    job: Job,
    pid: i32,
}

impl<'lab> Guest<'lab> {
    fn start(lab: &'lab Lab) -> Self {
        let home = lab.node(HOME);
        let (job, pid) = home.start_program("--recover", "witness");
        home.move_to(pid, &lab.node(SOURCE).name());
        let guest = Self { home, job, pid };
        guest.wait_for_progress();
        guest
    }

    fn count(&self, kind: &str) -> usize {
        self.home.events().iter().filter(|event| event["kind"] == kind && event["pid"] == self.pid).count()
    }

    #[track_caller]
    fn wait_for_event(&self, kind: &str) {
        wait_until(kind, PATIENCE, || self.count(kind) > 0 || !self.job.is_running());
    }

    fn written(&self) -> u64 {
        read_log(self.home, self.pid).expect("each number once and in order").0
    }

    #[track_caller]
    fn wait_for_progress(&self) {
        let before = self.written();
        wait_until("it to go on", PATIENCE, || self.written() > before + 2 || !self.job.is_running());
        assert!(self.job.is_running(), "{:?}", self.home.events());
    }

    #[track_caller]
    fn finish(&self) {
        self.wait_for_progress();
        self.job.close_input();
        assert!(self.job.wait().ok().ends_with(&format!("\n{}", self.written())), "its log is not what it wrote");
    }
}

/// Has home's firewall forget the connections that keepers have now, and treat their packets so. New ones pass.
fn forget_connections(home: Node, verdict: &str) {
    let script = format!(
        r#"ports=$(ss -Htnp state established | awk '/roam-keeper/ {{ sub(/.*:/, "", $3); print $3 }}' | paste -sd ,)
        nft "add table ip wall; add chain ip wall out {{ type filter hook output priority 0; }};
            add chain ip wall in {{ type filter hook input priority 0; }};
            add rule ip wall out tcp sport {{ $ports }} tcp flags ! rst {verdict};
            add rule ip wall in tcp dport {{ $ports }} tcp flags ! rst {verdict}""#
    );
    home.command_as(0, &["sh", "-c", &script]).finish().ok();
}

/// Every process goes on where it froze, over a new connection, whatever it was in the middle of.
fn outage_at_every_point(faults: &[Fault]) {
    let (lab, evidence) = (Lab::builder(3).faulty().up(), Evidence::default());
    let home = lab.node(HOME);
    let copies = || lab.nodes().flat_map(|node| evidence.look_at(node)).count();
    let bystander = Guest::start(&lab);
    // Under the flag, forks are made at home.
    let cases = Case::all().into_iter().filter(|case| case.operation != Operation::Fork);
    let mut subjects = Vec::from_iter(cases.map(|case| Subject::start(&lab, case, "--recover")));
    wait_until("a sight of every witness", PATIENCE, || copies() == subjects.len() + 1);
    subjects.iter_mut().for_each(|subject| subject.set_off(&lab));
    subjects.iter().for_each(Subject::wait_at_point);

    evidence.gather_during(&lab, || {
        faults.iter().for_each(|fault| fault.strike(&lab));
        forget_connections(home, "drop");
        subjects.iter().for_each(|subject| subject.hold.release());
        bystander.wait_for_event("recovering");
        subjects.iter().flat_map(|subject| &subject.mover).for_each(|mover| _ = mover.wait());
        faults.iter().for_each(|fault| fault.repair(&lab));
        subjects.iter().for_each(|subject| subject.wait_for_progress(home));
    });

    wait_until("one copy of each process", PATIENCE, || copies() <= subjects.len() + 1);
    bystander.wait_for_event("rejoined");
    bystander.finish();
    subjects.iter().for_each(|subject| subject.job.close_input());
    let judge = |it: &Subject| Some((it.case, it.judge(home, Fault::CutBriefly(HOME), &evidence).err()?));
    let broken = Vec::from_iter(subjects.iter().filter_map(judge));
    let replays = Vec::from_iter(home.events().into_iter().filter(|event| event["kind"] == "recovered"));
    assert!(broken.is_empty() && replays.is_empty(), "{broken:?}\n{replays:?}");
}

/// A single host is not waited for. It is back before one replay has begun, while another is built, and after a third.
fn old_host_comes_back(faults: &[Fault], wake: impl FnOnce(Node)) {
    let (lab, old_bodies) = (Lab::builder(3).faulty().up(), Evidence::default());
    let guests @ [before, during, after] = &[(); 3].map(|()| Guest::start(&lab));
    let holds =
        [Hold::arm(lab.node(HOME), "recovering", before.pid), Hold::arm(lab.node(DESTINATION), "mapped", during.pid)];
    old_bodies.look_at(lab.node(SOURCE));
    faults.iter().for_each(|fault| fault.strike(&lab));
    holds.iter().for_each(Hold::wait);
    let given_up = SystemTime::now();
    after.wait_for_event("recovered");
    wake(lab.node(SOURCE));
    // A host that is still cut off has time to release its bodies, if it is going to.
    sleep(seconds(1));
    old_bodies.look_at(lab.node(SOURCE));
    lab.heal();
    wait_until("the old bodies to go", PATIENCE, || old_bodies.look_at(lab.node(SOURCE)).is_empty());
    holds.iter().for_each(Hold::release);
    for guest in guests {
        guest.wait_for_event("recovered");
        guest.finish();
        assert!(old_bodies.of(guest.pid).last_tick() < given_up, "a body ran after it had been given up");
        assert_eq!([guest.count("recovered"), guest.count("rejoined")], [1, 0]);
    }
}

/// An outage is over, and one link is held at each step of its resumption. Returns how many of the processes were replayed.
fn at_every_step(strike: impl FnOnce(&Lab), repair: impl FnOnce(&Lab)) -> usize {
    let lab = Lab::builder(3).faulty().up();
    let guests = [(); 3].map(|()| Guest::start(&lab));
    Fault::Cut(HOME).strike(&lab);
    let steps = [(HOME, "redialled"), (SOURCE, "resuming"), (HOME, "resumed")];
    let holds = steps.map(|(node, point)| Hold::arm(lab.node(node), point, 0));
    forget_connections(lab.node(HOME), "drop");
    guests.iter().for_each(|guest| guest.wait_for_event("recovering"));
    lab.heal();
    holds.iter().for_each(Hold::wait);
    strike(&lab);
    holds.iter().filter(|hold| hold.is_reached()).for_each(Hold::release);
    repair(&lab);
    guests.iter().for_each(Guest::finish);
    guests.iter().map(|guest| guest.count("recovered")).sum()
}

#[test]
fn a_paused_host_comes_back() {
    old_host_comes_back(&[Fault::Pause(SOURCE), Fault::Cut(SOURCE)], |host| host.resume());
}

#[test]
fn a_firewall_that_resets_the_link_costs_no_replay() {
    let lab = Lab::builder(3).faulty().up();
    let guest = Guest::start(&lab);
    for _ in 0..3 {
        forget_connections(guest.home, "reject with tcp reset");
        guest.wait_for_progress();
    }
    guest.finish();
    assert_eq!(guest.count("recovering"), 0);
}

/// Left to `make test-faults`.
mod further {
    use super::*;

    fn lasting(fault: Fault) -> usize {
        let repair = |lab: &Lab| {
            sleep(seconds(25));
            fault.repair(lab)
        };
        at_every_step(|lab| fault.strike(lab), repair)
    }

    #[test]
    fn home_is_cut_off_at_every_point() {
        outage_at_every_point(&[Fault::Cut(HOME)]);
    }

    #[test]
    fn both_hosts_are_paused_at_every_point() {
        outage_at_every_point(&[Fault::Pause(SOURCE), Fault::Pause(DESTINATION)]);
    }

    #[test]
    fn home_is_deafened_at_every_point() {
        outage_at_every_point(&[Fault::Deafen(HOME)]);
    }

    #[test]
    fn a_host_that_was_cut_off_comes_back() {
        old_host_comes_back(&[Fault::Cut(SOURCE)], |_| {});
    }

    #[test]
    fn a_crashed_host_comes_back_with_its_old_disk() {
        old_host_comes_back(&[Fault::Crash(SOURCE)], |host| host.restart());
    }

    #[test]
    fn a_crashed_host_comes_back_with_an_empty_disk() {
        old_host_comes_back(&[Fault::Crash(SOURCE)], |host| host.restart_wiped());
    }

    #[test]
    fn the_host_restarts_with_its_old_disk_at_every_step() {
        assert_eq!(at_every_step(|lab| lab.node(SOURCE).restart(), |_| {}), 3);
    }

    #[test]
    fn the_host_restarts_with_an_empty_disk_at_every_step() {
        assert_eq!(at_every_step(|lab| lab.node(SOURCE).restart_wiped(), |_| {}), 3);
    }

    #[test]
    fn the_runners_are_killed_at_every_step() {
        assert_eq!(at_every_step(|lab| Fault::KillTracers(SOURCE).strike(lab), |_| {}), 3);
    }

    #[test]
    fn the_host_alone_is_cut_off_at_every_step() {
        assert_eq!(lasting(Fault::Cut(SOURCE)), 3);
    }

    #[test]
    fn the_host_is_paused_at_every_step() {
        assert_eq!(lasting(Fault::Pause(SOURCE)), 3);
    }

    #[test]
    fn home_is_cut_off_again_at_every_step() {
        assert_eq!(lasting(Fault::Cut(HOME)), 0);
    }

    #[test]
    fn home_is_suspended_at_every_step() {
        lasting(Fault::SuspendHome);
    }

    #[test]
    fn a_process_that_is_killed_in_an_outage_ends_at_once_and_its_body_never_runs_again() {
        let (lab, old_bodies) = (Lab::builder(3).faulty().up(), Evidence::default());
        let (home, source) = (lab.node(HOME), lab.node(SOURCE));
        home.install(&roam_tests::program("witness"));
        let job = home.run("--recover", "sh -c './witness; echo status $?; read _'");
        let pid = job.line_starting("ready").rsplit(' ').next().and_then(|pid| pid.parse().ok()).expect("a PID");
        home.move_to(pid, &source.name());
        let guest = Guest { home, job, pid };
        Fault::Cut(HOME).strike(&lab);
        guest.wait_for_event("recovering");
        old_bodies.look_at(source);
        let killed = SystemTime::now();
        home.shell(&format!("kill {pid}")).ok();
        assert!(guest.job.line_starting("status").ends_with(&(128 + SIGTERM).to_string()));
        lab.heal();
        wait_until("its body to go", PATIENCE, || old_bodies.look_at(source).is_empty());
        assert!(old_bodies.of(pid).last_tick() < killed);
    }
}
