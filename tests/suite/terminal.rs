//! Job control and reading in an interactive bash on a pty, with the foreground job away.

use roam_tests::{Job, Lab, PATIENCE, program, wait_until};

const PROMPT: &str = "bash> ";

/// `script` makes the pty, and passes on to it every byte that it is sent.
struct Terminal {
    job: Job,
    seen: usize,
}

impl Terminal {
    fn open(lab: &Lab, launcher: &str) -> Terminal {
        let bash = format!("PS1='{PROMPT}' exec {launcher} bash --norc --noprofile -i");
        let job = lab.node(0).command(&["script", "-qec", &bash, "/dev/null"]).env("TERM", "dumb").spawn();
        let mut terminal = Terminal { job, seen: 0 };
        terminal.expect(PROMPT);
        terminal
    }

    /// Waits for `text` after all that was expected before, and returns what came in between.
    #[track_caller]
    fn expect(&mut self, text: &str) -> String {
        let start = std::time::Instant::now();
        let rest = || self.job.stdout().split_off(self.seen);
        wait_until(text, PATIENCE * 2, || rest().contains(text) || start.elapsed() > PATIENCE);
        let rest = rest();
        let (before, _) = rest.split_once(text).unwrap_or_else(|| panic!("no {text:?} in:\n{}", self.job.stdout()));
        self.seen += before.len() + text.len();
        before.to_owned()
    }

    #[track_caller]
    fn press(&mut self, keys: &str, answer: &str) {
        self.job.send(keys);
        self.expect(answer);
    }

    #[track_caller]
    fn start(&mut self, command: &str) -> i32 {
        self.press(&format!("{command}\n"), "ready ");
        self.expect("\r\n").parse().expect("a PID")
    }
}

/// `outer` starts the shell and `inner` its commands: one of them is roam.
fn job_control_works(outer: &str, inner: &str) {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    home.install(&program("spin"));
    home.install(&program("hold_memory"));
    let mut terminal = Terminal::open(&lab, outer);
    let listed_as = |pid: i32, state: &str| {
        let listed = || home.ps().iter().any(|row| row["pid"] == pid && row["node"] == "n1" && row["state"] == state);
        wait_until(&format!("{pid} to be {state} on n1"), PATIENCE, listed);
    };

    let pid = terminal.start(&format!("{inner} spin"));
    listed_as(pid, "running");
    terminal.press("\x1a", "Stopped");
    terminal.expect(PROMPT);
    listed_as(pid, "stopped");
    let before = host.cpu_seconds();
    terminal.press("fg\n", "spin");
    wait_until("the job to go on", PATIENCE, || host.cpu_seconds() > before + 0.5);
    terminal.press("\x03", PROMPT);
    terminal.press("echo status $?\n", "status 130");

    let pid = terminal.start(&format!("{inner} hold_memory 1"));
    terminal.press("a line\n", "intact");
    listed_as(pid, "sleeping");
    terminal.press("\x1a", "Stopped");
    terminal.expect(PROMPT);
    // In the background its read stops it again.
    terminal.press("bg; wait %1; echo status $?\n", "status 149");
    terminal.press("fg\n", "hold_memory 1");
    terminal.press("another\n", "intact");
    assert_eq!(home.place_of(pid).as_deref(), Some("n1"));
    terminal.press("\x04", PROMPT);
    terminal.job.send("exit\n");
    terminal.job.wait().ok();
}

#[test]
fn ctrl_c_ctrl_z_fg_and_reading_work_for_a_job_that_is_away() {
    job_control_works("", "roam run --on n1");
}

#[test]
fn ctrl_c_ctrl_z_fg_and_reading_work_when_the_shell_itself_is_away() {
    job_control_works("roam run --on n1", "");
}

#[test]
fn ctrl_c_ctrl_z_fg_and_reading_work_for_a_confined_job() {
    job_control_works("", "roam run --confine . --on n1");
}

#[test]
fn ctrl_c_ctrl_z_fg_and_reading_work_for_a_confined_shell() {
    job_control_works("roam run --confine . --on n1", "");
}

