//! The daemon's part of [the jobs' files](roam_protocol::job_file), which are in a folder of its state that only root can read.
//!
//! All of this can wait for the disk, so once the daemon serves, it is done through `State::on_disk`.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use roam_protocol::job_file::{Entry, ROOM_FOR_END_BYTES};
use roam_protocol::listing::{Event, JobRow, JobState};
use roam_protocol::timeline::Timeline;

use crate::fair_log::User;
use crate::rolls;

const FOLDER: &str = "jobs";
/// The mode of a file whose job's end could not be written, as where room cannot be reserved. A mode needs no room.
const UNWRITTEN_END: u32 = 0o400;

/// All of a file but its timeline.
pub struct SavedJob {
    pub user: User,
    /// It says that the job is running only if its keeper lives.
    pub row: JobRow,
    pub losses: Vec<Event>,
    pub unfinished: Vec<Event>,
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
    roam_os::disk::reserve_after_end(&file, 2 * ROOM_FOR_END_BYTES)?;
    append(&file, Entry::Owner { uid, account, boot: boot_id() })?;
    append(&file, Entry::Job(row)).map(|()| file)
}

fn boot_id() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
}

/// For a job whose keeper has died. Its end follows.
pub fn add_unfinished(state: &Path, job: u64, events: Vec<Event>) -> io::Result<()> {
    let mut text = Vec::new();
    events.into_iter().try_for_each(|event| append(&mut text, Entry::Unfinished(event)))?;
    let mut file = File::options().append(true).open(path(state, job))?;
    roam_os::disk::reserve_after_end(&file, text.len() as u64 + ROOM_FOR_END_BYTES)?;
    file.write_all(&text)
}

/// For a job whose keeper could not write its end.
pub fn close(state: &Path, row: JobRow) {
    let (job, path) = (row.job, path(state, row.job));
    let written = File::options().append(true).open(&path).and_then(|file| append(&file, Entry::Job(row)));
    if let Err(error) = written {
        let is_marked = fs::set_permissions(&path, Permissions::from_mode(UNWRITTEN_END)).is_ok();
        tracing::warn!(job, is_marked, %error, "the end of this job is not recorded on the disk");
    }
}

fn append(mut file: impl Write, entry: Entry) -> io::Result<()> {
    file.write_all(format!("\n{}", serde_json::to_string(&entry)?).as_bytes())
}

pub fn remove(state: &Path, job: u64) {
    rolls::remove(state, job);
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
        let saved = read(state, open(state, job).ok()?).filter(|saved| saved.row.job == job);
        if saved.is_none() {
            remove(state, job);
        }
        saved
    };
    jobs.into_iter().filter_map(read_or_remove).collect()
}

pub fn read(state: &Path, file: File) -> Option<SavedJob> {
    // Asked first, since a keeper that has gone by now has written all that it ever will.
    let (has_keeper, status) = (has_keeper(&file), file.metadata().ok()?);
    let mut entries = entries(file);
    let (Entry::Owner { uid, account, boot }, Entry::Job(mut row)) = (entries.next()?, entries.next()?) else {
        return None;
    };
    let (mut losses, mut unfinished) = (Vec::new(), Vec::new());
    while row.running
        && let Some(entry) = entries.next()
    {
        match entry {
            Entry::Job(later) => row = later,
            Entry::Loss(loss) => losses.push(loss),
            Entry::Unfinished(event) => unfinished.push(event),
            Entry::Owner { .. } | Entry::Timeline(_) => {}
        }
    }
    row.lost = row.lost.max(losses.len() as u64);
    if row.running && has_keeper {
        row.state = JobState::Running;
    } else if row.running && unfinished.is_empty() {
        let reason = if boot == boot_id() { rolls::EITHER_DIED } else { rolls::HOME_DIED };
        unfinished = rolls::read(state, row.job).unfinished(&row, reason);
    }
    let may_lack_end = status.mode() & 0o777 == UNWRITTEN_END || !has_keeper && boot != boot_id();
    let row = match has_keeper {
        _ if row.running && may_lack_end => JobRow { status: None, ..without_keeper(row) },
        true => row,
        false => without_keeper(row),
    };
    Some(SavedJob { user: User { uid, account }, row, losses, unfinished, bytes: status.len() })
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
