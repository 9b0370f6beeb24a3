//! `roam trace`: a job's timeline in the Chrome trace format, which https://ui.perfetto.dev opens.
//!
//! Each node is drawn as a group of lanes, as many as it had processes at once. Arrows follow a process from lane to lane.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use roam_protocol::local::{Reply, Request};
use roam_protocol::timeline::{Doing, Fate, Life, Span, Timeline};
use serde_json::{Value, json};

use crate::client::Client;

/// The format's numbers for the groups: the job's counters, then the nodes, and last the held.
const JOB_GROUP: u32 = 1;
const FIRST_NODE_GROUP: u32 = 2;
const HELD_GROUP: u32 = 100_000;

#[derive(clap::Args)]
pub struct Trace {
    /// A number from `roam jobs` [default: your latest]
    job: Option<u64>,
    /// The file to write [default: standard output, or roam-JOB.json if that is a terminal]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl Trace {
    pub fn write(self) -> Result<()> {
        let Reply::Timeline(timeline) = Client::ask(Request::Timeline(self.job))?.reply()? else {
            bail!("the daemon answered out of turn")
        };
        if timeline.left_out > 0 {
            eprintln!("roam: the job was too eventful to record whole; {} spans are left out", timeline.left_out);
        }
        let default = || io::stdout().is_terminal().then(|| format!("roam-{}.json", timeline.job).into());
        let Some(path) = self.output.or_else(default) else { return Ok(write(io::stdout().lock(), &timeline)?) };
        File::create(&path)
            .and_then(|file| write(file, &timeline))
            .with_context(|| format!("writing {}", path.display()))?;
        eprintln!("Wrote {}. Open it at https://ui.perfetto.dev", path.display());
        Ok(())
    }
}

