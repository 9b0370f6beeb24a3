//! What one node's cores did, interval by interval, from its `/proc` and the CPU time of its top cgroup.
//!
//! A process belongs to a job if it is traced, and is a guest if a runner traces it. roam's own processes are known by
//! their names. Processes of jobs end between samples, so *work* is not summed over them: it is the cgroup's time, less
//! that of roam's processes and of all others. It therefore includes the calls that deputies make and the copying that
//! the stub does. The *kernel* has its own threads' time, and the busy time of the node's cores that the cgroup lacks.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use roam_os::cgroup::parse_cores;
use roam_tests::Node;
use serde::{Deserialize, Serialize};

use crate::workload::Plan;

const TICKS_PER_SECOND: f64 = 100.0;
const PAGE_BYTES: u64 = 4096;
const PF_KTHREAD: u64 = 0x0020_0000;

/// One node in one interval, in core-seconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sample {
    /// At whose end it was taken, counting from 1. The same on all nodes.
    pub interval: u32,
    /// All that its programs could have had.
    pub offered: f64,
    pub work: f64,
    pub roam: f64,
    /// The keepers' part of `roam`, and their tracing threads' part of that.
    pub keeper: f64,
    pub tracing: f64,
    pub other_programs: f64,
    pub kernel: f64,
    pub idle: f64,
    /// For how long guests' threads that ran in this interval neither ran nor waited for a core.
    pub guests_asleep: f64,
    /// A core for each process of a job that gained memory without computing.
    pub arriving: f64,
    /// A core for each unfinished thread of this home's job, wherever it is.
    pub wanted: f64,
    pub guest_megabytes: u64,
    pub bytes_received: u64,
    pub bytes_sent: u64,
}

impl Sample {
    /// More than the rounding of ticks can leave over.
    pub fn has_work(&self) -> bool {
        self.work > 0.05 * (self.work + self.roam + self.other_programs + self.kernel + self.idle)
    }
}

/// The job of a home.
pub struct Demand {
    pub plan: Plan,
    /// Where it runs.
    pub folder: PathBuf,
}

impl Demand {
    /// Every process has a part at home, even when it is away. One of them is the launcher.
    fn threads(&self, processes_at_home: usize) -> usize {
        let mut unfinished = processes_at_home.saturating_sub(1).div_ceil(self.plan.workload.processes_per_task());
        if self.plan.workload.is_pool() {
            let finished = read(self.folder.join("results")).lines().count();
            unfinished = unfinished.min(self.plan.processes.saturating_sub(finished));
        }
        unfinished * self.plan.workload.threads()
    }
}

pub struct Sampler {
    /// The folder under `/proc` of one of the node's processes.
    member: PathBuf,
    cores: Cores,
    demand: Option<Demand>,
    before: Counters,
}

enum Cores {
    Whole(Vec<usize>),
    /// Programs get this part of a core, which other nodes use too. roam's own time comes on top of it.
    Share(f64),
}

struct Counters {
    at: Instant,
    cgroup_seconds: f64,
    idle_seconds: f64,
    /// Received and sent.
    link_bytes: [u64; 2],
    processes: HashMap<u32, Process>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    AtHome,
    Guest,
    Keeper,
    Roam,
    Kernel,
    Other,
}

struct Process {
    kind: Kind,
    born: u64,
    user_ticks: u64,
    ticks: u64,
    resident_pages: u64,
    /// For each thread of a guest, and a keeper's first, the seconds for which it has run, and has waited for a core.
    threads: HashMap<u32, (f64, f64)>,
}

/// Samples the nodes at every `period` after `start`, until `body` returns.
pub fn sample_during<T>(
    mut nodes: Vec<Sampler>,
    start: Instant,
    period: Duration,
    body: impl FnOnce() -> T,
) -> (T, Vec<Vec<Sample>>) {
    let (running, ended) = mpsc::channel::<()>();
    let sampling = thread::spawn(move || {
        let mut samples = vec![Vec::new(); nodes.len()];
        loop {
            let interval = start.elapsed().div_duration_f64(period) as u32 + 1;
            let wait = (start + period * interval).saturating_duration_since(Instant::now());
            let is_last = ended.recv_timeout(wait) != Err(RecvTimeoutError::Timeout);
            nodes.iter_mut().zip(&mut samples).for_each(|(node, samples)| samples.push(node.sample(interval)));
            if is_last {
                return samples;
            }
        }
    });
    let result = body();
    drop(running);
    (result, sampling.join().expect("sample the nodes"))
}

