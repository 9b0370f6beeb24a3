//! A user is told which host lost a process and why, and the job's output has no trace of that.

use roam_tests::{Lab, PATIENCE, program, wait_until};

use super::{MALLORY, Tmux};

#[test]
fn the_terminal_hears_once_of_a_lost_host_and_the_jobs_output_never() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("spin"));
    let (told, quiet) = (Tmux::open(home, 200, 24), Tmux::open(home, 200, 25));
    told.enter("roam run --on n1 sh -c 'spin & spin & exec spin' >out 2>err; echo status $?");
    quiet.enter("roam run --quiet --on n1 spin; echo status $?");
    let are_away = || home.ps().iter().filter(|row| row["command"] == "spin" && row["node"] == "n1").count() == 4;
    wait_until("all to be away", PATIENCE, || home.read("out").lines().count() == 3 && are_away());
    lab.node(1).crash();

    let screen = told.shows(&["status 158", "(spin) and 2 more on n1: n1 has been silent"]);
    assert_eq!(screen.matches("roam: job").count(), 1, "{screen}");
    assert!(!quiet.shows(&["status 158"]).contains("roam: job"));
    assert_eq!((home.read("out").lines().count(), home.read("err").as_str()), (3, ""));

    wait_until("the list", PATIENCE, || home.exec(&["roam", "events", "--lost"]).ok().lines().count() == 4);
    wait_until("their ends", PATIENCE, || home.ps().is_empty());
    let loss = home.events().into_iter().find(|event| event["kind"] == "lost").expect("a loss");
    let why = |uid| home.command_as(uid, &["roam", "why", &loss["pid"].to_string()]).finish().ok();
    assert!(why(0).contains("lost on n1") && why(0).contains("silent"), "{}", why(0));
    assert!(!why(MALLORY).contains("silent"));
    let trace = home.exec(&["roam", "trace", &loss["job"].to_string()]).ok();
    assert!(trace.contains(r#""name":"lost""#) && trace.contains("silent"), "{trace}");
}
