//! `roam run --recover`: a process whose host is lost goes on exactly, or else ends by SIGPWR and says why.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use roam_tests::{Job, Lab, LabBuilder, Node, PATIENCE, SIGCONT, SIGKILL, SIGPWR, SIGSTOP, SIGTERM, Value};
use roam_tests::{program, seconds, wait_for, wait_until};

use crate::administration::set;

const ALL_INPUTS: &str = "wall cpu cycles usage random file address timeout signals";

/// A run of the program `chain` that has begun on n1.
struct Chain<'lab> {
    home: Node<'lab>,
    job: Job,
    pid: i32,
    arguments: String,
}

impl<'lab> Chain<'lab> {
    fn start(lab: &'lab Lab, arguments: &str) -> Self {
        let home = lab.node(0);
        home.write("input", (0..5000).map(|number| format!("{number} ")).collect::<String>());
        let (job, pid) = home.start_program("--recover --on n1", &format!("chain {arguments}"));
        let chain = Self { home, job, pid, arguments: arguments.into() };
        chain.wait_for_lines(40);
        chain
    }

    #[track_caller]
    fn wait_for_lines(&self, more: usize) {
        let lines = || self.home.read("chain.0").lines().count();
        let wanted = lines() + more;
        wait_until("more lines", PATIENCE, || {
            assert!(self.job.is_running(), "{:?} {:?}", self.job.wait(), events(self.home, "lost"));
            lines() >= wanted
        });
    }

    /// Waits until it has been recovered so many times in all, and has gone on. Returns its node.
    #[track_caller]
    fn wait_for_recovery(&self, times: usize) -> String {
        wait_until("a recovery", PATIENCE, || events(self.home, "recovered").len() == times || !self.job.is_running());
        self.wait_for_lines(20);
        self.home.place_of(self.pid).expect("it is listed")
    }

    #[track_caller]
    fn finish(&self) {
        self.job.close_input();
        self.job.wait().ok();
        self.check();
        self.home.last_travel();
        assert_eq!(self.home.jobs()[0]["lost"], 0);
    }

    #[track_caller]
    fn expect_loss(&self, why: &str) {
        assert_eq!(self.job.wait().signal(), Some(SIGPWR));
        self.check();
        let loss = wait_for("a record of the loss", PATIENCE, || events(self.home, "lost").pop());
        assert!(loss["reason"].as_str().is_some_and(|reason| reason.contains(why)), "{loss}");
    }

    #[track_caller]
    fn check(&self) {
        self.home.shell(&format!("chain check {}", self.arguments)).ok();
    }
}

pub fn events(home: Node, kind: &str) -> Vec<Value> {
    home.events().into_iter().filter(|event| event["kind"] == kind).collect()
}

pub fn kill_body(lab: &Lab, pid: i32) {
    wait_until("a body to kill", PATIENCE, || {
        let place = lab.node(0).place_of(pid).expect("it is listed");
        let host = lab.node(place[1..].parse().expect("a node's number"));
        host.body(pid).is_some_and(|body| host.shell(&format!("kill -KILL {}", body.pid)).code == 0)
    });
}

fn survives(arguments: &str, fault: impl FnOnce(&Lab), repair: impl FnOnce(&Lab)) {
    let lab = Lab::builder(3).cpus(2).up();
    let chain = Chain::start(&lab, arguments);
    fault(&lab);
    assert_eq!(chain.wait_for_recovery(1), "n2");
    repair(&lab);
    wait_until("the old body to go", PATIENCE, || lab.node(1).body(chain.pid).is_none());
    chain.finish();
    assert_eq!(chain.home.jobs()[0]["recovered"], 1);
}

#[test]
fn a_process_survives_the_crash_of_its_host() {
    survives(&format!("1 {ALL_INPUTS}"), |lab| lab.node(1).crash(), |lab| lab.node(1).restart());
}

