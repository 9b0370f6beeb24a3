//! Carrying out a plan in a lab, and leaving the record of it in a folder.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle, sleep};
use std::time::Duration;

use fastrand::Rng;
use roam_tests::{Job, Lab, PATIENCE, millis, wait_until};

use crate::plan::{JobPlan, Options, Planned, REST_SECONDS, Scenario};
use crate::record::{Blow, Boot, Fault, Lane, Node, Run, Time};
use crate::watch::{USER, Watcher, now};

const CLIENTS: [(&str, &[u8]); 3] = [
    ("witness", include_bytes!(concat!(env!("OUT_DIR"), "/witness"))),
    ("overseer", include_bytes!(concat!(env!("OUT_DIR"), "/overseer"))),
    ("hog", include_bytes!(concat!(env!("OUT_DIR"), "/hog"))),
];
const SATURATED_LINK: &str = "100mbit";

pub fn install_clients(folder: &Path) -> std::io::Result<()> {
    CLIENTS.iter().try_for_each(|(name, program)| {
        fs::write(folder.join(name), program)?;
        fs::set_permissions(folder.join(name), fs::Permissions::from_mode(0o755))
    })
}

/// What the checker has going on a node that is switched on.
struct Presence {
    watcher: Arc<Watcher>,
    enough: Arc<AtomicBool>,
    watching: JoinHandle<()>,
    overseers: Vec<Job>,
}

impl Presence {
    fn end(self) {
        self.enough.store(true, SeqCst);
        self.watching.join().expect("the watcher");
    }
}

struct Conductor<'a> {
    options: &'a Options,
    folder: &'a Path,
    lab: Lab,
    run: Mutex<Run>,
    /// A fault holds its node's lock while it lasts. The last one is the switch's.
    places: Vec<Mutex<Option<Presence>>>,
}

/// Trouble with the lab itself is a panic, as in the harness.
pub fn conduct(options: &Options, folder: &Path) {
    let nodes = usize::from(options.nodes);
    let mut lab = match options.scenario {
        Scenario::Saturation | Scenario::Crowding => Lab::builder(nodes).link(SATURATED_LINK),
        _ => Lab::builder(nodes).cpus(options.cpus),
    };
    if options.is_automatic() {
        lab = lab.automatic();
    }
    lab = options.link.iter().fold(lab, |lab, rate| lab.link(rate));
    lab = options.delay.iter().fold(lab, |lab, time| lab.delay(time));
    if let Some(size) = &options.host_memory {
        lab = (usize::from(options.homes)..nodes).fold(lab, |lab, host| lab.node_memory(host, size));
    }
    let run = Mutex::new(Run { automatic: options.is_automatic(), slots: options.slots(), ..Run::default() });
    let places = (0..=nodes).map(|_| Mutex::default()).collect();
    let conductor = Conductor { options, folder, lab: lab.up(), run, places };
    for node in conductor.lab.nodes() {
        install_clients(&node.home()).expect("install the clients");
    }
    conductor.run().began = now();
    for node in 0..nodes {
        *conductor.place(node) = Some(conductor.arrive(node));
    }
    match options.scenario {
        Scenario::Saturation | Scenario::Crowding => conductor.saturate(),
        _ => conductor.play(),
    }
    conductor.finish();
}

