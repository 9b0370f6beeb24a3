//! Checks roam's promises from outside. It links none of roam's code and believes none of its logs.
//!
//! Ordinary programs (`clients/`) write down what they did and saw, a watcher looks at every node, a seeded plan
//! breaks things, and the rules hold the record against `docs/promises.md`.

mod conduct;
mod entry;
mod history;
mod plan;
mod record;
mod report;
mod rules;
mod tally;
mod watch;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::history::History;
use crate::record::Record;
use crate::report::Figures;

/// Checks roam's promises from outside, under faults
#[derive(Parser)]
enum Command {
    /// Play a scenario in a lab of its own and judge it. The last line of output has the figures, as JSON
    Run {
        #[command(flatten)]
        options: plan::Options,
        /// A new folder for the record. Without this, it is kept only if a promise was broken
        #[arg(long)]
        record: Option<PathBuf>,
    },
    /// Judge records, and add up their figures
    Judge {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// Fail if together they have fewer
        #[arg(long, default_value_t = 0)]
        least_faults: usize,
        #[arg(long, default_value_t = 0)]
        least_moves: usize,
    },
    /// Tell all that a record knows of one process
    Story { record: PathBuf, token: entry::Token },
    /// On a machine of its own: put the clients in a folder
    Install { folder: PathBuf },
    /// On a machine of its own: print scans of it until killed
    Watch {
        /// The folder in which its overseers run
        logs: PathBuf,
        /// The seconds to add to its monotonic clock to get the checker's
        #[arg(long, default_value_t = 0.0, allow_negative_numbers = true)]
        offset: f64,
    },
}

fn main() -> Result<ExitCode> {
    let kept = match Command::parse() {
        Command::Run { options, record } => run(&options, record)?,
        Command::Judge { records, least_faults, least_moves } => {
            let named = |record: &PathBuf| {
                println!("{}", record.display());
                judge(record)
            };
            let all = records.iter().map(named).collect::<Result<Vec<_>>>()?;
            report::print_total(&all);
            let sum = |figure: fn(&Figures) -> usize| all.iter().map(figure).sum::<usize>();
            ensure!(sum(|run| run.faults) >= least_faults, "fewer than {least_faults} faults: add seeds");
            ensure!(sum(|run| run.moves_seen) >= least_moves, "fewer than {least_moves} moves: add seeds");
            sum(|run| run.breaches) == 0
        }
        Command::Story { record, token } => {
            let record = Record::load(&record)?;
            let history = History::new(&record);
            report::print_story(&history, history.processes.get(&token).context("no process has this token")?);
            true
        }
        Command::Install { folder } => conduct::install_clients(&folder).map(|()| true)?,
        Command::Watch { logs, offset } => {
            watch::Watcher::new(Path::new("/"), &logs, offset).watch(&mut io::stdout(), || false).map(|()| true)?
        }
    };
    Ok(if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run(options: &plan::Options, record: Option<PathBuf>) -> Result<bool> {
    ensure!(options.homes < options.nodes, "--homes must be less than --nodes");
    let folder = match &record {
        Some(folder) => fs::create_dir(folder).map(|()| folder.clone()).with_context(|| format!("make {folder:?}"))?,
        None => tempfile::Builder::new().prefix("roam-record-").tempdir_in("/var/tmp")?.keep(),
    };
    conduct::conduct(options, &folder);
    let figures = judge(&folder)?;
    if figures.breaches > 0 {
        eprintln!("`roam-check story {} TOKEN` tells more of a process.", folder.display());
    } else if record.is_none() {
        fs::remove_dir_all(&folder)?;
    }
    ensure!(figures.moves_seen + figures.breaches > 0, "no process was seen to move, so this run shows nothing");
    Ok(figures.breaches == 0)
}

fn judge(folder: &Path) -> Result<Figures> {
    let record = Record::load(folder)?;
    let history = History::new(&record);
    let verdict = rules::judge(&history);
    let figures = Figures { recoveries: tally::Tally::load(folder), ..Figures::new(&history, &verdict) };
    report::print_verdict(&verdict, &figures);
    Ok(figures)
}
