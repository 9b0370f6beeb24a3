//! `roam top` in tmux. Screens of 1,000 nodes are tested in `crates/cli`.

use roam_tests::{Lab, PATIENCE, wait_until};

use super::{ALICE, MALLORY, Tmux};

#[test]
fn it_shows_nodes_jobs_and_moves_as_they_happen_at_80x24_and_200x60() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let terminals = [(80, 24), (200, 60)].map(|(width, height)| Tmux::open(home, width, height));
    let all_show = |texts: &[&str]| terminals.iter().for_each(|tmux| drop(tmux.shows(texts)));
    terminals[0].enter("roam top; echo status $?");
    terminals[1].enter("NO_COLOR=1 roam top; echo status $?");
    all_show(&["roam on n0", "3 nodes", "n2 ········", "roam run COMMAND"]);

    let (_job, pid) = home.start_program("", "spin");
    home.move_to(pid, "n1");
    all_show(&["n1 ████████", "0/1", "spin", "n0 → n1  its user moved it"]);
    assert_eq!(terminals.each_ref().map(Tmux::has_colour), [true, false]);
    lab.node(1).crash();
    all_show(&["1 down: n1", "n1 down", &format!("lost    {pid}"), "ended"]);

    terminals[1].command(&["resize-window", "-x", "60", "-y", "12"]);
    wait_until("a narrower screen", PATIENCE, || !terminals[1].shows(&["q quits"]).contains("MOVES"));
    for (tmux, key) in terminals.iter().zip(["q", "C-c"]) {
        tmux.command(&["send-keys", key]);
        assert!(!tmux.shows(&["status 0"]).contains("roam on"));
        tmux.enter("stty -a | grep -o '.icanon' | tr ' ' +");
        tmux.shows(&["+icanon"]);
    }
}

#[test]
fn it_tells_a_jobs_progress_and_the_time_left() {
    const JOB: &str = "work() { for ((i = 0; i < 40000; i++)); do :; done; }; work & work & work & wait; \
        (while :; do :; done) & echo ready 0; wait";
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let job = home.command(&["roam", "run", "bash", "-c", JOB]).spawn();
    job.ready();
    let tmux = Tmux::open(home, 80, 24);
    tmux.enter("roam top");
    tmux.shows(&["█░", "3/4", " ~"]);
}

#[test]
fn a_pipe_gets_one_plain_screen_with_no_reason_of_another_users() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let job = home.command_as(ALICE, &["roam", "run", "--on", "n1", "sh", "-c", "echo ready $$; read secret"]).spawn();
    job.ready();
    let top = |uid, words: &[&str]| home.command_as(uid, &[&["roam", "top"], words].concat()).finish().ok();

    let own = top(ALICE, &[]);
    assert!(own.contains("read secret") && own.contains("started with --on") && !own.contains('\x1b'), "{own}");
    assert!(!top(MALLORY, &[]).contains("secret"));
    for all in [top(MALLORY, &["--all"]), top(MALLORY, &["--all", "--json"])] {
        assert!(all.contains("(hidden)") && !all.contains("secret") && !all.contains("started with --on"), "{all}");
    }
}