impl Conductor<'_> {
    fn run(&self) -> MutexGuard<'_, Run> {
        self.run.lock().expect("no thread has panicked")
    }

    fn place(&self, index: usize) -> MutexGuard<'_, Option<Presence>> {
        self.places[index].lock().expect("no thread has panicked")
    }

    /// Starts watching a node that has just booted, and starts its jobs.
    fn arrive(&self, node: Node) -> Presence {
        let home = Boot { node, number: self.run().boots.iter().filter(|boot| boot.node == node).count() };
        self.run().boots.push(home);
        let processes = self.lab.node(node).processes();
        let init = processes.iter().find(|process| process.pid == 1).expect("the node's first process");
        let root = format!("/proc/{}/root", init.machine_pid);
        let watcher = Arc::new(Watcher::new(root.as_ref(), &self.lab.node(node).home(), 0.0));
        let enough = Arc::new(AtomicBool::new(false));
        let mut output = File::create(self.folder.join(home.file_name())).expect("make a file for scans");
        let watching = thread::spawn({
            let (watcher, enough) = (watcher.clone(), enough.clone());
            move || watcher.watch(&mut output, || enough.load(SeqCst)).expect("write scans")
        });
        let jobs = self.options.jobs().into_iter().enumerate().filter(|(_, job)| job.home == node);
        let overseers = jobs.map(|(number, job)| self.oversee(home, number, &job)).collect();
        Presence { watcher, enough, watching, overseers }
    }

    fn oversee(&self, home: Boot, number: usize, job: &JobPlan) -> Job {
        let name = format!("n{}-{}-lane{number}", home.node, home.number);
        let seed = crate::entry::seal(&[self.options.seed, home.number as u64, number as u64]);
        let JobPlan { workers, pages, megabytes, signal_ms, kind, .. } = job;
        let witness = format!("witness TOKEN {workers} {pages} {megabytes} {kind}");
        let line = format!("overseer {name} {seed} {signal_ms} roam run {} -- {witness}", job.options.join(" "));
        let node = self.lab.node(home.node);
        let overseer = node.command_as(USER, &line.split_whitespace().collect::<Vec<_>>()).spawn();
        wait_until("an overseer's first entry", PATIENCE, || !node.read(&format!("{name}.log")).is_empty());
        self.run().lanes.push(Lane { name, home, pinned: !job.options.is_empty() });
        overseer
    }

    fn play(&self) {
        let start = now();
        let faults = self.options.faults();
        // A few seconds more, to see the cluster at work after the last fault.
        let end = start + faults.iter().map(|fault| fault.at + fault.lasts + 3.0).fold(self.options.seconds, f64::max);
        thread::scope(|scope| {
            if ![Scenario::Balance, Scenario::Night, Scenario::Churn].contains(&self.options.scenario) {
                for home in 0..usize::from(self.options.homes) {
                    scope.spawn(move || self.keep_moving(home, end));
                }
            }
            for planned in &faults {
                sleep_until(start + planned.at);
                scope.spawn(move || self.strike(planned));
            }
            sleep_until(end);
        });
    }

    /// Plays, with a hog on every node.
    fn saturate(&self) {
        let nodes: Vec<_> = self.lab.nodes().collect();
        let mode = if self.options.scenario == Scenario::Saturation { "spin" } else { "rest" };
        let hog =
            |index: usize| nodes[index].command(&["hog", &nodes[(index + 1) % nodes.len()].address(), mode]).spawn();
        let (start, hogs) = (now(), (0..nodes.len()).map(hog).collect::<Vec<_>>());
        self.play();
        for (node, hog) in nodes.iter().zip(hogs) {
            let bytes: f64 = hog.stdout().lines().last().and_then(|line| line.parse().ok()).expect("the hog's count");
            let (cores, rate) = (node.cpu_seconds() / (now() - start), bytes * 8e-6 / (now() - start));
            println!("{}: {cores:.2} cores busy; its hog got {rate:.0} Mbit/s of {SATURATED_LINK}", node.name());
        }
    }

    /// `roam ps` only suggests whom to move. Refusals are allowed.
    fn keep_moving(&self, home: Node, end: Time) {
        let mut rng = Rng::with_seed(self.options.seed ^ home as u64);
        let start = |words: &[&str]| self.lab.node(home).command_as(USER, words).spawn();
        let mut moves: Vec<Job> = Vec::new();
        while now() < end {
            sleep(millis(500));
            let listing = start(&["roam", "ps", "--json"]);
            if !happens_by(end, || !listing.is_running()) {
                break;
            }
            let rows: Vec<serde_json::Value> = serde_json::from_str(&listing.stdout()).unwrap_or_default();
            // A job's first process has the lowest PID, as a rule.
            let is_child = |row: &&serde_json::Value| {
                rows.iter().any(|other| other["job"] == row["job"] && other["pid"].as_u64() < row["pid"].as_u64())
            };
            let mut children: Vec<_> = rows.iter().filter(is_child).collect();
            rng.shuffle(&mut children);
            children.sort_by_key(|row| row["node"] != format!("n{home}"));
            moves.retain(Job::is_running);
            for child in children.iter().take(self.options.workers.div_ceil(3).saturating_sub(moves.len())) {
                let to = format!("n{}", rng.u16(..self.options.nodes));
                moves.push(start(&["roam", "move", &child["pid"].to_string(), &to]));
            }
        }
    }

    /// Turns a fault on a node of the same kind, home or host, whose link shows that it is in the middle of a move. One
    /// time in three it then waits for the traffic to end, since the commit comes next.
    fn aim(&self, fault: &Fault, rng: &mut Rng) -> Option<Fault> {
        const SAMPLE_MS: u64 = 20;
        // 200 Mbit/s, which no client's calls reach.
        const BULK_BYTES: u64 = 25_000 * SAMPLE_MS;
        let (nodes, homes) = (usize::from(self.options.nodes), usize::from(self.options.homes));
        let (planned, candidates) = match fault {
            Fault::Partition { from, to, .. } => (if from.len() < to.len() { from[0] } else { to[0] }, 0..nodes),
            _ => fault.node().map(|node| (node, if node < homes { 0..homes } else { homes..nodes }))?,
        };
        // A node that has a fault already is locked.
        let watcher = |node: Node| Some((node, self.places[node].try_lock().ok()?.as_ref()?.watcher.clone()));
        let in_bulk = |watchers: Vec<(Node, Arc<Watcher>)>| -> Vec<Node> {
            let before: Vec<_> = watchers.iter().map(|(_, watcher)| watcher.traffic()).collect();
            sleep(millis(SAMPLE_MS));
            let grown = watchers.iter().zip(before).map(|((node, it), old)| Some((*node, it.traffic()? - old?)));
            grown.flatten().filter(|(_, bytes)| *bytes > BULK_BYTES).map(|(node, _)| node).collect()
        };
        let deadline = now() + 3.0;
        let node = loop {
            match rng.choice(in_bulk(candidates.clone().filter_map(watcher).collect())) {
                Some(node) => break node,
                None if now() > deadline => return None,
                None => {}
            }
        };
        if rng.usize(..3) == 0 {
            while now() < deadline && !in_bulk(watcher(node).into_iter().collect()).is_empty() {}
        }
        watcher(node).map(|_| fault.swapped(planned, node))
    }

    fn strike(&self, Planned { fault, lasts, at }: &Planned) {
        // The other half are left to chance: aiming them all would let few moves end.
        let mut rng = Rng::with_seed(!at.to_bits());
        let aimed = (self.options.large && rng.bool()).then(|| self.aim(fault, &mut rng)).flatten();
        let (fault, called) = (aimed.as_ref().unwrap_or(fault), now());
        let mut place = self.place(fault.node().unwrap_or(self.places.len() - 1));
        let in_mid_move = aimed.is_some() && now() < called + 0.05;
        let node = self.lab.node(fault.node().unwrap_or(0));
        let disks = |verb| node.exec(&["sh", "-c", include_str!("disks.sh"), "disks.sh", verb]).ok();
        let (begun, mut victim) = (now(), None);
        match fault {
            Fault::Crash { .. } => node.crash(),
            Fault::Pause(_) => node.pause(),
            Fault::Partition { from, to, one_way: true } => self.lab.partition_one_way(from, to),
            Fault::Partition { from, to, one_way: false } => self.lab.partition(from, to),
            Fault::FillDisks(_) => drop(disks("fill")),
            Fault::Drain(_) => drop(node.exec(&["roam", "drain"])),
            Fault::Other(what) => unreachable!("no plan has {what}"),
            Fault::Kill(_, part) => {
                let watcher = &place.as_ref().expect("the node is on").watcher;
                victim = Rng::with_seed(at.to_bits()).choice(watcher.find(*part));
                if !victim.is_some_and(|pid| watcher.kill(pid)) {
                    return;
                }
            }
        }
        let struck = now();
        if let Fault::Crash { .. } = fault {
            place.take().expect("the node was on").end();
        }
        sleep_until(struck + lasts);
        let mending = now();
        match fault {
            Fault::Crash { wipe: true, .. } => node.restart_wiped(),
            Fault::Crash { wipe: false, .. } => node.restart(),
            Fault::Pause(_) => node.resume(),
            Fault::Partition { .. } => self.lab.heal(),
            Fault::FillDisks(_) => drop(disks("free")),
            Fault::Drain(_) => wait_until("undrain", PATIENCE, || node.exec(&["roam", "undrain"]).code == 0),
            Fault::Kill(..) | Fault::Other(_) => {}
        }
        self.run().blows.push(Blow {
            fault: fault.clone(),
            victim,
            in_mid_move,
            begun,
            struck,
            mending,
            mended: now(),
        });
        if let Fault::Crash { node, .. } = fault {
            *place = Some(self.arrive(*node));
        }
        sleep_until(mending + REST_SECONDS);
    }

    fn finish(self) {
        self.run().stopped = now();
        self.lab.nodes().for_each(|node| node.write("stop", ""));
        let presences: Vec<Presence> = (0..self.places.len()).filter_map(|index| self.place(index).take()).collect();
        // If either wait is in vain, the rules say what was left.
        let overseers = || presences.iter().flat_map(|presence| &presence.overseers);
        happens_by(now() + self.options.grace_seconds, || !overseers().any(Job::is_running));
        let is_empty = |presence: &Presence| {
            presence.watcher.scan().is_none_or(|scan| scan.cards.is_empty() && scan.blanks.is_empty())
        };
        happens_by(now() + self.options.grace_seconds / 2.0, || presences.iter().all(is_empty));

        let keep = |name: String, bytes: &[u8]| fs::write(self.folder.join(name), bytes).expect("write the record");
        // These are for whoever has to find a bug. No rule reads them.
        keep("errors.txt".into(), overseers().map(Job::stderr).collect::<String>().as_bytes());
        for node in self.lab.nodes() {
            keep(format!("{}.roam.txt", node.name()), node.log().as_bytes());
            let account =
                node.shell("ps -eLo pid,tid,ppid,stat,wchan:20,args; timeout 5 roam ps; timeout 5 roam events");
            keep(format!("{}.last.txt", node.name()), account.stdout.as_bytes());
        }
        let mut run = self.run();
        run.blows.sort_by(|one, other| one.begun.total_cmp(&other.begun));
        keep("run.json".into(), &serde_json::to_vec(&*run).expect("plain data"));
        // The scans end before the logs are copied, and the overseers after.
        let mut presences = presences;
        let _overseers: Vec<Job> = presences.iter_mut().flat_map(|presence| presence.overseers.drain(..)).collect();
        presences.iter().for_each(|presence| presence.enough.store(true, SeqCst));
        presences.into_iter().for_each(Presence::end);
        for Lane { name, home, .. } in &run.lanes {
            let file = format!("{name}.log");
            fs::copy(self.lab.node(home.node).home().join(&file), self.folder.join(&file)).expect("copy a log");
        }
    }
}

fn sleep_until(time: Time) {
    sleep(Duration::from_secs_f64((time - now()).max(0.0)));
}

fn happens_by(deadline: Time, condition: impl Fn() -> bool) -> bool {
    while !condition() {
        if now() > deadline {
            return false;
        }
        sleep(millis(50));
    }
    true
}