impl Sampler {
    /// For a node whose programs get `share` of a core, or else whole ones.
    pub fn of_node(node: Node, share: Option<f64>, plan: Option<Plan>) -> Sampler {
        let daemon = PathBuf::from(format!("/proc/{}", node.daemon().machine_pid));
        let cores = share.map_or_else(|| cores_of(&daemon), Cores::Share);
        Sampler::new(daemon, cores, plan.map(|plan| Demand { plan, folder: node.home() }))
    }

    pub fn of_this_machine(demand: Option<Demand>) -> Sampler {
        Sampler::new("/proc/self".into(), cores_of(Path::new("/proc/self")), demand)
    }

    fn new(member: PathBuf, cores: Cores, demand: Option<Demand>) -> Sampler {
        Sampler { before: Counters::read(&member, &cores, &HashMap::new()), member, cores, demand }
    }

    fn sample(&mut self, interval: u32) -> Sample {
        let (before, now) = (&self.before, Counters::read(&self.member, &self.cores, &self.before.processes));
        let seconds = (now.at - before.at).as_secs_f64();
        let mut sample = Sample { interval, ..Sample::default() };
        for (pid, process) in &now.processes {
            let earlier = before.processes.get(pid).filter(|earlier| earlier.born == process.born);
            let used = process.ticks.saturating_sub(earlier.map_or(0, |it| it.ticks)) as f64 / TICKS_PER_SECOND;
            match process.kind {
                Kind::Keeper => {
                    let traced = |keeper: &Process| keeper.threads.get(pid).map_or(0.0, |(ran, _)| *ran);
                    (sample.roam, sample.keeper) = (sample.roam + used, sample.keeper + used);
                    sample.tracing += (traced(process) - earlier.map_or(0.0, traced)).max(0.0);
                }
                Kind::Roam => sample.roam += used,
                Kind::Kernel => sample.kernel += used,
                Kind::Other => sample.other_programs += used,
                Kind::AtHome | Kind::Guest if process.is_arriving(earlier) => sample.arriving += seconds,
                Kind::AtHome => {}
                Kind::Guest => sample.guests_asleep += earlier.map_or(0.0, |it| process.time_asleep(it, seconds)),
            }
        }
        let of_kind = |kind| now.processes.values().filter(move |process| process.kind == kind);
        let threads = self.demand.as_ref().map_or(0, |demand| demand.threads(of_kind(Kind::AtHome).count()));
        sample.wanted = threads as f64 * seconds;
        sample.guest_megabytes = of_kind(Kind::Guest).map(|guest| guest.resident_pages * PAGE_BYTES).sum::<u64>() >> 20;
        [sample.bytes_received, sample.bytes_sent] =
            [0, 1].map(|way| now.link_bytes[way].saturating_sub(before.link_bytes[way]));

        let in_cgroup = now.cgroup_seconds - before.cgroup_seconds;
        sample.work = in_cgroup - sample.roam - sample.kernel - sample.other_programs;
        match &self.cores {
            Cores::Whole(cores) => {
                sample.idle = now.idle_seconds - before.idle_seconds;
                sample.offered = cores.len() as f64 * seconds;
                sample.kernel += sample.offered - sample.idle - in_cgroup;
            }
            Cores::Share(share) => {
                sample.offered = share * seconds;
                sample.idle = (sample.offered - sample.work - sample.other_programs).max(0.0);
                (sample.guests_asleep, sample.arriving) = (sample.guests_asleep * share, sample.arriving * share);
                sample.wanted *= share;
            }
        }
        self.before = now;
        sample
    }
}

impl Counters {
    fn read(member: &Path, cores: &Cores, known: &HashMap<u32, Process>) -> Counters {
        let (proc, cgroups) = (member.join("root/proc"), member.join("root/sys/fs/cgroup"));
        let idle_seconds = if let Cores::Whole(cores) = cores { idle_seconds(cores) } else { 0.0 };
        let on_v1 = read(cgroups.join("cpuacct/cpuacct.usage")).trim().parse::<f64>().ok().map(|nanos| nanos / 1e9);
        let on_v2 = || Some(field(&read(cgroups.join("cpu.stat")), "usage_usec")?.parse::<f64>().ok()? / 1e6);
        let (at, cgroup_seconds) = (Instant::now(), on_v1.or_else(on_v2).expect("the top cgroup's CPU time"));
        let processes = numbered(&proc).filter_map(|pid| Some((pid, Process::read(&proc, pid, known.get(&pid))?)));
        Counters { at, cgroup_seconds, idle_seconds, link_bytes: link_bytes(member), processes: processes.collect() }
    }
}

