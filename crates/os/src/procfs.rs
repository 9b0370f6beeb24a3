//! What /proc says about a thread. A keeper is told what its user would be, and more only of its tracees.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;

use rustix::fs::OFlags;

use crate::credentials::Privilege;
use crate::task::Task;

/// Clock ticks in /proc and in `times` are a hundredth of a second on every x86-64 kernel.
pub const TICK_NS: u64 = 10_000_000;

/// A process decides how long some of its files are. This is enough for the `smaps` of as many mappings as Linux allows.
pub(crate) const LONGEST_BYTES: u64 = 80 << 20;

/// `/proc/TID/stat`.
pub struct Stat {
    pub state: char,
    fields: Vec<u64>,
}

impl Stat {
    /// With the counters of the whole process.
    pub fn of_process(tid: i32) -> io::Result<Self> {
        Self::parse(&read(tid, "stat")?)
    }

    pub fn of_thread(tid: i32) -> io::Result<Self> {
        Self::parse(&read(tid, &format!("task/{tid}/stat"))?)
    }

    /// Whoever may not trace a process is shown zeros for its addresses.
    pub fn with_addresses(task: &Task) -> io::Result<Self> {
        Self::parse(&to_text(task.read_as_itself("stat", LONGEST_BYTES)?))
    }

    fn parse(text: &str) -> io::Result<Self> {
        let mut fields = text.rsplit_once(") ").ok_or(io::ErrorKind::InvalidData)?.1.split_ascii_whitespace();
        let state = fields.next().and_then(|state| state.chars().next()).unwrap_or('?');
        Ok(Self { state, fields: fields.map(|field| field.parse().unwrap_or(0)).collect() })
    }

    /// A field by its number in proc(5).
    pub fn field(&self, number: usize) -> u64 {
        self.fields.get(number - 4).copied().unwrap_or(0)
    }

    pub fn parent(&self) -> i32 {
        self.field(4) as i32
    }

    pub fn group(&self) -> i32 {
        self.field(5) as i32
    }

    pub fn session(&self) -> i32 {
        self.field(6) as i32
    }

    /// That of its controlling terminal.
    pub fn foreground_group(&self) -> i32 {
        self.field(8) as i32
    }

    pub fn minor_faults(&self) -> u64 {
        self.field(10)
    }

    pub fn major_faults(&self) -> u64 {
        self.field(12)
    }

    pub fn user_ns(&self) -> u64 {
        self.field(14) * TICK_NS
    }

    pub fn system_ns(&self) -> u64 {
        self.field(15) * TICK_NS
    }

    /// Since boot.
    pub fn start_ticks(&self) -> u64 {
        self.field(22)
    }

    pub fn threads(&self) -> u64 {
        self.field(20)
    }

    pub fn resident_bytes(&self) -> u64 {
        self.field(24) * roam_abi::cpu::PAGE
    }
}

/// A file of `Key: value` lines, such as `/proc/TID/status`.
#[derive(Default)]
pub struct Fields(String);

impl Fields {
    pub fn of(tid: i32, file: &str) -> io::Result<Self> {
        read(tid, file).map(Self)
    }

    pub fn from_text(text: &[u8]) -> Self {
        Self(String::from_utf8_lossy(text).into_owned())
    }

    /// The first word of each line with this key.
    pub fn all(&self, key: &str) -> impl Iterator<Item = &str> {
        self.0.lines().filter_map(move |line| line.strip_prefix(key)?.strip_prefix(':')?.split_whitespace().next())
    }

    /// All the words of the first line with this key.
    pub fn words(&self, key: &str) -> impl Iterator<Item = &str> {
        self.0.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':')).unwrap_or("").split_whitespace()
    }

    /// The numbers of the last line with this key, and of the lines after it.
    pub fn numbers_from<const N: usize>(&self, key: &str, radix: u32) -> [u64; N] {
        let mut lines = self.0.rfind(key).map_or("", |at| &self.0[at..]).lines();
        let mut next = || u64::from_str_radix(lines.next()?.split_once(':')?.1.trim_ascii(), radix).ok();
        std::array::from_fn(|_| next().unwrap_or(0))
    }

    pub fn number(&self, key: &str, radix: u32) -> u64 {
        self.all(key).next().and_then(|word| u64::from_str_radix(word, radix).ok()).unwrap_or(0)
    }
}

