//! A process computes on its host while everything about it stays at home, where ordinary tools see it as before.

use roam_tests::{Lab, PATIENCE, SIGKILL, SIGTERM, program, wait_until};

#[test]
fn a_program_that_only_home_has_computes_on_the_host_while_home_idles() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    let (_job, pid) = home.start_program("--on n1", "spin");
    assert_eq!(home.place_of(pid).as_deref(), Some("n1"));
    assert!(!host.home().join("spin").exists());

    let (home_before, host_before) = (home.cpu_seconds(), host.cpu_seconds());
    wait_until("2 s of work on n1", PATIENCE, || host.cpu_seconds() - host_before > 2.0);
    let at_home = home.cpu_seconds() - home_before;
    assert!(at_home < 0.2, "home worked for {at_home} s meanwhile");
}

#[test]
fn files_host_name_pid_parent_and_clocks_are_homes() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.write("note", "from n0\n");
    lab.node(1).write("note", "from n1\n");
    // Only bash's own commands, so that the process that is away makes every call.
    let report = "read note <note; read up _ </proc/uptime; echo $note $HOSTNAME $$ $PPID >answer; echo $up; read";
    let job = home.spawn(&format!("roam run --on n1 bash -c '{report}' <&0 & echo ready $! >&2; wait"));
    let uptime: f64 = job.next_line().parse().expect("an uptime");
    let pid = home.ps()[0]["pid"].as_i64().expect("a PID") as i32;

    assert_eq!(home.place_of(pid).as_deref(), Some("n1"));
    assert_eq!(home.read("answer"), format!("from n0 n0 {pid} {}\n", job.pid()));
    assert_eq!(lab.node(1).read("answer"), "");
    let later: f64 = home.shell("cut -d' ' -f1 /proc/uptime").ok().parse().expect("an uptime");
    assert!((0.0..PATIENCE.as_secs_f64()).contains(&(later - uptime)), "{uptime} away, then {later} at home");
    job.send("\n");
    job.wait().ok();
    assert_eq!(job.stderr(), format!("ready {pid}\n"));
}

#[test]
fn ps_at_home_shows_the_process_as_before() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (_job, pid) = home.start_program("", "hold_memory 1");
    let look = format!(
        "ps -ww -o pid,ppid,pgid,sid,user,ni,nlwp,tty,lstart,blocked,ignored,caught,comm,args e -p {pid}
         cd /proc/{pid}; readlink exe cwd; ls fd"
    );
    let before = home.shell(&look).ok();
    assert!(before.contains("hold_memory 1"), "{before}");
    for place in ["n1", "home"] {
        home.move_to(pid, place);
        assert_eq!(home.shell(&look).ok(), before, "on {place}");
    }
}

#[test]
fn kill_and_wait_at_home_act_on_a_process_that_is_away() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("spin"));
    for signal in [SIGTERM, SIGKILL] {
        let shell = home.spawn("roam run --on n1 spin & wait $!; echo status $?");
        let pid = shell.ready();
        assert_eq!(home.place_of(pid).as_deref(), Some("n1"));
        let state = || home.shell(&format!("ps -o state= -p {pid}")).ok();
        home.shell(&format!("kill -STOP {pid}")).ok();
        wait_until("ps to show a stop", PATIENCE, || state().eq_ignore_ascii_case("T"));
        home.shell(&format!("kill -CONT {pid}")).ok();
        wait_until("ps to show the stop's end", PATIENCE, || !state().eq_ignore_ascii_case("T"));
        home.shell(&format!("kill -{signal} {pid}")).ok();
        assert_eq!(shell.line_starting("status"), format!("status {}", 128 + signal));
    }
}

#[test]
fn time_inside_the_job_counts_cpu_time_away() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("cpu_usage"));
    // That program computes for 0.75 s of CPU time, in three generations, however fast or busy the machine is.
    for timed in ["time -f '%U %S' cpu_usage", "bash -c 'TIMEFORMAT=\"%U %S\"; time cpu_usage'"] {
        let outcome = home.run_on(1, timed).wait();
        outcome.ok();
        let counted: f64 = outcome.stderr.split_whitespace().map(|part| part.parse::<f64>().expect("seconds")).sum();
        let travel = home.last_travel();
        assert!(travel.cpu_seconds_away > 0.7, "{travel:?}");
        assert!((0.7..travel.cpu_seconds + 0.1).contains(&counted), "`{timed}` counted {counted} s of {travel:?}");
    }
}

#[test]
fn roam_run_keeps_the_pid_and_passes_on_the_exit_status() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let job = home.run_on(1, "sh -c 'echo $$; read line; exit 7'");
    assert_eq!(job.next_line(), job.pid().to_string());
    job.close_input();
    assert_eq!(job.wait().code, 7);
    assert_eq!(home.run_on(1, "no-such-program").wait().code, 127);
    assert_eq!(home.run_on(1, "/etc/passwd").wait().code, 126);

    let jobs = home.jobs().len();
    assert_eq!(home.run_on(1, "roam run echo nested").wait().ok(), "nested");
    assert_eq!(home.jobs().len(), jobs + 1);
}

#[test]
fn an_ordinary_user_gains_no_rights_by_being_away() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.shell("umask 077; echo hidden >roots").ok();
    let script = "id -u; cat roots 2>&1; touch /tmp/mine; stat -c %u /tmp/mine; kill -0 1 2>&1; true";
    let native = home.command_as(1234, &["sh", "-c", script]).finish().ok();
    assert!(native.contains("Permission denied"), "{native}");
    home.shell("rm /tmp/mine").ok();
    assert_eq!(home.command_as(1234, &["roam", "run", "--on", "n1", "sh", "-c", script]).finish().ok(), native);
    home.last_travel().assert_was_away(&[]);
}
