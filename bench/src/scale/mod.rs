//! Hundreds of real daemons on fractions of a core. Where work runs is read from each node's `/proc`, not from roam.

mod herd;
mod needle;
mod rest;
mod split;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
pub use herd::{News, herd};
pub use needle::{one_busy, one_idle};
pub use rest::rest;
use roam_tests::{Job, Lab, LabBuilder, Launch, Node, PATIENCE, Value, millis, seconds, wait_until};
pub use split::split;

use crate::{Size, machine};

const PROMISE_SECONDS: f64 = 30.0;
/// A wait is measured to its end even if it breaks the promise, but not for ever.
const GIVE_UP: Duration = seconds(120);
/// Until the work of starting jobs no longer shows in a node's load.
const SETTLING: Duration = seconds(5);
/// The cores of a home that feeds the whole cluster.
const HOME_CORES: usize = 4;

/// A lab, and a window on each of its nodes.
struct Cluster {
    lab: Lab,
    /// Each node's own `/proc`.
    procs: Vec<PathBuf>,
    /// How long `roam lab up` took, which ends when every node lists every other.
    start_seconds: f64,
}

/// As many nodes as were asked for, or else as many of `wanted` as this machine can carry.
pub fn nodes(size: &Size, wanted: usize) -> usize {
    size.nodes.unwrap_or(wanted.min(32 * machine::cores()))
}

/// The part of a core that each node's programs get. Together they take a quarter of the machine.
fn share(nodes: usize) -> f64 {
    (machine::cores() as f64 * 250.0 / nodes as f64).round().clamp(5.0, 250.0) / 1000.0
}

fn plan(nodes: usize) -> LabBuilder {
    Lab::builder(nodes).cpus(share(nodes)).automatic()
}

/// With n0 as a home that has whole cores. Also returns how many processes fill the cluster.
fn plan_with_home(nodes: usize) -> (LabBuilder, usize) {
    let cores = HOME_CORES.min(machine::cores());
    (plan(nodes).node_cpus(0, cores), nodes - 1 + cores)
}

impl Cluster {
    fn up(plan: LabBuilder) -> Cluster {
        let began = Instant::now();
        let lab = plan.up();
        let start_seconds = began.elapsed().as_secs_f64();
        machine::install_workloads(lab.node(0));
        let spin = lab.node(0).home().join("spin");
        lab.nodes().skip(1).for_each(|node| fs::hard_link(&spin, node.home().join("spin")).expect("install spin"));
        let rows: Value = lab.command(&["status", "--json"]).finish().ok().parse().expect("the lab's status");
        let window = |row: &Value| {
            let pids = row["pids"].as_array().into_iter().flatten();
            let mut procs = pids.map(|pid| (pid, fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default()));
            let (daemon, _) = procs.find(|(_, line)| line == b"roam\0daemon\0").expect("a daemon");
            PathBuf::from(format!("/proc/{daemon}/root/proc"))
        };
        Cluster { procs: rows.as_array().into_iter().flatten().map(window).collect(), lab, start_seconds }
    }

    fn all(&self) -> Range<usize> {
        0..self.procs.len()
    }

    /// Does something on many nodes, several at a time.
    fn on_each<T: Send>(&self, nodes: Range<usize>, work: impl Fn(Node) -> T + Sync) -> Vec<T> {
        let nodes: Vec<usize> = nodes.collect();
        thread::scope(|scope| {
            let share = |part: &[usize]| part.iter().map(|&node| work(self.lab.node(node))).collect::<Vec<T>>();
            let parts = nodes.chunks(nodes.len().div_ceil(16).max(1));
            let threads: Vec<_> = parts.map(|part| scope.spawn(move || share(part))).collect();
            threads.into_iter().flat_map(|thread| thread.join().expect("a command failed")).collect()
        })
    }

    /// How many of the workload's processes are computing on a node, and have been seen to gain CPU time there.
    fn computing(&self, node: usize) -> usize {
        let is_computing = |stat: &str| {
            let names = ["(spin) R ", "(memfd:roam-gues) R "];
            let Some((_, fields)) = names.iter().find_map(|name| stat.split_once(name)) else { return false };
            fields.split(' ').nth(10).is_some_and(|user_ticks| user_ticks != "0")
        };
        processes(&self.procs[node]).filter(|process| is_computing(&read(process, "stat"))).count()
    }

