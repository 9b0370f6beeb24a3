//! `stat`, `status` and their kin: identity from home, memory from the body, and counters that cover both.

use roam_abi::cpu::PAGE;

use super::ProcSample;
use crate::link::Report;
use crate::usage::Usage;

const TICK_NS: u64 = 10_000_000;

/// Fields of `stat`, by their numbers in proc(5).
const STATE: usize = 3;
const FAULTS_AND_TIMES: usize = 10;
const THREADS: usize = 20;
const VIRTUAL_SIZE: usize = 23;
const RESIDENT: usize = 24;
const PENDING_AND_BLOCKED: [usize; 2] = [31, 32];

/// What the home kernel's text has wrong.
#[derive(Clone, Copy, Debug, Default)]
pub struct Amendment {
    /// Of the process, or of the thread if the file is under `task`.
    pub own: Counts,
    pub thread: Counts,
    pub children_away: Usage,
    /// Those of a deputy that are not the program's.
    pub spare_threads: u64,
    pub state: State,
    /// Signals that the keeper has blocked in the thread, and the program has not.
    pub hidden_signals: u64,
    /// For a process that is away, in case its host cannot show it.
    pub last_report: Option<Report>,
}

/// What the thread would be doing natively. A deputy sleeps while its body runs, and a traced thread's stops all look alike.
#[derive(Clone, Copy, Debug, Default)]
pub enum State {
    #[default]
    Running,
    Asleep,
    Stopped,
    /// It waits at home in a call of the program's, and the kernel says how.
    InCall,
}

/// How to get from the home kernel's counters to those of a native run.
#[derive(Clone, Copy, Debug)]
pub enum Counts {
    /// It is away, and has been told these.
    Told(Usage),
    /// Rounding must not make a sum fall below what it may have been told before it came home.
    Added { away: Usage, at_least: Usage },
}

impl Default for Counts {
    fn default() -> Self {
        Self::Added { away: Usage::default(), at_least: Usage::default() }
    }
}

type Counter = fn(&Usage) -> u64;

impl Counts {
    fn amend(&self, at_home: u64, counter: Counter) -> u64 {
        match self {
            Self::Told(usage) => counter(usage),
            Self::Added { away, at_least } => at_home.saturating_add(counter(away)).max(counter(at_least)),
        }
    }
}

impl Amendment {
    pub(super) fn stat(&self, home: &[u8], sample: Option<&ProcSample>) -> Vec<u8> {
        let (name, mut fields) = split_stat(home);
        let body = sample.map(|sample| split_stat(&sample.text).1).unwrap_or_default();
        let of_body = |field: usize| body.get(field - STATE).map_or("", String::as_str);
        let mut amend = |field: usize, amended: &dyn Fn(&str) -> String| {
            fields.get_mut(field - STATE).into_iter().for_each(|word| *word = amended(word));
        };
        amend(STATE, &|word| self.state(word).unwrap_or(word)[..1].to_owned());

        amend(THREADS, &|word| number(word).saturating_sub(self.spare_threads).to_string());
        for field in PENDING_AND_BLOCKED {
            amend(field, &|word| (number(word) & !self.hidden_signals).to_string());
        }
        let children = Counts::Added { away: self.children_away, at_least: Usage::default() };
        let [minor, major]: [Counter; 2] = [|usage| usage.minor_faults, |usage| usage.major_faults];
        let [user, system]: [Counter; 2] = [|usage| usage.user_ns / TICK_NS, |usage| usage.system_ns / TICK_NS];
        let own = self.own;
        let faults = [(own, minor), (children, minor), (own, major), (children, major)];
        let times = [(own, user), (own, system), (children, user), (children, system)];
        for (field, (counts, counter)) in (FAULTS_AND_TIMES..).zip(faults.into_iter().chain(times)) {
            amend(field, &|word| counts.amend(number(word), counter).to_string());
        }
        if let Some(sample) = sample {
            amend(VIRTUAL_SIZE, &|_| number(of_body(VIRTUAL_SIZE)).saturating_sub(sample.stub.bytes).to_string());
            amend(RESIDENT, &|_| number(of_body(RESIDENT)).to_string());
        } else if let Some(report) = self.last_report {
            amend(VIRTUAL_SIZE, &|_| report.mapped_bytes.max(report.resident_bytes).to_string());
            amend(RESIDENT, &|_| (report.resident_bytes / PAGE).to_string());
        }
        [name, b" ", fields.join(" ").as_bytes(), b"\n"].concat()
    }

