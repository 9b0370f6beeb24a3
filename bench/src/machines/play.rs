//! One machine's part in a run under roam: its daemon, its researcher's job or its owner, and its samples.

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;
use roam_tests::{Value, millis};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tempfile::TempDir;

use super::overload::Overload;
use super::{Line, PERIOD, Trial};
use crate::breakdown::{Demand, Sampler, Tally, sample_during};
use crate::shift::{FIRST_USER, Follower, Played, Shift, bash, folder_with_workloads};
use crate::timed;

/// How many other machines each daemon is told of.
const PEERS: usize = 3;
const OWNER: u32 = FIRST_USER - 1;

#[derive(Args)]
pub struct Machine {
    /// Of all machines, in the order of their numbers: their names in the network and in their certificates
    #[arg(long, value_delimiter = ',', required = true)]
    names: Vec<String>,
    /// The folder that `enrol` made
    #[arg(long)]
    identities: PathBuf,
    /// The binary to measure
    #[arg(long)]
    roam: PathBuf,
    /// The Unix time at which the first job starts. Leave the daemons time to find each other
    #[arg(long)]
    at: f64,
    /// Owners come back to the last fifth of the machines, and use all their cores
    #[arg(long)]
    morning: bool,
    /// Run this home's job with `--recover`
    #[arg(long)]
    recover: bool,
    /// Jobs that have not ended so many seconds after `--at` are killed [default: 60, and 40 mean process lengths]
    #[arg(long)]
    limit: Option<f64>,
    /// The daemons' port. A home listens on the next one for as long as its job runs
    #[arg(long, default_value_t = 7626)]
    port: u16,
    /// More options for `roam daemon`
    #[arg(last = true)]
    daemon_options: Vec<String>,
}

impl Machine {
    pub fn play(&self, trial: &Trial) -> Result<()> {
        ensure!(self.names.len() == trial.machines, "there are {} names", self.names.len());
        let lead = self.at - SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        let dusk = Instant::now() + Duration::try_from_secs_f64(lead).ok().context("the start time has passed")?;
        let deadline = dusk + Duration::from_secs_f64(self.limit.unwrap_or(60.0 + 40.0 * trial.seconds));
        timed::end_on_interrupt()?;

        let (shifts, folder) = (trial.shifts(), folder_with_workloads()?);
        shifts.get(trial.index).into_iter().try_for_each(|shift| shift.prepare(folder.path()))?;
        let job = shifts.get(trial.index).map(|shift| EndSignal::new(self.port + 1).map(|signal| (shift, signal)));
        let (job, daemon) = (job.transpose()?, self.start_daemon(trial.index)?);
        let morning = Some(trial.night().morning()).filter(|_| self.morning && trial.owned().contains(&trial.index));
        let start_owner = |morning: f64| {
            let wait = dusk.saturating_duration_since(Instant::now()).as_secs_f64() + morning;
            let mut busy = bash(folder.path(), &format!("sleep {wait}; exec ./spin {}", trial.slots));
            Group::spawn(busy.uid(OWNER).gid(OWNER))
        };
        let _owner = morning.map(start_owner).transpose()?;
        sleep_until(dusk)?;
        ensure!(daemon.socket().exists(), "the daemon did not start");

        let demand = job.as_ref().map(|(shift, _)| Demand { plan: shift.plan, folder: folder.path().into() });
        let (played, mut samples) = sample_during(vec![Sampler::of_this_machine(demand)], dusk, PERIOD, || {
            let home = Home { daemon: &daemon, folder: folder.path(), trial, recover: self.recover, dusk, deadline };
            let played = job.map(|(shift, signal)| home.run(shift, signal)).transpose();
            self.await_homes(shifts.len(), deadline).and(played)
        });
        if let Some(played) = played? {
            let processes = shifts[trial.index].plan.workers(trial.all_slots());
            let tally = Tally::new(processes, &daemon.list("jobs")?, &daemon.list("events")?);
            Line::Played(trial.index, played, tally).print()?;
        }
        Line::Sampled { machine: trial.index, morning, samples: samples.remove(0) }.print()
    }

    fn start_daemon(&self, index: usize) -> Result<Daemon> {
        let folder = tempfile::Builder::new().prefix("roam-node-").tempdir_in("/var/tmp")?;
        fs::set_permissions(folder.path(), Permissions::from_mode(0o755))?;
        // A copy, which every user can run and whose processes are named roam.
        let (path, name) = (folder.path(), &self.names[index]);
        fs::copy(&self.roam, path.join("roam")).with_context(|| format!("copy {}", self.roam.display()))?;
        fs::set_permissions(path.join("roam"), Permissions::from_mode(0o755))?;
        let peers = self.names.iter().filter(|other| *other != name).take(PEERS);
        let peers: Vec<String> = peers.map(|peer| format!("{peer}:{}", self.port)).collect();

        let mut command = Command::new(path.join("roam"));
        command.args(["daemon", "--config", "/dev/null", "--metrics", "off", "--name", name]);
        command.args(["--port", &self.port.to_string(), "--peers", &peers.join(",")]);
        command.arg("--identity").arg(self.identities.join(name)).arg("--socket").arg(path.join("socket"));
        command.arg("--state").arg(path.join("state")).arg("--cache").arg(path.join("cache"));
        Ok(Daemon { process: Group::spawn(command.args(&self.daemon_options))?, folder })
    }