    /// The seconds from `since` until each of `nodes` has work, in rising order.
    fn waits(&self, nodes: impl IntoIterator<Item = usize>, since: Instant) -> Vec<f64> {
        let (mut idle, mut waits): (Vec<usize>, _) = (nodes.into_iter().collect(), Vec::new());
        while !idle.is_empty() && since.elapsed() < GIVE_UP {
            for _ in idle.extract_if(.., |node| self.computing(*node) > 0) {
                waits.push(since.elapsed().as_secs_f64());
            }
            sleep(millis(50));
        }
        waits.extend(idle.iter().map(|_| f64::INFINITY));
        waits
    }

    /// Ends the jobs that are running at home on these nodes, all at the same moment.
    fn end_jobs(&self, nodes: impl IntoIterator<Item = usize>) -> Instant {
        let processes = nodes.into_iter().flat_map(|node| self.lab.node(node).processes());
        let pids: Vec<i32> = processes.filter(|process| process.name == "spin").map(|it| it.machine_pid).collect();
        let mut kill = Command::new("sh");
        kill.args(["-c", r#"kill -KILL "$@""#, "kill"]).args(pids.iter().map(i32::to_string));
        let began = Instant::now();
        Launch::new(kill).finish().ok();
        wait_until("the jobs' end", PATIENCE, || pids.iter().all(|pid| !Path::new(&format!("/proc/{pid}")).exists()));
        began
    }

    /// Gives each node a job of so many processes. All are drained meanwhile, so that each job stays at its home.
    fn fill(&self, processes: impl Fn(usize) -> usize) {
        self.fill_with_callers(0, processes);
    }

    fn fill_with_callers(&self, calls: usize, processes: impl Fn(usize) -> usize) {
        self.on_each(self.all(), |node| self.roam(node, &["drain"]));
        let starting: Vec<Job> =
            self.all().map(|node| launch(self.lab.node(node), processes(node), calls).spawn()).collect();
        starting.iter().for_each(|shell| drop(shell.wait().ok()));
        wait_until("every job to start", PATIENCE, || self.all().all(|node| self.computing(node) > 0));
        sleep(SETTLING);
        self.on_each(self.all(), |node| self.roam(node, &["undrain"]));
    }

    /// Runs `roam` beside a node's daemon. On a hundredth of a core it would take seconds.
    fn roam(&self, node: Node, words: &[&str]) -> String {
        self.lab.command(&[&["exec", "--system", &node.name(), "--", "roam"], words].concat()).finish().ok()
    }

    /// What `roam WORD --json` lists on a node.
    fn list(&self, node: Node, word: &str) -> Vec<Value> {
        let text = self.roam(node, &[word, "--json"]);
        let rows = text.lines().map(|line| line.parse::<Value>().expect("JSON"));
        rows.flat_map(|rows| rows.as_array().cloned().unwrap_or(vec![rows])).collect()
    }

    /// The moves that the homes among `nodes` have made. Fails if they have lost a process.
    fn moves(&self, nodes: Range<usize>) -> Result<u64> {
        let jobs: Vec<Value> = self.on_each(nodes, |node| self.list(node, "jobs")).into_iter().flatten().collect();
        let sum = |field: &str| jobs.iter().filter_map(|job| job[field].as_u64()).sum::<u64>();
        ensure!(sum("lost") == 0, "{} processes were lost", sum("lost"));
        Ok(sum("moves"))
    }
}

/// Starts a job of endless processes that make so many calls in a CPU second. It ends with the lab.
fn launch(home: Node, processes: usize, calls: usize) -> Launch {
    home.command(&["setsid", "--fork", "roam", "run", "./spin", &processes.to_string(), &calls.to_string()])
}

fn start_job(home: Node, processes: usize) {
    launch(home, processes, 0).finish().ok();
}

/// The folders of a node's processes.
fn processes(proc: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(proc).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().as_encoded_bytes().iter().all(u8::is_ascii_digit)).map(|it| it.path())
}

fn read(folder: &Path, name: &str) -> String {
    fs::read_to_string(folder.join(name)).unwrap_or_default()
}

/// Prints the distribution of waits that are in rising order, and fails if the longest is over `limit`.
fn judge(what: &str, waits: &[f64], limit: f64) -> Result<()> {
    let at = |part: f64| waits[((waits.len() - 1) as f64 * part).round() as usize];
    let [least, tenth, median, most, nearly_all, longest] = [0.0, 0.1, 0.5, 0.9, 0.99, 1.0].map(at);
    println!(
        "  {what} ({}): least {least:.1} s, 10% {tenth:.1}, median {median:.1}, 90% {most:.1}, 99% {nearly_all:.1}, \
         longest {longest:.1} s (limit {limit})",
        waits.len()
    );
    ensure!(longest <= limit, "{what}: {longest:.1} s is over the limit of {limit} s");
    Ok(())
}