    pub(super) fn status(&self, home: &[u8], sample: Option<&ProcSample>) -> Vec<u8> {
        let body = sample.map(|sample| String::from_utf8_lossy(&sample.text)).unwrap_or_default();
        let of_body = |key: &str| body.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(":\t"));
        let body_kib = |key: &str| {
            if let (None, Some(report)) = (sample, &self.last_report) {
                return reported_kib(&String::from_utf8_lossy(home), key, report);
            }
            let stub_bytes = match key {
                "VmSize" | "VmPeak" => sample?.stub.bytes,
                "VmData" => sample?.stub.data_bytes,
                "VmLib" => sample?.stub.code_bytes,
                _ => 0,
            };
            Some(number(of_body(key)?).saturating_sub(stub_bytes / 1024))
        };
        let (Counts::Told(usage) | Counts::Added { away: usage, .. }) = self.own;
        let amended = |line: &[u8]| {
            let (key, value) = str::from_utf8(line).ok()?.split_once(":\t")?;
            let kib = |kib: u64| format!("{kib:8} kB");
            let value = match key {
                "State" => self.state(value)?.to_owned(),
                "Threads" => number(value).saturating_sub(self.spare_threads).to_string(),
                "TracerPid" => "0".to_owned(),
                "SigPnd" | "ShdPnd" | "SigBlk" => {
                    format!("{:016x}", u64::from_str_radix(value.trim(), 16).ok()? & !self.hidden_signals)
                }
                "voluntary_ctxt_switches" => self.thread.amend(number(value), |usage| usage.waits).to_string(),
                "nonvoluntary_ctxt_switches" => self.thread.amend(number(value), |usage| usage.preemptions).to_string(),
                "VmPeak" => kib(number(value).max(body_kib(key)?)),
                "VmHWM" => kib(number(value).max(usage.peak_resident_kib).max(body_kib(key).unwrap_or(0))),
                _ if key.starts_with("Vm") || key.starts_with("Rss") => kib(body_kib(key)?),
                _ => return None,
            };
            Some(format!("{key}:\t{value}\n").into_bytes())
        };
        let lines = home.split_inclusive(|byte| *byte == b'\n');
        lines.flat_map(|line| amended(line).unwrap_or_else(|| line.to_vec())).collect()
    }

    pub(super) fn schedstat(&self, home: &[u8]) -> Vec<u8> {
        let home = String::from_utf8_lossy(home);
        let (cpu_ns, rest) = home.split_once(' ').unwrap_or_default();
        format!("{} {rest}", self.thread.amend(number(cpu_ns), |usage| usage.cpu_ns)).into_bytes()
    }

    /// Like the kernel's, these counts include those of reaped children.
    pub(super) fn io(&self, home: &[u8]) -> Vec<u8> {
        let (Counts::Told(usage) | Counts::Added { away: usage, .. }) = self.own;
        let unseen = usage + self.children_away;
        let amended = |line: &str| {
            let (key, value) = line.split_once(": ").unwrap_or_default();
            let more = match key {
                "syscr" => unseen.cached_reads,
                "rchar" => unseen.cached_bytes,
                "syscw" => unseen.writes,
                "wchar" => unseen.written_bytes,
                _ => 0,
            };
            format!("{key}: {}\n", number(value).saturating_add(more))
        };
        String::from_utf8_lossy(home).lines().map(amended).collect::<String>().into_bytes()
    }

    /// `None` if the home kernel is right.
    fn state(&self, home: &str) -> Option<&'static str> {
        match self.state {
            _ if home.starts_with(['Z', 'X']) => None,
            State::Running => Some("R (running)"),
            State::Stopped => Some("T (stopped)"),
            State::InCall if !home.starts_with('t') => None,
            State::Asleep | State::InCall => Some("S (sleeping)"),
        }
    }
}