fn write(out: impl Write, timeline: &Timeline) -> io::Result<()> {
    let Timeline { job, command, started, fleeting, left_out, .. } = timeline;
    let about =
        json!({ "job": job, "command": command, "started": started, "fleeting": fleeting, "left_out": left_out });
    let mut out = BufWriter::new(out);
    write!(out, r#"{{"displayTimeUnit":"ms","otherData":{about},"traceEvents":["#)?;
    for (index, event) in groups(timeline).chain(counters(timeline)).chain(slices(timeline)).enumerate() {
        write!(out, "{}\n{event}", if index == 0 { "" } else { "," })?;
    }
    writeln!(out, "\n]}}")?;
    out.flush()
}

fn groups(timeline: &Timeline) -> impl Iterator<Item = Value> {
    let name = |(index, node)| (FIRST_NODE_GROUP + index, format!("{node}{}", if index == 0 { " (home)" } else { "" }));
    let others = [(JOB_GROUP, format!("job {}: {}", timeline.job, timeline.command)), (HELD_GROUP, "held".to_owned())];
    (0..).zip(&timeline.nodes).map(name).chain(others).flat_map(|(group, name)| {
        [
            json!({ "ph": "M", "name": "process_name", "pid": group, "args": { "name": name } }),
            json!({ "ph": "M", "name": "process_sort_index", "pid": group, "args": { "sort_index": group } }),
        ]
    })
}

/// How many processes were doing what, at each moment at which that changed.
fn counters(timeline: &Timeline) -> impl Iterator<Item = Value> {
    let mut changes: BTreeMap<(&str, u64), i64> = BTreeMap::new();
    for (span, until_us) in timeline.lives.iter().flat_map(Life::stretches) {
        let name = match span.doing {
            Doing::Running if span.node == 0 => "at home",
            Doing::Running => "away",
            doing => word(doing),
        };
        *changes.entry((name, span.since_us)).or_default() += 1;
        *changes.entry((name, until_us)).or_default() -= 1;
    }
    // Each counter ends at zero, where the next begins.
    changes.into_iter().scan(0, |count, ((name, time_us), change)| {
        *count += change;
        Some(json!({ "ph": "C", "name": name, "pid": JOB_GROUP, "ts": time_us, "args": { "processes": count } }))
    })
}

fn slices(timeline: &Timeline) -> impl Iterator<Item = Value> {
    let spans = timeline.lives.iter().enumerate().flat_map(|(number, life)| {
        life.stretches().enumerate().map(move |(index, (span, until_us))| (number, index, span, until_us))
    });
    let mut spans: Vec<_> = spans.collect();
    spans.sort_by_key(|(_, _, span, _)| span.since_us);
    let mut lanes = Lanes::default();
    spans.into_iter().flat_map(move |(number, index, span, until_us)| {
        let life = &timeline.lives[number];
        let group = if span.doing == Doing::Held { HELD_GROUP } else { FIRST_NODE_GROUP + u32::from(span.node) };
        let (lane, is_new) = lanes.take(group, number, span.since_us, until_us);
        let event = |phase: &str, name: &str, time_us: u64, mut rest: Value| {
            let common = [("ph", json!(phase)), ("name", json!(name)), ("ts", json!(time_us)), ("pid", json!(group))];
            common.into_iter().chain([("tid", json!(lane))]).for_each(|(key, value)| rest[key] = value);
            rest
        };
        let slice =
            json!({ "cat": word(span.doing), "dur": until_us - span.since_us, "args": details(timeline, life, span) });
        let mut events = vec![event("X", title(timeline, span), span.since_us, slice)];
        if is_new {
            events.push(event("M", "thread_name", 0, json!({ "args": { "name": "lane" } })));
        }
        let is_last = index + 1 == life.spans.len();
        if life.spans.len() > 1 {
            let phase = match index {
                0 => "s",
                _ if is_last => "f",
                _ => "t",
            };
            events.push(event(
                phase,
                "process",
                span.since_us,
                json!({ "cat": "process", "id": number + 1, "bp": "e" }),
            ));
        }
        if let (Fate::Lost(reason), true) = (life.fate, is_last) {
            let args = json!({ "pid": life.pid, "reason": text(timeline, reason) });
            events.push(event("i", "lost", until_us, json!({ "cat": "lost", "s": "p", "args": args })));
        }
        events
    })
}

/// Slices of one lane must not overlap. Lanes are numbered across all groups, since the format takes them for threads.
#[derive(Default)]
struct Lanes {
    /// For each group's lanes: the number, who had it last, and until when.
    groups: BTreeMap<u32, Vec<(u32, usize, u64)>>,
    count: u32,
}

impl Lanes {
    /// The lane's number, and whether it is new. A process keeps its lane if it can.
    fn take(&mut self, group: u32, life: usize, since_us: u64, until_us: u64) -> (u32, bool) {
        let lanes = self.groups.entry(group).or_default();
        let free = lanes.iter_mut().filter(|(_, _, free_us)| *free_us <= since_us);
        if let Some(lane) = free.min_by_key(|(_, last, _)| *last != life) {
            *lane = (lane.0, life, until_us);
            return (lane.0, false);
        }
        self.count += 1;
        lanes.push((HELD_GROUP + self.count, life, until_us));
        (HELD_GROUP + self.count, true)
    }
}

fn details(timeline: &Timeline, life: &Life, span: &Span) -> Value {
    json!({
        "pid": life.pid,
        "parent": life.parent,
        "command": text(timeline, span.command),
        "node": timeline.nodes.get(usize::from(span.node)),
        "why_there": text(timeline, span.why),
        "cpu_seconds_in_all": life.cpu_ns as f64 / 1e9,
    })
}

/// Viewers colour a slice by its name, so all runs of one program share theirs.
fn title<'a>(timeline: &'a Timeline, span: &Span) -> &'a str {
    let program = text(timeline, span.command).split(' ').next().and_then(|path| path.rsplit('/').next());
    program.filter(|program| span.doing == Doing::Running && !program.is_empty()).unwrap_or(word(span.doing))
}

fn text(timeline: &Timeline, index: u16) -> &str {
    timeline.texts.get(usize::from(index)).map_or("", String::as_str)
}

fn word(doing: Doing) -> &'static str {
    match doing {
        Doing::Running => "running",
        Doing::Held => "held",
        Doing::Moving => "moving",
        Doing::Recovering => "recovering",
        Doing::Unrecorded => "unrecorded",
    }
}
