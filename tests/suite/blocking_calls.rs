//! Being traced or moved never shows as an EINTR, a short write or a changed timeout, also when an ignored signal
//! arrives. The disturbances go on until the call has ended, so a timeout that began again would never end.

use std::time::Instant;

use roam_tests::{Job, Lab, Node, PATIENCE, program};

const ROUTE: [&str; 6] = ["n1", "n2", "n0", "n2", "n1", "n0"];
const WAIT_MS: u64 = 2000;

/// Signals that do nothing by default. The process may have ended by now.
fn send_ignored_signals(home: Node, pid: i32) {
    home.shell(&format!("kill -CHLD {pid}; kill -WINCH {pid}; kill -URG {pid}"));
}

/// Calls `disturb` until the job has ended, and returns how often that took effect.
fn disturb_to_the_end(job: &Job, mut disturb: impl FnMut(&str) -> bool) -> usize {
    let start = Instant::now();
    let route = ROUTE.into_iter().cycle().take_while(|_| job.is_running() && start.elapsed() < PATIENCE);
    let count = route.filter(|to| disturb(to)).count();
    assert!(!job.is_running(), "the call has not ended");
    job.wait().ok();
    count
}

fn keeps_its_timeout(call: &str) {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let command = format!("wait_once {call} {WAIT_MS}");

    for options in ["", "--on n1"] {
        let (job, pid) = home.start_program(options, &command);
        disturb_to_the_end(&job, |_| {
            send_ignored_signals(home, pid);
            true
        });
    }
    home.last_travel().assert_was_away(&[]);

    // Every go must pass. On a machine so busy that few moves fit inside the call, a longer one follows.
    let is_well_moved = |wait_ms: u64| {
        let (job, pid) = home.start_program("", &format!("wait_once {call} {wait_ms}"));
        let moves = disturb_to_the_end(&job, |to| {
            send_ignored_signals(home, pid);
            let moved = home.mover(pid, to).finish();
            eprint!("{}", moved.stderr);
            moved.code == 0
        });
        moves >= ROUTE.len()
    };
    assert!([WAIT_MS, 4 * WAIT_MS, 16 * WAIT_MS].into_iter().any(is_well_moved), "it could not be moved in the call");
}

macro_rules! timeouts {
    ($($test:ident: $call:literal,)+) => {
        $(#[test]
        fn $test() {
            keeps_its_timeout($call);
        })+
    };
}

timeouts! {
    nanosleep_keeps_its_timeout: "nanosleep",
    poll_keeps_its_timeout: "poll",
    ppoll_keeps_its_timeout: "ppoll",
    select_keeps_its_timeout: "select",
    epoll_wait_keeps_its_timeout: "epoll_wait",
    sigtimedwait_keeps_its_timeout: "sigtimedwait",
    a_futex_wait_keeps_its_timeout: "futex",
    a_socket_read_keeps_its_timeout: "socket_read",
}

#[test]
fn a_blocked_pipe_write_stays_whole_through_moves_and_ignored_signals() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "write_once");
    let take_a_part = || {
        job.send("\n");
        assert_eq!(job.next_line(), "taken");
    };
    for to in ROUTE.into_iter().cycle().take(11) {
        take_a_part();
        send_ignored_signals(home, pid);
        take_a_part();
        home.move_to(pid, to);
    }
    job.close_input();
    job.wait().ok();
}

#[test]
fn the_threads_of_a_traced_process_get_their_signals_as_natively() {
    let lab = Lab::builder(1).cpus(2).up();
    for name in ["first_ignored_signal", "overdue_signals", "signal_recipients"] {
        lab.node(0).install(&program(name));
        assert_eq!(lab.node(0).run("", name).wait().ok(), "passed");
    }
}

#[test]
fn tracing_alone_does_not_show_when_signals_arrive() {
    // Threads race for a signal only on several cores.
    let lab = Lab::builder(1).cpus(2).up();
    let of_ignored_signals = ["ignored_signals", "ignored_wakeups", "ignored_flood"];
    for name in of_ignored_signals.into_iter().chain(["killing_threads", "internet_sockets", "polled_children"]) {
        lab.node(0).install(&program(name));
        assert_eq!(lab.node(0).run("", name).wait().ok(), "passed");
    }
}
