//! Starting a command, talking to it while it runs, and how it ended.

use std::cell::{Cell, RefCell};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};

use crate::{PATIENCE, Process, wait_for};

/// A command that has not started yet.
#[must_use]
pub struct Launch {
    command: Command,
    input: Vec<u8>,
    limit: Duration,
}

impl Launch {
    pub fn new(command: Command) -> Launch {
        Launch { command, input: Vec::new(), limit: PATIENCE }
    }

    pub fn env(mut self, name: &str, value: impl AsRef<OsStr>) -> Launch {
        self.command.env(name, value);
        self
    }

    /// The start of its standard input.
    pub fn input(mut self, bytes: impl Into<Vec<u8>>) -> Launch {
        self.input = bytes.into();
        self
    }

    /// How long [`Launch::finish`] waits.
    pub fn limit(mut self, limit: Duration) -> Launch {
        self.limit = limit;
        self
    }

    /// For tests that arrange the descriptors themselves.
    pub fn into_command(self) -> Command {
        self.command
    }

    /// Starts it with a pipe for input, which stays open. Output goes to files, so that it never blocks.
    #[track_caller]
    pub fn spawn(mut self) -> Job {
        let (stdout, stderr) = (Capture::new(), Capture::new());
        self.command.stdin(Stdio::piped()).stdout(stdout.writer()).stderr(stderr.writer());
        let words: Vec<_> = self.command.get_args().map(OsStr::to_string_lossy).collect();
        let name = words.join(" ");
        let child = self.command.spawn().unwrap_or_else(|error| panic!("start `{name}`: {error}"));
        let job = Job { name, child: RefCell::new(child), stdout, stderr, lines_taken: Cell::new(0) };
        job.send(&self.input);
        job
    }

    #[track_caller]
    pub fn finish(self) -> Outcome {
        let limit = self.limit;
        let job = self.spawn();
        job.close_input();
        job.wait_at_most(limit)
    }
}

/// A command in the background. It is killed on drop.
pub struct Job {
    name: String,
    child: RefCell<Child>,
    stdout: Capture,
    stderr: Capture,
    lines_taken: Cell<usize>,
}

impl Job {
    /// The command's PID on its node.
    #[track_caller]
    pub fn pid(&self) -> i32 {
        self.process().pid
    }

    #[track_caller]
    pub fn process(&self) -> Process {
        let children = format!("/proc/{0}/task/{0}/children", self.child.borrow().id());
        self.wait_while_running("its process", PATIENCE, || {
            Process::read(fs::read_to_string(&children).ok()?.trim().parse().ok()?)
        })
    }

    /// Sends a signal straight to the command.
    #[track_caller]
    pub fn kill(&self, signal: i32) {
        let pid = Pid::from_raw(self.process().machine_pid).expect("a PID");
        kill_process(pid, Signal::from_named_raw(signal).expect("a signal with a name")).expect("send a signal");
    }

    /// Writes to its standard input. A command that has ended is not an error here: its outcome tells more.
    pub fn send(&self, bytes: impl AsRef<[u8]>) {
        let _ = self.child.borrow_mut().stdin.as_mut().expect("input is open").write_all(bytes.as_ref());
    }

    pub fn close_input(&self) {
        self.child.borrow_mut().stdin = None;
    }

    /// Its output so far.
    pub fn stdout(&self) -> String {
        self.stdout.text()
    }

    pub fn stderr(&self) -> String {
        self.stderr.text()
    }

    /// Waits for the next whole line of output that has not been taken yet.
    #[track_caller]
    pub fn next_line(&self) -> String {
        self.line_starting("")
    }

    /// Takes lines up to the first that starts with `prefix`, and returns that one.
    #[track_caller]
    pub fn line_starting(&self, prefix: &str) -> String {
        self.wait_while_running(&format!("a line starting {prefix:?}"), PATIENCE, || {
            let text = self.stdout();
            let whole = text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
            let (index, line) =
                whole.enumerate().skip(self.lines_taken.get()).find(|(_, line)| line.starts_with(prefix))?;
            self.lines_taken.set(index + 1);
            Some(line.to_owned())
        })
    }

    pub fn is_running(&self) -> bool {
        self.outcome().is_none()
    }

    #[track_caller]
    pub fn wait(&self) -> Outcome {
        self.wait_at_most(PATIENCE)
    }

    #[track_caller]
    pub fn wait_at_most(&self, limit: Duration) -> Outcome {
        self.wait_while_running("its end", limit, || self.outcome())
    }

    fn outcome(&self) -> Option<Outcome> {
        let status = self.child.borrow_mut().try_wait().expect("wait for a child")?;
        let code = status.code().or(status.signal().map(|signal| 128 + signal))?;
        Some(Outcome { code, stdout: self.stdout(), stderr: self.stderr(), name: self.name.clone() })
    }

    /// Fails as soon as the command has ended without giving `probe` its answer.
    #[track_caller]
    fn wait_while_running<T>(&self, what: &str, limit: Duration, mut probe: impl FnMut() -> Option<T>) -> T {
        let start = Instant::now();
        let answer = wait_for(what, Duration::MAX, || {
            let hopeless = start.elapsed() > limit || !self.is_running();
            probe().map(Some).or(hopeless.then_some(None))
        });
        let Some(answer) = answer else {
            let state = self.outcome().map_or("is still running".into(), |end| format!("ended with {}", end.code));
            let output = both(&self.stdout(), &self.stderr());
            panic!("waited {:.1?} for {what}, but `{}` {state}\n{output}", start.elapsed(), self.name);
        };
        answer
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        // Another command may have failed only because this one has.
        if std::thread::panicking() && !self.stderr().is_empty() {
            eprintln!("--- stderr of `{}` ---\n{:.2000}", self.name, self.stderr());
        }
        let child = self.child.get_mut();
        let _ = child.kill();
        let _ = child.wait();
    }
}

/// How a command ended.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// As a shell's `$?` has it: 128 + n after signal n.
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
    name: String,
}

impl Outcome {
    pub fn signal(&self) -> Option<i32> {
        (self.code > 128).then_some(self.code - 128)
    }

    /// The output, without its last newline, of a command that must have succeeded.
    #[track_caller]
    pub fn ok(&self) -> String {
        assert!(self.code == 0, "`{}` ended with {}\n{}", self.name, self.code, both(&self.stdout, &self.stderr));
        self.stdout.strip_suffix('\n').unwrap_or(&self.stdout).to_owned()
    }

    /// The error output of a command that must have failed.
    #[track_caller]
    pub fn failure(&self) -> String {
        assert!(self.code != 0, "`{}` succeeded\n{}", self.name, both(&self.stdout, &self.stderr));
        self.stderr.clone()
    }
}

fn both(stdout: &str, stderr: &str) -> String {
    let tail = |text: &str| text[text.ceil_char_boundary(text.len().saturating_sub(4000))..].to_owned();
    format!("--- stdout ---\n{}--- stderr ---\n{}", tail(stdout), tail(stderr))
}

/// A nameless file that collects one stream.
struct Capture(File);

impl Capture {
    fn new() -> Capture {
        let file = tempfile::tempfile().expect("make a file for output");
        fcntl_setfl(&file, OFlags::APPEND).expect("set O_APPEND");
        Capture(file)
    }

    fn writer(&self) -> File {
        self.0.try_clone().expect("duplicate a descriptor")
    }

    fn text(&self) -> String {
        let mut bytes = vec![0; self.0.metadata().expect("measure the output").len() as usize];
        self.0.read_exact_at(&mut bytes, 0).expect("read the output");
        String::from_utf8_lossy(&bytes).into_owned()
    }
}
