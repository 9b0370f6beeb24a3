//! The daemon's part of [the jobs' files](roam_protocol::job_file), which are in a folder of its state that only root can read.
//!
//! All of this can wait for the disk, so once the daemon serves, it is done through `State::on_disk`.

use std::fs::{self, DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use roam_protocol::job_file::Entry;
use roam_protocol::listing::{Event, JobRow};
use roam_protocol::timeline::Timeline;

use crate::fair_log::User;

const FOLDER: &str = "jobs";

/// All of a file but its timeline.
pub struct SavedJob {
    pub user: User,
    /// It says that the job is running only if its keeper lives.
    pub row: JobRow,
    pub losses: Vec<Event>,
    pub bytes: u64,
}

fn path(state: &Path, job: u64) -> PathBuf {
    state.join(FOLDER).join(job.to_string())
}

/// Returns the file, locked, for the job's keeper.
pub fn create(state: &Path, User { uid, account }: User, row: JobRow) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(state.join(FOLDER))?;
    let file = File::options().append(true).create_new(true).mode(0o600).open(path(state, row.job))?;
    file.try_lock()?;
    append(&file, Entry::Owner { uid, account })?;
    append(&file, Entry::Job(row)).map(|()| file)
}

/// For a job whose keeper could not write its end.
pub fn close(state: &Path, row: JobRow) -> io::Result<()> {
    append(&File::options().append(true).open(path(state, row.job))?, Entry::Job(row))
}

fn append(mut file: &File, entry: Entry) -> io::Result<()> {
    file.write_all(format!("\n{}", serde_json::to_string(&entry)?).as_bytes())
}

pub fn remove(state: &Path, job: u64) {
    let _ = fs::remove_file(path(state, job));
}

pub fn open(state: &Path, job: u64) -> io::Result<File> {
    File::open(path(state, job))
}

pub fn has_keeper(file: &File) -> bool {
    file.try_lock_shared().is_err()
}

/// The oldest first. Files that a power cut or a full disk has left without a job are removed.
pub fn read_all(state: &Path) -> Vec<SavedJob> {
    let entries = fs::read_dir(state.join(FOLDER)).into_iter().flatten().flatten();
    let mut jobs: Vec<u64> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    jobs.sort_unstable();
    let read_or_remove = |job| {
        let saved = read(open(state, job).ok()?).filter(|saved| saved.row.job == job);
        if saved.is_none() {
            remove(state, job);
        }
        saved
    };
    jobs.into_iter().filter_map(read_or_remove).collect()
}

pub fn read(file: File) -> Option<SavedJob> {
    // Asked first, since a keeper that has gone by now has written all that it ever will.
    let (has_keeper, bytes) = (has_keeper(&file), file.metadata().ok()?.len());
    let mut entries = entries(file);
    let (Entry::Owner { uid, account }, Entry::Job(mut row)) = (entries.next()?, entries.next()?) else { return None };
    let mut losses = Vec::new();
    while row.running
        && let Some(entry) = entries.next()
    {
        match entry {
            Entry::Job(later) => row = later,
            Entry::Loss(loss) => losses.push(loss),
            Entry::Owner { .. } | Entry::Timeline(_) => {}
        }
    }
    row.lost = row.lost.max(losses.len() as u64);
    let row = if has_keeper { row } else { without_keeper(row) };
    Some(SavedJob { user: User { uid, account }, row, losses, bytes })
}

/// A job dies with its keeper. If nobody saw that, the last that was heard of it counts as its end.
pub fn without_keeper(row: JobRow) -> JobRow {
    let last_heard = row.started + row.progress.seconds;
    if row.running { row.ended(JobRow::KILLED, last_heard) } else { row }
}

pub fn timeline(file: File) -> Option<Timeline> {
    entries(file).find_map(|entry| if let Entry::Timeline(timeline) = entry { Some(timeline) } else { None })
}

fn entries(file: File) -> impl Iterator<Item = Entry> {
    BufReader::new(file).split(b'\n').map_while(Result::ok).filter_map(|line| serde_json::from_slice(&line).ok())
}