    /// Returns once every job has ended, which its home shows by closing or refusing a connection.
    fn await_homes(&self, homes: usize, deadline: Instant) -> Result<()> {
        for home in &self.names[..homes] {
            // A connection that a crowded home has only half made is noticed by a write, and never by a read.
            let Ok(mut stream) = TcpStream::connect((home.as_str(), self.port + 1)) else { continue };
            stream.set_read_timeout(Some(Duration::from_secs(1)))?;
            let _ = stream.write_all(&[0]);
            while stream.read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                timed::check_interrupt()?;
                if Instant::now() > deadline {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// Keeps the other machines' connections open until it is dropped.
struct EndSignal {
    listener: TcpListener,
    waiting: Vec<TcpStream>,
}

impl EndSignal {
    fn new(port: u16) -> Result<EndSignal> {
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).with_context(|| format!("listen on {port}"))?;
        listener.set_nonblocking(true)?;
        Ok(EndSignal { listener, waiting: Vec::new() })
    }

    fn accept(&mut self) {
        self.waiting.extend(self.listener.incoming().map_while(Result::ok));
    }
}

struct Home<'a> {
    daemon: &'a Daemon,
    folder: &'a Path,
    trial: &'a Trial,
    recover: bool,
    dusk: Instant,
    deadline: Instant,
}

impl Home<'_> {
    fn run(&self, shift: &Shift, mut signal: EndSignal) -> Result<Played> {
        let now = || self.dusk.elapsed().as_secs_f64();
        let up = self.daemon.list("nodes")?.iter().filter(|node| node["state"] != "down").count();
        if up < self.trial.machines {
            eprintln!("warning: at the start, this home knew only {up} of {} machines", self.trial.machines);
        }
        while now() < shift.start {
            timed::check_interrupt()?;
            signal.accept();
            sleep(Duration::from_secs_f64((shift.start - now()).clamp(0.0, 0.1)));
        }
        let flag = if self.recover { " --recover" } else { "" };
        let launcher = format!("exec {} run{flag}", self.daemon.binary().display());
        let mut command = bash(self.folder, &shift.command(&launcher, shift.plan.at_once(self.trial.all_slots())));
        let (start, user) = (now(), FIRST_USER + self.trial.index as u32);
        let mut job = Group::spawn(command.env("ROAM_SOCKET", self.daemon.socket()).uid(user).gid(user))?;
        let (mut follower, mut overload) =
            (Follower::new(self.folder), shift.is_paced.then(Overload::new).transpose()?);
        loop {
            timed::check_interrupt()?;
            signal.accept();
            let (status, end) = (job.0.try_wait()?, now());
            let lines = follower.look(end);
            overload.iter_mut().try_for_each(|overload| overload.note(lines, self.folder, end))?;
            if status.is_some() || Instant::now() > self.deadline {
                eprintln!(
                    "{}: {} after {:.1} s",
                    shift.plan.workload,
                    status.map_or("killed".into(), |it| it.to_string()),
                    end - start
                );
                return Ok(follower.finish(start, end, status.is_some_and(|status| status.success())));
            }
            sleep(millis(50));
        }
    }
}

/// With its binary, socket, cache and state in a folder that goes with it.
struct Daemon {
    process: Group,
    folder: TempDir,
}

impl Daemon {
    fn binary(&self) -> PathBuf {
        self.folder.path().join("roam")
    }

    fn socket(&self) -> PathBuf {
        self.folder.path().join("socket")
    }

    /// The rows of `roam WORD --json`.
    fn list(&self, word: &str) -> Result<Vec<Value>> {
        let output = Command::new(self.binary()).args([word, "--json"]).env("ROAM_SOCKET", self.socket()).output()?;
        ensure!(output.status.success(), "`roam {word}` failed: {}", String::from_utf8_lossy(&output.stderr));
        let values =
            serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<Vec<Value>, _>>()?;
        Ok(values.into_iter().flat_map(|rows| rows.as_array().cloned().unwrap_or_else(|| vec![rows])).collect())
    }
}

impl Drop for Daemon {
    /// Keepers and runners outlive a daemon, and would still be there in the next run. They are known by its own copy of the binary.
    fn drop(&mut self) {
        self.process.kill();
        let is_ours =
            |entry: &fs::DirEntry| fs::read_link(entry.path().join("exe")).is_ok_and(|exe| exe == self.binary());
        let ours = fs::read_dir("/proc").into_iter().flatten().flatten().filter(is_ours);
        for pid in ours.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)) {
            let _ = kill_process(pid, Signal::KILL);
        }
    }
}

/// A process group, which is killed on drop. What it prints goes to standard error.
struct Group(Child);

impl Group {
    fn spawn(command: &mut Command) -> Result<Group> {
        Ok(Group(command.process_group(0).stdin(Stdio::null()).stdout(io::stderr()).spawn()?))
    }

    fn kill(&mut self) {
        // Once the leader has been waited for, its number may be another's.
        if matches!(self.0.try_wait(), Ok(None)) {
            let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
            let _ = self.0.wait();
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.kill();
    }
}

fn sleep_until(time: Instant) -> Result<()> {
    while let Some(left) = time.checked_duration_since(Instant::now()) {
        timed::check_interrupt()?;
        sleep(left.min(millis(100)));
    }
    Ok(())
}