#[test]
fn a_host_that_was_only_paused_adds_nothing_when_it_comes_back() {
    survives(
        &format!("1 {ALL_INPUTS}"),
        |lab| lab.node(1).pause(),
        |lab| {
            // The sending of this signal has made each of its threads stop before its next instruction.
            let pid = lab.node(0).ps()[0]["pid"].as_i64().expect("a PID") as i32;
            let body = lab.node(1).body(pid).expect("the old body");
            let status = fs::read_to_string(format!("/proc/{}/status", body.machine_pid)).unwrap_or_default();
            let pending = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:\t")?, 16).ok());
            assert!(pending.is_some_and(|mask| mask & 1 << (SIGCONT - 1) != 0), "it would wake up and run: {status}");
            lab.node(1).resume();
        },
    );
}

#[test]
fn threads_survive_a_cut() {
    survives("3 wall cpu cycles random file timeout", |lab| lab.partition(&[0, 2], &[1]), Lab::heal);
}

#[test]
fn with_no_other_host_a_process_is_recovered_at_home() {
    let lab = Lab::with_nodes(2);
    let chain = Chain::start(&lab, &format!("1 {ALL_INPUTS}"));
    lab.node(1).crash();
    assert_eq!(chain.wait_for_recovery(1), "n0");
    wait_until("it to run natively", PATIENCE, || lab.node(0).body(chain.pid).is_none());
    chain.finish();
}

#[test]
fn a_replay_spans_later_moves_and_an_earlier_recovery_but_the_third_loss_is_final() {
    let lab = Lab::with_nodes(3);
    let chain = Chain::start(&lab, "1 wall cpu random file signals");
    for times in 1..=2 {
        let other = if chain.home.place_of(chain.pid).as_deref() == Some("n1") { "n2" } else { "n1" };
        chain.home.move_to(chain.pid, other);
        chain.wait_for_lines(20);
        kill_body(&lab, chain.pid);
        chain.wait_for_recovery(times);
    }
    kill_body(&lab, chain.pid);
    chain.expect_loss("lost 3 times");
}

#[test]
fn writing_what_rdrand_gave_costs_the_recovery_and_nothing_is_written_twice() {
    let lab = Lab::with_nodes(3);
    let chain = Chain::start(&lab, "1 rdrand");
    kill_body(&lab, chain.pid);
    chain.expect_loss("did not do what it had done before");
}

#[test]
fn without_the_comparison_that_replay_would_give_a_wrong_answer() {
    let lab = Lab::builder(3).planted("UncheckedReplay").up();
    let chain = Chain::start(&lab, "1 rdrand");
    kill_body(&lab, chain.pid);
    chain.wait_for_recovery(1);
    chain.job.kill(SIGKILL);
    assert!(chain.home.shell("chain check 1 rdrand").failure().contains("value is"));
}

#[test]
fn a_parent_and_its_child_never_disagree_on_what_rdrand_gave() {
    let lab = Lab::builder(3).planted("FrequentLosses").up();
    let chain = Chain::start(&lab, "1 forked-rdrand");
    chain.job.close_input();
    let outcome = chain.job.wait();
    assert!(outcome.code == 0 || outcome.signal() == Some(SIGPWR), "{outcome:?}");
    assert_ne!(events(chain.home, "recovered").len(), 0);
}

#[test]
fn a_changed_input_costs_the_recovery() {
    let lab = Lab::with_nodes(3);
    let chain = Chain::start(&lab, "1 file");
    chain.wait_for_lines(200);
    chain.home.shell("yes | head -c 20000 | dd of=input conv=notrunc").ok();
    kill_body(&lab, chain.pid);
    chain.expect_loss("a file that it had read has changed");
}

#[test]
fn a_cpu_timer_never_fires_twice() {
    let lab = Lab::with_nodes(3);
    let script = "import os, signal\n\
        signal.signal(signal.SIGPROF, lambda *_: print(\"ready\", os.getpid(), flush=True))\n\
        signal.setitimer(signal.ITIMER_PROF, 0.3)\n\
        while True: pass";
    let job = lab.node(0).run("--recover --on n1", &format!("python3 -c '{script}'"));
    kill_body(&lab, job.ready());
    wait_until("its end, or a second line", PATIENCE, || !job.is_running() || job.stdout().lines().count() > 1);
    assert_eq!(job.stdout().lines().count(), 1);
    assert_eq!(job.wait().signal(), Some(SIGPWR));
}

