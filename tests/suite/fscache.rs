//! Calls that a host answers by itself, and changes at home that it must not miss. `small_programs` has more, with moves:
//! `changing_answers`, `positions` and `short_sleeps`.

use roam_tests::{Lab, PATIENCE, program, wait_until};

const USER: u32 = 4242;

#[test]
fn no_change_made_outside_the_job_is_missed() {
    sees_every_change(&[]);
}

#[test]
fn no_change_made_outside_the_job_is_missed_inside_the_process() {
    sees_every_change(&["--patch-libc"]);
}

fn sees_every_change(options: &[&str]) {
    let lab = Lab::builder(2).cpus(2).up();
    let home = lab.node(0);
    home.install(&program("changing_answers"));
    for change in home.exec(&["changing_answers", "list"]).ok().lines() {
        let words =
            [&["changing_answers", change, "roam", "run", "--on", "n1"], options, &["changing_answers"]].concat();
        let outcome = if change == "mount_over" { home.exec(&words) } else { home.command_as(USER, &words).finish() };
        assert_eq!(outcome.ok(), "passed");
        let travel = home.last_travel();
        travel.assert_was_away(&[]);
        // It asks ten questions a hundred times before the change.
        assert!(travel.calls_local > 950, "{change}: {travel:?}");
    }
}

#[test]
fn a_position_is_kept_on_a_host_only_if_nothing_else_shares_it() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    for way in ["alone", "forked", "inherited", "sent", "received", "duplicated"] {
        let (job, pid) = home.start_program("", &format!("read_on {way}"));
        for to in ["n1", "n2", "home", "n1"] {
            home.move_to(pid, to);
            job.send("\n");
            job.next_line();
        }
        job.close_input();
        job.wait().ok();
        let travel = home.last_travel();
        let reads = if way == "alone" { travel.calls_local } else { travel.calls_forwarded };
        assert!((5950..6200).contains(&reads), "{way}: {travel:?}");
    }
}

#[test]
fn input_is_lent_if_the_job_opened_it_but_not_if_its_caller_did() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.write("input", "x".repeat(3000) + "the rest");
    let dd = "dd bs=1 count=3000 of=/dev/null status=none";
    assert_eq!(home.shell(&format!("{{ roam run --on n1 -- {dd}; cat; }} <input")).ok(), "the rest");
    assert!(home.last_travel().calls_local < 500);
    home.shell(&format!("roam run --on n1 -- bash -c '{dd} <input; true'")).ok();
    assert!(home.last_travel().calls_local > 2950);
}

#[test]
fn a_change_is_pushed_to_a_process_that_makes_no_call_home() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let script = "for ((i = 0; i < 2000; i++)); do [ -e flag ]; done; echo ready; until [ -e flag ]; do :; done";
    let job = home.run_on(1, &format!("bash -c '{script}'"));
    job.line_starting("ready");
    home.write("flag", "");
    job.wait().ok();
    assert!(home.last_travel().calls_local > 1950);
}

#[test]
fn a_change_during_a_cut_is_seen_as_soon_as_anything_else_from_home() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let script = "for ((i = 0; i < 100; i++)); do [ -e flag ]; done; echo ready; read; [ -e flag ]";
    let job = home.run_on(1, &format!("bash -c '{script}'"));
    job.line_starting("ready");
    lab.partition(&[0], &[1]);
    home.write("flag", "");
    job.send("\n");
    lab.heal();
    job.wait().ok();
}

#[test]
fn ids_and_a_run_of_short_sleeps_stay_on_the_host() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let script = "import os, time\nfor _ in range(500): os.getuid(), os.getppid(), time.sleep(1e-4)";
    let local_calls = |script: &str| {
        home.run_on(1, &format!("bash -c 'python3 -S -c \"{script}\"; true'")).wait().ok();
        home.last_travel().calls_local
    };
    assert!(local_calls(script) > local_calls("import os, time") + 1450);
}

#[test]
fn a_job_that_watches_for_reads_sees_its_own() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.write("input", "x".repeat(100));
    let script = "import ctypes, os
c, file = ctypes.CDLL(None), os.open('input', os.O_RDONLY)
for _ in range(50): os.read(file, 1)
events, ACCESS = c.inotify_init1(os.O_NONBLOCK), 1
c.inotify_add_watch(events, b'input', ACCESS)
for _ in range(50): os.read(file, 1), os.read(events, 16)";
    home.run_on(1, &format!("python3 -c \"{script}\"")).wait().ok();
    home.last_travel().assert_was_away(&[]);
}

#[test]
fn what_a_host_knows_for_one_user_it_does_not_tell_another() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.shell("mkdir -m 700 private; echo secret >private/file").ok();
    let asks = "for ((i = 0; i < 500; i++)); do [ -e private/file ]; done; read <private/file; echo found $REPLY";
    let first = home.run_on(1, &format!("bash -c '{asks}; read'"));
    assert_eq!(first.next_line(), "found secret");
    assert_eq!(home.command_as(USER, &["roam", "run", "--on", "n1", "--", "bash", "-c", asks]).finish().ok(), "found");
    // Nor may the keeper watch, for this user, a folder that the user could not.
    let travel = home.last_travel();
    assert!(travel.calls_local < 250, "{travel:?}");
}

/// Each would keep the keeper waiting for that daemon, and with it the whole job.
#[test]
fn the_keeper_closes_no_file_of_a_fuse_daemons() {
    if !roam_tests::machine_has_fuse() {
        return;
    }
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("count_flushes"));
    let daemon = home.spawn("mkdir fuse; exec ./count_flushes fuse >closes");
    wait_until("the mount", PATIENCE, || home.shell("grep -q ready closes").code == 0);
    home.run_on(1, r#"perl -e 'for (1 .. 5) { open F, "fuse/file" or die; sysread F, $_, 1; close F }'"#).wait().ok();
    home.last_travel().assert_was_away(&[]);
    assert_eq!(home.read("closes").matches("closed").count(), 5);
    drop(daemon);
}

#[test]
fn frequent_calls_are_answered_inside_the_process_on_request_unless_they_have_to_be_logged() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("count_trips"));
    home.write("input", "x".repeat(120_000));
    for options in ["", "--patch-libc", "--patch-libc --recover"] {
        let report = home.run(&format!("--on n1 {options}"), "bash -c './count_trips; true'").wait().ok();
        assert_eq!(report.lines().count(), 12);
        for (call, trips) in report.lines().filter_map(|line| line.split_once(' ')) {
            // The clocks are read by way of the stub, whose code is not the program's.
            let is_inside = options == "--patch-libc" || options.is_empty() && call.ends_with("clock");
            assert_eq!(trips.parse::<u32>().unwrap() < 200, is_inside, "{call} under `{options}`: {report}");
        }
        assert!(home.last_travel().calls_local > 12_000);
    }
}

#[test]
fn answers_from_inside_the_process_are_the_native_ones() {
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    for name in ["hot_calls", "changing_answers", "positions"] {
        home.install(&program(name));
        let path = format!("/home/{name}");
        let native = home.exec(&[&path]).ok();
        for place in ["--on n1", "--shuffle 10"] {
            assert_eq!(home.run(&format!("{place} --patch-libc"), &path).wait().ok(), native, "{name} under {place}");
            home.last_travel().assert_was_away(&[]);
        }
    }
}