/// The process's part of the shared memory that it has touched, or none if all that is less than `least_bytes`.
pub fn shared_bytes(pid: i32, least_bytes: u64) -> u64 {
    let bytes = |file, key| Fields::of(pid, file).map_or(0, |fields| fields.number(key, 10) << 10);
    // For the second, the kernel walks the page tables.
    if bytes("status", "RssShmem") < least_bytes { 0 } else { bytes("smaps_rollup", "Pss_Shmem") }
}

/// How many threads of a process are in one of these states. `stat` is the process's, whose state is only its first thread's.
pub fn threads_in(states: &[char], pid: i32, stat: &Stat) -> u32 {
    if stat.threads() <= 1 {
        return states.contains(&stat.state).into();
    }
    let tids = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let stats =
        tids.filter_map(|tid| Stat::parse(&read(pid, &format!("task/{}/stat", tid.file_name().display())).ok()?).ok());
    stats.filter(|stat| states.contains(&stat.state)).count() as u32
}

/// For how long one thread has run, and waited for a core, as of the last time that it got or left one.
#[derive(Clone, Copy, Default)]
pub struct CoreTimes {
    pub running_ns: u64,
    pub queued_ns: u64,
}

impl CoreTimes {
    pub fn of(tid: i32) -> io::Result<CoreTimes> {
        let text = read(tid, "schedstat")?;
        let mut numbers = text.split(' ').map(|ns| ns.parse().ok());
        let mut next = || numbers.next().flatten().ok_or(io::ErrorKind::InvalidData);
        Ok(CoreTimes { running_ns: next()?, queued_ns: next()? })
    }
}

/// `u64::MAX` stands for no limit.
#[derive(Clone, Copy, PartialEq)]
pub struct Limit {
    pub soft: u64,
    pub hard: u64,
}

pub fn limits<const N: usize>(tid: i32, resources: [u32; N]) -> io::Result<[Limit; N]> {
    let mut limits = [libc::rlimit { rlim_cur: 0, rlim_max: 0 }; N];
    // SAFETY: the kernel writes one limit, and reads nothing through a null pointer.
    let ask = |(resource, limit): (_, &mut _)| unsafe { libc::prlimit(tid, resource, std::ptr::null(), limit) } == 0;
    if tid > 0 && Privilege::Limits.exercise(|| resources.into_iter().zip(&mut limits).all(ask)) {
        return Ok(limits.map(|limit| Limit { soft: limit.rlim_cur, hard: limit.rlim_max }));
    }
    listed_limits(tid, resources)
}

/// This takes ten times as long, but no capability, which even root may lack.
fn listed_limits<const N: usize>(tid: i32, resources: [u32; N]) -> io::Result<[Limit; N]> {
    const NAME_WIDTH: usize = 26;
    let text = read(tid, "limits")?;
    Ok(resources.map(|resource| {
        let line = text.lines().nth(1 + resource as usize).and_then(|line| line.get(NAME_WIDTH..));
        let mut words = line.unwrap_or_default().split_whitespace();
        let mut next = || words.next().and_then(|word| word.parse().ok()).unwrap_or(u64::MAX);
        Limit { soft: next(), hard: next() }
    }))
}

/// A line of `mountinfo`.
pub struct Mount {
    pub id: u64,
    /// Like `8:1`.
    pub device: String,
    /// The folder of its file system that it shows, and where.
    pub root: PathBuf,
    pub place: PathBuf,
    /// It shows the root of its file system, and not only a part.
    pub is_whole: bool,
    /// Those of the mount itself, between commas.
    pub options: String,
    /// The type of its file system.
    pub kind: String,
    pub system_options: String,
}

impl Mount {
    pub fn parse(line: &str) -> Option<Self> {
        let (mount, system) = line.split_once(" - ")?;
        let (mut fields, kind) = (mount.split(' '), system.split(' ').next()?.to_owned());
        let (id, device) = (fields.next()?.parse().ok()?, fields.nth(1)?.to_owned());
        let (root, place) = (unescaped(fields.next()?), unescaped(fields.next()?));
        let (is_whole, options) = (root.as_os_str() == "/", fields.next()?.to_owned());
        let system_options = system.split(' ').nth(2).unwrap_or_default().to_owned();
        Some(Self { id, device, root, place, is_whole, options, kind, system_options })
    }
}

fn unescaped(path: &str) -> PathBuf {
    path.replace(r"\040", " ").replace(r"\011", "\t").replace(r"\012", "\n").replace(r"\134", "\\").into()
}

