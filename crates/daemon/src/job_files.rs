//! The daemon's part of [the jobs' files](roam_protocol::job_file), which are in a folder of its state that only root can read.
//!
//! All of this can wait for the disk, so once the daemon serves, it is done through `State::on_disk`.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use roam_os::procfs::{Stat, boot_id};
use roam_protocol::Pid;
use roam_protocol::job_file::{Entry, ROOM_FOR_END_BYTES};
use roam_protocol::listing::{Event, JobRow, JobState};
use roam_protocol::timeline::Timeline;

use crate::fair_log::User;
use crate::rolls;

/// The pause before a write that the disk has refused is tried again.
pub const DISK_RETRY: Duration = Duration::from_secs(3);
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
    /// Otherwise a job without a keeper is only taken to have ended.
    pub has_end: bool,
}

fn path(state: &Path, job: u64) -> PathBuf {
    state.join(FOLDER).join(job.to_string())
}

/// Returns the file, locked, for the job's keeper. If the disk has no room it is left empty, and the keeper begins it later.
pub fn create(state: &Path, user: User, row: JobRow) -> io::Result<File> {
    let file = open_to_append(state, row.job, File::options().create_new(true))?;
    file.try_lock()?;
    let job = row.job;
    let room = roam_os::disk::reserve_after_end(&file, 2 * ROOM_FOR_END_BYTES);
    if let Err(error) = room.and_then(|()| append(&file, [owner(user), Entry::Job(row)])) {
        tracing::warn!(job, %error, "this job will not be recorded on the disk until that has room");
        file.set_len(0)?;
    }
    Ok(file)
}

fn open_to_append(state: &Path, job: u64, options: &mut OpenOptions) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(state.join(FOLDER))?;
    options.append(true).mode(0o600).open(path(state, job))
}

fn owner(User { uid, account }: User) -> Entry {
    Entry::Owner { uid, account, boot: boot_id() }
}

/// Adds what the file lacks of a job that has ended, from what the daemon knows of its `losses`. The keeper may have died, had no
/// room, or written to a file that has been replaced by a copy. Fails as long as anything is left out.
pub fn close(state: &Path, user: User, row: JobRow, mut losses: Vec<Entry>) -> io::Result<()> {
    let job = row.job;
    let write = |file: File| match read(state, open(state, job)?) {
        Some(saved) => {
            let known = HashSet::<_>::from_iter(saved.losses.iter().map(identity));
            losses.retain(
                |it| if let Entry::Loss(loss) = it { !known.contains(&identity(loss)) } else { !saved.has_end },
            );
            let needs_roll = losses.iter().any(|it| matches!(it, Entry::Unfinished(_)));
            let mut text = Vec::new();
            append(&mut text, losses)?;
            let room = match text.len() as u64 {
                0 => Ok(()),
                bytes => {
                    roam_os::disk::reserve_after_end(&file, bytes + ROOM_FOR_END_BYTES).inspect_err(|_| text.clear())
                }
            };
            // The end has its room, and waits for no loss. But the roll of a job that has an end is not read again.
            let is_end_due = !saved.has_end && (room.is_ok() || !needs_roll);
            append(&mut text, is_end_due.then_some(Entry::Job(row)))?;
            (&file).write_all(&text).inspect_err(|_| _ = file.set_len(saved.bytes)).and(room)
        }
        None => {
            let head = [owner(user), Entry::Job(JobRow { running: true, ..row.clone() })];
            file.set_len(0)?;
            append(&file, head.into_iter().chain(losses).chain([Entry::Job(row)])).inspect_err(|_| _ = file.set_len(0))
        }
    };
    let written = open_to_append(state, job, File::options().create(true)).and_then(write);
    written.inspect_err(|_| _ = fs::set_permissions(path(state, job), Permissions::from_mode(UNWRITTEN_END)))
}

/// The time is cut to seconds, since its last digit may change on the way through JSON.
pub fn identity(loss: &Event) -> (Pid, u64) {
    (loss.pid, loss.time as u64)
}

fn append(mut file: impl Write, entries: impl IntoIterator<Item = Entry>) -> io::Result<()> {
    entries.into_iter().try_for_each(|entry| file.write_all(format!("\n{}", serde_json::to_string(&entry)?).as_bytes()))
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

/// The oldest first. Files that a power cut or a full disk has left without a job or a keeper are removed.
pub fn read_all(state: &Path) -> Vec<SavedJob> {
    let entries = fs::read_dir(state.join(FOLDER)).into_iter().flatten().flatten();
    let mut jobs: Vec<u64> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    jobs.sort_unstable();
    let read_or_remove = |job| {
        let file = open(state, job).ok()?;
        let (has_keeper, saved) = (has_keeper(&file), read(state, file).filter(|saved| saved.row.job == job));
        if saved.is_none() && !has_keeper && open(state, job).is_ok_and(may_be_own) {
            remove(state, job);
        }
        saved
    };
    jobs.into_iter().filter_map(read_or_remove).collect()
}

/// Whether it begins as a job's file does, or with the zeros that a power cut can leave.
fn may_be_own(mut file: File) -> bool {
    let mut head = [0; 2];
    file.read(&mut head).is_ok() && matches!(head, [0 | b'\n', 0 | b'{'])
}

pub fn read(state: &Path, file: File) -> Option<SavedJob> {
    // Asked first, since a keeper that has gone by now has written all that it ever will.
    let (mut has_keeper, status) = (has_keeper(&file), file.metadata().ok()?);
    let mut entries = entries(file);
    let (Entry::Owner { uid, account, boot }, Entry::Job(mut row)) = (entries.next()?, entries.next()?) else {
        return None;
    };
    let (mut losses, mut unfinished) = (Vec::new(), Vec::new());
    while (row.running || row.lost > losses.len() as u64)
        && let Some(entry) = entries.next()
    {
        match entry {
            Entry::Job(later) => row = later,
            Entry::Keeper(Pid(pid), start_ticks) => {
                let is_it = |process: Stat| process.start_ticks() == start_ticks && process.state != 'Z';
                has_keeper |= Stat::of_process(pid).is_ok_and(is_it) && boot == boot_id();
            }
            Entry::Loss(loss) => losses.push(loss),
            Entry::Unfinished(event) => unfinished.push(event),
            Entry::Owner { .. } | Entry::Timeline(_) => {}
        }
    }
    // A keeper whose disk was slow may have written what the daemon had already.
    let mut seen = HashSet::new();
    losses.retain(|loss| seen.insert(identity(loss)));
    row.lost = row.lost.max(losses.len() as u64);
    if row.running && has_keeper {
        row.state = JobState::Running;
    } else if row.running && unfinished.is_empty() {
        let reason = if boot == boot_id() { rolls::EITHER_DIED } else { rolls::HOME_DIED };
        unfinished = rolls::read(state, row.job).unfinished(&row, reason);
    }
    let has_end = !row.running;
    let may_lack_end = status.mode() & 0o777 == UNWRITTEN_END || !has_keeper && boot != boot_id();
    let row = match has_keeper {
        _ if row.running && may_lack_end => JobRow { status: None, ..without_keeper(row) },
        true => row,
        false => without_keeper(row),
    };
    Some(SavedJob { user: User { uid, account }, row, losses, unfinished, bytes: status.len(), has_end })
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
