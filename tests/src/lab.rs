//! A lab that lasts as long as a test.

use std::ffi::OsStr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fs, io, thread};

use tempfile::TempDir;

use crate::{Launch, Node};

/// All that commands inherit, so that tests do not depend on who runs them. Programs in `/home` are found by name.
const ENVIRONMENT: [(&str, &str); 4] =
    [("PATH", "/usr/sbin:/usr/bin:/sbin:/bin:/home"), ("HOME", "/home"), ("LANG", "C.UTF-8"), ("RUST_BACKTRACE", "1")];
const LOG_TAIL_LINES: usize = 40;

/// `$ROAM_BIN`, or what `make build` leaves.
pub fn roam_binary() -> PathBuf {
    binary("ROAM_BIN", "release/roam", "build")
}

/// `$ROAM_FAULTY_BIN`, or what `make faulty` leaves.
pub fn faulty_binary() -> PathBuf {
    binary("ROAM_FAULTY_BIN", "faulty/release/roam", "faulty")
}

fn binary(variable: &str, in_target: &str, goal: &str) -> PathBuf {
    let built = || Path::new(env!("CARGO_MANIFEST_DIR")).join("../target").join(in_target);
    let path = env::var_os(variable).map_or_else(built, PathBuf::from);
    path.canonicalize().unwrap_or_else(|error| panic!("{}: {error}; run `make {goal}`", path.display()))
}

/// The options of `roam lab up`. Moves are manual unless [`LabBuilder::automatic`] is called.
#[must_use]
pub struct LabBuilder {
    nodes: usize,
    manual: bool,
    options: Vec<String>,
    faulty: bool,
    binary: Option<PathBuf>,
    planted: Option<String>,
}

impl LabBuilder {
    /// For every node: `2`, or `0.25`.
    pub fn cpus(self, cpus: impl ToString) -> Self {
        self.option("--cpus", cpus.to_string())
    }

    pub fn node_cpus(self, node: usize, cpus: impl ToString) -> Self {
        self.option("--cpus", format!("n{node}={}", cpus.to_string()))
    }

    /// For every node: `"512M"`.
    pub fn memory(self, size: &str) -> Self {
        self.option("--memory", size.into())
    }

    pub fn node_memory(self, node: usize, size: &str) -> Self {
        self.option("--memory", format!("n{node}={size}"))
    }

    /// Has one node report fewer CPU features: `"x86-64-v3"`.
    pub fn node_cpu_features(self, node: usize, features: &str) -> Self {
        self.option("--cpu-features", format!("n{node}={features}"))
    }

    /// The CPU features that every job is shown.
    pub fn baseline(self, features: &str) -> Self {
        self.option("--baseline", features.into())
    }

    /// For every link, each way: `"1gbit"`.
    pub fn link(self, rate: &str) -> Self {
        self.option("--link", rate.into())
    }

    /// Added to every round trip: `"1ms"`.
    pub fn delay(self, time: &str) -> Self {
        self.option("--delay", time.into())
    }

    pub fn node_link(self, node: usize, rate: &str) -> Self {
        self.option("--link", format!("n{node}={rate}"))
    }

    /// Lets roam move processes by itself.
    pub fn automatic(mut self) -> Self {
        self.manual = false;
        self
    }

    /// Runs this `roam` in place of the one that was built.
    pub fn binary(self, path: &Path) -> Self {
        Self { binary: Some(path.into()), ..self }
    }

    /// Runs the binary of `make faulty`, whose fault points are files in each node's `/home`.
    pub fn faulty(mut self) -> Self {
        self.faulty = true;
        self
    }

    /// The same, with one of `roam_faults::Bug` planted.
    pub fn planted(self, bug: &str) -> Self {
        Self { planted: Some(bug.into()), ..self.faulty() }
    }

    #[track_caller]
    pub fn up(self) -> Lab {
        let mut lab = Lab::not_up(self.nodes);
        (lab.faulty, lab.binary) = (self.faulty, self.binary);
        let count = self.nodes.to_string();
        let mut words = vec!["up", "--nodes", &count];
        words.extend(self.manual.then_some("--manual"));
        words.extend(self.options.iter().map(String::as_str));
        self.planted.iter().fold(lab.command(&words), |up, bug| up.env("ROAM_PLANTED_BUG", bug)).finish().ok();
        lab
    }

