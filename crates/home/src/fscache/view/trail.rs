//! The *trail*: what the first processes of a program ask for as they start at home. Their siblings on hosts will ask the same.
//!
//! It is only a forecast. The keeper looks its steps up when a guest runs that program, with that guest's rights, and
//! gives its host all the pieces.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roam_abi::table::exact::PlainOpen;
use roam_os::path_calls::{Note, PLACES, Recorder};
use roam_protocol::Pid;
use roam_protocol::leased_view::{Subject, Topic, Want};

use super::entries::Piece;

/// With the argument that is their path. `mmap` has none, and its length points nowhere.
const CALLS: [(i64, usize); 12] = {
    use libc::*;
    [
        (SYS_open, 0),
        (SYS_openat, 1),
        (SYS_stat, 0),
        (SYS_lstat, 0),
        (SYS_newfstatat, 1),
        (SYS_statx, 1),
        (SYS_access, 0),
        (SYS_faccessat, 1),
        (SYS_faccessat2, 1),
        (SYS_readlink, 0),
        (SYS_readlinkat, 1),
        (SYS_mmap, 1),
    ]
};
const SCOUTS_OF_PROGRAM: usize = 3;
const MOST_PROGRAMS: usize = 64;
const MOST_SIGHTINGS: usize = 1 << 15;
/// The recorder has room for about three times as long.
const POLL: Duration = Duration::from_millis(20);
/// Recording slows every call on the machine a little. It ends when the trail has not grown for so long.
const QUIET: Duration = Duration::from_secs(1);
/// It waits that long again for each so many steps, up to five times: a heavy start may be waiting for a cold disk.
const STEPS_FOR_QUIET: usize = 50;
/// A program that has added fewer steps is served well enough without the trail.
const LEAST_STEPS: usize = 100;
const MOST_STEPS: usize = 8192;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Step {
    Ask(Topic),
    /// A mapping of the file that this opens.
    Map(Topic),
}

#[derive(Default)]
pub struct Trail {
    programs: HashMap<PathBuf, Program>,
    /// The processes whose calls are being recorded.
    scouts: [i32; PLACES],
    /// While a thread records.
    records_until: Option<Instant>,
    /// With the one scout that has taken it so far. A step joins the trail when a second does, so a process's own files stay out.
    sightings: HashMap<Step, Option<i32>>,
    steps: Vec<Step>,
    looked_up: usize,
    /// A task is looking the steps up.
    has_forerunner: bool,
    /// What has come of that, and with whose rights.
    pieces: Vec<(u32, Weak<Piece>)>,
}

struct Program {
    latest: Pid,
    scouts: Vec<i32>,
    steps: usize,
}

impl Trail {
    /// A process has begun this program. Returns whether `record` has to be called.
    pub fn note_start(&mut self, program: PathBuf, pid: Pid, is_alive: impl Fn(Pid) -> bool) -> bool {
        if self.programs.len() >= MOST_PROGRAMS && !self.programs.contains_key(&program) {
            return false;
        }
        let program = self.programs.entry(program).or_insert(Program { latest: pid, scouts: Vec::new(), steps: 0 });
        let sibling = std::mem::replace(&mut program.latest, pid);
        if program.scouts.len() >= SCOUTS_OF_PROGRAM || sibling == pid || !is_alive(sibling) {
            return false;
        }
        for scout in [sibling, pid].into_iter().skip(program.scouts.len().min(1)) {
            program.scouts.push(scout.0);
            self.scouts.rotate_right(1);
            self.scouts[0] = scout.0;
        }
        self.records_until.replace(Instant::now() + QUIET).is_none()
    }

    /// Has a thread add what the scouts do, until they have started. Without BPF there is no trail.
    pub fn record(trail: Arc<Mutex<Self>>, uid: u32) {
        let record = move || {
            let recorder =
                Recorder::open(&CALLS, uid).inspect_err(|error| tracing::debug!("no trail: {error}")).ok()?;
            let mut opened = HashMap::new();
            loop {
                let notes = std::iter::from_fn(|| recorder.pop()).take(MOST_SIGHTINGS);
                let steps: Vec<_> = notes.filter_map(|note| Some((step_of(&note, &mut opened)?, note.pid))).collect();
                let mut trail = trail.lock();
                recorder.follow(trail.scouts);
                steps.into_iter().for_each(|(step, scout)| trail.sight(step, scout));
                if trail.records_until.take_if(|until| *until <= Instant::now()).is_some() {
                    tracing::debug!(steps = trail.steps.len(), "a trail");
                    return Some(());
                }
                drop(trail);
                std::thread::sleep(POLL);
            }
        };
        let _ = std::thread::Builder::new().name("roam-trail".to_owned()).spawn(record);
    }