pub fn mounts(tid: i32) -> io::Result<impl Iterator<Item = Mount>> {
    Ok(read(tid, "mountinfo")?.lines().filter_map(Mount::parse).collect::<Vec<_>>().into_iter())
}

/// A process's arguments, each with its terminating zero.
pub struct Arguments(Vec<u8>);

impl Arguments {
    const LONGEST_BYTES: usize = 64 << 10;
    const LISTED_BYTES: usize = 4096;

    pub fn of(tid: i32) -> Self {
        let mut bytes = Vec::with_capacity(Self::LISTED_BYTES);
        let read =
            open(tid, "cmdline").and_then(|file| file.take(Self::LONGEST_BYTES as u64 + 1).read_to_end(&mut bytes));
        Self(if read.is_ok() { bytes } else { Vec::new() })
    }

    /// All or none, since a part of a command would give another answer.
    pub fn exact(&self) -> Option<impl Iterator<Item = &[u8]>> {
        let bytes = self.0.strip_suffix(b"\0").filter(|bytes| bytes.len() < Self::LONGEST_BYTES)?;
        Some(bytes.split(|byte| *byte == 0))
    }

    /// Cut short where it is too long to list.
    pub fn listed(&self) -> String {
        let start = &self.0[..self.0.len().min(Self::LISTED_BYTES)];
        String::from_utf8_lossy(start).trim_end_matches('\0').replace('\0', " ")
    }
}

pub fn boot_id() -> Option<String> {
    Some(std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
}

/// One of the `AT_*` values that the kernel gave a 64-bit program at its start.
pub fn auxiliary_value(tid: i32, key: u64) -> Option<u64> {
    let bytes = read_to_end(&open(tid, "auxv").ok()?, LONGEST_BYTES).ok()?;
    let mut words = roam_abi::cpu::words_of(&bytes);
    std::iter::from_fn(|| words.next().zip(words.next())).find(|(found, _)| *found == key).map(|(_, value)| value)
}

pub fn read(tid: i32, name: &str) -> io::Result<String> {
    read_to_end(&open(tid, name)?, LONGEST_BYTES).map(to_text)
}

/// Names and arguments need not be UTF-8.
pub(crate) fn to_text(bytes: Vec<u8>) -> String {
    String::from_utf8(bytes).unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into_owned())
}

pub(crate) fn open(tid: i32, name: &str) -> io::Result<File> {
    File::open(format!("/proc/{tid}/{name}")).or_else(|refusal| {
        let task = Task::of(tid).map_err(|_| refusal)?;
        task.even_if_undumpable(|| task.open(name, OFlags::RDONLY))
    })
}

/// Whether any thread of the machine is.
pub fn is_any_waiting_for_disk() -> bool {
    fs::read_to_string("/proc/stat").is_ok_and(|text| !text.contains("\nprocs_blocked 0\n"))
}

/// Fails if the file is longer than `limit_bytes`.
pub fn read_to_end(file: &File, limit_bytes: u64) -> io::Result<Vec<u8>> {
    // These files claim to be empty, so `fs::read` would ask for their size and then read 32 bytes at first, and 32 more.
    const LEAST_ROOM: usize = 4096;
    let mut bytes = Vec::new();
    while bytes.len() as u64 <= limit_bytes {
        bytes.reserve(LEAST_ROOM);
        if rustix::io::read(file, rustix::buffer::spare_capacity(&mut bytes))? == 0 {
            return Ok(bytes);
        }
    }
    Err(io::ErrorKind::FileTooLarge.into())
}

/// A line of `/proc/meminfo`, in bytes.
pub fn meminfo(name: &str) -> u64 {
    let text = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(name));
    value.and_then(|value| value.split_whitespace().next()?.parse().ok()).unwrap_or(0u64) << 10
}

/// The resident part of the files and the shared memory that a process maps, and the private memory that it may write
/// and has not touched.
pub fn file_and_untouched_bytes(tid: i32) -> Option<(u64, u64)> {
    let statm = read(tid, "statm").ok()?;
    let field = |index| Some(statm.split(' ').nth(index)?.parse::<u64>().ok()? * roam_abi::cpu::PAGE);
    let (resident, files, writable) = (field(1)?, field(2)?, field(5)?);
    Some((files, (writable + files).saturating_sub(resident)))
}
