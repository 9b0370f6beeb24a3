//! One node of a lab: running things on it, looking at it from outside, and its faults.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::{Job, Lab, Launch, Outcome};

#[derive(Clone, Copy)]
pub struct Node<'lab> {
    pub(crate) lab: &'lab Lab,
    pub(crate) index: usize,
}

/// A process in a node's cgroup.
#[derive(Clone, Debug)]
pub struct Process {
    /// Its PID on the node.
    pub pid: i32,
    /// Its PID on the machine, for `/proc` as the test sees it.
    pub machine_pid: i32,
    pub name: String,
    pub command_line: String,
    pub resident_bytes: u64,
}

impl Process {
    pub(crate) fn read(machine_pid: i32) -> Option<Process> {
        let status = fs::read_to_string(format!("/proc/{machine_pid}/status")).ok()?;
        let field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        let number = |name: &str, position: usize| field(name)?.split_whitespace().nth(position)?.parse::<u64>().ok();
        let words = fs::read(format!("/proc/{machine_pid}/cmdline")).ok()?;
        // A daemon maps its program a second time, to lock it.
        let program_kib = if words.ends_with(b"daemon\0") { number("VmLck:", 0).unwrap_or(0) } else { 0 };
        Some(Process {
            pid: number("NSpid:", 1)? as i32,
            machine_pid,
            name: field("Name:")?.into(),
            command_line: String::from_utf8_lossy(&words).replace('\0', " ").trim_end().into(),
            resident_bytes: number("VmRSS:", 0).unwrap_or(0).saturating_sub(program_kib) * 1024,
        })
    }
}

impl Node<'_> {
    pub fn name(&self) -> String {
        format!("n{}", self.index)
    }

    /// The node's `/home` as the test sees it.
    pub fn home(&self) -> PathBuf {
        self.lab.folder().join(self.name()).join("home")
    }

    /// Copies a file of the machine into `/home`, which is on the PATH.
    #[track_caller]
    pub fn install(&self, file: &Path) {
        let copy = self.home().join(file.file_name().expect("a file's path"));
        // `cp`, because a descriptor that this process holds for writing can leak into another thread's child and
        // make the program "busy".
        let mut cp = std::process::Command::new("cp");
        cp.arg(file).arg(copy);
        Launch::new(cp).finish().ok();
    }

    /// A file in `/home`; empty while it does not exist.
    pub fn read(&self, file: &str) -> String {
        self.lab.read(&format!("{}/home/{file}", self.name()))
    }

    #[track_caller]
    pub fn write(&self, file: &str, content: impl AsRef<[u8]>) {
        fs::write(self.home().join(file), content).expect("write to /home");
    }

    /// What the daemon, its keepers and its runners have logged.
    pub fn log(&self) -> String {
        self.lab.read(&format!("{}/log", self.name()))
    }

    /// A command to adjust and then start.
    pub fn command(&self, words: &[&str]) -> Launch {
        self.lab.command(&[&["exec", &self.name(), "--"], words].concat())
    }

    pub fn command_as(&self, uid: u32, words: &[&str]) -> Launch {
        self.lab.command(&[&["exec", &self.name(), "--user", &uid.to_string(), "--"], words].concat())
    }

    /// Runs a command to its end.
    #[track_caller]
    pub fn exec(&self, words: &[&str]) -> Outcome {
        self.command(words).finish()
    }

    /// Runs a bash script to its end.
    #[track_caller]
    pub fn shell(&self, script: &str) -> Outcome {
        self.exec(&["bash", "-c", script])
    }

    /// Starts a bash script in the background.
    #[track_caller]
    pub fn spawn(&self, script: &str) -> Job {
        self.command(&["bash", "-c", script]).spawn()
    }

    /// Starts `roam run OPTIONS -- COMMAND` in the background. Bash splits both into words.
    #[track_caller]
    pub fn run(&self, options: &str, command: &str) -> Job {
        self.spawn(&format!("exec roam run {options} -- {command}"))
    }

    #[track_caller]
    pub fn run_on(&self, host: usize, command: &str) -> Job {
        self.run(&format!("--on n{host}"), command)
    }

    /// `roam WORDS... --json`, which must succeed.
    #[track_caller]
    pub fn json(&self, words: &[&str]) -> Value {
        parse(&self.exec(&[&["roam"], words, &["--json"]].concat()).ok())
    }

    #[track_caller]
    pub fn ps(&self) -> Vec<Value> {
        self.listing("ps")
    }

    #[track_caller]
    pub fn jobs(&self) -> Vec<Value> {
        self.listing("jobs")
    }

    /// `roam nodes`: the cluster as this node sees it.
    #[track_caller]
    pub fn nodes(&self) -> Vec<Value> {
        self.listing("nodes")
    }

    #[track_caller]
    pub fn events(&self) -> Vec<Value> {
        self.exec(&["roam", "events", "--json"]).ok().lines().map(parse).collect()
    }

    /// The node on which `roam ps` shows a process of this home.
    #[track_caller]
    pub fn place_of(&self, pid: i32) -> Option<String> {
        self.ps().iter().find(|row| row["pid"] == pid).and_then(|row| row["node"].as_str()).map(String::from)
    }

    /// This node's row of `roam lab status`.
    #[track_caller]
    pub fn status(&self) -> Value {
        parse(&self.lab.command(&["status", "--json", &self.name()]).finish().ok())[0].take()
    }

    #[track_caller]
    pub fn address(&self) -> String {
        self.status()["address"].as_str().expect("an address").into()
    }

    /// The CPU time of all that has run on the node, as its cgroup counts it.
    #[track_caller]
    pub fn cpu_seconds(&self) -> f64 {
        self.status()["cpu_seconds"].as_f64().expect("CPU seconds")
    }

    /// Every process in the node's cgroup, bodies included. Works on a paused node too.
    #[track_caller]
    pub fn processes(&self) -> Vec<Process> {
        let pids: Vec<i32> = serde_json::from_value(self.status()["pids"].take()).expect("PIDs");
        pids.into_iter().filter_map(Process::read).collect()
    }

    #[track_caller]
    pub fn daemon(&self) -> Process {
        self.processes().into_iter().find(|process| process.command_line == "roam daemon").expect("a daemon")
    }

    #[track_caller]
    pub fn crash(&self) {
        self.fault(&["crash"]);
    }

    #[track_caller]
    pub fn restart(&self) {
        self.fault(&["restart"]);
    }

    #[track_caller]
    pub fn restart_wiped(&self) {
        self.fault(&["restart", "--wipe"]);
    }

    #[track_caller]
    pub fn pause(&self) {
        self.fault(&["pause"]);
    }

    #[track_caller]
    pub fn resume(&self) {
        self.fault(&["resume"]);
    }

    #[track_caller]
    fn fault(&self, words: &[&str]) {
        self.lab.command(&[words, &[&self.name()]].concat()).finish().ok();
    }

    #[track_caller]
    fn listing(&self, name: &str) -> Vec<Value> {
        serde_json::from_value(self.json(&[name])).expect("a JSON array")
    }
}

#[track_caller]
fn parse(text: &str) -> Value {
    serde_json::from_str(text).unwrap_or_else(|error| panic!("not JSON ({error}): {text}"))
}
