//! `roam run --recover` for threads that no replay can follow: they run again from their image, unless they have had an effect.

use roam_tests::{Job, Lab, Node, PATIENCE, SIGPWR, wait_until};

use crate::recovery::{events, images_on, kill_body};

fn start(lab: &Lab, options: &str, argument: &str) -> (Job, i32) {
    lab.node(0).shell("rm -f go end; printf abcdef | tee own shared").ok();
    lab.node(0).start_program(&format!("--recover {options}"), &format!("racer {argument}"))
}

fn wait_for_mark(home: Node, job: &Job, pid: i32) {
    wait_until("it to get on", PATIENCE, || {
        assert!(job.is_running(), "{:?} {:?}", job.wait(), events(home, "lost"));
        home.shell(&format!("test -e /proc/{pid}/fd/40")).code == 0
    });
}

/// Its image is the one with which it leaves home.
fn go_on_n1(lab: &Lab, argument: &str) -> (Job, i32) {
    let (home, (job, pid)) = (lab.node(0), start(lab, "", argument));
    home.move_to(pid, "n1");
    home.write("go", "");
    wait_for_mark(home, &job, pid);
    (job, pid)
}

fn lose_for_good(lab: &Lab, job: &Job, pid: i32, effect: &str) {
    kill_body(lab, pid);
    wait_until("its end", PATIENCE, || !job.is_running() || !events(lab.node(0), "recovered").is_empty());
    assert!(!job.is_running(), "it was recovered after {effect}");
    assert_eq!(job.wait().signal(), Some(SIGPWR), "after {effect}");
}

fn lose_and_rewind(lab: &Lab, job: &Job, pid: i32) {
    let home = lab.node(0);
    let before = events(home, "recovered").len();
    wait_for_mark(home, job, pid);
    kill_body(lab, pid);
    wait_until("a recovery", PATIENCE, || events(home, "recovered").len() > before || !job.is_running());
    let reason = events(home, "recovered").get(before).map(|event| event["reason"].to_string());
    assert!(reason.is_some_and(|reason| reason.contains("rewound")), "{:?}", home.events());
}

fn finish(home: Node, job: &Job) {
    home.write("end", "");
    job.send("last");
    assert!(job.wait().ok().ends_with("passed"));
}

#[test]
fn home_puts_back_positions_descriptors_pipes_masks_signals_and_threads() {
    let lab = Lab::builder(3).cpus(2).up();
    let (home, (job, pid)) = (lab.node(0), go_on_n1(&lab, ""));
    let threads = || home.shell(&format!("ls /proc/{pid}/task")).ok().lines().count();
    let before = threads();
    (0..2).for_each(|_| lose_and_rewind(&lab, &job, pid));
    wait_for_mark(home, &job, pid);
    assert_eq!(threads(), before);
    finish(home, &job);
}

#[test]
fn no_process_is_rewound_past_an_effect() {
    let lab = Lab::builder(3).cpus(2).up();
    let reader = lab.node(0).spawn("ln -s /proc/$$/fd/0 foreign; echo linked; exec cat");
    reader.next_line();
    for effect in ["write", "foreign-pipe", "shared-position", "close", "edge", "store", "read-into-shared", "signal"] {
        let (job, pid) = go_on_n1(&lab, effect);
        lose_for_good(&lab, &job, pid, effect);
    }
}

#[test]
fn a_jvms_counters_are_put_back_unless_somebody_has_looked() {
    let lab = Lab::builder(3).cpus(2).up();
    let (home, (job, pid)) = (lab.node(0), go_on_n1(&lab, "counters"));
    home.shell(&format!("cksum /tmp/hsperfdata_racer/{pid}")).ok();
    lose_for_good(&lab, &job, pid, "a read of its counters");

    let (job, pid) = start(&lab, "", "counters");
    let map = format!("f = open('/tmp/hsperfdata_racer/{pid}'); m = mmap.mmap(f.fileno(), 0, prot=1)");
    let watcher = home.spawn(&format!("python3 -uc \"import mmap; {map}; print(m[0]); input()\""));
    watcher.next_line();
    home.move_to(pid, "n1");
    home.write("go", "");
    wait_for_mark(home, &job, pid);
    lose_for_good(&lab, &job, pid, "a mapping of its counters");
    watcher.send("\n");

    let (job, pid) = go_on_n1(&lab, "counters");
    lose_and_rewind(&lab, &job, pid);
    finish(home, &job);
}

#[test]
fn threads_that_race_get_an_image_once_their_effects_pause() {
    let lab = Lab::builder(3).cpus(2).up();
    let (home, (job, pid)) = (lab.node(0), start(&lab, "--on n1", "race"));
    wait_until("an image", PATIENCE, || home.exec(&["roam", "why", &pid.to_string()]).ok().contains("rewound"));
    assert!(!images_on(home).is_empty());
    home.write("go", "");
    lose_and_rewind(&lab, &job, pid);
    finish(home, &job);
}
