//! A body cannot reach its host's files, processes or network: tried from inside, and inspected from outside.

use std::fs;
use std::os::unix::fs::MetadataExt;

use roam_tests::{Lab, program};

/// Prints `ready PID` with a PID that home does not use, and then a line for each connection to port 4000.
const VICTIM: &str = "
import os, socket
while os.getpid() < 300:
    if os.fork(): os._exit(0)
server = socket.create_server(('127.0.0.1', 4000))
open('victim', 'w').write(f'{os.getpid()}')
while server.accept(): open('reached', 'w').write('reached')
";

fn finds_only_home_through(gate: &str, reasons_for_home: &[&str]) {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    host.write("secret", "n1's own");
    let _victim = host.command(&["bash", "-c", "python3 -c \"$0\"; read", VICTIM]).spawn();
    let victim = roam_tests::wait_for("the victim", roam_tests::PATIENCE, || host.read("victim").parse::<i32>().ok());
    home.install(&program("break_out"));
    let command = format!("break_out {gate} {victim} 4000");
    let state = format!("ps -o pid,state,ni -p {victim}; stat -c '%n %s %y' . secret");
    let before = host.shell(&state).ok();

    // A kernel may lack the 32-bit gates. Then the native result is a fault or ENOSYS, and that must hold too.
    let (native, away) = (home.shell(&format!("exec {command}")), home.run_on(1, &command).wait());
    assert_eq!((away.code, &away.stdout), (native.code, &native.stdout), "{}", away.stderr);
    assert!(!away.stdout.contains("done"), "{}", away.stdout);
    home.last_travel().assert_was_away(reasons_for_home);
    assert_eq!(host.shell(&state).ok(), before);
    assert_eq!(host.read("reached"), "");

    // The same program does get through on the host itself, so its attempts are sound.
    host.install(&program("break_out"));
    let there = host.shell(&format!("break_out syscall {victim} 4000")).ok();
    assert!(there.contains("open: done") && there.contains("kill: done"), "{there}");
}

#[test]
fn raw_system_calls_find_only_home() {
    finds_only_home_through("syscall", &["ptrace"]);
}

#[test]
fn int_0x80_finds_only_home() {
    finds_only_home_through("int80", &["it "]);
}

#[test]
fn x32_call_numbers_find_only_home() {
    finds_only_home_through("x32", &["it "]);
}

/// What would be left to a body that got past its filter.
#[test]
fn a_body_has_no_files_processes_network_or_privileges_of_its_host() {
    let lab = Lab::with_nodes(2);
    let (_job, pid) = lab.node(0).start_program("--on n1", "hold_memory 1");
    let body = lab.node(1).body(pid).expect("a body on n1").machine_pid;
    let login = lab.node(1).spawn("echo in; read");
    login.next_line();
    let login = login.process().machine_pid;
    let entries = |folder: &str| fs::read_dir(format!("/proc/{body}/{folder}")).expect("list a folder").flatten();
    let text = |file: &str| fs::read_to_string(format!("/proc/{body}/{file}")).expect("read about the body");

    for kind in ["mnt", "net", "pid", "ipc", "user"] {
        let namespace = |pid: i32| fs::read_link(format!("/proc/{pid}/ns/{kind}")).expect("a namespace");
        assert_ne!(namespace(body), namespace(login), "it shares the host's {kind} namespace");
    }
    assert_eq!(entries("root").count(), 0, "its root is not empty");
    assert_eq!(entries("cwd").count(), 0, "its working directory is not empty");
    assert!(!text("net/dev").contains("eth0"));
    // It may hold the job's own mapped and cached files, read-only, and a socket that can reach nothing but its other end.
    let sockets = fs::read_to_string(format!("/proc/{login}/net/unix")).expect("list the host's sockets");
    let is_private_line = |inode: u64| sockets.lines().any(|line| line.contains(&format!(" 0005 03 {inode}")));
    for descriptor in entries("fd") {
        let (path, target) = (descriptor.path(), fs::read_link(descriptor.path()).expect("a descriptor's target"));
        let (link, file) = (fs::symlink_metadata(&path).expect("a link"), fs::metadata(&path).expect("a file"));
        let is_copy = ["cache/roam/", "memfd:roam-cache"].iter().any(|name| target.to_string_lossy().contains(name));
        assert!(
            is_copy && file.is_file() && link.mode() & 0o200 == 0 || is_private_line(file.ino()),
            "it holds {target:?}"
        );
    }

    let status = text("status");
    let field = |name: &str| -> Vec<&str> {
        status.lines().find_map(|line| line.strip_prefix(name)).expect("a field").split_whitespace().collect()
    };
    for ids in ["Uid:", "Gid:", "Groups:"] {
        assert!(!field(ids).contains(&"0"), "{ids} {:?}", field(ids));
    }
    // Choosing its own PID and TIDs takes this one, which counts only inside its user namespace.
    const CHECKPOINT_RESTORE: u64 = 1 << 40;
    for capabilities in ["CapPrm:", "CapEff:", "CapAmb:"] {
        let held = u64::from_str_radix(field(capabilities)[0], 16).expect("a set of capabilities");
        assert_eq!(held & !CHECKPOINT_RESTORE, 0, "{capabilities}");
    }
    assert_eq!((field("Seccomp:"), field("NoNewPrivs:")), (vec!["2"], vec!["1"]));
}
