//! Printing the daemon's replies: tables for people, JSON for programs.

use std::collections::HashSet;
use std::convert::Infallible;
use std::io::{self, BufWriter, Write};

use anyhow::{Result, bail};
use jiff::tz::TimeZone;
use roam_protocol::Pid;
use roam_protocol::limits::LimitRow;
use roam_protocol::listing::{
    Event, EventKind, GuestRow, JobRow, MoveRow, NodeRow, NodeState, ProcessRow, printable, quoted, seconds,
};
use roam_protocol::local::{Reply, Request};
use serde::Serialize;

use crate::client::{self, Client, DaemonAway};
use crate::control::RETRY_PAUSE;
use crate::table::{self, bytes, word};

pub fn print(request: Request, json: bool) -> Result<()> {
    let has_many_replies = matches!(request, Request::Losses);
    let mut client = Client::ask(request)?;
    let out = &mut BufWriter::new(io::stdout().lock());
    loop {
        let reply = client.reply()?;
        if let Reply::ClusterJobs { silent, .. } = &reply
            && !silent.is_empty()
        {
            let names: Vec<_> = silent.iter().map(|node| printable(&node.0)).collect();
            eprintln!(
                "roam: no jobs are listed of these nodes, which are down or did not answer: {}",
                names.join(", ")
            );
        }
        if let Reply::Processes { silent, .. } = &reply
            && !silent.is_empty()
        {
            let jobs: Vec<_> = silent.iter().map(u64::to_string).collect();
            eprintln!("roam: no processes are listed of these jobs, whose keepers did not answer: {}", jobs.join(", "));
        }
        let is_last = !has_many_replies || matches!(reply, Reply::Done);
        if json { print_json(out, reply) } else { print_text(out, reply) }?;
        out.flush()?;
        if is_last {
            return Ok(());
        }
    }
}