#[test]
fn without_the_flag_or_against_it_a_loss_is_final() {
    let lab = Lab::with_nodes(3);
    for options in ["--on n1", "--on n1 --recover --no-recover"] {
        let (job, pid) = lab.node(0).start_program(options, "spin");
        kill_body(&lab, pid);
        assert_eq!(job.wait().signal(), Some(SIGPWR));
    }
}

/// Its replay lasts until the test lets go of the fault point.
fn hold_in_recovery(lab: &Lab) -> Chain<'_> {
    let chain = Chain::start(lab, "1 wall");
    chain.home.write(&format!("recovering.{}", chain.pid), "");
    kill_body(lab, chain.pid);
    wait_until("it to be listed as recovering", PATIENCE, || state(&chain) == "recovering");
    chain
}

fn state(chain: &Chain) -> String {
    let row = chain.home.ps().into_iter().find(|row| row["pid"] == chain.pid).expect("it is listed");
    row["state"].as_str().expect("a state").into()
}

#[test]
fn fatal_signals_act_during_a_recovery() {
    for signal in [SIGKILL, SIGTERM] {
        let lab = Lab::builder(3).faulty().up();
        let chain = hold_in_recovery(&lab);
        assert!(chain.home.exec(&["roam", "why", &chain.pid.to_string()]).ok().contains("is being recovered"));
        chain.job.kill(signal);
        assert_eq!(chain.job.wait_at_most(seconds(10)).signal(), Some(signal));
    }
}

#[test]
fn a_process_that_is_stopped_during_its_recovery_goes_on_when_it_is_continued() {
    let lab = Lab::builder(3).faulty().up();
    let chain = hold_in_recovery(&lab);
    chain.job.kill(SIGSTOP);
    wait_until("it to stop", seconds(10), || state(&chain) == "stopped");
    let lines = chain.home.read("chain.0");
    chain.home.shell(&format!("rm recovering.{}.held", chain.pid)).ok();
    wait_until("its new body", PATIENCE, || lab.node(2).body(chain.pid).is_some());
    assert_eq!(chain.home.read("chain.0"), lines);
    chain.job.kill(SIGCONT);
    chain.wait_for_recovery(1);
    chain.finish();
}

#[test]
fn one_failure_is_one_loss() {
    let lab = Lab::builder(3).faulty().up();
    let home = lab.node(0);
    let job = home.run("--recover --on n1", "bash -c 'sleep 1000 & echo $!; sleep 1000 & echo $!; wait'");
    let [first, second]: [i32; 2] = [(); 2].map(|()| job.next_line().parse().expect("a PID"));
    let losses = |pid: i32| events(home, "recovering").iter().filter(|event| event["pid"] == pid).count();
    let sleeps_away =
        |pid| home.ps().iter().any(|row| row["pid"] == pid && row["command"] == "sleep 1000" && row["node"] == "n1");
    wait_until("both to sleep on n1", PATIENCE, || sleeps_away(first) && sleeps_away(second));
    // The first dies a moment before its host, and the second shows when home has heard of that too.
    home.write(&format!("recovering.{first}"), "");
    kill_body(&lab, first);
    wait_until("the loss of the first", PATIENCE, || losses(first) == 1);
    lab.node(1).crash();
    wait_until("the second's recovery", PATIENCE, || {
        events(home, "recovered").iter().any(|event| event["pid"] == second)
    });
    assert_eq!(losses(first), 1);
}

#[test]
fn a_crash_of_the_new_host_during_a_replay_costs_only_time() {
    let lab = Lab::builder(4).faulty().up();
    let chain = Chain::start(&lab, &format!("1 {ALL_INPUTS}"));
    let point = format!("mapped.{}", chain.pid);
    (2..4).for_each(|host| lab.node(host).write(&point, ""));
    kill_body(&lab, chain.pid);
    let is_held = |host: &usize| lab.node(*host).home().join(format!("{point}.held")).exists();
    let host = wait_for("a new body", PATIENCE, || (2..4).find(is_held));
    lab.node(5 - host).shell(&format!("rm {point}")).ok();
    lab.node(host).crash();
    chain.wait_for_recovery(1);
    chain.finish();
}