    fn option(mut self, name: &str, value: String) -> Self {
        self.options.extend([name.into(), value]);
        self
    }
}

/// Taken down on drop. If the test failed, the ends of the nodes' logs are printed first.
pub struct Lab {
    folder: TempDir,
    nodes: usize,
    faulty: bool,
    binary: Option<PathBuf>,
    /// Takes the lab down when its input ends, which happens even if the test is killed.
    janitor: Child,
}

impl Lab {
    /// One-core nodes on unshaped links, with manual moves.
    #[track_caller]
    pub fn with_nodes(nodes: usize) -> Lab {
        Lab::builder(nodes).up()
    }

    pub fn builder(nodes: usize) -> LabBuilder {
        LabBuilder { nodes, manual: true, options: Vec::new(), faulty: false, binary: None, planted: None }
    }

    /// Only the folder, for tests of `roam lab up` itself.
    pub fn not_up(nodes: usize) -> Lab {
        let folder = tempfile::Builder::new().prefix("roam-test-").tempdir_in("/var/tmp").expect("make a lab folder");
        let mut janitor = on_machine(folder.path(), "sh");
        janitor.args(["-c", r#"read _; "$ROAM_BIN" lab down && rm -rf "$ROAM_LAB""#]).process_group(0);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        Lab { folder, nodes, faulty: false, binary: None, janitor: janitor.spawn().expect("start sh") }
    }

    /// `$ROAM_LAB`.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn node(&self, index: usize) -> Node<'_> {
        assert!(index < self.nodes, "this lab has no n{index}");
        Node { lab: self, index }
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node<'_>> {
        (0..self.nodes).map(|index| self.node(index))
    }

    /// `roam lab WORDS...`.
    pub fn command(&self, words: &[&str]) -> Launch {
        let built = if self.faulty { faulty_binary } else { roam_binary };
        let mut command = on_machine(self.folder(), self.binary.clone().unwrap_or_else(built));
        command.envs(self.faulty.then_some(("ROAM_FAULT_POINTS", "/home")));
        command.arg("lab").args(words);
        Launch::new(command)
    }

    /// A bash script that runs outside the nodes, with `$ROAM_LAB` and `$ROAM_BIN` set.
    pub fn outside(&self, script: &str) -> Launch {
        let mut command = on_machine(self.folder(), "bash");
        command.args(["-c", script]);
        Launch::new(command)
    }

    #[track_caller]
    pub fn partition(&self, one: &[usize], other: &[usize]) {
        self.command(&["partition", &group(one), &group(other)]).finish().ok();
    }

    /// Drops what `from` sends to `to`, and nothing else.
    #[track_caller]
    pub fn partition_one_way(&self, from: &[usize], to: &[usize]) {
        self.command(&["partition", &group(from), &group(to), "--one-way"]).finish().ok();
    }

    #[track_caller]
    pub fn heal(&self) {
        self.command(&["heal"]).finish().ok();
    }

    fn print_logs(&self) {
        for node in self.nodes() {
            let log = node.log();
            let lines: Vec<&str> = log.lines().collect();
            if !lines.is_empty() {
                let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
                eprintln!("--- the end of {}'s log ---\n{}", node.name(), tail.join("\n"));
            }
        }
    }

    pub(crate) fn read(&self, path: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.folder().join(path)).unwrap_or_default()).into_owned()
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if thread::panicking() {
            self.print_logs();
        }
        self.janitor.stdin = None;
        let complaint = io::read_to_string(self.janitor.stderr.take().expect("a pipe")).unwrap_or_default();
        let succeeded = self.janitor.wait().is_ok_and(|status| status.success());
        assert!(succeeded || thread::panicking(), "`roam lab down` failed: {complaint}");
    }
}

fn on_machine(folder: &Path, program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    command
        .env_clear()
        .envs(ENVIRONMENT)
        .envs(env::vars_os().filter(|(name, _)| name == "ROAM_LOG" || name == "ROAM_PLANTED_BUG"));
    command.env("ROAM_LAB", folder).env("ROAM_BIN", roam_binary());
    command
}

fn group(nodes: &[usize]) -> String {
    nodes.iter().map(|index| format!("n{index}")).collect::<Vec<_>>().join(",")
}