#[test]
fn a_confined_job_can_pass_the_foreground_on_but_not_take_it() {
    let lab = Lab::with_nodes(1);
    lab.node(0).install(&program("use_terminal.py"));
    let mut terminal = Terminal::open(&lab, "");

    terminal.press("PS1=$((6*7))'> ' roam run --confine . bash --norc -i\n", "42> ");
    terminal.press("true | cat /dev/tty & wait %1\n", "Stopped");
    terminal.expect("42> ");
    terminal.press("fg\n", "cat /dev/tty");
    terminal.press("\x04", "42> ");
    terminal.press("suspend\n", PROMPT);
    terminal.press("fg\n", "42> ");
    terminal.press("exit\n", PROMPT);

    // A script has no way to get the foreground back.
    let job = "roam run --confine . ./use_terminal.py";
    terminal.press(&format!("sh -c '{job} leads; echo $((6*7))?; read a; echo got $a'\n"), "leads: done");
    terminal.expect("42?");
    terminal.press("mine\n", "got mine");
    terminal.expect(PROMPT);
    terminal.press(&format!("{job} joins $$\n"), "joins: refused");
    terminal.expect(PROMPT);
    terminal.press(&format!("{job} leads & wait\n"), "leads: refused");
    terminal.expect(PROMPT);
    terminal.job.send("exit 0\n");
    terminal.job.wait().ok();
}

#[test]
fn a_confined_job_has_a_terminal_of_its_own_that_follows_the_users() {
    let lab = Lab::with_nodes(2);
    lab.node(0).install(&program("use_terminal.py"));
    let mut terminal = Terminal::open(&lab, "");
    let job = |part: &str| format!("roam run --confine . --on n1 ./use_terminal.py {part}");

    terminal.press("roam run --confine . seq 20000\n", "\n1\r\n2\r\n");
    terminal.expect(&format!("\r\n20000\r\n{PROMPT}"));

    terminal.press(&format!("{}\n", job("asks")), "password: ");
    terminal.job.send("secret\n");
    assert_eq!(terminal.expect("got 6"), "\r\n");
    terminal.press("typo\x15one\ntwo\n", "[b'one\\n', b'two\\n']");
    terminal.expect("key: ");
    terminal.press("k", &format!("b'k'\r\n{PROMPT}"));
    terminal.press("stty -a\n", " icanon iexten echo ");

    let resize = "{ read; stty -F /dev/tty cols 132; cat; }";
    terminal.press(&format!("{} | {resize}\n", job("resized")), "columns 132");
    terminal.expect(PROMPT);

    // The job is in the foreground too, and does not read.
    terminal.press("roam run --confine . yes | { read; read -p \"$((6*7))?\" a </dev/tty; echo got $a; }\n", "42?");
    terminal.press("mine\n", "got mine");
    terminal.expect(PROMPT);

    // From a script, whose process group stays in the foreground.
    terminal.press(&format!("sh -c '{}; read a; echo got $a'\n", job("stays")), "left behind read b''");
    terminal.press("mine\n", "got mine");
    terminal.expect(PROMPT);

    terminal.press("setsid -w roam run --confine . cat\n", "Bad file descriptor");
    terminal.job.send("exit 0\n");
    terminal.job.wait().ok();
    let has_relay = || lab.node(0).shell("pgrep -x roam-relay").code == 0;
    wait_until("the relays to end", PATIENCE, || !has_relay());
}

#[test]
fn a_confined_job_whose_relay_is_killed_gets_no_false_end_of_file() {
    let lab = Lab::with_nodes(2);
    let mut terminal = Terminal::open(&lab, "");
    for options in ["", "--on n1"] {
        let job = format!("roam run --confine . {options} sh -c 'echo $((6*7))?; read a; echo got $a; exec wc -l'");
        terminal.press(&format!("{job}; echo status $?\n"), "42?");
        terminal.press("it\n", "got it");
        lab.node(0).shell("kill -KILL $(pgrep -x roam-relay)").ok();
        terminal.expect("status 158");
        terminal.expect(PROMPT);
    }
}

#[test]
fn a_confined_job_that_leads_its_session_has_a_terminal_and_hears_of_a_loss() {
    let lab = Lab::with_nodes(2);
    lab.node(0).install(&program("hold_memory"));
    let mut terminal = Terminal::open(&lab, "env -u ROAM_QUIET roam run --confine .");
    let pid = terminal.start("./hold_memory 1");
    terminal.press("a line\n", "intact");
    lab.node(0).mover(pid, "n1").finish().ok();
    lab.node(1).shell("kill -KILL $(pgrep -x roam-runner)").ok();
    terminal.expect(&format!("lost process {pid}"));
    terminal.job.send("exit 7\n");
    assert_eq!(terminal.job.wait().code, 7);
}
