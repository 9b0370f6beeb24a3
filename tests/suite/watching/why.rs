//! `roam why` for processes that are pinned, recalled or slow. Held ones are in `placement`.

use roam_tests::{Job, Lab, Node, PATIENCE, wait_until};

fn python(home: Node, options: &str, before: &str, after: &str) -> (Job, i32) {
    let script = format!(
        "import ctypes, os\nlibc = ctypes.CDLL(None)\n{before}\nprint('ready', os.getpid(), flush=True)\n{after}"
    );
    let job = home.run(options, &format!("python3 -c \"{script}\""));
    let pid = job.ready();
    (job, pid)
}

#[track_caller]
fn comes_to_say(home: Node, pid: i32, texts: &[&str]) {
    wait_until(&format!("`roam why` to say {texts:?}"), PATIENCE, || {
        let why = home.exec(&["roam", "why", &pid.to_string()]).ok();
        println!("{why}");
        texts.iter().all(|text| why.contains(text))
    });
}

#[test]
fn it_names_the_call_that_pinned_a_process_which_never_left() {
    let lab = Lab::with_nodes(1);
    let (_job, pid) = python(lab.node(0), "", "libc.syscall(206, 1, ctypes.byref(ctypes.c_long()))", "input()");
    comes_to_say(lab.node(0), pid, &["at home", "io_setup", "pins it"]);
}

#[test]
fn it_remembers_the_call_that_sent_a_process_home_after_it_has_left_again() {
    let lab = Lab::with_nodes(2);
    let (_job, pid) = python(lab.node(0), "--on n1", "libc.munlockall()", "input()");
    comes_to_say(lab.node(0), pid, &["is on n1", "had to come home", "munlockall"]);
}

#[test]
fn it_tells_a_process_that_waits_for_home_from_one_that_shares_its_core() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (chatty, pid) =
        python(home, "--on n1", "log = os.open('log', os.O_CREAT | os.O_WRONLY)", "while True: os.write(log, b'.')");
    comes_to_say(home, pid, &["is on n1", "waits for home", "such as write"]);
    drop(chatty);
    let spinners = [(); 2].map(|()| home.start_program("--on n1", "spin"));
    comes_to_say(home, spinners[0].1, &["is on n1", "It gets only", "n1 has other work"]);
}
