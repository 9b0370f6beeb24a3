//! Looking at a node through its `/proc`, as its administrator could. Nothing here asks roam or needs the lab.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Signal, pidfd_send_signal};
use rustix::time::{ClockId, clock_gettime};

use crate::entry::{Clocks, ENTRY_BYTES, seal, words};
use crate::record::{Card, Listed, Part, Scan, Slot, Time};

/// The user who runs the clients.
pub const USER: u32 = 4242;
const PERIOD: Duration = Duration::from_millis(200);
/// As in `clients/witness.c`.
const CARD_ADDRESS: u64 = 0x2000_0000_0000;
/// Where every deputy has roam's own code.
const STUB_ADDRESS: u64 = 0x6a00_0000_0000;
const SLOT_BYTES: usize = 64;
const MAX_THREADS: usize = 3;

pub fn now() -> Time {
    read_clock(ClockId::Monotonic) as f64 / 1e9
}

fn read_clock(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

pub struct Watcher {
    proc: PathBuf,
    logs: PathBuf,
    /// What to add to this machine's monotonic clock to get the node's, and the checker's.
    node_offset_ns: i64,
    checker_offset: Time,
}

impl Watcher {
    /// `root` is the node's root folder, and `logs` the folder in which its overseers run.
    pub fn new(root: &Path, logs: &Path, checker_offset: Time) -> Watcher {
        let proc = root.join("proc");
        let offset_ns = |process: &Path| {
            let offsets = fs::read_to_string(process.join("timens_offsets")).ok()?;
            let mut numbers = offsets.strip_prefix("monotonic")?.split_whitespace().map(str::parse::<i64>);
            Some(numbers.next()?.ok()? * 1_000_000_000 + numbers.next()?.ok()?)
        };
        let node_offset_ns = offset_ns(&proc.join("1")).unwrap_or(0) - offset_ns(Path::new("/proc/self")).unwrap_or(0);
        Watcher { proc, logs: logs.into(), node_offset_ns, checker_offset }
    }

    /// Writes scans until the node is gone. The last one is taken after `enough` has said so.
    pub fn watch(&self, output: &mut impl Write, enough: impl Fn() -> bool) -> io::Result<()> {
        loop {
            let last = enough();
            let Some(scan) = self.scan() else { return Ok(()) };
            output.write_all((serde_json::to_string(&scan)? + "\n").as_bytes())?;
            if last {
                return Ok(());
            }
            sleep(PERIOD);
        }
    }

    pub fn scan(&self) -> Option<Scan> {
        let mut scan = Scan { from: now() + self.checker_offset, ..Scan::default() };
        for (pid, folder) in self.processes()? {
            look_at(pid, &folder, &mut scan);
        }
        for file in fs::read_dir(&self.logs).ok()?.flatten() {
            if let Some(lane) = file.file_name().to_str().and_then(|name| name.strip_suffix(".log")) {
                scan.logs.insert(lane.into(), file.metadata().ok()?.len() as usize / ENTRY_BYTES);
            }
        }
        let monotonic_ns = read_clock(ClockId::Monotonic);
        scan.to = monotonic_ns as f64 / 1e9 + self.checker_offset;
        scan.clocks = Clocks {
            monotonic_ns: monotonic_ns.wrapping_add_signed(self.node_offset_ns),
            wall_ns: read_clock(ClockId::Realtime),
        };
        Some(scan)
    }

    /// The PIDs on the node of its daemon, its keepers or its runners.
    pub fn find(&self, part: Part) -> Vec<u64> {
        let word = format!("{part:?}").to_lowercase();
        let is_part = |folder: &Path| {
            let line = fs::read_to_string(folder.join("cmdline")).unwrap_or_default();
            let mut words = line.split('\0');
            words.next().is_some_and(|program| program.ends_with("roam")) && words.next() == Some(&word)
        };
        self.processes().into_iter().flatten().filter(|(_, folder)| is_part(folder)).map(|(pid, _)| pid).collect()
    }

    /// The bytes that the node has sent and received.
    pub fn traffic(&self) -> Option<u64> {
        let devices = fs::read_to_string(self.proc.join("1/net/dev")).ok()?;
        let counts = devices.lines().find_map(|line| line.trim_start().strip_prefix("eth0:"))?;
        counts.split_whitespace().step_by(8).map(|count| count.parse::<u64>().ok()).sum()
    }

    /// Kills that one process of the node, and says whether it was there.
    pub fn kill(&self, pid: u64) -> bool {
        File::open(self.proc.join(pid.to_string()))
            .is_ok_and(|process| pidfd_send_signal(process, Signal::KILL).is_ok())
    }

    fn processes(&self) -> Option<impl Iterator<Item = (u64, PathBuf)>> {
        let names = fs::read_dir(&self.proc).ok()?.map_while(Result::ok);
        Some(names.filter_map(|name| Some((name.file_name().to_str()?.parse().ok()?, name.path()))))
    }
}

/// Gives up without a word on a process that ends meanwhile.
fn look_at(pid: u64, folder: &Path, scan: &mut Scan) -> Option<()> {
    let status = fs::read_to_string(folder.join("status")).ok()?;
    let field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name)).map(str::split_whitespace);
    let tracer = field("TracerPid:")?.next()?.parse().ok()?;
    let own_pid: u64 = field("NSpid:")?.next_back()?.parse().ok()?;
    let nested = field("NSpid:")?.count() > 1;
    if !nested {
        if field("Uid:")?.next()?.parse() != Ok(USER) {
            return None;
        }
        let name = field("Name:")?.next()?;
        // Even natively the command line is empty for a moment during an exec.
        let line = fs::read(folder.join("cmdline")).unwrap_or_default();
        let usual = name == "witness" && (line.is_empty() || line.starts_with(b"witness\0"));
        let alias = (!usual).then(|| format!("{name}: {}", line.escape_ascii()));
        let state = field("State:")?.next()?;
        let (ended, halted) = (matches!(state, "Z" | "X"), state == "t");
        // A process without memory reads as empty, and one that lacks the address gives an error.
        let native = File::open(folder.join("mem")).is_ok_and(|memory| memory.read_at(&mut [0], STUB_ADDRESS).is_err());
        scan.listed.push(Listed { pid, tracer, ended, halted, native, alias });
    }

    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    let stat: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    scan.runnable += usize::from(stat.first() == Some(&"R"));
    let (ticks, started) = (stat.get(11)?.parse().ok()?, stat.get(19)?.parse().ok()?);
    let megabytes = stat.get(21)?.parse::<u64>().ok()? / 256;
    let mut card = Card { own_pid, copy: (pid, started), tracer, ticks, megabytes, ..Card::default() };
    let mut bytes = [0; SLOT_BYTES * MAX_THREADS];
    let _ = File::open(folder.join("mem")).and_then(|memory| memory.read_exact_at(&mut bytes, CARD_ADDRESS));
    for (thread, slot) in (0..).zip(bytes.chunks(SLOT_BYTES)) {
        let slot @ [token, shown_pid, step, mark, returned, sealed, beats] = words(slot);
        card.beats += beats;
        // A fresh child still shows its parent's card, and so may a snapshot.
        if sealed == seal(&slot[..5]) && shown_pid == own_pid {
            card.token = token;
            card.slots.push(Slot { thread, step, mark, returned });
        }
    }
    if !card.slots.is_empty() {
        scan.cards.push(card);
    } else if nested && own_pid > 1 {
        scan.blanks.push(card);
    }
    Some(())
}
