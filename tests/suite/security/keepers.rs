//! A keeper has its user's rights to files and no more, and its user has no hold on it.

use std::fs;

use roam_tests::{Job, Lab, Node, Process, SIGPWR, program};

use super::status;

const USER: u32 = 1001;

fn start(home: Node, words: &[&str]) -> (Job, i32) {
    home.install(&program(words[0]));
    let job = home.command_as(USER, &[&["roam", "run"], words].concat()).spawn();
    let pid = job.ready();
    (job, pid)
}

fn keeper(home: Node) -> Process {
    home.processes().into_iter().find(|process| process.command_line == "roam keeper").expect("a keeper")
}

#[test]
fn every_thread_of_a_keeper_has_its_users_file_ids_and_no_capabilities() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (job, pid) = start(home, &["hold_memory", "20"]);
    home.move_to(pid, "n1");
    job.assert_intact();

    let keeper = keeper(home);
    let threads = fs::read_dir(format!("/proc/{}/task", keeper.machine_pid)).expect("its threads").flatten();
    let statuses: Vec<_> = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok()).collect();
    assert!(statuses.len() > 2);
    for status in statuses {
        assert!(status.contains(&format!("Uid:\t0\t0\t0\t{USER}\nGid:\t0\t0\t0\t{USER}\n")), "{status}");
        // A privilege is held for microseconds, so a look can catch one.
        let again = || fs::read_to_string(format!("/proc/{}/status", keeper.machine_pid)).expect("its status");
        assert!([status, again()].iter().any(|status| status.contains("CapEff:\t0000000000000000")));
    }
    for attempt in ["kill -STOP $0", ": </proc/$0/mem", "ls /proc/$0/fd", "prlimit --pid $0 --nofile=0"] {
        home.command_as(USER, &["bash", "-c", attempt, &keeper.pid.to_string()]).finish().failure();
    }
}

#[test]
fn a_mapped_file_that_its_user_may_no_longer_read_is_not_sent_to_a_host() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.shell("head -c 8192 /dev/zero >data; chmod 644 data").ok();
    let (_job, pid) = start(home, &["needs_server", "data"]);
    home.shell("chmod 600 data").ok();
    let refusal = home.mover(pid, "n1").finish().failure();
    assert!(refusal.contains("Permission denied"), "{refusal}");
}

#[test]
fn a_move_shows_a_process_no_more_of_roots_processes_than_it_saw_before() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let victim = home.spawn("echo ready $$; read");
    let victim_pid = victim.ready().to_string();
    let stack_address = home.shell(&format!("cut -d' ' -f28 /proc/{victim_pid}/stat")).ok();
    let (job, pid) = start(home, &["misleading_proc", "other", &victim_pid]);
    home.move_to(pid, "n1");
    job.send("\n");
    let text = job.line_starting("read");
    assert!(text.contains("(bash)") && !text.contains(&stack_address), "{text}");
}

#[test]
fn a_long_file_under_proc_does_not_fill_the_keepers_memory() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (job, pid) = start(home, &["misleading_proc", "long"]);
    home.mover(pid, "n1").finish();
    let peak_kb = status(&keeper(home), "VmHWM:");
    assert!(peak_kb < 100 << 10, "{peak_kb} kB");
    job.send("\n");
    job.wait().ok();
}

#[test]
fn a_long_read_that_a_move_interrupts_does_not_fill_the_keepers_memory() {
    let lab = Lab::builder(2).cpus(2).up();
    let home = lab.node(0);
    let (job, pid) = start(home, &["long_read"]);
    for _ in 0..10 {
        home.mover(pid, "n1").finish();
    }
    let peak_kb = status(&keeper(home), "VmHWM:");
    assert!(peak_kb < 200 << 10 && job.is_running(), "{peak_kb} kB");
}

/// Most tests run root's jobs, whose keepers never lack a privilege.
#[test]
fn a_users_keeper_can_still_compare_frames_hear_of_a_revocation_and_end_a_lost_process() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (family, _) = start(home, &["family", "32"]);
    let children = [(); 3].map(|()| {
        family.send("fork\n");
        family.ready()
    });
    let sent = children.map(|child| home.move_to(child, "n1")["bytes_sent"].as_u64().expect("a count"));
    assert!(sent[2] < 1 << 20, "{sent:?}");

    let (job, pid) = start(home, &["hold_memory", "1"]);
    home.move_to(pid, "n1");
    home.exec(&["roam", "revoke", "n1"]).ok();
    assert_eq!(job.wait().signal(), Some(SIGPWR));
    assert!(home.events().iter().any(|event| event["reason"] == "n1 has been revoked"));
}

/// A program that its user may not read is not dumpable, so its memory and descriptors are closed to him.
#[test]
fn tracing_stays_hidden_from_a_process_that_is_not_dumpable() {
    let lab = Lab::builder(1).cpus(2).up();
    let home = lab.node(0);
    home.install(&program("ignored_signals"));
    home.shell("chmod 711 ignored_signals").ok();
    assert!(home.command_as(USER, &["roam", "run", "ignored_signals"]).finish().ok().ends_with("passed"));
}

/// Without a tracer such a call fails, and a sandbox may rely on that.
#[test]
fn a_call_that_a_process_refers_to_a_tracer_is_not_let_through() {
    const CONFINED: &str = "import ctypes, struct
load_number, skip_unless_mkdir, trace, allow = (0x20, 0, 0, 0), (0x15, 0, 1, 83), (6, 0, 0, 0x7ff00000), (6, 0, 0, 0x7fff0000)
code = ctypes.create_string_buffer(b''.join(struct.pack('HBBI', *it) for it in [load_number, skip_unless_mkdir, trace, allow]))
libc = ctypes.CDLL(None, use_errno=True); libc.prctl(38, 1, 0, 0, 0)
print(libc.prctl(22, 2, struct.pack('HP', 4, ctypes.addressof(code))), libc.mkdir(b'/tmp/escaped', 0), ctypes.get_errno())";
    let lab = Lab::with_nodes(2);
    for launcher in [&[][..], &["roam", "run"], &["roam", "run", "--on", "n1"]] {
        let words = [launcher, &["python3", "-c", CONFINED]].concat();
        assert_eq!(lab.node(0).command_as(USER, &words).finish().ok(), "0 -1 38");
    }
}