/// n0 takes an image of each process every second.
fn lab_with_frequent_images(lab: LabBuilder) -> Lab {
    let lab = lab.up();
    set(lab.node(0), "image_seconds = 1");
    lab
}

/// The sealed images on a node's disk, as the paths by which its runner has them open.
pub fn images_on(node: Node) -> Vec<PathBuf> {
    let runners = node.processes().into_iter().filter(|process| process.command_line == "roam runner");
    let open = runners.filter_map(|runner| fs::read_dir(format!("/proc/{}/fd", runner.machine_pid)).ok()).flatten();
    let is_image = |path: &PathBuf| {
        let is_nameless = fs::read_link(path).is_ok_and(|name| name.to_string_lossy().contains("/files/#"));
        is_nameless && fs::read(path).is_ok_and(|bytes| bytes.len() > 50_000 && !bytes.starts_with(b"\x7fELF"))
    };
    open.flatten().map(|entry| entry.path()).filter(is_image).collect()
}

#[test]
fn a_later_image_is_enough_when_the_host_and_one_holder_crash_together() {
    let lab = lab_with_frequent_images(Lab::builder(5).cpus(2));
    let home = lab.node(0);
    home.install(&program("chain"));
    home.write("input", "x".repeat(40_000));
    // A replay from the start would fail, since one thing that it writes cannot be repeated.
    let arguments = "2 one-rdrand wall random file";
    let job = home.run(
        "--recover",
        &format!("bash -c 'sleep 1000 & echo $!; sleep 1000 & echo $!; chain {arguments}; kill %1 %2'"),
    );
    for host in ["n2", "n3"] {
        let sleeper = job.next_line().parse().expect("a PID");
        wait_until("a move", PATIENCE, || home.mover(sleeper, host).finish().code == 0);
    }
    let chain = Chain { home, pid: job.ready(), job, arguments: arguments.into() };
    home.move_to(chain.pid, "n1");
    home.write("use-rdrand", "");
    wait_until("it to use rdrand", PATIENCE, || !home.home().join("use-rdrand").exists());
    chain.wait_for_lines(2);
    // Each has the second of these only when the first is complete, and the third when the second has taken its place.
    let mut seen = HashSet::new();
    wait_until("later images", PATIENCE, || {
        seen.extend(images_on(lab.node(3)).iter().filter_map(|path| Some(fs::read(path).ok()?.get(..32)?.to_vec())));
        seen.len() >= 4
    });
    let is_in_clear = |image: &Vec<u8>| image.windows(8).any(|bytes| bytes == b"chain.0\0" || bytes == b"/usr/bin");
    assert!(!images_on(lab.node(2)).iter().filter_map(|path| fs::read(path).ok()).any(|image| is_in_clear(&image)));

    lab.node(1).crash();
    lab.node(2).crash();
    wait_until("two recoveries", PATIENCE, || events(home, "recovered").len() == 2 || !events(home, "lost").is_empty());
    chain.wait_for_lines(20);
    chain.finish();
    wait_until("the images to go", PATIENCE, || [0, 3, 4].iter().all(|node| images_on(lab.node(*node)).is_empty()));
}

#[test]
fn a_job_with_one_host_keeps_its_later_images_at_home() {
    let lab = lab_with_frequent_images(Lab::builder(3).planted("FrequentLosses"));
    let chain = Chain::start(&lab, &format!("1 {ALL_INPUTS}"));
    wait_until("a later image", PATIENCE, || !images_on(lab.node(0)).is_empty());
    chain.wait_for_lines(300);
    kill_body(&lab, chain.pid);
    chain.wait_for_lines(50);
    chain.finish();
}

