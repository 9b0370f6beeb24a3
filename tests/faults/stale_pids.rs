//! A keeper that has missed the end of a deputy does nothing to whoever gets its PID.

use std::fs::File;
use std::os::unix::fs::FileExt;

use roam_tests::{Lab, PATIENCE, program, wait_until};

const USER: u32 = 1001;
/// See `stale_reader`.
const BUFFER: u64 = 0x1000_0000;

/// The planted bug stands for any way of ending a deputy unseen. The next owner of the PID is first root, and then the user
/// himself outside the job, whose file no permission protects.
#[test]
fn a_guest_is_lent_no_file_of_the_next_owner_of_its_pid() {
    let lab = Lab::builder(2).planted("UnseenDeath").up();
    let (home, host) = (lab.node(0), lab.node(1));
    home.install(&program("stale_reader"));
    for owner in [0, USER] {
        // A file is lent only if a read would not set its time of last access.
        let prepare = format!("echo secret >file; chown {owner} file; chmod 600 file; touch -a -d tomorrow file");
        home.shell(&prepare).ok();
        let job = home.command_as(USER, &["roam", "run", "stale_reader"]).spawn();
        let pid = job.ready();
        home.move_to(pid, "n1");
        let body = format!("/proc/{}", host.body(pid).expect("a body").machine_pid);
        let memory = File::options().read(true).write(true).open(format!("{body}/mem")).expect("its memory");
        job.kill(libc::SIGKILL);
        wait_until("its PID to be free", PATIENCE, || home.shell(&format!("kill -0 {pid}")).code != 0);

        let sleep = format!("setpriv --reuid {owner} --regid {owner} --clear-groups sleep 600 50<file");
        let heir =
            home.spawn(&format!("echo {} >/proc/sys/kernel/ns_last_pid; {sleep} & echo ready $!; wait", pid - 1));
        assert_eq!(heir.ready(), pid);
        wait_until("the heir", PATIENCE, || home.shell(&format!("grep -q sleep /proc/{pid}/comm")).code == 0);
        memory.write_all_at(b"!", BUFFER).expect("start the read");

        // Refused, the read goes home, where nobody answers it. The link keeps order, so one more trip settles it.
        let buffer = || {
            let mut bytes = [0; 6];
            memory.read_exact_at(&mut bytes, BUFFER).map(|()| bytes).expect("its buffer")
        };
        let is_reading =
            || std::fs::read_to_string(format!("{body}/syscall")).is_ok_and(|call| call.starts_with("17 "));
        wait_until("the read", PATIENCE, || is_reading() || &buffer() == b"secret");
        home.run_on(1, "true").wait().ok();
        assert!(is_reading() && &buffer() != b"secret", "it has read a file of user {owner}'s");
    }
}
