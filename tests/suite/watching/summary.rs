//! A job that has run for a minute ends with one line on its terminal.

use roam_tests::{Lab, PATIENCE, program, seconds, wait_for, wait_until};

use super::Tmux;

/// The cases run side by side, since each takes that minute.
#[test]
fn a_long_job_ends_with_one_line_that_is_never_in_its_output() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    home.install(&program("spin"));
    let [full, quiet, lossy, recovered] = [24, 25, 26, 27].map(|height| Tmux::open(home, 250, height));
    let start =
        |tmux: &Tmux, line: &str| tmux.enter(&format!("roam run true; roam run {line} >>out 2>>err; echo status $?"));
    start(&full, "bash -c 'spin >/dev/null & read line; kill $!; wait; echo result'");
    start(&quiet, "--quiet bash -c 'read line'");
    start(&lossy, "bash -c 'sleep 1000 & read line'");
    start(&recovered, "--recover --on n2 head -n 1");
    wait_until("it to leave", PATIENCE, || {
        home.ps().iter().any(|row| row["command"] == "head -n 1" && row["node"] == "n2")
    });
    let sleeper = wait_for("its child", PATIENCE, || home.ps().into_iter().find(|row| row["command"] == "sleep 1000"));
    home.move_to(sleeper["pid"].as_i64().expect("a PID") as i32, "n2");
    lab.node(2).crash();
    let long_jobs = || home.jobs().iter().filter(|job| job["progress"]["seconds"].as_f64() > Some(61.0)).count();
    std::thread::sleep(seconds(55));
    wait_until("a minute to pass", PATIENCE, || long_jobs() == 4);
    [&full, &quiet, &lossy, &recovered].iter().for_each(|tmux| tmux.enter(""));

    let screen = full.shows(&["status 0", " took 1m", "speed-up over this machine's 1.", "--cpus all"]);
    assert!(screen.matches("roam: job").count() == 1 && screen.find("roam: job") < screen.find("status 0"), "{screen}");
    assert!(!quiet.shows(&["status 0"]).contains("roam: job"));
    assert!(!lossy.shows(&["status 0", " took 1m", "It lost 1 of its 2 processes"]).contains("--cpus"));
    recovered.shows(&["status 0", "It recovered 1 process"]);
    assert!(home.read("out").trim() == "result" && !home.read("err").contains("roam"));
}
