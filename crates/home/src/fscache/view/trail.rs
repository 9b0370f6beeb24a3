//! The *trail*: what the first processes of a program ask for as they start at home. Their siblings on hosts will ask the same.
//!
//! It is only a forecast. The keeper looks its steps up for a guest that has begun to take them, with that guest's rights.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roam_os::path_calls::{Note, PLACES, Recorder};
use roam_protocol::Pid;
use roam_protocol::leased_view::{Subject, Topic, Want};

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
/// Any program takes a few steps of any other's, for the C library.
const FOLLOWED_FROM: usize = 4;
/// The keeper goes so many steps ahead for each that guests have taken.
const LEAD_FOR_EACH: usize = 32;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Step {
    Ask(Topic),
    /// A mapping of the file that this opens.
    Map(Topic),
}

#[derive(Default)]
pub struct Trail {
    /// For each program, its latest process and how many have been *scouts*, whose calls are recorded.
    programs: HashMap<PathBuf, (Pid, usize)>,
    scouts: [i32; PLACES],
    /// While a thread records.
    records_until: Option<Instant>,
    sightings: HashMap<Step, Sighting>,
    steps: Vec<Step>,
    /// How many steps guests have asked for, how many have been looked up, and how many should be.
    taken: usize,
    looked_up: usize,
    wanted: usize,
    has_forerunner: bool,
}

/// A step joins the trail when a second scout takes it. So a process's own files stay out.
#[derive(Clone, Copy)]
enum Sighting {
    By(i32),
    At { index: usize, is_taken: bool },
}

impl Trail {
    /// A process has begun this program. Returns whether `record` has to be called.
    pub fn note_start(&mut self, program: PathBuf, pid: Pid, is_alive: impl Fn(Pid) -> bool) -> bool {
        if self.programs.len() >= MOST_PROGRAMS && !self.programs.contains_key(&program) {
            return false;
        }
        let (latest, count) = self.programs.entry(program).or_insert((pid, 0));
        let sibling = std::mem::replace(latest, pid);
        if *count >= SCOUTS_OF_PROGRAM || sibling == pid || !is_alive(sibling) {
            return false;
        }
        for scout in [sibling, pid].into_iter().skip((*count > 0).into()) {
            *count += 1;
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
            Some(sighting) if matches!(*sighting, Sighting::By(first) if first != scout) => {
                *sighting = Sighting::At { index: self.steps.len(), is_taken: false };
                self.steps.push(step);
                let times = (1 + self.steps.len() / STEPS_FOR_QUIET).min(5);
                self.records_until = Some(Instant::now() + QUIET * times as u32);
            }
            None if has_room => _ = self.sightings.insert(step, Sighting::By(scout)),
            _ => {}
        }
    }

    /// A guest asks for this, with that `Ask::run`. Returns whether the caller is to look up all that `next` gives.
    pub fn note_ask(&mut self, topic: &Topic, run: u32) -> bool {
        let Some(Sighting::At { index, is_taken }) = self.sightings.get_mut(&Step::Ask(topic.clone())) else {
            return false;
        };
        self.taken += usize::from(!std::mem::replace(is_taken, true));
        let taken = self.taken.max(run as usize);
        if taken >= FOLLOWED_FROM {
            self.wanted = self.wanted.max(*index + LEAD_FOR_EACH * taken);
        }
        self.has_more() && !std::mem::replace(&mut self.has_forerunner, true)
    }

    /// So many steps at most, and none if the scouts have yet to take them.
    pub fn next(&mut self, most: usize) -> Option<Vec<Step>> {
        self.has_forerunner = self.has_more();
        let range = self.looked_up..self.steps.len().min(self.wanted).min(self.looked_up + most);
        self.looked_up = range.end;
        self.has_forerunner.then(|| self.steps[range].to_vec())
    }

    fn has_more(&self) -> bool {
        self.looked_up < self.wanted && (self.looked_up < self.steps.len() || self.records_until.is_some())
    }
}

/// `opened` has what each scout has opened last.
fn step_of(Note { pid, nr, args, path }: &Note, opened: &mut HashMap<i32, Topic>) -> Option<Step> {
    let open = |folder, flags: u64| {
        let is_plain = flags as i32 & (libc::O_ACCMODE | libc::O_PATH | libc::O_NOFOLLOW) == 0;
        is_plain.then_some(Subject::Path { folder, follows_link: true, want: Want::Open })
    };
    let subject = match *nr as i64 {
        libc::SYS_mmap if args[3] as i32 & libc::MAP_ANONYMOUS == 0 => return opened.remove(pid).map(Step::Map),
        libc::SYS_open => open(libc::AT_FDCWD, args[1]),
        libc::SYS_openat => open(args[0] as i32, args[2]),
        _ => Subject::of(*nr, args),
    };
    let topic = subject?.topic(Some(path)).filter(Topic::may_be_leased)?;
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
    fn only_what_two_scouts_have_asked_is_looked_up_and_only_for_a_guest_that_follows() {
        let mut trail = Trail::default();
        (0..100).for_each(|number| trail.sight(Step::Ask(topic(number)), 1));
        (0..60).for_each(|number| trail.sight(Step::Ask(topic(number)), 2));
        assert!((0..100).all(|_| !trail.note_ask(&topic(0), 0)));
        assert_eq!((0..60).find(|number| trail.note_ask(&topic(*number), 0)), Some(FOLLOWED_FROM - 1));
        assert!(!trail.note_ask(&topic(30), 0));
        assert_eq!(std::iter::from_fn(|| trail.next(50)).map(|steps| steps.len()).collect::<Vec<_>>(), [50, 10]);
    }
}
