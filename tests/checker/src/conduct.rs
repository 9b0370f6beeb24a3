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
use crate::record::{Blow, Boot, Fault, Lane, Listing, Node, Run, Time};
use crate::watch::{USER, Watcher, now};

const CLIENTS: [(&str, &[u8]); 3] = [
    ("witness", include_bytes!(concat!(env!("OUT_DIR"), "/witness"))),
    ("overseer", include_bytes!(concat!(env!("OUT_DIR"), "/overseer"))),
    ("hog", include_bytes!(concat!(env!("OUT_DIR"), "/hog"))),
];
const SATURATED_LINK: &str = "100mbit";
/// A daemon that is killed takes its events with it, and each new follower is first told all that there are.
const FOLLOW_EVENTS: &str = r#"while :; do
    roam events --follow --json | grep --line-buffered -E '"kind": ?"(lost|recover)' >>events.txt
    sleep 0.2
done"#;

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
    _follower: Option<Job>,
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
    let flooded = [Scenario::Saturation, Scenario::Crowding].contains(&options.scenario);
    let mut lab =
        if flooded { Lab::builder(nodes).link(SATURATED_LINK) } else { Lab::builder(nodes).cpus(options.cpus) };
    if options.is_automatic() {
        lab = lab.automatic();
    }
    lab = options.link.iter().fold(lab, |lab, rate| lab.link(rate));
    lab = options.delay.iter().fold(lab, |lab, time| lab.delay(time));
    if let Some(size) = &options.host_memory {
        lab = (usize::from(options.homes)..nodes).fold(lab, |lab, host| lab.node_memory(host, size));
    }
    let (automatic, slots, recover) = (options.is_automatic(), options.slots(), options.recover);
    let run = Mutex::new(Run { automatic, slots, recover, flooded, ..Run::default() });
    let places = (0..=nodes).map(|_| Mutex::default()).collect();
    let conductor = Conductor { options, folder, lab: lab.up(), run, places };
    for node in conductor.lab.nodes() {
        install_clients(&node.home()).expect("install the clients");
    }
    if let Some(seconds) = options.image_seconds {
        (0..options.homes).for_each(|home| conductor.configure(home.into(), &format!("image_seconds = {seconds}")));
    }
    conductor.run().began = now();
    for node in 0..nodes {
        *conductor.place(node) = Some(conductor.arrive(node));
    }
    thread::scope(|scope| {
        let conductor = &conductor;
        // The listings go on for as long as this end is kept, which a panic ends too.
        let going_on = Arc::new(());
        for home in (0..usize::from(options.homes)).filter(|_| recover) {
            let going_on = Arc::downgrade(&going_on);
            scope.spawn(move || conductor.keep_listing(home, || going_on.strong_count() == 0));
        }
        if flooded {
            conductor.saturate()
        } else {
            conductor.play()
        }
        conductor.wind_down();
    });
    conductor.write_record();
}