/// It outlives the daemon. The next one begins with the losses on record, of which this has told.
pub fn follow_events(json: bool) -> Result<()> {
    let out = &mut BufWriter::new(io::stdout().lock());
    let mut told = client::earlier_progress().and_then(|told| serde_json::from_str(&told).ok());
    loop {
        let Err(error) = follow_one_daemon(out, json, &mut told);
        if told.is_none() || !error.is::<DaemonAway>() {
            return Err(error);
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}

/// `told` has the job and PID of each loss so far, once a daemon has answered.
fn follow_one_daemon(out: &mut impl Write, json: bool, told: &mut Option<HashSet<(u64, Pid)>>) -> Result<Infallible> {
    let progress = told.as_ref().map(serde_json::to_string).transpose()?;
    let mut client = Client::ask(Request::Events { follow: true })?.with_progress(progress);
    let earlier = told.clone().unwrap_or_default();
    loop {
        let Reply::Events(mut events) = client.reply()? else { bail!("the daemon answered out of turn") };
        let loss = |event: &Event| (event.kind == EventKind::Lost).then_some((event.job, event.pid));
        events.retain(|event| loss(event).is_none_or(|loss| !earlier.contains(&loss)));
        told.get_or_insert_default().extend(events.iter().filter_map(loss));
        if json { print_json(out, Reply::Events(events)) } else { print_text(out, Reply::Events(events)) }?;
        out.flush()?;
    }
}

pub fn print_slots() -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", slots()?)?)
}

/// The cores of every node that takes guests and fits this home, and of this one.
pub fn slots() -> Result<u32> {
    let Reply::Nodes(nodes) = Client::ask(Request::Nodes)?.reply()? else { bail!("the daemon answered out of turn") };
    let usable = nodes.iter().filter(|node| node.state == NodeState::Up && node.fits || node.this_node);
    Ok(usable.map(|node| node.slots).sum())
}

fn print_json(out: &mut impl Write, reply: Reply) -> io::Result<()> {
    fn line(out: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
        writeln!(out, "{}", serde_json::to_string(value)?)
    }
    match reply {
        Reply::Processes { rows, .. } => line(out, &rows),
        Reply::Jobs(rows) | Reply::ClusterJobs { jobs: rows, .. } => line(out, &rows),
        Reply::Guests(rows) => line(out, &rows),
        Reply::Nodes(rows) => line(out, &rows),
        Reply::Moved(row) => line(out, &row),
        Reply::Limit(row) => line(out, &row),
        Reply::Why(reason) => line(out, &serde_json::json!({ "reason": reason })),
        Reply::Events(events) => events.iter().try_for_each(|event| line(out, event)),
        Reply::Seized { .. }
        | Reply::Confine(_)
        | Reply::InJob { .. }
        | Reply::Done
        | Reply::Overview(_)
        | Reply::Timeline(_) => Ok(()),
    }
}

fn print_text(out: &mut impl Write, reply: Reply) -> io::Result<()> {
    match reply {
        Reply::Processes { rows, .. } => processes(out, rows),
        Reply::Jobs(rows) => jobs(out, rows, false),
        Reply::ClusterJobs { jobs: rows, .. } => jobs(out, rows, true),
        Reply::Guests(rows) => guests(out, rows),
        Reply::Nodes(rows) => nodes(out, rows),
        Reply::Moved(MoveRow { pid, from, to, total_ms, frozen_ms, bytes_sent }) => {
            let sent = bytes(bytes_sent);
            writeln!(
                out,
                "moved {pid} from {from} to {to} in {total_ms:.1} ms: frozen for {frozen_ms:.1} ms, {sent} sent"
            )
        }
        Reply::Limit(row) => limit(out, row),
        Reply::Why(reason) => writeln!(out, "{}", printable(&reason)),
        Reply::Events(events) => {
            let zone = TimeZone::system();
            events.iter().try_for_each(|one| event(out, one, &zone))
        }
        Reply::Seized { .. }
        | Reply::Confine(_)
        | Reply::InJob { .. }
        | Reply::Done
        | Reply::Overview(_)
        | Reply::Timeline(_) => Ok(()),
    }
}

fn limit(out: &mut impl Write, LimitRow { job, cores, limit, pinned, advice }: LimitRow) -> io::Result<()> {
    writeln!(out, "Job {job} gets {cores:.1} cores. Limit: {}.\n{}", word(&limit), printable(&advice))?;
    if pinned.is_empty() {
        return Ok(());
    }
    table::print(out, [">PINNED", "BECAUSE"], pinned.into_iter().map(|(reason, count)| [count.to_string(), reason]))
}

fn processes(out: &mut impl Write, rows: Vec<ProcessRow>) -> io::Result<()> {
    let headings = [">PID", ">JOB", "USER", "NODE", "STATE", ">CPU", ">MEMORY", ">MOVES", "COMMAND"];
    let cells = |row: ProcessRow| {
        let [pid, job, moves] = [row.pid.0 as u64, row.job, row.moves].map(|number| number.to_string());
        let (cpu, memory) = (seconds(row.cpu_seconds), bytes(row.memory_bytes));
        [pid, job, row.user, row.node.0, word(&row.state), cpu, memory, moves, row.command]
    };
    table::print(out, headings, rows.into_iter().map(cells))
}

fn jobs(out: &mut impl Write, rows: Vec<JobRow>, names_homes: bool) -> io::Result<()> {
    let headings = [
        ">JOB",
        "USER",
        "STARTED",
        "STATE",
        ">PROCESSES",
        ">FINISHED",
        ">LOST",
        ">RECOVERED",
        ">MOVES",
        ">CPU",
        ">AWAY",
        ">SENT",
        ">RECEIVED",
        ">TIME",
        ">LEFT",
        "COMMAND",
    ];
    let zone = TimeZone::system();
    let cells = |row: JobRow| {
        let counts = [row.job, row.processes, row.finished, row.lost, row.recovered, row.moves];
        let [job, processes, finished, lost, recovered, moves] = counts.map(|count| count.to_string());
        let job = row.home.iter().filter(|_| names_homes).fold(job, |job, home| format!("{home}:{job}"));
        let started = table::local_time(row.started, &zone).strftime("%b %d %R").to_string();
        let state = match row.status {
            None if row.running => word(&row.state),
            None => "unknown".to_owned(),
            Some(0) => "ended".to_owned(),
            Some(status) => format!("exit {status}"),
        };
        let (cpu, away) = (seconds(row.cpu_seconds), seconds(row.cpu_seconds_away));
        let (time, left) =
            (seconds(row.progress.seconds), if row.running { table::time_left(&row) } else { "-".into() });
        let [sent, received] = [row.bytes_sent, row.bytes_received].map(bytes);
        [
            job,
            row.user,
            started,
            state,
            processes,
            finished,
            lost,
            recovered,
            moves,
            cpu,
            away,
            sent,
            received,
            time,
            left,
            row.command,
        ]
    };
    table::print(out, headings, rows.into_iter().map(cells))
}

fn guests(out: &mut impl Write, rows: Vec<GuestRow>) -> io::Result<()> {
    let headings = ["HOME", "USER", ">JOB", ">CORES", ">PROCESSES", ">MEMORY", ">CPU"];
    let cells = |row: GuestRow| {
        let [job, cores, processes] = [row.job, row.cores.into(), row.processes.into()].map(|count| count.to_string());
        [row.home.0, row.user, job, cores, processes, bytes(row.memory_bytes), seconds(row.cpu_seconds)]
    };
    table::print(out, headings, rows.into_iter().map(cells))
}

fn nodes(out: &mut impl Write, rows: Vec<NodeRow>) -> io::Result<()> {
    let headings = ["NAME", "ADDRESS", "STATE", ">SLOTS", ">LOAD", ">GUESTS", ">FREE MEMORY", "FITS", "CPU"];
    let cells = |row: NodeRow| {
        let (slots, load, guests) = (row.slots.to_string(), format!("{:.2}", row.load), row.guests.to_string());
        let state = row.other_protocol.map_or_else(|| word(&row.state), |other| format!("other protocol ({other})"));
        let (fits, cpu) = (if row.fits { "yes" } else { "no" }.into(), row.cpu.unwrap_or("-".into()));
        [row.name.0, row.address.to_string(), state, slots, load, guests, bytes(row.free_memory_bytes), fits, cpu]
    };
    table::print(out, headings, rows.into_iter().map(cells))
}

fn event(out: &mut impl Write, event: &Event, zone: &TimeZone) -> io::Result<()> {
    let time = table::local_time(event.time, zone);
    write!(out, "{}  {:<7} {}", time.strftime("%F %T%.3f"), word(&event.kind), event.pid)?;
    for (preposition, node) in [("from", &event.from), ("to", &event.to)] {
        node.iter().try_for_each(|node| write!(out, " {preposition} {node}"))?;
    }
    write!(out, ": {}", printable(&event.reason))?;
    if let (Some(command), Some(directory)) = (&event.command, &event.directory) {
        write!(out, ". It was: cd {} && {}", quoted(directory), printable(command))?;
    }
    writeln!(out)
}