impl Process {
    fn read(proc: &Path, pid: u32, known: Option<&Process>) -> Option<Process> {
        let folder = proc.join(pid.to_string());
        let stat = read(folder.join("stat"));
        let (name, fields) = stat.split_once(" (")?.1.rsplit_once(") ")?;
        let fields: Vec<&str> = fields.splitn(23, ' ').collect();
        // By their numbers in proc(5).
        let [flags, user_ticks, system_ticks, born, resident_pages] =
            [9, 14, 15, 22, 24].map(|number| fields.get(number - 3).and_then(|it| it.parse().ok()).unwrap_or(0_u64));
        let ticks = user_ticks + system_ticks;
        let kind = match known.filter(|known| known.born == born) {
            _ if flags & PF_KTHREAD != 0 => Kind::Kernel,
            // A process may be seen before it is traced or has its name, so it is looked at again if it has run.
            Some(known) if matches!(known.kind, Kind::AtHome | Kind::Guest) || known.ticks == ticks && ticks > 0 => {
                known.kind
            }
            _ => match field(&read(folder.join("status")), "TracerPid:")? {
                "0" if name == "roam-keeper" => Kind::Keeper,
                "0" if name.starts_with("roam") && name != "roam-bench" => Kind::Roam,
                "0" => Kind::Other,
                tracer if read(proc.join(tracer).join("comm")).trim() == "roam-runner" => Kind::Guest,
                _ => Kind::AtHome,
            },
        };
        let times = |tid: u32| {
            let counters = read(folder.join(format!("task/{tid}/schedstat")));
            let mut seconds = counters.split(' ').map(|nanos| Some(nanos.parse::<f64>().ok()? / 1e9));
            Some((tid, (seconds.next()??, seconds.next()??)))
        };
        let threads = match kind {
            Kind::Guest => numbered(&folder.join("task")).filter_map(times).collect(),
            Kind::Keeper => times(pid).into_iter().collect(),
            _ => HashMap::new(),
        };
        Some(Process { kind, born, user_ticks, ticks, resident_pages, threads })
    }

    /// A process that is new at home was born there.
    fn is_arriving(&self, earlier: Option<&Process>) -> bool {
        match earlier {
            Some(earlier) => self.user_ticks == earlier.user_ticks && self.resident_pages > earlier.resident_pages,
            None => self.kind == Kind::Guest && self.user_ticks == 0,
        }
    }

    /// A thread that did not run at all is stopped or has nothing to do, and is left out.
    fn time_asleep(&self, earlier: &Process, seconds: f64) -> f64 {
        let asleep = |(tid, (ran, waited)): (&u32, &(f64, f64))| {
            let (ran_before, waited_before) = earlier.threads.get(tid).filter(|(before, _)| ran > before)?;
            Some((seconds - (ran - ran_before) - (waited - waited_before)).max(0.0))
        };
        self.threads.iter().filter_map(asleep).sum()
    }
}

fn cores_of(process: &Path) -> Cores {
    let status = read(process.join("status"));
    Cores::Whole(parse_cores(field(&status, "Cpus_allowed_list:").expect("a process's cores")))
}

/// With the time in which a core was idle while a process waited for a disk.
fn idle_seconds(cores: &[usize]) -> f64 {
    let stat = read("/proc/stat");
    let idle = |core| field(&stat, &format!("cpu{core} ")).into_iter().flat_map(|line| line.split(' ').skip(3).take(2));
    cores.iter().flat_map(idle).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / TICKS_PER_SECOND
}

/// Received and sent by the busiest interface, since a tunnel's bytes pass two.
fn link_bytes(member: &Path) -> [u64; 2] {
    let counters = |line: &str| {
        let mut counters = line.split_once(':').filter(|(name, _)| name.trim() != "lo")?.1.split_whitespace();
        Some([counters.next()?.parse::<u64>().ok()?, counters.nth(7)?.parse().ok()?])
    };
    read(member.join("net/dev"))
        .lines()
        .filter_map(counters)
        .max_by_key(|[received, sent]| received + sent)
        .unwrap_or_default()
}

/// The processes or threads in a folder of `/proc`.
fn numbered(folder: &Path) -> impl Iterator<Item = u32> + use<> {
    fs::read_dir(folder).into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

fn field<'text>(text: &'text str, name: &str) -> Option<&'text str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}

/// Empty if the process has ended meanwhile.
fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap_or_default()
}