/// Runs `before`, and finds out whether it can have 400 MB once the file `go` is there. It tells after a recovery.
fn has_a_large_allocation_refused(lab: &Lab, before: &str, meanwhile: impl FnOnce(i32)) {
    let script = format!(
        "import mmap, os, resource, sys, time\n{before}\n\
        print(\"ready\", os.getpid(), flush=True)\n\
        while not os.path.exists(\"go\"): time.sleep(0.05)\n\
        try: answer = len(mmap.mmap(-1, 400 << 20, mmap.MAP_PRIVATE))\n\
        except OSError: answer = \"refused\"\n\
        print(\"tried\", flush=True); sys.stdin.read(); print(answer)"
    );
    let job = lab.node(0).run("--recover --on n1", &format!("python3 -c '{script}'"));
    let pid = job.ready();
    meanwhile(pid);
    lab.node(0).write("go", "");
    assert_eq!(job.next_line(), "tried");
    kill_body(lab, pid);
    wait_until("a recovery", PATIENCE, || !events(lab.node(0), "recovered").is_empty() || !job.is_running());
    job.close_input();
    assert_eq!(job.wait().ok().lines().last(), Some("refused"));
}

#[test]
fn limits_are_replayed_from_a_later_image() {
    let lab = lab_with_frequent_images(Lab::builder(3));
    let before = "resource.setrlimit(resource.RLIMIT_AS, (300 << 20, 300 << 20))\n\
        while time.process_time() < 2.5: sum(range(100000))";
    has_a_large_allocation_refused(&lab, before, |_| {});
}

#[test]
fn limits_are_replayed_if_a_move_brought_them_from_outside_the_job() {
    let lab = Lab::with_nodes(3);
    has_a_large_allocation_refused(&lab, "", |pid| {
        lab.node(0).shell(&format!("prlimit --pid {pid} --as={}", 300 << 20)).ok();
        lab.node(0).move_to(pid, "n2");
    });
}

/// Its bodies die again and again, at random calls.
fn gives_native_results_through_losses(command: &str) {
    let lab = Lab::builder(3).cpus(2).planted("FrequentLosses").up();
    let home = lab.node(0);
    home.install(&program(command.split(' ').next().unwrap_or(command)));
    let native = home.shell(command).ok();
    let outcome = home.run("--recover --on n1", command).wait_at_most(seconds(300));
    assert_eq!(events(home, "lost"), [] as [Value; 0]);
    assert_eq!(outcome.ok(), native);
    assert_ne!(events(home, "recovered").len(), 0);
}

#[test]
fn a_bash_script_is_replayed() {
    gives_native_results_through_losses("shell_features.sh");
}

#[test]
fn pipelines_are_replayed() {
    gives_native_results_through_losses("pipelines.sh");
}

#[test]
fn a_build_is_replayed() {
    gives_native_results_through_losses("make.sh");
}

#[test]
fn children_that_borrow_its_memory_are_replayed() {
    (0..5).for_each(|_| gives_native_results_through_losses("spawning"));
}

#[test]
fn a_loss_just_after_the_deputy_has_made_a_thread_leaves_nothing_hanging() {
    (0..3).for_each(|_| gives_native_results_through_losses("killing_threads"));
}

#[test]
fn cpu_time_adds_up_after_a_replay() {
    gives_native_results_through_losses("hot_calls");
}

#[test]
fn python_is_replayed() {
    gives_native_results_through_losses("python.py");
}

#[test]
fn the_workers_of_a_python_pool_are_replayed() {
    let lab = Lab::builder(3).planted("FrequentLosses").up();
    let home = lab.node(0);
    home.install(&program("pools.py"));
    let native = home.shell("pools.py multiprocessing").ok();
    let job = home.run("--recover", "pools.py multiprocessing");
    // Their parent stays at home. Its threads take turns at a lock, in an order that no log has.
    let parent = job.pid();
    let workers = wait_for("workers", PATIENCE, || Some(home.ps()).filter(|rows| rows.len() == 5));
    for pid in workers.iter().filter_map(|row| row["pid"].as_i64()).filter(|pid| *pid != i64::from(parent)) {
        home.mover(pid as i32, "n1").finish();
    }
    assert_eq!(job.wait_at_most(seconds(300)).ok(), native);
    assert_ne!(events(home, "recovered").len(), 0);
}