    fn sight(&mut self, step: Step, scout: i32) {
        let has_room = self.sightings.len() < MOST_SIGHTINGS;
        match self.sightings.get_mut(&step) {
            Some(first) if first.is_some_and(|first| first != scout) && self.steps.len() < MOST_STEPS => {
                *first = None;
                self.programs.values_mut().filter(|it| it.scouts.contains(&scout)).for_each(|it| it.steps += 1);
                self.steps.push(step);
                let times = (1 + self.steps.len() / STEPS_FOR_QUIET).min(5);
                self.records_until = Some(Instant::now() + QUIET * times as u32);
            }
            None if has_room => _ = self.sightings.insert(step, Some(scout)),
            _ => {}
        }
    }

    pub fn foretells(&self, program: &Path) -> bool {
        self.programs.get(program).is_some_and(|program| program.steps >= LEAST_STEPS)
    }

    /// Returns whether the caller is to look up all that `next` gives.
    pub fn needs_forerunner(&mut self) -> bool {
        self.has_more() && !std::mem::replace(&mut self.has_forerunner, true)
    }

    pub fn add_piece(&mut self, rights: u32, piece: &Arc<Piece>) {
        let piece = Arc::downgrade(piece);
        if !self.pieces.iter().any(|(_, other)| other.ptr_eq(&piece)) {
            self.pieces.push((rights, piece));
        }
    }

    /// Those after the first so many, and how many there are. `None` if there are no more, and none are coming.
    pub fn pieces_after(&self, count: usize, rights: u32) -> Option<(Vec<Arc<Piece>>, usize)> {
        let pieces = self.pieces[count..].iter().filter(|(its, _)| *its == rights);
        (self.has_forerunner || count < self.pieces.len())
            .then(|| (pieces.filter_map(|(_, piece)| piece.upgrade()).collect(), self.pieces.len()))
    }

    /// So many steps at most, and none if the scouts have yet to take them.
    pub fn next(&mut self, most: usize) -> Option<Vec<Step>> {
        self.has_forerunner = self.has_more();
        let range = self.looked_up..self.steps.len().min(self.looked_up + most);
        self.looked_up = range.end;
        self.has_forerunner.then(|| self.steps[range].to_vec())
    }

    fn has_more(&self) -> bool {
        self.looked_up < self.steps.len() || self.records_until.is_some()
    }
}

/// `opened` has what each scout has opened last.
fn step_of(Note { pid, nr, args, path }: &Note, opened: &mut HashMap<i32, Topic>) -> Option<Step> {
    if *nr == libc::SYS_mmap as u64 && args[3] as i32 & libc::MAP_ANONYMOUS == 0 {
        return opened.remove(pid).map(Step::Map);
    }
    let open = |PlainOpen { folder, .. }| Subject::Path { folder, follows_link: true, want: Want::Open };
    let subject = PlainOpen::of(*nr, args).map(open).or_else(|| Subject::of(*nr, args));
    let topic = Topic::of(subject?, Some(path)).filter(Topic::may_be_leased)?;
    if matches!(topic, Topic::Path { want: Want::Open, .. }) {
        opened.insert(*pid, topic.clone());
    }
    Some(Step::Ask(topic))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn topic(number: usize) -> Topic {
        Topic::Path { path: format!("/{number}").into_bytes().into(), follows_link: true, want: Want::Status }
    }

    #[test]
    fn only_what_two_scouts_have_asked_is_looked_up_and_only_for_their_program() {
        let mut trail = Trail::default();
        assert_eq!([1, 2].map(|pid| trail.note_start("python".into(), Pid(pid), |_| true)), [false, true]);
        (0..200).for_each(|number| trail.sight(Step::Ask(topic(number)), 1));
        assert!(!trail.foretells("python".as_ref()));
        (0..110).for_each(|number| trail.sight(Step::Ask(topic(number)), 2));
        assert!(trail.foretells("python".as_ref()) && !trail.foretells("sh".as_ref()));
        assert!(trail.needs_forerunner() && !trail.needs_forerunner());
        assert_eq!([100; 3].map(|most| trail.next(most).map(|steps| steps.len())), [Some(100), Some(10), Some(0)]);
        trail.records_until = None;
        assert!(trail.next(100).is_none());
    }
}
