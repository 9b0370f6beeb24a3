//! What every copy of every `witness` has done, read from its memory on whichever node it is.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::{Duration, SystemTime};

use roam_tests::{Lab, Node, millis};

/// As in tests/programs/driven/witness.c: the PID, the last number written, and the ticks.
const ADDRESS: u64 = 0x1000_0000;
const WORDS: usize = 2 + 2 * 2048;

#[derive(Default)]
pub struct Evidence(Mutex<BTreeMap<i32, History>>);

/// All the copies of one process, merged.
#[derive(Clone, Default)]
pub struct History {
    /// The last number whose write had returned.
    pub written: u64,
    /// The number of each tick, and its time.
    ticks: BTreeSet<(usize, u64)>,
}

impl Evidence {
    /// Keeps looking at every node while `work` runs.
    pub fn gather_during<T>(&self, lab: &Lab, work: impl FnOnce() -> T) -> T {
        thread::scope(|scope| {
            let (_working, done) = channel::<()>();
            scope.spawn(move || {
                while done.recv_timeout(millis(200)) == Err(RecvTimeoutError::Timeout) {
                    lab.nodes().for_each(|node| _ = self.look_at(node));
                }
            });
            work()
        })
    }

    /// Returns the PIDs of the copies on this node.
    pub fn look_at(&self, node: Node) -> Vec<i32> {
        let copies: Vec<_> = node.processes().iter().filter_map(|process| read(process.machine_pid)).collect();
        let mut histories = self.0.lock().expect("no panic while looking");
        for words in &copies {
            let history = histories.entry(words[0] as i32).or_default();
            history.written = history.written.max(words[1]);
            history.ticks.extend(words[2..].iter().copied().enumerate().filter(|(_, time)| *time != 0));
        }
        copies.iter().map(|words| words[0] as i32).collect()
    }

    pub fn of(&self, pid: i32) -> History {
        self.0.lock().expect("no panic while looking").get(&pid).expect("a witness that was seen").clone()
    }
}

impl History {
    /// Two copies that both ran give one tick two times. Threads that outlive an exec put the times out of order.
    pub fn check_one_copy_ran(&self) -> Result<(), String> {
        match self.ticks.iter().zip(self.ticks.iter().skip(1)).find(|(one, next)| one.0 == next.0 || one.1 > next.1) {
            Some((one, next)) => Err(format!("two copies ran, or time ran backward: ticks {one:?} and {next:?}")),
            None => Ok(()),
        }
    }

    pub fn last_tick(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_nanos(self.ticks.iter().map(|(_, time)| *time).max().unwrap_or(0))
    }
}

/// The last number in a witness's log, which must have each number up to it once and in order, and its births.
pub fn read_log(home: Node, pid: i32) -> Result<(u64, usize), String> {
    let log = home.read(&format!("log.{pid}"));
    let (births, numbers): (Vec<_>, Vec<_>) = log.lines().partition(|line| *line == "born");
    match numbers.iter().zip(1..).find(|(line, number)| **line != number.to_string()) {
        Some((line, number)) => Err(format!("its log has {line} in place of {number}")),
        None => Ok((numbers.len() as u64, births.len())),
    }
}

pub fn is_copy(machine_pid: i32) -> bool {
    read(machine_pid).is_some()
}

fn read(machine_pid: i32) -> Option<Vec<u64>> {
    let mut bytes = vec![0; 8 * WORDS];
    File::open(format!("/proc/{machine_pid}/mem")).ok()?.read_exact_at(&mut bytes, ADDRESS).ok()?;
    // A family's template has memory at every address.
    let is_template = fs::read_to_string(format!("/proc/{machine_pid}/maps")).ok()?.lines().any(|line| {
        let bounds: Vec<_> = line.split(['-', ' ']).take(2).flat_map(|word| u64::from_str_radix(word, 16)).collect();
        bounds[0] <= ADDRESS && bounds[1] > 2 * ADDRESS
    });
    (!is_template).then(|| bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)).collect())
}