impl Conductor<'_> {
    fn run(&self) -> MutexGuard<'_, Run> {
        self.run.lock().expect("no thread has panicked")
    }

    fn place(&self, index: usize) -> MutexGuard<'_, Option<Presence>> {
        self.places[index].lock().expect("no thread has panicked")
    }

    fn configure(&self, node: Node, line: &str) {
        let node = self.lab.node(node);
        let starts = || node.log().matches("the daemon is up").count();
        let before = starts();
        node.shell(&format!("echo '{line}' >>/etc/roam/roam.toml && kill -HUP {}", node.daemon().pid)).ok();
        wait_until("the daemon to start again", PATIENCE, || starts() > before);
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
        let has_events = self.options.recover && node < usize::from(self.options.homes);
        let _follower = has_events.then(|| self.lab.node(node).command(&["sh", "-c", FOLLOW_EVENTS]).spawn());
        Presence { watcher, enough, watching, overseers, _follower }
    }

    fn oversee(&self, home: Boot, number: usize, job: &JobPlan) -> Job {
        let name = format!("n{}-{}-lane{number}", home.node, home.number);
        let seed = crate::entry::seal(&[self.options.seed, home.number as u64, number as u64]);
        let JobPlan { workers, pages, megabytes, signal_ms, kind, .. } = job;
        let witness = format!("witness TOKEN {workers} {pages} {megabytes} {kind}");
        let (flag, options) = (if self.options.recover { "--recover" } else { "" }, job.options.join(" "));
        let line = format!("overseer {name} {seed} {signal_ms} roam run {flag} {options} -- {witness}");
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

    /// Notes which processes `roam ps` shows as recovering.
    fn keep_listing(&self, home: Node, enough: impl Fn() -> bool) {
        while !enough() {
            sleep(millis(300));
            let (from, listing) = (now(), self.lab.node(home).command_as(USER, &["roam", "ps", "--json"]).spawn());
            happens_by(Time::INFINITY, || enough() || !listing.is_running());
            let Ok(rows) = serde_json::from_str::<Vec<serde_json::Value>>(&listing.stdout()) else { continue };
            let place =
                |row: &serde_json::Value| Some((row["pid"].as_u64()?, row["node"].as_str()?[1..].parse().ok()?));
            let recovering = rows.iter().filter(|row| row["state"] == "recovering").filter_map(place).collect();
            self.run().listings.push(Listing { home, from, to: now(), recovering });
        }
    }

    /// The nodes that have just been listed with a process that is recovering.
    fn nodes_in_recovery(&self) -> Vec<Node> {
        let run = self.run();
        let recent = run.listings.iter().rev().take_while(|listing| listing.to > now() - 0.3);
        recent.flat_map(|listing| listing.recovering.values().copied()).collect()
    }

    /// Turns a fault that can end a host's bodies on a host where a replay is under way, if there is one within a second.
    fn aim_at_replay(&self, fault: &Fault, rng: &mut Rng) -> Option<Fault> {
        let is_host = |node: &Node| *node >= usize::from(self.options.homes);
        let planned = fault.endangered().filter(is_host)?;
        // A node that has a fault already is locked.
        let is_free = |node: &Node| is_host(node) && self.places[*node].try_lock().is_ok();
        let targets = || self.nodes_in_recovery().into_iter().filter(is_free).collect::<Vec<_>>();
        happens_by(now() + 1.0, || !targets().is_empty());
        rng.choice(targets()).map(|node| fault.swapped(planned, node))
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
        let is_for_replay = self.options.recover && aimed.is_none() && rng.usize(..3) == 0;
        let at_replay = is_for_replay.then(|| self.aim_at_replay(fault, &mut rng)).flatten();
        let (fault, called) = (aimed.as_ref().or(at_replay.as_ref()).unwrap_or(fault), now());
        let mut place = self.place(fault.node().unwrap_or(self.places.len() - 1));
        let in_mid_move = aimed.is_some() && now() < called + 0.05;
        let in_recovery = fault.endangered().is_some_and(|node| self.nodes_in_recovery().contains(&node));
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
            in_recovery,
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

    fn wind_down(&self) {
        self.run().stopped = now();
        self.lab.nodes().for_each(|node| node.write("stop", ""));
        let places: Vec<_> = (0..self.places.len()).map(|index| self.place(index)).collect();
        let presences = || places.iter().filter_map(|place| place.as_ref());
        // If either wait is in vain, the rules say what was left.
        let overseers = || presences().flat_map(|presence| &presence.overseers);
        happens_by(now() + self.options.grace_seconds, || !overseers().any(Job::is_running));
        let is_empty = |presence: &Presence| {
            presence.watcher.scan().is_none_or(|scan| scan.cards.is_empty() && scan.blanks.is_empty())
        };
        happens_by(now() + self.options.grace_seconds / 2.0, || presences().all(is_empty));
    }

    fn write_record(self) {
        let mut presences: Vec<_> = (0..self.places.len()).filter_map(|index| self.place(index).take()).collect();
        let overseers = presences.iter().flat_map(|presence| &presence.overseers);
        let keep = |name: String, bytes: &[u8]| fs::write(self.folder.join(name), bytes).expect("write the record");
        // These are for whoever has to find a bug. No rule reads them.
        keep("errors.txt".into(), overseers.map(Job::stderr).collect::<String>().as_bytes());
        for node in self.lab.nodes() {
            keep(format!("{}.roam.txt", node.name()), node.log().as_bytes());
            let account =
                node.shell("ps -eLo pid,tid,ppid,stat,wchan:20,args; timeout 5 roam ps; timeout 5 roam events");
            keep(format!("{}.last.txt", node.name()), account.stdout.as_bytes());
        }
        if self.options.recover {
            let of_home = |home: u16| {
                let events = self.lab.node(home.into()).read("events.txt");
                events.lines().map(|event| format!("n{home} {event}\n")).collect::<String>()
            };
            keep("events.txt".into(), (0..self.options.homes).map(of_home).collect::<String>().as_bytes());
        }
        let mut run = self.run();
        run.blows.sort_by(|one, other| one.begun.total_cmp(&other.begun));
        keep("run.json".into(), &serde_json::to_vec(&*run).expect("plain data"));
        // The scans end before the logs are copied, and the overseers after.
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
