//! `roam lab exec`.

use roam_tests::{Job, Lab, PATIENCE, SIGPWR, wait_until};

#[test]
fn environment_streams_and_status_pass() {
    let lab = Lab::with_nodes(1);
    let script = "echo $WORD $PWD $(cat); echo trouble >&2; exit 7";
    let outcome = lab.node(0).command(&["sh", "-c", script]).env("WORD", "hello").input("there").finish();
    assert_eq!((&*outcome.stdout, &*outcome.stderr, outcome.code), ("hello /home there\n", "trouble\n", 7));
    assert_eq!(lab.node(0).shell("kill -PWR $$").signal(), Some(SIGPWR));
    assert_eq!(lab.node(0).exec(&["no-such-program"]).code, 127);
    assert_eq!(lab.node(0).exec(&["/etc/hosts"]).code, 126);
    assert!(lab.command(&["exec", "n1", "--", "true"]).finish().failure().contains("no node 'n1'"));
}

#[test]
fn a_user_can_work_at_home_but_not_read_the_nodes_key() {
    let lab = Lab::with_nodes(1);
    let as_user = |script| lab.node(0).command_as(4321, &["sh", "-c", script]).finish();
    assert_eq!(as_user("id -u > id; id -G >> id; cat id; roam nodes >/dev/null").ok(), "4321\n4321");
    assert!(as_user("cat /etc/roam/node.key").failure().contains("Permission denied"));
}

#[test]
fn the_command_gets_the_callers_signal_state_and_descriptors() {
    let lab = Lab::with_nodes(1);
    for setup in ["", "--ignore-signal=PIPE,CHLD,INT --block-signal=USR1"] {
        for look in ["grep -E '^Sig(Blk|Ign)' /proc/self/status", "ls /proc/self/fd 7</dev/null"] {
            let run = |through: &str| lab.outside(&format!("env {setup} {through} {look}")).finish().ok();
            assert_eq!(run("$ROAM_BIN lab exec n0 --"), run(""));
        }
    }
}

#[test]
fn signals_go_down_to_the_command_and_its_own_stay_on_the_node() {
    let lab = Lab::with_nodes(1);
    let on_node = "trap 'exit 9' TERM; echo ready; while :; do sleep 0.01; done";
    let script = format!("coproc $ROAM_BIN lab exec n0 -- sh -c \"{on_node}\"; read <&$COPROC; kill $!; wait $!");
    assert_eq!(lab.outside(&script).finish().code, 9);
    assert_eq!(lab.outside("$ROAM_BIN lab exec n0 -- sh -c 'kill 0'; echo $?").finish().ok(), "143");

    let sleeping = || lab.node(0).processes().iter().any(|process| process.command_line == "sleep 1000");
    let job = lab.node(0).command(&["sleep", "1000"]).spawn();
    wait_until("the command to start", PATIENCE, sleeping);
    drop(job);
    wait_until("the command to die with `lab exec`", PATIENCE, || !sleeping());
}

/// An interactive bash on a terminal of the machine.
fn terminal(lab: &Lab) -> Job {
    lab.outside("exec script --quiet --return --echo never --command 'bash --norc --noediting -i' /dev/null").spawn()
}

#[track_caller]
fn type_and_expect(terminal: &Job, keys: &str, expected: &str) {
    let seen = terminal.stdout().len();
    terminal.send(keys);
    let start = std::time::Instant::now();
    wait_until("the terminal", PATIENCE * 2, || {
        terminal.stdout()[seen..].contains(expected) || start.elapsed() > PATIENCE
    });
    assert!(terminal.stdout()[seen..].contains(expected), "no {expected:?} after {keys:?}:\n{}", terminal.stdout());
}

#[test]
fn the_callers_shell_can_stop_continue_and_interrupt_the_command() {
    let lab = Lab::with_nodes(1);
    let terminal = terminal(&lab);
    for pipeline in ["", " | cat"] {
        let command = format!("$ROAM_BIN lab exec n0 -- sed -u s/ping/pong/{pipeline}\n");
        type_and_expect(&terminal, &format!("{command}ping\n"), "pong");
        type_and_expect(&terminal, "\x1a", "Stopped");
        type_and_expect(&terminal, "fg\nping\n", "pong");
        type_and_expect(&terminal, "\x03", "bash-");
        type_and_expect(&terminal, "echo status $?\n", "status 130");
    }
}

#[test]
fn a_shell_on_the_node_has_job_control_and_can_make_terminals() {
    let lab = Lab::with_nodes(1);
    let terminal = terminal(&lab);
    type_and_expect(
        &terminal,
        "$ROAM_BIN lab exec n0 -- bash --norc --noediting -i\nhostname; tty\n",
        "n0\r\n/dev/pts/",
    );
    type_and_expect(&terminal, "sed -u s/ping/pong/\nping\n", "pong");
    type_and_expect(&terminal, "\x1a", "Stopped");
    type_and_expect(&terminal, "fg\nping\n", "pong");
    type_and_expect(&terminal, "\x03", "bash-");
    type_and_expect(&terminal, "script -qc tty /dev/null </dev/null\n", "/dev/pts/");
    type_and_expect(&terminal, "exit 5\necho status $?\n", "status 5");
}