/// A report has only two sizes. What they have beyond the deputy's counts as the process's own data.
fn reported_kib(home: &str, key: &str, report: &Report) -> Option<u64> {
    let at_home = |key: &str| home.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':')).map_or(0, number);
    let [resident, mapped] =
        [report.resident_bytes, report.mapped_bytes.max(report.resident_bytes)].map(|it| it / 1024);
    match key {
        "VmSize" | "VmPeak" => Some(mapped),
        "VmRSS" | "VmHWM" => Some(resident),
        "VmData" => Some((mapped + at_home(key)).saturating_sub(at_home("VmSize"))),
        "RssAnon" => Some((resident + at_home(key)).saturating_sub(at_home("VmRSS"))),
        _ => None,
    }
}

pub(super) fn statm(sample: &ProcSample) -> Vec<u8> {
    let stub_bytes = [sample.stub.bytes, 0, 0, 0, 0, sample.stub.data_bytes, 0];
    let text = String::from_utf8_lossy(&sample.text);
    let fields = text.split_ascii_whitespace().zip(stub_bytes);
    let pages: Vec<_> = fields.map(|(pages, bytes)| number(pages).saturating_sub(bytes / PAGE).to_string()).collect();
    (pages.join(" ") + "\n").into_bytes()
}

/// The PID with the name, which may hold any byte, and the fields that follow.
fn split_stat(text: &[u8]) -> (&[u8], Vec<String>) {
    let (name, fields) = text.split_at(text.iter().rposition(|byte| *byte == b')').map_or(0, |end| end + 1));
    (name, String::from_utf8_lossy(fields).split_ascii_whitespace().map(str::to_owned).collect())
}

fn number(text: &str) -> u64 {
    text.split_ascii_whitespace().next().and_then(|word| word.parse().ok()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::views::Stub;

    const HOME: &[u8] = b"7 (a) \xff) t 1 7 7 0 -1 0 10 20 0 0 3 1 5 0 20 0 1 0 99 4096 1 0\n";

    fn ticks(user: u64) -> Usage {
        Usage { user_ns: user * TICK_NS, ..Usage::default() }
    }

    #[test]
    fn at_home_the_time_away_is_added_and_never_falls() {
        let own = Counts::Added { away: ticks(100), at_least: Usage { system_ns: 2 * TICK_NS, ..ticks(50) } };
        let amended = Amendment { own, children_away: ticks(10), ..Amendment::default() }.stat(HOME, None);
        assert_eq!(amended, b"7 (a) \xff) R 1 7 7 0 -1 0 10 20 0 0 103 2 15 0 20 0 1 0 99 4096 1 0\n");
    }

    #[test]
    fn a_hosts_nonsense_changes_only_what_is_the_hosts_to_say() {
        let (text, usage) = (b"\xff) \xc3 1".to_vec(), ticks(8));
        let stub = Stub { bytes: u64::MAX, ..Stub::default() };
        let sample = ProcSample { text, process: usage, thread: usage, stub, is_asleep: true };
        let amended = Amendment { own: Counts::Told(usage), state: State::Asleep, ..Amendment::default() }
            .stat(HOME, Some(&sample));
        assert_eq!(amended, b"7 (a) \xff) S 1 7 7 0 -1 0 0 20 0 0 8 0 5 0 20 0 1 0 99 0 0 0\n");
    }
}
